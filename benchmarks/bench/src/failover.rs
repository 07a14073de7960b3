//! Measures a failover at the client: from the fault until every entity has acknowledged a write.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::try_join_all;
use pindb_client::{Client, Method};

use crate::flight::Flight;
use crate::generator::run_on_thread;
use crate::report::Failover;
use crate::workload::Workload;

const THREAD_COUNT: usize = 4;
const CONCURRENCY_PER_THREAD: usize = 768;

/// Holds one seat on every flight, starting with the largest.
pub async fn write_every_flight(workload: &Arc<Workload>, fault_time: Instant) -> anyhow::Result<Failover> {
    let workers = (0..THREAD_COUNT).map(|thread_index| {
        let workload = workload.clone();
        run_on_thread(async move || {
            let session = workload.target.clone().open_session(workload.config.timeout);
            let flights = workload.hot_flights.iter().chain(&workload.cold_flights);
            let mut flights: Vec<(usize, &Flight)> =
                flights.enumerate().skip(thread_index).step_by(THREAD_COUNT).collect();
            flights.sort_by_key(|(index, flight)| {
                (*index >= workload.hot_flights.len(), Reverse(flight.size_kb))
            });
            let writes = futures::stream::iter(flights).map(async |(index, flight)| {
                let result = flight
                    .hold_next_seat(&*session, None)
                    .await
                    .inspect_err(|error| workload.inspect_error(error));
                let label = if index < workload.hot_flights.len() {
                    "hot".to_owned()
                } else {
                    format!("{} KB", flight.size_kb)
                };
                (label, result.is_ok().then(|| fault_time.elapsed()))
            });
            Ok(writes.buffer_unordered(CONCURRENCY_PER_THREAD).collect::<Vec<_>>().await)
        })
    });
    let mut failover = Failover::default();
    for (label, elapsed) in try_join_all(workers).await?.into_iter().flatten() {
        failover.all.record(elapsed);
        failover.by_size.entry(label).or_default().record(elapsed);
    }
    Ok(failover)
}

/// Polls `host` until it stops answering, and returns when its last answered request was sent.
pub async fn wait_for_host_failure(host: &Client, deadline: Instant) -> Option<Instant> {
    let mut last_answered_at = Instant::now();
    while Instant::now() < deadline {
        let sent_at = Instant::now();
        if host
            .send_request(host.build_request(Method::GET, "/healthz").timeout(Duration::from_millis(500)))
            .await
            .is_err()
        {
            return Some(last_answered_at);
        }
        last_answered_at = sent_at;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    None
}
