//! Takes over partitions (R9).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use pindb_archive::{ArchiveError, UpdateError};
use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest};
use pindb_protocol::{
    BatchIndex, CommitLog, Epoch, KeyLifetime, LogId, LogManifest, NodeId, PartitionId, PlacementGroup,
};
use tokio::sync::OnceCell;

use super::owned_log::{OwnedLog, ServedPartition};
use super::reservation::{Reservation, ReservationOutcome};
use super::stalled_claim::{monitor_claim, open_or_hand_over};
use super::warm_up::read_speculatively;
use crate::Cluster;
use crate::fact::{Fact, RouteFact};
use crate::failover::close_if_silent;
use crate::groups::read_group;
use crate::messages::{Claim, Notify, Release, send_message, send_message_back};
use crate::retry::retry_until_success;
use crate::routing_table;

/// How long the calls that waited for a failover, and the first calls to the other entities, keep a successor busy.
pub(crate) const FIRST_CALL_PERIOD: Duration = Duration::from_millis(2500);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// A claim with a release has no such limit, since the lock's holder may be waiting for a slow object store.
const MAX_LOCK_RETRIES: u32 = 100;

/// Claims each of `partitions` that is released or on a closed log, in parallel. `requester` is sent the routes.
pub(crate) fn start_claims(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    claim: Claim,
    requester: Option<NodeId>,
) {
    let batch = ClaimBatch::new(cluster, owned, &claim, requester);
    for partition in claim.partitions.into_iter().filter(|partition| !batch.is_taken_over(partition)) {
        let Some(log_id) = batch.find_unclosed_log(&partition) else {
            batch.start_claim(partition);
            continue;
        };
        // The failover that follows the close chooses a successor, whose claim must not wait for this one's lock.
        let (batch, recovery) = (batch.clone(), close_if_silent(cluster, log_id));
        owned.tasks.spawn(async move {
            if recovery.await.is_none() {
                batch.start_claim(partition);
            }
        });
    }
}

/// Claims the children of a partition that this host has split, with the puts that create their manifests.
pub(crate) async fn claim_children(
    cluster: &Arc<Cluster>,
    owned: &Arc<OwnedLog>,
    children: Vec<PartitionManifest>,
) {
    let partitions = children.iter().map(|child| child.partition);
    let partitions: Vec<_> = partitions
        .filter(|&partition| owned.lock_for_claim(partition, cluster.membership.get_time()))
        .collect();
    publish_children(cluster, &children);
    let batch = ClaimBatch {
        cluster: cluster.clone(),
        owned: owned.clone(),
        previous_log: None,
        recovered_logs: Mutex::default(),
        release: None,
        requester: None,
        split_children: children,
        is_group_initialized: BTreeMap::new(),
    };
    join_all(
        partitions.into_iter().map(|partition| batch.claim_partition(partition, Reservation::default())),
    )
    .await;
}

/// Returns `None` if the partition's group is not in the directory.
pub(crate) fn build_route_fact(
    cluster: &Cluster,
    partition: PartitionId,
    epoch: Epoch,
    log_id: Option<LogId>,
) -> Option<Fact> {
    let root_count = cluster.membership.read_directory().routes().get_group(partition.group)?.root_count();
    Some(Fact::Route(RouteFact { partition, root_count, epoch, log_id }))
}

/// Runs beside the start of serving. Until it has returned, the claim's reservation shows a rollback.
async fn raise_epoch_record(cluster: Arc<Cluster>, claimed: PartitionManifest) {
    let raise_record = || async {
        match cluster.archive.raise_epoch_record(&claimed).await {
            Err(error) if !error.is_damage() => Err(error),
            result => Ok(result),
        }
    };
    if let Err(error) = retry_until_success(&cluster.membership, "raise an epoch record", raise_record).await
    {
        tracing::error!(partition = %claimed.partition, %error, "cannot raise an epoch record after a claim");
    }
}

