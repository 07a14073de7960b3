//! The idempotency keys of a deleted entity whose database or history cannot be read.

use std::sync::Once;
use std::time::Duration;

use pindb_protocol::{AppendRefusal, EntityMetadata, Epoch, LogRecord, PartitionSource, RestoreError};
use pindb_runtime::ImportOptions;
use pindb_runtime::testing::TestHost;

use crate::fixtures::*;

/// Deletes the entity as versions up to 0.4.0 did, which left its keys only in its history.
fn delete_without_keys(host: &mut TestHost) {
    host.log.seal();
    host.archive_log();
    let EntityMetadata { sequence, commit_time_ms, .. } = host.source.get_metadata(&create_key("a")).unwrap();
    host.source.apply_record(&LogRecord {
        key: create_key("a"),
        partition: TEST_PARTITION,
        epoch: Epoch(1),
        metadata: EntityMetadata { sequence: sequence.next(), commit_time_ms, ..Default::default() },
        deltas: Default::default(),
    });
    host.fail_over();
}

#[tokio::test]
async fn keys_that_only_the_history_has_go_to_the_key_store_before_any_job_runs() {
    let mut host = start_host_with_remote_keys().await;
    delete_without_keys(&mut host);
    host.log.set_refusal(Some(AppendRefusal::NoQuorum));
    assert_refused(host.runtime.execute(create_keyed_write(0)).await, ErrorCode::NoQuorum);
    host.log.set_refusal(None);
    assert_oldest_key_is_kept(&host).await;
    host.fail_over();
    host.source.delete_history();
    assert_oldest_key_is_kept(&host).await;
    assert_eq!(host.execute_json(create_keyed_write(500)).await.unwrap(), 1);
}

#[tokio::test]
async fn no_read_error_admits_a_retry_after_a_deletion() {
    for create_error in [RestoreError::Unavailable, RestoreError::Corrupt, RestoreError::Invalid] {
        let (mut host, error) = (start_host(), create_error("injected".into()));
        let request = with_key(create_call("add", json!([1])), "key");
        let deletion = Request::new(create_key("a"), Operation::Delete);
        host.runtime.execute(request.clone()).await.unwrap();
        delete_without_keys(&mut host);
        host.source.set_error(Some(error.clone()));
        let (result, deletion_result) =
            tokio::join!(host.runtime.execute(request.clone()), host.runtime.execute(deletion));
        assert_eq!(deletion_result.is_err(), matches!(error, RestoreError::Unavailable(_)));
        if matches!(error, RestoreError::Unavailable(_)) {
            assert_error(result, ErrorCode::Unavailable, Outcome::NotApplied);
            host.source.set_error(None);
            assert_error(host.runtime.execute(request).await, ErrorCode::ResultErased, Outcome::Unknown);
        } else {
            assert_error(result, ErrorCode::Unavailable, Outcome::Unknown);
        }
    }
}

fn create_keyed_write(index: usize) -> Request {
    with_key(create_call("add", json!([1])), &format!("key-{index}"))
}

/// Returns a host whose entity is active, and has its oldest keys in pages that only the archive has.
async fn start_host_with_remote_keys() -> TestHost {
    let mut host = start_host();
    for index in 0..500 {
        host.runtime.execute(create_keyed_write(index)).await.unwrap();
    }
    host.source.enable_pages_on_demand();
    host.source.set_prefetch_delay(Duration::from_secs(3600));
    host.fail_over();
    host.runtime.execute(create_call("add", json!([1]))).await.unwrap();
    host
}

async fn delete_entity(host: &TestHost) {
    host.runtime.execute(Request::new(create_key("a"), Operation::Delete)).await.unwrap();
}

async fn assert_oldest_key_is_kept(host: &TestHost) {
    let result = host.runtime.execute(create_keyed_write(0)).await;
    assert_error(result, ErrorCode::ResultErased, Outcome::Unknown);
}

