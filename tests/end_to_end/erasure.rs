//! The terms of deleted rows leave the bucket without a further call, also after a failover.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use pindb_archive::connect_object_store;
use pindb_client::Method;
use pindb_node::NodeConfig;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::{Value, json};

const SETTINGS: [&str; 5] = [
    "log.segment_interval_ms=300",
    "cluster.group_partitions_per_host=1",
    "archive.checkpoint_age_seconds=1",
    "archive.retention_seconds=16",
    "archive.garbage_collection_interval_seconds=1",
];
/// Two retention windows, and as much again for the failover, the purges and a busy machine.
const ERASURE_TIMEOUT: Duration = Duration::from_secs(64);
const DEFINITIONS: [&str; 4] =
    ["fts3(body)", "fts4(body, prefix='2')", "fts5(body)", "fts5(body, content='', contentless_delete=1)"];
/// Each term differs from every other one in its first letter, so no prefix compression shortens it.
const DELETED_TERM: &str = "xdeletedsurname";
const LIVE_TERM: &str = "ylivesurname";

async fn execute_sql(cluster: &TestCluster, node_id: &str, sql: &str) -> Value {
    let request = cluster.build_request(node_id, Method::POST, "/v1/entities/Flight/notes/sql");
    let (status, body) = send_request(request.json(&json!({ "statements": [{ "sql": sql }] }))).await;
    assert_eq!(status, 200, "{body}");
    body
}

/// Whether a segment or a layer has `term`, as it is or in a zstd frame.
pub async fn has_term(store: &dyn ObjectStore, term: &str) -> bool {
    let pattern = regex::bytes::Regex::new(term).unwrap();
    let frame_start = regex::bytes::Regex::new(r"(?-u)\x28\xb5\x2f\xfd").unwrap();
    for prefix in ["segments", "layers"] {
        for object in store.list(Some(&prefix.into())).try_collect::<Vec<_>>().await.unwrap() {
            let body = match store.get(&object.location).await {
                Err(object_store::Error::NotFound { .. }) => continue,
                result => result.unwrap().bytes().await.unwrap(),
            };
            let mut frames = frame_start.find_iter(&body).filter_map(|start| {
                let frame = &body[start.start()..];
                zstd::decode_all(&frame[..zstd::zstd_safe::find_frame_compressed_size(frame).ok()?]).ok()
            });
            if pattern.is_match(&body) || frames.any(|content| pattern.is_match(&content)) {
                return true;
            }
        }
    }
    false
}

#[tokio::test]
async fn the_deleted_terms_of_large_indexes_leave_the_bucket_after_their_owner_fails() {
    let settings = SETTINGS.into_iter().flat_map(|setting| ["--set", setting]);
    let cluster =
        TestCluster::start(&Vec::from_iter(["--nodes", "5", "--sites", "5"].into_iter().chain(settings)))
            .await;
    let config_path = cluster.get_data_directory().join("config/node-1.toml");
    let config = NodeConfig::load_unvalidated(Some(&config_path), &[]).unwrap();
    let store = connect_object_store(&config.object_store).unwrap();
    let owner = cluster.get_entity("Flight", "notes").get_location().await.unwrap().owner;
    let tables = [0, 1, 2, 3].map(|index| format!("search{index}"));
    for (table, definition) in tables.iter().zip(DEFINITIONS) {
        for sql in [
            format!("CREATE VIRTUAL TABLE {table} USING {definition}"),
            format!("INSERT INTO {table} (rowid, body) VALUES (1, '{DELETED_TERM}'), (2, '{LIVE_TERM}')"),
            format!(
                "WITH RECURSIVE series(n) AS (SELECT 3 UNION ALL SELECT n + 1 FROM series LIMIT 15000)
                 INSERT INTO {table} (rowid, body) SELECT n, hex(randomblob(50)) FROM series"
            ),
        ] {
            execute_sql(&cluster, &owner, &sql).await;
        }
    }
    wait_until("the term is archived", async || has_term(&*store, DELETED_TERM).await.then_some(())).await;
    for table in &tables {
        execute_sql(&cluster, &owner, &format!("DELETE FROM {table} WHERE rowid = 1")).await;
    }
    let deletion_time = Instant::now();
    cluster.stop_process(&owner, Signal::KILL).await;

    // A compaction can replace the object with the term between a listing and a read.
    while has_term(&*store, DELETED_TERM).await || has_term(&*store, DELETED_TERM).await {
        assert!(deletion_time.elapsed() < ERASURE_TIMEOUT, "the bucket still has the deleted term");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    println!("the term left the bucket after {:?}", deletion_time.elapsed());
    assert!(has_term(&*store, LIVE_TERM).await);
    let survivor = if owner == "node-1" { "node-2" } else { "node-1" };
    for table in &tables {
        let select = format!("SELECT rowid FROM {table} WHERE {table} MATCH '{DELETED_TERM} OR {LIVE_TERM}'");
        assert_eq!(execute_sql(&cluster, survivor, &select).await["results"][0]["rows"], json!([[2]]));
    }
}
