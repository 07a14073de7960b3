//! The runtime's public entry points.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use pindb_executor::Scheduler;
use pindb_flow_control::MemoryBudget;
use pindb_protocol::{
    CpuLoad, CpuUsage, EntityKey, LogEnded, LogId, OwnedPartition, PartitionHost, PartitionId, PartitionLoad,
    RequestRates,
};
use pindb_storage::{Storage, StorageConfig};
use pindb_transport::NodeContext;
use tokio::time::Instant;

use crate::application::{DeployedCode, MigrationEdits};
use crate::arguments::CheckedArguments;
use crate::gate::ReadPolicy;
use crate::handlers::HandlerTable;
use crate::host::Host;
use crate::host_metrics::HostMetrics;
use crate::idempotency::check_key_length;
use crate::interrupt::PageFaultObserver;
use crate::job::{Job, RequestJob};
use crate::partition::Partition;
use crate::responder::{CallResult, Responder};
use crate::slot::Slot;
use crate::stale_reads::{StaleReads, release_unused_snapshots};
use crate::submission::{LatePolicy, PendingRequest, Submission};
use crate::{
    Application, CallError, HostConfig, Operation, Request, Router, WebSocketInput, WebSocketOutput,
    activation, alarms, idle_entities, maintenance, web_socket,
};

/// Runs the entities of the partitions that a node owns.
pub struct Runtime {
    pub(crate) host: Arc<Host>,
    pub(crate) stale_reads: StaleReads,
    /// No two of them overlap.
    partitions: RwLock<BTreeMap<PartitionId, Arc<Partition>>>,
}

impl Runtime {
    /// `cache_directory` holds spilled pages. Nothing in it is read after a restart.
    pub fn start(
        config: HostConfig,
        cache_directory: &Path,
        context: NodeContext,
        scheduler: Arc<Scheduler>,
        memory: Arc<MemoryBudget>,
    ) -> io::Result<Arc<Self>> {
        let peers = context.network.accepted_peers().clone();
        let get_cluster_version = move || peers.get_cluster_version();
        Self::start_with_environment(
            config,
            cache_directory,
            context.environment,
            &context.tasks,
            get_cluster_version,
            scheduler,
            memory,
        )
    }

    pub(crate) fn start_with_environment(
        config: HostConfig,
        cache_directory: &Path,
        environment: Arc<dyn pindb_executor::Environment>,
        tasks: &pindb_executor::TaskScope,
        get_cluster_version: impl Fn() -> pindb_protocol::ProtocolVersion + Send + Sync + 'static,
        scheduler: Arc<Scheduler>,
        memory: Arc<MemoryBudget>,
    ) -> io::Result<Arc<Self>> {
        let clock = environment.clone();
        let storage_config = StorageConfig {
            directory: cache_directory.into(),
            cache_bytes: config.get_cache_mib() << 20,
            spill_bytes: config.get_spill_mib() << 20,
            max_database_bytes: config.max_database_mib << 20,
            max_record_bytes: config.max_record_bytes.unwrap_or(u64::MAX),
            wall_clock: Arc::new(move || clock.get_application_time_ms()),
            ..Default::default()
        };
        let host = Arc::new(Host {
            restore_memory: crate::restore_queue::RestoreMemory::new(&config),
            storage: Storage::new(storage_config, Some(Arc::new(PageFaultObserver)))?,
            scheduler,
            memory,
            handlers: HandlerTable::new(Duration::from_millis(config.max_queue_ms)),
            config,
            environment,
            get_cluster_version: Box::new(get_cluster_version),
            tasks: tasks.child(),
            deployment: Default::default(),
            router: Default::default(),
            stream_router: Default::default(),
            quarantine: Default::default(),
            output_turn: Default::default(),
            activation: Default::default(),
            cpu_usage: Default::default(),
            cpu_load: Default::default(),
            instances: Default::default(),
            pending_replacements: Default::default(),
            sql_streams: Default::default(),
            outgoing_calls: Default::default(),
            delivery_pause: Default::default(),
            metrics: HostMetrics::register(),
            last_id: Default::default(),
        });
        let runtime =
            Arc::new(Self { stale_reads: StaleReads::new(&host), host, partitions: RwLock::default() });
        runtime.host.tasks.spawn(maintenance::run_maintenance(Arc::downgrade(&runtime)));
        runtime.host.tasks.spawn(idle_entities::drop_idle_entities(Arc::downgrade(&runtime)));
        runtime.host.tasks.spawn(release_unused_snapshots(Arc::downgrade(&runtime)));
        // Only a simulated scheduler has no worker, and a simulation must not depend on the machine's load.
        if runtime.host.scheduler.get_worker_count() > 0 {
            runtime.host.tasks.spawn(maintenance::measure_cpu_usage(Arc::downgrade(&runtime)));
        }
        Ok(runtime)
    }

