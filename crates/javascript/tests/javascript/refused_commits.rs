//! A commit that is refused fails the calls that ran in its turn, and no others (X3).

use pindb_protocol::AppendRefusal;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde_json::json;

use crate::support::*;

const MEMBERS: &str = "static durableMethods = ['runDurably', 'transferDurably'];
    signal = Promise.withResolvers(); resumption = Promise.withResolvers();
    async transfer() { this.append('debit'); await this.signal.promise; this.append('credit'); }
    transferDurably() { return this.transfer(); }
    async resume() { await this.resumption.promise; await scheduler.wait(1); this.append('resumed'); }
    finish() { this.signal.resolve(); }
    runDurably() { return this.run(); }";

const REFUSED_STATEMENTS: [(&str, ErrorCode); 5] = [
    ("this.sql.exec('INSERT INTO children VALUES (1)')", ErrorCode::SqlError),
    (
        "try { this.sql.exec('INSERT OR ROLLBACK INTO parents VALUES (1), (1)') } catch {}",
        ErrorCode::SqlError,
    ),
    ("this.sql.exec('INSERT INTO children VALUES (1)'); await scheduler.wait(1)", ErrorCode::SqlError),
    ("return 'x'.repeat(33 << 20)", ErrorCode::TooLarge),
    ("await this.ctx.storage.transaction(() => scheduler.wait(1))", ErrorCode::ApplicationError),
];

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
    for (statement, code) in REFUSED_STATEMENTS {
        let members = format!(
            "{MEMBERS} async run() {{
               this.append('lost'); this.resumption.resolve(); setTimeout(() => this.append('late')); {statement};
             }}"
        );
        for (transfer, run) in [("transfer", "run"), ("transferDurably", "run"), ("transfer", "runDurably")] {
            if run == "runDurably" && code == ErrorCode::ApplicationError {
                continue;
            }
            let host = start_class(&members);
            create_tables(&host).await;
            let request = create_keyed_request(run);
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

/// Calls `run` with a key while the log refuses all commits, and then makes the log accept them again.
async fn refuse_call(host: &TestHost) {
    call_method(host, "a", "readLog").await.unwrap();
    host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Default::default() }));
    let error = host.execute_json(create_keyed_request("run")).await.unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::ArchiveBacklog, Outcome::NotApplied));
    host.log.set_refusal(None);
}

/// Refuses `run` beside a waiting `transfer`, and retries it. Returns the result of `transfer`.
async fn retry_refused_call(host: &TestHost) -> Result<serde_json::Value, CallError> {
    let (transferred, ()) = tokio::join!(biased; call_method(host, "a", "transfer"), async {
        refuse_call(host).await;
        host.execute_json(create_keyed_request("run")).await.unwrap();
        call_method(host, "a", "finish").await.unwrap();
    });
    transferred
}

#[tokio::test]
async fn call_that_the_log_refuses_can_be_retried_beside_a_waiting_call() {
    for statement in [
        "",
        "await this.ctx.storage.sync()",
        "await scheduler.wait(1)",
        "await new Promise((resolve) => setTimeout(() => resolve(), 1))",
        "await this.env.Test.getByName('b').readLog()",
    ] {
        let host = start_class(&format!("{MEMBERS} async run() {{ this.append('retried'); {statement}; }}"));
        retry_refused_call(&host).await.expect(statement);
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!(["debit", "retried", "credit"]));
    }
}

#[tokio::test]
async fn work_that_a_refused_call_has_queued_does_not_outlive_it() {
    for (body, expected) in [
        ("this.append(this.tasks.push(() => {}))", None),
        (
            "this.tasks.push(1); await scheduler.wait(1); this.append(this.tasks.length)",
            Some(Outcome::Unknown),
        ),
    ] {
        let host = start_class(&format!("{MEMBERS} tasks = []; async run() {{ {body}; }}"));
        assert_eq!(retry_refused_call(&host).await.err().map(|error| error.outcome), expected, "{body}");
        let expected_log =
            if expected.is_none() { json!(["debit", 1, "credit"]) } else { json!(["debit", 1]) };
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), expected_log);
    }
}

const COUNTER: &str =
    "count = 0; getCount() { return this.count; } startTimer() { setTimeout(() => {}, 1e6); }";

#[tokio::test]
async fn timer_does_not_keep_the_fields_of_a_call_that_the_log_refuses() {
    let members = format!("{COUNTER} run() {{ this.append(++this.count); }}");
    for host in [start_class(&members), start_durable_object(&members)] {
        call_method(&host, "a", "startTimer").await.unwrap();
        refuse_call(&host).await;
        assert_eq!(call_method(&host, "a", "getCount").await.unwrap(), 0);
    }
}

