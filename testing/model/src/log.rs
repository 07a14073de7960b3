//! Appends, leases, trims, one ensemble change, seals and the close of one log.
//!
//! The writer and the relays are abstract. Seal replies are judged by the production [`evaluate_seal`], and the
//! manifest changes by the production [`LogChange::apply`].
//!
//! Whatever a relay has stored, granted or replied stays known for ever, and a receiver may act on any part of that
//! at any later time. This covers all loss, delay, duplication and reordering of messages, any number of recoveries,
//! and their crashes, without a state for any of them. Time is counted in heartbeat rounds.
//!
//! Likewise, any batches that a relay has ever stored may have been uploaded as a *prepared* segment, before any seal
//! and while the writer has its lease. Only a close records such a segment, and only within its end index (R10).
//! The segment may start at the archived index of any earlier version of the manifest.
//!
//! A seal may happen at any time, so no rule of failure detection matters, not even a port wrongly found closed. A
//! writer's leases either last for the failure timeout in its manifest, or are *short*. Any relay may or may not know
//! that they are short.

mod properties;

use std::collections::BTreeSet;
use std::time::Duration;

use pindb_protocol::{
    BatchIndex, BootId, Ensemble, Generation, LogChange, LogId, LogManifest, MemberStatus, NodeInstance,
    RecoveryBlocked, SealedMember, SegmentReference, WRITE_QUORUM, evaluate_seal,
};
use stateright::{Model, Property};

const MAX_NODES: usize = 8;

/// Which of the two ensembles name a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Leaving,
    Staying,
    /// The first ensemble names the node's first process, and the second ensemble its second process.
    Rejoining,
    Joining,
}

impl Role {
    fn get_process_index(self, ensemble_index: usize) -> Option<usize> {
        match (self, ensemble_index) {
            (Self::Leaving, 1) | (Self::Joining, 0) => None,
            (Self::Rejoining, 1) => Some(1),
            _ => Some(0),
        }
    }
}

/// A deliberate mistake, for which the checker must find a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFlaw {
    RecordBeforeCatchUp,
    SkipJointQuorum,
    TrustRestartedMembers,
    /// Needs no operator if a member is lost and others have restarted without their exit records.
    CloseWithLostMember,
    ForgetLeasesInRestart,
    CloseAnyEnsemble,
    SkipLeaseWait,
    /// A relay reports short leases although the writer has not announced them.
    AssumeShortLeases,
    TrimBeforeRecording,
    /// Adds a prepared segment to the manifest of the open log.
    RecordPreparedSegment,
    /// Ends the log with a prepared segment, although the seal found a longer tail.
    CloseAtPreparedSegment,
    TrimPreparedSegment,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct RelayProcess {
    durable_index: u8,
    granted_round: u8,
    is_sealed: bool,
    is_running: bool,
}

/// A node has a first process and, after a restart, a second one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    processes: [RelayProcess; 2],
    /// Whether the second process knows that it lacks the data of the first.
    has_detected_damage: bool,
    has_exit_record: bool,
}

