//! One open log of this host, with the partitions that are claimed on it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_archive::PartitionArchive;
use pindb_executor::TaskScope;
use pindb_protocol::{CommitLog, Epoch, LogId, NodeId, OwnedPartition, PartitionHost, PartitionId};
use pindb_replication::HostLog;
use tokio::sync::oneshot;

use super::claim::ClaimBatch;
use crate::standby::feed::StandbyReports;

const SKIP_PERIOD: Duration = Duration::from_secs(30);

/// A partition that is not `Serving` is locked: only one task acts on its manifest.
enum PartitionState {
    Claiming { start_time: Duration },
    Serving(ServedPartition),
    Releasing(ServedPartition),
}

impl PartitionState {
    fn as_served(&self) -> Option<&ServedPartition> {
        if let Self::Serving(served) = self { Some(served) } else { None }
    }
}

#[derive(Clone)]
pub(crate) struct ServedPartition {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub source: Arc<PartitionArchive>,
    /// On the monotonic clock.
    pub claim_time: Duration,
}

pub(crate) struct OwnedLog {
    pub log: Arc<HostLog>,
    pub host: Arc<dyn PartitionHost>,
    /// Runs claims and releases. It is cancelled when the log ends.
    pub tasks: TaskScope,
    /// Held while partitions are donated, so that each donation sees the host's current share.
    pub donation_lock: tokio::sync::Mutex<()>,
    /// How often opening claimed partitions has timed out. Opens that ran together count once.
    pub open_timeout_count: AtomicU32,
    /// From the first to the latest of the consecutive moves that found the object store slow.
    pub slow_store_period: Mutex<Option<Range<Duration>>>,
    /// Whether this host has no idle cores while nearby ones have plenty. It then declines to warm up for a failover.
    pub should_decline_warm_up: AtomicBool,
    pub standby_reports: Mutex<StandbyReports>,
    /// The hosts from which partitions came. Their disk caches have most of the data for some minutes.
    pub previous_owners: Mutex<BTreeMap<PartitionId, NodeId>>,
    /// When an optional move last skipped each partition.
    pub skip_times: Mutex<BTreeMap<PartitionId, Duration>>,
    /// The start and the end of the latest successful probe of the object store for a stalled move or a slow host.
    pub store_probe: tokio::sync::Mutex<Range<Duration>>,
    /// The tasks that hold a partition's lock for a reservation, and wait for the request to claim it.
    pub(super) early_claims: Mutex<BTreeMap<PartitionId, oneshot::Sender<Arc<ClaimBatch>>>>,
    partitions: Mutex<BTreeMap<PartitionId, PartitionState>>,
}

impl OwnedLog {
    pub fn new(log: Arc<HostLog>, host: Arc<dyn PartitionHost>, tasks: TaskScope) -> Self {
        Self {
            log,
            host,
            tasks,
            donation_lock: tokio::sync::Mutex::default(),
            open_timeout_count: AtomicU32::new(0),
            slow_store_period: Mutex::default(),
            should_decline_warm_up: AtomicBool::new(false),
            standby_reports: Mutex::default(),
            previous_owners: Mutex::default(),
            skip_times: Mutex::default(),
            store_probe: tokio::sync::Mutex::default(),
            early_claims: Mutex::default(),
            partitions: Mutex::default(),
        }
    }

    pub fn log_id(&self) -> LogId {
        self.log.log_id()
    }

    /// Whether a quorum acknowledges a message that is sent after this call (R6).
    pub async fn confirm_quorum(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.log.confirm_quorum(Box::new(|result| _ = sender.send(result)));
        receiver.await == Ok(Ok(()))
    }

    /// Returns `false` if the partition is already served or locked.
    pub fn lock_for_claim(&self, partition: PartitionId, start_time: Duration) -> bool {
        let mut partitions = self.partitions.lock();
        !partitions.contains_key(&partition)
            && partitions.insert(partition, PartitionState::Claiming { start_time }).is_none()
    }

    /// Returns `None` unless the partition was being served.
    pub fn lock_for_release(&self, partition: PartitionId) -> Option<ServedPartition> {
        let mut partitions = self.partitions.lock();
        let served = partitions.get(&partition)?.as_served()?.clone();
        partitions.insert(partition, PartitionState::Releasing(served.clone()));
        Some(served)
    }