#[tokio::test]
#[expect(clippy::disallowed_methods, reason = "a page fault blocks its thread")]
async fn a_slow_scan_keeps_the_keys_of_a_deleted_entity() {
    let mut host = start_host_with_remote_keys().await;
    let delay_next_page_read = |host: &TestHost| {
        let delay = Once::new();
        host.source.set_page_read_hook(move || {
            delay.call_once(|| std::thread::sleep(Duration::from_millis(1100)));
            Ok(())
        });
    };
    delay_next_page_read(&host);
    delete_entity(&host).await;
    assert_oldest_key_is_kept(&host).await;
    host.fail_over();
    delay_next_page_read(&host);
    assert_oldest_key_is_kept(&host).await;
}

#[tokio::test]
async fn a_deletion_whose_key_read_fails_deletes_nothing() {
    for operation in [Operation::Delete, Operation::DeleteDamaged] {
        let host = start_host_with_remote_keys().await;
        host.source.set_page_read_hook(|| Err(RestoreError::Unavailable("injected".into())));
        assert_refused(
            host.runtime.execute(Request::new(create_key("a"), operation)).await,
            ErrorCode::Unavailable,
        );
        host.source.set_page_read_hook(|| Ok(()));
        assert_eq!(host.execute_json(create_keyed_write(0)).await.unwrap(), 1);
        delete_entity(&host).await;
        assert_oldest_key_is_kept(&host).await;
    }
}

#[tokio::test]
async fn only_a_forced_deletion_removes_a_damaged_entity_and_it_admits_no_retry() {
    for is_cached in [false, true] {
        let (mut host, error) =
            (start_host_with_remote_keys().await, RestoreError::Corrupt("injected".into()));
        if is_cached {
            host.source.set_page_read_hook(move || Err(error.clone()));
        } else {
            host.fail_over();
            host.source.set_error(Some(error));
        }
        let result = host.runtime.execute(Request::new(create_key("a"), Operation::Delete)).await;
        assert!(assert_refused(result, ErrorCode::Internal).contains("--force"));
        let result = host.execute_json(Request::new(create_key("a"), Operation::DeleteDamaged)).await;
        assert_eq!(result.unwrap(), json!({ "deleted": true }));
        host.source.set_error(None);
        host.source.set_page_read_hook(|| Ok(()));
        for _ in 0..2 {
            assert_retry_is_refused(&host).await;
            assert_eq!(get_value(&host, "Counter", "a").await, 0);
            host.fail_over();
            host.source.delete_history();
        }
    }
}

/// Deletes an entity whose history is then damaged, and asserts that the retry of its write is refused.
async fn lose_deleted_keys(host: &mut TestHost) {
    host.runtime.execute(create_keyed_write(0)).await.unwrap();
    delete_without_keys(host);
    host.source.set_error(Some(RestoreError::Corrupt("injected".into())));
    assert_retry_is_refused(host).await;
    host.source.set_error(None);
}

async fn assert_retry_is_refused(host: &TestHost) {
    let result = host.runtime.execute(create_keyed_write(0)).await;
    assert_error(result, ErrorCode::Unavailable, Outcome::Unknown);
}

async fn assert_refusal_lasts_for_lifetime(host: &mut TestHost) {
    assert_retry_is_refused(host).await;
    host.fail_over();
    assert_retry_is_refused(host).await;
    host.environment.set_wall_clock_offset_ms(86_402_000);
    host.runtime.execute(create_keyed_write(1)).await.unwrap();
}

#[tokio::test]
async fn an_import_keeps_the_refusal_that_follows_damaged_keys() {
    let (mut host, source_key) = (start_host(), create_key("source"));
    host.call_method("Counter", "source", "add", json!([1])).await.unwrap();
    host.archive_log();
    let restored = host.source.restore_entity(&source_key).await.unwrap();
    lose_deleted_keys(&mut host).await;
    host.runtime.restore_database(&create_key("a"), restored, Default::default()).await.unwrap();
    assert_refusal_lasts_for_lifetime(&mut host).await;
}

