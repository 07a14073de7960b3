//! Group commit: the commits of the queued events of one slice share one log record (journal/group-commit.md).
//!
//! A commit joins the group only after SQLite has committed it and the log has reserved its bytes, so nothing but the end
//! of the log can undo it. Its outputs wait in the output gate for its sequence, like those of any commit. The group
//! never outlasts its slice, and is appended before the slice's thread does anything that can take long.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pindb_protocol::commit_events::{EventListBuilder, prepend_events};
use pindb_protocol::{EntityMetadata, Mutation};
use pindb_storage::{Database, GroupableCommit, MAX_PAGE_DELTA_BYTES, Session};
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::gate::OutputGate;
use crate::panic_guard::abort_on_panic;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::StoredEntity;

/// The log bytes that a group reserves, and so the bound on its pages and events. It is half of the lowest
/// `log.max_commit_mib`.
const MAX_GROUP_BYTES: usize = 512 << 10;
/// A group ends before its record is expected to pass this size. The log sends a record above `log.fragment_kib`, by
/// default 32 KiB, as bulk data, which is slower than sending its commits apart.
const TARGET_GROUP_BYTES: usize = 28 << 10;
/// The headers of a record's events and of its page deltas.
const RECORD_HEADER_BYTES: usize = 8;

struct CommitGroup {
    slot: Arc<Slot>,
    database: Database,
    /// Makes a move of the partition wait for the group's confirmation.
    token: TaskTrackerToken,
    /// The metadata of the latest commit, without its checksum.
    metadata: EntityMetadata,
    commit_count: u32,
    events: EventListBuilder,
    /// The shortest time for which the request of a commit has waited.
    queue_time: Duration,
}

thread_local! {
    /// Page faults and interrupt checks reach the group from inside a turn, where the entity's state is borrowed.
    static OPEN_GROUP: RefCell<Option<CommitGroup>> = const { RefCell::new(None) };
    /// Whether the slice has run for so long that the scheduler may suspend it.
    static IS_SLICE_PREEMPTIBLE: Cell<bool> = const { Cell::new(false) };
}

impl CommitGroup {
    fn open(slot: &Arc<Slot>, database: &Database) -> Option<Self> {
        let token = slot.partition.begin_commit().ok()?;
        slot.partition.owned.log.try_reserve(&slot.key, MAX_GROUP_BYTES as u64).then(|| Self {
            slot: slot.clone(),
            database: database.clone(),
            token,
            metadata: EntityMetadata::default(),
            commit_count: 0,
            events: EventListBuilder::default(),
            queue_time: Duration::MAX,
        })
    }

    fn has_space_for(&self, commit: &EndedCommit<'_>) -> bool {
        let event_bytes = self.events.as_bytes().len() + self.commit_count as usize;
        let max_bytes = self.database.count_grouped_pages() * MAX_PAGE_DELTA_BYTES + event_bytes;
        let page_bytes = self.database.estimate_group_bytes();
        max_bytes + commit.compute_max_bytes() <= MAX_GROUP_BYTES
            && page_bytes + event_bytes + commit.events.len() <= TARGET_GROUP_BYTES
    }

    fn append(self) {
        let Self { slot, database, token, metadata, commit_count, events, queue_time } = self;
        let mut commit = database.publish_group();
        if !events.as_bytes().is_empty() {
            commit.deltas = prepend_events(events.as_bytes(), &commit.deltas);
        }
        let metadata =
            EntityMetadata { merged_count: commit_count - 1, checksum: commit.checksum, ..metadata };
        slot.get_host().metrics.commit_bytes.increment(commit.deltas.len() as u64);
        // The group's outputs are in the gate already, so they can leave as soon as the record is appended.
        let mut feed = slot.commit_feed.lock();
        let deltas = feed.retain_deltas(&commit.deltas);
        feed.add_record(&database, metadata, deltas);
        drop(feed);
        let record = slot.create_record(&slot.key, metadata, commit.deltas);
        let on_confirmed = slot.create_confirm_callback(metadata, token, OutputGate::confirm_commit);
        match slot.partition.owned.log.append_reserved(
            record,
            MAX_GROUP_BYTES as u64,
            queue_time,
            on_confirmed,
        ) {
            Ok(delay) => slot.throttle_delay_ms.store(delay.as_millis() as u32, Ordering::Relaxed),
            Err(error) => slot.advance_gate(Err(error), |_| {}),
        }
    }
}

