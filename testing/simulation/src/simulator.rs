//! What all parts of one run share: its randomness, checkers, counters and breakpoints.

use std::collections::{BTreeMap, BTreeSet};

use std::sync::{Arc, Weak};
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use pindb_protocol::partition_manifest::LogRange;
use pindb_protocol::{
    EntityKey, LinkDecoder, LinkError, LogId, NodeId, ProtocolVersion, RelayMessage, WireMessage,
    WriterMessage,
};
use pindb_transport::{Service, Transmission};
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Process;
use crate::checkers::{
    CallChecker, HistoryChecker, ObjectChecker, ObjectEvent, ReplicationChecker, StalenessChecker, Violation,
};
use crate::trace::TRACE_POSITION;

/// More polls than this without the time advancing are a busy loop.
const MAX_POLLS_PER_INSTANT: u64 = 200_000;

/// An output of a process.
#[derive(Clone, Copy, Debug)]
pub enum Step<'a> {
    Send(Service),
    Get(&'a str),
    Put(&'a str),
    Delete(&'a str),
    List,
}

type StepPredicate = Box<dyn FnMut(usize, Step<'_>) -> bool + Send>;

pub struct Simulator {
    pub(crate) seed: u64,
    start_time: Instant,
    random: Mutex<Rng>,
    pub(crate) histories: Mutex<BTreeMap<EntityKey, HistoryChecker>>,
    pub(crate) calls: Mutex<CallChecker>,
    pub(crate) staleness: Mutex<BTreeMap<EntityKey, StalenessChecker>>,
    pub objects: Mutex<ObjectChecker>,
    pub(crate) replication: Mutex<ReplicationChecker>,
    /// By log and relay.
    link_decoders: Mutex<BTreeMap<(LogId, NodeId), LinkDecoder>>,
    pub(crate) violation: watch::Sender<Option<Violation>>,
    pub(crate) counters: Mutex<BTreeMap<&'static str, u64>>,
    /// The nodes that have requested a range of over 1 MiB from the object store.
    pub nodes_with_large_reads: Mutex<BTreeSet<usize>>,
    /// A hash of every step, with its time and content.
    pub(crate) trace_digest: Mutex<u64>,
    /// Every process that was started, oldest first.
    pub(crate) processes: Mutex<Vec<Weak<Process>>>,
    /// The protocol version of the binary on each node.
    pub(crate) node_versions: Mutex<Vec<ProtocolVersion>>,
    /// The existing nodes whose registered processes have the previous protocol version.
    pub(crate) outdated_nodes: Mutex<BTreeSet<usize>>,
    pub(crate) breakpoints: Mutex<Vec<(StepPredicate, oneshot::Sender<Arc<Process>>)>>,
    poll_count: Mutex<(Duration, u64)>,
}

impl Simulator {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            seed,
            start_time: Instant::now(),
            random: Mutex::new(Rng::with_seed(seed)),
            histories: Mutex::default(),
            calls: Mutex::default(),
            staleness: Mutex::default(),
            objects: Mutex::default(),
            replication: Mutex::default(),
            link_decoders: Mutex::default(),
            violation: watch::Sender::new(None),
            counters: Mutex::default(),
            node_versions: Mutex::default(),
            outdated_nodes: Mutex::default(),
            nodes_with_large_reads: Mutex::default(),
            trace_digest: Mutex::default(),
            processes: Mutex::default(),
            breakpoints: Mutex::default(),
            poll_count: Mutex::default(),
        }
    }

    pub fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    /// Returns an independent generator.
    pub fn fork_random(&self) -> Rng {
        self.random.lock().fork()
    }

    /// Ends the run with `violation`, unless it has already failed.
    pub fn report_violation(&self, violation: Violation) {
        self.violation
            .send_modify(|first| _ = first.get_or_insert(format!("at {:?}: {violation}", self.get_time())));
    }

    pub fn increment_counter(&self, name: &'static str) {
        *self.counters.lock().entry(name).or_default() += 1;
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counters.lock().get(name).copied().unwrap_or(0)
    }

    /// Logs an event that belongs to no node.
    pub(crate) fn trace_event(&self, event: std::fmt::Arguments<'_>) {
        TRACE_POSITION.set((self.get_time(), None));
        tracing::info!("{event}");
    }

    /// The processes that have not crashed, oldest first.
    pub fn list_processes(&self) -> Vec<Arc<Process>> {
        self.processes.lock().iter().filter_map(Weak::upgrade).filter(|process| process.is_alive()).collect()
    }

    /// Pauses the first process that takes a step for which `predicate(node_index, step)` holds, and returns it.
    /// The step itself still has its effect.
    pub fn pause_at_step<P: FnMut(usize, Step<'_>) -> bool + Send + 'static>(
        &self,
        predicate: P,
    ) -> impl Future<Output = Arc<Process>> + use<P> {
        let (sender, receiver) = oneshot::channel();
        self.breakpoints.lock().push((Box::new(predicate), sender));
        async { receiver.await.expect("a breakpoint is removed only when it is hit or cancelled") }
    }

    pub(crate) fn record_step(&self, node_index: usize, step: Step<'_>, content: &[u8]) {
        if let Step::Put(path) | Step::Get(path) = step {
            tracing::trace!(node_index, path, is_put = matches!(step, Step::Put(_)), "request");
        }
        let mut digest = self.trace_digest.lock();
        *digest =
            xxh3_64_with_seed(content, *digest ^ (self.get_time().as_micros() as u64 + node_index as u64));
        let mut breakpoints = self.breakpoints.lock();
        breakpoints.retain(|(_, sender)| !sender.is_closed());
        if let Some(index) = breakpoints.iter_mut().position(|(predicate, _)| predicate(node_index, step))
            && let Some(process) =
                self.list_processes().into_iter().rfind(|process| process.node_index == node_index)
        {
            process.set_paused(true);
            let _ = breakpoints.remove(index).1.send(process);
        }
    }

    /// Returns whether a task of `node_index` may run.
    pub(crate) fn record_poll(&self, node_index: usize) -> bool {
        let now = self.get_time();
        TRACE_POSITION.set((now, Some(node_index)));
        let (time, count) = &mut *self.poll_count.lock();
        *count = if std::mem::replace(time, now) == now { *count + 1 } else { 0 };
        if *count == MAX_POLLS_PER_INSTANT {
            self.report_violation(format!("node-{node_index} is in a busy loop"));
        }
        *count < MAX_POLLS_PER_INSTANT
    }

    pub(crate) fn check_history(
        &self,
        key: &EntityKey,
        check: impl FnOnce(&mut HistoryChecker) -> Result<(), Violation>,
    ) {
        if let Err(violation) = check(self.histories.lock().entry(key.clone()).or_default()) {
            self.report_violation(format!("{violation} ({key})"));
        }
    }

    /// Tells the checkers that faults beyond P1 have destroyed the commits of `key` after `sequence` in `log_id`.
    pub fn expect_loss(&self, log_id: LogId, key: &EntityKey, sequence: u64) {
        self.replication.lock().discard_confirmations(log_id);
        self.histories.lock().entry(key.clone()).or_default().discard_versions_after(sequence);
    }

    pub(crate) fn report_result(&self, result: Result<(), Violation>) {
        result.unwrap_or_else(|violation| self.report_violation(violation));
    }

    pub(crate) fn check_message(&self, message: &Transmission<'_>, max_unarchived_bytes: u64) {
        let mut replication = self.replication.lock();
        if message.service == Service::Relay {
            let mut decoded = RelayMessage::decode(message.payload).expect("a relay can decode its messages");
            if let RelayMessage::Append { log_id, ref mut batches, .. } = decoded {
                let mut decoders = self.link_decoders.lock();
                let decoder = decoders.entry((log_id, message.recipient.clone())).or_default();
                match decoder.decode_batches(batches) {
                    Ok(()) => {}
                    // The messages to a dead process are not observed. Its successor cannot decode this one either.
                    Err(LinkError::MissedBlock { .. }) => batches.clear(),
                    Err(error) => return self.report_violation(format!("link: {error} in log {log_id}")),
                }
            }
            self.report_result(replication.check_relay_message(
                &decoded,
                &self.objects.lock(),
                max_unarchived_bytes,
            ));
            if replication.has_format_2 {
                self.counters.lock().insert("format_2_commits", 1);
                let has_raised_version = |process: &Arc<Process>| {
                    process.context.network.accepted_peers().get_cluster_version() == ProtocolVersion::CURRENT
                };
                if let Some(index) = self.outdated_nodes.lock().first()
                    && self.list_processes().iter().any(has_raised_version)
                {
                    self.report_violation(format!(
                        "upgrade: new formats are in use, which node-{index} cannot decode"
                    ));
                }
            }
        } else if message.service == Service::LogWriter {
            let decoded = WriterMessage::decode(message.payload).expect("a writer can decode its messages");
            replication.record_writer_message(message.sender, &decoded);
        }
    }

    pub(crate) fn check_confirmation(&self, log_id: LogId, key: &EntityKey, sequence: u64) {
        self.report_result(self.replication.lock().check_confirmation(
            self.objects.lock().get_log(log_id),
            key,
            sequence,
        ));
    }

    pub(crate) fn check_put(&self, path: &str, content: &[u8]) {
        let result = self.objects.lock().check_put(path, content);
        TRACE_POSITION.set((self.get_time(), None));
        tracing::debug!(path, ?result, "put");
        match result {
            Ok(ObjectEvent::LogChanged(log_id, counter)) => {
                self.increment_counter(counter);
                self.check_changed_log(log_id);
            }
            Ok(ObjectEvent::HandedOver(range)) => self.check_handover(range),
            Ok(ObjectEvent::Other(counter)) => self.increment_counter(counter),
            Err(violation) => self.report_violation(violation),
        }
    }

    fn check_handover(&self, range: LogRange) {
        self.increment_counter("releases");
        self.report_result(self.replication.lock().check_range_end(range));
        if self.list_processes().iter().any(|process| process.host.is_serving(range.partition, range.epoch)) {
            self.report_violation(format!(
                "R9: {range:?} was claimed from an owner that has not given it up"
            ));
        }
    }

    fn check_changed_log(&self, log_id: LogId) {
        let objects = self.objects.lock();
        let manifest = objects.get_log(log_id);
        self.report_result(self.replication.lock().check_copies(manifest));
        let mut processes = self.list_processes().into_iter().filter(|process| !process.clock.has_stopped());
        if manifest.is_closed() && processes.any(|process| process.host.has_lease(log_id)) {
            self.report_violation(format!("R9: log {log_id} was closed while its writer held a lease"));
        }
    }
}
