//! The sites of a local cluster, the round trips between them, and its nodes.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::LocalClusterError;

const HOST_ROLE: &str = "host";
const RELAY_ROLE: &str = "relay";
const WRITE_QUORUM: usize = 3;
const MAX_NODE_COUNT: usize = 1_000;
const MAX_ROUND_TRIP_MS: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub sites: Vec<String>,
    /// One row and one column for each of `sites`. Without it no latency is added.
    #[serde(default)]
    pub round_trip_ms: Vec<Vec<f64>>,
    #[serde(rename = "node")]
    pub nodes: Vec<TopologyNode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TopologyNode {
    pub site: String,
    #[serde(default = "list_all_roles")]
    pub roles: Vec<String>,
}

fn list_all_roles() -> Vec<String> {
    vec![HOST_ROLE.to_owned(), RELAY_ROLE.to_owned()]
}

impl TopologyNode {
    pub fn is_host(&self) -> bool {
        self.roles.iter().any(|role| role == HOST_ROLE)
    }

    pub fn is_relay(&self) -> bool {
        self.roles.iter().any(|role| role == RELAY_ROLE)
    }
}

impl Topology {
    pub const DEFAULT_NODE_COUNT: usize = 9;
    pub const DEFAULT_SITE_COUNT: usize = 9;

    /// Assigns `node_count` nodes round robin to at most `site_count` sites, all `round_trip_ms` apart.
    pub fn new_uniform(
        node_count: usize,
        site_count: usize,
        round_trip_ms: f64,
    ) -> Result<Self, LocalClusterError> {
        if site_count == 0 || !(1..=MAX_NODE_COUNT).contains(&node_count) {
            return Err(LocalClusterError::Topology(format!(
                "expected {} to {MAX_NODE_COUNT} nodes and at least 1 site, found {node_count} nodes and \
                 {site_count} sites",
                WRITE_QUORUM + 1
            )));
        }
        let site_count = site_count.min(node_count);
        let sites: Vec<String> = (1..=site_count).map(|number| format!("site-{number}")).collect();
        let build_row =
            |row| (0..site_count).map(|column| if row == column { 0.0 } else { round_trip_ms }).collect();
        let build_node =
            |index| TopologyNode { site: String::clone(&sites[index % site_count]), roles: list_all_roles() };
        let topology = Self {
            round_trip_ms: (0..site_count).map(build_row).collect(),
            nodes: (0..node_count).map(build_node).collect(),
            sites,
        };
        topology.validate().map_err(LocalClusterError::Topology)?;
        Ok(topology)
    }

    /// Reads and validates a TOML file.
    pub fn load(path: &Path) -> Result<Self, LocalClusterError> {
        let text = std::fs::read_to_string(path).map_err(LocalClusterError::wrap_io("read", path))?;
        Self::parse(&text)
            .map_err(|reason| LocalClusterError::Topology(format!("{}: {reason}", path.display())))
    }

    fn parse(text: &str) -> Result<Self, String> {
        let topology: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        topology.validate()?;
        Ok(topology)
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        for (index, site) in self.sites.iter().enumerate() {
            if self.sites[..index].contains(site) {
                return Err(format!("`sites` lists {site:?} twice"));
            }
        }
        let site_count = self.sites.len();
        let is_square = self.round_trip_ms.len() == site_count
            && self.round_trip_ms.iter().all(|row| row.len() == site_count);
        if !is_square && !self.round_trip_ms.is_empty() {
            return Err(format!(
                "`round_trip_ms` must have {site_count} rows of {site_count} numbers, one for each site"
            ));
        }
        if let Some(value) =
            self.round_trip_ms.iter().flatten().find(|value| !(0.0..=MAX_ROUND_TRIP_MS).contains(*value))
        {
            return Err(format!("a round trip must be between 0 and {MAX_ROUND_TRIP_MS} ms, found {value}"));
        }
        for (number, node) in (1..).zip(&self.nodes) {
            if !self.sites.contains(&node.site) {
                return Err(format!("node {number} has the site {:?}, which is not in `sites`", node.site));
            }
            if node.roles.is_empty() || node.roles.iter().any(|role| role != HOST_ROLE && role != RELAY_ROLE)
            {
                return Err(format!(
                    "node {number} has the roles {:?}; expected \"host\", \"relay\" or both",
                    node.roles
                ));
            }
        }
        if self.count_hosts(None) == 0 {
            return Err("no node has the role \"host\"".to_owned());
        }
        let relay_count = self.nodes.iter().filter(|node| node.is_relay()).count();
        let required_count =
            WRITE_QUORUM + usize::from(self.nodes.iter().any(|node| node.is_host() && node.is_relay()));
        if relay_count < required_count {
            return Err(format!(
                "a write needs {WRITE_QUORUM} relays besides its host, so at least {required_count} nodes must be \
                 relays; found {relay_count}"
            ));
        }
        Ok(())
    }