/// The disk on which a node's second process starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Intact,
    /// Intact, and with the first process's exit record.
    Exited,
    /// The worst case of an old or corrupt disk and of a duplicate node id: the disk holds nothing, that goes unnoticed,
    /// and the first process keeps running.
    UndetectedDamage,
    /// The same, but the process reports itself as lost.
    DetectedDamage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum ChangePhase {
    #[default]
    CatchingUp,
    Recording,
    Recorded,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Manifest {
    ensemble_index: u8,
    archived_index: u8,
    is_closed: bool,
    /// Whether a recorded segment does not start right after the one before it.
    has_gap_or_overlap: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogState {
    nodes: [Node; MAX_NODES],
    undetected_damage_count: u8,
    manifest: Manifest,
    phase: ChangePhase,
    commit_index: u8,
    /// Every relay may have deleted the batches up to this index.
    trimmed_index: u8,
    sent_round: u8,
    /// The failure timeout has passed since each round up to this one.
    expired_round: u8,
    /// The period of a short lease has passed since each round up to this one.
    short_expired_round: u8,
}

impl LogState {
    fn count_detected_damage(&self) -> u8 {
        self.nodes.iter().map(|node| u8::from(node.has_detected_damage)).sum()
    }

    fn get_expired_round(&self, is_lease_short: bool) -> u8 {
        if is_lease_short { self.short_expired_round } else { self.expired_round }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogAction {
    Store {
        node_index: usize,
        process_index: usize,
    },
    GrantLease {
        node_index: usize,
        process_index: usize,
    },
    Seal {
        node_index: usize,
        process_index: usize,
    },
    /// Starts the second process.
    Restart {
        node_index: usize,
        disk: Disk,
    },
    Commit,
    SendHeartbeat,
    ExpireShortLease,
    ExpireLease,
    SendEnsemblePut,
    ApplyEnsemblePut,
    LearnEnsemblePut,
    RecordSegment,
    Trim,
    Close {
        ensemble_index: usize,
        /// The archived index in the manifest from which the recovery's segment was prepared.
        known_archived_index: u8,
        /// The last batch of the recovery's prepared segment, or 0 if it has none.
        prepared_index: u8,
        end_index: u8,
    },
}

#[derive(Clone, Debug)]
pub struct LogModel {
    pub batch_count: u8,
    pub round_count: u8,
    pub max_restart_count: usize,
    pub has_short_leases: bool,
    pub max_undetected_damage_count: u8,
    pub max_detected_damage_count: u8,
    pub flaw: Option<LogFlaw>,
    roles: Vec<Role>,
    /// The log's manifest with each ensemble.
    manifests: [LogManifest; 2],
}

impl LogModel {
    /// Equal roles must be adjacent, so that the states which differ only in their order are checked once.
    pub fn new(roles: &[Role], batch_count: u8, round_count: u8, max_restart_count: usize) -> Self {
        let create_instance = |node_index: usize, process_index: usize| NodeInstance {
            node_id: node_index.to_string().as_str().into(),
            boot_id: BootId(process_index as u64),
        };
        let manifests = [0, 1].map(|ensemble_index| {
            let members =
                list_members(roles, ensemble_index).map(|(node, process)| create_instance(node, process));
            let mut manifest =
                LogManifest::new(LogId(0), create_instance(MAX_NODES, 0), members.collect(), 0);
            manifest.ensemble.generation = Generation(ensemble_index as u64);
            assert!(manifest.ensemble.is_valid_for(&manifest.writer.node_id));
            manifest
        });
        Self {
            batch_count,
            round_count,
            max_restart_count: max_restart_count
                .max(roles.iter().filter(|role| **role == Role::Rejoining).count()),
            has_short_leases: true,
            max_undetected_damage_count: 2,
            max_detected_damage_count: 0,
            flaw: None,
            roles: roles.into(),
            manifests,
        }
    }

    fn has_flaw(&self, flaw: LogFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn get_ensemble(&self, ensemble_index: usize) -> &Ensemble {
        &self.manifests[ensemble_index].ensemble
    }

    fn get_ensemble_value(
        &self,
        state: &LogState,
        ensemble_index: usize,
        get_value: fn(&RelayProcess) -> u8,
    ) -> u8 {
        let mut values = [0; MAX_NODES];
        for (node_index, process_index) in list_members(&self.roles, ensemble_index) {
            values[node_index] = get_value(&state.nodes[node_index].processes[process_index]);
        }
        values.sort_unstable();
        values[MAX_NODES - WRITE_QUORUM]
    }

    /// The highest value for which the writer can have a quorum.
    fn get_quorum_value(&self, state: &LogState, get_value: fn(&RelayProcess) -> u8) -> u8 {
        let [first, second] =
            [0, 1].map(|ensemble_index| self.get_ensemble_value(state, ensemble_index, get_value));
        match state.phase {
            ChangePhase::Recording if !self.has_flaw(LogFlaw::SkipJointQuorum) => first.min(second),
            ChangePhase::CatchingUp | ChangePhase::Recording => first,
            ChangePhase::Recorded => second,
        }
    }

    /// The end index of every recovery that can close the log now, whichever seal replies it has received.
    fn list_end_indexes(&self, state: &LogState, ensemble_index: usize) -> BTreeSet<u8> {
        // A relay that does not know of short leases only makes the recovery wait longer, which any recovery may do.
        let expired_round =
            state.get_expired_round(self.has_short_leases || self.has_flaw(LogFlaw::AssumeShortLeases));
        let list_replies = |(node_index, member_index): (usize, usize)| {
            let node = state.nodes[node_index];
            let sealed = node.processes.into_iter().enumerate().filter(|(_, process)| process.is_sealed);
            let replies = sealed.map(|(process_index, process)| SealedMember {
                status: if process_index == member_index
                    || process_index > member_index && node.has_exit_record
                    || self.has_flaw(LogFlaw::TrustRestartedMembers)
                {
                    MemberStatus::Running
                } else if process_index < member_index || node.has_detected_damage {
                    MemberStatus::Lost
                } else {
                    MemberStatus::Restarted
                },
                last_index: BatchIndex(process.durable_index.into()),
                lease_end: Duration::from_secs(process.granted_round.into()),
            });
            // An ensemble exists only after its members have started, so a process that ended before cannot reply.
            let skipped_count = usize::from(
                member_index == 1 && !node.processes[0].is_running && node.processes[0].is_sealed,
            );
            replies.skip(skipped_count).map(Some).chain([None]).collect()
        };
        let choices: Vec<Vec<_>> = list_members(&self.roles, ensemble_index).map(list_replies).collect();
        // A recovery may know an earlier manifest, and a later one can only block it.
        let archived_index = BatchIndex(0);
        let evaluate_combination = |mut number: usize| {
            let select_reply = |replies: &Vec<Option<SealedMember>>| {
                let reply = replies[number % replies.len()];
                number /= replies.len();
                reply
            };
            let replies: Vec<_> = choices.iter().map(select_reply).collect();
            let evaluate = |accepts_loss| {
                evaluate_seal(
                    LogId(0),
                    self.get_ensemble(ensemble_index),
                    archived_index,
                    &replies,
                    accepts_loss,
                )
            };
            let outcome = match evaluate(false) {
                // An operator confirms only what is true: that no disk was rolled back.
                Err(RecoveryBlocked::PossibleRollback { .. })
                    if state.undetected_damage_count == 0 || self.has_flaw(LogFlaw::CloseWithLostMember) =>
                {
                    evaluate(true)
                }
                result => result,
            }
            .ok()?;
            let has_waited = outcome.lease_end.as_secs() <= expired_round.into();
            (has_waited || self.has_flaw(LogFlaw::SkipLeaseWait)).then_some(outcome.end_index.0 as u8)
        };
        (0..choices.iter().map(Vec::len).product()).filter_map(evaluate_combination).collect()
    }

    fn list_relay_actions(&self, state: &LogState, node_index: usize, actions: &mut Vec<LogAction>) {
        let node = &state.nodes[node_index];
        for (process_index, process) in node.processes.iter().enumerate() {
            if process.is_running && !process.is_sealed {
                actions.push(LogAction::Seal { node_index, process_index });
                // R4: a process takes part only in an ensemble that names it.
                let is_member = process_index == 0 || self.roles[node_index] == Role::Rejoining;
                if is_member && process.durable_index < self.batch_count {
                    actions.push(LogAction::Store { node_index, process_index });
                }
                if is_member && process.granted_round < state.sent_round {
                    actions.push(LogAction::GrantLease { node_index, process_index });
                }
            }
        }
        let restart_count = state.nodes.iter().filter(|node| node.processes[1].is_running).count();
        if !node.processes[1].is_running && restart_count < self.max_restart_count {
            let disks = [Disk::Intact, Disk::Exited, Disk::UndetectedDamage, Disk::DetectedDamage];
            actions.extend(disks.map(|disk| LogAction::Restart { node_index, disk }));
        }
    }

    fn apply_change(&self, manifest: Manifest, change: LogChange) -> Option<Manifest> {
        let archived_index = BatchIndex(manifest.archived_index.into());
        let end_index = manifest.is_closed.then_some(archived_index);
        let template = self.manifests[usize::from(manifest.ensemble_index)].clone();
        let changed = change.apply(&LogManifest { archived_index, end_index, ..template }).ok()?;
        let previous_indexes =
            [archived_index].into_iter().chain(changed.segments.iter().map(|segment| segment.last_batch));
        let is_contiguous = previous_indexes
            .zip(&changed.segments)
            .all(|(index, segment)| segment.first_batch == index.next());
        Some(Manifest {
            has_gap_or_overlap: manifest.has_gap_or_overlap || !is_contiguous,
            ensemble_index: changed.ensemble.generation.0 as u8,
            archived_index: changed.archived_index.0 as u8,
            is_closed: changed.is_closed(),
        })
    }
}

/// The node and process of each member.
fn list_members(roles: &[Role], ensemble_index: usize) -> impl Iterator<Item = (usize, usize)> {
    roles
        .iter()
        .enumerate()
        .filter_map(move |(index, role)| Some((index, role.get_process_index(ensemble_index)?)))
}

fn create_segment(previous_index: u8, last_index: u8) -> SegmentReference {
    let (first_batch, last_batch) = (BatchIndex(previous_index.into()).next(), BatchIndex(last_index.into()));
    SegmentReference { first_batch, last_batch, ..Default::default() }
}

impl Model for LogModel {
    type State = LogState;
    type Action = LogAction;

    fn init_states(&self) -> Vec<LogState> {
        let mut state = LogState::default();
        state.nodes[..self.roles.len()].iter_mut().for_each(|node| node.processes[0].is_running = true);
        vec![state]
    }

    fn actions(&self, state: &LogState, actions: &mut Vec<LogAction>) {
        (0..self.roles.len()).for_each(|node_index| self.list_relay_actions(state, node_index, actions));
        let manifest = state.manifest;
        let has_caught_up = self.get_ensemble_value(state, 1, |process| process.durable_index)
            >= state.commit_index
            || self.has_flaw(LogFlaw::RecordBeforeCatchUp);
        let is_proposed = list_members(&self.roles, 1)
            .all(|(node, process)| process == 0 || state.nodes[node].processes[1].is_running);
        let processes = state.nodes.iter().flat_map(|node| node.processes);
        let prepared_limit = processes.map(|process| process.durable_index).max().unwrap_or(0);
        let trim_limit = match self.flaw {
            Some(LogFlaw::TrimBeforeRecording) => state.commit_index,
            Some(LogFlaw::TrimPreparedSegment) => prepared_limit,
            _ => manifest.archived_index,
        };
        let record_limit =
            if self.has_flaw(LogFlaw::RecordPreparedSegment) { prepared_limit } else { state.commit_index };
        let writer_actions = [
            (
                LogAction::Commit,
                state.commit_index < self.get_quorum_value(state, |process| process.durable_index),
            ),
            (LogAction::SendHeartbeat, state.sent_round < self.round_count),
            (LogAction::ExpireShortLease, state.short_expired_round < state.sent_round),
            (
                LogAction::ExpireLease,
                !self.has_short_leases && state.expired_round < state.short_expired_round,
            ),
            (
                LogAction::SendEnsemblePut,
                state.phase == ChangePhase::CatchingUp && is_proposed && has_caught_up,
            ),
            (
                LogAction::ApplyEnsemblePut,
                state.phase == ChangePhase::Recording && manifest.ensemble_index == 0,
            ),
            (
                LogAction::LearnEnsemblePut,
                state.phase == ChangePhase::Recording && manifest.ensemble_index == 1,
            ),
            (LogAction::RecordSegment, manifest.archived_index < record_limit),
            (LogAction::Trim, state.trimmed_index < trim_limit && !manifest.is_closed),
        ];
        actions.extend(
            writer_actions.into_iter().filter_map(|(action, is_enabled)| is_enabled.then_some(action)),
        );
        for ensemble_index in (0..=manifest.ensemble_index.into()).filter(|_| !manifest.is_closed) {
            for end_index in self.list_end_indexes(state, ensemble_index) {
                for known_archived_index in 0..=manifest.archived_index {
                    actions.extend((0..=prepared_limit).map(|prepared_index| LogAction::Close {
                        ensemble_index,
                        known_archived_index,
                        prepared_index,
                        end_index,
                    }));
                }
            }
        }
    }

    fn next_state(&self, previous: &LogState, action: LogAction) -> Option<LogState> {
        let mut state = *previous;
        let Manifest { archived_index, .. } = state.manifest;
        match action {
            LogAction::Store { node_index, process_index } => {
                state.nodes[node_index].processes[process_index].durable_index += 1
            }
            LogAction::GrantLease { node_index, process_index } => {
                state.nodes[node_index].processes[process_index].granted_round += 1
            }
            LogAction::Seal { node_index, process_index } => {
                state.nodes[node_index].processes[process_index].is_sealed = true
            }
            LogAction::Restart { node_index, disk } => {
                state.undetected_damage_count += u8::from(disk == Disk::UndetectedDamage);
                state.nodes[node_index].has_detected_damage = disk == Disk::DetectedDamage;
                if state.undetected_damage_count > self.max_undetected_damage_count
                    || state.count_detected_damage() > self.max_detected_damage_count
                {
                    return None;
                }
                state.nodes[node_index].has_exit_record = disk == Disk::Exited;
                let is_damaged = !matches!(disk, Disk::Intact | Disk::Exited);
                let [first, second] = &mut state.nodes[node_index].processes;
                first.is_running = is_damaged;
                // A restarted relay reports a lease from its start, which outlasts every round sent before.
                let granted_round =
                    if self.has_flaw(LogFlaw::ForgetLeasesInRestart) { 0 } else { state.sent_round };
                *second = RelayProcess {
                    durable_index: if is_damaged { 0 } else { first.durable_index },
                    granted_round,
                    is_sealed: false,
                    is_running: true,
                };
            }
            LogAction::Commit => state.commit_index += 1,
            LogAction::SendHeartbeat => state.sent_round += 1,
            LogAction::ExpireShortLease => state.short_expired_round += 1,
            LogAction::ExpireLease => state.expired_round += 1,
            LogAction::SendEnsemblePut => state.phase = ChangePhase::Recording,
            LogAction::ApplyEnsemblePut => {
                state.manifest =
                    self.apply_change(state.manifest, LogChange::SetEnsemble(self.get_ensemble(1).clone()))?;
            }
            LogAction::LearnEnsemblePut => state.phase = ChangePhase::Recorded,
            LogAction::RecordSegment => {
                let segments = vec![create_segment(archived_index, archived_index + 1)];
                state.manifest = self.apply_change(state.manifest, LogChange::AddSegments(segments))?;
            }
            LogAction::Trim => state.trimmed_index += 1,
            LogAction::Close { ensemble_index, known_archived_index, prepared_index, mut end_index } => {
                let mut segments = vec![create_segment(archived_index, end_index)];
                if known_archived_index < prepared_index && prepared_index <= end_index {
                    if self.has_flaw(LogFlaw::CloseAtPreparedSegment) {
                        end_index = prepared_index;
                    }
                    segments = vec![
                        create_segment(known_archived_index, prepared_index),
                        create_segment(prepared_index, end_index),
                    ];
                }
                let is_unconditional = self.has_flaw(LogFlaw::CloseAnyEnsemble);
                let ensemble_index =
                    if is_unconditional { state.manifest.ensemble_index.into() } else { ensemble_index };
                let change = LogChange::Close {
                    generation: self.get_ensemble(ensemble_index).generation,
                    segments,
                    end_index: BatchIndex(end_index.into()),
                };
                state.manifest = self.apply_change(state.manifest, change)?;
            }
        }
        let mut nodes = &mut state.nodes[..];
        for equal_roles in self.roles.chunk_by(Role::eq) {
            nodes.split_off_mut(..equal_roles.len())?.sort_unstable();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::list_properties()
    }
}
