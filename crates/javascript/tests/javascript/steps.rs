//! A step commits when it ends, and belongs to the call whose handle has begun it.

use std::time::{Duration, Instant};

use futures::future::join_all;
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde_json::{Value, json};

use crate::support::*;

/// The loop of `enqueue` is the code of the call that has found the queue idle.
const MEMBERS: &str = "static durableMethods = ['pay'];
    jobs = []; opened = Promise.withResolvers();
    step = (...parameters) => this.ctx.getCall().step(...parameters);
    enqueue(job) {
      return new Promise((resolve, reject) => { if (this.jobs.push({ job, resolve, reject }) === 1) this.runJobs(); });
    }
    async runJobs() {
      await this.opened.promise;
      for (let entry; (entry = this.jobs[0]); this.jobs.shift()) await entry.job().then(entry.resolve, entry.reject);
    }
    open() { this.opened.resolve(); }
    charge(name, id) { return this.step(name, async () => { await scheduler.wait(1); this.append(id); }); }
    async pause() { while (!this.readLog().includes('go')) await scheduler.wait(2); }";

const ORDER_IDS: [&str; 3] = ["a", "b", "c"];

/// Retries as a client does.
async fn pay_order(host: &TestHost, id: &str) -> Result<Value, CallError> {
    loop {
        let mut request = create_call_request("Test", "a", "pay", &json!([id]));
        request.idempotency_key = Some(id.into());
        // A delayed retry holds the later reads of its client.
        request.client_id = 2;
        match host.execute_json(request).await {
            Err(error) if error.code == ErrorCode::Unavailable => {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            result => return result,
        }
    }
}

/// Runs `body`, which charges `charge_count` times, for each order, and resumes the calls in a new instance.
/// Returns the number of charges.
async fn count_charges(body: &str, charge_count: usize) -> usize {
    let host = start_class(&format!(
        "{MEMBERS} reset() {{ this.ctx.abort(); }}
         async pay(id) {{
           if (this.readLog().includes('resumed')) this.open();
           try {{ {body}; }} catch (error) {{ this.append(0); return error.message; }}
           await this.pause();
         }}"
    ));
    let (results, ()) = tokio::join!(biased; join_all(ORDER_IDS.map(|id| pay_order(&host, id))), async {
        call_method(&host, "a", "open").await.unwrap();
        wait_for_log(&host, ORDER_IDS.len() * charge_count).await;
        host.call_method("Test", "a", "append", json!(["resumed"])).await.unwrap();
        call_method(&host, "a", "reset").await.unwrap_err();
        host.call_method("Test", "a", "append", json!(["go"])).await.unwrap();
    });
    for result in results {
        assert_eq!(result, Ok(Value::Null), "{body}");
    }
    wait_for_log(&host, 1).await.len() - 2
}

#[tokio::test]
async fn step_of_a_shared_function_belongs_to_the_call_that_runs_it() {
    for body in [
        "if (id === 'a') await this.opened.promise; await this.charge('x', id)",
        "await (this.client ??= (id) => this.charge('x', id))(id); await this.opened.promise",
        "this.run ??= (job) => job(); if (id === 'a') await this.opened.promise; await this.run(() => this.charge('x', id))",
        "this.client ??= (id) => this.charge('x', id); if (id === 'a') await scheduler.wait(50); await this.client(id)",
        "this.client ??= (id) => this.charge('x', id); if (id === 'a') await this.opened.promise; await this.client(id)",
        "await (this.tail = (this.tail ?? this.opened.promise).then(() => this.charge('x', id)))",
    ] {
        assert_eq!(count_charges(body, 1).await, ORDER_IDS.len(), "{body}");
    }
}

#[tokio::test]
async fn queued_step_of_a_handle_belongs_to_the_call_of_that_handle() {
    let body = "const call = this.ctx.getCall();
        await this.enqueue(() => call.step('x', async () => { await scheduler.wait(1); this.append(id); }))";
    assert_eq!(count_charges(body, 1).await, ORDER_IDS.len());
}

#[tokio::test]
async fn queued_step_of_an_instance_per_call_belongs_to_its_call() {
    let host = InstanceKind::DeclaredPerCall.start_host(&format!(
        "{MEMBERS} pay(id) {{
           this.open();
           return this.enqueue(() => this.ctx.step('x', async () => {{ await scheduler.wait(5); this.append(id); return id; }}));
         }}"
    ));
    assert_eq!(join_all(ORDER_IDS.map(|id| pay_order(&host, id))).await, ORDER_IDS.map(|id| Ok(json!(id))));
    assert_eq!(wait_for_log(&host, 0).await.len(), ORDER_IDS.len());
}