/// A known issue.
#[tokio::test]
#[should_panic(expected = "the instance was reset")]
async fn timer_outlives_a_call_that_the_log_refuses() {
    let host = start_class(
        "startTimer() { this.timer = setInterval(() => {}, 1e6); }
         hasTimer() { return this.timer !== undefined; }
         run() { this.append(1); }",
    );
    call_method(&host, "a", "startTimer").await.unwrap();
    refuse_call(&host).await;
    assert_eq!(call_method(&host, "a", "hasTimer").await.unwrap(), true, "the instance was reset");
}

#[tokio::test]
async fn timer_does_not_keep_a_property_of_the_context_that_a_refused_call_has_set() {
    let host = start_class(
        "startTimer() { setInterval(() => {}, 1e6); }
         run() { if (!this.ctx.isStored) this.append(1); this.ctx.isStored = true; }",
    );
    call_method(&host, "a", "startTimer").await.unwrap();
    refuse_call(&host).await;
    host.execute_json(create_keyed_request("run")).await.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1]));
}

#[tokio::test]
async fn durable_object_is_reset_when_its_writes_are_refused() {
    for (statement, code) in REFUSED_STATEMENTS {
        let members = format!(
            "{MEMBERS} {COUNTER} async run() {{
               this.append(++this.count); this.resumption.resolve(); setTimeout(() => this.append('late')); {statement};
             }}"
        );
        for (transfer, run) in [("transfer", "run"), ("transferDurably", "run"), ("transfer", "runDurably")] {
            if run == "runDurably" && code == ErrorCode::ApplicationError {
                continue;
            }
            let (host, label) = (start_durable_object(&members), format!("{transfer}, {run}: {statement}"));
            create_tables(&host).await;
            let (transferred, resumed, ()) = tokio::join!(
                biased;
                call_method(&host, "a", transfer),
                call_method(&host, "a", "resume"),
                async {
                    let error = host.execute_json(create_keyed_request(run)).await.unwrap_err();
                    assert_eq!((error.code, error.outcome), (code, Outcome::NotApplied), "{label}");
                    assert_eq!(call_method(&host, "a", "getCount").await.unwrap(), 0, "{label}");
                    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
                    if transfer == "transferDurably" {
                        crate::durable_methods::wait_for_log(&host, 2).await;
                    }
                    call_method(&host, "a", "finish").await.unwrap();
                }
            );
            assert_eq!(transferred.unwrap_err().outcome, Outcome::Unknown, "{label}");
            assert_eq!(resumed.unwrap_err().outcome, Outcome::NotApplied, "{label}");
            // A resumed durable call repeats the code that is outside its steps.
            let is_resumed = transfer == "transferDurably";
            let expected = if is_resumed { json!(["debit", "debit", "credit"]) } else { json!(["debit"]) };
            assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), expected, "{label}");
        }
    }
}

#[tokio::test]
async fn refused_response_without_writes_does_not_reset_a_durable_object() {
    let host = start_durable_object(&format!("{MEMBERS} run() {{ return 'x'.repeat(33 << 20); }}"));
    let (transferred, ()) = tokio::join!(biased; call_method(&host, "a", "transfer"), async {
        assert_eq!(call_method(&host, "a", "run").await.unwrap_err().code, ErrorCode::TooLarge);
        call_method(&host, "a", "finish").await.unwrap();
    });
    transferred.unwrap();
}

#[tokio::test]
async fn retry_of_a_permanent_refusal_gets_the_same_error() {
    for (statement, code) in REFUSED_STATEMENTS {
        let host = start_class(&format!(
            "{COUNTER} static runCount = 0; getRunCount() {{ return Test.runCount; }}
             async run() {{ Test.runCount++; await scheduler.wait(1); {statement}; }}"
        ));
        create_tables(&host).await;
        call_method(&host, "a", "startTimer").await.unwrap();
        for _ in 0..2 {
            let error = host.execute_json(create_keyed_request("run")).await.unwrap_err();
            assert_eq!((error.code, error.outcome), (code, Outcome::Unknown), "{statement}");
        }
        assert_eq!(call_method(&host, "a", "getRunCount").await.unwrap(), 1);
    }
}

#[tokio::test]
async fn waiting_call_does_not_keep_the_fields_of_a_call_that_the_log_refuses() {
    let members = format!("{MEMBERS} {COUNTER} run() {{ this.append(++this.count); }}");
    for host in [start_class(&members), start_durable_object(&members)] {
        retry_refused_call(&host).await.unwrap();
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!(["debit", 1, "credit"]));
    }
}

