//! What is absent, and what a rolling upgrade refuses. tests/applications/web-apis.test.ts compares the rest with workerd.

use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use serde_json::json;

use crate::support::*;

#[tokio::test]
async fn feature_tests_do_not_throw() {
    let members = "run() {
        for (const name of Object.getOwnPropertyNames(globalThis)) globalThis[name];
        return [typeof WebAssembly, 'caches' in globalThis, this.ctx.facets?.get, workers.tracing?.startSpan, typeof workers.cache];
    }";
    let source = format_main_module("import * as workers from 'cloudflare:workers';", members);
    let host = TestHost::start(load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap());
    let expected = json!(["undefined", false, null, null, "undefined"]);
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), expected);
}

#[tokio::test]
async fn web_assembly_gets_a_clear_error() {
    let host = start_class("run() { return new WebAssembly.Module(); }");
    assert_contains(&call_method(&host, "a", "run").await.unwrap_err().message, "pindb runs only JavaScript");
    let source = format_main_module("import module from './a.wasm';", "");
    let result = load_files(&[("index.js", &source), ("a.wasm", "\0asm")], &JavaScriptConfig::default());
    assert_contains(&result.err().unwrap(), "a.wasm is WebAssembly");
}