/// Creates the manifests of a split partition's children, and publishes the children.
async fn create_children(
    cluster: &Cluster,
    tombstone: &PartitionManifest,
    children: &[PartitionManifest],
) -> Result<(), ArchiveError> {
    cluster.archive.raise_epoch_record(tombstone).await?;
    let creations = children.iter().map(|child| async move {
        match cluster.archive.create_partition_manifest(child.clone()).await {
            Err(error) if !error.is_damage() => Err(error),
            // A damaged manifest fails the claim of that child, and not those of its siblings.
            _ => Ok(()),
        }
    });
    try_join_all(creations).await?;
    publish_children(cluster, children);
    Ok(())
}

fn publish_children(cluster: &Cluster, children: &[PartitionManifest]) {
    let routes =
        children.iter().filter_map(|child| build_route_fact(cluster, child.partition, child.epoch, None));
    cluster.membership.publish_facts(routes.collect());
}

pub(super) struct ClaimBatch {
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    previous_log: Option<Arc<LogManifest>>,
    /// Other closed logs that the partitions' manifests turned out to name.
    recovered_logs: Mutex<BTreeMap<LogId, Arc<LogManifest>>>,
    release: Option<Release>,
    requester: Option<NodeId>,
    /// First manifests that may not exist yet.
    split_children: Vec<PartitionManifest>,
    is_group_initialized: BTreeMap<PlacementGroup, OnceCell<bool>>,
}

impl ClaimBatch {
    pub fn new(
        cluster: &Arc<Cluster>,
        owned: &Arc<OwnedLog>,
        claim: &Claim,
        requester: Option<NodeId>,
    ) -> Arc<Self> {
        let groups = claim.partitions.iter().map(|partition| (partition.group, OnceCell::new()));
        Arc::new(Self {
            cluster: cluster.clone(),
            owned: owned.clone(),
            previous_log: claim.previous_log.clone(),
            recovered_logs: Mutex::default(),
            release: claim.release,
            requester,
            split_children: Vec::new(),
            is_group_initialized: groups.collect(),
        })
    }

    /// Whether the request is about a failover in which another host already serves the partition.
    fn is_taken_over(&self, partition: &PartitionId) -> bool {
        let Some(closed_log) = self.get_closed_log() else { return false };
        let directory = self.cluster.membership.read_directory();
        let entry = directory.routes().find_entry(partition.group, partition.first_hash);
        let open_log = entry.and_then(|entry| directory.get_owner(&entry)?.log_id);
        open_log.is_some_and(|log_id| log_id != closed_log.log_id && log_id != self.owned.log_id())
    }

    /// The open log of a node that is down, if the partition is routed to it and the request does not show its end.
    fn find_unclosed_log(&self, partition: &PartitionId) -> Option<LogId> {
        let directory = self.cluster.membership.read_directory();
        let entry = directory.routes().find_entry(partition.group, partition.first_hash)?;
        let is_down = !directory.get_node(directory.get_owner(&entry)?.node_id())?.get_state().is_running();
        entry.log_id().filter(|_| is_down && !self.is_takeover())
    }

    fn is_takeover(&self) -> bool {
        self.release.is_some() || self.get_closed_log().is_some()
    }

    fn start_claim(self: &Arc<Self>, partition: PartitionId) {
        let (owned, batch) = (&self.owned, self.clone());
        if owned.lock_for_claim(partition, self.cluster.membership.get_time()) {
            owned.tasks.spawn(async move { batch.claim_partition(partition, Reservation::default()).await });
        } else if let Some(epoch) = owned.get_served_epoch(partition) {
            // The request shows that some node lacks the route.
            self.announce_route(partition, epoch);
        } else if self.is_takeover() && !self.resume_early_claim(partition) {
            owned.tasks.spawn(batch.claim_when_unlocked(partition));
        }
    }

    /// Returns false if no task has reserved the partition's claim and waits for this request.
    fn resume_early_claim(self: &Arc<Self>, partition: PartitionId) -> bool {
        // The lock is held during the send, since the task stops receiving once it has removed its entry.
        let mut early_claims = self.owned.early_claims.lock();
        early_claims.remove(&partition).is_some_and(|sender| sender.send(self.clone()).is_ok())
    }

    /// After a pause of this host, a later owner may have pruned what the claimed manifest names. Entity code
    /// must not run on that state, even though the output gate would hold back its results.
    async fn is_log_still_open(&self) -> bool {
        self.owned.log.has_lease(None) || self.owned.confirm_quorum().await
    }

