//! Site latency and network faults for a cluster on one machine.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::RwLock;
use pindb_protocol::{NodeId, SiteId};

use crate::Lane;
use crate::delay_queue::DelayQueue;
use crate::tcp_network::Direction;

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

    /// The delay of the frames that this node sends on a connection with `site`.
    ///
    /// Each delayed frame wakes a thread, which a real network would not. The log's messages are nearly all answered on
    /// their own connection, so the side that opened it applies the whole round trip.
    pub(crate) fn get_link_delay(&self, site: &SiteId, lane: Lane, direction: Direction) -> Duration {
        let round_trip = self.round_trips.get(site).copied().unwrap_or_default();
        match (lane, direction) {
            (Lane::Log | Lane::Lease, Direction::Outgoing) => round_trip,
            (Lane::Log | Lane::Lease, Direction::Incoming) => Duration::ZERO,
            (Lane::Control | Lane::Calls | Lane::Bulk | Lane::Streams, _) => round_trip / 2,
        }
    }

    /// Runs `transmit` after `link_delay` and the delay of the current faults.
    pub(crate) fn schedule_transmit(&self, link_delay: Duration, transmit: impl FnOnce() + Send + 'static) {
        let delay = self.faults.read().delay + link_delay;
        if delay.is_zero() {
            transmit();
        } else {
            self.delay_queue.schedule_action(delay, Box::new(transmit));
        }
    }
}