#[tokio::test]
async fn step_of_a_handle_can_write_in_the_queue_of_a_read_only_call() {
    let host = start_class(&format!(
        "{MEMBERS} wait() {{ return this.enqueue(async () => {{}}); }}
         pay(id) {{
           const call = this.ctx.getCall();
           this.open();
           return this.enqueue(() => call.step('x', async () => {{ await scheduler.wait(1); this.append(id); }}));
         }}"
    ));
    let request = create_call_request("Test", "a", "pay", &json!(["a"]));
    tokio::try_join!(biased; call_read_only(&host, "a", "wait"), host.execute_json(request)).unwrap();
    assert_eq!(read_log(&host).await, json!(["a"]));
}

#[tokio::test]
async fn step_of_a_handle_throws_once_its_call_has_ended() {
    let host = start_class(
        "static durableMethods = ['pay'];
         pay() { this.call ??= this.ctx.getCall(); return this.call.step(`${Math.random()}`, () => this.append(1)); }",
    );
    call_method(&host, "a", "pay").await.unwrap();
    assert_contains(&call_method(&host, "a", "pay").await.unwrap_err().message, "needs an unfinished call");
    assert_eq!(read_log(&host).await, json!([1]));
}

/// Only a deploy refuses it, so a deployment that is already running keeps working.
#[tokio::test]
async fn plain_step_runs_on_a_shared_instance() {
    for kind in InstanceKind::SHARED {
        let host = kind
            .start_host("static durableMethods = ['pay']; pay(id) { return this.ctx.step('x', () => id); }");
        assert_eq!(pay_order(&host, "a").await, Ok(json!("a")), "{kind:?}");
    }
}

/// Such code runs only if version 0.4.0 or earlier has deployed it.
#[tokio::test]
#[should_panic(expected = "a finished step has run again")]
async fn queued_plain_step_does_not_run_again() {
    let host = start_class(&format!(
        "{MEMBERS} reset() {{ this.ctx.abort(); }}
         async pay(id) {{
           const isResumed = this.readLog().includes('resumed');
           const pay = () => this.ctx.step(id, () => this.append(id));
           await (isResumed ? pay() : this.enqueue(pay));
           await this.pause();
         }}"
    ));
    tokio::join!(biased; join_all(ORDER_IDS.map(|id| pay_order(&host, id))), async {
        call_method(&host, "a", "open").await.unwrap();
        wait_for_log(&host, ORDER_IDS.len()).await;
        host.call_method("Test", "a", "append", json!(["resumed"])).await.unwrap();
        call_method(&host, "a", "reset").await.unwrap_err();
        host.call_method("Test", "a", "append", json!(["go"])).await.unwrap();
    });
    assert_eq!(wait_for_log(&host, 0).await.len(), ORDER_IDS.len() + 2, "a finished step has run again");
}

/// Expressions that run `write()` once in a step. Some are rejected.
const STEPS: [&str; 11] = [
    "step('a', write)",
    "step('a', async () => { await scheduler.wait(1); write(); })",
    "step('a', async () => { await this.env.Test.getByName('b').readLog(); write(); })",
    "step('a', () => { write(); throw new Error('failure'); })",
    "step('a', async () => { await this.env.Test.getByName('b').readLog(); write(); throw new Error('failure'); })",
    "step('a', () => { write(); return 'x'.repeat(5 << 20); })",
    "step('a', () => { write(); return () => {}; })",
    "step('a', async () => { await step('b', write); throw new Error('failure'); })",
    "step('a', () => { if (!globalThis.hasFailed) throw globalThis.hasFailed = true; write(); }, { maxAttempts: 2, retryDelayMs: 1 })",
    "Promise.all([step('a', write), step('b', () => { throw new Error('failure'); })])",
    "this.ctx.blockConcurrencyWhile(() => step('a', write))",
];

