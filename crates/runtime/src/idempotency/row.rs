//! One row of `_pindb_results`.

use bytes::Bytes;
use pindb_protocol::Sequence;
use pindb_storage::Session;
use rusqlite::types::{Value, ValueRef};

use super::key_index::Bucket;
use super::{Fingerprint, expiry};
use crate::responder::CallResult;
use crate::{CallError, ErrorCode, Response};

pub(super) const STARTED: u8 = 0;
const SUCCEEDED: u8 = 1;
const FAILED: u8 = 2;
pub(super) const ERASED: u8 = 3;
const REFUSED_BY_SQLITE: u8 = 4;
const REFUSED_FOR_SIZE: u8 = 5;

/// What is recorded for a key.
pub(crate) enum Progress {
    /// An asynchronous call may have had an effect and has not finished.
    Started,
    Succeeded(Bytes),
    /// The call failed after it may have had an effect.
    Failed(CallError),
}

#[derive(Clone, PartialEq)]
pub(super) struct ResultRow {
    pub fingerprint: Fingerprint,
    pub sequence: i64,
    /// Its type is significant (see [`expiry`]).
    time: Value,
    status: u8,
    pub body: Bytes,
}

impl ResultRow {
    pub fn new(fingerprint: Fingerprint, progress: Progress, sequence: Sequence, time_ms: u64) -> Self {
        let (status, body) = match progress {
            Progress::Started => (STARTED, Bytes::new()),
            Progress::Succeeded(body) => (SUCCEEDED, body),
            Progress::Failed(CallError { code, message, .. }) => match code {
                ErrorCode::SqlError => (REFUSED_BY_SQLITE, message.into()),
                ErrorCode::TooLarge => (REFUSED_FOR_SIZE, message.into()),
                _ => (FAILED, message.into()),
            },
        };
        Self {
            fingerprint,
            sequence: sequence.0 as i64,
            time: expiry::encode_time(time_ms).into(),
            status,
            body,
        }
    }

    /// Records that the rows up to `time_ms` may be missing.
    pub fn create_watermark(time_ms: u64) -> Self {
        Self::new(Fingerprint::EXPIRY_WATERMARK, Progress::Started, Sequence(0), time_ms)
    }

    /// `row` starts with the columns `sequence`, `key_hash`, `key_check`, `request_hash`, `time`, `status` and `body`.
    pub fn decode(row: &rusqlite::Row<'_>) -> rusqlite::Result<Self> {
        let (sequence, key_hash, key_check, request_hash, time, status, body): (
            _,
            i64,
            i64,
            _,
            _,
            _,
            Vec<u8>,
        ) = row.try_into()?;
        let key_hash = u128::from(key_check as u64) << 64 | u128::from(key_hash as u64);
        let fingerprint = Fingerprint::from_hashes(key_hash, request_hash);
        Ok(Self { fingerprint, sequence, time, status, body: body.into() })
    }

    pub fn read(session: &Session, row_id: i64) -> rusqlite::Result<Self> {
        const SELECT: &str = "SELECT sequence, key_hash, key_check, request_hash, time, status, body FROM _pindb_results WHERE id = ?";
        session.prepare_internal(SELECT)?.query_row([row_id], Self::decode)
    }

    pub fn delete(session: &Session, row_id: i64) -> rusqlite::Result<()> {
        session.prepare_internal("DELETE FROM _pindb_results WHERE id = ?")?.execute([row_id]).map(drop)
    }

    /// Returns `None` if the time is not cluster time.
    pub fn get_time_ms(&self) -> Option<u64> {
        if let Value::Real(seconds) = self.time { Some((seconds * 1000.0) as u64) } else { None }
    }

    pub fn is_started(&self) -> bool {
        self.status == STARTED
    }

    /// The result `null` holds no data, and stays.
    pub fn erase_result(&mut self) {
        if !matches!(&*self.body, b"" | b"null") {
            (self.status, self.body) = (ERASED, Bytes::new());
        }
    }

    /// `bucket` is that of an earlier lookup in the same transaction.
    pub fn insert_into(&self, session: &Session, bucket: Option<Bucket>) -> rusqlite::Result<()> {
        let [key_hash, key_check] = self.fingerprint.split_key_hash();
        let values = [
            ValueRef::Integer(self.sequence),
            ValueRef::Integer(key_hash),
            ValueRef::Integer(key_check),
            ValueRef::Integer(self.fingerprint.request_hash),
            ValueRef::from(&self.time),
            ValueRef::Integer(self.status.into()),
            ValueRef::Blob(&self.body),
        ];
        let row_ids = session.append_internal_row(c"_pindb_results", &values)?;
        let bucket = bucket.filter(|bucket| bucket.was_read_for(key_hash as u32));
        bucket.map_or_else(|| Bucket::read(session, key_hash as u32), Ok)?.insert_last_row(session, &row_ids)
    }

    /// Returns the answer for a retry.
    pub fn into_result(self) -> CallResult {
        let create_error = |code| CallError::unknown(code, String::from_utf8_lossy(&self.body));
        match self.status {
            SUCCEEDED => Ok(Response { body: self.body, sequence: Sequence(self.sequence as u64) }),
            FAILED => Err(create_error(ErrorCode::ApplicationError)),
            REFUSED_BY_SQLITE => Err(create_error(ErrorCode::SqlError)),
            REFUSED_FOR_SIZE => Err(create_error(ErrorCode::TooLarge)),
            ERASED => Err(CallError::unknown(
                ErrorCode::ResultErased,
                "the first request with this idempotency key has run, and its result has since been erased; use a \
                 new key to run the request again",
            )),
            _ => Err(CallError::unknown(
                ErrorCode::CallInterrupted,
                "the first call with this idempotency key was interrupted, and a part of its work may have taken \
                 effect; check the entity's state, and use a new key to call again",
            )),
        }
    }
}
