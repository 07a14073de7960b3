//! The reasons, other than a shutdown, for which a node gives up its partitions and ensembles.

use crate::Cluster;
use crate::node_record::NodeState;

#[derive(Default)]
pub(crate) struct DrainReasons {
    /// `None` until the node has read its registration or received `SetDrained`.
    pub is_drained_by_operator: Option<bool>,
    has_application_failed: bool,
}

impl DrainReasons {
    /// A `SetDrained` that has arrived during the start may be newer than the registration, and so takes precedence.
    pub fn apply_registration(&mut self, is_drained: bool) {
        self.is_drained_by_operator.get_or_insert(is_drained);
    }

    pub fn get_state(&self) -> NodeState {
        if self.is_drained_by_operator == Some(true) || self.has_application_failed {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_during_the_start_overrides_the_registration() {
        for (is_drained, expected_state) in [(true, NodeState::Draining), (false, NodeState::Active)] {
            for (requested, registered) in [(Some(is_drained), !is_drained), (None, is_drained)] {
                let mut reasons = DrainReasons { is_drained_by_operator: requested, ..Default::default() };
                reasons.apply_registration(registered);
                assert_eq!(reasons.get_state(), expected_state);
            }
        }
    }
}
