use std::sync::{Arc, Barrier};

use pindb_protocol::AppendRefusal;
use tokio::task::JoinHandle;

use crate::fixtures::*;

const FOREIGN_KEY_TABLES: &str = "CREATE TABLE parent (id INTEGER PRIMARY KEY);
    CREATE TABLE deferred_child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE child (id REFERENCES parent)";

type PendingResults = Vec<JoinHandle<Result<Response, CallError>>>;

/// Queues all `requests` behind a blocked call, runs `prepare_host`, and unblocks the call.
async fn start_backlog(
    group_commit_queue_length: u32,
    requests: &[Request],
    prepare_host: impl FnOnce(&TestHost),
) -> (TestHost, PendingResults) {
    let barrier = Arc::new(Barrier::new(2));
    let entity_barrier = barrier.clone();
    let class = create_counter_class()
        .with_migration(FOREIGN_KEY_TABLES)
        .with_method("block", move |_, _, ()| Ok([(); 2].map(|()| entity_barrier.wait().is_leader())))
        .with_method("notify", |_, turn, ()| {
            turn.call_entity(create_key("b"), "add", "[1]".into()).map(drop)
        });
    let config = HostConfig { group_commit_queue_length, max_turn_cpu_ms: 50, ..Default::default() };
    let host = TestHost::start_with_config(create_application(class), config);
    call_counter(&host, "add", json!([1])).await.unwrap();
    drop(spawn_request(&host, create_call("block", json!([]))));
    tokio::task::yield_now().await;
    barrier.wait();
    let results = requests.iter().map(|request| spawn_request(&host, request.clone())).collect();
    tokio::task::yield_now().await;
    prepare_host(&host);
    barrier.wait();
    (host, results)
}

fn create_additions(indexes: std::ops::Range<u32>) -> Vec<Request> {
    indexes.map(|index| with_key(create_call("add", json!([1])), &index.to_string())).collect()
}

#[tokio::test]
async fn a_backlog_shares_commits_and_waits_for_them() {
    let requests = create_additions(0..50);
    let (mut host, results) = start_backlog(2, &requests, |host| host.log.set_paused(true)).await;
    sleep_briefly().await;
    assert!(!results.iter().any(JoinHandle::is_finished));
    host.log.set_paused(false);
    let responses = futures::future::try_join_all(results).await.unwrap();
    assert!(responses[49].as_ref().unwrap().sequence.0 < 51);
    host.fail_over();
    for (index, (request, response)) in requests.into_iter().zip(responses).enumerate() {
        assert_eq!(response.as_ref().unwrap().body, (index + 2).to_string());
        assert_eq!(host.runtime.execute(request).await, response);
    }
}

#[tokio::test]
async fn a_refused_group_applies_nothing() {
    let (host, results) = start_backlog(2, &create_additions(0..20), |host| {
        host.log.set_refusal(Some(AppendRefusal::NoQuorum))
    })
    .await;
    for result in results {
        assert_refused(result.await.unwrap(), ErrorCode::NoQuorum);
    }
    assert_eq!(get_value(&host, "Counter", "a").await, 1);
}

#[tokio::test]
async fn grouping_changes_no_result() {
    let run_sql = |sql: &str| create_call("ignoreError", json!([sql]));
    let mut cases = vec![
        vec![run_sql("INSERT INTO deferred_child VALUES (1)"), run_sql("INSERT INTO parent VALUES (1)")],
        vec![
            run_sql("PRAGMA defer_foreign_keys = ON"),
            run_sql("INSERT INTO child VALUES (1); INSERT INTO parent VALUES (1)"),
        ],
        vec![run_sql("INSERT OR ROLLBACK INTO parent VALUES (1), (1)")],
        vec![with_key(create_call("add", json!([2])), "0")],
        vec![create_call("add", json!(["text"]))],
        create_additions(0..2),
    ];
    let methods = ["get", "missing", "addAndFail", "addAndPanic", "addAndLoop", "deleteAll", "notify"];
    cases.extend(methods.map(|method| vec![create_call(method, json!([]))]));
    for case in cases {
        let requests = [create_additions(0..3), case.clone(), create_additions(3..6)].concat();
        let run_case = async |group_commit_queue_length| {
            let (host, results) = start_backlog(group_commit_queue_length, &requests, |_| {}).await;
            let results = futures::future::try_join_all(results).await.unwrap();
            let notification_count = u32::from(case[0] == create_call("notify", json!([])));
            wait_until(async || get_value(&host, "Counter", "b").await == notification_count).await;
            results.into_iter().map(|result| result.map(|response| response.body)).collect::<Vec<_>>()
        };
        assert_eq!(run_case(2).await, run_case(0).await, "{case:?}");
    }
}
