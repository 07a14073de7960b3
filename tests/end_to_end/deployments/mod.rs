//! `pindb deploy`, `deployments`, `rollback` and `secret`.

mod dry_run;
mod faults;
mod instances;
mod partial;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pindb_archive::{Archive, connect_object_store};
use pindb_client::Method;
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::NodeConfig;
use pindb_test_support::{
    CommandOutput, Signal, TestCluster, run_command, send_request, wait_until, write_application,
};
use serde_json::{Value, json};

const CLUSTER_ARGUMENTS: [&str; 4] = ["--nodes", "5", "--sites", "5"];
const ENTITY_COUNT: usize = 20;

fn create_source(version: u32, extra_migration: &str) -> String {
    format!(
        r#"
import {{ Entity }} from "pindb:runtime";

export class Counter extends Entity {{
  static migrations = ["CREATE TABLE events (version INTEGER)", {extra_migration}];

  addEvent() {{
    return this.ctx.storage.sql.exec("INSERT INTO events (version) VALUES ({version}) RETURNING rowid AS count, version").one();
  }}

  getKey() {{
    return this.env.API_KEY ?? null;
  }}
}}
"#
    )
}

async fn deploy_source(cluster: &TestCluster, source: &str) -> CommandOutput {
    cluster.run_command(&["deploy", write_application(source).path().to_str().unwrap()]).await
}

/// Sends one request, without retries, through the node that `index` selects.
async fn call_counter(cluster: &TestCluster, index: usize, method: &str) -> (u16, Value) {
    let node_id = &cluster.file.nodes[index % cluster.file.nodes.len()].id;
    send_request(cluster.build_request(
        node_id,
        Method::POST,
        &format!("/v1/entities/Counter/{index}/call/{method}"),
    ))
    .await
}

async fn expect_version(cluster: &TestCluster, expected_version: u32) {
    for index in ENTITY_COUNT..2 * ENTITY_COUNT {
        assert_eq!(call_counter(cluster, index, "addEvent").await.1["result"]["version"], expected_version);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deployments_are_validated_and_drop_no_call() {
    let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
    let is_finished = AtomicBool::new(false);
    let add_events = async |index| {
        for expected_count in (1..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
            let (status, body) = call_counter(&cluster, index, "addEvent").await;
            assert_eq!((status, &body["result"]["count"]), (200, &json!(expected_count)), "{body}");
        }
    };
    let change_versions = async {
        deploy_source(&cluster, "export class {").await.expect_failure("index.js");
        deploy_source(&cluster, &(create_source(9, "") + "throw new Error('broken at load');"))
            .await
            .expect_failure("broken at load");
        deploy_source(&cluster, &create_source(9, "'CREATE TABEL x (y)'")).await.expect_failure("TABEL");
        expect_version(&cluster, 1).await;
        deploy_source(&cluster, &create_source(2, "")).await.expect_success();
        expect_version(&cluster, 2).await;
        cluster.run_command(&["rollback"]).await.expect_success();
        expect_version(&cluster, 1).await;
        deploy_source(&cluster, &create_source(3, "'ALTER TABLE events ADD COLUMN note TEXT'"))
            .await
            .expect_success();
        expect_version(&cluster, 3).await;
        is_finished.store(true, Ordering::Relaxed);
    };
    tokio::join!(futures::future::join_all((0..ENTITY_COUNT).map(&add_events)), change_versions);

    cluster.run_command(&["rollback", "2"]).await.expect_failure("more migrations");
    cluster.run_command(&["rollback", "99"]).await.expect_failure("no such deployment");
    cluster.run_command(&["rollback", "2", "--force"]).await.expect_success();
    expect_version(&cluster, 2).await;
    assert_eq!(cluster.run_command(&["deployments"]).await.expect_success().matches("Counter").count(), 5);
}

#[tokio::test]
async fn host_that_missed_a_deployment_loads_it_for_a_migrated_entity() {
    let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
    deploy_source(&cluster, &create_source(2, "'CREATE TABLE notes (note)'")).await.expect_success();
    let (owner, deploying_node) = (&cluster.file.nodes[0], &cluster.file.nodes[4]);
    let path = format!("/v1/entities/Counter/site:{}:c/call/addEvent", owner.site);
    let add_event = async || send_request(cluster.build_request(&owner.id, Method::POST, &path)).await.1;
    assert_eq!(add_event().await["result"]["version"], 2);
    let (first_version, mut event_count) = (write_application(&create_source(1, "")), 1);
    let other_ids: Vec<_> = cluster.file.nodes[..4].iter().map(|node| &node.id).collect();
    // The first running node polls the manifest every 10 s. If it does so before the call, the owner has missed nothing.
    wait_until("the owner has missed the deployment", async || {
        cluster
            .run_command(&["deploy", first_version.path().to_str().unwrap(), "--force"])
            .await
            .expect_success();
        assert_eq!(add_event().await["error"]["code"], "schema_too_new");

        // The deploying node reaches the object store, but cannot announce the deployment.
        cluster.set_node_faults(&deploying_node.id, json!({ "blocked_nodes": other_ids })).await;
        let redeployment =
            cluster.build_request(&deploying_node.id, Method::POST, "/v1/deployments/rollback?id=2");
        let (_, body) = send_request(redeployment).await;
        assert!(body["pending_nodes"].get(&owner.id).is_some(), "{body}");

        let mut response = add_event().await;
        let has_missed_deployment = response["error"]["code"] == "unavailable";
        if has_missed_deployment {
            response = add_event().await;
        }
        event_count += 1;
        assert_eq!(response["result"], json!({ "count": event_count, "version": 2 }), "{response}");
        if !has_missed_deployment {
            cluster.set_node_faults(&deploying_node.id, json!({})).await;
            cluster.wait_until_ready(&deploying_node.id).await;
        }
        has_missed_deployment.then_some(())
    })
    .await;
}

#[tokio::test]
async fn secrets_reach_every_host_and_are_stored_encrypted() {
    const SECRET: &str = "secret-value-81f3a0";
    let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
    let stopped_node = &cluster.file.nodes[4].id;
    cluster.stop_process(stopped_node, Signal::KILL).await;
    run_command(&mut cluster.create_command(&["secret", "put", "API_KEY"]), &format!("{SECRET}\r\n"))
        .await
        .expect_success();
    cluster.start_process(stopped_node);
    cluster.wait_until_ready(stopped_node).await;
    let expect_key = async |expected: Value| {
        for node in &cluster.file.nodes {
            let counter = cluster.get_entity("Counter", &format!("site:{}:c", node.site));
            assert_eq!(counter.read::<Value>("getKey", json!([])).await.unwrap(), expected);
        }
    };
    expect_key(json!(SECRET)).await;
    assert_eq!(cluster.run_command(&["secret", "list"]).await.expect_success(), "NAME\nAPI_KEY\n");
    let search = std::process::Command::new("grep")
        .args(["-rlF", SECRET])
        .arg(cluster.get_data_directory())
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&search.stdout), "", "these files contain the secret");
    cluster.run_command(&["secret", "delete", "API_KEY"]).await.expect_success();
    expect_key(Value::Null).await;
}

