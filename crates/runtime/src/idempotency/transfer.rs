//! Keeps an entity's keys when its database is replaced or deleted, so that no retry is applied a second time. The
//! results describe the old database, so they are erased.

use std::collections::BTreeSet;
use std::sync::Arc;

use pindb_protocol::Sequence;
use pindb_storage::{Database, Session};

use super::erasure::PENDING_ERASURE;
use super::key_store::{create_deletion_marker, run_in_transaction};
use super::lost_keys::LOST_KEYS;
use super::{ERASED, Progress, ResultRow, UnstoredResults};
use crate::CallError;
use crate::durable::list_call_fingerprints;
use crate::host::Host;
use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::{Store, StoredEntity};

/// Keeps each transaction of a copy below the size limit of a commit.
const BYTES_PER_TRANSACTION: usize = 512 << 10;

#[derive(Clone, Copy)]
pub(super) enum KeyOrder {
    OldestFirst,
    NewestFirst,
}

/// Visits the stored rows until `visit_row` returns false, and returns whether it has visited all.
pub(super) fn visit_rows(
    session: &Session,
    order: KeyOrder,
    keeps_results: bool,
    mut visit_row: impl FnMut(ResultRow) -> Result<bool, CallError>,
) -> Result<bool, CallError> {
    let result_columns = if keeps_results { "status, body".into() } else { format!("{ERASED}, x''") };
    let direction = match order {
        KeyOrder::OldestFirst => "ASC",
        KeyOrder::NewestFirst => "DESC",
    };
    let sql = format!(
        "SELECT sequence, key_hash, key_check, request_hash, time, {result_columns} FROM _pindb_results ORDER BY id {direction}"
    );
    for row in session.prepare_internal(&sql)?.query_map([], ResultRow::decode)? {
        let row = row?;
        if row.fingerprint != PENDING_ERASURE && !visit_row(row)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Visits the keys in `database` until `visit_row` returns false, and returns whether it has visited all. Those of
/// unfinished durable calls are the newest, and get `sequence`.
fn visit_keys(
    host: &Host,
    database: &Database,
    sequence: Sequence,
    order: KeyOrder,
    mut visit_row: impl FnMut(ResultRow) -> Result<bool, CallError>,
) -> Result<bool, CallError> {
    let visit_all = |session: &Session| {
        let now_ms = host.environment.get_wall_time_ms();
        let mut durable_rows = (list_call_fingerprints(session)?.into_iter())
            .map(|fingerprint| ResultRow::new(fingerprint, Progress::Started, sequence, now_ms));
        if let KeyOrder::NewestFirst = order {
            durable_rows.try_for_each(|row| visit_row(row).map(drop))?;
        }
        let is_complete = visit_rows(session, order, false, &mut visit_row)?;
        durable_rows.try_for_each(|row| visit_row(row).map(drop))?;
        Ok(is_complete)
    };
    Ok(run_in_transaction(host, database, visit_all)?.1)
}

/// Adds the keys of `old` that the replacement in `store` lacks, and the current value of each flag. The key of a
/// durable call that the replacement resumes is left out, because that call has yet to store its result.
pub(crate) fn copy_keys(old: &StoredEntity, store: &mut Store<'_>) -> Result<(), CallError> {
    let (slot, mut uncommitted_bytes) = (store.slot, 0_usize);
    let host = slot.get_host();
    let resumed_key_hashes: BTreeSet<_> =
        list_call_fingerprints(store.begin()?)?.iter().map(|fingerprint| fingerprint.key_hash).collect();
    // An import or a restore is how an operator repairs a damaged entity, so it ends the refusal of unknown keys.
    LOST_KEYS.delete_row(store)?;
    store.commit_without_log()?;
    let mut copy_row = |row: ResultRow| {
        if uncommitted_bytes + row.get_byte_count() > BYTES_PER_TRANSACTION {
            store.commit_without_log()?;
            uncommitted_bytes = 0;
        }
        if row.fingerprint == LOST_KEYS || resumed_key_hashes.contains(&row.fingerprint.key_hash) {
            return Ok(());
        }
        if let Some(row_id) = row.fingerprint.find_row_id(store)? {
            if !ResultRow::read(&store.session, row_id)?.is_superseded_by(&row) {
                return Ok(());
            }
            ResultRow::delete(&store.session, row_id)?;
            if let Some(bucket) = store.transaction.key_bucket.take() {
                bucket.remove_row_id(&store.session, row_id)?;
            }
        }
        uncommitted_bytes += row.get_byte_count();
        Ok(row.insert_into(&store.session, store.transaction.key_bucket.take())?)
    };
    if old.read_existence(slot)? {
        let visit_row = |row| copy_row(row).map(|()| true);
        visit_keys(host, &old.database, old.metadata.sequence, KeyOrder::OldestFirst, visit_row)?;
    } else {
        old.unstored_results
            .iter()
            .flat_map(|results| results.list_rows())
            .cloned()
            .try_for_each(&mut copy_row)?;
        slot.visit_merged_rows(|row| match row.fingerprint.find_unstored_row(old) {
            Some(_) => Ok(()),
            None => copy_row(row),
        })?;
    }
    store.commit_without_log()
}

impl StoredEntity {
    /// Keeps the newest keys of `deleted_database` in memory until this entity's first commit. An error leaves those
    /// that were read before it. Returns whether [`Self::store_deleted_keys`] must follow, because there are further
    /// keys, or because the entity's history can end before they expire.
    pub fn keep_deleted_keys(&mut self, slot: &Slot, deleted_database: &Database) -> Result<bool, CallError> {
        let (host, mut rows) = (slot.get_host(), Vec::new());
        let result =
            visit_keys(host, deleted_database, self.metadata.sequence, KeyOrder::NewestFirst, |row| {
                rows.push(row.without_result());
                Ok(rows.len() < UnstoredResults::MAX_ROW_COUNT)
            });
        rows.reverse();
        self.keep_rows(host, rows, UnstoredResults::insert_deleted_row);
        Ok(!result? || slot.partition.has_short_history())
    }

    /// Commits all keys of `deleted_database` to the key store. The deletion must be confirmed. After a failure, the
    /// entity's next activation reads them from its history.
    pub fn store_deleted_keys(&self, slot: &Arc<Slot>, deleted_database: &Database) {
        let (host, sequence, mut rows) = (slot.get_host(), self.metadata.sequence, Vec::new());
        if !host.can_write_key_stores() {
            return;
        }
        let store_row = |row: ResultRow| {
            if rows.len() * row.get_byte_count() >= BYTES_PER_TRANSACTION {
                slot.write_key_store(&std::mem::take(&mut rows))?;
            }
            rows.push(row.without_result());
            Ok(true)
        };
        let result = visit_keys(host, deleted_database, sequence, KeyOrder::OldestFirst, store_row);
        let now_ms = host.environment.get_wall_time_ms();
        rows.push(ResultRow::new(create_deletion_marker(sequence), Progress::Started, sequence, now_ms));
        if let Err(error) = result.and_then(|_| slot.write_key_store(&rows)) {
            tracing::warn!(entity = %slot.key, %error, "cannot store the idempotency keys of the deleted database");
        }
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

impl Partition {
    /// Whether a deleted database can leave the archive before its idempotency keys expire.
    pub fn has_short_history(&self) -> bool {
        self.owned.source.get_retention().as_secs() < self.host.config.idempotency_lifetime_seconds
    }
}