    /// Deploys `application`. Calls that have started finish on the code that they started with.
    pub fn set_application(&self, application: Arc<dyn Application>) {
        self.set_code(DeployedCode::new(&application, None, |_| MigrationEdits::default()));
    }

    /// Like [`Self::set_application`]. An entity whose application remains the same object keeps its instance.
    pub fn set_code(&self, code: DeployedCode) {
        self.host.deployment.store(Some(Arc::new(code)));
    }

    /// Refuses all new work until the next [`Self::set_application`]. Calls that have started finish.
    pub fn clear_application(&self) {
        self.host.deployment.store(None);
    }

    /// Whether an entity of `class`, stored or not, has an open WebSocket, or work that is running or waiting.
    pub fn has_busy_entity(&self, class: &str) -> bool {
        let is_in_class = |key: &Weak<EntityKey>| key.upgrade().is_some_and(|key| key.class() == class);
        if self.host.pending_replacements.lock().iter().any(is_in_class) {
            return true;
        }
        self.list_open_partitions().iter().any(|partition| {
            let table = partition.table.lock();
            let slots: Vec<_> =
                table.slots.values().filter(|slot| slot.key.class() == class).cloned().collect();
            drop(table);
            slots.iter().any(|slot| {
                slot.request_bytes.load(Ordering::Relaxed) > 0
                    || slot
                        .state
                        .try_lock()
                        .is_none_or(|state| !state.is_idle() || !state.web_sockets.is_empty())
            })
        })
    }

    pub fn has_application(&self) -> bool {
        self.host.deployment.load().is_some()
    }

    /// Whether the deployed code of `key` has `method`.
    pub fn has_method(&self, key: &EntityKey, method: &str) -> bool {
        self.host.find_class(key).is_ok_and(|class| class.definition.methods.contains(method))
    }

    /// Returns `host.max_queue_ms`.
    pub fn get_max_queue_delay(&self) -> Duration {
        Duration::from_millis(self.host.config.max_queue_ms)
    }

    pub fn set_router(&self, router: Arc<dyn Router>) {
        self.host.router.store(Some(Arc::new(router)));
    }

    /// Runs `request` if this host owns its entity. Dropping the future cancels a request that has had no effect.
    pub async fn execute(&self, request: Request) -> CallResult {
        self.execute_attempt(&request, request.timeout_ms).await
    }

    /// Like [`Self::execute`], with `timeout_ms` instead of the request's. Only an admitted request is copied.
    pub async fn execute_attempt(&self, request: &Request, timeout_ms: Option<u64>) -> CallResult {
        if !request.starts_new_work() || request.operation.get_call_order().is_some() {
            return Box::pin(self.execute_with_conditions(request, timeout_ms)).await;
        }
        let mut pending = self.queue_request(request, timeout_ms)?;
        pending.wait_for_result().await
    }

    fn queue_request(&self, request: &Request, timeout_ms: Option<u64>) -> Result<PendingRequest, CallError> {
        let (slot, submission) = (self.get_request_slot(request)?, create_submission(request, timeout_ms));
        if slot.partition.drain.is_closed_to_clients() {
            return Err(CallError::not_owner());
        }
        slot.queue_request(&submission, Instant::now(), None, |responder| self.create_job(request, responder))
    }

