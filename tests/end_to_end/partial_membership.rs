//! Answers of a node that has heard from only a part of the cluster.

use std::time::Duration;

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::json;

const APPLICATION: &str = r#"import { Entity } from "pindb:runtime"; export class Empty extends Entity {}"#;
const MINORITY_IDS: [&str; 4] = ["node-1", "node-2", "node-3", "node-4"];
const MAJORITY_IDS: [&str; 5] = ["node-5", "node-6", "node-7", "node-8", "node-9"];
const CLOCK_ERROR_SECONDS: f64 = 600.0;

async fn kill_nodes(cluster: &TestCluster, node_ids: &[&str]) {
    futures::future::join_all(node_ids.iter().map(|node_id| cluster.stop_process(node_id, Signal::KILL)))
        .await;
}

async fn wait_for_active_count(cluster: &TestCluster, expected_count: usize) {
    wait_until(&format!("node-1 knows {expected_count} active nodes"), async || {
        let response = cluster.build_request("node-1", Method::GET, "/v1/nodes").send().await.ok()?;
        let body: serde_json::Value = response.json().await.ok()?;
        let active_nodes = body["nodes"].as_array()?.iter().filter(|node| node["state"] == "active");
        (active_nodes.count() == expected_count).then_some(())
    })
    .await;
}

async fn advance_clocks(cluster: &TestCluster, node_ids: &[&str]) {
    for node_id in node_ids {
        cluster
            .set_node_faults(node_id, json!({ "wall_clock_offset_ms": CLOCK_ERROR_SECONDS as u64 * 1000 }))
            .await;
    }
}

async fn has_clock_offset(cluster: &TestCluster, expected_seconds: f64) -> bool {
    (cluster.get_metric("node-1", "pindb_clock_offset_seconds").await - expected_seconds).abs() < 10.0
}

async fn wait_for_clock_offset(cluster: &TestCluster, expected_seconds: f64) {
    let check_offset = async || has_clock_offset(cluster, expected_seconds).await.then_some(());
    wait_until(&format!("the clock of node-1 is {expected_seconds} s ahead of cluster time"), check_offset)
        .await;
}

/// Restarts node-1 and node-4, which then reach neither node-2 nor node-3.
async fn start_partitioned_cluster(options: &[&str]) -> TestCluster {
    let arguments = [&["--nodes", "4", "--sites", "3"], options].concat();
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    for node_id in ["node-1", "node-4"] {
        cluster.set_node_faults(node_id, json!({ "blocked_nodes": ["node-2", "node-3"] })).await;
    }
    kill_nodes(&cluster, &["node-1", "node-4"]).await;
    ["node-1", "node-4"].iter().for_each(|node_id| cluster.start_process(node_id));
    wait_for_active_count(&cluster, 2).await;
    cluster
}

#[tokio::test]
async fn four_wrong_clocks_that_start_first_do_not_overrule_the_object_store() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    kill_nodes(&cluster, &[&MINORITY_IDS[..], &MAJORITY_IDS].concat()).await;
    advance_clocks(&cluster, &MINORITY_IDS).await;
    MINORITY_IDS.iter().for_each(|node_id| cluster.start_process(node_id));
    wait_for_active_count(&cluster, MINORITY_IDS.len()).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(cluster.get_metric("node-1", "pindb_clock_synchronized").await, 0.0);

    MAJORITY_IDS.iter().for_each(|node_id| cluster.start_process(node_id));
    wait_for_clock_offset(&cluster, CLOCK_ERROR_SECONDS).await;
}

#[tokio::test]
async fn cluster_time_follows_only_a_majority_of_the_registered_nodes() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    kill_nodes(&cluster, &MAJORITY_IDS).await;
    advance_clocks(&cluster, &MINORITY_IDS).await;
    wait_for_active_count(&cluster, MINORITY_IDS.len()).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    wait_for_clock_offset(&cluster, CLOCK_ERROR_SECONDS).await;

    advance_clocks(&cluster, &["node-5"]).await;
    cluster.start_process("node-5");
    wait_for_clock_offset(&cluster, 0.0).await;
}

#[tokio::test]
async fn a_relay_of_unknown_hosts_is_not_reported_as_drained() {
    // After the failure timeout, the two nodes would close the other hosts' logs, and node-4 would really be drained.
    let cluster = start_partitioned_cluster(&["--set", "log.failure_timeout_ms=60000"]).await;
    // A node on the other side could not reach node-4, and would fail the command for that reason.
    let mut command = pindb_test_support::create_command(&["node", "drain", "node-4", "--timeout-seconds=1"]);
    command.args(["--url", &cluster.get_node("node-1").url, "--token", &cluster.file.token]);
    let output = pindb_test_support::run_command(&mut command, "").await;
    output.expect_failure("draining needs another active host");
    let (_, body) =
        send_request(cluster.build_request("node-1", Method::GET, "/v1/nodes/node-4/drain")).await;
    assert!(body["relayed_log_count"].as_u64() >= Some(2), "{body}");
}

#[tokio::test]
async fn an_unknown_node_that_answers_clients_is_not_removed() {
    let cluster = start_partitioned_cluster(&[]).await;
    let (status, body) =
        send_request(cluster.build_request("node-1", Method::DELETE, "/v1/nodes/node-2")).await;
    assert_eq!(status, 400, "{body}");
}

#[tokio::test]
async fn a_log_query_reports_the_unknown_nodes() {
    let cluster = start_partitioned_cluster(&[]).await;
    let query = cluster.build_request("node-1", Method::POST, "/v1/logs/query").json(&json!({}));
    let (_, body) = send_request(query).await;
    assert!(["node-2", "node-3"].iter().all(|node_id| body["failures"][node_id].is_string()), "{body}");
}
