//! The bounds that checkpoints, merges and garbage collection keep.

use object_store::ObjectStoreExt;
use pindb_archive::ArchiveConfig;
use pindb_protocol::RestoredPages;
use rand::RngExt;

use crate::faulty_store::{FaultyStore, StoreState};
use crate::host::{LARGE_PAGE_COUNT, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

#[tokio::test(start_paused = true)]
async fn the_data_of_deleted_entities_leaves_the_object_store() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(60), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    (0..4).for_each(|index| host.append_commit(&mut model, &create_key(index), 1000));
    host.archive_tail().await;
    sleep_seconds(200).await;
    let initial_bytes = store.get_stored_bytes().await;

    (1..4).for_each(|index| host.append_commit(&mut model, &create_key(index), 0));
    host.archive_tail().await;
    sleep_seconds(200).await;
    assert!(store.get_stored_bytes().await < initial_bytes / 3);
    let entities = host.archive.list_entities(ROOT_PARTITION).await.unwrap();
    assert_eq!(entities, [(create_key(0), model.entities[&create_key(0)].history[0])]);
    cluster.fail_over(host).await.assert_contents(&model).await;
}

#[tokio::test(start_paused = true)]
async fn small_segments_are_merged_unless_they_hold_thousands_of_commits() {
    for (commit_count, expected_segment_count) in [(4095, 1), (4096, 2)] {
        let config = ArchiveConfig { merge_segment_count: 2, ..ArchiveConfig::default() };
        let cluster = TestCluster::new(FaultyStore::new(1), config, 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        for _ in 0..2 {
            (0..commit_count).for_each(|index| host.append_commit(&mut model, &create_key(index % 8), 1));
            host.archive_tail().await;
        }
        sleep_seconds(60).await;
        let manifest = host.archive.read_log_manifest(host.log_id).await.unwrap().unwrap();
        assert_eq!(manifest.segments.len(), expected_segment_count);
    }
}

#[tokio::test(start_paused = true)]
async fn costs_stay_bounded_after_hours_of_segments() {
    let config = ArchiveConfig {
        retention_seconds: 1800,
        garbage_collection_interval_seconds: 1800,
        ..ArchiveConfig::default()
    };
    check_costs(config, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_host_with_default_settings_sends_at_most_two_puts_per_1000_writes() {
    check_costs(ArchiveConfig::default(), true).await;
}

/// A host with 30,000 entities at 208 writes/s, for `PINDB_ARCHIVE_HOURS` virtual hours. A default host has standbys,
/// and its limit also covers its progress records and its relay's put of each minute.
async fn check_costs(config: ArchiveConfig, is_default_host: bool) {
    let hour_count: u64 = std::env::var("PINDB_ARCHIVE_HOURS").map_or(1, |count| count.parse().unwrap());
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(32).await, Model::new(1));
    let keys: Vec<_> = (0..30_000).map(create_key).collect();
    for hour in 1..=hour_count {
        let (mut write_count, mut log_bytes) = (0, 0);
        for _ in 0..360 {
            for _ in 0..2080 {
                let key = &keys[model.random.random_range(0..keys.len())];
                host.append_commit(&mut model, key, 4);
            }
            write_count += host.tail.len();
            log_bytes += host.tail.iter().map(|batch| batch.payload.len()).sum::<usize>();
            host.archive_tail().await;
            if is_default_host {
                host.partitions.values().for_each(|(_, partition)| partition.record_ready_standby());
            }
            sleep_seconds(10).await;
        }
        let StoreState { put_count, put_bytes, progress_record_put_count, .. } =
            std::mem::take(&mut *store.state.lock());
        assert_eq!(
            progress_record_put_count,
            if hour == 1 { 361 } else { 360 },
            "the log's creation and each segment raise the progress record once"
        );
        let counted_put_count =
            if is_default_host { put_count + 60 } else { put_count - progress_record_put_count };
        let puts_per_1000_writes = counted_put_count as f64 * 1000.0 / write_count as f64;
        let write_amplification = put_bytes as f64 / log_bytes as f64;
        let manifests = [store.list_objects("logs").await, store.list_objects("partitions").await].concat();
        let manifest_bytes = manifests.iter().map(|object| object.size).max().unwrap();
        let stored_mib = store.get_stored_bytes().await >> 20;
        println!(
            "hour {hour}: {puts_per_1000_writes:.2} PUTs per 1,000 writes, write amplification {write_amplification:.1}, largest manifest {manifest_bytes} B, {stored_mib} MiB stored"
        );
        assert!(puts_per_1000_writes <= 2.0 && write_amplification <= 7.0 && manifest_bytes <= 16_384);
    }
    cluster.fail_over(host).await.assert_contents(&model).await;
    let StoreState { get_count, get_bytes, .. } = *store.state.lock();
    println!("failover: {get_count} GETs, {} MiB", get_bytes >> 20);
    assert!(get_count <= 3000);
}

#[tokio::test(start_paused = true)]
async fn a_bulk_load_does_not_outrun_checkpoints() {
    let store = FaultyStore::new(1);
    store.state.lock().max_latency_ms = 100;
    let cluster = TestCluster::new(store.clone(), ArchiveConfig::default(), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    // Each checkpoint takes 8 s, in which a segment of 5 MB could be uploaded 50 times.
    store.state.lock().slow_prefix = Some("partitions");
    for index in 0..40 {
        host.append_commit(&mut model, &create_key(index), 30_000);
        model.entities.clear();
        host.archive_tail().await;
    }
    store.state.lock().slow_prefix = None;
    let manifest = host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
    assert!(manifest.checkpoint.replay_start.batch.0 > 20, "{:?}", manifest.checkpoint);
}

#[tokio::test(start_paused = true)]
async fn layers_and_reads_per_page_stay_few_during_a_long_compaction() {
    let store = FaultyStore::new(1);
    store.state.lock().compaction_failure_delay = Some(std::time::Duration::from_secs(9));
    let cluster = TestCluster::new(store.clone(), create_eager_config(0), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    for index in 0..60 {
        host.append_commit(&mut model, &key, LARGE_PAGE_COUNT + index * 300);
        host.archive_tail().await;
        sleep_seconds(1).await;
    }
    let manifest = host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
    assert!(manifest.checkpoint_count >= 60 && manifest.checkpoint.layers.len() <= 20);

    let source = cluster.create_archive().open_partition(&manifest, &[]).await.unwrap();
    source.stop();
    drop(host);
    let restored = pindb_protocol::PartitionSource::restore_entity(&*source, &key).await.unwrap();
    let RestoredPages::OnDemand(pages) = &restored.pages else { panic!("the database is restored whole") };
    sleep_seconds(60).await;
    store.state.lock().get_count = 0;
    pages.read_pages(5000).await.unwrap();
    assert!(store.state.lock().get_count <= 3);
    model.assert_current(&restored).await;
}

#[tokio::test(start_paused = true)]
async fn overwritten_pages_leave_the_object_store() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(60), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    (0..20).for_each(|index| host.append_commit(&mut model, &create_key(index), 10));
    host.archive_tail().await;
    sleep_seconds(20).await;
    let old_layers = store.list_objects("layers").await;
    assert!(!old_layers.is_empty());
    host.append_commit(&mut model, &create_key(0), 10);
    host.archive_tail().await;
    sleep_seconds(220).await;
    assert!(store.list_objects("layers").await.iter().all(|layer| !old_layers.contains(layer)));
    host.assert_contents(&model).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_segment_expires_with_the_later_ones() {
    check_expiry_of_damaged_segment(0).await;
}

#[tokio::test(start_paused = true)]
async fn the_damaged_last_segment_of_a_closed_log_expires() {
    check_expiry_of_damaged_segment(2).await;
}

async fn check_expiry_of_damaged_segment(segment_index: usize) {
    let store = FaultyStore::new(1);
    let config = ArchiveConfig { merge_segment_count: 0, ..create_eager_config(60) };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    for _ in 0..3 {
        host.append_commit(&mut model, &create_key(0), 1);
        host.archive_tail().await;
    }
    sleep_seconds(30).await;
    let path = store.list_objects("segments").await.remove(segment_index).location;
    let mut content = store.read_object(&path).await.to_vec();
    *content.iter_mut().nth_back(8).unwrap() ^= 1;
    store.objects.put(&path, content.into()).await.unwrap();
    let host = cluster.fail_over(host).await;
    sleep_seconds(10).await;
    assert_eq!(store.list_objects("segments").await.len(), 3);
    sleep_seconds(200).await;
    assert_eq!(store.list_objects("segments").await, []);
    host.assert_contents(&model).await;
}

#[tokio::test(start_paused = true)]
async fn a_deleted_entity_leaves_the_layers_that_an_idle_partition_has_inherited() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(60), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    (0..20).for_each(|index| host.append_commit(&mut model, &create_key(index), 10));
    host.archive_tail().await;
    sleep_seconds(20).await;
    let old_layers = store.list_objects("layers").await;
    assert!(!old_layers.is_empty());
    for child in host.release_partition(&mut model, ROOT_PARTITION, true).await {
        host.claim_partition(child.partition, child.epoch, None).await;
    }
    host.append_commit(&mut model, &create_key(0), 0);
    host.archive_tail().await;
    sleep_seconds(220).await;
    assert!(store.list_objects("layers").await.iter().all(|layer| !old_layers.contains(layer)));
    host.assert_contents(&model).await;
}

#[tokio::test(start_paused = true)]
async fn a_deleted_entity_leaves_a_partition_that_moves_more_often_than_it_is_collected() {
    for ownership_seconds in [2, 30] {
        let store = FaultyStore::new(1);
        let config = ArchiveConfig { garbage_collection_interval_seconds: 60, ..create_eager_config(60) };
        let cluster = TestCluster::new(store.clone(), config, 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        (0..2).for_each(|index| host.append_commit(&mut model, &create_key(index), 10));
        host.archive_tail().await;
        sleep_seconds(20).await;
        let old_objects = [store.list_objects("layers").await, store.list_objects("segments").await].concat();
        assert_eq!(old_objects.len(), 2);
        host.append_commit(&mut model, &create_key(0), 0);
        for _ in 0..330 / ownership_seconds {
            host = cluster.fail_over(host).await;
            sleep_seconds(ownership_seconds).await;
        }
        let objects = store.list_objects("").await;
        assert!(old_objects.iter().all(|object| !objects.contains(object)), "{ownership_seconds} s");
        host.assert_contents(&model).await;
    }
}

/// `PindbArchiveMaintenanceFailing` needs a failure in every 15 minutes.
#[tokio::test(start_paused = true)]
async fn a_failed_garbage_collection_is_retried_within_the_window_of_its_alert() {
    let store = FaultyStore::new(1);
    let config =
        ArchiveConfig { retention_seconds: 60, checkpoint_age_seconds: 8, ..ArchiveConfig::default() };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    for _ in 0..4 {
        host.append_commit(&mut model, &create_key(0), 1);
        host.archive_tail().await;
        store.state.lock().denies_deletes = true;
        sleep_seconds(20_000).await;
        assert_ne!(store.list_objects("segments").await, []);
        store.state.lock().denies_deletes = false;
        sleep_seconds(900).await;
        assert_eq!(store.list_objects("segments").await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn garbage_collections_after_a_failover_are_delayed_and_spread_over_the_interval() {
    let config = ArchiveConfig { checkpoint_age_seconds: 60, ..ArchiveConfig::default() };
    let cluster = TestCluster::new(FaultyStore::new(1), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(64).await, Model::new(1));
    (0..1000).for_each(|index| host.append_commit(&mut model, &create_key(index), 1));
    let host = cluster.fail_over(host).await;
    let mut collected_counts = Vec::new();
    for _ in 0..19 {
        sleep_seconds(300).await;
        let manifests = host.partitions.values().map(|(_, source)| source.get_manifest());
        collected_counts.push(manifests.filter(|manifest| manifest.restore_points.len() > 1).count());
    }
    assert_eq!((collected_counts[0], collected_counts[18]), (0, 64));
    assert!(collected_counts.windows(2).all(|pair| pair[1] - pair[0] <= 16), "{collected_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_segment_is_pruned_only_if_no_partition_replays_it() {
    for (is_checkpointed, is_manifest_missing) in [(true, false), (false, false), (false, true)] {
        let store = FaultyStore::new(1);
        let config = ArchiveConfig {
            garbage_collection_interval_seconds: 600,
            checkpoint_age_seconds: 100_000,
            merge_segment_count: 0,
            ..create_eager_config(60)
        };
        let cluster = TestCluster::new(store.clone(), config, 1);
        let (mut host, mut model) = (cluster.start_first_host(2).await, Model::new(1));
        let log_id = host.log_id;
        // The other partition collects the log.
        let mut partitions = host.partitions.keys().copied();
        let partition = partitions.find(|id| !(id.first_hash..=id.last_hash).contains(&log_id.0)).unwrap();
        for key in (0..10).map(create_key) {
            let page_count = if is_checkpointed || !partition.contains(&key) { 1000 } else { 1 };
            host.append_commit(&mut model, &key, page_count);
        }
        host.archive_tail().await;
        sleep_seconds(10).await;
        host.release_partition(&mut model, partition, false).await;
        let host = cluster.fail_over(host).await;
        let path = store.list_objects("segments").await.remove(0).location;
        store.objects.put(&path, "truncated".into()).await.unwrap();
        if is_manifest_missing {
            store.objects.delete(&format!("partitions/{partition}").into()).await.unwrap();
        }
        let count_segments =
            async || host.archive.read_log_manifest(log_id).await.unwrap().unwrap().segments.len();
        assert_eq!(count_segments().await, 1);
        if !is_manifest_missing {
            let target = TestCluster::new(FaultyStore::new(2), ArchiveConfig::default(), 2).create_archive();
            cluster.create_archive().copy_objects(&target, "", |_| {}).await.unwrap();
            assert_eq!(target.reconcile_copy(true, false).await.unwrap().is_empty(), is_checkpointed);
            let report = target.verify_contents(|_, _| {}).await.unwrap();
            assert_eq!((report.is_acceptable(false), report.is_acceptable(true)), (false, is_checkpointed));
        }
        sleep_seconds(800).await;
        assert_eq!(count_segments().await, usize::from(!is_checkpointed));
    }
}
