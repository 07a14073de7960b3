//! Runaway code fails its own call, commits nothing, and leaves its entity usable.

use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{ErrorCode, HostConfig, Outcome};
use serde_json::json;

use crate::support::*;

async fn check_runaway(
    body: &str,
    host_config: HostConfig,
    expected_code: ErrorCode,
    expected_message: &str,
) {
    let config = JavaScriptConfig { max_heap_mib: 8, ..JavaScriptConfig::default() };
    let application = load_class(&format!("async run() {{ this.append(1); {body} }}"), &config);
    let host = TestHost::start_with_config(application, host_config);
    let error = call_method(&host, "a", "run").await.unwrap_err();
    assert_eq!((error.code, error.outcome), (expected_code, Outcome::NotApplied), "{body}");
    assert_contains(&error.message, expected_message);
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]), "{body}");
}

#[tokio::test]
async fn endless_computation_hits_the_cpu_limit() {
    for body in [
        "for (;;);",
        "for (;;) try { for (;;); } catch {}",
        "for (;;) await null;",
        "for (;;) new Promise(() => { for (;;); });",
        "for (;;) Promise.reject(new Error()).catch(() => {}), await null;",
        "for (;;) 'ab'.repeat(1e6).toUpperCase();",
        "const loop = () => { Promise.resolve().then(() => { for (;;); }).catch(loop); }; loop();",
        "Array(2 ** 32 - 1).includes(1);",
        "/(a+)+$/.test('a'.repeat(64) + 'b');",
        "for (;;) try { this.sql.exec('WITH n AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT count(*) FROM n'); } catch {}",
    ] {
        let host_config = HostConfig { max_turn_cpu_ms: 100, ..HostConfig::default() };
        check_runaway(body, host_config, ErrorCode::LimitExceeded, "CPU").await;
    }
}

#[tokio::test]
async fn loop_over_a_slow_builtin_stops_before_the_default_poll_interval() {
    // Each loop makes fewer than QuickJS's 10,000 steps between polls, and compares over 10^8 elements one
    // at a time.
    for statement in ["text.lastIndexOf('y')", "list.includes(1)"] {
        let body = format!(
            "const text = 'x'.repeat(2e6), list = Array(1e5).fill(0);
             for (let index = 0; index < 1500; index++) {statement};"
        );
        let host_config = HostConfig { max_turn_cpu_ms: 50, ..HostConfig::default() };
        check_runaway(&body, host_config, ErrorCode::LimitExceeded, "CPU").await;
    }
}

#[tokio::test]
async fn a_single_call_of_a_slow_builtin_hits_the_cpu_limit() {
    for statement in [
        "text.indexOf(pattern)",
        "text.lastIndexOf(pattern)",
        "text.includes(pattern)",
        "text.split(pattern)",
        "text.replaceAll(pattern, '')",
        "Array(1000).fill(Array(2 ** 32 - 1)).flat()",
        "JSON.stringify({}, Array(2 ** 32 - 1))",
        "JSON.stringify(shared)",
        "return shared",
    ] {
        let body = format!(
            "const text = 'ā'.repeat(1e6), pattern = 'ā'.repeat(5e5) + 'b';
             const shared = Array(1e5).fill(Object.fromEntries(Array.from({{ length: 5000 }}, (_, index) => ['k' + index])));
             {statement};"
        );
        let host_config = HostConfig { max_turn_cpu_ms: 100, ..HostConfig::default() };
        check_runaway(&body, host_config, ErrorCode::LimitExceeded, "CPU").await;
    }
}

#[tokio::test]
async fn a_builtin_over_many_big_integers_hits_the_cpu_limit() {
    for statement in [
        "Array(2000).fill(integer).join()",
        "Array(2000).fill(integer).sort()",
        "new BigInt64Array(Array(2000).fill('9'.repeat(5e4)))",
        "Array(2e5).fill(integer).includes(integer - 1n)",
        "Array(2e5).fill(integer).indexOf(integer - 1n)",
        "Array(2e5).fill(integer).lastIndexOf(integer - 1n)",
        "Array(2e5).fill('a'.repeat(1e6) + 'b').includes('a'.repeat(1e6) + 'c')",
        "for (let index = 0; index < 500; index++) integer * integer",
    ] {
        let body = format!("const integer = (1n << 200_000n) - 1n; {statement};");
        let host_config = HostConfig { max_turn_cpu_ms: 100, ..HostConfig::default() };
        check_runaway(&body, host_config, ErrorCode::LimitExceeded, "CPU").await;
    }
}

