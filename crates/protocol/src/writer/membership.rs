//! Quorums and ensemble change (R5).
//!
//! A recovery seals only the ensemble that the manifest names when it closes the log. So every ensemble that the
//! manifest may name must have a quorum that holds each commit and backs each lease. A candidate ensemble is
//! therefore put only once three of its members hold everything committed, and from that moment until the put's
//! outcome is known, a quorum is needed in both ensembles.

use std::sync::Arc;
use std::time::Duration;

use super::LogWriterConfig;
use super::member::Member;
use super::tail::Tail;
use crate::{
    BatchIndex, BootId, ENSEMBLE_SIZE, Ensemble, Generation, Mutation, NodeId, NodeInstance, WRITE_QUORUM,
};

/// How long a relay that was dropped for its health is not selected again.
const EXCLUSION_PERIOD: Duration = Duration::from_secs(10);
/// Commits wait for a candidate ensemble that lags by at most this much. Under continuous load, a candidate
/// with a longer round trip would otherwise never hold everything committed.
const MAX_CANDIDATE_LAG: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The candidate is sent the tail and does not count.
    CatchingUp,
    /// Both ensembles count. The candidate can still be abandoned.
    Joint,
    /// Both ensembles count, and the manifest may name either.
    Recording,
}

#[derive(Clone, Debug)]
pub(super) struct Membership {
    pub recorded: Ensemble,
    candidate: Option<(Ensemble, Phase)>,
    /// The highest durable index of any member when the candidate was proposed.
    proposal_index: BatchIndex,
    last_generation: Generation,
    /// The members of both ensembles.
    pub members: Vec<Member>,
    pub boot_ids: Arc<[BootId]>,
    /// Former members, each with the time at which it may be selected again.
    exclusions: Vec<(NodeInstance, Duration)>,
    /// Whether the cluster has a relay outside the writer's site, even one that is down or not a member.
    pub has_remote_relays: bool,
}

impl Membership {
    pub fn new(recorded: Ensemble, config: &LogWriterConfig) -> Self {
        let members =
            recorded.members.iter().map(|instance| Member::new(instance.clone(), BatchIndex(0), config));
        let mut membership = Self {
            members: members.collect(),
            last_generation: recorded.generation,
            recorded,
            candidate: None,
            proposal_index: BatchIndex(0),
            boot_ids: Arc::default(),
            exclusions: Vec::new(),
            has_remote_relays: false,
        };
        membership.update_members(Duration::ZERO);
        membership
    }

    /// The latest ensemble that names `member`.
    pub fn get_ensemble_of(&self, member: &Member) -> &Ensemble {
        self.candidate
            .as_ref()
            .filter(|_| member.is_candidate)
            .map_or(&self.recorded, |(ensemble, _)| ensemble)
    }

    /// The highest value that three members of every ensemble that counts have reached.
    pub fn get_quorum_value<V: Copy + Ord + Default>(&self, get_value: impl Fn(&Member) -> V) -> V {
        let recorded_value = self.get_recorded_value(&get_value);
        match self.candidate {
            None | Some((_, Phase::CatchingUp)) => recorded_value,
            Some(_) if Mutation::R5SkipJointQuorum.is_active() => recorded_value,
            Some(_) => recorded_value.min(self.get_candidate_value(&get_value)),
        }
    }

    fn get_recorded_value<V: Copy + Ord + Default>(&self, get_value: impl Fn(&Member) -> V) -> V {
        select_quorum_value(self.members.iter().filter(|member| member.is_recorded).map(get_value))
    }

    fn get_candidate_value<V: Copy + Ord + Default>(&self, get_value: impl Fn(&Member) -> V) -> V {
        select_quorum_value(self.members.iter().filter(|member| member.is_candidate).map(get_value))
    }

    /// The highest index that every ensemble that counts has confirmed.
    pub fn get_confirmed_index(&self) -> BatchIndex {
        let index = self.get_quorum_value(|member| member.durable_index);
        let index = self.limit_to_remote_index(index, |member| member.is_recorded);
        if self.is_joint() || self.is_recording() {
            self.limit_to_remote_index(index, |member| member.is_candidate)
        } else {
            index
        }
    }

