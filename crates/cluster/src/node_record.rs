//! What a node tells the cluster about itself.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use pindb_protocol::{BootId, LogId, NodeId, NodeInstance, SiteId};
use pindb_transport::PeerAddress;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Host,
    Relay,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Host => "host",
            Self::Relay => "relay",
        })
    }
}

impl FromStr for Role {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    pub roles: Vec<Role>,
    /// The base URL of the node's HTTP API.
    pub url: String,
    /// The `host:port` of the node's peer listener.
    pub peer_address: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Active,
    /// The node hands off its partitions and leaves its ensembles.
    Draining,
    /// The node's coordinator cannot reach it.
    Down,
    /// The process exited after a hand-off.
    Stopped,
    /// An operator removed the node permanently.
    Removed,
}

impl NodeState {
    pub fn is_running(self) -> bool {
        matches!(self, Self::Active | Self::Draining)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    pub instance: NodeInstance,
    /// Rises with each registration of the node's id.
    pub incarnation: u64,
    /// Rises with each change that the node itself makes.
    pub version: u64,
    pub state: NodeState,
    pub site: SiteId,
    pub is_host: bool,
    pub is_relay: bool,
    pub is_coordinator: bool,
    pub has_hot_entity: bool,
    pub url: Arc<str>,
    pub peer_address: String,
    pub log_id: Option<LogId>,
    pub relays: Vec<NodeId>,
}

impl NodeRecord {
    pub fn for_absent_node(node_id: &NodeId, site: SiteId) -> Self {
        Self {
            instance: NodeInstance { node_id: node_id.clone(), boot_id: BootId(0) },
            incarnation: 0,
            version: 0,
            state: NodeState::Down,
            site,
            is_host: false,
            is_relay: false,
            is_coordinator: false,
            has_hot_entity: false,
            url: "".into(),
            peer_address: String::new(),
            log_id: None,
            relays: Vec::new(),
        }
    }

    pub fn node_id(&self) -> &NodeId {
        &self.instance.node_id
    }

    /// The record with the higher precedence wins. A coordinator sets `Down` without changing `version`, so the
    /// node's next version overrides it.
    pub fn get_precedence(&self) -> (u64, u64, bool) {
        (self.incarnation, self.version, self.state == NodeState::Down)
    }

    pub fn get_address(&self) -> PeerAddress {
        PeerAddress { site: self.site.clone(), address: self.peer_address.clone() }
    }
}
