//! A node's process at its start, with a changed or failed relay, with blocked log output, and after another process has taken its id.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, run_command, send_request, wait_until};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

const APPLICATION: &str = r#"import { Entity } from "pindb:runtime"; export class Empty extends Entity {}"#;

fn create_node_command(cluster: &TestCluster, node_id: &str) -> Command {
    let config_path = cluster.get_data_directory().join(format!("config/{node_id}.toml"));
    let mut command =
        pindb_test_support::create_command(&["node", "--config", config_path.to_str().unwrap()]);
    command.kill_on_drop(true);
    command
}

async fn get_status(cluster: &TestCluster, path: &str) -> Option<u16> {
    Some(cluster.build_request("node-1", Method::GET, path).send().await.ok()?.status().as_u16())
}

#[tokio::test]
async fn a_node_answers_probes_while_it_waits_for_the_object_store() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    cluster.stop_process("node-1", Signal::KILL).await;
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    cluster.start_process("node-1");

    assert_eq!(wait_until("an answer", async || get_status(&cluster, "/healthz").await).await, 200);
    assert_eq!(get_status(&cluster, "/readyz").await, Some(503));
    assert_eq!(get_status(&cluster, "/metrics").await, Some(200));
    let request = send_request(cluster.build_request("node-1", Method::GET, "/v1/nodes"));
    let ((status, body), ()) = tokio::join!(request, cluster.set_object_store_faults(json!({})));
    assert_eq!(status, 200, "{body}");
}

#[tokio::test]
async fn a_node_serves_while_its_standard_error_blocks() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    cluster.stop_process("node-1", Signal::KILL).await;
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0]).is_ok() {}
    writer.set_nonblocking(false).unwrap();

    let _process = create_node_command(&cluster, "node-1").stderr(OwnedFd::from(writer)).spawn().unwrap();

    cluster.wait_until_ready("node-1").await;
}

/// Starts a second process with the id `node-1`, on other ports.
fn start_duplicate(cluster: &TestCluster) -> Child {
    let mut command = create_node_command(cluster, "node-1");
    command.args(["--set", "node.listen=127.0.0.1:0", "--set", "node.peer_listen=127.0.0.1:0"]);
    command.arg("--data-directory").arg(cluster.get_data_directory().join("duplicate"));
    command.stderr(Stdio::null()).spawn().unwrap()
}

#[tokio::test]
async fn a_superseded_node_waits_for_the_exit_of_its_successor() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    let mut later = start_duplicate(&cluster);
    cluster.wait_until_exited("node-1").await;
    let mut earlier = create_node_command(&cluster, "node-1").stderr(Stdio::piped()).spawn().unwrap();
    let mut log_lines = BufReader::new(earlier.stderr.take().unwrap()).lines();
    while !log_lines.next_line().await.unwrap().unwrap().contains("may still run") {}

    later.kill().await.unwrap();

    tokio::select! {
        status = earlier.wait() => panic!("the earlier node ended with {status:?}"),
        () = cluster.wait_until_ready("node-1") => {}
    }
}

#[tokio::test]
async fn a_superseded_node_starts_again_only_after_its_successor_has_stopped() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    cluster.stop_process("node-1", Signal::KILL).await;
    let mut earlier = create_node_command(&cluster, "node-1").stderr(Stdio::null()).spawn().unwrap();
    cluster.wait_until_ready("node-1").await;
    let mut later = start_duplicate(&cluster);

    assert_eq!(earlier.wait().await.unwrap().code(), Some(3));
    run_command(&mut create_node_command(&cluster, "node-1"), "").await.expect_failure("superseded.json");
    assert!(later.try_wait().unwrap().is_none());
    later.kill().await.unwrap();
    let has_started = async || {
        if earlier.try_wait().unwrap().is_some() {
            earlier = create_node_command(&cluster, "node-1").stderr(Stdio::null()).spawn().unwrap();
        }
        (get_status(&cluster, "/readyz").await == Some(200)).then_some(())
    };
    wait_until("the earlier node is ready", has_started).await;
}

#[tokio::test]
async fn a_restart_of_all_nodes_recovers_without_one_relay_role_and_one_readable_relay_disk() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--sites", "6"]).await;
    let run_sql =
        async |sql| cluster.run_command(&["sql", "Empty", "site:site-1:a", sql]).await.expect_success();
    cluster.wait_for_full_ensemble(&cluster.get_entity("Empty", "site:site-1:a")).await;
    run_sql("CREATE TABLE items AS SELECT 'stored' AS value").await;
    let node_ids = Vec::from_iter(cluster.file.nodes.iter().map(|node| node.id.as_str()));
    node_ids.iter().for_each(|node_id| cluster.send_signal(node_id, Signal::STOP));
    for node_id in &node_ids {
        cluster.stop_process(node_id, Signal::KILL).await;
    }
    // Opening it fails with EISDIR.
    let unreadable_path = cluster.get_node("node-5").data_directory.join("relay/data-0000");
    std::fs::remove_file(&unreadable_path).unwrap();
    std::fs::create_dir(&unreadable_path).unwrap();

    node_ids[..5].iter().for_each(|node_id| cluster.start_process(node_id));
    let mut command = create_node_command(&cluster, "node-6");
    let _process = command.args(["--set", "node.roles=host"]).stderr(Stdio::null()).spawn().unwrap();

    cluster.wait_until_ready("node-1").await;
    assert!(run_sql("SELECT value FROM items").await.contains("stored"));
    assert_eq!(cluster.get_metric("node-5", "pindb_relay_disk_failed").await, 1.0);
}

#[tokio::test]
async fn a_node_without_the_host_role_deletes_its_disk_cache() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5"]).await;
    let directory = cluster.get_node("node-2").data_directory.join("archive-cache");
    assert!(directory.exists());
    cluster.stop_process("node-2", Signal::KILL).await;
    // The public listener needs the host role.
    let config_path = cluster.get_data_directory().join("config/node-2.toml");
    let config = std::fs::read_to_string(&config_path).unwrap();
    let lines = Vec::from_iter(config.lines().filter(|line| !line.starts_with("public_listen")));
    std::fs::write(config_path, lines.join("\n")).unwrap();
    let mut command = create_node_command(&cluster, "node-2");
    let _process = command.args(["--set", "node.roles=relay"]).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the cache is deleted", async || (!directory.exists()).then_some(())).await;
}

#[tokio::test]
async fn a_relay_without_its_catalogs_counts_a_corruption() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5"]).await;
    assert_eq!(cluster.get_metric("node-2", "pindb_relay_corruptions_total").await, 0.0);
    let directory = cluster.get_node("node-2").data_directory.join("relay");
    wait_until("a data file exists", async || directory.join("data-0000").exists().then_some(())).await;
    cluster.stop_process("node-2", Signal::KILL).await;
    for name in ["catalog-a", "catalog-b"] {
        std::fs::remove_file(directory.join(name)).unwrap();
    }
    cluster.start_process("node-2");
    cluster.wait_until_ready("node-2").await;
    assert_eq!(cluster.get_metric("node-2", "pindb_relay_corruptions_total").await, 1.0);
}
