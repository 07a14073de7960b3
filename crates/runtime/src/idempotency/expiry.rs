//! Removes the oldest result rows once their lifetime has passed.
//!
//! A row's `time` is *reliable* if it is a REAL, which marks cluster time, and is not in the future. An INTEGER came
//! from one host's own clock, which may have been behind. Rows are in commit order, so a row with an unreliable time
//! expires together with a later row that has a reliable one.

use std::ops::Range;

use pindb_storage::Session;
use rusqlite::{OptionalExtension, Result, params_from_iter};

use super::key_index::read_row_id_range;
use super::row::ResultRow;
use super::unknown_keys::MAX_KEY_LEAD_MS;
use super::{Fingerprint, table};
use crate::HostConfig;
use crate::host::Host;

/// One insert in this many runs the expiry of a small table.
const INSERTS_PER_RUN: i64 = 32;
/// A run examines this many of the oldest rows for each insert, so that expiry catches up after a pause.
const EXAMINED_ROWS_PER_INSERT: i64 = 4;
/// A run that frees a leaf also shifts its parent's cell pointers, so a table of this size has fewer and longer runs.
const MIN_LARGE_TABLE_ROWS: i64 = 16_384;
const INSERTS_PER_LARGE_RUN: i64 = 256;
/// How far the cluster time of an earlier owner may be ahead of this host's.
pub(super) const CLOCK_MARGIN_SECONDS: i64 = 60;

/// Conditions on a row. The parameters ?1 to ?4 are the result of `compute_limits`.
macro_rules! row_condition {
    (is_expired) => {
        "(time < ?1 OR (time < ?2 AND sequence < ?3))"
    };
    (is_reliable) => {
        "(typeof(time) = 'real' AND time < ?4)"
    };
}

/// Returns the value of a new row's `time`, in seconds. SQLite would store a whole number as an INTEGER.
pub(super) fn encode_time(time_ms: u64) -> f64 {
    (time_ms / 1000) as f64 + 0.5
}

fn compute_limits(config: &HostConfig, now_ms: u64, sequence: i64) -> [i64; 4] {
    let now_seconds = (now_ms / 1000) as i64;
    // A timed key's lifetime starts at its own time, which can be later than its row's.
    let end_seconds = now_seconds - (MAX_KEY_LEAD_MS / 1000) as i64;
    [
        end_seconds.saturating_sub_unsigned(config.idempotency_lifetime_seconds),
        end_seconds.saturating_sub_unsigned(config.idempotency_min_lifetime_seconds),
        sequence.saturating_sub_unsigned(config.idempotency_max_commits),
        now_seconds + CLOCK_MARGIN_SECONDS,
    ]
}

/// Returns the id of an expired reliable row: `first_id` itself, or one after the unreliable rows that start there.
fn find_expired_row_id(session: &Session, limits: [i64; 4], first_id: i64) -> Result<Option<i64>> {
    const PROBE: &str = concat!(
        "SELECT id, ",
        row_condition!(is_reliable),
        ", ",
        row_condition!(is_expired),
        // The time of `Fingerprint::EXPIRY_WATERMARK` is not in commit order.
        " FROM _pindb_results WHERE id >= ?5 AND (key_hash, key_check) <> (3, 0) ORDER BY id LIMIT 1"
    );
    let mut statement = session.prepare_internal(PROBE)?;
    // An exponential search and then a binary search. The end of the table counts as a reliable row.
    let (mut low_id, mut high_id, mut expired_id) = (first_id, i64::MAX, None);
    while low_id < high_id && expired_id.is_none() {
        let probed_id = low_id + (low_id - first_id).min((high_id - low_id) / 2);
        let parameters = params_from_iter(limits.into_iter().chain([probed_id]));
        match statement.query_row(parameters, |row| <(i64, bool, bool)>::try_from(row)).optional()? {
            Some((row_id, false, _)) => low_id = row_id + 1,
            Some((row_id, true, true)) => expired_id = Some(row_id),
            _ => high_id = probed_id,
        }
    }
    Ok(expired_id)
}

/// If the insert of `fingerprint` runs the expiry, returns the ids that the run examines, and the table's last id.
fn select_window(session: &Session, fingerprint: &Fingerprint) -> Result<Option<(Range<i64>, i64)>> {
    let is_selected = |insert_count: i64| fingerprint.split_key_hash()[1] % insert_count == 0;
    if !is_selected(INSERTS_PER_RUN) {
        return Ok(None);
    }
    let (first_id, last_id) = read_row_id_range(session)?.into_inner();
    let insert_count =
        if last_id - first_id < MIN_LARGE_TABLE_ROWS { INSERTS_PER_RUN } else { INSERTS_PER_LARGE_RUN };
    Ok(is_selected(insert_count)
        .then_some((first_id..first_id + EXAMINED_ROWS_PER_INSERT * insert_count, last_id)))
}

/// Precedes the insert of `fingerprint`. Returns whether it has written the row [`Fingerprint::EXPIRY_WATERMARK`].
pub(super) fn delete_expired_rows(
    session: &Session,
    config: &HostConfig,
    fingerprint: &Fingerprint,
    now_ms: u64,
    sequence: i64,
) -> Result<bool> {
    let Some((window, _)) = select_window(session, fingerprint)? else { return Ok(false) };
    expire_window(session, config, window, now_ms, sequence)
}

fn expire_window(
    session: &Session,
    config: &HostConfig,
    window: Range<i64>,
    now_ms: u64,
    sequence: i64,
) -> Result<bool> {
    const FIND_LATEST_TIME: &str = concat!(
        "SELECT max(time) FROM _pindb_results WHERE id < ?5 AND ",
        row_condition!(is_expired),
        " AND ",
        row_condition!(is_reliable)
    );
    const DELETE: &str = concat!(
        "DELETE FROM _pindb_results WHERE id < ?6 AND iif(",
        row_condition!(is_reliable),
        ", ",
        row_condition!(is_expired),
        ", id < ?5)"
    );
    let limits = compute_limits(config, now_ms, sequence);
    let Some(expired_id) = find_expired_row_id(session, limits, window.start)? else { return Ok(false) };
    // The lifetime may be raised later, so the time alone does not imply the removal.
    let latest_time_seconds: Option<f64> = (session.prepare_internal(FIND_LATEST_TIME)?)
        .query_row(params_from_iter(limits.into_iter().chain([window.end])), |row| row.get(0))?;
    let parameters = limits.into_iter().chain([expired_id, window.end]);
    session.prepare_internal(DELETE)?.execute(params_from_iter(parameters))?;
    let Some(time_seconds) = latest_time_seconds else { return Ok(false) };
    let time_ms = (time_seconds * 1000.0) as u64;
    table::upsert_row(session, &ResultRow::create_watermark(time_ms)).map(|()| true)
}

/// The sequences of a key store's rows are the entity's, which do not rise. So each later row counts as a commit.
pub(super) fn delete_expired_key_store_rows(
    session: &Session,
    host: &Host,
    fingerprint: &Fingerprint,
) -> Result<()> {
    let Some((window, last_id)) = select_window(session, fingerprint)? else { return Ok(()) };
    let later_row_count = (last_id - window.end).max(0) as u64;
    let sequence = if later_row_count > host.config.idempotency_max_commits { i64::MAX } else { 0 };
    expire_window(session, &host.config, window, host.environment.get_wall_time_ms(), sequence).map(drop)
}
