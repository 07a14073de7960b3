//! Code that overflows the native stack or exhausts the heap inside QuickJS or SQLite must not end the process.

use pindb_javascript::JavaScriptConfig;
use pindb_runtime::ErrorCode;
use pindb_runtime::testing::TestHost;
use serde_json::json;

use crate::support::*;

const MEMBERS: &str = "run(source) {
    const nestValue = (depth, value, wrapValue) => {
        for (let index = 0; index < depth; index++) value = wrapValue(value, index);
        return value;
    };
    eval(source);
}";

#[tokio::test]
async fn recursion_inside_a_builtin_throws() {
    let host = start_class(MEMBERS);
    let iterator_sources = ["filter(Boolean)", "map(Number)", "take(1)", "drop(0)", "flatMap(Array.of)"]
        .map(|call| format!("nestValue(2e5, [1].values(), (inner) => inner.{call}).toArray()"));
    for source in iterator_sources.iter().map(String::as_str).chain([
        "({}) instanceof nestValue(3e5, function () {}, (inner) => {
            const bound = Object.setPrototypeOf(Function.prototype.bind.call(inner), null);
            delete bound.name;
            return bound;
        })",
    ]) {
        let error = host.call_method("Test", "a", "run", json!([source])).await.unwrap_err();
        assert_contains(&error.message, "call stack");
    }
}

#[tokio::test]
async fn long_chain_of_weakly_held_symbols_is_freed() {
    let host = start_class(MEMBERS);
    for link in ["map.set(key, next)", "registry.register(key, 0, next)"] {
        let source = format!(
            "const map = new WeakMap(), registry = new FinalizationRegistry(() => {{}});
             let first = Symbol();
             nestValue(3e5, first, (key) => {{ const next = Symbol(); {link}; return next; }});
             first = null;
             this.append(1);"
        );
        host.call_method("Test", "a", "run", json!([source])).await.unwrap();
    }
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([1, 1]));
}

#[tokio::test]
async fn sql_whose_nesting_limits_multiply_fails() {
    let host = start_class(MEMBERS);
    for source in [
        "const tables = nestValue(400, 't0 AS (SELECT 1 a)', (text, index) =>
            `${text}, t${index + 1} AS (SELECT (SELECT a FROM t${index}) ${'+1'.repeat(900)} a)`);
        this.sql.exec(`WITH ${tables} SELECT * FROM t400`);",
        "const columns = nestValue(900, 'c0', (text, index) =>
            `${text}, c${index + 1} AS (c${index} ${'+1'.repeat(900)})`);
        this.sql.exec(`CREATE TABLE sums (${columns}); SELECT c900 FROM sums`);",
    ] {
        let error = host.call_method("Test", "a", "run", json!([source])).await.unwrap_err();
        assert_contains(&error.message, "out of memory");
    }
    let source = "this.sql.exec(`INSERT INTO log VALUES (0 ${'+1'.repeat(990)})`)";
    host.call_method("Test", "a", "run", json!([source])).await.unwrap();
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([990]));
}

/// The padding varies which allocation of the expression is the first to pass the limit.
#[tokio::test]
async fn heap_limit_can_be_passed_at_any_allocation() {
    let config = JavaScriptConfig { max_heap_mib: 4, ..JavaScriptConfig::default() };
    let host = TestHost::start(load_class(MEMBERS, &config));
    for expression in [
        "nestValue.bind(null, ...padding.keys())",
        "new Function('a', 'for (const b of a) try { return class { #c = b; }; } finally {}')",
        "new RegExp('(?<a>b|c)+', 'd').exec('bc')",
        "(async function* () {})().next()",
        "structuredClone(new Map([[1, new Set([2n ** 70n])]]))",
        "new URL('http://a.test/?b=c').searchParams",
        "this.sql.exec('SELECT 1, randomblob(9)').toArray()",
        "Object.entries(new Uint8Array(3e5))",
    ] {
        for padding_count in 0..10 {
            let source = format!(
                "const padding = Array.from({{ length: {padding_count} }}, () => new ArrayBuffer(1000));
                 for (let list; ; ) list = [list, {expression}];"
            );
            let error = host.call_method("Test", "a", "run", json!([source])).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::LimitExceeded, "{source}: {error}");
            assert_contains(&error.message, "javascript.max_heap_mib = 4");
        }
    }
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));
}
