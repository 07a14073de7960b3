//! Copies of a bucket that are taken during commits, failovers, splits and all maintenance.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::ObjectStoreExt;
use pindb_archive::Archive;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{EntityKey, EntityMetadata};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, assert_commit, create_key};
use crate::randomized::{ENTITY_COUNT, run_workload};

#[derive(Clone, Copy, Debug, PartialEq)]
enum CopyOrder {
    Backup,
    Ascending,
    Random,
}

/// Copies the objects of one listing, slowly, as a sync tool does.
async fn sync_objects(source: &FaultyStore, target: &FaultyStore, order: CopyOrder, seed: u64) {
    let mut objects = source.list_objects("").await;
    if order == CopyOrder::Random {
        objects.shuffle(&mut StdRng::seed_from_u64(seed));
    }
    for object in objects {
        tokio::time::sleep(Duration::from_millis(10 << (seed % 5))).await;
        if let Ok(response) = source.objects.get(&object.location).await {
            target.objects.put(&object.location, response.bytes().await.unwrap().into()).await.unwrap();
        }
    }
}

/// Closes the logs, claims every partition, and returns the state of each entity.
async fn start_fork(cluster: &TestCluster) -> BTreeMap<EntityKey, EntityMetadata> {
    let archive = cluster.create_archive();
    archive.close_copied_logs().await.unwrap();
    let mut host = cluster.start_host().await;
    let mut pending = Vec::from_iter(archive.read_partition_manifest(ROOT_PARTITION).await.unwrap());
    while let Some(manifest) = pending.pop() {
        let manifest = archive.create_partition_manifest(manifest).await.unwrap();
        match manifest.ownership {
            Ownership::Split { children } => pending.extend(children),
            Ownership::Released => host.claim_partition(manifest.partition, manifest.epoch, None).await,
            Ownership::Owned { log_id, .. } => {
                let log = archive.read_log_manifest(log_id).await.unwrap().unwrap();
                host.claim_partition(manifest.partition, manifest.epoch, log.end_index).await;
            }
        }
    }
    let mut entities = BTreeMap::new();
    for key in (0..ENTITY_COUNT).map(create_key) {
        let restored = host.restore_entity(&key).await.unwrap();
        assert_commit(&restored, &restored.metadata).await;
        entities.insert(key, restored.metadata);
    }
    entities
}

async fn has_no_problems(copy: &Archive, order: CopyOrder) -> bool {
    copy.reconcile_copy(order == CopyOrder::Backup).await.unwrap().is_empty()
        && copy.verify_contents(|_, _| {}).await.unwrap().problems.is_empty()
}

/// Returns whether the copy was usable.
async fn check_copy(seed: u64, order: CopyOrder) -> bool {
    let config = create_eager_config([30, 10_000][seed as usize % 2]);
    let (store, copy_store) = (FaultyStore::new(seed), FaultyStore::new(seed));
    store.state.lock().max_latency_ms = 150;
    let cluster = TestCluster::new(store.clone(), config.clone(), seed);
    let copy = TestCluster::new(copy_store.clone(), config.clone(), !seed);
    let take_copy = async {
        sleep_seconds(20 + seed % 30).await;
        let snapshot = TestCluster::new(std::sync::Arc::new(store.objects.fork()), config, !seed);
        let (source, target) = (cluster.create_archive(), copy.create_archive());
        for _ in 0..if order == CopyOrder::Backup { 4 } else { 1 } {
            match order {
                CopyOrder::Backup => source.copy_objects(&target, "", |_| {}).await.unwrap(),
                _ => sync_objects(&store, &copy_store, order, seed).await,
            }
            if has_no_problems(&target, order).await {
                return Some((start_fork(&snapshot).await, start_fork(&copy).await));
            }
        }
        None
    };
    let (model, states) = tokio::join!(biased; run_workload(&cluster, seed, 100, 1000), take_copy);
    let Some((initial_entities, copied_entities)) = states else { return false };
    for (key, metadata) in copied_entities {
        assert!(
            metadata.sequence >= initial_entities[&key].sequence,
            "seed {seed}, {order:?}: {key} lacks commits"
        );
        assert!(
            metadata.sequence.0 == 0 || model.entities[&key].history.contains(&metadata),
            "seed {seed}: {key}"
        );
    }
    true
}

/// `PINDB_ARCHIVE_SEEDS` sets the number of seeds. Returns the fraction of the copies that were usable.
fn check_copies(order: CopyOrder) -> f64 {
    let seed_count = std::env::var("PINDB_ARCHIVE_SEEDS").map_or(10, |count| count.parse().unwrap());
    let is_usable = |&seed: &u64| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(check_copy(seed, order))
    };
    let usable_count = (0..seed_count).filter(is_usable).count();
    println!("{order:?}: {usable_count} of {seed_count} copies were usable");
    usable_count as f64 / seed_count as f64
}

#[test]
fn a_backup_holds_every_commit_that_was_archived_at_its_start() {
    assert_eq!(check_copies(CopyOrder::Backup), 1.0);
}

#[test]
fn a_copy_in_ascending_order_is_complete_or_has_a_reported_problem() {
    assert!(check_copies(CopyOrder::Ascending) > 0.0);
}

#[test]
fn a_copy_in_random_order_is_complete_or_has_a_reported_problem() {
    assert!(check_copies(CopyOrder::Random) > 0.0);
}

#[tokio::test(start_paused = true)]
async fn a_copy_between_a_split_and_the_creation_of_its_children_is_complete() {
    let (store, mut model) = (FaultyStore::new(1), Model::new(1));
    let cluster = TestCluster::new(store, create_eager_config(60), 1);
    let mut host = cluster.start_first_host(1).await;
    host.append_commit(&mut model, &create_key(0), 3);
    for child in host.release_partition(&mut model, ROOT_PARTITION, true).await {
        host.archive.delete_object(&format!("partitions/{}", child.partition)).await.unwrap();
    }
    assert!(has_no_problems(&host.archive, CopyOrder::Ascending).await);
    assert_eq!(host.archive.list_entities(ROOT_PARTITION).await.unwrap().len(), 1);
}
