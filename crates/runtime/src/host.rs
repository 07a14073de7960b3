//! What all entities of a host share.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_executor::{Environment, Scheduler, TaskScope};
use pindb_flow_control::{Flow, MemoryBudget};
use pindb_protocol::{CpuLoad, CpuUsage, EntityKey};
use pindb_storage::Storage;
use tokio::time::Instant;

use crate::activation::BackgroundActivation;
use crate::application::{Class, DeployedCode};
use crate::handlers::HandlerTable;
use crate::host_metrics::HostMetrics;
use crate::instance_cache::InstanceCache;
use crate::restore_queue::RestoreMemory;
use crate::{CallError, ErrorCode, HostConfig, QuarantineList, Request, Response, StreamRouter};

/// Each suspended turn holds a thread and an isolate. With fewer, a few endless calls would hold up their whole method.
const MAX_SUSPENDED_TURNS_PER_HANDLER: usize = 16;

/// Delivers an entity's calls to other entities, wherever they are.
pub trait Router: Send + Sync + 'static {
    fn route_request(&self, request: Request) -> BoxFuture<'static, Result<Response, CallError>>;
}

pub(crate) struct Host {
    pub config: HostConfig,
    pub storage: Storage,
    pub scheduler: Arc<Scheduler>,
    pub environment: Arc<dyn Environment>,
    pub get_cluster_version: Box<dyn Fn() -> pindb_protocol::ProtocolVersion + Send + Sync>,
    pub tasks: TaskScope,
    pub deployment: ArcSwapOption<DeployedCode>,
    pub router: ArcSwapOption<Arc<dyn Router>>,
    pub stream_router: OnceLock<Arc<dyn StreamRouter>>,
    pub quarantine: ArcSwap<QuarantineList>,
    pub handlers: HandlerTable,
    pub memory: Arc<MemoryBudget>,
    /// Held during each step of a broadcast or a fan-out. Its waiters are served in order.
    pub output_turn: tokio::sync::Mutex<()>,
    pub activation: BackgroundActivation,
    pub restore_memory: RestoreMemory,
    /// A moving average.
    pub cpu_usage: Mutex<CpuUsage>,
    pub cpu_load: Mutex<CpuLoad>,
    pub instances: InstanceCache,
    /// The targets of the imports, restores and forks that have selected their class. Each may create its entity.
    pub pending_replacements: Mutex<Vec<Weak<EntityKey>>>,
    pub sql_streams: crate::sql::StreamRegistry,
    pub outgoing_calls: tokio_util::task::TaskTracker,
    pub delivery_pause: crate::messages::DeliveryPause,
    pub metrics: HostMetrics,
    pub last_id: AtomicU64,
}

impl Host {
    /// How far a test has advanced the time of application code, if the node has a test clock.
    pub fn get_test_offset(&self) -> Option<Duration> {
        self.environment.get_test_clock().map(|clock| Duration::from_millis(clock.get_offset_ms()))
    }

    /// The time after `delay`, shifted by [`Self::get_test_offset`].
    pub fn compute_test_time(&self, delay: Duration) -> Option<Instant> {
        self.get_test_offset().and_then(|offset| Instant::now().checked_add(offset.saturating_add(delay)))
    }

    /// Returns an identifier greater than every earlier one.
    pub fn allocate_id(&self) -> u64 {
        self.last_id.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub fn create_flow(&self, handler_id: u64, client_id: u64, is_overloaded: bool) -> Flow {
        // In an overload, a request must wait where it can still be refused, and not in a turn that has started.
        let suspended_count = if is_overloaded { 1 } else { MAX_SUSPENDED_TURNS_PER_HANDLER };
        Flow {
            handler_id,
            client_id,
            max_long_tasks: Some(self.scheduler.get_worker_count() + suspended_count),
        }
    }

    /// Whether an idempotency key of `time_ms` is younger than `idempotency_min_lifetime_seconds`.
    pub fn is_within_min_key_lifetime(&self, time_ms: u64) -> bool {
        self.get_age_seconds(time_ms) < self.config.idempotency_min_lifetime_seconds
    }

    /// Whether an idempotency key of `time_ms` is younger than `idempotency_lifetime_seconds`.
    pub fn is_within_key_lifetime(&self, time_ms: u64) -> bool {
        self.get_age_seconds(time_ms) < self.config.idempotency_lifetime_seconds
    }

    fn get_age_seconds(&self, time_ms: u64) -> u64 {
        self.environment.get_wall_time_ms().saturating_sub(time_ms) / 1000
    }

    /// Chooses the code that an entity runs.
    pub fn find_class(&self, key: &EntityKey) -> Result<Arc<Class>, CallError> {
        match &*self.deployment.load() {
            Some(deployment) => deployment.find_class(key),
            None => Err(CallError::not_applied(
                ErrorCode::Unavailable,
                "no application is deployed, or this host has not loaded the current deployment",
            )),
        }
    }

    /// Like [`Self::find_class`], for work on the internal tables of an entity that exists, which needs no deployment.
    pub fn find_class_for_tables(&self, key: &EntityKey) -> Arc<Class> {
        self.find_class(key)
            .unwrap_or_else(|_| Class::create_without_code(key.class(), Vec::new(), Default::default()))
    }

    pub fn check_response_limit(&self, byte_count: usize) -> Result<(), CallError> {
        let limit_mib = self.config.max_response_mib;
        if byte_count as u64 > limit_mib << 20 {
            let message = format!("the response is larger than host.max_response_mib ({limit_mib} MiB)");
            return Err(CallError::not_applied(ErrorCode::TooLarge, message));
        }
        Ok(())
    }

    pub fn check_response_size(&self, byte_count: usize) -> Result<(), CallError> {
        self.check_response_limit(byte_count)?;
        if byte_count > MemoryBudget::REQUEST_OVERHEAD_BYTES && !self.memory.has_space(byte_count, 0) {
            self.metrics.refused_requests.increment(1);
            return Err(CallError::out_of_memory());
        }
        Ok(())
    }
}
