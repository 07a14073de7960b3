//! What the nodes report about themselves: readiness, ensembles and metrics.

use std::time::Duration;

use anyhow::ensure;
use pindb_client::{Client, Method};
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::ledger_client::fetch_json;

/// Unavailability that lasts this long after a fault has ended is a violation. It asserts no speed.
pub(crate) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const ENSEMBLE_SIZE: usize = 5;

#[derive(Deserialize)]
pub(crate) struct ClusterStatus {
    unowned_partition_count: usize,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Debug, Deserialize)]
pub(crate) struct NodeStatus {
    pub id: String,
    state: String,
    relays: Vec<String>,
    pub partition_count: usize,
    pub relayed_log_count: usize,
}

/// Returns the first success of `attempt`, or its first error after `deadline`.
pub(crate) async fn retry_until<T>(
    deadline: Instant,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

pub(crate) async fn wait_until_ok<T>(attempt: impl AsyncFnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    retry_until(Instant::now() + RECOVERY_TIMEOUT, attempt).await
}

pub(crate) async fn fetch_status(host: &Client) -> anyhow::Result<ClusterStatus> {
    Ok(fetch_json(host, "/v1/status", REQUEST_TIMEOUT).await?)
}

async fn fetch_text(host: &Client, path: &str) -> anyhow::Result<String> {
    Ok(host
        .send_request(host.build_request(Method::GET, path).timeout(REQUEST_TIMEOUT))
        .await?
        .text()
        .await?)
}

/// Succeeds if every host is ready, and sees an owner for each partition and a full ensemble for each node.
pub(crate) async fn check_health(hosts: &[Client]) -> anyhow::Result<()> {
    for host in hosts {
        fetch_text(host, "/readyz").await?;
        let url = &host.get_config().urls[0];
        let ClusterStatus { unowned_partition_count, nodes } = fetch_status(host).await?;
        ensure!(
            unowned_partition_count == 0,
            "{url} reports {unowned_partition_count} partitions without an owner"
        );
        for node in nodes {
            ensure!(node.state == "active" && node.relays.len() == ENSEMBLE_SIZE, "{url} reports {node:?}");
        }
    }
    Ok(())
}

/// Confirms each recovery that waits only because two relays are lost and others have restarted (R7), as an operator
/// who knows that no third disk is damaged.
pub(crate) async fn confirm_restarted_disks(client: &Client) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Recovery {
        log_id: String,
        message: String,
    }
    #[derive(Deserialize)]
    struct RecoveryList {
        recoveries: Vec<Recovery>,
    }
    let list: RecoveryList = fetch_json(client, "/v1/recoveries", REQUEST_TIMEOUT).await?;
    for recovery in list.recoveries.iter().filter(|recovery| recovery.message.contains("have restarted")) {
        let path = format!("/v1/recoveries/{}/accept-loss", recovery.log_id);
        client.send_request(client.build_request(Method::POST, &path).timeout(REQUEST_TIMEOUT)).await?;
    }
    Ok(())
}

/// Sums the samples whose name and labels start with `prefix`.
pub(crate) async fn sum_metric(hosts: &[Client], prefix: &str) -> anyhow::Result<f64> {
    let mut sum = 0.0;
    for host in hosts {
        let text = fetch_text(host, "/metrics").await?;
        for (_, value) in text.lines().filter_map(|line| line.strip_prefix(prefix)?.rsplit_once(' ')) {
            sum += value.parse::<f64>()?;
        }
    }
    Ok(sum)
}
