//! Calls that begin without a handler, and the engine's caches that they rely on.

use pindb_runtime::Outcome;
use serde_json::json;

use crate::support::{InstanceKind, assert_contains, call_method, read_log, start_class};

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
async fn a_failure_among_the_jobs_of_an_async_method_rolls_the_turn_back() {
    for ending in [
        "throw new Error('late');",
        "await Promise.reject(new Error('late'));",
        "return { get value() { throw new Error('late'); } };",
        "Promise.reject(new Error('late')); await null;",
        "queueMicrotask(() => { throw new Error('late'); }); await null; await null; this.append(3);",
        "Promise.resolve().then().then().then(() => { throw new Error('late'); });",
        "this.ctx.storage.transactionSync(() => this.append(3)); await null; throw new Error('late');",
        "this.ctx.abort('late');",
    ] {
        for kind in [InstanceKind::Shared, InstanceKind::DeclaredPerCall] {
            let host = kind.start_host(&format!(
                "async run() {{ this.append(1); await null; this.append(2); {ending} }}"
            ));
            let error = call_method(&host, "a", "run").await.expect_err(ending);
            assert_contains(&error.message, "late");
            assert_eq!(
                (error.outcome, read_log(&host).await),
                (Outcome::NotApplied, json!([])),
                "{kind:?}: {ending}"
            );
        }
    }
}

/// `setTimeout` makes the built-ins track the call from that point on.
#[tokio::test]
async fn jobs_run_in_the_same_order_wherever_tracking_begins() {
    let members = "async run(trackingIndex) {
        const order = [];
        const record = (label) => { if (order.push(label) === trackingIndex) clearTimeout(setTimeout(() => {})); };
        const runChain = async (name, length) => { for (let index = 0; index < length; index++) { await null; record(name + index); } };
        record('start');
        void runChain('background', 6).then(() => this.append(order.join()));
        const rejection = Promise.reject(new Error('handled later'));
        await Promise.all([runChain('a', 1), runChain('b', 2)]);
        await rejection.catch(() => record('caught'));
        return order;
    }";
    for kind in InstanceKind::ALL {
        let host = kind.start_host(members);
        let expected_result = host.call_method("Test", "a", "run", json!([1])).await.unwrap();
        for tracking_index in 2..14 {
            let result = host.call_method("Test", "a", "run", json!([tracking_index])).await.unwrap();
            assert_eq!(result, expected_result, "{kind:?}, {tracking_index}");
        }
        let log = read_log(&host).await;
        assert_eq!(log, json!(vec![&log[0]; 13]), "{kind:?}");
    }
}

/// The interpreter records the addresses of the 16th and the 256th turn of a handler.
#[tokio::test]
async fn recording_the_heap_changes_no_result() {
    let host = start_class(
        "static #offset = 1; #count = 0;
         #step() { return ++this.#count; }
         *generate() { yield* [1, 2]; }
         async run(iterationCount) {
           const proxy = new Proxy({}, { get: (_, key) => key.length });
           let sum = proxy.four + 'text'.length + Test.#offset + (this.#step(), 0) + ({ 7: 1, 'a': '1' })[7];
           try { null.value; } catch { sum++; }
           try { Test.prototype.run.call(1, 0).catch(() => {}); } finally { await null; }
           for (const value of this.generate()) sum += value;
           for (let index = 0; index < iterationCount; index++) sum += [{ index }].map((item) => item.index - index + 1)[0];
           return sum;
         }",
    );
    for call_index in 1..=260 {
        let iteration_count = if call_index == 256 { 50_000 } else { 1 };
        let result = host.call_method("Test", "a", "run", json!([iteration_count])).await.unwrap();
        assert_eq!(result, 14 + iteration_count);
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
