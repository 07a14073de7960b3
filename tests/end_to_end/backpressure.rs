//! While the object store is slow, failing or losing replies, the heaviest writers are refused, everything else
//! goes on, and the backlog then drains (R12).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use pindb_client::{Entity, Method};
use pindb_test_support::{TestCluster, wait_until};
use serde_json::{Value, json};
use tokio::task::JoinHandle;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Ledger extends Entity {
  static migrations = ["CREATE TABLE entries (data BLOB)"];

  append(byteCount) {
    this.ctx.storage.sql.exec("INSERT INTO entries VALUES (randomblob(?))", byteCount);
  }

  countEntries() {
    return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM entries").one().count;
  }
}
"#;
const HEAVY_COMMIT_BYTES: u64 = 100_000;
const RELAY_DISK_MIB: u64 = 32;

#[derive(Default)]
struct WriterState {
    acknowledged_count: AtomicU64,
    consecutive_refusal_count: AtomicU64,
    is_stopped: AtomicBool,
}

/// Sends large commits to one entity without a pause. The only error that it tolerates is a 429.
struct HeavyWriter {
    entity: Entity,
    state: Arc<WriterState>,
    task: JoinHandle<()>,
}

impl HeavyWriter {
    async fn start(cluster: &TestCluster, name: &str) -> Self {
        let entity = cluster.get_entity("Ledger", name);
        let owner = cluster.wait_for_full_ensemble(&entity).await.owner;
        let path = format!("/v1/entities/Ledger/{name}/call/append");
        let request = cluster.build_request(&owner, Method::POST, &path).json(&[HEAVY_COMMIT_BYTES]);
        let state = Arc::<WriterState>::default();
        Self { entity, task: tokio::spawn(Self::send_requests(request, state.clone())), state }
    }

