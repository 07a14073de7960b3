//! The durable idempotency keys of a name that has no database. See journal/key-stores.md.
//!
//! A *key store* is a second database with only the results table. Its commits are in the entity's log and partition
//! under [`EntityKey::to_key_store`], with sequences of their own, so the entity still does not exist.
//!
//! It gets keys only while the entity's confirmed commit has no database. The commit that creates the entity copies a
//! store of up to `MAX_MERGED_PAGES`, which is then redundant. A larger one answers lookups until it expires.
//! The log does not order the entity's commits with the store's, so that commit also copies the unconfirmed keys.
//!
//! The archive forgets a cleared store. The sequence of the name's next store is higher all the same, because it starts
//! from the partition's `key_store_base_sequence`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hashlink::LinkedHashMap;
use pindb_protocol::{
    CommitFlags, EntityKey, EntityMetadata, Epoch, ProtocolVersion, RestoredEntity, Sequence,
};
use pindb_storage::{Database, PreparedCommit, Session};
use xxhash_rust::xxh3::xxh3_128;

use super::transfer::{KeyOrder, visit_rows};
use super::{Bucket, Fingerprint, ResultRow, create_table, expiry};
use crate::CallError;
use crate::gate::Output;
use crate::host::Host;
use crate::job::Job;
use crate::page_release::{PageRelease, start_page_release};
use crate::panic_guard::abort_on_panic;
use crate::partition::Partition;
use crate::slot::Slot;

/// A quarter of the lowest `log.max_commit_mib` and `host.max_database_mib`, which the copy counts towards.
const MAX_MERGED_PAGES: u32 = 64;
/// An unconfirmed result up to this size is always copied.
const MAX_SMALL_BODY_BYTES: usize = 64 << 10;
/// The most that is copied of the larger ones. Later jobs wait for the commit of a result beyond that. A first commit in
/// the same job copies only its key, as `STARTED`.
const MAX_COPIED_LARGE_BYTES: u64 = 8 << 20;

/// Leaves each epoch 2^40 sequences. No commit raises the highest sequence of a partition's key stores by more than 1.
pub(crate) fn compute_key_store_base_sequence(epoch: Epoch) -> Sequence {
    Sequence(epoch.0.min((1 << 23) - 1) << 40)
}

/// A row with this key follows the keys of the last database that was deleted up to the entity's `sequence`.
pub(super) fn create_deletion_marker(sequence: Sequence) -> Fingerprint {
    // An idempotency key is UTF-8, so none starts with this byte.
    Fingerprint::from_hashes(xxh3_128(&[&[0xff], &sequence.0.to_le_bytes()[..]].concat()), 0)
}

struct UnconfirmedCommit {
    previous_metadata: EntityMetadata,
    /// The written rows, without the results that are not copied.
    rows: Vec<ResultRow>,
}

fn count_large_bytes<'a>(rows: impl IntoIterator<Item = &'a ResultRow>) -> u64 {
    let byte_counts = rows.into_iter().map(|row| row.body.len());
    byte_counts.filter(|&byte_count| byte_count > MAX_SMALL_BODY_BYTES).sum::<usize>() as u64
}

pub(crate) struct KeyStore {
    key: EntityKey,
    database: Database,
    /// The state after the latest commit, confirmed or not.
    metadata: EntityMetadata,
    /// The oldest first. They may have been confirmed since the latest `remove_confirmed_commits`.
    unconfirmed_commits: Vec<UnconfirmedCommit>,
    page_release: Option<PageRelease>,
}

impl Host {
    /// Earlier versions would take a key store for an entity of another partition.
    pub fn can_write_key_stores(&self) -> bool {
        (self.get_cluster_version)() >= ProtocolVersion::V3
    }

    /// Whether a lookup must search the key store with `metadata`.
    fn is_key_store_needed(&self, metadata: &EntityMetadata, entity_exists: bool) -> bool {
        metadata.page_count > if entity_exists { MAX_MERGED_PAGES } else { 0 }
            && self.is_within_key_lifetime(metadata.commit_time_ms)
    }
}

/// Runs `action` in a transaction on `database`, which stays open.
pub(super) fn run_in_transaction<T>(
    host: &Host,
    database: &Database,
    action: impl FnOnce(&Session) -> Result<T, CallError>,
) -> Result<(Session, T), CallError> {
    let session = host.storage.open(database)?;
    session.begin()?;
    let result = action(&session).map_err(|error| session.get_failure().map_or(error, CallError::from))?;
    Ok((session, result))
}

