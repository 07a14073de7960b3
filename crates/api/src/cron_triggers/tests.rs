//! Runs the loops of several nodes in virtual time, while leaders crash and move and the bucket fails.

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::*;

const CRON: &str = "* * * * *";
const TICK_INTERVAL_MS: u64 = 60_000;
const TICK_COUNT: u64 = 40;
const NODE_COUNT: usize = 3;

struct SimulatedCluster {
    start_time: Instant,
    random: StdRng,
    leader_index: Option<usize>,
    failure_probability: f64,
    record: Ticks,
    started_ticks: Vec<u64>,
    finished_ticks: Vec<u64>,
}

struct SimulatedHost(usize, Arc<Mutex<SimulatedCluster>>);

impl SimulatedHost {
    /// Takes up to `max_duration_ms`, and may fail.
    async fn run_step(&self, max_duration_ms: u64) -> anyhow::Result<()> {
        let duration_ms = self.1.lock().random.random_range(1..=max_duration_ms);
        sleep(Duration::from_millis(duration_ms)).await;
        let cluster = &mut *self.1.lock();
        anyhow::ensure!(!cluster.random.random_bool(cluster.failure_probability), "an injected failure");
        Ok(())
    }
}

impl CronHost for SimulatedHost {
    fn list_due_ticks(&self) -> Option<Ticks> {
        let cluster = self.1.lock();
        let tick_ms = cluster.start_time.elapsed().as_millis() as u64 / TICK_INTERVAL_MS * TICK_INTERVAL_MS;
        (cluster.leader_index == Some(self.0)).then(|| [(CRON.to_owned(), tick_ms)].into())
    }

    async fn read_ticks(&self) -> anyhow::Result<Ticks> {
        self.run_step(100).await.map(|()| self.1.lock().record.clone())
    }

    async fn store_ticks(&self, ticks: &Ticks) -> anyhow::Result<()> {
        self.run_step(100).await?;
        {
            let record = &mut self.1.lock().record;
            *record = merge_ticks(record, ticks);
        }
        self.run_step(100).await
    }

    async fn run_tick(&self, _: &str, time_ms: u64) -> bool {
        self.1.lock().started_ticks.push(time_ms / TICK_INTERVAL_MS);
        self.run_step(4_000)
            .await
            .map(|()| self.1.lock().finished_ticks.push(time_ms / TICK_INTERVAL_MS))
            .is_ok()
    }
}

struct Simulation {
    cluster: Arc<Mutex<SimulatedCluster>>,
    nodes: Vec<AbortOnDropHandle<()>>,
}

impl Simulation {
    fn start(seed: u64, failure_probability: f64) -> Self {
        let cluster = Arc::new(Mutex::new(SimulatedCluster {
            start_time: Instant::now(),
            random: StdRng::seed_from_u64(seed),
            leader_index: Some(0),
            failure_probability,
            record: Ticks::new(),
            started_ticks: Vec::new(),
            finished_ticks: Vec::new(),
        }));
        let mut simulation = Self { cluster, nodes: Vec::new() };
        simulation.nodes = (0..NODE_COUNT).map(|index| simulation.start_node(index)).collect();
        simulation
    }

    fn start_node(&self, index: usize) -> AbortOnDropHandle<()> {
        let host = SimulatedHost(index, self.cluster.clone());
        AbortOnDropHandle::new(tokio::spawn(async move { run_ticks(&host).await }))
    }

    async fn advance_to(&self, tick_index: u64, offset_ms: u64) {
        let start_time = self.cluster.lock().start_time;
        tokio::time::sleep_until(
            start_time + Duration::from_millis(tick_index * TICK_INTERVAL_MS + offset_ms),
        )
        .await;
    }

    /// Restarts a random node and selects a random leader.
    fn inject_failure(&mut self) {
        let [index, leader_index] = [(); 2].map(|()| self.cluster.lock().random.random_range(0..NODE_COUNT));
        self.nodes[index] = self.start_node(index);
        self.cluster.lock().leader_index = Some(leader_index);
    }
}

/// Fails nodes during the run of each tick, and returns the finished ticks.
async fn run_ticks_with_failures(seed: u64) -> BTreeSet<u64> {
    let mut simulation = Simulation::start(seed, 0.2);
    for tick_index in 1..=TICK_COUNT {
        for offset_ms in [100, 1_000, 2_500, 4_000] {
            simulation.advance_to(tick_index, offset_ms).await;
            simulation.inject_failure();
        }
    }
    simulation.advance_to(TICK_COUNT, TICK_INTERVAL_MS - 1).await;
    BTreeSet::from_iter(simulation.cluster.lock().finished_ticks.clone())
}

#[tokio::test(start_paused = true)]
async fn each_tick_finishes_although_nodes_fail_during_its_run() {
    for seed in 0..20 {
        assert_eq!(run_ticks_with_failures(seed).await, BTreeSet::from_iter(1..=TICK_COUNT), "seed {seed}");
    }
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn each_mutation_of_the_tick_record_loses_a_tick() {
    for mutation in [Mutation::RecordStartedTicks, Mutation::IgnoreTickRecord] {
        Mutation::set_active(Some(mutation));
        assert!(run_ticks_with_failures(0).await.len() < TICK_COUNT as usize, "{mutation:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_tick_runs_once_if_nodes_fail_only_between_runs() {
    for seed in 0..20 {
        let mut simulation = Simulation::start(seed, 0.0);
        for tick_index in 0..=TICK_COUNT {
            simulation.advance_to(tick_index, 10_000).await;
            simulation.inject_failure();
        }
        assert_eq!(simulation.cluster.lock().started_ticks, Vec::from_iter(1..=TICK_COUNT), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_latest_tick_of_an_outage_runs() {
    let simulation = Simulation::start(0, 0.0);
    for (tick_index, leader_index) in [(1, None), (5, Some(1)), (6, None)] {
        simulation.advance_to(tick_index, 30_000).await;
        simulation.cluster.lock().leader_index = leader_index;
    }
    assert_eq!(simulation.cluster.lock().started_ticks, [1, 5, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_unaware_of_its_successor_skips_the_recorded_tick() {
    let simulation = Simulation::start(0, 0.0);
    simulation.advance_to(1, 30_000).await;
    simulation.cluster.lock().record.insert(CRON.to_owned(), 2 * TICK_INTERVAL_MS);
    simulation.advance_to(3, 30_000).await;
    assert_eq!(simulation.cluster.lock().started_ticks, [1, 3]);
}

#[test]
fn record_of_the_first_format_is_read() {
    let record: TickRecord =
        serde_json::from_str(r#"{"finished_ticks":{"0 3 * * *":1776222000000}}"#).unwrap();
    assert_eq!(record.finished_ticks["0 3 * * *"], 1_776_222_000_000);
}
