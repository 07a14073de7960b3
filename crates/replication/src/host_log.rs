//! Connects [`LogWriter`] to the network and the archive.
//!
//! The log's task, on the first event loop, forms and sends an append's batch. The task of the connection that
//! delivers the third acknowledgement runs its callback.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use pindb_archive::{Archive, ArchiveError};
use pindb_executor::{Environment, combine_wakeups};
use pindb_protocol::{
    AppendRefusal, BatchIndex, CommitLog, ConfirmCallback, Ensemble, EntityKey, LinkEncoder, LogEnded, LogId,
    LogManifest, LogRecord, LogWriter, NodeId, NodeInstance, RelayLatency, RelayMessage, WriterAction,
};
use pindb_transport::{NodeContext, Service};
use tokio::sync::{Semaphore, oneshot, watch};

use crate::action_queue::ActionQueue;
use crate::archive_requests::{change_manifest, upload_segment};
use crate::log_monitor::{monitor_request, sample_log};
use crate::messaging::{register_service, send_to_relays};
use crate::read_lease::ReadLease;
use crate::wakeup::Wakeup;
use crate::{LogConfig, RecoveryError, recover_log};

const CANDIDATE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A busy host, or one with distant relays, can be without a lease for this long although it has a quorum.
const MAX_LEASE_GAP: Duration = Duration::from_millis(400);
/// TCP, TLS and the `Hello`s take one each before a connection carries the first heartbeat.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;

type Writer = LogWriter<ConfirmCallback>;
type Action = WriterAction<ConfirmCallback>;

/// Chooses the relays of this node's log.
pub trait RelaySelector: Send + Sync + 'static {
    /// Returns the preferred ensemble, from memory: at most five live relays on other nodes, none of which is
    /// in `excluded`. It should keep the `current` members unless clearly better ones exist.
    fn select_relays(&self, current: &[NodeInstance], excluded: &[NodeInstance]) -> Vec<NodeInstance>;

    /// Whether the cluster has a relay outside this node's site, even one that is down.
    fn has_remote_relays(&self) -> bool;

    /// The expected round trip to `relay`, or zero if it is unknown.
    fn get_round_trip(&self, _relay: &NodeId) -> Duration {
        Duration::ZERO
    }
}

/// The log that this host writes. A node has at most one that has not ended.
pub struct HostLog {
    log_id: LogId,
    node_context: NodeContext,
    /// Its tasks are cancelled when the log ends.
    pub(crate) context: NodeContext,
    pub(crate) archive: Archive,
    selector: Arc<dyn RelaySelector>,
    pub(crate) writer: Mutex<Writer>,
    /// Held by `update_writer`, which releases `writer` while it encodes a batch, so that no commit waits for that.
    update_lock: Mutex<()>,
    /// `log.fragment_kib`, so that a small record needs no lock of `writer` to learn that it is small.
    fragment_bytes: usize,
    /// Apart from `other_actions`, so that a callback never waits for a system call on another thread.
    completions: ActionQueue<Action>,
    other_actions: ActionQueue<Action>,
    /// Used only by `other_actions`, which run one at a time.
    link_encoder: Mutex<LinkEncoder>,
    wakeup: Arc<Wakeup>,
    /// Served by the lease thread, so that a busy event loop delays no heartbeat.
    heartbeat_wakeup: Arc<Wakeup>,
    pub(crate) lease: ReadLease,
    /// Lets one stalled request at a time probe the object store.
    pub(crate) store_probe_permit: Semaphore,
    ensemble: watch::Sender<Ensemble>,
    sent_byte_counter: metrics::Counter,
}

