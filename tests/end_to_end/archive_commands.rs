//! `pindb archive`, on the bucket of a cluster whose nodes are destroyed.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pindb_archive::{Archive, connect_object_store};
use pindb_client::Method;
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::NodeConfig;
use pindb_test_support::{CommandOutput, Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const NODE_IDS: [&str; 4] = ["node-1", "node-2", "node-3", "node-4"];
const SHORT_INTERVAL_ARGUMENTS: [&str; 6] =
    ["--nodes", "4", "--sites", "4", "--set", "log.segment_interval_ms=300"];

async fn execute_sql(cluster: &TestCluster, name: &str, sql: &str) -> u64 {
    let request = cluster.build_request("node-1", Method::POST, &format!("/v1/entities/Flight/{name}/sql"));
    let (status, body) = send_request(request.json(&json!({ "statements": [{ "sql": sql }] }))).await;
    assert_eq!(status, 200, "{body}");
    body["sequence"].as_u64().unwrap()
}

fn read_note(path: impl AsRef<Path>) -> String {
    let connection = rusqlite::Connection::open(path).unwrap();
    let query_text = |sql| connection.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap();
    assert_eq!(query_text("PRAGMA integrity_check"), "ok");
    query_text("SELECT note FROM notes")
}

#[tokio::test]
async fn entities_are_verified_listed_and_exported_from_the_bucket_alone() {
    let cluster =
        TestCluster::start(&["--nodes", "4", "--sites", "4", "--set", "archive.checkpoint_replay_kib=64"])
            .await;
    let first_sequence = execute_sql(&cluster, "a%2Fb", "CREATE TABLE notes AS SELECT 'old' AS note").await;
    execute_sql(&cluster, "a%2Fb", "UPDATE notes SET note = 'new'").await;
    execute_sql(&cluster, "large", "CREATE TABLE notes AS SELECT randomblob(10000000), 'large' AS note")
        .await;

    let node_config =
        std::fs::read_to_string(cluster.get_data_directory().join("config/node-1.toml")).unwrap();
    let mut config: toml::Table = node_config.parse().unwrap();
    config.retain(|section, _| section == "object_store");
    let config_path = cluster.get_data_directory().join("bucket.toml");
    std::fs::write(&config_path, config.to_string()).unwrap();
    let run_archive = async |arguments: &[&str]| {
        cluster
            .run_command(&[&["archive", "--config", config_path.to_str().unwrap()], arguments].concat())
            .await
    };
    wait_until("all commits are archived", async || {
        let listing = run_archive(&["list", "--class", "Flight"]).await.expect_success();
        (listing.contains("large") && listing.contains(&format!("\"sequence\":{}", first_sequence + 1)))
            .then_some(())
    })
    .await;
    cluster.destroy_nodes(&["node-1", "node-2", "node-3", "node-4"]).await;
    assert!(run_archive(&["verify"]).await.expect_success().contains("Restored 2 entities"));

    let directory = tempfile::tempdir().unwrap();
    let [file, all_files] =
        ["one.sqlite", "all"].map(|name| directory.path().join(name).display().to_string());
    run_archive(&["export", "Flight", "unknown", &file]).await.expect_failure("no such commit");
    run_archive(&["export", "Flight", "a/b", &file, "--sequence", "99"])
        .await
        .expect_failure("no sequence 99");
    run_archive(&["export", "Flight", "a/b", &file, "--sequence", &first_sequence.to_string()])
        .await
        .expect_success();
    run_archive(&["export", "Flight", "a/b", &file]).await.expect_failure("already exists");
    assert_eq!(read_note(&file), "old");

    run_archive(&["export-all", &all_files, "--archived-only"]).await.expect_success();
    let catalog = std::fs::read_to_string(format!("{all_files}/entities.jsonl")).unwrap();
    let entities = catalog.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut notes: Vec<_> = entities
        .map(|entity| read_note(format!("{all_files}/{}", entity["file"].as_str().unwrap())))
        .collect();
    notes.sort();
    assert_eq!(notes, ["large", "new"]);
}

/// Starts a cluster under the prefix `source`. Also returns the path of its configuration file.
async fn start_source_cluster(arguments: &[&str]) -> (TestCluster, String) {
    let cluster = TestCluster::start(&[arguments, &["--set", "object_store.prefix=source"]].concat()).await;
    let config_path = cluster.get_data_directory().join("source.toml").display().to_string();
    let node_config =
        std::fs::read_to_string(cluster.get_data_directory().join("config/node-1.toml")).unwrap();
    let mut config: toml::Table = node_config.parse().unwrap();
    config["object_store"].as_table_mut().unwrap().insert("prefix".into(), "source".into());
    std::fs::write(&config_path, config.to_string()).unwrap();
    (cluster, config_path)
}

async fn export_all(cluster: &TestCluster, config_path: &str) -> CommandOutput {
    let export_path = cluster.get_data_directory().join("export").display().to_string();
    cluster.run_command(&["archive", "export-all", &export_path, "--config", config_path]).await
}

#[tokio::test]
async fn an_export_asks_the_hosts_after_the_first_sites_were_removed_or_stopped() {
    let (cluster, config_path) = start_source_cluster(&["--nodes", "10", "--sites", "10"]).await;
    let mut nodes = Vec::from_iter(&cluster.file.nodes);
    nodes.sort_by_key(|node| &node.site);
    for node in &nodes[..5] {
        cluster.stop_process(&node.id, Signal::TERM).await;
    }
    let send_until_accepted = async |method: Method, path: &str, body: Value| {
        wait_until(path, async || {
            let request = cluster.build_request(&nodes[5].id, method.clone(), path).json(&body);
            request.send().await.ok()?.status().is_success().then_some(())
        })
        .await
    };
    send_until_accepted(Method::DELETE, &format!("/v1/nodes/{}", nodes[0].id), json!({})).await;
    let body = json!({ "statements": [{ "sql": "CREATE TABLE IF NOT EXISTS notes (note)" }] });
    send_until_accepted(Method::POST, "/v1/entities/Flight/a/sql", body).await;
    let output = export_all(&cluster, &config_path).await;
    assert!(!output.stderr.contains("warning"), "{}", output.stderr);
    assert!(output.expect_success().contains("Exported 1 entities"));
}

#[tokio::test]
async fn an_export_that_cannot_ask_the_hosts_waits_for_a_segment_interval() {
    let (cluster, config_path) = start_source_cluster(&["--nodes", "4", "--sites", "4"]).await;
    let mut config: toml::Table = std::fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config.retain(|section, _| section == "object_store");
    std::fs::write(&config_path, config.to_string()).unwrap();
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    let start_time = Instant::now();
    let output = export_all(&cluster, &config_path).await;
    assert!(start_time.elapsed() >= Duration::from_secs(15));
    output.expect_failure("have not confirmed");
}

#[tokio::test]
async fn an_incremental_export_that_cannot_ask_the_hosts_needs_archived_only() {
    let (cluster, config_path) = start_source_cluster(&SHORT_INTERVAL_ARGUMENTS).await;
    let mut config: toml::Table = std::fs::read_to_string(&config_path).unwrap().parse().unwrap();
    config.retain(|section, _| section == "object_store");
    std::fs::write(&config_path, config.to_string()).unwrap();
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    let export_changes = async |directory_name: &str, options: &[&str]| {
        let export_path = cluster.get_data_directory().join(directory_name).display().to_string();
        let arguments =
            ["archive", "export-all", &export_path, "--config", &config_path, "--since=2020-01-01T00:00:00Z"];
        cluster.run_command(&[&arguments, options].concat()).await
    };
    let insert_notes = async {
        loop {
            let request = cluster.build_request("node-1", Method::POST, "/v1/entities/Flight/a/sql");
            let body = json!({ "statements": [{ "sql": "INSERT INTO notes VALUES (1)" }] });
            drop(request.json(&body).send().await);
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::select! {
        output = export_changes("running", &[]) => output.expect_failure("have not confirmed"),
        () = insert_notes => {}
    }
    cluster.destroy_nodes(&NODE_IDS).await;
    export_changes("crashed", &[]).await.expect_failure("have not confirmed");
    let output = export_changes("stopped", &["--archived-only"]).await;
    assert!(output.stderr.contains("the last export without a warning"), "{}", output.stderr);
    output.expect_success();
    let catalog =
        std::fs::read_to_string(cluster.get_data_directory().join("stopped/entities.jsonl")).unwrap();
    assert_eq!(catalog.lines().count(), 1);
}

#[tokio::test]
async fn a_backup_of_paused_or_crashed_nodes_needs_archived_only() {
    let (cluster, config_path) = start_source_cluster(&SHORT_INTERVAL_ARGUMENTS).await;
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    NODE_IDS.iter().for_each(|node_id| cluster.send_signal(node_id, Signal::STOP));
    let back_up =
        async |options| run_copy_command(&cluster, &config_path, ["backup", "backup"], options).await;
    back_up(&[]).await.expect_failure("have not confirmed");
    export_all(&cluster, &config_path).await.expect_failure("have not confirmed");
    cluster.destroy_nodes(&NODE_IDS).await;
    back_up(&[]).await.expect_failure("add --archived-only");
    back_up(&["--archived-only"]).await.expect_success();
}

#[tokio::test]
async fn a_cluster_that_was_shut_down_is_backed_up_whole() {
    let (cluster, config_path) = start_source_cluster(&["--nodes", "4", "--sites", "4"]).await;
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    futures::future::join_all(NODE_IDS.map(|node_id| cluster.stop_process(node_id, Signal::TERM))).await;
    let output = run_copy_command(&cluster, &config_path, ["backup", "backup"], &[]).await;
    assert!(output.expect_success().contains("Verified 1 entities"));
}

#[tokio::test]
async fn an_export_and_a_backup_wait_for_acknowledged_writes() {
    let (cluster, config_path) = start_source_cluster(&["--nodes", "8", "--sites", "4"]).await;
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    assert!(export_all(&cluster, &config_path).await.expect_success().contains("Exported 1 entities"));
    let site = &cluster.get_node("node-8").site;
    for node in cluster.file.nodes.iter().filter(|node| node.site == *site) {
        cluster.send_signal(&node.id, Signal::STOP);
    }
    execute_sql(&cluster, "b", "CREATE TABLE notes (note)").await;
    let arguments =
        ["cluster", "backup", "--config", &config_path, "--bucket", "pindb", "--prefix", "backup"];
    assert!(cluster.run_command(&arguments).await.expect_success().contains("Verified 2 entities"));
}

/// Runs `pindb cluster COMMAND` with `prefix` as the location of the copy.
async fn run_copy_command(
    cluster: &TestCluster,
    config_path: &str,
    [command, prefix]: [&str; 2],
    options: &[&str],
) -> CommandOutput {
    let arguments = ["cluster", command, "--config", config_path, "--bucket", "pindb", "--prefix", prefix];
    cluster.run_command(&[&arguments, options].concat()).await
}

fn open_archive(config_path: &str) -> Archive {
    let config = NodeConfig::load_unvalidated(Some(Path::new(config_path)), &[]).unwrap();
    let store = connect_object_store(&config.object_store).unwrap();
    Archive::new(store, config.archive, Arc::new(SystemEnvironment::default()), TaskScope::new())
}

#[tokio::test]
async fn a_backup_fails_while_a_blocked_recovery_holds_acknowledged_writes() {
    let (cluster, config_path) = start_source_cluster(&["--nodes", "6", "--sites", "6"]).await;
    execute_sql(&cluster, "site:site-6:a", "CREATE TABLE notes (note)").await;
    cluster.wait_for_full_ensemble(&cluster.get_entity("Flight", "site:site-6:a")).await;
    execute_sql(&cluster, "site:site-6:a", "INSERT INTO notes VALUES (1)").await;
    let lost_ids = ["node-2", "node-3", "node-4", "node-5", "node-6"];
    lost_ids.iter().for_each(|node_id| cluster.send_signal(node_id, Signal::STOP));
    cluster.destroy_nodes(&lost_ids).await;
    let back_up =
        async |options| run_copy_command(&cluster, &config_path, ["backup", "backup"], options).await;
    back_up(&[]).await.expect_failure("have not confirmed");
    back_up(&["--archived-only"]).await.expect_success();
}

#[tokio::test]
async fn the_rerun_of_a_backup_deletes_the_manifests_that_its_source_lacks() {
    let (cluster, config_path) = start_source_cluster(&SHORT_INTERVAL_ARGUMENTS).await;
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    let (archive, path) = (open_archive(&config_path), "versions/cluster/nodes/unknown");
    let back_up = async || run_copy_command(&cluster, &config_path, ["backup", "backup"], &[]).await;
    archive.put_object(path, "damaged").await.unwrap();
    back_up().await.expect_failure("incomplete or damaged");
    archive.delete_object(path).await.unwrap();
    assert!(back_up().await.expect_success().contains("Verified 1 entities"));
}

#[tokio::test]
async fn a_move_saves_the_owners_copy_of_a_damaged_manifest_and_a_repair_uses_it() {
    let (cluster, config_path) = start_source_cluster(&SHORT_INTERVAL_ARGUMENTS).await;
    execute_sql(&cluster, "site:site-1:a", "CREATE TABLE notes (note)").await;
    let build_request = |method, route| {
        cluster.build_request("node-1", method, &format!("/v1/entities/Flight/site:site-1:a/{route}"))
    };
    let location = send_request(build_request(Method::GET, "location")).await.1;
    let path = format!("partitions/{}", location["partition"].as_str().unwrap());
    let archive = open_archive(&config_path);
    let repair = async || cluster.run_command(&["archive", "repair", &path, "--config", &config_path]).await;
    repair().await.expect_failure("no owner has saved a copy");
    archive.put_object(&path, "damaged").await.unwrap();
    tokio::spawn(build_request(Method::PUT, "pin").json(&json!({ "node": "node-2" })).send());
    wait_until("the owner saves its copy", async || {
        archive.list_paths(&format!("manifest-copies/{path}")).await.unwrap().pop()
    })
    .await;
    repair().await.expect_success();
    execute_sql(&cluster, "site:site-1:a", "INSERT INTO notes VALUES (1)").await;
    repair().await.expect_failure("it is intact");
}

#[tokio::test]
async fn only_damage_that_spares_the_latest_commits_can_be_accepted() {
    const BLOB_BYTES: usize = 90_000;
    let arguments = [&SHORT_INTERVAL_ARGUMENTS[..], &["--set", "archive.checkpoint_age_seconds=1"]].concat();
    let (cluster, config_path) = start_source_cluster(&arguments).await;
    execute_sql(&cluster, "a", &format!("CREATE TABLE notes AS SELECT randomblob({BLOB_BYTES})")).await;
    let archive = open_archive(&config_path);
    wait_until("the commit is in a checkpoint", async || {
        let manifests = archive.list_partition_manifests().await.unwrap();
        manifests.iter().any(|manifest| manifest.checkpoint_count > 0).then_some(())
    })
    .await;
    cluster.destroy_nodes(&NODE_IDS).await;
    for directory in ["segments", "layers"] {
        for path in archive.list_paths(directory).await.unwrap() {
            let mut content = archive.get_object(&path).await.unwrap().to_vec();
            if content.len() > BLOB_BYTES {
                content[BLOB_BYTES / 2] ^= 0xff;
                archive.put_object(&path, content).await.unwrap();
            }
        }
        let run_command = async |command, options: &[&str]| {
            run_copy_command(&cluster, &config_path, [command, directory], options).await
        };
        run_command("backup", &["--archived-only"]).await.expect_failure("incomplete or damaged");
        let output = run_command("backup", &["--archived-only", "--accept-damaged-history"]).await;
        if directory == "layers" {
            output.expect_failure("incomplete or damaged");
            continue;
        }
        assert!(output.expect_success().contains("its history is damaged"));
        let fork_path = cluster.get_data_directory().join("fork").display().to_string();
        let options = ["--output-directory", &fork_path, "--accept-damaged-history"];
        run_command("fork", &options[..2]).await.expect_failure("incomplete or damaged");
        assert!(run_command("fork", &options).await.expect_success().contains("Verified 1 entities"));
    }
}

#[tokio::test]
async fn an_earlier_log_manifest_is_accepted_only_in_a_declared_copy() {
    let (cluster, config_path) = start_source_cluster(&SHORT_INTERVAL_ARGUMENTS).await;
    let (archive, mut earlier_logs) = (open_archive(&config_path), Vec::new());
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    export_all(&cluster, &config_path).await.expect_success();
    for path in archive.list_paths("logs").await.unwrap() {
        let manifest: Value = archive.read_manifest(&path).await.unwrap().unwrap();
        earlier_logs.push((
            manifest["archived_index"].as_u64(),
            archive.get_object(&path).await.unwrap(),
            path,
        ));
    }
    execute_sql(&cluster, "a", "INSERT INTO notes VALUES (1)").await;
    wait_until("a progress record is raised", async || {
        for (archived_index, _, path) in &earlier_logs {
            let record: Option<Value> = archive.read_manifest(&format!("epochs/{path}")).await.unwrap();
            if record.is_some_and(|record| record["archived_index"].as_u64() > *archived_index) {
                return Some(());
            }
        }
        None
    })
    .await;
    NODE_IDS.iter().for_each(|node_id| cluster.send_signal(node_id, Signal::STOP));
    cluster.destroy_nodes(&NODE_IDS).await;
    for (_, content, path) in earlier_logs {
        archive.put_object(&path, content).await.unwrap();
    }
    let arguments = ["archive", "verify", "--config", &config_path, "--source-is-copy"];
    cluster.run_command(&arguments).await.expect_failure("their own bucket");
    // Under another endpoint, the stopped cluster's bucket equals a copy.
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(&config_path, config.replace("http://127.0.0.1:", "http://localhost:")).unwrap();
    cluster.run_command(&arguments[..4]).await.expect_failure("the archive is damaged");
    cluster.run_command(&arguments).await.expect_success();
    let options = ["--archived-only", "--source-is-copy"];
    let output = run_copy_command(&cluster, &config_path, ["backup", "backup"], &options).await;
    assert!(output.expect_success().contains("Verified 1 entities"));

    archive.put_object("recovery/relays/node-1", "damaged").await.unwrap();
    cluster.run_command(&arguments).await.expect_failure("the archive is damaged");
}

#[tokio::test]
async fn a_group_that_its_creator_never_published_blocks_neither_backups_nor_listings() {
    let (cluster, config_path) = start_source_cluster(&SHORT_INTERVAL_ARGUMENTS).await;
    let path = format!("cluster/groups/{:016x}", pindb_protocol::PlacementGroup::for_site("new").0);
    let manifest = json!({ "site": "new", "root_count": 2, "is_initialized": false });
    open_archive(&config_path).create_manifest(&path, manifest).await.unwrap();

    run_copy_command(&cluster, &config_path, ["backup", "backup"], &[]).await.expect_success();
    wait_until("the listing succeeds", async || {
        cluster.run_command(&["entity", "list"]).await.is_success.then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_missing_segment_stops_the_change_feed_with_damaged_data_until_it_is_put_back() {
    let (cluster, config_path) = start_source_cluster(&SHORT_INTERVAL_ARGUMENTS).await;
    execute_sql(&cluster, "site:site-2:a", "CREATE TABLE notes (note)").await;
    export_all(&cluster, &config_path).await.expect_success();
    let (archive, mut segments) = (open_archive(&config_path), Vec::new());
    for path in archive.list_paths("segments").await.unwrap() {
        let content = archive.get_object(&path).await.unwrap();
        archive.delete_object(&path).await.unwrap();
        segments.push((path, content));
    }
    // A node that has the segments in its cache would still serve them.
    cluster.destroy_nodes(&["node-1"]).await;
    cluster.start_process("node-1");
    cluster.wait_until_ready("node-1").await;
    let read_feed = async || {
        send_request(cluster.build_request("node-1", Method::GET, "/v1/changes?start=earliest")).await
    };

    let (status, body) = read_feed().await;

    assert_eq!(status, 500, "{body}");
    assert_eq!(
        (&body["error"]["code"], &body["error"]["reason"]),
        (&json!("damaged_data"), &json!("damaged_data"))
    );
    for (path, content) in segments {
        archive.put_object(&path, content).await.unwrap();
    }
    let (status, body) = read_feed().await;
    assert_eq!(status, 200, "{body}");
    assert_eq!(body["changes"].as_array().unwrap().len(), 1, "{body}");
}
