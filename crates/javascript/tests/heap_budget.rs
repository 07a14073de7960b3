//! The bound on all JavaScript heaps. It applies to a process, so these tests have their own, and run one at a time.

use futures::future::join_all;
use pindb_javascript::{JavaScriptConfig, get_total_heap_bytes, load_application, set_free_memory_reader};
use pindb_runtime::testing::TestHost;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use serde_json::json;

const SOURCE: &str = r#"import { Entity } from "pindb:runtime";
    export class Test extends Entity {
      async allocate(byteCount) {
        this.buffer = new ArrayBuffer(byteCount);
        await new Promise((resolve) => this.resolve = resolve);
      }
      grow(byteCount) { this.buffer = new ArrayBuffer(byteCount); }
      release() { this.resolve?.(); }
      ping() {}
      fill(blockCount, blockMib) { return Array.from({ length: blockCount }, () => new Uint8Array(blockMib << 20)).length; }
    }"#;

static TEST_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

fn is_budget_error(error: &CallError) -> bool {
    error.message.contains("JavaScript heaps fill their share")
}

#[tokio::test]
async fn full_budget_refuses_calls_only_until_the_burst_has_ended() {
    let _guard = TEST_LOCK.lock().await;
    set_free_memory_reader(|| None);
    let bundle =
        json!({ "format_version": 1, "main": "index.js", "modules": { "index.js": { "source": SOURCE } } });
    let config = JavaScriptConfig { max_heap_mib: 32, max_total_heap_mib: 100, ..Default::default() };
    let host = TestHost::start(load_application(&serde_json::from_value(bundle).unwrap(), &config).unwrap());
    let call_all_entities = async |method, arguments: serde_json::Value| {
        let calls = (0..60).map(async |index: u32| {
            host.call_method("Test", &index.to_string(), method, arguments.clone()).await
        });
        tokio::task::unconstrained(join_all(calls)).await
    };
    for byte_count in [10 << 20, 2 << 20] {
        let (results, ()) = tokio::join!(biased; call_all_entities("allocate", json!([byte_count])), async {
            let pings = call_all_entities("ping", json!([])).await;
            assert!(byte_count < 10 << 20 || pings.iter().all(Result::is_ok), "large instances have displaced small ones");
            assert!(get_total_heap_bytes() <= 100 << 20);
            call_all_entities("release", json!([])).await;
        });
        let errors: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        assert!((1..results.len()).contains(&errors.len()), "{results:?}");
        // Beside a busy instance, the turn runs on and leaves its promise pending, so it may have queued a job.
        let expected =
            [(ErrorCode::Overloaded, Outcome::NotApplied), (ErrorCode::Unavailable, Outcome::Unknown)];
        let is_expected =
            |error: &CallError| is_budget_error(error) && expected.contains(&(error.code, error.outcome));
        assert!(errors.iter().copied().all(is_expected), "{errors:?}");
        assert!(errors.iter().any(|error| error.code == ErrorCode::Overloaded), "{errors:?}");

        let retry_allocation = async {
            let call = |method| host.call_method("Test", "a", method, json!([20 << 20]));
            while tokio::join!(biased; call("allocate"), call("release")).0.is_err() {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(60), retry_allocation).await.unwrap();
    }
}

#[tokio::test]
async fn a_refused_call_that_leaves_no_promise_pending_is_not_applied_beside_busy_instances() {
    let _guard = TEST_LOCK.lock().await;
    set_free_memory_reader(|| None);
    let bundle =
        json!({ "format_version": 1, "main": "index.js", "modules": { "index.js": { "source": SOURCE } } });
    let config = JavaScriptConfig { max_heap_mib: 32, max_total_heap_mib: 100, ..Default::default() };
    let host = TestHost::start(load_application(&serde_json::from_value(bundle).unwrap(), &config).unwrap());
    for byte_count in [2 << 20, 10 << 20] {
        let call_all_entities = async |method, byte_count: usize| {
            let calls = (0..60).map(async |index: u32| {
                host.call_method("Test", &index.to_string(), method, json!([byte_count])).await
            });
            tokio::task::unconstrained(join_all(calls)).await
        };
        // The waiting calls keep the instances busy, and there are more of them than isolates.
        let (_, results) = tokio::join!(biased; call_all_entities("allocate", 1), async {
            call_all_entities("ping", 0).await;
            let results = call_all_entities("grow", byte_count).await;
            call_all_entities("release", 0).await;
            results
        });
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        assert!(!errors.is_empty());
        for error in errors {
            assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, Outcome::NotApplied), "{error}");
            assert!(is_budget_error(error), "{error}");
        }
    }
}

#[tokio::test]
async fn a_heap_within_its_limit_does_not_exhaust_the_free_memory() {
    let _guard = TEST_LOCK.lock().await;
    set_free_memory_reader(|| Some((200_usize << 20).saturating_sub(get_total_heap_bytes())));
    let bundle =
        json!({ "format_version": 1, "main": "index.js", "modules": { "index.js": { "source": SOURCE } } });
    let config = JavaScriptConfig { max_heap_mib: 256, max_total_heap_mib: 1024, ..Default::default() };
    let host = TestHost::start(load_application(&serde_json::from_value(bundle).unwrap(), &config).unwrap());
    assert_eq!(host.call_method("Test", "a", "fill", json!([1, 20])).await.unwrap(), 1);
    for arguments in [json!([1, 220]), json!([220, 1])] {
        let error = host.call_method("Test", "a", "fill", arguments).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
    }
    host.call_method("Test", "b", "ping", json!([])).await.unwrap();
}
