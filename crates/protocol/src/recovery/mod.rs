//! The recovery of one log, as a state machine without I/O: seal (R7), copy the tail, close (R8).
//!
//! Any number of recoveries of one log may run at once. They may choose different end indexes, each of which
//! includes every confirmed batch, and the conditional put decides between them.

mod seal;

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::seal::{RecoveryBlocked, SealOutcome, SealedMember, evaluate_seal};
use crate::{
    Batch, BatchIndex, LogChange, LogId, LogManifest, LogRejection, MemberStatus, Mutation, NodeId,
    RecoveryReply, RecoveryRequest, RelayMessage, SegmentReference,
};

/// How often a blocked recovery says so, and looks whether another one has closed the log.
const BLOCKED_INTERVAL: Duration = Duration::from_secs(1);
/// Each failed read lengthens the member's read timeout, up to this multiple.
const MAX_READ_TIMEOUT_FACTOR: u64 = 30;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveryConfig {
    /// The timeout of a request to a relay.
    pub request_timeout_ms: u64,
    /// The time between a failed request to a relay and the next.
    pub retry_interval_ms: u64,
    /// The size of one read from a relay, and so of one final segment.
    pub read_kib: u64,
    /// The bound on final segments that are being uploaded.
    pub max_concurrent_uploads: usize,
}

impl Default for RecoveryConfig {
    fn default() -> Self {
        Self { request_timeout_ms: 1000, retry_interval_ms: 100, read_kib: 8192, max_concurrent_uploads: 8 }
    }
}

/// An operator's decisions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecoveryOptions {
    /// Nodes that are gone for good. One that does not reply counts as a lost member.
    pub removed_nodes: Vec<NodeId>,
    /// Close the log although the lost and the restarted members may lack acknowledged batches.
    pub accepts_loss: bool,
}

/// Pairs an action with its completion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

impl RequestId {
    fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// What a [`Recovery`] asks its caller to do. Actions run concurrently.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RecoveryAction {
    /// Read the log's manifest, then call `handle_manifest`. The first read may be answered with an old version.
    ReadManifest,
    /// Send the request, then call `handle_reply`.
    Request {
        id: RequestId,
        recipient: NodeId,
        request: RecoveryRequest,
        timeout: Duration,
    },
    /// Upload the batches, then call `handle_segment_uploaded`.
    UploadSegment {
        id: RequestId,
        batches: Vec<Batch>,
    },
    /// Apply the change, retrying until its outcome is known, then call `handle_manifest_changed`.
    ChangeManifest(LogChange),
    Send {
        recipients: Vec<NodeId>,
        message: RelayMessage,
    },
    /// The recovery keeps trying, and repeats this action while it stays blocked.
    Blocked(RecoveryBlocked),
    /// The log is closed. This is the last action.
    Finished(LogManifest),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct MemberState {
    reply: Option<SealedMember>,
    seal_request: Option<RequestId>,
    read_request: Option<RequestId>,
    /// When the last request failed.
    failure_time: Option<Duration>,
    /// Whether the member counts as unreachable while it has no `reply`. After a failed read it is first sealed
    /// again, because the caller may end a blocked recovery, and the next one would repeat that read.
    is_unreachable: bool,
    failed_read_count: u64,
    /// Whether the member has answered that it lacks a batch which the manifest does not show as archived.
    lacks_batch: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    ReadingManifest,
    Working,
    Closing,
    Finished,
}

/// Closes one log. After each input, and at the time that `poll_timeout` gives, the caller drains `poll_action`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    config: RecoveryConfig,
    log_id: LogId,
    options: RecoveryOptions,
    phase: Phase,
    manifest: Option<LogManifest>,
    /// In the order of the manifest's ensemble.
    members: Vec<MemberState>,
    outcome: Option<SealOutcome>,
    /// The last batch that is archived or belongs to one of `uploads`.
    copied_index: BatchIndex,
    uploads: Vec<(RequestId, Option<SegmentReference>)>,
    last_request_id: RequestId,
    blocked_report_time: Duration,
    timeout: Option<Duration>,
    actions: VecDeque<RecoveryAction>,
}

