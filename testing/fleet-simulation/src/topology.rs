//! Delays and partitions between nodes, and a count of what each node sends and receives.

use std::collections::BTreeMap;
use std::f64::consts::TAU;
use std::time::Duration;

use pindb_executor::Environment;
use pindb_protocol::{NodeId, SiteId};
use pindb_transport::{Service, Transmission};
use rustc_hash::{FxHashMap, FxHashSet};

/// TCP, TLS and the `Hello`s take one each.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;

/// What one node used since its usage was last taken.
#[derive(Clone, Debug, Default)]
pub struct NodeUsage {
    /// Messages of the cluster service, sent and received.
    pub message_count: u64,
    pub message_bytes: u64,
    /// The nodes that it exchanged messages of any service with.
    pub peers: FxHashSet<usize>,
    pub store_request_count: u64,
}

/// Whether messages from the first node index to the second are lost.
pub(crate) type LinkFilter = Box<dyn Fn(usize, usize) -> bool + Send>;

/// Node `i` is in site `i % site_count`.
pub(crate) struct Topology {
    site_count: usize,
    pub is_blocked: LinkFilter,
    /// The upper bound of a random delay that is added to each message.
    pub max_jitter: Duration,
    /// Added to each message that a node sends to another.
    pub node_delays: BTreeMap<usize, Duration>,
    /// Added to the round trips between each site, by index, and all others.
    pub site_distances: BTreeMap<usize, Duration>,
    /// When the connection of each lane and pair of nodes opened or will open. With `None`, handshakes take no time.
    pub connection_times: Option<FxHashMap<(u8, usize, usize), Duration>>,
    pub usage: Vec<NodeUsage>,
}

pub(crate) fn format_node_id(index: usize) -> NodeId {
    format!("node-{index:04}").as_str().into()
}

pub(crate) fn parse_node_id(node_id: &NodeId) -> usize {
    node_id.as_str()["node-".len()..].parse().expect("the id comes from format_node_id")
}

pub(crate) fn format_site(index: usize) -> SiteId {
    format!("site-{index:02}").as_str().into()
}

impl Topology {
    pub fn new(site_count: usize) -> Self {
        Self {
            site_count,
            is_blocked: Box::new(|_, _| false),
            max_jitter: Duration::ZERO,
            node_delays: BTreeMap::new(),
            site_distances: BTreeMap::new(),
            connection_times: None,
            usage: Vec::new(),
        }
    }

    /// Sites lie on a circle, 10 ms from their neighbours. Of 40 sites, opposite ones are 127 ms apart.
    fn compute_round_trip(&self, sender: usize, recipient: usize) -> Duration {
        let step_count = (sender % self.site_count).abs_diff(recipient % self.site_count);
        let compute_chord =
            |step_count: usize| (TAU / 2.0 * step_count as f64 / self.site_count as f64).sin();
        let distances = [sender, recipient].map(|node| self.site_distances.get(&(node % self.site_count)));
        match step_count {
            0 => Duration::from_millis(1),
            _ => {
                Duration::from_millis(10).mul_f64(compute_chord(step_count) / compute_chord(1))
                    + distances.into_iter().flatten().sum::<Duration>()
            }
        }
    }

    pub fn route_message(
        &mut self,
        message: &Transmission<'_>,
        environment: &dyn Environment,
    ) -> Vec<Duration> {
        let (sender, recipient) = (parse_node_id(message.sender), parse_node_id(message.recipient));
        if (self.is_blocked)(sender, recipient) {
            return Vec::new();
        }
        for (node, peer) in [(sender, recipient), (recipient, sender)] {
            let usage = &mut self.usage[node];
            usage.peers.insert(peer);
            if message.service == Service::Cluster {
                usage.message_count += 1;
                usage.message_bytes += message.payload.len() as u64;
            }
        }
        let round_trip = self.compute_round_trip(sender, recipient);
        let mut delay = round_trip / 2;
        if let Some(connection_times) = &mut self.connection_times {
            let now = environment.get_monotonic_time();
            let connection = (message.lane as u8, sender.min(recipient), sender.max(recipient));
            let open_time = now + HANDSHAKE_ROUND_TRIP_COUNT * round_trip;
            delay += connection_times.entry(connection).or_insert(open_time).saturating_sub(now);
        }
        delay += self.node_delays.get(&sender).copied().filter(|_| sender != recipient).unwrap_or_default();
        if !self.max_jitter.is_zero() {
            delay += self.max_jitter.mul_f64(environment.generate_random() as f64 / u64::MAX as f64);
        }
        vec![delay]
    }
}