impl HostLog {
    /// Waits for three candidates, records the manifest, and returns once three relays know the log or it has
    /// ended. `log_id` must be new.
    pub async fn open(
        context: NodeContext,
        archive: Archive,
        config: LogConfig,
        selector: Arc<dyn RelaySelector>,
        log_id: LogId,
    ) -> Result<Arc<Self>, ArchiveError> {
        config.validate().map_err(|error| ArchiveError::Invalid(error.to_string()))?;
        let manifest = loop {
            let members = selector.select_relays(&[], &[]);
            let manifest =
                LogManifest::new(log_id, context.instance.clone(), members, config.get_failure_timeout_ms());
            if manifest.ensemble.is_valid_for(&context.instance.node_id) {
                break manifest;
            }
            tokio::time::sleep(CANDIDATE_POLL_INTERVAL).await;
        };
        archive.create_log_manifest(manifest.clone()).await?;
        let log = Arc::new(Self {
            log_id,
            archive,
            selector,
            fragment_bytes: (config.fragment_kib << 10) as usize,
            writer: Mutex::new(Writer::new(config, &manifest, context.environment.get_monotonic_time())),
            update_lock: Mutex::new(()),
            completions: ActionQueue::new(),
            other_actions: ActionQueue::new(),
            link_encoder: Mutex::default(),
            wakeup: Arc::default(),
            heartbeat_wakeup: Arc::default(),
            store_probe_permit: Semaphore::new(1),
            lease: ReadLease::new(&*context.environment),
            ensemble: watch::Sender::new(manifest.ensemble),
            context: NodeContext { tasks: context.tasks.child(), ..context.clone() },
            node_context: context,
            sent_byte_counter: metrics::counter!("pindb_log_sent_bytes_total"),
        });
        let has_remote_relays = log.selector.has_remote_relays();
        let round_trips = log.list_round_trips(&log.get_ensemble().members);
        log.describe_members(&mut log.writer.lock(), has_remote_relays, &round_trips);
        register_service(&log.context, Service::LogWriter, &log, |log, sender, message, _| {
            log.update_writer(|writer, now| writer.handle_message(now, sender, message));
        });
        let tasks = &log.node_context.tasks;
        for (tasks, wakeup) in [(tasks, &log.wakeup), (&tasks.to_lease_scope(), &log.heartbeat_wakeup)] {
            tasks.spawn(run_timeouts(Arc::downgrade(&log), wakeup.clone(), log.context.environment.clone()));
        }
        log.context.tasks.spawn(sample_log(log.clone(), Duration::from_millis(manifest.failure_timeout_ms)));

        // The caller learns of an early end in the same way as of a later one.
        let _ = log.wait_for_completion(Writer::request_quorum).await;
        Ok(log)
    }

    pub fn get_ensemble(&self) -> Ensemble {
        self.ensemble.borrow().clone()
    }

    pub fn watch_ensemble(&self) -> watch::Receiver<Ensemble> {
        self.ensemble.subscribe()
    }

    pub fn get_relay_latencies(&self) -> Vec<RelayLatency> {
        self.writer.lock().get_relay_latencies()
    }

    pub fn has_responsive_remote_member(&self) -> bool {
        self.writer.lock().has_responsive_remote_member()
    }

    /// A record that is appended after this call has a higher index.
    pub fn get_committed_index(&self) -> BatchIndex {
        self.writer.lock().get_status().commit_index
    }

    pub fn get_archived_index(&self) -> BatchIndex {
        self.writer.lock().get_archived_index()
    }

    /// Waits until every confirmed record is in a recorded segment, and returns the archived index.
    pub async fn archive_all(&self) -> Result<BatchIndex, LogEnded> {
        self.wait_for_completion(Writer::request_archive).await?;
        Ok(self.get_archived_index())
    }

    /// Returns once the log is sealed or closed, or the node's tasks are cancelled.
    pub async fn wait_until_ended(&self) {
        self.context.tasks.wait_until_cancelled().await;
    }

    /// Refuses further appends, archives the earlier ones and closes the log.
    pub async fn close(&self) -> Result<LogManifest, RecoveryError> {
        self.defer_update(Writer::close);
        self.wait_until_ended().await;
        recover_log(&self.node_context, &self.archive, self.log_id).await
    }

    /// Ends the log as a seal would. Unconfirmed records have an unknown outcome until it is recovered.
    pub fn end(&self) {
        self.defer_update(Writer::end);
    }

    async fn wait_for_completion(&self, request: fn(&mut Writer, ConfirmCallback)) -> Result<(), LogEnded> {
        let (sender, receiver) = oneshot::channel();
        self.defer_update(|writer| request(writer, Box::new(|result| _ = sender.send(result))));
        receiver.await.unwrap_or(Err(LogEnded))
    }

    /// Applies `append`, which returns a throttle delay, and leaves the next batch to the log's task.
    fn run_append<E>(
        &self,
        append: impl FnOnce(&mut Writer, Duration) -> Result<Duration, E>,
    ) -> Result<Duration, E> {
        let mut writer = self.writer.lock();
        let result = append(&mut writer, self.context.environment.get_monotonic_time());
        let batch_time = writer.get_batch_time();
        drop(writer);
        self.wakeup.schedule_at(batch_time);
        if result.as_ref().is_ok_and(|throttle_delay| !throttle_delay.is_zero()) {
            metrics::counter!("pindb_log_throttled_commits_total").increment(1);
        }
        result
    }

