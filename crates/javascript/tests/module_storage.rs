//! `storage` of "pindb:runtime" and `ctx.withStorage`.

use std::collections::HashMap;

use pindb_javascript::{JavaScriptConfig, bundle_application, load_application};
use pindb_runtime::HostConfig;
use pindb_runtime::testing::TestHost;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use serde_json::{Value, json};

const OUTSIDE_MESSAGE: &str = "only inside the callback of ctx.withStorage()";

/// `run` evaluates its argument as the body of an async method.
const SOURCE: &str = r#"
import { Entity, storage } from "pindb:runtime";

const { sql, kv } = storage;
const isolateId = Math.random();
const queue = [];
let signal = Promise.withResolvers();
const getError = (callback) => { try { callback(); return null; } catch (error) { return error.message; } };
const topLevelError = getError(() => sql.exec("SELECT 1"));
/** The attempts that ended otherwise than expected. */
const violations = [];
const write = (name, isAllowed) => {
  const error = getError(() => sql.exec("INSERT INTO log VALUES (?)", name));
  if ((error === null) !== isAllowed) violations.push([name, isAllowed, error]);
};

export class Test extends Entity {
  static instancePerCall = INSTANCE_PER_CALL;
  static migrations = ["CREATE TABLE log (name)"];
  run(code) {
    const { ctx } = this, { name } = ctx.id;
    return eval(`(async () => { ${code} })()`);
  }
}"#;

fn start_host(has_instance_per_call: bool) -> TestHost {
    let directory = tempfile::tempdir().unwrap();
    let source = SOURCE.replace("INSTANCE_PER_CALL", &has_instance_per_call.to_string());
    std::fs::write(directory.path().join("pindb.toml"), "main = 'index.js'").unwrap();
    std::fs::write(directory.path().join("index.js"), source).unwrap();
    let bundle = bundle_application(directory.path()).unwrap();
    let application = load_application(&bundle, &JavaScriptConfig::default()).unwrap();
    TestHost::start_with_config(application, HostConfig { worker_threads: 1, ..HostConfig::default() })
}

async fn run_code(host: &TestHost, name: &str, code: &str) -> Value {
    host.call_method("Test", name, "run", json!([code]))
        .await
        .unwrap_or_else(|error| panic!("{code}: {error}"))
}

/// Returns the names of two entities that share an isolate, and its id.
async fn find_neighbors(host: &TestHost) -> ([String; 2], Value) {
    let mut names_by_isolate = HashMap::new();
    for name in (0..1_000).map(|index| format!("entity-{index}")) {
        let isolate_id = run_code(host, &name, "ctx.storage.kv.put('a', 1); return isolateId;").await;
        if let Some(neighbor) = names_by_isolate.insert(isolate_id.clone(), name.clone()) {
            return ([neighbor, name], isolate_id);
        }
    }
    panic!("no entities share an isolate");
}

#[tokio::test]
async fn storage_has_the_operations_of_the_entity() {
    let code = "return ctx.withStorage(() => {
        kv.put('a', 1);
        storage.put('b', 2);
        getError(() => storage.transactionSync(() => { kv.put('c', 3); throw new Error(); }));
        return Promise.all([[...kv.list()], storage.get('b'), storage.getAlarmSync(), sql.databaseSize > 0, kv.delete('a')]);
    });";
    let host = start_host(true);
    assert_eq!(run_code(&host, "a", code).await, json!([[["a", 1], ["b", 2]], 2, null, true, true]));
    assert_eq!(run_code(&host, "a", "return [...ctx.storage.kv.list()];").await, json!([["b", 2]]));
}

#[tokio::test]
async fn storage_throws_outside_the_synchronous_callback() {
    let host = start_host(true);
    for code in [
        "return topLevelError;",
        "return getError(() => storage.kv.get('a'));",
        "return getError(() => storage.deleteAll());",
        "return getError(() => sql.databaseSize);",
        "const { exec } = ctx.withStorage(() => storage.sql); return getError(() => exec('SELECT 1'));",
        "getError(() => ctx.withStorage(() => { throw new Error(); })); return getError(() => kv.get('a'));",
        "return ctx.withStorage(async () => { await 0; return getError(() => kv.get('a')); });",
        "return getError(() => ctx.withStorage(function* () { kv.get('a'); }).next());",
    ] {
        let message = run_code(&host, "a", code).await;
        assert!(
            message.as_str().is_some_and(|message| message.contains(OUTSIDE_MESSAGE)),
            "{code}: {message}"
        );
    }
    let message = run_code(&host, "a", "return getError(() => ctx.withStorage(Promise.resolve()));").await;
    assert_eq!(message, "withStorage() takes a function, but the type of its argument is object");
}

#[tokio::test]
async fn cursor_outlives_the_callback_and_another_entity_cannot_borrow_the_context() {
    let host = start_host(false);
    let ([first, second], _) = find_neighbors(&host).await;
    let code = "const cursor = ctx.withStorage(() => (write(name, true), sql.exec('SELECT name FROM log')));
        queue.push(cursor, ctx);";
    run_code(&host, &first, code).await;
    let code = "const [cursor, other] = queue;
        return [ctx.withStorage(() => cursor.toArray()), getError(() => other.withStorage(() => write(name, false))) !== null];";
    assert_eq!(run_code(&host, &second, code).await, json!([[{ "name": first }], true]));
}

/// Returns statements, and adds to `write_count` the writes among them that must succeed.
fn generate_statements(
    random: &mut impl Rng,
    is_inside: bool,
    depth: u32,
    write_count: &mut usize,
) -> String {
    let mut code = String::new();
    for _ in 0..random.random_range(1..=3) {
        let choice = random.random_range(0..if depth == 0 { 4 } else { 8 });
        let mut generate_body = |is_inside| generate_statements(random, is_inside, depth - 1, write_count);
        code += &match choice {
            0 => {
                *write_count += usize::from(is_inside);
                format!("write(name, {is_inside});")
            }
            1 => "signal.promise.then(() => write(name, false));".to_owned(),
            2 => "signal.resolve(); signal = Promise.withResolvers();".to_owned(),
            3 => "queueMicrotask(() => write(name, false));".to_owned(),
            4 => format!("ctx.withStorage(() => {{ {} }});", generate_body(true)),
            5 => format!(
                "getError(() => ctx.withStorage(() => {{ {} throw new Error(); }}));",
                generate_body(true)
            ),
            6 => format!(
                "ctx.withStorage(async () => {{ {} await 0; write(name, false); }});",
                generate_body(true)
            ),
            _ => format!("Promise.resolve().then(() => {{ {} }});", generate_body(false)),
        };
    }
    code
}

#[tokio::test]
async fn random_programs_write_only_their_own_database() {
    for has_instance_per_call in [true, false] {
        let (host, mut write_counts) = (start_host(has_instance_per_call), [0, 0]);
        let (names, isolate_id) = find_neighbors(&host).await;
        for seed in 0..300 {
            let random = &mut StdRng::seed_from_u64(seed);
            let index = random.random_range(0..names.len());
            let code = generate_statements(random, false, 3, &mut write_counts[index]);
            let code = format!("{code} await scheduler.wait(0); return [isolateId, violations];");
            assert_eq!(
                run_code(&host, &names[index], &code).await,
                json!([isolate_id, []]),
                "seed {seed}: {code}"
            );
        }
        for (name, write_count) in names.iter().zip(write_counts) {
            let code = "return ctx.storage.sql.exec('SELECT name, count(*) FROM log GROUP BY name').raw().toArray();";
            assert_eq!(run_code(&host, name, code).await, json!([[name, write_count]]));
        }
    }
}
