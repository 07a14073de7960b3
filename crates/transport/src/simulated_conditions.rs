//! Site latency and network faults for a cluster on one machine.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::RwLock;
use pindb_protocol::{NodeId, SiteId};

use crate::delay_queue::DelayQueue;

const RESET_DELAY: Duration = Duration::from_secs(2);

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

    pub(crate) fn can_send_to(&self, recipient: &NodeId) -> bool {
        !self.is_blocked(recipient) && !self.faults.read().blocked_recipients.contains(recipient)
    }

    /// Runs `reset` when a connection that has lost a frame would time out.
    pub(crate) fn schedule_reset(&self, reset: impl FnOnce() + Send + 'static) {
        self.delay_queue.schedule_action(RESET_DELAY, Box::new(reset));
    }

    /// Runs `transmit` after the one-way delay to `site`.
    pub(crate) fn schedule_transmit(&self, site: &SiteId, transmit: impl FnOnce() + Send + 'static) {
        let delay = self.faults.read().delay + self.round_trips.get(site).copied().unwrap_or_default() / 2;
        if delay.is_zero() {
            transmit();
        } else {
            self.delay_queue.schedule_action(delay, Box::new(transmit));
        }
    }
}
