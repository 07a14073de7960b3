//! What a failed call leaves to the timers and the other calls of its instance.

use std::time::Duration;

use pindb_protocol::AppendRefusal;
use pindb_runtime::testing::TestHost;
use serde_json::json;

use crate::support::*;

/// Uses SQL requests, which are no events of the instance.
async fn wait_for_row(host: &TestHost) {
    while !host.run_sql("Test", "a", "SELECT value FROM log").await.unwrap().to_string().contains("flushed") {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn interval_does_not_read_the_change_of_a_failed_call() {
    for failure in ["throw new Error()", "this.sql.exec('INSERT INTO')", "return 'x'.repeat(33 << 20)"] {
        let host = start_class(&format!(
            "count = 0;
             startInterval() {{ setInterval(() => globalThis.hasRun && this.append(`flushed ${{this.count}}`), 5); }}
             run() {{ globalThis.hasRun = true; this.append(++this.count); {failure}; }}"
        ));
        call_method(&host, "a", "startInterval").await.unwrap();
        call_method(&host, "a", "run").await.unwrap_err();
        wait_for_row(&host).await;
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap()[0], "flushed 0", "{failure}");
    }
}

#[tokio::test]
async fn failed_write_keeps_the_instance_of_background_work() {
    for work in ["this.ctx.waitUntil(scheduler.wait(1e6))", "setTimeout(() => {}, 1e6)"] {
        let host = start_class(&format!(
            "count = 0; getCount() {{ return this.count; }}
             startWork() {{ this.count++; {work}; }}
             run() {{ this.count++; this.sql.exec('INSERT INTO'); }}"
        ));
        let calls = ["startWork", "run", "getCount"].map(|method| call_method(&host, "a", method));
        assert_eq!(futures::future::join_all(calls).await[2], Ok(json!(1)), "{work}");
    }
}

#[tokio::test]
async fn first_use_of_the_key_value_table_is_no_failed_write() {
    for statement in ["put('key', 1)", "delete('key')"] {
        let host = start_class(&format!(
            "count = 0; signal = Promise.withResolvers();
             waitForSignal() {{ return this.signal.promise; }}
             sendSignal() {{ this.signal.resolve(); }}
             async run() {{ this.ctx.storage.kv.{statement}; this.count++; await scheduler.wait(1); throw new Error(); }}"
        ));
        let (waited, ()) = tokio::join!(biased; call_method(&host, "a", "waitForSignal"), async {
            call_method(&host, "a", "run").await.unwrap_err();
            call_method(&host, "a", "sendSignal").await.unwrap();
        });
        waited.expect(statement);
    }
}

#[tokio::test]
async fn rollback_restarts_a_cleared_timer_without_other_changes_or_work() {
    for change in ["", "this.timerId = undefined"] {
        for failure in ["this.append(1); throw new Error()", "this.sql.exec('INSERT INTO')", "this.append(1)"]
        {
            let host = start_class(&format!(
                "startTimer() {{
                   this.timerId = setTimeout(() => this.readLog().includes(2) ? this.append('flushed') : this.startTimer(), 5);
                 }}
                 waitForever() {{ return scheduler.wait(1e6); }}
                 run() {{ clearTimeout(this.timerId); {change}; {failure}; }}"
            ));
            host.run_sql("Test", "a", "INSERT INTO log VALUES (0)").await.unwrap();
            call_method(&host, "a", "startTimer").await.unwrap();
            let mut waiting_call = Box::pin(call_method(&host, "a", "waitForever"));
            if failure == "this.append(1)" {
                // Only another call keeps an instance alive after a refusal of the log.
                assert!(futures::poll!(&mut waiting_call).is_pending());
                call_method(&host, "a", "readLog").await.unwrap();
                host.log.set_refusal(Some(AppendRefusal::Backlog { retry_after: Default::default() }));
            }
            call_method(&host, "a", "run").await.unwrap_err();
            host.log.set_refusal(None);
            host.run_sql("Test", "a", "INSERT INTO log VALUES (2)").await.unwrap();
            let result = tokio::time::timeout(Duration::from_secs(60), wait_for_row(&host)).await;
            assert!(result.is_ok(), "the timer did not fire after `{change}; {failure}`");
        }
    }
}
