//! Reads what a claim will need before the partition can be claimed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join, try_join_all};
use pindb_archive::{Archive, CatchUpMode};
use pindb_protocol::partition_manifest::{Ownership, PartitionManifest};
use pindb_protocol::{LogManifest, PartitionId};

use super::owned_log::OwnedLog;
use crate::Cluster;
use crate::messages::{NotAccepting, Ping, PrepareStandby, WarmUpTail, send_request};
use crate::standby::follower::apply_update;

/// A further suspicion within this time does not read a partition's manifest again.
const MANIFEST_READ_INTERVAL: Duration = Duration::from_secs(3);
const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// The oldest manifest is dropped for a new one. None expires, since a slow object store delays its claim without a limit.
const MAX_WARM_MANIFESTS: usize = 128;
/// A host warms up one partition per `WARM_UP_INTERVAL`, after a burst. In an overloaded cluster every log is
/// suspected, and unlimited speculative reads would add to the overload.
const WARM_UP_INTERVAL: Duration = Duration::from_secs(1);
const WARM_UP_BURST: u32 = 32;
/// A suspected owner has this long to answer before its data is read, so that a short pause costs only index reads.
const DATA_READ_DELAY: Duration = Duration::from_millis(140);
/// After a warm-up or a claim has taken this long, the partition's data is read only once a claim has succeeded. Other
/// hosts compete with a slow claim, and each would download the same partition.
const SPECULATIVE_READ_PERIOD: Duration = Duration::from_secs(1);
/// A later claim finds the manifest and the indexes in memory, so its own duration does not show that the store is slow.
const SLOW_READ_LIFETIME: Duration = Duration::from_secs(60);
/// A planned move waits this long for its reads.
const MOVE_PREPARATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct WarmManifests {
    /// With the time of the request. `None` means that the manifest is still being read.
    manifests: BTreeMap<PartitionId, (Duration, Option<PartitionManifest>)>,
    /// The predicted logs that arrived while their partition's manifest was being read.
    early_tails: BTreeMap<PartitionId, Arc<LogManifest>>,
    /// When a warm-up or a claim of each partition last exceeded `SPECULATIVE_READ_PERIOD`.
    slow_read_times: BTreeMap<PartitionId, Duration>,
    /// The time at which the whole burst is available again.
    refill_time: Duration,
}

impl WarmManifests {
    fn insert_manifest(
        &mut self,
        partition: PartitionId,
        manifest: Option<PartitionManifest>,
        now: Duration,
    ) {
        self.manifests.insert(partition, (now, manifest));
        if self.manifests.len() > MAX_WARM_MANIFESTS
            && let Some((&oldest, _)) = self.manifests.iter().min_by_key(|(_, (time, _))| *time)
        {
            self.manifests.remove(&oldest);
        }
        self.early_tails.retain(|partition, _| self.manifests.contains_key(partition));
    }

    /// Records the duration of the reads since `start_time`, and returns whether the partition's data may be read too.
    fn record_reads(&mut self, partition: PartitionId, start_time: Duration, now: Duration) -> bool {
        self.slow_read_times.retain(|_, time| now < *time + SLOW_READ_LIFETIME);
        if now >= start_time + SPECULATIVE_READ_PERIOD {
            self.slow_read_times.insert(partition, now);
        }
        !self.slow_read_times.contains_key(&partition)
    }

    /// Stops warm-ups for half a minute. A running host that lost its log has seen that suspicions are false.
    pub fn suspend_warm_ups(&mut self, now: Duration) {
        self.refill_time = now + 2 * WARM_UP_BURST * WARM_UP_INTERVAL;
    }

    pub fn get_manifest(&self, partition: PartitionId) -> Option<&PartitionManifest> {
        self.manifests.get(&partition)?.1.as_ref()
    }

    pub fn take_manifest(
        &mut self,
        partition: PartitionId,
        is_claimable: impl Fn(&PartitionManifest) -> bool,
    ) -> Option<PartitionManifest> {
        if self.manifests.get(&partition)?.1.as_ref().is_some_and(|manifest| !is_claimable(manifest)) {
            return None;
        }
        self.manifests.remove(&partition)?.1
    }
}

