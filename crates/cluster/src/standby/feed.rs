//! The owner's side: publishes its standbys, and sends them the manifests whenever those name a new object.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{BootId, Epoch, NodeId, PartitionId};

use super::StandbyStatus;
use super::selection::StandbySelection;
use crate::Cluster;
use crate::fact::{Fact, StandbyList, compute_hash};
use crate::messages::{FollowedPartition, StandbyReport, UpdateStandby, send_request};
use crate::ownership::claim::FIRST_CALL_PERIOD;
use crate::ownership::owned_log::OwnedLog;
use crate::placement::successors::Assignment;

/// Standbys are selected, and those that are not ready are asked again, at this interval.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// All partitions see a new segment within this time, and then share one message to each standby.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// An unchanged update is repeated this often. That costs the standby no request to the object store. The interval is
/// longer than that between segments, so a host with writes repeats none.
const REPEAT_INTERVAL: Duration = Duration::from_secs(15);
/// A standby that has been behind for longer is not ready.
const MAX_READY_LAG: Duration = Duration::from_secs(30);
/// A standby prepares the pages of an entity with this fraction of `cluster.hot_entity_calls_per_second`.
const BUSY_RATE_FRACTION: f64 = 0.05;

/// The latest reply of each partition's standby.
pub(crate) type StandbyReports = BTreeMap<(PartitionId, NodeId), StandbyReport>;

struct SentUpdate {
    time: Duration,
    boot_id: BootId,
    manifests_hash: u64,
}

struct StandbyFeed {
    cluster: Arc<Cluster>,
    owned: Arc<OwnedLog>,
    selection: StandbySelection,
    assignment: Assignment,
    sent_updates: BTreeMap<NodeId, SentUpdate>,
}

