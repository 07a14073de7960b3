//! What an owner knows about one name's idempotency keys beyond the entity's database.

use std::sync::Arc;

use pindb_protocol::{EntityKey, EntityMetadata, Mutation, Sequence};

use super::key_index::BucketHints;
use super::key_store::{KeyStore, is_key_store_needed};
use super::restore::RestoreStep;
use super::row::ResultRow;
use super::table::{self, Cursor};
use super::unknown_keys::MissingKeys;
use super::{Fingerprint, Progress, expiry};
use crate::CallError;
use crate::error::SqlResult;
use crate::partition::Partition;
use crate::slot::Slot;

/// It is locked only while the entity's state is. The default is the state of an entity that is not cached.
#[derive(Default)]
pub(crate) struct IdempotencyKeys {
    /// `None` implies that the archive has the key store's latest commit.
    pub(super) key_store: Option<Box<KeyStore>>,
    pub(super) next_restore_step: RestoreStep,
    /// The time of the newest key that this activation could not read. The name's next commit stores it.
    pub(super) unstored_loss_time_ms: Option<u64>,
    /// A cache of the rows that describe missing keys.
    pub(super) missing_keys: Option<MissingKeys>,
    /// Whether the database is known to have no row [`Fingerprint::PENDING_ERASURE`].
    pub(super) is_erasure_finished: bool,
    /// For the index in the entity's database.
    pub(super) bucket_hints: BucketHints,
}

impl IdempotencyKeys {
    /// Returns `None` unless a key store with pages is cached.
    pub fn get_key_store_metadata(&self) -> Option<EntityMetadata> {
        self.key_store.as_ref().map(|store| store.get_metadata()).filter(|metadata| metadata.page_count > 0)
    }

    /// See [`pindb_storage::Database::get_small_database_bytes`].
    pub fn get_small_database_bytes(&self) -> u64 {
        self.key_store.as_ref().map_or(0, |store| store.get_small_database_bytes())
    }

    pub fn is_damaged(&self) -> bool {
        self.key_store.as_ref().is_some_and(|store| store.is_damaged())
    }

    /// Whether the archive has everything, so that this state can be dropped.
    pub fn is_archived(&self, slot: &Slot) -> bool {
        self.key_store.as_ref().is_none_or(|store| store.is_archived(slot))
    }

    /// Whether [`super::finish_erasure`] may have work to do.
    pub fn may_have_pending_erasure(&self) -> bool {
        !self.is_erasure_finished
    }

    pub fn start_page_release(&mut self, slot: &Slot) {
        self.key_store.iter_mut().for_each(|store| store.start_page_release(slot));
    }

    /// Follows the last commit of a replacement.
    pub fn finish_replacement(&mut self) {
        (self.missing_keys, self.is_erasure_finished) = (None, false);
        self.bucket_hints = BucketHints::default();
    }

    /// Gives up all keys of a name whose database, with its latest commit at `time_ms`, or whose key store is damaged.
    pub fn discard_keys(&mut self, slot: &Slot, time_ms: u64) {
        self.record_lost_keys(
            time_ms.max(self.get_key_store_metadata().map_or(0, |store| store.commit_time_ms)),
        );
        self.key_store.take_if(|store| store.is_archived(slot));
    }

    /// Records that keys up to `time_ms` cannot be read.
    pub(super) fn record_lost_keys(&mut self, time_ms: u64) {
        (self.unstored_loss_time_ms, self.missing_keys) =
            (self.unstored_loss_time_ms.max(Some(time_ms)), None);
    }

    /// The rows with which a commit stores the argument of [`Self::record_lost_keys`].
    pub(super) fn list_loss_rows(&self) -> Vec<ResultRow> {
        self.unstored_loss_time_ms.into_iter().flat_map(create_loss_rows).collect()
    }

    pub(super) fn find_key_store_row(
        &self,
        slot: &Slot,
        fingerprint: &Fingerprint,
        entity_exists: bool,
    ) -> Result<Option<ResultRow>, CallError> {
        let host = slot.get_host();
        match &self.key_store {
            Some(store) if is_key_store_needed(host, &store.get_metadata(), entity_exists) => {
                store.read(host, |session| table::find_row(session, fingerprint).map_sql_error(session))
            }
            _ => Ok(None),
        }
    }