/// Warms up for the failover of a host that is only suspected.
pub(crate) fn start_warm_up(cluster: &Arc<Cluster>, owned: &OwnedLog, partitions: Vec<PartitionId>) {
    if cluster.membership.is_congested() {
        return;
    }
    let now = cluster.membership.get_time();
    let mut warm = cluster.warm_manifests.lock();
    for partition in partitions {
        if warm.refill_time < now + WARM_UP_BURST * WARM_UP_INTERVAL
            && warm.manifests.get(&partition).is_none_or(|(time, _)| *time + MANIFEST_READ_INTERVAL <= now)
        {
            warm.refill_time = warm.refill_time.max(now) + WARM_UP_INTERVAL;
            warm.early_tails.remove(&partition);
            // A later relay's recovery repeats the warm-up, and the claim must not wait for that read.
            let previous = warm.manifests.remove(&partition).and_then(|(_, manifest)| manifest);
            warm.insert_manifest(partition, previous, now);
            let cluster = cluster.clone();
            owned.tasks.spawn(async move { warm_up_while_silent(&cluster, partition).await });
        }
    }
}

/// Ends as soon as the partition's owner answers.
async fn warm_up_while_silent(cluster: &Cluster, partition: PartitionId) {
    let data_read_time = tokio::time::Instant::now() + DATA_READ_DELAY;
    let start_time = cluster.membership.get_time();
    let record_reads =
        || cluster.warm_manifests.lock().record_reads(partition, start_time, cluster.membership.get_time());
    let Some(manifest) = read_manifest(cluster, partition).await else { return };
    if cluster.followers.is_seeded(partition) {
        // A standby needs only the manifest's ETag, so that its claim is a single put.
        return;
    }
    let Ownership::Owned { node_id, log_id } = &manifest.ownership else { return };
    let is_owner_alive = async {
        let reply = send_request(&cluster.membership.context, node_id, Ping, PING_TIMEOUT).await;
        matches!(reply, Ok(Some(record)) if record.log_id == Some(*log_id))
    };
    let early_tail = cluster.warm_manifests.lock().early_tails.remove(&partition);
    let known_logs = Vec::from_iter(early_tail.map(Arc::unwrap_or_clone));
    let warm_up = async {
        if let Ok(read_data) = cluster.archive.warm_up_partition(&manifest, &known_logs).await
            && record_reads()
        {
            tokio::time::sleep_until(data_read_time).await;
            read_data.await;
        }
    };
    tokio::select! {
        biased;
        true = is_owner_alive => {}
        () = warm_up => {}
    }
}

/// Downloads the tail for the partitions of which this host is the standby, and continues the other warm-ups that
/// `start_warm_up` has admitted.
pub(crate) fn start_tail_warm_up(
    cluster: &Arc<Cluster>,
    WarmUpTail { partitions, predicted_log }: WarmUpTail,
) {
    let mut warm = cluster.warm_manifests.lock();
    for partition in partitions {
        if let Some(standby) = cluster.followers.get_standby(partition).filter(|standby| standby.is_seeded())
        {
            let predicted_log = predicted_log.clone();
            let stored_start = warm.get_manifest(partition).map(|manifest| manifest.checkpoint.replay_start);
            let replay_start =
                stored_start.max(cluster.followers.get_replay_start(partition)).unwrap_or_default();
            cluster
                .membership
                .context
                .tasks
                .spawn(async move { standby.download_tail(&predicted_log, replay_start).await });
            continue;
        }
        match warm.manifests.get(&partition) {
            Some((_, Some(manifest))) => {
                let known_logs = vec![LogManifest::clone(&predicted_log)];
                let now = cluster.membership.get_time();
                let read = read_speculatively(cluster.clone(), manifest.clone(), known_logs, now);
                cluster.membership.context.tasks.spawn(read);
            }
            Some((_, None)) => drop(warm.early_tails.insert(partition, predicted_log.clone())),
            None => {}
        }
    }
}

