//! Results of requests with idempotency keys, stored in the entity's database in the request's own transaction.
//!
//! Inserts append a row, and expiry removes the first rows.

mod deleted_entities;
mod erasure;
mod expiry;
mod first_format;
mod key_index;
mod key_store;
mod key_store_erasure;
mod lost_keys;
mod request_hash;
mod reset_results;
mod row;
mod transfer;
mod unstored_results;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use deleted_entities::store_keys_of_deleted_entities;
pub(crate) use erasure::{begin_erasure, finish_erasure};
pub(crate) use first_format::convert_first_format;
pub(crate) use key_index::Bucket;
pub(crate) use key_store::{
    KeyStore, clear_unneeded_key_stores, compute_key_store_base_sequence, store_read_results,
};
use pindb_protocol::ProtocolVersion;
use pindb_storage::Session;
pub(crate) use request_hash::{combine_hashes, hash_json_value};
pub(crate) use reset_results::ResetResults;
pub(crate) use row::ResultRow;
pub(crate) use transfer::copy_keys;
pub(crate) use unstored_results::UnstoredResults;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use crate::host::Host;
use crate::responder::CallResult;
use crate::slot::Slot;
use crate::store::{Store, StoredEntity};
use crate::{CallError, ErrorCode};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 1024;

const STARTED: u8 = 0;
const SUCCEEDED: u8 = 1;
const FAILED: u8 = 2;
const ERASED: u8 = 3;
/// A node of version 0.3.0 answers a retry of these two with `call_interrupted`.
const REFUSED_BY_SQLITE: u8 = 4;
const REFUSED_FOR_SIZE: u8 = 5;

/// One insert in this many also examines the oldest rows for expiry.
const INSERTS_PER_EXPIRY: i64 = 32;

pub(crate) fn check_key_length(key: &str) -> Result<(), CallError> {
    if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) {
        return Ok(());
    }
    Err(CallError::bad_request(format!(
        "an idempotency key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes"
    )))
}

pub(crate) fn create_table(session: &Session) -> rusqlite::Result<()> {
    const CREATE_TABLE: &str = "CREATE TABLE _pindb_results (id INTEGER PRIMARY KEY, sequence INTEGER, key_hash INTEGER, \
        key_check INTEGER, request_hash INTEGER, time INTEGER, status INTEGER, body BLOB)";
    session.prepare_internal(CREATE_TABLE)?.execute([])?;
    key_index::create_table(session)
}

pub(crate) fn drop_table(session: &Session) -> rusqlite::Result<()> {
    session.prepare_internal("DROP TABLE IF EXISTS _pindb_results")?.execute([])?;
    key_index::drop_table(session)
}

/// What is recorded for a key.
pub(crate) enum Progress {
    /// An asynchronous call may have had an effect and has not finished.
    Started,
    Succeeded(Bytes),
    /// The call failed after it may have had an effect.
    Failed(String),
}

/// A 128-bit hash of an idempotency key, and a hash of the request that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    pub(crate) key_hash: u128,
    pub(crate) request_hash: i64,
    /// The hash that a cluster of another version stores for the same request.
    alternative_hash: i64,
}

fn hash_request(method: &str, body: &[u8]) -> i64 {
    xxh3_64_with_seed(body, xxh3_64(method.as_bytes())) as i64
}

impl Fingerprint {
    /// `value_hash` is the same for all encodings of `body`. Nodes before [`ProtocolVersion::V3`] compare only the
    /// hash of its bytes.
    pub(crate) fn new(host: &Host, key: &str, method: &str, body: &[u8], value_hash: u64) -> Self {
        let mut hashes = [hash_request(method, body), hash_request(method, &value_hash.to_le_bytes())];
        if (host.get_cluster_version)() >= ProtocolVersion::V3 {
            hashes.reverse();
        }
        Self { key_hash: xxh3_128(key.as_bytes()), request_hash: hashes[0], alternative_hash: hashes[1] }
    }

    pub(crate) fn from_call(host: &Host, key: &str, method: &str, arguments: &str) -> Self {
        Self::new(host, key, method, arguments.as_bytes(), hash_json_value(arguments))
    }

    pub(crate) const fn from_hashes(key_hash: u128, request_hash: i64) -> Self {
        Self { key_hash, request_hash, alternative_hash: request_hash }
    }

    /// Validates `key`. Two requests count as the same if they have the same `description`.
    pub fn from_description(key: &str, description: &str) -> Result<Self, CallError> {
        check_key_length(key)
            .map(|()| Self::from_hashes(xxh3_128(key.as_bytes()), hash_request(description, &[])))
    }

    pub(crate) fn with_body_hash(self, body_hash: u64) -> Self {
        Self::from_hashes(self.key_hash, self.request_hash ^ body_hash as i64)
    }

    fn split_key_hash(&self) -> [i64; 2] {
        [self.key_hash as i64, (self.key_hash >> 64) as i64]
    }

    fn triggers_expiry(&self) -> bool {
        self.split_key_hash()[1] % INSERTS_PER_EXPIRY == 0
    }

    /// Fails unless `first`, which has the same key, was the same request.
    pub(crate) fn check_same_request(&self, first: &Self) -> Result<(), CallError> {
        if [self.request_hash, self.alternative_hash].contains(&first.request_hash) {
            return Ok(());
        }
        let message = "the idempotency key was already used with another method or other arguments";
        Err(CallError::not_applied(ErrorCode::IdempotencyKeyReused, message))
    }

    fn find_row_id(&self, store: &mut Store<'_>) -> Result<Option<i64>, CallError> {
        let bucket = Bucket::read(store.begin()?, self.key_hash as u32)?;
        Ok(self.find_row_id_in(&store.session, store.transaction.key_bucket.insert(bucket))?)
    }

