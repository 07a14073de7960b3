//! An owner purges the remnants of deleted rows without a call, whatever happens to the entity meanwhile.

use std::time::Duration;

use futures::{TryStreamExt, stream};
use pindb_protocol::{
    AppendRefusal, CommitFlags, EntityMetadata, PartitionSource, RestoreError, RestoredPages,
};
use pindb_runtime::testing::TestHost;
use pindb_runtime::{HostConfig, ImportOptions, Operation, Request};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::sleep;

use crate::fixtures::*;

const INTERVAL: Duration = Duration::from_secs(1280);
const TAKEOVER_DELAY: Duration = Duration::from_secs(10);
/// Longer than a purge of these tests' databases takes.
const PURGE_DURATION: Duration = Duration::from_secs(5);

fn start_purging_host() -> TestHost {
    let mut host = start_simulated_host(HostConfig::default());
    host.source.set_retention(INTERVAL * 8);
    // The partition reads the retention when it opens.
    host.fail_over();
    host
}

/// Row `n` has the term `<n>secret<n>x`, whose end no prefix compression removes.
async fn create_index(host: &TestHost, module: &str, row_count: usize) {
    let insert = format!(
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
         INSERT INTO notes (rowid, body) SELECT n, 'common ' || n || 'secret' || n || 'x ' || n || hex(zeroblob(50)) FROM series"
    );
    for sql in [&format!("CREATE VIRTUAL TABLE notes USING {module}(body)"), &insert] {
        host.run_sql("Counter", "a", sql).await.unwrap();
    }
}

async fn delete_row(host: &TestHost, row_id: usize) {
    host.run_sql("Counter", "a", &format!("DELETE FROM notes WHERE rowid = {row_id}")).await.unwrap();
}

fn read_archived_metadata(host: &TestHost, name: &str) -> EntityMetadata {
    host.archive_log();
    host.source.get_metadata(&create_key(name)).unwrap()
}

async fn has_archived_term(host: &TestHost, row_id: usize) -> bool {
    host.archive_log();
    let restored = host.source.restore_entity(&create_key("a")).await.unwrap();
    let RestoredPages::Complete(image) = restored.pages else { panic!("expected a complete image") };
    String::from_utf8_lossy(&image).contains(&format!("secret{row_id}x"))
}

fn needs_purge(host: &TestHost, name: &str) -> bool {
    read_archived_metadata(host, name).flags.intersects(CommitFlags::PURGE)
}

#[tokio::test(start_paused = true)]
async fn an_idle_entity_is_purged_once_and_keeps_its_alarm() {
    let host = start_purging_host();
    create_index(&host, "fts4", 5000).await;
    call_counter(&host, "setAlarm", json!([1_u64 << 50])).await.unwrap();
    assert!(!needs_purge(&host, "a"));
    delete_row(&host, 7).await;
    let before = read_archived_metadata(&host, "a");
    sleep(INTERVAL - Duration::from_secs(1)).await;
    assert_eq!(read_archived_metadata(&host, "a"), before);
    assert!(has_archived_term(&host, 7).await);
    sleep(PURGE_DURATION).await;
    let after = read_archived_metadata(&host, "a");
    assert!(!has_archived_term(&host, 7).await && has_archived_term(&host, 8).await);
    assert!(after.sequence.0 > before.sequence.0 + 3, "the purge took only {:?}", after.sequence);
    assert_eq!((after.flags, after.alarm_time_ms), (CommitFlags::empty(), before.alarm_time_ms));
    assert!(after.alarm_time_ms.is_some());
    sleep(INTERVAL * 2).await;
    assert_eq!(read_archived_metadata(&host, "a"), after);
}

