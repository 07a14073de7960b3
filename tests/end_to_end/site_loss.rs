//! A write that only its owner's site holds is not acknowledged.

use std::sync::Arc;

use pindb_archive::{Archive, connect_object_store};
use pindb_client::Method;
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::NodeConfig;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::json;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue() { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (1)"); }
}
"#;
const LOCAL_IDS: [&str; 4] = ["node-1", "node-2", "node-3", "node-4"];

async fn append_value(cluster: &TestCluster) -> u16 {
    let request = cluster.build_request("node-1", Method::POST, "/v1/entities/Ledger/a/call/appendValue");
    send_request(request.header("pindb-timeout-ms", "3000").json(&json!([]))).await.0
}

async fn wait_for_write(cluster: &TestCluster) {
    wait_until("a write succeeds", async || (append_value(cluster).await == 200).then_some(())).await;
}

async fn assert_writes_need_archive(cluster: &TestCluster) {
    wait_for_write(cluster).await;
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    assert_ne!(append_value(cluster).await, 200);
    cluster.set_object_store_faults(json!({})).await;
    wait_for_write(cluster).await;
}

/// Site `a` has a host and three relays, which are `LOCAL_IDS`. Site `b` has one node for each of `remote_roles`.
async fn start_two_sites(remote_roles: &[&str]) -> TestCluster {
    let topology = tempfile::NamedTempFile::new().unwrap();
    let nodes: String = [("a", "host"), ("a", "relay"), ("a", "relay"), ("a", "relay")]
        .into_iter()
        .chain(remote_roles.iter().map(|role| ("b", *role)))
        .map(|(site, role)| format!("[[node]]\nsite = '{site}'\nroles = ['{role}']\n"))
        .collect();
    let text = format!("sites = ['a', 'b']\nround_trip_ms = [[0, 0], [0, 0]]\n{nodes}");
    std::fs::write(&topology, text).unwrap();
    let arguments = ["--topology", topology.path().to_str().unwrap()];
    TestCluster::start_with_source(APPLICATION, &arguments).await
}

async fn restart_nodes(cluster: &TestCluster, node_ids: &[&str]) {
    for node_id in node_ids {
        cluster.stop_process(node_id, Signal::TERM).await;
    }
    node_ids.iter().for_each(|node_id| cluster.start_process(node_id));
    cluster.wait_until_ready("node-1").await;
}

#[tokio::test]
async fn writes_wait_for_the_archive_while_the_other_site_is_down_and_after_a_restart_without_it() {
    let cluster = start_two_sites(&["relay"]).await;
    cluster.stop_process("node-5", Signal::KILL).await;
    assert_writes_need_archive(&cluster).await;

    restart_nodes(&cluster, &LOCAL_IDS).await;
    assert_writes_need_archive(&cluster).await;
}

#[tokio::test]
async fn writes_wait_for_the_archive_after_a_restart_with_the_remote_host_but_without_the_remote_relay() {
    let cluster = start_two_sites(&["relay", "host"]).await;
    // A drained host owns no partition, so node-1 is the writer.
    cluster.run_command(&["node", "drain", "node-6"]).await.expect_success();
    cluster.stop_process("node-5", Signal::KILL).await;
    restart_nodes(&cluster, &["node-6", "node-1", "node-2", "node-3", "node-4"]).await;
    wait_until("node-1 lists node-6 as running", async || {
        let (_, body) = send_request(cluster.build_request("node-1", Method::GET, "/v1/nodes")).await;
        let node = body["nodes"].as_array()?.iter().find(|node| node["id"] == "node-6")?;
        (node["state"] == "draining").then_some(())
    })
    .await;
    assert_writes_need_archive(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_wait_for_the_archive_while_the_registration_of_an_absent_node_is_damaged() {
    let cluster = start_two_sites(&["relay"]).await;
    let config_path = cluster.get_data_directory().join("config/node-1.toml");
    let config = NodeConfig::load_unvalidated(Some(&config_path), &[]).unwrap();
    let store = connect_object_store(&config.object_store).unwrap();
    let archive =
        Archive::new(store, config.archive, Arc::new(SystemEnvironment::default()), TaskScope::new());
    cluster.stop_process("node-5", Signal::KILL).await;
    cluster.run_command(&["node", "remove", "node-5"]).await.expect_success();
    let path = "cluster/nodes/node-5";
    let registration = archive.get_object(path).await.unwrap();
    archive.put_object(path, "damaged").await.unwrap();
    restart_nodes(&cluster, &LOCAL_IDS).await;
    assert_writes_need_archive(&cluster).await;

    // The repaired registration shows that node-5 was removed, so the cluster has no remote relay.
    archive.put_object(path, registration).await.unwrap();
    wait_until("a write succeeds without the object store", async || {
        wait_for_write(&cluster).await;
        cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
        let status = append_value(&cluster).await;
        cluster.set_object_store_faults(json!({})).await;
        (status == 200).then_some(())
    })
    .await;
}
