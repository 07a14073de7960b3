//! R12 with the real disk log: heavy writers are refused first, light ones go on, and the backlog drains.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::CommitLog;
use pindb_replication::{HostLog, LogConfig, RelayConfig};
use tokio::time::sleep;

use crate::test_cluster::{ONE_DAY, STORE_LATENCY, TestCluster};
use crate::test_entity::TestEntity;

const SECOND: Duration = Duration::from_secs(1);

struct Host {
    log: Arc<HostLog>,
    heavy_writer: Arc<TestEntity>,
    light_writers: Vec<Arc<TestEntity>>,
}

impl Host {
    /// Offers 3 MB/s from one entity and 20 small commits a second from 20 others.
    async fn start(cluster: &Arc<TestCluster>, index: usize, config: LogConfig) -> Self {
        let (node, log) = (cluster.get_node(index), cluster.open_log(index, config).await);
        let heavy_writer = TestEntity::start(&node, &log, "heavy", 30_000, 10);
        let mut light_writers = Vec::new();
        for number in 0..20 {
            light_writers.push(TestEntity::start(&node, &log, &format!("light-{number}"), 300, 1000));
            sleep(SECOND / 20).await;
        }
        Self { log, heavy_writer, light_writers }
    }

    fn assert_only_heavy_writer_was_refused(&self) {
        assert!(self.heavy_writer.get_statistics().backlog_refusal_count > 0);
        assert!(self.log.has_lease(None));
        for writer in &self.light_writers {
            let statistics = writer.get_statistics();
            assert_eq!(
                statistics.backlog_refusal_count + statistics.quorum_refusal_count,
                0,
                "{statistics:?}"
            );
            assert!(statistics.max_latency < SECOND / 10, "{statistics:?}");
        }
    }

    async fn assert_backlog_has_drained(&self, cluster: &TestCluster) {
        let confirmed_count = self.heavy_writer.get_statistics().confirmed_count;
        sleep(2 * SECOND).await;
        let statistics = self.heavy_writer.get_statistics();
        assert!(statistics.confirmed_count > confirmed_count + 100, "{confirmed_count}, then {statistics:?}");
        let manifest = self.log.close().await.unwrap();
        self.heavy_writer.assert_restored(cluster, &manifest).await;
        self.light_writers[0].assert_restored(cluster, &manifest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn many_logs_do_not_fill_a_relay() {
    let cluster = TestCluster::start(RelayConfig { max_disk_mib: 32, ..RelayConfig::default() }).await;
    let hosts =
        futures::future::join_all((0..6).map(|index| Host::start(&cluster, index, LogConfig::default())))
            .await;
    cluster.set_store_latency(ONE_DAY);
    sleep(60 * SECOND).await;
    assert!(cluster.get_nodes().iter().all(|node| node.disk.get_used_bytes() <= 32 << 20));
    cluster.set_store_latency(STORE_LATENCY);
    sleep(15 * SECOND).await;
    for host in &hosts {
        host.assert_only_heavy_writer_was_refused();
        host.assert_backlog_has_drained(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn relays_survive_a_disk_that_something_else_fills() {
    let cluster = TestCluster::start(RelayConfig::default()).await;
    let host = Host::start(&cluster, 0, LogConfig::default()).await;
    sleep(2 * SECOND).await;
    cluster.get_nodes().iter().for_each(|node| node.disk.set_capacity_bytes(0));
    sleep(5 * SECOND).await;
    cluster.set_store_latency(ONE_DAY);
    sleep(30 * SECOND).await;
    cluster.set_store_latency(STORE_LATENCY);
    sleep(15 * SECOND).await;
    assert!(cluster.get_nodes().iter().all(|node| node.relay.is_running()));
    host.assert_only_heavy_writer_was_refused();
    host.assert_backlog_has_drained(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn the_largest_tail_is_recovered() {
    let cluster = TestCluster::start(RelayConfig::default()).await;
    let host = Host::start(&cluster, 0, LogConfig::default()).await;
    cluster.set_store_latency(ONE_DAY);
    sleep(90 * SECOND).await;
    host.assert_only_heavy_writer_was_refused();
    (0..=2).for_each(|index| cluster.get_node(index).crash());
    sleep(5 * SECOND).await;
    cluster.set_store_latency(STORE_LATENCY);
    let manifest = cluster.wait_until_closed(host.log.log_id(), 30 * SECOND).await;
    host.heavy_writer.assert_restored(&cluster, &manifest).await;
    host.light_writers[0].assert_restored(&cluster, &manifest).await;
}
