//! An entity that was running in two crashes is quarantined. The crashes are fatal signals sent to its thread.

use std::collections::HashMap;

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until, write_application};
use serde_json::{Value, json};

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Worker extends Entity {
  static migrations = ["CREATE TABLE events (name TEXT)" /* migration */];
  addEvent(name) { this.ctx.storage.sql.exec("INSERT INTO events VALUES (?)", name); }
  scheduleAlarm() { this.ctx.storage.setAlarm(Date.now()); }
  allocate(sizeMib) { return new Uint8Array(sizeMib << 20).length; }
  async growForever() {
    for (const blocks = [new Uint8Array(100 << 20)]; ; await scheduler.wait(100)) blocks.push(new Uint8Array(128 << 10));
  }
  loopForever() { for (;;); }
  alarm() { this.loopForever(); }
}
"#;
const ENDLESS_QUERY: &str = "WITH n AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT count(*) FROM n";
const MIN_BUSY_CPU_TICKS: u64 = 30;

/// Returns the user CPU time of each thread of process `pid`, by thread id.
fn read_thread_ticks(pid: u32) -> HashMap<i32, u64> {
    let read_thread = |entry: std::fs::DirEntry| {
        let text = std::fs::read_to_string(entry.path().join("stat")).ok()?;
        let ticks = text.rsplit_once(") ")?.1.split(' ').nth(11)?.parse().ok()?;
        Some((entry.file_name().to_str()?.parse().ok()?, ticks))
    };
    std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().filter_map(read_thread).collect()
}

fn list_live_nodes(cluster: &TestCluster) -> Vec<&str> {
    cluster.file.nodes.iter().map(|node| node.id.as_str()).filter(|id| !cluster.has_exited(id)).collect()
}

fn build_request(cluster: &TestCluster, path: &str, body: Value) -> reqwest::RequestBuilder {
    let path = format!("/v1/entities/Worker/{path}");
    cluster.build_request(list_live_nodes(cluster)[0], Method::POST, &path).json(&body)
}

/// Repeats `request` while its error is one that a client retries.
async fn send_with_retries(request: reqwest::RequestBuilder) -> (u16, Value) {
    let send_once =
        async || Some(send_request(request.try_clone().unwrap()).await).filter(|(status, _)| *status < 429);
    wait_until("the response is final", send_once).await
}

async fn assert_quarantined(request: reqwest::RequestBuilder) {
    let (status, body) = send_with_retries(request).await;
    let actual = json!([status, body["error"]["code"], body["error"]["outcome"]]);
    assert_eq!(actual, json!([422, "quarantined", "not_applied"]), "{body}");
}

fn encode_sql(sql: &str) -> Value {
    json!({ "statements": [{ "sql": sql }] })
}

async fn find_live_owner(cluster: &TestCluster, name: &str) -> String {
    let entity = cluster.get_entity("Worker", name);
    let find_owner =
        async || Some(entity.get_location().await.ok()?.owner).filter(|id| !cluster.has_exited(id));
    wait_until("the entity has a live owner", find_owner).await
}

/// Sends `signal` to the thread that runs an endless loop on the owner of entity `name`, and returns the owner.
async fn crash_owner(cluster: &TestCluster, name: &str, signal: Signal) -> String {
    let owner = find_live_owner(cluster, name).await;
    let pid = cluster.get_node(&owner).pid;
    let initial_ticks = read_thread_ticks(pid);
    let is_busy =
        |(id, ticks): &(i32, u64)| *ticks >= initial_ticks.get(id).unwrap_or(&0) + MIN_BUSY_CPU_TICKS;
    let (thread_id, _) =
        wait_until("a thread is busy", async || read_thread_ticks(pid).into_iter().find(is_busy)).await;
    // SAFETY: tgkill(2) takes three integers.
    assert_eq!(unsafe { libc::syscall(libc::SYS_tgkill, pid, thread_id, signal.as_raw()) }, 0);
    cluster.wait_until_exited(&owner).await;
    owner
}

