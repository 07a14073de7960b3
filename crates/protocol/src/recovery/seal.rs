//! When seal replies suffice, and what they show (R7).
//!
//! Three members acknowledged each commit and granted each lease. Any `members - 2` of the recorded processes
//! include one of the three. A running process knows what it acknowledged, and so does a disk with its exit record.
//! Any other disk may be an old copy. So without enough running members, every member must reply, and none may be
//! lost: then one of the three has an intact disk even if the other two were rolled back unnoticed.

use std::time::Duration;

use crate::{BatchIndex, Ensemble, LogId, MemberStatus, Mutation, NodeId, WRITE_QUORUM};

/// One member's seal reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SealedMember {
    pub status: MemberStatus,
    pub last_index: BatchIndex,
    /// When the member's last lease ends, on the recovery's clock.
    pub lease_end: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SealOutcome {
    /// No later batch was or will be confirmed.
    pub end_index: BatchIndex,
    /// The writer holds no lease from this time on.
    pub lease_end: Duration,
}

/// Why a recovery cannot go on yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum RecoveryBlocked {
    #[error(
        "the recovery of log {log_id} waits for the relays {}, which may hold acknowledged writes; start them, or run \
         `pindb node remove` for each one that is gone for good",
        join_nodes(unreachable_nodes)
    )]
    Unreachable { log_id: LogId, unreachable_nodes: Vec<NodeId> },
    #[error(
        "the relays {} have lost their copies of log {log_id}, or run on files that may have been copied before their \
         last write, so acknowledged writes may be missing; restore one of their disks, or run `pindb recovery accept-loss {log_id}`",
        join_nodes(lost_nodes)
    )]
    PossibleLoss { log_id: LogId, lost_nodes: Vec<NodeId> },
    #[error(
        "the relays {} have lost their copies of log {log_id}, and the relays {} have restarted without a record of \
         their exit, so acknowledged writes may be missing if a disk of those was rolled back; if none was, or once the \
         current disks are attached, run `pindb recovery accept-loss {log_id}`",
        join_nodes(lost_nodes),
        join_nodes(restarted_nodes)
    )]
    PossibleRollback { log_id: LogId, lost_nodes: Vec<NodeId>, restarted_nodes: Vec<NodeId> },
}

fn join_nodes(nodes: &[NodeId]) -> String {
    nodes.iter().map(NodeId::as_str).collect::<Vec<_>>().join(", ")
}

/// Evaluates `replies`, which are in the order of `ensemble.members`. `archived_index` is from the log's manifest.
pub fn evaluate_seal(
    log_id: LogId,
    ensemble: &Ensemble,
    archived_index: BatchIndex,
    replies: &[Option<SealedMember>],
    accepts_loss: bool,
) -> Result<SealOutcome, RecoveryBlocked> {
    assert_eq!(replies.len(), ensemble.members.len());
    let received = || replies.iter().flatten();
    let last_indexes = received().map(|reply| reply.last_index);
    let end_index =
        if Mutation::R8TakeShortestTail.is_active() { last_indexes.min() } else { last_indexes.max() };
    let end_index = end_index.unwrap_or_default();

    // A lease needs one of any `members - 2` members, so those whose leases end first bound it.
    let running = received().filter(|reply| {
        reply.status == MemberStatus::Running || Mutation::R7TrustRestartedMembers.is_active()
    });
    let mut lease_ends: Vec<_> = running.map(|reply| reply.lease_end).collect();
    lease_ends.sort_unstable();
    let quorum = ensemble.get_seal_quorum() - usize::from(Mutation::R7SealTooFewMembers.is_active());
    if let Some(&lease_end) = lease_ends.get(quorum.saturating_sub(1)) {
        return Ok(SealOutcome { end_index, lease_end });
    }

    let find_nodes = |is_selected: &dyn Fn(Option<SealedMember>) -> bool| -> Vec<NodeId> {
        let members = ensemble.members.iter().zip(replies);
        members.filter(|(_, reply)| is_selected(**reply)).map(|(member, _)| member.node_id.clone()).collect()
    };
    let find_statuses = |statuses: &[MemberStatus]| {
        find_nodes(&|reply| reply.is_some_and(|reply| statuses.contains(&reply.status)))
    };
    let unreachable_nodes = find_nodes(&|reply| reply.is_none());
    if !unreachable_nodes.is_empty() {
        return Err(RecoveryBlocked::Unreachable { log_id, unreachable_nodes });
    }
    let mut lost_nodes = find_statuses(&[MemberStatus::Lost, MemberStatus::Copied]);
    // Three members stored the last archived batch, so three tails that all end before it are old. A relay that has
    // deleted a log's archived batches has no tail.
    let nodes_with_tail = find_nodes(&|reply| reply.is_some_and(|reply| reply.last_index > BatchIndex(0)));
    if end_index < archived_index && nodes_with_tail.len() >= WRITE_QUORUM {
        lost_nodes = nodes_with_tail;
    }
    if lost_nodes.len() >= WRITE_QUORUM && !accepts_loss {
        return Err(RecoveryBlocked::PossibleLoss { log_id, lost_nodes });
    }
    if !lost_nodes.is_empty() && !accepts_loss {
        let restarted_nodes = find_statuses(&[MemberStatus::Restarted]);
        assert!(!restarted_nodes.is_empty(), "members - 2 running members are a seal quorum");
        return Err(RecoveryBlocked::PossibleRollback { log_id, lost_nodes, restarted_nodes });
    }
    Ok(SealOutcome {
        end_index,
        lease_end: received().map(|reply| reply.lease_end).max().unwrap_or_default(),
    })
}
