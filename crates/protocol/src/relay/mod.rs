//! The relay role, as a state machine without I/O. It holds watermarks; the batches are in the caller's disk log.

mod action;
mod config;
mod failure_detector;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub use self::action::RelayAction;
pub use self::config::RelayCoreConfig;
use self::failure_detector::{CHECK_INTERVAL, FailureDetector};
use crate::{
    Batch, BatchIndex, BootId, Generation, LogDescription, LogId, LogManifest, MemberStatus, Mutation,
    NodeId, NodeInstance, RelayMessage, RelayProgress, RelayResponse, SealReply, WriterMessage,
};

/// An upper bound on what the disk log adds to a batch's payload.
pub const STORED_BATCH_OVERHEAD_BYTES: u64 = 64;
/// The least time between two heartbeats that are also answered with the relay's capacity.
const CAPACITY_REPORT_INTERVAL: Duration = Duration::from_millis(1950);
/// The same for the relay's CPU load, which only a log with unarchived batches gets.
const CPU_LOAD_REPORT_INTERVAL: Duration = Duration::from_millis(450);
/// The capacity divided by this is never offered as credit. It takes the batches that writers admitted on earlier
/// credit, and the tails of logs that this relay joins.
const RESERVE_DIVISOR: u64 = 8;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// This much capacity has no reserve. A disk log reuses only files that are full, and a small one has few files.
const UNRESERVED_CAPACITY_BYTES: u64 = 4 << 20;

/// What a relay found on its disk at start-up. All of it, and the current boot id, must have been synced since.
/// A corrupt disk counts as empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct DiskContents {
    /// The earlier runs that the disk records.
    pub boot_ids: Vec<BootId>,
    /// The last batch of each log.
    pub logs: Vec<(LogId, BatchIndex)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct RelayLog {
    /// Known from the first message that was accepted.
    writer: Option<NodeId>,
    archived_index: BatchIndex,
    /// Every batch up to this index is synced or archived.
    durable_index: BatchIndex,
    /// Every batch up to this index is on its way to the disk, synced or archived.
    received_index: BatchIndex,
    unsynced_bytes: u64,
    /// No lease on the log was granted after this time.
    lease_time: Duration,
    /// By how much the writer's leases are known to be shorter than the log's failure timeout.
    lease_reduction: Duration,
    /// The latest round of a synced append, until it is acknowledged.
    synced_round_number: Option<u64>,
    next_capacity_report_time: Duration,
    next_cpu_load_report_time: Duration,
    detector: FailureDetector,
}

impl RelayLog {
    fn advance_durable_index(&mut self, index: BatchIndex) {
        self.durable_index = self.durable_index.max(index);
        self.received_index = self.received_index.max(index);
    }
}

/// Returns whether `next_time` has come, and if so moves it to `interval` after `now`.
fn start_due_interval(next_time: &mut Duration, now: Duration, interval: Duration) -> bool {
    let is_due = *next_time <= now;
    if is_due {
        *next_time = now + interval;
    }
    is_due
}

/// Kept until the process ends, also when the log's data is gone (R7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seal {
    last_index: BatchIndex,
    lease_time: Duration,
    lease_reduction: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct PendingStore {
    log_id: LogId,
    index: BatchIndex,
    bytes: u64,
    round_number: Option<u64>,
}

/// Stores the tails of many logs, grants their leases, and detects their writers' failures.
///
/// After each input, the caller drains `poll_action`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RelayCore {
    config: RelayCoreConfig,
    instance: NodeInstance,
    earlier_boot_ids: Vec<BootId>,
    copied_boot_ids: Vec<BootId>,
    exited_boot_ids: Vec<BootId>,
    logs: BTreeMap<LogId, RelayLog>,
    seals: BTreeMap<LogId, Seal>,
    /// No lease on a log outside `logs` was granted after this time, by this process or an earlier one.
    forgotten_lease_time: Duration,
    pending_stores: VecDeque<PendingStore>,
    unsynced_bytes: u64,
    free_bytes: u64,
    capacity_bytes: u64,
    max_disk_bytes: Option<u64>,
    idle_cpu_percent: Option<u8>,
    /// The number of logs that share the free space.
    active_log_count: u64,
    has_disk_failed: bool,
    check_time: Duration,
    actions: VecDeque<RelayAction>,
}

