//! Claims, releases and a split of the partition of one entity, with the production [`PartitionChange::apply`].
//!
//! Each host has one log. A log that is closed confirms nothing and backs no read, and may end anywhere from its
//! commit index on. A put that was sent may land at any later time, whether or not its sender still waits for it.

use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest};
use pindb_protocol::{BatchIndex, Epoch, LogId, NodeId, PartitionId, PlacementGroup};
use stateright::{Model, Property};

const PARENT: PartitionId = PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: 1 };

/// A deliberate mistake, for which the checker must find a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnershipFlaw {
    ClaimFromOpenLog,
    ReleaseBeforeArchiving,
    RevokeRelease,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Activity {
    #[default]
    Idle,
    Serving {
        epoch: Epoch,
        sequence: usize,
    },
    /// The host has sent a release or a split of `epoch`.
    Releasing {
        epoch: Epoch,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    activity: Activity,
    /// The epoch and sequence of the one record in each batch.
    batches: Vec<(Epoch, usize)>,
    commit_index: usize,
    archived_index: usize,
    is_log_closed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OwnershipState {
    hosts: Vec<Host>,
    /// The parent's manifest and, once it is created, that of the child which contains the entity.
    manifests: Vec<PartitionManifest>,
    /// The bodies of the puts that are conditional on the current manifest. Earlier puts can no longer land.
    pending_puts: Vec<PartitionManifest>,
    /// The latest release that was sent. A successor may combine it with its claim in one put.
    offered_release: Option<(Epoch, BatchIndex)>,
    write_count: usize,
    acknowledged_sequence: usize,
    has_restored_gap: bool,
}

impl OwnershipState {
    fn get_manifest(&self) -> &PartitionManifest {
        &self.manifests[self.manifests.len() - 1]
    }

    /// The sequence of each host that can acknowledge writes and answer reads.
    fn list_served_sequences(&self) -> impl Iterator<Item = usize> {
        self.hosts.iter().filter_map(|host| match host.activity {
            Activity::Serving { sequence, .. } if !host.is_log_closed => Some(sequence),
            _ => None,
        })
    }

    fn send_put(&mut self, change: PartitionChange) -> Option<()> {
        let body = change.apply(self.get_manifest()).ok()?;
        (body != *self.get_manifest() && !self.pending_puts.contains(&body))
            .then(|| self.pending_puts.push(body))
    }

    /// The sequences that a restore replays.
    fn list_archived_sequences(&self) -> Vec<usize> {
        let ranges = self.get_manifest().get_replay_ranges();
        let records = ranges.flat_map(|range| {
            let host = &self.hosts[range.log_id.0 as usize];
            let last_index =
                range.last_batch.map_or(usize::MAX, |index| index.0 as usize).min(host.archived_index);
            let batches = host.batches[..last_index].iter().skip(range.first_batch.0 as usize - 1);
            batches.filter(move |(epoch, _)| *epoch == range.epoch)
        });
        records.map(|(_, sequence)| *sequence).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostAction {
    SendClaim,
    SendOfferedClaim,
    /// Reads a manifest that names the host's log, and restores the entity.
    Serve,
    Write,
    Confirm,
    Archive,
    SendRelease,
    SendSplit,
    EndRelease,
    CloseLog {
        end_index: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnershipAction {
    Host(usize, HostAction),
    ApplyPut(usize),
    CreateChild,
}

#[derive(Clone, Debug)]
pub struct OwnershipModel {
    pub host_count: usize,
    pub max_write_count: usize,
    pub max_epoch: Epoch,
    pub flaw: Option<OwnershipFlaw>,
}

impl OwnershipModel {
    /// Returns `None` if the action is not enabled.
    fn apply_host_action(
        &self,
        state: &mut OwnershipState,
        host_index: usize,
        action: HostAction,
    ) -> Option<()> {
        let own_log = LogId(host_index as u64);
        let &PartitionManifest { epoch: current_epoch, ref ownership, .. } = state.get_manifest();
        let owner_log = if let Ownership::Owned { log_id, .. } = ownership { Some(*log_id) } else { None };
        let previous_log_end = owner_log
            .map(|log_id| &state.hosts[log_id.0 as usize])
            .filter(|owner| owner.is_log_closed || self.flaw == Some(OwnershipFlaw::ClaimFromOpenLog))
            .map(|owner| BatchIndex(owner.archived_index as u64));
        let host = &mut state.hosts[host_index];
        let last_batch = BatchIndex(host.archived_index as u64);
        match (action, host.activity) {
            (HostAction::SendClaim | HostAction::SendOfferedClaim, Activity::Idle)
                if current_epoch < self.max_epoch =>
            {
                let (previous_epoch, previous_log_end) = match action {
                    HostAction::SendClaim => (current_epoch, previous_log_end),
                    _ => state.offered_release.map(|(epoch, end_index)| (epoch, Some(end_index)))?,
                };
                state.send_put(PartitionChange::Claim {
                    previous_epoch,
                    previous_log_end,
                    node_id: NodeId::default(),
                    log_id: own_log,
                    first_batch: last_batch.next(),
                    key_lifetime: None,
                })?;
            }
            (HostAction::Serve, Activity::Idle) if owner_log == Some(own_log) => {
                let sequences = state.list_archived_sequences();
                state.has_restored_gap |= !sequences.iter().copied().eq(1..=sequences.len());
                state.hosts[host_index].activity =
                    Activity::Serving { epoch: current_epoch, sequence: sequences.len() };
            }
            (HostAction::Write, Activity::Serving { epoch, sequence })
                if state.write_count < self.max_write_count =>
            {
                host.activity = Activity::Serving { epoch, sequence: sequence + 1 };
                host.batches.push((epoch, sequence + 1));
                state.write_count += 1;
            }
            (HostAction::Confirm, _) if !host.is_log_closed => {
                state.acknowledged_sequence =
                    state.acknowledged_sequence.max(host.batches.get(host.commit_index)?.1);
                host.commit_index += 1;
            }
            (HostAction::Archive, _) if host.archived_index < host.commit_index => host.archived_index += 1,
            (HostAction::SendRelease | HostAction::SendSplit, Activity::Serving { epoch, .. })
                if host.archived_index == host.batches.len()
                    || self.flaw == Some(OwnershipFlaw::ReleaseBeforeArchiving) =>
            {
                host.activity = Activity::Releasing { epoch };
                if action == HostAction::SendRelease {
                    state.offered_release = Some((epoch, last_batch));
                }
                state.send_put(match action {
                    HostAction::SendRelease => PartitionChange::Release { epoch, last_batch },
                    _ => PartitionChange::Split { epoch, last_batch, split_hashes: vec![1] },
                })?;
            }
            (HostAction::EndRelease, Activity::Releasing { epoch })
                if owner_log.is_none()
                    || current_epoch != epoch
                    || self.flaw == Some(OwnershipFlaw::RevokeRelease) =>
            {
                host.activity = Activity::Idle;
            }
            (HostAction::CloseLog { end_index }, _) if !host.is_log_closed => {
                (host.archived_index, host.is_log_closed) = (end_index, true);
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for OwnershipModel {
    type State = OwnershipState;
    type Action = OwnershipAction;

    fn init_states(&self) -> Vec<OwnershipState> {
        vec![OwnershipState {
            hosts: vec![Host::default(); self.host_count],
            manifests: vec![PartitionManifest::new(PARENT)],
            pending_puts: Vec::new(),
            offered_release: None,
            write_count: 0,
            acknowledged_sequence: 0,
            has_restored_gap: false,
        }]
    }

    fn actions(&self, state: &OwnershipState, actions: &mut Vec<OwnershipAction>) {
        use HostAction::*;
        for (host_index, host) in state.hosts.iter().enumerate() {
            let closes = (host.commit_index..=host.batches.len()).map(|end_index| CloseLog { end_index });
            let host_actions = closes.chain([
                SendClaim,
                SendOfferedClaim,
                Serve,
                Write,
                Confirm,
                Archive,
                SendRelease,
                SendSplit,
                EndRelease,
            ]);
            actions.extend(host_actions.map(|action| OwnershipAction::Host(host_index, action)));
        }
        actions.extend(
            (0..state.pending_puts.len())
                .map(OwnershipAction::ApplyPut)
                .chain([OwnershipAction::CreateChild]),
        );
    }

    fn next_state(&self, previous: &OwnershipState, action: OwnershipAction) -> Option<OwnershipState> {
        let mut state = previous.clone();
        match action {
            OwnershipAction::Host(host_index, action) => {
                self.apply_host_action(&mut state, host_index, action)?
            }
            OwnershipAction::ApplyPut(index) => {
                *state.manifests.last_mut()? = std::mem::take(&mut state.pending_puts).swap_remove(index);
            }
            OwnershipAction::CreateChild => {
                let Ownership::Split { children } = &previous.get_manifest().ownership else { return None };
                state.manifests.push(children[0].clone());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("at most one host can acknowledge", |_, state| {
                state.list_served_sequences().count() <= 1
            }),
            Property::<Self>::always("the owner has every acknowledged write", |_, state| {
                state.list_served_sequences().all(|sequence| sequence >= state.acknowledged_sequence)
            }),
            Property::<Self>::always("a restore replays each sequence once", |_, state| {
                !state.has_restored_gap
            }),
            Property::<Self>::sometimes("the child's last owner has writes from two logs", |model, state| {
                let has_last_owner =
                    state.get_manifest().epoch == model.max_epoch && state.manifests.len() == 2;
                has_last_owner
                    && state.list_served_sequences().any(|sequence| sequence == model.max_write_count)
                    && state.hosts.iter().filter(|host| host.commit_index > 0).count() >= 2
            }),
        ]
    }
}
