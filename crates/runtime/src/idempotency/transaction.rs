//! The lookups and inserts of keys in an entity's transaction, and what the transaction's commit does for them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::key_index::Bucket;
use super::row::ResultRow;
use super::unknown_keys::MissingKeys;
use super::{Fingerprint, Progress, erasure, expiry, table};
use crate::CallError;
use crate::error::SqlResult;
use crate::responder::CallResult;
use crate::slot::Slot;
use crate::store::{Store, StoredEntity};

/// The part of one transaction's work on keys that is not in its SQLite transaction.
#[derive(Default)]
pub(crate) struct KeyChanges {
    /// The bucket of the latest lookup, until the next insert.
    bucket: Option<Bucket>,
    /// Results that go to the key store, unless the transaction creates the entity for another reason.
    read_rows: Vec<ResultRow>,
}

impl KeyChanges {
    /// Precedes a commit of the entity. Adds the rows that it must hold, if it creates the entity or follows a loss of keys.
    pub fn add_to_commit(&mut self, store: &mut Store<'_>, creates_entity: bool) -> Result<(), CallError> {
        let (mut keys, mut rows) = (store.slot.keys.lock(), Vec::new());
        if creates_entity {
            (rows, keys.is_erasure_finished) = (keys.read_merged_rows(store.slot)?, true);
        }
        if store.transaction.has_erased_results {
            rows.iter_mut().for_each(ResultRow::erase_result);
        }
        rows.extend(keys.list_loss_rows());
        drop(keys);
        // The responses to the calls of this transaction have the sequence of its commit.
        let sequence = store.get_sequence().next().0 as i64;
        // The lost keys would have been kept for `idempotency_max_commits` from about here, and not from sequence 0.
        for row in rows.iter_mut().filter(|row| row.fingerprint == Fingerprint::LOST_KEYS) {
            row.sequence = sequence;
        }
        for mut row in self.read_rows.drain(..) {
            row.sequence = sequence;
            rows.push(row);
        }
        rows.iter().try_for_each(|row| table::upsert_row(store.begin()?, row).map_sql_error(&store.session))
    }

    /// Follows a transaction that has ended without an error. `claim` runs before a commit of the key store.
    pub fn finish(
        self,
        store: &Store<'_>,
        claim: impl Fn() -> Result<(), CallError>,
    ) -> Result<(), CallError> {
        if store.has_committed {
            store.slot.keys.lock().unstored_loss_time_ms = None;
        }
        if self.read_rows.is_empty() {
            return Ok(());
        }
        claim().and_then(|()| store.slot.keys.lock().write_key_store(store.slot, &self.read_rows))
    }
}

/// Returns the times of the key's rows in the database and in the key store.
pub(super) fn find_row_times_ms(
    slot: &Slot,
    store: Option<&mut Store<'_>>,
    fingerprint: &Fingerprint,
) -> Result<[Option<u64>; 2], CallError> {
    let key_store_row = slot.keys.lock().find_key_store_row(slot, fingerprint, store.is_some())?;
    let database_row = match store {
        Some(store) => table::find_row(store.begin()?, fingerprint).map_sql_error(&store.session)?,
        None => None,
    };
    Ok([database_row, key_store_row].map(|row| row?.get_time_ms()))
}

