//! Runs the purges that remove the remnants of deleted rows from entities' databases.
//! See "Purges" in docs/internals/storage.md.
//!
//! The only durable state is `CommitFlags::PURGE` in an entity's latest commit, which the archive's index has without a
//! restore. So an owner finds every entity that needs a purge, whether or not it is called.

mod queue;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pindb_protocol::{CommitFlags, EntityKey, EntityMetadata};
use pindb_storage::{PreparedCommit, Purge};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub(crate) use self::queue::PurgeQueue;
use crate::gate::ReadPolicy;
use crate::partition::Partition;
use crate::slot::Slot;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode, QuarantineLevel, Response};

pub(crate) const MAX_CONCURRENT_PURGES: usize = 4;
/// Bounds the rate of an entity's purges without a retention window.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps the sum with an `Instant` in range for any `archive.retention_seconds`.
const MAX_INTERVAL: Duration = Duration::from_secs(365 * 86_400);
/// A new owner cannot know when a flag was set, so it waits only for the purge interval divided by this.
const TAKEOVER_DELAY_DIVISOR: u32 = 128;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// After a step, the entity is left to its calls for this many times the step's duration.
const PAUSE_FACTOR: u32 = 3;
const MAX_LOG_BYTES_PER_SECOND: f64 = 4e6;

impl Partition {
    /// The longest time from a deletion to the start of the purge that removes its remnants.
    fn get_purge_interval(&self) -> Duration {
        (self.owned.source.get_retention() / pindb_protocol::PURGES_PER_RETENTION_WINDOW)
            .clamp(MIN_INTERVAL, MAX_INTERVAL)
    }

    /// Schedules the purge for a commit of `key` that has set `flags`.
    pub fn schedule_purge(&self, key: &EntityKey, flags: CommitFlags) {
        if flags.intersects(CommitFlags::PURGE) {
            self.purges.schedule(key, flags & CommitFlags::PURGE, self.get_purge_interval());
        }
    }
}

/// How long the most overdue unfinished purge has been due.
pub(crate) fn measure_lag(partitions: &[Arc<Partition>]) -> Duration {
    partitions.iter().map(|partition| partition.purges.measure_lag()).max().unwrap_or_default()
}

/// Runs until the partition closes.
pub(crate) async fn run_purges(partition: Arc<Partition>) {
    let takeover_delay = partition.get_purge_interval() / TAKEOVER_DELAY_DIVISOR;
    let scanned_partition = partition.clone();
    let schedule_archived_entities = move || {
        scanned_partition.owned.source.visit_active_entities(&mut |key, metadata| {
            if metadata.flags.intersects(CommitFlags::PURGE) && metadata.exists() && !key.is_key_store() {
                scanned_partition.purges.schedule(key, metadata.flags & CommitFlags::PURGE, takeover_delay);
            }
        });
    };
    partition.tasks.run_blocking(schedule_archived_entities).await;
    loop {
        partition.purges.wait_until_due().await;
        let permit = partition.host.activation.purges.clone().acquire_owned().await;
        let Some(key) = partition.purges.start_next() else { continue };
        let purged_partition = partition.clone();
        partition.tasks.spawn(async move {
            let (partition, _permit) = (purged_partition, permit);
            let result = purge_entity(&partition, &key).await;
            match &result {
                Ok(()) => partition.host.metrics.purges.increment(1),
                // The next owner runs the purge.
                Err(_) if partition.drain.is_started() || partition.is_closed() => {}
                Err(error) => {
                    tracing::warn!(entity = %key, %error, "cannot purge the remnants of deleted rows")
                }
            }
            if result.is_err() {
                partition.purges.schedule(&key, CommitFlags::empty(), takeover_delay.max(MIN_RETRY_DELAY));
            }
            partition.purges.end_attempt(&key, result.is_ok());
        });
    }
}

