//! Entities that share an isolate stay separate.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{CallError, ErrorCode, HostConfig, Outcome};
use serde_json::{Value, json};

use crate::support::*;

const ENTITY_COUNT: usize = 200;

/// The buffer lowers the pool's target size to two isolates.
const PRELUDE: &str = "export const buffer = new ArrayBuffer(8 << 20); const isolateId = Math.random();
    let sharedPromise, isConsistent = true;";

/// `wait` returns once `release` has been called.
const WAITER: &str = "gate = Promise.withResolvers();
    async wait(code) { if (code) eval(code); await this.gate.promise; this.append(1); return [isolateId, isConsistent]; }
    release() { this.gate.resolve(); }";

fn start_host(members: &str, max_turn_cpu_ms: u64) -> TestHost {
    start_host_with_config(members, max_turn_cpu_ms, JavaScriptConfig::default())
}

fn start_host_with_config(members: &str, max_turn_cpu_ms: u64, config: JavaScriptConfig) -> TestHost {
    let source = format_main_module(PRELUDE, &format!("{WAITER} {members}"));
    let config = JavaScriptConfig { max_heap_mib: 32, ..config };
    let host_config = HostConfig { worker_threads: 2, max_turn_cpu_ms, ..Default::default() };
    TestHost::start_with_config(load_files(&[("index.js", &source)], &config).unwrap(), host_config)
}

async fn call_all_entities(host: &TestHost, method: &str) -> Vec<Result<Value, CallError>> {
    join_all((0..ENTITY_COUNT).map(async |index| call_method(host, &index.to_string(), method).await)).await
}

/// Runs `action` while every entity is in an await, and returns the results of those calls.
async fn run_beside_waiters(
    host: &TestHost,
    action: impl Future<Output = ()>,
) -> Vec<Result<Value, CallError>> {
    let waiters = tokio::task::unconstrained(call_all_entities(host, "wait"));
    let release_waiters = async {
        call_all_entities(host, "readLog").await;
        action.await;
        call_all_entities(host, "release").await;
    };
    tokio::join!(biased; waiters, release_waiters).0
}

#[tokio::test]
async fn awaiting_entities_share_a_few_isolates_and_keep_their_own_databases() {
    let host = start_host("", 10_000);
    let results = run_beside_waiters(&host, async {}).await;
    let isolate_ids: BTreeSet<_> = results.into_iter().map(|result| result.unwrap()[0].to_string()).collect();
    assert!(isolate_ids.len() <= ENTITY_COUNT / 4, "{} isolates", isolate_ids.len());
    assert_eq!(call_all_entities(&host, "readLog").await, vec![Ok(json!([1])); ENTITY_COUNT]);
}

#[tokio::test]
async fn promise_in_a_module_variable_resumes_each_entity_in_its_own_turn() {
    for expression in ["load()", "this.ctx.blockConcurrencyWhile(load)"] {
        let members = format!(
            "async run() {{
               const load = () => sharedPromise ??= scheduler.wait(50).then(() => 'loaded');
               this.append(await {expression});
             }}"
        );
        let host = start_host(&members, 10_000);
        assert_eq!(call_all_entities(&host, "run").await, vec![Ok(Value::Null); ENTITY_COUNT]);
        assert_eq!(call_all_entities(&host, "readLog").await, vec![Ok(json!(["loaded"])); ENTITY_COUNT]);
    }
}

#[tokio::test]
async fn promise_of_an_aborted_instance_is_rejected_for_other_entities() {
    let host = start_host(
        "async run() { await (sharedPromise ??= (setTimeout(() => this.ctx.abort('cancelled'), 50), scheduler.wait(1e6))); }",
        10_000,
    );
    for result in call_all_entities(&host, "run").await {
        assert_contains(&result.unwrap_err().message, "cancelled");
    }
}

