//! What an exception rolls back.

use pindb_javascript::{JavaScriptConfig, load_application};
use pindb_runtime::Outcome::{self, NotApplied, Unknown};
use pindb_runtime::testing::TestHost;
use serde_json::{Value, json};

use crate::support::*;

const HELPERS: &str = "error = new Error('failure');
    fail() { this.append(1); throw this.error; }
    async failNow() { this.fail(); }
    async failLater() { await scheduler.wait(1); this.fail(); }
    async *listOne() { yield 1; }";

/// Runs the method `run` of `members`, which must throw, and compares the log that survives a failover.
async fn check_failure(members: &str, expected_outcome: Outcome, expected_log: Value) {
    let mut host = start_class(members);
    let error = call_method(&host, "a", "run").await.unwrap_err();
    assert_contains(&error.message, "failure");
    assert_eq!(error.outcome, expected_outcome, "{members}");
    host.fail_over();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), expected_log, "{members}");
}

#[tokio::test]
async fn exception_before_any_await_rolls_back_everything() {
    for members in [
        "run() { this.append(1); throw new Error('failure'); }",
        "run() { this.append(1); throw 'failure'; }",
        "run() { this.append(1); return Promise.reject('failure'); }",
        "run() { this.append(1); return { toJSON() { throw new Error('failure'); } }; }",
        "async run() { this.append(1); throw new Error('failure'); }",
        "async run() { this.append(1); return { toJSON() { throw new Error('failure'); } }; }",
        "run() { this.append(1); queueMicrotask(() => { throw new Error('failure'); }); }",
        "async run() { this.append(1); throw { reason: 'failure' }; }",
        "async run() { await this.#a(); } async #a() { await this.#b(); }
         async #b() { this.append(1); throw new Error('failure'); }",
        "async run() { await (async () => (this.append(1), this.sql.exec('SELECT failure')))(); }",
        "run() { this.ctx.storage.transactionSync(() => this.append(1)); throw new Error('failure'); }",
        "run() { this.append(1); try { this.ctx.abort('failure'); } catch { return 'ignored'; } }",
    ] {
        check_failure(members, NotApplied, json!([])).await;
    }
}

#[tokio::test]
async fn exception_rolls_back_exactly_its_turn() {
    for (pause, expected_outcome, expected_log) in [
        ("null", NotApplied, json!([])),
        ("this.ctx.storage.get('key')", NotApplied, json!([])),
        ("scheduler.wait(1)", Unknown, json!([1])),
        ("this.ctx.storage.sync()", Unknown, json!([1])),
    ] {
        let body = format!("this.append(1); await {pause}; this.append(2); throw new Error('failure');");
        check_failure(&format!("async run() {{ {body} }}"), expected_outcome, expected_log.clone()).await;
        check_failure(
            &format!("async run() {{ await this.#a(); }} async #a() {{ {body} }}"),
            expected_outcome,
            expected_log,
        )
        .await;
    }
}

#[tokio::test]
async fn exception_rolls_back_wherever_the_call_throws_it() {
    for body in [
        "await this.failLater();",
        "this.error = 'failure'; await null; await this.failLater();",
        "return scheduler.wait(1).then(() => this.fail());",
        "await Promise.reject().catch(() => this.fail()).then(() => 1).finally(() => {});",
        "await scheduler.wait(1).then(() => this.failLater());",
        "await Promise.all([null, (async () => await this.failLater())()]);",
        "try { await Promise.reject(); } catch { await this.failLater(); }",
        "try { await Promise.reject(); } finally{await this.failLater()}",
        "for await (const _ of this.listOne()) await this.failLater()",
        "outer: for (;;) for await (const _ of this.listOne()) break outer; await this.failLater();",
        "const self = this; for await (const _ of (async function* () { await null; self.fail(); })());",
    ] {
        check_failure(&format!("{HELPERS} async run() {{{body}}}"), NotApplied, json!([])).await;
    }
}

