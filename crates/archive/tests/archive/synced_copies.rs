//! Copies from a sync tool that runs repeatedly, so that their objects can be several retention windows apart.

use std::sync::Arc;

use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use pindb_archive::Archive;
use pindb_protocol::{BatchIndex, LogManifest, PrunedRecords};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::copies::{find_problems, start_fork};
use crate::faulty_store::FaultyStore;
use crate::host::{TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};
use crate::randomized::ENTITY_COUNT;

const RETENTION_SECONDS: u64 = 10;

/// Copies the objects of `source` whose paths start with one of `prefixes`.
async fn copy_objects(source: &InMemory, target: &InMemory, prefixes: &[&str]) {
    for object in source.list(None).try_collect::<Vec<_>>().await.unwrap() {
        if prefixes.iter().any(|prefix| object.location.as_ref().starts_with(prefix)) {
            let content = source.get(&object.location).await.unwrap().bytes().await.unwrap();
            target.put(&object.location, content.into()).await.unwrap();
        }
    }
}

fn open_copy(objects: InMemory) -> TestCluster {
    TestCluster::new(Arc::new(objects), create_eager_config(RETENTION_SECONDS), u64::MAX)
}

/// A mirror whose last run has updated only `logs/` and `segments/`, with their deletions.
async fn create_partial_mirror(earlier: &InMemory, later: &InMemory) -> TestCluster {
    let objects = InMemory::new();
    copy_objects(earlier, &objects, &["epochs/", "layers/", "partitions/"]).await;
    copy_objects(later, &objects, &["logs/", "segments/"]).await;
    open_copy(objects)
}

/// The result of two complete runs of a tool that deletes nothing.
async fn create_union(earlier: &InMemory, later: &InMemory) -> TestCluster {
    let objects = earlier.fork();
    copy_objects(later, &objects, &[""]).await;
    open_copy(objects)
}

async fn replace_pruned_records(copy: &Archive, pruned_records: Option<PrunedRecords>) {
    for path in copy.list_paths("logs").await.unwrap() {
        let change = |log: &LogManifest| {
            Ok::<_, ()>(LogManifest { pruned_records: pruned_records.clone(), ..log.clone() })
        };
        copy.update_manifest(&path, change).await.unwrap();
    }
}