#[tokio::test]
async fn a_long_run_of_combining_marks_is_normalized_and_compared_within_the_cpu_limit() {
    let host = start_class(
        r"run() {
            const marks = '\u0301\u0323'.repeat(5e5), sample = '\u1e69\ud800\uff76\u0301\uff9e\ufb01\ud55c ';
            return [
              marks.normalize() === '\u0323'.repeat(5e5) + '\u0301'.repeat(5e5),
              ('a' + marks).localeCompare('b' + marks) < 0,
              ['NFC', 'NFD', 'NFKC', 'NFKD'].every((form) => sample.repeat(200).normalize(form) === sample.normalize(form).repeat(200)),
            ];
        }",
    );
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!([true, true, true]));
}

#[tokio::test]
async fn array_method_that_never_polls_refuses_a_huge_length() {
    for body in [
        "Array(2 ** 32 - 1).join('');",
        "Array(2 ** 32 - 1).sort();",
        "[].concat(Array(2 ** 32 - 1));",
        "[].reverse.call({ length: 2 ** 53 });",
    ] {
        check_runaway(body, HostConfig::default(), ErrorCode::ApplicationError, "at most 67108864 elements")
            .await;
    }
}

#[tokio::test]
async fn outgoing_requests_of_one_turn_are_limited() {
    let body = "const method = 'm'.repeat(1 << 20);
        for (let index = 0; index < 600; index++) void this.env.Test.getByName('b')[method]();";
    check_runaway(body, HostConfig::default(), ErrorCode::LimitExceeded, "512 MiB").await;
}

#[tokio::test]
async fn endless_allocation_hits_the_memory_limit() {
    for body in [
        "const list = []; for (;;) list.push({ length: list.length });",
        "const list = []; for (;;) try { list.push(new ArrayBuffer(1e5)); } catch {}",
        "new ArrayBuffer(1e9);",
        "let list; for (;;) try { for (;;) try { list = { list }; } catch {} } catch {}",
        "this.sql.exec('WITH n AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT randomblob(1000) FROM n');",
        "this.sql.exec('WITH n AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT 1, 2, 3 FROM n');",
    ] {
        check_runaway(body, HostConfig::default(), ErrorCode::LimitExceeded, "javascript.max_heap_mib = 8")
            .await;
    }
}

#[tokio::test]
async fn endless_recursion_hits_the_stack_limit() {
    for body in [
        "const recurse = () => recurse() + 1; recurse();",
        "const recurse = () => this.sql.exec('SELECT 1') + recurse(); recurse();",
        "const recurse = () => (Promise.reject().catch(() => {}), recurse() + 1); recurse();",
        "JSON.parse('['.repeat(1e6));",
    ] {
        check_runaway(body, HostConfig::default(), ErrorCode::ApplicationError, "call stack").await;
    }
}

#[tokio::test]
async fn first_use_of_a_web_api_on_a_full_stack_does_not_break_later_calls() {
    let host = start_class(
        "run() { const recurse = () => { try { recurse(); } catch { this.parseUrl(); } }; recurse(); }
         parseUrl() { return new URL('http://a.test/b').pathname; }",
    );
    assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, "call stack");
    assert_eq!(call_method(&host, "a", "parseUrl").await.unwrap(), "/b");
}

#[tokio::test]
async fn cyclic_garbage_does_not_exceed_the_heap_limit() {
    let config = JavaScriptConfig { max_heap_mib: 16, ..JavaScriptConfig::default() };
    for statement in ["const item = {}; item.parent = item;", "new URL('http://a/?b').searchParams;"] {
        let members = format!(
            "buffer = new ArrayBuffer(12 << 20); run() {{ for (let index = 0; index < 1e5; index++) {{ {statement} }} }}"
        );
        call_method(&TestHost::start(load_class(&members, &config)), "a", "run").await.unwrap();
    }
}

#[tokio::test]
async fn only_live_data_makes_a_large_allocation_fail() {
    let config = JavaScriptConfig { max_heap_mib: 32, ..JavaScriptConfig::default() };
    for expression in ["new ArrayBuffer(22 << 20)", "'a'.repeat(22 << 20)", "Array(1.2e6).fill(0)"] {
        let members = format!(
            "createItem() {{ const item = {{ value: {expression} }}; item.parent = item; return [item]; }}
             dropItems() {{ for (let index = 0; index < 3; index++) this.createItem(); }}
             keepItem() {{ this.items = this.createItem(); {expression}; }}"
        );
        let host = TestHost::start(load_class(&members, &config));
        for _ in 0..2 {
            assert_eq!(call_method(&host, "a", "dropItems").await.err(), None, "{expression}");
        }
        let error = call_method(&host, "a", "keepItem").await.unwrap_err();
        assert_contains(&error.message, "javascript.max_heap_mib = 32");
    }
}

