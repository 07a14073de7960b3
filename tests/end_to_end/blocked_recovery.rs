//! Recoveries that could lose acknowledged writes stop until an operator decides (R7).

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use pindb_archive::{Archive, connect_object_store};
use pindb_client::{Method, Statement};
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::NodeConfig;
use pindb_test_support::{TestCluster, send_request, wait_until};
use rustix::process::Signal;
use serde_json::Value;

const APPLICATION: &str = r#"import { Entity } from "pindb:runtime"; export class Flight extends Entity {}"#;

/// Returns the log id once the report about `writer` contains `advice`.
async fn wait_for_report(cluster: &TestCluster, writer: &str, advice: &str) -> String {
    wait_until(&format!("a blocked recovery advises {advice}"), async || {
        let response: Value = cluster.client.request_json(Method::GET, "/v1/recoveries", None).await.ok()?;
        let report = response["recoveries"].as_array()?.iter().find(|report| report["writer"] == writer)?;
        report["message"].as_str()?.contains(advice).then(|| report["log_id"].as_str().unwrap().to_owned())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_removes_lost_relays_and_accepts_the_possible_loss() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    let flight = cluster.get_entity("Flight", "MF100");
    let location = cluster.wait_for_full_ensemble(&flight).await;
    // Slow syncs on two of the three put the write on both survivors.
    let lost_relays = [0, 1, 2].map(|index| location.relays[index].as_str());
    for relay in &lost_relays[..2] {
        cluster.set_node_faults(relay, serde_json::json!({ "fsync_delay_ms": 1000 })).await;
    }
    flight.execute_sql(&[Statement::new("CREATE TABLE holds AS SELECT '1A' AS seat")]).await.unwrap();
    cluster.destroy_nodes(&[&[location.owner.as_str()], &lost_relays[..]].concat()).await;

    let log_id = wait_for_report(&cluster, &location.owner, "pindb node remove").await;
    let listing = cluster.run_command(&["recovery", "list"]).await.expect_success();
    assert!(
        listing.contains(&log_id) && lost_relays.iter().all(|relay| listing.contains(relay)),
        "{listing}"
    );
    cluster.run_command(&["recovery", "accept-loss", &log_id]).await.expect_failure("waits for the relays");
    cluster.run_command(&["recovery", "accept-loss", "0"]).await.expect_failure("does not exist");
    cluster.run_command(&["recovery", "accept-loss", "xyz"]).await.expect_failure("not a hexadecimal log id");

    for relay in lost_relays {
        cluster.run_command(&["node", "remove", relay]).await.expect_success();
    }
    wait_for_report(&cluster, &location.owner, &format!("pindb recovery accept-loss {log_id}")).await;
    cluster.run_command(&["recovery", "accept-loss", &log_id]).await.expect_success();
    let results = flight.query_sql(&[Statement::new("SELECT seat FROM holds")]).await.unwrap();
    assert_eq!(results[0].rows, [["1A".into()]]);
    assert!(!cluster.run_command(&["recovery", "list"]).await.expect_success().contains(&log_id));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crashed_relay_needs_no_operator_after_the_loss_of_two_others() {
    check_restart_beside_two_lost_relays(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_confirms_a_disk_without_an_exit_record_after_the_loss_of_two_others() {
    check_restart_beside_two_lost_relays(false).await;
}

async fn check_restart_beside_two_lost_relays(has_exit_record: bool) {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    let flight = cluster.get_entity("Flight", "MF100");
    let location = cluster.wait_for_full_ensemble(&flight).await;
    let [first, second, restarted] = [0, 1, 2].map(|index| location.relays[index].as_str());
    cluster
        .set_node_faults(&location.owner, serde_json::json!({ "blocked_nodes": location.relays[3..] }))
        .await;
    flight.execute_sql(&[Statement::new("CREATE TABLE holds AS SELECT '1A' AS seat")]).await.unwrap();
    for node_id in [first, second, restarted, &location.owner] {
        cluster.send_signal(node_id, Signal::STOP);
    }
    let catalog_path = cluster.get_node(restarted).data_directory.join("relay/catalog-a");
    let running_catalog = std::fs::read(&catalog_path).unwrap();
    cluster.stop_process(restarted, Signal::KILL).await;
    wait_until("the exit is recorded", async || {
        let read_exit_record = |catalog: &[u8]| catalog.rchunks(4096).next().unwrap()[512..1024].to_vec();
        (read_exit_record(&std::fs::read(&catalog_path).unwrap()) != read_exit_record(&running_catalog))
            .then_some(())
    })
    .await;
    if !has_exit_record {
        let catalog = std::fs::File::options().write(true).open(&catalog_path).unwrap();
        catalog.write_all_at(&[0; 512], running_catalog.len() as u64 - 4096 + 512).unwrap();
    }
    cluster.destroy_nodes(&[&location.owner, first, second]).await;
    cluster.start_process(restarted);

    if !has_exit_record {
        let log_id = wait_for_report(&cluster, &location.owner, "pindb node remove").await;
        for relay in [first, second] {
            cluster.run_command(&["node", "remove", relay]).await.expect_success();
        }
        wait_for_report(&cluster, &location.owner, &format!("the relays {restarted} have restarted")).await;
        cluster.run_command(&["recovery", "accept-loss", &log_id]).await.expect_success();
    }
    let results = flight.query_sql(&[Statement::new("SELECT seat FROM holds")]).await.unwrap();
    assert_eq!(results[0].rows, [["1A".into()]]);
}

#[tokio::test]
async fn a_running_node_is_never_removed() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5", "--sites", "5"]).await;
    cluster.run_command(&["node", "remove", "node-5/"]).await.expect_failure("not part of this cluster");
    let other_ids = ["node-1", "node-2", "node-3", "node-4"];
    cluster.set_node_faults("node-5", serde_json::json!({ "blocked_nodes": other_ids })).await;
    let removal = cluster.build_request("node-1", Method::DELETE, "/v1/nodes/node-5");
    let (status, body) = send_request(removal).await;
    assert_eq!(status, 400, "{body}");
}

#[tokio::test]
async fn a_node_that_is_cut_off_lists_no_recovery_of_a_healthy_host() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5", "--sites", "5"]).await;
    let other_ids = ["node-1", "node-2", "node-3", "node-4"];
    cluster.set_node_faults("node-5", serde_json::json!({ "blocked_nodes": other_ids })).await;
    let body = wait_until("node-5 reports its isolation", async || {
        let listing = cluster.build_request("node-5", Method::GET, "/v1/recoveries");
        let (status, body) = send_request(listing).await;
        assert!(status == 503 || body["recoveries"] == serde_json::json!([]), "{body}");
        (status == 503).then_some(body)
    })
    .await;
    assert!(body["error"]["message"].as_str().unwrap().contains("reaches no other node"), "{body}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_registration_of_a_stopped_node_fails_an_empty_list() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5", "--sites", "5"]).await;
    let config =
        NodeConfig::load_unvalidated(Some(&cluster.get_data_directory().join("config/node-1.toml")), &[])
            .unwrap();
    let store = connect_object_store(&config.object_store).unwrap();
    let archive =
        Archive::new(store, config.archive, Arc::new(SystemEnvironment::default()), TaskScope::new());
    let path = "cluster/nodes/node-5";
    let list_recoveries =
        async || send_request(cluster.build_request("node-1", Method::GET, "/v1/recoveries")).await;
    let is_list_empty =
        async || (list_recoveries().await.1["recoveries"] == serde_json::json!([])).then_some(());
    cluster.destroy_nodes(&["node-5"]).await;
    wait_until("no recovery is listed", &is_list_empty).await;
    let registration = archive.get_object(path).await.unwrap();
    archive.put_object(path, "damaged").await.unwrap();
    let status = wait_until("the list names the damaged registration", async || {
        let (status, body) = list_recoveries().await;
        body["error"]["message"].as_str()?.contains(path).then_some(status)
    })
    .await;
    assert_eq!(status, 503);
    archive.put_object(path, registration).await.unwrap();
    // The logs of a running node are known from its heartbeats.
    archive.put_object("cluster/nodes/node-2", "damaged").await.unwrap();
    wait_until("no recovery is listed again", &is_list_empty).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_list_stops_naming_a_relay_once_that_is_removed() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    let location = cluster.wait_for_full_ensemble(&cluster.get_entity("Flight", "MF100")).await;
    let lost_relays = [0, 1, 2].map(|index| location.relays[index].as_str());
    cluster.destroy_nodes(&[&[location.owner.as_str()], &lost_relays[..]].concat()).await;
    wait_for_report(&cluster, &location.owner, "pindb node remove").await;
    // The two nodes that remain have no quorum, so they attempt no recovery.
    let node_ids = cluster.file.nodes.iter().map(|node| &node.id);
    let other_ids =
        node_ids.filter(|&node_id| *node_id != location.owner && !location.relays.contains(node_id));
    cluster.destroy_nodes(&Vec::from_iter(other_ids.map(String::as_str))).await;
    let (asked_id, removal_path) = (&location.relays[3], format!("/v1/nodes/{}", lost_relays[0]));
    wait_until("the relay is removed", async || {
        (send_request(cluster.build_request(asked_id, Method::DELETE, &removal_path)).await.0 == 200)
            .then_some(())
    })
    .await;

    let (_, response) = send_request(cluster.build_request(asked_id, Method::GET, "/v1/recoveries")).await;
    let reports = response["recoveries"].as_array().unwrap();
    let report = reports.iter().find(|report| report["writer"] == location.owner).unwrap();
    assert!(!report["message"].as_str().unwrap().contains(lost_relays[0]), "{report}");
}
