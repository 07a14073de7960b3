//! Queued calls share a log record, and behave as if each had its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::future::join_all;
use pindb_protocol::commit_events::{iterate_commit_events, split_events};
use pindb_protocol::{AppendRefusal, CommitFlags, LogRecord, RestoreError};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixtures::*;

const PROGRAM_SCHEMA: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, name TEXT UNIQUE, body TEXT);
    CREATE TABLE children (id INTEGER PRIMARY KEY, item_id INTEGER REFERENCES items DEFERRABLE INITIALLY DEFERRED);
    CREATE VIRTUAL TABLE notes USING fts5(text)";
const DUMP_QUERIES: [&str; 5] = [
    "SELECT * FROM items",
    "SELECT * FROM children",
    "SELECT rowid, text FROM notes WHERE notes MATCH 'note'",
    "SELECT name FROM sqlite_schema",
    "PRAGMA integrity_check",
];
const RESERVED_BYTES: usize = 512 << 10;
/// Alarms at this time never run.
const DISTANT_TIME_MS: u64 = 1 << 50;

fn run_step(turn: &mut dyn Turn, step: &str) -> Result<String, EntityError> {
    match step.split_once(':').unwrap_or((step, "")) {
        ("emit", size) => turn.emit_unchecked_event(&"1".repeat(size.parse()?))?,
        ("alarm", offset) => turn.set_alarm_time_ms(Some(DISTANT_TIME_MS + offset.parse::<u64>()?)),
        ("commit", _) => turn.commit(),
        ("interrupt", _) => turn.get_interrupt().request_stop(),
        ("deleteAll", _) => turn.delete_all()?,
        ("size", _) => return Ok(turn.get_session()?.get_size_bytes().to_string()),
        ("undo", sql) => {
            turn.begin_savepoint()?;
            let result = run_step(turn, sql);
            return turn.roll_back_savepoint().and(result);
        }
        _ => {
            let mut statement = turn.get_session()?.prepare(step)?;
            let rows = statement.query_map([], |row| Ok(format!("{:?}", row.get_ref(0)?)))?;
            return Ok(rows.collect::<Result<_, _>>()?);
        }
    }
    Ok(String::new())
}

/// Its method runs steps, and returns their results and errors with the number of the instance's earlier calls.
fn create_program_application() -> Arc<dyn Application> {
    let run_steps = |call_count: &mut u32, turn: &mut dyn Turn, steps: Vec<String>| {
        *call_count += 1;
        let mut results = vec![format!("call {call_count}, alarm {:?}", turn.get_alarm_time_ms())];
        for step in steps {
            if step == "throw" {
                return Err(EntityError::new(results.join(";")));
            }
            results.push(run_step(turn, &step).unwrap_or_else(|error| error.message));
        }
        Ok(results)
    };
    let class = NativeClass::new("Program").with_migration(PROGRAM_SCHEMA).with_method("run", run_steps);
    Arc::new(NativeApplication::default().with_class(class))
}

