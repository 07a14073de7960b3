//! The time per seat hold.

use std::time::Instant;

use anyhow::Result;
use pindb_storage::{Storage, StorageConfig};

use crate::flight::*;

/// Times each call of `operation`, which returns the size of its deltas.
pub fn measure_operation(
    label: &str,
    call_count: usize,
    mut operation: impl FnMut(usize) -> Result<usize>,
) -> Result<()> {
    let (mut times_us, mut delta_bytes) = (Vec::with_capacity(call_count), 0);
    for index in 0..call_count {
        let start = Instant::now();
        delta_bytes += operation(index)?;
        times_us.push(start.elapsed().as_secs_f64() * 1e6);
    }
    times_us.sort_by(f64::total_cmp);
    let mean = times_us.iter().sum::<f64>() / call_count as f64;
    let [p50, p99, p999] = [500, 990, 999].map(|per_mille| times_us[call_count * per_mille / 1000]);
    let (max, mean_bytes) = (times_us[call_count - 1], delta_bytes / call_count);
    println!(
        "{label:<36} mean {mean:7.1} µs  p50 {p50:7.1}  p99 {p99:7.1}  p99.9 {p999:7.1}  max {max:6.0}  deltas {mean_bytes} B"
    );
    Ok(())
}

fn create_storage(cache_mib: u64, max_idle_connections: usize) -> Result<Storage> {
    Ok(Storage::new(
        StorageConfig { cache_bytes: cache_mib << 20, max_idle_connections, ..StorageConfig::default() },
        None,
    )?)
}

pub fn measure_hot_flight() -> Result<()> {
    const HOLD_COUNT: usize = 96_000;
    let storage = create_storage(512, 128)?;

    let plain = rusqlite::Connection::open("file:flight?vfs=memdb")?;
    plain.execute_batch(SCHEMA)?;
    measure_operation("plain SQLite, in-memory VFS", HOLD_COUNT, |index| {
        plain.prepare_cached("BEGIN")?.execute([])?;
        hold_seat(|sql| plain.prepare_cached(sql), index)?;
        plain.prepare_cached("COMMIT")?.execute([])?;
        Ok(0)
    })?;

    let flights = [create_flight(&storage, 20)?, create_flight(&storage, 20)?];
    measure_operation("hot flight", HOLD_COUNT, |index| run_hold(&storage, &flights[0], index))?;
    measure_operation("16 holds in savepoints, one commit", HOLD_COUNT / 16, |batch_index| {
        run_transaction(&storage, &flights[1], |session| {
            (batch_index * 16..(batch_index + 1) * 16).try_for_each(|index| {
                session.begin_savepoint()?;
                hold_seat(|sql| session.prepare(sql), index)?;
                Ok(session.release_savepoint()?)
            })
        })
    })?;
    measure_operation("read", HOLD_COUNT, |_| {
        run_sql(&storage, &flights[0], "SELECT held_count FROM flight")
    })?;
    measure_operation("new flight with 180 seats", 2000, |_| {
        run_sql(&storage, &storage.create_empty(), SCHEMA)
    })?;
    verify_hold_count(&storage, &flights, 2 * HOLD_COUNT)
}

pub fn measure_cold_flights() -> Result<()> {
    const HOLD_COUNT: usize = 150_000;
    for (label, cache_mib, max_idle_connections) in [
        ("cold, in memory", 2048, 128),
        ("cold, spilled", 64, 128),
        ("cold, in memory, no connection reuse", 2048, 0),
    ] {
        let storage = create_storage(cache_mib, max_idle_connections)?;
        let flights = install_flights(&storage, 30_000, 20)?;
        measure_operation(label, HOLD_COUNT, |index| {
            run_hold(&storage, &flights[hash_index(index) % flights.len()], index)
        })?;
        verify_hold_count(&storage, &flights, HOLD_COUNT)?;
    }
    Ok(())
}

pub fn measure_full_text_search() -> Result<()> {
    const HOLD_COUNT: usize = 20_000;
    for (label, max_idle_connections) in [("shared connection", 128), ("no connection reuse", 0)] {
        let storage = create_storage(2048, max_idle_connections)?;
        let flights = install_flights(&storage, 2_000, 20)?;
        for flight in &flights {
            run_sql(&storage, flight, "CREATE VIRTUAL TABLE notes USING fts5 (body)")?;
        }
        let select_flight = |index| &flights[hash_index(index) % flights.len()];
        measure_operation(&format!("hold, {label}"), HOLD_COUNT, |index| {
            run_hold(&storage, select_flight(index), index)
        })?;
        for (name, sql) in [
            ("insert", "INSERT INTO notes VALUES ('a window seat near the exit')"),
            ("search", "SELECT rowid FROM notes ('window') ORDER BY rank"),
        ] {
            measure_operation(&format!("{name}, {label}"), HOLD_COUNT, |index| {
                run_sql(&storage, select_flight(index), sql)
            })?;
        }
        verify_hold_count(&storage, &flights, HOLD_COUNT)?;
    }
    Ok(())
}

pub fn measure_threads() -> Result<()> {
    const HOLD_COUNT: usize = 480_000;
    for thread_count in [1, 8] {
        let storage = create_storage(2048, 128)?;
        let flights = install_flights(&storage, 30_000, 20)?;
        let run_holds = |flights: &[_]| {
            (0..HOLD_COUNT / thread_count).try_for_each(|index| {
                run_hold(&storage, &flights[hash_index(index) % flights.len()], index).map(drop)
            })
        };
        let start = Instant::now();
        std::thread::scope(|scope| {
            for flights in flights.chunks(flights.len() / thread_count) {
                scope.spawn(|| run_holds(flights).expect("a hold failed"));
            }
        });
        println!(
            "{thread_count} threads: {:.0} cold holds/s",
            HOLD_COUNT as f64 / start.elapsed().as_secs_f64()
        );
        verify_hold_count(&storage, &flights, HOLD_COUNT)?;
    }
    Ok(())
}
