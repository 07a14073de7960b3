//! An entity may receive the `ctx` and the stateless instance of an earlier one, but no code can tell.

use pindb_javascript::JavaScriptConfig;
use pindb_runtime::HostConfig;
use pindb_runtime::testing::TestHost;
use serde_json::{Value, json};

use crate::support::*;

/// Calls run one at a time, so they share one isolate. Each instance is dropped once it is idle.
fn start_host_without_cache(kind: InstanceKind, prelude: &str, members: &str) -> TestHost {
    let source = kind.format_module(prelude, members);
    let application = load_files(&[("index.js", &source)], &JavaScriptConfig::default()).unwrap();
    let config = HostConfig { max_cached_instances: 0, worker_threads: 1, ..Default::default() };
    TestHost::start_with_config(application, config)
}

async fn call_entity(host: &TestHost, name: &str, method: &str, arguments: Value) -> Value {
    host.call_method("Test", name, method, arguments).await.unwrap()
}

#[tokio::test]
async fn each_entity_has_its_own_name_and_storage() {
    let members = "name = this.ctx.id.name; kv = this.ctx.storage.kv;
        async visit(value) {
          this.append(value);
          const previous = await this.ctx.storage.get('key') ?? null;
          this.kv.put('key', value);
          return [this.name, this.ctx.id.name, this.ctx.id.equals(this.env.Test.idFromName(this.name)), previous, this.readLog()];
        }";
    for kind in InstanceKind::ALL {
        let host = start_host_without_cache(kind, "", members);
        let names = ["a", "Test", "é", "7", "name"];
        for name in names {
            let result = call_entity(&host, name, "visit", json!([name])).await;
            assert_eq!(result, json!([name, name, true, null, [name]]), "{kind:?}");
        }
        for name in names {
            let result = call_entity(&host, name, "visit", json!(["second"])).await;
            assert_eq!(result, json!([name, name, true, name, [name, "second"]]), "{kind:?}");
        }
    }
}

#[tokio::test]
async fn stateless_instance_is_constructed_once_for_many_entities() {
    let prelude = r#"import { env } from "cloudflare:workers"; let constructionCount = 0;
        Object.defineProperty(env, "PROBE", { get: () => void constructionCount++ });"#;
    let members = "probe = this.env.PROBE;
        write() { this.append(1); return constructionCount; }
        async writeAfterAwait() { await null; this.append(1); return constructionCount; }
        putValue() { this.ctx.storage.kv.put('key', 1); return constructionCount; }";
    for method in ["write", "writeAfterAwait", "putValue"] {
        let host = start_host_without_cache(InstanceKind::InferredPerCall, prelude, members);
        let mut counts = Vec::new();
        for index in 0..20 {
            counts.push(call_entity(&host, &index.to_string(), method, json!([])).await);
        }
        // The first use of `kv` changes its `ctx.storage`.
        assert_eq!(counts[19], if method == "putValue" { 2 } else { 1 }, "{method}: {counts:?}");
    }
}

#[tokio::test]
async fn failing_stateless_constructor_fails_each_call() {
    let host = start_host_without_cache(InstanceKind::InferredPerCall, "", "value = this.env.MISSING.value;");
    for name in ["a", "b", "a"] {
        assert_contains(&call_method(&host, name, "readLog").await.unwrap_err().message, "undefined");
    }
}

