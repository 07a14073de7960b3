//! A standby on real processes.

use pindb_client::Method;
use pindb_test_support::{TestCluster, wait_until};
use serde_json::Value;

const APPLICATION: &str = r#"
import { Entity } from "pindb:runtime";

export class Table extends Entity {
  static migrations = ["CREATE TABLE rows (id INTEGER PRIMARY KEY, count INTEGER, padding BLOB)"];

  fill() {
    this.ctx.storage.sql.exec(`
      WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id < 3999)
      INSERT INTO rows SELECT id, 0, randomblob(3000) FROM ids`);
  }

  increment(id) {
    this.ctx.storage.sql.exec("UPDATE rows SET count = count + 1 WHERE id = ?", id % 4000);
  }

  sumCounts() {
    return this.ctx.storage.sql.exec("SELECT sum(count) AS total FROM rows").one().total;
  }
}
"#;

#[tokio::test]
async fn the_standby_takes_over_a_large_busy_entity_with_its_pages_ready() {
    let arguments = [
        "--nodes=6",
        "--sites=6",
        "--set=log.segment_interval_ms=200",
        "--set=cluster.hot_entity_calls_per_second=1",
        "--set=cluster.rebalance_delay_ms=3600000",
    ];
    let cluster = TestCluster::start_with_source(APPLICATION, &arguments).await;
    let table = cluster.get_entity("Table", "large");
    table.call::<()>("fill", ()).await.unwrap();
    let get_json = async |path| cluster.client.request_json::<Value>(Method::GET, path, None).await.unwrap();
    let find_standby =
        async || Some(get_json("/v1/entities/Table/large/location").await["standby"].as_str()?.to_owned());
    let standby = wait_until("the entity has a standby", find_standby).await;
    let owner = cluster.wait_for_full_ensemble(&table).await.owner;

    let write_count = std::cell::Cell::new(0);
    let write_and_check = async || {
        table.call::<()>("increment", [write_count.replace(write_count.get() + 1) * 37]).await.unwrap();
        let prepared_count = cluster.get_metric(&standby, "pindb_standby_prepared_entities").await;
        let status = get_json("/v1/status").await;
        (prepared_count == 1.0 && status["standbys"][&owner]["ready_partition_count"].as_u64() > Some(0))
            .then_some(())
    };
    wait_until("the standby has prepared the entity", write_and_check).await;
    assert!(cluster.run_command(&["status"]).await.expect_success().contains("WITH STANDBY"));
    write_and_check().await;

    cluster.destroy_nodes(&[&owner]).await;
    assert_eq!(table.call::<u64>("sumCounts", ()).await.unwrap(), write_count.get());
    assert_eq!(table.get_location().await.unwrap().owner, standby);
    assert_eq!(cluster.get_metric(&standby, "pindb_standby_prepared_restores_total").await, 1.0);
    assert_eq!(cluster.get_metric(&standby, "pindb_archive_chunk_reads_total").await, 0.0);
}
