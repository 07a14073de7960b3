//! The archive forgets a cleared key store, and accepts a later one of the same name.

use std::time::Duration;

use pindb_archive::{ArchiveConfig, CatchUpMode, PartitionStandby};
use pindb_protocol::partition_manifest::{Ownership, PartitionChange};
use pindb_protocol::{BatchIndex, EntityKey, PartitionSource};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::changes::assert_retained_changes;
use crate::faulty_store::FaultyStore;
use crate::host::{
    Host, ROOT_PARTITION, TestCluster, create_eager_config, enable_eager_demotion, sleep_seconds,
};
use crate::model::{Model, create_key};

fn create_store_key(index: usize) -> EntityKey {
    create_key(index).to_key_store()
}

fn list_keys(host: &Host) -> Vec<EntityKey> {
    let mut keys = Vec::new();
    for (_, source) in host.partitions.values() {
        source.visit_active_entities(&mut |key, _| keys.push(key.clone()));
    }
    keys
}

#[tokio::test(start_paused = true)]
async fn cleared_key_stores_leave_the_index_and_the_object_store() {
    for is_cleared_in_first_layer in [false, true] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), create_eager_config(60), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        host.append_commit(&mut model, &create_key(0), 0);
        (0..100).for_each(|index| host.append_commit(&mut model, &create_store_key(index), 3));
        if !is_cleared_in_first_layer {
            host.archive_tail().await;
            sleep_seconds(30).await;
        }
        (0..100).for_each(|index| host.append_commit(&mut model, &create_store_key(index), 0));
        host.archive_tail().await;
        sleep_seconds(1).await;
        assert_eq!(list_keys(&host).len(), 101);
        sleep_seconds(300).await;
        assert_eq!(list_keys(&host), [create_key(0)]);
        let objects = [store.list_objects("layers").await, store.list_objects("segments").await].concat();
        assert!(objects.iter().map(|object| object.size).sum::<u64>() < 300, "{objects:?}");
        assert_eq!(list_keys(&cluster.fail_over(host).await), [create_key(0)]);
    }
}

/// The runs after the first fragment of an incomplete commit are replayed, although the layers have their commits.
#[tokio::test(start_paused = true)]
async fn a_cleared_key_store_stays_while_a_restore_replays_its_commits() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(0), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    host.append_commit(&mut model, &create_store_key(0), 3);
    host.archive_tail().await;
    host.start_commit(&mut model, &create_key(1), 3);
    host.append_fragment(&mut model, &create_key(1), 10);
    [3, 0]
        .into_iter()
        .for_each(|page_count| host.append_commit(&mut model, &create_store_key(0), page_count));
    host.archive_tail().await;
    host.start_commit(&mut model, &create_key(2), 3);
    sleep_seconds(100).await;
    let host = cluster.fail_over(host).await;
    host.assert_contents(&model).await;
    sleep_seconds(100).await;
    assert_eq!(list_keys(&host), []);
}

#[tokio::test(start_paused = true)]
async fn a_standby_forgets_a_key_store_whose_clearing_it_has_missed() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(0), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let mut successor = cluster.start_host().await;
    let standby = PartitionStandby::new(&successor.archive, ROOT_PARTITION);
    for page_count in [3, 0] {
        (0..2).for_each(|index| host.append_commit(&mut model, &create_store_key(index), page_count));
        host.archive_tail().await;
        sleep_seconds(100).await;
        if page_count > 0 {
            let log = host.archive.get_known_log_manifest(host.log_id).unwrap();
            let manifest = host.partitions[&ROOT_PARTITION].1.get_manifest();
            standby.catch_up(&manifest, &log, &[], CatchUpMode::Takeover, &|| false).await.unwrap();
        }
    }
    assert_eq!((list_keys(&host), standby.count_active_names()), (vec![], 2));
    host.append_commit(&mut model, &create_store_key(1), 3);
    let released = host.release_partition(&mut model, ROOT_PARTITION, false).await.remove(0);
    assert_eq!(released.ownership, Ownership::Released);
    let claim = PartitionChange::Claim {
        previous_epoch: released.epoch,
        previous_log_end: None,
        node_id: "host".into(),
        log_id: successor.log_id,
        first_batch: BatchIndex(1),
        key_lifetime: None,
    };
    let manifest = successor.archive.change_partition_manifest(ROOT_PARTITION, claim).await.unwrap();
    let source = successor.archive.open_partition_with_standby(&manifest, &[], Some(&standby)).await.unwrap();
    successor.partitions.insert(ROOT_PARTITION, (manifest.epoch, source));
    assert_eq!(list_keys(&successor), [create_store_key(1)]);
    sleep_seconds(100).await;
    cluster.fail_over(successor).await.assert_contents(&model).await;
}

#[tokio::test(start_paused = true)]
async fn key_stores_that_are_cleared_and_written_again_survive_faults_and_maintenance() {
    run_key_store_seeds(|config| config).await;
}

#[tokio::test(start_paused = true)]
async fn dormant_key_stores_survive_faults_and_maintenance() {
    run_key_store_seeds(|config| enable_eager_demotion(config, 0)).await;
}

/// `PINDB_ARCHIVE_SEEDS` sets the number of seeds.
async fn run_key_store_seeds(configure: fn(ArchiveConfig) -> ArchiveConfig) {
    for seed in 0..std::env::var("PINDB_ARCHIVE_SEEDS").map_or(12, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let store = FaultyStore::new(seed);
        (store.state.lock().max_latency_ms, store.state.lock().fault_fraction) = (400, 0.03);
        let cluster =
            TestCluster::new(store, configure(create_eager_config([0, 20, 600][seed as usize % 3])), seed);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(seed));
        for _ in 0..200 {
            for _ in 0..model.random.random_range(0..5) {
                let key = create_store_key(model.random.random_range(0..12));
                if !host.incomplete_commits.contains_key(&key) {
                    let page_count = *[0, 0, 0, 3, 3, 70].choose(&mut model.random).unwrap();
                    host.start_commit(&mut model, &key, page_count);
                }
                let max_bytes = if model.random.random_bool(0.1) { 300 } else { usize::MAX };
                host.append_fragment(&mut model, &key, max_bytes);
            }
            match model.random.random_range(0..40) {
                0..3 => {
                    host = cluster.fail_over(host).await;
                    host.assert_contents(&model).await;
                }
                action @ 3..5 => {
                    let partition = *host.partitions.keys().choose(&mut model.random).unwrap();
                    let is_split = action == 3 && host.partitions.len() < 3;
                    for manifest in host.release_partition(&mut model, partition, is_split).await {
                        host.claim_partition(manifest.partition, manifest.epoch, None).await;
                    }
                }
                _ => host.archive_tail().await,
            }
            tokio::time::sleep(Duration::from_millis(model.random.random_range(0..4000))).await;
        }
        let mut host = cluster.fail_over(host).await;
        host.assert_contents(&model).await;
        assert_eq!(cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
        assert_retained_changes(&cluster, &Model::new(seed)).await;
        (0..12).for_each(|index| host.append_commit(&mut model, &create_store_key(index), 0));
        host.archive_tail().await;
        sleep_seconds(200 + 2 * host.archive.config().retention_seconds).await;
        assert_eq!(list_keys(&host), []);
        assert!(
            host.partitions.values().all(|owned| owned.1.get_manifest().checkpoint.dormant_layers.is_empty())
        );
    }
}