#[tokio::test]
async fn refusal_of_a_later_turn_of_a_keyed_call_keeps_the_waiting_calls() {
    let members = format!(
        "{MEMBERS} async run() {{ await scheduler.wait(1); this.append('retried'); await this.ctx.storage.sync(); }}"
    );
    for host in [start_class(&members), start_durable_object(&members)] {
        retry_refused_call(&host).await.unwrap();
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!(["debit", "retried", "credit"]));
    }
}

#[tokio::test]
async fn refused_commit_resets_a_durable_object_only_if_its_fields_have_changed() {
    for (value, expected) in [("1", None), ("++this.count", Some(ErrorCode::Unavailable))] {
        let host = start_durable_object(&format!(
            "{MEMBERS} {COUNTER} run() {{ this.sql.exec('INSERT INTO children VALUES (?)', {value}); }}"
        ));
        create_tables(&host).await;
        let (transferred, ()) = tokio::join!(biased; call_method(&host, "a", "transfer"), async {
            assert_eq!(call_method(&host, "a", "run").await.unwrap_err().code, ErrorCode::SqlError);
            call_method(&host, "a", "finish").await.unwrap();
        });
        assert_eq!(transferred.err().map(|error| error.code), expected);
    }
}

#[tokio::test]
async fn function_in_a_module_level_queue_makes_a_refusal_unknown() {
    for (statement, code) in REFUSED_STATEMENTS {
        for wait in ["", "await scheduler.wait(1);"] {
            for (owner, outcome) in [("this", Outcome::NotApplied), ("globalThis", Outcome::Unknown)] {
                let body = format!("{wait} {owner}.task = () => this.append(1); {statement};");
                let host = start_class(&format!("async run() {{ {body} }}"));
                create_tables(&host).await;
                let error = host.execute_json(create_keyed_request("run")).await.unwrap_err();
                assert_eq!((error.code, error.outcome), (code, outcome), "{body}");
                if outcome == Outcome::Unknown {
                    host.run_sql("Test", "a", "INSERT INTO parents VALUES (1)").await.unwrap();
                    assert_eq!(host.execute_json(create_keyed_request("run")).await, Err(error), "{body}");
                }
            }
        }
    }
}

#[tokio::test]
async fn refusal_of_the_log_resets_an_instance_whose_lock_holder_it_cancels() {
    let host = start_class(
        "signal = Promise.withResolvers(); waitForSignal() { return this.signal.promise; }
         getLock() { this.signal.resolve(); return this.isLocked === true; }
         async run() {
           this.isLocked = true;
           try { await scheduler.wait(1); this.append(1); await this.ctx.storage.sync(); } finally { this.isLocked = false; }
         }",
    );
    host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Default::default() }));
    let (waited, ()) = tokio::join!(biased; call_method(&host, "a", "waitForSignal"), async {
        assert_eq!(call_method(&host, "a", "run").await.unwrap_err().code, ErrorCode::ArchiveBacklog);
        assert_eq!(call_method(&host, "a", "getLock").await.unwrap(), false);
    });
    assert_eq!(waited.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn refusal_of_the_log_resets_an_instance_whose_interval_it_cancels() {
    let host = start_class(
        "timerId = setInterval(() => this.isPolled && this.append(1), 1);
         poll() { this.isPolled = true; return scheduler.wait(20000); }",
    );
    host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Default::default() }));
    let error = call_method(&host, "a", "poll").await.unwrap_err();
    assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::NotApplied));
}

#[tokio::test]
async fn retry_after_a_constraint_violation_does_not_read_the_fields_of_its_first_attempt() {
    let host = start_class(&format!(
        "{MEMBERS} {COUNTER} run() {{ this.append(++this.count); {}; }}",
        REFUSED_STATEMENTS[0].0
    ));
    create_tables(&host).await;
    _ = tokio::join!(biased; call_method(&host, "a", "transfer"), async {
        assert_eq!(host.execute_json(create_keyed_request("run")).await.unwrap_err().code, ErrorCode::SqlError);
        host.run_sql("Test", "a", "INSERT INTO parents VALUES (1)").await.unwrap();
        assert_eq!(host.execute_json(create_keyed_request("run")).await.unwrap_err().code, ErrorCode::SqlError);
        call_method(&host, "a", "run").await.unwrap();
        call_method(&host, "a", "finish").await.unwrap();
    });
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap()[1], 1);
}

#[tokio::test]
async fn refusal_resets_a_durable_object_whose_call_has_changed_a_field_in_an_earlier_turn() {
    let host = start_durable_object(&format!(
        "{COUNTER} async run() {{ this.count++; await scheduler.wait(1); {}; }}",
        REFUSED_STATEMENTS[0].0
    ));
    create_tables(&host).await;
    call_method(&host, "a", "startTimer").await.unwrap();
    assert_eq!(call_method(&host, "a", "run").await.unwrap_err().code, ErrorCode::SqlError);
    assert_eq!(call_method(&host, "a", "getCount").await.unwrap(), 0);
}

