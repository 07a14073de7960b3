//! Missing and corrupt objects are reported, and never yield wrong data.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use pindb_archive::{ArchiveConfig, ArchiveError, RestoreTarget};
use pindb_protocol::{PartitionSource, ProtocolVersion, RestoreError, RestoredEntity};
use rand::RngExt;

use crate::changes::check_all_changes;
use crate::copies::start_fork;
use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, assert_commit, create_key};

/// Earlier contents of each manifest that lack a claim, a checkpoint, a segment or the end of a log.
type EarlierVersions = BTreeMap<Path, Vec<Bytes>>;

/// An archive in which the current state or the retention window needs every object. It has a closed and an open log.
async fn create_archive() -> (Arc<FaultyStore>, TestCluster, Model, EarlierVersions) {
    create_archive_with_version(ProtocolVersion::CURRENT).await
}

async fn create_archive_with_version(
    version: ProtocolVersion,
) -> (Arc<FaultyStore>, TestCluster, Model, EarlierVersions) {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_config(), 1);
    *cluster.version.lock() = version;
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::with_events(1));
    let mut versions = EarlierVersions::new();
    for index in 0..45 {
        if [5, 20, 30, 44].contains(&index) {
            let mut paths = vec![Path::from(format!("logs/{}", host.log_id))];
            paths.extend((index <= 20).then(|| format!("partitions/{ROOT_PARTITION}").into()));
            for path in paths {
                versions.entry(path.clone()).or_default().push(store.read_object(&path).await);
            }
        }
        if index == 20 {
            host = cluster.fail_over(host).await;
        }
        (0..3).for_each(|offset| host.append_commit(&mut model, &create_key((index + offset) % 5), 10));
        host.archive_tail().await;
        sleep_seconds(6).await;
    }
    (store, cluster, model, versions)
}

fn create_config() -> ArchiveConfig {
    ArchiveConfig { checkpoint_age_seconds: 100, ..create_eager_config(1000) }
}

/// Each of these reads fails, or checks that it has the current state of `model`. Returns the errors.
async fn read_through_every_path(cluster: &TestCluster, model: &Model) -> Vec<String> {
    let (archive, mut results) = (cluster.create_archive(), Vec::new());
    // `archive export`, and the source of an entity's restore or fork.
    for key in model.entities.keys() {
        results.push(archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Latest).await);
    }
    // `archive export-all`.
    match archive.restore_partition(ROOT_PARTITION, &|_, _| true).await {
        Ok(entities) => {
            let entities: Vec<_> = entities.collect().await;
            assert!(entities.len() == model.entities.len() || entities.iter().any(Result::is_err));
            results.extend(entities);
        }
        Err(error) => results.push(Err(error)),
    }
    match restore_on_successor(cluster, model).await {
        Ok(entities) => results.extend(entities),
        Err(error) => results.push(Err(error)),
    }
    let mut errors = Vec::new();
    for result in results {
        match result {
            Ok(restored) => model.assert_current(&restored).await,
            Err(error) => errors.push(error.to_string()),
        }
    }
    errors.extend(check_all_changes(cluster, model).await.err().map(|error| error.to_string()));
    errors
}

/// Reads the partition as a node does that claims it.
async fn restore_on_successor(
    cluster: &TestCluster,
    model: &Model,
) -> Result<Vec<Result<RestoredEntity, ArchiveError>>, ArchiveError> {
    let archive = cluster.create_archive();
    let manifest = archive.read_checked_partition_manifest(ROOT_PARTITION).await?.unwrap();
    let partition = archive.open_partition(&manifest, &[]).await?;
    partition.stop();
    let restores = model.entities.keys().map(|key| partition.restore_entity(key).map_err(ArchiveError::from));
    Ok(futures::future::join_all(restores).await)
}

/// Backs the bucket up. If that finds no problem, it checks that a fork of the backup has the state of `model`.
async fn back_up_and_fork(cluster: &TestCluster, model: &Model) -> Result<Vec<String>, ArchiveError> {
    let copy = TestCluster::new(FaultyStore::new(2), create_config(), 2);
    let target = copy.create_archive();
    cluster.create_archive().copy_objects(&target, "", |_| {}).await?;
    let mut problems = target.reconcile_copy(true, false).await?;
    problems.extend(target.verify_contents(|_, _| {}).await?.problems);
    if problems.is_empty() {
        let entities = start_fork(&copy).await;
        for (key, entity) in &model.entities {
            assert_eq!(entities.get(key), entity.history.last(), "{key}");
        }
    }
    Ok(problems)
}

/// A segment or a layer that is gone is named by the part of its path that the manifests imply.
fn is_named(path: &Path, message: &str) -> bool {
    let directory = path.as_ref().rsplit_once('/').unwrap().0;
    message.contains(if path.as_ref().starts_with("segments") { directory } else { path.as_ref() })
}

