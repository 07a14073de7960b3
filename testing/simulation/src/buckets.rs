//! Three simulated buckets, their faults, and the logical changes that the checkers see.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use pindb_archive::{ReplicatedStore, StoredCopy};
use pindb_executor::SeededEnvironment;

use crate::World;
use crate::settings::choose;

pub(crate) const BUCKET_SET_ID: &str = "simulation";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BucketFault {
    Errors,
    Hang,
    /// Each request takes 1 to 5 s longer.
    Slow,
}

/// The buckets that have stored one ballot of a mutable object, or an immutable object.
type Copies = BTreeMap<(String, Option<u64>), BTreeSet<usize>>;

#[derive(Default)]
pub struct Buckets {
    pub(crate) contents: [Arc<InMemory>; 3],
    /// The fault of each pair of node index and bucket index.
    faults: Mutex<BTreeMap<(usize, usize), BucketFault>>,
    copies: Mutex<Copies>,
    /// The highest ballot of each mutable object that two buckets have accepted, and its value.
    chosen_values: Mutex<BTreeMap<String, (u64, Option<Bytes>)>>,
}

impl Buckets {
    pub(crate) fn write_markers(&self) {
        let clients = self.contents.clone().map(|contents| contents as Arc<dyn ObjectStore>);
        let store = ReplicatedStore::new(clients, BUCKET_SET_ID, Arc::new(SeededEnvironment::new(0)));
        store.write_markers().now_or_never().expect("memory does not block").expect("the buckets are new");
    }

    pub(crate) fn get_fault(&self, node_index: usize, bucket_index: usize) -> Option<BucketFault> {
        self.faults.lock().get(&(node_index, bucket_index)).copied()
    }

    /// Returns the logical path and content, if this put is the one that makes a new content take effect.
    pub(crate) fn record_put<'a>(
        &self,
        bucket_index: usize,
        bucket_path: &'a str,
        content: Bytes,
    ) -> Option<(&'a str, Bytes)> {
        let StoredCopy { path, ballot, value } = StoredCopy::decode(bucket_path, content)?;
        let mut copies = self.copies.lock();
        let bucket_indexes = copies.entry((path.into(), ballot)).or_default();
        if !bucket_indexes.insert(bucket_index) || bucket_indexes.len() != 2 {
            return None;
        }
        if let Some(ballot) = ballot {
            let mut chosen_values = self.chosen_values.lock();
            let previous = chosen_values.entry(path.into()).or_default();
            if ballot <= previous.0 || std::mem::replace(previous, (ballot, value.clone())).1 == value {
                return None;
            }
        }
        Some((path, value?))
    }

    /// The checkers count an object as deleted with its first copy.
    pub(crate) fn record_delete(&self, path: &str) {
        self.copies.lock().remove(&(path.into(), None));
    }

    /// Deletes all of a bucket's objects at once.
    pub async fn wipe_bucket(&self, bucket_index: usize) {
        let contents = &self.contents[bucket_index];
        let paths = contents.list(None).map_ok(|object| object.location).boxed();
        contents.delete_stream(paths).try_collect::<Vec<_>>().await.expect("memory has no faults");
    }
}

impl World {
    /// Gives each node's connection to the bucket `select_bucket()` the fault, and ends all earlier bucket faults.
    pub fn fail_bucket(&self, fault: BucketFault, mut select_bucket: impl FnMut() -> usize) {
        // The last index is that of the audit.
        *self.buckets.faults.lock() =
            (0..=self.settings.node_count).map(|node_index| ((node_index, select_bucket()), fault)).collect();
    }
}

/// Runs the replacement (Q6) until it completes, and interrupts it after ever longer times.
async fn replace_bucket(world: &World, bucket_index: usize, random: &mut fastrand::Rng) {
    for attempt_index in 1.. {
        tokio::time::sleep(Duration::from_millis(random.u64(0..4000))).await;
        let store = world.connect_buckets(world.settings.node_count);
        let replacement = store.replace_bucket(bucket_index, async { Ok(()) }, |_| {});
        let duration = Duration::from_millis(random.u64(0..3000 * attempt_index));
        if let Ok(Ok(_)) = tokio::time::timeout(duration, replacement).await {
            return world.simulator.increment_counter("replaced_buckets");
        }
    }
}

/// Each node always reaches two buckets. These faults recur, so the liveness checks run under them too. They end with the
/// first wiped bucket that is not replaced.
pub(crate) async fn inject_bucket_faults(world: Arc<World>) {
    let mut random = world.simulator.fork_random();
    loop {
        let (is_partial, bucket_index) = (random.u8(0..3) == 0, random.usize(0..3));
        let fault = choose(&mut random, &[BucketFault::Errors, BucketFault::Hang, BucketFault::Slow]);
        world.fail_bucket(fault, || if is_partial { random.usize(0..3) } else { bucket_index });
        world.simulator.increment_counter("fault_bucket_outage");
        tokio::time::sleep(Duration::from_millis(random.u64(1000..12_000))).await;
        // A bucket that returns has the objects whose deletion it has missed.
        if random.u8(0..3) == 0 {
            world.buckets.faults.lock().clear();
            tokio::time::sleep(Duration::from_millis(random.u64(1000..30_000))).await;
        }
        if random.u8(0..6) == 0 {
            let bucket_index = random.usize(0..3);
            world.buckets.faults.lock().clear();
            world.buckets.wipe_bucket(bucket_index).await;
            world.simulator.increment_counter("fault_bucket_wipe");
            if random.u8(0..3) == 0 {
                return;
            }
            replace_bucket(&world, bucket_index, &mut random).await;
        }
    }
}
