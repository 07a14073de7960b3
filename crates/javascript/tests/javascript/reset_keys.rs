//! A reset keeps the idempotency key of exactly those calls whose code can still run.

use std::sync::Arc;
use std::time::Duration;

use pindb_javascript::JavaScriptConfig;
use pindb_protocol::{AppendRefusal, EntityKey};
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{
    ErrorCode, HostConfig, Operation, Outcome, Request, SqlCommand, SqlStatement, SqlStep, SqlStreamRequest,
};

use crate::support::*;

async fn run_in_stream(host: &TestHost, sql: &str, is_in_transaction: bool) {
    let statement = SqlStatement { sql: sql.into(), ..Default::default() };
    let steps =
        vec![SqlStep { condition: None, command: SqlCommand::Execute { statement, returns_rows: false } }];
    let request = SqlStreamRequest { stream_id: 1, is_in_transaction, read_only: false, steps };
    let request = Request::new(EntityKey::new("Test", "a").unwrap(), Operation::SqlStream(Arc::new(request)));
    host.runtime.execute(request).await.unwrap();
}

async fn assert_retry_is_interrupted(host: &TestHost) {
    let error = host.execute_json(create_keyed_request("run")).await.unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::CallInterrupted, Outcome::Unknown));
}

#[tokio::test]
async fn reset_during_an_sql_transaction_stores_the_key_afterwards() {
    let members = "values = [];
        run() { globalThis.task = () => this.append(1); return scheduler.wait(4000); }
        fail() { this.append(Object.freeze(this.values).length); throw new Error('failure'); }";
    let config =
        HostConfig { deploy_drain_timeout_ms: 1, transaction_idle_timeout_ms: 60_000, ..Default::default() };
    let mut host = TestHost::start_with_config(load_class(members, &JavaScriptConfig::default()), config);
    host.run_sql("Test", "a", "INSERT INTO log VALUES (0)").await.unwrap();
    _ = tokio::join!(
        biased;
        async {
            let error = host.execute_json(create_keyed_request("run")).await.unwrap_err();
            assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::Unknown));
            run_in_stream(&host, "ROLLBACK", true).await;
        },
        call_method(&host, "a", "fail"),
        run_in_stream(&host, "BEGIN", false),
        call_method(&host, "a", "readLog"),
    );
    assert_retry_is_interrupted(&host).await;
    host.fail_over();
    assert_retry_is_interrupted(&host).await;
}

#[tokio::test]
async fn reset_during_backpressure_stores_the_key_afterwards() {
    let mut host = start_class("run() { globalThis.task = () => this.append(1); this.append(2); }");
    host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Default::default() }));
    assert_eq!(host.execute_json(create_keyed_request("run")).await.unwrap_err().outcome, Outcome::Unknown);
    assert_retry_is_interrupted(&host).await;
    host.log.set_refusal(None);
    let create_read = || create_call_request("Test", "a", "readLog", &serde_json::json!([]));
    while host.runtime.execute(create_read()).await.unwrap().sequence.0 == 0 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    host.fail_over();
    assert_retry_is_interrupted(&host).await;
}

#[tokio::test]
async fn reset_gives_each_waiting_call_its_own_outcome() {
    use Outcome::{NotApplied, Unknown};
    for (statement, expected) in [
        (
            "'a'.localeCompare('b'); (1).toLocaleString(); new Date().toLocaleString()",
            [NotApplied, NotApplied],
        ),
        ("globalThis.validate = () => true", [Unknown, NotApplied]),
        ("globalThis.flush = () => this.append(this.values.pop())", [Unknown, Unknown]),
    ] {
        let host = start_class(&format!(
            "values = [];
             initialize() {{ {statement}; return scheduler.wait(1e6); }}
             run() {{ this.values.push(1); return this.isReady || scheduler.wait(1e6); }}
             setReady() {{ this.isReady = true; setTimeout(() => {{}}, 1e6); }}
             abort() {{ this.ctx.abort(); }}"
        ));
        let (first, second, _) = tokio::join!(
            biased;
            call_method(&host, "a", "initialize"),
            host.execute_json(create_keyed_request("run")),
            call_method(&host, "a", "abort"),
        );
        assert_eq!([first, second].map(|result| result.unwrap_err().outcome), expected, "{statement}");
        call_method(&host, "a", "setReady").await.unwrap();
        let retry = host.execute_json(create_keyed_request("run")).await;
        assert_eq!(retry.is_ok(), expected[1] == NotApplied, "{statement}");
    }
}

/// An expected failure, because of the known issue `reset_forgets_key_of_queued_call`.
#[tokio::test]
#[should_panic(expected = "the retry ran with heap_mib=10")]
async fn reset_in_a_large_heap_stores_the_key() {
    for heap_mib in [0, 10] {
        let host = start_class(&format!(
            "static buffer = new Uint8Array({heap_mib} << 20); values = [];
             run() {{ globalThis.task = () => this.append(1); return this.isReady || scheduler.wait(1e6); }}
             fail() {{ this.append(Object.freeze(this.values).length); throw new Error('failure'); }}
             setReady() {{ this.isReady = true; setTimeout(() => {{}}, 1e6); }}"
        ));
        let (result, _, _) = tokio::join!(
            biased;
            host.execute_json(create_keyed_request("run")),
            call_method(&host, "a", "fail"),
            call_method(&host, "a", "setReady"),
        );
        assert_eq!(result.unwrap_err().outcome, Outcome::Unknown);
        let retry = host.execute_json(create_keyed_request("run")).await;
        assert!(retry.is_err(), "the retry ran with heap_mib={heap_mib}");
    }
}
