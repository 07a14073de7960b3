//! A write that only its owner's site holds is not acknowledged.

use pindb_client::Method;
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

#[tokio::test]
async fn writes_wait_for_the_archive_while_the_other_site_is_down_and_after_a_restart_without_it() {
    let topology = tempfile::NamedTempFile::new().unwrap();
    let nodes = [("a", "host"), ("a", "relay"), ("a", "relay"), ("a", "relay"), ("b", "relay")]
        .map(|(site, role)| format!("[[node]]\nsite = '{site}'\nroles = ['{role}']\n"));
    let text = format!("sites = ['a', 'b']\nround_trip_ms = [[0, 0], [0, 0]]\n{}", nodes.concat());
    std::fs::write(&topology, text).unwrap();
    let arguments = ["--topology", topology.path().to_str().unwrap()];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    cluster.stop_process("node-5", Signal::KILL).await;
    assert_writes_need_archive(&cluster).await;

    for node_id in LOCAL_IDS {
        cluster.stop_process(node_id, Signal::TERM).await;
    }
    LOCAL_IDS.into_iter().for_each(|node_id| cluster.start_process(node_id));
    cluster.wait_until_ready("node-1").await;
    assert_writes_need_archive(&cluster).await;
}
