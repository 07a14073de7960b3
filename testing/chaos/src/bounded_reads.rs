//! Reads with bounded staleness, which run beside the workload on random hosts (L1 to L3).

use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_history_checker::{Call, Event, Operation, Outcome, StaleRead};
use rand::prelude::*;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

use crate::ledger_client::{Attempt, Endpoint, Request};
use crate::workload::Workload;

const MAX_CONCURRENT_READS: usize = 1024;
/// From below a quorum's round trip to above a failover.
const BOUNDS_MS: [u64; 5] = [5, 60, 250, 1000, 4000];

impl Workload {
    /// Starts one read for every two requests of the workload until `stop` is cancelled, and waits for them.
    pub async fn generate_bounded_reads(&self, seed: u64, stop: &CancellationToken) {
        let mut random = StdRng::seed_from_u64(!seed);
        let mut ticks = tokio::time::interval(Duration::from_secs(2) / self.config.requests_per_second);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        (stream::poll_fn(|context| ticks.poll_tick(context).map(Some)).take_until(stop.cancelled()))
            .for_each_concurrent(MAX_CONCURRENT_READS, |_| {
                self.send_bounded_read(StdRng::from_rng(&mut random))
            })
            .await;
    }

    async fn send_bounded_read(&self, mut random: StdRng) {
        let entity = &self.ledger_names[self.select_ledger_index(&mut random)];
        let endpoint = if random.random_bool(0.7) { Endpoint::Method } else { Endpoint::Sql };
        let request = Request { endpoint, ..Request::new(entity, Operation::Read) };
        let mut select_host = || self.client.hosts.choose(&mut random).expect("the cluster has hosts");
        let (first_host, host) = (select_host(), select_host());
        let mut min_sequence = 0;
        if random.random_bool(0.2)
            && let Ok((Outcome::Success { sequence, .. }, _)) =
                request.send_to_host(first_host, Attempt::default()).await
        {
            min_sequence = sequence.unwrap_or(0);
        }
        let max_staleness_ms = *BOUNDS_MS.choose(&mut random).expect("there are bounds");
        let attempt = Attempt { staleness: Some((max_staleness_ms, min_sequence)), ..Attempt::default() };
        let (result, interval) =
            self.client.recorder.measure_interval(request.send_to_host(host, attempt)).await;
        let is_served_by_replica = result.as_ref().is_ok_and(|(_, headers)| {
            let owner_url = headers.get("pindb-owner-url").and_then(|url| url.to_str().ok());
            let node_id = headers.get("pindb-served-by").and_then(|node_id| node_id.to_str().ok());
            owner_url.is_some()
                && self.get_host_url(node_id) == Some(host.get_config().urls[0].trim_end_matches('/'))
        });
        let call = Call {
            entity: entity.clone(),
            operation: Operation::Read,
            interval,
            route: format!("{} {endpoint:?}", host.get_config().urls[0]),
            has_short_deadline: false,
            owner: None,
            outcome: request.convert_to_outcome(result),
        };
        let read = StaleRead { call, max_staleness_ms, min_sequence, is_served_by_replica };
        self.client.recorder.record_event(Event::StaleRead(read));
    }

    fn get_host_url(&self, node_id: Option<&str>) -> Option<&str> {
        self.urls_by_node_id.get(node_id?).map(String::as_str)
    }
}
