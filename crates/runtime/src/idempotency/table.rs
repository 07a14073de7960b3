//! The results table, which is the same in an entity's database and in a key store.
//!
//! Inserts append a row, and expiry removes the first rows. Scans run in steps, each of which fits the smallest commit limit.

use pindb_storage::{Database, Session};
use rusqlite::Result;

use super::Fingerprint;
use super::key_index::{self, Bucket};
use super::row::{ERASED, ResultRow, STARTED};
use crate::CallError;
use crate::host::Host;

/// A copied key takes about 100 bytes of page deltas, and a split of an index bucket up to 16 KiB.
const KEYS_PER_STEP: i64 = 512;
/// One step overwrites this many bytes of results with zeros, or else a single result.
const ERASED_BYTES_PER_STEP: i64 = 256 << 10;
/// The page deltas of an erased row, beyond those of its result.
const ERASED_ROW_BYTES: i64 = 128;

/// Where a scan of one table continues. The default is its start. It is valid until the table gets other writes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor {
    first_row_id: i64,
}

pub(crate) fn create_table(session: &Session) -> Result<()> {
    const CREATE_TABLE: &str = "CREATE TABLE _pindb_results (id INTEGER PRIMARY KEY, sequence INTEGER, key_hash INTEGER, \
        key_check INTEGER, request_hash INTEGER, time INTEGER, status INTEGER, body BLOB)";
    session.prepare_internal(CREATE_TABLE)?.execute([])?;
    key_index::create_table(session)
}

pub(crate) fn drop_table(session: &Session) -> Result<()> {
    session.prepare_internal("DROP TABLE IF EXISTS _pindb_results")?.execute([])?;
    key_index::drop_table(session)
}

/// Runs `action` in a transaction on `database`, which stays open in the returned session.
pub(super) fn run_in_transaction<T>(
    host: &Host,
    database: &Database,
    action: impl FnOnce(&Session) -> Result<T, CallError>,
) -> Result<(Session, T), CallError> {
    let session = host.storage.open(database)?;
    session.begin()?;
    let result = action(&session)?;
    Ok((session, result))
}

/// `bucket` must have been read for the key's hash.
pub(super) fn search_bucket(
    session: &Session,
    bucket: &Bucket,
    fingerprint: &Fingerprint,
) -> Result<Option<i64>> {
    const SELECT: &str = "SELECT 1 FROM _pindb_results WHERE id = ? AND key_hash = ? AND key_check = ?";
    let [key_hash, key_check] = fingerprint.split_key_hash();
    for row_id in bucket.list_row_ids(session)? {
        if session.prepare_internal(SELECT)?.exists([row_id, key_hash, key_check])? {
            return Ok(Some(row_id));
        }
    }
    Ok(None)
}

/// Also returns the key's bucket, which saves an insert its lookup.
pub(super) fn find_row_id(session: &Session, fingerprint: &Fingerprint) -> Result<(Option<i64>, Bucket)> {
    let bucket = Bucket::read(session, fingerprint.key_hash as u32)?;
    Ok((search_bucket(session, &bucket, fingerprint)?, bucket))
}

pub(super) fn find_row(session: &Session, fingerprint: &Fingerprint) -> Result<Option<ResultRow>> {
    find_row_id(session, fingerprint)?.0.map(|row_id| ResultRow::read(session, row_id)).transpose()
}

/// Appends `row`. If its key has a row already, `should_replace` decides from that one which of the two stays.
pub(super) fn merge_row(
    session: &Session,
    row: &ResultRow,
    should_replace: impl FnOnce(&ResultRow) -> bool,
) -> Result<()> {
    match find_row_id(session, &row.fingerprint)? {
        (None, bucket) => row.insert_into(session, Some(bucket)),
        (Some(row_id), bucket) if should_replace(&ResultRow::read(session, row_id)?) => {
            ResultRow::delete(session, row_id)?;
            bucket.remove_row_id(session, row_id)?;
            row.insert_into(session, None)
        }
        _ => Ok(()),
    }
}

/// Appends `row`, unless its key has a later or an equal row. A repeated copy therefore changes no page.
pub(super) fn upsert_row(session: &Session, row: &ResultRow) -> Result<()> {
    merge_row(session, row, |existing| existing != row && existing.get_time_ms() <= row.get_time_ms())
}

/// Returns the next rows, the oldest first, and a cursor if more may follow.
pub(super) fn read_rows(
    session: &Session,
    cursor: Cursor,
    keeps_results: bool,
) -> Result<(Vec<ResultRow>, Option<Cursor>)> {
    let result_columns = if keeps_results {
        "status, body".into()
    } else {
        format!("iif(status = {STARTED}, status, {ERASED}), x''")
    };
    // The table of format version 1 has no column `id`.
    let sql = format!(
        "SELECT sequence, key_hash, key_check, request_hash, time, {result_columns}, rowid FROM _pindb_results \
         WHERE rowid >= ? ORDER BY rowid LIMIT {KEYS_PER_STEP}"
    );
    let (mut statement, mut rows, mut last_row_id) = (session.prepare_internal(&sql)?, Vec::new(), 0);
    for row in statement.query_map([cursor.first_row_id], |row| Ok((ResultRow::decode(row)?, row.get(7)?)))? {
        let (row, row_id) = row?;
        last_row_id = row_id;
        rows.push(row);
    }
    let next_cursor =
        (rows.len() as i64 == KEYS_PER_STEP).then_some(Cursor { first_row_id: last_row_id + 1 });
    rows.retain(|row| row.fingerprint != Fingerprint::PENDING_ERASURE);
    Ok((rows, next_cursor))
}

/// Erases the next results, except `null`. Returns a cursor if more remain.
pub(super) fn erase_results(session: &Session, cursor: Cursor) -> Result<Option<Cursor>> {
    macro_rules! erasable_rows {
        () => {
            // The first test keeps SQLite from loading a large result.
            " WHERE rowid >= ?1 AND (length(body) > 4 OR body NOT IN (x'', CAST('null' AS BLOB)))"
        };
    }
    const SELECT: &str =
        concat!("SELECT rowid, length(body) FROM _pindb_results", erasable_rows!(), " ORDER BY rowid");
    const ERASE: &str =
        concat!("UPDATE _pindb_results SET status = ?3, body = x''", erasable_rows!(), " AND rowid < ?2");
    let (mut next_row_id, mut total_bytes) = (None, 0);
    for row in session.prepare_internal(SELECT)?.query_map([cursor.first_row_id], |row| row.try_into())? {
        let (row_id, body_bytes): (i64, i64) = row?;
        if total_bytes > 0 && total_bytes + body_bytes > ERASED_BYTES_PER_STEP {
            next_row_id = Some(row_id);
            break;
        }
        total_bytes += ERASED_ROW_BYTES + body_bytes;
    }
    if total_bytes > 0 {
        let parameters = (cursor.first_row_id, next_row_id.unwrap_or(i64::MAX), ERASED);
        session.prepare_internal(ERASE)?.execute(parameters)?;
    }
    Ok(next_row_id.map(|first_row_id| Cursor { first_row_id }))
}