    /// `bucket` must have been read for this key.
    fn find_row_id_in(&self, session: &Session, bucket: &Bucket) -> rusqlite::Result<Option<i64>> {
        const SELECT: &str = "SELECT 1 FROM _pindb_results WHERE id = ? AND key_hash = ? AND key_check = ?";
        let [key_hash, key_check] = self.split_key_hash();
        for row_id in bucket.list_row_ids(session)? {
            if session.prepare_internal(SELECT)?.exists([row_id, key_hash, key_check])? {
                return Ok(Some(row_id));
            }
        }
        Ok(None)
    }

    fn answer_retry(&self, host: &Host, row: ResultRow) -> Result<CallResult, CallError> {
        host.metrics.replayed_requests.increment(1);
        self.check_same_request(&row.fingerprint).map(|()| row.into_result())
    }

    fn find_unstored_row(&self, stored: &StoredEntity) -> Option<ResultRow> {
        stored.unstored_results.as_ref()?.find_row(self.key_hash).cloned()
    }

    fn find_row_outside_database(
        &self,
        slot: &Slot,
        stored: &StoredEntity,
    ) -> Result<Option<ResultRow>, CallError> {
        match self.find_unstored_row(stored) {
            None => slot.find_key_store_row(self, stored.exists()),
            row => Ok(row),
        }
    }

    fn find_row(&self, store: &mut Store<'_>) -> Result<Option<ResultRow>, CallError> {
        let row_id = if store.stored.exists() { self.find_row_id(store)? } else { None };
        let Some(row_id) = row_id else { return self.find_row_outside_database(store.slot, store.stored) };
        let mut row = ResultRow::read(&store.session, row_id)?;
        // The entity's first commit may have copied a key without its result.
        if row.is_started()
            && let Some(key_store_row) = store.slot.find_key_store_row(self, true)?
            && !key_store_row.body.is_empty()
        {
            row = key_store_row;
        }
        if erasure::is_erasure_pending(store, row_id)? {
            row.erase_result();
        }
        Ok(Some(row))
    }

    /// Returns the answer for a request that is or may be a retry, or `None` if the key is new.
    pub(crate) fn find_result(&self, store: &mut Store<'_>) -> Result<Option<CallResult>, CallError> {
        // This comes first, so that `Transaction::key_bucket` is left with the bucket of the request's key.
        let has_lost_keys = lost_keys::has_lost_keys(store)?;
        let host = store.slot.get_host();
        match self.find_row(store)? {
            Some(row) => self.answer_retry(host, row).map(Some),
            None => Ok(has_lost_keys.then(|| Err(lost_keys::create_lost_keys_error(host)))),
        }
    }

    /// Returns the answer for a key that the entity has, without running migrations or application code.
    pub(crate) fn read_result(
        &self,
        slot: &Arc<Slot>,
        stored: &mut StoredEntity,
    ) -> Result<Option<CallResult>, CallError> {
        let row = if stored.read_existence(slot)? {
            let class = slot.get_host().find_class(slot.key.class())?;
            let mut store = Store::open(slot, stored, &class, Duration::MAX, None)?;
            self.find_row(&mut store).map_err(|error| store.abort(error))?
        } else {
            self.find_row_outside_database(slot, stored)?
        };
        row.map(|row| self.answer_retry(slot.get_host(), row)).transpose()
    }

    /// Adds the key's row to the open transaction.
    pub(crate) fn insert_row(&self, store: &mut Store<'_>, progress: Progress) -> Result<(), CallError> {
        let host = store.slot.get_host();
        let now_ms = host.environment.get_wall_time_ms();
        let row = ResultRow::new(*self, progress, store.get_sequence().next(), now_ms);
        let session = store.begin()?;
        if self.triggers_expiry() {
            expiry::delete_expired_rows(session, &host.config, now_ms, row.sequence)?;
        }
        Ok(row.insert_into(&store.session, store.transaction.key_bucket.take())?)
    }

    /// Records the result of a request that has only read a name without a database, and does not create the entity.
    pub(crate) fn keep_unstored_result(&self, store: &mut Store<'_>, body: &[u8]) {
        if body.len() <= UnstoredResults::MAX_BODY_BYTES || store.slot.get_host().can_write_key_stores() {
            let now_ms = store.slot.get_host().environment.get_wall_time_ms();
            let progress = Progress::Succeeded(Bytes::copy_from_slice(body));
            store.transaction.unstored_rows.push(ResultRow::new(
                *self,
                progress,
                store.get_sequence(),
                now_ms,
            ));
        }
    }

    pub(crate) fn delete_row(&self, store: &mut Store<'_>) -> Result<(), CallError> {
        let row_id = self.find_row_id(store)?;
        Ok(row_id.map_or(Ok(()), |row_id| ResultRow::delete(&store.session, row_id))?)
    }
}

/// Adds the entity's unstored results, the rows of its key store and `new_rows` to its first transaction.
pub(crate) fn insert_unstored_results(store: &Store<'_>, new_rows: &[ResultRow]) -> Result<(), CallError> {
    // The responses to the calls of this transaction have the sequence of its commit.
    let mut new_rows = new_rows.to_vec();
    new_rows.iter_mut().for_each(|row| row.sequence = store.get_sequence().next().0 as i64);
    let insert_row = |row: &ResultRow| row.insert_into(&store.session, None).map_err(CallError::from);
    store.stored.unstored_results.iter().flat_map(|results| results.list_rows()).try_for_each(insert_row)?;
    store.slot.visit_merged_rows(|mut row| {
        if store.transaction.has_erased_results {
            row.erase_result();
        }
        if row.fingerprint.find_unstored_row(store.stored).is_some() { Ok(()) } else { insert_row(&row) }
    })?;
    new_rows.iter().try_for_each(insert_row)
}