impl RelayCore {
    /// Every earlier process that used the disk must have ended before `now`.
    pub fn new(config: RelayCoreConfig, instance: NodeInstance, disk: DiskContents, now: Duration) -> Self {
        let mut relay = Self {
            config,
            instance,
            earlier_boot_ids: disk.boot_ids,
            copied_boot_ids: Vec::new(),
            exited_boot_ids: Vec::new(),
            logs: BTreeMap::new(),
            seals: BTreeMap::new(),
            forgotten_lease_time: now,
            pending_stores: VecDeque::new(),
            unsynced_bytes: 0,
            free_bytes: 0,
            capacity_bytes: 0,
            max_disk_bytes: None,
            idle_cpu_percent: None,
            active_log_count: 0,
            has_disk_failed: false,
            check_time: now,
            actions: VecDeque::new(),
        };
        for (log_id, last_index) in disk.logs {
            relay.open_log(now, log_id).advance_durable_index(last_index);
        }
        relay
    }

    fn open_log(&mut self, now: Duration, log_id: LogId) -> &mut RelayLog {
        self.logs.entry(log_id).or_insert_with(|| {
            self.active_log_count += 1;
            RelayLog {
                writer: None,
                archived_index: BatchIndex(0),
                durable_index: BatchIndex(0),
                received_index: BatchIndex(0),
                unsynced_bytes: 0,
                lease_time: self.forgotten_lease_time,
                lease_reduction: Duration::ZERO,
                synced_round_number: None,
                next_capacity_report_time: now,
                next_cpu_load_report_time: now,
                detector: FailureDetector::new(now),
            }
        })
    }

    /// The time since the log's writer was last heard. It is `Duration::MAX` for a sealed or unknown log.
    pub fn get_silence(&self, now: Duration, log_id: LogId) -> Duration {
        let log = self.logs.get(&log_id).filter(|log| !log.detector.is_sealed);
        log.map_or(Duration::MAX, |log| log.detector.get_silence(now))
    }

    /// The log's description, and a lower bound on its archived index that needs no read of the manifest.
    pub fn describe_log(&self, log_id: LogId) -> Option<(LogDescription, BatchIndex)> {
        let log = self.logs.get(&log_id)?;
        Some((log.detector.description.clone()?, log.archived_index))
    }

    /// Whether the writer reports that it cannot reach the object store. A read of the manifest then counts only if a
    /// put succeeds too, since this relay could otherwise seal the log but not close it.
    pub fn is_writer_without_store(&self, log_id: LogId) -> bool {
        self.logs.get(&log_id).is_some_and(|log| log.detector.is_writer_without_store())
    }

    /// Sets the earlier runs of whose files the disk has only a copy.
    pub fn set_copied_boot_ids(&mut self, boot_ids: Vec<BootId>) {
        self.copied_boot_ids = boot_ids;
    }

    /// Sets the earlier runs that are known to have ended on this disk.
    pub fn set_exited_boot_ids(&mut self, boot_ids: Vec<BootId>) {
        self.exited_boot_ids = boot_ids;
    }

    /// Sets the room on the disk, from which batches that are not yet synced have not been subtracted.
    pub fn set_free_bytes(&mut self, free_bytes: u64) {
        self.free_bytes = free_bytes;
    }

    /// Sets the room that the disk would have without any batch.
    pub fn set_capacity_bytes(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
    }

    /// Sets the configured limit of the capacity, which is then reported to writers. They refuse a commit for good if
    /// it exceeds the report, so that must not fall while other data fills the file system.
    pub fn set_max_disk_bytes(&mut self, max_disk_bytes: u64) {
        self.max_disk_bytes = Some(max_disk_bytes);
    }

    /// Sets the idle share of the CPU, which is then reported to writers.
    pub fn set_idle_cpu_percent(&mut self, idle_cpu_percent: u8) {
        self.idle_cpu_percent = Some(idle_cpu_percent);
    }

    /// Stops acknowledging for good, after a failed write or sync or a corrupt read (R2).
    pub fn handle_disk_failure(&mut self) {
        self.has_disk_failed = true;
    }

