//! The writes of a constructor commit only with an instance that an event with write access has used.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pindb_runtime::testing::TestHost;
use pindb_runtime::{CallError, ErrorCode, Outcome};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::support::*;

const SEED_COUNT: u64 = 12;
const REQUEST_COUNT: usize = 40;

/// Each instance inserts its id into a table that the constructor creates, in each of these ways.
const CONSTRUCTOR_BODIES: [&str; 3] = [
    "this.#register();",
    "ctx.blockConcurrencyWhile(async () => { await scheduler.wait(1); this.#register(); });",
    "ctx.blockConcurrencyWhile(async () => { this.#register(); await scheduler.wait(1); });",
];

fn format_members(constructor_body: &str) -> String {
    format!(
        "id = crypto.randomUUID();
         constructor(ctx, env) {{ super(ctx, env); {constructor_body} }}
         #register() {{ this.sql.exec('CREATE TABLE IF NOT EXISTS starts (id); INSERT INTO starts VALUES (?)', this.id); }}
         countOwnRows() {{ return this.sql.exec('SELECT id FROM starts WHERE id = ?', this.id).toArray().length; }}
         async countOwnRowsLater() {{ await scheduler.wait(4); return this.countOwnRows(); }}
         rejectRead() {{ throw new Error('declined'); }}
         write() {{ this.append(this.id); }}"
    )
}

/// Returns `None` for an error with which a client repeats a read.
fn check_read(result: Result<Value, CallError>) -> Option<Value> {
    let check_error = |error: &CallError| {
        assert_eq!((error.code, error.outcome), (ErrorCode::Unavailable, Outcome::NotApplied), "{error}");
    };
    result.inspect_err(check_error).ok()
}

/// Returns whether the request was a read that waited and succeeded.
async fn run_request(host: &TestHost, name: &str, request_kind: u32) -> bool {
    match request_kind {
        0 => _ = call_method(host, name, "write").await.unwrap(),
        1 => _ = host.run_sql("Test", name, "INSERT INTO log VALUES (NULL)").await.unwrap(),
        2 => {
            let error = call_read_only(host, name, "rejectRead").await.unwrap_err();
            assert_eq!(error.outcome, Outcome::NotApplied, "{error}");
        }
        _ => {
            let method = if request_kind < 6 { "countOwnRows" } else { "countOwnRowsLater" };
            let row_count = check_read(call_read_only(host, name, method).await);
            assert!(
                row_count.iter().all(|count| count == 1),
                "{method} counted {row_count:?} rows of its constructor"
            );
            return request_kind >= 6 && row_count.is_some();
        }
    }
    false
}

async fn select_ids(host: &TestHost, name: &str, sql: &str) -> BTreeSet<String> {
    let rows = host.run_sql("Test", name, sql).await.unwrap();
    rows.as_array().unwrap().iter().map(|row| row[0].to_string()).collect()
}

#[tokio::test]
async fn random_requests_commit_the_constructors_of_exactly_the_instances_that_write() {
    for kind in InstanceKind::SHARED {
        for constructor_body in CONSTRUCTOR_BODIES {
            let host = kind.start_host(&format_members(constructor_body));
            let mut waiting_read_count = 0;
            for seed in 0..SEED_COUNT {
                let (host, name, mut random) = (&host, &seed.to_string(), StdRng::seed_from_u64(seed));
                let requests = (0..REQUEST_COUNT).map(|_| {
                    let (delay_ms, request_kind) = (random.random_range(0..100), random.random_range(0..12));
                    async move {
                        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                        run_request(host, name, request_kind).await
                    }
                });
                waiting_read_count +=
                    join_all(requests).await.into_iter().filter(|has_waited| *has_waited).count();
                call_method(host, name, "write").await.unwrap();
                assert_eq!(
                    select_ids(host, name, "SELECT id FROM starts").await,
                    select_ids(host, name, "SELECT value FROM log WHERE value IS NOT NULL").await,
                    "{kind:?}, seed {seed}, {constructor_body}"
                );
            }
            assert!(waiting_read_count > 0, "no waiting read succeeded: {kind:?}, {constructor_body}");
        }
    }
}

#[tokio::test]
async fn constructor_of_a_read_only_call_changes_no_other_entity() {
    let members = "constructor(ctx, env) {
          super(ctx, env);
          if (ctx.id.name === 'a') ctx.blockConcurrencyWhile(() => env.Test.getByName('b').append(1).catch(() => {}));
        }";
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(members);
        call_read_only(&host, "a", "readLog").await.unwrap();
        assert_eq!(call_read_only(&host, "b", "readLog").await.unwrap(), json!([]), "{kind:?}");
        // The call was withheld from the first instance, so the writing call must construct another.
        call_method(&host, "a", "readLog").await.unwrap();
        assert_eq!(call_read_only(&host, "b", "readLog").await.unwrap(), json!([1]), "{kind:?}");
    }
}

#[tokio::test]
async fn instance_without_an_effect_of_its_constructor_serves_later_writing_calls() {
    let members = "id = crypto.randomUUID();
        constructor(ctx, env) { super(ctx, env); this.sql.exec('CREATE TABLE IF NOT EXISTS log (value)'); }
        getId() { return this.id; }
        write() { this.append(this.id); }";
    for kind in InstanceKind::SHARED {
        let host = kind.start_host(members);
        let instance_id = call_read_only(&host, "a", "getId").await.unwrap();
        call_method(&host, "a", "write").await.unwrap();
        assert_eq!(read_log(&host).await, json!([instance_id]), "{kind:?}");
    }
}
