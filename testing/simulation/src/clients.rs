//! Clients, which no network fault affects. Every response goes to the history checker.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use pindb_cluster::Route;
use pindb_protocol::{AppendRefusal, EntityKey};
use tokio::time::{sleep, timeout};

use crate::checkers::Version;
use crate::clock::get_true_wall_time_ms;
use crate::process::parse_node_index;
use crate::{CallError, Operation, Process, World};

const ROUTED_CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Open-loop calls, skewed towards the first entities.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Traffic {
    pub mean_interval_ms: u64,
    pub large_write_fraction: f64,
    pub max_write_bytes: usize,
}

impl Default for Traffic {
    fn default() -> Self {
        Self { mean_interval_ms: 10, large_write_fraction: 0.02, max_write_bytes: 64 << 10 }
    }
}

impl World {
    pub fn get_wall_time_ms(&self) -> u64 {
        get_true_wall_time_ms(&self.simulator)
    }

    /// Sends a call to `process`, whatever the routes say.
    pub async fn call_process(
        &self,
        process: &Process,
        key: &EntityKey,
        operation: Operation,
    ) -> Result<Version, CallError> {
        let simulator = &self.simulator;
        let start = simulator.histories.lock().entry(key.clone()).or_default().begin_call();
        let (host, call_key) = (process.host.clone(), key.clone());
        let task = process.context.tasks.spawn(async move { host.execute_call(&call_key, operation).await });
        let result = task.await.ok().flatten().unwrap_or(Err(CallError::Unknown));
        simulator.increment_counter(match (&result, operation) {
            (Ok(_), Operation::Write { .. }) => "confirmed_writes",
            (Ok(_), _) => "answered_reads",
            (Err(CallError::Refused(AppendRefusal::Backlog { .. })), _) => "backlog_refusals",
            (Err(CallError::Refused(AppendRefusal::NoQuorum)), _) => "quorum_refusals",
            (Err(CallError::Unknown), _) => "unknown_outcomes",
            (Err(_), _) => "other_refusals",
        });
        tracing::trace!(node_index = process.node_index, %key, ?operation, ?result, "call");
        let (epoch, version) = result?;
        simulator.check_history(key, |history| history.check_response(start, epoch.0, version));
        Ok(version)
    }

    /// Sends a call to the owner that a random node's route names, and has that node refresh a stale route.
    pub async fn call_through_route(
        &self,
        key: &EntityKey,
        operation: Operation,
    ) -> Result<Version, CallError> {
        let entry = self.get_process(self.simulator.fork_random().usize(..self.settings.node_count));
        let cluster = entry.get_cluster().filter(|_| entry.is_alive()).ok_or(CallError::NotOwner)?;
        let route = cluster.get_route(key);
        let owner = match &route {
            Route::Local { .. } => Some(entry.clone()),
            Route::Remote { node_id, .. } => Some(self.get_process(parse_node_index(node_id))),
            Route::Unknown => None,
        };
        let result = match owner.filter(|owner| owner.is_alive()) {
            Some(owner) => {
                let call = timeout(ROUTED_CALL_TIMEOUT, self.call_process(&owner, key, operation));
                call.await.unwrap_or(Err(CallError::Unknown))
            }
            None => Err(CallError::NotOwner),
        };
        if matches!(result, Err(CallError::NotOwner | CallError::Unknown)) {
            let key = key.clone();
            entry
                .context
                .tasks
                .spawn(async move { cluster.refresh_route(&key, &route, tokio::time::Instant::now()).await });
        }
        result
    }

    /// Returns once every write that is queued now has been confirmed or has failed.
    pub(crate) async fn wait_until_queues_drain(&self) {
        for process in self.simulator.list_processes() {
            for key in &self.keys {
                let _ = self.call_process(&process, key, Operation::LeaseRead { sender_time_ms: None }).await;
            }
        }
    }

    pub(crate) async fn run_traffic(self: Arc<Self>) {
        let mut random = self.simulator.fork_random();
        loop {
            let traffic = *self.traffic.lock();
            if let Some(traffic) = traffic {
                let key_count = random.usize(1..=self.keys.len());
                let key = self.keys[random.usize(..key_count)].clone();
                tokio::spawn(self.clone().send_random_call(key, traffic, random.fork()));
            }
            sleep(Duration::from_millis(
                traffic.map_or(500, |traffic| random.u64(0..=2 * traffic.mean_interval_ms)),
            ))
            .await;
        }
    }

    async fn send_random_call(self: Arc<Self>, key: EntityKey, traffic: Traffic, mut random: Rng) {
        if let Some(runtime) = &self.settings.runtime {
            return self.send_random_script(key, runtime.read_fraction, random).await;
        }
        let max_bytes =
            if random.f64() < traffic.large_write_fraction { traffic.max_write_bytes } else { 300 };
        let operation = match random.u8(0..100) {
            0 => Operation::Write { byte_count: 0 },
            1..55 => Operation::Write { byte_count: random.usize(1..=max_bytes) },
            55..90 => Operation::LeaseRead { sender_time_ms: random.bool().then(|| self.get_wall_time_ms()) },
            _ => Operation::QuorumRead,
        };
        // Half of the calls go to any process that believes that it owns the entity, superseded ones included.
        let mut holders = self.simulator.list_processes();
        holders.retain(|process| process.host.find_ownership(&key).is_some());
        let _ = match random.choice(holders).filter(|_| random.bool()) {
            Some(process) => self.call_process(&process, &key, operation).await,
            None => self.call_through_route(&key, operation).await,
        };
    }
}