#[tokio::test]
async fn runaway_synchronous_method_and_abort_fail_no_other_entity() {
    let host = start_host("run(code) { eval(code); }", 200);
    let action = async {
        for (method, code) in [
            ("run", "for (;;);"),
            ("run", "for (const list = [];;) list.push(new ArrayBuffer(1e6));"),
            ("wait", "this.ctx.abort();"),
        ] {
            host.call_method("Test", code, method, json!([code])).await.unwrap_err();
        }
    };
    assert!(run_beside_waiters(&host, action).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn no_entity_sees_the_module_state_of_interrupted_code() {
    let host = start_host("", 200);
    let action = async {
        let result = host.call_method("Test", "a", "wait", json!(["isConsistent = false; for (;;);"])).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::LimitExceeded);
    };
    let results = run_beside_waiters(&host, action).await;
    assert!(results.iter().any(Result::is_ok) && results.iter().any(Result::is_err));
    for (result, log) in results.into_iter().zip(call_all_entities(&host, "readLog").await) {
        match result {
            Ok(value) => assert_eq!((&value[1], log.unwrap()), (&json!(true), json!([1]))),
            Err(error) => {
                assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::NotApplied));
                assert_eq!(log.unwrap(), json!([]));
            }
        }
    }
}

#[tokio::test]
async fn a_method_that_was_interrupted_once_fails_no_other_method_in_any_entity() {
    let host = start_host("async runJob(loops) { await scheduler.wait(20); while (loops); }", 200);
    let run_job =
        async |name: &str, loops: bool| host.call_method("Test", name, "runJob", json!([loops])).await;
    run_job("first", false).await.unwrap();
    assert_eq!(run_job("first", true).await.unwrap_err().code, ErrorCode::LimitExceeded);
    let action = async {
        for name in ["second", "third"] {
            assert_eq!(run_job(name, true).await.unwrap_err().code, ErrorCode::LimitExceeded);
        }
    };
    assert!(run_beside_waiters(&host, action).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn busy_instances_wait_for_a_turn_within_the_cpu_limit() {
    let host = start_host("", 10_000);
    let code =
        "setTimeout(() => { for (const endMs = Date.now() + 3500; Date.now() < endMs; ); }); this.release();";
    let action = async {
        host.call_method("Test", "a", "wait", json!([code])).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    assert!(run_beside_waiters(&host, action).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn entities_are_served_while_a_loop_holds_their_isolate() {
    let config = JavaScriptConfig { max_isolate_wait_ms: 2000, ..Default::default() };
    let host = start_host_with_config("", 600_000, config);
    let mut looping_call =
        Box::pin(host.call_method("Test", "a", "wait", json!(["setTimeout(() => { for (;;); });"])));
    let action = async {
        tokio::time::timeout(Duration::from_millis(200), &mut looping_call).await.unwrap_err();
    };
    run_beside_waiters(&host, action).await;
    assert!(call_all_entities(&host, "readLog").await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn memory_of_other_instances_does_not_count_toward_the_heap_limit() {
    let host = start_host(
        "async run() { const list = new ArrayBuffer(1 << 20); await this.gate.promise; return list.byteLength; }",
        10_000,
    );
    let (results, _) = tokio::join!(biased; tokio::task::unconstrained(call_all_entities(&host, "run")), async {
        call_all_entities(&host, "readLog").await;
        call_all_entities(&host, "release").await
    });
    assert_eq!(results, vec![Ok(json!(1 << 20)); ENTITY_COUNT]);
}

#[tokio::test]
async fn abortable_promise_of_an_aborted_instance_is_rejected_for_other_entities() {
    for promise in [
        "this.env.Test.getByName('server').fetch('http://localhost/')",
        "scheduler.wait(1e6, { signal: new AbortController().signal })",
    ] {
        let members = format!(
            "fetch() {{ return scheduler.wait(1e6); }}
             async run() {{ await (sharedPromise ??= (setTimeout(() => this.ctx.abort('cancelled'), 50), {promise})); }}"
        );
        for result in call_all_entities(&start_host(&members, 10_000), "run").await {
            assert_contains(&result.unwrap_err().message, "cancelled");
        }
    }
}

/// The heaps have space for about eight isolates, and far more turns wait for the object store.
#[tokio::test]
async fn turns_that_wait_for_pages_leave_an_isolate_to_cached_entities() {
    let config = JavaScriptConfig { max_total_heap_mib: 128, ..Default::default() };
    let host = start_host_with_config("appendOne() { this.append(1); }", 10_000, config);
    call_cached_entities_during_page_faults(host, "readLog", 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn instances_that_wait_for_pages_do_not_return_to_the_last_free_isolate() {
    check_last_free_isolate("readLog").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_wait_for_pages_after_an_await_do_not_take_the_last_free_isolate() {
    check_last_free_isolate("readLater").await;
}

async fn check_last_free_isolate(method: &str) {
    let members = "appendOne() { this.append(1); }
        async readLater() { await new Promise((resolve) => setTimeout(resolve, 100)); return this.readLog(); }";
    call_cached_entities_during_page_faults(start_host_with_two_isolates(members), method, 1).await;
}

fn start_host_with_two_isolates(members: &str) -> TestHost {
    let source = format_main_module(&PRELUDE.replace("8 << 20", "24 << 20"), &format!("{WAITER} {members}"));
    let config = JavaScriptConfig { max_heap_mib: 32, max_total_heap_mib: 76, ..Default::default() };
    let host_config = HostConfig { worker_threads: 2, ..Default::default() };
    TestHost::start_with_config(load_files(&[("index.js", &source)], &config).unwrap(), host_config)
}

async fn evict_pages_of_all_entities(host: &mut TestHost) {
    assert!(call_all_entities(host, "appendOne").await.iter().all(Result::is_ok));
    host.source.enable_pages_on_demand();
    host.source.set_prefetch_delay(Duration::from_secs(3600));
    host.fail_over();
    // The schema is then known, so that the next turns fault only after they have reserved an isolate.
    assert!(call_all_entities(host, "release").await.iter().all(Result::is_ok));
}

/// Calls `method`, which reads the log, of every entity while the object store stalls. Once `fault_count` turns wait for
/// pages, other entities must be served.
async fn call_cached_entities_during_page_faults(mut host: TestHost, method: &str, fault_count: usize) {
    evict_pages_of_all_entities(&mut host).await;
    let store_lock = std::sync::Arc::new(tokio::sync::RwLock::new(()));
    let outage = store_lock.clone().write_owned().await;
    let (read_sender, mut read_receiver) = tokio::sync::mpsc::unbounded_channel();
    host.source.set_page_read_hook(move || {
        _ = read_sender.send(());
        drop(futures::executor::block_on(store_lock.read()));
        Ok(())
    });
    let call_cached_entity = async {
        for _ in 0..fault_count {
            read_receiver.recv().await;
        }
        for index in 0..ENTITY_COUNT {
            call_method(&host, &format!("cached-{index}"), "appendOne").await.unwrap();
        }
        drop(outage);
    };
    let results = tokio::join!(call_all_entities(&host, method), call_cached_entity).0;
    assert_eq!(results, vec![Ok(json!([1])); ENTITY_COUNT]);
}

#[tokio::test(flavor = "multi_thread")]
async fn turns_that_may_wait_for_pages_do_not_wait_for_a_turn_of_a_cached_entity() {
    let mut host = start_host_with_two_isolates("appendOne() { this.append(1); } spin() { for (;;); }");
    evict_pages_of_all_entities(&mut host).await;
    call_method(&host, "cached", "appendOne").await.unwrap();
    let read_logs = async {
        // If `spin` starts later than this, fewer of the calls overlap it.
        tokio::time::sleep(Duration::from_millis(200)).await;
        for index in 0..20 {
            assert_eq!(call_method(&host, &index.to_string(), "readLog").await, Ok(json!([1])));
        }
    };
    tokio::select! {
        biased;
        result = call_method(&host, "cached", "spin") => panic!("readLog has waited for spin: {result:?}"),
        () = read_logs => {}
    }
}
