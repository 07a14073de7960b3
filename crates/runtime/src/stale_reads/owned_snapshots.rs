//! The snapshots of an entity on its owner, and how old they are.
//!
//! A snapshot is taken of the latest commit, and is used only once that commit is confirmed (L1). It has every write that
//! was acknowledged before its *fresh time* (L3), which is the earlier of two times: when the owner last had no later
//! confirmed commit, and when the latest acknowledged quorum round started, before which no other owner can have written.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use pindb_protocol::{CommitLog, EntityMetadata, Mutation, Sequence};
use tokio::time::Instant;

use super::Freshness;
use super::snapshot::{Snapshot, SnapshotPages};
use crate::gate::{Output, ReadPolicy};
use crate::slot::Slot;
use crate::store::Store;
use crate::{CallError, Response, migrations};

/// While the current snapshot suffices, reads take the locks of the entity's writer at most this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// An entity that is read and written gets a snapshot this often, or four times within the readers' bound.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(100);
/// While reads wait for recent sequences, snapshots are this far apart, so that the next one is confirmed soon.
const MIN_SNAPSHOT_INTERVAL: Duration = Duration::from_millis(2);
/// Each commit copies its pages into every snapshot.
const MAX_UNCONFIRMED_SNAPSHOTS: usize = 6;

type Confirmation = Shared<oneshot::Receiver<()>>;

struct DatedSnapshot {
    snapshot: Arc<Snapshot>,
    /// The snapshot has every commit that this owner had acknowledged by then.
    complete_time: Instant,
}

impl DatedSnapshot {
    fn is_sufficient(&self, freshness: &Freshness) -> bool {
        freshness.is_met_by(self.snapshot.metadata.sequence, self.complete_time)
    }
}

#[derive(Default)]
struct State {
    current: Option<DatedSnapshot>,
    unconfirmed: VecDeque<(DatedSnapshot, Confirmation)>,
    quorum_time: Option<Instant>,
    check_time: Option<Instant>,
    creation_time: Option<Instant>,
    is_recently_used: bool,
}

impl State {
    /// Returns the current snapshot and its fresh time.
    fn get_current(&self) -> Option<(&Arc<Snapshot>, Instant)> {
        let DatedSnapshot { snapshot, complete_time } = self.current.as_ref()?;
        let is_unproven = Mutation::L3IgnoreQuorumAge.is_active();
        Some((snapshot, if is_unproven { *complete_time } else { self.quorum_time?.min(*complete_time) }))
    }

    fn find_sufficient(&self, freshness: &Freshness) -> Option<Arc<Snapshot>> {
        let (snapshot, fresh_time) = self.get_current()?;
        freshness.is_met_by(snapshot.metadata.sequence, fresh_time).then(|| snapshot.clone())
    }
}

/// What a read needs next.
enum Step {
    Read(Arc<Snapshot>),
    AwaitConfirmation(Confirmation),
    AwaitQuorum,
    /// The database is not cached, or a commit was being published.
    CreateSnapshot,
}

/// Completes once a quorum has acknowledged a round that starts after this call.
pub(super) async fn wait_for_quorum(log: &dyn CommitLog) -> Result<(), CallError> {
    let (sender, receiver) = oneshot::channel();
    log.confirm_quorum(Box::new(|result| _ = sender.send(result)));
    receiver.await.ok().and_then(Result::ok).ok_or_else(CallError::not_owner)
}

pub(super) struct OwnedSnapshots {
    pub slot: Arc<Slot>,
    state: Mutex<State>,
}

impl OwnedSnapshots {
    pub fn new(slot: Arc<Slot>) -> Arc<Self> {
        Arc::new(Self { slot, state: Mutex::new(State { is_recently_used: true, ..State::default() }) })
    }

    /// Returns the last confirmed commit and its fresh time. It needs no database, but is `None` for a dormant entity.
    pub fn get_confirmed_commit(&self) -> Option<(EntityMetadata, Instant)> {
        let mut state = self.state.lock();
        self.update_state(&mut state, Instant::now()).ok()?.zip(state.quorum_time)
    }

    /// Returns the current snapshot and its fresh time, however old that is.
    pub fn get_current_snapshot(&self) -> Option<(Arc<Snapshot>, Instant)> {
        let mut state = self.state.lock();
        self.update_state(&mut state, Instant::now()).ok()?;
        state.get_current().map(|(snapshot, fresh_time)| (snapshot.clone(), fresh_time))
    }