#[tokio::test(start_paused = true)]
async fn an_entity_without_remnants_gets_no_commit_and_no_restore() {
    let mut host = start_purging_host();
    host.source.enable_disk_cache();
    call_counter(&host, "add", json!([1])).await.unwrap();
    host.run_sql("Counter", "a", "DELETE FROM counter").await.unwrap();
    let before = read_archived_metadata(&host, "a");
    sleep(INTERVAL * 2).await;
    host.fail_over();
    sleep(INTERVAL * 2).await;
    assert_eq!(read_archived_metadata(&host, "a"), before);
    assert_eq!(host.source.get_restore_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_purge_is_retried_and_reported_while_its_entity_cannot_be_restored() {
    let mut host = start_purging_host();
    create_index(&host, "fts5", 100).await;
    delete_row(&host, 7).await;
    host.source.set_error(Some(RestoreError::Unavailable("injected".into())));
    host.fail_over();
    sleep(TAKEOVER_DELAY + Duration::from_secs(300)).await;
    assert_eq!(host.measure_purge_lag().as_secs_f64().round(), 300.0);
    host.source.set_error(None);
    sleep(TAKEOVER_DELAY + PURGE_DURATION).await;
    assert!(!has_archived_term(&host, 7).await && !needs_purge(&host, "a"));
    assert_eq!(host.measure_purge_lag(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn an_import_is_purged() {
    let host = start_purging_host();
    call_counter(&host, "add", json!([1])).await.unwrap();
    let export =
        host.runtime.export_database(&Request::new(create_key("a"), Operation::Inspect)).await.unwrap();
    let chunks: Vec<_> = export.chunks.try_collect().await.unwrap();
    let chunks = stream::iter(chunks.into_iter().map(Ok));
    host.runtime.import_database(&create_key("b"), chunks, ImportOptions::default()).await.unwrap();
    assert_eq!(read_archived_metadata(&host, "b").flags, CommitFlags::PURGE);
    sleep(INTERVAL + PURGE_DURATION).await;
    assert!(!needs_purge(&host, "b"));
}

/// Each round deletes a row, and then disturbs the purge with deletions, refused commits and failovers.
#[tokio::test(start_paused = true)]
async fn no_random_fault_clears_the_flag_of_an_entity_that_has_a_deleted_term() {
    for seed in 0..4 {
        let (mut host, mut random) = (start_purging_host(), StdRng::seed_from_u64(seed));
        create_index(&host, ["fts4", "fts5"][seed as usize % 2], 5000).await;
        let mut deleted_count = 0;
        for round in 0..6 {
            deleted_count += 1;
            delete_row(&host, deleted_count).await;
            sleep(INTERVAL).await;
            for _ in 0..random.random_range(1..6) {
                sleep(Duration::from_millis(random.random_range(0..80))).await;
                match random.random_range(0..5) {
                    0 => {
                        host.fail_over();
                        sleep(TAKEOVER_DELAY).await;
                    }
                    1 => {
                        let backlog = AppendRefusal::Backlog { retry_after: Duration::from_secs(1) };
                        host.log.set_refusal(Some(if round % 2 == 0 {
                            backlog
                        } else {
                            AppendRefusal::NoQuorum
                        }));
                        sleep(Duration::from_secs(2)).await;
                        host.log.set_refusal(None);
                    }
                    _ => {
                        deleted_count += 1;
                        delete_row(&host, deleted_count).await;
                    }
                }
            }
            sleep(TAKEOVER_DELAY + PURGE_DURATION).await;
            assert!(needs_purge(&host, "a") || !has_archived_term(&host, deleted_count).await, "seed {seed}");
            sleep(INTERVAL).await;
            assert!(!needs_purge(&host, "a"), "seed {seed}, round {round}");
            assert!(!has_archived_term(&host, deleted_count).await, "seed {seed}, round {round}");
        }
        let rows =
            host.run_sql("Counter", "a", "SELECT count(*) FROM notes WHERE notes MATCH 'common'").await;
        assert_eq!(rows.unwrap(), json!([[5000 - deleted_count]]));
    }
}

#[tokio::test(start_paused = true)]
async fn continuous_deletions_do_not_starve_a_purge() {
    let host = start_purging_host();
    create_index(&host, "fts5", 5000).await;
    delete_row(&host, 1).await;
    sleep(INTERVAL - Duration::from_millis(100)).await;
    for row_id in 2..500 {
        delete_row(&host, row_id).await;
        sleep(Duration::from_millis(2)).await;
    }
    assert!(!has_archived_term(&host, 1).await && has_archived_term(&host, 499).await);
    assert!(needs_purge(&host, "a"));
}