    async fn send_requests(request: reqwest::RequestBuilder, state: Arc<WriterState>) {
        while !state.is_stopped.load(Ordering::Relaxed) {
            let response = request.try_clone().unwrap().send().await.unwrap();
            if response.status() == 200 {
                state.acknowledged_count.fetch_add(1, Ordering::Relaxed);
                state.consecutive_refusal_count.store(0, Ordering::Relaxed);
                continue;
            }
            let is_refusal = response.status() == 429 && response.headers().contains_key("retry-after");
            let body: Value = response.json().await.unwrap();
            assert!(is_refusal && body["error"]["outcome"] == "not_applied", "{body}");
            state.consecutive_refusal_count.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn wait_for_count(&self, description: &str, count: &AtomicU64, expected: u64) {
        wait_until(description, async || {
            assert!(!self.task.is_finished(), "the heavy writer has failed");
            (count.load(Ordering::Relaxed) >= expected).then_some(())
        })
        .await;
    }

    async fn wait_until_refused(&self) {
        self.wait_for_count("the heavy writer is refused", &self.state.consecutive_refusal_count, 10).await;
    }

    async fn wait_for_writes(&self, write_count: u64) {
        let count = &self.state.acknowledged_count;
        self.wait_for_count(
            "the heavy writer has written",
            count,
            count.load(Ordering::Relaxed) + write_count,
        )
        .await;
    }

    /// Returns the entity with the number of its acknowledged writes.
    async fn stop(self) -> (Entity, u64) {
        self.state.is_stopped.store(true, Ordering::Relaxed);
        self.task.await.unwrap();
        (self.entity, self.state.acknowledged_count.load(Ordering::Relaxed))
    }
}

async fn assert_entry_count((entity, expected): (Entity, u64)) {
    assert_eq!(entity.read::<u64>("countEntries", json!([])).await.unwrap(), expected);
}

/// Makes one small write and one read on each of 50 entities, without retries.
async fn assert_light_calls_succeed(cluster: &TestCluster) {
    for (index, method) in (0..50).flat_map(|index| [(index, "append"), (index, "countEntries")]) {
        let path = format!("/v1/entities/Ledger/light-{index}/call/{method}");
        let request = cluster.build_request(&cluster.file.nodes[0].id, Method::POST, &path).json(&[100]);
        let (status, body) = pindb_test_support::send_request(request).await;
        assert_eq!(status, 200, "{path}: {body}");
    }
}

fn assert_relay_disks_are_bounded(cluster: &TestCluster) {
    for node in &cluster.file.nodes {
        let files = std::fs::read_dir(node.data_directory.join("relay")).unwrap();
        let used_bytes: u64 = files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
        assert!(used_bytes <= RELAY_DISK_MIB << 20, "{} uses {used_bytes} bytes", node.id);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn heavy_writers_on_many_logs_are_refused_first_and_the_backlog_drains() {
    let disk_limit = format!("relay.max_disk_mib={RELAY_DISK_MIB}");
    let cluster =
        TestCluster::start_with_source(APPLICATION, &["--nodes", "6", "--sites", "6", "--set", &disk_limit])
            .await;
    let faults = [
        json!({ "error_fraction": 1 }),
        json!({ "lost_response_fraction": 1 }),
        json!({ "latency_ms": 4000 }),
    ];
    for (round, faults) in faults.into_iter().enumerate() {
        let mut writers = Vec::new();
        for index in 0..8 {
            writers.push(HeavyWriter::start(&cluster, &format!("heavy-{round}-{index}")).await);
        }
        cluster.set_object_store_faults(faults).await;
        for writer in &writers {
            writer.wait_until_refused().await;
        }
        assert_light_calls_succeed(&cluster).await;
        assert_relay_disks_are_bounded(&cluster);

        // Together these writes exceed a relay's disk, so they succeed only if the backlog drains.
        cluster.set_object_store_faults(json!({})).await;
        futures::future::join_all(writers.into_iter().map(async |writer| {
            writer.wait_for_writes(60).await;
            assert_entry_count(writer.stop().await).await;
        }))
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_allowed_tail_survives_its_owner_and_two_relays() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--set", "log.max_unarchived_mib=64"]).await;
    let writer = HeavyWriter::start(&cluster, "heavy").await;
    cluster.set_object_store_faults(json!({ "error_fraction": 1 })).await;
    writer.wait_until_refused().await;
    let location = writer.entity.get_location().await.unwrap();
    assert!(cluster.get_metric(&location.owner, "pindb_log_throttled_commits_total").await > 0.0);
    let acknowledged = writer.stop().await;
    assert!(
        acknowledged.1 * HEAVY_COMMIT_BYTES > 32 << 20,
        "only {} writes were acknowledged",
        acknowledged.1
    );
    cluster.destroy_nodes(&[&location.owner, &location.relays[0], &location.relays[1]]).await;
    cluster.set_object_store_faults(json!({})).await;
    assert_entry_count(acknowledged).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_exceeds_the_relays_disks_or_the_database_limit_gets_413() {
    let settings = ["--set", "relay.max_disk_mib=16", "--set", "host.max_database_mib=24"];
    let cluster =
        TestCluster::start_with_source(APPLICATION, &[&["--nodes", "6"], &settings[..]].concat()).await;
    let entity = cluster.get_entity("Ledger", "large");
    let owner = cluster.wait_for_full_ensemble(&entity).await.owner;
    for (row_count, setting) in [(20, "relay.max_disk_mib"), (30, "database")] {
        let sql = format!(
            "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {row_count})
             INSERT INTO entries SELECT randomblob(1000000) FROM ids"
        );
        let request = cluster.build_request(&owner, Method::POST, "/v1/entities/Ledger/large/sql");
        let (status, body) =
            pindb_test_support::send_request(request.json(&json!({ "statements": [{ "sql": sql }] }))).await;
        assert!(status == 413 && body["error"]["outcome"] == "not_applied", "{status} {body}");
        assert!(body["error"]["message"].as_str().unwrap().contains(setting), "{body}");
    }
    assert_entry_count((entity, 0)).await;
}
