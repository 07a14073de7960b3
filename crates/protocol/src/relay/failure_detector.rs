//! One relay's part in detecting that a log's writer has failed.
//!
//! Nothing here affects safety: a recovery is correct whenever it runs. The rules only keep a healthy writer from
//! being sealed, and several relays from doing the same work.

use std::collections::VecDeque;
use std::time::Duration;

use super::{RelayAction, RelayCoreConfig};
use crate::{BatchIndex, Generation, LogDescription, LogId, LogManifest, NodeId, NodeInstance, RelayMessage};

/// How often a relay checks its logs and repeats its votes.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A member whose last vote is older than this is dead or has heard from the writer again.
const VOTE_LIFETIME: Duration = Duration::from_millis(350);
/// Suspicion begins after this percentage of the failure timeout, so that successors can prepare.
const SUSPICION_PERCENT: u32 = 34;
/// After this percentage the first live member prepares the recovery, and the writer's next message counts as late.
const PREPARATION_PERCENT: u32 = 45;
/// After this percentage a log counts as silent.
const SILENCE_PERCENT: u32 = 60;
/// How many manifest reads in a row must succeed while the writer reports that its own requests fail.
const REQUIRED_READ_COUNT: u32 = 5;
const MAX_BACKOFF_FACTOR: u32 = 8;
const ABANDONMENT_TIMEOUT_COUNT: u32 = 6;
/// A late message shows that the writer, this relay or the network is overloaded, and that a longer silence need
/// not be a failure. It adds this multiple of its lateness to the allowance, or twice that if it is not the first.
const ALLOWANCE_FACTOR: u32 = 4;
const MAX_ALLOWANCE_TIMEOUT_COUNT: u32 = 5;
/// The allowance shrinks by the time between two messages, divided by this.
const ALLOWANCE_DECAY_DIVISOR: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Vote {
    node_id: NodeId,
    /// Since when this member's votes have arrived without a break.
    first_receive_time: Duration,
    receive_time: Duration,
    silence: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct ManifestRead {
    time: Duration,
    generation: Generation,
    archived_index: BatchIndex,
    /// Multiplies the poll interval. It doubles with each read that shows no change.
    backoff_factor: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Suspicion {
    next_vote_time: Duration,
    /// Whether this relay's last vote reported a silence of the whole failure timeout.
    has_voted_for_recovery: bool,
    /// Whether a manifest read has confirmed the membership. Without the object store, a seal would only turn an
    /// outage that may end by itself into one that cannot.
    has_read_manifest: bool,
    is_recovery_prepared: bool,
    /// Since when a recovery has been justified.
    justified_time: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct FailureDetector {
    pub description: Option<LogDescription>,
    pub is_sealed: bool,
    /// Whether the writer's port was found closed after its last heartbeat.
    is_port_closed: bool,
    heard_time: Duration,
    /// Silence that does not count, because recent messages were late. It is zero in a healthy cluster.
    allowance: Duration,
    /// While the writer cannot reach the object store: how many reads in a row this relay has completed.
    successful_read_count: Option<u32>,
    votes: Vec<Vote>,
    suspicion: Option<Suspicion>,
    is_recovering: bool,
    /// `None` while a read is pending.
    manifest_read_time: Option<Duration>,
    /// The last read, if it succeeded.
    last_read: Option<ManifestRead>,
}

impl FailureDetector {
    pub fn new(now: Duration) -> Self {
        Self {
            description: None,
            is_sealed: false,
            is_port_closed: false,
            heard_time: now,
            allowance: Duration::ZERO,
            successful_read_count: None,
            votes: Vec::new(),
            suspicion: None,
            is_recovering: false,
            manifest_read_time: Some(now),
            last_read: None,
        }
    }

    pub fn handle_writer_message(&mut self, now: Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.heard_time, now));
        self.allowance = self.allowance.saturating_sub(gap / ALLOWANCE_DECAY_DIVISOR);
        self.extend_allowance(gap);
    }

    fn extend_allowance(&mut self, gap: Duration) {
        let failure_timeout = self.get_failure_timeout();
        let lateness = gap.saturating_sub(self.get_preparation_delay());
        let factor = if self.allowance.is_zero() { ALLOWANCE_FACTOR } else { 2 * ALLOWANCE_FACTOR };
        self.allowance =
            (self.allowance + factor * lateness).min(MAX_ALLOWANCE_TIMEOUT_COUNT * failure_timeout);
    }

    /// Appends do not reset `is_port_closed`, because their connection may deliver them after the writer's end.
    pub fn handle_heartbeat(&mut self, is_object_store_unreachable: bool) {
        self.is_port_closed = false;
        self.successful_read_count =
            is_object_store_unreachable.then(|| self.successful_read_count.unwrap_or(0));
    }

    pub fn is_writer_without_store(&self) -> bool {
        self.successful_read_count.is_some()
    }

    pub fn handle_closed_port(&mut self, process: &NodeInstance) {
        self.is_port_closed |=
            self.description.as_ref().is_some_and(|description| description.writer == *process);
    }

    /// Discounts time in which this process did not run: the writer's messages may be waiting in a socket.
    pub fn handle_own_pause(&mut self, now: Duration, pause: Duration) {
        self.heard_time = now.min(self.heard_time + pause);
        self.extend_allowance(pause);
    }

    fn get_failure_timeout(&self) -> Duration {
        self.description
            .as_ref()
            .map_or(VOTE_LIFETIME, |description| Duration::from_millis(description.failure_timeout_ms))
    }

    fn get_suspicion_delay(&self) -> Duration {
        self.get_failure_timeout() * SUSPICION_PERCENT / 100
    }

    fn get_preparation_delay(&self) -> Duration {
        self.get_failure_timeout() * PREPARATION_PERCENT / 100
    }

    /// A closed port counts as the whole failure timeout once this relay has read the manifest.
    pub fn get_silence(&self, now: Duration) -> Duration {
        if self.successful_read_count >= Some(REQUIRED_READ_COUNT) {
            return self.get_failure_timeout();
        }
        let silence = now.saturating_sub(self.heard_time + self.allowance);
        let has_read_manifest = self.suspicion.as_ref().is_some_and(|state| state.has_read_manifest);
        if self.is_port_closed && has_read_manifest {
            silence.max(self.get_failure_timeout())
        } else {
            silence
        }
    }

    pub fn is_silent(&self, now: Duration) -> bool {
        self.get_silence(now) >= self.get_failure_timeout() * SILENCE_PERCENT / 100
    }

    /// Whether a former member may forget the log. Each late message would create a forgotten log anew, and
    /// cause another read of its manifest.
    pub fn is_abandoned(&self, now: Duration) -> bool {
        self.get_silence(now) >= ABANDONMENT_TIMEOUT_COUNT * self.get_failure_timeout()
    }

    pub fn handle_vote(
        &mut self,
        now: Duration,
        node_id: &NodeId,
        description: LogDescription,
        silence: Duration,
    ) {
        self.description.get_or_insert(description);
        let previous = self.votes.extract_if(.., |vote| vote.node_id == *node_id).last();
        let first_receive_time = previous.map_or(now, |vote| vote.first_receive_time);
        self.votes.push(Vote { node_id: node_id.clone(), first_receive_time, receive_time: now, silence });
    }

    pub fn handle_manifest(
        &mut self,
        now: Duration,
        manifest: Option<&LogManifest>,
        config: &RelayCoreConfig,
    ) {
        let is_urgent =
            manifest.is_none() && self.suspicion.as_ref().is_some_and(|state| !state.has_read_manifest);
        let interval =
            if is_urgent { VOTE_LIFETIME } else { Duration::from_millis(config.manifest_poll_interval_ms) };
        self.last_read = manifest.map(|manifest| {
            let (generation, archived_index) = (manifest.ensemble.generation, manifest.archived_index);
            let unchanged = self.last_read.filter(|read| {
                (read.generation, read.archived_index) == (generation, archived_index)
                    && self.successful_read_count.is_none()
            });
            let backoff_factor = unchanged.map_or(1, |read| MAX_BACKOFF_FACTOR.min(2 * read.backoff_factor));
            ManifestRead { time: now, generation, archived_index, backoff_factor }
        });
        self.manifest_read_time = Some(now + interval * self.last_read.map_or(1, |read| read.backoff_factor));
        if let Some(count) = &mut self.successful_read_count {
            *count = if manifest.is_some() { *count + 1 } else { 0 };
        }
        if let Some(manifest) = manifest {
            // A live writer sees the changed generation in the next acknowledgement, and corrects it if need be.
            self.description = Some(LogDescription {
                writer: manifest.writer.clone(),
                ensemble: manifest.ensemble.clone(),
                failure_timeout_ms: manifest.failure_timeout_ms,
            });
            if let Some(suspicion) = &mut self.suspicion {
                suspicion.has_read_manifest = true;
            }
        }
    }

    /// A recovery that this relay started has ended without closing the log.
    pub fn handle_recovery_failure(&mut self, now: Duration, config: &RelayCoreConfig) {
        self.is_recovering = false;
        if let Some(suspicion) = &mut self.suspicion {
            suspicion.justified_time = Some(now + Duration::from_millis(config.recovery_takeover_ms));
        }
    }

    /// Emits the actions that are due, and returns when to check again.
    pub fn check(
        &mut self,
        now: Duration,
        log_id: LogId,
        own_node: &NodeId,
        config: &RelayCoreConfig,
        actions: &mut VecDeque<RelayAction>,
    ) -> Duration {
        self.votes.retain(|vote| now < vote.receive_time + VOTE_LIFETIME);
        let is_suspected = self.is_port_closed || self.get_silence(now) >= self.get_suspicion_delay();
        let own_index =
            self.description.as_ref().and_then(|description| description.ensemble.find_node(own_node));
        match own_index {
            Some(own_index) if is_suspected => self.pursue_suspicion(now, log_id, own_index, config, actions),
            _ => self.suspicion = None,
        }
        // A former member takes no part in a recovery, so its read is not urgent.
        let is_former_member = self.description.is_some() && own_index.is_none();
        let needs_manifest = match is_former_member {
            true => self.is_abandoned(now),
            false => is_suspected && !self.can_defer_read(now, own_index, config),
        };
        if (needs_manifest || self.successful_read_count.is_some())
            && self.manifest_read_time.take_if(|time| *time <= now).is_some()
        {
            actions.push_back(RelayAction::ReadManifest { log_id });
        }
        let preparation_time = self.heard_time + self.allowance + self.get_preparation_delay();
        match &self.suspicion {
            Some(suspicion) if now < preparation_time => suspicion.next_vote_time.min(preparation_time),
            Some(suspicion) => suspicion.next_vote_time,
            None if is_suspected => now + CHECK_INTERVAL,
            None => self.heard_time + self.allowance + self.get_suspicion_delay(),
        }
    }

    /// An overloaded writer is suspected again and again, each time briefly and by few members. Only the first member
    /// reads the manifest for such a suspicion, since it alone would start the recovery at once.
    fn can_defer_read(&self, now: Duration, own_index: Option<usize>, config: &RelayCoreConfig) -> bool {
        let lacks_quorum =
            |description: &LogDescription| self.votes.len() + 1 < description.ensemble.get_seal_quorum();
        own_index.is_some_and(|index| index > 0)
            && !self.is_port_closed
            && !self.is_sealed
            && self.get_silence(now) < Duration::from_millis(config.manifest_poll_interval_ms)
            && self.description.as_ref().is_some_and(lacks_quorum)
    }

    fn pursue_suspicion(
        &mut self,
        now: Duration,
        log_id: LogId,
        own_index: usize,
        config: &RelayCoreConfig,
        actions: &mut VecDeque<RelayAction>,
    ) {
        let (silence, failure_timeout) = (self.get_silence(now), self.get_failure_timeout());
        let is_preparation_due = silence >= self.get_preparation_delay();
        let Some(description) = &self.description else { return };
        let ensemble = &description.ensemble;
        let suspicion = self.suspicion.get_or_insert_with(|| {
            actions.push_back(RelayAction::Suspected { log_id, writer: description.writer.clone() });
            // A recent read of this ensemble suffices, so that an overloaded writer causes no storm of reads.
            // The first member needs the current archived index for its uploads, and the current ETag for its put.
            let has_read_manifest = self.last_read.is_some_and(|read| {
                own_index > 0
                    && read.generation == ensemble.generation
                    && now < read.time + Duration::from_millis(config.manifest_poll_interval_ms)
            });
            if !has_read_manifest {
                self.manifest_read_time = self.manifest_read_time.map(|_| now);
            }
            Suspicion {
                next_vote_time: now,
                has_voted_for_recovery: false,
                has_read_manifest,
                is_recovery_prepared: false,
                justified_time: None,
            }
        });

        // Votes before the failure timeout has passed do not count. They show which members are alive.
        let has_timed_out = silence >= failure_timeout;
        if suspicion.next_vote_time <= now || has_timed_out != suspicion.has_voted_for_recovery {
            suspicion.has_voted_for_recovery = has_timed_out;
            let remaining = failure_timeout.checked_sub(silence).filter(|remaining| !remaining.is_zero());
            suspicion.next_vote_time =
                now + remaining.map_or(CHECK_INTERVAL, |time| time.min(CHECK_INTERVAL));
            let mut recipients: Vec<_> =
                ensemble.members.iter().map(|member| member.node_id.clone()).collect();
            recipients.remove(own_index);
            let message = RelayMessage::Suspect { log_id, description: description.clone(), silence };
            actions.push_back(RelayAction::Send { recipients, message });
        }

        let voters = || self.votes.iter().filter_map(|vote| Some((ensemble.find_node(&vote.node_id)?, vote)));
        // With a closed port, a member whose vote has a shorter silence has not read the manifest.
        let can_recover = |vote: &Vote| !self.is_port_closed || vote.silence >= failure_timeout;
        let earlier_member_count =
            voters().filter(|(index, vote)| *index < own_index && can_recover(vote)).count();
        // All members find a closed port at the same time, so the votes of earlier members may still be in transit.
        let vote_delay = if self.is_port_closed && own_index > 0 { CHECK_INTERVAL } else { Duration::ZERO };

        // When a partition heals, the writer's next heartbeat must be able to overtake the votes.
        let is_valid = |vote: &Vote| {
            vote.silence >= failure_timeout
                && (self.is_port_closed || vote.first_receive_time + failure_timeout / 4 <= now)
        };
        let vote_count = 1 + voters().filter(|(_, vote)| is_valid(vote)).count();
        // The members' turns begin with their reads, which a slow object store would otherwise let end after all turns.
        let is_justified = suspicion.has_read_manifest
            && (self.is_sealed || has_timed_out && vote_count >= ensemble.get_seal_quorum());
        suspicion.justified_time = is_justified.then(|| suspicion.justified_time.unwrap_or(now));
        // Every live member before this one gets a turn first, and so does the recovery that sealed this relay.
        let turn = earlier_member_count as u64 + u64::from(self.is_sealed);
        let start_delay = vote_delay + Duration::from_millis(turn * config.recovery_takeover_ms);
        let is_recovery_due = suspicion.justified_time.is_some_and(|time| time + start_delay <= now);
        // The upload runs beside the read of the manifest, which saves a round trip of a slow object store.
        if is_preparation_due
            && turn == 0
            && (vote_delay.is_zero() || is_recovery_due)
            && voters().count() + 1 >= ensemble.get_seal_quorum()
            && !std::mem::replace(&mut suspicion.is_recovery_prepared, true)
        {
            actions.push_back(RelayAction::PrepareRecovery { log_id });
        }
        if is_recovery_due && !std::mem::replace(&mut self.is_recovering, true) {
            actions.push_back(RelayAction::Recover { log_id });
        }
    }
}
