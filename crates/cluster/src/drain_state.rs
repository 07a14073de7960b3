//! The reasons, other than a shutdown, for which a node gives up its partitions and ensembles.

use crate::Cluster;
use crate::node_record::NodeState;

#[derive(Default)]
pub(crate) struct DrainReasons {
    pub is_drained_by_operator: bool,
    has_application_failed: bool,
}

impl DrainReasons {
    pub fn get_state(&self) -> NodeState {
        if self.is_drained_by_operator || self.has_application_failed {
            NodeState::Draining
        } else {
            NodeState::Active
        }
    }
}

impl Cluster {
    /// A host that cannot load the application is drained, so that other hosts serve its entities.
    pub fn set_application_failed(&self, has_failed: bool) {
        self.update_drain_reasons(|reasons| reasons.has_application_failed = has_failed);
    }

    pub(crate) fn update_drain_reasons(&self, update: impl FnOnce(&mut DrainReasons)) {
        let mut reasons = self.drain_reasons.lock();
        update(&mut reasons);
        self.membership.update_own_record(|record| {
            if !self.is_shutting_down() {
                record.state = reasons.get_state();
            }
        });
    }
}