    /// If the writer's site has a quorum and two members are outside it, one of the two must hold a batch too.
    ///
    /// Silent members still count, since the writer's site may be cut off. An ensemble change drops them. Slow members
    /// are not dropped without a replacement, so they do not count.
    fn limit_to_remote_index(&self, index: BatchIndex, is_member: impl Fn(&Member) -> bool) -> BatchIndex {
        let iterate_remote_members =
            || self.members.iter().filter(|member| member.is_remote && is_member(member));
        let is_required = iterate_remote_members().count() == ENSEMBLE_SIZE - WRITE_QUORUM
            && iterate_remote_members().any(|member| member.is_healthy() || !member.is_responsive());
        let remote_index = iterate_remote_members().map(|member| member.durable_index).max();
        remote_index.filter(|_| is_required).map_or(index, |remote_index| remote_index.min(index))
    }

    /// The highest value of a remote member, in each ensemble that has a quorum in the writer's site. Returns `None` if
    /// every quorum includes another site, or if the cluster has no remote relay.
    ///
    /// A candidate counts from its proposal on, since `get_required_archive_index` covers only earlier batches.
    pub fn get_remote_value<V: Copy + Ord + Default>(&self, get_value: impl Fn(&Member) -> V) -> Option<V> {
        let get_ensemble_value = |is_member: fn(&Member) -> bool| {
            let members = self.members.iter().filter(|member| is_member(member));
            let has_local_quorum = select_quorum_value(members.clone().map(|member| !member.is_remote));
            let remote_values = members.filter(|member| member.is_remote).map(&get_value);
            (self.has_remote_relays && has_local_quorum).then(|| remote_values.max().unwrap_or_default())
        };
        let recorded_value = get_ensemble_value(|member| member.is_recorded);
        recorded_value.into_iter().chain(get_ensemble_value(|member| member.is_candidate)).min()
    }

    /// The index that must be archived before a candidate with a quorum in the writer's site drops remote members.
    /// A recovery ignores former members, so a batch that no remote member of the candidate holds would depend on that site.
    ///
    /// A responsive member counts only up to `proposal_index`, since the archive would never catch up with it under load.
    pub fn get_required_archive_index(&self, commit_index: BatchIndex) -> BatchIndex {
        if !self.get_candidate_value(|member| !member.is_remote) {
            return BatchIndex(0);
        }
        let (mut retained_index, mut dropped_index) = (BatchIndex(0), BatchIndex(0));
        for member in self.members.iter().filter(|member| member.is_remote) {
            let index = member.durable_index.min(commit_index);
            if member.is_candidate {
                retained_index = retained_index.max(index);
            } else if member.is_responsive() {
                dropped_index = dropped_index.max(index.min(self.proposal_index));
            } else {
                dropped_index = dropped_index.max(index);
            }
        }
        if dropped_index > retained_index { dropped_index } else { BatchIndex(0) }
    }

    pub fn is_recording(&self) -> bool {
        matches!(self.candidate, Some((_, Phase::Recording)))
    }

    pub fn is_joint(&self) -> bool {
        matches!(self.candidate, Some((_, Phase::Joint)))
    }

    /// Whether the latest ensemble has a member that should be replaced.
    pub fn needs_replacement(&self) -> bool {
        self.iterate_latest_members().any(|member| !member.is_healthy())
    }