    /// Applies `input` and leaves the resulting actions to the log's task, so no callback runs in the caller.
    fn defer_update(&self, input: impl FnOnce(&mut Writer)) {
        let mut writer = self.writer.lock();
        input(&mut writer);
        self.lease.set_times(writer.get_confirmed_round_time()..writer.get_lease_end());
        drop(writer);
        self.wakeup.schedule_now();
    }

    /// Applies `input` at the current time, then executes the resulting actions.
    pub(crate) fn update_writer(self: &Arc<Self>, input: impl FnOnce(&mut Writer, Duration)) {
        let (update_guard, mut writer) = (self.update_lock.lock(), self.writer.lock());
        let now = self.context.environment.get_monotonic_time();
        input(&mut writer, now);
        if let Some(batch) = writer.take_due_batch(now) {
            let next_batch_time = writer.predict_batch_time();
            let batch = MutexGuard::unlocked(&mut writer, || {
                self.wakeup.schedule_at(next_batch_time);
                batch.encode()
            });
            writer.send_encoded_batch(now, batch);
        }
        let (completions, other_actions): (Vec<_>, Vec<_>) = std::iter::from_fn(|| writer.poll_action(now))
            .partition(|action| matches!(action, Action::Complete { .. }));
        // An action may rely on a shortened lease, so readers must see that first.
        self.lease.set_times(writer.get_confirmed_round_time()..writer.get_lease_end());
        self.completions.push_actions(completions);
        self.other_actions.push_actions(other_actions);
        let (timeout, heartbeat_time) = (writer.poll_timeout(), writer.get_heartbeat_time());
        drop((writer, update_guard));
        combine_wakeups(|| self.completions.execute_actions(|action| self.execute_action(action)));
        self.other_actions.execute_actions(|action| self.execute_action(action));
        self.wakeup.schedule_at(timeout.filter(|_| timeout != heartbeat_time));
        self.heartbeat_wakeup.schedule_at(heartbeat_time);
    }

    fn execute_action(self: &Arc<Self>, action: Action) {
        match action {
            Action::Send { recipients, mut message } => {
                if let RelayMessage::Append { batches, .. } = &mut message {
                    self.link_encoder.lock().encode_batches(&recipients, batches);
                    let payload_bytes: usize = batches.iter().map(|batch| batch.payload.len()).sum();
                    self.sent_byte_counter.increment((payload_bytes * recipients.len()) as u64);
                }
                send_to_relays(&self.context, &recipients, &message);
            }
            Action::Complete { token, result } => token(result),
            Action::UploadSegment { batches, is_urgent } => {
                let archive = if is_urgent { self.archive.clone() } else { self.archive.to_background() };
                let log = self.clone();
                self.context.tasks.spawn(async move {
                    let segment = monitor_request(&log, upload_segment(&archive, log.log_id, &batches)).await;
                    log.update_writer(|writer, _| writer.handle_segment_uploaded(segment));
                });
            }
            Action::ChangeManifest(change) => {
                let log = self.clone();
                self.context.tasks.spawn(async move {
                    let result =
                        monitor_request(&log, change_manifest(&log.archive, log.log_id, &change)).await;
                    let result = result.map(|manifest| log.publish_ensemble(manifest.ensemble));
                    log.update_writer(|writer, _| writer.handle_manifest_changed(result));
                });
            }
            Action::SelectRelays { members, excluded } => {
                let log = self.clone();
                self.context.tasks.spawn(async move {
                    let proposal = log.selector.select_relays(&members, &excluded);
                    let has_remote_relays = log.selector.has_remote_relays();
                    let round_trips = log.list_round_trips(&proposal);
                    log.update_writer(|writer, now| {
                        writer.propose_ensemble(now, proposal);
                        log.describe_members(writer, has_remote_relays, &round_trips);
                    });
                });
            }
            Action::Ended { is_closed } => {
                tracing::info!(log_id = %self.log_id, is_closed, "the host's log has ended");
                self.context.tasks.cancel();
            }
        }
    }

    fn list_round_trips(&self, relays: &[NodeInstance]) -> Vec<(NodeId, Duration)> {
        relays
            .iter()
            .map(|relay| (relay.node_id.clone(), self.selector.get_round_trip(&relay.node_id)))
            .collect()
    }

