//! Planned moves on real processes: no call fails, and no write is lost or applied twice.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pindb_client::{Entity, Method};
use pindb_test_support::{
    Signal, TestCluster, create_command, run_command, send_request, wait_until, write_application,
};
use serde_json::{Value, json};
use tokio::task::JoinSet;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Counter extends Entity {
  static migrations = ["CREATE TABLE counter (value INTEGER); INSERT INTO counter VALUES (0)"];

  increment() {
    return this.ctx.storage.sql.exec("UPDATE counter SET value = value + 1 RETURNING value").one().value;
  }
}
"#;

async fn start_cluster(settings: &[&str]) -> TestCluster {
    let mut arguments = vec!["--nodes", "6", "--sites", "3"];
    let common_settings = ["cluster.rebalance_delay_ms=1000", "cluster.rebalance_interval_ms=300"];
    arguments.extend(common_settings.iter().chain(settings).flat_map(|setting| ["--set", setting]));
    TestCluster::start_with_source(APPLICATION, &arguments).await
}

/// One client for each counter, which expects every increment to return the next value.
#[derive(Default)]
struct Workload {
    clients: JoinSet<()>,
    is_stopped: Arc<AtomicBool>,
}

impl Workload {
    fn add_client<F: Future<Output = u64> + Send>(&mut self, increment: impl Fn() -> F + Send + 'static) {
        let is_stopped = self.is_stopped.clone();
        self.clients.spawn(async move {
            for expected in 1.. {
                let is_last = is_stopped.load(Ordering::Relaxed);
                assert_eq!(increment().await, expected);
                if is_last {
                    return;
                }
            }
        });
    }

    /// Sends each call once, without an idempotency key, to `node_id`.
    fn start_without_retries(cluster: &TestCluster, node_id: &str, names: &[String]) -> Self {
        let mut workload = Self::default();
        for name in names {
            let path = format!("/v1/entities/Counter/{name}/call/increment");
            let request = cluster.build_request(node_id, Method::POST, &path).json(&json!([]));
            workload.add_client(move || {
                let response = send_request(request.try_clone().unwrap());
                async {
                    let (_, body) = response.await;
                    body["result"].as_u64().unwrap_or_else(|| panic!("a call failed: {body}"))
                }
            });
        }
        workload
    }

    async fn stop(self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.clients.join_all().await;
    }
}

async fn get_status(cluster: &TestCluster) -> Value {
    cluster.client.request_json(Method::GET, "/v1/status", None).await.unwrap()
}

async fn get_owner(counter: &Entity) -> String {
    counter.get_location().await.unwrap().owner
}

async fn find_names_on(cluster: &TestCluster, node_id: &str, count: usize) -> Vec<String> {
    let mut names = Vec::new();
    for name in (0..).map(|index| format!("counter-{index}")) {
        if names.len() == count {
            break;
        }
        if get_owner(&cluster.get_entity("Counter", &name)).await == node_id {
            names.push(name);
        }
    }
    names
}

#[tokio::test]
async fn drain_rebalance_and_remove_fail_no_call() {
    let cluster = start_cluster(&[]).await;
    let (entry_node, node_id) = (cluster.file.nodes[0].id.as_str(), cluster.file.nodes[1].id.as_str());
    let names = find_names_on(&cluster, node_id, 12).await;
    let forwarded_workload = Workload::start_without_retries(&cluster, entry_node, &names[..6]);
    let direct_workload = Workload::start_without_retries(&cluster, node_id, &names[6..]);

    cluster.run_command(&["node", "drain", node_id]).await.expect_success();
    let is_drained = async || {
        let node = &get_status(&cluster).await["nodes"][1];
        (node["state"] == "draining" && node["partition_count"] == 0).then_some(())
    };
    wait_until("the node is drained", is_drained).await;
    cluster.run_command(&["node", "undrain", node_id]).await.expect_success();
    let has_its_share =
        async || (get_status(&cluster).await["nodes"][1]["partition_count"] == 32).then_some(());
    wait_until("the node has its share again", has_its_share).await;
    direct_workload.stop().await;

    cluster.run_command(&["node", "remove", node_id]).await.expect_failure("still running");
    cluster.run_command(&["node", "drain", "other"]).await.expect_failure("not part of this cluster");
    cluster.stop_process(node_id, Signal::TERM).await;
    cluster.run_command(&["node", "remove", node_id]).await.expect_success();
    let is_unlisted =
        async || (!cluster.run_command(&["status"]).await.expect_success().contains(node_id)).then_some(());
    wait_until("the status omits the node", is_unlisted).await;
    cluster.start_process(node_id);
    cluster.wait_until_exited(node_id).await;
    forwarded_workload.stop().await;
    assert_eq!(get_status(&cluster).await["failovers"], json!([]));
}

