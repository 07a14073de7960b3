//! Restores after a failover, and their cost in requests.

use std::time::Duration;

use futures::future::join_all;
use pindb_archive::{ArchiveConfig, ArchiveError, RestoreTarget};
use pindb_executor::TaskScope;
use pindb_protocol::{EntityMetadata, PartitionSource, RestoredPages, Sequence};

use crate::faulty_store::{FaultyStore, StoreState};
use crate::host::{LARGE_PAGE_COUNT, ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, assert_commit, create_key};

#[tokio::test(start_paused = true)]
async fn a_commit_without_its_last_fragment_never_happened() {
    let cluster = TestCluster::new(FaultyStore::new(1), ArchiveConfig::default(), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    host.append_commit(&mut model, &key, 5);
    for key in [&key, &create_key(1)] {
        host.start_commit(&mut model, key, 50);
        host.append_fragment(&mut model, key, 1000);
    }
    let mut host = cluster.fail_over(host).await;
    host.assert_contents(&model).await;
    assert_commit(&host.restore_entity(&create_key(1)).await.unwrap(), &EntityMetadata::default()).await;

    host.append_commit(&mut model, &key, 7);
    cluster.fail_over(host).await.assert_contents(&model).await;
}

#[tokio::test(start_paused = true)]
async fn checkpoints_keep_the_fragments_of_an_incomplete_commit() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(0), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    host.start_commit(&mut model, &key, 500);
    while !host.incomplete_commits.is_empty() {
        host.append_commit(&mut model, &create_key(1), 9);
        host.archive_tail().await;
        host.append_fragment(&mut model, &key, 5000);
        sleep_seconds(5).await;
    }
    assert!(
        host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap().checkpoint_count > 0
    );
    cluster.fail_over(host).await.assert_contents(&model).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_restores_share_a_few_reads() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), ArchiveConfig::default(), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let keys: Vec<_> = (0..2000).map(create_key).collect();
    for _ in 0..3 {
        keys.iter().for_each(|key| host.append_commit(&mut model, key, 6));
        host.archive_tail().await;
    }
    let host = cluster.fail_over(host).await;
    *store.state.lock() = StoreState::default();
    for restored in join_all(keys.iter().map(|key| host.restore_entity(key))).await {
        model.assert_current(&restored.unwrap()).await;
    }
    assert!(store.state.lock().get_count <= 6);
}

#[tokio::test(start_paused = true)]
async fn a_large_database_is_paged_in_while_its_objects_are_replaced() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(0), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    host.append_commit(&mut model, &key, LARGE_PAGE_COUNT);
    host.archive_tail().await;
    sleep_seconds(30).await;
    host.append_commit(&mut model, &key, LARGE_PAGE_COUNT + 1);
    host.archive_tail().await;
    sleep_seconds(1).await;

    *store.state.lock() = StoreState::default();
    let restored = host.restore_entity(&key).await.unwrap();
    assert!(matches!(restored.pages, RestoredPages::OnDemand(_)));
    let read_bytes = store.state.lock().get_bytes;
    assert!(read_bytes < store.get_stored_bytes().await / 2);

    let old_layers = store.list_objects("layers").await;
    for index in 1..10 {
        host.append_commit(&mut model, &create_key(index), 1000);
        host.archive_tail().await;
        sleep_seconds(15).await;
    }
    assert!(store.list_objects("layers").await.iter().all(|layer| !old_layers.contains(layer)));
    model.assert_current(&restored).await;
}

