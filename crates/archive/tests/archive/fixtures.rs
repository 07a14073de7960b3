//! Buckets that released versions wrote, which every later version must read.
//!
//! A fixture is never changed. After a format change, add one with
//! `PINDB_NEW_FIXTURE=format-2 cargo test -p pindb-archive -- --ignored write_fixture`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use pindb_archive::RestoreTarget;
use pindb_protocol::format_1::Format1Metadata;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{EntityKey, EntityMetadata, PartitionSource};

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, enable_eager_demotion, sleep_seconds};
use crate::model::{Model, ModelEntity, assert_commit, create_key, read_image};

/// The metadata of every commit, by entity name.
type Histories = BTreeMap<String, Vec<EntityMetadata>>;

fn read_histories(fixture: &Path) -> Histories {
    let json = std::fs::read(fixture.join("commits.json")).unwrap();
    if !fixture.file_name().unwrap().to_str().unwrap().starts_with("format-1") {
        return serde_json::from_slice(&json).unwrap();
    }
    let histories: BTreeMap<String, Vec<Format1Metadata>> = serde_json::from_slice(&json).unwrap();
    histories
        .into_iter()
        .map(|(name, history)| (name, history.into_iter().map(Into::into).collect()))
        .collect()
}

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// A file's name is its object's path with `+` for `/`.
async fn load_bucket(directory: &Path) -> Arc<FaultyStore> {
    let store = FaultyStore::new(1);
    for file in directory.read_dir().unwrap().map(Result::unwrap) {
        let path = file.file_name().into_string().unwrap().replace('+', "/");
        store
            .objects
            .put(&path.into(), Bytes::from(std::fs::read(file.path()).unwrap()).into())
            .await
            .unwrap();
    }
    store
}

