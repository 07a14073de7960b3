//! A step's timeout and non-retryable errors, and what an inspection shows of its attempts.

use std::time::Duration;

use pindb_javascript::JavaScriptConfig;
use pindb_protocol::EntityKey;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{DurableCallDescription, Operation, Request};
use serde_json::json;

use crate::support::*;

fn start_durable_class(members: &str) -> TestHost {
    let prelude = r#"import { NonRetryableError } from "pindb:runtime";"#;
    let source = InstanceKind::DeclaredPerCall
        .format_module(prelude, &format!("static durableMethods = ['run']; {members}"));
    TestHost::start(load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap())
}

#[tokio::test]
async fn a_non_retryable_error_ends_the_attempts_of_enclosing_steps_too() {
    let host = start_durable_class(
        "async run() {
          const options = { maxAttempts: 9, retryDelayMs: 1 };
          const pay = () => { this.append('inner'); throw this.readLog().length < 3 ? new Error('busy') : new NonRetryableError('revoked'); };
          const book = () => { this.append('outer'); return this.ctx.step('pay', pay, options); };
          return await this.ctx.step('book', book, options).catch((error) => `${error.name}: ${error.message}`);
        }",
    );
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), "NonRetryableError: revoked");
    assert_eq!(read_log(&host).await, json!(["outer", "inner", "inner"]));
}

#[tokio::test]
async fn a_renamed_non_retryable_error_is_final_in_nested_steps_and_across_entities() {
    for error in [
        "new NonRetryableError('revoked', 'Declined')",
        "new (class extends NonRetryableError { name = 'Declined'; })('revoked')",
        "Object.assign(new NonRetryableError('revoked', 'Declined'), { uncloneable() {} })",
    ] {
        for pay in ["this.ctx.step('pay', () => this.pay(), options)", "this.env.Test.getByName('b').pay()"] {
            let host = start_durable_class(&format!(
                "pay() {{ throw {error}; }}
                 async run() {{
                   const options = {{ maxAttempts: 3, retryDelayMs: 1 }};
                   const book = () => {{ this.append('outer'); return {pay}; }};
                   const error = await this.ctx.step('book', book, options).catch((error) => error);
                   return [error.name, error.message, error instanceof NonRetryableError];
                 }}"
            ));
            let result = call_method(&host, "a", "run").await.unwrap();
            assert_eq!(read_log(&host).await, json!(["outer"]), "{error} in {pay}");
            assert_eq!(result, json!(["Declined", "revoked", true]), "{error} in {pay}");
        }
    }
}

#[tokio::test]
async fn an_attempt_past_its_timeout_is_aborted_and_retried() {
    let host = start_durable_class(
        "async run() {
          const hang = (_, signal) => new Promise((_, reject) => signal.addEventListener('abort', () => {
            this.append(signal.reason.name);
            reject(new Error('aborted'));
          }));
          const failure = await this.ctx.step('hang', hang, { timeoutMs: 5, maxAttempts: 2, retryDelayMs: 1 }).catch(String);
          const value = await this.ctx.step('quick', async (_, signal) => signal.aborted, { timeoutMs: 1e9 });
          return [failure, value, await this.ctx.step('bad', () => 1, { timeoutMs: 0 }).catch((error) => error.name)];
        }",
    );
    let expected = json!(["TimeoutError: the attempt has passed its timeoutMs of 5", false, "RangeError"]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
    assert_eq!(read_log(&host).await, json!(["TimeoutError", "TimeoutError"]));
}

#[tokio::test]
async fn a_step_with_an_unknown_option_does_not_run() {
    let host = start_durable_class(
        "async run() { return this.ctx.step('pay', () => this.append('paid'), { timeout: 5 }).catch(String); }",
    );
    let expected =
        "TypeError: step() has the options maxAttempts, retryDelayMs and timeoutMs, but not timeout";
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
    assert_eq!(read_log(&host).await, json!([]));
}