    /// The lock can belong to a claim that a route lookup started, and that gives up because the owner seemed alive.
    async fn claim_when_unlocked(self: Arc<Self>, partition: PartitionId) {
        tracing::debug!(%partition, "a claim waits for the partition's lock");
        for _ in 0..self.release.map_or(MAX_LOCK_RETRIES, |_| u32::MAX) {
            tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
            if let Some(epoch) = self.owned.get_served_epoch(partition) {
                return self.announce_route(partition, epoch);
            }
            if self.owned.lock_for_claim(partition, self.cluster.membership.get_time()) {
                return self.claim_partition(partition, Reservation::default()).await;
            }
        }
    }

    /// The caller holds the partition's lock.
    pub async fn claim_partition(&self, partition: PartitionId, reservation: Reservation) {
        let Self { cluster, owned, .. } = self;
        let membership = &cluster.membership;
        let start_time = membership.get_time();
        // Duplicate requests would only add to the load of a congested cluster.
        let is_expedited = cluster.followers.is_seeded(partition) && !membership.is_congested();
        let _guard = is_expedited.then(|| cluster.archive.expedite_requests());
        if let Some(log) = &self.previous_log {
            cluster.followers.start_takeover(partition, log, start_time);
        }
        if self.get_closed_log().is_some() {
            cluster.archive.defer_background_work(FIRST_CALL_PERIOD);
        }
        // A put that failed may have taken effect, so the lock is held until the manifest shows the outcome.
        let claim = retry_until_success(membership, "claim a partition", || async {
            let Some(manifest) = self.record_claim(partition, &reservation).await? else {
                reservation.cancel_reservation(cluster, partition).await;
                return Ok::<_, ArchiveError>(None);
            };
            if reservation.is_stored_for(manifest.epoch) {
                membership.context.tasks.spawn(raise_epoch_record(cluster.clone(), manifest.clone()));
            } else {
                cluster.archive.confirm_latest_claim(&manifest).await?;
            }
            Ok(Some(manifest))
        });
        let Some(manifest) = monitor_claim(owned, claim).await else {
            return owned.unlock_partition(partition);
        };
        let claim_time = membership.get_time();
        let known_logs = self.get_known_logs();
        let Some(source) = open_or_hand_over(cluster, owned, &manifest, &known_logs).await else { return };
        if !self.is_log_still_open().await {
            return source.stop();
        }
        if owned.serve_partition(ServedPartition { partition, epoch: manifest.epoch, source, claim_time }) {
            self.announce_route(partition, manifest.epoch);
            let (claim_duration, open_duration) =
                (claim_time - start_time, membership.get_time() - claim_time);
            tracing::debug!(%partition, epoch = %manifest.epoch, ?claim_duration, ?open_duration, "claimed");
            metrics::histogram!("pindb_cluster_claim_seconds").record(claim_duration + open_duration);
        }
    }

    fn announce_route(&self, partition: PartitionId, epoch: Epoch) {
        let membership = &self.cluster.membership;
        let route = build_route_fact(&self.cluster, partition, epoch, Some(self.owned.log_id()));
        membership.publish_facts(route.clone().into_iter().collect());
        if let Some(requester) = &self.requester {
            let facts = membership.get_own_record().map(Fact::Node).into_iter().chain(route).collect();
            send_message_back(&membership.context, requester, Notify { facts });
        }
    }

    fn build_claim(&self, previous_epoch: Epoch, previous_log_end: Option<BatchIndex>) -> PartitionChange {
        PartitionChange::Claim {
            previous_epoch,
            previous_log_end,
            node_id: self.cluster.membership.node_id().clone(),
            log_id: self.owned.log_id(),
            first_batch: self.cluster.archive.get_archived_index(self.owned.log_id()).next(),
            key_lifetime: self.owned.host.get_key_lifetime_seconds().map(|seconds| KeyLifetime {
                seconds,
                claim_time_ms: self.cluster.membership.context.environment.get_wall_time_ms(),
            }),
        }
    }

