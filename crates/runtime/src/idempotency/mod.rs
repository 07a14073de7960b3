//! Results of requests with idempotency keys, stored in the entity's database in the request's own transaction.
//!
//! Inserts append a row, and expiry removes the first rows.

mod erasure;
mod expiry;
mod key_index;

use bytes::Bytes;
pub(crate) use erasure::{erase_older_results, erase_results};
pub(crate) use key_index::Bucket;
use pindb_protocol::Sequence;
use pindb_storage::Session;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use crate::responder::CallResult;
use crate::store::Store;
use crate::{CallError, ErrorCode, Response};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 1024;

const STARTED: u8 = 0;
const SUCCEEDED: u8 = 1;
const FAILED: u8 = 2;
const ERASED: u8 = 3;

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
#[derive(Clone, Copy)]
pub(crate) enum Progress<'a> {
    /// An asynchronous call may have had an effect and has not finished.
    Started,
    Succeeded(&'a [u8]),
    /// The call failed after it may have had an effect.
    Failed(&'a str),
}

/// A 128-bit hash of an idempotency key, and a hash of the request that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub(crate) key_hash: u128,
    pub(crate) request_hash: i64,
}

impl Fingerprint {
    pub(crate) fn new(key: &str, method: &str, body: &[u8]) -> Self {
        let request_hash = xxh3_64_with_seed(body, xxh3_64(method.as_bytes())) as i64;
        Self { key_hash: xxh3_128(key.as_bytes()), request_hash }
    }

    /// Validates `key`. Two requests count as the same if they have the same `description`.
    pub fn from_description(key: &str, description: &str) -> Result<Self, CallError> {
        check_key_length(key).map(|()| Self::new(key, description, &[]))
    }

    pub(crate) fn with_body_hash(self, body_hash: u64) -> Self {
        Self { request_hash: self.request_hash ^ body_hash as i64, ..self }
    }

    fn split_key_hash(&self) -> [i64; 2] {
        [self.key_hash as i64, (self.key_hash >> 64) as i64]
    }

    /// Fails unless `first`, which has the same key, was the same request.
    pub(crate) fn check_same_request(&self, first: &Self) -> Result<(), CallError> {
        if self.request_hash == first.request_hash {
            return Ok(());
        }
        let message = "the idempotency key was already used with another method or other arguments";
        Err(CallError::not_applied(ErrorCode::IdempotencyKeyReused, message))
    }

    fn find_row_id(&self, store: &mut Store<'_>) -> Result<Option<i64>, CallError> {
        const SELECT: &str = "SELECT 1 FROM _pindb_results WHERE id = ? AND key_hash = ? AND key_check = ?";
        let [key_hash, key_check] = self.split_key_hash();
        let (bucket, session) = (Bucket::read(store.begin()?, key_hash as u32)?, &store.session);
        for row_id in store.transaction.key_bucket.insert(bucket).list_row_ids(session)? {
            if session.prepare_internal(SELECT)?.exists([row_id, key_hash, key_check])? {
                return Ok(Some(row_id));
            }
        }
        Ok(None)
    }

    /// Returns the answer for a retry, or `None` if the key is new.
    pub(crate) fn find_result(&self, store: &mut Store<'_>) -> Result<Option<CallResult>, CallError> {
        const SELECT: &str = "SELECT sequence, request_hash, status, body FROM _pindb_results WHERE id = ?";
        if !store.stored.exists() {
            return Ok(None);
        }
        let Some(row_id) = self.find_row_id(store)? else { return Ok(None) };
        let (sequence, request_hash, status, body): (i64, i64, u8, Vec<u8>) =
            store.session.prepare_internal(SELECT)?.query_row([row_id], |row| row.try_into())?;
        store.slot.get_host().metrics.replayed_requests.increment(1);
        self.check_same_request(&Self { request_hash, ..*self })?;
        Ok(Some(match status {
            SUCCEEDED => Ok(Response { body: Bytes::from(body), sequence: Sequence(sequence as u64) }),
            FAILED => Err(CallError::unknown(ErrorCode::ApplicationError, String::from_utf8_lossy(&body))),
            ERASED => Err(CallError::unknown(
                ErrorCode::CallInterrupted,
                "the first call with this idempotency key has run, and deleteAll() has since erased its result; \
                 use a new key to call again",
            )),
            _ => Err(CallError::unknown(
                ErrorCode::CallInterrupted,
                "the first call with this idempotency key was interrupted after it had committed a part of its \
                 work; check the entity's state, and use a new key to call again",
            )),
        }))
    }

    /// Adds the key's row to the open transaction.
    pub(crate) fn insert_row(&self, store: &mut Store<'_>, progress: Progress<'_>) -> Result<(), CallError> {
        let host = store.slot.get_host();
        let sequence = store.get_sequence().next().0 as i64;
        let now_ms = host.environment.get_wall_time_ms();
        let [key_hash, key_check] = self.split_key_hash();
        let (status, body) = match progress {
            Progress::Started => (STARTED, [].as_slice()),
            Progress::Succeeded(body) => (SUCCEEDED, body),
            Progress::Failed(message) => (FAILED, message.as_bytes()),
        };
        let session = store.begin()?;
        if key_check % INSERTS_PER_EXPIRY == 0 {
            expiry::delete_expired_rows(session, &host.config, now_ms, sequence)?;
        }
        let row =
            (sequence, key_hash, key_check, self.request_hash, expiry::encode_time(now_ms), status, body);
        let row_id = session
            .prepare_internal("INSERT INTO _pindb_results VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)")?
            .insert(row)?;
        let bucket =
            store.transaction.key_bucket.take().filter(|bucket| bucket.was_read_for(key_hash as u32));
        let bucket = bucket.map_or_else(|| Bucket::read(&store.session, key_hash as u32), Ok)?;
        Ok(bucket.insert_row_id(&store.session, row_id)?)
    }

    pub(crate) fn delete_row(&self, store: &mut Store<'_>) -> Result<(), CallError> {
        let row_id = self.find_row_id(store)?;
        store.session.prepare_internal("DELETE FROM _pindb_results WHERE id = ?")?.execute([row_id])?;
        Ok(())
    }
}
