//! Site latency and network faults for a cluster on one machine.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::RwLock;
use pindb_protocol::{NodeId, SiteId};

use crate::delay_queue::DelayQueue;

#[derive(Clone, Debug, Default)]
pub struct NetworkFaults {
    /// Drops the traffic with all other nodes.
    pub is_isolated: bool,
    /// Drops the traffic with these nodes in both directions.
    pub blocked_nodes: Vec<NodeId>,
    /// Drops only what this node sends to these nodes.
    pub blocked_recipients: Vec<NodeId>,
    /// Added to everything that this node sends.
    pub delay: Duration,
}

pub struct SimulatedConditions {
    round_trips: BTreeMap<SiteId, Duration>,
    faults: RwLock<NetworkFaults>,
    delay_queue: DelayQueue,
}

impl SimulatedConditions {
    /// `round_trips` holds the round trip from this node to each site.
    pub fn new(round_trips: BTreeMap<SiteId, Duration>) -> std::io::Result<Self> {
        Ok(Self { round_trips, faults: RwLock::default(), delay_queue: DelayQueue::start()? })
    }

    pub fn set_faults(&self, faults: NetworkFaults) {
        *self.faults.write() = faults;
    }

    pub(crate) fn is_blocked(&self, peer: &NodeId) -> bool {
        let faults = self.faults.read();
        faults.is_isolated || faults.blocked_nodes.contains(peer)
    }

    /// Runs `transmit` after the one-way delay to `recipient`, or never if the traffic is dropped.
    pub(crate) fn schedule_transmit(
        &self,
        recipient: &NodeId,
        site: &SiteId,
        transmit: impl FnOnce() + Send + 'static,
    ) {
        if self.is_blocked(recipient) || self.faults.read().blocked_recipients.contains(recipient) {
            return;
        }
        let delay = self.faults.read().delay + self.round_trips.get(site).copied().unwrap_or_default() / 2;
        if delay.is_zero() {
            transmit();
        } else {
            self.delay_queue.schedule_action(delay, Box::new(transmit));
        }
    }
}
