//! X2 holds whichever path an exception takes.

use pindb_runtime::Outcome;
use pindb_runtime::testing::TestHost;
use serde_json::{Value, json};

use crate::support::*;

/// `fail` wakes `intrude`, so that another call runs while the exception propagates.
const HELPERS: &str = "failed = Promise.withResolvers();
    fail() { this.append('half'); this.failed.resolve(); throw new Error('failure'); }
    async failNow() { this.fail(); }
    async failSoon() { await null; this.fail(); }
    async failLater() { await scheduler.wait(1); this.fail(); }
    async intrude(writes) { await this.failed.promise; if (writes) this.append('other'); }";

const THROWERS: [&str; 4] = ["fail", "failNow", "failSoon", "failLater"];

/// Expressions whose promise is rejected with the exception of `attempt()`.
const PATHS: [&str; 20] = [
    "(async () => attempt())()",
    "Promise.race([(async () => attempt())(), new Promise(() => {})])",
    "Promise.race([(async () => { try { await attempt(); } finally { this.readLog(); } })()])",
    "Promise.all(new Set([(async () => attempt())()]))",
    "new Promise((resolve) => resolve(attempt()))",
    "new Promise((resolve, reject) => attempt().then(resolve, reject))",
    "new Promise((resolve) => resolve(attempt())).finally(() => this.readLog())",
    "new (class extends Promise {})((resolve) => resolve(attempt()))",
    "Promise.try(attempt)",
    "Array.fromAsync([1], attempt)",
    "(async function* () { yield attempt(); })().next()",
    "(async function* () { try { await attempt(); } finally { this.readLog(); } }).call(this).next()",
    "Array.fromAsync((async function* () { yield 1; yield* (async function* () { await attempt(); })(); })())",
    "Promise.race(new Set([(async () => attempt())()]))",
    "(async () => { for await (const _ of [(async () => attempt())()]); })()",
    "(async () => { for await (const _ of (async function* () { yield 1; yield attempt(); })()); })()",
    "(async function* () { yield* (async function* () { return attempt(); })(); })().next()",
    "(async (_ = Date.now()) => { await attempt(); })()",
    "(async (value = attempt()) => value)()",
    "Promise.resolve({ then: (resolve) => resolve(attempt()) })",
];

/// Starts a class for each thrower and path, with the method `run` made from `body`, in which `PATH` is the path.
fn start_each_path(body: &str) -> impl Iterator<Item = (TestHost, String)> {
    PATHS.iter().flat_map(move |path| {
        THROWERS.iter().map(move |thrower| {
            let body = format!("const attempt = () => this.{thrower}(); {}", body.replace("PATH", path));
            (start_class(&format!("{HELPERS} async run() {{ {body} }}")), body)
        })
    })
}

async fn read_log_after_failover(host: &mut TestHost, name: &str) -> Value {
    host.fail_over();
    call_method(host, name, "readLog").await.unwrap()
}

#[tokio::test]
async fn exception_that_fails_the_call_rolls_back_on_every_path() {
    for (mut host, body) in start_each_path("await PATH;") {
        let error = call_method(&host, "a", "run").await.unwrap_err();
        assert_contains(&error.message, "failure");
        assert_eq!(error.outcome, Outcome::NotApplied, "{body}");
        assert_eq!(read_log_after_failover(&mut host, "a").await, json!([]), "{body}");

        for writes in [false, true] {
            let (intrusion, result) = tokio::join!(biased;
                host.call_method("Test", "a", "intrude", json!([writes])),
                call_method(&host, "a", "run"),
            );
            assert_contains(&result.unwrap_err().message, "failure");
            let expected_log = if writes && intrusion.is_ok() { json!(["other"]) } else { json!([]) };
            assert_eq!(read_log_after_failover(&mut host, "a").await, expected_log, "{body}");
        }
    }
}

#[tokio::test]
async fn exception_that_nothing_waits_for_rolls_back_its_turn_and_fails_the_call() {
    for (mut host, body) in
        start_each_path("this.append(1); PATH; await this.failed.promise; this.append(2);")
    {
        let error = call_method(&host, "a", "run").await.unwrap_err();
        assert_contains(&error.message, "failure");
        let expected = match body.contains("failLater") {
            true => (Outcome::Unknown, json!([1])),
            false => (Outcome::NotApplied, json!([])),
        };
        assert_eq!((error.outcome, read_log_after_failover(&mut host, "a").await), expected, "{body}");
    }
}

#[tokio::test]
async fn caught_exception_commits_on_every_path() {
    for body in
        ["try { await PATH; } catch {}", "await PATH.catch(() => {});", "await Promise.allSettled([PATH]);"]
    {
        for (mut host, body) in start_each_path(body) {
            let (intrusion, result) = tokio::join!(biased;
                host.call_method("Test", "a", "intrude", json!([true])),
                call_method(&host, "a", "run"),
            );
            assert!(intrusion.is_ok() && result.is_ok(), "{result:?}: {body}");
            assert_eq!(read_log_after_failover(&mut host, "a").await, json!(["half", "other"]), "{body}");
        }
    }
}