impl KeyStore {
    fn new(key: EntityKey, database: Database, metadata: EntityMetadata) -> Self {
        Self { key, database, metadata, unconfirmed_commits: Vec::new(), page_release: None }
    }

    fn remove_confirmed_commits(&mut self, slot: &Slot) {
        let confirmed_sequence = slot.gate.lock().get_confirmed_key_store_sequence();
        self.unconfirmed_commits.retain(|commit| commit.previous_metadata.sequence >= confirmed_sequence);
    }

    /// Keeps `rows` for the entity's first commit, and returns whether that includes all their results.
    fn add_unconfirmed_commit(
        &mut self,
        host: &Host,
        previous_metadata: EntityMetadata,
        rows: &[ResultRow],
    ) -> bool {
        let limit_bytes = host.config.max_log_commit_bytes.min(host.config.max_database_mib << 20) / 4;
        let copied_rows = self.unconfirmed_commits.iter().flat_map(|commit| &commit.rows);
        let is_copied = count_large_bytes(rows) == 0
            || count_large_bytes(copied_rows.chain(rows)) <= limit_bytes.min(MAX_COPIED_LARGE_BYTES);
        let copy_row = |row: &ResultRow| match is_copied || row.body.len() <= MAX_SMALL_BODY_BYTES {
            true => row.clone(),
            false => row.to_started_row(),
        };
        self.unconfirmed_commits
            .push(UnconfirmedCommit { previous_metadata, rows: rows.iter().map(copy_row).collect() });
        is_copied
    }

    /// Frees the rows of confirmed commits, and starts to free the archived pages.
    pub fn release_memory(&mut self, slot: &Slot) {
        self.remove_confirmed_commits(slot);
        start_page_release(slot, &self.key, &self.database, self.metadata.sequence, &mut self.page_release);
    }

    /// Continues the archived sequence. The caller must clear the store before it uses the database.
    fn create_without_pages(slot: &Slot) -> Self {
        let key = slot.key.to_key_store();
        let metadata = slot.partition.owned.source.get_metadata(&key).unwrap_or_default();
        Self::new(key, slot.get_host().storage.create_empty(), metadata)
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

    /// The store must be archived. The archive's lack of it then implies that it has archived this commit too.
    fn delete_pages(&mut self, slot: &Arc<Slot>) -> Result<(), CallError> {
        if self.metadata.page_count > 0 {
            self.append_commit(slot, PreparedCommit::default())?;
            *self = Self::new(self.key.clone(), slot.get_host().storage.create_empty(), self.metadata);
        }
        Ok(())
    }
}

impl Slot {
    /// Returns the key of an archived key store that must be installed before the entity's jobs run.
    pub fn find_uncached_key_store(&self, entity_exists: bool) -> Option<(EntityKey, EntityMetadata)> {
        let key = self.key_store.lock().is_none().then(|| self.key.to_key_store())?;
        let metadata = self.partition.owned.source.get_metadata(&key)?;
        self.get_host().is_key_store_needed(&metadata, entity_exists).then_some((key, metadata))
    }

    pub fn install_key_store(&self, restored: RestoredEntity) -> Result<(), CallError> {
        let database = self.get_host().storage.install(&restored)?;
        *self.key_store.lock() = Some(Box::new(KeyStore::new(restored.key, database, restored.metadata)));
        Ok(())
    }

    pub fn get_key_store_metadata(&self) -> Option<EntityMetadata> {
        self.key_store.lock().as_ref().map(|store| store.metadata)
    }

    pub fn is_key_store_damaged(&self) -> bool {
        self.key_store.lock().as_ref().is_some_and(|store| store.database.is_damaged())
    }

    pub fn is_key_store_archived(&self) -> bool {
        self.key_store.lock().as_ref().is_none_or(|store| {
            match self.partition.owned.source.get_metadata(&store.key) {
                Some(archived) => archived.sequence == store.metadata.sequence,
                None => store.metadata.page_count == 0,
            }
        })
    }