    pub fn handle_message(&mut self, now: Duration, sender: &NodeInstance, message: RelayMessage) {
        match message {
            RelayMessage::Append { log_id, boot_ids, archived_index, batches, round_number } => {
                if self.admit_writer(now, sender, log_id, &boot_ids, archived_index) {
                    if round_number.is_some() && !Mutation::R9ForgetAppendLease.is_active() {
                        let log = self.open_log(now, log_id);
                        log.lease_time = log.lease_time.max(now);
                    }
                    self.append_batches(sender, log_id, batches, round_number);
                }
            }
            RelayMessage::Heartbeat {
                log_id,
                boot_ids,
                archived_index,
                round,
                description,
                is_object_store_unreachable,
            } => {
                if self.admit_writer(now, sender, log_id, &boot_ids, archived_index) {
                    let log = self.open_log(now, log_id);
                    log.lease_time = log.lease_time.max(now);
                    let is_cpu_load_due = log.received_index > log.archived_index
                        && start_due_interval(
                            &mut log.next_cpu_load_report_time,
                            now,
                            CPU_LOAD_REPORT_INTERVAL,
                        );
                    let detector = &mut log.detector;
                    detector.handle_heartbeat(is_object_store_unreachable);
                    let is_capacity_due = description.is_some()
                        || start_due_interval(
                            &mut log.next_capacity_report_time,
                            now,
                            CAPACITY_REPORT_INTERVAL,
                        );
                    detector.description = description.or(detector.description.take());
                    let generation = detector
                        .description
                        .as_ref()
                        .map_or(Generation(0), |description| description.ensemble.generation);
                    let progress = self.get_progress(&self.logs[&log_id]);
                    self.reply(
                        &sender.node_id,
                        log_id,
                        RelayResponse::LeaseGranted { round, generation, progress },
                    );
                    if is_capacity_due && let Some(disk_bytes) = self.max_disk_bytes {
                        let capacity_bytes = disk_bytes / self.active_log_count.max(1);
                        self.reply(&sender.node_id, log_id, RelayResponse::Capacity { capacity_bytes });
                    }
                    if is_cpu_load_due && let Some(idle_cpu_percent) = self.idle_cpu_percent {
                        self.reply(&sender.node_id, log_id, RelayResponse::CpuLoad { idle_cpu_percent });
                    }
                }
            }
            RelayMessage::Suspect { log_id, description, silence } => {
                // A log that has only its seal left is closed, or has gone on without this relay.
                if self.logs.contains_key(&log_id) || !self.seals.contains_key(&log_id) {
                    self.open_log(now, log_id).detector.handle_vote(
                        now,
                        &sender.node_id,
                        description,
                        silence,
                    );
                    self.check_logs(now);
                }
            }
            RelayMessage::ShortLeases { log_id, reduction, .. } => {
                if let Some(log) = self.logs.get_mut(&log_id) {
                    log.lease_reduction = reduction;
                }
            }
            RelayMessage::Closed { log_id } => self.close_log(now, log_id),
            RelayMessage::Dismissed { log_id, description } => {
                if let Some(log) = self.logs.get_mut(&log_id) {
                    log.detector.description = Some(description);
                }
            }
        }
    }

    /// Whether the relay knows the log and has not sealed it.
    pub fn is_log_open(&self, log_id: LogId) -> bool {
        self.logs.contains_key(&log_id) && !self.seals.contains_key(&log_id)
    }

    /// Asks `writer` for the batches that the relay lacks, after an append with batch `index` could not be decoded.
    pub fn report_gap(&mut self, writer: &NodeId, log_id: LogId, index: BatchIndex) {
        let received_index = self.logs.get(&log_id).map_or(BatchIndex(0), |log| log.received_index);
        if self.seals.contains_key(&log_id) {
            self.reply(writer, log_id, RelayResponse::Sealed);
        } else if index > received_index {
            self.reply(writer, log_id, RelayResponse::Gap { received_index });
        }
    }

    /// Reports that the connection from `process` has ended, and that its port refuses new ones.
    pub fn handle_closed_port(&mut self, now: Duration, process: &NodeInstance) {
        self.logs.values_mut().for_each(|log| log.detector.handle_closed_port(process));
        self.check_logs(now);
    }

    /// Applies R4 and R7 to a writer's message. Returns whether it is accepted, and answers it if not.
    fn admit_writer(
        &mut self,
        now: Duration,
        writer: &NodeInstance,
        log_id: LogId,
        boot_ids: &[BootId],
        archived_index: BatchIndex,
    ) -> bool {
        if self.seals.contains_key(&log_id) {
            self.reply(&writer.node_id, log_id, RelayResponse::Sealed);
            return false;
        }
        let log = self.open_log(now, log_id);
        log.detector.handle_writer_message(now);
        log.writer.get_or_insert_with(|| writer.node_id.clone());
        self.trim_log(log_id, archived_index);
        let is_named = boot_ids.contains(&self.instance.boot_id) || Mutation::R4IgnoreBootIds.is_active();
        let is_member = is_named && !self.has_disk_failed;
        if !is_member {
            self.reply(&writer.node_id, log_id, RelayResponse::NotMember);
        }
        is_member
    }