    /// Runs a request that may wait for memory or an earlier call, or that a drain or an operator treats specially.
    async fn execute_with_conditions(&self, request: &Request, timeout_ms: Option<u64>) -> CallResult {
        let (slot, submission) = (self.get_request_slot(request)?, create_submission(request, timeout_ms));
        let (call_depth, order) = (request.call_depth, request.operation.get_call_order());
        let create_job = |responder| self.create_job(request, responder);
        if call_depth == 0 && matches!(request.operation, Operation::Inspect) {
            return Box::pin(self.inspect_entity(&slot, submission, create_job)).await;
        }
        if call_depth == 0 && order.is_none() {
            return slot.submit_request(submission, create_job).await;
        }
        let Partition { drain, incoming_streams, .. } = &*slot.partition;
        let is_refused = call_depth == 0 && drain.is_closed_to_clients();
        // The token precedes the admission, so that the partition does not close under an admitted call. A client's call
        // has only its responder's token, which it loses if the drain holds it.
        let _drain_token = (call_depth > 0).then(|| drain.track_work());
        // Until it is closed to clients, the drain decides on a client's call when that is about to run.
        let is_admitted = !is_refused
            && (call_depth == 0
                || !drain.is_started()
                || drain.may_await_call(call_depth)
                || drain.admit_request(&self.host.handlers.get_handler(submission.handler_id)));
        let submission = slot.submit_request(submission, create_job);
        match order {
            Some(order) => {
                let is_repetition = request.later_calls.is_some();
                Box::pin(incoming_streams.submit_in_order(order, is_admitted, is_repetition, submission))
                    .await
            }
            None if is_admitted => submission.await,
            None => Err(CallError::not_owner()),
        }
    }

    /// Also validates the request's idempotency key.
    fn get_request_slot(&self, request: &Request) -> Result<Arc<Slot>, CallError> {
        if let Some(key) = &request.idempotency_key {
            check_key_length(key)?;
            if request.operation.get_method().is_none() && !matches!(request.operation, Operation::Sql { .. })
            {
                return Err(CallError::bad_request("this operation accepts no idempotency key"));
            }
        }
        self.get_slot(&request.key)
    }

    fn create_job(&self, request: &Request, responder: Responder) -> Job {
        let operation = match request.operation.clone() {
            Operation::DeliverVersion4(delivery) => Operation::Deliver(Box::new((*delivery).into())),
            operation => operation,
        };
        let idempotency_key = request.idempotency_key.as_deref();
        Job::Request(RequestJob {
            checked_arguments: CheckedArguments::check_operation(&self.host, &operation, idempotency_key),
            operation,
            idempotency_key: idempotency_key.map(str::to_owned),
            later_calls: request.later_calls.clone(),
            is_client_id_shared: request.is_client_id_shared,
            call_depth: request.call_depth,
            may_be_awaited: false,
            has_waited_for_handlers: false,
            responder,
        })
    }

    /// Returns once a task has run, and the host has a lease or a quorum for the partitions that it owns.
    pub async fn wait_until_serving(&self) {
        self.host.scheduler.run_closure(|| ()).await;
        if let Some(partition) = self.list_open_partitions().pop()
            && !partition.owned.log.has_recent_quorum()
        {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            partition.owned.log.confirm_quorum(Box::new(|result| _ = sender.send(result)));
            _ = receiver.await;
        }
    }

    /// Returns once no call from this host's entities is unfinished. Such calls outlive a move of their sender.
    pub async fn wait_for_outgoing_calls(&self) {
        self.host.outgoing_calls.close();
        self.host.outgoing_calls.wait().await;
    }

    /// Connects a WebSocket to an entity that this host owns. `url` and `headers` describe the client's request.
    pub async fn open_web_socket(
        &self,
        key: &EntityKey,
        url: String,
        headers: Vec<(String, String)>,
    ) -> Result<(WebSocketInput, WebSocketOutput), CallError> {
        web_socket::open_web_socket(self.get_slot(key)?, url, headers).await
    }

    pub(crate) fn get_slot(&self, key: &EntityKey) -> Result<Arc<Slot>, CallError> {
        let bound = PartitionId {
            group: key.placement_group(),
            first_hash: key.partition_hash(),
            last_hash: u64::MAX,
        };
        match self.partitions.read().range(..=bound).next_back() {
            Some((partition_id, partition)) if partition_id.contains(key) => partition.get_slot(key),
            _ => Err(CallError::not_owner()),
        }
    }

    pub(crate) fn list_open_partitions(&self) -> Vec<Arc<Partition>> {
        self.partitions.read().values().filter(|partition| !partition.is_closed()).cloned().collect()
    }

    /// Stops every entity's commits and responses, because the process is about to exit.
    pub fn discard_all_partitions(&self) {
        self.discard_matching(|_| true);
    }

