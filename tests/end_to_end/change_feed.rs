//! The change feed on real processes, compared with what clients were acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use pindb_client::{Change, ChangeQuery, ChangeStart, Client, Method};
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE ledger (count INTEGER, padding BLOB); INSERT INTO ledger VALUES (0, NULL)"];

  append(token, paddingBytes) {
    const update = "UPDATE ledger SET count = count + 1, padding = randomblob(?) RETURNING count";
    const { count } = this.ctx.storage.sql.exec(update, paddingBytes).one();
    this.ctx.emit({ token, count });
    return count;
  }

  getConstant() {
    return 1;
  }

  scheduleFailure(name) {
    this.ctx.send(this.env.Ledger.getByName(name), "emitAndFail", [], { delayMs: 1 });
  }

  emitAndFail() {
    this.ctx.emit("rolled back");
    throw new Error("declined");
  }

  async emitInTwoTurns() {
    this.ctx.emit({ big: 2n ** 63n, blob: new Uint8Array([1]), text: "é\n" });
    try {
      this.ctx.storage.transactionSync(() => this.emitAndFail());
    } catch {}
    this.ctx.storage.transactionSync(() => this.ctx.emit(null));
    await this.ctx.storage.sync();
    this.ctx.emit(2);
  }

  emitInvalid(index) {
    this.ctx.emit([undefined, "x".repeat(1 << 20), JSON.parse("[".repeat(65) + "]".repeat(65))][index]);
  }
}
"#;
const LEDGER_COUNT: u64 = 12;

async fn start_cluster(node_count: &str, settings: &[&str]) -> TestCluster {
    let mut arguments = vec!["--nodes", node_count, "--sites", node_count];
    let common_settings = ["log.segment_interval_ms=200", "cluster.group_partitions_per_host=1"];
    arguments.extend(common_settings.iter().chain(settings).flat_map(|setting| ["--set", setting]));
    TestCluster::start_with_source(APPLICATION, &arguments).await
}

/// Returns the event of each acknowledged call.
async fn append_until_stopped(
    client: Client,
    name: String,
    calls: Arc<AtomicU64>,
    stop: Arc<AtomicBool>,
) -> Vec<Value> {
    let (ledger, mut events) = (client.get_entity("Ledger", &name).unwrap(), Vec::new());
    while events.is_empty() || !stop.load(Ordering::Relaxed) {
        let token = calls.fetch_add(1, Ordering::Relaxed);
        // The large commits are sent as fragments.
        let padding_bytes = if token.is_multiple_of(16) { 100_000 } else { 10 };
        let count: u64 = ledger.call("append", (token, padding_bytes)).await.unwrap();
        events.push(json!([{ "token": token, "count": count }]));
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    events
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn consumers_get_every_acknowledged_event_across_kills_moves_and_splits() {
    let settings = ["archive.merge_segment_count=2", "archive.checkpoint_age_seconds=4"];
    let cluster = start_cluster("7", &settings).await;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let mut consumers = JoinSet::new();
    for (shard, limit) in [("0/2", Some(50)), ("1/2", None)] {
        let query = ChangeQuery { shard: Some(shard.into()), limit, ..Default::default() };
        let (mut follower, sender) = (cluster.client.follow_changes(query), sender.clone());
        consumers.spawn(async move { while sender.send(follower.read_page().await).is_ok() {} });
    }
    let (calls, stop) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicBool::new(false)));
    let mut writers = JoinSet::new();
    for name in (0..LEDGER_COUNT).map(|index| index.to_string()) {
        let events = append_until_stopped(cluster.client.clone(), name.clone(), calls.clone(), stop.clone());
        writers.spawn(async { (name, events.await) });
    }
    let wait_for_calls = async || {
        let expected_count = calls.load(Ordering::Relaxed) + 30 * LEDGER_COUNT;
        wait_until("calls succeed", async || (calls.load(Ordering::Relaxed) > expected_count).then_some(()))
            .await;
    };

    for name in ["0", "1"] {
        wait_for_calls().await;
        let ledger = cluster.get_entity("Ledger", name);
        // A move first splits the entity's partition.
        let target = cluster.wait_for_full_ensemble(&ledger).await.relays[0].clone();
        cluster.run_command(&["entity", "move", "Ledger", name, "--node", &target]).await.expect_success();
        wait_for_calls().await;
        cluster.stop_process(&target, Signal::KILL).await;
        wait_for_calls().await;
        cluster.start_process(&target);
        cluster.wait_until_ready(&target).await;
    }
    stop.store(true, Ordering::Relaxed);
    let acknowledged = BTreeMap::from_iter(writers.join_all().await);

    let add_change = |events: &mut BTreeMap<String, Vec<Value>>, change: Change| {
        let events = events.entry(change.name).or_default();
        assert!(change.sequence <= events.len() as u64 + 1, "sequence {} follows a gap", change.sequence);
        match events.get(change.sequence as usize - 1) {
            Some(first_delivery) => assert_eq!(*first_delivery, json!(change.events)),
            None => events.push(json!(change.events)),
        }
    };
    let count_events = |events: &BTreeMap<_, Vec<_>>| events.values().map(Vec::len).sum::<usize>();
    let mut followed = BTreeMap::new();
    wait_until("the consumers have every event", async || {
        let page = receiver.recv().await.unwrap().unwrap();
        page.changes.into_iter().for_each(|change| add_change(&mut followed, change));
        (count_events(&followed) >= count_events(&acknowledged)).then_some(())
    })
    .await;
    assert!(followed == acknowledged);

    let mut printed = BTreeMap::new();
    for line in cluster.run_command(&["changes"]).await.expect_success().lines() {
        add_change(&mut printed, serde_json::from_str(line).unwrap());
    }
    assert!(printed == acknowledged);
}

