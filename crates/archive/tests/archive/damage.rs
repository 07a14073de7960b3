//! Missing and corrupt objects are reported, and never yield wrong data.

use std::sync::Arc;

use futures::StreamExt;
use object_store::ObjectStoreExt;
use pindb_archive::{ArchiveConfig, RestoreTarget};
use pindb_protocol::{PartitionSource, RestoreError};
use rand::RngExt;

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

/// An archive in which the current state or the retention window needs every object.
async fn create_archive() -> (Arc<FaultyStore>, TestCluster, Model) {
    let store = FaultyStore::new(1);
    let config = ArchiveConfig { checkpoint_age_seconds: 100, ..create_eager_config(1000) };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    for index in 0..45 {
        (0..3).for_each(|offset| host.append_commit(&mut model, &create_key((index + offset) % 5), 10));
        host.archive_tail().await;
        sleep_seconds(6).await;
    }
    (store, cluster, model)
}

#[tokio::test(start_paused = true)]
async fn damage_to_any_object_is_reported() {
    let (store, cluster, mut model) = create_archive().await;
    assert_eq!(cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
    assert!(store.list_objects("layers").await.len() > 1);
    for path in store.list_objects("").await.into_iter().map(|object| object.location) {
        let original = store.read_object(&path).await;
        let mut corrupt = original.to_vec();
        // The first half of a manifest holds nonces, on which no data depends.
        let body_bytes = if path.as_ref().starts_with("epochs") { 40 } else { 100 };
        let first_offset = if original[0] == b'{' { original.len() - body_bytes } else { 0 };
        corrupt[model.random.random_range(first_offset..original.len())] ^= 1;
        // Versions before 0.4.0 write no epoch records, so an absent one is no damage.
        let is_deletable = !["partitions", "epochs"].iter().any(|prefix| path.as_ref().starts_with(prefix));
        let truncations =
            [original.len() - 1, original.len() / 2, 0].map(|length| original[..length].to_vec());
        let replacements = [corrupt].into_iter().chain(truncations).map(Some);
        for replacement in replacements.chain(is_deletable.then_some(None)) {
            match replacement {
                Some(content) => drop(store.objects.put(&path, content.into()).await.unwrap()),
                None => store.objects.delete(&path).await.unwrap(),
            }
            let archive = cluster.create_archive();
            assert!(!archive.verify_contents(|_, _| {}).await.unwrap().problems.is_empty(), "{path}");
            for key in model.entities.keys() {
                if let Ok(restored) =
                    archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Latest).await
                {
                    model.assert_current(&restored).await;
                }
            }
        }
        store.objects.put(&path, original.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_partition_manifest_is_reported() {
    let store = FaultyStore::new(1);
    let host = TestCluster::new(store.clone(), ArchiveConfig::default(), 1).start_first_host(4).await;
    store.objects.delete(&store.list_objects("partitions").await[3].location).await.unwrap();
    let problems = host.archive.verify_contents(|_, _| {}).await.unwrap().problems;
    assert!(matches!(&problems[..], [problem] if problem.contains("hash c000000000000000")), "{problems:?}");
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_block_fails_only_its_entity() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), ArchiveConfig::default(), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    (0..5).for_each(|index| host.append_commit(&mut model, &create_key(index), 200));
    host.archive_tail().await;
    let path = &store.list_objects("segments").await[0].location;
    let mut content = store.read_object(path).await.to_vec();
    content[100] ^= 1;
    store.objects.put(path, content.into()).await.unwrap();

    let host = cluster.fail_over(host).await;
    let mut results: Vec<_> =
        host.partitions[&ROOT_PARTITION].1.prefetch_entities(std::sync::Arc::new(|_| true)).collect().await;
    assert!(
        matches!(results.remove(0), Err(RestoreError::Corrupt(message)) if message.contains(path.as_ref()))
    );
    assert_eq!(results.len(), 4);
    for restored in results {
        model.assert_current(&restored.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_indexes_are_rebuilt_and_reported() {
    let (store, cluster, model) = create_archive().await;
    for prefix in ["layers", "segments"] {
        for object in store.list_objects(prefix).await {
            let mut content = store.read_object(&object.location).await.to_vec();
            // In a segment, the directory and its size follow the last index.
            let trailer_bytes = match prefix {
                "segments" => 4 + u32::from_le_bytes(*content.last_chunk().unwrap()) as usize,
                _ => 0,
            };
            *content.iter_mut().nth_back(trailer_bytes).unwrap() ^= 1;
            store.objects.put(&object.location, content.into()).await.unwrap();
        }
        let archive = cluster.create_archive();
        let manifest = archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
        let partition = archive.open_partition(&manifest, &[]).await.unwrap();
        for key in model.entities.keys() {
            model.assert_current(&partition.restore_entity(key).await.unwrap()).await;
        }
        assert!(!archive.verify_contents(|_, _| {}).await.unwrap().problems.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn segments_that_are_merged_during_a_verification_are_not_reported() {
    let store = FaultyStore::new(1);
    let config = ArchiveConfig { checkpoint_age_seconds: 1000, ..create_eager_config(1000) };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    let first_segment = store.list_objects("segments").await.remove(0);
    sleep_seconds(1).await;
    store.state.lock().slow_prefix = Some("segments");
    let archive = cluster.create_archive();
    let (report, ()) = tokio::join!(archive.verify_contents(|_, _| {}), async {
        sleep_seconds(1).await;
        store.state.lock().slow_prefix = None;
        host.append_commit(&mut model, &create_key(0), 1);
        host.archive_tail().await;
        sleep_seconds(6).await;
        assert!(!store.list_objects("segments").await.contains(&first_segment));
    });
    assert_eq!(report.unwrap().problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_segment_is_not_merged_and_can_be_put_back() {
    let store = FaultyStore::new(1);
    let config = ArchiveConfig { checkpoint_age_seconds: 1000, ..create_eager_config(1000) };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    let path = store.list_objects("segments").await.remove(0).location;
    let original = store.read_object(&path).await;
    let mut corrupt = original.to_vec();
    corrupt[20] ^= 1;
    store.objects.put(&path, corrupt.into()).await.unwrap();
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    sleep_seconds(30).await;
    store.objects.put(&path, original.into()).await.unwrap();
    assert_eq!(cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn pruned_segments_that_are_damaged_are_named_and_fail_a_restore_by_time() {
    let store = FaultyStore::new(1);
    let config =
        ArchiveConfig { merge_segment_count: 0, checkpoint_replay_kib: 1024, ..create_eager_config(1000) };
    let cluster = TestCluster::new(store.clone(), config, 1);
    let (mut host, mut model, key) = (cluster.start_first_host(1).await, Model::new(1), create_key(0));
    for _ in 0..5 {
        host.append_commit(&mut model, &key, 1);
        host.archive_tail().await;
        sleep_seconds(1).await;
    }
    sleep_seconds(30).await;
    let objects = store.list_objects("segments").await;
    let paths = [&objects[1].location, &objects[3].location];
    for is_deleted in [false, true] {
        for path in paths {
            match is_deleted {
                true => store.objects.delete(path).await.unwrap(),
                false => drop(store.objects.put(path, "truncated".into()).await.unwrap()),
            }
        }
        let problems = cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems.concat();
        for path in paths {
            let prefix = path.as_ref().rsplitn(3, '-').last().unwrap();
            assert!(problems.contains(prefix), "{prefix} is not in {problems}");
        }
    }
    let commit = model.entities[&key].history.iter().find(|commit| commit.sequence.0 == 2).unwrap();
    let target = RestoreTarget::TimeMs(commit.commit_time_ms);
    let result = cluster.create_archive().restore_entity_at(ROOT_PARTITION, &key, target).await;
    assert!(result.is_err_and(|error| error.is_damage()));
}
