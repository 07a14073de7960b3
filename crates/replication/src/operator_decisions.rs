//! What only an operator may decide about recoveries (R7), stored in one manifest.

use std::collections::BTreeSet;
use std::convert::Infallible;

use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_protocol::{LogId, NodeId, RecoveryOptions};
use serde::{Deserialize, Serialize};

use crate::blocked_recoveries::REPORT_DIRECTORY;
use crate::published_progress::PROGRESS_DIRECTORY;

pub const DECISIONS_PATH: &str = "recovery/decisions.json";

/// Decisions are never withdrawn, because a recovery may already rely on them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorDecisions {
    /// These nodes will never run again.
    pub removed_nodes: BTreeSet<NodeId>,
    /// These logs may be closed although their remaining relays may lack acknowledged writes.
    pub accepted_loss_logs: BTreeSet<LogId>,
}

impl OperatorDecisions {
    pub(crate) fn get_recovery_options(&self, log_id: LogId) -> RecoveryOptions {
        RecoveryOptions {
            removed_nodes: self.removed_nodes.iter().cloned().collect(),
            accepts_loss: self.accepted_loss_logs.contains(&log_id),
        }
    }
}

pub async fn read_operator_decisions(archive: &Archive) -> Result<OperatorDecisions, ArchiveError> {
    Ok(archive.read_checked_manifest(DECISIONS_PATH).await?.unwrap_or_default())
}

/// For the repeated reads of a recovery, which a missing decision can only block. The operator's next decision then fails
/// with the name of the damaged object.
pub(crate) async fn reread_operator_decisions(archive: &Archive) -> Result<OperatorDecisions, ArchiveError> {
    Ok(archive.reread_checked_manifest(DECISIONS_PATH).await?.unwrap_or_default())
}

/// Records that `node_id` is gone for good. Recoveries then count it as a lost member with an empty reply, and
/// no relay starts under that id. The caller must make sure that its process has stopped.
pub async fn remove_node(archive: &Archive, node_id: &NodeId) -> Result<(), ArchiveError> {
    record_decision(archive, |decisions| decisions.removed_nodes.extend([node_id.clone()])).await
}

/// Lets the recovery of `log_id` close it with what its relays still hold. Acknowledged writes may be lost.
pub async fn accept_loss(archive: &Archive, log_id: LogId) -> Result<(), ArchiveError> {
    record_decision(archive, |decisions| decisions.accepted_loss_logs.extend([log_id])).await
}

/// Deletes the decisions, the relays' progress and the reports of blocked recoveries from a bucket whose logs are all closed.
pub async fn delete_recovery_state(archive: &Archive) -> Result<(), ArchiveError> {
    archive.delete_object(DECISIONS_PATH).await?;
    archive.delete_directory(PROGRESS_DIRECTORY).await?;
    archive.delete_directory(REPORT_DIRECTORY).await
}

async fn record_decision(
    archive: &Archive,
    add_decision: impl Fn(&mut OperatorDecisions),
) -> Result<(), ArchiveError> {
    let change = |decisions: &OperatorDecisions| {
        let mut decisions = decisions.clone();
        add_decision(&mut decisions);
        Ok::<_, Infallible>(decisions)
    };
    match archive.update_checked_manifest(DECISIONS_PATH, Some(OperatorDecisions::default()), change).await {
        Ok(_) => Ok(()),
        Err(UpdateError::Archive(error)) => Err(error),
    }
}
