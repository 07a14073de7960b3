//! Backpressure (R12).
//!
//! An entity may hold at most twice as many unarchived bytes as remain free. As the free space shrinks, the
//! entities that hold most are refused first, and the space that they cannot take is the light writers' reserve.
//! In the second half of its share an entity is throttled: the responses to its writes are delayed.
//! A large commit is also refused if the relays are too slow for the commits that are queued ahead of it.

use std::time::Duration;

use super::fair_queue::ByteCounts;
use super::member::Member;
use super::{LogWriter, State};
use crate::{AppendRefusal, EntityKey, LogEnded, LogRecord, Mutation};

const MAX_SHARE_OF_FREE_SPACE: u64 = 2;
/// A full relay outside the quorum reduces the credit to this fraction of the quorum's credit, and not to zero.
const FULL_RELAY_CREDIT_DIVISOR: u64 = 8;
const BACKLOG_RETRY_AFTER: Duration = Duration::from_secs(1);
/// The delay of an entity that holds its whole share.
const MAX_THROTTLE_DELAY_MS: u64 = 500;
/// Relays that have no room for a commit of this size are about to be replaced, so its retry can succeed.
const MIN_RELAY_COMMIT_LIMIT_BYTES: u64 = 64 << 10;
/// A third of the default request timeout. The rest is for the commit's own fragments, and for errors of the estimate.
const MAX_QUEUE_SECONDS: u64 = 10;
/// The size that `check_admission` assumes. With a smaller one, it would admit the commit that reaches the limit.
const ORDINARY_COMMIT_BYTES: u64 = 16 << 10;

impl<T> LogWriter<T> {
    /// Reserves `record`'s bytes and queues it. `token` is completed once the record and every earlier batch are on
    /// a quorum (R1), or when the log ends. Returns the throttle delay.
    pub fn try_append(
        &mut self,
        now: Duration,
        record: LogRecord,
        queue_time: Duration,
        token: T,
    ) -> Result<Duration, AppendRefusal> {
        if self.state != State::Open {
            return Err(LogEnded.into());
        }
        let commit_bytes = self.queue.compute_record_bytes(&record);
        let limit_bytes = self.config.get_max_commit_bytes();
        if commit_bytes > limit_bytes {
            return Err(AppendRefusal::TooLarge { commit_bytes, limit_bytes });
        }
        if !self.membership.get_quorum_value(Member::is_responsive) {
            return Err(AppendRefusal::NoQuorum);
        }
        let share_bytes = self.compute_share_bytes(now, commit_bytes);
        let held_bytes = self.count_held_bytes(&record.key, commit_bytes, share_bytes);
        if held_bytes.total + commit_bytes > share_bytes && !Mutation::R12AdmitEverything.is_active() {
            let capacity_bytes = self.combine_relay_bytes(|member| member.capacity_bytes);
            let limit_bytes = (capacity_bytes / 2).max(MIN_RELAY_COMMIT_LIMIT_BYTES);
            if commit_bytes > limit_bytes {
                return Err(AppendRefusal::TooLargeForRelays { commit_bytes, limit_bytes });
            }
            self.archiver.has_refused_commit = true;
            return Err(AppendRefusal::Backlog { retry_after: BACKLOG_RETRY_AFTER });
        }
        if !self.fits_one_entry(&record)
            && let Some(bytes_per_second) = self.fragment_window.throughput.get_bytes_per_second(now)
            && self.queue.estimate_preceding_bytes(&record) > bytes_per_second * MAX_QUEUE_SECONDS
        {
            return Err(AppendRefusal::Backlog { retry_after: BACKLOG_RETRY_AFTER });
        }
        Ok(self.queue_record(now, record, queue_time, token, held_bytes, share_bytes))
    }

    /// See [`crate::CommitLog::must_wait_for_throughput`]. A queue of `max_in_flight_kib` fills any window, so the wait
    /// does not slow the relays or their measurement.
    pub fn must_wait_for_throughput(&self, now: Duration, record: &LogRecord) -> bool {
        self.state == State::Open
            && !self.fits_one_entry(record)
            && self.fragment_window.throughput.get_bytes_per_second(now).is_none()
            && self.queue.estimate_preceding_bytes(record) > self.config.max_in_flight_kib << 10
    }

    /// See [`crate::CommitLog::try_reserve`].
    pub fn try_reserve(&mut self, now: Duration, key: &EntityKey, byte_count: u64) -> bool {
        let commit_bytes = self.queue.add_header_bytes(key, byte_count);
        let share_bytes = self.compute_share_bytes(now, commit_bytes);
        let entity_bytes = self.count_held_bytes(key, commit_bytes, share_bytes).total + commit_bytes;
        let is_admitted = self.state == State::Open
            && commit_bytes <= self.config.get_max_commit_bytes()
            && self.membership.get_quorum_value(Member::is_responsive)
            && entity_bytes <= share_bytes;
        self.queue.reserved_bytes += if is_admitted { commit_bytes } else { 0 };
        is_admitted
    }

    /// See [`crate::CommitLog::append_reserved`].
    pub fn append_reserved(
        &mut self,
        now: Duration,
        record: LogRecord,
        reserved_bytes: u64,
        queue_time: Duration,
        token: T,
    ) -> Result<Duration, LogEnded> {
        let delta_bytes = record.deltas.len() as u64;
        assert!(
            delta_bytes <= reserved_bytes,
            "a record of {delta_bytes} bytes has reserved {reserved_bytes}"
        );
        self.queue.reserved_bytes -= self.queue.add_header_bytes(&record.key, reserved_bytes);
        if self.state != State::Open {
            return Err(LogEnded);
        }
        let commit_bytes = self.queue.compute_record_bytes(&record);
        let share_bytes = self.compute_share_bytes(now, commit_bytes);
        let held_bytes = self.count_held_bytes(&record.key, commit_bytes, share_bytes);
        Ok(self.queue_record(now, record, queue_time, token, held_bytes, share_bytes))
    }

