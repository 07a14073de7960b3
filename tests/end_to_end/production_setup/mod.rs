//! An operator's path without `pindb dev`: `pindb cluster init`, `pindb node` and TLS.

mod bucket_copies;
mod certificates;
mod repairs;
mod secret_rotation;

use std::path::Path;
use std::process::Stdio;

use pindb_object_store::ServerConfig;
use pindb_test_support::{CommandOutput, create_command, run_command, wait_until, write_application};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Counter extends Entity {
  static migrations = ["CREATE TABLE events (id INTEGER PRIMARY KEY)"];
  readSecret() {
    return this.env.API_KEY;
  }
  addEvent() {
    return `event ${this.ctx.storage.sql.exec("INSERT INTO events DEFAULT VALUES RETURNING id").one().id}`;
  }
}
"#;

async fn initialize_cluster(
    directory: &Path,
    endpoint: &str,
    prefix: &str,
    output_directory: &str,
) -> CommandOutput {
    let mut command =
        create_command(&["cluster", "init", "--bucket", "bookings", "--hosts", "4", "--sites", "4"]);
    command.args(["--endpoint", endpoint, "--prefix", prefix, "--output-directory", output_directory]);
    command.env("AWS_ACCESS_KEY_ID", "access").env("AWS_SECRET_ACCESS_KEY", "secret");
    command.env_remove("AWS_SESSION_TOKEN");
    run_command(command.current_dir(directory), "").await
}

/// Listens on free loopback ports, with the TLS that other addresses get by default.
fn create_node_command(directory: &Path, config: &str, id: &str) -> Command {
    let mut command =
        create_command(&["node", "--config", config, "--id", id, "--site", id, "--data-directory", id]);
    command.args([
        "--set",
        "node.listen=127.0.0.1:0",
        "--set",
        "node.peer_listen=127.0.0.1:0",
        "--log-format",
        "json",
    ]);
    command
        .env("PINDB_SECURITY__CLIENT_TLS", "always")
        .env("PINDB_SECURITY__PEER_TLS", "always")
        .env_remove("PINDB_LOG");
    command.current_dir(directory);
    command
}

async fn start_node(directory: &Path, id: &str) -> (Child, String) {
    spawn_node(create_node_command(directory, "first/node.toml", id)).await
}

/// Returns the process and its URL.
async fn spawn_node(mut command: Command) -> (Child, String) {
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    loop {
        let line = lines.next_line().await.unwrap().expect("the node has exited");
        let record: serde_json::Value = serde_json::from_str(&line).expect(&line);
        if let Some(url) = record["fields"]["url"].as_str() {
            tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
            return (child, url.into());
        }
    }
}

/// Returns its endpoint.
pub fn start_object_store(directory: &Path) -> String {
    let store_directory = directory.join("store");
    let store_config: ServerConfig = toml::toml! {
        data_directory = (store_directory.to_str().unwrap())
        listen = "127.0.0.1:0"
        bucket = "bookings"
        access_key_id = "access"
        secret_access_key = "secret"
    }
    .try_into()
    .unwrap();
    let store = pindb_object_store::Server::bind(&store_config).unwrap();
    let endpoint = format!("http://{}", store.get_address().unwrap());
    tokio::spawn(store.serve());
    endpoint
}