impl Recovery {
    pub fn new(config: RecoveryConfig, log_id: LogId, options: RecoveryOptions) -> Self {
        Self {
            config,
            log_id,
            options,
            phase: Phase::ReadingManifest,
            manifest: None,
            members: Vec::new(),
            outcome: None,
            copied_index: BatchIndex(0),
            uploads: Vec::new(),
            last_request_id: RequestId(0),
            blocked_report_time: Duration::ZERO,
            timeout: None,
            actions: [RecoveryAction::ReadManifest].into(),
        }
    }

    pub fn set_options(&mut self, now: Duration, options: RecoveryOptions) {
        self.options = options;
        self.handle_timeout(now);
    }

    /// Completes a [`RecoveryAction::ReadManifest`].
    pub fn handle_manifest(&mut self, _now: Duration, manifest: LogManifest) {
        assert_eq!(manifest.log_id, self.log_id);
        if manifest.is_closed() {
            let recipients = manifest.ensemble.members.iter().map(|member| member.node_id.clone()).collect();
            let message = RelayMessage::Closed { log_id: self.log_id };
            self.actions
                .extend([RecoveryAction::Send { recipients, message }, RecoveryAction::Finished(manifest)]);
            self.phase = Phase::Finished;
            return;
        }
        let previous = self.manifest.as_ref();
        if previous.is_none_or(|previous| previous.ensemble != manifest.ensemble) {
            self.members = vec![MemberState::default(); manifest.ensemble.members.len()];
            self.outcome = None;
        }
        if previous.is_none_or(|previous| previous.archived_index != manifest.archived_index) {
            self.copied_index = manifest.archived_index;
            self.uploads.clear();
            self.members.iter_mut().for_each(|member| member.lacks_batch = false);
            self.outcome = None;
        }
        self.manifest = Some(manifest);
        self.phase = Phase::Working;
    }

    /// Completes a [`RecoveryAction::Request`]. `reply` is `None` after an error or a timeout.
    pub fn handle_reply(&mut self, now: Duration, id: RequestId, reply: Option<RecoveryReply>) {
        let Some(manifest) = &self.manifest else { return };
        if let Some(member) = self.members.iter_mut().find(|member| member.seal_request == Some(id)) {
            member.seal_request = None;
            if let Some(RecoveryReply::Sealed(reply)) = reply {
                let lease_end = now
                    + Duration::from_millis(manifest.failure_timeout_ms)
                        .saturating_sub(reply.time_since_lease);
                member.reply =
                    Some(SealedMember { status: reply.status, last_index: reply.last_index, lease_end });
            } else {
                member.failure_time = Some(now);
                member.is_unreachable = true;
            }
        } else if let Some(member) = self.members.iter_mut().find(|member| member.read_request == Some(id)) {
            member.read_request = None;
            match reply {
                Some(RecoveryReply::Batches(batches)) if continues_log(self.copied_index, &batches) => {
                    let id = self.last_request_id.advance();
                    self.copied_index = BatchIndex(self.copied_index.0 + batches.len() as u64);
                    self.uploads.push((id, None));
                    self.actions.push_back(RecoveryAction::UploadSegment { id, batches });
                }
                reply => {
                    // The member has died, or it has trimmed what a later version of the manifest shows as archived.
                    member.reply = None;
                    member.failure_time = Some(now);
                    member.failed_read_count += 1;
                    member.is_unreachable = member.failed_read_count >= MAX_READ_TIMEOUT_FACTOR;
                    member.lacks_batch = reply.is_some();
                    self.outcome = None;
                    self.read_manifest();
                }
            }
        }
    }

    /// Completes a read, in place of `handle_reply`, with a stored segment that holds a prefix of its batches.
    pub fn handle_prepared_segment(&mut self, id: RequestId, segment: SegmentReference) {
        let Some(member) = self.members.iter_mut().find(|member| member.read_request == Some(id)) else {
            return;
        };
        member.read_request = None;
        // A manifest that was read meanwhile can have moved the start of the tail.
        if segment.first_batch == self.copied_index.next() {
            self.copied_index = segment.last_batch;
            self.uploads.push((id, Some(segment)));
        }
    }