    pub(super) fn find_key_store_row(
        &self,
        fingerprint: &Fingerprint,
        entity_exists: bool,
    ) -> Result<Option<ResultRow>, CallError> {
        let (host, store) = (self.get_host(), self.key_store.lock());
        let store = store.as_ref().filter(|store| host.is_key_store_needed(&store.metadata, entity_exists));
        let Some(store) = store else { return Ok(None) };
        let find_row = |session: &Session| {
            let bucket = Bucket::read(session, fingerprint.key_hash as u32)?;
            let row_id = fingerprint.find_row_id_in(session, &bucket)?;
            Ok(row_id.map(|row_id| ResultRow::read(session, row_id)).transpose()?)
        };
        Ok(run_in_transaction(host, &store.database, find_row)?
            .1
            .map(|row| self.apply_key_store_erasure(row)))
    }

    /// Whether the key store has the keys of the last database that was deleted up to the entity's `sequence`.
    pub fn has_stored_deleted_keys(&self, sequence: Sequence) -> bool {
        matches!(self.find_key_store_row(&create_deletion_marker(sequence), false), Ok(Some(_)))
    }

    /// Visits the rows that the commit which creates the entity must store, the oldest first.
    pub(super) fn visit_merged_rows(
        &self,
        mut visit_row: impl FnMut(ResultRow) -> Result<(), CallError>,
    ) -> Result<(), CallError> {
        let mut visit_row = |row| visit_row(self.apply_key_store_erasure(row));
        let mut store = self.key_store.lock();
        let Some(store) = store.as_mut().filter(|store| store.metadata.page_count > 0) else { return Ok(()) };
        let is_merged = |metadata: &EntityMetadata| (1..=MAX_MERGED_PAGES).contains(&metadata.page_count);
        store.remove_confirmed_commits(self);
        let commits = if is_merged(&store.metadata) { &[][..] } else { &store.unconfirmed_commits };
        let unconfirmed_rows: LinkedHashMap<_, _> = commits
            .iter()
            .flat_map(|commit| &commit.rows)
            .map(|row| (row.fingerprint.key_hash, row))
            .collect();
        // A failover can leave the state before any unconfirmed commit, and lookups ignore a state of the merged size.
        if is_merged(&store.metadata) || commits.iter().any(|commit| is_merged(&commit.previous_metadata)) {
            let visit_key = |row: ResultRow| {
                if !unconfirmed_rows.contains_key(&row.fingerprint.key_hash) {
                    visit_row(row)?;
                }
                Ok(true)
            };
            let visit_all = |session: &Session| visit_rows(session, KeyOrder::OldestFirst, true, visit_key);
            run_in_transaction(self.get_host(), &store.database, visit_all)?;
        }
        unconfirmed_rows.values().try_for_each(|row| visit_row((*row).clone()))
    }

    fn clear_key_store(self: &Arc<Self>, store: &mut Option<Box<KeyStore>>) -> Result<(), CallError> {
        if let Some(store) = store {
            return store.delete_pages(self);
        }
        let mut empty_store = KeyStore::create_without_pages(self);
        empty_store.delete_pages(self)?;
        *store = Some(Box::new(empty_store));
        Ok(())
    }

    fn defer_jobs_until_confirmation(self: &Arc<Self>) {
        let (slot, drain_token) = (self.clone(), self.partition.drain.track_work());
        self.blocking_commit_count.fetch_add(1, Ordering::SeqCst);
        let resume_jobs = async move {
            slot.enqueue(Job::FinishBlockingCommit);
            drop(drain_token);
        };
        self.send_output(Sequence::default(), true, Output::Task(Box::pin(resume_jobs)));
    }

    /// Commits `rows`, which replace those with the same keys. The entity's later outputs wait for that commit.
    pub fn write_key_store(self: &Arc<Self>, rows: &[ResultRow]) -> Result<(), CallError> {
        let (host, mut store) = (self.get_host(), self.key_store.lock());
        if store.is_none() {
            // Archived pages that the activation has not installed are expired or damaged.
            self.clear_key_store(&mut store)?;
        }
        let store = store.as_mut().expect("a cleared key store is cached");
        let is_empty = store.metadata.page_count == 0;
        self.commit_to_key_store(store, rows, |session| {
            if is_empty {
                create_table(session)?;
            }
            for row in rows {
                if row.fingerprint.triggers_expiry() {
                    expiry::delete_expired_key_store_rows(session, host)?;
                }
                let bucket = Bucket::read(session, row.fingerprint.key_hash as u32)?;
                if let Some(row_id) = row.fingerprint.find_row_id_in(session, &bucket)? {
                    if ResultRow::read(session, row_id)? == *row {
                        continue;
                    }
                    ResultRow::delete(session, row_id)?;
                    bucket.remove_row_id(session, row_id)?;
                }
                row.insert_into(session, None)?;
            }
            Ok(())
        })
    }