    fn iterate_latest_members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_candidate || self.candidate.is_none())
    }

    /// Returns the members to keep and the relays to avoid.
    pub fn prepare_selection(&mut self, now: Duration) -> (Vec<NodeInstance>, Vec<NodeInstance>) {
        self.exclusions.retain(|(_, end_time)| now < *end_time);
        // If a new member has failed, the recorded one that it was to displace is kept instead.
        let has_failed_attempt =
            self.members.iter().any(|member| !member.is_recorded && !member.is_healthy());
        let displaced = self.members.iter().filter(|member| has_failed_attempt && !member.is_candidate);
        let healthy = self.iterate_latest_members().chain(displaced).filter(|member| member.is_healthy());
        let unhealthy =
            self.members.iter().filter(|member| !member.is_healthy()).map(|member| &member.instance);
        let excluded = unhealthy.chain(self.exclusions.iter().map(|(instance, _)| instance));
        (healthy.map(|member| member.instance.clone()).collect(), excluded.cloned().collect())
    }

    /// Makes `instances` the candidate ensemble, and returns the nodes that are no longer members.
    pub fn propose(
        &mut self,
        now: Duration,
        instances: Vec<NodeInstance>,
        writer: &NodeId,
        archived_index: BatchIndex,
        config: &LogWriterConfig,
    ) -> Vec<NodeId> {
        let mut ensemble = Ensemble { generation: self.last_generation.next(), members: Vec::new() };
        // A slow member is better than none.
        let recorded = self.members.iter().filter(|member| member.is_recorded);
        let slow = recorded.filter(|member| member.is_responsive() && !member.is_healthy());
        for instance in instances.iter().chain(slow.map(|member| &member.instance)) {
            let is_eligible = instance.node_id != *writer && ensemble.find_node(&instance.node_id).is_none();
            if is_eligible && ensemble.members.len() < ENSEMBLE_SIZE {
                ensemble.members.push(instance.clone());
            }
        }
        if !ensemble.is_valid_for(writer) {
            // There are too few relays to avoid any of them.
            self.exclusions.clear();
            return Vec::new();
        }
        let has_same_members = |other: &Ensemble| {
            other.members.len() == ensemble.members.len()
                && other.members.iter().all(|member| ensemble.members.contains(member))
        };
        if self.is_recording()
            || self.candidate.as_ref().is_some_and(|(candidate, _)| has_same_members(candidate))
        {
            return Vec::new();
        }
        if has_same_members(&self.recorded) {
            self.candidate = None;
        } else {
            for instance in &ensemble.members {
                if !self.members.iter().any(|member| member.instance == *instance) {
                    self.members.push(Member::new(instance.clone(), archived_index, config));
                }
            }
            self.proposal_index =
                self.members.iter().map(|member| member.durable_index).max().unwrap_or_default();
            self.last_generation = ensemble.generation;
            self.candidate = Some((ensemble, Phase::CatchingUp));
        }
        self.update_members(now)
    }

    /// Returns the candidate if it can be recorded now, in which case the caller must put it.
    pub fn poll_recordable(&mut self, commit_index: BatchIndex, tail: &Tail) -> Option<Ensemble> {
        if self.candidate.is_none() || self.is_recording() {
            return None;
        }
        let is_usable = self.get_candidate_value(Member::is_healthy)
            && self.get_required_archive_index(commit_index) <= tail.get_archived_index()
            && self.members.iter().all(|member| member.is_recorded || member.granted_round.number > 0);
        let candidate_index = self.get_candidate_value(|member| member.durable_index);
        let candidate_index = self.limit_to_remote_index(candidate_index, |member| member.is_candidate);
        let recorded_index = self.get_recorded_value(|member| member.durable_index);
        let is_near = tail.get_creation_time(candidate_index.next()).map(|time| time + MAX_CANDIDATE_LAG)
            >= tail.get_creation_time(recorded_index);
        let (ensemble, phase) = self.candidate.as_mut()?;
        let has_caught_up = candidate_index >= commit_index || Mutation::R5RecordBeforeCatchUp.is_active();
        *phase = if is_usable && has_caught_up {
            Phase::Recording
        } else if is_usable && is_near {
            Phase::Joint
        } else {
            Phase::CatchingUp
        };
        (*phase == Phase::Recording).then(|| ensemble.clone())
    }

    /// Completes the change, and returns the nodes that are no longer members.
    pub fn handle_recorded(&mut self, now: Duration) -> Vec<NodeId> {
        let Some((ensemble, Phase::Recording)) = self.candidate.take() else {
            panic!("no ensemble is being recorded");
        };
        self.recorded = ensemble;
        self.update_members(now)
    }

    fn update_members(&mut self, now: Duration) -> Vec<NodeId> {
        for member in &mut self.members {
            member.is_recorded = self.recorded.members.contains(&member.instance);
            member.is_candidate = self
                .candidate
                .as_ref()
                .is_some_and(|(ensemble, _)| ensemble.members.contains(&member.instance));
        }
        let removed: Vec<_> =
            self.members.extract_if(.., |member| !member.is_recorded && !member.is_candidate).collect();
        self.boot_ids = self.members.iter().map(|member| member.instance.boot_id).collect();
        let unhealthy = removed.iter().filter(|member| !member.is_healthy());
        self.exclusions.extend(unhealthy.map(|member| (member.instance.clone(), now + EXCLUSION_PERIOD)));
        let removed_nodes = removed.into_iter().map(|member| member.instance.node_id);
        removed_nodes
            .filter(|node_id| self.members.iter().all(|member| member.instance.node_id != *node_id))
            .collect()
    }
}

/// The third highest of `values`.
fn select_quorum_value<V: Copy + Ord + Default>(values: impl Iterator<Item = V>) -> V {
    let mut highest = [V::default(); WRITE_QUORUM];
    for mut value in values {
        for slot in &mut highest {
            (*slot, value) = ((*slot).max(value), (*slot).min(value));
        }
    }
    highest[WRITE_QUORUM - 1]
}
