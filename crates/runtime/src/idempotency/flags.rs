//! Booleans that are stored as idempotency keys, so that they survive a change of owner and a replacement of the
//! database, and expire like keys. A row's `request_hash` is the value, because its result can be erased.

use super::{Fingerprint, Progress, ResultRow, UnstoredResults};
use crate::store::Store;
use crate::{CallError, ErrorCode};

#[derive(Clone, Copy)]
pub(crate) struct StoredFlag {
    pub is_set: bool,
    /// The time since the latest [`write_flag`].
    pub age_ms: u64,
}

/// Uses a transaction of its own.
pub(crate) fn read_flag(store: &mut Store<'_>, key_hash: u128) -> Result<Option<StoredFlag>, CallError> {
    let row = match Fingerprint::from_hashes(key_hash, 0).find_row(store).map_err(|error| store.abort(error))
    {
        // SQL also runs on a database whose internal tables have an unknown format.
        Err(error) if error.code == ErrorCode::SqlError => None,
        result => result?,
    };
    store.roll_back();
    let now_ms = store.slot.get_host().environment.get_wall_time_ms();
    Ok(row.map(|row| StoredFlag {
        is_set: row.fingerprint.request_hash != 0,
        age_ms: row.get_time_ms().map_or(0, |time_ms| now_ms.saturating_sub(time_ms)),
    }))
}

fn replace_row(store: &mut Store<'_>, fingerprint: Fingerprint) -> Result<(), CallError> {
    if let Some(row_id) = fingerprint.find_row_id(store)? {
        remove_row(store, row_id)?;
    }
    fingerprint.insert_row(store, Progress::Started)
}

/// Also frees the row's index entry. `row_id` must be from the transaction's latest lookup.
pub(super) fn remove_row(store: &mut Store<'_>, row_id: i64) -> Result<(), CallError> {
    ResultRow::delete(&store.session, row_id)?;
    if let Some(bucket) = store.transaction.key_bucket.take() {
        bucket.remove_row_id(&store.session, row_id)?;
    }
    Ok(())
}

/// Uses a transaction of its own, whose commit gets `claim`. It does not create the entity.
pub(crate) fn write_flag(
    store: &mut Store<'_>,
    key_hash: u128,
    is_set: bool,
    claim: impl Fn() -> Result<(), CallError>,
) -> Result<(), CallError> {
    let (host, fingerprint) = (store.slot.get_host(), Fingerprint::from_hashes(key_hash, is_set.into()));
    if !store.stored.exists() {
        let row = ResultRow::new(
            fingerprint,
            Progress::Started,
            store.get_sequence(),
            host.environment.get_wall_time_ms(),
        );
        if host.can_write_key_stores() {
            claim().and_then(|()| store.slot.write_key_store(std::slice::from_ref(&row)))?;
        }
        // A lookup finds this copy first, so it must replace that of a deleted database.
        store.stored.keep_rows(host, vec![row], UnstoredResults::insert_deleted_row);
        return Ok(());
    }
    replace_row(store, fingerprint).map_err(|error| store.abort(error))?;
    store.commit(claim)
}
