//! The seat hold, and flights to run it on.

use std::ops::DerefMut;

use anyhow::{Context, Result, ensure};
use pindb_protocol::page_delta::compute_image_checksum;
use pindb_protocol::{EntityKey, EntityMetadata, PAGE_BYTES, RestoredEntity, RestoredPages};
use pindb_storage::{Database, Session, Storage};

pub const SCHEMA: &str = "
    CREATE TABLE flight (id INTEGER PRIMARY KEY, held_count INTEGER NOT NULL);
    CREATE TABLE seats (seat INTEGER PRIMARY KEY, hold_id TEXT);
    CREATE TABLE holds (hold_id TEXT PRIMARY KEY, seat INTEGER NOT NULL, passenger TEXT, expires_at INTEGER);
    CREATE INDEX holds_by_expiry ON holds (expires_at);
    CREATE TABLE history (id INTEGER PRIMARY KEY, data BLOB);
    INSERT INTO flight VALUES (1, 0);
    WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 179)
    INSERT INTO seats (seat) SELECT n FROM series;";

/// A bijective hash, so that keys are unique and in random order.
pub fn hash_index(index: usize) -> usize {
    let mixed = index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_right(32)
}

/// Reads a seat, updates it, inserts a hold and updates the counter.
pub fn hold_seat<'a, S: DerefMut<Target = rusqlite::Statement<'a>>>(
    prepare: impl Fn(&str) -> rusqlite::Result<S>,
    hold_index: usize,
) -> Result<()> {
    let (seat, hold_id) = ((hold_index % 180) as i64, format!("{:016x}", hash_index(hold_index)));
    ensure!(prepare("SELECT hold_id FROM seats WHERE seat = ?")?.exists([seat])?);
    prepare("UPDATE seats SET hold_id = ? WHERE seat = ?")?.execute((&hold_id, seat))?;
    let expires_at = 1_800_000_000_000 + hold_index as i64;
    prepare("INSERT INTO holds VALUES (?, ?, ?, ?)")?.execute((
        &hold_id,
        seat,
        "Passenger Name",
        expires_at,
    ))?;
    prepare("UPDATE flight SET held_count = held_count + 1 WHERE id = 1")?.execute([])?;
    Ok(())
}

/// Runs `body` in a new session, publishes its commit and returns the size of the deltas.
pub fn run_transaction(
    storage: &Storage,
    database: &Database,
    body: impl FnOnce(&Session) -> Result<()>,
) -> Result<usize> {
    let session = storage.open(database)?;
    session.begin()?;
    body(&session)?;
    Ok(session.prepare_commit()?.inspect(|_| session.publish()).map_or(0, |commit| commit.deltas.len()))
}

pub fn run_hold(storage: &Storage, database: &Database, hold_index: usize) -> Result<usize> {
    run_transaction(storage, database, |session| hold_seat(|sql| session.prepare(sql), hold_index))
}

pub fn run_sql(storage: &Storage, database: &Database, sql: &str) -> Result<usize> {
    run_transaction(storage, database, |session| Ok(session.execute_batch(sql)?))
}

pub fn query_integer(storage: &Storage, database: &Database, sql: &str) -> Result<usize> {
    let session = storage.open(database)?;
    session.begin()?;
    Ok(session.prepare(sql)?.query_row([], |row| row.get::<_, i64>(0))? as usize)
}

pub fn verify_hold_count(storage: &Storage, flights: &[Database], expected: usize) -> Result<()> {
    let sql = "SELECT held_count FROM flight WHERE held_count = (SELECT count(*) FROM holds)";
    let actual: usize =
        flights.iter().map(|flight| query_integer(storage, flight, sql)).sum::<Result<_>>()?;
    ensure!(actual == expected, "the flights have {actual} holds, expected {expected}");
    Ok(())
}

/// Adds about 1 KB of random data per row, in commits of at most 100 MB.
pub fn add_history(storage: &Storage, database: &Database, row_count: usize) -> Result<()> {
    for start in (0..row_count).step_by(100_000) {
        let batch_rows = (row_count - start).min(100_000);
        let sql = format!(
            "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {batch_rows})
             INSERT INTO history (data) SELECT randomblob(1000) FROM series"
        );
        run_sql(storage, database, &sql)?;
    }
    Ok(())
}

pub fn create_flight(storage: &Storage, history_rows: usize) -> Result<Database> {
    let database = storage.create_empty();
    run_sql(storage, &database, SCHEMA)?;
    add_history(storage, &database, history_rows)?;
    Ok(database)
}

/// Installs copies of one flight, as a restore does. 20 history rows give 52 KB.
pub fn install_flights(storage: &Storage, flight_count: usize, history_rows: usize) -> Result<Vec<Database>> {
    let mut snapshot = storage.open(&create_flight(storage, history_rows)?)?.create_snapshot()?;
    let mut image = Vec::new();
    while let Some(chunk) = snapshot.read_chunk()? {
        image.extend_from_slice(&chunk);
    }
    let (page_count, checksum) = ((image.len() / PAGE_BYTES) as u32, compute_image_checksum(&image));
    let entity = RestoredEntity {
        key: EntityKey::new("Flight", "template")?,
        metadata: EntityMetadata { page_count, checksum, ..EntityMetadata::default() },
        pages: RestoredPages::Complete(image.into()),
    };
    (0..flight_count).map(|_| storage.install(&entity).context("cannot install a flight")).collect()
}
