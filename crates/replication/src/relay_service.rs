//! Connects [`RelayCore`] to the network, the disk log and the archive.
//!
//! The relay thread reads an append, syncs it and sends its acknowledgement. Appends that arrive during a sync wait in
//! their sockets and share the next one. Heartbeats and seals use the lease thread, so they never wait for the disk.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_archive::Archive;
use pindb_executor::Timer;
use pindb_protocol::{
    Batch, BatchIndex, DiskContents, LinkDecoder, LinkError, LogId, LogManifest, NodeId, NodeInstance,
    RecoveryReply, RecoveryRequest, RelayAction, RelayCore, RelayMessage, WireMessage,
};
use pindb_relay::{Disk, DiskLog, DiskLogListener, MAX_PAYLOAD_BYTES, StoredBatch};
use pindb_transport::{NodeContext, Responder, Service};
use tokio::sync::{Semaphore, broadcast};

use crate::action_queue::ActionQueue;
use crate::floor_probe::ProbeServer;
use crate::messaging::{register_service, send_to_relays, send_to_writer};
use crate::prepared_tail::{PreparedTail, SEGMENT_BYTES, TailStart};
use crate::probe_messages::{ProbeReply, ProbeRequest};
use crate::published_progress::{read_published_runs, run_publisher};
use crate::recovery::run_recovery;
use crate::wakeup::Wakeup;
use crate::{RelayConfig, read_operator_decisions, recover_log};

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Requests are expedited for this long after a port has closed, since the recovery waits for a manifest read.
const CRASH_READ_PERIOD: Duration = Duration::from_millis(150);
const MAX_QUEUED_EVENTS: usize = 256;
const MAX_CONCURRENT_READS: usize = 64;
const MAX_READ_BYTES: u64 = 16 << 20;
/// The number of logs whose tails a relay prepares within `PREPARATION_PERIOD`.
const MAX_PREPARED_TAILS: usize = 8;
const PREPARATION_PERIOD: Duration = Duration::from_secs(10);

/// What the relay's failure detector finds.
#[derive(Clone, Debug)]
pub enum RelayEvent {
    /// The writer is silent. This is only a hint to prepare for a failover.
    LogSuspected { log_id: LogId, writer: NodeInstance },
    /// The tail of a silent log is uploaded. `predicted_manifest` names its segments, and is not recorded.
    TailUploaded { predicted_manifest: LogManifest },
    /// This relay's recovery has sealed the log, and sends the put that closes it.
    LogClosing { log_id: LogId, writer: NodeId },
    /// This relay's recovery ended with the log closed.
    LogClosed { manifest: LogManifest },
}

/// The relay role of one node. It runs until its context's tasks are cancelled.
#[derive(Clone)]
pub struct RelayService {
    relay: Arc<Relay>,
}

/// The latest prepared tail of a log. It is kept until the log is dropped.
struct Preparation {
    start_time: Duration,
    tail: PreparedTail,
    is_announced: bool,
}

struct Relay {
    context: NodeContext,
    archive: Archive,
    core: Mutex<RelayCore>,
    actions: ActionQueue<RelayAction>,
    wakeup: Wakeup,
    /// The manifests of silent logs, which save a recovery its first read.
    manifests: Mutex<BTreeMap<LogId, LogManifest>>,
    prepared_tails: Mutex<BTreeMap<LogId, Preparation>>,
    link_decoders: Mutex<BTreeMap<LogId, LinkDecoder>>,
    disk_log: Arc<DiskLog>,
    read_permits: Arc<Semaphore>,
    probe_server: ProbeServer,
    events: broadcast::Sender<RelayEvent>,
    has_failed: AtomicBool,
}

