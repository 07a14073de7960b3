//! Decides whether a key that has no row is new. See journal/key-lifetime.md.
//!
//! A timed key is admitted only while its time is less than `MAX_KEY_LEAD_MS` ahead of cluster time, and its row is kept
//! that much longer than its lifetime. So a removed key's time is below a bound that follows from its row's time, whatever
//! the clock of its client shows.

use super::expiry::CLOCK_MARGIN_SECONDS;
use super::transaction::find_row_times_ms;
use super::{Fingerprint, IdempotencyKeys, table};
use crate::error::SqlResult;
use crate::host::Host;
use crate::slot::Slot;
use crate::store::Store;
use crate::{CallError, ErrorCode};

pub(super) const MAX_KEY_LEAD_MS: u64 = 10_000;

/// The times of the rows [`Fingerprint::LOST_KEYS`] and [`Fingerprint::EXPIRY_WATERMARK`].
#[derive(Clone, Copy, Default)]
pub(super) struct MissingKeys {
    loss_time_ms: Option<u64>,
    watermark_ms: Option<u64>,
    /// The partition's, which covers the key stores that have expired under a shorter lifetime.
    floor_ms: Option<u64>,
}

impl MissingKeys {
    /// `store` is `None` for a name without a database.
    pub fn read(slot: &Slot, mut store: Option<&mut Store<'_>>) -> Result<Self, CallError> {
        let unstored_time_ms = match &*slot.keys.lock() {
            IdempotencyKeys { missing_keys: Some(missing_keys), .. } => return Ok(*missing_keys),
            keys => keys.unstored_loss_time_ms,
        };
        if let Some(store) = &mut store {
            // This lookup reads the same bucket as those below, and saves the first commit a transaction of its own.
            let (row_id, _) = table::find_row_id(store.begin()?, &Fingerprint::PENDING_ERASURE)
                .map_sql_error(&store.session)?;
            slot.keys.lock().is_erasure_finished |= row_id.is_none();
        }
        // A time far ahead comes from a clock that was wrong, and would refuse all keys until then.
        let max_time_ms = slot.get_host().environment.get_wall_time_ms() + CLOCK_MARGIN_SECONDS as u64 * 1000;
        let mut read_time_ms = |fingerprint| -> Result<_, CallError> {
            let times_ms = find_row_times_ms(slot, store.as_deref_mut(), fingerprint)?;
            Ok(times_ms
                .into_iter()
                .chain([unstored_time_ms])
                .flatten()
                .filter(|time| *time < max_time_ms)
                .max())
        };
        let missing_keys = Self {
            loss_time_ms: read_time_ms(&Fingerprint::LOST_KEYS)?,
            watermark_ms: read_time_ms(&Fingerprint::EXPIRY_WATERMARK)?,
            floor_ms: Some(slot.partition.key_floor_ms).filter(|time_ms| *time_ms < max_time_ms),
        };
        Ok(*slot.keys.lock().missing_keys.insert(missing_keys))
    }

    /// Refuses an opaque key that has no row, for as long as a lost key would have been kept. The watermark covers timed keys.
    pub fn check_loss(&self, host: &Host, fingerprint: &Fingerprint) -> Result<(), CallError> {
        if fingerprint.key_time_ms.is_some()
            || self.loss_time_ms.is_none_or(|time_ms| !host.is_within_key_lifetime(time_ms))
        {
            return Ok(());
        }
        let message = format!(
            "the idempotency keys of this name are damaged, so the request may be a retry; send it with a timed key or \
             without a key, or wait until host.idempotency_lifetime_seconds ({} s) have passed since the deletion or the \
             last keyed request",
            host.config.idempotency_lifetime_seconds
        );
        Err(CallError::unknown(ErrorCode::Unavailable, message))
    }

    /// Refuses a timed key that has no row, unless it cannot have had one.
    pub fn check_key_time(&self, host: &Host, fingerprint: &Fingerprint) -> Result<(), CallError> {
        let Some(key_time_ms) = fingerprint.key_time_ms.map(u64::from) else {
            return Ok(());
        };
        let now_ms = host.environment.get_wall_time_ms();
        // A row's time is the middle of the second in which it was written.
        let watermark_ms = self
            .watermark_ms
            .map_or(0, |time_ms| (time_ms / 1000 + 1) * 1000 + MAX_KEY_LEAD_MS)
            .max(self.floor_ms.unwrap_or(0))
            .max(now_ms.saturating_sub(host.config.idempotency_lifetime_seconds.saturating_mul(1000)));
        if key_time_ms < watermark_ms {
            let message = format!(
                "the idempotency key has the time {key_time_ms}, and keys before {watermark_ms} may have expired, so this \
                 request did not run; check whether an earlier one did, and use a new key to run it"
            );
            return Err(CallError::not_applied(ErrorCode::KeyExpired, message));
        }
        if key_time_ms >= now_ms + MAX_KEY_LEAD_MS {
            let message = format!(
                "the idempotency key has the time {key_time_ms}, which is at least {MAX_KEY_LEAD_MS} ms ahead of the \
                 cluster's time {now_ms}; correct the client's clock"
            );
            return Err(CallError::not_applied(ErrorCode::ClockSkew, message));
        }
        Ok(())
    }
}
