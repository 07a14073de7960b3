//! Moves, drains and shutdowns let started requests finish, and make new ones wait.

use std::time::{Duration, Instant};

use pindb_client::{Method, Statement};
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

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
  transferInBackground(name, delayMs) { this.ctx.waitUntil(this.transfer(name, delayMs)); }
}
"#;
/// An entity of node-2.
const NAME: &str = "site:site-2:a";
const CLUSTER_ARGUMENTS: [&str; 6] =
    ["--nodes", "5", "--sites", "5", "--set", "host.partition_drain_timeout_ms=20000"];

async fn start_cluster() -> TestCluster {
    start_cluster_with_source(APPLICATION).await
}

async fn start_cluster_with_source(source: &str) -> TestCluster {
    TestCluster::start_with_source(source, &CLUSTER_ARGUMENTS).await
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
    // The drain waits for this work too.
    let background_call = build_entity_request(&cluster, Method::POST, "/call/transferInBackground");
    let background_end_time = Instant::now() + Duration::from_secs(6);
    assert_eq!(send_request(background_call.json(&json!([NAME, 6000]))).await.0, 200);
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
            let is_last = call.is_finished() && Instant::now() > background_end_time;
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

#[tokio::test]
async fn a_shutdown_answers_the_first_request_of_a_new_connection() {
    let cluster = start_cluster().await;
    let address = cluster.get_node("node-1").url.strip_prefix("http://").unwrap();
    let mut sockets = Vec::new();
    while let Ok(socket) = TcpStream::connect(address).await {
        sockets.push(socket);
        if sockets.len() == 2 {
            cluster.send_signal("node-1", Signal::TERM);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    // The kernel may have completed the last connection between the node's last accept and its close of the listener.
    let (mut socket, mut response) = (sockets.swap_remove(sockets.len() - 2), String::new());
    socket.write_all(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response:?}");
    cluster.wait_until_exited("node-1").await;
}

/// Returns once the partition of `NAME` has closed, and its move waits for the failing object store.
async fn stall_move(cluster: &TestCluster) {
    // The drain waits for this work.
    let call = build_entity_request(cluster, Method::POST, "/call/transferInBackground");
    assert_eq!(send_request(call.json(&json!([NAME, 8000]))).await.0, 200);
    let entity = cluster.get_entity("Ledger", NAME);
    assert_eq!(entity.query_sql(&[Statement::new("SELECT * FROM entries")]).await.unwrap()[0].rows.len(), 1);
    send_request(cluster.build_request("node-1", Method::PUT, "/v1/nodes/node-2/drain")).await;
    // A draining partition starts no export, and has passed the check of the object store.
    wait_until("the drain has started", async || {
        let path = format!("/v1/entities/Ledger/{NAME}/database");
        let export = cluster.build_request("node-2", Method::GET, &path).header("pindb-timeout-ms", "500");
        (export.send().await.unwrap().status() == 503).then_some(())
    })
    .await;
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    wait_until("the partition has closed", async || {
        let path = format!("/v1/entities/Ledger/{NAME}/sql");
        let write = cluster.build_request("node-2", Method::POST, &path).header("pindb-timeout-ms", "500");
        let body = json!({ "statements": [{ "sql": "DELETE FROM entries WHERE 0" }] });
        (send_request(write.json(&body)).await.0 == 503).then_some(())
    })
    .await;
}

#[tokio::test]
async fn calls_without_a_key_keep_their_order_while_a_failover_waits_for_the_object_store() {
    const CALL_COUNT: u64 = 30;
    let cluster = start_cluster().await;
    let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    // One connection fixes the order of arrival.
    let start_call = |index: u64| {
        let request = build_entity_request(&cluster, Method::POST, "/call/appendValue").json(&[index]);
        tokio::spawn(client.execute(request.build().unwrap()))
    };
    assert_eq!(start_call(0).await.unwrap().unwrap().status(), 200);
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    cluster.stop_process("node-2", Signal::KILL).await;
    // A read can be repeated if it meets the connection to the dead owner.
    let read = cluster.build_request(
        "node-1",
        Method::POST,
        &format!("/v1/entities/Ledger/{NAME}/call/appendValue"),
    );
    assert_eq!(
        send_request(read.header("pindb-read-only", "true").header("pindb-timeout-ms", "1000")).await.0,
        503
    );
    // Each attempt passes through a relay, so most calls are in flight when the route changes.
    cluster.set_node_faults("node-1", json!({ "delay_ms": 100 })).await;
    let mut calls = Vec::new();
    for index in 1..CALL_COUNT {
        calls.push(start_call(index));
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    cluster.set_object_store_faults(json!({})).await;
    for call in calls {
        assert_eq!(call.await.unwrap().unwrap().status(), 200);
    }
    let query = json!({ "statements": [{ "sql": "SELECT value FROM entries ORDER BY rowid" }] });
    let body = send_request(build_entity_request(&cluster, Method::POST, "/sql").json(&query)).await.1;
    assert_eq!(body["results"][0]["rows"], json!(Vec::from_iter((0..CALL_COUNT).map(|index| [index]))));
}

#[tokio::test]
async fn reads_wait_and_writes_keep_their_order_while_a_move_waits_for_the_object_store() {
    const WRITE_COUNT: u64 = 30;
    let cluster = start_cluster().await;
    let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    // One connection fixes the order of arrival.
    let start_sql = |sql: &str| {
        let request = cluster
            .build_request("node-2", Method::POST, &format!("/v1/entities/Ledger/{NAME}/sql"))
            .header("pindb-timeout-ms", "60000")
            .json(&json!({ "statements": [{ "sql": sql }] }));
        tokio::spawn(client.execute(request.build().unwrap()))
    };
    stall_move(&cluster).await;
    let read = start_sql("SELECT value FROM entries ORDER BY rowid LIMIT 2");
    let mut writes = Vec::new();
    for index in 0..WRITE_COUNT {
        writes.push(start_sql(&format!("INSERT INTO entries VALUES ({index})")));
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    assert!(!read.is_finished());
    cluster.set_object_store_faults(json!({})).await;
    let body: serde_json::Value = read.await.unwrap().unwrap().json().await.unwrap();
    assert_eq!(body["results"][0]["rows"], json!([["debit"], ["credit"]]), "{body}");
    for write in writes {
        assert_eq!(write.await.unwrap().unwrap().status(), 200);
    }
    let response =
        start_sql("SELECT value FROM entries WHERE rowid > 2 ORDER BY rowid").await.unwrap().unwrap();
    let body: serde_json::Value = response.json().await.unwrap();
    assert_eq!(body["results"][0]["rows"], json!(Vec::from_iter((0..WRITE_COUNT).map(|index| [index]))));
}

#[tokio::test]
async fn a_drain_a_pin_and_a_shutdown_end_a_call_at_the_deadline() {
    let arguments = ["--nodes", "5", "--sites", "5", "--set", "host.partition_drain_timeout_ms=100"];
    for command in
        [&["node", "drain", "node-2"][..], &["entity", "move", "Ledger", NAME, "--node", "node-3"], &[]]
    {
        let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
        let call = start_transfer(&cluster, 55_000).await;
        match command {
            [] => cluster.send_signal("node-2", Signal::TERM),
            _ => drop(cluster.run_command(command).await.expect_success()),
        }
        let (status, body) = call.await.unwrap();
        assert_eq!((status, &body["error"]["outcome"]), (503, &json!("unknown")), "{command:?}: {body}");
    }
}