#[tokio::test]
async fn events_follow_their_transaction_and_commands_resume() {
    let cluster = start_cluster("4", &[]).await;
    let directory = tempfile::tempdir().unwrap();
    let [cursor_file, export_directory] =
        ["cursor", "export"].map(|name| directory.path().join(name).display().to_string());
    let read_changes = async |expected_count: usize| {
        let mut changes: Vec<Value> = Vec::new();
        wait_until("the changes are archived", async || {
            let output =
                cluster.run_command(&["changes", "--cursor-file", &cursor_file]).await.expect_success();
            changes.extend(output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
            (changes.len() >= expected_count).then_some(())
        })
        .await;
        changes.sort_by_key(|change| change["name"].to_string());
        changes
    };
    let summarize = |changes: &[Value]| {
        Value::from_iter(
            changes
                .iter()
                .map(|change| json!(["type", "name", "sequence", "events"].map(|key| &change[key]))),
        )
    };
    let ledger = cluster.get_entity("Ledger", "a");
    ledger.call::<Value>("emitAndFail", [(); 0]).await.unwrap_err();
    for (index, expected) in
        ["type is undefined", "the limit is 1048576", "64 levels"].into_iter().enumerate()
    {
        let error = ledger.call::<Value>("emitInvalid", [index]).await.unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
    let request =
        cluster.build_request("node-1", Method::POST, "/v1/entities/Ledger/a/call/emitInTwoTurns").body("[]");
    assert_eq!(send_request(request.try_clone().unwrap().header("pindb-read-only", "true")).await.0, 403);
    assert_eq!(send_request(request).await.0, 200);
    let read = cluster.build_request("node-1", Method::POST, "/v1/changes").json(&json!({}));
    assert_eq!(send_request(read.header("pindb-read-only", "true")).await.0, 200);
    cluster.get_entity("Ledger", "old").call::<u64>("append", (1, 1)).await.unwrap();
    let first_event = json!({ "big": 1_u64 << 63, "blob": { "$base64": "AQ==" }, "text": "é\n" });
    let appended = json!([{ "token": 1, "count": 1 }]);
    assert_eq!(
        summarize(&read_changes(3).await),
        json!([
            ["commit", "a", 1, [first_event, null]],
            ["commit", "a", 2, [2]],
            ["commit", "old", 1, appended]
        ])
    );

    let query = ChangeQuery { start: ChangeStart::Latest, ..Default::default() };
    let latest = cluster.client.read_changes(&query).await.unwrap();
    assert!(latest.changes.is_empty());
    assert_eq!(
        send_request(cluster.build_request("node-1", Method::DELETE, "/v1/entities/Ledger/a")).await.0,
        200
    );
    cluster.get_entity("Ledger", "new").call::<u64>("append", (1, 1)).await.unwrap();
    let changes = read_changes(2).await;
    assert_eq!(summarize(&changes), json!([["deletion", "a", 3, []], ["commit", "new", 1, appended]]));

    let create_token = async |arguments: &[&str]| {
        cluster
            .run_command(&[&["token", "create"], arguments].concat())
            .await
            .expect_success()
            .trim()
            .to_owned()
    };
    let get_changes = async |token: &str, query: &str| {
        let url = format!("{}/v1/changes?{query}", cluster.get_node("node-2").url);
        send_request(cluster.http.get(url).bearer_auth(token)).await
    };
    let reader = create_token(&["reader", "--scope", "sql-read", "--name-prefix", "n"]).await;
    assert_eq!(
        get_changes(&reader, &format!("cursor={}", latest.cursor)).await.1["changes"],
        json!([changes[1]])
    );
    assert_eq!(get_changes(&reader, "prefix=a").await.0, 403);
    assert_eq!(get_changes(&create_token(&["caller", "--scope", "call"]).await, "").await.0, 403);
    for (query, expected) in [
        (format!("cursor={}", &latest.cursor[..40]), "not from an earlier response"),
        (format!("cursor=0{}", latest.cursor), "another cluster"),
        ("shard=4/4".into(), "INDEX/COUNT"),
        ("limit=0".into(), "limit must be"),
    ] {
        let (status, body) = get_changes(&reader, &query).await;
        assert!(status == 400 && body.to_string().contains(expected), "{query}: {body}");
    }

    let config_path = cluster.get_data_directory().join("config/node-1.toml").display().to_string();
    let since = jiff::Timestamp::from_millisecond(changes[0]["commit_time_ms"].as_i64().unwrap())
        .unwrap()
        .to_string();
    let arguments = ["archive", "--config", &config_path, "export-all", &export_directory, "--since", &since];
    cluster.run_command(&arguments).await.expect_success();
    let catalog = std::fs::read_to_string(format!("{export_directory}/entities.jsonl")).unwrap();
    let entries = catalog.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let has_file =
        entries.map(|entry| (entry["name"].as_str().unwrap().to_owned(), entry["file"].is_string()));
    assert_eq!(Value::from_iter(has_file), json!({ "a": false, "new": true }));
}

#[tokio::test]
async fn a_cursor_past_retention_is_an_error() {
    let settings = [
        "archive.retention_seconds=1",
        "archive.checkpoint_age_seconds=1",
        "archive.garbage_collection_interval_seconds=1",
    ];
    let cluster = start_cluster("4", &settings).await;
    let cursor = cluster.client.read_changes(&ChangeQuery::default()).await.unwrap().cursor;
    cluster.get_entity("Ledger", "a").call::<u64>("append", (1, 1)).await.unwrap();
    let body = wait_until("the cursor has expired", async || {
        let request = cluster.build_request("node-1", Method::GET, &format!("/v1/changes?cursor={cursor}"));
        let (status, body) = send_request(request).await;
        (status == 410).then_some(body)
    })
    .await;
    assert_eq!(body["error"]["code"], "cursor_expired");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keyed_read_of_a_new_name_is_no_change() {
    let cluster = start_cluster("4", &[]).await;
    let ledger = cluster.client.get_entity("Ledger", "a").unwrap();
    let _: u64 = ledger.call("getConstant", [0]).await.unwrap();
    let _: u64 = ledger.call("append", (0, 1)).await.unwrap();
    let (mut follower, mut changes) = (cluster.client.follow_changes(ChangeQuery::default()), Vec::new());
    while changes.is_empty() {
        changes = follower.read_page().await.unwrap().changes;
    }
    assert_eq!(
        Vec::from_iter(changes.iter().map(|change| (&*change.class, change.sequence))),
        [("Ledger", 1)]
    );
}

#[tokio::test]
async fn a_large_fork_is_no_deletion() {
    let cluster = start_cluster("5", &[]).await;
    cluster.get_entity("Ledger", "a").call::<u64>("append", (1, 3_000_000)).await.unwrap();
    cluster.run_command(&["entity", "fork", "Ledger", "a", "copy"]).await.expect_success();
    let changes = wait_until("the fork's commits are archived", async || {
        let request = cluster.build_request("node-1", Method::GET, "/v1/changes?prefix=copy");
        send_request(request).await.1["changes"].as_array().filter(|changes| changes.len() > 1).cloned()
    })
    .await;
    assert!(changes.iter().all(|change| change["type"] == "commit"), "{changes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_timer_to_an_absent_entity_is_no_deletion() {
    let cluster = start_cluster("5", &[]).await;
    cluster.get_entity("Ledger", "a").call::<()>("scheduleFailure", ("absent",)).await.unwrap();
    let changes = wait_until("the timer's failures are archived", async || {
        let request = cluster.build_request("node-1", Method::GET, "/v1/changes?prefix=absent");
        send_request(request).await.1["changes"].as_array().filter(|changes| changes.len() > 1).cloned()
    })
    .await;
    assert!(changes.iter().all(|change| change["type"] == "commit"), "{changes:?}");
}