impl RelayService {
    pub async fn start(
        context: NodeContext,
        archive: Archive,
        disk: Arc<dyn Disk>,
        config: RelayConfig,
    ) -> io::Result<Self> {
        let limits = config.get_disk_limits(Duration::from_secs(archive.config().retention_seconds))?;
        let NodeContext { instance, environment, tasks, .. } = context.clone();
        let decisions = read_operator_decisions(&archive).await.map_err(io::Error::other)?;
        if decisions.removed_nodes.contains(&instance.node_id) {
            return Err(io::Error::other(format!(
                "node {} was removed from the cluster for good; give this machine a new node.id",
                instance.node_id
            )));
        }
        let published_runs = if disk.list_files()?.is_empty() {
            Some(Vec::new())
        } else {
            read_published_runs(&archive, &instance.node_id).await.map_err(io::Error::other)?
        };
        let (disk_log, contents) = DiskLog::open(
            disk.clone(),
            limits,
            instance.boot_id,
            published_runs.clone(),
            environment.clone(),
            tasks.clone(),
        )
        .await?;
        let has_last_run = published_runs
            .is_none_or(|runs| runs.iter().any(|run| contents.boot_ids.last() == Some(&run.boot_id)));
        tasks.spawn(run_publisher(archive.clone(), instance.node_id.clone(), disk_log.clone(), has_last_run));
        let get_archived_index = |log_id| contents.archived_indexes.get(log_id).copied().unwrap_or_default();
        let logs = contents
            .logs
            .iter()
            .map(|(log_id, range)| (*log_id, get_archived_index(log_id).max(*range.end())))
            .collect();
        let pindb_relay::DiskContents { boot_ids, copied_boot_ids, exited_boot_ids, .. } = contents;
        let contents = DiskContents { boot_ids, logs };
        let mut core = RelayCore::new(config.protocol, instance, contents, environment.get_monotonic_time());
        core.set_copied_boot_ids(copied_boot_ids);
        core.set_exited_boot_ids(exited_boot_ids);
        core.set_max_disk_bytes(limits.max_disk_bytes);
        let relay = Arc::new(Relay {
            context,
            archive,
            core: Mutex::new(core),
            actions: ActionQueue::new(),
            wakeup: Wakeup::default(),
            manifests: Mutex::default(),
            prepared_tails: Mutex::default(),
            link_decoders: Mutex::default(),
            disk_log,
            read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            probe_server: ProbeServer::new(disk),
            events: broadcast::Sender::new(MAX_QUEUED_EVENTS),
            has_failed: AtomicBool::new(false),
        });
        relay.update_core(|core, _| core.set_free_bytes(relay.disk_log.get_credit_bytes()));
        relay.disk_log.enable_mirroring();
        relay.disk_log.start_workers(Arc::new(DiskListener(relay.clone())))?;
        register_service(&relay.context, Service::Relay, &relay, Relay::handle_relay_message);
        register_service(&relay.context, Service::Recovery, &relay, Relay::handle_recovery_request);
        register_service(&relay.context, Service::Probe, &relay, Relay::handle_probe_request);
        tasks.to_lease_scope().spawn(relay.clone().run_timeouts());
        tasks.spawn(relay.clone().run_ticks());
        tasks.spawn(relay.clone().handle_closed_ports(relay.context.network.subscribe_closed_ports()));
        Ok(Self { relay })
    }

    pub fn subscribe_events(&self) -> broadcast::Receiver<RelayEvent> {
        self.relay.events.subscribe()
    }

    pub fn prepare_exit_record(&self) -> pindb_relay::ExitRecord {
        self.relay.disk_log.prepare_exit_record()
    }

    /// False once the disk has failed (R2).
    pub fn is_running(&self) -> bool {
        !self.relay.has_failed.load(Ordering::Relaxed)
    }
}

struct DiskListener(Arc<Relay>);

impl DiskLogListener for DiskListener {
    fn handle_synced(&self, batches: &[StoredBatch]) {
        self.0.update_core(|core, _| {
            self.0.update_disk_space(core);
            core.handle_synced(batches.len());
        });
    }

    fn handle_failure(&self, error: io::Error) {
        self.0.handle_disk_failure(&error);
    }
}