    /// Completes a [`RecoveryAction::UploadSegment`].
    pub fn handle_segment_uploaded(&mut self, _now: Duration, id: RequestId, segment: SegmentReference) {
        if let Some(upload) = self.uploads.iter_mut().find(|(upload_id, _)| *upload_id == id) {
            upload.1 = Some(segment);
        }
    }

    /// Completes a [`RecoveryAction::ChangeManifest`].
    pub fn handle_manifest_changed(&mut self, now: Duration, result: Result<LogManifest, LogRejection>) {
        match result {
            Ok(manifest) => self.handle_manifest(now, manifest),
            Err(_) => self.read_manifest(),
        }
    }

    fn read_manifest(&mut self) {
        self.phase = Phase::ReadingManifest;
        self.actions.push_back(RecoveryAction::ReadManifest);
    }

    pub fn poll_action(&mut self, now: Duration) -> Option<RecoveryAction> {
        if self.actions.is_empty() {
            self.handle_timeout(now);
        }
        self.actions.pop_front()
    }

    /// When `poll_action` must next be called if no input arrives. Call this after draining the actions.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.timeout
    }

    /// Does all work that is due. `poll_action` calls this too.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.timeout = None;
        let Some(manifest) = self.manifest.take_if(|_| self.phase == Phase::Working) else { return };
        self.send_seals(now, &manifest);
        match (self.evaluate_replies(now, &manifest), self.outcome) {
            (Err(blocked), None) => self.report_blocked(now, blocked),
            (Ok(outcome), None) | (Err(_), Some(outcome)) => self.complete_log(now, &manifest, outcome),
            // A late reply can shorten the wait. Its longer tail was never confirmed, and is not worth copying.
            (Ok(later), Some(first)) => {
                let lease_end = first.lease_end.min(later.lease_end);
                self.complete_log(now, &manifest, SealOutcome { lease_end, ..first });
            }
        }
        self.manifest = Some(manifest);
    }

    /// Returns whether `time` has come, and otherwise schedules a timeout for it.
    fn poll_deadline(&mut self, now: Duration, time: Duration) -> bool {
        if now < time {
            self.timeout = Some(self.timeout.map_or(time, |timeout| timeout.min(time)));
        }
        time <= now
    }

    fn send_seals(&mut self, now: Duration, manifest: &LogManifest) {
        for (index, instance) in manifest.ensemble.members.iter().enumerate() {
            let member = &self.members[index];
            let retry_time =
                member.failure_time.map(|time| time + Duration::from_millis(self.config.retry_interval_ms));
            if member.reply.is_none()
                && member.seal_request.is_none()
                && self.poll_deadline(now, retry_time.unwrap_or(now))
            {
                let id = self.last_request_id.advance();
                self.members[index].seal_request = Some(id);
                self.actions.push_back(RecoveryAction::Request {
                    id,
                    recipient: instance.node_id.clone(),
                    request: RecoveryRequest::Seal { log_id: self.log_id, member: instance.clone() },
                    timeout: Duration::from_millis(self.config.request_timeout_ms),
                });
            }
        }
    }

    /// Leaves out the members whose reads have failed, if the others suffice.
    fn evaluate_replies(
        &self,
        now: Duration,
        manifest: &LogManifest,
    ) -> Result<SealOutcome, RecoveryBlocked> {
        let lease_end = now + Duration::from_millis(manifest.failure_timeout_ms);
        let removed_reply = SealedMember { status: MemberStatus::Lost, last_index: BatchIndex(0), lease_end };
        let evaluate = |max_failed_read_count: u64| {
            let replies = self.members.iter().zip(&manifest.ensemble.members).map(|(member, instance)| {
                let is_removed =
                    member.failure_time.is_some() && self.options.removed_nodes.contains(&instance.node_id);
                let mut reply = member.reply.filter(|_| member.failed_read_count <= max_failed_read_count);
                // A lost member's tail is copied if that is possible, but the recovery does not depend on it.
                if let Some(lost) = reply.as_mut().filter(|reply| {
                    matches!(reply.status, MemberStatus::Lost | MemberStatus::Copied) && member.lacks_batch
                }) {
                    lost.last_index = BatchIndex(0);
                }
                reply.or(is_removed.then_some(removed_reply))
            });
            evaluate_seal(
                self.log_id,
                &manifest.ensemble,
                manifest.archived_index,
                &replies.collect::<Vec<_>>(),
                self.options.accepts_loss,
            )
        };
        let mut failed_read_counts: Vec<_> =
            self.members.iter().map(|member| member.failed_read_count).collect();
        failed_read_counts.sort_unstable();
        failed_read_counts.dedup();
        failed_read_counts
            .into_iter()
            .find_map(|count| evaluate(count).ok())
            .map_or_else(|| evaluate(u64::MAX), Ok)
    }

    fn report_blocked(&mut self, now: Duration, blocked: RecoveryBlocked) {
        let has_tried_all = self.members.iter().all(|member| member.reply.is_some() || member.is_unreachable);
        if has_tried_all && self.poll_deadline(now, self.blocked_report_time) {
            self.blocked_report_time = now + BLOCKED_INTERVAL;
            self.actions.push_back(RecoveryAction::Blocked(blocked));
            self.read_manifest();
        }
    }

    fn complete_log(&mut self, now: Duration, manifest: &LogManifest, outcome: SealOutcome) {
        self.outcome = Some(outcome);
        let pending_upload_count = self.uploads.iter().filter(|(_, segment)| segment.is_none()).count();
        if self.copied_index < outcome.end_index {
            let is_reading = self.members.iter().any(|member| member.read_request.is_some());
            if !is_reading && pending_upload_count < self.config.max_concurrent_uploads.max(1) {
                self.read_tail(manifest, outcome.end_index);
            }
        } else if pending_upload_count == 0
            && (self.poll_deadline(now, outcome.lease_end) || Mutation::R9SkipLeaseWait.is_active())
        {
            self.phase = Phase::Closing;
            self.actions.push_back(RecoveryAction::ChangeManifest(LogChange::Close {
                generation: manifest.ensemble.generation,
                segments: self.uploads.iter().filter_map(|(_, segment)| segment.as_ref()).cloned().collect(),
                end_index: self.copied_index,
            }));
        }
    }

    /// Any member that holds a batch can supply it, since one index never has two payloads.
    fn read_tail(&mut self, manifest: &LogManifest, end_index: BatchIndex) {
        let members = self.members.iter_mut().zip(&manifest.ensemble.members);
        let (last_index, member, instance) = members
            .filter_map(|(member, instance)| {
                Some((member.reply?.last_index.min(end_index), member, instance))
            })
            .filter(|(last_index, ..)| *last_index > self.copied_index)
            .min_by_key(|(last_index, member, _)| (member.failed_read_count, std::cmp::Reverse(*last_index)))
            .expect("the end index is the last index of a reply");
        let id = self.last_request_id.advance();
        member.read_request = Some(id);
        let timeout_factor = MAX_READ_TIMEOUT_FACTOR.min(member.failed_read_count + 1);
        self.actions.push_back(RecoveryAction::Request {
            id,
            recipient: instance.node_id.clone(),
            request: RecoveryRequest::Read {
                log_id: self.log_id,
                first_index: self.copied_index.next(),
                last_index,
                max_bytes: self.config.read_kib << 10,
            },
            timeout: Duration::from_millis(self.config.request_timeout_ms * timeout_factor),
        });
    }
}

fn continues_log(previous_index: BatchIndex, batches: &[Batch]) -> bool {
    !batches.is_empty()
        && batches.iter().zip(previous_index.0 + 1..).all(|(batch, index)| batch.index.0 == index)
}
