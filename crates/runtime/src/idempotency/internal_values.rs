//! Integers that pindb keeps for a name like idempotency keys: through its deletion, and until a key would expire.
//!
//! Each is the `request_hash` of a row without a result, so no erasure changes it.

use std::sync::Arc;

use pindb_protocol::Sequence;
use pindb_storage::Session;
use xxhash_rust::xxh3::xxh3_128;

use super::row::ResultRow;
use super::{Fingerprint, IdempotencyKeys, Progress, table};
use crate::CallError;
use crate::error::SqlResult;
use crate::slot::Slot;

fn create_fingerprint(name: &[u8], index: usize, value: i64) -> Fingerprint {
    // An idempotency key is UTF-8, so none starts with this byte.
    Fingerprint::from_hashes(xxh3_128(&[&[0xfe, index as u8], name].concat()), value)
}

impl IdempotencyKeys {
    /// Commits the values of each name in `entries` to the key store, before the entity's commit with `sequence`.
    pub fn store_internal_values<const N: usize>(
        &mut self,
        slot: &Arc<Slot>,
        entries: impl Iterator<Item = (Vec<u8>, [i64; N])>,
        sequence: Sequence,
    ) -> Result<(), CallError> {
        let (now_ms, mut rows) = (slot.get_host().environment.get_wall_time_ms(), Vec::new());
        for (name, values) in entries {
            rows.extend(values.into_iter().enumerate().map(|(index, value)| {
                ResultRow::new(create_fingerprint(&name, index, value), Progress::Started, sequence, now_ms)
            }));
        }
        self.write_key_store(slot, &rows)
    }
}

/// Returns the values of `name`, unless one has expired. `session` is `None` for an entity without a database.
pub(crate) fn find_internal_values<const N: usize>(
    slot: &Slot,
    session: Option<&Session>,
    name: &[u8],
) -> Result<Option<[i64; N]>, CallError> {
    type FindRow<'a> = &'a dyn Fn(&Fingerprint) -> Result<Option<ResultRow>, CallError>;
    // All values come from one table, because the two can hold those of different deletions.
    let find_values = |find_row: FindRow<'_>| -> Result<_, CallError> {
        let mut values = [0; N];
        for (index, value) in values.iter_mut().enumerate() {
            let Some(row) = find_row(&create_fingerprint(name, index, 0))? else { return Ok(None) };
            *value = row.fingerprint.request_hash;
        }
        Ok(Some(values))
    };
    let values = find_values(&|key| slot.keys.lock().find_key_store_row(slot, key, session.is_some()))?;
    match session.filter(|_| values.is_none()) {
        Some(session) => find_values(&|key| table::find_row(session, key).map_sql_error(session)),
        None => Ok(values),
    }
}
