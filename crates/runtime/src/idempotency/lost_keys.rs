//! Refuses unknown keys if those of a deleted database or of a key store cannot be read, because any of them may be a retry's.
//!
//! A row with the key `LOST_KEYS` holds the time of the deletion or of the key store's last commit. It is in memory until
//! the name's next commit.

use super::{Fingerprint, Progress, ResultRow, UnstoredResults};
use crate::host::Host;
use crate::store::{Store, StoredEntity};
use crate::{CallError, ErrorCode};

pub(super) const LOST_KEYS: Fingerprint = Fingerprint::from_hashes(2, 0);

impl StoredEntity {
    /// No lost key may be newer than `time_ms`.
    pub fn record_lost_keys(&mut self, host: &Host, time_ms: u64) {
        let recorded_time_ms = LOST_KEYS.find_unstored_row(self).and_then(|row| row.get_time_ms());
        let time_ms = time_ms.max(recorded_time_ms.unwrap_or(0));
        let row = ResultRow::new(LOST_KEYS, Progress::Started, self.metadata.sequence, time_ms);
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
        "the idempotency keys of this name are damaged, or its deletion is older than archive.retention_seconds, so the request may \
         be a retry; send it without a key, or wait until host.idempotency_min_lifetime_seconds ({} s) have \
         passed since the deletion or the last keyed request",
        host.config.idempotency_min_lifetime_seconds
    );
    CallError::unknown(ErrorCode::Unavailable, message)
}