/// Catches up with the partitions of a planned move. Returns `false` if that is still going on after a timeout.
/// A host that cannot read a partition's manifest, or whose puts fail, does not accept the move.
pub(crate) async fn prepare_standby(
    cluster: &Arc<Cluster>,
    request: PrepareStandby,
) -> Result<bool, NotAccepting> {
    cluster.get_receiving_log().ok_or(NotAccepting)?;
    let PrepareStandby { update, is_urgent } = request;
    let partitions = Vec::from_iter(update.partitions.iter().map(|followed| followed.manifest.partition));
    apply_update(cluster, update, if is_urgent { CatchUpMode::Move } else { CatchUpMode::Background });
    let preparations = partitions.into_iter().map(async |partition| {
        let catch_up = cluster.followers.wait_until_finished(partition);
        if !is_urgent {
            catch_up.await;
            return Ok(());
        }
        // The read outlasts `MOVE_PREPARATION_TIMEOUT`, so that the claim need not repeat it while calls wait.
        let task_cluster = cluster.clone();
        let read = cluster
            .membership
            .context
            .tasks
            .spawn(async move { read_manifest(&task_cluster, partition).await });
        futures::join!(catch_up, read).1.ok().flatten().flatten().ok_or(NotAccepting)?;
        // The disk cache has no room for the partition.
        if !cluster.followers.is_seeded(partition) {
            prepare_move(cluster, &[partition]).await;
        }
        Ok(())
    });
    let check_puts = async {
        match is_urgent {
            true => cluster.archive.probe_puts(cluster.membership.node_id()).await.map_err(|_| NotAccepting),
            false => Ok(()),
        }
    };
    let result =
        tokio::time::timeout(MOVE_PREPARATION_TIMEOUT, try_join(check_puts, try_join_all(preparations)))
            .await;
    let is_finished = result.ok().transpose()?.is_some();
    cluster.get_accepting_log().map(|_| is_finished).ok_or(NotAccepting)
}

/// Reads the partitions of a planned move into the read cache.
pub(crate) async fn prepare_move(cluster: &Cluster, partitions: &[PartitionId]) {
    let reads = partitions.iter().map(|&partition| async move {
        let read =
            read_partition(cluster.archive.clone(), read_manifest(cluster, partition).await?, Vec::new());
        cluster.membership.context.tasks.spawn(read).await.ok()
    });
    _ = tokio::time::timeout(MOVE_PREPARATION_TIMEOUT, join_all(reads)).await;
}

/// Like [`read_partition`], for a warm-up or a claim that began at `start_time`. On a slow store it reads only the indexes.
pub(super) async fn read_speculatively(
    cluster: Arc<Cluster>,
    manifest: PartitionManifest,
    known_logs: Vec<LogManifest>,
    start_time: Duration,
) {
    let Ok(read_data) = cluster.archive.warm_up_partition(&manifest, &known_logs).await else { return };
    let now = cluster.membership.get_time();
    let is_fast = cluster.warm_manifests.lock().record_reads(manifest.partition, start_time, now);
    if is_fast {
        read_data.await;
    }
}

/// Reads a partition's indexes and data into the read cache. A failure only leaves more for the claim to read.
pub(crate) async fn read_partition(
    archive: Archive,
    manifest: PartitionManifest,
    known_logs: Vec<LogManifest>,
) {
    if let Ok(read_data) = archive.warm_up_partition(&manifest, &known_logs).await {
        read_data.await;
    }
}

/// Keeps the manifest for a claim, together with the duration of its read.
pub(super) async fn read_manifest(cluster: &Cluster, partition: PartitionId) -> Option<PartitionManifest> {
    let start_time = cluster.membership.get_time();
    let manifest = cluster.archive.read_checked_partition_manifest(partition).await.ok()??;
    let (now, mut warm) = (cluster.membership.get_time(), cluster.warm_manifests.lock());
    warm.record_reads(partition, start_time, now);
    warm.insert_manifest(partition, Some(manifest.clone()), now);
    Some(manifest)
}