#[tokio::test(start_paused = true)]
async fn every_commit_in_the_retention_window_can_be_restored() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(200), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    for index in 0..100 {
        host.append_commit(&mut model, &key, [20, 150, 0, LARGE_PAGE_COUNT, 70][index / 3 % 5]);
        host.archive_tail().await;
        sleep_seconds(5).await;
    }
    let archive = cluster.create_archive();
    for commit in &model.entities[&key].history[61..] {
        for target in
            [RestoreTarget::Sequence(commit.sequence), RestoreTarget::TimeMs(commit.commit_time_ms + 1)]
        {
            assert_commit(&archive.restore_entity_at(ROOT_PARTITION, &key, target).await.unwrap(), commit)
                .await;
        }
    }
    for (sequence, cause) in [(5, "precedes the retention window"), (101, "has no sequence 101")] {
        let result = archive
            .restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::Sequence(Sequence(sequence)))
            .await;
        assert!(matches!(result, Err(ArchiveError::Invalid(message)) if message.contains(cause)));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_restores_through_many_old_segments_do_not_deadlock() {
    let cluster = TestCluster::new(FaultyStore::new(1), ArchiveConfig::default(), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    for _ in 0..100 {
        host.append_commit(&mut model, &key, 20);
        host.archive_tail().await;
    }
    sleep_seconds(3600).await;
    // Decoders wait for permits only if they run on other threads. The paused clock stands still while one runs.
    let archive = cluster.create_archive_in(TaskScope::new());
    let restores = model.entities[&key].history.iter().rev().take(90).map(async |commit| {
        let target = RestoreTarget::Sequence(commit.sequence);
        assert_commit(&archive.restore_entity_at(ROOT_PARTITION, &key, target).await.unwrap(), commit).await;
    });
    let result = tokio::time::timeout(Duration::from_secs(600), join_all(restores)).await;
    assert!(result.is_ok(), "the restores are deadlocked");
}

#[tokio::test(start_paused = true)]
async fn an_owner_restores_while_pruning_is_ahead_of_its_checkpoint_response() {
    let store = FaultyStore::new(1);
    let config = ArchiveConfig { garbage_collection_interval_seconds: 0, ..create_eager_config(0) };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    store.state.lock().slow_prefix = Some("partitions");
    host.append_commit(&mut model, &key, 500);
    host.archive_tail().await;
    sleep_seconds(1).await;
    store.state.lock().slow_prefix = None;
    sleep_seconds(3).await;
    assert_eq!(host.archive.read_log_manifest(host.log_id).await.unwrap().unwrap().segments, []);
    model.assert_current(&host.restore_entity(&key).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_offline_reader_sees_commits_that_are_pruned_between_its_manifest_reads() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    host.append_commit(&mut model, &key, 2);
    host.archive_tail().await;
    tokio::time::sleep(std::time::Duration::from_millis(5200)).await;
    store.state.lock().slow_prefix = Some("logs");
    let archive = cluster.create_archive();
    let (entities, ()) = tokio::join!(archive.list_entities(ROOT_PARTITION), async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        store.state.lock().slow_prefix = None;
        sleep_seconds(7).await;
        assert_eq!(host.archive.read_log_manifest(host.log_id).await.unwrap().unwrap().segments, []);
    });
    assert_eq!(entities.unwrap(), [(key.clone(), model.entities[&key].history[0])]);
}

#[tokio::test(start_paused = true)]
async fn a_warm_up_reads_small_entities_and_all_pages_of_a_busy_large_one() {
    let store = FaultyStore::new(1);
    let config = ArchiveConfig { checkpoint_replay_kib: 24, ..ArchiveConfig::default() };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let (small_key, busy_key) = (create_key(0), create_key(1));
    host.append_commit(&mut model, &small_key, 6);
    (0..1000).for_each(|_| host.append_commit(&mut model, &busy_key, 1));
    host.append_commit(&mut model, &busy_key, 4 * LARGE_PAGE_COUNT);
    host.archive_tail().await;
    sleep_seconds(15).await;
    let source = &host.partitions[&ROOT_PARTITION].1;
    assert!(source.restore_cached_entity(&small_key).is_none());

    let manifest = host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
    host.archive.warm_up_partition(&manifest, &[]).await.unwrap().await;
    *store.state.lock() = StoreState::default();
    model.assert_current(&source.restore_cached_entity(&small_key).unwrap().unwrap()).await;
    model.assert_current(&host.restore_entity(&busy_key).await.unwrap()).await;
    assert_eq!(store.state.lock().get_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_time_passes_over_commit_times_from_a_clock_that_was_ahead() {
    for (config, error_ms) in [
        (create_eager_config(2000), 100_000),
        (create_eager_config(2000), 1 << 36),
        (pindb_archive::ArchiveConfig::default(), 100_000),
    ] {
        let cluster = TestCluster::new(FaultyStore::new(1), config, 1);
        let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
        let mut true_times_ms = Vec::new();
        for index in 0..60 {
            host.start_commit(&mut model, &key, 3);
            let metadata = &mut host.incomplete_commits.get_mut(&key).unwrap().0.metadata;
            true_times_ms.push(metadata.commit_time_ms);
            metadata.commit_time_ms += if (10..13).contains(&index) { error_ms } else { 0 };
            host.append_fragment(&mut model, &key, usize::MAX);
            host.archive_tail().await;
            sleep_seconds(5).await;
        }
        let archive = cluster.create_archive();
        for (index, commit) in
            model.entities[&key].history.iter().filter(|commit| commit.sequence.0 > 0).enumerate()
        {
            let target = RestoreTarget::TimeMs(true_times_ms[index] + 1);
            let result = archive.restore_entity_at(ROOT_PARTITION, &key, target).await;
            if (9..13).contains(&index) {
                assert!(
                    matches!(result, Err(ArchiveError::Invalid(message)) if message.ends_with("target is 10")),
                    "{index}"
                );
            } else {
                assert_commit(&result.unwrap(), commit).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_time_passes_over_any_number_of_segments_with_wrong_times() {
    let config = ArchiveConfig { merge_segment_count: 0, ..ArchiveConfig::default() };
    let cluster = TestCluster::new(FaultyStore::new(1), config, 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    for index in 0..120 {
        host.start_commit(&mut model, &key, 1);
        let metadata = &mut host.incomplete_commits.get_mut(&key).unwrap().0.metadata;
        metadata.commit_time_ms += if (1..45).contains(&index) { 60_000 } else { 0 };
        host.append_fragment(&mut model, &key, usize::MAX);
        host.archive_tail().await;
        sleep_seconds(1).await;
    }
    let expected = model.entities[&key].history[48];
    let target = RestoreTarget::TimeMs(expected.commit_time_ms + 1);
    assert_eq!(
        host.archive.restore_entity_at(ROOT_PARTITION, &key, target).await.unwrap().metadata,
        expected
    );
}

#[tokio::test(start_paused = true)]
async fn a_restore_to_a_time_before_the_upgrade_to_cluster_time_is_refused() {
    let cluster = TestCluster::new(FaultyStore::new(1), ArchiveConfig::default(), 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    host.append_commit(&mut model, &key, 1);
    host.archive_tail().await;
    sleep_seconds(10).await;
    let (archive, time_ms) = (&host.archive, model.entities[&key].history.last().unwrap().commit_time_ms);
    let restore_at =
        |time_ms| archive.restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::TimeMs(time_ms));
    archive.create_manifest("identity", serde_json::json!({})).await.unwrap();
    assert!(restore_at(time_ms).await.is_err_and(|error| error.to_string().contains("sequences 1 and 2")));
    archive.record_upgrade_time().await.unwrap();
    let raise_version = |_: &serde_json::Value| Ok::<_, ()>(serde_json::json!({"protocol_version": 3}));
    archive.update_manifest("identity", raise_version).await.unwrap();
    sleep_seconds(10).await;
    assert!(restore_at(time_ms).await.is_err());
    model.assert_current(&restore_at(time_ms + 15_000).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_that_recorded_no_time_is_inferred_from_the_boot_records() {
    for has_boot_record in [false, true] {
        let cluster = TestCluster::new(FaultyStore::new(1), ArchiveConfig::default(), 1);
        let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
        host.append_commit(&mut model, &key, 1);
        host.archive_tail().await;
        sleep_seconds(10).await;
        let (archive, time_ms) = (&host.archive, model.entities[&key].history[0].commit_time_ms);
        archive.create_manifest("identity", serde_json::json!({"protocol_version": 2})).await.unwrap();
        if has_boot_record {
            archive
                .create_manifest(&format!("cluster/boots/{}", pindb_protocol::BootId(1)), 0)
                .await
                .unwrap();
        }
        let restore_at =
            |time_ms| archive.restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::TimeMs(time_ms));
        assert_eq!(restore_at(time_ms).await.is_ok(), has_boot_record);
        // These are the steps of a fork.
        archive.record_upgrade_time().await.unwrap();
        archive.delete_directory("cluster/boots").await.unwrap();
        sleep_seconds(10).await;
        assert_eq!(restore_at(time_ms).await.is_ok(), has_boot_record);
        model.assert_current(&restore_at(time_ms + 15_000).await.unwrap()).await;
    }
}