#[tokio::test]
async fn code_that_runs_while_an_exception_propagates_does_not_commit_the_writes_before_it() {
    for attempt in [
        "this.fail()",
        "await null; this.fail()",
        "await this.failNow()",
        "await(this.failLater())",
        "await (async () => this.failLater())()",
        "await (async ({ value } = {}) => { return this.failNow(); })()",
        "await scheduler.wait(1).then(() => this.failNow()).then(() => 1)",
        "await this.failLater().finally(() => this.readLog())",
        "await Promise.all([null, this.failLater()])",
        "for await (const _ of this.listOne()) this.fail()",
        "await Promise.race([this.failLater(), new Promise(() => {})])",
        "await new Promise((resolve, reject) => this.failNow().then(resolve, reject))",
        "await (async (_ = Date.now()) => this.fail())()",
        "const self = this; for await (const _ of (async function* () { self.fail(); })());",
    ] {
        for (clauses, expected_outcome, expected_log) in [
            ("finally { this.readLog(); }", NotApplied, json!([])),
            ("finally { for (;;) break; this.append(2); }", NotApplied, json!([])),
            ("finally { await scheduler.wait(1); }", Unknown, json!([1])),
            ("finally { await null; this.append(2); await null; }", NotApplied, json!([])),
            ("finally { switch (1) { case 1: this.readLog(); break; } }", NotApplied, json!([])),
            ("catch (cause) { if (cause) throw new Error('failure', { cause }); }", NotApplied, json!([])),
            ("catch (error) { this.append(2); throw error; }", NotApplied, json!([])),
        ] {
            let members = format!("{HELPERS} async run() {{ try {{ {attempt} }} {clauses} }}");
            check_failure(&members, expected_outcome, expected_log).await;
        }
    }
}

#[tokio::test]
async fn rows_that_a_failed_statement_keeps_are_rolled_back_with_the_call() {
    for resolution in ["FAIL", "ROLLBACK", "ABORT"] {
        let host = start_class(&format!(
            "run() {{ this.sql.exec('INSERT OR {resolution} INTO log VALUES (1), (1)'); }}"
        ));
        host.run_sql("Test", "a", "CREATE UNIQUE INDEX log_by_value ON log (value)").await.unwrap();
        let error = call_method(&host, "a", "run").await.unwrap_err();
        assert_contains(&error.message, "UNIQUE");
        assert_eq!(error.outcome, NotApplied, "{resolution}");
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]), "{resolution}");
    }
}

#[tokio::test]
async fn rollback_of_the_first_turn_includes_the_constructor() {
    for attempt in ["this.fail()", "await this.failNow()"] {
        for (statement, expected_outcome, expected_log) in [
            ("scheduler.wait(1e6)", NotApplied, json!(["constructed"])),
            ("await null; this.append(3)", NotApplied, json!(["constructed"])),
            ("await this.ctx.storage.put('key', 3)", NotApplied, json!(["constructed"])),
            // A wait ends the first turn, so the exception rolls back only the second.
            ("await scheduler.wait(1); this.append(3)", Unknown, json!(["constructed", 1, 2, "constructed"])),
            // A failure during the first turn must not wait for the timer.
            ("Promise.reject(this.error); await scheduler.wait(1e6)", NotApplied, json!(["constructed"])),
        ] {
            let members = format!(
                "{HELPERS} constructor(ctx, env) {{ super(ctx, env); this.append('constructed'); }}
                 async run() {{ try {{ {attempt} }} finally {{ this.append(2); {statement}; }} }}"
            );
            check_failure(&members, expected_outcome, expected_log).await;
        }
    }
}

