//! A store reaches the code that its `run` starts, and no other code.

use pindb_javascript::JavaScriptConfig;
use pindb_runtime::testing::TestHost;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::support::{InstanceKind, assert_contains, call_method, load_files};

/// `OPERATIONS` has each way in which code continues later. Each calls `next` once, and returns its result.
const PRELUDE: &str = "
    import { AsyncLocalStorage, AsyncResource } from 'node:async_hooks';
    const storage = new AsyncLocalStorage();
    const topLevelStores = [await storage.run('top', async () => { await 0; return storage.getStore(); }), storage.getStore()];
    const signal = Promise.withResolvers();
    const storeAfterSignal = signal.promise.then(() => storage.getStore() ?? null);
    let tail = Promise.resolve();
    const startLater = (start) => (next) => new Promise((resolve) => start(() => resolve(next())));
    const OPERATIONS = [
        async (next) => { await 0; return next(); },
        (next) => scheduler.wait(1).then(next),
        startLater(setTimeout),
        startLater(queueMicrotask),
        startLater(process.nextTick),
        async (next) => { await { then: (resolve) => setTimeout(resolve) }; return next(); },
        async (next) => { for await (const _ of (async function* () { yield await scheduler.wait(0); })()); return next(); },
        async (next, { ctx }) => { await ctx.storage.sync(); return next(); },
        async (next, { ctx }, check) => { await ctx.storage.transaction(async () => check()); return next(); },
        async (next, { ctx }, check) => { await ctx.blockConcurrencyWhile(async () => check()); return next(); },
        (next, { ctx }, check) => { ctx.storage.transactionSync(check); return next(); },
        // Other calls, also of other entities, settle this promise.
        async (next, _, check) => { await (tail = tail.then(check)); return next(); },
        async (next) => { await storage.run('inner', () => scheduler.wait(0)); return next(); },
        (next) => { try { storage.run('inner', () => { throw new Error(); }); } catch {} return next(); },
        (next) => storage.run('inner', AsyncResource.bind(next)),
    ];";
const OPERATION_COUNT: usize = 15;

const MEMBERS: &str = "
    async walk(store, usesRun, indexes) {
        const stores = [];
        const check = () => void stores.push(storage.getStore() ?? null);
        const step = (position) => {
            check();
            return position < indexes.length && OPERATIONS[indexes[position]](() => step(position + 1), this, check);
        };
        const initialStore = storage.getStore() ?? null;
        if (store !== null && !usesRun) storage.enterWith(store);
        await (store !== null && usesRun ? storage.run(store, step, 0) : step(0));
        return [initialStore, [...new Set(stores)]];
    }
    read() { return storage.getStore() ?? null; }
    enter() { storage.enterWith('entered'); }
    readThroughStub() { return storage.run('caller', () => this.env.Test.getByName('b').read()); }
    readAfterSignal() { storage.run('resolver', signal.resolve); return storeAfterSignal; }
    readTopLevel() { return topLevelStores; }
    capture() { globalThis.snapshot = storage.run('captured', AsyncLocalStorage.snapshot); }
    useOrCapture() { return globalThis.snapshot ? this.useSnapshot() : this.capture(); }
    useSnapshot() { return snapshot(() => storage.getStore()); }";

fn start_host(kind: InstanceKind) -> TestHost {
    TestHost::start(
        load_files(&[("index.js", &kind.format_module(PRELUDE, MEMBERS))], &JavaScriptConfig::default())
            .unwrap(),
    )
}

#[tokio::test]
async fn concurrent_calls_see_only_their_own_store() {
    for kind in [InstanceKind::Shared, InstanceKind::DeclaredPerCall, InstanceKind::DurableObject] {
        let (host, mut random) = (start_host(kind), StdRng::seed_from_u64(37));
        let calls = (0..400).map(|call_index| {
            let store = if random.random_ratio(1, 4) { Value::Null } else { json!(call_index) };
            let indexes: Vec<_> =
                (0..random.random_range(0..8)).map(|_| random.random_range(0..OPERATION_COUNT)).collect();
            // There are more entities than isolates, so some share one.
            let name = format!("entity{}", random.random_range(0..50));
            let (arguments, host) = (json!([store, random.random_bool(0.5), indexes]), &host);
            async move {
                let result = host.call_method("Test", &name, "walk", arguments.clone()).await;
                assert_eq!(result.unwrap(), json!([null, [store]]), "{kind:?} {arguments}");
            }
        });
        futures::future::join_all(calls).await;
    }
}

#[tokio::test]
async fn no_store_outlives_its_call_or_follows_an_entity_call() {
    let host = start_host(InstanceKind::Shared);
    assert_eq!(call_method(&host, "a", "readTopLevel").await.unwrap(), json!(["top", null]));
    for method in ["read", "enter", "read", "readThroughStub", "readAfterSignal", "capture", "read"] {
        assert_eq!(call_method(&host, "a", method).await.unwrap(), Value::Null, "{method}");
    }
}

#[tokio::test]
async fn a_snapshot_works_only_in_its_own_entity() {
    let host = start_host(InstanceKind::Shared);
    call_method(&host, "a", "capture").await.unwrap();
    assert_eq!(call_method(&host, "a", "useSnapshot").await.unwrap(), json!("captured"));
    // There are more entities than isolates, so one finds the snapshot of another.
    for index in 0..100 {
        if let Err(error) = call_method(&host, &format!("other{index}"), "useOrCapture").await {
            return assert_contains(&error.message, "stores of another entity instance");
        }
    }
    panic!("no entity was refused");
}
