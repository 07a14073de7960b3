//! Requests to a node that lacks its settings, the directory or cluster time, and listings while a node is absent.

use std::time::{Duration, Instant, UNIX_EPOCH};

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const APPLICATION: &str = r#"import { Entity } from "pindb:runtime"; export class Empty extends Entity {}"#;
const SQL_PATH: &str = "/v1/entities/Empty/a/sql";

async fn wait_until_listening(cluster: &TestCluster, node_id: &str) {
    let send_probe = async || cluster.build_request(node_id, Method::GET, "/healthz").send().await.ok();
    wait_until("the node listens", send_probe).await;
}

async fn kill_all_nodes(cluster: &TestCluster) {
    for node in &cluster.file.nodes {
        cluster.stop_process(&node.id, Signal::KILL).await;
    }
}

#[tokio::test]
async fn a_starting_node_applies_the_timeout_the_key_and_the_origin_of_a_request() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[r#"--set=http.cors_origins=["*"]"#]).await;
    cluster.stop_process("node-1", Signal::KILL).await;
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    cluster.start_process("node-1");
    wait_until_listening(&cluster, "node-1").await;

    for (scope, expected_outcome) in [("key", "unknown"), ("request", "not_applied")] {
        let request = (cluster.build_request("node-1", Method::POST, SQL_PATH))
            .header("idempotency-key", "a")
            .header("pindb-outcome", scope)
            .header("pindb-timeout-ms", 50)
            .header("origin", "https://example.com");
        // A request without a timeout waits for 10 s.
        let response = request.timeout(Duration::from_secs(9)).send().await.unwrap();
        assert_eq!(response.headers()["access-control-allow-origin"], "https://example.com");
        assert_eq!(response.json::<Value>().await.unwrap()["error"]["outcome"], expected_outcome);
    }
}

#[tokio::test]
async fn a_node_that_starts_while_isolated_becomes_ready_when_the_isolation_ends() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    cluster.stop_process("node-2", Signal::KILL).await;
    cluster.set_node_faults("node-2", json!({ "isolated": true })).await;
    cluster.start_process("node-2");
    wait_until_listening(&cluster, "node-2").await;
    let readiness = cluster.build_request("node-2", Method::GET, "/readyz").send().await.unwrap();
    assert_eq!(readiness.text().await.unwrap(), "the node is starting\n");

    cluster.set_node_faults("node-2", json!({})).await;
    cluster.wait_until_ready("node-2").await;
}

#[tokio::test]
async fn the_first_nodes_to_start_do_not_trust_their_wrong_clocks() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--sites", "6"]).await;
    let expiry_time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 3_600_000;
    let permissions = json!({ "scopes": ["call"], "expiry_time_ms": expiry_time_ms });
    let (_, created) =
        send_request(cluster.build_request("node-1", Method::POST, "/v1/tokens/a").json(&permissions)).await;
    let get_status = async |timeout_ms: u64| {
        let (client, request) = cluster
            .build_request("node-1", Method::GET, "/v1/nodes")
            .header("pindb-timeout-ms", timeout_ms)
            .build_split();
        let mut request = request.unwrap();
        let authorization = format!("Bearer {}", created["token"].as_str().unwrap());
        request.headers_mut().insert("authorization", authorization.parse().unwrap());
        client.execute(request).await.unwrap().status().as_u16()
    };
    kill_all_nodes(&cluster).await;
    for node_id in ["node-1", "node-2"] {
        cluster.set_node_faults(node_id, json!({ "wall_clock_offset_ms": 7_200_000 })).await;
    }
    ["node-1", "node-2", "node-3"].iter().for_each(|node_id| cluster.start_process(node_id));
    wait_until_listening(&cluster, "node-1").await;
    wait_until("node-1 knows three nodes", async || {
        let (_, body) = send_request(cluster.build_request("node-1", Method::GET, "/v1/nodes")).await;
        (body["nodes"].as_array()?.iter().filter(|node| node["state"] == "active").count() == 3).then_some(())
    })
    .await;

    assert_eq!(get_status(1000).await, 503);
    assert_eq!(cluster.get_metric("node-1", "pindb_clock_synchronized").await, 0.0);

    ["node-4", "node-5"].iter().for_each(|node_id| cluster.start_process(node_id));
    let status = wait_until("the token is checked", async || {
        Some(get_status(5000).await).filter(|&status| status != 503)
    });
    assert_eq!(status.await, 200);
}