fn format_payment(body: &str) -> String {
    format!(
        "{TRANSFER_MEMBERS} static durableMethods = ['pay'];
         async pay() {{ const {{ step }} = this.ctx.getCall(), write = () => this.append('paid'); {body}; }}"
    )
}

#[tokio::test]
async fn exception_after_a_step_keeps_its_write_and_the_waiting_calls() {
    for step in STEPS {
        for kind in InstanceKind::ALL {
            let mut host =
                kind.start_host(&format_payment(&format!("await {step}; throw new Error('failure')")));
            let (transfer, result) = run_beside_transfer(&host, pay_order(&host, "a")).await;
            let expected = [Some((ErrorCode::ApplicationError, Outcome::Unknown)), None];
            assert_eq!([&result, &transfer].map(get_failure), expected, "{kind:?}: {step}");
            host.fail_over();
            assert_eq!(pay_order(&host, "a").await, result, "{kind:?}: {step}");
            assert_eq!(read_log(&host).await, json!(["debit", "paid", "credit"]), "{kind:?}: {step}");
        }
    }
}

#[tokio::test]
async fn rollback_after_a_step_undoes_only_the_later_writes() {
    for step in STEPS {
        for kind in InstanceKind::ENTITIES {
            let body = format!(
                "try {{ await {step}; }} finally {{ this.append('lost'); throw new Error('failure'); }}"
            );
            let host = kind.start_host(&format_payment(&body));
            assert_eq!(
                pay_order(&host, "a").await.unwrap_err().outcome,
                Outcome::Unknown,
                "{kind:?}: {step}"
            );
            assert_eq!(read_log(&host).await, json!(["paid"]), "{kind:?}: {step}");
        }
    }
}

#[tokio::test]
async fn step_does_not_run_again_after_a_reset_that_follows_it_at_once() {
    let body =
        "await step('a', write); if (!this.readLog().includes('go')) this.ctx.abort(); this.append('done')";
    for kind in InstanceKind::ALL {
        let host = kind.start_host(&format_payment(body));
        assert_contains(&call_method(&host, "a", "pay").await.unwrap_err().message, "will be resumed");
        host.run_sql("Test", "a", "INSERT INTO log VALUES ('go')").await.unwrap();
        assert_eq!(wait_for_log(&host, 3).await, ["paid", "go", "done"], "{kind:?}");
    }
}

#[tokio::test]
async fn transactions_undo_the_writes_of_steps() {
    for body in [
        "await step('a', () => this.ctx.storage.transactionSync(() => { write(); throw new Error('failure'); }))",
        "await this.ctx.storage.transaction(async () => { await step('a', write); throw new Error('failure'); })",
    ] {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format_payment(body));
            assert_contains(&pay_order(&host, "a").await.unwrap_err().message, "failure");
            assert_eq!(read_log(&host).await, json!([]), "{kind:?}: {body}");
        }
    }
}

