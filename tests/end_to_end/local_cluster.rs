//! `pindb dev`: its processes, files, fault endpoint and reloading.

use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use pindb_client::Method;
use pindb_test_support::{
    Signal, TestCluster, create_command, run_command, send_request, wait_until, write_application,
};
use serde_json::json;

fn format_source(expression: &str) -> String {
    format!(
        "import {{ Entity }} from 'pindb:runtime'; export class Test extends Entity {{ read() {{ return {expression}; }} }}"
    )
}

async fn wait_until_children_exit(cluster: &TestCluster) {
    for name in cluster.file.nodes.iter().map(|node| node.id.as_str()).chain([TestCluster::OBJECT_STORE]) {
        cluster.wait_until_exited(name).await;
    }
}

#[tokio::test]
async fn restart_keeps_data_credentials_and_topology_and_no_child_outlives_its_parent() {
    let cluster = TestCluster::start(&["--nodes", "4", "--sites", "2"]).await;
    let cluster_file_path = cluster.get_data_directory().join("cluster.json");
    assert_eq!(cluster_file_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    cluster.run_command(&["call", "Flight", "a", "addSeats", "7"]).await.expect_success();
    let directory = cluster.get_data_directory();
    cluster
        .run_command(&["dev", "--data-directory", directory.to_str().unwrap()])
        .await
        .expect_failure("another `pindb dev`");

    let token = cluster.file.token.clone();
    let cluster = cluster.restart(Signal::INT, &[]).await;
    assert_eq!(cluster.file.token, token);
    assert_eq!(
        cluster.file.nodes.iter().map(|node| &node.site).collect::<Vec<_>>(),
        ["site-1", "site-2", "site-1", "site-2"]
    );
    let availability =
        cluster.run_command(&["call", "Flight", "a", "getAvailability"]).await.expect_success();
    assert!(availability.contains(r#""seatCount":7"#), "{availability}");

    cluster.send_signal("node-1", Signal::STOP);
    cluster.stop_process("dev", Signal::KILL).await;
    wait_until_children_exit(&cluster).await;
}

#[tokio::test]
async fn topology_file_sets_roles_and_the_fault_endpoint_rejects_bad_requests() {
    let topology = tempfile::NamedTempFile::new().unwrap();
    let relays = "[[node]]\nsite = 'b'\nroles = ['relay']\n".repeat(3);
    let text = format!(
        "sites = ['a', 'b']\nround_trip_ms = [[0, 2], [2, 0]]\n{relays}[[node]]\nsite = 'a'\nroles = ['host']"
    );
    std::fs::write(&topology, text).unwrap();
    let cluster = TestCluster::start(&["--topology", topology.path().to_str().unwrap()]).await;
    assert_eq!(cluster.get_entity("Flight", "a").get_location().await.unwrap().owner, "node-4");

    let token = cluster.file.token.as_str();
    for (path, token, faults, expected_status) in [
        ("nodes/node-1", token, json!({"delay_ms": 1}), 200),
        ("nodes/node-1", "wrong", json!({}), 401),
        ("nodes/node-9", token, json!({}), 404),
        ("nodes/node-1", token, json!({"delay": 1}), 400),
        ("nodes/node-1", token, json!({"blocked_nodes": ["node-9"]}), 400),
        ("object-store", token, json!({"error_fraction": 2}), 400),
    ] {
        let request =
            cluster.http.put(format!("{}/{path}", cluster.file.fault_url)).bearer_auth(token).json(&faults);
        let (status, body) = send_request(request).await;
        assert_eq!(status, expected_status, "{path} {faults}: {body}");
    }
    let request = cluster.http.get(format!("{}/object-store", cluster.file.fault_url)).bearer_auth(token);
    assert!(send_request(request).await.1["put_count"].as_u64().unwrap() > 0);

    cluster.send_signal("node-1", Signal::STOP);
    cluster.stop_process("dev", Signal::TERM).await;
    wait_until_children_exit(&cluster).await;
    assert!(!cluster.get_data_directory().join("cluster.json").exists());
}

#[tokio::test]
async fn saved_files_are_deployed_unless_they_are_broken() {
    let application = write_application(&format_source("this.env.API_KEY"));
    let save_file =
        |name: &str, contents: &str| std::fs::write(application.path().join(name), contents).unwrap();
    save_file("secrets.toml", "API_KEY = 'first'");
    let cluster = TestCluster::start(&[application.path().to_str().unwrap(), "--nodes", "4"]).await;
    let read_value = async || cluster.run_command(&["call", "Test", "a", "read"]).await.expect_success();
    let wait_for_value = async |expected: &str| {
        wait_until(expected, async || read_value().await.contains(expected).then_some(())).await
    };
    assert_eq!(read_value().await, "\"first\"\n");

    save_file("secrets.toml", "API_KEY = 'second'");
    wait_for_value("second").await;
    let log_path = cluster.get_data_directory().join("../dev.log");
    for (source, expected_message) in
        [("let x = ;", "index.js:1:9"), ("throw new Error('top-level failure')", "top-level failure")]
    {
        save_file("index.js", source);
        wait_until(expected_message, async || {
            std::fs::read_to_string(&log_path).unwrap().find(expected_message)
        })
        .await;
        assert_eq!(read_value().await, "\"second\"\n");
    }
    save_file("index.js", &format!("import value from './value.js'; {}", format_source("value")));
    wait_until("the import fails", async || std::fs::read_to_string(&log_path).unwrap().find("./value.js"))
        .await;
    save_file("value.js", "export default 'third';");
    wait_for_value("third").await;

    // Each version loads only with its own secret.
    for value in ["fourth", "fifth"] {
        let check = format!("if (env.API_KEY !== '{value}') throw new Error('wrong secret');");
        save_file("secrets.toml", &format!("API_KEY = '{value}'"));
        save_file(
            "index.js",
            &format!("import {{ env }} from 'cloudflare:workers'; {check} {}", format_source("env.API_KEY")),
        );
        wait_for_value(value).await;
    }
}

#[tokio::test]
async fn a_secret_that_leaves_the_file_is_deleted() {
    let application =
        write_application(&format_source("[this.env.FIRST, this.env.SECOND, this.env.MANUAL].join()"));
    let save_secrets =
        |contents: &str| std::fs::write(application.path().join("secrets.toml"), contents).unwrap();
    save_secrets("FIRST = 'a'\nSECOND = 'b'\nTHIRD = 'c'");
    let cluster = TestCluster::start(&[application.path().to_str().unwrap(), "--nodes", "4"]).await;
    let request = cluster.build_request("node-1", reqwest::Method::PUT, "/v1/secrets/MANUAL");
    assert_eq!(send_request(request.json(&json!({ "value": "m" }))).await.0, 200);
    cluster.run_command(&["secret", "delete", "THIRD"]).await.expect_success();
    save_secrets("SECOND = 'b'");
    let log_path = cluster.get_data_directory().join("../dev.log");
    wait_until("the application is reloaded", async || {
        std::fs::read_to_string(&log_path).unwrap().find("reloaded")
    })
    .await;
    assert_eq!(cluster.run_command(&["call", "Test", "a", "read"]).await.expect_success(), "\",b,m\"\n");
}

#[tokio::test]
async fn reload_names_the_node_that_has_not_loaded_it() {
    let application = write_application(&format_source("1"));
    let cluster = TestCluster::start(&[application.path().to_str().unwrap(), "--nodes", "5"]).await;
    let read_log = || std::fs::read_to_string(cluster.get_data_directory().join("../dev.log")).unwrap();
    let start_offset = read_log().len();
    cluster.send_signal("node-5", Signal::STOP);
    std::fs::write(application.path().join("index.js"), format_source("2")).unwrap();
    wait_until("the application is reloaded", async || read_log().find("reloaded")).await;
    let log = read_log().split_off(start_offset);
    assert!(log.contains("node node-5 has not loaded the new version"), "{log}");
}

#[tokio::test]
async fn bad_arguments_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let busy_port = listener.local_addr().unwrap().port().to_string();
    for (arguments, expected_message) in [
        (["--nodes", "3"], "at least 4 nodes"),
        (["--set", "host.cache_mb=1"], "cache_mb"),
        (["--topology", "absent.toml"], "absent.toml"),
        (["--port", &busy_port], "--port 0"),
        ([".", "--port=0"], "pindb.toml"),
    ] {
        let mut command = create_command(&["dev"]);
        run_command(command.args(arguments).current_dir(&directory), "")
            .await
            .expect_failure(expected_message);
    }
}

#[tokio::test]
async fn node_waits_for_the_port_and_the_lock_of_its_killed_predecessor() {
    let cluster = TestCluster::start(&["--nodes", "5"]).await;
    cluster.stop_process("node-1", Signal::KILL).await;
    let node = cluster.get_node("node-1");
    let listener = std::net::TcpListener::bind(node.url.trim_start_matches("http://")).unwrap();
    let directory = std::fs::File::open(&node.data_directory).unwrap();
    directory.lock().unwrap();
    cluster.start_process("node-1");
    for descriptor in [OwnedFd::from(directory), OwnedFd::from(listener)] {
        tokio::time::sleep(Duration::from_millis(200)).await;
        drop(descriptor);
    }
    assert!(!cluster.has_exited("node-1"));
    cluster.wait_until_ready("node-1").await;
}

#[tokio::test]
async fn exit_process_holds_only_unlinked_files_and_the_catalog_and_records_the_exit() {
    let cluster = TestCluster::start(&["--nodes", "5"]).await;
    let read_status = |directory: &Path| std::fs::read_to_string(directory.join("stat")).unwrap_or_default();
    let expected_status = format!("(pindb-exit) S {} ", cluster.get_node("node-1").pid);
    let directory = wait_until("the exit process sleeps", async || {
        let mut directories = std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
        directories.find(|directory| read_status(directory).contains(&expected_status))
    })
    .await;
    let list_open_files = || -> Vec<String> {
        let entries = std::fs::read_dir(directory.join("fd")).into_iter().flatten().flatten();
        entries.flat_map(|entry| entry.path().read_link()).map(|path| path.display().to_string()).collect()
    };
    let (unlinked, mut others): (Vec<_>, Vec<_>) =
        list_open_files().into_iter().partition(|path| path.ends_with("(deleted)"));
    let catalog_path = others.extract_if(.., |path| path.ends_with("relay/catalog-a")).next().unwrap();
    // The exit record is in the second sector of the file's last page.
    let read_exit_record =
        || std::fs::read(&catalog_path).unwrap().rchunks(4096).next().unwrap()[512..536].to_vec();
    let initial_record = read_exit_record();
    assert!(!unlinked.is_empty() && others.len() == 1 && others[0].starts_with("pipe:"), "{others:?}");
    cluster.stop_process("node-1", Signal::KILL).await;
    wait_until("the exit process ends", async || list_open_files().is_empty().then_some(())).await;
    assert_ne!(read_exit_record(), initial_record);
}

#[tokio::test]
async fn node_that_is_blocked_from_the_owner_forwards_through_a_relay() {
    let cluster = TestCluster::start(&["--nodes", "7"]).await;
    let owner = cluster.wait_for_full_ensemble(&cluster.get_entity("Flight", "a")).await.owner;
    let node = cluster.file.nodes.iter().find(|node| node.id != owner).unwrap();
    cluster.set_node_faults(&owner, json!({ "blocked_nodes": [node.id] })).await;
    let request = cluster.build_request(&node.id, Method::POST, "/v1/entities/Flight/a/call/addSeats");
    let (status, body) = send_request(request.header("idempotency-key", "key").body("[7]")).await;
    assert_eq!((status, &body["result"]["seatCount"]), (200, &json!(7)), "{body}");
}
