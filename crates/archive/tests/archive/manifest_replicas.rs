//! A node repairs a manifest from its replica, and only if that is known to be the latest version.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use pindb_archive::{Archive, UpdateError};
use pindb_protocol::partition_manifest::{Ownership, PartitionChange};
use pindb_protocol::{BatchIndex, Epoch};

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

/// A replicated manifest that has no record, so that only its replicas decide a repair.
const COUNTER_PATH: &str = "cluster/groups/counter";

fn create_node_archive(cluster: &TestCluster) -> Archive {
    let archive = cluster.create_archive();
    archive.enable_version_records();
    archive
}

async fn write_object(store: &FaultyStore, path: &Path, content: Option<Bytes>) {
    match content {
        Some(content) => drop(store.objects.put(path, content.into()).await.unwrap()),
        None => store.objects.delete(path).await.unwrap(),
    }
}

async fn damage_counter(store: &FaultyStore) {
    write_object(store, &COUNTER_PATH.into(), Some("damaged".into())).await;
}

async fn add_to_counter(archive: &Archive, amount: u64) -> Result<u64, UpdateError<()>> {
    archive.update_manifest(COUNTER_PATH, |count: &u64| Ok(count + amount)).await
}

/// The counter has the value 1, and one replica.
async fn create_counter() -> (std::sync::Arc<FaultyStore>, TestCluster, Archive) {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let archive = create_node_archive(&cluster);
    archive.create_manifest(COUNTER_PATH, 1).await.unwrap();
    sleep_seconds(1).await;
    (store, cluster, archive)
}

