//! The open-loop, skewed mix of appends, reads and retries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use pindb_client::{Client, Method};
use pindb_history_checker::Operation;
use rand::prelude::*;
use rand_distr::Zipf;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, sleep};
use tokio_util::sync::CancellationToken;

use crate::health::{RECOVERY_TIMEOUT, retry_until};
use crate::ledger_client::{Attempt, Endpoint, LedgerClient, Request};
use crate::recorder::Recorder;

const MAX_CONCURRENT_REQUESTS: usize = 4096;
const MAX_ATTEMPTS: usize = 4;
const CONCURRENT_LEDGERS: usize = 32;
const ZIPF_EXPONENT: f64 = 1.2;
const PRELOADED_LEDGER_COUNT: usize = 3;
const BLOCKS_PER_MB: u32 = 1000;

#[derive(Clone, Copy, Debug)]
pub struct WorkloadConfig {
    pub requests_per_second: u32,
    pub ledger_count: u32,
    /// The initial size of each of the three busiest ledgers.
    pub preload_mb: u32,
    /// The data that each append adds to the busiest ledger.
    pub hot_append_kb: u32,
}

impl WorkloadConfig {
    pub const DEFAULT: Self =
        Self { requests_per_second: 500, ledger_count: 500, preload_mb: 0, hot_append_kb: 0 };
}

pub(crate) struct Workload {
    pub client: LedgerClient,
    /// In descending order of load.
    pub ledger_names: Vec<String>,
    pub config: WorkloadConfig,
    pub urls_by_node_id: BTreeMap<String, String>,
    next_entry_id: AtomicU64,
}

impl Workload {
    /// Names the ledgers, of which every fourth has a home site, and preloads the busiest.
    pub async fn prepare(
        client: &Client,
        config: WorkloadConfig,
        recorder: Recorder,
    ) -> anyhow::Result<Arc<Self>> {
        ensure!(
            config.requests_per_second > 0 && config.ledger_count > 0,
            "the rate and the ledger count must be positive"
        );
        let response: Value = client.request_json(Method::GET, "/v1/nodes", None).await?;
        let nodes = response["nodes"].as_array().into_iter().flatten();
        let urls = nodes
            .clone()
            .filter_map(|node| Some((node["id"].as_str()?.into(), node["url"].as_str()?.into())));
        let hosts =
            nodes.filter(|node| node["roles"].as_array().is_some_and(|roles| roles.contains(&"host".into())));
        let sites = Vec::from_iter(hosts.filter_map(|node| node["site"].as_str()).collect::<BTreeSet<_>>());
        ensure!(!sites.is_empty(), "the cluster has no hosts");
        let run_id = &recorder.header.run_id;
        let format_name = |index: usize| match index % 4 {
            3 => format!("site:{}:{run_id}-{index}", sites[index / 4 % sites.len()]),
            _ => format!("{run_id}-{index}"),
        };
        let workload = Self {
            ledger_names: (0..config.ledger_count as usize).map(format_name).collect(),
            next_entry_id: AtomicU64::new((u64::from(recorder.header.recorder_index) << 36) + 1),
            client: LedgerClient::new(client.get_config(), recorder)?,
            config,
            urls_by_node_id: urls.collect(),
        };
        for _ in 0..config.preload_mb {
            workload.append_to_ledgers(PRELOADED_LEDGER_COUNT, BLOCKS_PER_MB).await?;
        }
        Ok(Arc::new(workload))
    }

    pub fn allocate_entry_id(&self) -> u64 {
        self.next_entry_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Starts requests until `stop` is cancelled, and waits for them.
    pub async fn generate_load(self: Arc<Self>, seed: u64, stop: CancellationToken) -> anyhow::Result<()> {
        let mut random = StdRng::seed_from_u64(seed);
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / self.config.requests_per_second);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut tasks = JoinSet::new();
        while stop.run_until_cancelled(ticks.tick()).await.is_some() {
            if tasks.len() >= MAX_CONCURRENT_REQUESTS {
                tasks.join_next().await.transpose()?;
            }
            tasks.spawn(self.clone().send_random_request(StdRng::from_rng(&mut random), stop.clone()));
        }
        tasks.join_all().await;
        Ok(())
    }

    pub fn select_ledger_index(&self, random: &mut StdRng) -> usize {
        let distribution =
            Zipf::new(self.config.ledger_count.into(), ZIPF_EXPONENT).expect("ledger_count is positive");
        random.sample::<f64, _>(distribution) as usize - 1
    }