#[tokio::test]
async fn an_inspection_shows_the_pending_step_with_its_attempts_and_last_error() {
    let host = start_durable_class(
        "async run() {
          await this.ctx.step('hold', () => 1);
          const pay = () => { if (this.readLog().length === 0) throw new Error('the key is revoked'); };
          await this.ctx.step('pay', pay, { maxAttempts: Infinity, retryDelayMs: 1 });
        }",
    );
    let describe_calls = async || -> Vec<DurableCallDescription> {
        let request = Request::new(EntityKey::new("Test", "a").unwrap(), Operation::Inspect);
        serde_json::from_value(host.execute_json(request).await.unwrap()["durable_calls"].take()).unwrap()
    };
    let inspect_and_repair = async {
        let call = loop {
            tokio::time::sleep(Duration::from_millis(2)).await;
            let has_attempts = |call: &DurableCallDescription| {
                call.pending_steps.iter().any(|step| step.failed_attempt_count >= 3)
            };
            if let Some(call) = describe_calls().await.pop().filter(has_attempts) {
                break call;
            }
        };
        assert_eq!((call.method.as_str(), call.resume_time_ms, call.finished_step_count), ("run", None, 1));
        assert_eq!(Vec::from_iter(call.pending_steps.iter().map(|step| &step.name)), ["pay"]);
        assert_contains(&call.last_error.unwrap(), "Error: the key is revoked");
        host.call_method("Test", "a", "append", json!([1])).await.unwrap();
    };
    tokio::join!(call_method(&host, "a", "run"), inspect_and_repair).0.unwrap();
    assert_eq!(describe_calls().await, []);
}

#[tokio::test]
async fn no_attempt_starts_after_the_call_has_ended() {
    // The call ends during the retry delay, or during the attempt.
    for wait in ["", "await scheduler.wait(1);"] {
        let host = start_durable_class(&format!(
            "async run() {{
              const pay = async () => {{ this.append('attempt'); {wait} throw new Error('busy'); }};
              const step = this.ctx.step('pay', pay, {{ maxAttempts: 3, retryDelayMs: 1 }});
              this.ctx.waitUntil(step.catch(() => this.append('rejected')));
              for (let index = 0; index < 20; index++) await null;
            }}"
        ));
        call_method(&host, "a", "run").await.unwrap();
        assert_eq!(wait_for_log(&host, 2).await, ["attempt", "rejected"], "{wait}");
    }
}

#[tokio::test]
async fn an_abandoned_attempt_can_read_but_not_write() {
    const WRITES: &str = "[
        () => this.append('late'),
        () => this.ctx.storage.kv.put('key', 1),
        () => this.ctx.storage.setAlarm(Date.now() + 1e9),
        () => this.ctx.storage.deleteAll(),
        () => this.ctx.eraseResults(),
        () => this.ctx.emit('late'),
        () => this.ctx.send(this.env.Test.getByName('a'), 'append', ['late']),
    ]";
    for (options, expected) in [("maxAttempts: 2, timeoutMs: 5", "paid"), ("timeoutMs: 5", "TimeoutError")] {
        for kind in InstanceKind::ALL {
            let host = kind.start_host(&format!(
                "static durableMethods = ['run']; alarm() {{}}
                async run() {{
                  const {{ promise: finished, resolve }} = Promise.withResolvers();
                  let lateWork;
                  const pay = async () => {{
                    if (lateWork) return 'paid';
                    lateWork = finished.then(() => (this.readLog(), Promise.allSettled({WRITES}.map(async (write) => write()))));
                    await lateWork;
                  }};
                  const result = await this.ctx.getCall().step('pay', pay, {{ retryDelayMs: 1, {options} }}).catch((error) => error.name);
                  resolve();
                  const messages = (await lateWork).map(({{ reason }}) => reason?.message);
                  this.append(result);
                  return messages;
                }}"
            ));
            for message in call_method(&host, "a", "run").await.unwrap().as_array().unwrap() {
                assert_contains(&message.to_string(), "has timed out");
            }
            assert_eq!(read_log(&host).await, json!([expected]), "{kind:?}: {options}");
        }
    }
}

#[tokio::test]
async fn a_nested_step_of_a_timed_out_attempt_runs_only_for_a_retry() {
    for (max_attempts, expected) in [(1, json!([])), (2, json!(["paid"]))] {
        let host = start_durable_class(&format!(
            "async run() {{
              const {{ promise: finished, resolve }} = Promise.withResolvers();
              let payment;
              const book = () => payment ? 1 : (payment = finished.then(() => this.ctx.step('pay', () => this.append('paid'))));
              await this.ctx.step('book', book, {{ maxAttempts: {max_attempts}, retryDelayMs: 1, timeoutMs: 5 }}).catch(String);
              resolve();
              await payment.catch(String);
            }}"
        ));
        call_method(&host, "a", "run").await.unwrap();
        assert_eq!(read_log(&host).await, expected);
    }
}