/// Stops a new node between the put of its replica and that of the manifest.
async fn interrupt_addition(store: &FaultyStore, cluster: &TestCluster, amount: u64) {
    store.state.lock().slow_prefix = Some("replicas/");
    let archive = create_node_archive(cluster);
    tokio::select! {
        result = add_to_counter(&archive, amount) => panic!("the update did not wait for its replica: {result:?}"),
        () = sleep_seconds(1) => store.state.lock().slow_prefix = None,
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_keeps_every_commit_after_damage_to_a_manifest() {
    for (is_log, damage_index) in
        [false, true].into_iter().flat_map(|is_log| (0..4).map(move |index| (is_log, index)))
    {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), create_eager_config(0), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let log_id = host.log_id;
        let path =
            if is_log { format!("logs/{log_id}") } else { format!("partitions/{ROOT_PARTITION}") }.into();
        let earlier_version = store.read_object(&path).await;
        for delay_seconds in [20, 20, 1] {
            (0..8).for_each(|index| host.append_commit(&mut model, &create_key(index), 2));
            host.archive_tail().await;
            sleep_seconds(delay_seconds).await;
        }
        let original = store.read_object(&path).await;
        let replacements = [Some(Bytes::new()), Some(original.slice(..100)), Some(earlier_version), None];
        write_object(&store, &path, replacements[damage_index].clone()).await;
        let is_readable = async |archive: Archive| {
            archive.read_log_manifest(log_id).await.is_ok()
                && archive.read_checked_partition_manifest(ROOT_PARTITION).await.is_ok()
        };
        assert!(!is_readable(cluster.create_archive()).await, "a command must report the damage");
        assert!(is_readable(create_node_archive(&cluster)).await, "{path}, damage_index {damage_index}");
        assert_eq!(store.read_object(&path).await, original);
        cluster.fail_over(host).await.assert_contents(&model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_repaired_manifest_still_fences_the_previous_owner() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (host, previous_owner) = (cluster.start_first_host(1).await, create_node_archive(&cluster));
    // This caches the version before the failover as the base of the next put.
    previous_owner.read_partition_manifest(ROOT_PARTITION).await.unwrap();
    let successor = cluster.fail_over(host).await;
    write_object(&store, &format!("partitions/{ROOT_PARTITION}").into(), Some("damaged".into())).await;
    successor
        .archive
        .raise_epoch_record(&successor.partitions[&ROOT_PARTITION].1.get_manifest())
        .await
        .unwrap();
    let release = PartitionChange::Release { epoch: Epoch(1), last_batch: BatchIndex(0) };
    let result = previous_owner.change_partition_manifest(ROOT_PARTITION, release).await;
    assert!(matches!(result, Err(UpdateError::Rejected(_))), "{result:?}");
    let manifest = cluster.create_archive().read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
    assert!(matches!(manifest.ownership, Ownership::Owned { log_id, .. } if log_id == successor.log_id));
}

#[tokio::test(start_paused = true)]
async fn a_pending_put_that_a_repair_completes_applies_once() {
    let (store, cluster, archive) = create_counter().await;
    store.state.lock().slow_prefix = Some("replicas/");
    let (result, ()) = tokio::join!(add_to_counter(&archive, 10), async {
        sleep_seconds(1).await;
        store.state.lock().slow_prefix = None;
        damage_counter(&store).await;
        assert_eq!(add_to_counter(&create_node_archive(&cluster), 100).await, Ok(111));
    });
    assert_eq!((result, archive.read_manifest(COUNTER_PATH).await), (Ok(11), Ok(Some(111))));
}

#[tokio::test(start_paused = true)]
async fn two_replicas_of_the_latest_version_prevent_a_repair() {
    let (store, cluster, archive) = create_counter().await;
    interrupt_addition(&store, &cluster, 10).await;
    assert_eq!(add_to_counter(&archive, 100).await, Ok(101));
    damage_counter(&store).await;
    assert!(archive.read_manifest::<u64>(COUNTER_PATH).await.unwrap_err().is_damage());
}

#[tokio::test(start_paused = true)]
async fn an_overload_delays_the_deletion_of_earlier_replicas_but_no_repair() {
    let (store, cluster, archive) = create_counter().await;
    let other_node = create_node_archive(&cluster);
    [&archive, &other_node].iter().for_each(|node| node.set_overloaded(true));
    add_to_counter(&other_node, 10).await.unwrap();
    // The cached version is stale, so the first put loses and leaves a second replica of version 2.
    archive.update_manifest(COUNTER_PATH, |count: &u64| Ok::<_, ()>(*count.max(&5))).await.unwrap();
    sleep_seconds(2).await;
    assert_eq!(store.list_objects("replicas").await.len(), 2);
    damage_counter(&store).await;
    assert_eq!(archive.read_manifest(COUNTER_PATH).await, Ok(Some(11)));
    sleep_seconds(11).await;
    assert_eq!(store.list_objects("replicas").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_replica_never_replaces_a_damaged_later_one() {
    let (store, _, archive) = create_counter().await;
    let earlier_path = store.list_objects("replicas").await.remove(0).location;
    let earlier_content = store.read_object(&earlier_path).await;
    add_to_counter(&archive, 1).await.unwrap();
    sleep_seconds(1).await;
    write_object(&store, &store.list_objects("replicas").await[0].location, Some("damaged".into())).await;
    write_object(&store, &earlier_path, Some(earlier_content)).await;
    damage_counter(&store).await;
    assert!(archive.read_manifest::<u64>(COUNTER_PATH).await.unwrap_err().is_damage());
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_behind_the_record_is_not_used() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
    sleep_seconds(1).await;
    let directory = format!("replicas/logs-{}", host.log_id);
    let earlier_path = store.list_objects(&directory).await.remove(0).location;
    let earlier_content = store.read_object(&earlier_path).await;
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    sleep_seconds(1).await;
    host.archive.delete_manifest_replicas().await.unwrap();
    write_object(&store, &earlier_path, Some(earlier_content)).await;
    write_object(&store, &format!("logs/{}", host.log_id).into(), Some("damaged".into())).await;
    let error =
        host.archive.read_manifest::<serde_json::Value>(&format!("logs/{}", host.log_id)).await.unwrap_err();
    assert!(error.is_damage());
}

#[tokio::test(start_paused = true)]
async fn a_put_that_lost_to_a_version_without_a_replica_is_not_a_repair() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (outdated_node, archive) = (cluster.create_archive(), create_node_archive(&cluster));
    outdated_node.create_manifest(COUNTER_PATH, 1).await.unwrap();
    assert_eq!(archive.create_manifest(COUNTER_PATH, 0).await, Ok(1));
    add_to_counter(&outdated_node, 10).await.unwrap();
    damage_counter(&store).await;
    assert!(add_to_counter(&archive, 100).await.is_err());
    assert!(archive.create_manifest(COUNTER_PATH, 0).await.is_err());
    sleep_seconds(1).await;
    assert_eq!(store.list_objects("replicas").await, []);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_not_seen_the_upgrade_keeps_the_replica_current() {
    let (store, cluster, archive) = create_counter().await;
    add_to_counter(&cluster.create_archive(), 10).await.unwrap();
    damage_counter(&store).await;
    assert_eq!(archive.read_manifest(COUNTER_PATH).await, Ok(Some(11)));
}

#[tokio::test(start_paused = true)]
async fn maintenance_gives_a_manifest_from_before_the_upgrade_a_replica_once() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (outdated_node, archive) = (cluster.create_archive(), create_node_archive(&cluster));
    outdated_node.create_manifest(COUNTER_PATH, 1).await.unwrap();
    outdated_node.maintain_manifest(COUNTER_PATH).await.unwrap();
    assert_eq!(store.state.lock().put_count, 1);
    for _ in 0..3 {
        archive.maintain_manifest(COUNTER_PATH).await.unwrap();
        sleep_seconds(1).await;
    }
    assert_eq!(store.state.lock().put_count, 3);
    damage_counter(&store).await;
    archive.maintain_manifest(COUNTER_PATH).await.unwrap();
    assert_eq!(outdated_node.read_manifest(COUNTER_PATH).await, Ok(Some(1)));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_a_later_format_is_not_replaced() {
    let (store, _, archive) = create_counter().await;
    write_object(&store, &COUNTER_PATH.into(), Some(r#"{"format_version":2}"#.into())).await;
    let error = archive.read_manifest::<u64>(COUNTER_PATH).await.unwrap_err();
    assert!(error.to_string().contains("format version 2"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn each_change_costs_one_more_put_and_leaves_one_replica() {
    let (store, cluster, archive) = create_counter().await;
    interrupt_addition(&store, &cluster, 10).await;
    *store.state.lock() = Default::default();
    for _ in 0..40 {
        add_to_counter(&archive, 1).await.unwrap();
    }
    sleep_seconds(10).await;
    assert_eq!(store.list_objects("replicas").await.len(), 1);
    let state = store.state.lock();
    assert_eq!((state.put_count, state.get_count), (80, 0));
}