#[tokio::test]
async fn retry_of_a_permanent_refusal_in_the_first_turn_gets_the_same_error() {
    for (statement, code) in REFUSED_STATEMENTS {
        let members = format!(
            "{COUNTER} static runCount = 0; getRunCount() {{ return Test.runCount; }}
             async run() {{ Test.runCount++; {statement}; }}"
        );
        for host in [start_class(&members), start_durable_object(&members)] {
            create_tables(&host).await;
            call_method(&host, "a", "startTimer").await.unwrap();
            for _ in 0..2 {
                let error = host.execute_json(create_keyed_request("run")).await.unwrap_err();
                assert_eq!((error.code, error.outcome), (code, Outcome::Unknown), "{statement}");
            }
            assert_eq!(call_method(&host, "a", "getRunCount").await.unwrap(), 1, "{statement}");
        }
    }
}

#[tokio::test]
async fn permanent_refusal_stores_the_key_if_the_heap_is_too_large_for_a_search() {
    let host = start_durable_object(&format!(
        "static buffer = new Uint8Array(10 << 20);
         run() {{ globalThis.task = () => this.append(1); {}; }}",
        REFUSED_STATEMENTS[0].0
    ));
    create_tables(&host).await;
    for _ in 0..2 {
        let error = host.execute_json(create_keyed_request("run")).await.unwrap_err();
        assert_eq!((error.code, error.outcome), (ErrorCode::SqlError, Outcome::Unknown));
        host.run_sql("Test", "a", "REPLACE INTO parents VALUES (1)").await.unwrap();
    }
}

#[tokio::test]
async fn later_call_does_not_find_the_lock_of_a_call_that_a_permanent_refusal_has_cancelled() {
    let host = start_class(&format!(
        "{MEMBERS} isLocked = false; getLockState() {{ return this.isLocked; }}
         waitForLock() {{ this.finish(); return new Promise(() => {{}}); }}
         async run() {{
           this.isLocked = true;
           try {{ await this.signal.promise; await scheduler.wait(1); {}; }} finally {{ this.isLocked = false; }}
         }}",
        REFUSED_STATEMENTS[2].0
    ));
    create_tables(&host).await;
    let check_lock = async {
        assert_eq!(call_method(&host, "a", "run").await.unwrap_err().code, ErrorCode::SqlError);
        assert_eq!(call_method(&host, "a", "getLockState").await.unwrap(), false);
    };
    _ = tokio::join!(biased; check_lock, call_method(&host, "a", "waitForLock"));
}

#[tokio::test]
async fn later_call_does_not_find_the_lock_of_background_work_that_a_refusal_has_cancelled() {
    let host = start_class(&format!(
        "{MEMBERS} isLocked = false;
         getLockState() {{ return globalThis.hasWritten || !this.isLocked ? this.isLocked : null; }}
         run() {{ setTimeout(() => {{}}, 1e6); }}
         startWork() {{ this.ctx.waitUntil(this.#writeRow()); }}
         async #writeRow() {{
           this.isLocked = true;
           try {{ await scheduler.wait(1); globalThis.hasWritten = true; {}; await scheduler.wait(1); }}
           finally {{ this.isLocked = false; }}
         }}",
        REFUSED_STATEMENTS[0].0
    ));
    create_tables(&host).await;
    call_method(&host, "a", "run").await.unwrap();
    call_method(&host, "a", "startWork").await.unwrap();
    loop {
        match call_method(&host, "a", "getLockState").await.unwrap().as_bool() {
            Some(is_locked) => break assert!(!is_locked),
            None => tokio::task::yield_now().await,
        }
    }
}

#[tokio::test]
async fn refused_background_work_that_changes_no_field_keeps_the_waiting_calls() {
    let host = start_class(&format!(
        "{MEMBERS} hasWritten() {{ return globalThis.hasWritten === true; }}
         run() {{ this.ctx.waitUntil(this.#writeRow()); }}
         async #writeRow() {{
           while (this.readLog().length === 0) await scheduler.wait(1);
           globalThis.hasWritten = true; {};
         }}",
        REFUSED_STATEMENTS[0].0
    ));
    create_tables(&host).await;
    call_method(&host, "a", "run").await.unwrap();
    tokio::join!(biased; async { call_method(&host, "a", "transfer").await.unwrap() }, async {
        while call_method(&host, "a", "hasWritten").await.unwrap() == false {}
        call_method(&host, "a", "finish").await.unwrap();
    });
}