    /// The entity's unarchived bytes. The result can be too high, but only if a commit of `commit_bytes` is then still
    /// neither throttled nor refused.
    fn count_held_bytes(&mut self, key: &EntityKey, commit_bytes: u64, share_bytes: u64) -> ByteCounts {
        let charged_bytes = self.queue.get_charged_bytes(key);
        if charged_bytes.total + commit_bytes <= share_bytes / 2 {
            return charged_bytes;
        }
        self.queue.release_charges(usize::MAX);
        self.queue.get_charged_bytes(key)
    }

    fn fits_one_entry(&self, record: &LogRecord) -> bool {
        record.deltas.len() as u64 <= self.config.fragment_kib << 10
    }

    /// Returns the throttle delay.
    fn queue_record(
        &mut self,
        now: Duration,
        record: LogRecord,
        queue_time: Duration,
        token: T,
        held_bytes: ByteCounts,
        share_bytes: u64,
    ) -> Duration {
        self.pacer.count_commit(queue_time);
        let entity_bytes = held_bytes.total + self.queue.compute_record_bytes(&record);
        // Delaying a small commit would not shrink a backlog of large ones.
        let throttled_bytes =
            entity_bytes - if self.fits_one_entry(&record) { held_bytes.fragments } else { 0 };
        self.queue.push_record(
            now,
            record,
            token,
            self.tail.get_last_index().next(),
            self.get_batch_budget().total,
        );
        compute_throttle_delay(throttled_bytes, share_bytes)
    }

    /// See [`crate::CommitLog::check_admission`].
    pub fn check_admission(&mut self, now: Duration, key: &EntityKey) -> Result<(), AppendRefusal> {
        if !self.membership.get_quorum_value(Member::is_responsive) {
            return Err(AppendRefusal::NoQuorum);
        }
        let share_bytes = self.compute_share_bytes(now, ORDINARY_COMMIT_BYTES);
        let held_bytes = self.count_held_bytes(key, ORDINARY_COMMIT_BYTES, share_bytes);
        if held_bytes.total + ORDINARY_COMMIT_BYTES > share_bytes {
            self.archiver.has_refused_commit = true;
            return Err(AppendRefusal::Backlog { retry_after: BACKLOG_RETRY_AFTER });
        }
        Ok(())
    }

    /// The most unarchived bytes that one entity may hold with a new commit of `commit_bytes`.
    fn compute_share_bytes(&self, now: Duration, commit_bytes: u64) -> u64 {
        MAX_SHARE_OF_FREE_SPACE
            * self.get_free_bytes(now).saturating_sub(self.queue.reserved_bytes + commit_bytes)
    }

    pub(super) fn get_unarchived_bytes(&self) -> u64 {
        let tail_bytes =
            self.tail.count_bytes(self.tail.get_archived_index(), self.tail.get_last_index()).total;
        tail_bytes + self.queue.get_queued_bytes()
    }

    /// The age of the oldest commit that is not archived yet. It includes the commit's time in the queue.
    pub fn get_oldest_commit_age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.queue.find_oldest_append_time().unwrap_or(now))
    }

    /// The age of the oldest unarchived batch.
    pub(super) fn get_archive_lag(&self, now: Duration) -> Duration {
        now.saturating_sub(self.tail.get_creation_time(self.tail.get_archived_index().next()).unwrap_or(now))
    }

    /// The least of what the byte bound, the time bound and the relays' credit leave.
    pub(super) fn get_free_bytes(&self, now: Duration) -> u64 {
        let max_bytes = self.config.max_unarchived_mib << 20;
        let free_by_size = max_bytes.saturating_sub(self.get_unarchived_bytes());

        // The space shrinks with age, so that the time bound also refuses the heaviest writers first.
        let age_fraction =
            self.get_archive_lag(now).as_secs_f64() / self.config.max_unarchived_seconds as f64;
        let free_by_age = (max_bytes as f64 * (1.0 - age_fraction).max(0.0)) as u64;

        let reserved_offset =
            self.tail.get_end_offsets(self.tail.get_last_index()).total + self.queue.get_queued_bytes();
        let credit_bytes =
            self.combine_relay_bytes(|member| member.credit_end_offset.saturating_sub(reserved_offset));
        free_by_size.min(free_by_age).min(credit_bytes)
    }

    /// The least of the healthy relays' values, but at least a fraction of what a quorum has.
    fn combine_relay_bytes(&self, get_bytes: impl Fn(&Member) -> u64) -> u64 {
        let quorum_bytes = self
            .membership
            .get_quorum_value(|member| if member.is_responsive() { get_bytes(member) } else { 0 });
        let healthy =
            self.membership.members.iter().filter(|member| member.is_recorded && member.is_healthy());
        healthy.map(get_bytes).fold(quorum_bytes, u64::min).max(quorum_bytes / FULL_RELAY_CREDIT_DIVISOR)
    }
}

/// Rises linearly from zero, at half of the entity's share, to its maximum at the whole share.
fn compute_throttle_delay(entity_bytes: u64, share_bytes: u64) -> Duration {
    match (2 * entity_bytes).saturating_sub(share_bytes).min(share_bytes) {
        0 => Duration::ZERO,
        excess_bytes => Duration::from_millis(MAX_THROTTLE_DELAY_MS * excess_bytes / share_bytes),
    }
}
