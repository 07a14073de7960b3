//! Finds nodes that are alive but much slower than their peers.
//! See docs/internals/placement.md and journal/slow-nodes.md.
//!
//! The results only choose relays and start moves or recoveries, so a wrong one costs time and never an answer.

pub(crate) mod detector;
pub(crate) mod monitor;
mod probation;
pub(crate) mod stalled_hand_over;

use pindb_protocol::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Symptom {
    /// The node hands its partitions over. It is its own observer.
    Host,
    /// The node answers the observer's heartbeats or appends late.
    Relay,
    /// The node answers the observer's heartbeats in time, and its appends late.
    Disk,
}

impl Symptom {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::Relay => "relay",
            Self::Disk => "disk",
        }
    }
}

/// A node on probation, with the evidence that started it. Latencies exclude the round trip between the sites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowNode {
    pub node: NodeId,
    pub observer: NodeId,
    pub symptom: Symptom,
    pub latency_ms: u64,
    pub peer_latency_ms: u64,
}

/// The nodes that one observer has on probation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SlowNodeList {
    pub observer: NodeId,
    /// The observer's incarnation, and a number that rises with each of its lists.
    pub version: (u64, u64),
    pub nodes: Vec<SlowNode>,
}
