//! `pindb archive`, on the bucket of a cluster whose nodes are destroyed.

use std::path::Path;

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};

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

    run_archive(&["export-all", &all_files]).await.expect_success();
    let catalog = std::fs::read_to_string(format!("{all_files}/entities.jsonl")).unwrap();
    let entities = catalog.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut notes: Vec<_> = entities
        .map(|entity| read_note(format!("{all_files}/{}", entity["file"].as_str().unwrap())))
        .collect();
    notes.sort();
    assert_eq!(notes, ["large", "new"]);
}

#[tokio::test]
async fn an_export_and_a_backup_wait_for_acknowledged_writes() {
    let cluster =
        TestCluster::start(&["--nodes", "8", "--sites", "4", "--set", "object_store.prefix=source"]).await;
    let [config_path, export_path] =
        ["source.toml", "export"].map(|name| cluster.get_data_directory().join(name).display().to_string());
    let node_config =
        std::fs::read_to_string(cluster.get_data_directory().join("config/node-1.toml")).unwrap();
    let mut config: toml::Table = node_config.parse().unwrap();
    config["object_store"].as_table_mut().unwrap().insert("prefix".into(), "source".into());
    std::fs::write(&config_path, config.to_string()).unwrap();
    execute_sql(&cluster, "a", "CREATE TABLE notes (note)").await;
    let output =
        cluster.run_command(&["archive", "export-all", &export_path, "--config", &config_path]).await;
    assert!(output.expect_success().contains("Exported 1 entities"));
    let site = &cluster.get_node("node-8").site;
    for node in cluster.file.nodes.iter().filter(|node| node.site == *site) {
        cluster.send_signal(&node.id, Signal::STOP);
    }
    execute_sql(&cluster, "b", "CREATE TABLE notes (note)").await;
    let arguments =
        ["cluster", "backup", "--config", &config_path, "--bucket", "pindb", "--prefix", "backup"];
    assert!(cluster.run_command(&arguments).await.expect_success().contains("Verified 2 entities"));
}