/// The outcome of a step whose commit, if it has one, was appended.
enum StepOutcome {
    Complete,
    Continues { pause: Duration },
}

async fn purge_entity(partition: &Arc<Partition>, key: &EntityKey) -> Result<(), CallError> {
    let slot = partition.get_slot(key)?;
    let purge = Arc::new(parking_lot::Mutex::new(None));
    loop {
        let ((sender, mut receiver), purge) = (oneshot::channel(), purge.clone());
        // The response waits for the confirmation of the step's commit, so a purge has one commit in flight.
        let confirmation = slot.submit_action(None, ReadPolicy::default(), move |state, slot, responder| {
            let stored = state.get_stored();
            let result = run_step(slot, stored, &mut purge.lock()).map(|outcome| {
                _ = sender.send(outcome);
                Response { body: Bytes::new(), sequence: stored.metadata.sequence }
            });
            state.send_response(slot, responder, result);
        });
        let pause = match (confirmation.await, receiver.try_recv()) {
            (Ok(_), Ok(StepOutcome::Complete)) => return Ok(()),
            (Ok(_), Ok(StepOutcome::Continues { pause })) => pause,
            // A busy entity or host delays the purge, which keeps its progress.
            (Err(error), _) if !is_caused_by_load(&error) => return Err(error),
            _ => MIN_RETRY_DELAY,
        };
        tokio::time::sleep(pause).await;
    }
}

fn is_caused_by_load(error: &CallError) -> bool {
    matches!(error.code, ErrorCode::ArchiveBacklog | ErrorCode::Overloaded | ErrorCode::DeadlineExceeded)
}

/// `purge` is `None` before the first step.
fn run_step(
    slot: &Arc<Slot>,
    stored: &mut StoredEntity,
    purge: &mut Option<Purge>,
) -> Result<StepOutcome, CallError> {
    let start_time = Instant::now();
    if !stored.metadata.flags.intersects(CommitFlags::PURGE) || !stored.read_existence(slot)? {
        return Ok(StepOutcome::Complete);
    }
    slot.check_quarantine(QuarantineLevel::Sql)?;
    let (host, previous) = (slot.get_host(), stored.metadata);
    let purge = purge.get_or_insert_with(|| Purge::new(previous.flags));
    let session = host.storage.open(&stored.database)?;
    let prepared = session.prepare_purge_step(purge)?;
    let (has_pages, byte_count) =
        (prepared.is_some(), prepared.as_ref().map_or(0, |commit| commit.deltas.len()));
    let mut cleared_flags = CommitFlags::empty();
    if purge.is_last_step() {
        cleared_flags =
            (previous.flags & CommitFlags::PURGE) - slot.partition.purges.get_waiting_flags(&slot.key);
    }
    if has_pages || !cleared_flags.is_empty() {
        let EntityMetadata { page_count, checksum, flags, .. } = previous;
        let unchanged = PreparedCommit {
            deltas: Bytes::new(),
            page_count,
            checksum,
            flags: flags & CommitFlags::STAGING,
        };
        // A commit inherits the purge flags of `stored.metadata`.
        stored.metadata.flags -= cleared_flags;
        let (due_time_ms, own_alarm) = (previous.get_due_time_ms(), previous.get_known_alarm());
        stored
            .append_commit(slot, prepared.unwrap_or(unchanged), due_time_ms, own_alarm, Duration::ZERO)
            .inspect_err(|_| stored.metadata.flags = flags)?;
        if has_pages {
            session.publish();
        }
    }
    purge.advance();
    if purge.is_last_step() {
        slot.partition.schedule_purge(&slot.key, stored.metadata.flags);
        return Ok(StepOutcome::Complete);
    }
    let transfer_duration = Duration::from_secs_f64(byte_count as f64 / MAX_LOG_BYTES_PER_SECOND);
    Ok(StepOutcome::Continues { pause: transfer_duration.max(start_time.elapsed() * PAUSE_FACTOR) })
}
