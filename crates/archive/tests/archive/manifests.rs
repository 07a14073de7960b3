//! Conditional updates (R11) and the start-up check.

use std::time::Duration;

use futures::future::join_all;
use object_store::ObjectStoreExt;
use pindb_archive::{Archive, ArchiveConfig, ArchiveError, UpdateError};
use pindb_protocol::{BootId, LogId, LogManifest, NodeInstance};

use crate::faulty_store::{FaultyStore, PutFault, StoreState};
use crate::host::{TestCluster, sleep_seconds};

async fn increment_counter(archive: &Archive) -> Result<u64, UpdateError<()>> {
    archive.update_manifest("counter", |count: &u64| Ok(count + 1)).await
}

/// Every increment must return a different value, with no value skipped.
pub async fn assert_increments_apply_once(cluster: &TestCluster, writer_count: u64, round_count: u64) {
    cluster.create_archive().create_manifest("counter", 0_u64).await.unwrap();
    let archives: Vec<_> = (0..writer_count).map(|_| cluster.create_archive()).collect();
    let mut values = Vec::new();
    for _ in 0..round_count {
        values.extend(join_all(archives.iter().map(increment_counter)).await.into_iter().map(Result::unwrap));
    }
    values.sort_unstable();
    assert_eq!(values, Vec::from_iter(1..=writer_count * round_count));
}

#[tokio::test(start_paused = true)]
async fn concurrent_updates_apply_once_despite_lost_and_late_puts() {
    let store = FaultyStore::new(1);
    *store.state.lock() = StoreState { max_latency_ms: 300, fault_fraction: 0.15, ..StoreState::default() };
    let cluster = TestCluster::new(store, ArchiveConfig::default(), 1);
    assert_increments_apply_once(&cluster, 6, 60).await;
    sleep_seconds(60).await;
    assert_eq!(cluster.create_archive().read_manifest("counter").await, Ok(Some(360)));
}

#[tokio::test(start_paused = true)]
async fn an_update_resolves_each_unknown_outcome() {
    let store = FaultyStore::new(1);
    let archive = TestCluster::new(store.clone(), ArchiveConfig::default(), 1).create_archive();
    archive.create_manifest("counter", 0).await.unwrap();
    let late_faults = [10, 30, 5000].map(|delay_ms| PutFault::AppliedLate(Duration::from_millis(delay_ms)));
    for (expected, fault) in (1..).zip([PutFault::LostResponse].into_iter().chain(late_faults)) {
        store.state.lock().next_put_faults = [fault, PutFault::Refused].into();
        assert_eq!(increment_counter(&archive).await, Ok(expected));
        sleep_seconds(10).await;
        assert_eq!(archive.read_manifest("counter").await, Ok(Some(expected)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cached_manifest_never_decides_a_rejection_or_an_unchanged_result() {
    let cluster = TestCluster::new(FaultyStore::new(1), ArchiveConfig::default(), 1);
    let (first, second) = (cluster.create_archive(), cluster.create_archive());
    assert_eq!(first.create_manifest("counter", 0).await, Ok(0));
    assert_eq!(second.create_manifest("counter", 7).await, Ok(0));
    increment_counter(&second).await.unwrap();
    assert_eq!(
        first.update_manifest("counter", |&count: &u64| Err(count)).await,
        Err(UpdateError::Rejected(1))
    );
    increment_counter(&second).await.unwrap();
    assert_eq!(first.update_manifest("counter", |&count| Ok::<u64, ()>(count)).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn an_update_does_not_recreate_a_manifest() {
    let store = FaultyStore::new(1);
    let archive = TestCluster::new(store.clone(), ArchiveConfig::default(), 1).create_archive();
    archive.create_manifest("counter", 0).await.unwrap();
    store.objects.delete(&"counter".into()).await.unwrap();
    assert!(matches!(
        increment_counter(&archive).await,
        Err(UpdateError::Archive(ArchiveError::NotFound(_)))
    ));
    assert_eq!(store.get_stored_bytes().await, 0);
}

#[tokio::test(start_paused = true)]
async fn the_start_up_check_names_the_ignored_header() {
    for (state, header) in [
        (StoreState { ignores_if_none_match: true, ..StoreState::default() }, "If-None-Match"),
        (StoreState { ignores_if_match: true, ..StoreState::default() }, "If-Match"),
        (StoreState { ignores_ranges: true, ..StoreState::default() }, "Range"),
    ] {
        let store = FaultyStore::new(1);
        *store.state.lock() = state;
        let result =
            TestCluster::new(store, ArchiveConfig::default(), 1).create_archive().check_object_store().await;
        assert!(
            matches!(&result, Err(ArchiveError::Invalid(message)) if message.contains(header)),
            "{result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_start_up_check_accepts_a_store_that_loses_responses() {
    for seed in 0..200 {
        let store = FaultyStore::new(seed);
        store.state.lock().fault_fraction = 0.3;
        assert_eq!(
            TestCluster::new(store, ArchiveConfig::default(), seed)
                .create_archive()
                .check_object_store()
                .await,
            Ok(())
        );
    }
}

#[tokio::test(start_paused = true)]
async fn duplicates_and_retries_add_little_load_to_a_failing_store() {
    let store = FaultyStore::new(1);
    *store.state.lock() = StoreState { max_latency_ms: 4000, fault_fraction: 1.0, ..StoreState::default() };
    let archive = TestCluster::new(store.clone(), ArchiveConfig::default(), 1).create_archive();
    assert!(join_all((0..1000).map(|_| archive.get_object("object"))).await.iter().all(Result::is_err));
    assert!(store.state.lock().get_count <= 1128);
}

#[tokio::test(start_paused = true)]
async fn an_applied_put_is_confirmed_by_a_read_before_its_slow_response() {
    let store = FaultyStore::new(1);
    let archive = TestCluster::new(store.clone(), ArchiveConfig::default(), 1).create_archive();
    archive.create_manifest("counter", 0).await.unwrap();
    *store.state.lock() = StoreState { slow_prefix: Some("counter"), ..StoreState::default() };
    let (result, ()) = tokio::join!(increment_counter(&archive), async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        store.state.lock().slow_prefix = None;
    });
    let StoreState { put_count, get_count, .. } = *store.state.lock();
    assert_eq!((result.unwrap(), put_count, get_count), (1, 1, 1));
    assert_eq!(increment_counter(&archive).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_log_manifest_differs_from_one_that_was_never_created() {
    let cluster = TestCluster::new(FaultyStore::new(1), ArchiveConfig::default(), 1);
    let (archive, log_id) = (cluster.create_archive(), LogId(1));
    archive.enable_version_records();
    assert_eq!(archive.read_log_manifest(log_id).await, Ok(None));
    let writer = NodeInstance { node_id: "host".into(), boot_id: BootId(1) };
    archive.create_log_manifest(LogManifest::new(log_id, writer, Vec::new(), 750)).await.unwrap();
    sleep_seconds(1).await;
    let path = format!("logs/{log_id}");
    archive.delete_object(&path).await.unwrap();
    assert_eq!(cluster.create_archive().read_log_manifest(log_id).await, Err(ArchiveError::NotFound(path)));
}