#[tokio::test]
async fn an_exception_keeps_its_cloneable_fields_beside_an_uncloneable_one() {
    for error in [
        "Object.assign(new Error('declined'), fields, { response: new Response() })",
        "Object.assign(new Error('declined', { cause() {} }), fields)",
        "Object.defineProperty(Object.assign(new Error(), { status: 402, retry() {} }), 'code', { value: 'declined' })",
        "Object.assign(new Error('declined'), fields, { retryable() {} })",
        "{ ...fields, retry() {} }",
    ] {
        let host = start_durable_class(&format!(
            "run() {{
              const fields = {{ status: 402, code: 'declined' }};
              return this.ctx.step('pay', () => {{ throw {error}; }}).catch((error) => [error.status, error.code]);
            }}"
        ));
        assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!([402, "declined"]), "{error}");
    }
}

/// The queue starts the second job in the context of the first attempt.
#[tokio::test]
async fn a_failed_attempt_does_not_keep_later_jobs_of_its_queue_from_writing() {
    for (first_job, options) in [
        ("async () => { await scheduler.wait(1); throw new Error('busy'); }", "maxAttempts: 2"),
        (
            "() => new Promise((resolve) => signal.addEventListener('abort', () => setTimeout(resolve, 1)))",
            "timeoutMs: 5",
        ),
    ] {
        let host = start_shared_class(&format!(
            "static durableMethods = ['run'];
            jobs = [];
            addJob(job) {{
              return new Promise((resolve, reject) => {{
                const runJob = async () => {{ await job().then(resolve, reject); this.jobs.shift(); this.jobs[0]?.(); }};
                if (this.jobs.push(runJob) === 1) runJob();
              }});
            }}
            async run() {{
              const call = this.ctx.getCall();
              const first = call.step('first', (key, signal) => this.addJob({first_job}), {{ retryDelayMs: 1, {options} }});
              const write = async () => {{ await scheduler.wait(1); this.append('paid'); }};
              await Promise.all([first.catch(String), call.step('second', () => this.addJob(write))]);
            }}"
        ));
        call_method(&host, "a", "run").await.unwrap();
        assert_eq!(read_log(&host).await, json!(["paid"]), "{options}");
    }
}

#[tokio::test]
async fn a_running_nested_step_neither_writes_nor_retries_after_the_last_timeout_of_the_enclosing_step() {
    for max_attempts in [1, 2] {
        let host = start_durable_class(&format!(
            "async run() {{
              const {{ promise: finished, resolve }} = Promise.withResolvers();
              let payment, attemptCount = 0;
              const pay = async () => {{ attemptCount++; await finished; this.append('paid'); }};
              const book = () => (payment = this.ctx.step('pay', pay, {{ maxAttempts: 3, retryDelayMs: 1 }}));
              await this.ctx.step('book', book, {{ maxAttempts: {max_attempts}, retryDelayMs: 1, timeoutMs: 5 }}).catch(String);
              resolve();
              await payment.catch(String);
              return attemptCount;
            }}"
        ));
        assert_eq!((call_method(&host, "a", "run").await, read_log(&host).await), (Ok(json!(1)), json!([])));
    }
}

/// Returns the log after `late_work`, which a failed attempt has started, has waited for the end of the step.
async fn run_late_work(kind: InstanceKind, late_work: &str, max_attempts: u32) -> serde_json::Value {
    let host = kind.start_host(&format!(
        "static durableMethods = ['run'];
        async reserve(finished) {{ await finished; await scheduler.wait(1); this.append('late'); }}
        async run() {{
          const {{ promise: finished, resolve }} = Promise.withResolvers();
          let lateWork;
          const pay = () => {{
            if (lateWork) return;
            lateWork = {late_work};
            return Promise.all([lateWork, Promise.reject(new Error('busy'))]);
          }};
          await this.ctx.getCall().step('pay', () => pay(), {{ maxAttempts: {max_attempts}, retryDelayMs: 1 }}).catch(String);
          resolve();
          await lateWork.catch(String);
        }}"
    ));
    call_method(&host, "a", "run").await.unwrap();
    read_log(&host).await
}