    /// Returns the manifest once it names this host's log, or `None` if the partition cannot be claimed now.
    async fn record_claim(
        &self,
        partition: PartitionId,
        reservation: &Reservation,
    ) -> Result<Option<PartitionManifest>, ArchiveError> {
        let cluster = &self.cluster;
        let start_time = cluster.membership.get_time();
        loop {
            let Some(manifest) = self.load_manifest(partition).await? else { return Ok(None) };
            let previous_log_end = match &manifest.ownership {
                Ownership::Released => None,
                Ownership::Split { children } => {
                    return create_children(cluster, &manifest, children).await.map(|()| None);
                }
                Ownership::Owned { log_id, .. } if *log_id == self.owned.log_id() => {
                    return Ok(Some(manifest));
                }
                Ownership::Owned { node_id, log_id } => {
                    let Some(end_index) = self.find_range_end(*log_id, manifest.epoch).await else {
                        self.request_route(partition, node_id);
                        return Ok(None);
                    };
                    if self.release.is_none() {
                        cluster.failover.takeover_times.lock().insert(node_id.clone(), start_time);
                    }
                    Some(end_index)
                }
            };
            self.start_segment_reads(manifest.clone(), start_time);
            let claim = match reservation.reserve_claim(cluster, &self.owned, &manifest).await? {
                ReservationOutcome::Reserved => self.build_claim(manifest.epoch, previous_log_end),
                ReservationOutcome::StaleManifest => continue,
                ReservationOutcome::HeldByRunningHost => return Ok(None),
                // That host may have published a route with the epoch, so no other log can have it.
                ReservationOutcome::HeldByClosedLog { log, first_batch } => PartitionChange::Claim {
                    previous_epoch: manifest.epoch,
                    previous_log_end,
                    node_id: log.writer.node_id.clone(),
                    log_id: log.log_id,
                    first_batch,
                    key_lifetime: None,
                },
            };
            match cluster.archive.record_claim(&manifest, claim).await {
                Ok(manifest) if reservation.is_stored_for(manifest.epoch) => return Ok(Some(manifest)),
                Ok(_) | Err(UpdateError::Rejected(_)) => {}
                Err(UpdateError::Archive(error)) => return Err(error),
            }
        }
    }

    /// Makes `owner`, which appears to be alive, publish its route again.
    fn request_route(&self, partition: PartitionId, owner: &NodeId) {
        let membership = &self.cluster.membership;
        if owner != membership.node_id() && self.requester.as_ref() != Some(owner) {
            send_message(&membership.context, owner, Claim::new(vec![partition]));
        }
    }

    fn get_closed_log(&self) -> Option<&LogManifest> {
        self.previous_log.as_deref().filter(|log| log.is_closed())
    }

    fn get_known_logs(&self) -> Vec<LogManifest> {
        self.recovered_logs
            .lock()
            .values()
            .chain(&self.previous_log)
            .map(|log| LogManifest::clone(log))
            .collect()
    }

    /// Reads the partition while the claim's put is in flight, unless this host has it as its standby.
    fn start_segment_reads(&self, manifest: PartitionManifest, start_time: Duration) {
        if self.cluster.followers.is_seeded(manifest.partition) {
            return;
        }
        let (cluster, known_logs) = (self.cluster.clone(), self.get_known_logs());
        self.owned.tasks.spawn(read_speculatively(cluster, manifest, known_logs, start_time));
    }

    /// The last batch of `log_id` that can hold records of `epoch`, if the request shows that the epoch is over.
    fn get_known_range_end(&self, log_id: LogId, epoch: Epoch) -> Option<BatchIndex> {
        match self.release.filter(|release| release.epoch == epoch) {
            Some(release) => Some(release.last_batch),
            None => self.get_closed_log().filter(|log| log.log_id == log_id)?.end_index,
        }
    }

    async fn find_range_end(&self, log_id: LogId, epoch: Epoch) -> Option<BatchIndex> {
        if let Some(end_index) = self.get_known_range_end(log_id, epoch) {
            return Some(end_index);
        }
        if !self.recovered_logs.lock().contains_key(&log_id) {
            let log = close_if_silent(&self.cluster, log_id).await?;
            self.recovered_logs.lock().insert(log_id, log);
        }
        self.recovered_logs.lock()[&log_id].end_index
    }

