//! Limits the idle connections of all servers together. reqwest limits them only for each server, and hides them.
//!
//! A server has about one connection for each request that has recently been in progress at once. So a request reserves
//! one, or takes over the reservation of a finished request. Without a reservation it must not use the pool.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_executor::DESCRIPTOR_BUDGET;
use tokio::time::Instant;
use url::{Origin, Url};

use crate::JavaScriptConfig;

pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// hyper looks for expired connections once in each `IDLE_TIMEOUT`.
const RESERVATION_LIFETIME: Duration = IDLE_TIMEOUT.saturating_mul(2);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// The pool may have this fraction of the clients' file descriptors, on top of those.
const DESCRIPTOR_DIVISOR: usize = 16;
/// An idle connection keeps a read buffer of up to 0.4 MiB, which is a tenth of this.
const HEAP_MIB_PER_CONNECTION: usize = 4;
/// One server may have this fraction of the pool. Redirects may exceed the pool by as much.
const SERVER_DIVISOR: usize = 4;

#[derive(Default)]
struct Server {
    request_count: usize,
    /// When each reservation without a request was released, in order.
    release_times: VecDeque<Instant>,
}

impl Server {
    fn count_connections(&self, max_count: usize) -> usize {
        (self.request_count + self.release_times.len()).min(max_count)
    }
}

#[derive(Default)]
struct Table {
    servers: HashMap<Origin, Server>,
    connection_count: usize,
    sweep_time: Option<Instant>,
}

pub(super) struct PoolQuota {
    max_count: usize,
    pub max_count_per_server: usize,
    table: Mutex<Table>,
}

/// Must last as long as its request uses the connection.
pub(super) struct PoolReservation {
    quota: Arc<PoolQuota>,
    origin: Origin,
}

impl PoolQuota {
    pub fn from_config(config: &JavaScriptConfig) -> Arc<Self> {
        let descriptor_count = DESCRIPTOR_BUDGET.descriptor_count / DESCRIPTOR_DIVISOR;
        Self::new(descriptor_count.min(config.max_total_heap_mib / HEAP_MIB_PER_CONNECTION))
    }

    fn new(max_count: usize) -> Arc<Self> {
        let max_count_per_server = max_count.div_ceil(SERVER_DIVISOR).max(1);
        Arc::new(Self { max_count, max_count_per_server, table: Mutex::default() })
    }

    pub fn try_reserve_connection(self: &Arc<Self>, url: &Url) -> Option<PoolReservation> {
        let (origin, mut table) = (url.origin(), self.table.lock());
        self.remove_expired_reservations(&mut table);
        let has_connection = table.servers.get(&origin).is_some_and(|server| {
            !server.release_times.is_empty() || server.request_count >= self.max_count_per_server
        });
        let max_count = self.max_count + if has_connection { self.max_count_per_server } else { 0 };
        (table.connection_count < max_count).then(|| self.add_request(&mut table, origin))
    }

    /// For a redirect, whose request cannot leave the pool.
    pub fn reserve_connection(self: &Arc<Self>, url: &Url) -> PoolReservation {
        self.add_request(&mut self.table.lock(), url.origin())
    }

    fn add_request(self: &Arc<Self>, table: &mut Table, origin: Origin) -> PoolReservation {
        let server = table.servers.entry(origin.clone()).or_default();
        // hyper too reuses the latest connection.
        if server.release_times.pop_back().is_none() && server.request_count < self.max_count_per_server {
            table.connection_count += 1;
        }
        server.request_count += 1;
        PoolReservation { quota: self.clone(), origin }
    }

    fn remove_expired_reservations(&self, table: &mut Table) {
        let now = Instant::now();
        if Some(now) < table.sweep_time {
            return;
        }
        (table.sweep_time, table.connection_count) = (Some(now + SWEEP_INTERVAL), 0);
        table.servers.retain(|_, server| {
            server.release_times.retain(|&release_time| now - release_time < RESERVATION_LIFETIME);
            let connection_count = server.count_connections(self.max_count_per_server);
            table.connection_count += connection_count;
            connection_count > 0
        });
    }
}

impl Drop for PoolReservation {
    fn drop(&mut self) {
        let mut table = self.quota.table.lock();
        let server = table.servers.get_mut(&self.origin).expect("a server with a request is not removed");
        server.request_count -= 1;
        if server.release_times.len() == self.quota.max_count_per_server {
            server.release_times.pop_front();
        }
        server.release_times.push_back(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const MAX_COUNT: usize = 16;

    fn create_url(index: usize) -> Url {
        format!("http://server-{index}.test/").parse().unwrap()
    }

    /// Returns the most connections that a model of hyper's pool has kept idle.
    async fn count_peak_connections(seed: u64, ignores_redirects: bool) -> usize {
        let (quota, mut random) = (PoolQuota::new(MAX_COUNT), StdRng::seed_from_u64(seed));
        let (mut idle_times, mut requests, mut peak_count) = (vec![Vec::new(); 100], Vec::new(), 0);
        for _ in 0..3000 {
            tokio::time::advance(Duration::from_millis(random.random_range(0..500))).await;
            idle_times
                .iter_mut()
                .for_each(|times| times.retain(|time: &Instant| time.elapsed() < RESERVATION_LIFETIME));
            let index = random.random_range(0..8);
            if requests.len() < 6 && random.random_bool(0.5) {
                let Some(reservation) = quota.try_reserve_connection(&create_url(index)) else { continue };
                idle_times[index].pop();
                requests.push((index, Some(reservation)));
                if random.random_bool(0.2) {
                    let index = random.random_range(0..100);
                    idle_times[index].pop();
                    requests.push((
                        index,
                        (!ignores_redirects).then(|| quota.reserve_connection(&create_url(index))),
                    ));
                }
            } else if !requests.is_empty() {
                let (index, _reservation) = requests.swap_remove(random.random_range(0..requests.len()));
                if idle_times[index].len() < quota.max_count_per_server {
                    idle_times[index].push(Instant::now());
                }
            }
            peak_count = peak_count.max(idle_times.iter().map(Vec::len).sum());
        }
        peak_count
    }

    #[tokio::test(start_paused = true)]
    async fn random_requests_and_redirects_leave_a_limited_number_of_connections() {
        let expected_counts = MAX_COUNT..=MAX_COUNT + MAX_COUNT / SERVER_DIVISOR;
        for seed in 0..10 {
            let peak_count = count_peak_connections(seed, false).await;
            assert!(expected_counts.contains(&peak_count), "seed {seed}: {peak_count} connections");
        }
        assert!(count_peak_connections(0, true).await > *expected_counts.end());
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_pool_keeps_its_servers_and_admits_others_once_they_are_unused() {
        let quota = PoolQuota::new(MAX_COUNT);
        let is_pooled = |index| quota.try_reserve_connection(&create_url(index)).is_some();
        assert_eq!((0..100).filter(|&index| is_pooled(index)).count(), MAX_COUNT);
        assert!(is_pooled(0) && !is_pooled(99));
        tokio::time::advance(RESERVATION_LIFETIME).await;
        assert!(is_pooled(99));
    }
}