fn generate_step(random: &mut StdRng) -> String {
    let (id, other_id) = (random.random_range(0..60), random.random_range(0..60));
    let size = *[10, 10, 100, 3000, 9000, 60_000, 200_000, 300_000].choose(random).unwrap();
    let row = format!(
        "INTO items VALUES ({id}, 'name-{other_id}', printf('%.*c', {size}, char({})))",
        65 + other_id
    );
    match random.random_range(0..100) {
        0..25 => format!("INSERT OR REPLACE {row}"),
        25..30 => format!("INSERT {row}"),
        30..34 => format!("INSERT OR ROLLBACK {row}"),
        34..38 => format!("undo:INSERT OR REPLACE {row}"),
        38..46 => format!("UPDATE items SET body = substr(body, 2) WHERE id BETWEEN {id} AND {id} + 2"),
        46..52 => format!("DELETE FROM items WHERE id = {id}"),
        52..55 => format!("INSERT OR REPLACE INTO children VALUES ({}, {other_id})", id % 3),
        55..59 => {
            format!("INSERT OR REPLACE INTO notes (rowid, text) VALUES ({}, 'note {other_id}')", id % 8)
        }
        59..70 => "SELECT group_concat(id || name || length(body) || substr(body, -1)) FROM items".into(),
        70..72 => "SELECT group_concat(text) FROM notes WHERE notes MATCH 'note'".into(),
        72..74 => "SELECT format('%d %d %d', last_insert_rowid(), changes(), total_changes())".into(),
        74..76 => "PRAGMA data_version".into(),
        76..78 => format!("PRAGMA user_version = {}", id % 2),
        78 => format!("CREATE TABLE extra_{id} (value)"),
        79..86 => format!("emit:{size}"),
        86..89 => format!("alarm:{}", id % 3),
        89..91 => "size".into(),
        91..93 => "commit".into(),
        93 => "interrupt".into(),
        94 if id < 10 => "deleteAll".into(),
        _ => "throw".into(),
    }
}

fn generate_request(random: &mut StdRng) -> Request {
    let steps = Value::from_iter((0..random.random_range(1..4)).map(|_| generate_step(random)));
    let request = create_call_request("Program", "a", "run", &steps);
    match random.random_range(0..200) {
        0 => Request::new(request.key, Operation::Delete),
        1..8 => create_sql_request("Program", "a", &json!([{ "sql": "DELETE FROM children" }])),
        8..24 => {
            let (method, arguments) = ("run".into(), steps.to_string().into());
            Request::new(request.key, Operation::ReadOnlyCall { method, arguments, order: None })
        }
        24..120 => with_key(request, &random.random::<u64>().to_string()),
        _ => request,
    }
}

/// What the clients, the change feed and the next owner observe.
#[derive(Default)]
struct History {
    responses: Vec<Result<Response, CallError>>,
    /// The events of each commit, by sequence.
    events: Vec<Vec<u8>>,
    /// The entity's records.
    records: Vec<LogRecord>,
    dump: Vec<Result<Value, CallError>>,
}

async fn run_random_calls(seed: u64, is_grouped: bool) -> History {
    let (mut random, mut history) = (StdRng::seed_from_u64(seed), History::default());
    let config = HostConfig { max_database_mib: 2, ..Default::default() };
    let mut host = TestHost::start_simulated(create_program_application(), config);
    for _ in 0..12 {
        host.log.set_accepts_reservations(is_grouped);
        host.log.set_refusal(random.random_ratio(1, 12).then_some(AppendRefusal::NoQuorum));
        let mut requests =
            Vec::from_iter((0..random.random_range(1..40)).map(|_| generate_request(&mut random)));
        let retries = Vec::from_iter(requests.sample(&mut random, 3).cloned());
        requests.extend(retries);
        history
            .responses
            .extend(join_all(requests.into_iter().map(|request| host.runtime.execute(request))).await);
        run_until_idle().await;
        assert_eq!(host.log.get_reserved_bytes(), 0);
        for record in host.log.take_confirmed_records() {
            host.source.apply_record(&record);
            if !record.key.is_key_store() {
                let events = split_events(&record.deltas).unwrap().0;
                history
                    .events
                    .extend(iterate_commit_events(events, record.metadata.merged_count).map(Vec::from));
                history.records.push(record);
            }
        }
        if random.random_ratio(1, 4) {
            host.fail_over();
        }
    }
    host.fail_over();
    for sql in DUMP_QUERIES {
        history.dump.push(host.run_sql("Program", "a", sql).await);
    }
    history
}

