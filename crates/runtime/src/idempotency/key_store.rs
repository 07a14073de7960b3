//! The database that holds a name's idempotency keys while it has no database of its own. See journal/key-stores.md.
//!
//! A *key store* has only the results table. Its commits are in the entity's log and partition under
//! [`EntityKey::to_key_store`], with sequences of their own, so they do not create the entity.
//!
//! The commit that creates the entity copies a store of up to `MAX_MERGED_PAGES`, which is then redundant. A larger one
//! answers lookups until it expires.
//!
//! The archive forgets a cleared store. The sequence of the name's next store is higher all the same, because it starts
//! from the partition's `key_store_base_sequence`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pindb_protocol::{CommitFlags, EntityKey, EntityMetadata, Epoch, RestoredEntity, Sequence};
use pindb_storage::{Database, PreparedCommit, Session};

use super::table::{create_table, run_in_transaction};
use super::unknown_keys::MAX_KEY_LEAD_MS;
use crate::CallError;
use crate::error::SqlResult;
use crate::host::Host;
use crate::page_release::{PageRelease, start_page_release};
use crate::panic_guard::abort_on_panic;
use crate::slot::Slot;

/// A quarter of the lowest `log.max_commit_mib` and `host.max_database_mib`, which the copy counts towards.
const MAX_MERGED_PAGES: u32 = 64;

/// Leaves each epoch 2^40 sequences. No commit raises the highest sequence of a partition's key stores by more than 1.
pub(crate) fn compute_key_store_base_sequence(epoch: Epoch) -> Sequence {
    Sequence(epoch.0.min((1 << 23) - 1) << 40)
}

/// Whether a lookup must search the key store with `metadata`.
pub(super) fn is_key_store_needed(host: &Host, metadata: &EntityMetadata, entity_exists: bool) -> bool {
    metadata.page_count > if entity_exists { MAX_MERGED_PAGES } else { 0 }
        && host.is_within_key_lifetime(metadata.commit_time_ms + MAX_KEY_LEAD_MS)
}

pub(super) struct KeyStore {
    key: EntityKey,
    database: Database,
    /// The state after the latest commit, confirmed or not.
    metadata: EntityMetadata,
    page_release: Option<PageRelease>,
}

impl KeyStore {
    pub fn install(host: &Host, restored: RestoredEntity) -> Result<Self, CallError> {
        let database = host.storage.install(&restored)?;
        Ok(Self { key: restored.key, database, metadata: restored.metadata, page_release: None })
    }

    /// Deletes the pages of the name's archived store, if it has any.
    pub fn create_empty(slot: &Arc<Slot>) -> Result<Self, CallError> {
        let key = slot.key.to_key_store();
        let metadata = slot.partition.owned.source.get_metadata(&key).unwrap_or_default();
        let mut store =
            Self { key, database: slot.get_host().storage.create_empty(), metadata, page_release: None };
        store.delete_pages(slot)?;
        Ok(store)
    }

    pub fn get_metadata(&self) -> EntityMetadata {
        self.metadata
    }

    /// Whether the commit that creates the entity must copy the store's rows.
    pub fn is_merged(&self) -> bool {
        (1..=MAX_MERGED_PAGES).contains(&self.metadata.page_count)
    }

    pub fn get_small_database_bytes(&self) -> u64 {
        self.database.get_small_database_bytes()
    }

    pub fn is_damaged(&self) -> bool {
        self.database.is_damaged()
    }

    pub fn is_archived(&self, slot: &Slot) -> bool {
        match slot.partition.owned.source.get_metadata(&self.key) {
            Some(archived) => archived.sequence == self.metadata.sequence,
            None => self.metadata.page_count == 0,
        }
    }

    pub fn start_page_release(&mut self, slot: &Slot) {
        start_page_release(slot, &self.key, &self.database, self.metadata.sequence, &mut self.page_release);
    }

    /// The store must have pages.
    pub fn read<T>(
        &self,
        host: &Host,
        action: impl FnOnce(&Session) -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        Ok(run_in_transaction(host, &self.database, action)?.1)
    }

    /// Commits `update`. The entity's later outputs wait for that commit, and the log orders it before the entity's next.
    pub fn commit<T>(
        &mut self,
        slot: &Arc<Slot>,
        update: impl FnOnce(&Session) -> rusqlite::Result<T>,
    ) -> Result<T, CallError> {
        self.database.remove_size_limit();
        self.start_page_release(slot);
        let (session, (result, commit)) = run_in_transaction(slot.get_host(), &self.database, |session| {
            if self.metadata.page_count == 0 {
                create_table(session).map_sql_error(session)?;
            }
            Ok((update(session).map_sql_error(session)?, session.prepare_commit()?))
        })?;
        let Some(commit) = commit else { return Ok(result) };
        abort_on_panic(|| {
            self.append_commit(slot, commit)
                .inspect(|()| session.publish())
                .inspect_err(|_| session.discard())
        })?;
        Ok(result)
    }

    /// The store must be archived. The archive's lack of it then implies that it has archived this commit too.
    pub fn delete_pages(&mut self, slot: &Arc<Slot>) -> Result<(), CallError> {
        if self.metadata.page_count > 0 {
            self.append_commit(slot, PreparedCommit::default())?;
            (self.database, self.page_release) = (slot.get_host().storage.create_empty(), None);
        }
        Ok(())
    }

    fn append_commit(&mut self, slot: &Arc<Slot>, mut commit: PreparedCommit) -> Result<(), CallError> {
        let (base_sequence, mut previous) = (&slot.partition.key_store_base_sequence, self.metadata);
        if previous.page_count == 0 {
            previous.sequence = previous.sequence.max(Sequence(base_sequence.load(Ordering::SeqCst)));
            commit.flags |= CommitFlags::CREATES_KEY_STORE;
        } else if commit.page_count == 0 {
            base_sequence.fetch_max(previous.sequence.next().0, Ordering::SeqCst);
        }
        self.metadata = slot.append_record(&self.key, previous, commit, None, None, Duration::ZERO)?;
        slot.gate.lock().require_key_store_commit(self.metadata.sequence);
        Ok(())
    }
}