    /// Undoes [`Self::lock_for_release`] for a partition that has not closed.
    pub fn cancel_release(&self, partition: PartitionId) {
        if let Some(state) = self.partitions.lock().get_mut(&partition)
            && let PartitionState::Releasing(served) = state
        {
            *state = PartitionState::Serving(served.clone());
        }
    }

    /// Ends a claim that failed or a release that is recorded.
    pub fn unlock_partition(&self, partition: PartitionId) {
        self.partitions.lock().remove(&partition);
        self.previous_owners.lock().remove(&partition);
        self.skip_times.lock().remove(&partition);
    }

    /// Whether an optional move should choose other partitions, since a long call has just kept this one here.
    pub fn was_skipped_recently(&self, partition: PartitionId, now: Duration) -> bool {
        self.skip_times.lock().get(&partition).is_some_and(|&time| now < time + SKIP_PERIOD)
    }

    pub fn is_seeded_standby(&self, partition: PartitionId, host: &NodeId) -> bool {
        self.standby_reports.lock().get(&(partition, host.clone())).is_some_and(|report| report.is_seeded)
    }

    /// The hosts that probably have the partition's data, the best first: its seeded standby and its previous owner.
    pub fn list_hosts_with_data(&self, partition: PartitionId) -> Vec<NodeId> {
        let previous_owner = self.previous_owners.lock().get(&partition).cloned();
        let reports = self.standby_reports.lock();
        let seeded = reports.iter().filter(|((other, _), report)| *other == partition && report.is_seeded);
        seeded.map(|((_, standby), _)| standby.clone()).chain(previous_owner).collect()
    }

    /// Ends a claim that succeeded. Returns `false` if the log has ended meanwhile.
    pub fn serve_partition(&self, served: ServedPartition) -> bool {
        let mut partitions = self.partitions.lock();
        if self.tasks.is_cancelled() {
            served.source.stop();
            return false;
        }
        let ServedPartition { partition, epoch, source, .. } = served.clone();
        self.host.open_partition(OwnedPartition { partition, epoch, log: self.log.clone(), source });
        partitions.insert(partition, PartitionState::Serving(served));
        true
    }

    pub fn get_served_epoch(&self, partition: PartitionId) -> Option<Epoch> {
        Some(self.partitions.lock().get(&partition)?.as_served()?.epoch)
    }

    pub fn list_served_partitions(&self) -> Vec<PartitionId> {
        self.partitions.lock().values().filter_map(|state| Some(state.as_served()?.partition)).collect()
    }

    pub fn list_partitions_claimed_before(&self, time: Duration) -> Vec<PartitionId> {
        let partitions = self.partitions.lock();
        let served = partitions.values().filter_map(PartitionState::as_served);
        served.filter(|served| served.claim_time <= time).map(|served| served.partition).collect()
    }

    /// The served partitions, and those that are being claimed or released.
    pub fn list_held_partitions(&self) -> Vec<PartitionId> {
        self.partitions.lock().keys().copied().collect()
    }

    /// Returns `None` unless the partition is being served.
    pub fn get_source(&self, partition: PartitionId) -> Option<Arc<PartitionArchive>> {
        Some(self.partitions.lock().get(&partition)?.as_served()?.source.clone())
    }

    pub fn count_entities(&self, partition: PartitionId) -> usize {
        self.get_source(partition).map_or(0, |source| source.count_entities())
    }

    pub fn get_last_claim_time(&self) -> Duration {
        let partitions = self.partitions.lock();
        partitions.values().filter_map(|state| Some(state.as_served()?.claim_time)).max().unwrap_or_default()
    }

    /// The number of claims in progress that started at or after `time`.
    pub fn count_claims_since(&self, time: Duration) -> usize {
        let is_recent = |state: &&PartitionState| matches!(state, PartitionState::Claiming { start_time } if *start_time >= time);
        self.partitions.lock().values().filter(is_recent).count()
    }

    pub fn count_locked_partitions(&self) -> usize {
        self.partitions.lock().values().filter(|state| state.as_served().is_none()).count()
    }

    /// Drops every partition with its unconfirmed state (R3).
    pub fn discard_partitions(&self) {
        let mut partitions = self.partitions.lock();
        self.tasks.cancel();
        self.host.discard_partitions(self.log_id());
        for state in std::mem::take(&mut *partitions).into_values() {
            if let PartitionState::Serving(served) | PartitionState::Releasing(served) = state {
                served.source.stop();
            }
        }
    }
}