#[tokio::test]
async fn call_that_succeeds_keeps_the_writes_of_a_helper_that_threw() {
    for body in [
        "try { await attempt(); } finally { return; }",
        "for (;;) try { await attempt(); } finally { break; }",
        "outer: try { await attempt(); } finally { for (;;) break outer; }",
        "try { try { await attempt(); } finally { await scheduler.wait(1); } } catch {}",
        "try { await attempt(); } catch (error) { if (error) return; throw error; }",
        "try { throw 1; } catch { await attempt(); } finally { return; }",
        "await attempt().then(() => 1).finally(() => {}).catch(() => {});",
        "await Promise.allSettled([attempt()]);",
        "await Promise.any([attempt(), scheduler.wait(1)]); while (!this.readLog().length) await scheduler.wait(1);",
        "await Promise.all([attempt()]).then(null, () => {});",
        "let shared; (async (_ = shared = scheduler.wait(1)) => this.fail())().catch(() => {}); await shared;",
    ] {
        for helper in ["failNow", "failLater"] {
            let host = start_class(&format!(
                "{HELPERS} async run() {{ const attempt = () => this.{helper}(); {body} }}"
            ));
            call_method(&host, "a", "run").await.unwrap();
            assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1]), "{helper}: {body}");
        }
    }
}

#[tokio::test]
async fn unhandled_rejection_in_a_turn_without_writes_fails_no_call() {
    let host = start_class(
        "async run() { this.append(1); await scheduler.wait(1); Promise.reject(); await scheduler.wait(1); this.append(2); }",
    );
    call_method(&host, "a", "run").await.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1, 2]));
}

#[tokio::test]
async fn passing_a_caught_error_to_another_call_keeps_the_writes() {
    for statement in [
        "try { await this.#fail(); } catch (error) { this.waiter.reject(error); }",
        "this.#fail().catch(this.waiter.reject);",
        "this.#fail().catch(() => {}); this.waiter.reject(new Error('failure'));",
    ] {
        let host = start_class(&format!(
            "waiter = Promise.withResolvers();
             wait() {{ return this.waiter.promise; }}
             async #fail() {{ throw new Error('failure'); }}
             async cancel() {{ this.append(1); {statement} await scheduler.wait(1); }}"
        ));
        let (waited, cancelled) =
            tokio::join!(biased; call_method(&host, "a", "wait"), call_method(&host, "a", "cancel"));
        assert_contains(&waited.unwrap_err().message, "failure");
        cancelled.unwrap();
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1]), "{statement}");
    }
}

#[tokio::test]
async fn bundle_from_another_tool_rolls_back_too() {
    let source =
        format_main_module("", "async run() { await null; this.append(1); throw new Error('failure'); }");
    let bundle =
        json!({ "format_version": 1, "main": "index.js", "modules": { "index.js": { "source": source } } });
    let application =
        load_application(&serde_json::from_value(bundle).unwrap(), &JavaScriptConfig::default());
    let host = TestHost::start(application.unwrap());
    assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, "failure");
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));
}

#[tokio::test]
async fn caught_exception_rolls_back_nothing() {
    let host = start_class(
        "async run() { try { await this.#fail(); } catch { this.append(2); } }
         async #fail() { this.append(1); throw new Error('failure'); }",
    );
    call_method(&host, "a", "run").await.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1, 2]));
}

#[tokio::test]
async fn calls_that_resume_in_one_turn_are_rolled_back_together() {
    check_calls_that_resume_together("run").await;
    check_calls_that_resume_together("runAsHelper").await;
}

async fn check_calls_that_resume_together(method: &str) {
    let host = start_class(
        "barrier = Promise.withResolvers(); count = 0;
         async runAsHelper(value) { return this.run(value); }
         async run(value) {
           if (++this.count === 6) this.barrier.resolve();
           await this.barrier.promise;
           this.append(value);
           if (value % 2) throw new Error('failure');
           if (value === 2) await scheduler.wait(1);
         }",
    );
    let calls = (0..6).map(|value| host.call_method("Test", "a", method, json!([value])));
    let successes: Vec<bool> = futures::future::join_all(calls).await.iter().map(Result::is_ok).collect();
    assert_eq!(successes, [false; 6]);
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));
}