#[tokio::test]
async fn a_node_without_the_directory_does_not_describe_the_cluster() {
    let arguments = ["--nodes", "4", "--sites", "1", "--set=cluster.node_timeout_ms=60000"];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let (_, body) = send_request(cluster.build_request("node-1", Method::GET, "/v1/nodes")).await;
    let mut nodes = body["nodes"].as_array().unwrap().iter();
    let member_id = nodes.find(|node| node["is_coordinator"] == false).unwrap()["id"].as_str().unwrap();
    // Any running node would replace the paused coordinator during a slow restart, and supply the directory.
    let signal_other_nodes = |signal| {
        for node in cluster.file.nodes.iter().filter(|node| node.id != member_id) {
            cluster.send_signal(&node.id, signal);
        }
    };
    signal_other_nodes(Signal::STOP);
    cluster.stop_process(member_id, Signal::KILL).await;
    cluster.start_process(member_id);
    wait_until("the node serves its routes", async || {
        let response = cluster.build_request(member_id, Method::GET, "/unknown").send().await.ok()?;
        (response.status() == 404).then_some(())
    })
    .await;

    for path in ["/v1/nodes", "/v1/status"] {
        let request = cluster.build_request(member_id, Method::GET, path).header("pindb-timeout-ms", 200);
        let (status, body) = send_request(request).await;
        assert_eq!(status, 503, "{body}");
    }
    signal_other_nodes(Signal::CONT);
    let body = wait_until("the node has joined", async || {
        let (status, body) = send_request(cluster.build_request(member_id, Method::GET, "/v1/nodes")).await;
        (status == 200).then_some(body)
    })
    .await;
    assert!(body["nodes"].as_array().unwrap().iter().all(|node| node["url"] != ""), "{body}");
}

#[tokio::test]
async fn a_listing_does_not_wait_for_a_silent_node_that_is_down() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--sites", "6"]).await;
    cluster.send_signal("node-2", Signal::STOP);

    wait_until("a listing ends before a query to node-2 would time out", async || {
        let request = cluster.build_request("node-1", Method::GET, "/v1/entities");
        (send_request(request.header("pindb-timeout-ms", 2000)).await.0 == 200).then_some(())
    })
    .await;
}

#[tokio::test]
async fn log_queries_and_changes_of_settings_do_not_wait_for_a_silent_node_that_is_down() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--sites", "6"]).await;
    cluster.send_signal("node-2", Signal::STOP);

    let mut token_paths = (0..).map(|index| format!("/v1/tokens/token-{index}"));
    wait_until("both requests end before a query to node-2 would time out", async || {
        let start_time = Instant::now();
        let token_path = token_paths.next()?;
        for (path, body, field) in [
            ("/v1/logs/query", json!({}), "failures"),
            (&token_path, json!({ "scopes": ["call"] }), "pending_nodes"),
        ] {
            let (_, response) =
                send_request(cluster.build_request("node-1", Method::POST, path).json(&body)).await;
            assert!(response[field]["node-2"].is_string(), "{response}");
        }
        (start_time.elapsed() < Duration::from_secs(3)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn the_time_before_a_starting_node_reads_a_request_counts_toward_its_timeout() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5", "--sites", "5"]).await;
    cluster.stop_process("node-1", Signal::KILL).await;
    cluster.send_signal(TestCluster::OBJECT_STORE, Signal::STOP);
    cluster.start_process("node-1");
    let address = cluster.get_node("node-1").url.trim_start_matches("http://");
    let mut stream = wait_until("the node listens", async || TcpStream::connect(address).await.ok()).await;
    let request = format!(
        "GET /v1/nodes HTTP/1.1\r\nhost: a\r\nconnection: close\r\nauthorization: Bearer {}\r\npindb-timeout-ms: 2800\r\n\r\n",
        cluster.file.token
    );
    stream.write_all(request.as_bytes()).await.unwrap();
    // The response to this probe shows that the node has begun to read requests, 3 s after its start.
    tokio::join!(wait_until_listening(&cluster, "node-1"), tokio::time::sleep(Duration::from_secs(3)));

    let mut response = String::new();
    let later_request =
        cluster.build_request("node-1", Method::GET, "/v1/nodes").header("pindb-timeout-ms", 2000);
    tokio::select! {
        biased;
        result = stream.read_to_string(&mut response) => drop(result.unwrap()),
        _ = later_request.send() => panic!("the request is unanswered 2 s after its timeout"),
    }
    assert!(response.starts_with("HTTP/1.1 503") && response.contains("not_applied"), "{response}");
}

#[tokio::test]
async fn unkeyed_calls_wait_for_the_successor_of_a_restarting_owner() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--sites", "6"]).await;
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    cluster.stop_process("node-2", Signal::KILL).await;
    cluster.start_process("node-2");
    wait_until_listening(&cluster, "node-2").await;

    let request = (cluster.build_request("node-1", Method::POST, "/v1/entities/Empty/site:site-2:a/sql"))
        .header("pindb-timeout-ms", 120_000)
        .json(&json!({ "statements": [{ "sql": "CREATE TABLE seats (name)" }] }));
    let response = tokio::spawn(send_request(request));
    tokio::time::sleep(Duration::from_millis(300)).await;
    cluster.set_object_store_faults(json!({})).await;
    let (status, body) = response.await.unwrap();
    assert_eq!(status, 200, "{body}");
}