impl Relay {
    /// Applies `input` to the core at the current time, then executes the resulting actions.
    fn update_core<T>(self: &Arc<Self>, input: impl FnOnce(&mut RelayCore, Duration) -> T) -> T {
        let mut core = self.core.lock();
        let output = input(&mut core, self.context.environment.get_monotonic_time());
        self.actions.push_actions(std::iter::from_fn(|| core.poll_action()));
        let timeout = core.poll_timeout();
        drop(core);
        self.wakeup.schedule_at(timeout);
        self.actions.execute_actions(|action| self.execute_action(action));
        output
    }

    /// Both values fall when other data fills the disk, and the reserve for an earlier capacity would leave no credit.
    fn update_disk_space(&self, core: &mut RelayCore) {
        core.set_free_bytes(self.disk_log.get_credit_bytes());
        core.set_capacity_bytes(self.disk_log.get_capacity_bytes());
    }

    fn execute_action(self: &Arc<Self>, action: RelayAction) {
        match action {
            RelayAction::Store { log_id, batch: Batch { index, payload } } => {
                self.disk_log.append_batch(StoredBatch { log_id, index, payload });
            }
            RelayAction::Trim { log_id, archived_index } => {
                self.disk_log.trim_archived_batches(log_id, archived_index)
            }
            RelayAction::DropLog { log_id } => {
                self.manifests.lock().remove(&log_id);
                self.prepared_tails.lock().remove(&log_id);
                self.disk_log.trim_log(log_id, BatchIndex(u64::MAX));
            }
            RelayAction::Reply { writer, message } => send_to_writer(&self.context, &writer, &message),
            RelayAction::Send { recipients, message } => send_to_relays(&self.context, &recipients, &message),
            RelayAction::ReadManifest { log_id } => {
                drop(self.context.tasks.spawn(self.clone().read_manifest(log_id)))
            }
            RelayAction::PrepareRecovery { log_id } => self.prepare_recovery(log_id),
            RelayAction::Recover { log_id } => {
                drop(self.context.tasks.spawn(self.clone().run_recovery(log_id)))
            }
            RelayAction::Suspected { log_id, writer } => {
                metrics::counter!("pindb_relay_suspicions_total").increment(1);
                drop(self.events.send(RelayEvent::LogSuspected { log_id, writer }))
            }
            RelayAction::Closed { log_id } => tracing::debug!(%log_id, "a relayed log was closed"),
        }
    }

    async fn read_manifest(self: Arc<Self>, log_id: LogId) {
        let find_own_index =
            |manifest: &LogManifest| manifest.ensemble.find_node(&self.context.instance.node_id);
        let own_index = self.manifests.lock().get(&log_id).and_then(find_own_index);
        // The first member usually closes the log, which would need a further read after a poll. In an overload, most
        // suspicions are false.
        let result = match own_index {
            Some(0) if !self.archive.is_overloaded() => self.archive.read_log_manifest(log_id).await,
            _ => self.archive.poll_log_manifest(log_id).await,
        };
        let mut manifest = result.ok().flatten();
        let needs_put = manifest.as_ref().is_some_and(|manifest| !manifest.is_closed())
            && self.core.lock().is_writer_without_store(log_id);
        if needs_put && self.archive.probe_puts(&self.context.instance.node_id).await.is_err() {
            manifest = None;
        }
        self.manifests.lock().extend(
            manifest.clone().map(|manifest| (log_id, manifest)).filter(|(_, manifest)| !manifest.is_closed()),
        );
        self.announce_prepared_tail(log_id);
        self.update_core(|core, now| core.handle_manifest(now, log_id, manifest.as_ref()));
    }

