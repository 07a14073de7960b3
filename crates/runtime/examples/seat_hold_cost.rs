//! Measures a native seat hold in the runtime alone, with no HTTP and no relays.
//!
//! `cargo run --release -p pindb-runtime --example seat_hold_cost [hot|create|cold|read]...`

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_runtime::testing::{TestHost, create_call_request};
use pindb_runtime::{EntityError, NativeApplication, NativeClass, Request, Turn};
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const COLD_ENTITY_COUNT: u64 = 30_000;
const CONCURRENCY: usize = 256;
const SCHEMA: &str = "CREATE TABLE flight (id INTEGER PRIMARY KEY, held_count INTEGER);
    INSERT INTO flight VALUES (1, 0);
    CREATE TABLE seats (seat INTEGER PRIMARY KEY, hold_id TEXT);
    CREATE TABLE holds (hold_id TEXT PRIMARY KEY, seat INTEGER, expires_at INTEGER);
    CREATE INDEX holds_by_expiry ON holds (expires_at)";

fn is_seat_held(turn: &mut dyn Turn, seat: i64) -> Result<bool, EntityError> {
    Ok(turn.get_session()?.prepare("SELECT 1 FROM seats WHERE seat = ?")?.exists([seat])?)
}

fn hold_seat(turn: &mut dyn Turn, seat: i64, hold_id: &str) -> Result<(), EntityError> {
    if is_seat_held(turn, seat)? {
        return Err(EntityError::new("the seat is taken"));
    }
    let expires_at = turn.get_wall_time_ms() as i64 + 900_000;
    let session = turn.get_session()?;
    session.prepare("INSERT INTO seats VALUES (?, ?)")?.execute((seat, hold_id))?;
    session.prepare("INSERT INTO holds VALUES (?, ?, ?)")?.execute((hold_id, seat, expires_at))?;
    session.prepare("UPDATE flight SET held_count = held_count + 1 WHERE id = 1")?.execute([])?;
    Ok(())
}

fn create_hold(name: &str, seat: u64) -> Request {
    let hold_id = format!("hold-{seat:012}");
    let mut request = create_call_request("Flight", name, "holdSeat", &json!([seat, hold_id]));
    request.idempotency_key = Some(hold_id);
    request
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

async fn measure_calls(
    host: &TestHost,
    label: &str,
    call_count: u64,
    create_request: impl Fn(u64) -> Request,
) {
    let (start_time, initial_cpu_time, mut log_bytes) = (Instant::now(), get_process_cpu_time(), 0);
    let calls = stream::iter(0..call_count).map(|index| host.runtime.execute(create_request(index)));
    let mut results = calls.buffer_unordered(CONCURRENCY);
    while let Some(result) = results.next().await {
        result.expect("every call must succeed");
        log_bytes +=
            host.log.take_confirmed_records().iter().map(|record| record.deltas.len() as u64).sum::<u64>();
    }
    println!(
        "{label:8}{:8.0} calls/s {:7.1} µs of CPU and {} log bytes per call",
        call_count as f64 / start_time.elapsed().as_secs_f64(),
        (get_process_cpu_time() - initial_cpu_time).as_secs_f64() * 1e6 / call_count as f64,
        log_bytes / call_count,
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let flight = NativeClass::<()>::new("Flight")
        .with_migration(SCHEMA)
        .with_method("holdSeat", |_, turn, (seat, hold_id): (i64, String)| hold_seat(turn, seat, &hold_id))
        .with_method("isSeatHeld", |_, turn, (seat,)| is_seat_held(turn, seat));
    let host = TestHost::start(Arc::new(NativeApplication::default().with_class(flight)));
    let select_cold_name = |index: u64| (xxh3_64(&index.to_le_bytes()) % COLD_ENTITY_COUNT).to_string();
    let cases: Vec<String> = std::env::args().skip(1).collect();
    let is_selected = |label: &str| cases.is_empty() || cases.iter().any(|case| case == label);

    if is_selected("hot") {
        measure_calls(&host, "hot", 200_000, |index| create_hold("hot", index)).await;
    }
    if ["create", "cold", "read"].into_iter().any(is_selected) {
        measure_calls(&host, "create", COLD_ENTITY_COUNT, |index| create_hold(&index.to_string(), 0)).await;
    }
    if is_selected("cold") {
        measure_calls(&host, "cold", 300_000, |index| create_hold(&select_cold_name(index), index + 1)).await;
    }
    if is_selected("read") {
        let create_read =
            |index| create_call_request("Flight", &select_cold_name(index), "isSeatHeld", &json!([0]));
        measure_calls(&host, "read", 300_000, create_read).await;
    }
}
