//! Keeps an entity's keys when its database is replaced or deleted, so that no retry is applied a second time. The
//! results describe the old database, so they are left out.

use std::collections::BTreeSet;
use std::sync::Arc;

use pindb_protocol::{Mutation, Sequence};
use pindb_storage::{Database, Session};

use super::row::ResultRow;
use super::table::{self, Cursor, run_in_transaction};
use super::unknown_keys::MAX_KEY_LEAD_MS;
use super::{Fingerprint, IdempotencyKeys, Progress};
use crate::durable::list_call_fingerprints;
use crate::host::Host;
use crate::slot::Slot;
use crate::store::{Store, StoredEntity};
use crate::{CallError, ErrorCode};

/// Returns the next unexpired keys of `database`, and a cursor if more may follow. Those of unfinished durable calls are
/// the last, and get `sequence`.
fn read_keys(
    host: &Host,
    database: &Database,
    sequence: Sequence,
    cursor: Cursor,
) -> Result<(Vec<ResultRow>, Option<Cursor>), CallError> {
    let read_step = |session: &Session| {
        let (mut rows, next_cursor) = table::read_rows(session, cursor, false)?;
        rows.retain(|row| {
            row.get_time_ms()
                .is_none_or(|time_ms| host.is_within_key_lifetime(time_ms + MAX_KEY_LEAD_MS + 1000))
        });
        if next_cursor.is_none() {
            let now_ms = host.environment.get_wall_time_ms();
            let create_row = |fingerprint| ResultRow::new(fingerprint, Progress::Started, sequence, now_ms);
            rows.extend(list_call_fingerprints(session)?.into_iter().map(create_row));
        }
        Ok((rows, next_cursor))
    };
    Ok(run_in_transaction(host, database, read_step)?.1)
}

/// Adds the keys of `old` that the replacement in `store` lacks. The key of a durable call that the replacement resumes is
/// left out, because that call has yet to store its result.
///
/// A replacement is how an operator repairs damage. So it succeeds without the keys that cannot be read, and ends the
/// refusal of all unknown keys. Timed keys from before the loss are still refused.
pub(crate) fn copy_keys(old: &StoredEntity, store: &mut Store<'_>) -> Result<(), CallError> {
    let (slot, host) = (store.slot, store.slot.get_host());
    let mut excluded_hashes: BTreeSet<_> =
        list_call_fingerprints(store.begin()?)?.iter().map(|fingerprint| fingerprint.key_hash).collect();
    excluded_hashes.insert(Fingerprint::LOST_KEYS.key_hash);
    Fingerprint::LOST_KEYS.delete_row(store)?;
    let mut commit_rows = |rows: Vec<ResultRow>| {
        let session = store.begin()?;
        for row in rows.iter().filter(|row| !excluded_hashes.contains(&row.fingerprint.key_hash)) {
            // A restored state keeps its own results.
            table::merge_row(session, row, |own| {
                own.body.is_empty() && own.get_time_ms() < row.get_time_ms()
            })?;
        }
        store.commit_without_log()
    };
    let mut copy_old_keys = || {
        if !old.read_existence(slot)? {
            return commit_rows(slot.keys.lock().read_merged_rows(slot)?);
        }
        let mut next_cursor = Some(Cursor::default());
        while let Some(cursor) = next_cursor {
            let rows;
            (rows, next_cursor) = read_keys(host, &old.database, old.metadata.sequence, cursor)?;
            commit_rows(rows)?;
        }
        Ok(())
    };
    let mut rows = slot.keys.lock().list_loss_rows();
    match copy_old_keys() {
        Err(error) if old.database.is_damaged() || is_unreadable_data(&error) => {
            tracing::warn!(entity = %slot.key, %error, "cannot keep the idempotency keys of the replaced database");
            let store_time_ms =
                slot.keys.lock().get_key_store_metadata().map_or(0, |store| store.commit_time_ms);
            let time_ms = old.metadata.commit_time_ms.max(store_time_ms);
            rows.push(ResultRow::new(Fingerprint::EXPIRY_WATERMARK, Progress::Started, Sequence(0), time_ms));
        }
        result => result?,
    }
    commit_rows(rows)
}

/// Whether a repetition of the read that has failed with `error` would fail too.
pub(crate) fn is_unreadable_data(error: &CallError) -> bool {
    matches!(error.code, ErrorCode::Internal | ErrorCode::SqlError)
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
