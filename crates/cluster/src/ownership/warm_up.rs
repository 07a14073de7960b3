//! Reads what a claim will need before the partition can be claimed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::PartitionId;
use pindb_protocol::partition_manifest::PartitionManifest;

use super::owned_log::OwnedLog;
use crate::Cluster;

const MANIFEST_LIFETIME: Duration = Duration::from_secs(3);
/// A host warms up one partition per `WARM_UP_INTERVAL`, after a burst. In an overloaded cluster every log is
/// suspected, and unlimited speculative reads would add to the overload.
const WARM_UP_INTERVAL: Duration = Duration::from_secs(1);
const WARM_UP_BURST: u32 = 32;

#[derive(Default)]
pub(crate) struct WarmManifests {
    /// With the time of the request. `None` means that the manifest is still being read.
    manifests: BTreeMap<PartitionId, (Duration, Option<PartitionManifest>)>,
    /// The time at which the whole burst is available again.
    refill_time: Duration,
}

impl WarmManifests {
    fn remove_expired(&mut self, now: Duration) {
        self.manifests.retain(|_, (time, _)| now < *time + MANIFEST_LIFETIME);
    }

    fn insert_manifest(&mut self, manifest: PartitionManifest, now: Duration) {
        self.remove_expired(now);
        self.manifests.insert(manifest.partition, (now, Some(manifest)));
    }

    /// Stops warm-ups for half a minute. A running host that lost its log has seen that suspicions are false.
    pub fn suspend_warm_ups(&mut self, now: Duration) {
        self.refill_time = now + 2 * WARM_UP_BURST * WARM_UP_INTERVAL;
    }

    pub fn take_manifest(&mut self, partition: PartitionId) -> Option<PartitionManifest> {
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
    warm.remove_expired(now);
    for partition in partitions {
        if warm.refill_time < now + WARM_UP_BURST * WARM_UP_INTERVAL
            && !warm.manifests.contains_key(&partition)
        {
            warm.refill_time = warm.refill_time.max(now) + WARM_UP_INTERVAL;
            warm.manifests.insert(partition, (now, None));
            let cluster = cluster.clone();
            owned.tasks.spawn(async move { warm_up_partition(&cluster, partition).await });
        }
    }
}

pub(crate) async fn warm_up_partition(cluster: &Cluster, partition: PartitionId) {
    let Ok(Some(manifest)) = cluster.archive.read_partition_manifest(partition).await else { return };
    cluster.warm_manifests.lock().insert_manifest(manifest.clone(), cluster.membership.get_time());
    // A failure only leaves more for the claim to read.
    if let Ok(read_data) = cluster.archive.warm_up_partition(&manifest, &[]).await {
        cluster.membership.context.tasks.spawn(read_data);
    }
}
