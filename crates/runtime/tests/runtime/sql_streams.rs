use std::sync::Arc;

use pindb_protocol::PartitionHost;

use crate::fixtures::*;

fn create_step(sql: &str, condition: Option<StepCondition>) -> SqlStep {
    let statement = SqlStatement { sql: sql.into(), ..Default::default() };
    SqlStep { condition, command: SqlCommand::Execute { statement, returns_rows: true } }
}

async fn run_steps(
    host: &TestHost,
    is_in_transaction: bool,
    steps: Vec<SqlStep>,
) -> Result<SqlStreamResponse, CallError> {
    let request = SqlStreamRequest { stream_id: 7, is_in_transaction, read_only: false, steps };
    SqlStreamResponse::decode(
        &host.runtime.execute(Request::new(create_key("a"), Operation::SqlStream(Arc::new(request)))).await?,
    )
}

async fn begin_update(host: &TestHost) {
    let steps =
        vec![create_step("BEGIN IMMEDIATE", None), create_step("UPDATE counter SET value = 10", None)];
    assert!(run_steps(host, false, steps).await.unwrap().is_in_transaction);
}

#[tokio::test(start_paused = true)]
async fn an_open_transaction_holds_back_other_requests() {
    let host = start_simulated_host(HostConfig { transaction_idle_timeout_ms: 60_000, ..Default::default() });
    begin_update(&host).await;
    let call = spawn_request(&host, create_call("add", json!([1])));
    run_until_idle().await;
    assert!(!call.is_finished());
    let steps = vec![create_step("SELECT value FROM counter", None), create_step("COMMIT", None)];
    let response = run_steps(&host, true, steps).await.unwrap();
    let output = response.results[0].clone().unwrap().unwrap();
    assert_eq!(output.rows, [[SqlValue::Integer(10)]]);
    assert_eq!(output.columns, [SqlColumn { name: "value".into(), declared_type: Some("INTEGER".into()) }]);
    assert!(!response.is_in_transaction);
    assert_eq!(call.await.unwrap().unwrap().body, "11");
}

#[tokio::test]
async fn no_step_runs_after_a_transaction_has_timed_out() {
    let host = start_host_with(HostConfig { transaction_idle_timeout_ms: 20, ..Default::default() });
    begin_update(&host).await;
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 1);
    assert_refused(
        run_steps(&host, true, vec![create_step("DELETE FROM counter", None)]).await,
        ErrorCode::TransactionClosed,
    );
    assert_eq!(get_value(&host, "Counter", "a").await, 1);
}

#[tokio::test]
async fn conditions_select_between_commit_and_rollback() {
    let host = start_host();
    let script = "CREATE UNIQUE INDEX one ON counter (value); BEGIN; INSERT INTO counter VALUES (1); COMMIT;";
    let steps = vec![
        SqlStep { condition: None, command: SqlCommand::ExecuteScript(script.into()) },
        create_step("BEGIN", Some(StepCondition::Succeeded(0))),
        create_step("INSERT INTO counter VALUES (2)", None),
        create_step("INSERT INTO counter VALUES (1)", None),
        create_step("COMMIT", Some(StepCondition::Succeeded(3))),
        create_step("ROLLBACK", Some(StepCondition::Not(StepCondition::Succeeded(4).into()))),
        create_step("RELEASE absent", None),
        create_step("BEGIN TRANSACTION READONLY", None),
        create_step("DELETE FROM counter", None),
        SqlStep { condition: None, command: SqlCommand::Close },
    ];
    let results = run_steps(&host, false, steps).await.unwrap().results;
    let summary: String = results
        .iter()
        .map(|result| result.as_ref().map_or('-', |result| if result.is_ok() { 'S' } else { 'F' }))
        .collect();
    assert_eq!(summary, "SSSF-SFSFS");
    assert_eq!(results[2].clone().unwrap().unwrap().last_insert_rowid, Some(3));
    assert_eq!(
        results[3].clone().unwrap().unwrap_err().sqlite_code,
        Some(rusqlite::ffi::SQLITE_CONSTRAINT_UNIQUE)
    );
    assert_eq!(host.run_sql("Counter", "a", "SELECT value FROM counter").await.unwrap(), json!([[0], [1]]));
}

