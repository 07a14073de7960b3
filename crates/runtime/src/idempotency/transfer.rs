//! Keeps an entity's keys when its database is replaced or deleted, so that no retry is applied a second time. The
//! results describe the old database, so they are erased.

use std::time::Duration;

use pindb_storage::Database;
use tokio::time::Instant;

use super::erasure::PENDING_ERASURE;
use super::{ERASED, ResultRow, UnstoredResults};
use crate::CallError;
use crate::host::Host;
use crate::store::{Store, StoredEntity};

/// Keeps each transaction of a copy below the size limit of a commit.
const ROWS_PER_TRANSACTION: usize = 20_000;
/// How long the requests to a deleted entity wait for pages that are not on this host.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Visits the keys in `database` until `visit_row` returns false. `order` is `ASC` for the oldest first, or `DESC`.
fn visit_keys(
    host: &Host,
    database: &Database,
    order: &str,
    mut visit_row: impl FnMut(ResultRow) -> Result<bool, CallError>,
) -> Result<(), CallError> {
    let session = host.storage.open(database)?;
    session.begin()?;
    let sql = format!(
        "SELECT sequence, key_hash, key_check, request_hash, time, {ERASED}, x'' FROM _pindb_results ORDER BY id {order}"
    );
    for row in session.prepare_internal(&sql)?.query_map([], ResultRow::decode)? {
        let row = row.map_err(|error| session.get_failure().map_or_else(|| error.into(), CallError::from))?;
        if row.fingerprint != PENDING_ERASURE && !visit_row(row)? {
            break;
        }
    }
    Ok(())
}

/// Adds the keys of `old` that the replacement in `store` lacks.
pub(crate) fn copy_keys(old: &StoredEntity, store: &mut Store<'_>) -> Result<(), CallError> {
    let (slot, mut row_count) = (store.slot, 0_usize);
    let mut copy_row = |row: ResultRow| {
        if row.fingerprint.find_row_id(store)?.is_none() {
            row.insert_into(&store.session, store.transaction.key_bucket.take())?;
        }
        row_count += 1;
        if row_count.is_multiple_of(ROWS_PER_TRANSACTION) {
            store.commit_without_log()?;
        }
        Ok(true)
    };
    if old.read_existence(slot)? {
        visit_keys(slot.get_host(), &old.database, "ASC", copy_row)?;
    } else if let Some(results) = &old.unstored_results {
        results.list_rows().try_for_each(|row| copy_row(row.clone()).map(drop))?;
    }
    store.commit_without_log()
}

impl StoredEntity {
    /// Keeps the newest keys of `deleted_database` until this entity's first commit. An error leaves those that
    /// were read before it.
    pub fn keep_deleted_keys(&mut self, host: &Host, deleted_database: &Database) -> Result<(), CallError> {
        let (mut rows, deadline) = (Vec::new(), Instant::now() + READ_TIMEOUT);
        let result = visit_keys(host, deleted_database, "DESC", |row| {
            rows.push(row);
            Ok(rows.len() < UnstoredResults::MAX_ROW_COUNT && Instant::now() < deadline)
        });
        rows.reverse();
        self.keep_results(host, rows);
        result
    }

    pub fn keep_results(&mut self, host: &Host, rows: Vec<ResultRow>) {
        if !rows.is_empty() {
            let results = self.unstored_results.get_or_insert_default();
            results.update_time_ms = host.environment.get_wall_time_ms();
            rows.into_iter().for_each(|row| results.insert_row(row));
        }
    }
}