/// Each entry has a function that leaves a mark on or about an object, and one that detects it.
const MARKS: &str = r#"
    const weakMap = new WeakMap(), symbol = Symbol();
    let kept, reference, child;
    class Stamp extends (function (object) { return object; }) { #stamp; static has(object) { return #stamp in object; } }
    const marks = {
      property: [(o) => { o.mark = 1; }, (o) => "mark" in o],
      symbol: [(o) => { o[symbol] = 1; }, (o) => symbol in o],
      privateField: [(o) => { new Stamp(o); }, (o) => Stamp.has(o)],
      prototype: [(o) => { Object.setPrototypeOf(o, { __proto__: Object.getPrototypeOf(o), mark: 1 }); }, (o) => "mark" in o],
      extensibility: [(o) => { Object.preventExtensions(o); }, (o) => !Object.isExtensible(o)],
      weakMap: [(o) => { weakMap.set(o, 1); }, (o) => weakMap.has(o)],
      weakRef: [(o) => { reference = new WeakRef(o); }, (o) => reference?.deref() === o],
      variable: [(o) => { kept = o; }, (o) => kept === o],
      closure: [(o) => { kept = () => o; }, (o) => typeof kept === "function" && kept() === o],
      inheritance: [(o) => { child = Object.create(o); }, (o) => child !== undefined && Object.getPrototypeOf(child) === o],
      value: [(o) => { for (const key in o) o[key] = "mark"; }, (o) => Object.values(o).includes("mark")],
      accessor: [
        (o) => { for (const key in o) Object.defineProperty(o, key, { get: () => "mark" }); },
        (o) => Object.values(o).includes("mark"),
      ],
      attribute: [
        (o) => { for (const key in o) Object.defineProperty(o, key, { writable: false }); },
        (o) => Object.values(Object.getOwnPropertyDescriptors(o)).some(({ writable }) => !writable),
      ],
    };
    const listObjects = (ctx) => [ctx, ctx.id, ctx.storage, ctx.storage.sql, ctx.storage.kv];
    const findMarks = (ctx) =>
      Object.keys(marks).filter((name) => listObjects(ctx).some((object) => marks[name][1](object)));
    const setMark = (ctx, name, index) => marks[name][0](listObjects(ctx)[index]);"#;

#[tokio::test]
async fn no_mark_on_ctx_reaches_another_entity() {
    let members = "listMarks() { return Object.keys(marks); }
        mark(name, index) { setMark(this.ctx, name, index); }
        inspect() { return [this.ctx.id.name, findMarks(this.ctx)]; }";
    for kind in [InstanceKind::Shared, InstanceKind::DeclaredPerCall, InstanceKind::DurableObject] {
        let host = start_host_without_cache(kind, MARKS, members);
        let mark_names = call_entity(&host, "a", "listMarks", json!([])).await;
        for mark_name in mark_names.as_array().unwrap() {
            for index in 0..5 {
                let name = format!("{}-{index}", mark_name.as_str().unwrap());
                call_entity(&host, &format!("writer-{name}"), "mark", json!([mark_name, index])).await;
                let result = call_entity(&host, &name, "inspect", json!([])).await;
                assert_eq!(result, json!([name, []]), "{kind:?}");
            }
        }
    }
}

#[tokio::test]
async fn kept_handle_does_not_reach_the_next_entity() {
    let prelude = "let use;
        const keepers = [
          ({ storage: { sql } }) => () => sql.exec('INSERT INTO log VALUES (1)'),
          ({ storage: { kv } }) => () => kv.put('key', 1),
          ({ storage }) => storage.getAlarmSync.bind(storage),
          (ctx) => () => ctx.emit(1),
        ];";
    let members = "keep(index) { use = keepers[index](this.ctx); } useKept() { use?.(); return !!use; }";
    for kind in [InstanceKind::Shared, InstanceKind::DeclaredPerCall, InstanceKind::DurableObject] {
        let mut host = start_host_without_cache(kind, prelude, members);
        for index in [0, 1, 1, 2, 3] {
            // The pool can give the second call another isolate, which has no kept handle. A new host has only one.
            let mut result = Ok(json!(false));
            for _ in 0..10 {
                call_entity(&host, "a", "keep", json!([index])).await;
                result = call_method(&host, "b", "useKept").await;
                if result != Ok(json!(false)) {
                    break;
                }
                host = start_host_without_cache(kind, prelude, members);
            }
            let error = result.unwrap_err();
            assert_contains(&error.message, "this object belongs to another entity");
        }
    }
}

/// The callback belongs to the first entity, whose instance has ended.
#[tokio::test]
async fn promise_reaction_does_not_run_as_the_next_entity() {
    let prelude = "const { promise, resolve } = Promise.withResolvers(); let runCount = 0;";
    let members = "subscribe() { promise.then(() => runCount++); }
        async settle() { resolve(); await scheduler.wait(1); return runCount; }";
    let host = start_host_without_cache(InstanceKind::DeclaredPerCall, prelude, members);
    call_entity(&host, "a", "subscribe", json!([])).await;
    assert_eq!(call_entity(&host, "b", "settle", json!([])).await, 0);
}
