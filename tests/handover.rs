//! Moves, drains and shutdowns let started requests finish, and make new ones wait.

use std::time::Duration;

use pindb_client::{Method, Statement};
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::json;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (value)"];
  appendValue(value) { this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", value); }
  async transfer(name, delayMs) {
    this.appendValue("debit");
    await scheduler.wait(delayMs);
    await this.env.Ledger.getByName(name).appendValue("credit");
  }
}
"#;
/// An entity of node-2.
const NAME: &str = "site:site-2:a";

async fn start_cluster() -> TestCluster {
    let arguments = ["--nodes", "5", "--sites", "5", "--set", "host.partition_drain_timeout_ms=20000"];
    TestCluster::start_with_source(APPLICATION, &arguments).await
}

fn build_entity_request(cluster: &TestCluster, method: Method, suffix: &str) -> reqwest::RequestBuilder {
    let path = format!("/v1/entities/Ledger/{NAME}{suffix}");
    cluster.build_request("node-1", method, &path).header("pindb-timeout-ms", "60000")
}

/// Returns once the call, which calls its own entity after `delay_ms`, has started.
async fn start_transfer(
    cluster: &TestCluster,
    delay_ms: u64,
) -> tokio::task::JoinHandle<(u16, serde_json::Value)> {
    let request =
        build_entity_request(cluster, Method::POST, "/call/transfer").json(&json!([NAME, delay_ms]));
    let call = tokio::spawn(send_request(request));
    let entity = cluster.get_entity("Ledger", NAME);
    wait_until("the call has started", async || {
        entity.query_sql(&[Statement::new("SELECT * FROM entries")]).await.ok()?[0].rows.first().map(drop)
    })
    .await;
    call
}

#[tokio::test]
async fn a_drain_waits_for_a_call_within_its_partition_and_repeats_the_requests_for_the_owner() {
    let cluster = start_cluster().await;
    let export = build_entity_request(&cluster, Method::GET, "/database");
    let call = start_transfer(&cluster, 3000).await;
    let database = export.try_clone().unwrap().send().await.unwrap().bytes().await.unwrap();
    let drain = cluster.build_request("node-2", Method::PUT, "/v1/nodes/node-2/drain");
    assert_eq!(send_request(drain).await.0, 200);
    let wait_until_drained = async {
        wait_until("node-2 reports no partition", async || {
            let nodes = send_request(cluster.build_request("node-2", Method::GET, "/v1/nodes")).await.1;
            (nodes["nodes"][1]["partition_count"] == 0).then_some(())
        })
        .await;
        assert!(call.is_finished());
    };
    let repeat_requests = async {
        for index in 0.. {
            let is_last = call.is_finished();
            let fork = build_entity_request(&cluster, Method::POST, &format!("-fork-{index}/fork"));
            let import = build_entity_request(&cluster, Method::PUT, &format!("-import-{index}/database"));
            let requests = [
                export.try_clone().unwrap(),
                fork.json(&json!({ "from": NAME })),
                import.body(database.clone()),
            ];
            for response in futures::future::join_all(requests.map(|request| request.send())).await {
                let response = response.unwrap();
                assert_eq!(response.status(), 200, "{:?}", response.text().await);
            }
            if is_last {
                break;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(wait_until_drained, repeat_requests);
    let (status, body) = call.await.unwrap();
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn a_node_answers_a_long_forwarded_call_before_it_exits() {
    let cluster = start_cluster().await;
    let call = start_transfer(&cluster, 12_000).await;
    cluster.send_signal("node-1", Signal::TERM);
    let (status, body) = call.await.unwrap();
    assert_eq!(status, 200, "{body}");
    cluster.wait_until_exited("node-1").await;
}
