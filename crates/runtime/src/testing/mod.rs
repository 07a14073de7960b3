//! A runtime with an in-memory log and archive, for testing applications and the runtime itself.

mod memory_log;
mod memory_source;
mod permits;

use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::BoxFuture;
pub use memory_log::MemoryLog;
pub use memory_source::MemorySource;
use pindb_executor::{Scheduler, SystemEnvironment, TaskScope};
use pindb_flow_control::MemoryBudget;
use pindb_protocol::{
    CommitLog, EntityKey, Epoch, OwnedPartition, PartitionHost, PartitionId, PlacementGroup,
};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Application, CallError, HostConfig, Operation, Request, Response, Router, Runtime};

/// The one partition of a [`TestHost`]. It holds every name without a home site.
pub const TEST_PARTITION: PartitionId =
    PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX };

struct LocalRouter(Weak<Runtime>);

impl Router for LocalRouter {
    fn route_request(&self, request: Request) -> BoxFuture<'static, Result<Response, CallError>> {
        let runtime = self.0.clone();
        async move { runtime.upgrade().ok_or_else(CallError::not_owner)?.execute(request).await }.boxed()
    }
}

/// Its methods panic on an invalid key and when the host cannot start.
pub struct TestHost {
    pub runtime: Arc<Runtime>,
    pub log: Arc<MemoryLog>,
    pub source: Arc<MemorySource>,
    pub environment: Arc<SystemEnvironment>,
    pub memory: Arc<MemoryBudget>,
    pub cluster_version: Arc<parking_lot::Mutex<pindb_protocol::ProtocolVersion>>,
    epoch: Epoch,
    start_log: fn() -> Arc<MemoryLog>,
    pub cache_directory: TempDir,
}

pub fn create_call_request(class: &str, name: &str, method: &str, arguments: &Value) -> Request {
    let operation = Operation::Call { method: method.into(), arguments: arguments.to_string().into() };
    Request::new(EntityKey::new(class, name).expect("the key must be valid"), operation)
}

pub fn create_sql_request(class: &str, name: &str, statements: &Value) -> Request {
    let operation =
        Operation::Sql { body: json!({ "statements": statements }).to_string().into(), read_only: false };
    Request::new(EntityKey::new(class, name).expect("the key must be valid"), operation)
}

impl TestHost {
    /// Starts a host on the current tokio runtime.
    pub fn start(application: Arc<dyn Application>) -> Self {
        Self::start_with_config(application, HostConfig::default())
    }

    pub fn start_with_config(application: Arc<dyn Application>, config: HostConfig) -> Self {
        let scheduler = Scheduler::start(config.get_scheduler_config(0)).expect("cannot start the scheduler");
        Self::start_with_scheduler(application, config, &TaskScope::new(), scheduler, MemoryLog::start)
    }

    /// Starts a host that runs entirely in tasks of the current tokio runtime. If that runtime's clock is paused, a
    /// sleep ends only once the host has nothing left to do. No turn may block or run until it is interrupted.
    pub fn start_simulated(application: Arc<dyn Application>, config: HostConfig) -> Self {
        let tasks = TaskScope::new_single_threaded();
        let scheduler = Scheduler::start_simulated(&tasks);
        Self::start_with_scheduler(application, config, &tasks, scheduler, MemoryLog::start_simulated)
    }

    fn start_with_scheduler(
        application: Arc<dyn Application>,
        config: HostConfig,
        tasks: &TaskScope,
        scheduler: Arc<Scheduler>,
        start_log: fn() -> Arc<MemoryLog>,
    ) -> Self {
        let cache_directory = TempDir::new().expect("cannot create the cache directory");
        let environment = Arc::new(SystemEnvironment::default());
        let memory = MemoryBudget::new(256 << 20);
        let cluster_version = Arc::new(parking_lot::Mutex::new(pindb_protocol::ProtocolVersion::CURRENT));
        let shared_version = cluster_version.clone();
        let runtime = Runtime::start_with_environment(
            config,
            cache_directory.path(),
            environment.clone(),
            tasks,
            move || *shared_version.lock(),
            scheduler,
            memory.clone(),
        )
        .expect("cannot start the runtime");
        runtime.set_application(application);
        runtime.set_router(Arc::new(LocalRouter(Arc::downgrade(&runtime))));
        let (log, source) = (start_log(), Arc::default());
        let mut host = Self {
            runtime,
            log,
            source,
            environment,
            memory,
            cluster_version,
            epoch: Epoch(0),
            start_log,
            cache_directory,
        };
        host.open_partition();
        host
    }

    fn open_partition(&mut self) {
        self.epoch = self.epoch.next();
        self.source.record_claim(pindb_protocol::KeyLifetime {
            seconds: self.runtime.host.config.idempotency_lifetime_seconds,
            claim_time_ms: self.runtime.host.environment.get_wall_time_ms(),
        });
        let (log, source) = (self.log.clone(), self.source.clone());
        self.runtime.open_partition(OwnedPartition {
            partition: TEST_PARTITION,
            epoch: self.epoch,
            log,
            source,
        });
    }

    /// Moves the confirmed records to the archive.
    pub fn archive_log(&self) {
        self.log.take_confirmed_records().iter().for_each(|record| self.source.apply_record(record));
    }

    /// The number of entities that have a slot.
    pub fn count_cached_entities(&self) -> usize {
        self.runtime.list_open_partitions().iter().map(|partition| partition.table.lock().slots.len()).sum()
    }

    pub fn count_queued_alarms(&self) -> usize {
        self.runtime.list_open_partitions().iter().map(|partition| partition.alarms.count_alarms()).sum()
    }

    /// The value of `pindb_host_purge_lag_seconds`.
    pub fn measure_purge_lag(&self) -> std::time::Duration {
        crate::purge::measure_lag(&self.runtime.list_open_partitions())
    }

    /// Loses all memory and unconfirmed commits, and serves the confirmed ones on a new log.
    pub fn fail_over(&mut self) {
        self.log.seal();
        self.runtime.discard_partitions(self.log.log_id());
        self.archive_log();
        self.log = (self.start_log)();
        self.open_partition();
    }

    /// Like [`Self::fail_over`], but the partition comes from `previous_host`, which may have other settings.
    pub fn take_partition_from(&mut self, previous_host: Self) {
        previous_host.log.seal();
        previous_host.runtime.discard_partitions(previous_host.log.log_id());
        previous_host.archive_log();
        (self.source, self.epoch) = (previous_host.source.clone(), previous_host.epoch);
        self.fail_over();
    }

    /// Runs `request` and parses its response.
    pub async fn execute_json(&self, request: Request) -> Result<Value, CallError> {
        Ok(serde_json::from_slice(&self.runtime.execute(request).await?.body)
            .expect("the response must be JSON"))
    }

    pub async fn call_method(
        &self,
        class: &str,
        name: &str,
        method: &str,
        arguments: Value,
    ) -> Result<Value, CallError> {
        self.execute_json(create_call_request(class, name, method, &arguments)).await
    }

    /// Runs one statement and returns its rows.
    pub async fn run_sql(&self, class: &str, name: &str, sql: &str) -> Result<Value, CallError> {
        Ok(self.execute_json(create_sql_request(class, name, &json!([{ "sql": sql }]))).await?[0]["rows"]
            .take())
    }
}