    fn describe_members(
        &self,
        writer: &mut Writer,
        has_remote_relays: bool,
        round_trips: &[(NodeId, Duration)],
    ) {
        let NodeContext { network, site, .. } = &self.context;
        for (node_id, round_trip) in round_trips {
            writer.allow_handshake_time(node_id, HANDSHAKE_ROUND_TRIP_COUNT * *round_trip);
        }
        writer.set_has_remote_relays(has_remote_relays);
        writer.mark_remote_members(|node_id| {
            network.get_address(node_id).is_some_and(|peer| peer.site != *site)
        });
    }

    fn publish_ensemble(&self, ensemble: Ensemble) {
        if *self.ensemble.borrow() != ensemble {
            let relays: Vec<_> = ensemble.members.iter().map(|member| member.node_id.as_str()).collect();
            tracing::info!(log_id = %self.log_id, generation = %ensemble.generation, ?relays, "changed the ensemble");
            metrics::counter!("pindb_log_ensemble_changes_total").increment(1);
            self.ensemble.send_replace(ensemble);
        }
    }
}

/// Runs for as long as the log is referenced, because requests after its end must be completed too.
async fn run_timeouts(log: Weak<HostLog>, wakeup: Arc<Wakeup>, environment: Arc<dyn Environment>) {
    let mut timer = environment.create_timer();
    loop {
        wakeup.wait_until_due(&*environment, &mut timer).await;
        let Some(log) = log.upgrade() else { return };
        log.update_writer(|_, _| {});
    }
}

impl Drop for HostLog {
    fn drop(&mut self) {
        self.wakeup.schedule_now();
        self.heartbeat_wakeup.schedule_now();
    }
}

impl CommitLog for HostLog {
    fn log_id(&self) -> LogId {
        self.log_id
    }

    fn try_append(
        &self,
        record: LogRecord,
        queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, AppendRefusal> {
        self.run_append(|writer, now| writer.try_append(now, record, queue_time, on_confirmed))
            .inspect_err(count_refusal)
    }

    fn must_wait_for_throughput(&self, record: &LogRecord) -> bool {
        record.deltas.len() > self.fragment_bytes
            && self
                .writer
                .lock()
                .must_wait_for_throughput(self.context.environment.get_monotonic_time(), record)
    }

    fn try_reserve(&self, key: &EntityKey, byte_count: u64) -> bool {
        let now = self.context.environment.get_monotonic_time();
        self.writer.lock().try_reserve(now, key, byte_count)
    }

    fn append_reserved(
        &self,
        record: LogRecord,
        reserved_bytes: u64,
        queue_time: Duration,
        on_confirmed: ConfirmCallback,
    ) -> Result<Duration, LogEnded> {
        self.run_append(|writer, now| {
            writer.append_reserved(now, record, reserved_bytes, queue_time, on_confirmed)
        })
    }

    fn check_admission(&self, key: &EntityKey) -> Result<(), AppendRefusal> {
        let now = self.context.environment.get_monotonic_time();
        let result = self.writer.lock().check_admission(now, key);
        result.inspect_err(count_refusal)
    }

    fn get_unconfirmed_bytes(&self, key: &EntityKey) -> u64 {
        self.writer.lock().get_unconfirmed_bytes(key)
    }

    fn has_lease(&self, sender_time_ms: Option<u64>) -> bool {
        self.lease.is_valid(&*self.context.environment, sender_time_ms)
    }

    fn has_recent_quorum(&self) -> bool {
        self.lease.was_valid_within(&*self.context.environment, MAX_LEASE_GAP)
    }

    fn get_quorum_age(&self) -> Option<Duration> {
        self.lease.get_age(&*self.context.environment)
    }

    fn confirm_quorum(&self, on_confirmed: ConfirmCallback) {
        let mut writer = self.writer.lock();
        writer.request_quorum(on_confirmed);
        // Without a round, the log has ended and the request fails at once.
        let round_time = writer.get_quorum_round_time().unwrap_or_default();
        drop(writer);
        self.wakeup.schedule_at(Some(round_time));
    }
}

fn count_refusal(refusal: &AppendRefusal) {
    let reason = match refusal {
        AppendRefusal::TooLarge { .. } | AppendRefusal::TooLargeForRelays { .. } => "too_large",
        AppendRefusal::Backlog { .. } => "backlog",
        AppendRefusal::NoQuorum => "no_quorum",
        AppendRefusal::Ended(_) => "ended",
    };
    metrics::counter!("pindb_log_refusals_total", "reason" => reason).increment(1);
}