#[tokio::test]
async fn exception_that_is_caught_after_a_waiting_finally_block_commits() {
    for statement in [
        "try { await PATH; } finally { await scheduler.wait(1); }",
        "await PATH.finally(() => scheduler.wait(1));",
        "await new Promise((resolve, reject) => PATH.finally(() => scheduler.wait(1)).then(resolve, reject));",
        "for await (const _ of (async function* () { try { yield await PATH; } finally { await scheduler.wait(1); } }).call(this));",
    ] {
        for (mut host, body) in start_each_path(&format!("try {{ {statement} }} catch {{}} this.append(1);"))
        {
            let result = call_method(&host, "a", "run").await;
            let log = read_log_after_failover(&mut host, "a").await;
            assert!(result.is_ok(), "{result:?}: {body}");
            assert_eq!(log, json!(["half", 1]), "{body}");
        }
    }
}

#[tokio::test]
async fn helper_that_is_not_awaited_fails_the_call_whose_transaction_it_shares() {
    for method in [
        "run() { this.append(1); this.failNow(); return 1; }",
        "async run() { const result = this.failNow(); await scheduler.wait(1); await result; }",
        "async run() { await this.ctx.storage.transaction(async () => { this.failNow(); }); }",
        "async run() { const result = this.failNow(); result.finally(() => {}); await result.catch(() => {}); }",
        "run() { this.failed.resolve(); this.append(1); this.ctx.storage.transaction(() => this.failSoon()); }",
    ] {
        let mut host = start_class(&format!("{HELPERS} {method}"));
        let error = call_method(&host, "a", "run").await.unwrap_err();
        assert_contains(&error.message, "nothing caught this exception");
        assert_eq!(error.outcome, Outcome::NotApplied, "{method}");
        assert_eq!(read_log_after_failover(&mut host, "a").await, json!([]), "{method}");
    }
}

#[tokio::test]
async fn race_handles_the_rejection_of_its_loser() {
    let mut host = start_class(&format!(
        "{HELPERS} hasEnded = false;
         async run() {{
           this.append(1);
           const loser = this.failLater().finally(() => this.hasEnded = true);
           try {{ await Promise.race([loser, Promise.reject()]); }} catch {{}}
           while (!this.hasEnded) await scheduler.wait(1);
           this.append(2);
         }}"
    ));
    call_method(&host, "a", "run").await.unwrap();
    assert_eq!(read_log_after_failover(&mut host, "a").await, json!([1, "half", 2]));
}

#[tokio::test]
async fn call_that_resumes_at_any_step_of_the_propagation_reads_only_what_commits() {
    const READER: &str = "async appendAndRead(jobCount) {
        await this.failed.promise; while (jobCount--) await null; this.append('other'); return this.readLog(); }";
    for path in PATHS {
        let mut host = start_class(&format!(
            "{HELPERS} {READER} async run() {{ const attempt = () => this.failSoon(); await {path}; }}"
        ));
        for job_count in 0..7 {
            let name = job_count.to_string();
            let (read_log, result) = tokio::join!(biased;
                host.call_method("Test", &name, "appendAndRead", json!([job_count])),
                call_method(&host, &name, "run"),
            );
            let log = read_log_after_failover(&mut host, &name).await;
            assert_eq!(
                log,
                if read_log.is_ok() { json!(["other"]) } else { json!([]) },
                "{job_count}: {path}"
            );
            assert!(
                result.is_err() && read_log.ok().is_none_or(|read_log| read_log == log),
                "{job_count}: {path}"
            );
        }
    }
}

#[tokio::test]
async fn caught_exception_that_also_rejects_an_unused_promise_rolls_back() {
    let body = "try { const result = PATH; result.finally(() => {}); await result; } catch {} await scheduler.wait(1);";
    for (mut host, body) in start_each_path(body) {
        let error = call_method(&host, "a", "run").await.unwrap_err();
        let log = read_log_after_failover(&mut host, "a").await;
        assert_eq!((error.outcome, log), (Outcome::NotApplied, json!([])), "{body}");
    }
}

#[tokio::test]
async fn unhandled_rejection_of_a_helper_without_writes_rolls_back_its_caller() {
    for helper in [
        "this.readLog(); throw new Error('failure');",
        "this.sql.exec('INSERT INTO log VALUES (abs(-9223372036854775808))');",
        "this.ctx.storage.transactionSync(() => this.fail());",
        "await this.ctx.storage.transaction(() => this.failSoon());",
    ] {
        let mut host = start_class(&format!(
            "{HELPERS} async #help() {{ {helper} }} run() {{ this.append(1); this.#help(); this.append(2); }}"
        ));
        let error = call_method(&host, "a", "run").await.unwrap_err();
        let log = read_log_after_failover(&mut host, "a").await;
        assert_eq!((error.outcome, log), (Outcome::NotApplied, json!([])), "{helper}");
    }
}

#[tokio::test]
async fn a_field_of_a_calls_promise_is_read_only_if_it_is_awaited() {
    let host = start_class(
        "getOrder() { return { seat: { row: 7 } }; }
         fail() { throw new Error('declined'); }
         async run() {
           const stub = this.env.Test.getByName('b');
           const [order, failure] = [stub.getOrder(), stub.fail()];
           const probes = [order.status === 'fulfilled', typeof failure.cancel === 'function'];
           const messages = await Promise.all([failure, order.missing].map((promise) => promise.catch((error) => error.message)));
           this.append(await order.seat.row.finally(() => {}));
           return [probes, messages];
         }",
    );
    let expected = serde_json::json!([[false, false], ["declined", "the result has no field \"missing\""]]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
    assert_eq!(read_log(&host).await, serde_json::json!([7]));
}
