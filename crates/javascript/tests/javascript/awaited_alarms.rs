//! Handlers that await their entity's alarm during a deploy, a planned move or a client's SQL.

use pindb_protocol::PartitionHost;
use pindb_runtime::testing::{TEST_PARTITION, TestHost};
use serde_json::json;

use crate::support::*;

/// The alarm repeats, and each one starts work that outlasts the next.
const MEMBERS: &str = "started = Promise.withResolvers(); flushed = Promise.withResolvers();
    waitForStart() { return this.started.promise; }
    async add() { this.ctx.storage.setAlarm(Date.now() + 1500); this.started.resolve(); await this.flushed.promise; }
    alarm() {
      this.flushed.resolve();
      this.ctx.storage.setAlarm(Date.now() + 100);
      this.ctx.waitUntil(scheduler.wait(300));
    }";

#[derive(Clone, Copy, Debug)]
enum Interruption {
    Deploy,
    Move,
    Sql,
}

async fn interrupt_handler(host: &TestHost, interruption: Interruption) {
    call_method(host, "a", "waitForStart").await.unwrap();
    match interruption {
        Interruption::Deploy => {
            host.runtime.set_application(load_class("ping() {}", &Default::default()));
            call_method(host, "a", "ping").await.unwrap();
        }
        Interruption::Move => host.runtime.close_partition(TEST_PARTITION).await.unwrap(),
        Interruption::Sql => drop(host.run_sql("Test", "a", "INSERT INTO log VALUES (1)").await.unwrap()),
    }
}

#[tokio::test]
async fn a_call_that_awaits_the_alarm_finishes() {
    for interruption in [Interruption::Deploy, Interruption::Move, Interruption::Sql] {
        let host = start_durable_object(MEMBERS);

        let (result, ()) =
            tokio::join!(call_method(&host, "a", "add"), interrupt_handler(&host, interruption));

        assert_eq!(result.unwrap(), json!(null), "{interruption:?}");
    }
}

#[tokio::test]
async fn an_alarm_waits_for_the_new_code_beside_a_call_with_a_timer() {
    let host = start_class(
        "started = Promise.withResolvers(); waitForStart() { return this.started.promise; }
         async run() { this.ctx.storage.setAlarm(Date.now() + 1000); this.started.resolve(); await scheduler.wait(2000); }
         alarm() { this.append('old'); }",
    );
    let (result, ()) = tokio::join!(call_method(&host, "a", "run"), async {
        call_method(&host, "a", "waitForStart").await.unwrap();
        host.runtime.set_application(load_class("alarm() { this.append('new'); }", &Default::default()));
    });
    result.unwrap();
    assert_eq!(wait_for_log(&host, 1).await, [json!("new")]);
}

/// A known issue: the call waits like that of the previous test.
#[tokio::test]
#[should_panic(expected = "the call was ended")]
async fn a_call_that_awaits_the_alarm_beside_a_timer_finishes() {
    let host = start_durable_object(
        &MEMBERS.replace("async add() {", "async add() { setTimeout(() => {}, 1e6);").replace("1500", "4000"),
    );
    let (result, ()) =
        tokio::join!(call_method(&host, "a", "add"), interrupt_handler(&host, Interruption::Sql));
    assert!(result.is_ok(), "the call was ended");
}