/// Returns each listed entity's name, whether it is quarantined, and the nodes that crashed.
async fn list_crashes(cluster: &TestCluster) -> Value {
    let request = cluster.build_request(list_live_nodes(cluster)[0], Method::GET, "/v1/quarantine");
    let summarize_entity = |entity: &Value| {
        let nodes: Vec<_> =
            entity["crashes"].as_array().unwrap().iter().map(|crash| &crash["node"]).collect();
        json!([entity["name"], entity["is_quarantined"], nodes])
    };
    send_with_retries(request).await.1["entities"].as_array().unwrap().iter().map(summarize_entity).collect()
}

async fn start_cluster() -> TestCluster {
    let arguments = ["--nodes", "7", "--sites", "7", "--set", "host.max_turn_cpu_ms=600000"];
    TestCluster::start_with_source(APPLICATION, &arguments).await
}

#[tokio::test]
async fn alarm_that_crashes_two_nodes_is_quarantined_until_its_release() {
    let cluster = start_cluster().await;
    let add_event = |cluster: &TestCluster, name: &str| {
        build_request(cluster, &format!("{name}/call/addEvent"), json!(["call"]))
    };
    assert_eq!(send_with_retries(add_event(&cluster, "a").header("Idempotency-Key", "first")).await.0, 200);
    cluster.wait_for_full_ensemble(&cluster.get_entity("Worker", "a")).await;
    assert_eq!(send_with_retries(build_request(&cluster, "a/call/scheduleAlarm", json!([]))).await.0, 200);

    crash_owner(&cluster, "a", Signal::KILL).await;
    assert_eq!(list_crashes(&cluster).await, json!([]));
    let first_node = crash_owner(&cluster, "a", Signal::SEGV).await;
    assert_eq!(list_crashes(&cluster).await, json!([["a", false, [first_node]]]));
    let second_node = crash_owner(&cluster, "a", Signal::ABORT).await;
    assert_eq!(list_crashes(&cluster).await, json!([["a", true, [first_node, second_node]]]));

    assert_quarantined(add_event(&cluster, "a")).await;
    assert_eq!(send_with_retries(add_event(&cluster, "a").header("Idempotency-Key", "first")).await.0, 200);
    assert_eq!(send_with_retries(add_event(&cluster, "b")).await.0, 200);
    let owner = find_live_owner(&cluster, "a").await;
    assert_eq!(cluster.get_metric(&owner, "pindb_host_quarantined_entities").await, 1.0);
    assert_eq!(cluster.get_metric(&owner, "pindb_host_alarms_total").await, 0.0);

    let fixed_application = write_application(
        &APPLICATION
            .replace("this.loopForever()", "this.addEvent('alarm')")
            .replace("/* migration */", r#", "UPDATE events SET name = 'migrated'""#),
    );
    let cluster = cluster.restart(Signal::KILL, &[fixed_application.path().to_str().unwrap()]).await;
    assert_quarantined(add_event(&cluster, "a")).await;
    assert_quarantined(build_request(&cluster, "a/migrate", json!({}))).await;
    let read_events = async || {
        let request = build_request(&cluster, "a/sql", encode_sql("SELECT name FROM events ORDER BY rowid"));
        send_with_retries(request).await.1["results"][0]["rows"].take()
    };
    assert_eq!(read_events().await, json!([["call"]]));
    let export = cluster.build_request(&owner, Method::GET, "/v1/entities/Worker/a/database");
    assert!(export.send().await.unwrap().bytes().await.unwrap().starts_with(b"SQLite format 3"));
    assert!(cluster.run_command(&["quarantine", "list"]).await.expect_success().contains(&second_node));

    let release = ["quarantine", "release", "Worker", "a"];
    cluster.run_command(&release).await.expect_success();
    let expected_events = json!([["migrated"], ["alarm"]]);
    wait_until("the alarm has run", async || (read_events().await == expected_events).then_some(())).await;
    assert_eq!(send_with_retries(add_event(&cluster, "a")).await.0, 200);
    assert_eq!(cluster.get_metric(&owner, "pindb_host_quarantined_entities").await, 0.0);
    cluster.run_command(&release).await.expect_failure("no crash is recorded");
}

#[tokio::test]
async fn sql_that_crashes_two_nodes_is_refused_and_its_entity_can_be_deleted() {
    let cluster = start_cluster().await;
    assert_eq!(send_with_retries(build_request(&cluster, "a/call/addEvent", json!(["call"]))).await.0, 200);
    cluster.wait_for_full_ensemble(&cluster.get_entity("Worker", "a")).await;
    for _ in 0..2 {
        assert_eq!(send_with_retries(build_request(&cluster, "a/sql", encode_sql("SELECT 1"))).await.0, 200);
        let query = tokio::spawn(build_request(&cluster, "a/sql", encode_sql(ENDLESS_QUERY)).send());
        crash_owner(&cluster, "a", Signal::SEGV).await;
        query.abort();
    }
    assert_quarantined(build_request(&cluster, "a/sql", encode_sql(ENDLESS_QUERY))).await;
    let deletion =
        cluster.build_request(list_live_nodes(&cluster)[0], Method::DELETE, "/v1/entities/Worker/a");
    assert_eq!(send_with_retries(deletion).await.0, 200);
}

#[tokio::test]
async fn operator_quarantines_an_entity_until_its_release() {
    let cluster = TestCluster::start_with_source(APPLICATION, &[]).await;
    let add_event = || build_request(&cluster, "a/call/addEvent", json!(["call"]));
    assert_eq!(send_with_retries(add_event()).await.0, 200);
    cluster.run_command(&["quarantine", "add", "Worker", "a"]).await.expect_success();
    assert!(cluster.run_command(&["quarantine", "list"]).await.expect_success().contains("Worker"));
    assert_quarantined(build_request(&cluster, "a/sql", encode_sql("DELETE FROM events"))).await;
    cluster.run_command(&["entity", "delete", "Worker", "a"]).await.expect_success();
    assert_quarantined(add_event()).await;
    cluster.run_command(&["quarantine", "release", "Worker", "a"]).await.expect_success();
    assert_eq!(send_with_retries(add_event()).await.0, 200);
}

#[tokio::test]
async fn large_heap_is_refused_after_the_second_of_two_hosts_was_killed_beside_it() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "9", "--sites", "9"]).await;
    let archive = crate::deployments::open_archive(&cluster);
    let allocate = |size_mib: u32| build_request(&cluster, "a/call/allocate", json!([size_mib]));
    let kill_owner = async || cluster.stop_process(&find_live_owner(&cluster, "a").await, Signal::KILL).await;
    let wait_for_record = async |is_present: bool| {
        let check_record = async || {
            let manifest: Option<Value> = archive.read_manifest("quarantine").await.unwrap();
            (manifest.is_some_and(|manifest| manifest["large_heaps"].is_array()) == is_present).then_some(())
        };
        wait_until("the record has changed", check_record).await;
        cluster.wait_for_full_ensemble(&cluster.get_entity("Worker", "a")).await;
    };
    // Neither a first failure nor one after the growth is evidence.
    for _ in 0..2 {
        assert_eq!(send_with_retries(allocate(100)).await.0, 200);
        wait_for_record(false).await;
        kill_owner().await;
    }
    assert_eq!(send_with_retries(allocate(100)).await.0, 200);
    wait_for_record(false).await;
    let growth = tokio::spawn(build_request(&cluster, "a/call/growForever", json!([])).send());
    wait_for_record(true).await;
    kill_owner().await;
    growth.abort();

    assert_eq!(send_with_retries(allocate(20)).await.0, 200);
    let (status, body) = send_request(allocate(100)).await;
    assert_eq!((status, &body["error"]["outcome"]), (429, &json!("not_applied")), "{body}");
    assert!(body["error"]["message"].as_str().unwrap().contains("last host failed"), "{body}");
    assert_eq!(send_with_retries(build_request(&cluster, "b/call/allocate", json!([100]))).await.0, 200);
    assert_eq!(list_crashes(&cluster).await, json!([]));
}
