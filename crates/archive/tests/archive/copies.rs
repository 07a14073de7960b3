//! Copies of a bucket that are taken during commits, failovers, splits and all maintenance.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use pindb_archive::Archive;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{EntityKey, EntityMetadata};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::faulty_store::{FaultyStore, PutFault};
use crate::host::{
    Host, ROOT_PARTITION, TestCluster, create_eager_config, enable_eager_demotion, sleep_seconds,
};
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
pub async fn start_fork(cluster: &TestCluster) -> BTreeMap<EntityKey, EntityMetadata> {
    let archive = cluster.create_archive();
    archive.close_copied_logs().await.unwrap();
    let mut host = cluster.start_host().await;
    let mut pending = Vec::new();
    for root in archive.list_root_partitions().await.unwrap() {
        pending.extend(archive.read_partition_manifest(root).await.unwrap());
    }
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

/// The problems for which `pindb cluster fork` refuses another tool's copy.
pub async fn find_problems(copy: &Archive) -> Vec<String> {
    let mut problems = copy.reconcile_copy(false, false).await.unwrap();
    problems.extend(copy.verify_contents(|_, _| {}).await.unwrap().problems);
    problems
}

async fn has_no_problems(copy: &Archive, order: CopyOrder) -> bool {
    copy.reconcile_copy(order == CopyOrder::Backup, false).await.unwrap().is_empty()
        && copy.verify_contents(|_, _| {}).await.unwrap().problems.is_empty()
}

/// Returns whether the copy was usable.
async fn check_copy(seed: u64, order: CopyOrder, has_demotions: bool) -> bool {
    let config = create_eager_config([30, 10_000][seed as usize % 2]);
    let (config, max_pause_ms) =
        if has_demotions { (enable_eager_demotion(config, 0), 6000) } else { (config, 1000) };
    let (store, copy_store) = (FaultyStore::new(seed), FaultyStore::new(seed));
    store.state.lock().max_latency_ms = 150;
    let cluster = TestCluster::new(store.clone(), config.clone(), seed);
    let copy = TestCluster::new(copy_store.clone(), config.clone(), !seed);
    let take_copy = async {
        sleep_seconds((20 + seed % 30) * max_pause_ms / 1000).await;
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
    let (model, states) = tokio::join!(biased; run_workload(&cluster, seed, 100, max_pause_ms), take_copy);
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
fn check_copies(order: CopyOrder, has_demotions: bool) -> f64 {
    let seed_count = std::env::var("PINDB_ARCHIVE_SEEDS").map_or(10, |count| count.parse().unwrap());
    let is_usable = |&seed: &u64| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(check_copy(seed, order, has_demotions))
    };
    let usable_count = (0..seed_count).filter(is_usable).count();
    println!("{order:?}: {usable_count} of {seed_count} copies were usable");
    usable_count as f64 / seed_count as f64
}

#[test]
fn a_backup_holds_every_commit_that_was_archived_at_its_start() {
    assert_eq!(check_copies(CopyOrder::Backup, false), 1.0);
}

#[test]
fn a_copy_in_ascending_order_is_complete_or_has_a_reported_problem() {
    assert!(check_copies(CopyOrder::Ascending, false) > 0.0);
}

#[test]
fn a_copy_with_dormant_layers_is_complete_or_has_a_reported_problem() {
    assert_eq!(check_copies(CopyOrder::Backup, true), 1.0);
    assert!(check_copies(CopyOrder::Ascending, true) > 0.0);
}

#[test]
fn a_copy_in_random_order_is_complete_or_has_a_reported_problem() {
    assert!(check_copies(CopyOrder::Random, false) > 0.0);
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

fn create_empty_archive() -> (std::sync::Arc<FaultyStore>, Archive) {
    let store = FaultyStore::new(2);
    (store.clone(), TestCluster::new(store, create_eager_config(60), 2).create_archive())
}

#[tokio::test(start_paused = true)]
async fn a_superseded_backup_or_fork_changes_nothing() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(60), 1);
    let (host, stalled) = (cluster.start_first_host(1).await, cluster.create_archive());
    stalled.set_write_fence("identity", Some(&1));
    host.archive.create_manifest("identity", 2).await.unwrap();
    host.archive.create_manifest("tokens", 2).await.unwrap();
    let (_, source) = create_empty_archive();
    source.create_manifest("tokens", 1).await.unwrap();
    assert!(source.copy_objects(&stalled, "identity", |_| {}).await.is_err());
    assert!(stalled.close_copied_logs().await.is_err());
    assert!(stalled.delete_object("tokens").await.is_err());
    assert_eq!(host.archive.read_manifest("tokens").await, Ok(Some(2)));
    assert!(!host.archive.read_log_manifest(host.log_id).await.unwrap().unwrap().is_closed());
}

#[tokio::test(start_paused = true)]
async fn a_late_put_of_a_backup_undoes_no_later_change() {
    let ((_, source), (store, target)) = (create_empty_archive(), create_empty_archive());
    source.create_manifest("tokens", 1).await.unwrap();
    store.state.lock().next_put_faults.push_back(PutFault::AppliedLate(Duration::from_secs(60)));
    source.copy_objects(&target, "", |_| {}).await.unwrap();
    target.update_manifest("tokens", |_| Ok::<_, ()>(2)).await.unwrap();
    sleep_seconds(120).await;
    assert_eq!(target.read_manifest("tokens").await, Ok(Some(2)));
}

#[tokio::test(start_paused = true)]
async fn a_manifest_can_be_changed_after_each_pass_of_a_backup() {
    let ((_, source), (_, target)) = (create_empty_archive(), create_empty_archive());
    source.create_manifest("tokens", 1).await.unwrap();
    for _ in 0..2 {
        source.copy_objects(&target, "", |_| {}).await.unwrap();
        assert_eq!(target.update_manifest("tokens", |value: &u32| Ok::<_, ()>(value + 1)).await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_or_fork_fails_if_its_puts_keep_failing() {
    let (store, target) = create_empty_archive();
    store.state.lock().next_put_faults.extend((0..1000).map(|_| PutFault::Refused));
    target.set_write_fence("identity", None::<&u32>);
    assert!(target.create_manifest("identity", 1).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_failed_verification_is_copied_again() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(1000), 1);
    let (mut host, (store, target)) = (cluster.start_first_host(1).await, create_empty_archive());
    host.append_commit(&mut Model::new(1), &create_key(0), 1);
    host.archive_tail().await;
    host.archive.copy_objects(&target, "", |_| {}).await.unwrap();
    store.objects.put(&store.list_objects("segments").await[0].location, "damaged".into()).await.unwrap();
    let problems = target.verify_contents(|_, _| {}).await.unwrap().problems;
    host.archive.replace_damaged_copies(&target, &problems).await.unwrap();
    assert!(!problems.is_empty() && has_no_problems(&target, CopyOrder::Backup).await);
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_partition_manifest_precedes_the_retention_window_is_refused() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), create_eager_config(10), 1);
    let mut host = cluster.start_first_host(1).await;
    host.append_commit(&mut Model::new(1), &create_key(0), 1);
    host.archive_tail().await;
    let path = format!("partitions/{ROOT_PARTITION}").into();
    let early_manifest = store.read_object(&path).await;
    sleep_seconds(100).await;
    drop(host);
    assert_eq!(store.list_objects("segments").await, []);
    store.objects.put(&path, early_manifest.into()).await.unwrap();
    for _ in 0..2 {
        assert!(!has_no_problems(&cluster.create_archive(), CopyOrder::Random).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_ordered_copy_is_intact_if_an_idle_partition_gets_a_checkpoint_during_it() {
    for has_failover in [false, true] {
        let (store, mut model) = (FaultyStore::new(1), Model::new(1));
        let cluster = TestCluster::new(store.clone(), create_eager_config(30), 1);
        let mut host = cluster.start_first_host(2).await;
        let is_in_first_half = |key: &EntityKey| key.partition_hash() < 1 << 63;
        let [idle_key, busy_key] = [true, false]
            .map(|half| (0..).map(create_key).find(|key| is_in_first_half(key) == half).unwrap());
        for key in [&idle_key, &busy_key] {
            host.append_commit(&mut model, key, 1);
            host.archive_tail().await;
            sleep_seconds(100).await;
        }
        assert_eq!(store.list_objects("segments").await, []);
        let copy_store = std::sync::Arc::new(store.objects.fork());
        if has_failover {
            host = cluster.fail_over(host).await;
        }
        host.append_commit(&mut model, &idle_key, 2);
        host.archive_tail().await;
        sleep_seconds(20).await;
        for directory in ["layers", "segments"] {
            for object in store.list_objects(directory).await {
                copy_store
                    .put(&object.location, store.read_object(&object.location).await.into())
                    .await
                    .unwrap();
            }
        }
        let copy = TestCluster::new(copy_store, create_eager_config(30), 2).create_archive();
        for _ in 0..2 {
            assert!(has_no_problems(&copy, CopyOrder::Ascending).await, "has_failover={has_failover}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_no_history_beyond_its_state_if_a_log_is_created_during_it() {
    let (store, mut model) = (FaultyStore::new(1), Model::new(1));
    let cluster = TestCluster::new(store.clone(), create_eager_config(1000), 1);
    let host = cluster.start_first_host(1).await;
    let source_store = FaultyStore::new(3);
    sync_objects(&store, &source_store, CopyOrder::Ascending, 0).await;
    let mut host = cluster.fail_over(host).await;
    let mut states = vec![store.objects.fork()];
    host.append_commit(&mut model, &create_key(0), 1);
    host.archive_tail().await;
    sleep_seconds(60).await;
    states.insert(0, store.objects.fork());
    // The source advances by one state after the copy of the first log, and by another after that of the partition.
    let states = std::cell::RefCell::new(states);
    let advance_source = |_| {
        let Some(state) = states.borrow_mut().pop() else { return };
        let replace_objects = async {
            for object in state.list(None).try_collect::<Vec<_>>().await? {
                let content = state.get(&object.location).await?.bytes().await?;
                source_store.objects.put(&object.location, content.into()).await?;
            }
            object_store::Result::<()>::Ok(())
        };
        replace_objects.now_or_never().unwrap().unwrap();
    };
    let source = TestCluster::new(source_store.clone(), create_eager_config(1000), 3).create_archive();
    let (_, target) = create_empty_archive();
    source.copy_objects(&target, "", advance_source).await.unwrap();
    assert!(has_no_problems(&target, CopyOrder::Backup).await);
    assert_eq!(target.list_entities(ROOT_PARTITION).await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_rerun_of_a_copy_deletes_nothing_beside_foreign_objects() {
    let create_archive =
        || TestCluster::new(FaultyStore::new(0), create_eager_config(30), 0).create_archive();
    for foreign_path in [
        "monday/identity",
        "monday/tokens",
        "recovery/identity",
        "notes.txt",
        "logs/access.log",
        "partitions/a",
    ] {
        let (source, target) = (create_archive(), create_archive());
        for path in ["identity", "tokens", foreign_path] {
            target.put_object(path, "content").await.unwrap();
        }

        let path = source.delete_obsolete_copies(&target, "identity").await.unwrap();

        assert_eq!(path.as_deref(), Some(foreign_path));
        assert_eq!(target.list_paths("").await.unwrap().len(), 3);
        target.delete_object(foreign_path).await.unwrap();
        assert_eq!(source.delete_obsolete_copies(&target, "identity").await.unwrap(), None);
        assert_eq!(target.list_paths("").await.unwrap(), ["identity"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gap_in_a_synced_copy_is_refused_unless_its_segment_has_expired() {
    for retention_seconds in [30, 10_000] {
        let (store, copy_store, mut model) = (FaultyStore::new(1), FaultyStore::new(2), Model::new(1));
        let cluster = TestCluster::new(store.clone(), create_eager_config(retention_seconds), 1);
        // The other partition stays idle, so it replays the log from its start.
        let mut host = cluster.start_first_host(2).await;
        let mut segments = Vec::new();
        for index in 0..3 {
            sleep_seconds(100).await;
            host.append_commit(&mut model, &create_key(0), 1 + index);
            host.archive_tail().await;
            segments.extend(store.list_objects("segments").await.pop());
            if index == 0 {
                sync_objects(&store, &copy_store, CopyOrder::Ascending, 0).await;
            }
        }
        sync_objects(&store, &copy_store, CopyOrder::Ascending, 0).await;
        copy_store.objects.delete(&segments[1].location).await.unwrap();
        assert_eq!(copy_store.list_objects("segments").await.len(), 2);

        let copy = TestCluster::new(copy_store, create_eager_config(retention_seconds), 2);
        let problems = find_problems(&copy.create_archive()).await.concat();
        let is_retained = store.objects.head(&segments[1].location).await.is_ok();
        assert_eq!(is_retained, retention_seconds > 30);
        if is_retained {
            assert!(problems.contains("the retained segments lack sequence 2"), "{problems}");
        } else {
            assert_eq!(problems, "");
            assert_eq!(start_fork(&copy).await[&create_key(0)].sequence.0, 3);
        }
    }
}

/// Archives one commit of `key` in a segment of its own, and returns the segment's path.
async fn archive_commit(store: &FaultyStore, host: &mut Host, model: &mut Model, key: &EntityKey) -> Path {
    host.append_commit(model, key, 2);
    host.archive_tail().await;
    store.list_objects("segments").await.pop().unwrap().location
}

#[tokio::test(start_paused = true)]
async fn a_synced_copy_that_lacks_a_needed_segment_directly_after_expired_ones_is_refused() {
    for has_current_partitions in [false, true] {
        let (store, copy_store, mut model) = (FaultyStore::new(1), FaultyStore::new(2), Model::new(1));
        let cluster = TestCluster::new(store.clone(), create_eager_config(60), 1);
        // The other partition stays idle, so it replays the log from its start.
        let mut host = cluster.start_first_host(2).await;
        let partition = *host.partitions.keys().next().unwrap();
        let keys = Vec::from_iter((0..).map(create_key).filter(|key| partition.contains(key)).take(2));
        archive_commit(&store, &mut host, &mut model, &keys[0]).await;
        for _ in 0..2 {
            sync_objects(&store, &copy_store, CopyOrder::Ascending, 0).await;
            sleep_seconds(300).await;
        }
        let missed_path = archive_commit(&store, &mut host, &mut model, &keys[0]).await;
        sleep_seconds(20).await;
        archive_commit(&store, &mut host, &mut model, &keys[1]).await;
        // With current partitions, the copy lacks a restorable commit. Otherwise it lacks an entity's latest one.
        for object in store.list_objects("").await {
            let is_log_object =
                ["logs/", "segments/"].iter().any(|prefix| object.location.as_ref().starts_with(prefix));
            if object.location != missed_path && (has_current_partitions || is_log_object) {
                let content = store.objects.get(&object.location).await.unwrap().bytes().await.unwrap();
                copy_store.objects.put(&object.location, content.into()).await.unwrap();
            }
        }

        let copy = TestCluster::new(copy_store, create_eager_config(60), 2);
        // `--no-verify` and `--accept-damaged-history` accept every copy that the reconciliation accepts.
        let is_reconciled = copy.create_archive().reconcile_copy(false, false).await.unwrap().is_empty();
        assert_eq!(is_reconciled, has_current_partitions);
        let problems = find_problems(&copy.create_archive()).await.concat();
        let expected = match has_current_partitions {
            true => "the retained segments lack sequence 2",
            false => "the copy lacks the segment with batch 2",
        };
        assert!(problems.contains(expected), "{problems}");
        if is_reconciled {
            assert_eq!(start_fork(&copy).await[&keys[0]].sequence.0, 2);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_copies_the_deployments_after_every_partition_manifest() {
    let cluster = TestCluster::new(FaultyStore::new(1), create_eager_config(1000), 1);
    let (host, (_, target)) = (cluster.start_first_host(4).await, create_empty_archive());
    host.archive.put_object("application/deployments", "1").await.unwrap();
    let sizes = std::cell::RefCell::new(Vec::new());
    host.archive.copy_objects(&target, "", |size| sizes.borrow_mut().push(size)).await.unwrap();
    assert_eq!(sizes.borrow().last(), Some(&1));
}