async fn run_client_command(
    directory: &Path,
    url: &str,
    arguments: &[&str],
    certificate_path: &str,
    input: &str,
) -> CommandOutput {
    let mut command = create_command(arguments);
    command
        .env("PINDB_URL", url)
        .env("PINDB_TOKEN_FILE", "first/admin-token")
        .env("PINDB_CA_CERTIFICATE", certificate_path);
    run_command(command.current_dir(directory), input).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_initialized_cluster_serves_over_tls_and_refuses_foreign_state() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let endpoint = start_object_store(directory);

    initialize_cluster(directory, &endpoint, "first", "first").await.expect_success();
    initialize_cluster(directory, &endpoint, "first", "second").await.expect_failure("already holds cluster");
    initialize_cluster(directory, &endpoint, "second", "first").await.expect_failure("node.toml exists");
    initialize_cluster(directory, &endpoint, "second", "second").await.expect_success();

    let mut nodes = futures::future::join_all(["a", "b", "c", "d"].map(|id| start_node(directory, id))).await;
    let url = nodes[0].1.clone();
    let run_client = async |arguments: &[&str], certificate_path: &str| {
        run_client_command(directory, &url, arguments, certificate_path, "").await
    };
    let application = write_application(APPLICATION);
    run_client(&["deploy", application.path().to_str().unwrap()], "first/ca.pem").await.expect_success();
    let call = ["call", "Counter", "c", "addEvent", "--idempotency-key", "k", "--timeout-ms", "2000"];
    let output = wait_until("a call succeeds", async || {
        Some(run_client(&call, "first/ca.pem").await).filter(|output| output.is_success)
    })
    .await;
    assert!(output.stdout.contains("event 1"), "{output:?}");
    run_client(&call, "second/ca.pem").await.expect_failure("certificate");

    let run_node = async |config, id, arguments: &[&str]| {
        run_command(create_node_command(directory, config, id).args(arguments), "").await
    };
    run_node("first/node.toml", "d", &[]).await.expect_failure("another process is using");
    nodes[3].0.kill().await.unwrap();
    run_node("second/node.toml", "d", &[]).await.expect_failure("d belongs to cluster");
    run_node("first/node.toml", "d", &["--set", "object_store.prefix=typo"])
        .await
        .expect_failure("holds no cluster");
    run_node("first/node.toml", "e", &["--set", "object_store.prefix=second"])
        .await
        .expect_failure("another security.cluster_secret");
    run_node("first/node.toml", "d", &["--set", "security.admin_token=0123456789abcdef"])
        .await
        .expect_failure("process arguments");
    run_node("first/node.toml", "d", &["--set", "relay.max_disk_gb=1"])
        .await
        .expect_failure("relay.max_disk_gb");
    let identity_path = directory.join("d/identity.json");
    let identity = std::fs::read_to_string(&identity_path).unwrap();
    std::fs::write(&identity_path, identity.replace("\"format_version\":1", "\"format_version\":2")).unwrap();
    run_node("first/node.toml", "d", &[]).await.expect_failure("format version 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn cluster_secret_is_rotated_one_node_at_a_time() {
    const NODE_IDS: [&str; 4] = ["a", "b", "c", "d"];
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    initialize_cluster(directory, &start_object_store(directory), "first", "first").await.expect_success();
    let mut nodes = futures::future::join_all(NODE_IDS.map(|id| start_node(directory, id))).await;
    let application = write_application(APPLICATION);
    for arguments in [&["deploy", application.path().to_str().unwrap()][..], &["secret", "put", "API_KEY"]] {
        run_client_command(directory, &nodes[0].1, arguments, "first/ca.pem", "value").await.expect_success();
    }

    let config_path = directory.join("first/node.toml");
    std::fs::copy(&config_path, directory.join("old.toml")).unwrap();
    let mut config: toml::Table = std::fs::read_to_string(&config_path).unwrap().parse().unwrap();
    let old_secret = config["security"]["cluster_secret"].as_str().unwrap().to_owned();
    let (old_secret, new_secret) = (old_secret.as_str(), "0123456789abcdef0123456789abcdef");
    let mut event_count = 0;
    for (primary, secondary) in [(old_secret, new_secret), (new_secret, old_secret), (new_secret, "")] {
        // Neither a mistyped secret in step 2, nor a node that still has step 1, changes what the others need.
        let stray_secrets = match (primary == new_secret, secondary.is_empty()) {
            (true, false) => Some((&new_secret[1..], old_secret)),
            (true, true) => Some((old_secret, new_secret)),
            _ => None,
        };
        if let Some((stray_primary, stray_secondary)) = stray_secrets {
            nodes[3].0.kill().await.unwrap();
            let mut command = create_node_command(directory, "first/node.toml", "d");
            command.env("PINDB_SECURITY__CLUSTER_SECRET", stray_primary);
            command.env("PINDB_SECURITY__SECONDARY_CLUSTER_SECRET", stray_secondary);
            let mut process = spawn_node(command).await.0;
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            process.kill().await.unwrap();
            if secondary.is_empty() {
                let output = run_command(&mut create_node_command(directory, "old.toml", "e"), "").await;
                output.expect_failure("another security.cluster_secret");
            }
            nodes[3] = start_node(directory, "d").await;
        }
        config["security"] = toml::toml! {
            cluster_secret = primary
            secondary_cluster_secret = secondary
        }
        .into();
        std::fs::write(&config_path, config.to_string()).unwrap();
        let mut command =
            create_command(&["cluster", "certificate", "--config", config_path.to_str().unwrap()]);
        std::fs::write(directory.join("ca.pem"), run_command(&mut command, "").await.expect_success())
            .unwrap();
        for (node, id) in nodes.iter_mut().zip(NODE_IDS) {
            node.0.kill().await.unwrap();
            *node = start_node(directory, id).await;
            // A write needs all four nodes, so it shows that they accept each other.
            event_count += 1;
            let key = event_count.to_string();
            for (method, expected) in
                [("addEvent", &*format!("event {event_count}")), ("readSecret", "value")]
            {
                let call =
                    ["call", "Counter", method, method, "--idempotency-key", &key, "--timeout-ms", "60000"];
                let output =
                    run_client_command(directory, &node.1, &call, "ca.pem", "").await.expect_success();
                assert!(output.contains(expected), "{output}");
            }
        }
    }
    run_client_command(directory, &nodes[0].1, &["status"], "first/ca.pem", "")
        .await
        .expect_failure("certificate");
    run_command(&mut create_node_command(directory, "old.toml", "e"), "")
        .await
        .expect_failure("another security.cluster_secret");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_initialization_that_has_not_saved_its_files_can_be_run_again() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let endpoint = start_object_store(directory);
    // A directory at the token's path fails the command after its last write to the bucket.
    std::fs::create_dir_all(directory.join("first/admin-token")).unwrap();
    std::fs::write(directory.join("first/node.toml.pending"), "").unwrap();
    initialize_cluster(directory, &endpoint, "first", "first").await.expect_failure("cannot write");
    std::fs::remove_dir(directory.join("first/admin-token")).unwrap();

    initialize_cluster(directory, &endpoint, "first", "first").await.expect_success();
    initialize_cluster(directory, &endpoint, "first", "first").await.expect_failure("node.toml exists");
    let (_node, url) = start_node(directory, "a").await;
    run_client_command(directory, &url, &["token", "list"], "first/ca.pem", "").await.expect_success();

    std::fs::rename(directory.join("first/node.toml"), directory.join("first/node.toml.pending")).unwrap();
    initialize_cluster(directory, &endpoint, "first", "first").await.expect_failure("already holds cluster");
}
