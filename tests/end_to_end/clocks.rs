//! An owner whose wall clock is wrong, from its start or after a jump.

use std::time::{Duration, UNIX_EPOCH};

use pindb_client::Method;
use pindb_test_support::{Signal, TestCluster, send_request, wait_until};
use serde_json::json;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Recorder extends Entity {
  static migrations = ["CREATE TABLE records (time_ms DEFAULT (CAST(unixepoch('subsec') * 1000 AS INTEGER)))"];

  addRecord() {
    const row = this.ctx.storage.sql.exec("INSERT INTO records DEFAULT VALUES RETURNING time_ms").one();
    class Deadline extends Date {}
    return [row.time_ms, Date.now(), new Date().getTime(), new Deadline().getTime()];
  }

  countRecords() {
    return this.ctx.storage.sql.exec("SELECT count(*) AS count FROM records").one().count;
  }
}
"#;
const YEAR_MS: i64 = 365 * 86_400_000;
/// A node that starts with a wrong clock estimates the time to within half of a request's timeout.
const MAX_ERROR_MS: u64 = 600;

fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test]
async fn an_owners_wrong_clock_reaches_neither_its_code_nor_restores_by_time() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "5", "--sites", "5"]).await;
    let (entity, owner) = (cluster.get_entity("Recorder", "a"), "node-2");
    let mut restore_times = Vec::new();
    for (offset_ms, is_restarted) in [(3 * YEAR_MS, false), (-5000, false), (-YEAR_MS, true), (5000, true)] {
        cluster.set_node_faults(owner, json!({ "wall_clock_offset_ms": offset_ms })).await;
        if is_restarted {
            cluster.stop_process(owner, Signal::KILL).await;
            cluster.start_process(owner);
            cluster.wait_until_ready(owner).await;
        }
        wait_until("the entity is on the node with the wrong clock", async || {
            cluster.run_command(&["entity", "move", "Recorder", "a", "--node", owner]).await;
            (entity.get_location().await.ok()?.owner == owner).then_some(())
        })
        .await;
        let start_time_ms = get_unix_time_ms();
        let times_ms: [u64; 4] = entity.call("addRecord", json!([])).await.unwrap();
        let expected = start_time_ms - MAX_ERROR_MS..=get_unix_time_ms() + MAX_ERROR_MS;
        assert!(
            times_ms.iter().all(|time_ms| expected.contains(time_ms)),
            "{times_ms:?} are not in {expected:?}"
        );
        restore_times.push(jiff::Timestamp::from_millisecond(*expected.end() as i64).unwrap().to_string());
        tokio::time::sleep(Duration::from_millis(2 * MAX_ERROR_MS)).await;
        wait_until("the metric shows the offset", async || {
            let offset_seconds = cluster.get_metric(owner, "pindb_clock_offset_seconds").await;
            ((offset_seconds - offset_ms as f64 / 1000.0).abs() < 1.0).then_some(())
        })
        .await;
    }
    for (expected_count, time) in (1..).zip(&restore_times) {
        let name = format!("fork-{expected_count}");
        cluster
            .run_command(&["entity", "fork", "Recorder", "a", &name, "--time", time])
            .await
            .expect_success();
        let count: u64 = cluster.get_entity("Recorder", &name).read("countRecords", json!([])).await.unwrap();
        assert_eq!(count, expected_count);
    }
}

#[tokio::test]
async fn the_lifetime_of_a_token_counts_from_cluster_time() {
    let cluster = TestCluster::start_with_source(APPLICATION, &["--nodes", "4", "--sites", "4"]).await;
    for node in &cluster.file.nodes {
        cluster.set_node_faults(&node.id, json!({ "wall_clock_offset_ms": 60_000 })).await;
    }
    for node in &cluster.file.nodes {
        wait_until("cluster time follows the nodes' clocks", async || {
            let (_, description) =
                send_request(cluster.build_request(&node.id, Method::GET, "/v1/token")).await;
            (description["time_ms"].as_u64()? > get_unix_time_ms() + 59_000).then_some(())
        })
        .await;
    }
    let min_expiry_time_ms = get_unix_time_ms() + 59_000 + 3_600_000;
    cluster.run_command(&["token", "create", "a", "--scope=call", "--expires-in=1h"]).await.expect_success();
    let (_, listing) = send_request(cluster.build_request("node-1", Method::GET, "/v1/tokens")).await;
    assert!(listing["tokens"]["a"]["expiry_time_ms"].as_u64().unwrap() > min_expiry_time_ms, "{listing}");
}