/// Passes `read` a store, or `None` for a name without a database. The class need not be deployed.
fn read_key_tables<T>(
    slot: &Arc<Slot>,
    stored: &mut StoredEntity,
    read: impl FnOnce(Option<&mut Store<'_>>) -> Result<T, CallError>,
) -> Result<T, CallError> {
    if !stored.read_existence(slot)? {
        return read(None);
    }
    let class = slot.get_host().find_class_for_tables(&slot.key);
    let mut store = Store::open(slot, stored, &class, Duration::MAX, None)?;
    read(Some(&mut store)).map_err(|error| store.abort(error))
}

impl Fingerprint {
    pub(super) fn find_row_id(&self, store: &mut Store<'_>) -> Result<Option<i64>, CallError> {
        // The lock is not held during a page fault.
        let mut hints = std::mem::take(&mut store.slot.keys.lock().bucket_hints);
        let bucket = hints.read_bucket(store.begin()?, self.key_hash as u32).map_sql_error(&store.session)?;
        store.slot.keys.lock().bucket_hints = hints;
        let row_id = table::search_bucket(&store.session, &bucket, self).map_sql_error(&store.session)?;
        store.transaction.keys.bucket = Some(bucket);
        Ok(row_id)
    }

    /// `store` is `None` for a name without a database.
    fn find_row(&self, slot: &Slot, store: Option<&mut Store<'_>>) -> Result<Option<ResultRow>, CallError> {
        let find_key_store_row =
            |entity_exists| slot.keys.lock().find_key_store_row(slot, self, entity_exists);
        let Some(store) = store else { return find_key_store_row(false) };
        let Some(row_id) = self.find_row_id(store)? else { return find_key_store_row(true) };
        let mut row = ResultRow::read(&store.session, row_id).map_sql_error(&store.session)?;
        // A first commit of version 0.4.0 may have copied a key without its result.
        if row.is_started()
            && let Some(key_store_row) = find_key_store_row(true)?.filter(|row| !row.body.is_empty())
        {
            row = key_store_row;
        }
        if erasure::is_erasure_pending(store, row_id)? {
            row.erase_result();
        }
        Ok(Some(row))
    }

    fn answer_retry(&self, slot: &Slot, row: ResultRow) -> Result<CallResult, CallError> {
        slot.get_host().metrics.replayed_requests.increment(1);
        self.check_same_request(&row.fingerprint).map(|()| row.into_result())
    }

    /// Returns the answer for a request that is or may be a retry, or `None` if the key is new.
    pub(crate) fn find_result(&self, store: &mut Store<'_>) -> Result<Option<CallResult>, CallError> {
        let (slot, mut store) = (store.slot, Some(store).filter(|store| store.stored.exists()));
        if let Some(row) = self.find_row(slot, store.as_deref_mut())? {
            return self.answer_retry(slot, row).map(Some);
        }
        let (missing_keys, host) = (MissingKeys::read(slot, store)?, slot.get_host());
        Ok(missing_keys
            .check_loss(host, self)
            .and_then(|()| missing_keys.check_key_time(host, self))
            .err()
            .map(Err))
    }

    /// Like [`Self::find_result`], without running migrations. It admits a new key after a loss of keys, so that an import
    /// or a restore can repair that.
    pub(crate) fn read_result(
        &self,
        slot: &Arc<Slot>,
        stored: &mut StoredEntity,
    ) -> Result<Option<CallResult>, CallError> {
        read_key_tables(slot, stored, |mut store| match self.find_row(slot, store.as_deref_mut())? {
            Some(row) => self.answer_retry(slot, row).map(Some),
            None => Ok(MissingKeys::read(slot, store)?.check_key_time(slot.get_host(), self).err().map(Err)),
        })
    }

    /// Whether one of `key_hashes` has a row.
    pub(crate) fn has_any_row(
        slot: &Arc<Slot>,
        stored: &mut StoredEntity,
        key_hashes: &[u128],
    ) -> Result<bool, CallError> {
        read_key_tables(slot, stored, |mut store| {
            for key_hash in key_hashes {
                if Self::from_hashes(*key_hash, 0).find_row(slot, store.as_deref_mut())?.is_some() {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    /// Adds the key's row to the open transaction.
    pub(crate) fn insert_row(&self, store: &mut Store<'_>, progress: Progress) -> Result<(), CallError> {
        let host = store.slot.get_host();
        let now_ms = host.environment.get_wall_time_ms();
        let row = ResultRow::new(*self, progress, store.get_sequence().next(), now_ms);
        let mut bucket = store.transaction.keys.bucket.take();
        let session = store.begin()?;
        if expiry::delete_expired_rows(session, &host.config, self, now_ms, row.sequence)
            .map_sql_error(session)?
        {
            (bucket, store.slot.keys.lock().missing_keys) = (None, None);
        }
        row.insert_into(&store.session, bucket).map_sql_error(&store.session)
    }

    /// Records the result of a request that has only read a name without a database, and does not create the entity.
    pub(crate) fn insert_read_result(&self, store: &mut Store<'_>, body: &Bytes) {
        let now_ms = store.slot.get_host().environment.get_wall_time_ms();
        let row = ResultRow::new(*self, Progress::Succeeded(body.clone()), store.get_sequence(), now_ms);
        store.transaction.keys.read_rows.push(row);
    }

    pub(crate) fn delete_row(&self, store: &mut Store<'_>) -> Result<(), CallError> {
        let row_id = self.find_row_id(store)?;
        row_id
            .map_or(Ok(()), |row_id| ResultRow::delete(&store.session, row_id))
            .map_sql_error(&store.session)
    }

    /// Commits `error` as the result of a call that a reset has failed after an effect. If that commit is refused, the row
    /// of the effect's commit stays, and a retry gets `call_interrupted`, as it does after a failover.
    pub(crate) fn commit_failure(&self, store: &mut Store<'_>, error: &CallError) -> Result<(), CallError> {
        self.delete_row(store)
            .and_then(|()| self.insert_row(store, Progress::Failed(error.clone())))
            .map_err(|error| store.abort(error))?;
        store.commit(|| Ok(()))
    }
}