    /// The rows of the key store that the commit which creates the entity must copy, the oldest first.
    pub(super) fn read_merged_rows(&self, slot: &Slot) -> Result<Vec<ResultRow>, CallError> {
        let Some(store) = self.key_store.as_ref().filter(|store| store.is_merged()) else {
            return Ok(Vec::new());
        };
        store.read(slot.get_host(), |session| {
            let (mut all_rows, mut next_cursor) = (Vec::new(), Some(Cursor::default()));
            while let Some(cursor) = next_cursor {
                let mut rows;
                (rows, next_cursor) = table::read_rows(session, cursor, true).map_sql_error(session)?;
                all_rows.append(&mut rows);
            }
            Ok(all_rows)
        })
    }

    /// Archived pages that the activation has not installed are redundant, expired or damaged, and are deleted.
    fn open_key_store(&mut self, slot: &Arc<Slot>) -> Result<&mut KeyStore, CallError> {
        let store = self.key_store.take().map_or_else(|| KeyStore::create_empty(slot).map(Box::new), Ok)?;
        Ok(self.key_store.insert(store))
    }

    /// Commits `rows` to the key store, where they replace earlier rows with the same keys.
    pub(super) fn write_key_store(&mut self, slot: &Arc<Slot>, rows: &[ResultRow]) -> Result<(), CallError> {
        let loss_rows = self.list_loss_rows();
        self.missing_keys = None;
        self.open_key_store(slot)?.commit(slot, |session| {
            loss_rows.iter().chain(rows).try_for_each(|row| {
                expiry::delete_expired_key_store_rows(session, slot.get_host(), &row.fingerprint)?;
                table::upsert_row(session, row)
            })
        })
    }

    /// Commits one step of the erasure of the key store's results. Returns a cursor if more remain.
    pub fn erase_key_store_results(
        &mut self,
        slot: &Arc<Slot>,
        cursor: Cursor,
    ) -> Result<Option<Cursor>, CallError> {
        if self.unstored_loss_time_ms.is_some() {
            // The erasure may delete a damaged store, which is the only other record of the loss.
            self.write_key_store(slot, &[])?;
        }
        match self.open_key_store(slot)? {
            store if store.get_metadata().page_count == 0 || Mutation::KeepKeyStoreResults.is_active() => {
                Ok(None)
            }
            store => store.commit(slot, |session| table::erase_results(session, cursor)),
        }
    }

    /// Commits all steps of [`Self::erase_key_store_results`]. After a refusal, a repetition skips what is erased.
    pub fn erase_all_key_store_results(&mut self, slot: &Arc<Slot>) -> Result<(), CallError> {
        let mut next_cursor = Some(Cursor::default());
        while let Some(cursor) = next_cursor {
            next_cursor = self.erase_key_store_results(slot, cursor)?;
        }
        Ok(())
    }
}

/// The rows that record the loss of keys up to `time_ms`.
pub(super) fn create_loss_rows(time_ms: u64) -> [ResultRow; 2] {
    [Fingerprint::LOST_KEYS, Fingerprint::EXPIRY_WATERMARK]
        .map(|fingerprint| ResultRow::new(fingerprint, Progress::Started, Sequence(0), time_ms))
}

/// Deletes the pages of the archived key stores that have expired or that their entity has copied. The partition's next
/// scan repeats what a busy entity or a refusal of the log has prevented.
pub(crate) fn clear_unneeded_key_stores(
    partition: &Arc<Partition>,
    stores: Vec<(EntityKey, EntityMetadata)>,
) {
    let (host, source) = (&partition.host, &partition.owned.source);
    for (store_key, metadata) in stores {
        let key = store_key.to_entity();
        if is_key_store_needed(host, &metadata, source.get_metadata(&key).unwrap_or_default().exists()) {
            continue;
        }
        let Ok(slot) = partition.get_slot(&key) else { return };
        // A waiting deletion has copied a part of the entity's keys to the store.
        let state =
            slot.state.try_lock().filter(|state| !state.is_restoring && state.exclusive_work.is_none());
        let Some(state) = state else { continue };
        // A dormant entity counts as absent, which only keeps its store until that expires.
        // The clearing follows the entity's latest commit in the log, so that commit decides, even if it is unconfirmed.
        let entity = state
            .stored
            .as_ref()
            .map_or_else(|| slot.load_archived_metadata().unwrap_or_default(), |stored| stored.metadata);
        let mut keys = slot.keys.lock();
        if source
            .get_metadata(&store_key)
            .is_some_and(|store| !is_key_store_needed(host, &store, entity.exists()))
            && keys.is_archived(&slot)
        {
            _ = keys.open_key_store(&slot).and_then(|store| store.delete_pages(&slot));
        }
    }
}
