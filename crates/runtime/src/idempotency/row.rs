//! One row of `_pindb_results`.

use bytes::Bytes;
use pindb_protocol::Sequence;
use pindb_storage::Session;
use rusqlite::types::Value;

use super::{
    Bucket, ERASED, FAILED, Fingerprint, Progress, REFUSED_BY_SQLITE, REFUSED_FOR_SIZE, STARTED, SUCCEEDED,
    expiry,
};
use crate::responder::CallResult;
use crate::{CallError, ErrorCode, Response};

/// The memory of a row without its body.
pub(super) const ROW_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, PartialEq)]
pub(crate) struct ResultRow {
    pub(super) fingerprint: Fingerprint,
    pub(super) sequence: i64,
    /// Its type is significant (see [`expiry`]).
    time: Value,
    status: u8,
    pub(super) body: Bytes,
}

impl ResultRow {
    pub(super) fn new(
        fingerprint: Fingerprint,
        progress: Progress,
        sequence: Sequence,
        time_ms: u64,
    ) -> Self {
        let (status, body) = match progress {
            Progress::Started => (STARTED, Bytes::new()),
            Progress::Succeeded(body) => (SUCCEEDED, body),
            Progress::Failed(message) => (FAILED, message.into()),
        };
        Self {
            fingerprint,
            sequence: sequence.0 as i64,
            time: expiry::encode_time(time_ms).into(),
            status,
            body,
        }
    }

    /// `row` has the columns `sequence`, `key_hash`, `key_check`, `request_hash`, `time`, `status` and `body`.
    pub(super) fn decode(row: &rusqlite::Row<'_>) -> rusqlite::Result<Self> {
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

    pub(super) fn read(session: &Session, row_id: i64) -> rusqlite::Result<Self> {
        const SELECT: &str = "SELECT sequence, key_hash, key_check, request_hash, time, status, body FROM _pindb_results WHERE id = ?";
        session.prepare_internal(SELECT)?.query_row([row_id], Self::decode)
    }

    pub(super) fn delete(session: &Session, row_id: i64) -> rusqlite::Result<()> {
        session.prepare_internal("DELETE FROM _pindb_results WHERE id = ?")?.execute([row_id]).map(drop)
    }

    /// The row's memory, which is more than its size in a database.
    pub(super) fn get_byte_count(&self) -> usize {
        ROW_OVERHEAD_BYTES + self.body.len()
    }

    /// Returns `None` if the time is not cluster time.
    pub(super) fn get_time_ms(&self) -> Option<u64> {
        if let Value::Real(seconds) = self.time { Some((seconds * 1000.0) as u64) } else { None }
    }

    pub(super) fn without_result(self) -> Self {
        Self { status: ERASED, body: Bytes::new(), ..self }
    }

    pub(super) fn to_started_row(&self) -> Self {
        Self { status: STARTED, body: Bytes::new(), ..self.clone() }
    }

    pub(super) fn is_started(&self) -> bool {
        self.status == STARTED
    }

    /// Whether this row has no result to keep, like a flag's, and `current_row` is another version of it.
    pub(super) fn is_superseded_by(&self, current_row: &Self) -> bool {
        matches!(self.status, STARTED | ERASED)
            && (self.fingerprint != current_row.fingerprint || self.time != current_row.time)
    }

    /// The result `null` holds no data, and stays.
    pub(super) fn erase_result(&mut self) {
        if !matches!(&*self.body, b"" | b"null") {
            (self.status, self.body) = (ERASED, Bytes::new());
        }
    }

    /// `bucket` is that of an earlier lookup in the same transaction.
    pub(super) fn insert_into(&self, session: &Session, bucket: Option<Bucket>) -> rusqlite::Result<()> {
        const INSERT: &str = "INSERT INTO _pindb_results VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)";
        let ([key_hash, key_check], request_hash) =
            (self.fingerprint.split_key_hash(), self.fingerprint.request_hash);
        let values = (self.sequence, key_hash, key_check, request_hash, &self.time, self.status, &*self.body);
        let row_id = session.prepare_internal(INSERT)?.insert(values)?;
        let bucket = bucket.filter(|bucket| bucket.was_read_for(key_hash as u32));
        bucket.map_or_else(|| Bucket::read(session, key_hash as u32), Ok)?.insert_row_id(session, row_id)
    }

    /// Returns the answer for a retry.
    pub(super) fn into_result(self) -> CallResult {
        let create_error = |code| CallError::unknown(code, String::from_utf8_lossy(&self.body));
        let message = match self.status {
            SUCCEEDED => return Ok(Response { body: self.body, sequence: Sequence(self.sequence as u64) }),
            FAILED => return Err(create_error(ErrorCode::ApplicationError)),
            REFUSED_BY_SQLITE => return Err(create_error(ErrorCode::SqlError)),
            REFUSED_FOR_SIZE => return Err(create_error(ErrorCode::TooLarge)),
            ERASED => {
                "the first call with this idempotency key has run, and a deletion, an import, a restore or \
                 deleteAll() has since erased its result; use a new key to call again"
            }
            _ => {
                "the first call with this idempotency key was interrupted, and a part of its work may have taken \
                 effect; check the entity's state, and use a new key to call again"
            }
        };
        Err(CallError::unknown(ErrorCode::CallInterrupted, message))
    }
}