/// Returns the number of commits that have shared a record with a later one.
fn compare_executions(seed: u64) -> u32 {
    let [grouped, ungrouped] = [true, false].map(|is_grouped| {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(run_random_calls(seed, is_grouped))
    });
    for (index, (actual, expected)) in grouped.responses.iter().zip(&ungrouped.responses).enumerate() {
        assert_eq!(actual, expected, "seed {seed}, response {index}");
    }
    assert!(grouped.events == ungrouped.events, "seed {seed}: the events differ");
    assert!(grouped.dump == ungrouped.dump, "seed {seed}: the databases differ");
    assert!(ungrouped.records.iter().all(|record| record.metadata.merged_count == 0));
    for record in &grouped.records {
        assert!(record.metadata.merged_count == 0 || record.deltas.len() <= RESERVED_BYTES, "seed {seed}");
        // The pages hold the times of keys, so the checksums differ.
        let describe = |LogRecord { metadata, .. }: &LogRecord| {
            (metadata.sequence, metadata.page_count, metadata.flags, metadata.alarm_time_ms)
        };
        assert_eq!(
            describe(record),
            describe(&ungrouped.records[record.metadata.sequence.0 as usize - 1]),
            "seed {seed}"
        );
    }
    grouped.records.iter().map(|record| record.metadata.merged_count).sum()
}

/// `PINDB_GROUP_SEEDS` sets the number of seeds.
#[test]
fn random_calls_have_the_same_results_with_and_without_groups() {
    let seed_count = std::env::var("PINDB_GROUP_SEEDS").map_or(20, |count| count.parse().unwrap());
    let merged_count: u32 = (0..seed_count).map(compare_executions).sum();
    assert!(u64::from(merged_count) > 20 * seed_count, "only {merged_count} commits have shared a record");
}

#[cfg(feature = "mutations")]
#[test]
fn random_calls_catch_each_mutation_of_groups() {
    use pindb_protocol::Mutation;
    for mutation in [Mutation::ReadPastGroup, Mutation::R12OverfillGroup] {
        Mutation::set_active(Some(mutation));
        let is_caught = |seed| std::panic::catch_unwind(|| compare_executions(seed)).is_err();
        assert!((0..20).any(is_caught), "no seed catches {mutation:?}");
    }
}

async fn start_paused_host() -> TestHost {
    let host = start_simulated_host(HostConfig::default());
    host.execute_json(create_script(json!([["add", 1]]))).await.unwrap();
    host.archive_log();
    host.log.set_paused(true);
    host.log.set_accepts_reservations(true);
    host
}

#[tokio::test(start_paused = true)]
async fn only_the_commits_of_calls_on_an_existing_entity_are_mergeable() {
    let host = start_simulated_host(HostConfig::default());
    for _ in 0..2 {
        call_counter(&host, "add", json!([1])).await.unwrap();
    }
    host.run_sql("Counter", "a", "CREATE TABLE notes (body)").await.unwrap();
    host.log.set_accepts_reservations(true);
    join_all((0..3).map(|_| call_counter(&host, "add", json!([1])))).await;
    let describe = |LogRecord { metadata, .. }: LogRecord| {
        (metadata.sequence.0, metadata.flags.contains(CommitFlags::IS_MERGEABLE))
    };
    let records = Vec::from_iter(host.log.take_confirmed_records().into_iter().map(describe));
    assert_eq!(records, [(1, false), (2, true), (3, false), (6, true)]);
}

#[tokio::test(start_paused = true)]
async fn no_output_precedes_the_confirmation_of_its_group() {
    let host = start_paused_host().await;
    let scripts = [
        json!([["add", 1]]),
        json!([["add", 1], ["addTo", "other", "detached"]]),
        json!([]),
        json!([["add", 1]]),
    ];
    let calls = scripts.map(|steps| spawn_request(&host, create_script(steps)));
    run_until_idle().await;
    // Neither the read nor the entity call has added a quorum round or a record.
    assert_eq!(host.log.get_unconfirmed_count(), 1);
    assert!(calls.iter().all(|call| !call.is_finished()));
    host.log.set_paused(false);
    let sequences = join_all(calls).await.into_iter().map(|result| result.unwrap().unwrap().sequence.0);
    assert_eq!(Vec::from_iter(sequences), [2, 3, 3, 4]);
    assert_eq!(host.log.take_confirmed_records()[0].metadata.merged_count, 2);
    wait_until(async || get_value(&host, "Counter", "other").await == 1).await;
}