/// The constructor allocates an object after the buffer, which can start QuickJS's own collection before the next poll.
#[tokio::test]
async fn cyclic_garbage_does_not_fail_a_large_typed_array() {
    let config = JavaScriptConfig { max_heap_mib: 32, ..JavaScriptConfig::default() };
    let members = "
        createBlocks() {
            const blocks = Array.from({ length: 150 }, () => new Uint8Array(128 << 10));
            blocks.push(blocks);
            return blocks;
        }
        dropBlocks() { this.createBlocks(); new Uint8Array(15 << 20); }
        keepBlocks() { this.blocks = this.createBlocks(); new Uint8Array(15 << 20); }";
    let host = TestHost::start(load_class(members, &config));
    for _ in 0..3 {
        assert_eq!(call_method(&host, "a", "dropBlocks").await.err(), None);
    }
    let error = call_method(&host, "a", "keepBlocks").await.unwrap_err();
    assert_contains(&error.message, "javascript.max_heap_mib = 32");
}

/// The buffer makes the threshold of the next cycle collection much higher than what the calls allocate.
#[tokio::test]
async fn results_of_async_calls_are_freed_without_a_cycle_collection() {
    for (body, expected_count) in [
        // These cycles stay, which shows that no collection runs.
        ("const object = await this.createObject(); object.parent = object;", 100),
        ("return this.trackObject();", 0),
        ("return this.createObject();", 0),
        ("return await this.createObject();", 0),
        ("return Promise.all([this.createObject()]);", 0),
        ("await this.createObject().then((object) => { throw object; }).then(() => 1).catch(() => {});", 0),
        ("return Promise.resolve().then(() => this.createObject()).finally(() => {});", 0),
    ] {
        let members = format!(
            "buffer = new ArrayBuffer(11 << 20); references = [];
             trackObject() {{ const object = {{}}; this.references.push(new WeakRef(object)); return object; }}
             countLiveObjects() {{ return this.references.filter((reference) => reference.deref()).length; }}
             async createObject() {{ return this.trackObject(); }} async run() {{ {body} }}"
        );
        let host = start_class(&members);
        for call_index in 0..100 {
            assert_eq!(call_method(&host, "a", "run").await.err(), None, "call {call_index} of {body}");
        }
        assert_eq!(call_method(&host, "a", "countLiveObjects").await.unwrap(), expected_count, "{body}");
    }
}

/// It reads the peak size of its process, and so needs a runner that gives each test its own.
#[tokio::test]
async fn host_functions_allocate_little_outside_the_heap() {
    let read_peak_mib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        size_kib.unwrap().trim().parse::<usize>().unwrap() >> 10
    };
    let shared_headers = "Array.from({ length: 500 }, (_, index) => ['name-' + index, text])";
    for (max_heap_mib, body) in [
        (32, "new URLSearchParams('a&'.repeat(8e6));".to_owned()),
        (32, format!("const text = 'a'.repeat(1e6); await fetch('', {{ headers: {shared_headers} }});")),
        (128, "return '\\0'.repeat(6e7);".to_owned()),
    ] {
        let config = JavaScriptConfig { max_heap_mib, ..JavaScriptConfig::default() };
        let host = TestHost::start(load_class(&format!("async run() {{ {body} }}"), &config));
        let initial_mib = read_peak_mib();
        call_method(&host, "a", "run").await.unwrap_err();
        assert!(read_peak_mib() < initial_mib + 200, "{body}: from {initial_mib} to {} MiB", read_peak_mib());
    }
}

/// Quadratic time would exceed the call's timeout.
#[tokio::test]
async fn locale_functions_take_linear_time_for_a_long_run_of_marks() {
    let host = start_class(
        r#"run() {
          const name = "α" + "\u0301".repeat(500_000);
          return [name.localeCompare(name + "x"), name.toLocaleUpperCase("el")[0], "άι".toLocaleUpperCase("el")];
        }"#,
    );
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!([-1, "Α", "ΑΪ"]));
}