#[tokio::test]
async fn entity_move_pins_one_entity() {
    let cluster = start_cluster(&[]).await;
    let nodes = &cluster.file.nodes;
    let names = find_names_on(&cluster, &nodes[1].id, 4).await;
    let workload = Workload::start_without_retries(&cluster, &nodes[0].id, &names);

    let output = cluster.run_command(&["entity", "move", "Counter", &names[0], "--node", &nodes[2].id]).await;
    assert!(output.expect_success().contains(&nodes[2].id));
    let site = &nodes.iter().find(|node| node.site != nodes[2].site).unwrap().site;
    let output = cluster.run_command(&["entity", "move", "Counter", &names[0], "--site", site]).await;
    assert_eq!(&cluster.get_node(output.expect_success().split_whitespace().last().unwrap()).site, site);
    for name in &names[1..] {
        assert_eq!(get_owner(&cluster.get_entity("Counter", name)).await, nodes[1].id);
    }
    let output = cluster.run_command(&["entity", "move", "Counter", &names[0], "--site", "nowhere"]).await;
    output.expect_failure("no active host");
    workload.stop().await;

    let expected_pins = json!([{ "class": "Counter", "name": names[0], "target": { "site": site } }]);
    let application = write_application(APPLICATION);
    let cluster = cluster.restart(Signal::TERM, &[application.path().to_str().unwrap()]).await;
    wait_until("the pin is loaded", async || {
        (get_status(&cluster).await["pins"] == expected_pins).then_some(())
    })
    .await;
    cluster.run_command(&["entity", "unpin", "Counter", &names[0]]).await.expect_success();
    wait_until("the pin is gone", async || (get_status(&cluster).await["pins"] == json!([])).then_some(()))
        .await;
}

#[tokio::test]
async fn hot_entities_move_apart() {
    let cluster = start_cluster(&["cluster.hot_entity_calls_per_second=5"]).await;
    let names = find_names_on(&cluster, &cluster.file.nodes[1].id, 2).await;
    let workload = Workload::start_without_retries(&cluster, &cluster.file.nodes[0].id, &names);
    let counters = [&names[0], &names[1]].map(|name| cluster.get_entity("Counter", name));
    let are_apart = async || (get_owner(&counters[0]).await != get_owner(&counters[1]).await).then_some(());
    wait_until("the counters have different owners", are_apart).await;
    workload.stop().await;
}

#[tokio::test]
async fn rolling_restart_fails_no_call() {
    let cluster = start_cluster(&[]).await;
    let mut workload = Workload::default();
    for index in 0..16 {
        let counter = cluster.get_entity("Counter", &format!("retried-{index}"));
        workload.add_client(move || {
            let counter = counter.clone();
            async move { counter.call("increment", [(); 0]).await.unwrap() }
        });
    }
    let nodes = &cluster.file.nodes;
    for (index, node) in nodes.iter().enumerate() {
        let names: Vec<String> = (0..16).map(|number| format!("round-{index}-{number}")).collect();
        let forwarded_workload =
            Workload::start_without_retries(&cluster, &nodes[(index + 1) % nodes.len()].id, &names);
        cluster.stop_process(&node.id, Signal::TERM).await;
        cluster.start_process(&node.id);
        cluster.wait_until_ready(&node.id).await;
        forwarded_workload.stop().await;
    }
    workload.stop().await;
    assert_eq!(get_status(&cluster).await["failovers"], json!([]));
}

#[tokio::test]
async fn status_of_an_isolated_node_calls_no_other_node_active_or_down() {
    let cluster = start_cluster(&[]).await;
    let status = get_status(&cluster).await;
    for is_coordinator in [false, true] {
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let node_id =
            nodes.find(|node| node["is_coordinator"] == is_coordinator).unwrap()["id"].as_str().unwrap();
        let arguments = ["status", "--url", &cluster.get_node(node_id).url, "--token", &cluster.file.token];
        let run_status = async || run_command(&mut create_command(&arguments), "").await.expect_success();
        assert!(!run_status().await.contains("unreachable"));
        cluster.set_node_faults(node_id, json!({"isolated": true})).await;
        let output = run_status().await;
        assert!(output.contains(&format!("{node_id} cannot reach 5 of 6")), "{output}");
        assert_eq!(output.matches("unreachable").count(), 5, "{output}");
    }
}
