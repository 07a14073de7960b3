use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{EntityKey, LogId};
use pindb_replication::recover_log;
use pindb_simulation::checkers::Version;
use pindb_simulation::{CallError, Operation, Process, Settings, World, run_scenario};

pub const WRITE: Operation = Operation::Write { byte_count: 100 };
pub const LEASE_READ: Operation = Operation::LeaseRead { sender_time_ms: None };

/// The busiest entity, and its owner and relays when the scenario begins.
pub struct Target {
    pub world: Arc<World>,
    pub key: EntityKey,
    pub owner: Arc<Process>,
    pub log_id: LogId,
    pub relays: Vec<usize>,
}

pub fn check_scenario(settings: Settings, scenario: impl AsyncFn(&World, &Target)) {
    for seed in 0..3 {
        check_scenario_once(seed, settings.clone(), &scenario);
    }
}

pub fn check_scenario_once(seed: u64, settings: Settings, mut scenario: impl AsyncFnMut(&World, &Target)) {
    if let Ok(filter) = std::env::var("RUST_LOG") {
        pindb_simulation::enable_tracing(&filter);
    }
    let report = run_scenario(seed, settings, async |world| {
        world.wait_until_ready().await;
        world.wait_until_available().await;
        scenario(world, &Target::find(world)).await;
    });
    if let Some(violation) = report.violation {
        panic!("seed {seed} failed {violation}");
    }
}

/// Settings with which segments, checkpoints and garbage collections follow each other within a second.
pub fn create_eager_settings() -> Settings {
    let mut settings = Settings::default();
    settings.log.segment_interval_ms = 200;
    settings.archive.retention_seconds = 0;
    settings.archive.garbage_collection_interval_seconds = 1;
    settings.archive.checkpoint_segment_count = 2;
    settings.archive.merge_segment_count = 2;
    settings
}

pub async fn sleep_ms(milliseconds: u64) {
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
}

impl Target {
    pub fn find(world: &Arc<World>) -> Self {
        let key = world.keys[0].clone();
        let (owner, log_id, relays) = world.find_owner(&key).expect("the entity has an owner");
        Self { world: world.clone(), key, owner: world.get_process(owner), log_id, relays }
    }

    pub async fn call_owner(&self, operation: Operation) -> Result<Version, CallError> {
        self.world.call_process(&self.owner, &self.key, operation).await
    }

    /// Asserts that the owner answers none of `operations` with success in the next five seconds.
    pub async fn assert_owner_answers_none(&self, operations: &[Operation]) {
        let calls = operations
            .iter()
            .map(|&operation| tokio::time::timeout(Duration::from_secs(5), self.call_owner(operation)));
        let results = futures::future::join_all(calls).await;
        assert!(!results.iter().any(|result| matches!(result, Ok(Ok(_)))), "{results:?}");
    }

    pub fn is_log_closed(&self) -> bool {
        self.world.simulator.objects.lock().get_log(self.log_id).is_closed()
    }

    /// The nodes that are neither the owner nor its relays.
    pub fn list_other_nodes(&self) -> Vec<usize> {
        self.world.list_nodes_except(&[&self.relays[..], &[self.owner.node_index]].concat())
    }

    pub fn cut_owner_from(&self, nodes: &[usize]) {
        self.world.network_faults.lock().separate_nodes(&[self.owner.node_index], nodes);
    }

    /// Confirms writes that only `relays[2..]` receive.
    pub async fn write_past_two_relays(&self) {
        self.cut_owner_from(&self.relays[..2]);
        for _ in 0..10 {
            self.call_owner(WRITE).await.unwrap();
        }
    }

    pub fn start_recovery(&self, node_index: usize) {
        let (process, log_id) = (self.world.get_process(node_index), self.log_id);
        process
            .context
            .tasks
            .clone()
            .spawn(async move { recover_log(&process.context, &process.archive, log_id).await });
    }

    /// Pauses the owner, and returns once a successor has confirmed a write.
    pub async fn supersede_paused_owner(&self) {
        self.owner.set_paused(true);
        sleep_ms(2000).await;
        self.world.write_until_confirmed(&self.key).await;
        assert!(self.is_log_closed());
    }
}