/// A known issue: the code executes like the jobs of `steps_behind_a_failed_one_in_a_queue_write`.
#[tokio::test]
#[should_panic(expected = "the failed attempt has written")]
async fn code_that_outlives_the_callback_of_a_failed_attempt_cannot_write() {
    let log = run_late_work(InstanceKind::DeclaredPerCall, "this.reserve(finished)", 2).await;
    assert_eq!(log, json!([]), "the failed attempt has written");
}

/// A known issue: the code executes like the loop of `a_loop_that_a_failed_attempt_has_started_writes_for_later_steps`.
#[tokio::test]
#[should_panic(expected = "the failed attempt has written")]
async fn code_that_outlives_a_failed_attempt_cannot_write_on_a_shared_instance() {
    let log = run_late_work(InstanceKind::Shared, "this.reserve(finished)", 2).await;
    assert_eq!(log, json!([]), "the failed attempt has written");
}

#[tokio::test]
async fn a_loop_that_a_failed_attempt_has_started_writes_for_later_steps() {
    let host = start_shared_class(
        "static durableMethods = ['run']; entries = [];
        async flush() { await scheduler.wait(1); while (this.entries.length < 2) await scheduler.wait(1); this.append(this.entries.length); }
        run() {
          const add = () => {
            this.loop ??= this.flush();
            if (this.entries.push(1) === 1) throw new Error('busy');
            return this.loop;
          };
          return this.ctx.getCall().step('add', add, { maxAttempts: 2, retryDelayMs: 1 });
        }",
    );
    call_method(&host, "a", "run").await.unwrap();
    assert_eq!(read_log(&host).await, json!([2]));
}

/// Returns the log of a step whose `second_job` a queue starts in the context of another step's first attempt.
async fn run_queued_steps(
    kind: InstanceKind,
    first_job: &str,
    options: &str,
    second_job: &str,
) -> serde_json::Value {
    let host = kind.start_host(&format!(
        "static durableMethods = ['run']; {CHAINED_QUEUE_MEMBERS}
        async write() {{ this.append('first'); await scheduler.wait(1); this.append('second'); }}
        async run() {{
          const call = this.ctx.getCall();
          const first = call.step('first', (key, signal) => this.addJob({first_job}), {{ {options} }});
          await Promise.allSettled([first, call.step('second', () => this.addJob({second_job}))]);
        }}"
    ));
    call_method(&host, "a", "run").await.unwrap();
    read_log(&host).await
}

#[tokio::test]
async fn steps_behind_a_failed_one_in_a_queue_write() {
    let first_job = "async () => { await scheduler.wait(1); throw new Error('busy'); }";
    for second_job in ["() => this.write()", "() => scheduler.wait(1).then(this.write.bind(this))"] {
        for kind in [InstanceKind::Shared, InstanceKind::DeclaredPerCall] {
            let log = run_queued_steps(kind, first_job, "", second_job).await;
            assert_eq!(log, json!(["first", "second"]), "{kind:?}: {second_job}");
        }
    }
}

/// A known issue: the job executes like the helper of `an_overdue_attempt_cannot_write_through_a_helper_of_another_step`.
#[tokio::test]
#[should_panic(expected = "the job was refused")]
async fn a_job_that_starts_at_the_end_of_an_overdue_attempt_writes() {
    let first_job =
        "() => new Promise((resolve) => signal.addEventListener('abort', () => setTimeout(resolve, 1)))";
    let log =
        run_queued_steps(InstanceKind::DeclaredPerCall, first_job, "timeoutMs: 5", "() => this.write()")
            .await;
    assert_eq!(log, json!(["first", "second"]), "the job was refused");
}

#[tokio::test]
async fn an_overdue_attempt_cannot_write_through_a_helper_of_another_step() {
    for wait in ["undefined", "finished.promise"] {
        let host = start_durable_class(&format!(
            "async run() {{
              const [timedOut, finished] = [Promise.withResolvers(), Promise.withResolvers()];
              let write;
              const open = this.ctx.step('open', () => {{ write = () => this.append('late'); return {wait}; }});
              const credit = () => timedOut.promise.then(() => write()).finally(finished.resolve);
              await this.ctx.step('credit', credit, {{ timeoutMs: 5 }}).catch(timedOut.resolve);
              await Promise.all([open, finished.promise]);
            }}"
        ));
        call_method(&host, "a", "run").await.unwrap();
        assert_eq!(read_log(&host).await, json!([]), "{wait}");
    }
}