impl Slot {
    /// Whether the calling thread has commits of the entity that are not in the log yet.
    pub fn has_open_group(&self) -> bool {
        OPEN_GROUP.with_borrow(|group| group.as_ref().is_some_and(|group| std::ptr::eq(&*group.slot, self)))
    }
}

/// Appends the running slice's group to the log, if it has one. The caller must hold no lock of the page cache.
pub(crate) fn append_open_group() {
    if let Some(group) = OPEN_GROUP.take() {
        abort_on_panic(|| group.append());
    }
}

/// [`pindb_executor::yield_if_long`] for code that runs in a turn. A slice's first check does not suspend it, so no group
/// waits for a suspended slice.
pub(crate) fn yield_in_turn() -> Option<pindb_executor::SliceProgress> {
    let progress = pindb_executor::yield_if_long()?;
    IS_SLICE_PREEMPTIBLE.set(true);
    append_open_group();
    Some(progress)
}

/// A transaction that has ended in SQLite, with what its record would hold.
pub(crate) struct EndedCommit<'a> {
    pub session: &'a Session,
    pub pages: GroupableCommit,
    pub metadata: EntityMetadata,
    pub events: &'a [u8],
    pub queue_time: Duration,
}

impl EndedCommit<'_> {
    /// An upper bound on the size of its deltas.
    fn compute_max_bytes(&self) -> usize {
        RECORD_HEADER_BYTES + self.pages.written_page_count * MAX_PAGE_DELTA_BYTES + self.events.len()
    }
}

impl StoredEntity {
    /// Whether the next commit of application code should try to join a group: one is open, or another job is queued
    /// and two commits are expected to fit.
    pub fn should_group_commit(&self, slot: &Slot) -> bool {
        slot.has_open_group()
            || ((self.has_deferred_jobs || slot.has_queued_job(|_| true))
                && 2 * self.database.estimate_group_bytes() <= TARGET_GROUP_BYTES
                && !IS_SLICE_PREEMPTIBLE.get())
    }

    /// Adds `commit` to the open group or to a new one. If this returns false, the commit needs a record of its own.
    pub fn try_add_to_group(&mut self, slot: &Arc<Slot>, commit: &EndedCommit<'_>) -> bool {
        if commit.compute_max_bytes() > MAX_GROUP_BYTES
            || slot.partition.is_closed()
            || self.database.is_damaged()
        {
            return false;
        }
        let is_full = |group: &CommitGroup| !group.has_space_for(commit);
        if OPEN_GROUP.with_borrow(|group| group.as_ref().is_some_and(is_full))
            && !Mutation::R12OverfillGroup.is_active()
        {
            append_open_group();
        }
        if !slot.has_open_group() {
            // The eviction clock skips an entity that is always running.
            self.start_page_release(slot);
        }
        let is_added = commit.session.try_add_to_group(|| {
            OPEN_GROUP.with_borrow_mut(|group| {
                if group.is_none() {
                    *group = CommitGroup::open(slot, &self.database);
                }
                let Some(group) = group else { return false };
                (group.metadata, group.commit_count) = (commit.metadata, group.commit_count + 1);
                group.queue_time = group.queue_time.min(commit.queue_time);
                group.events.add_commit(commit.events);
                true
            })
        });
        self.has_stale_checksum |= is_added;
        is_added
    }

    /// Appends the open group, after which `metadata` and the published pages are those of the latest commit.
    pub fn end_group(&mut self) {
        append_open_group();
        if std::mem::take(&mut self.has_stale_checksum) {
            self.metadata.checksum =
                self.database.get_published_checksum().expect("the group has been published");
        }
    }
}

impl EntityState {
    /// Precedes each job that runs no application code, and the end of the slice.
    pub fn end_group(&mut self) {
        self.stored.as_mut().map_or_else(append_open_group, StoredEntity::end_group);
    }

    pub fn finish_slice(&mut self) {
        self.end_group();
        IS_SLICE_PREEMPTIBLE.set(false);
    }
}
