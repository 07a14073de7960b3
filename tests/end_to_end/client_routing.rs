//! The Rust client's routing on real processes.

use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use pindb_client::{Client, ClientConfig, Method};
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Counter extends Entity {
  static migrations = ["CREATE TABLE counter (value INTEGER); INSERT INTO counter VALUES (0)"];

  increment() {
    return this.ctx.storage.sql.exec("UPDATE counter SET value = value + 1 RETURNING value").one().value;
  }

  echo(text) {
    return text;
  }

  fail() {
    throw Object.assign(new RangeError("no seats"), { code: "sold_out" });
  }
}
"#;
const BURST_CALL_COUNT: u64 = 3000;

#[tokio::test]
async fn first_calls_go_to_their_owners_and_a_burst_survives_failovers() {
    // Without rebalancing, only the faults change routes.
    let arguments = ["--nodes=7", "--sites=7", "--set=cluster.rebalance_delay_ms=3600000"];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let token =
        cluster.run_command(&["token", "create", "service", "--scope", "call"]).await.expect_success();
    let urls = vec![cluster.file.nodes[0].url.clone()];
    let client = Client::new(ClientConfig { urls, token, ..cluster.client.get_config().clone() }).unwrap();

    for (index, node) in cluster.file.nodes.iter().cycle().take(28).enumerate() {
        for name in [format!("ü {index}"), format!("site:{}:{index}", node.site)] {
            let counter = client.get_entity("Counter", &name).unwrap();
            assert_eq!(counter.call::<u64>("increment", ()).await.unwrap(), 1);
        }
    }
    let nodes = cluster.file.nodes.iter();
    let counts =
        join_all(nodes.map(|node| cluster.get_metric(&node.id, "pindb_forwarded_requests_total"))).await;
    // Without routes, 48 calls would be forwarded. A busy test machine can make an owner seem silent to a few.
    assert!(counts.iter().sum::<f64>() < 5.0, "{counts:?}");
    let table: Value = client.request_json(Method::GET, "/v1/routes?site=nowhere", None).await.unwrap();
    assert_eq!(table, json!({"urls": [], "partitions": []}));

    let counter = client.get_entity("Counter", "hot").unwrap();
    let exception = counter.call::<()>("fail", ()).await.unwrap_err().exception.unwrap();
    assert_eq!(*exception, json!({"name": "RangeError", "message": "no seats", "code": "sold_out"}));
    let large_text = "x".repeat(3 << 20);
    assert!(counter.read::<String>("echo", [&large_text]).await.unwrap() == large_text);

    for (round, answers_pings) in [(0, true), (1, false)] {
        let owner = cluster.wait_for_full_ensemble(&counter).await.owner;
        if answers_pings {
            cluster.set_node_faults(&owner, json!({"isolated": true})).await;
        } else {
            cluster.send_signal(&owner, Signal::STOP);
        }
        let calls = (0..BURST_CALL_COUNT).map(|_| counter.call::<u64>("increment", ()));
        let mut values = try_join_all(calls).await.unwrap();
        values.sort_unstable();
        assert!(values.into_iter().eq(round * BURST_CALL_COUNT + 1..=(round + 1) * BURST_CALL_COUNT));
    }
}

#[tokio::test]
async fn a_lookup_with_a_former_owner_waits_for_its_successor() {
    let arguments = ["--nodes=7", "--sites=7", "--set=cluster.rebalance_delay_ms=3600000"];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let location = cluster.wait_for_full_ensemble(&cluster.get_entity("Counter", "a")).await;
    let node = cluster.file.nodes.iter().find(|node| node.id != location.owner).unwrap();
    let find_owner_url = async |former_owner: &str, timeout_ms: u64| {
        let path = format!("/v1/entities/Counter/a/location?former_owner={former_owner}/");
        let request = cluster.build_request(&node.id, Method::GET, &path);
        send_request(request.header("Pindb-Timeout-Ms", timeout_ms)).await.1["url"].take()
    };
    assert_eq!(find_owner_url(&node.url, 3_600_000).await, location.url);
    let start_time = Instant::now();
    assert_eq!(find_owner_url(&location.url, 500).await, location.url);
    assert!(start_time.elapsed() >= Duration::from_millis(400));

    cluster.send_signal(&location.owner, Signal::STOP);
    assert_ne!(find_owner_url(&location.url, 3_600_000).await.as_str().unwrap(), location.url);
}

#[tokio::test]
async fn a_lookup_with_a_probe_names_only_an_owner_that_answers() {
    let arguments = ["--nodes=7", "--sites=7", "--set=cluster.rebalance_delay_ms=3600000"];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let location = cluster.wait_for_full_ensemble(&cluster.get_entity("Counter", "a")).await;
    let node = cluster.file.nodes.iter().find(|node| node.id != location.owner).unwrap();
    let find_owner_url = async || {
        let path = "/v1/entities/Counter/a/location?probe_owner=true";
        send_request(cluster.build_request(&node.id, Method::GET, path)).await.1["url"].take()
    };
    wait_until("the owner answers", async || (find_owner_url().await == location.url).then_some(())).await;
    cluster.send_signal(&location.owner, Signal::STOP);
    // The signal is delivered asynchronously.
    let health_request = || cluster.build_request(&location.owner, Method::GET, "/healthz");
    while health_request().timeout(Duration::from_millis(50)).send().await.is_ok() {}
    assert_ne!(find_owner_url().await, location.url);
}