    /// Returns `None` if the entity has not reached `freshness.min_sequence` on this host.
    pub async fn wait_for_snapshot(&self, freshness: &Freshness) -> Result<Option<Arc<Snapshot>>, CallError> {
        let mut has_failed_creation = false;
        loop {
            match self.select_step(freshness)? {
                None => return Ok(None),
                Some(Step::Read(snapshot)) => return Ok(Some(snapshot)),
                Some(Step::AwaitConfirmation(confirmation)) => {
                    confirmation.await.map_err(|_| CallError::not_owner())?;
                }
                Some(Step::AwaitQuorum) => {
                    let start_time = Instant::now();
                    wait_for_quorum(&*self.slot.partition.owned.log).await?;
                    let mut state = self.state.lock();
                    state.quorum_time = state.quorum_time.max(Some(start_time));
                }
                Some(Step::CreateSnapshot) if !self.slot.commit_feed.lock().has_database() => {
                    Box::pin(self.activate_entity()).await?;
                }
                // A small commit is published within microseconds, and a large one within milliseconds.
                Some(Step::CreateSnapshot) if has_failed_creation => tokio::time::sleep(CHECK_INTERVAL).await,
                Some(Step::CreateSnapshot) => {
                    has_failed_creation = true;
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    /// Returns a snapshot if that needs no wait, and otherwise starts to prepare one.
    pub fn try_get_snapshot(&self, freshness: &Freshness) -> Option<Arc<Snapshot>> {
        let Ok(Some(Step::Read(snapshot))) = self.select_step(freshness) else { return None };
        Some(snapshot)
    }

    fn select_step(&self, freshness: &Freshness) -> Result<Option<Step>, CallError> {
        let mut state = self.state.lock();
        state.is_recently_used = true;
        if state.check_time.is_some_and(|check_time| freshness.request_time < check_time + CHECK_INTERVAL)
            && let Some(snapshot) = state.find_sufficient(freshness).filter(|snapshot| snapshot.is_valid())
        {
            return Ok(Some(Step::Read(snapshot)));
        }
        let now = Instant::now();
        let confirmed = self.update_state(&mut state, now)?;
        let is_created_within = |interval| state.creation_time.is_some_and(|time| now < time + interval);
        let (max_age, was_sufficient) = (freshness.max_age, state.find_sufficient(freshness).is_some());
        let is_outdated = state.current.as_ref().is_none_or(|current| {
            confirmed.is_none_or(|confirmed| current.snapshot.metadata.sequence < confirmed.sequence)
        });
        let is_awaitable = state.unconfirmed.iter().any(|(dated, _)| dated.is_sufficient(freshness));
        let needs_snapshot = is_outdated
            && state.unconfirmed.len() < MAX_UNCONFIRMED_SNAPSHOTS
            && match (was_sufficient, is_awaitable) {
                (true, _) => !is_created_within(SNAPSHOT_INTERVAL.min(max_age / 4)),
                (false, true) => !is_created_within(MIN_SNAPSHOT_INTERVAL),
                (false, false) => true,
            };
        if needs_snapshot && self.create_snapshot(&mut state, now) {
            self.update_state(&mut state, now)?;
        }
        if let Some(snapshot) = state.find_sufficient(freshness) {
            // Heartbeats are too rare for a tight bound, so a round starts before any read has to wait for it.
            if state.quorum_time.is_some_and(|quorum_time| now - quorum_time > max_age / 2) {
                self.slot.partition.owned.log.confirm_quorum(Box::new(drop));
            }
            return Ok(Some(Step::Read(snapshot)));
        }
        if state.current.as_ref().is_some_and(|current| current.is_sufficient(freshness)) {
            return Ok(Some(Step::AwaitQuorum));
        }
        if confirmed.is_some_and(|confirmed| confirmed.sequence < freshness.min_sequence) {
            return Ok(None);
        }
        let sufficient = state.unconfirmed.iter().find(|(dated, _)| dated.is_sufficient(freshness));
        let is_full = state.unconfirmed.len() == MAX_UNCONFIRMED_SNAPSHOTS;
        Ok(Some(match sufficient.or(state.unconfirmed.front().filter(|_| is_full)) {
            Some((_, confirmation)) => Step::AwaitConfirmation(confirmation.clone()),
            None => Step::CreateSnapshot,
        }))
    }

    /// Returns the last confirmed commit, unless the entity is dormant. `now` must precede this call.
    fn update_state(&self, state: &mut State, now: Instant) -> Result<Option<EntityMetadata>, CallError> {
        let slot = &self.slot;
        let quorum_time = slot.partition.owned.log.get_quorum_age().and_then(|age| now.checked_sub(age));
        let confirmed = self.read_confirmed_metadata();
        // The log's rounds go on after a planned move, so they prove ownership only if the partition is still open.
        if slot.partition.is_closed() {
            return Err(CallError::not_owner());
        }
        (state.quorum_time, state.check_time) = (state.quorum_time.max(quorum_time), Some(now));
        let Some(confirmed) = confirmed else { return Ok(None) };
        while let Some((dated, _)) = state.unconfirmed.pop_front_if(|(dated, _)| {
            dated.snapshot.metadata.sequence <= confirmed.sequence
                || Mutation::L1ServeUnconfirmedSnapshot.is_active()
        }) {
            state.current = Some(dated);
        }
        state.current.take_if(|current| !current.snapshot.is_valid());
        if let Some(current) = &mut state.current
            && (current.snapshot.metadata.sequence >= confirmed.sequence
                || Mutation::L3IgnoreLaterCommits.is_active())
        {
            current.complete_time = current.complete_time.max(now);
        }
        Ok(Some(confirmed))
    }

    /// A slot that has neither loaded nor written its database follows the archive, which then has the latest commit.
    fn read_confirmed_metadata(&self) -> Option<EntityMetadata> {
        let (slot, source) = (&self.slot, &self.slot.partition.owned.source);
        if slot.commit_feed.lock().has_commit() {
            return Some(slot.gate.lock().get_confirmed_metadata());
        }
        (!source.is_dormant(&slot.key)).then(|| source.get_metadata(&slot.key).unwrap_or_default())
    }

    /// Adds a snapshot of the latest commit to `state.unconfirmed`, and returns whether that was possible.
    fn create_snapshot(&self, state: &mut State, now: Instant) -> bool {
        let Some((metadata, version)) = self.slot.commit_feed.lock().create_version() else { return false };
        let snapshot = Snapshot::new(metadata, SnapshotPages::Owned(version, self.slot.partition.clone()));
        let (sender, receiver) = oneshot::channel();
        if self.slot.gate.lock().get_confirmed_metadata().sequence >= metadata.sequence {
            _ = sender.send(());
        } else {
            self.slot.send_output(
                metadata.sequence,
                true,
                Output::Task(async { _ = sender.send(()) }.boxed()),
            );
        }
        state.unconfirmed.push_back((DatedSnapshot { snapshot, complete_time: now }, receiver.shared()));
        state.creation_time = Some(now);
        true
    }

    async fn activate_entity(&self) -> Result<(), CallError> {
        let activation = self.slot.submit_action(None, ReadPolicy::default(), |state, slot, responder| {
            let stored = state.get_stored();
            slot.commit_feed.lock().set_database(&stored.database, stored.metadata);
            responder.send(Ok(Response { body: Default::default(), sequence: Default::default() }));
        });
        activation.await.map(drop)
    }

    /// Commits what only the entity itself can, so that a snapshot with the returned sequence can serve the deployed class.
    pub async fn migrate_entity(&self, timeout_ms: Option<u64>) -> Result<Sequence, CallError> {
        let migration =
            self.slot.submit_action(timeout_ms, ReadPolicy::default(), |state, slot, responder| {
                let result = state.select_migrated_class(slot, migrations::migrate).and_then(|class| {
                    let stored = state.get_stored();
                    if !stored.exists() {
                        Store::open(slot, stored, &class, Duration::MAX, None)?.commit_generated_values()?;
                    }
                    Ok(Response { body: Default::default(), sequence: stored.metadata.sequence })
                });
                state.send_response(slot, responder, result);
            });
        Ok(migration.await?.sequence)
    }

    /// Runs once a second. Frees the snapshots if no read has used them since, and returns whether the entry is still needed.
    pub fn release_if_unused(&self, now: Instant) -> bool {
        let is_followed = self.slot.commit_feed.lock().expire_history(now);
        let mut state = self.state.lock();
        if !state.is_recently_used {
            *state = State::default();
        }
        let is_used = std::mem::take(&mut state.is_recently_used);
        drop(state);
        if is_used && let Some(mut entity) = self.slot.state.try_lock() {
            entity.is_recently_used = true;
        }
        (is_used || is_followed) && !self.slot.partition.is_closed()
    }
}