fn create_flight_source(class: &str, migrations: &[&str]) -> String {
    format!(
        "import {{ Entity }} from 'pindb:runtime'; export class {class} extends Entity {{ static migrations = {}; }}",
        json!(migrations)
    )
}

pub fn open_archive(cluster: &TestCluster) -> Archive {
    let config_text =
        std::fs::read_to_string(cluster.get_data_directory().join("config/node-1.toml")).unwrap();
    let config = NodeConfig::from_table(config_text.parse().unwrap(), &[]).unwrap();
    let store = connect_object_store(&config.object_store).unwrap();
    Archive::new(store, config.archive, Arc::new(SystemEnvironment::default()), TaskScope::new())
}

/// Rewrites the deployment manifest as version 0.2.0 stores it.
async fn remove_migration_history(cluster: &TestCluster) {
    let archive = open_archive(cluster);
    let remove_field = |manifest: &serde_json::Map<String, Value>| {
        let mut manifest = manifest.clone();
        manifest.remove("migration_history").map(|_| manifest).ok_or("the field is missing")
    };
    archive.update_manifest("application/deployments", remove_field).await.unwrap();
}

#[tokio::test]
async fn deployment_that_existing_entities_cannot_follow_is_refused() {
    const TABLE: &str = "CREATE TABLE holds (seat)";
    const COLUMN: &str = "ALTER TABLE holds ADD fare";
    const INDEX: &str = "CREATE UNIQUE INDEX unique_seat ON holds (seat)";
    let cluster =
        TestCluster::start_with_source(&create_flight_source("Draft", &[]), &CLUSTER_ARGUMENTS).await;
    let deploy_class = async |class: &str, migrations: &[&str], options: &[&str]| {
        let directory = write_application(&create_flight_source(class, migrations));
        cluster.run_command(&[&["deploy", directory.path().to_str().unwrap()], options].concat()).await
    };
    let migrate_flights = async || cluster.run_command(&["migrate", "Flight"]).await.expect_success();

    // A class without entities can be renamed and edited.
    deploy_class("Flight", &["CREATE TABLE draft (id)"], &[]).await.expect_success();
    deploy_class("Flight", &[TABLE], &[]).await.expect_success();
    deploy_class("Flight", &[TABLE, COLUMN], &[]).await.expect_success();
    cluster.run_command(&["sql", "Flight", "a", "INSERT INTO holds VALUES (1, 2)"]).await.expect_success();
    for (class, migrations, expected_message) in [
        ("Flight", &[TABLE, INDEX][..], "Flight.migrations[1] differs"),
        ("Flight", &[TABLE, INDEX, COLUMN], "Flight.migrations[1] differs"),
        ("Flight", &["CREATE TABLE holds (seat UNIQUE)", COLUMN], "Flight.migrations[0] differs"),
        ("Flight", &[TABLE], "more migrations"),
        ("Leg", &[TABLE, COLUMN], "lacks the class Flight"),
    ] {
        deploy_class(class, migrations, &[]).await.expect_failure(expected_message);
    }
    cluster.run_command(&["rollback", "1"]).await.expect_failure("lacks the class Flight");
    cluster.run_command(&["rollback", "2"]).await.expect_failure("migrations[0] differs");

    // The applied migrations are remembered across a forced rollback and a forced removal.
    cluster.run_command(&["rollback", "--force"]).await.expect_success();
    deploy_class("Flight", &[TABLE, INDEX], &[]).await.expect_failure("migrations[1] differs");
    deploy_class("Leg", &[], &["--force"]).await.expect_success();
    deploy_class("Flight", &[TABLE, INDEX], &[]).await.expect_failure("migrations[1] differs");
    remove_migration_history(&cluster).await;
    deploy_class("Flight", &[TABLE, INDEX], &[]).await.expect_failure("migrations[1] differs");
    deploy_class("Flight", &["CREATE TABLE holds(\r\n  seat -- such as 1A\r\n);", COLUMN], &[])
        .await
        .expect_success();
    migrate_flights().await;

    let (first, second) = tokio::join!(
        deploy_class("Flight", &[TABLE, COLUMN, "CREATE TABLE first (id)"], &[]),
        deploy_class("Flight", &[TABLE, COLUMN, "CREATE TABLE second (id)"], &[]),
    );
    assert_ne!(first.is_success, second.is_success, "{first:?} {second:?}");
    migrate_flights().await;
    deploy_class("Flight", &[TABLE, COLUMN, "SELECT 1", INDEX], &["--force"]).await.expect_success();
    assert_eq!(migrate_flights().await, "1 migrated, 0 already current, 0 failed\n");
}

