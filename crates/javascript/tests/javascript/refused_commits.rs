//! A commit that is refused fails the calls that ran in its turn, and no others (X3).

use pindb_protocol::AppendRefusal;
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{ErrorCode, Outcome};
use serde_json::json;

use crate::support::*;

const MEMBERS: &str = "static durableMethods = ['runDurably', 'transferDurably'];
    signal = Promise.withResolvers(); resumption = Promise.withResolvers();
    async transfer() { this.append('debit'); await this.signal.promise; this.append('credit'); }
    transferDurably() { return this.transfer(); }
    async resume() { await this.resumption.promise; await scheduler.wait(1); this.append('resumed'); }
    finish() { this.signal.resolve(); }
    runDurably() { return this.run(); }";

async fn create_tables(host: &TestHost) {
    for sql in [
        "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
        "CREATE TABLE children (id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)",
    ] {
        host.run_sql("Test", "a", sql).await.unwrap();
    }
}

#[tokio::test]
async fn waiting_call_continues() {
    for (statement, code) in [
        ("this.sql.exec('INSERT INTO children VALUES (1)')", ErrorCode::SqlError),
        (
            "try { this.sql.exec('INSERT OR ROLLBACK INTO parents VALUES (1), (1)') } catch {}",
            ErrorCode::SqlError,
        ),
        ("this.sql.exec('INSERT INTO children VALUES (1)'); await scheduler.wait(1)", ErrorCode::SqlError),
        ("return 'x'.repeat(33 << 20)", ErrorCode::TooLarge),
        ("await this.ctx.storage.transaction(() => scheduler.wait(1))", ErrorCode::ApplicationError),
    ] {
        let members = format!(
            "{MEMBERS} async run() {{
               this.append('lost'); this.resumption.resolve(); setTimeout(() => this.append('late')); {statement};
             }}"
        );
        for (transfer, run) in [("transfer", "run"), ("transferDurably", "run"), ("transfer", "runDurably")] {
            if run == "runDurably" && code == ErrorCode::ApplicationError {
                continue;
            }
            for host in [start_class(&members), start_durable_object(&members)] {
                create_tables(&host).await;
                let mut request = create_call_request("Test", "a", run, &json!([]));
                request.idempotency_key = Some("key".into());
                let (transferred, resumed, ()) = tokio::join!(
                    biased;
                    call_method(&host, "a", transfer),
                    call_method(&host, "a", "resume"),
                    async {
                        assert_eq!(host.execute_json(request).await.unwrap_err().code, code, "{statement}");
                        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
                        call_method(&host, "a", "finish").await.unwrap();
                    }
                );
                transferred.expect(statement);
                assert_eq!(resumed.unwrap_err().outcome, Outcome::Unknown);
                let log = call_method(&host, "a", "readLog").await.unwrap();
                assert_eq!(log, json!(["debit", "credit"]), "{transfer}, {run}: {statement}");
            }
        }
    }
}

#[tokio::test]
async fn call_that_the_log_refuses_can_be_retried_beside_a_waiting_call() {
    let host = start_class(&format!("{MEMBERS} run() {{ this.append('retried'); }}"));
    let mut request = create_call_request("Test", "a", "run", &json!([]));
    request.idempotency_key = Some("key".into());
    let (transferred, ()) = tokio::join!(biased; call_method(&host, "a", "transfer"), async {
        call_method(&host, "a", "readLog").await.unwrap();
        host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Default::default() }));
        let error = host.execute_json(request.clone()).await.unwrap_err();
        assert_eq!((error.code, error.outcome), (ErrorCode::ArchiveBacklog, Outcome::NotApplied));
        host.log.set_refusal(None);
        host.execute_json(request).await.unwrap();
        call_method(&host, "a", "finish").await.unwrap();
    });
    transferred.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!(["debit", "retried", "credit"]));
}
