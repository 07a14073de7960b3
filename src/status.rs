//! `pindb status`.

use std::collections::{BTreeMap, BTreeSet};

use pindb_client::Method;
use pindb_cluster::{FailoverEvent, HostLoad, NodeState, NodeStatus, PinTarget, SlowNode, StandbyStatus};
use pindb_protocol::NodeId;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::connection::ConnectionOptions;
use crate::output::{format_time, format_value, print_table};

const MAX_LISTED_ROWS: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the full status as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(Deserialize)]
pub struct ClusterStatus {
    /// The responding node.
    node: NodeId,
    is_isolated: bool,
    partition_count: usize,
    unowned_partition_count: usize,
    pub nodes: Vec<NodeStatus>,
    loads: BTreeMap<NodeId, HostLoad>,
    standbys: BTreeMap<NodeId, StandbyStatus>,
    pins: Vec<Pin>,
    /// Absent from the status of a node of the previous release.
    #[serde(default)]
    slow_nodes: Vec<SlowNode>,
    failovers: Vec<FailoverEvent>,
    /// The full deployment, followed by the partial one.
    #[serde(default)]
    deployments: Vec<Value>,
}

impl ClusterStatus {
    /// A node that reaches at most half of the nodes cannot tell their failure from its own isolation.
    fn list_unreachable_nodes(&self) -> BTreeSet<&NodeId> {
        let expected = self.nodes.iter().filter(|node| node.state != NodeState::Stopped);
        let missing: BTreeSet<_> = (expected.clone())
            .filter(|node| node.id != self.node && (self.is_isolated || node.state == NodeState::Down))
            .map(|node| &node.id)
            .collect();
        if 2 * missing.len() >= expected.count() { missing } else { BTreeSet::new() }
    }
}

#[derive(Deserialize)]
struct Pin {
    class: String,
    name: String,
    target: PinTarget,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let response: Value =
        arguments.connection.connect()?.request_json(Method::GET, "/v1/status", None).await?;
    if arguments.json {
        println!("{response:#}");
        return Ok(());
    }
    let status: ClusterStatus = serde_json::from_value(response)?;
    print_summary(&status);
    print_nodes(&status);
    let slow_nodes = status.slow_nodes.iter().map(|slow| {
        let [latency, peer_latency] =
            [slow.latency_ms, slow.peer_latency_ms].map(|time| format!("{time} ms"));
        [
            slow.node.to_string(),
            slow.symptom.as_str().into(),
            slow.observer.to_string(),
            latency,
            peer_latency,
        ]
    });
    print_section(["SLOW NODE", "SYMPTOM", "OBSERVER", "LATENCY", "PEER LATENCY"], slow_nodes.collect());
    print_busiest_entities(&status);
    let pins = status.pins.iter().map(|Pin { class, name, target }| {
        let target = match target {
            PinTarget::Node(node_id) => format!("node {node_id}"),
            PinTarget::Site(site) => format!("site {site}"),
        };
        [format!("{class}/{name}"), target]
    });
    print_section(["PINNED ENTITY", "TARGET"], pins.collect());
    let failovers = status.failovers.iter().take(MAX_LISTED_ROWS).map(|event| {
        let duration = format!("{} ms", event.duration_ms);
        [event.host.to_string(), event.partition_count.to_string(), format_time(event.end_time_ms), duration]
    });
    print_section(["FAILED HOST", "PARTITIONS", "TAKEN OVER AT", "SINCE SUSPICION"], failovers.collect());
    Ok(())
}

pub fn print_section<const N: usize>(header: [&str; N], rows: Vec<[String; N]>) {
    if !rows.is_empty() {
        println!();
        print_table(header, rows);
    }
}

pub fn print_summary(status: &ClusterStatus) {
    let ClusterStatus { nodes, partition_count, unowned_partition_count, .. } = status;
    let unreachable_count = status.list_unreachable_nodes().len();
    if unreachable_count > 0 {
        println!("Nodes:      {} cannot reach {unreachable_count} of {}", status.node, nodes.len());
        println!("It may be isolated, so its figures may be outdated. Ask another node with --url.");
        return;
    }
    let active_count = nodes.iter().filter(|node| node.state == NodeState::Active).count();
    let site_count = nodes.iter().map(|node| &node.site).collect::<BTreeSet<_>>().len();
    println!("Nodes:      {active_count} of {} active\nSites:      {site_count}", nodes.len());
    println!(
        "Partitions: {} of {partition_count} served",
        partition_count.saturating_sub(*unowned_partition_count)
    );
    if *unowned_partition_count > 0 {
        println!(
            "If this lasts more than a few seconds, check the object store and run `pindb recovery list`."
        );
    }
    let ready_count: usize = status.standbys.values().map(|standbys| standbys.ready_partition_count).sum();
    let lag_ms = status.standbys.values().map(|standbys| standbys.lag_ms).max().unwrap_or(0);
    println!("Standbys:   {ready_count} of {partition_count} ready, at most {lag_ms} ms behind");
    match &status.deployments[..] {
        [full] => println!("Deployment: {}", full["id"]),
        [full, partial] => println!(
            "Deployment: {} on {}% of the entities, {} on the others",
            partial["id"], partial["percent"], full["id"]
        ),
        _ => {}
    }
}

fn print_nodes(status: &ClusterStatus) {
    let unreachable = status.list_unreachable_nodes();
    let rows = status.nodes.iter().map(|node| {
        let roles = node.roles.iter().map(ToString::to_string);
        let roles: Vec<_> = roles.chain(node.is_coordinator.then(|| "coordinator".into())).collect();
        [
            node.id.to_string(),
            node.site.to_string(),
            if unreachable.contains(&node.id) {
                "unreachable".into()
            } else {
                format_value(&json!(node.state))
            },
            roles.join(","),
            node.partition_count.to_string(),
            status
                .standbys
                .get(&node.id)
                .map_or("-".into(), |standbys| standbys.ready_partition_count.to_string()),
            status.loads.get(&node.id).map_or("-".into(), |load| format!("{:.0}", load.calls_per_second)),
            node.relayed_log_count.to_string(),
            node.relays.iter().map(NodeId::as_str).collect::<Vec<_>>().join(" "),
        ]
    });
    print_section(
        ["NODE", "SITE", "STATE", "ROLES", "PARTITIONS", "WITH STANDBY", "CALLS/S", "RELAYED LOGS", "RELAYS"],
        rows.collect(),
    );
}

pub fn print_busiest_entities(status: &ClusterStatus) {
    let loads = status.loads.iter();
    let mut entities: Vec<_> =
        loads.flat_map(|(host, load)| load.hot_entities.iter().map(move |entity| (host, entity))).collect();
    entities.retain(|(_, entity)| entity.calls_per_second >= 1.0);
    entities.sort_by(|(_, left), (_, right)| right.calls_per_second.total_cmp(&left.calls_per_second));
    let rows = entities.into_iter().take(MAX_LISTED_ROWS).map(|(host, entity)| {
        [
            format!("{}/{}", entity.class, entity.name),
            host.to_string(),
            format!("{:.0}", entity.calls_per_second),
        ]
    });
    print_section(["BUSIEST ENTITY", "HOST", "CALLS/S"], rows.collect());
}