#[tokio::test]
async fn steps_commit_without_waiting_for_the_relays() {
    let host = start_class(&format_payment("for (const name of 'abc') await step(name, write)"));
    host.log.set_paused(true);
    let (result, ()) = tokio::join!(pay_order(&host, "a"), async {
        let deadline = Instant::now() + Duration::from_secs(20);
        while host.log.get_unconfirmed_count() < 4 {
            assert!(Instant::now() < deadline, "three steps and the result have not made four commits");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        host.log.set_paused(false);
    });
    result.unwrap();
}

/// Another call is rolled back three times, each time while the step's callback waits. Its third call waits for the step.
#[tokio::test]
async fn rollbacks_of_other_calls_restart_the_steps_of_a_shared_instance_only_twice() {
    for kind in InstanceKind::ENTITIES {
        let members = format_payment(
            "await step('a', async () => { write(); while (!globalThis.isReleased) await scheduler.wait(1); })",
        ) + "fail() { this.append('lost'); throw new Error(); } release() { globalThis.isReleased = true; }";
        let config = pindb_runtime::HostConfig { alarm_retry_delay_ms: 1, ..Default::default() };
        let host = kind.start_host_with_config(&members, config);
        let count_runs = |rollback_count: usize| if kind.is_shared() { rollback_count + 1 } else { 1 };
        let (result, ()) = tokio::join!(biased; pay_order(&host, "a"), async {
            for rollback_count in 0..if kind.is_shared() { 2 } else { 9 } {
                wait_for_log(&host, count_runs(rollback_count)).await;
                call_method(&host, "a", "fail").await.unwrap_err();
            }
            wait_for_log(&host, count_runs(2)).await;
            let (failure, release) =
                tokio::join!(biased; call_method(&host, "a", "fail"), release_from_other_client(&host));
            assert_eq!((failure.unwrap_err().code, release), (ErrorCode::ApplicationError, Ok(Value::Null)));
        });
        result.unwrap();
        assert_eq!(wait_for_log(&host, 0).await.len(), count_runs(2), "{kind:?}");
    }
}

/// A known issue: the delay of events ends after 10 s.
#[tokio::test]
#[should_panic(expected = "the step was restarted")]
async fn rollbacks_restart_a_step_of_over_ten_seconds_only_twice() {
    let step = "async () => { this.append('run'); await scheduler.wait(25_000); }";
    let members = format_payment(&format!("await step('a', {step})"))
        + "fail() { this.append('lost'); throw new Error(); }";
    let config = pindb_runtime::HostConfig { alarm_retry_delay_ms: 1, ..Default::default() };
    let host = InstanceKind::Shared.start_host_with_config(&members, config);
    let roll_back = async {
        for run_count in 1..=3 {
            wait_for_log(&host, run_count).await;
            call_method(&host, "a", "fail").await.unwrap_err();
        }
    };
    let restart = async {
        roll_back.await;
        wait_for_log(&host, 4).await;
    };
    tokio::select! { biased; _ = pay_order(&host, "a") => {}, () = restart => panic!("the step was restarted") }
}

/// A read of the default client would wait behind that client's delayed calls.
async fn release_from_other_client(host: &TestHost) -> Result<Value, CallError> {
    let mut request = create_read_only_request("a", "release");
    request.client_id = 1;
    host.execute_json(request).await
}

#[tokio::test]
async fn reads_do_not_overtake_a_delayed_write_of_their_own_client() {
    let members = format_payment(
        "await step('a', async () => { this.append('run'); while (!globalThis.isReleased) await scheduler.wait(1); })",
    )
        + "fail() { this.append('lost'); throw new Error(); } release() { globalThis.isReleased = true; }
        mark() { this.append('marked'); }";
    let config = pindb_runtime::HostConfig { alarm_retry_delay_ms: 1, ..Default::default() };
    let host = InstanceKind::Shared.start_host_with_config(&members, config);
    let (result, ()) = tokio::join!(biased; pay_order(&host, "a"), async {
        for run_count in 1..=2 {
            wait_for_log(&host, run_count).await;
            call_method(&host, "a", "fail").await.unwrap_err();
        }
        wait_for_log(&host, 3).await;
        let (write, call_log, sql_log, release) = tokio::join!(biased;
            call_method(&host, "a", "mark"),
            call_read_only(&host, "a", "readLog"),
            read_log(&host),
            release_from_other_client(&host),
        );
        assert_eq!([write.err(), release.err()], [None, None]);
        let expected = json!(["run", "run", "run", "marked"]);
        assert_eq!([&call_log.unwrap(), &sql_log], [&expected; 2]);
    });
    result.unwrap();
}

/// After the slow read, the entity defers all jobs for a moment, so `release` is deferred behind the delayed `fail`.
#[tokio::test]
async fn a_deferred_read_overtakes_the_delayed_call_of_another_client() {
    let members = format_payment(
        "await step('a', async () => { write(); while (!globalThis.isReleased) await scheduler.wait(1); })",
    )
        + "fail() { this.append('lost'); throw new Error(); } release() { globalThis.isReleased = true; }
        readSlowly() { for (const endMs = Date.now() + 600; Date.now() < endMs; ); }";
    let config = pindb_runtime::HostConfig { alarm_retry_delay_ms: 1, ..Default::default() };
    let host = InstanceKind::Shared.start_host_with_config(&members, config);
    let (result, ()) = tokio::join!(biased; pay_order(&host, "a"), async {
        for run_count in 1..=2 {
            wait_for_log(&host, run_count).await;
            call_method(&host, "a", "fail").await.unwrap_err();
        }
        wait_for_log(&host, 3).await;
        let mut slow_read = create_read_only_request("a", "readSlowly");
        slow_read.client_id = 1;
        let (failure, read, release) = tokio::join!(biased;
            call_method(&host, "a", "fail"),
            host.execute_json(slow_read),
            release_from_other_client(&host),
        );
        assert_eq!((failure.unwrap_err().code, read.err(), release.err()), (ErrorCode::ApplicationError, None, None));
    });
    result.unwrap();
    assert_eq!(wait_for_log(&host, 0).await.len(), 3);
}

/// If the read waited for the write, the write would restart the step at the end of the delay.
#[tokio::test]
async fn read_does_not_wait_for_a_delayed_write_of_another_visitor() {
    let members = format_payment(
        "await step('a', async () => { this.append('run'); while (!globalThis.isReleased) await scheduler.wait(1); })",
    ) + "fail() { this.append('lost'); throw new Error(); } release() { globalThis.isReleased = true; }";
    let config = pindb_runtime::HostConfig { alarm_retry_delay_ms: 1, ..Default::default() };
    let host = InstanceKind::Shared.start_host_with_config(&members, config);
    let (result, ()) = tokio::join!(biased; pay_order(&host, "a"), async {
        for run_count in 1..=2 {
            wait_for_log(&host, run_count).await;
            call_method(&host, "a", "fail").await.unwrap_err();
        }
        wait_for_log(&host, 3).await;
        let [write, read] = [create_call_request("Test", "a", "fail", &json!([])), create_read_only_request("a", "release")]
            .map(|mut request| {
                request.is_client_id_shared = true;
                host.execute_json(request)
            });
        let (write, read) = tokio::join!(biased; write, read);
        assert_eq!((write.unwrap_err().code, read), (ErrorCode::ApplicationError, Ok(Value::Null)));
    });
    result.unwrap();
    assert_eq!(read_log(&host).await, json!(["run", "run", "run"]));
}

/// Each run stores another step beside the long one, before the rollback.
#[tokio::test]
async fn rollbacks_restart_a_step_only_twice_although_its_call_stores_other_steps() {
    let members = "static durableMethods = ['pay'];
        async pay() {
          const call = this.ctx.getCall();
          const work = call.step('work', async () => {
            this.append('started');
            while (!globalThis.isReleased) await scheduler.wait(1);
          });
          await call.step(`progress-${this.readLog().length}`, () => {});
          this.append('progress');
          await work;
        }
        fail() { this.append('lost'); throw new Error(); }
        release() { globalThis.isReleased = true; }";
    let config = pindb_runtime::HostConfig { alarm_retry_delay_ms: 1, ..Default::default() };
    let host = InstanceKind::Shared.start_host_with_config(members, config);
    let (result, ()) = tokio::join!(biased; pay_order(&host, "a"), async {
        for run_count in 1..=2 {
            wait_for_log(&host, 2 * run_count).await;
            call_method(&host, "a", "fail").await.unwrap_err();
        }
        wait_for_log(&host, 6).await;
        let (failure, release) =
            tokio::join!(biased; call_method(&host, "a", "fail"), release_from_other_client(&host));
        assert_eq!((failure.unwrap_err().code, release), (ErrorCode::ApplicationError, Ok(Value::Null)));
    });
    result.unwrap();
    let log = wait_for_log(&host, 0).await;
    assert_eq!(log.iter().filter(|value| *value == "started").count(), 3, "{log:?}");
}
