//! Refuses unknown keys after the deletion of an entity whose keys cannot be read, because any of them may be a retry's.
//!
//! A row with the key `LOST_KEYS` holds the time of the deletion. Like the keys that it replaces, it is in memory until
//! the name's next commit.

use super::{Fingerprint, Progress, ResultRow, UnstoredResults};
use crate::host::Host;
use crate::store::{Store, StoredEntity};
use crate::{CallError, ErrorCode};

pub(super) const LOST_KEYS: Fingerprint = Fingerprint::from_hashes(2, 0);

impl StoredEntity {
    /// The latest commit must be the deletion, or follow it.
    pub fn record_lost_keys(&mut self, host: &Host) {
        let (sequence, time_ms) = (self.metadata.sequence, self.metadata.commit_time_ms);
        let row = ResultRow::new(LOST_KEYS, Progress::Started, sequence, time_ms);
        self.keep_rows(host, vec![row], UnstoredResults::insert_deleted_row);
        self.may_have_lost_keys = true;
    }
}

/// Whether the entity lacks keys that are still within `host.idempotency_min_lifetime_seconds` of their deletion.
pub(super) fn has_lost_keys(store: &mut Store<'_>) -> Result<bool, CallError> {
    if store.stored.may_have_lost_keys {
        let time_ms = LOST_KEYS.find_row(store)?.and_then(|row| row.get_time_ms());
        store.stored.may_have_lost_keys =
            time_ms.is_some_and(|time_ms| store.slot.get_host().is_within_min_key_lifetime(time_ms));
    }
    Ok(store.stored.may_have_lost_keys)
}

pub(super) fn create_lost_keys_error(host: &Host) -> CallError {
    let message = format!(
        "the idempotency keys of this deleted entity are damaged or older than archive.retention_seconds, so the request may \
         be a retry; send it without a key, or wait until host.idempotency_min_lifetime_seconds ({} s) have \
         passed since the deletion",
        host.config.idempotency_min_lifetime_seconds
    );
    CallError::unknown(ErrorCode::Unavailable, message)
}
