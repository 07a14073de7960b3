//! Calls that begin without a handler, and the engine's caches that they rely on.

use pindb_runtime::Outcome;
use serde_json::json;

use crate::support::{assert_contains, call_method, start_class};

#[tokio::test]
async fn the_code_that_a_synchronous_call_leaves_behind_runs_later() {
    let host = start_class(
        "signal = Promise.withResolvers();
         constructorReaction = this.signal.promise.then(() => this.append('constructor'));
         subscribe() { this.signal.promise.then(() => this.append('method')); }
         serialize() { return { toJSON: () => queueMicrotask(() => this.append('toJSON')) }; }
         async publish() { this.signal.resolve(); }",
    );
    for method in ["subscribe", "serialize", "publish"] {
        call_method(&host, "a", method).await.unwrap();
    }
    assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!(["toJSON", "constructor", "method"]));
}

#[tokio::test]
async fn a_failure_that_only_follows_the_method_rolls_the_turn_back() {
    for ending in [
        "return { get value() { throw new Error('late'); } };",
        "return { get then() { throw new Error('late'); } };",
        "return Promise.resolve({ toJSON() { throw new Error('late'); } });",
        "Promise.reject(new Error('late'));",
        "queueMicrotask(() => { throw new Error('late'); });",
    ] {
        let host = start_class(&format!("run() {{ this.append(1); {ending} }}"));
        let error = call_method(&host, "a", "run").await.expect_err(ending);
        assert_contains(&error.message, "late");
        assert_eq!(error.outcome, Outcome::NotApplied, "{ending}");
        assert_eq!(call_method(&host, "a", "readLog").await.unwrap(), json!([]), "{ending}");
    }
}

#[tokio::test]
async fn the_jobs_of_an_aborted_call_never_run() {
    let host = start_class(
        "abort() { globalThis.state = 'aborted'; queueMicrotask(() => globalThis.state = 'resumed'); this.ctx.abort(); }
         async getState() { await null; return globalThis.state; }",
    );
    call_method(&host, "a", "abort").await.unwrap_err();
    assert_ne!(call_method(&host, "a", "getState").await.unwrap(), "resumed");
}

#[tokio::test]
async fn arguments_and_results_of_every_size_keep_their_values_and_order() {
    let host = start_class(
        "index(...values) { return Object.fromEntries(values.map((value) => [`k${value}`, value])); }",
    );
    for value_count in [0, 1, 24, 25, 32, 33, 64, 65, 300] {
        let values: Vec<_> = (0..value_count).collect();
        let expected = serde_json::Value::from_iter(values.iter().map(|value| (format!("k{value}"), *value)));
        assert_eq!(host.call_method("Test", "a", "index", json!(values)).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_change_of_one_object_does_not_reach_later_objects_of_its_shape() {
    let host = start_class(
        "run() {
           const create = () => ({ a: 1, b: 2, [Symbol.iterator]: 0, c: undefined });
           const changes = [Object.freeze, (object) => delete object.a, (object) => Object.setPrototypeOf(object, null),
             (object) => Object.defineProperty(object, 'a', { enumerable: false }), (object) => object.d = 4];
           return changes.map((change) => {
             change(create());
             const [changed, fresh] = [create(), create()];
             change(changed);
             fresh.b++;
             return [changed, fresh];
           });
         }",
    );
    let changed_objects = [
        json!({"a": 1, "b": 2}),
        json!({"b": 2}),
        json!({"a": 1, "b": 2}),
        json!({"b": 2}),
        json!({"a": 1, "b": 2, "d": 4}),
    ];
    let expected = changed_objects.map(|changed| json!([changed, {"a": 1, "b": 3}]));
    assert_eq!(call_method(&host, "a", "run").await.unwrap(), json!(expected));
}
