//! A manifest that is missing or rolled back is an error, and never an earlier state.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::ObjectStoreExt;
use pindb_archive::RestoreTarget;
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{BootId, Generation, LogChange, LogId, LogManifest, NodeInstance};
use tokio::time::timeout;

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

#[tokio::test(start_paused = true)]
async fn a_manifest_from_before_a_checkpoint_failover_or_split_is_reported() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let mut versions: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for step in 0..5 {
        for &partition in host.partitions.keys() {
            let content = store.read_object(&format!("partitions/{partition}").into()).await;
            versions.entry(partition).or_default().push(content);
        }
        if step == 2 {
            host = cluster.fail_over(host).await;
        } else if step == 3 {
            for child in host.release_partition(&mut model, ROOT_PARTITION, true).await {
                host.claim_partition(child.partition, child.epoch, None).await;
            }
        }
        (0..16).for_each(|index| host.append_commit(&mut model, &create_key(index), 2));
        host.archive_tail().await;
        sleep_seconds(30).await;
    }
    drop(host);
    assert_eq!(versions.len(), 3);
    for (partition, contents) in versions {
        let path = format!("partitions/{partition}").into();
        let original = store.read_object(&path).await;
        for replacement in contents.into_iter().map(Some).chain([None]) {
            match replacement {
                Some(content) => drop(store.objects.put(&path, content.into()).await.unwrap()),
                None => store.objects.delete(&path).await.unwrap(),
            }
            let archive = cluster.create_archive();
            let key = model.entities.keys().find(|key| partition.contains(key)).unwrap();
            for error in [
                archive.list_entities(ROOT_PARTITION).await.err(),
                archive.restore_entity_at(ROOT_PARTITION, key, RestoreTarget::Latest).await.err(),
                archive.create_partition_manifest(PartitionManifest::new(partition)).await.err(),
            ] {
                assert!(error.unwrap().to_string().contains(path.as_ref()), "{path}");
            }
        }
        store.objects.put(&path, original.into()).await.unwrap();
    }
    assert_eq!(cluster.create_archive().verify_contents(|_, _| {}).await.unwrap().problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_log_manifest_that_was_rolled_back_is_neither_extended_nor_closed() {
    // After a second the writer still has the last version cached, and after ten seconds it reads the manifest first.
    for delay_seconds in [1, 10] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), Default::default(), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let path = format!("logs/{}", host.log_id).into();
        let earlier_version = store.read_object(&path).await;
        host.append_commit(&mut model, &create_key(0), 1);
        host.archive_tail().await;
        sleep_seconds(delay_seconds).await;
        store.objects.put(&path, earlier_version.into()).await.unwrap();
        host.append_commit(&mut model, &create_key(0), 1);
        let segment = host.archive.upload_segment(host.log_id, &host.tail).await.unwrap();
        let addition = LogChange::AddSegments(vec![segment]);
        let closure = LogChange::Close {
            generation: Generation(1),
            segments: Vec::new(),
            end_index: Default::default(),
        };
        for (archive, change) in [(&host.archive, addition.clone()), (&cluster.create_archive(), closure)] {
            let change = timeout(Duration::from_secs(60), archive.change_log_manifest(host.log_id, change));
            let error = change.await.unwrap().unwrap_err();
            assert!(error.to_string().contains(&format!("{path}: the manifest is")), "{error}");
        }
        let copy = store.read_object(&store.list_objects("manifest-copies").await[0].location).await;
        store.objects.put(&path, copy.into()).await.unwrap();
        host.archive.change_log_manifest(host.log_id, addition).await.unwrap();
        host.tail.clear();
        cluster.fail_over(host).await.assert_contents(&model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn relaxed_records_accept_an_earlier_manifest_only_until_its_log_is_pruned() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let partition_path = format!("partitions/{ROOT_PARTITION}").into();
    let log_path = format!("logs/{}", host.log_id).into();
    let earlier_manifest = store.read_object(&partition_path).await;
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    let unpruned_log = store.read_object(&log_path).await;
    sleep_seconds(30).await;
    let log = host.archive.read_log_manifest(host.log_id).await.unwrap().unwrap();
    assert_eq!(log.get_pruned_index(), log.archived_index);
    drop(host);
    store.objects.put(&partition_path, earlier_manifest.into()).await.unwrap();
    let read_manifest = async || {
        let archive = cluster.create_archive();
        archive.relax_records();
        archive.read_checked_partition_manifest(ROOT_PARTITION).await
    };
    let error = read_manifest().await.unwrap_err();
    assert!(error.to_string().contains("the manifest is an earlier version"), "{error}");
    store.objects.put(&log_path, unpruned_log.into()).await.unwrap();
    assert_eq!(read_manifest().await.unwrap().unwrap().checkpoint_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_log_manifest_from_before_a_checkpoint_or_release_is_accepted_only_in_a_complete_copy() {
    for is_released in [false, true] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let log_path = format!("logs/{}", host.log_id).into();
        let earlier_log = store.read_object(&log_path).await;
        (0..3).for_each(|_| host.append_commit(&mut model, &create_key(0), 1));
        host.archive_tail().await;
        if is_released {
            host.release_partition(&mut model, ROOT_PARTITION, false).await;
        } else {
            sleep_seconds(30).await;
        }
        drop(host);
        store.objects.put(&log_path, earlier_log.into()).await.unwrap();
        let verify_bucket = async |is_copy: bool| {
            let archive = cluster.create_archive();
            if is_copy {
                archive.relax_records();
            }
            archive.verify_contents(|_, _| {}).await.unwrap()
        };
        let report = verify_bucket(true).await;
        assert_eq!((report.problems, report.entity_count), (Vec::new(), 1));
        assert_ne!(verify_bucket(false).await.problems, [""; 0]);

        let segment_path = store.list_objects("segments").await.remove(0).location;
        let mut content = store.read_object(&segment_path).await.to_vec();
        let middle_index = content.len() / 2;
        content[middle_index] ^= 0xff;
        store.objects.put(&segment_path, content.into()).await.unwrap();
        assert_ne!(verify_bucket(true).await.problems, [""; 0]);
        store.objects.delete(&segment_path).await.unwrap();
        assert_ne!(verify_bucket(true).await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_of_a_log_manifest_makes_one_request_and_detects_rollbacks() {
    for has_seen_later_version in [true, false] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), Default::default(), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let (archive, path) = (cluster.create_archive(), format!("logs/{}", host.log_id).into());
        let earlier_version = store.read_object(&path).await;
        for expected_get_count in [2, 1, 1] {
            store.state.lock().get_count = 0;
            archive.poll_log_manifest(host.log_id).await.unwrap();
            assert_eq!(store.state.lock().get_count, expected_get_count);
        }
        host.append_commit(&mut model, &create_key(0), 1);
        host.archive_tail().await;
        sleep_seconds(1).await;
        if has_seen_later_version {
            archive.poll_log_manifest(host.log_id).await.unwrap();
        } else {
            sleep_seconds(4).await;
        }
        store.objects.put(&path, earlier_version.into()).await.unwrap();
        let error = archive.poll_log_manifest(host.log_id).await.unwrap_err();
        assert!(error.to_string().contains(&format!("{path}: the manifest is")), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rollback_that_a_poll_has_missed_is_detected_before_the_log_is_closed() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let (archive, path) = (cluster.create_archive(), format!("logs/{}", host.log_id).into());
    let earlier_version = store.read_object(&path).await;
    archive.poll_log_manifest(host.log_id).await.unwrap();
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    sleep_seconds(1).await;
    store.objects.put(&path, earlier_version.into()).await.unwrap();
    archive.poll_log_manifest(host.log_id).await.unwrap();
    let closure =
        LogChange::Close { generation: Generation(1), segments: Vec::new(), end_index: Default::default() };
    let error = archive.change_log_manifest(host.log_id, closure).await.unwrap_err();
    assert!(error.to_string().contains(&format!("{path}: the manifest is")), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_node_polls_less_often_but_closes_no_log_that_was_rolled_back() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let (archive, path) = (cluster.create_archive(), format!("logs/{}", host.log_id).into());
    let earlier_version = store.read_object(&path).await;
    archive.set_overloaded(true);
    archive.poll_log_manifest(host.log_id).await.unwrap();
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    sleep_seconds(1).await;
    store.objects.put(&path, earlier_version.into()).await.unwrap();
    store.state.lock().get_count = 0;
    let start_time = tokio::time::Instant::now();
    for _ in 0..4 {
        archive.poll_log_manifest(host.log_id).await.unwrap();
    }
    assert!(start_time.elapsed().as_secs() >= 9, "{:?}", start_time.elapsed());
    assert_eq!(store.state.lock().get_count, 4);
    let closure =
        LogChange::Close { generation: Generation(1), segments: Vec::new(), end_index: Default::default() };
    let error = archive.change_log_manifest(host.log_id, closure).await.unwrap_err();
    assert!(error.to_string().contains(&format!("{path}: the manifest is")), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_idle_log_from_before_the_upgrade_gets_a_progress_record() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (archive, log_id) = (cluster.create_archive(), LogId(1));
    let writer = NodeInstance { node_id: "host".into(), boot_id: BootId(1) };
    archive.create_log_manifest(LogManifest::new(log_id, writer, Vec::new(), 750)).await.unwrap();
    sleep_seconds(60).await;
    archive.enable_version_records();
    sleep_seconds(1).await;
    store.objects.delete(&format!("logs/{log_id}").into()).await.unwrap();
    assert!(cluster.create_archive().read_log_manifest(log_id).await.unwrap_err().is_damage());
}

#[tokio::test(start_paused = true)]
async fn an_epoch_is_not_served_twice_after_the_rollback_of_its_claim() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let epoch = host.release_partition(&mut model, ROOT_PARTITION, false).await[0].epoch;
    let path = format!("partitions/{ROOT_PARTITION}").into();
    let released_version = store.read_object(&path).await;
    for is_first_claim in [true, false] {
        store.objects.put(&path, released_version.clone().into()).await.unwrap();
        let mut successor = cluster.start_host().await;
        successor.claim_partition(ROOT_PARTITION, epoch, None).await;
        let archive = &successor.archive;
        let manifest = archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
        assert_eq!(archive.raise_epoch_record(&manifest).await.is_ok(), is_first_claim);
        assert_eq!(archive.read_checked_partition_manifest(ROOT_PARTITION).await.is_ok(), is_first_claim);
    }
}

/// The limit of every record, which docs/guarantees.md lists as an assumption about the object store.
#[tokio::test(start_paused = true)]
async fn a_rollback_is_detected_only_once_the_record_has_been_raised() {
    for (directory, record_directory) in [("partitions", "epochs"), ("logs", "epochs/logs")] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let manifest = host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
        host.archive.raise_epoch_record(&manifest).await.unwrap();
        sleep_seconds(1).await;
        let is_log = directory == "logs";
        let name = if is_log { host.log_id.to_string() } else { ROOT_PARTITION.to_string() };
        let [path, record_path] =
            [directory, record_directory].map(|prefix| format!("{prefix}/{name}").into());
        let (earlier_version, earlier_record) =
            (store.read_object(&path).await, store.read_object(&record_path).await);
        // The log's manifest gets a segment. The partition's gets a checkpoint, after which the log is pruned.
        host.append_commit(&mut model, &create_key(0), 1);
        host.archive_tail().await;
        sleep_seconds(if is_log { 1 } else { 30 }).await;
        drop(host);

        store.objects.put(&path, earlier_version.into()).await.unwrap();
        let error = cluster.create_archive().list_entities(ROOT_PARTITION).await.unwrap_err();
        assert!(error.to_string().contains("the manifest is an earlier version"), "{error}");
        // A restore of both objects is a state that the bucket really had.
        store.objects.put(&record_path, earlier_record.into()).await.unwrap();
        assert_eq!(cluster.create_archive().list_entities(ROOT_PARTITION).await.unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_is_pruned_only_once_the_epoch_record_has_the_checkpoint() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    let path = format!("partitions/{ROOT_PARTITION}").into();
    let earlier_version = store.read_object(&path).await;
    store.state.lock().refused_put_prefix = Some("epochs/0");
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    sleep_seconds(60).await;
    let manifest = host.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
    assert_eq!(manifest.checkpoint.layers.len(), 1);
    let (log_id, current_version) = (host.log_id, store.read_object(&path).await);
    drop(host);

    store.objects.put(&path, earlier_version.into()).await.unwrap();
    assert_eq!(cluster.create_archive().list_entities(ROOT_PARTITION).await.unwrap().len(), 1);
    store.objects.put(&path, current_version.into()).await.unwrap();
    assert_eq!(cluster.create_archive().read_log_manifest(log_id).await.unwrap().unwrap().segments.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_segment_counts_for_its_writer_only_once_the_progress_record_has_it() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    sleep_seconds(1).await;
    store.state.lock().refused_put_prefix = Some("epochs/logs/");
    host.append_commit(&mut model, &create_key(0), 1);
    let mut archiving = std::pin::pin!(host.archive_tail());
    timeout(Duration::from_secs(30), &mut archiving).await.unwrap_err();
    store.state.lock().refused_put_prefix = None;
    archiving.await;
}
