//! Memory use and isolation with data that is larger than the cache.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use pindb_storage::{Storage, StorageConfig};

use crate::flight::*;
use crate::latency::measure_operation;

fn read_memory_kib(field: &str) -> Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    Ok(value.context("the field is missing")?.trim().parse()?)
}

fn measure_phase<T>(label: &str, phase: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let result = phase()?;
    println!(
        "{label:<36} {:6.1} s  peak RSS {} MiB",
        start.elapsed().as_secs_f64(),
        read_memory_kib("VmHWM:")? >> 10
    );
    Ok(result)
}

fn measure_idle_memory() -> Result<()> {
    let storage = Storage::new(StorageConfig { cache_bytes: 0, ..StorageConfig::default() }, None)?;
    install_flights(&storage, 1, 20)?;
    let initial_kib = read_memory_kib("VmRSS:")?;
    let flights = install_flights(&storage, 60_000, 20)?;
    println!(
        "memory per spilled 52 KB database: {} B",
        (read_memory_kib("VmRSS:")? - initial_kib) * 1024 / flights.len()
    );
    Ok(())
}

/// 29,000 × 50 KB, 900 × 250 KB, 99 × 5 MB and 1 × 1 GB, with the default budgets.
pub fn measure_host() -> Result<()> {
    const HOLD_COUNT: usize = 150_000;
    measure_idle_memory()?;
    let storage = Storage::new(StorageConfig::default(), None)?;
    let (flights, large) = measure_phase("load", || {
        let groups = [(29_000, 20), (900, 220), (99, 5000)]
            .map(|(count, rows)| install_flights(&storage, count, rows));
        Ok((groups.into_iter().collect::<Result<Vec<_>>>()?.concat(), create_flight(&storage, 1_000_000)?))
    })?;
    let run_cold_hold = |index| run_hold(&storage, &flights[hash_index(index) % flights.len()], index);
    measure_operation("cold", HOLD_COUNT, run_cold_hold)?;
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let sql = "UPDATE history SET data = randomblob(1000) WHERE id <= 100000;
                       SELECT max(data) FROM history; SELECT length(randomblob(100000000))";
            while !is_finished.load(Relaxed) {
                run_sql(&storage, &large, sql).expect("the bulk update failed");
            }
        });
        let result = measure_operation("cold, beside 100 MB commits and scans", HOLD_COUNT, |index| {
            run_cold_hold(HOLD_COUNT + index)
        });
        is_finished.store(true, Relaxed);
        result
    })?;
    measure_phase("verify", || verify_hold_count(&storage, &flights, 2 * HOLD_COUNT))
}

/// One database with a cache of 128 MiB.
pub fn measure_large_database(gigabytes: usize) -> Result<()> {
    let storage = Storage::new(StorageConfig { cache_bytes: 128 << 20, ..StorageConfig::default() }, None)?;
    let row_count = gigabytes * 1_000_000;
    let database = measure_phase("load in 100 MB commits", || create_flight(&storage, row_count))?;
    measure_phase("build an index", || {
        run_sql(&storage, &database, "CREATE INDEX prefixes ON history (substr(data, 1, 8))")
    })?;
    measure_phase("sort 1 GB", || {
        let sql = "SELECT count(*) FROM (SELECT 1 FROM history WHERE id <= 1000000 GROUP BY data)";
        ensure!(query_integer(&storage, &database, sql)? == 1_000_000);
        Ok(())
    })?;
    measure_operation("update a random row", 20_000, |index| {
        run_transaction(&storage, &database, |session| {
            let id = (hash_index(index) % row_count + 1) as i64;
            ensure!(
                session.prepare("UPDATE history SET data = randomblob(1000) WHERE id = ?")?.execute([id])?
                    == 1
            );
            Ok(())
        })
    })?;
    measure_phase("check integrity", || {
        ensure!(
            query_integer(&storage, &database, "SELECT quick_check = 'ok' FROM pragma_quick_check")? == 1
        );
        Ok(())
    })?;
    measure_phase("export and verify the checksum", || {
        let mut snapshot = storage.open(&database)?.create_snapshot()?;
        while snapshot.read_chunk()?.is_some() {}
        Ok(())
    })?;
    println!("size: {} bytes", database.get_size_bytes());
    Ok(())
}