#[tokio::test]
async fn an_import_after_a_forced_deletion_admits_no_retry() {
    let mut host = start_host_with_remote_keys().await;
    host.call_method("Counter", "source", "add", json!([1])).await.unwrap();
    host.archive_log();
    let restored = host.source.restore_entity(&create_key("source")).await.unwrap();
    host.source.set_page_read_hook(|| Err(RestoreError::Corrupt("injected".into())));
    host.runtime.execute(Request::new(create_key("a"), Operation::DeleteDamaged)).await.unwrap();
    host.source.set_page_read_hook(|| Ok(()));
    host.runtime.restore_database(&create_key("a"), restored, Default::default()).await.unwrap();
    assert_refusal_lasts_for_lifetime(&mut host).await;
}

#[tokio::test]
async fn a_restore_of_a_state_with_lost_keys_keeps_the_refusal() {
    let (mut host, key) = (start_host(), create_key("a"));
    lose_deleted_keys(&mut host).await;
    host.runtime.execute(create_call("add", json!([1]))).await.unwrap();
    host.archive_log();
    let restored = host.source.restore_entity(&key).await.unwrap();
    let options = ImportOptions { keeps_idempotency_keys: true, ..Default::default() };
    host.runtime.restore_database(&key, restored, options).await.unwrap();
    assert_refusal_lasts_for_lifetime(&mut host).await;
}

#[tokio::test]
async fn damaged_history_does_not_admit_a_retry_after_a_deletion() {
    let mut host = start_host();
    lose_deleted_keys(&mut host).await;
    host.runtime.execute(create_call("add", json!([1]))).await.unwrap();
    assert_retry_is_refused(&host).await;
    host.fail_over();
    assert_retry_is_refused(&host).await;
    delete_entity(&host).await;
    assert_retry_is_refused(&host).await;
    host.runtime.execute(create_call("add", json!([1]))).await.unwrap();
    host.environment.set_wall_clock_offset_ms(86_000_000);
    assert_retry_is_refused(&host).await;
    let timed_key = format!("pindb:{}:a", pindb_executor::Environment::get_wall_time_ms(&*host.environment));
    host.runtime.execute(with_key(create_call("add", json!([1])), &timed_key)).await.unwrap();
    host.environment.set_wall_clock_offset_ms(86_402_000);
    host.runtime.execute(create_keyed_write(1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_the_prefetch_has_overtaken_does_not_undo_a_deletion() {
    let mut host = start_simulated_host(Default::default());
    for index in 0..500 {
        host.runtime.execute(create_keyed_write(index)).await.unwrap();
    }
    host.source.enable_pages_on_demand();
    host.source.set_prefetch_delay(Duration::from_secs(1));
    host.source.set_restore_delay(Duration::from_secs(2));
    host.fail_over();
    host.runtime.execute(create_call("get", json!([]))).await.unwrap();
    delete_entity(&host).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_oldest_key_is_kept(&host).await;
    assert_eq!(get_value(&host, "Counter", "a").await, 0);
}

#[tokio::test]
async fn keyed_reads_do_not_evict_the_keys_of_a_deleted_entity() {
    let mut host = start_host();
    host.runtime.execute(create_keyed_write(0)).await.unwrap();
    delete_entity(&host).await;
    let statements = json!([{ "sql": "SELECT hex(zeroblob(400000))" }]);
    for index in 0..20 {
        let read = pindb_runtime::testing::create_sql_request("Counter", "a", &statements);
        host.runtime.execute(with_key(read, &format!("read-{index}"))).await.unwrap();
    }
    assert_oldest_key_is_kept(&host).await;
    host.runtime.execute(create_call("add", json!([1]))).await.unwrap();
    host.fail_over();
    assert_oldest_key_is_kept(&host).await;
}
