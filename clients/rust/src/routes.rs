//! Chooses the node for each attempt. Any node forwards to the owner, so a stale route costs one hop.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use http::Uri;
use rand::seq::IteratorRandom;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::network::Network;
use crate::node::{Node, parse_url, uses_tls};
use crate::route_table::{Route, RouteTable};

/// Past this many tables, those of sites that do not exist are dropped.
const MAX_TABLE_COUNT: usize = 1024;
/// Without a usable configured node, calls spread over this many others. The order of a `HashMap` differs between clients.
const MAX_FALLBACK_NODES: usize = 8;

/// An entity's position in the routes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RouteKey {
    /// The site of the entity's placement group, or `None` for the default group.
    pub site: Option<Arc<str>>,
    pub hash: u64,
}

impl RouteKey {
    pub fn new(class: &str, name: &str) -> Self {
        let site = name.strip_prefix("site:").and_then(|rest| rest.split_once(':'));
        Self {
            site: site.map(|(site, _)| site.into()),
            hash: xxh3_64([class, "\0", name].concat().as_bytes()),
        }
    }
}

pub(crate) struct Routes {
    network: Arc<Network>,
    /// Never empty.
    configured_nodes: Vec<Arc<Node>>,
    nodes: HashMap<Uri, Arc<Node>>,
    tables: FxHashMap<Option<Arc<str>>, RouteTable>,
    /// The configured node that the latest readiness probe selected, for requests with streamed bodies.
    pub probed_node: Option<Arc<Node>>,
}

impl Routes {
    pub fn new(urls: Vec<Uri>, network: Arc<Network>) -> Self {
        let nodes: HashMap<_, _> =
            urls.into_iter().map(|url| (url.clone(), Node::new(url, true, network.clone()))).collect();
        Self {
            network,
            configured_nodes: nodes.values().cloned().collect(),
            nodes,
            tables: FxHashMap::default(),
            probed_node: None,
        }
    }

    /// Returns the node with a URL from the server, unless the URL is invalid or would downgrade from TLS.
    pub fn register_node(&mut self, url: &str) -> Option<Arc<Node>> {
        let url = parse_url(url).ok()?;
        if !uses_tls(&url) && self.configured_nodes.iter().all(|node| uses_tls(&node.url)) {
            return None;
        }
        let node =
            self.nodes.entry(url.clone()).or_insert_with(|| Node::new(url, false, self.network.clone()));
        node.is_advertised.store(true, Relaxed);
        Some(node.clone())
    }

    /// Wakes every request.
    pub fn notify_changes(&self) {
        self.nodes.values().for_each(|node| node.changes.notify_waiters());
        self.network.changes.notify_waiters();
    }

    /// Closes the connections to nodes that no route or request refers to.
    pub fn remove_unused_nodes(&mut self) {
        self.nodes.retain(|_, node| Arc::strong_count(node) > 1);
    }

    pub fn get_table(&self, key: &RouteKey) -> Option<&RouteTable> {
        self.tables.get(&key.site)
    }

    pub fn get_table_mut(&mut self, key: &RouteKey) -> &mut RouteTable {
        if self.tables.len() > MAX_TABLE_COUNT {
            self.tables.retain(|_, table| table.has_owners() || !table.is_initialized);
        }
        self.tables.entry(key.site.clone()).or_default()
    }

    pub fn get_route(&self, key: Option<&RouteKey>) -> Option<&Route> {
        Some(self.get_table(key?)?.get_route(key?.hash))
    }

    /// The configured nodes, from a random one on.
    fn iter_configured_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        let (head, tail) = self.configured_nodes.split_at(rand::random_range(0..self.configured_nodes.len()));
        tail.iter().chain(head)
    }

    /// Returns the first usable node that `is_excluded` does not name: the owner, the standby, a configured node, or
    /// any other. It reconnects in the background to the unusable nodes that it would have preferred.
    pub fn find_usable_node(
        &self,
        route: Option<&Route>,
        is_excluded: impl Fn(&Arc<Node>) -> bool,
    ) -> Option<Arc<Node>> {
        let check_node = |node: &&Arc<Node>| {
            let is_usable = node.is_usable();
            if !is_usable {
                node.reconnect_if_due();
            }
            is_usable && !is_excluded(node)
        };
        let mut route_nodes = route.into_iter().flat_map(|route| route.owner.iter().chain(&route.standby));
        let node = route_nodes.find(check_node).or_else(|| self.iter_configured_nodes().find(check_node));
        node.cloned().or_else(|| self.find_random_node(&is_excluded))
    }

    /// Returns any usable node that `is_excluded` does not name, unless only the configured ones are reachable.
    pub fn find_random_node(&self, is_excluded: impl Fn(&Arc<Node>) -> bool) -> Option<Arc<Node>> {
        let nodes = self.nodes.values().take_while(|_| !self.network.is_direct_access_failing());
        let nodes = nodes.filter(|node| node.is_usable() && !is_excluded(node));
        nodes.take(MAX_FALLBACK_NODES).choose(&mut rand::rng()).cloned()
    }

    /// The configured nodes in random rotation, with those that have failed last.
    pub fn list_configured_nodes(&self) -> Vec<Arc<Node>> {
        let mut nodes = Vec::from_iter(self.iter_configured_nodes().cloned());
        nodes.sort_by_cached_key(|node| node.get_failure_time());
        nodes
    }

    /// Returns a random configured node that has not failed, or else the one that failed longest ago.
    pub fn select_configured_node(&self) -> Arc<Node> {
        self.list_configured_nodes().swap_remove(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn route_keys_match_those_of_the_server() {
        for name in ["MF101", "site:lhr:Zürich ✈", "site:lhr", "site::a", "site:a:b:c", &"x".repeat(512)] {
            let expected = pindb_protocol::EntityKey::new("Flight", name).unwrap();
            let key = RouteKey::new("Flight", name);
            assert_eq!((key.site.as_deref(), key.hash), (expected.home_site(), expected.partition_hash()));
        }
        let documented_row =
            format!("| `Flight` | `MF101` | `{:016x}` |", RouteKey::new("Flight", "MF101").hash);
        assert!(include_str!("../../../docs/internals/client-algorithm.md").contains(&documented_row));
    }
}