#[tokio::test(start_paused = true)]
async fn damage_to_any_object_is_reported() {
    let (store, cluster, mut model, versions) = create_archive().await;
    assert_eq!(cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
    assert_eq!(read_through_every_path(&cluster, &model).await, [""; 0]);
    assert_eq!(back_up_and_fork(&cluster, &model).await.unwrap(), [""; 0]);
    assert!(store.list_objects("layers").await.len() > 1);
    assert_eq!(versions.len(), 3);
    assert_eq!(read_through_every_path(&cluster, &model).await, [""; 0]);
    assert_eq!(back_up_and_fork(&cluster, &model).await.unwrap(), [""; 0]);
    for path in store.list_objects("").await.into_iter().map(|object| object.location) {
        let original = store.read_object(&path).await;
        let mut corrupt = original.to_vec();
        // The first half of a manifest holds nonces, on which no data depends.
        let is_record = path.as_ref().starts_with("epochs");
        let body_bytes = if is_record { 40 } else { 100 };
        let first_offset = if original[0] == b'{' { original.len() - body_bytes } else { 0 };
        corrupt[model.random.random_range(first_offset..original.len())] ^= 1;
        let truncations = [original.len() - 1, original.len() / 2, 0].map(|length| original.slice(..length));
        let earlier_versions = versions.get(&path).cloned().unwrap_or_default();
        let replacements = [corrupt.into()].into_iter().chain(truncations).chain(earlier_versions).map(Some);
        // Versions before 0.4.0 write no records, so an absent one is no damage.
        for (index, replacement) in replacements.chain((!is_record).then_some(None)).enumerate() {
            let is_deleted = replacement.is_none();
            match replacement {
                Some(content) => drop(store.objects.put(&path, content.into()).await.unwrap()),
                None => store.objects.delete(&path).await.unwrap(),
            }
            let mut errors = read_through_every_path(&cluster, &model).await;
            // Without its only partition, the bucket is empty to these reads. The node's checks of the groups find that.
            if !(is_deleted && path.as_ref().starts_with("partitions")) {
                let problems = cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems;
                assert!(!problems.is_empty(), "{path}, damage {index}");
                let backup_problems = back_up_and_fork(&cluster, &model).await;
                errors.extend(
                    [problems, backup_problems.unwrap_or_else(|error| vec![error.to_string()])]
                        .map(|problems| problems.concat()),
                );
            }
            for error in errors.iter().filter(|error| !error.is_empty()) {
                assert!(is_named(&path, error), "{path}, damage {index}: {error}");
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
    let (store, cluster, model, _) = create_archive().await;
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

/// Archives three commits of one entity in three segments, and returns the segments' paths.
async fn archive_three_commits(store: &FaultyStore, cluster: &TestCluster, model: &mut Model) -> Vec<Path> {
    let mut host = cluster.start_first_host(1).await;
    for _ in 0..3 {
        host.append_commit(model, &create_key(0), 1);
        host.archive_tail().await;
        sleep_seconds(1).await;
    }
    store.list_objects("segments").await.into_iter().map(|object| object.location).collect()
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_later_segment_prevents_no_restore_of_an_earlier_commit() {
    let (store, mut model, key) = (FaultyStore::new(1), Model::new(1), create_key(0));
    let cluster = TestCluster::new(store.clone(), ArchiveConfig::default(), 1);
    let path = archive_three_commits(&store, &cluster, &mut model).await.remove(2);
    let commits = Vec::from_iter(model.entities[&key].history.iter().filter(|commit| commit.sequence.0 > 0));
    let restore =
        async |target| cluster.create_archive().restore_entity_at(ROOT_PARTITION, &key, target).await;
    let mut content = store.read_object(&path).await.to_vec();
    content[20] ^= 1;
    store.objects.put(&path, content.into()).await.unwrap();
    assert_commit(&restore(RestoreTarget::TimeMs(commits[0].commit_time_ms)).await.unwrap(), commits[0])
        .await;
    for is_deleted in [false, true] {
        if is_deleted {
            store.objects.delete(&path).await.unwrap();
        }
        for commit in &commits[..2] {
            assert_commit(&restore(RestoreTarget::Sequence(commit.sequence)).await.unwrap(), commit).await;
        }
        for target in [RestoreTarget::Sequence(commits[2].sequence), RestoreTarget::Latest] {
            assert!(restore(target).await.is_err_and(|error| error.to_string().contains(path.as_ref())));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damage_before_a_deletion_prevents_no_restore_of_a_later_commit() {
    let (store, mut model, key) = (FaultyStore::new(1), Model::new(1), create_key(0));
    let cluster = TestCluster::new(store.clone(), ArchiveConfig::default(), 1);
    let mut host = cluster.start_first_host(1).await;
    for page_count in [3, 4, 4, 0, 2, 5, 5] {
        host.append_commit(&mut model, &key, page_count);
        host.archive_tail().await;
        sleep_seconds(1).await;
    }
    let path = store.list_objects("segments").await.remove(1).location;
    let mut content = store.read_object(&path).await.to_vec();
    content[20] ^= 1;
    store.objects.put(&path, content.into()).await.unwrap();
    let restore =
        async |target| cluster.create_archive().restore_entity_at(ROOT_PARTITION, &key, target).await;
    for commit in model.entities[&key].history.iter().filter(|commit| commit.sequence.0 > 1) {
        for target in [RestoreTarget::Sequence(commit.sequence), RestoreTarget::TimeMs(commit.commit_time_ms)]
        {
            let result = restore(target).await;
            match commit.sequence.0 {
                2 | 3 => assert!(result.is_err_and(|error| error.to_string().contains(path.as_ref()))),
                _ => assert_commit(&result.unwrap(), commit).await,
            }
        }
    }
    model.assert_current(&restore(RestoreTarget::Latest).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_missing_object_before_a_deletion_prevents_no_restore_of_a_later_sequence() {
    // The missing object is a segment that the log's manifest names, a pruned segment, or the layer of every checkpoint.
    for (directory, checkpoint_wait_seconds) in [("segments", 0), ("segments", 30), ("layers", 1500)] {
        let (store, mut model, key) = (FaultyStore::new(1), Model::new(1), create_key(0));
        let config = ArchiveConfig {
            merge_segment_count: 0,
            checkpoint_replay_kib: 1024,
            ..create_eager_config(1000)
        };
        let cluster = TestCluster::new(store.clone(), config, 1);
        let (mut host, mut paths) = (cluster.start_first_host(1).await, Vec::new());
        for page_count in [3, 4, 4, 0, 2, 5] {
            if page_count == 0 {
                sleep_seconds(if directory == "layers" { checkpoint_wait_seconds } else { 0 }).await;
                paths.extend(store.list_objects(directory).await.into_iter().map(|object| object.location));
            }
            host.append_commit(&mut model, &key, page_count);
            host.archive_tail().await;
        }
        if directory == "segments" {
            sleep_seconds(checkpoint_wait_seconds).await;
            paths = vec![paths.remove(1)];
        }
        assert!(!paths.is_empty());
        for path in paths {
            store.objects.delete(&path).await.unwrap();
        }
        for commit in model.entities[&key].history.iter().filter(|commit| commit.sequence.0 > 2) {
            let target = RestoreTarget::Sequence(commit.sequence);
            match cluster.create_archive().restore_entity_at(ROOT_PARTITION, &key, target).await {
                Ok(restored) => assert_commit(&restored, commit).await,
                Err(error) => assert!(
                    commit.sequence.0 == 3 && error.is_damage(),
                    "{target:?} without {directory}, after {checkpoint_wait_seconds} s: {error}"
                ),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_that_another_of_its_kind_has_overwritten_is_reported() {
    for version in [ProtocolVersion::V4, ProtocolVersion::V5] {
        let (store, cluster, model, _) = create_archive_with_version(version).await;
        for directory in ["logs", "segments", "layers"] {
            let objects = store.list_objects(directory).await;
            for (object, other) in objects.iter().zip(objects.iter().cycle().skip(1)) {
                let (path, original) = (&object.location, store.read_object(&object.location).await);
                store.objects.put(path, store.read_object(&other.location).await.into()).await.unwrap();
                read_through_every_path(&cluster, &model).await;
                let problems = cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems;
                assert!(is_named(path, &problems.concat()), "{path}: {problems:?}");
                store.objects.put(path, original.into()).await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_misplaced_manifest_is_damage_and_can_be_repaired() {
    for (version, directory) in [(ProtocolVersion::V4, "partitions"), (ProtocolVersion::V5, "cluster")] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), ArchiveConfig::default(), 1);
        *cluster.version.lock() = version;
        let host = cluster.start_first_host(2).await;
        let archive = &host.archive;
        for path in ["cluster/a", "cluster/b"] {
            archive.create_manifest(path, 1).await.unwrap();
        }
        let objects = store.list_objects(directory).await;
        let (path, original) = (&objects[0].location, store.read_object(&objects[0].location).await);
        store.objects.put(path, store.read_object(&objects[1].location).await.into()).await.unwrap();
        let result = archive.read_manifest::<serde_json::Value>(path.as_ref()).await;
        assert!(result.is_err_and(|error| error.to_string().contains("another manifest")), "{path}");
        archive.repair_manifest(path.as_ref(), original).await.unwrap();
        assert_eq!(archive.verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_damaged_manifest_is_replaced() {
    let archive = TestCluster::new(FaultyStore::new(1), ArchiveConfig::default(), 1).create_archive();
    archive.put_object("cluster/a", "damaged").await.unwrap();
    for body in [1, 2] {
        archive.replace_damaged_manifest("cluster/a", &body).await.unwrap();
        assert_eq!(archive.read_manifest("cluster/a").await, Ok(Some(1)));
    }
    assert_eq!(archive.update_manifest("cluster/a", |body: &u32| Ok::<_, ()>(body + 2)).await, Ok(3));
}
