//! The fate of each message.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_transport::MemoryNetwork;

use crate::process::parse_node_index;
use crate::{Settings, Simulator, Step};

#[derive(Clone, Debug, Default)]
pub struct NetworkFaults {
    /// Pairs of sender and recipient between which every message is lost.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// Added to each message from or to a node.
    pub node_delays_ms: BTreeMap<usize, u64>,
    pub loss_fraction: f64,
    pub duplicate_fraction: f64,
    /// Each message is delayed by up to this much, which reorders messages.
    pub jitter_ms: u64,
    /// The fraction of messages that arrive seconds late.
    pub late_fraction: f64,
}

impl NetworkFaults {
    /// Blocks both directions between each of `nodes` and each of `other_nodes`.
    pub fn separate_nodes(&mut self, nodes: &[usize], other_nodes: &[usize]) {
        for &node in nodes {
            self.blocked_links.extend(other_nodes.iter().flat_map(|&other| [(node, other), (other, node)]));
        }
    }
}

const MAX_LATENESS_MS: u64 = 8000;

pub(crate) fn create_network(
    simulator: Arc<Simulator>,
    faults: Arc<Mutex<NetworkFaults>>,
    settings: &Settings,
) -> Arc<MemoryNetwork> {
    let (site_delay_ms, max_unarchived_bytes) =
        (settings.site_delay_ms, settings.log.max_unarchived_mib << 20);
    let network = MemoryNetwork::new();
    let mut random = simulator.fork_random();
    network.set_delivery_policy(move |message| {
        let link = (parse_node_index(message.sender), parse_node_index(message.recipient));
        simulator.record_step(link.0, Step::Send(message.service), message.payload);
        simulator.check_message(message, max_unarchived_bytes);
        if link.0 == link.1 {
            return vec![Duration::ZERO];
        }
        let faults = faults.lock();
        if faults.blocked_links.contains(&link) || random.f64() < faults.loss_fraction {
            return Vec::new();
        }
        let delay_ms = if message.sender_site == message.recipient_site { 0 } else { site_delay_ms }
            + [link.0, link.1].iter().filter_map(|node| faults.node_delays_ms.get(node)).max().unwrap_or(&0);
        let copy_count = 1 + usize::from(random.f64() < faults.duplicate_fraction);
        let generate_delay = |_| {
            let jitter_ms =
                if random.f64() < faults.late_fraction { MAX_LATENESS_MS } else { faults.jitter_ms };
            Duration::from_millis(delay_ms + random.u64(0..=jitter_ms))
        };
        (0..copy_count).map(generate_delay).collect()
    });
    network
}
