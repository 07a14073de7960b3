//! What other threads can learn about an entity's commits without waiting for its turn: the latest one, and the page
//! deltas of the recent ones while replicas follow the entity.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::{EntityMetadata, Sequence};
use pindb_storage::{Database, PageVersion, WeakDatabase};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Over twice the longest interval between two pulls.
pub(super) const HISTORY_DURATION: Duration = Duration::from_secs(5);
const MAX_ENTITY_HISTORY_BYTES: usize = 16 << 20;
/// The unused capacity of a small commit's deltas.
const RECORD_OVERHEAD_BYTES: usize = 1024;

/// Identifies an entity's pages. A sequence alone repeats after an operator has accepted the loss of commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CommitId {
    sequence: Sequence,
    checksum: u64,
}

impl From<&EntityMetadata> for CommitId {
    fn from(metadata: &EntityMetadata) -> Self {
        Self { sequence: metadata.sequence, checksum: metadata.checksum }
    }
}

/// The memory of all of a host's histories.
pub(super) struct HistoryBudget {
    pub used_bytes: AtomicUsize,
    pub max_bytes: usize,
}

struct Record {
    previous_id: CommitId,
    id: CommitId,
    time: Instant,
    deltas: Bytes,
}

/// Consecutive records, none of which has shortened the database.
struct History {
    records: VecDeque<Record>,
    byte_count: usize,
    budget: Arc<HistoryBudget>,
    pull_time: Instant,
}

impl History {
    fn push_record(&mut self, record: Record) {
        if self.records.back().is_some_and(|last| last.id != record.previous_id) {
            self.remove_records_while(|_, _| true);
        }
        let byte_count = record.deltas.len() + RECORD_OVERHEAD_BYTES;
        self.byte_count += byte_count;
        self.budget.used_bytes.fetch_add(byte_count, Relaxed);
        self.records.push_back(record);
        self.remove_records_while(|history, _| {
            history.byte_count > MAX_ENTITY_HISTORY_BYTES
                || history.budget.used_bytes.load(Relaxed) > history.budget.max_bytes
        });
    }

    fn remove_records_while(&mut self, predicate: impl Fn(&Self, &Record) -> bool) {
        while let Some(record) = self.records.front().filter(|record| predicate(self, record)) {
            let byte_count = record.deltas.len() + RECORD_OVERHEAD_BYTES;
            self.records.pop_front();
            self.byte_count -= byte_count;
            self.budget.used_bytes.fetch_sub(byte_count, Relaxed);
        }
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct CommitFeed {
    database: WeakDatabase,
    /// The latest record in the log, confirmed or not. The database publishes it just before or after this is set.
    metadata: EntityMetadata,
    history: Option<Box<History>>,
}

impl CommitFeed {
    /// Follows the activation of the entity, or the replacement of its handle.
    pub fn set_database(&mut self, database: &Database, metadata: EntityMetadata) {
        (self.database, self.metadata) = (database.downgrade(), metadata);
    }

    /// Like [`Self::set_database`], unless a commit or an earlier call has set the database.
    pub fn set_missing_database(&mut self, database: &Database, metadata: EntityMetadata) {
        if !self.has_database() {
            self.set_database(database, metadata);
        }
    }

    pub fn get_cached_bytes(&self) -> u64 {
        self.database.upgrade().map_or(0, |database| database.get_cached_bytes())
    }

    /// Precedes the invalidation of the database's versions, so that none is created afterwards.
    pub fn clear_database(&mut self) {
        self.database = WeakDatabase::default();
    }

    /// Returns the argument `deltas` of [`Self::add_record`]. A clone allocates, which only a followed entity pays for.
    pub fn retain_deltas(&self, deltas: &Bytes) -> Option<Bytes> {
        (self.history.is_some() && deltas.len() < MAX_ENTITY_HISTORY_BYTES).then(|| deltas.clone())
    }

    /// Must precede the release of any output that depends on the record.
    pub fn add_record(&mut self, database: &Database, metadata: EntityMetadata, deltas: Option<Bytes>) {
        if let Some((history, deltas)) = self.history.as_mut().zip(deltas)
            && metadata.page_count >= self.metadata.page_count
        {
            let (previous_id, id) = ((&self.metadata).into(), (&metadata).into());
            history.push_record(Record { previous_id, id, time: Instant::now(), deltas });
        }
        self.set_database(database, metadata);
    }

    pub(super) fn has_commit(&self) -> bool {
        self.metadata.sequence > Sequence(0)
    }

    pub(super) fn has_database(&self) -> bool {
        self.database.upgrade().is_some()
    }

    /// Returns the latest commit, unless the database is not cached or is publishing a commit.
    pub(super) fn create_version(&self) -> Option<(EntityMetadata, Arc<PageVersion>)> {
        Some((self.metadata, self.database.upgrade()?.create_version(&self.metadata)?))
    }

    /// Keeps the deltas of the next `HISTORY_DURATION`.
    pub(super) fn record_pull(&mut self, budget: &Arc<HistoryBudget>, pull_time: Instant) {
        let create_history = || {
            Box::new(History { records: VecDeque::new(), byte_count: 0, budget: budget.clone(), pull_time })
        };
        self.history.get_or_insert_with(create_history).pull_time = pull_time;
    }

    /// Returns the deltas that lead from `base_id` to `target_id`, if the history has them all.
    pub(super) fn list_deltas(&self, base_id: CommitId, target_id: CommitId) -> Option<Vec<Bytes>> {
        if base_id == target_id {
            return Some(Vec::new());
        }
        let records = &self.history.as_ref()?.records;
        let find_index = |id: CommitId| records.partition_point(|record| record.id.sequence <= id.sequence);
        let (start, end) = (find_index(base_id), find_index(target_id));
        (start < end && records[start].previous_id == base_id && records[end - 1].id == target_id)
            .then(|| records.range(start..end).map(|record| record.deltas.clone()).collect())
    }

    /// Returns whether replicas still follow the entity.
    pub(super) fn expire_history(&mut self, now: Instant) -> bool {
        self.history.take_if(|history| now - history.pull_time > HISTORY_DURATION);
        let Some(history) = &mut self.history else { return false };
        history.remove_records_while(|_, record| now - record.time > HISTORY_DURATION);
        true
    }
}
