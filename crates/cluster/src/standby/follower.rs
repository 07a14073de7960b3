//! The standby's side: one task for each followed partition, which catches up with the latest manifests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_archive::{ArchiveError, CatchUpMode, PartitionStandby};
use pindb_protocol::partition_manifest::LogPosition;
use pindb_protocol::{CpuUsage, LogManifest, PartitionId};
use tokio::sync::watch;

use crate::Cluster;
use crate::membership::Membership;
use crate::messages::{FollowedPartition, StandbyReport, UpdateStandby};

/// A copy is dropped after this long without an update, unless the directory names this host as the standby.
const UNASSIGNED_LIFETIME: Duration = Duration::from_secs(30);
/// For this long after a request for a move or a takeover, ordinary updates are handled in that mode too.
const MODE_LIFETIME: Duration = Duration::from_secs(3);
/// A standby backs off while the object store refuses its reads. The retries of a whole fleet's standbys would otherwise
/// keep the store above its request limit, and no claimed partition could be opened.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(4);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(64);
/// With fewer idle cores than this, a standby reports that it is overloaded.
const MIN_IDLE_CORES: f64 = 0.2;

#[derive(Clone)]
struct Target {
    /// Rises with each change.
    number: u64,
    partition: Arc<FollowedPartition>,
    log: Arc<LogManifest>,
    mode: CatchUpMode,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The latest target whose catch-up has succeeded or failed.
    finished_number: u64,
    /// When the standby was given the oldest target that it has not reached.
    behind_since: Option<Duration>,
    has_caught_up: bool,
}

struct Follower {
    standby: Arc<PartitionStandby>,
    /// Dropping it ends the task.
    target: watch::Sender<Target>,
    progress: watch::Receiver<Progress>,
    update_time: Duration,
    mode_end_time: Duration,
}

impl Follower {
    fn change_target(&mut self, mode: CatchUpMode, now: Duration, change: impl FnOnce(&mut Target)) {
        self.update_time = now;
        self.target.send_modify(|target| {
            if mode >= target.mode || now >= self.mode_end_time {
                (target.mode, self.mode_end_time) = (mode, now + MODE_LIFETIME);
            }
            target.number += 1;
            change(target);
        });
    }
}

/// The partitions of which this host keeps a copy.
#[derive(Default)]
pub(crate) struct Followers(Mutex<BTreeMap<PartitionId, Follower>>);

impl Followers {
    pub fn get_standby(&self, partition: PartitionId) -> Option<Arc<PartitionStandby>> {
        Some(self.0.lock().get(&partition)?.standby.clone())
    }

    /// That of the latest manifest from the owner, which the standby may not have reached.
    pub fn get_replay_start(&self, partition: PartitionId) -> Option<LogPosition> {
        Some(self.0.lock().get(&partition)?.target.borrow().partition.manifest.checkpoint.replay_start)
    }

    pub fn is_seeded(&self, partition: PartitionId) -> bool {
        self.get_standby(partition).is_some_and(|standby| standby.is_seeded())
    }

    /// Reads the last segments of the previous owner's `log` while the claim is being recorded.
    pub fn start_takeover(&self, partition: PartitionId, log: &Arc<LogManifest>, now: Duration) {
        if let Some(follower) = self.0.lock().get_mut(&partition)
            && follower.target.borrow().log.log_id == log.log_id
        {
            follower.change_target(CatchUpMode::Takeover, now, |target| target.log = log.clone());
        }
    }

    pub fn remove_follower(&self, partition: PartitionId) {
        self.0.lock().remove(&partition);
    }

    /// Returns once the catch-up with the partition's current target has succeeded or failed.
    pub async fn wait_until_finished(&self, partition: PartitionId) {
        let watch_progress =
            |follower: &Follower| (follower.target.borrow().number, follower.progress.clone());
        let Some((number, mut progress)) = self.0.lock().get(&partition).map(watch_progress) else { return };
        _ = progress.wait_for(|progress| progress.finished_number >= number).await;
    }
}