    fn append_batches(
        &mut self,
        writer: &NodeInstance,
        log_id: LogId,
        batches: Vec<Batch>,
        round_number: Option<u64>,
    ) {
        let log = self.logs.get_mut(&log_id).expect("an admitted log is open");
        if batches.last().is_some_and(|last| last.index <= log.durable_index) {
            let progress = self.get_progress(&self.logs[&log_id]);
            return self.reply(&writer.node_id, log_id, RelayResponse::Appended(progress));
        }
        let max_unsynced_bytes = self.free_bytes.min(self.config.max_unsynced_mib << 20);
        for batch in batches {
            // A duplicate that is not synced yet is acknowledged by the sync of its first copy.
            if batch.index <= log.received_index {
                continue;
            }
            if batch.index != log.received_index.next() {
                let gap = RelayResponse::Gap { received_index: log.received_index };
                return self.reply(&writer.node_id, log_id, gap);
            }
            let bytes = batch.payload.len() as u64 + STORED_BATCH_OVERHEAD_BYTES;
            if self.unsynced_bytes + bytes > max_unsynced_bytes {
                return;
            }
            log.received_index = batch.index;
            log.unsynced_bytes += bytes;
            self.unsynced_bytes += bytes;
            self.pending_stores.push_back(PendingStore { log_id, index: batch.index, bytes, round_number });
            self.actions.push_back(RelayAction::Store { log_id, batch });
        }
    }

    /// Reports that the oldest `store_count` pending [`RelayAction::Store`] actions are synced.
    pub fn handle_synced(&mut self, store_count: usize) {
        let mut advanced_logs = Vec::new();
        for store in self.pending_stores.drain(..store_count) {
            self.unsynced_bytes -= store.bytes;
            if let Some(log) = self.logs.get_mut(&store.log_id) {
                log.unsynced_bytes = log.unsynced_bytes.saturating_sub(store.bytes);
                log.advance_durable_index(store.index);
                log.synced_round_number = log.synced_round_number.max(store.round_number);
                if !advanced_logs.contains(&store.log_id) {
                    advanced_logs.push(store.log_id);
                }
            }
        }
        for log_id in advanced_logs {
            let round_number = self.logs.get_mut(&log_id).and_then(|log| log.synced_round_number.take());
            let log = &self.logs[&log_id];
            // A sync that ends after the seal is not acknowledged, since the seal reply did not include it.
            if let Some(writer) = log.writer.clone()
                && !self.seals.contains_key(&log_id)
                && !self.has_disk_failed
            {
                let progress = self.get_progress(log);
                let response = match round_number {
                    Some(round_number) => RelayResponse::AppendedWithLease { round_number, progress },
                    None => RelayResponse::Appended(progress),
                };
                self.reply(&writer, log_id, response);
            }
        }
    }

    /// The logs' credits add up to the free space, so many logs cannot fill the disk together (R12).
    fn get_progress(&self, log: &RelayLog) -> RelayProgress {
        let reservable_bytes = self.capacity_bytes.saturating_sub(UNRESERVED_CAPACITY_BYTES);
        let reserve_bytes = MAX_RESERVE_BYTES.min(reservable_bytes / RESERVE_DIVISOR);
        let share_bytes = self.free_bytes.saturating_sub(self.unsynced_bytes + reserve_bytes)
            / self.active_log_count.max(1);
        let durable_index = if Mutation::R2AcknowledgeBeforeSync.is_active() {
            log.received_index
        } else {
            log.durable_index
        };
        RelayProgress { durable_index, credit_bytes: log.unsynced_bytes + share_bytes }
    }

    fn reply(&mut self, writer: &NodeId, log_id: LogId, response: RelayResponse) {
        self.actions.push_back(RelayAction::Reply {
            writer: writer.clone(),
            message: WriterMessage { log_id, response },
        });
    }