    /// Commits `update`, which must add no key, unless lookups ignore the key store.
    pub(super) fn update_needed_key_store<T>(
        self: &Arc<Self>,
        entity_exists: bool,
        update: impl FnOnce(&Session) -> Result<T, CallError>,
    ) -> Result<Option<T>, CallError> {
        let mut store = self.key_store.lock();
        let store = store
            .as_mut()
            .filter(|store| self.get_host().is_key_store_needed(&store.metadata, entity_exists));
        store.map(|store| self.commit_to_key_store(store, &[], update)).transpose()
    }

    /// `rows` are those that `update` adds.
    fn commit_to_key_store<T>(
        self: &Arc<Self>,
        store: &mut KeyStore,
        rows: &[ResultRow],
        update: impl FnOnce(&Session) -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        let host = self.get_host();
        store.database.remove_size_limit();
        store.release_memory(self);
        let prepare_commit = |session: &Session| Ok((update(session)?, session.prepare_commit()?));
        let (session, (result, commit)) = run_in_transaction(host, &store.database, prepare_commit)?;
        let Some(commit) = commit else { return Ok(result) };
        let previous_metadata = store.metadata;
        abort_on_panic(|| {
            store
                .append_commit(self, commit)
                .inspect(|()| session.publish())
                .inspect_err(|_| session.discard())
        })?;
        if !store.add_unconfirmed_commit(host, previous_metadata, rows) {
            self.defer_jobs_until_confirmation();
        }
        Ok(result)
    }
}

/// Moves the results that `slot` has kept in memory to its key store, and returns whether none remains.
fn store_slot_read_results(slot: &Arc<Slot>) -> bool {
    let state = slot.state.try_lock().filter(|state| !state.is_restoring && state.exclusive_work.is_none());
    let Some(mut state) = state else { return false };
    let stored = state.stored.as_mut().filter(|stored| !stored.metadata.exists());
    let Some(results) = stored.and_then(|stored| stored.unstored_results.as_mut()) else { return true };
    slot.find_uncached_key_store(false).is_none()
        && results.move_read_results(|rows| slot.write_key_store(rows)).is_ok()
}

/// Once the cluster's version has key stores, commits the results that were kept in memory until then. The next call
/// repeats what a busy entity or a refusal of the log has prevented.
pub(crate) fn store_read_results(partition: &Partition) {
    let can_write = partition.host.can_write_key_stores();
    (partition.slots_with_read_results.lock())
        .retain(|slot| slot.upgrade().is_some_and(|slot| !(can_write && store_slot_read_results(&slot))));
}

/// Deletes the pages of the archived key stores that have expired or that their entity has copied. The partition's next
/// scan repeats what a busy entity or a refusal of the log has prevented.
pub(crate) fn clear_unneeded_key_stores(
    partition: &Arc<Partition>,
    stores: Vec<(EntityKey, EntityMetadata)>,
) {
    let (host, source) = (&partition.host, &partition.owned.source);
    for (key, metadata) in stores {
        let key = key.to_entity();
        if host.is_key_store_needed(&metadata, source.get_metadata(&key).unwrap_or_default().exists()) {
            continue;
        }
        let Ok(slot) = partition.get_slot(&key) else { return };
        let Some(_state) = slot.state.try_lock().filter(|state| !state.is_restoring) else { continue };
        slot.load_archived_metadata();
        let entity_exists = slot.gate.lock().get_confirmed_metadata().exists();
        let metadata = slot.get_key_store_metadata().or_else(|| source.get_metadata(&key.to_key_store()));
        if metadata.is_some_and(|metadata| !host.is_key_store_needed(&metadata, entity_exists))
            && slot.is_key_store_archived()
        {
            _ = slot.clear_key_store(&mut slot.key_store.lock());
        }
    }
}
