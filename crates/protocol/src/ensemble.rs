//! The relays of one log, and their quorums.

use serde::{Deserialize, Serialize};

use crate::{Generation, NodeId, NodeInstance};

/// The number of members that confirm a commit or grant a lease, whatever the ensemble's size.
pub const WRITE_QUORUM: usize = 3;
/// The size of an ensemble when there are enough candidates.
pub const ENSEMBLE_SIZE: usize = 5;

/// Three to five relays on distinct nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ensemble {
    pub generation: Generation,
    pub members: Vec<NodeInstance>,
}

impl Ensemble {
    /// The size of the smallest set of members that intersects every write quorum.
    pub fn get_seal_quorum(&self) -> usize {
        self.members.len().saturating_sub(WRITE_QUORUM) + 1
    }

    /// The index in `members` of the member that runs or ran on `node_id`.
    pub fn find_node(&self, node_id: &NodeId) -> Option<usize> {
        self.members.iter().position(|member| member.node_id == *node_id)
    }

    /// Whether the ensemble has 3 to 5 members on distinct nodes, none of which is `writer` (R2).
    pub fn is_valid_for(&self, writer: &NodeId) -> bool {
        (WRITE_QUORUM..=ENSEMBLE_SIZE).contains(&self.members.len())
            && self.find_node(writer).is_none()
            && self
                .members
                .iter()
                .enumerate()
                .all(|(index, member)| self.find_node(&member.node_id) == Some(index))
    }
}
