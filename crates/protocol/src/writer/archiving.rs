//! Segment uploads, changes of the log manifest, and trimming (R10).

use std::collections::VecDeque;
use std::time::Duration;

use super::fair_queue::ByteCounts;
use super::member::Member;
use super::{LogWriter, State, WriterAction};
use crate::{BatchIndex, LogChange, LogRejection, RelayMessage, SegmentReference};

/// A segment is uploaded early once it has this fraction of the free space.
const PRESSURE_DIVISOR: u64 = 4;
/// The least age of a segment that is uploaded early.
const PRESSURE_INTERVAL: Duration = Duration::from_millis(50);
/// The segment interval after a commit was refused for the backlog.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two uploads for records that wait for the archive. It bounds the rate of segments.
const COMPLETION_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub(super) struct Archiver<T> {
    /// The last batch that is archived or belongs to an upload.
    assigned_index: BatchIndex,
    /// The last batch of each upload that is not yet recorded and, once it has finished, its segment.
    uploads: VecDeque<(BatchIndex, Option<SegmentReference>)>,
    /// How many of `uploads` the pending change of the manifest records.
    recording_count: usize,
    /// Whether a commit was refused for the backlog since the last upload began.
    pub has_refused_commit: bool,
    /// When the last upload began.
    start_time: Duration,
    /// When the next upload is due, if no input arrives before.
    pub upload_time: Option<Duration>,
    pub waiters: VecDeque<(BatchIndex, T)>,
}

impl<T> Default for Archiver<T> {
    fn default() -> Self {
        Self {
            assigned_index: BatchIndex(0),
            uploads: VecDeque::new(),
            recording_count: 0,
            has_refused_commit: false,
            start_time: Duration::ZERO,
            upload_time: None,
            waiters: VecDeque::new(),
        }
    }
}

impl<T> LogWriter<T> {
    /// Completes `token` once every batch that exists now, and so every confirmed record, is in a recorded segment.
    pub fn request_archive(&mut self, token: T) {
        if self.state >= State::Closing {
            return self.fail_tokens([token]);
        }
        self.archiver.waiters.push_back((self.tail.get_last_index(), token));
        self.complete_archive_waiters();
    }

    /// Completes a [`WriterAction::UploadSegment`].
    pub fn handle_segment_uploaded(&mut self, segment: SegmentReference) {
        if let Some(upload) = self.archiver.uploads.iter_mut().find(|(index, _)| *index == segment.last_batch)
        {
            upload.1 = Some(segment);
        }
    }

    /// Completes a [`WriterAction::ChangeManifest`], whose outcome must be known (R11).
    pub fn handle_manifest_changed(&mut self, result: Result<(), LogRejection>) {
        if self.state == State::Ended || result.is_err() {
            // Only a recovery makes changes that conflict with the writer's.
            self.end();
        } else if self.state == State::Closing {
            self.broadcast(RelayMessage::Closed { log_id: self.log_id });
            self.finish(true);
        } else if self.membership.is_recording() {
            let dismissed = self.membership.handle_recorded(self.round.send_time);
            self.dismiss_relays(dismissed);
        } else {
            let recorded = self.archiver.uploads.drain(..std::mem::take(&mut self.archiver.recording_count));
            let archived_index =
                recorded.map(|(index, _)| index).max().expect("no manifest change is pending");
            self.trim(archived_index);
        }
    }

    fn trim(&mut self, archived_index: BatchIndex) {
        assert!(archived_index <= self.commit_index);
        self.tail.trim(archived_index);
        self.queue.set_archived_index(archived_index);
        self.complete_records();
        for member in &mut self.membership.members {
            member.advance_durable_index(archived_index);
        }
        self.complete_archive_waiters();
    }

    fn complete_archive_waiters(&mut self) {
        let archived_index = self.tail.get_archived_index();
        while let Some((_, token)) = self.archiver.waiters.pop_front_if(|(index, _)| *index <= archived_index)
        {
            self.actions.push_back(WriterAction::Complete { token, result: Ok(()) });
        }
    }

