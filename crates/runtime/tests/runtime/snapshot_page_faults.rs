//! Stale reads of databases whose pages are in a stalled object store.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;

use crate::fixtures::*;

#[tokio::test]
async fn stale_reads_that_wait_for_pages_leave_threads_for_cached_entities() {
    let mut host = start_host_with(HostConfig { worker_threads: 1, max_threads: 8, ..Default::default() });
    for index in 0..20 {
        let request = create_call_request("Counter", &index.to_string(), "add", &json!([1]));
        host.runtime.execute(with_timeout(request, 120_000)).await.unwrap();
    }
    host.source.enable_pages_on_demand();
    host.source.set_prefetch_delay(Duration::from_secs(3600));
    host.fail_over();
    let read_snapshots = async |sql: &str| {
        let read_snapshot = async |index: usize| {
            let body = json!({"statements": [{"sql": sql}]}).to_string().into();
            let operation = Operation::Sql { body, read_only: true };
            let mut request = with_timeout(Request::new(create_key(&index.to_string()), operation), 120_000);
            request.stale_read = pindb_runtime::StaleRead::new(120_000, 0);
            host.runtime.read_owned_snapshot(&request, &mut Default::default()).await.unwrap().unwrap();
        };
        join_all((0..20).map(read_snapshot)).await;
    };
    // This restores the databases, so that only the snapshots' readers fault later.
    read_snapshots("SELECT 1").await;
    let (store_lock, read_count) = (Arc::new(tokio::sync::RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    let outage = store_lock.clone().write_owned().await;
    let observed_count = read_count.clone();
    host.source.set_page_read_hook(move || {
        observed_count.fetch_add(1, Ordering::Relaxed);
        drop(futures::executor::block_on(store_lock.read()));
        Ok(())
    });
    let call_cached_entity = async {
        wait_until(async || read_count.load(Ordering::Relaxed) >= 6).await;
        for _ in 0..40 {
            host.runtime.execute(with_timeout(create_call("add", json!([1])), 20_000)).await.unwrap();
        }
        assert_eq!(read_count.load(Ordering::Relaxed), 6);
        drop(outage);
    };
    tokio::join!(read_snapshots("SELECT * FROM counter"), call_cached_entity);
}
