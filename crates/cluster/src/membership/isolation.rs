//! The signs that this node is cut off from the cluster, for a node that has no partition whose relays would show it.

use crate::Cluster;
use crate::node_record::NodeState;

impl Cluster {
    /// Whether most nodes look down from here and some partitions look unowned, while this node serves none.
    pub fn is_in_idle_minority(&self) -> bool {
        let (running_count, down_count) = {
            let directory = self.membership.read_directory();
            let list_states = || directory.iter_nodes().map(|entry| entry.get_state());
            let down_count = list_states().filter(|&state| state == NodeState::Down).count();
            (list_states().filter(|state| state.is_running()).count(), down_count)
        };
        running_count < down_count
            && self.get_owned_log().is_none_or(|owned| owned.list_served_partitions().is_empty())
            && self.count_unowned_partitions() > 0
    }

    /// Whether no other node has been heard for `node_timeout_ms`. That also follows the loss of a coordinator.
    pub fn has_lost_contact(&self) -> bool {
        self.membership.get_silence() > self.membership.config.get_node_timeout()
    }
}