    fn prepare_recovery(self: &Arc<Self>, log_id: LogId) {
        let Some((description, archived_index)) = self.core.lock().describe_log(log_id) else { return };
        let (relay, min_silence) = (self.clone(), Duration::from_millis(description.failure_timeout_ms) / 4);
        let read_batches = move |first_index| {
            let relay = relay.clone();
            async move {
                if relay.update_core(|core, now| core.get_silence(now, log_id)) < min_silence {
                    return None;
                }
                let (tasks, indexes) = (relay.context.tasks.clone(), first_index..=BatchIndex(u64::MAX));
                Some(tasks.run_blocking(move || relay.read_batches(log_id, indexes, SEGMENT_BYTES)).await)
            }
        };
        let (mut tails, now) = (self.prepared_tails.lock(), self.context.environment.get_monotonic_time());
        let previous = tails.remove(&log_id).map(|preparation| preparation.tail);
        if tails.values().filter(|other| now < other.start_time + PREPARATION_PERIOD).count()
            >= MAX_PREPARED_TAILS
        {
            return;
        }
        let start = TailStart { log_id, ensemble: description.ensemble, archived_index };
        let tail = PreparedTail::start_uploads(&self.context, &self.archive, start, previous, read_batches);
        tails.insert(log_id, Preparation { start_time: now, tail: tail.clone(), is_announced: false });
        let relay = self.clone();
        self.context.tasks.spawn(async move {
            tail.wait_for_uploads().await;
            relay.announce_prepared_tail(log_id);
        });
    }

    /// Follows both the uploads and the read of the manifest, which end in either order.
    fn announce_prepared_tail(&self, log_id: LogId) {
        let Some(manifest) = self.manifests.lock().get(&log_id).cloned() else { return };
        if let Some(preparation) =
            self.prepared_tails.lock().get_mut(&log_id).filter(|tail| !tail.is_announced)
            && let Some(predicted_manifest) = preparation.tail.predict_manifest(&manifest)
        {
            preparation.is_announced = true;
            let elapsed = self.context.environment.get_monotonic_time() - preparation.start_time;
            tracing::info!(%log_id, ?elapsed, "uploaded the tail of a silent log");
            drop(self.events.send(RelayEvent::TailUploaded { predicted_manifest }));
        }
    }

    async fn run_recovery(self: Arc<Self>, log_id: LogId) {
        let manifest = self.manifests.lock().get(&log_id).cloned();
        let tail = self.prepared_tails.lock().get(&log_id).map(|preparation| preparation.tail.clone());
        let report_event = |event| drop(self.events.send(event));
        let result = match manifest {
            Some(manifest) => {
                run_recovery(&self.context, &self.archive, manifest, tail.as_ref(), report_event).await
            }
            None => recover_log(&self.context, &self.archive, log_id).await,
        };
        self.manifests.lock().remove(&log_id);
        self.update_core(|core, now| core.handle_recovery_ended(now, log_id, result.as_ref().ok()));
        match result {
            Ok(manifest) => drop(self.events.send(RelayEvent::LogClosed { manifest })),
            Err(error) => tracing::warn!(%log_id, %error, "cannot recover the log"),
        }
    }

    async fn run_timeouts(self: Arc<Self>) {
        loop {
            self.wakeup.wait_until_due(&*self.context.environment, &mut Timer::default()).await;
            self.update_core(RelayCore::handle_timeout);
        }
    }

    async fn handle_closed_ports(self: Arc<Self>, mut processes: broadcast::Receiver<NodeInstance>) {
        loop {
            match processes.recv().await {
                Ok(process) => {
                    let guard = self.archive.expedite_requests();
                    self.context.tasks.spawn(async move {
                        tokio::time::sleep(CRASH_READ_PERIOD).await;
                        drop(guard);
                    });
                    self.update_core(|core, now| core.handle_closed_port(now, &process));
                }
                // The failure timeout covers the missed reports.
                Err(broadcast::error::RecvError::Lagged(_)) => {}
                Err(broadcast::error::RecvError::Closed) => return,
            }
        }
    }