#[tokio::test]
async fn rejecting_another_call_keeps_the_rejecting_calls_writes() {
    let host = start_class(
        "waiter = Promise.withResolvers();
         wait() { return this.waiter.promise; }
         async cancel() { this.append(1); this.waiter.reject(new Error('failure')); await scheduler.wait(1); }",
    );
    let (waited, cancelled) =
        tokio::join!(biased; call_method(&host, "a", "wait"), call_method(&host, "a", "cancel"));
    assert_contains(&waited.unwrap_err().message, "failure");
    cancelled.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1]));
}

#[tokio::test]
async fn constructor_runs_again_after_its_writes_were_rolled_back() {
    let host = start_class(
        "constructor(ctx, env) { super(ctx, env); this.append('constructed'); setTimeout(() => {}, 1e6); }
         run() { throw new Error('failure'); }",
    );
    call_method(&host, "a", "run").await.unwrap_err();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!(["constructed"]));
}

#[tokio::test]
async fn async_transaction_that_awaits_a_timer_fails_without_committing() {
    let host = start_class(
        "run() { return this.ctx.storage.transaction(async () => { this.append(1); await scheduler.wait(1); }); }",
    );
    assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, "only storage operations");
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));
}

#[tokio::test]
async fn async_transaction_rolls_back_only_its_own_writes() {
    let host = start_class(
        "async run() {
           const appendTwice = async (value) => { await null; this.append(value); await null; this.append(value); };
           await Promise.allSettled([
             this.ctx.storage.transaction(async () => { await appendTwice(1); throw new Error('failure'); }),
             this.ctx.storage.transaction(() => appendTwice(2)),
             appendTwice(3),
           ]);
         }",
    );
    call_method(&host, "a", "run").await.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([3, 3, 2, 2]));
}

#[tokio::test]
async fn storage_in_a_module_variable_cannot_reach_the_next_entity() {
    let source = InstanceKind::Shared.format_module(
        "let sql;",
        "run() { (sql ??= this.sql).exec('INSERT INTO log VALUES (1)'); throw 'failure'; }",
    );
    let host = TestHost::start(load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap());
    // A rollback drops the instance, which returns its isolate to the pool before the entity's next request.
    assert_eq!(call_method(&host, "a", "run").await.unwrap_err().get_description(), "failure");
    host.run_sql("Test", "a", "SELECT 1").await.unwrap();
    assert_contains(&call_method(&host, "b", "run").await.unwrap_err().message, "no longer exists");
}

#[tokio::test]
async fn transaction_that_awaits_a_later_transaction_fails_without_committing() {
    for kind in InstanceKind::ALL {
        let host = kind.start_host(
            "async run() {
               const first = this.ctx.storage.transaction(async () => { this.append(1); await second; });
               const second = this.ctx.storage.transaction(async () => this.append(2));
               await Promise.allSettled([first, second]);
             }",
        );
        assert_contains(
            &call_method(&host, "a", "run").await.unwrap_err().message,
            "no transaction that began outside it",
        );
        assert_eq!(read_log(&host).await, json!([]), "{kind:?}");
    }
}

#[tokio::test]
async fn transaction_that_is_rolled_back_after_resuming_its_own_call_fails_that_call() {
    let members = "async run() {
        const { storage } = this.ctx, { promise, resolve } = Promise.withResolvers();
        this.append(1);
        promise.then(() => {});
        await storage.transaction(async () => {
          try { storage.transactionSync(() => { resolve(); throw new Error('failure'); }); } catch {}
        });
      }";
    for host in [start_class(members), start_durable_object(members)] {
        let error = call_method(&host, "a", "run").await.unwrap_err();
        assert_contains(&error.message, "had settled a promise from outside it");
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));
    }
}