    fn generate_request(&self, random: &mut StdRng) -> Request<'_> {
        let ledger_index = self.select_ledger_index(random);
        let operation = match random.random_range(0..100) {
            0..55 => Operation::Append(self.allocate_entry_id()),
            55..58 => Operation::AbortedAppend(self.allocate_entry_id()),
            _ => Operation::Read,
        };
        let endpoint = match random.random_range(0..100) {
            0..70 => Endpoint::Method,
            70..90 => Endpoint::Sql,
            _ => Endpoint::Proxy,
        };
        // One commit in 200 is large enough to be sent as fragments.
        let block_count = match random.random_range(0..200) {
            0 => random.random_range(40..200),
            1..20 => random.random_range(1..4),
            _ => 0,
        };
        Request {
            entity: &self.ledger_names[ledger_index],
            operation,
            block_count: block_count + if ledger_index == 0 { self.config.hot_append_kb } else { 0 },
            endpoint,
            has_idempotency_key: matches!(operation, Operation::Append(_))
                && endpoint != Endpoint::Proxy
                && random.random_bool(0.6),
        }
    }

    fn generate_attempt(&self, random: &mut StdRng) -> Attempt {
        Attempt {
            host_index: random.random_range(0..self.client.hosts.len()),
            is_direct: random.random_bool(0.2),
            staleness: None,
            is_quorum_read: random.random_bool(0.2),
            short_timeout: random
                .random_bool(0.1)
                .then(|| Duration::from_millis(1 << random.random_range(0..11))),
        }
    }

    async fn send_random_request(self: Arc<Self>, mut random: StdRng, stop: CancellationToken) {
        let request = self.generate_request(&mut random);
        for _ in 0..MAX_ATTEMPTS {
            let is_success = self.client.send_attempt(&request, self.generate_attempt(&mut random)).await;
            // Some acknowledged requests are repeated too, late enough for a failover to lie in between.
            if !request.has_idempotency_key || is_success && random.random_bool(0.9) {
                return;
            }
            let delay = Duration::from_millis(random.random_range(0..if is_success { 4000 } else { 400 }));
            if stop.run_until_cancelled(sleep(delay)).await.is_none() {
                return;
            }
        }
    }

    pub async fn append_until_acknowledged(
        &self,
        entity: &str,
        block_count: u32,
        deadline: Instant,
    ) -> anyhow::Result<()> {
        let operation = Operation::Append(self.allocate_entry_id());
        let request = Request { block_count, has_idempotency_key: true, ..Request::new(entity, operation) };
        retry_until(deadline, async || {
            let attempt =
                Attempt { host_index: rand::random_range(0..self.client.hosts.len()), ..Attempt::default() };
            ensure!(self.client.send_attempt(&request, attempt).await, "{entity} accepts no write");
            Ok(())
        })
        .await
    }

    /// Appends one entry to each of the `ledger_count` busiest ledgers.
    pub async fn append_to_ledgers(&self, ledger_count: usize, block_count: u32) -> anyhow::Result<()> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let names = self.ledger_names.iter().take(ledger_count);
        // No request is cancelled after a failure, because it would be missing from the history.
        join_all(names.map(|name| self.append_until_acknowledged(name, block_count, deadline)))
            .await
            .into_iter()
            .collect()
    }

    /// Writes to every ledger and exports it. The checker reports each ledger that has no snapshot.
    pub async fn record_final_state(&self) {
        // The deadline moves with each success, so that it limits a stall and not the number of ledgers.
        let deadline = std::cell::Cell::new(Instant::now() + RECOVERY_TIMEOUT);
        let record_ledger = async |name: &String| {
            self.append_until_acknowledged(name, 0, deadline.get()).await?;
            let export = async || {
                self.client.record_snapshot(name, rand::random_range(0..self.client.hosts.len())).await
            };
            retry_until(deadline.get(), export).await.with_context(|| format!("cannot export {name}"))
        };
        let mut results =
            stream::iter(&self.ledger_names).map(&record_ledger).buffer_unordered(CONCURRENT_LEDGERS);
        while let Some(result) = results.next().await {
            match result {
                Ok(()) if Instant::now() < deadline.get() => deadline.set(Instant::now() + RECOVERY_TIMEOUT),
                Ok(()) => {}
                Err(error) => tracing::warn!("{error:#}"),
            }
        }
    }
}