/// Starts to catch up with `update`, and returns the state that each of its partitions had before.
pub(crate) fn apply_update(
    cluster: &Cluster,
    update: UpdateStandby,
    mode: CatchUpMode,
) -> Vec<StandbyReport> {
    let (membership, now, log) = (&cluster.membership, cluster.membership.get_time(), &update.log);
    let usage = cluster.get_owned_log().map(|owned| owned.host.get_cpu_usage()).unwrap_or_default();
    let idle_cores = if usage == CpuUsage::default() { f64::INFINITY } else { usage.idle_cores };
    cluster.archive.adapt_download_rate(idle_cores);
    let is_on_probation = cluster.is_on_probation();
    let follow_partition = |partition: Arc<FollowedPartition>| {
        let (id, epoch) = (partition.manifest.partition, partition.manifest.epoch);
        if cluster.get_owned_log().and_then(|owned| owned.get_served_epoch(id)) > Some(epoch) {
            return StandbyReport::default();
        }
        let mut followers = cluster.followers.0.lock();
        let follower = match followers.get_mut(&id) {
            Some(follower) => follower,
            None => {
                let standby = Arc::new(PartitionStandby::new(&cluster.archive, id));
                followers.values().for_each(|other| standby.inherit_prepared_entities(&other.standby));
                let first_target = Target { number: 0, partition: partition.clone(), log: log.clone(), mode };
                let ((target, targets), (progress_sender, progress)) =
                    (watch::channel(first_target), watch::channel(Progress::default()));
                let task = run_follower(membership.clone(), standby.clone(), targets, progress_sender);
                membership.context.tasks.to_runtime_scope(cluster.archive.get_runtime().clone()).spawn(task);
                followers.entry(id).or_insert(Follower {
                    standby,
                    target,
                    progress,
                    update_time: now,
                    mode_end_time: now,
                })
            }
        };
        if follower.target.borrow().partition.manifest.epoch <= epoch {
            follower
                .change_target(mode, now, |target| (target.partition, target.log) = (partition, log.clone()));
        }
        let progress = *follower.progress.borrow();
        StandbyReport {
            is_seeded: progress.has_caught_up && follower.standby.is_seeded(),
            is_overloaded: idle_cores < MIN_IDLE_CORES
                || is_on_probation
                || follower.standby.has_disk_failed(),
            lag: now.saturating_sub(progress.behind_since.unwrap_or(now)),
        }
    };
    update.partitions.into_iter().map(follow_partition).collect()
}

async fn run_follower(
    membership: Arc<Membership>,
    standby: Arc<PartitionStandby>,
    mut targets: watch::Receiver<Target>,
    progress: watch::Sender<Progress>,
) {
    let (mut has_failed, mut retry_delay) = (false, MIN_RETRY_DELAY);
    while targets.changed().await.is_ok() {
        let Target { number, partition, log, mode } = targets.borrow_and_update().clone();
        let start_time = membership.get_time();
        progress.send_modify(|progress| _ = progress.behind_since.get_or_insert(start_time));
        // New segments go ahead of a long seeding.
        let should_stop = || mode == CatchUpMode::Background && targets.has_changed().unwrap_or(true);
        let catch_up = standby.catch_up(&partition.manifest, &log, &partition.busy_keys, mode, &should_stop);
        let mut later_targets = targets.clone();
        // The new owner needs the result of a takeover even after it has removed the follower.
        let is_preempted = async {
            later_targets.wait_for(|target| target.mode > mode).await.is_ok() || mode != CatchUpMode::Takeover
        };
        let result = tokio::select! {
            biased;
            true = is_preempted => continue,
            result = Box::pin(catch_up) => result,
        };
        if let Err(error) = &result {
            metrics::counter!("pindb_standby_failures_total").increment(1);
            if !has_failed {
                tracing::warn!(partition = %partition.manifest.partition, %error, "a standby cannot catch up");
            }
        }
        has_failed = result.is_err();
        let is_store_unavailable = matches!(result, Err(ArchiveError::Unavailable(_)));
        progress.send_modify(|progress| match result {
            Ok(true) => {
                *progress = Progress { finished_number: number, behind_since: None, has_caught_up: true }
            }
            Ok(false) => {}
            Err(_) => progress.finished_number = number,
        });
        if is_store_unavailable {
            let is_urgent = |target: &Target| target.number > number && target.mode > CatchUpMode::Background;
            tokio::select! {
                biased;
                () = async { _ = later_targets.wait_for(is_urgent).await } => {}
                () = membership.sleep_with_jitter(retry_delay) => {}
            }
        }
        retry_delay =
            if is_store_unavailable { MAX_RETRY_DELAY.min(2 * retry_delay) } else { MIN_RETRY_DELAY };
    }
}

/// Keeps the host ready for the entities of its copies, and drops the copies that no owner needs any more. That of a
/// failed owner stays until the partition has a new one.
pub(crate) async fn maintain_followers(cluster: Arc<Cluster>) {
    let membership = &cluster.membership;
    loop {
        membership.sleep_with_jitter(UNASSIGNED_LIFETIME / 6).await;
        let entity_count: usize =
            cluster.followers.0.lock().values().map(|follower| follower.standby.count_entities()).sum();
        if let Some(owned) = cluster.get_owned_log().filter(|_| entity_count > 0) {
            owned.host.prepare_for_takeover(entity_count).await;
        }
        let (directory, now) = (membership.read_directory(), membership.get_time());
        let is_assigned = |partition: PartitionId| {
            let entry = directory.routes().find_entry(partition.group, partition.first_hash);
            let standby = entry.and_then(|entry| directory.find_standby(entry.log_id()?, partition));
            standby.is_some_and(|standby| standby.node_id() == membership.node_id())
        };
        let mut followers = cluster.followers.0.lock();
        followers.retain(|&partition, follower| {
            now < follower.update_time + UNASSIGNED_LIFETIME || is_assigned(partition)
        });
        let prepared_counts = followers.values().map(|follower| follower.standby.count_prepared_entities());
        metrics::gauge!("pindb_standby_prepared_entities").set(prepared_counts.sum::<usize>() as f64);
        metrics::gauge!("pindb_standby_followed_partitions").set(followers.len() as f64);
    }
}
