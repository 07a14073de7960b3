//! Injects a scenario's fault into a temporary cluster.

use std::time::{Duration, Instant};

use anyhow::Context;
use pindb_client::{Client, ClientConfig, ClusterFile, Location, Method, NodeProcess};
use pindb_object_store::{Counters, Faults};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde_json::json;

use crate::Scenario;

const SHORT_PAUSE: Duration = Duration::from_millis(400);

pub struct FaultEndpoint(Client);

impl FaultEndpoint {
    pub fn new(cluster: &ClusterFile) -> anyhow::Result<Self> {
        Ok(Self(Client::new(ClientConfig::new([&cluster.fault_url], &cluster.token))?))
    }

    pub async fn set_faults(&self, path: &str, faults: &impl Serialize) -> anyhow::Result<()> {
        self.0.send_request(self.0.build_request(Method::PUT, path).json(faults)).await?;
        Ok(())
    }

    /// Gives the object store the latency and request limits of a cloud service.
    pub async fn simulate_cloud_object_store(&self) -> anyhow::Result<()> {
        let faults = Faults {
            latency_ms: 40.0,
            latency_p99_ms: Some(200.0),
            max_gets_per_second: Some(5_500.0),
            max_puts_per_second: Some(3_500.0),
            ..Faults::default()
        };
        self.set_faults("/object-store", &faults).await
    }

    pub async fn get_object_store_counters(&self) -> anyhow::Result<Counters> {
        Ok(self.0.request_json(Method::GET, "/object-store", None).await?)
    }
}

fn send_signal<'a>(nodes: impl IntoIterator<Item = &'a NodeProcess>, signal: Signal) -> anyhow::Result<()> {
    nodes.into_iter().try_for_each(|node| {
        let pid = Pid::from_raw(node.pid.try_into()?).context("a node's pid is 0")?;
        kill_process(pid, signal).with_context(|| format!("cannot signal {}", node.id))
    })
}

/// Applies the scenario's fault to the host at `location` or to its relays, and returns when it began.
pub async fn inject_fault(
    scenario: Scenario,
    cluster: &ClusterFile,
    location: &Location,
) -> anyhow::Result<Option<Instant>> {
    let host = cluster
        .nodes
        .iter()
        .find(|node| node.id == location.owner)
        .context("the owner is not a local node")?;
    let relays = cluster.nodes.iter().filter(|node| location.relays.contains(&node.id));
    let start = Instant::now();
    match scenario {
        Scenario::SlowRelays => {
            for relay in relays.take(2) {
                let faults = json!({"delay_ms": 50, "fsync_delay_ms": 50});
                FaultEndpoint::new(cluster)?.set_faults(&format!("/nodes/{}", relay.id), &faults).await?;
            }
        }
        Scenario::RelayDeath => send_signal(relays.take(1), Signal::KILL)?,
        Scenario::ShortPause => {
            send_signal([host], Signal::STOP)?;
            tokio::time::sleep(SHORT_PAUSE).await;
            send_signal([host], Signal::CONT)?;
        }
        Scenario::Handoff => send_signal([host], Signal::TERM)?,
        Scenario::HostDeath => send_signal([host], Signal::KILL)?,
        Scenario::HostPause => send_signal([host], Signal::STOP)?,
        Scenario::SiteDeath => {
            send_signal(cluster.nodes.iter().filter(|node| node.site == host.site), Signal::KILL)?
        }
        Scenario::HostAndRelaysDeath => send_signal(relays.take(2).chain([host]), Signal::KILL)?,
        _ => return Ok(None),
    }
    Ok(Some(start))
}
