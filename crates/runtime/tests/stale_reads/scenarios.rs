//! Which source answers a read, and what that costs.

use std::sync::Arc;
use std::time::Duration;

use pindb_runtime::{ErrorCode, HostConfig, Operation, QuarantineLevel, QuarantineList, Request};
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const SECOND: Duration = Duration::from_secs(1);

async fn read_sum(cluster: &Cluster, host_index: usize, first_id: u32, last_id: u32) -> (String, Source) {
    let request = create_read("a", &format_sum_query(first_id, last_id), 1000, 0);
    let answer = cluster.read(host_index, request).await.unwrap();
    (answer.text, answer.source)
}

/// Host 1 has a replica of the entity "a", whose rows `1..=row_count` have the value 1.
async fn start_with_replica(config: HostConfig, row_count: u32) -> Arc<Cluster> {
    let cluster = Cluster::start(config);
    cluster.write(create_write("a", 1, row_count, 1)).await;
    assert_eq!(read_sum(&cluster, 1, 1, 2).await, ("2:2".into(), Source::Snapshot));
    sleep(SECOND).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_replica_follows_writes_deletions_and_failovers_without_a_miss() {
    let cluster = start_with_replica(HostConfig::default(), 40).await;
    assert_eq!(read_sum(&cluster, 1, 1, 99).await, ("40:40".into(), Source::Replica));
    cluster.write(create_write("a", 41, 60, 2)).await;
    sleep(SECOND).await;
    assert_eq!(read_sum(&cluster, 1, 1, 99).await, ("60:80".into(), Source::Replica));
    cluster.take_over(2);
    cluster.write(create_write("a", 1, 1, 21)).await;
    sleep(SECOND).await;
    assert_eq!(read_sum(&cluster, 1, 1, 99).await, ("60:100".into(), Source::Replica));
    cluster.write(Request::new(create_key("a"), Operation::Delete)).await;
    sleep(SECOND).await;
    assert_eq!(read_sum(&cluster, 1, 1, 99).await, ("0:0".into(), Source::Replica));
    assert!(cluster.hosts[1].runtime.measure_replicas().1 <= 1024, "the deleted pages must be freed");
}

#[tokio::test(start_paused = true)]
async fn a_pull_carries_the_merged_changes_of_all_entities() {
    let cluster = start_with_replica(HostConfig::default(), 40).await;
    for index in 0..50 {
        cluster.read(1, create_read(&index.to_string(), "SELECT 'x'", 1000, 0)).await.unwrap();
    }
    sleep(SECOND).await;
    cluster.state.lock().reply_sizes.clear();
    for value in 0..1024 {
        cluster.write(create_write("a", 7, 7, 1000 + value)).await;
        sleep(Duration::from_millis(1)).await;
    }
    let reply_sizes = cluster.state.lock().reply_sizes.clone();
    assert!(reply_sizes.len() <= 5 && reply_sizes.iter().all(|size| *size < 600), "{reply_sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_replica_holds_only_the_pages_that_it_reads() {
    let cluster = start_with_replica(HostConfig::default(), 8000).await;
    assert_eq!(read_sum(&cluster, 1, 1, 2).await, ("2:2".into(), Source::Replica));
    assert_eq!(read_sum(&cluster, 1, 4001, 4100).await, ("100:100".into(), Source::Snapshot));
    sleep(Duration::from_millis(20)).await;
    assert_eq!(read_sum(&cluster, 1, 4001, 4100).await, ("100:100".into(), Source::Replica));
    cluster.write(create_write("a", 1, 8000, 3)).await;
    sleep(SECOND).await;
    assert_eq!(read_sum(&cluster, 1, 4001, 4100).await, ("100:300".into(), Source::Replica));
    let (_, byte_count) = cluster.hosts[1].runtime.measure_replicas();
    assert!(byte_count < 200 << 10, "the replica of 8 MB has {byte_count} bytes");
}

#[tokio::test(start_paused = true)]
async fn replicas_stay_within_their_share_of_the_cache() {
    let config = HostConfig { cache_mib: 100, replica_cache_percent: 1, ..HostConfig::default() };
    let cluster = Cluster::start(config);
    for name in (0..20).map(|index| index.to_string()) {
        cluster.write(create_write(&name, 1, 200, 1)).await;
        for _ in 0..2 {
            let answer =
                cluster.read(1, create_read(&name, &format_sum_query(1, 200), 1000, 0)).await.unwrap();
            assert_eq!(answer.text, "200:200");
            sleep(Duration::from_millis(50)).await;
        }
        let (_, byte_count) = cluster.hosts[1].runtime.measure_replicas();
        assert!(byte_count < (1 << 20) + 8192, "the replicas have {byte_count} bytes");
    }
    // Unused replicas make room well before `host.replica_idle_seconds`.
    for _ in 0..10 {
        cluster.read(1, create_read("19", "SELECT 'x'", 1000, 0)).await.unwrap();
        sleep(SECOND).await;
    }
    let answer = cluster.read(1, create_read("19", &format_sum_query(1, 200), 1000, 0)).await.unwrap();
    assert_eq!(answer.source, Source::Replica);
}

#[tokio::test(start_paused = true)]
async fn an_isolated_owner_and_its_replicas_answer_only_within_the_bound() {
    let cluster = start_with_replica(HostConfig::default(), 2).await;
    assert_eq!(read_sum(&cluster, 0, 1, 2).await, ("2:2".into(), Source::Snapshot));
    cluster.get_log().set_paused(true);
    let owner = cluster.get_owner().clone();
    tokio::spawn(async move { owner.execute(create_write("a", 1, 2, 5)).await });
    sleep(SECOND / 2).await;
    let start_time = Instant::now();
    assert_eq!(read_sum(&cluster, 0, 1, 2).await, ("2:2".into(), Source::Snapshot));
    assert_eq!(read_sum(&cluster, 1, 1, 2).await, ("2:2".into(), Source::Replica));
    assert_eq!(start_time.elapsed(), Duration::ZERO);
    sleep(SECOND / 2).await;
    for host_index in [0, 1] {
        let mut request = create_read("a", "SELECT 'x'", 1000, 0);
        request.timeout_ms = Some(500);
        assert_eq!(cluster.read(host_index, request).await.unwrap_err().code, ErrorCode::DeadlineExceeded);
    }
}

#[tokio::test(start_paused = true)]
async fn a_minimum_sequence_goes_to_the_owner_or_is_refused() {
    let cluster = start_with_replica(HostConfig::default(), 2).await;
    let sequence = cluster.write(create_write("a", 1, 2, 5)).await;
    let answer = cluster.read(1, create_read("a", &format_sum_query(1, 2), 1000, sequence)).await.unwrap();
    assert_eq!((answer.text.as_str(), answer.source), ("2:10", Source::Snapshot));
    let error = cluster.read(1, create_read("a", "SELECT 'x'", 1000, sequence + 1)).await.unwrap_err();
    assert!(error.code == ErrorCode::BadRequest && error.message.starts_with("min_sequence"), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn a_pending_migration_commits_before_a_snapshot_serves_the_read_and_then_reaches_the_replica() {
    let cluster = start_with_replica(HostConfig::default(), 2).await;
    let application = create_application(&[MIGRATION.into(), "UPDATE items SET value = 4".into()]);
    cluster.hosts.iter().for_each(|host| host.runtime.set_application(application.clone()));
    assert_eq!(read_sum(&cluster, 1, 1, 2).await, ("2:8".into(), Source::Snapshot));
    sleep(SECOND).await;
    assert_eq!(read_sum(&cluster, 1, 1, 2).await, ("2:8".into(), Source::Replica));
}

#[tokio::test(start_paused = true)]
async fn a_replica_refuses_effects_and_quarantined_code() {
    let cluster = start_with_replica(HostConfig::default(), 2).await;
    let write = create_read("a", "UPDATE items SET value = 9 RETURNING 'x'", 1000, 0);
    assert_eq!(cluster.read(1, write).await.unwrap_err().code, ErrorCode::Forbidden);
    assert_eq!(read_sum(&cluster, 1, 1, 2).await, ("2:2".into(), Source::Replica));
    let levels = [(create_key("a"), QuarantineLevel::ApplicationCode)].into();
    cluster.hosts[1].runtime.set_quarantine(QuarantineList { version: 1, levels });
    let error = cluster.read(1, create_read("a", "SELECT 'x'", 1000, 0)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Quarantined);
}