    async fn run_ticks(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK_INTERVAL).await;
            self.disk_log.handle_tick();
            self.link_decoders.lock().retain(|&log_id, _| self.core.lock().is_log_open(log_id));
            let idle_cpu_percent = self.context.environment.get_idle_cpu_percent();
            self.core.lock().set_idle_cpu_percent(idle_cpu_percent);
            let usage = self.disk_log.get_usage();
            metrics::gauge!("pindb_relay_allocated_bytes").set(usage.allocated_bytes as f64);
            metrics::gauge!("pindb_relay_used_bytes").set(usage.used_bytes as f64);
            metrics::gauge!("pindb_relay_credit_bytes").set(self.disk_log.get_credit_bytes() as f64);
            metrics::gauge!("pindb_relay_disk_failed")
                .set(f64::from(self.has_failed.load(Ordering::Relaxed)));
        }
    }

    fn handle_disk_failure(self: &Arc<Self>, error: &io::Error) {
        if !self.has_failed.swap(true, Ordering::Relaxed) {
            tracing::error!(%error, "the relay role has stopped; repair or replace the disk and restart the node");
            self.update_core(|core, _| core.handle_disk_failure());
        }
    }

    fn handle_relay_message(
        self: Arc<Self>,
        sender: &NodeInstance,
        mut message: RelayMessage,
        _: Option<Responder>,
    ) {
        if let RelayMessage::Append { log_id, ref mut batches, .. } = message {
            let result = self.link_decoders.lock().entry(log_id).or_default().decode_batches(batches);
            if let Err(error) = result {
                if matches!(error, LinkError::InvalidBlock { .. }) {
                    tracing::warn!(writer = %sender.node_id, %error, "dropped an append");
                }
                return self
                    .update_core(|core, _| core.report_gap(&sender.node_id, log_id, error.get_index()));
            }
        }
        if let RelayMessage::Append { batches, .. } = &message
            && batches.iter().any(|batch| batch.payload.len() > MAX_PAYLOAD_BYTES)
        {
            return tracing::warn!(writer = %sender.node_id, "dropped a batch of more than {MAX_PAYLOAD_BYTES} bytes");
        }
        self.update_core(|core, now| {
            if message.is_control() {
                self.update_disk_space(core);
            }
            core.handle_message(now, sender, message);
        });
    }

    fn handle_recovery_request(
        self: Arc<Self>,
        _: &NodeInstance,
        request: RecoveryRequest,
        responder: Option<Responder>,
    ) {
        let Some(respond) = responder else { return };
        match request {
            RecoveryRequest::Seal { log_id, member } => {
                if let Some(reply) = self.update_core(|core, now| core.seal(now, log_id, &member)) {
                    respond(RecoveryReply::Sealed(reply).encode());
                }
            }
            RecoveryRequest::Read { log_id, first_index, last_index, max_bytes } => {
                let Ok(permit) = self.read_permits.clone().try_acquire_owned() else { return };
                self.context.tasks.clone().spawn(async move {
                    let tasks = self.context.tasks.clone();
                    let max_bytes = max_bytes.clamp(1, MAX_READ_BYTES) as usize;
                    let read = move || {
                        RecoveryReply::Batches(self.read_batches(log_id, first_index..=last_index, max_bytes))
                            .encode()
                    };
                    respond(tasks.run_blocking(read).await);
                    drop(permit);
                });
            }
        }
    }

    fn read_batches(
        self: &Arc<Self>,
        log_id: LogId,
        indexes: RangeInclusive<BatchIndex>,
        max_bytes: usize,
    ) -> Vec<Batch> {
        let result = self.disk_log.read_batches(log_id, indexes, max_bytes);
        let stored = result.inspect_err(|error| self.handle_disk_failure(error)).unwrap_or_default();
        stored.into_iter().map(|StoredBatch { index, payload, .. }| Batch { index, payload }).collect()
    }

    fn handle_probe_request(
        self: Arc<Self>,
        _: &NodeInstance,
        request: ProbeRequest,
        responder: Option<Responder>,
    ) {
        let Some(respond) = responder else { return };
        match request {
            ProbeRequest::Sync => self.probe_server.handle_probe(&self.context.tasks, respond),
            ProbeRequest::Silence { log_id } => {
                respond(
                    ProbeReply::Silence(self.update_core(|core, now| core.get_silence(now, log_id))).encode(),
                );
            }
        }
    }
}
