//! `pindb node drain`, `undrain` and `remove`, and `pindb entity move` and `unpin`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use pindb_client::{Client, Method, encode_path_segment, format_entity_path};
use pindb_cluster::NodeStatus;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::connection::ConnectionOptions;
use crate::output::format_value;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The interval after a request that reads every host's log manifests.
const BUCKET_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A slow object store can delay a move for longer than the timeout of one request.
const MOVE_TIMEOUT_SECONDS: u64 = 300;

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Move a node's partitions and relay duties to other nodes. It stays drained across restarts
    Drain {
        /// How long to wait for the node to be empty
        #[arg(long, value_name = "SECONDS", default_value_t = MOVE_TIMEOUT_SECONDS)]
        timeout_seconds: u64,
        #[command(flatten)]
        node: NodeArguments,
    },
    /// Let a drained node take on work again
    Undrain(NodeArguments),
    /// Remove a stopped node permanently. Recoveries stop waiting for its disk, and its id cannot be reused
    Remove(NodeArguments),
}

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's id
    node_id: String,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl NodeArguments {
    async fn send_request(&self, method: Method, path_suffix: &str) -> anyhow::Result<Client> {
        let client = self.connection.connect()?;
        let path = format!("/v1/nodes/{}{path_suffix}", encode_path_segment(&self.node_id)?);
        client.request_json::<Value>(method, &path, None).await?;
        Ok(client)
    }
}

pub async fn run_node_command(command: NodeCommand) -> anyhow::Result<()> {
    match command {
        NodeCommand::Drain { node, timeout_seconds } => {
            let client = node.send_request(Method::PUT, "/drain").await?;
            wait_until_drained(&client, &node.node_id, Duration::from_secs(timeout_seconds)).await?;
            println!("{} is drained", node.node_id);
        }
        NodeCommand::Undrain(node) => {
            node.send_request(Method::DELETE, "/drain").await?;
            println!("{} is active", node.node_id);
        }
        NodeCommand::Remove(node) => {
            node.send_request(Method::DELETE, "").await?;
            println!("{} is removed", node.node_id);
        }
    }
    Ok(())
}

/// The list of nodes omits the logs that the answering node has not heard of, so the bucket must confirm its count.
async fn read_relayed_log_count(client: &Client, drain_path: &str) -> Result<usize, pindb_client::Error> {
    #[derive(Deserialize)]
    struct DrainProgress {
        relayed_log_count: usize,
    }
    Ok(client.request_json::<DrainProgress>(Method::GET, drain_path, None).await?.relayed_log_count)
}

async fn wait_until_drained(client: &Client, node_id: &str, timeout: Duration) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct NodeList {
        nodes: Vec<NodeStatus>,
    }
    let start_time = Instant::now();
    let progress = indicatif::ProgressBar::new_spinner();
    let drain_path = format!("/v1/nodes/{}/drain", encode_path_segment(node_id)?);
    let mut required_ids = BTreeSet::from([node_id.into()]);
    loop {
        let list: NodeList = client.request_json(Method::GET, "/v1/nodes", None).await?;
        // The counts omit the partitions and the log of a node without a `url`, whose record the answering node lacks.
        required_ids
            .extend(list.nodes.iter().filter(|node| !node.url.is_empty()).map(|node| node.id.clone()));
        let unknown_node =
            list.nodes.iter().find(|node| node.url.is_empty() && required_ids.contains(&node.id));
        let node = list.nodes.iter().find(|node| node.id.as_str() == node_id);
        let NodeStatus { partition_count, relayed_log_count, .. } = node.context("the node was removed")?;
        let mut poll_interval = POLL_INTERVAL;
        let message = match unknown_node {
            Some(unknown_node) => format!("the node that answers has not heard from {}", unknown_node.id),
            None if partition_count + relayed_log_count == 0 => {
                poll_interval = BUCKET_POLL_INTERVAL;
                match read_relayed_log_count(client, &drain_path).await {
                    Ok(0) => return Ok(()),
                    Ok(log_count) => format!(
                        "{node_id} still relays {log_count} logs of hosts that are unreachable or not recovered"
                    ),
                    Err(error) if error.kind.is_transient() => {
                        format!("cannot read the logs' relays: {error}")
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            None => format!(
                "{node_id} still owns {partition_count} partitions and relays {relayed_log_count} logs"
            ),
        };
        ensure!(
            start_time.elapsed() < timeout,
            "{message}; draining needs another active host and four active relays, and waits for running calls"
        );
        progress.set_message(message);
        tokio::time::sleep(poll_interval).await;
    }
}

#[derive(clap::Subcommand)]
pub enum EntityCommand {
    /// Move an entity to a host or a site, and pin it there
    Move {
        class: String,
        name: String,
        /// The id of a host
        #[arg(long, required_unless_present = "site", conflicts_with = "site")]
        node: Option<String>,
        /// The name of a site
        #[arg(long)]
        site: Option<String>,
    },
    /// Remove an entity's pin
    Unpin { class: String, name: String },
}

pub async fn run_entity_command(client: &Client, command: EntityCommand) -> anyhow::Result<()> {
    match command {
        EntityCommand::Move { class, name, node, site } => {
            let target = if node.is_some() { json!({ "node": node }) } else { json!({ "site": site }) };
            let path = format_entity_path(&class, &name)? + "/pin";
            let deadline = Instant::now() + Duration::from_secs(MOVE_TIMEOUT_SECONDS);
            let response: Value = loop {
                match client.request_json(Method::PUT, &path, Some(&target)).await {
                    Err(error) if error.code == "deadline_exceeded" && Instant::now() < deadline => {
                        eprintln!("{error}; waiting for up to {MOVE_TIMEOUT_SECONDS} s in all");
                        tokio::time::sleep(POLL_INTERVAL).await;
                    }
                    result => break result?,
                }
            };
            println!("{class}/{name} is on {}", format_value(&response["owner"]));
        }
        EntityCommand::Unpin { class, name } => {
            let path = format_entity_path(&class, &name)? + "/pin";
            client.request_json::<Value>(Method::DELETE, &path, None).await?;
        }
    }
    Ok(())
}
