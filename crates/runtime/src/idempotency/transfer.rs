//! Keeps an entity's keys when its database is replaced or deleted, so that no retry is applied a second time. The
//! results describe the old database, so they are left out.

use std::collections::BTreeSet;
use std::sync::Arc;

use pindb_protocol::{Mutation, Sequence};
use pindb_storage::{Database, Session};

use super::keys::create_loss_rows;
use super::row::ResultRow;
use super::table::{self, Cursor, run_in_transaction};
use super::unknown_keys::MAX_KEY_LEAD_MS;
use super::{Fingerprint, IdempotencyKeys, Progress};
use crate::CallError;
use crate::durable::list_call_fingerprints;
use crate::error::SqlResult;
use crate::host::Host;
use crate::slot::Slot;
use crate::store::{Store, StoredEntity};

/// Returns the next unexpired keys of `database` with a watermark for the others, and a cursor if more may follow. Those of unfinished durable calls are
/// the last, and get `sequence`.
fn read_keys(
    host: &Host,
    database: &Database,
    sequence: Sequence,
    cursor: Cursor,
) -> Result<(Vec<ResultRow>, Option<Cursor>), CallError> {
    let read_step = |session: &Session| {
        let (mut rows, next_cursor) = table::read_rows(session, cursor, false).map_sql_error(session)?;
        let is_expired = |row: &mut ResultRow| {
            row.get_time_ms()
                .is_some_and(|time_ms| !host.is_within_key_lifetime(time_ms + MAX_KEY_LEAD_MS + 1000))
        };
        let expired_time_ms = rows.extract_if(.., is_expired).filter_map(|row| row.get_time_ms()).max();
        rows.extend(expired_time_ms.map(ResultRow::create_watermark));
        if next_cursor.is_none() {
            let now_ms = host.environment.get_wall_time_ms();
            let create_row = |fingerprint| ResultRow::new(fingerprint, Progress::Started, sequence, now_ms);
            rows.extend(list_call_fingerprints(session).map_sql_error(session)?.into_iter().map(create_row));
        }
        Ok((rows, next_cursor))
    };
    Ok(run_in_transaction(host, database, read_step)?.1)
}

/// Adds the keys of `old` that the replacement in `store` lacks. The key of a durable call that the replacement resumes is
/// left out, because that call has yet to store its result.
///
/// A replacement is how an operator repairs damage. So it succeeds without the keys that are damaged, and records their loss.
pub(crate) fn copy_keys(old: &StoredEntity, store: &mut Store<'_>) -> Result<(), CallError> {
    let (slot, host) = (store.slot, store.slot.get_host());
    let excluded_hashes: BTreeSet<_> = list_call_fingerprints(store.begin()?)
        .map_sql_error(&store.session)?
        .iter()
        .map(|fingerprint| fingerprint.key_hash)
        .collect();
    let mut commit_rows = |mut rows: Vec<ResultRow>| {
        let session = store.begin()?;
        rows.retain(|row| !excluded_hashes.contains(&row.fingerprint.key_hash));
        for row in &mut rows {
            if row.fingerprint == Fingerprint::LOST_KEYS && row.sequence == 0 {
                // As in `KeyChanges::add_to_commit`.
                row.sequence = old.metadata.sequence.next().0 as i64;
            }
            // A restored state keeps its own results.
            table::merge_row(session, row, |own| {
                own.body.is_empty() && own.get_time_ms() < row.get_time_ms()
            })
            .map_sql_error(session)?;
        }
        store.commit_without_log()
    };
    let read_old_keys = |cursor| match old.read_existence(slot)? {
        true => read_keys(host, &old.database, old.metadata.sequence, cursor),
        false => Ok((slot.keys.lock().read_merged_rows(slot)?, None)),
    };
    let (mut loss_rows, mut next_cursor) = (slot.keys.lock().list_loss_rows(), Some(Cursor::default()));
    while let Some(cursor) = next_cursor.take() {
        match read_old_keys(cursor) {
            Err(error) if error.is_damage() => {
                tracing::warn!(entity = %slot.key, %error, "cannot keep the idempotency keys of the replaced database");
                let store_time_ms =
                    slot.keys.lock().get_key_store_metadata().map_or(0, |store| store.commit_time_ms);
                let time_ms = old.metadata.commit_time_ms.max(store_time_ms);
                loss_rows.extend(create_loss_rows(time_ms));
            }
            result => {
                let rows;
                (rows, next_cursor) = result?;
                commit_rows(rows)?;
            }
        }
    }
    commit_rows(loss_rows)
}

impl IdempotencyKeys {
    /// Commits the next keys of `database` to the key store, and returns a cursor if more may follow. The database is
    /// deleted by the commit with `deletion_sequence`.
    pub fn store_deleted_keys(
        &mut self,
        slot: &Arc<Slot>,
        database: &Database,
        deletion_sequence: Sequence,
        cursor: Cursor,
    ) -> Result<Option<Cursor>, CallError> {
        let (mut rows, next_cursor) = read_keys(slot.get_host(), database, deletion_sequence, cursor)?;
        rows.retain(|_| !Mutation::ForgetDeletedKeys.is_active());
        if next_cursor.is_none() {
            rows.push(create_marker_row(slot.get_host(), deletion_sequence));
        }
        self.write_key_store(slot, &rows).map(|()| next_cursor)
    }

    /// Commits to the key store that it lacks no readable key of a database that is deleted up to `deletion_sequence`.
    pub fn store_deletion_marker(
        &mut self,
        slot: &Arc<Slot>,
        deletion_sequence: Sequence,
    ) -> Result<(), CallError> {
        self.write_key_store(slot, &[create_marker_row(slot.get_host(), deletion_sequence)])
    }
}

fn create_marker_row(host: &Host, deletion_sequence: Sequence) -> ResultRow {
    let fingerprint = Fingerprint::create_deletion_marker(deletion_sequence);
    ResultRow::new(fingerprint, Progress::Started, deletion_sequence, host.environment.get_wall_time_ms())
}