    /// Seals the log at its synced index, without waiting for the disk (R7). Returns `None` if `member` is on
    /// another node.
    pub fn seal(&mut self, now: Duration, log_id: LogId, member: &NodeInstance) -> Option<SealReply> {
        if member.node_id != self.instance.node_id {
            return None;
        }
        let seal = self.insert_seal(now, log_id);
        // A failed disk may still be readable, so its last index is reported too.
        let status = match member.boot_id {
            _ if self.has_disk_failed => MemberStatus::Lost,
            boot_id if boot_id == self.instance.boot_id => MemberStatus::Running,
            boot_id if self.copied_boot_ids.contains(&boot_id) => MemberStatus::Copied,
            boot_id if self.exited_boot_ids.contains(&boot_id) => MemberStatus::Running,
            boot_id if self.earlier_boot_ids.contains(&boot_id) => MemberStatus::Restarted,
            _ => MemberStatus::Lost,
        };
        Some(SealReply {
            status,
            last_index: seal.last_index,
            time_since_lease: now.saturating_sub(seal.lease_time).saturating_add(seal.lease_reduction),
        })
    }

    fn insert_seal(&mut self, now: Duration, log_id: LogId) -> Seal {
        if let Some(seal) = self.seals.get(&log_id) {
            return *seal;
        }
        let log = self.open_log(now, log_id);
        log.detector.is_sealed = true;
        let seal = Seal {
            last_index: log.durable_index,
            lease_time: log.lease_time,
            lease_reduction: log.lease_reduction,
        };
        self.seals.insert(log_id, seal);
        seal
    }

    /// Completes a [`RelayAction::ReadManifest`]. `manifest` is `None` if the read failed.
    pub fn handle_manifest(&mut self, now: Duration, log_id: LogId, manifest: Option<&LogManifest>) {
        let Some(log) = self.logs.get_mut(&log_id) else { return };
        log.detector.handle_manifest(now, manifest, &self.config);
        let Some(manifest) = manifest else { return };
        if manifest.is_closed() {
            self.close_log(now, log_id);
        } else if log.received_index <= manifest.archived_index
            && log.detector.is_abandoned(now)
            && manifest.ensemble.find_node(&self.instance.node_id).is_none()
        {
            self.forget_log(log_id);
        } else {
            self.trim_log(log_id, manifest.archived_index);
            self.check_logs(now);
        }
    }

    /// Completes a [`RelayAction::Recover`]. `manifest` is `None` if the recovery gave up.
    pub fn handle_recovery_ended(&mut self, now: Duration, log_id: LogId, manifest: Option<&LogManifest>) {
        if manifest.is_some_and(LogManifest::is_closed) {
            self.close_log(now, log_id);
        } else if let Some(log) = self.logs.get_mut(&log_id) {
            log.detector.handle_recovery_failure(now, &self.config);
        }
    }

    fn trim_log(&mut self, log_id: LogId, archived_index: BatchIndex) {
        let Some(log) = self.logs.get_mut(&log_id) else { return };
        if log.archived_index < archived_index {
            log.archived_index = archived_index;
            self.actions.push_back(RelayAction::Trim { log_id, archived_index });
        }
        // Until a writer is heard, a seal reports the tail that the disk had, which reveals an old snapshot (R7).
        if log.writer.is_some() {
            log.advance_durable_index(log.archived_index);
        }
    }

    fn close_log(&mut self, now: Duration, log_id: LogId) {
        self.insert_seal(now, log_id);
        if self.logs.contains_key(&log_id) {
            self.forget_log(log_id);
            self.actions.push_back(RelayAction::Closed { log_id });
        }
    }

    fn forget_log(&mut self, log_id: LogId) {
        if let Some(log) = self.logs.remove(&log_id) {
            self.forgotten_lease_time = self.forgotten_lease_time.max(log.lease_time);
            self.actions.push_back(RelayAction::DropLog { log_id });
        }
    }

    pub fn poll_action(&mut self) -> Option<RelayAction> {
        self.actions.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        Some(self.check_time)
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        if self.check_time <= now {
            self.check_logs(now);
        }
    }

    fn check_logs(&mut self, now: Duration) {
        let lateness = now.saturating_sub(self.check_time);
        self.check_time = now + CHECK_INTERVAL;
        self.active_log_count = 0;
        for (&log_id, log) in &mut self.logs {
            if lateness > CHECK_INTERVAL {
                log.detector.handle_own_pause(now, lateness + CHECK_INTERVAL);
            }
            let check_time =
                log.detector.check(now, log_id, &self.instance.node_id, &self.config, &mut self.actions);
            self.check_time = self.check_time.min(check_time);
            self.active_log_count += u64::from(!log.detector.is_silent(now));
        }
    }
}
