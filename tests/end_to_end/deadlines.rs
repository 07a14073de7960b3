//! Every request ends by its deadline, and work that nobody awaits stops.

use std::time::Duration;

use futures::future::join_all;
use pindb_client::Method;
use pindb_test_support::{Signal, TEST_TIMEOUT, TestCluster, send_request};
use reqwest::RequestBuilder;
use serde_json::json;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Probe extends Entity {
  getLength(text) { return text.length; }

  async sendText(name, length) {
    return this.env.Probe.getByName(name).getLength("x".repeat(length)).catch((error) => error.code);
  }

  async wait(delayMs, shouldLoop) {
    await scheduler.wait(delayMs);
    while (shouldLoop);
  }
}
"#;
const SMALL_CLUSTER: [&str; 4] = ["--nodes", "4", "--sites", "4"];

async fn start_cluster() -> TestCluster {
    TestCluster::start_with_source(APPLICATION, &SMALL_CLUSTER).await
}

/// Builds a request through node-1 to an entity of node-2.
fn build_forwarded_request(cluster: &TestCluster, method: Method, suffix: &str) -> RequestBuilder {
    cluster.build_request("node-1", method, &format!("/v1/entities/Probe/site:site-2:a/{suffix}"))
}

fn build_forwarded_query(cluster: &TestCluster, sql: &str) -> RequestBuilder {
    build_forwarded_request(cluster, Method::POST, "query").json(&json!({ "statements": [{ "sql": sql }] }))
}

#[tokio::test]
async fn requests_end_by_their_deadline_while_the_object_store_and_the_owner_are_silent() {
    let cluster = start_cluster().await;
    assert_eq!(send_request(build_forwarded_query(&cluster, "SELECT 1")).await.0, 200);
    cluster.set_object_store_faults(json!({ "latency_ms": 600_000 })).await;
    cluster.send_signal("node-2", Signal::STOP);
    let requests = [
        cluster.build_request("node-1", Method::GET, "/v1/changes"),
        cluster.build_request("node-1", Method::GET, "/v1/entities"),
        build_forwarded_request(&cluster, Method::GET, "database"),
        build_forwarded_query(&cluster, "SELECT 1").header("pindb-cancellable", "true"),
    ];
    let send_with_deadline =
        |request: RequestBuilder| send_request(request.header("pindb-timeout-ms", "200"));
    let responses =
        tokio::time::timeout(Duration::from_secs(15), join_all(requests.map(send_with_deadline))).await;
    for (status, body) in responses.unwrap() {
        assert_eq!((status, &body["error"]["outcome"]), (504, &json!("not_applied")), "{body}");
    }
}

#[tokio::test]
async fn a_forwarded_query_stops_when_its_client_has_gone() {
    let cluster = start_cluster().await;
    assert_eq!(send_request(build_forwarded_query(&cluster, "SELECT 1")).await.0, 200);
    let sql =
        "WITH RECURSIVE numbers AS (SELECT 1 UNION ALL SELECT 1 FROM numbers) SELECT count(*) FROM numbers";
    let query = build_forwarded_query(&cluster, sql)
        .header("pindb-timeout-ms", (10 * TEST_TIMEOUT.as_millis()).to_string());
    assert!(query.timeout(Duration::from_secs(1)).send().await.unwrap_err().is_timeout());
    assert_eq!(send_request(build_forwarded_query(&cluster, "SELECT 1")).await.0, 200);
}

#[tokio::test]
async fn an_entity_call_that_is_too_large_to_forward_is_refused() {
    let cluster = start_cluster().await;
    let request = build_forwarded_request(&cluster, Method::POST, "call/sendText")
        .json(&json!(["site:site-1:b", 65 << 20]));
    assert_eq!(send_request(request).await.1["result"], "too_large");
}

#[tokio::test]
async fn calls_without_an_effect_start_again_after_a_loop_in_their_isolate() {
    let settings = ["--set", "host.max_turn_cpu_ms=200", "--set", "host.max_queue_ms=60000"];
    let cluster = TestCluster::start_with_source(APPLICATION, &[SMALL_CLUSTER, settings].concat()).await;
    let call_wait = async |name: String, arguments| {
        let path = format!("/v1/entities/Probe/site:site-1:{name}/call/wait");
        send_request(cluster.build_request("node-1", Method::POST, &path).json(&arguments)).await.0
    };
    assert_eq!(call_wait("first".into(), json!([1, false])).await, 200);
    let waiters = join_all((0..200).map(|index| call_wait(index.to_string(), json!([3000, false]))));
    let (statuses, loop_status) = tokio::join!(waiters, async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        call_wait("loop".into(), json!([1, true])).await
    });
    assert_eq!((statuses, loop_status), (vec![200; 200], 422));
}
