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
    // The call postpones the drain, which then waits for this work.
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
    // The drain waits for this work. An unanswered call would postpone the drain instead.
    let call = build_entity_request(cluster, Method::POST, "/call/transferInBackground");
    assert_eq!(send_request(call.json(&json!([NAME, 8000]))).await.0, 200);
    let entity = cluster.get_entity("Ledger", NAME);
    let count_entries =
        async || Some(entity.query_sql(&[Statement::new("SELECT * FROM entries")]).await.ok()?[0].rows.len());
    assert_eq!(count_entries().await, Some(1));
    send_request(cluster.build_request("node-1", Method::PUT, "/v1/nodes/node-2/drain")).await;
    // A draining partition starts no export, and has passed the check of the object store.
    wait_until("the drain has started", async || {
        let path = format!("/v1/entities/Ledger/{NAME}/database");
        let export = cluster.build_request("node-2", Method::GET, &path).header("pindb-timeout-ms", "500");
        (export.send().await.unwrap().status() == 503).then_some(())
    })
    .await;
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    wait_until("the transfer has ended", async || (count_entries().await? == 2).then_some(())).await;
    wait_until("the partition has closed", async || {
        let path = format!("/v1/entities/Ledger/{NAME}/sql");
        let write = cluster.build_request("node-2", Method::POST, &path).header("pindb-timeout-ms", "500");
        let body = json!({ "statements": [{ "sql": "DELETE FROM entries WHERE 0" }] });
        (send_request(write.json(&body)).await.0 == 503).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_closed_partition_answers_reads_until_the_object_store_lets_its_move_finish() {
    let cluster = start_cluster().await;
    let send_sql = |sql: &str| {
        send_request(
            build_entity_request(&cluster, Method::POST, "/sql")
                .json(&json!({ "statements": [{ "sql": sql }] })),
        )
    };
    stall_move(&cluster).await;
    let write = tokio::spawn(send_sql("INSERT INTO entries VALUES ('later')"));
    let (status, body) = send_sql("SELECT value FROM entries").await;
    assert_eq!((status, &body["results"][0]["rows"]), (200, &json!([["debit"], ["credit"]])), "{body}");
    assert!(!write.is_finished());
    cluster.set_object_store_faults(json!({})).await;
    assert_eq!(write.await.unwrap().0, 200);
    assert_eq!(send_sql("SELECT count(*) FROM entries").await.1["results"][0]["rows"], json!([[3]]));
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
async fn a_constructor_has_no_effect_on_a_former_owner() {
    let constructor = r#"constructor(ctx, env) {
      super(ctx, env);
      if (ctx.storage.sql.exec("SELECT * FROM entries").toArray().at(-1)?.value !== "credit") return;
      ctx.blockConcurrencyWhile(async () => {
        await env.Ledger.getByName("site:site-1:bonuses").appendValue("bonus");
        this.appendValue("granted");
      });
    }
    static migrations"#;
    let cluster = start_cluster_with_source(&APPLICATION.replace("static migrations", constructor)).await;
    let (bonuses, query) =
        (cluster.get_entity("Ledger", "site:site-1:bonuses"), [Statement::new("SELECT * FROM entries")]);
    assert_eq!(bonuses.query_sql(&query).await.unwrap()[0].rows.len(), 0);
    stall_move(&cluster).await;
    let path = format!("/v1/entities/Ledger/{NAME}/call/appendValue");
    let read = cluster.build_request("node-2", Method::POST, &path).header("pindb-read-only", "true");
    assert_ne!(send_request(read.header("pindb-timeout-ms", "3000")).await.0, 200);
    cluster.set_object_store_faults(json!({})).await;
    let write = build_entity_request(&cluster, Method::POST, "/call/appendValue").json(&[1]);
    assert_eq!(send_request(write).await.0, 200);
    assert_eq!(bonuses.query_sql(&query).await.unwrap()[0].rows.len(), 1);
}

#[tokio::test]
async fn a_former_owner_leaves_no_rejected_promise_in_a_module_variable() {
    let classes = r#"
      let price;
      export class Config extends Entity { getPrice() { return 5; } }
      export class Account extends Entity {
        constructor(ctx, env) {
          super(ctx, env);
          price ??= env.Config.getByName("site:site-1:config").getPrice();
        }
        getPrice() { return price; }
      }"#;
    // All entities of node-2's site must be in the stalled partition.
    let arguments = [&CLUSTER_ARGUMENTS[..], &["--set", "cluster.group_partitions_per_host=1"]].concat();
    let cluster = TestCluster::start_with_source(&format!("{APPLICATION}{classes}"), &arguments).await;
    let read_price = |class: &str, timeout_ms: u64| {
        let path = format!("/v1/entities/{class}/{NAME}/call/getPrice");
        let read = cluster.build_request("node-2", Method::POST, &path).header("pindb-read-only", "true");
        send_request(read.header("pindb-timeout-ms", timeout_ms))
    };
    stall_move(&cluster).await;
    let query = json!({ "statements": [{ "sql": "SELECT 1" }] });
    assert_eq!(send_request(build_entity_request(&cluster, Method::POST, "/sql").json(&query)).await.0, 200);
    let waiting_read = tokio::spawn(read_price("Account", 60_000));
    // The choice of an isolate is not deterministic, so this asserts that the former owner runs no JavaScript at all.
    let (status, body) = read_price("Config", 3000).await;
    assert_eq!(status, 503, "{body}");
    cluster.set_object_store_faults(json!({})).await;
    let (status, body) = waiting_read.await.unwrap();
    assert_eq!((status, &body["result"]), (200, &json!(5)), "{body}");
}

#[tokio::test]
async fn sql_writes_without_a_key_keep_their_order_on_a_former_owner() {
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
    assert_eq!(start_sql("SELECT 1").await.unwrap().unwrap().status(), 200);
    // Each attempt waits for a quorum round, so some are in flight when the route changes.
    cluster.set_node_faults("node-2", json!({ "delay_ms": 50 })).await;
    let mut writes = Vec::new();
    for index in 0..WRITE_COUNT {
        writes.push(start_sql(&format!("INSERT INTO entries VALUES ({index})")));
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    cluster.set_object_store_faults(json!({})).await;
    for write in writes {
        assert_eq!(write.await.unwrap().unwrap().status(), 200);
    }
    let response =
        start_sql("SELECT value FROM entries WHERE rowid > 2 ORDER BY rowid").await.unwrap().unwrap();
    let body: serde_json::Value = response.json().await.unwrap();
    assert_eq!(body["results"][0]["rows"], json!(Vec::from_iter((0..WRITE_COUNT).map(|index| [index]))));
}

#[tokio::test]
async fn a_drain_waits_for_a_call_that_outlasts_the_drain_timeout() {
    let arguments = ["--nodes", "5", "--sites", "5", "--set", "host.partition_drain_timeout_ms=100"];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let call = start_transfer(&cluster, 8000).await;
    cluster.run_command(&["node", "drain", "node-2"]).await.expect_success();
    let (status, body) = call.await.unwrap();
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn the_command_waits_for_a_move_that_a_call_postpones_past_the_request_timeout() {
    let cluster = start_cluster().await;
    let call = start_transfer(&cluster, 35_000).await;
    let output = cluster.run_command(&["entity", "move", "Ledger", NAME, "--node", "node-3"]).await;
    assert!(output.expect_success().contains("is on node-3"));
    let (status, body) = call.await.unwrap();
    assert_eq!(status, 200, "{body}");
}