#[tokio::test]
async fn each_rollback_goes_further_back() {
    let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
    for version in [2, 3, 3] {
        deploy_source(&cluster, &create_source(version, "")).await.expect_success();
    }
    for expected_version in [2, 1] {
        cluster.run_command(&["rollback"]).await.expect_success();
        expect_version(&cluster, expected_version).await;
    }
    cluster.run_command(&["rollback"]).await.expect_failure("no earlier bundle");
}

#[tokio::test]
async fn bundles_are_deleted_once_their_deployments_have_left_the_history() {
    let cluster = TestCluster::start_with_source(&create_source(1, ""), &CLUSTER_ARGUMENTS).await;
    deploy_source(&cluster, &create_source(2, "")).await.expect_success();
    // The rollbacks alternate between the two versions, and end with version 2 as deployment 104.
    for id in 1..=102 {
        let path = format!("/v1/deployments/rollback?id={id}");
        let (status, body) =
            send_request(cluster.build_request(&cluster.file.nodes[0].id, Method::POST, &path)).await;
        assert_eq!(status, 200, "{body}");
    }
    let archive = open_archive(&cluster);
    let list_ids = async || {
        let paths = archive.list_paths("application/bundles").await.unwrap();
        BTreeSet::from_iter(paths.iter().filter_map(|path| path.split_once('-')?.1.parse::<u64>().ok()))
    };
    wait_until("only the history's bundles remain", async || {
        list_ids().await.into_iter().eq(5..=104).then_some(())
    })
    .await;
    let config_path = cluster.get_data_directory().join("config/node-1.toml");
    cluster
        .run_command(&["archive", "verify", "--config", config_path.to_str().unwrap()])
        .await
        .expect_success();
    cluster.run_command(&["rollback", "3"]).await.expect_failure("no such deployment");
    cluster.run_command(&["rollback", "5"]).await.expect_success();
    expect_version(&cluster, 1).await;
}
