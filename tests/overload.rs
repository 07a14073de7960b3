//! Clients that flood one entity and never back off lose their connections, and cost the others nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pindb_client::Method;
use pindb_test_support::{TestCluster, send_request, wait_until};
use serde_json::json;
use tokio::task::JoinSet;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (note TEXT)"];

  append(note) {
    for (let index = 0; index < 200_000; index++);
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (?)", note);
  }

  countEntries() {
    return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM entries").one().count;
  }
}
"#;
const CONNECTION_COUNT: usize = 20;
const REQUESTS_PER_CONNECTION: usize = 50;

/// Returns the numbers of acknowledged calls and of those with an unknown outcome.
async fn repeat_request(
    client: reqwest::Client,
    request: reqwest::Request,
    is_stopped: Arc<AtomicBool>,
) -> (u64, u64) {
    let (mut acknowledged_count, mut unknown_count) = (0, 0);
    while !is_stopped.load(Ordering::Relaxed) {
        match client.execute(request.try_clone().unwrap()).await {
            Ok(response) if response.status() == 200 => acknowledged_count += 1,
            Ok(response) => assert!(
                response.status() == 429 && response.headers().contains_key("retry-after"),
                "{response:?}"
            ),
            Err(_) => unknown_count += 1,
        }
    }
    (acknowledged_count, unknown_count)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_refused_calls_is_shed_while_other_calls_succeed() {
    let arguments = "--nodes 6 --sites 6 --set host.max_queued_requests_per_entity=8 --set http.max_refusals_per_second=20";
    let cluster =
        TestCluster::start_with_source(APPLICATION, &arguments.split(' ').collect::<Vec<_>>()).await;
    let entity = cluster.get_entity("Ledger", "hot");
    let location = cluster.wait_for_full_ensemble(&entity).await;
    let build_request = |name: &str, note_bytes: usize| {
        let path = format!("/v1/entities/Ledger/{name}/call/append");
        cluster.build_request(&location.owner, Method::POST, &path).json(&["x".repeat(note_bytes)])
    };
    let (mut floods, is_stopped) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
    for _ in 0..CONNECTION_COUNT {
        let client = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
        for _ in 0..REQUESTS_PER_CONNECTION {
            floods.spawn(repeat_request(
                client.clone(),
                build_request("hot", 1).build().unwrap(),
                is_stopped.clone(),
            ));
        }
    }
    wait_until("the owner has closed a connection", async || {
        (cluster.get_metric(&location.owner, "pindb_http_shed_connections_total").await > 0.0).then_some(())
    })
    .await;
    for index in 0..20 {
        let (status, body) = send_request(build_request(&format!("cold-{index}"), 1 << index)).await;
        assert_eq!(status, 200, "{body}");
    }

    is_stopped.store(true, Ordering::Relaxed);
    let (acknowledged_counts, unknown_counts): (Vec<u64>, Vec<u64>) =
        floods.join_all().await.into_iter().unzip();
    let min_count: u64 = acknowledged_counts.iter().sum();
    let expected = min_count..=min_count + unknown_counts.iter().sum::<u64>();
    let entry_count = entity.read("countEntries", json!([])).await.unwrap();
    assert!(min_count > 0 && expected.contains(&entry_count), "{entry_count} entries, expected {expected:?}");
    assert_eq!(entity.get_location().await.unwrap().epoch, location.epoch);
}

#[tokio::test]
async fn idle_connections_do_not_keep_new_clients_out() {
    let arguments = "--nodes 4 --sites 4 --set http.max_connections=32 --set http.idle_timeout_ms=3600000";
    let cluster = TestCluster::start(&arguments.split(' ').collect::<Vec<_>>()).await;
    let connect = async || {
        let client = reqwest::Client::builder().no_proxy().pool_idle_timeout(None).build().unwrap();
        let request = cluster.build_request("node-1", Method::GET, "/healthz").build().unwrap();
        client.execute(request).await.ok()?.bytes().await.ok().map(|_| client)
    };
    let mut idle_clients = Vec::new();
    while let Some(client) = connect().await {
        idle_clients.push(client);
        assert!(idle_clients.len() <= 32);
    }
    wait_until("the node accepts a connection", connect).await;
}