    /// Counts the hosts in `site`, or in all sites.
    pub(crate) fn count_hosts(&self, site: Option<&str>) -> usize {
        self.nodes.iter().filter(|node| node.is_host() && site.is_none_or(|site| node.site == site)).count()
    }

    /// Returns the nonzero round trips from `site`, by destination site.
    pub(crate) fn get_round_trips_ms(&self, site: &str) -> BTreeMap<String, f64> {
        let row = self.sites.iter().zip(&self.round_trip_ms).find(|(candidate, _)| *candidate == site);
        let round_trips =
            row.into_iter().flat_map(|(_, row)| self.sites.iter().cloned().zip(row.iter().copied()));
        round_trips.filter(|(_, round_trip_ms)| *round_trip_ms > 0.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALID: &str = "sites = [\"a\", \"b\"]\nround_trip_ms = [[0, 12], [12, 0.5]]\n\
        [[node]]\nsite = \"a\"\nroles = [\"host\"]\n\
        [[node]]\nsite = \"b\"\nroles = [\"relay\"]\n\
        [[node]]\nsite = \"b\"\nroles = [\"relay\"]\n\
        [[node]]\nsite = \"a\"\nroles = [\"relay\"]\n";

    #[test]
    fn uniform_topology_has_no_empty_site() {
        let topology = Topology::new_uniform(5, 9, 10.0).unwrap();
        assert_eq!(topology.sites.len(), 5);
        assert_eq!(topology.count_hosts(Some("site-5")), 1);
        assert_eq!(topology.get_round_trips_ms("site-1").values().collect::<Vec<_>>(), [&10.0; 4]);
    }

    #[test]
    fn uniform_topology_rejects_impossible_sizes() {
        for (node_count, site_count, round_trip_ms) in
            [(0, 9, 0.0), (3, 3, 0.0), (9, 0, 0.0), (9, 9, -1.0), (9, 9, f64::NAN)]
        {
            assert!(Topology::new_uniform(node_count, site_count, round_trip_ms).is_err());
        }
    }

    #[test]
    fn file_with_byte_order_mark_and_crlf_parses_like_a_clean_one() {
        let topology = Topology::parse(VALID).unwrap();
        assert_eq!(topology.get_round_trips_ms("b"), [("a".to_owned(), 12.0), ("b".to_owned(), 0.5)].into());
        assert_eq!(Topology::parse(&format!("\u{feff}{}", VALID.replace('\n', "\r\n"))).unwrap(), topology);
    }

    #[test]
    fn errors_name_the_cause() {
        for (original, replacement, expected) in [
            ("[\"a\", \"b\"]", "[\"a\", \"a\"]", "twice"),
            ("[12, 0.5]", "[12]", "2 rows of 2"),
            ("site = \"b\"", "site = \"c\"", "\"c\""),
            ("\"host\"", "\"owner\"", "\"owner\""),
            ("\"host\"", "\"relay\"", "no node has the role"),
            ("\"relay\"", "\"host\"", "found 2"),
            ("roles", "role", "unknown field `role`"),
        ] {
            let message = Topology::parse(&VALID.replacen(original, replacement, 1)).unwrap_err();
            assert!(message.contains(expected), "{message}");
        }
    }
}
