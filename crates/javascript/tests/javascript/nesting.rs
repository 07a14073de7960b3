//! Deeply nested code and values cause an error, never a stack overflow.

use pindb_javascript::{JavaScriptConfig, load_application};
use pindb_runtime::{ErrorCode, Outcome};
use serde_json::json;

use crate::support::*;

/// Each pattern is a prefix, a repeated opening, a center, a repeated closing and a suffix.
fn list_nested_sources(depth: usize) -> [String; 14] {
    [
        ["", "(", "a", ")", ""],
        ["", "[", "a", "]", ""],
        ["", "{", "a", "}", ""],
        ["", "`${", "a", "}`", ""],
        ["let ", "[", "b", "]", "=a"],
        ["", "function f(){", "", "}", ""],
        ["", "!", "a", "", ""],
        ["", "a=", "a", "", ""],
        ["", "a=>", "a", "", ""],
        ["", "a?a:", "a", "", ""],
        ["", "if(a);else ", "a", "", ""],
        ["", "", "a", "+a", ""],
        ["", "", "a", ".a()", ""],
        ["/", "(?:", "a", ")", "/"],
    ]
    .map(|[prefix, opening, center, closing, suffix]| {
        let code = [prefix, &opening.repeat(depth), center, &closing.repeat(depth), suffix].concat();
        format_main_module("", &format!("async run(a) {{ {code} }}"))
    })
}

#[test]
fn node_refuses_a_deeply_nested_module() {
    for source in list_nested_sources(2_000_000) {
        let bundle = json!({ "format_version": 1, "main": "index.js", "modules": { "index.js": { "source": source } } });
        let result = load_application(&serde_json::from_value(bundle).unwrap(), &JavaScriptConfig::default());
        // QuickJS compiles a chain of operators or calls without recursion.
        if source.contains("a+a") || source.contains(".a()") {
            result.unwrap();
            continue;
        }
        // QuickJS looks ahead over 256 levels of a binding pattern, and reports a deeper one as a syntax error.
        let expected = if source.contains("let [") { "variable name expected" } else { "nested too deeply" };
        assert_contains(&result.err().unwrap().to_string(), expected);
    }
}

#[test]
fn bundling_and_loading_accept_only_moderate_nesting() {
    for name in ["index.js", "index.ts"] {
        let load_source = |source: String| load_files(&[(name, &source)], &JavaScriptConfig::default());
        for source in list_nested_sources(100) {
            load_source(source).unwrap();
        }
        for source in list_nested_sources(30_000) {
            assert_contains(&load_source(source).err().unwrap(), "nested too deeply");
        }
    }
}

#[tokio::test]
async fn deeply_nested_value_fails_only_its_call() {
    for statement in [
        "return list;",
        "return structuredClone(list);",
        "this.ctx.storage.kv.put('key', list);",
        "return this.env.Test.getByName('b').readLog(list);",
        "list.flat(Infinity);",
        "String(list);",
        "new RegExp('(?:'.repeat(1e6) + ')'.repeat(1e6));",
        "new RegExp('['.repeat(1e6) + ']'.repeat(1e6), 'v');",
        "eval('!'.repeat(1e6) + 1);",
        "throw list;",
    ] {
        let host = start_class(&format!(
            "run() {{ let list = []; for (let depth = 0; depth < 2e5; depth++) list = [list]; {statement} }}"
        ));
        let error = call_method(&host, "a", "run").await.unwrap_err();
        assert_eq!(
            (error.code, error.outcome),
            (ErrorCode::ApplicationError, Outcome::NotApplied),
            "{statement}"
        );
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]));
    }
}

#[test]
fn bundler_refuses_millions_of_nested_operators() {
    for name in ["index.js", "index.ts"] {
        for (opening, depth) in [("!", 3_000_000), ("a=>", 300_000), ("new ", 300_000), ("if(a)", 300_000)] {
            let result = load_files(&[(name, &(opening.repeat(depth) + "a"))], &JavaScriptConfig::default());
            assert_contains(&result.err().unwrap(), "nested too deeply");
        }
    }
}

#[tokio::test]
async fn deepest_stored_value_is_readable() {
    let host = start_class(
        "store() {
           for (let list = { depth: 1 }; ; list = { depth: list.depth + 1, list })
             try { this.ctx.storage.kv.put('key', list); } catch { return list.depth - 1; }
         }
         read() { return this.ctx.storage.kv.get('key').depth; }",
    );
    let depth = call_method(&host, "a", "store").await.unwrap();
    assert_eq!(call_method(&host, "a", "read").await.unwrap(), depth);
}
