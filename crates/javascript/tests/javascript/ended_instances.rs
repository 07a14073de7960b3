//! What the end of a call's own instance revokes, and which failed writes end a shared one.

use pindb_runtime::{ErrorCode, Outcome, ROLLBACK_RESET_MESSAGE};
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn job_of_a_call_that_was_not_applied_cannot_use_its_context() {
    for job in [
        "this.append(1)",
        "this.ctx.storage.kv.put('key', 1)",
        "this.ctx.storage.deleteAlarm()",
        "this.ctx.emit(1)",
    ] {
        let members = format!(
            "async runJob() {{ while (!globalThis.job) await scheduler.wait(1); await globalThis.job(); }}
             queueJob() {{ globalThis.job = () => {job}; throw new Error('declined'); }}"
        );
        let host = InstanceKind::DeclaredPerCall.start_host(&members);
        let [runner_result, result] = run_methods(&host, ["runJob", "queueJob"]).await;
        assert_eq!(get_failure(&result), Some((ErrorCode::ApplicationError, Outcome::NotApplied)), "{job}");
        assert_contains(&runner_result.unwrap_err().message, "an instance that no longer exists");
    }
}

#[tokio::test]
async fn rollback_in_a_shared_turn_ends_the_own_instances_of_that_turn_only() {
    let members = format!(
        "{TRANSFER_MEMBERS}
         async succeed() {{ await (globalThis.delay ??= Promise.withResolvers()).promise; this.append('lost'); }}
         async fail() {{ globalThis.delay.resolve(); this.append('failed'); throw new Error('declined'); }}"
    );
    for kind in InstanceKind::PER_CALL {
        let host = kind.start_host(&members);
        let (transfer_result, results) =
            run_beside_transfer(&host, run_methods(&host, ["succeed", "fail"])).await;
        let expected = [ErrorCode::Unavailable, ErrorCode::ApplicationError]
            .map(|code| Some((code, Outcome::NotApplied)));
        assert_eq!(results.each_ref().map(get_failure), expected, "{kind:?}");
        assert_eq!(get_failure(&transfer_result), None, "{kind:?}");
        assert_eq!(read_log(&host).await, json!(["debit", "credit"]), "{kind:?}");
    }
}

#[tokio::test]
async fn failure_in_a_later_turn_than_its_failed_write_ends_a_shared_instance() {
    for write in
        ["this.sql.exec('INSERT INTO log (rowid) VALUES (1)')", "this.ctx.storage.put({ key: () => {} })"]
    {
        let members = format!(
            "{TRANSFER_MEMBERS} async fail() {{ try {{ {write}; }} finally {{ await scheduler.wait(1); }} }}"
        );
        let host = start_shared_class(&members);
        let (transfer_result, _) = run_beside_transfer(&host, call_method(&host, "a", "fail")).await;
        assert_eq!(
            get_failure(&transfer_result),
            Some((ErrorCode::Unavailable, Outcome::Unknown)),
            "{write}"
        );
    }
}

/// More entities than isolates use a limiter, in which their calls time out. The limiter then runs their jobs.
#[tokio::test]
async fn timeout_in_a_module_level_limiter_is_not_reported_as_not_applied() {
    const ENTITY_COUNT: usize = 80;
    let members = "async charge() { while (this.readLog().length === 0) await scheduler.wait(5); this.append('charged'); }
        async pay() {
          const [queue, bank] = [(globalThis.queue ??= []), this.env.Test.getByName('a')];
          const runJob = () => bank.charge().finally(() => { queue.shift(); queue[0]?.(); });
          if (queue.push(runJob) === 1) runJob();
          await scheduler.wait(50);
          throw new Error('the charge timed out');
        }";
    for kind in [InstanceKind::Shared, InstanceKind::DeclaredPerCall] {
        let host = kind.start_host(members);
        let names: Vec<_> = (0..ENTITY_COUNT).map(|index| index.to_string()).collect();
        let results =
            futures::future::join_all(names.iter().map(|name| call_method(&host, name, "pay"))).await;
        host.call_method("Test", "a", "append", json!(["opened"])).await.unwrap();
        wait_for_log(&host, 1 + ENTITY_COUNT).await;
        for result in &results {
            assert_eq!(
                get_failure(result),
                Some((ErrorCode::ApplicationError, Outcome::Unknown)),
                "{kind:?}"
            );
        }
    }
}

