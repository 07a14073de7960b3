//! Snapshots that real threads take and read while the writer publishes small, grouped and large commits.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::future::join_all;
use pindb_runtime::PageSet;
use pindb_runtime::testing::{TestHost, create_call_request};
use rand::prelude::*;
use serde_json::json;

use crate::cluster::*;

const ROW_COUNT: u32 = 600;
const READS_PER_READER: usize = 500;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_snapshot_has_whole_commits() {
    let host = TestHost::start(create_application(&[MIGRATION.into()]));
    host.runtime.execute(create_write("a", 1, ROW_COUNT, 10)).await.unwrap();
    let is_stopped = AtomicBool::new(false);
    // Each commit keeps the sum of the values.
    let run_writer = async |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        while !is_stopped.load(SeqCst) {
            let (first_id, second_id) = (random.random_range(1..=300), random.random_range(301..=ROW_COUNT));
            let sql = match random.random_range(0..50) {
                0 => "UPDATE items SET value = value + id % 2 * 2 - 1".into(),
                _ => format!(
                    "UPDATE items SET value = value + iif(id = {first_id}, 1, -1) WHERE id IN ({first_id}, {second_id})"
                ),
            };
            _ = host.runtime.execute(create_call_request("Items", "a", "execute", &json!([sql]))).await;
        }
    };
    let spawn_reader = |_| {
        let runtime = host.runtime.clone();
        tokio::spawn(async move {
            let (mut read_count, mut sequence) = (0, 0);
            while read_count < READS_PER_READER {
                let request = create_read("a", &format_sum_query(1, ROW_COUNT), 1, sequence);
                if let Some(Ok(response)) =
                    runtime.read_owned_snapshot(&request, &mut PageSet::default()).await
                {
                    assert_eq!(response.body, r#""600:6000""#);
                    assert!(response.sequence.0 >= sequence);
                    (read_count, sequence) =
                        (read_count + usize::from(response.sequence.0 > sequence), response.sequence.0);
                }
                tokio::task::yield_now().await;
            }
        })
    };
    let run_readers = async {
        let results = join_all((0..3).map(spawn_reader)).await;
        is_stopped.store(true, SeqCst);
        results.into_iter().for_each(Result::unwrap);
    };
    tokio::join!(run_readers, join_all((0..8).map(run_writer)));
}