/// Returns the bucket just after a commit was archived, and after its segment has expired. One partition stays idle.
async fn take_snapshots_around_expiry() -> [InMemory; 2] {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(RETENTION_SECONDS), 1);
    let (mut host, mut model) = (cluster.start_first_host(2).await, Model::new(1));
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    let earlier = store.objects.fork();
    host.append_commit(&mut model, &create_key(0), 2);
    host.archive_tail().await;
    sleep_seconds(100).await;
    assert_eq!(store.list_objects("segments").await, []);
    [earlier, store.objects.fork()]
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_has_deleted_a_needed_segment_is_refused() {
    let [earlier, later] = take_snapshots_around_expiry().await;
    let copy = create_partial_mirror(&earlier, &later).await.create_archive();
    for _ in 0..2 {
        let problems = find_problems(&copy).await;
        assert!(
            problems.len() == 1 && problems[0].contains("lacks the segment with batch 2"),
            "{problems:?}"
        );
    }
    assert_ne!(copy.reconcile_copy(false, true).await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_complete_copy_with_a_gap_of_expired_segments_is_accepted() {
    let [earlier, later] = take_snapshots_around_expiry().await;
    let copy = create_union(&earlier, &later).await;
    assert_eq!(find_problems(&copy.create_archive()).await, [""; 0]);
    assert_eq!(start_fork(&copy).await[&create_key(0)].sequence.0, 2);
}

#[tokio::test(start_paused = true)]
async fn a_gap_in_a_log_that_version_0_4_0_has_pruned_is_refused_unless_loss_is_accepted() {
    let [earlier, later] = take_snapshots_around_expiry().await;
    let union = create_union(&earlier, &later).await;
    let copy = union.create_archive();
    replace_pruned_records(&copy, None).await;
    let problems = find_problems(&copy).await.concat();
    assert!(problems.contains("lacks the segment with batch 2") && problems.contains("--accept-loss"));
    assert_eq!(copy.reconcile_copy(false, true).await.unwrap(), [""; 0]);
    assert_eq!(start_fork(&union).await[&create_key(0)].sequence.0, 2);
}

/// Such a log's manifest does not say which partitions had commits in its pruned segments.
#[tokio::test(start_paused = true)]
async fn a_mirror_of_a_log_that_version_0_4_0_has_pruned_loses_nothing_silently() {
    let [earlier, later] = take_snapshots_around_expiry().await;
    let mirror = create_partial_mirror(&earlier, &later).await;
    replace_pruned_records(&mirror.create_archive(), None).await;
    assert!(!has_silent_loss(&mirror, &earlier).await, "the mirror lacks a commit");
}

#[tokio::test(start_paused = true)]
async fn the_copy_of_a_fork_that_has_accepted_a_loss_is_complete() {
    let [earlier, later] = take_snapshots_around_expiry().await;
    let copy = create_partial_mirror(&earlier, &later).await.create_archive();
    assert_ne!(find_problems(&copy).await, [""; 0]);
    copy.close_copied_logs().await.unwrap();
    assert_eq!(find_problems(&copy).await, [""; 0]);
}

/// Returns the bucket at two instants of a random workload, in which partitions stay idle for several retention windows.
async fn take_random_snapshots(seed: u64) -> [InMemory; 2] {
    let store = FaultyStore::new(seed);
    let cluster = TestCluster::new(store.clone(), create_eager_config(RETENTION_SECONDS), seed);
    let (mut host, mut model, mut earlier) = (cluster.start_first_host(4).await, Model::new(seed), None);
    let last_step = model.random.random_range(12..20);
    for step in 0..=last_step {
        match model.random.random_range(0..16) {
            0 => host = cluster.fail_over(host).await,
            action @ 1..3 => {
                let partition = *host.partitions.keys().choose(&mut model.random).unwrap();
                for manifest in host.release_partition(&mut model, partition, action == 1).await {
                    host.claim_partition(manifest.partition, manifest.epoch, None).await;
                }
            }
            _ => {}
        }
        let key = create_key(model.random.random_range(0..ENTITY_COUNT));
        host.append_commit(&mut model, &key, 2);
        host.archive_tail().await;
        if step == 10 {
            earlier = Some(store.objects.fork());
        }
        sleep_seconds(*[0, 1, 3, 5 * RETENTION_SECONDS].choose(&mut model.random).unwrap()).await;
    }
    [earlier.unwrap(), store.objects.fork()]
}

/// Whether `copy` has no reported problem, although it lacks a commit of `snapshot`.
async fn has_silent_loss(copy: &TestCluster, snapshot: &InMemory) -> bool {
    if !find_problems(&copy.create_archive()).await.is_empty() {
        return false;
    }
    let expected = start_fork(&open_copy(snapshot.fork())).await;
    start_fork(copy).await.iter().any(|(key, metadata)| metadata.sequence < expected[key].sequence)
}

/// `PINDB_ARCHIVE_SEEDS` sets the number of seeds. The mutation is a description that omits every pruned record.
#[tokio::test(start_paused = true)]
async fn a_random_mirror_loses_nothing_silently_and_a_random_union_is_accepted() {
    let seed_count = std::env::var("PINDB_ARCHIVE_SEEDS").map_or(20, |count| count.parse().unwrap());
    let mut mutated_loss_count = 0;
    for seed in 0..seed_count {
        let [earlier, later] = take_random_snapshots(seed).await;
        let mirror = create_partial_mirror(&earlier, &later).await;
        assert!(!has_silent_loss(&mirror, &earlier).await, "seed {seed}");

        let union = create_union(&earlier, &later).await;
        assert_eq!(find_problems(&union.create_archive()).await, [""; 0], "seed {seed}");
        assert_eq!(start_fork(&union).await, start_fork(&open_copy(later.fork())).await, "seed {seed}");

        let mutated = create_partial_mirror(&earlier, &later).await;
        replace_pruned_records(&mutated.create_archive(), Some(PrunedRecords::new(BatchIndex(1)))).await;
        mutated_loss_count += u64::from(has_silent_loss(&mutated, &earlier).await);
    }
    println!("the mutation lost commits in {mutated_loss_count} of {seed_count} seeds");
    assert!(mutated_loss_count > 0);
}