pub(crate) async fn feed_standbys(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    if cluster.membership.config.standby_hosts == 0 {
        return;
    }
    let (selection, assignment, sent_updates) = Default::default();
    let mut feed = StandbyFeed { cluster: cluster.clone(), owned, selection, assignment, sent_updates };
    loop {
        let has_new_objects =
            tokio::time::timeout(CHECK_INTERVAL, cluster.archive.wait_for_new_objects()).await.is_ok();
        if has_new_objects {
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
        feed.update_assignment();
        feed.send_updates(has_new_objects);
    }
}

impl StandbyFeed {
    fn update_assignment(&mut self) {
        let (membership, owned) = (&self.cluster.membership, &self.owned);
        let list_claimed =
            |age| owned.list_partitions_claimed_before(membership.get_time().saturating_sub(age));
        let (settled, checkpointed) = (list_claimed(FIRST_CALL_PERIOD), list_claimed(2 * FIRST_CALL_PERIOD));
        let mut partitions = owned.list_held_partitions();
        partitions.retain(|partition| {
            if self.assignment.values().flatten().any(|other| other.overlaps(partition)) {
                return true;
            }
            let due_partitions =
                match owned.get_source(*partition).filter(|source| source.count_entities() == 0) {
                    Some(_) if owned.get_served_epoch(*partition) == Some(Epoch(1)) => return true,
                    // Its first checkpoint saves the standby from reading the previous owner's whole log.
                    Some(_) => &checkpointed,
                    None => &settled,
                };
            // In a congested cluster, partitions soon change their owner again.
            due_partitions.contains(partition) && !membership.is_congested()
        });
        if partitions.is_empty() && self.assignment.is_empty() {
            // While the cluster starts, a choice would know only the first hosts.
            return;
        }
        let is_hot = |(_, rate): &(_, f64)| *rate >= membership.config.hot_entity_calls_per_second;
        let loads = owned.host.get_partition_loads().into_iter();
        let hot_partitions = Vec::from_iter(
            loads.filter(|load| load.hot_entities.iter().any(is_hot)).map(|load| load.partition),
        );
        let overloaded_hosts = (owned.standby_reports.lock().iter())
            .filter(|((_, standby), report)| report.is_overloaded && self.assignment.contains_key(standby))
            .map(|((_, standby), _)| standby.clone())
            .collect();
        self.selection.record_overloads(overloaded_hosts, membership.get_time());
        let assignment = self.selection.select_standbys(membership, &partitions, &hot_partitions);
        if assignment != self.assignment {
            self.sent_updates.retain(|standby, _| assignment.get(standby) == self.assignment.get(standby));
            owned.standby_reports.lock().retain(|(partition, standby), _| {
                assignment.get(standby).is_some_and(|partitions| partitions.contains(partition))
            });
            publish_standbys(&self.cluster, owned, assignment.clone());
            self.assignment = assignment;
        }
    }

    fn send_updates(&mut self, has_new_objects: bool) {
        let Self { cluster, owned, assignment, sent_updates, .. } = self;
        let now = cluster.membership.get_time();
        for (standby, partitions) in &*assignment {
            let Some(boot_id) = find_running_boot(cluster, standby) else { continue };
            let is_ready = |&partition: &PartitionId| {
                owned.standby_reports.lock().get(&(partition, standby.clone())).is_some_and(is_report_ready)
            };
            let interval = if partitions.iter().all(is_ready) { REPEAT_INTERVAL } else { CHECK_INTERVAL };
            let recent = sent_updates
                .get(standby)
                .filter(|sent| sent.boot_id == boot_id && now < sent.time + interval);
            if recent.is_some() && !has_new_objects {
                continue;
            }
            let Some(update) = build_update(cluster, owned, partitions) else { continue };
            let manifests = Vec::from_iter(update.partitions.iter().map(|partition| &partition.manifest));
            let manifests_hash = compute_hash((&update.log.segments, manifests));
            if recent.is_none_or(|sent| sent.manifests_hash != manifests_hash) {
                sent_updates.insert(standby.clone(), SentUpdate { time: now, boot_id, manifests_hash });
                owned.tasks.spawn(send_update(cluster.clone(), owned.clone(), standby.clone(), update));
            }
        }
    }
}

fn find_running_boot(cluster: &Cluster, node_id: &NodeId) -> Option<BootId> {
    let directory = cluster.membership.read_directory();
    let entry = directory.get_node(node_id).filter(|entry| entry.get_state().is_running())?;
    Some(entry.record.instance.boot_id)
}

fn publish_standbys(cluster: &Cluster, owned: &OwnedLog, standbys: Assignment) {
    let membership = &cluster.membership;
    let incarnation = membership.get_own_record().map_or(0, |record| record.incarnation);
    let previous_version = membership.read_directory().get_standby_version(membership.node_id());
    let version = (incarnation, previous_version.1 + 1);
    let list = StandbyList { owner: membership.node_id().clone(), version, log_id: owned.log_id(), standbys };
    membership.publish_facts(vec![Fact::Standbys(Arc::new(list))]);
}

/// Describes those of `partitions` that this host serves, from manifests that the object store has held (S2).
pub(crate) fn build_update(
    cluster: &Cluster,
    owned: &OwnedLog,
    partitions: &[PartitionId],
) -> Option<UpdateStandby> {
    let min_rate = BUSY_RATE_FRACTION * cluster.membership.config.hot_entity_calls_per_second;
    let loads = owned.host.get_partition_loads();
    let describe_partition = |&partition: &PartitionId| {
        let mut manifest = owned.get_source(partition)?.get_manifest();
        manifest.restore_points.clear();
        let rates =
            loads.iter().filter(|load| load.partition == partition).flat_map(|load| &load.hot_entities);
        let busy_keys = rates.filter(|(_, rate)| *rate >= min_rate).map(|(key, _)| key.clone()).collect();
        Some(Arc::new(FollowedPartition { manifest, busy_keys }))
    };
    // The log is read first, so that it is not pruned beyond the checkpoints of the partitions' manifests.
    let log = cluster.archive.get_known_log_manifest(owned.log_id())?;
    Some(UpdateStandby { log, partitions: partitions.iter().filter_map(describe_partition).collect() })
}

async fn send_update(cluster: Arc<Cluster>, owned: Arc<OwnedLog>, standby: NodeId, update: UpdateStandby) {
    let membership = &cluster.membership;
    let partitions = Vec::from_iter(update.partitions.iter().map(|followed| followed.manifest.partition));
    let reply =
        send_request(&membership.context, &standby, update, membership.config.get_node_timeout()).await;
    let ready =
        std::iter::zip(&partitions, reply.iter().flatten()).filter(|(_, report)| is_report_ready(report));
    ready
        .filter_map(|(&partition, _)| owned.get_source(partition))
        .for_each(|source| source.record_ready_standby());
    let (mut replies, mut reports) = (reply.into_iter().flatten(), owned.standby_reports.lock());
    for partition in partitions {
        reports.insert((partition, standby.clone()), replies.next().unwrap_or_default());
    }
}

fn is_report_ready(report: &StandbyReport) -> bool {
    report.is_seeded && report.lag <= MAX_READY_LAG
}

pub(super) fn summarize_reports(cluster: &Cluster, owned: &OwnedLog) -> StandbyStatus {
    let (partitions, mut status) = (owned.list_served_partitions(), StandbyStatus::default());
    let directory = cluster.membership.read_directory();
    for partition in partitions {
        if let Some(standby) = directory.find_standby(owned.log_id(), partition)
            && let Some(report) = owned.standby_reports.lock().get(&(partition, standby.node_id().clone()))
        {
            status.ready_partition_count += usize::from(is_report_ready(report));
            status.lag_ms = status.lag_ms.max(report.lag.as_millis() as u64);
        }
    }
    status
}