    /// Returns `None` if `partition` is a range of the routing table that turns out not to be a partition, or if its
    /// owner appears to be alive.
    async fn load_manifest(&self, partition: PartitionId) -> Result<Option<PartitionManifest>, ArchiveError> {
        let archive = &self.cluster.archive;
        if let Some(child) = self.split_children.iter().find(|child| child.partition == partition) {
            return self.create_claimed(child).await.map(Some);
        }
        // A stale manifest is harmless as the base of a conditional put, and is used for nothing else.
        let is_claimable = |manifest: &PartitionManifest| {
            matches!(manifest.ownership, Ownership::Owned { log_id, .. }
                if log_id != self.owned.log_id() && self.get_known_range_end(log_id, manifest.epoch).is_some())
        };
        let warm_manifest = self.cluster.warm_manifests.lock().take_manifest(partition, is_claimable);
        let (root, has_route) = self.find_root(partition).await?;
        if warm_manifest.is_some() {
            return Ok(warm_manifest);
        }
        if partition == root && !has_route && !self.is_group_initialized(partition.group).await? {
            return self.create_claimed(&PartitionManifest::new(partition)).await.map(Some);
        }
        if self.is_takeover()
            && let Some(manifest) = archive.read_checked_partition_manifest(partition).await?
        {
            return Ok(Some(manifest));
        }
        let manifest = archive.read_partition_manifest(partition).await?;
        // Most claims during an overload end here. They change nothing, and so need not read the epoch record.
        if let Some(PartitionManifest { ownership: Ownership::Owned { node_id, log_id }, epoch, .. }) =
            &manifest
            && *log_id != self.owned.log_id()
            && self.find_range_end(*log_id, *epoch).await.is_none()
        {
            self.request_route(partition, node_id);
            return Ok(None);
        }
        if let Some(manifest) = archive.check_partition_manifest(partition, manifest).await? {
            return Ok(Some(manifest));
        }
        let leaf = self.descend_splits(root, partition.first_hash).await?;
        Ok((leaf.partition == partition).then_some(leaf))
    }

    /// Creates and claims a partition with one put. Returns the current manifest if it exists.
    async fn create_claimed(&self, first: &PartitionManifest) -> Result<PartitionManifest, ArchiveError> {
        let claimed = self.build_claim(first.epoch, None).apply(first).expect("a first manifest is released");
        self.cluster.archive.create_partition_manifest(claimed).await
    }

    /// Returns the root above `partition`, and whether the directory has a route for the partition.
    async fn find_root(&self, partition: PartitionId) -> Result<(PartitionId, bool), ArchiveError> {
        loop {
            if let Some(table) = self.cluster.membership.read_directory().routes().get_group(partition.group)
            {
                let entry = table.get_entry(table.find_index(partition.first_hash));
                let has_route = entry.ownership != routing_table::Ownership::Unknown;
                return Ok((table.find_root(partition.first_hash), has_route));
            }
            self.is_group_initialized(partition.group).await?;
        }
    }

    async fn is_group_initialized(&self, group: PlacementGroup) -> Result<bool, ArchiveError> {
        let read = || async {
            let manifest = read_group(&self.cluster, group).await?;
            let missing = || ArchiveError::NotFound(format!("of placement group {:016x}", group.0));
            Ok(manifest.ok_or_else(missing)?.is_initialized)
        };
        self.is_group_initialized[&group].get_or_try_init(read).await.copied()
    }

    /// Follows tombstones from `partition` to the partition that contains `hash`, completing each split.
    async fn descend_splits(
        &self,
        mut partition: PartitionId,
        hash: u64,
    ) -> Result<PartitionManifest, ArchiveError> {
        loop {
            let manifest = self.cluster.archive.read_checked_partition_manifest(partition).await?;
            let manifest =
                manifest.ok_or_else(|| ArchiveError::NotFound(format!("partitions/{partition}")))?;
            let Ownership::Split { children } = &manifest.ownership else { return Ok(manifest) };
            create_children(&self.cluster, &manifest, children).await?;
            let child = children.iter().rfind(|child| child.partition.first_hash <= hash);
            let invalid =
                || ArchiveError::Corrupt(format!("no child of partition {partition} has hash {hash:x}"));
            partition = child.ok_or_else(invalid)?.partition;
        }
    }
}
