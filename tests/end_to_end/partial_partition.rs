//! Calls through a node that cannot reach their owner, while all other links work.

use pindb_client::Method;
use pindb_test_support::{TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class List extends Entity {
  static migrations = ["CREATE TABLE items (value INTEGER)"];

  append(value) {
    return this.ctx.storage.sql.exec("INSERT INTO items VALUES (?) RETURNING rowid", value).one().rowid;
  }

  async appendTo(name, count) {
    const target = this.env.List.getByName(name);
    return await Promise.all(Array.from({ length: count }, (_, index) => target.append(index)));
  }
}
"#;
const TARGET: &str = "site:site-2:target";
const CALL_COUNT: u64 = 12;

/// node-2 owns `TARGET`. node-1 has sent it no call.
async fn start_partitioned_cluster() -> TestCluster {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--sites", "6"]).await;
    assert_eq!(cluster.wait_for_full_ensemble(&cluster.get_entity("List", TARGET)).await.owner, "node-2");
    cluster.set_node_faults("node-2", json!({ "blocked_nodes": ["node-1"] })).await;
    cluster
}

fn send_call(
    cluster: &TestCluster,
    path: &str,
    arguments: Value,
    key: Option<String>,
) -> tokio::task::JoinHandle<Value> {
    let mut request = cluster.build_request("node-1", Method::POST, &format!("/v1/entities/List/{path}"));
    if let Some(key) = key {
        request = request.header("Idempotency-Key", key);
    }
    tokio::spawn(async move {
        let (_, body) = send_request(request.json(&arguments)).await;
        body.get("result").unwrap_or_else(|| panic!("a call failed: {body}")).clone()
    })
}

#[tokio::test]
async fn calls_keep_their_order_when_their_path_changes() {
    let cluster = start_partitioned_cluster().await;
    let count_forwarded = async || cluster.get_metric("node-1", "pindb_forwarded_requests_total").await;
    let mut calls = Vec::new();
    // No call is forwarded twice before the path fails, so until then the counter shows that a call has arrived.
    while cluster.get_metric("node-1", "pindb_forwarding_path_failures_total").await == 0.0 {
        let (forwarded_count, index) = (count_forwarded().await, calls.len());
        let key = (index % 2 == 1).then(|| index.to_string());
        calls.push(send_call(&cluster, &format!("{TARGET}/call/append"), json!([index]), key));
        let is_forwarded = async || (count_forwarded().await > forwarded_count).then_some(());
        wait_until("the call is forwarded", is_forwarded).await;
    }
    let expected = Vec::from_iter((1..=calls.len()).map(Value::from));
    assert_eq!(futures::future::try_join_all(calls).await.unwrap(), expected);
}

#[tokio::test]
async fn entity_calls_keep_their_order_when_their_path_changes() {
    let cluster = start_partitioned_cluster().await;
    let call = send_call(&cluster, "site:site-1:sender/call/appendTo", json!([TARGET, CALL_COUNT]), None);
    assert_eq!(call.await.unwrap(), Value::from_iter(1..=CALL_COUNT));
}