/// The first runs a job as code of its own call, as p-limit and async-mutex do. The second runs it as code of the
/// previous job's call, as p-queue does.
const LIMITERS: [&str; 2] = [
    "if (queue.push(Promise.withResolvers()) > 1) await queue.at(-1).promise;
     try { return await job(); } finally { queue.shift(); queue[0]?.resolve(); }",
    "const { promise, resolve } = Promise.withResolvers();
     const runJob = () => job().then(resolve).finally(() => { queue.shift(); queue[0]?.(); });
     if (queue.push(runJob) === 1) runJob();
     return promise;",
];

#[tokio::test]
async fn call_that_fails_behind_another_call_in_a_module_level_limiter_is_unknown_and_frees_its_slot() {
    for limiter in LIMITERS {
        for wait in ["", "await scheduler.wait(1);"] {
            for kind in InstanceKind::PER_CALL {
                let host = kind.start_host(&format!(
                    "{TRANSFER_MEMBERS} async limit(job) {{ const queue = (globalThis.queue ??= []); {limiter} }}
                     hold() {{ return this.limit(() => this.waitForRelease()); }}
                     async pay() {{ this.limit(async () => this.append('charged')); {wait} throw new Error(); }}
                     write() {{ return this.limit(async () => this.append('written')); }}"
                ));
                let label = format!("{kind:?}: {wait} {limiter}");
                let (held, ()) = tokio::join!(biased; call_method(&host, "a", "hold"), async {
                    let result = call_method(&host, "a", "pay").await;
                    assert_eq!(get_failure(&result), Some((ErrorCode::ApplicationError, Outcome::Unknown)), "{label}");
                    // An idle entity could get another isolate, and so another limiter.
                    let [written, _] = run_methods(&host, ["write", "release"]).await;
                    written.expect(&label);
                });
                held.expect(&label);
                assert_eq!(read_log(&host).await, json!(["charged", "written"]), "{label}");
            }
        }
    }
}

#[tokio::test]
async fn promises_that_are_settled_or_freed_allow_not_applied_beside_other_calls() {
    for statement in [
        "await null",
        "new Promise(() => {})",
        "await Promise.all([this.ctx.storage.get('key'), Promise.resolve()])",
        "await this.ctx.storage.transaction(async () => {})",
    ] {
        for kind in InstanceKind::PER_CALL {
            let host = kind
                .start_host(&format!("{TRANSFER_MEMBERS} async run() {{ {statement}; throw new Error(); }}"));
            let (_, result) = run_beside_transfer(&host, call_method(&host, "a", "run")).await;
            assert_eq!(
                get_failure(&result),
                Some((ErrorCode::ApplicationError, Outcome::NotApplied)),
                "{statement}"
            );
        }
    }
}

/// A new attempt would wait for a wake-up that was rolled back.
#[tokio::test]
async fn call_that_has_run_in_a_rolled_back_turn_is_not_marked_for_a_restart() {
    let members = "async resume() { await new Promise((resolve) => (this.wake = resolve)); }
        async wait() { await new Promise(() => {}); }
        fail() { this.wake(); this.append(1); throw new Error('declined'); }";
    let [resumed, waiting, _] = run_methods(&start_shared_class(members), ["resume", "wait", "fail"]).await;
    let errors = [resumed, waiting].map(Result::unwrap_err);
    assert_eq!(errors.each_ref().map(|error| error.code), [ErrorCode::Unavailable; 2]);
    assert_eq!(errors.map(|error| error.message == ROLLBACK_RESET_MESSAGE), [false, true]);
}