    pub(super) fn start_uploads(&mut self, now: Duration) {
        loop {
            let plan = self.plan_upload(now);
            self.archiver.upload_time = plan.map(|(time, _)| time);
            let Some((_, is_urgent)) = plan.filter(|(time, _)| *time <= now) else { return };
            let assigned_index = self.archiver.assigned_index;
            let batches =
                self.tail.clone_batches(assigned_index, self.commit_index, self.config.segment_kib << 10);
            self.archiver.assigned_index = BatchIndex(assigned_index.0 + batches.len() as u64);
            self.archiver.uploads.push_back((self.archiver.assigned_index, None));
            self.archiver.has_refused_commit = false;
            self.archiver.start_time = now;
            self.actions.push_back(WriterAction::UploadSegment { batches, is_urgent });
        }
    }

    /// Returns when the next upload is due, and whether it is urgent.
    fn plan_upload(&self, now: Duration) -> Option<(Duration, bool)> {
        let Archiver { assigned_index, ref uploads, ref waiters, has_refused_commit, .. } = self.archiver;
        if assigned_index == self.commit_index || uploads.len() >= self.config.max_concurrent_uploads {
            return None;
        }
        let ByteCounts { total: bytes, fragments } = self.tail.count_bytes(assigned_index, self.commit_index);
        let is_awaited =
            waiters.iter().any(|(index, _)| assigned_index < *index && *index <= self.commit_index);
        let delays_change = assigned_index < self.membership.get_required_archive_index(self.commit_index);
        let is_final = self.state == State::Draining && self.is_drained_to(self.commit_index);
        let interval = Duration::from_millis(self.config.segment_interval_ms)
            .min(Duration::from_secs(self.config.max_unarchived_seconds) / 4);
        let is_space_short = bytes >= self.get_free_bytes(now) / PRESSURE_DIVISOR;
        let delay = if is_awaited || delays_change || is_final || bytes >= self.config.segment_kib << 10 {
            Duration::ZERO
        } else if is_space_short {
            interval.min(PRESSURE_INTERVAL)
        } else if has_refused_commit {
            interval.min(REFUSAL_INTERVAL)
        } else {
            interval
        };
        let is_bulk_load = fragments > (self.config.segment_kib << 10) / 2;
        let has_backlog = is_bulk_load || is_space_short || has_refused_commit || !uploads.is_empty();
        let is_urgent = has_backlog || delays_change || !waiters.is_empty() || self.state == State::Draining;
        let time = self.tail.get_creation_time(assigned_index.next())? + delay;
        let delays_records = self.completed_index < self.commit_index
            && self.membership.get_remote_value(Member::is_healthy) == Some(false);
        if delays_records {
            return Some((time.min(self.archiver.start_time + COMPLETION_INTERVAL), true));
        }
        Some((time, is_urgent))
    }

    fn is_drained_to(&self, index: BatchIndex) -> bool {
        index == self.tail.get_last_index() && self.queue.get_queued_bytes() == 0
    }

    /// Starts the most urgent change. Changes run one at a time, since they would conflict with each other.
    pub(super) fn start_manifest_change(&mut self) {
        if self.archiver.recording_count > 0 || self.membership.is_recording() {
            return;
        }
        let change = if self.state == State::Draining && self.is_drained_to(self.tail.get_archived_index()) {
            // The lease ends here, because a successor may claim the partitions as soon as the put lands.
            self.state = State::Closing;
            let generation = self.membership.recorded.generation;
            LogChange::Close { generation, segments: Vec::new(), end_index: self.commit_index }
        } else if let Some(ensemble) = self.membership.poll_recordable(self.commit_index, &self.tail) {
            LogChange::SetEnsemble(ensemble)
        } else if !self.membership.is_joint() && matches!(self.archiver.uploads.front(), Some((_, Some(_)))) {
            let segments: Vec<_> =
                self.archiver.uploads.iter().map_while(|(_, segment)| segment.as_ref()).cloned().collect();
            self.archiver.recording_count = segments.len();
            LogChange::AddSegments(segments)
        } else {
            return;
        };
        self.actions.push_back(WriterAction::ChangeManifest(change));
    }
}
