//! A refused commit is an implicit rollback. Backpressure refuses a new keyed call before its code runs.

use pindb_runtime::ErrorCode::{ApplicationError, ArchiveBacklog, SqlError, TooLarge, Unavailable};
use pindb_runtime::Outcome::{NotApplied, Unknown};
use pindb_runtime::testing::TestHost;
use pindb_runtime::{ErrorCode, HostConfig};
use serde_json::json;

use crate::support::*;

const REFUSED_STATEMENTS: [(&str, ErrorCode); 4] = [
    ("this.sql.exec('INSERT INTO children VALUES (1)')", SqlError),
    ("try { this.sql.exec('INSERT OR ROLLBACK INTO parents VALUES (1), (1)') } catch {}", SqlError),
    ("this.sql.exec('INSERT INTO children VALUES (1)'); await scheduler.wait(1)", SqlError),
    ("await this.ctx.storage.transaction(() => scheduler.wait(1))", ApplicationError),
];

const COUNTER: &str =
    "count = 0; getCount() { return this.count; } startTimer() { setInterval(() => {}, 1e6); }";

async fn create_tables(host: &TestHost) {
    for sql in [
        "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
        "CREATE TABLE children (id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)",
    ] {
        host.run_sql("Test", "a", sql).await.unwrap();
    }
}

#[tokio::test]
async fn refused_commit_ends_the_waiting_calls_of_a_shared_instance_only() {
    for (statement, code) in REFUSED_STATEMENTS {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format!(
                "{TRANSFER_MEMBERS} static durableMethods = ['runDurably']; runDurably() {{ return this.run(); }}
                 async run() {{ this.append('lost'); setTimeout(() => this.append('late')); {statement}; }}
                 wait() {{ return scheduler.wait(10); }}"
            ));
            create_tables(&host).await;
            // An open transaction is no exception of the method, so it suspends a durable call.
            let methods = &["run", "runDurably"][..if code == ApplicationError { 1 } else { 2 }];
            // It also leaves promises pending, and the transfer's instance survives.
            let outcome = if code == ApplicationError && !kind.is_shared() { Unknown } else { NotApplied };
            let (transfer, ()) = run_beside_transfer(&host, async {
                for method in methods {
                    let result = host.execute_json(create_keyed_request(method)).await;
                    assert_eq!(
                        get_failure(&result),
                        Some((code, outcome)),
                        "{kind:?}, {method}: {statement}"
                    );
                }
                call_method(&host, "a", "wait").await.unwrap();
            })
            .await;
            let expected = match kind.is_shared() {
                true => (Some((Unavailable, Unknown)), json!(["debit"])),
                false => (None, json!(["debit", "credit"])),
            };
            assert_eq!((get_failure(&transfer), read_log(&host).await), expected, "{kind:?}: {statement}");
        }
    }
}

#[tokio::test]
async fn waiting_durable_call_is_resumed_after_a_refused_commit() {
    for (statement, _) in REFUSED_STATEMENTS {
        for kind in InstanceKind::SHARED {
            let members = format!(
                "static durableMethods = ['transfer'];
                 async transfer() {{
                   await this.ctx.getCall().step('debit', () => this.append('debit'));
                   while (this.readLog().length < 2) await scheduler.wait(1);
                   this.append('credit');
                 }}
                 async run() {{ this.append('lost'); {statement}; }}"
            );
            let host = kind.start_host_with_config(
                &members,
                HostConfig { alarm_retry_delay_ms: 1, ..Default::default() },
            );
            create_tables(&host).await;
            let [transfer, _] = run_methods(&host, ["transfer", "run"]).await;
            assert_contains(&transfer.unwrap_err().message, "will be resumed");
            host.call_method("Test", "a", "append", json!(["go"])).await.unwrap();
            assert_eq!(wait_for_log(&host, 3).await, ["debit", "go", "credit"], "{kind:?}: {statement}");
        }
    }
}

#[tokio::test]
async fn later_call_reads_no_field_of_a_refused_call() {
    for (statement, code) in REFUSED_STATEMENTS {
        for wait in ["", "await scheduler.wait(1);"] {
            for kind in InstanceKind::SHARED {
                let body = format!("this.count++; {wait} this.append(1); {statement}");
                let host = kind.start_host(&format!("{COUNTER} async run() {{ {body}; }}"));
                create_tables(&host).await;
                call_method(&host, "a", "startTimer").await.unwrap();
                let result = host.execute_json(create_keyed_request("run")).await;
                assert_eq!(get_failure(&result), Some((code, NotApplied)), "{kind:?}: {body}");
                assert_eq!(call_method(&host, "a", "getCount").await, Ok(json!(0)), "{kind:?}: {body}");
            }
        }
    }
}

#[tokio::test]
async fn retry_of_a_refused_call_runs_on_a_new_instance() {
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(&format!(
            "{COUNTER} run() {{ this.append(++this.count); {}; }}",
            REFUSED_STATEMENTS[0].0
        ));
        create_tables(&host).await;
        call_method(&host, "a", "startTimer").await.unwrap();
        let result = host.execute_json(create_keyed_request("run")).await;
        assert_eq!(get_failure(&result), Some((SqlError, NotApplied)), "{kind:?}");
        host.run_sql("Test", "a", "INSERT INTO parents VALUES (1)").await.unwrap();
        host.execute_json(create_keyed_request("run")).await.unwrap();
        assert_eq!(read_log(&host).await, json!([1]), "{kind:?}");
    }
}