    fn drain_partition(
        &self,
        partition_id: PartitionId,
        is_cancellable: bool,
    ) -> BoxFuture<'static, Result<bool, LogEnded>> {
        // A partition that is absent was discarded, possibly with unconfirmed records.
        let Some(partition) = self.partitions.read().get(&partition_id).cloned() else {
            return std::future::ready(Err(LogEnded)).boxed();
        };
        partition.drain.start(is_cancellable);
        let closing =
            self.host.tasks.spawn(async move { partition.close_after_draining(is_cancellable).await });
        closing.map(|result| result.ok().flatten().unwrap_or(Err(LogEnded))).boxed()
    }

    /// Removes and discards the partitions that match `predicate`.
    fn discard_matching(&self, predicate: impl Fn(&OwnedPartition) -> bool) {
        let removed: Vec<_> =
            self.partitions.write().extract_if(.., |_, partition| predicate(&partition.owned)).collect();
        removed
            .iter()
            .filter(|(_, partition)| !partition.is_closed())
            .for_each(|(_, partition)| partition.discard());
    }

    pub(crate) fn remove_closed_partitions(&self) {
        let removed: Vec<_> =
            self.partitions.write().extract_if(.., |_, partition| partition.is_closed()).collect();
        self.host.instances.remove_closed_slots();
        drop(removed);
    }
}

fn create_submission(request: &Request, timeout_ms: Option<u64>) -> Submission {
    Submission {
        handler_id: request.get_handler_id(),
        client_id: request.client_id,
        byte_count: request.operation.get_payload_bytes(),
        timeout_ms,
        read_policy: ReadPolicy {
            is_quorum_read: request.is_quorum_read,
            sender_time_ms: request.sender_time_ms,
        },
        late_policy: LatePolicy::for_operation(&request.operation, request.call_depth),
        trace: request.trace,
    }
}

impl PartitionHost for Runtime {
    fn open_partition(&self, owned: OwnedPartition) {
        let partition_id = owned.partition;
        self.discard_matching(|other| other.partition.overlaps(&partition_id));
        let partition = Partition::new(self.host.clone(), owned);
        alarms::start_alarms(&partition);
        partition.tasks.spawn(activation::prefetch_partition(partition.clone()));
        partition.tasks.spawn(crate::purge::run_purges(partition.clone()));
        partition.tasks.spawn(crate::idempotency::clear_dormant_key_stores(partition.clone()));
        self.partitions.write().insert(partition_id, partition);
    }

    fn wait_before_move(&self, partition_id: PartitionId) -> BoxFuture<'static, bool> {
        let drain = self.partitions.read().get(&partition_id).map(|partition| partition.drain.clone());
        async move { drain.unwrap_or_default().wait_before_move().await }.boxed()
    }

    fn close_partition(&self, partition_id: PartitionId) -> BoxFuture<'static, Result<(), LogEnded>> {
        self.drain_partition(partition_id, false).map(|result| result.map(drop)).boxed()
    }

    fn try_close_partition(&self, partition_id: PartitionId) -> BoxFuture<'static, Result<bool, LogEnded>> {
        self.drain_partition(partition_id, true)
    }

    fn discard_partitions(&self, log_id: LogId) {
        self.discard_matching(|owned| owned.log.log_id() == log_id);
    }

    fn get_partition_loads(&self) -> Vec<PartitionLoad> {
        self.list_open_partitions().iter().map(|partition| partition.load.lock().clone()).collect()
    }

    fn get_key_lifetime_seconds(&self) -> Option<u64> {
        Some(self.host.config.idempotency_lifetime_seconds)
    }

    fn prepare_for_takeover(&self, entity_count: usize) -> BoxFuture<'static, ()> {
        activation::prefault_cache(self.host.clone(), entity_count).boxed()
    }

    fn get_cpu_usage(&self) -> CpuUsage {
        *self.host.cpu_usage.lock()
    }

    fn get_cpu_load(&self) -> CpuLoad {
        *self.host.cpu_load.lock()
    }

    fn get_request_rates(&self) -> RequestRates {
        let HostMetrics { created_entities, refused_requests, .. } = &self.host.metrics;
        RequestRates {
            creations_per_second: created_entities.get_rate(),
            refusals_per_second: refused_requests.get_rate(),
        }
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        self.discard_matching(|_| true);
        self.host.instances.remove_closed_slots();
        self.host.tasks.cancel();
        self.host.scheduler.stop();
    }
}
