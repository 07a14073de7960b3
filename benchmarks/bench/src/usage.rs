//! Reads the servers' resource usage.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use pindb_client::{Client, ClientConfig, ClusterFile, Method};
use pindb_object_store::Counters;

use crate::faults::FaultEndpoint;
use crate::generator::Schedule;
use crate::placement::{Node, Placement};
use crate::report::ServerUsage;

pub struct NodeUsage {
    cpu_seconds: f64,
    pub resident_bytes: u64,
    peak_resident_bytes: u64,
    log_sent_bytes: u64,
}

pub struct UsageSample {
    /// The nodes that answered, by id.
    pub nodes: BTreeMap<String, NodeUsage>,
    object_store_cpu_seconds: Option<f64>,
    object_store: Option<Counters>,
}

pub struct UsageMonitor<'a> {
    placement: &'a Placement,
    clients: Vec<(&'a str, Client)>,
    cluster_file: Option<&'a ClusterFile>,
}

pub fn connect_to_node(placement: &Placement, node: &Node) -> anyhow::Result<Client> {
    Ok(Client::new(ClientConfig { urls: vec![node.url.clone()], ..placement.client.get_config().clone() })?)
}

/// Returns the user and system time of a process on this machine and of the children that it has reaped.
pub fn read_process_cpu_seconds(pid: u32) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let tick_fields = status.rsplit_once(") ")?.1.split(' ').skip(11).take(4);
    let ticks: Option<f64> = tick_fields.map(|field| field.parse::<f64>().ok()).sum();
    Some(ticks? / rustix::param::clock_ticks_per_second() as f64)
}

async fn read_node_usage(client: &Client) -> Option<NodeUsage> {
    let request = client.build_request(Method::GET, "/metrics").timeout(Duration::from_secs(2));
    let text = client.send_request(request).await.ok()?.text().await.ok()?;
    let find_metric =
        |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok());
    Some(NodeUsage {
        cpu_seconds: find_metric("process_cpu_seconds_total")?,
        resident_bytes: find_metric("process_resident_memory_bytes")? as u64,
        peak_resident_bytes: find_metric("process_peak_resident_memory_bytes").unwrap_or_default() as u64,
        log_sent_bytes: find_metric("pindb_log_sent_bytes_total").unwrap_or_default() as u64,
    })
}

impl<'a> UsageMonitor<'a> {
    pub fn new(placement: &'a Placement, cluster_file: Option<&'a ClusterFile>) -> anyhow::Result<Self> {
        let clients =
            placement.nodes.iter().map(|node| Ok((node.id.as_str(), connect_to_node(placement, node)?)));
        Ok(Self { placement, clients: clients.collect::<anyhow::Result<_>>()?, cluster_file })
    }

    pub async fn take_sample(&self) -> anyhow::Result<UsageSample> {
        let object_store_cpu_seconds =
            self.cluster_file.and_then(|file| read_process_cpu_seconds(file.object_store.pid));
        let object_store = match self.cluster_file {
            Some(file) => FaultEndpoint::new(file)?.get_object_store_counters().await.ok(),
            None => None,
        };
        let nodes = join_all(
            self.clients
                .iter()
                .map(async |(id, client)| Some((id.to_string(), read_node_usage(client).await?))),
        );
        Ok(UsageSample {
            nodes: nodes.await.into_iter().flatten().collect(),
            object_store_cpu_seconds,
            object_store,
        })
    }

    /// Returns what the servers used during the measured interval of `schedule`.
    pub async fn measure_usage(&self, schedule: Schedule) -> anyhow::Result<ServerUsage> {
        tokio::time::sleep_until(schedule.start.into()).await;
        let before = self.take_sample().await?;
        tokio::time::sleep_until(schedule.end.into()).await;
        let after = self.take_sample().await?;
        let mut usage = ServerUsage::default();
        for node in &self.placement.nodes {
            let Some((before, after)) = before.nodes.get(&node.id).zip(after.nodes.get(&node.id)) else {
                usage.unmeasured_node_count += 1;
                continue;
            };
            let cpu_seconds = (after.cpu_seconds - before.cpu_seconds).max(0.0);
            usage.cpu_seconds += cpu_seconds;
            usage.log_sent_bytes += after.log_sent_bytes.saturating_sub(before.log_sent_bytes);
            usage.peak_resident_bytes = usage.peak_resident_bytes.max(after.peak_resident_bytes);
            if self.placement.is_loaded(&node.id) {
                usage.host_cpu_seconds += cpu_seconds;
                usage.host_resident_bytes = usage.host_resident_bytes.max(after.resident_bytes);
            }
        }
        usage.cpu_seconds += before
            .object_store_cpu_seconds
            .zip(after.object_store_cpu_seconds)
            .map_or(0.0, |(before, after)| after - before);
        usage.object_store = before.object_store.zip(after.object_store).map(|(before, after)| Counters {
            put_count: after.put_count.saturating_sub(before.put_count),
            get_count: after.get_count.saturating_sub(before.get_count),
            put_bytes: after.put_bytes.saturating_sub(before.put_bytes),
            get_bytes: after.get_bytes.saturating_sub(before.get_bytes),
            stored_bytes: after.stored_bytes,
        });
        Ok(usage)
    }
}