#[tokio::test]
async fn a_step_that_fails_after_a_commit_is_unknown() {
    let script = "CREATE TABLE fares (cents NOT NULL); INSERT INTO fares VALUES (NULL)";
    let steps = vec![
        SqlStep { condition: None, command: SqlCommand::ExecuteScript(script.into()) },
        create_step("INSERT OR FAIL INTO fares VALUES (1), (NULL)", None),
        create_step("INSERT INTO fares VALUES (NULL)", None),
    ];
    let results = run_steps(&start_host(), false, steps).await.unwrap().results;
    let outcomes: Vec<_> =
        results.into_iter().map(|result| result.unwrap().unwrap_err().error.outcome).collect();
    assert_eq!(outcomes, [Outcome::Unknown, Outcome::Unknown, Outcome::NotApplied]);
}

#[tokio::test]
async fn a_committed_transaction_is_not_reported_as_rolled_back() {
    let mut host = start_host();
    let steps = vec![
        SqlStep::resume_stream(String::new()),
        create_step("BEGIN", None),
        create_step("UPDATE counter SET value = 10", None),
    ];
    let checkpoint = run_steps(&host, false, steps).await.unwrap().take_checkpoint().unwrap();
    let commit = vec![SqlStep::resume_stream(checkpoint), create_step("COMMIT", None)];
    run_steps(&host, true, commit.clone()).await.unwrap();
    host.fail_over();
    assert_error(run_steps(&host, true, commit).await, ErrorCode::StreamExpired, Outcome::Unknown);
}