#[tokio::test]
async fn retry_does_not_run_if_an_earlier_turn_of_the_refused_call_has_committed() {
    for (statement, code) in REFUSED_STATEMENTS {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format!(
                "async run() {{ this.append(1); await scheduler.wait(1); this.append(2); {statement}; }}"
            ));
            create_tables(&host).await;
            let result = host.execute_json(create_keyed_request("run")).await;
            assert_eq!(get_failure(&result), Some((code, Unknown)), "{kind:?}: {statement}");
            assert_eq!(host.execute_json(create_keyed_request("run")).await.unwrap_err().outcome, Unknown);
            assert_eq!(read_log(&host).await, json!([1]), "{kind:?}: {statement}");
        }
    }
}

#[tokio::test]
async fn oversized_result_is_an_exception() {
    for write in ["", "this.append(1);"] {
        for kind in InstanceKind::ALL {
            let host = kind
                .start_host(&format!("{TRANSFER_MEMBERS} run() {{ {write} return 'x'.repeat(33 << 20); }}"));
            let (_, result) =
                run_beside_transfer(&host, host.execute_json(create_keyed_request("run"))).await;
            let (outcome, log) = match (kind, write.is_empty()) {
                (InstanceKind::DurableObject, false) => (Unknown, json!(["debit", 1, "credit"])),
                (InstanceKind::Shared, false) => (NotApplied, json!(["debit"])),
                _ => (if kind.is_shared() { Unknown } else { NotApplied }, json!(["debit", "credit"])),
            };
            let expected = Some((TooLarge, outcome));
            assert_eq!((get_failure(&result), read_log(&host).await), (expected, log), "{kind:?}: {write}");
            let retry = host.execute_json(create_keyed_request("run")).await;
            let [retry, first] =
                [retry, result].map(|result| result.map_err(|error| (error.code, error.message)));
            assert_eq!(retry, first, "{kind:?}: {write}");
        }
    }
}

#[tokio::test]
async fn refused_commit_of_background_work_ends_a_shared_instance_only() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS} run() {{ this.ctx.waitUntil(scheduler.wait(1).then(() => {})); }}
             wait() {{ return scheduler.wait(20); }}",
            REFUSED_STATEMENTS[0].0
        ));
        create_tables(&host).await;
        let (transfer, [result, _]) = run_beside_transfer(&host, run_methods(&host, ["run", "wait"])).await;
        result.unwrap();
        assert_eq!(get_failure(&transfer), kind.is_shared().then_some((Unavailable, Unknown)), "{kind:?}");
    }
}

#[tokio::test]
async fn refusal_of_the_log_after_a_call_has_started_ends_its_instance_and_admits_its_retry() {
    for statement in [
        "",
        "await this.ctx.storage.sync()",
        "await scheduler.wait(1)",
        "await this.env.Test.getByName('b').readLog()",
    ] {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format!(
                "{TRANSFER_MEMBERS} async run() {{
                   if (!this.readLog().includes('go')) await this.waitForRelease();
                   this.append('retried'); {statement};
                 }}"
            ));
            let (transfer, error) =
                run_beside_transfer(&host, refuse_started_call(&host, create_keyed_request("run"))).await;
            assert_eq!(
                ((error.code, error.outcome), get_failure(&transfer)),
                ((ArchiveBacklog, NotApplied), kind.is_shared().then_some((Unavailable, Unknown))),
                "{kind:?}: {statement}"
            );
            host.run_sql("Test", "a", "UPDATE log SET value = 'go' WHERE value = 'debit'").await.unwrap();
            host.execute_json(create_keyed_request("run")).await.unwrap();
            let expected =
                if kind.is_shared() { json!(["go", "retried"]) } else { json!(["go", "credit", "retried"]) };
            assert_eq!(read_log(&host).await, expected, "{kind:?}: {statement}");
        }
    }
}

#[tokio::test]
async fn refusal_of_the_log_leaves_no_changed_field_or_held_lock() {
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS} {COUNTER} async run() {{
               this.count++;
               try {{ await this.waitForRelease(); this.append(1); await this.ctx.storage.sync(); }} finally {{ this.count--; }}
             }}"
        ));
        call_method(&host, "a", "startTimer").await.unwrap();
        assert_eq!(refuse_started_call(&host, create_keyed_request("run")).await.code, ArchiveBacklog);
        assert_eq!(call_method(&host, "a", "getCount").await, Ok(json!(0)), "{kind:?}");
    }
}

async fn refuse_new_call(host: &TestHost) {
    set_backpressure(host, true);
    let result = host.execute_json(create_keyed_request("run")).await;
    assert_eq!(get_failure(&result), Some((ArchiveBacklog, NotApplied)));
    set_backpressure(host, false);
}

#[tokio::test]
async fn backpressure_keeps_the_waiting_calls_and_admits_the_retry() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format!("{TRANSFER_MEMBERS} run() {{ this.append('retried'); }}"));
        let (transfer, retry) = run_beside_transfer(&host, async {
            refuse_new_call(&host).await;
            host.execute_json(create_keyed_request("run")).await
        })
        .await;
        assert_eq!((transfer, retry), (Ok(json!(null)), Ok(json!(null))), "{kind:?}");
        assert_eq!(read_log(&host).await, json!(["debit", "retried", "credit"]), "{kind:?}");
    }
}

#[tokio::test]
async fn timer_and_fields_outlive_a_call_that_backpressure_refuses() {
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(&format!(
            "{TRANSFER_MEMBERS} count = 0;
             startTimer() {{ this.count++; this.waitForRelease().then(() => this.append(this.count)); }}
             run() {{ this.append(++this.count); }}"
        ));
        call_method(&host, "a", "startTimer").await.unwrap();
        refuse_new_call(&host).await;
        call_method(&host, "a", "release").await.unwrap();
        assert_eq!(wait_for_log(&host, 1).await, [1], "{kind:?}");
    }
}
