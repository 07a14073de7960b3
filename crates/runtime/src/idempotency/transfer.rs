//! Keeps an entity's keys when its database is replaced or deleted, so that no retry is applied a second time. The
//! results describe the old database, so they are erased.

use std::collections::BTreeSet;

use pindb_protocol::Sequence;
use pindb_storage::Database;

use super::erasure::PENDING_ERASURE;
use super::lost_keys::LOST_KEYS;
use super::{ERASED, Progress, ResultRow, UnstoredResults};
use crate::CallError;
use crate::durable::list_call_fingerprints;
use crate::host::Host;
use crate::store::{Store, StoredEntity};

/// Keeps each transaction of a copy below the size limit of a commit.
const ROWS_PER_TRANSACTION: usize = 20_000;

enum KeyOrder {
    OldestFirst,
    NewestFirst,
}

/// Visits the keys in `database` until `visit_row` returns false. Those of unfinished durable calls are the newest,
/// and get `sequence`.
fn visit_keys(
    host: &Host,
    database: &Database,
    sequence: Sequence,
    order: KeyOrder,
    mut visit_row: impl FnMut(ResultRow) -> Result<bool, CallError>,
) -> Result<(), CallError> {
    let session = host.storage.open(database)?;
    session.begin()?;
    let convert_error =
        |error: rusqlite::Error| session.get_failure().map_or_else(|| error.into(), CallError::from);
    let now_ms = host.environment.get_wall_time_ms();
    let durable_rows = (list_call_fingerprints(&session).map_err(convert_error)?.into_iter())
        .map(|fingerprint| Ok(ResultRow::new(fingerprint, Progress::Started, sequence, now_ms)))
        .collect();
    let (direction, first_rows, last_rows) = match order {
        KeyOrder::OldestFirst => ("ASC", Vec::new(), durable_rows),
        KeyOrder::NewestFirst => ("DESC", durable_rows, Vec::new()),
    };
    let sql = format!(
        "SELECT sequence, key_hash, key_check, request_hash, time, {ERASED}, x'' FROM _pindb_results ORDER BY id {direction}"
    );
    let mut statement = session.prepare_internal(&sql)?;
    for row in first_rows.into_iter().chain(statement.query_map([], ResultRow::decode)?).chain(last_rows) {
        let row = row.map_err(convert_error)?;
        if row.fingerprint != PENDING_ERASURE && !visit_row(row)? {
            break;
        }
    }
    Ok(())
}

/// Adds the keys of `old` that the replacement in `store` lacks. The key of a durable call that the replacement
/// resumes is left out, because that call has yet to store its result.
pub(crate) fn copy_keys(old: &StoredEntity, store: &mut Store<'_>) -> Result<(), CallError> {
    let (slot, mut row_count) = (store.slot, 0_usize);
    let resumed_key_hashes: BTreeSet<_> =
        list_call_fingerprints(store.begin()?)?.iter().map(|fingerprint| fingerprint.key_hash).collect();
    // An import or a restore is how an operator repairs a damaged entity, so it ends the refusal of unknown keys.
    LOST_KEYS.delete_row(store)?;
    store.commit_without_log()?;
    let mut copy_row = |row: ResultRow| {
        if row.fingerprint != LOST_KEYS
            && !resumed_key_hashes.contains(&row.fingerprint.key_hash)
            && row.fingerprint.find_row_id(store)?.is_none()
        {
            row.insert_into(&store.session, store.transaction.key_bucket.take())?;
        }
        row_count += 1;
        if row_count.is_multiple_of(ROWS_PER_TRANSACTION) {
            store.commit_without_log()?;
        }
        Ok(true)
    };
    if old.read_existence(slot)? {
        visit_keys(slot.get_host(), &old.database, old.metadata.sequence, KeyOrder::OldestFirst, copy_row)?;
    } else if let Some(results) = &old.unstored_results {
        results.list_rows().try_for_each(|row| copy_row(row.clone()).map(drop))?;
    }
    store.commit_without_log()
}

impl StoredEntity {
    /// Keeps the newest keys of `deleted_database` until this entity's first commit. An error leaves those that
    /// were read before it.
    pub fn keep_deleted_keys(&mut self, host: &Host, deleted_database: &Database) -> Result<(), CallError> {
        let mut rows = Vec::new();
        let result =
            visit_keys(host, deleted_database, self.metadata.sequence, KeyOrder::NewestFirst, |row| {
                rows.push(row);
                Ok(rows.len() < UnstoredResults::MAX_ROW_COUNT)
            });
        rows.reverse();
        self.keep_rows(host, rows, UnstoredResults::insert_deleted_row);
        result
    }

    pub fn keep_results(&mut self, host: &Host, rows: Vec<ResultRow>) {
        self.keep_rows(host, rows, UnstoredResults::insert_row);
    }

    pub(super) fn keep_rows(
        &mut self,
        host: &Host,
        rows: Vec<ResultRow>,
        insert_row: fn(&mut UnstoredResults, ResultRow),
    ) {
        if !rows.is_empty() {
            let results = self.unstored_results.get_or_insert_default();
            results.update_time_ms = host.environment.get_wall_time_ms();
            rows.into_iter().for_each(|row| insert_row(results, row));
        }
    }
}
