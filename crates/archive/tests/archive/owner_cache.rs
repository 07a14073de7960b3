//! An owner's use of its disk cache, and its maintenance while it has a standby.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pindb_archive::ArchiveConfig;
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{Epoch, PartitionSource};

use crate::faulty_disk::FaultyDisk;
use crate::faulty_store::{FaultyStore, StoreState};
use crate::host::{Host, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

async fn start_owner(cluster: &TestCluster, disk: &Arc<FaultyDisk>, previous_epoch: Epoch) -> Host {
    let mut host = cluster.start_host().await;
    host.archive.attach_disk_cache(disk.clone()).unwrap();
    if previous_epoch == Epoch(0) {
        host.archive.create_partition_manifest(PartitionManifest::new(ROOT_PARTITION)).await.unwrap();
    }
    host.claim_partition(ROOT_PARTITION, previous_epoch, None).await;
    host
}

/// Leaves the partition with layers, a merged segment and an unmerged one.
async fn write_history(host: &mut Host, model: &mut Model) {
    for round in 0..15 {
        let entity_count = if round < 12 { 40 } else { 1 };
        (0..entity_count).for_each(|index| host.append_commit(model, &create_key(index), 5));
        host.archive_tail().await;
        sleep_seconds(if round < 12 { 12 } else { 1 }).await;
    }
}

fn count_entities_on_disk(host: &Host, model: &Model) -> usize {
    model
        .entities
        .keys()
        .filter(|key| host.find_source(key).unwrap().is_entity_on_disk(key, u64::MAX))
        .count()
}

#[tokio::test(start_paused = true)]
async fn an_owner_and_its_next_process_read_no_object_unless_the_disk_is_corrupt() {
    let (store, directory) = (FaultyStore::new(1), tempfile::tempdir().unwrap());
    let (cluster, disk) =
        (TestCluster::new(store.clone(), create_eager_config(3600), 1), FaultyDisk::open(directory.path()));
    let (mut host, mut model) = (start_owner(&cluster, &disk, Epoch(0)).await, Model::new(1));
    write_history(&mut host, &mut model).await;
    assert_eq!(count_entities_on_disk(&host, &model), 40);
    let source = host.partitions[&ROOT_PARTITION].1.clone();
    assert!(source.get_manifest().compaction_count > 0 && !source.is_entity_on_disk(&create_key(0), 100));
    source.stop();
    let manifest = host.release_partition(&mut model, ROOT_PARTITION, false).await.remove(0);
    let logs = [host.archive.read_log_manifest(host.log_id).await.unwrap().unwrap()];
    drop(host);

    for is_corrupt in [false, true] {
        disk.faults.is_corrupt.store(is_corrupt, Relaxed);
        let mut host = cluster.start_host().await;
        host.archive.attach_disk_cache(disk.clone()).unwrap();
        *store.state.lock() = StoreState::default();
        let source = host.archive.open_partition(&manifest, &logs).await.unwrap();
        host.partitions.insert(ROOT_PARTITION, (manifest.epoch, source));
        for key in model.entities.keys() {
            model.assert_current(&host.restore_entity(key).await.unwrap()).await;
        }
        assert_eq!(store.state.lock().get_count > 0, is_corrupt);
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_was_no_standby_fills_its_disk_cache() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(3600), 1);
    let (mut first_owner, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    write_history(&mut first_owner, &mut model).await;
    let manifest = first_owner.release_partition(&mut model, ROOT_PARTITION, false).await.remove(0);
    let host = start_owner(&cluster, &FaultyDisk::open(directory.path()), manifest.epoch).await;
    assert_eq!(count_entities_on_disk(&host, &model), 0);
    sleep_seconds(30).await;
    assert_eq!(count_entities_on_disk(&host, &model), 40);
}

#[tokio::test(start_paused = true)]
async fn a_key_range_includes_entities_that_were_archived_after_the_previous_visit() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(3600), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    for indexes in [0..30, 20..120] {
        indexes.for_each(|index| host.append_commit(&mut model, &create_key(index), 1));
        host.archive_tail().await;
        sleep_seconds(1).await;
        let start = create_key(10);
        let batches = host.partitions[&ROOT_PARTITION].1.stream_key_range(Bound::Included(start.clone()));
        let keys =
            Vec::from_iter(crate::host::collect_entities(batches).await.into_iter().map(|entity| entity.0));
        assert!(keys.iter().eq(model.entities.range(start..).map(|(key, _)| key)), "{keys:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_deferred_only_while_a_standby_reports() {
    let config = ArchiveConfig { checkpoint_replay_kib: 100, ..ArchiveConfig::default() };
    let cluster = TestCluster::new(FaultyStore::new(1), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let source = host.partitions[&ROOT_PARTITION].1.clone();
    source.record_ready_standby();
    while host.tail.iter().map(|batch| batch.get_content_bytes()).sum::<usize>() < 200 << 10 {
        host.append_commit(&mut model, &create_key(host.tail.len()), 50);
    }
    for expected_count in [0, 1] {
        host.append_commit(&mut model, &create_key(0), 50);
        host.archive_tail().await;
        sleep_seconds(70).await;
        assert_eq!(source.get_manifest().checkpoint_count, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn unused_files_expire_although_the_node_restarts_every_minute() {
    let directory = tempfile::tempdir().unwrap();
    let (cluster, disk) = (
        TestCluster::new(FaultyStore::new(1), create_eager_config(3600), 1),
        FaultyDisk::open(directory.path()),
    );
    write_history(&mut start_owner(&cluster, &disk, Epoch(0)).await, &mut Model::new(1)).await;
    let count_files = || std::fs::read_dir(directory.path()).unwrap().count();
    let initial_count = count_files();
    for minute in 1..=11 {
        let host = cluster.start_host().await;
        host.archive.attach_disk_cache(disk.clone()).unwrap();
        sleep_seconds(61).await;
        assert!(minute >= 10 || count_files() >= initial_count, "minute {minute}");
    }
    assert_eq!(count_files(), 0);
}
