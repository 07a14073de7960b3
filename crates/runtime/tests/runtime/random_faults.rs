//! Concurrent clients against a host whose log and ownership keep changing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use pindb_protocol::{AppendRefusal, PartitionHost};
use xxhash_rust::xxh3::xxh3_64;

use crate::fixtures::*;

const ENTITY_COUNT: usize = 4;
const CLIENTS_PER_ENTITY: usize = 4;

/// Increments a counter until `is_stopped`, and returns the value that each increment produced.
async fn run_client(
    runtime: Arc<Runtime>,
    name: String,
    client_index: usize,
    highest_value: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
) -> Vec<u64> {
    let execute_until_success = async |request: Request| {
        for attempt in 0.. {
            if let Ok(response) = runtime.execute(with_timeout(request.clone(), attempt * 3)).await {
                return serde_json::from_slice::<u64>(&response.body).unwrap();
            }
            assert!(attempt < 10_000, "{request:?} never succeeded");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        unreachable!()
    };
    let mut values = Vec::new();
    while !is_stopped.load(SeqCst) {
        let key = format!("{client_index}-{}", values.len());
        let value =
            execute_until_success(with_key(create_call_request("Counter", &name, "add", &json!([1])), &key))
                .await;
        values.push(value);
        let observed_value = highest_value.fetch_max(value, SeqCst).max(value);
        let read_value =
            execute_until_success(create_call_request("Counter", &name, "get", &json!([]))).await;
        assert!(read_value >= observed_value, "read {read_value} after {observed_value} was observed");
        highest_value.fetch_max(read_value, SeqCst);
    }
    values
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_increment_applies_once_and_no_read_is_stale() {
    let mut host =
        start_host_with(HostConfig { worker_threads: 3, max_cached_instances: 2, ..Default::default() });
    let is_stopped = Arc::new(AtomicBool::new(false));
    let start_clients = |entity_index: usize| {
        let highest_value = Arc::new(AtomicU64::new(0));
        futures::future::try_join_all((0..CLIENTS_PER_ENTITY).map(|index| {
            tokio::spawn(run_client(
                host.runtime.clone(),
                entity_index.to_string(),
                index,
                highest_value.clone(),
                is_stopped.clone(),
            ))
        }))
    };
    let clients: Vec<_> = (0..ENTITY_COUNT).map(start_clients).collect();

    for step in 0_u64..1000 {
        match xxh3_64(&step.to_le_bytes()) % 10 {
            0 => host.log.set_paused(true),
            1 => host.log.set_refusal(Some(AppendRefusal::NoQuorum)),
            2 => host.log.set_lease_expired(true),
            3 => host.runtime.set_application(create_application(create_counter_class())),
            4 => host.fail_over(),
            5 => {
                host.log.set_paused(false);
                host.runtime.close_partition(TEST_PARTITION).await.unwrap();
                host.archive_log();
                tokio::time::sleep(Duration::from_millis(1)).await;
                assert_eq!(host.log.take_confirmed_records(), [], "a closed partition appended a record");
                host.fail_over();
            }
            _ => {
                host.log.set_paused(false);
                host.log.set_refusal(None);
            }
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    host.fail_over();
    is_stopped.store(true, SeqCst);

    for (entity_index, clients) in clients.into_iter().enumerate() {
        let mut values = clients.await.unwrap().concat();
        values.sort_unstable();
        assert!(!values.is_empty() && values.iter().copied().eq(1..=values.len() as u64), "{values:?}");
        assert_eq!(get_value(&host, "Counter", &entity_index.to_string()).await, values.len());
    }
}