#[tokio::test]
async fn an_expired_request_that_cannot_commit_gets_transaction_closed() {
    let mut host = start_host();
    let steps = vec![SqlStep::resume_stream(String::new()), create_step("BEGIN", None)];
    let checkpoint = run_steps(&host, false, steps).await.unwrap().take_checkpoint().unwrap();
    host.fail_over();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let run_script = async |sql: &str| {
        let step = SqlStep { condition: None, command: SqlCommand::ExecuteScript(sql.into()) };
        run_steps(&host, true, vec![SqlStep::resume_stream(checkpoint.clone()), step]).await
    };
    let update = "UPDATE counter SET value = CASE WHEN 1 THEN '; COMMIT' END";
    assert_refused(run_script(update).await, ErrorCode::TransactionClosed);
    for sql in ["SELECT 1; /* a */ End", "RELEASE a", "ROLLBACK"] {
        assert_error(run_script(sql).await, ErrorCode::StreamExpired, Outcome::Unknown);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_call_runs_between_the_transactions_of_one_request() {
    let statements = ["COMMIT", "BEGIN", "UPDATE counter SET value = value * 2"];
    let script = SqlStep { condition: None, command: SqlCommand::ExecuteScript(statements.join("; ")) };
    for mut steps in [statements.map(|sql| create_step(sql, None)).to_vec(), vec![script]] {
        let host = start_simulated_host(HostConfig::default());
        begin_update(&host).await;
        let call = spawn_request(&host, create_call("add", json!([1])));
        run_until_idle().await;
        steps.push(create_step("SELECT value FROM counter", Some(StepCondition::Succeeded(0))));
        let mut response = run_steps(&host, true, steps.clone()).await.unwrap();
        assert!(response.is_in_transaction && response.results.len() == steps.len());
        assert_eq!(response.results.pop().unwrap().unwrap().unwrap().rows, [[SqlValue::Integer(22)]]);
        assert_eq!(call.await.unwrap().unwrap().body, "11");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_times_out_between_its_transactions_commits_nothing_more() {
    for (first_sql, outcome, value) in
        [("ROLLBACK", Outcome::NotApplied, 0), ("COMMIT", Outcome::Unknown, 10)]
    {
        let host = start_simulated_host(HostConfig::default());
        let create_request = |stream_id, is_in_transaction, statements: &[&str]| {
            let steps = statements.iter().map(|sql| create_step(sql, None)).collect();
            let request = SqlStreamRequest { stream_id, is_in_transaction, read_only: false, steps };
            Request::new(create_key("a"), Operation::SqlStream(Arc::new(request)))
        };
        begin_update(&host).await;
        let _other_stream = spawn_request(&host, create_request(8, false, &["BEGIN"]));
        run_until_idle().await;
        let mut request =
            create_request(7, true, &[first_sql, "BEGIN", "UPDATE counter SET value = 99", "COMMIT"]);
        request.timeout_ms = Some(100);
        let error = host.runtime.execute(request).await.unwrap_err();
        assert_eq!((error.code, error.outcome), (ErrorCode::DeadlineExceeded, outcome));
        assert_eq!(get_value(&host, "Counter", "a").await, value);
    }
}

#[tokio::test]
async fn a_rollback_makes_a_stream_usable_after_its_transaction_has_timed_out() {
    let host = start_host_with(HostConfig { transaction_idle_timeout_ms: 20, ..Default::default() });
    begin_update(&host).await;
    assert_eq!(call_counter(&host, "add", json!([1])).await.unwrap(), 1);
    assert_refused(
        run_steps(&host, true, vec![create_step("COMMIT", None)]).await,
        ErrorCode::TransactionClosed,
    );
    let steps =
        vec![create_step("ROLLBACK", None), create_step("UPDATE counter SET value = value + 1", None)];
    let response = run_steps(&host, true, steps).await.unwrap();
    assert!(
        !response.is_in_transaction && response.results.iter().all(|result| matches!(result, Some(Ok(_))))
    );
    assert_eq!(get_value(&host, "Counter", "a").await, 2);
}

#[tokio::test]
async fn a_rollback_after_a_timeout_keeps_the_counters_and_resets_deferred_foreign_keys() {
    let host = start_host_with(HostConfig { transaction_idle_timeout_ms: 20, ..Default::default() });
    let steps = vec![
        SqlStep::resume_stream(String::new()),
        create_step("BEGIN", None),
        create_step("PRAGMA defer_foreign_keys = ON", None),
        create_step("INSERT INTO counter VALUES (5)", None),
    ];
    let checkpoint = run_steps(&host, false, steps).await.unwrap().take_checkpoint().unwrap();
    // This call runs once the transaction has timed out.
    call_counter(&host, "add", json!([1])).await.unwrap();
    let steps = vec![
        SqlStep::resume_stream(checkpoint),
        create_step("ROLLBACK", None),
        create_step("PRAGMA defer_foreign_keys", None),
        create_step("SELECT total_changes(), changes(), last_insert_rowid()", None),
    ];
    let results = run_steps(&host, true, steps).await.unwrap().results;
    let get_rows = |index: usize| results[index].clone().unwrap().unwrap().rows;
    assert_eq!(get_rows(3), [[1, 1, 2].map(SqlValue::Integer)]);
    assert_eq!(get_rows(2), [[SqlValue::Integer(0)]]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_finishes_a_request_that_waits_between_its_transactions() {
    let host = start_simulated_host(HostConfig::default());
    let spawn_steps = |stream_id, is_in_transaction, statements: &[&str]| {
        let steps = statements.iter().map(|sql| create_step(sql, None)).collect();
        let request = SqlStreamRequest { stream_id, is_in_transaction, read_only: false, steps };
        spawn_request(&host, Request::new(create_key("a"), Operation::SqlStream(Arc::new(request))))
    };
    spawn_steps(1, false, &["BEGIN", "UPDATE counter SET value = 10"]).await.unwrap().unwrap();
    let other_begin = spawn_steps(2, false, &["BEGIN", "UPDATE counter SET value = value + 1"]);
    run_until_idle().await;
    let pipeline = spawn_steps(
        1,
        true,
        &["COMMIT", "BEGIN", "UPDATE counter SET value = value * 2 RETURNING value", "COMMIT"],
    );
    other_begin.await.unwrap().unwrap();
    let closing = host.runtime.close_partition(TEST_PARTITION);
    spawn_steps(2, true, &["COMMIT"]).await.unwrap().unwrap();
    let response: SqlStreamResponse = SqlStreamResponse::decode(&pipeline.await.unwrap().unwrap()).unwrap();
    assert_eq!(response.results[2].clone().unwrap().unwrap().rows, [[SqlValue::Integer(22)]]);
    assert!(!response.is_in_transaction);
    closing.await.unwrap();
}