#[tokio::test(start_paused = true)]
async fn every_commit_of_every_fixture_is_restored() {
    let fixtures: Vec<_> =
        get_fixtures_directory().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!fixtures.is_empty());
    for fixture in fixtures {
        let histories = read_histories(&fixture);
        let archive = TestCluster::new(load_bucket(&fixture.join("bucket")).await, Default::default(), 1)
            .create_archive();
        assert_eq!(archive.verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
        let mut manifests = archive.list_partition_manifests().await.unwrap();
        manifests.retain(|manifest| !matches!(manifest.ownership, Ownership::Split { .. }));
        for (name, history) in histories {
            let key = EntityKey::new("Flight", &name).unwrap();
            let manifest = manifests.iter().find(|manifest| manifest.partition.contains(&key)).unwrap();
            let source = archive.open_partition(manifest, &[]).await.unwrap();
            assert_commit(&source.restore_entity(&key).await.unwrap(), history.last().unwrap()).await;
            for commit in history {
                let target = RestoreTarget::Sequence(commit.sequence);
                assert_commit(
                    &archive.restore_entity_at(ROOT_PARTITION, &key, target).await.unwrap(),
                    &commit,
                )
                .await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_entities_of_every_fixture_become_dormant_after_their_purge() {
    for fixture in get_fixtures_directory().read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let config = enable_eager_demotion(create_eager_config(1000), 0);
        let cluster = TestCluster::new(load_bucket(&fixture.join("bucket")).await, config, 2);
        cluster.create_archive().close_copied_logs().await.unwrap();
        let (mut host, mut model) = (cluster.start_host().await, Model { is_purged: true, ..Model::new(2) });
        for manifest in host.archive.list_partition_manifests().await.unwrap() {
            if let Ownership::Owned { log_id, .. } = manifest.ownership {
                let log = host.archive.read_log_manifest(log_id).await.unwrap().unwrap();
                host.claim_partition(manifest.partition, manifest.epoch, log.end_index).await;
            }
        }
        for (name, history) in read_histories(&fixture) {
            let key = EntityKey::new("Flight", &name).unwrap();
            let pages = read_image(&host.restore_entity(&key).await.unwrap()).await.as_chunks().0.to_vec();
            let page_count = pages.len();
            model.entities.insert(key.clone(), ModelEntity { pages, history });
            if page_count > 0 {
                host.append_commit(&mut model, &key, page_count);
            }
        }
        host.archive_tail().await;
        sleep_seconds(100).await;
        assert!(host.partitions.values().all(|(_, source)| source.count_entities() == 0), "{fixture:?}");
        host.assert_contents(&model).await;
        assert_eq!(host.archive.verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_version_record_and_an_upgrade_time_of_version_0_4_0_are_read() {
    let store = load_bucket(&get_fixtures_directory().join("format-1-with-epoch-records/bucket")).await;
    let archive = TestCluster::new(store, Default::default(), 1).create_archive();
    for (path, checksum, body) in [
        ("versions/tokens", 2917221635_u32, r#"{"version":2}"#),
        ("upgrade-time", 1343848608, r#"{"time_ms":4000000000000}"#),
        ("identity", 3123006070, r#"{"protocol_version":3}"#),
    ] {
        let content =
            format!(r#"{{"format_version":1,"version":1,"nonces":[1],"checksum":{checksum},"body":{body}}}"#);
        archive.put_object(path, content).await.unwrap();
    }
    let error = archive.read_checked_manifest::<()>("tokens").await.unwrap_err();
    assert!(error.to_string().contains("the manifest does not exist"), "{error}");
    let key = create_key(1);
    let restore_at =
        |time_ms| archive.restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::TimeMs(time_ms));
    let error = restore_at(3_999_999_999_999).await.err().unwrap();
    assert!(error.to_string().contains("0.2.0"), "{error}");
    restore_at(4_000_000_000_000).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_epoch_records_of_version_0_4_0_are_read() {
    let store = load_bucket(&get_fixtures_directory().join("format-1-with-replicas/bucket")).await;
    let archive = TestCluster::new(store.clone(), Default::default(), 1).create_archive();
    let mut manifest = archive.list_partition_manifests().await.unwrap().pop().unwrap();
    archive.raise_epoch_record(&manifest).await.unwrap();
    manifest.log_ranges.last_mut().unwrap().log_id.0 ^= 1;
    assert!(archive.raise_epoch_record(&manifest).await.unwrap_err().is_damage());
}

#[tokio::test(start_paused = true)]
async fn the_pruned_records_of_version_0_5_0_are_read() {
    let store = load_bucket(&get_fixtures_directory().join("format-2-with-pruned-records/bucket")).await;
    let archive = TestCluster::new(store, Default::default(), 1).create_archive();
    let mut leaf = archive.list_partition_manifests().await.unwrap().remove(0);
    assert!(!matches!(leaf.ownership, Ownership::Split { .. }));
    leaf.checkpoint = Default::default();
    let log = archive.read_log_manifest(leaf.log_ranges[0].log_id).await.unwrap().unwrap();
    assert_eq!(log.classify_pruned_replay(&leaf), pindb_protocol::PrunedReplay::Outdated);
}

/// The bucket has fragments, deletions, merged and pruned segments, compactions, each kind of dormant layer, a closed log and a split.
#[tokio::test(start_paused = true)]
#[ignore = "writes a new fixture"]
async fn write_fixture() {
    let directory = get_fixtures_directory().join(std::env::var("PINDB_NEW_FIXTURE").unwrap());
    std::fs::create_dir(&directory).unwrap();
    std::fs::create_dir(directory.join("bucket")).unwrap();
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), enable_eager_demotion(create_eager_config(1000), 0), 1);
    let (mut host, mut model) =
        (cluster.start_first_host(1).await, Model { is_purged: true, ..Model::new(1) });
    for index in 5..13 {
        host.append_commit(&mut model, &create_key(index), index % 3);
        host.append_commit(&mut model, &create_key(index).to_key_store(), 1);
    }
    for step in 0..36 {
        let key = create_key(step % 5);
        host.start_commit(&mut model, &key, if step % 5 == 0 { 70 } else { step % 4 });
        host.append_fragment(&mut model, &key, 150);
        host.archive_tail().await;
        if step == 10 {
            host = cluster.fail_over(host).await;
        } else if !host.incomplete_commits.is_empty() {
            host.append_fragment(&mut model, &key, usize::MAX);
        }
        if step == 30 {
            for child in host.release_partition(&mut model, ROOT_PARTITION, true).await {
                assert!(child.compaction_count > 0);
                host.claim_partition(child.partition, child.epoch, None).await;
            }
        }
        host.archive_tail().await;
        sleep_seconds(3).await;
    }
    drop(host);
    model.entities.retain(|key, _| !key.is_key_store());
    for object in store.list_objects("").await {
        let file = directory.join("bucket").join(object.location.as_ref().replace('/', "+"));
        std::fs::write(file, store.read_object(&object.location).await).unwrap();
    }
    let histories: Histories =
        model.entities.into_iter().map(|(key, entity)| (key.name().into(), entity.history)).collect();
    std::fs::write(directory.join("commits.json"), serde_json::to_vec_pretty(&histories).unwrap()).unwrap();
}