#[tokio::test(start_paused = true)]
async fn the_end_of_the_log_leaves_the_outcome_of_each_write_in_a_group_unknown() {
    let mut host = start_paused_host().await;
    let calls = [1, 2, 3].map(|amount| spawn_request(&host, create_script(json!([["add", amount]]))));
    run_until_idle().await;
    host.fail_over();
    for result in join_all(calls).await {
        assert_error(result.unwrap(), ErrorCode::NoOwner, Outcome::Unknown);
    }
    assert_eq!(get_value(&host, "Script", "a").await, 1);
}

#[tokio::test(start_paused = true)]
async fn groups_of_large_rows_fit_one_entry_of_the_log() {
    let host = start_simulated_host(HostConfig::default());
    host.run_sql("Counter", "a", "CREATE TABLE documents (body)").await.unwrap();
    let insert = json!(["INSERT INTO documents VALUES (printf('%.*c', 5000, 'a'))"]);
    for _ in 0..2 {
        host.archive_log();
        join_all((0..60).map(|_| call_counter(&host, "ignoreError", insert.clone()))).await;
    }
    let records = host.log.take_confirmed_records();
    assert!(records.len() <= 20 && records.iter().all(|record| record.deltas.len() <= 32 << 10));
}

#[tokio::test(start_paused = true)]
async fn a_group_neither_waits_for_a_page_fault_nor_fails_with_it() {
    let mut host = start_simulated_host(HostConfig::default());
    host.run_sql("Counter", "a", "CREATE TABLE padding AS SELECT zeroblob(100000) AS bytes").await.unwrap();
    host.source.enable_pages_on_demand();
    host.source.set_prefetch_delay(std::time::Duration::from_secs(3600));
    host.fail_over();
    call_counter(&host, "add", json!([1])).await.unwrap();
    host.log.set_paused(true);
    host.log.set_accepts_reservations(true);
    let (log, appended_count) = (host.log.clone(), Arc::new(AtomicUsize::new(0)));
    let observed_count = appended_count.clone();
    host.source.set_page_read_hook(move || {
        observed_count.store(log.get_unconfirmed_count(), SeqCst);
        Err(RestoreError::Unavailable("the object store is down".into()))
    });
    let writes = [1, 1].map(|amount| spawn_request(&host, create_call("add", json!([amount]))));
    let fault = spawn_request(&host, create_call("ignoreError", json!(["SELECT hex(bytes) FROM padding"])));
    run_until_idle().await;
    assert_eq!(appended_count.load(SeqCst), 1);
    host.log.set_paused(false);
    assert_refused(fault.await.unwrap(), ErrorCode::Unavailable);
    assert!(join_all(writes).await.into_iter().all(|result| result.unwrap().is_ok()));
}

#[tokio::test]
async fn a_group_does_not_wait_for_a_long_turn() {
    let is_answered = Arc::new(AtomicBool::new(false));
    let observed_flag = is_answered.clone();
    let class = create_counter_class().with_method("spin", move |_, turn, ()| {
        while !observed_flag.load(SeqCst) && !turn.get_interrupt().should_stop() {}
        add_amount(turn, 1)
    });
    let host = TestHost::start(create_application(class));
    for round in 0..20 {
        is_answered.store(false, SeqCst);
        let write = async {
            let results = join_all((0..3).map(|_| call_counter(&host, "add", json!([1])))).await;
            is_answered.store(results.iter().all(Result::is_ok), SeqCst);
        };
        let ((), result) = tokio::join!(biased; write, call_counter(&host, "spin", json!([])));
        assert_eq!(result.unwrap(), 4 * (round + 1));
    }
}
