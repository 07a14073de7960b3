//! A failed page read or a full page cache is a transient error of the request, and never a default value.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pindb_protocol::{EntityKey, PartitionSource, RestoreError};

use crate::fixtures::*;

const TIMER_COUNT: usize = 5;

fn get_key(name: &str) -> EntityKey {
    EntityKey::new("Sender", name).unwrap()
}

fn start_senders(config: HostConfig) -> TestHost {
    let class = NativeClass::<()>::new("Sender")
        .with_migration("CREATE TABLE entries (value)")
        .with_method("ignore", |_, _, (_,): (String,)| Ok(()))
        .with_method("startTimer", |_, turn, (byte_count,): (usize,)| {
            let options = SendOptions { delay: Duration::from_secs(86_400), replacement_key: None };
            turn.send_message(get_key("b"), "ignore", &json!(["x".repeat(byte_count)]).to_string(), options)
        });
    TestHost::start_with_config(Arc::new(NativeApplication::default().with_class(class)), config)
}

async fn count_timers(host: &TestHost) -> Result<Value, CallError> {
    let mut description = host.execute_json(Request::new(get_key("a"), Operation::Inspect)).await?;
    Ok(description["messages"]["timer_count"].take())
}

async fn restore_from_source(host: &TestHost) -> Result<(), CallError> {
    let restored = host.source.restore_entity(&get_key("source")).await.unwrap();
    host.runtime.restore_database(&get_key("a"), restored, Default::default()).await.map(drop)
}

/// Runs `count_messages` with a failure of the first page read, of the second, and so on, until it needs no
/// further read. It must fail with `unavailable`, or return the number of timers.
async fn check_outage_at_each_read(count_messages: impl AsyncFn(&TestHost) -> Result<Value, CallError>) {
    for successful_read_count in 0.. {
        let mut host = start_senders(HostConfig::default());
        host.run_sql("Sender", "source", "INSERT INTO entries VALUES (1)").await.unwrap();
        for _ in 0..TIMER_COUNT {
            host.call_method("Sender", "a", "startTimer", json!([2000])).await.unwrap();
        }
        let read_count = Arc::new(AtomicUsize::new(0));
        let hook_read_count = read_count.clone();
        host.source.enable_pages_on_demand();
        host.source.set_prefetch_delay(Duration::from_secs(3600));
        host.source.set_page_read_hook(move || {
            let has_outage = hook_read_count.fetch_add(1, Ordering::Relaxed) == successful_read_count;
            if has_outage { Err(RestoreError::Unavailable("injected".into())) } else { Ok(()) }
        });
        host.fail_over();
        match count_messages(&host).await {
            Ok(count) => assert_eq!(count, TIMER_COUNT, "after {successful_read_count} reads"),
            Err(error) => assert_eq!(error.code, ErrorCode::Unavailable, "{error}"),
        }
        if read_count.load(Ordering::Relaxed) <= successful_read_count {
            return assert!(successful_read_count > 1);
        }
    }
}

#[tokio::test]
async fn an_inspection_in_an_outage_gets_no_sql_error() {
    check_outage_at_each_read(count_timers).await;
}

#[tokio::test]
async fn a_deletion_in_an_outage_counts_its_messages_or_fails() {
    for operation in [Operation::Delete, Operation::DeleteDamaged] {
        check_outage_at_each_read(async |host| {
            let request = Request::new(get_key("a"), operation.clone());
            Ok(host.execute_json(request).await?["discarded_message_count"].take())
        })
        .await;
    }
}

#[tokio::test]
async fn a_restore_in_an_outage_keeps_the_messages_or_fails() {
    check_outage_at_each_read(async |host| {
        restore_from_source(host).await?;
        count_timers(host).await
    })
    .await;
}

#[tokio::test]
async fn a_restore_keeps_the_messages_or_fails_if_the_cache_has_no_space_for_their_copy() {
    let host = start_senders(HostConfig { cache_mib: 8, spill_mib: 8, ..Default::default() });
    host.run_sql("Sender", "source", "INSERT INTO entries VALUES (1)").await.unwrap();
    host.archive_log();
    for _ in 0..20 {
        host.call_method("Sender", "a", "startTimer", json!([500_000])).await.unwrap();
    }
    assert_refused(restore_from_source(&host).await, ErrorCode::Unavailable);
    assert_eq!(count_timers(&host).await.unwrap(), 20);
}
