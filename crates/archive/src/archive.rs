//! One node's handle on the object store.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use object_store::ObjectStore;
use pindb_executor::{Environment, TaskScope};
use pindb_protocol::ProtocolVersion;
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio_util::task::AbortOnDropHandle;

use crate::ArchiveConfig;
use crate::copy::fence::WriteFence;
use crate::disk_cache::{DiskCache, DownloadPacer};
use crate::dormant::InheritedLayers;
use crate::error::{ArchiveError, Result};
use crate::replicated_store::DamageReports;
use crate::store::hedging::{HedgeCredit, LatencyEstimate, RetryBudget};
use crate::store::log_manifests::LogRegistry;
use crate::store::manifests::ManifestCache;
use crate::store::read_cache::ReadCache;
use crate::store::throttling::Throttling;
use crate::store::transfers::Transfers;
use crate::store::version_records::VersionBounds;

const DECODE_THREAD_COUNT: usize = 4;
pub(crate) const CONCURRENT_CHECKPOINTS: u32 = 3;
const CONCURRENT_RANGE_READS: usize = 128;
const CONCURRENT_REQUESTS: usize = 64;
const CONCURRENT_READS_AHEAD: usize = 48;
const CONCURRENT_LARGE_DUPLICATES: usize = 2;
const PREFETCH_GROUP_COUNT: usize = 16;

/// Cheap to clone. Its methods are defined in the modules that implement them.
#[derive(Clone)]
pub struct Archive {
    pub(crate) shared: Arc<SharedState>,
    pub(crate) is_background: bool,
    /// Whether a client's request waits for this handle's background reads, so that throttling must not pace them.
    pub(crate) has_waiting_client: bool,
}

/// A pool of connections to the object store, with the threads that serve them.
pub(crate) struct StoreClient {
    pub store: Arc<dyn ObjectStore>,
    pub tasks: TaskScope,
    pub get_latency: LatencyEstimate,
    /// Ranged reads have their own limit, so that no manifest request queues behind a restore.
    pub range_read_permits: Semaphore,
}

impl StoreClient {
    fn new(store: Arc<dyn ObjectStore>, tasks: TaskScope) -> Self {
        let range_read_permits = Semaphore::new(CONCURRENT_RANGE_READS);
        Self { store, tasks, get_latency: LatencyEstimate::default(), range_read_permits }
    }
}

pub(crate) struct SharedState {
    pub store: Arc<dyn ObjectStore>,
    pub config: ArchiveConfig,
    pub environment: Arc<dyn Environment>,
    pub tasks: TaskScope,
    client: StoreClient,
    background_client: StoreClient,
    pub put_latency: LatencyEstimate,
    pub retry_budget: RetryBudget,
    pub hedge_credit: HedgeCredit,
    pub is_overloaded: AtomicBool,
    pub request_permits: Semaphore,
    pub throttling: Throttling,
    pub transfers: Transfers,
    pub manifests: ManifestCache,
    pub version_bounds: VersionBounds,
    /// Only a backup or a fork sets one.
    pub write_fence: parking_lot::Mutex<Option<WriteFence>>,
    /// Only a node has one.
    cluster_version_source: OnceLock<Box<dyn Fn() -> ProtocolVersion + Send + Sync>>,
    pub logs: LogRegistry,
    pub read_cache: ReadCache,
    pub inherited_layers: InheritedLayers,
    /// Only three buckets have them.
    pub damage_reports: OnceLock<DamageReports>,
    /// Only a host has one.
    pub disk_cache: OnceLock<Arc<DiskCache>>,
    pub download_pacer: DownloadPacer,
    /// Notified when the view of any open partition has changed.
    pub view_changed: Notify,
    /// Limits the threads that decode data for restores.
    pub decode_permits: Arc<Semaphore>,
    /// Limits the groups of prefetched entities in memory, over all partitions.
    pub prefetch_permits: Arc<Semaphore>,
    /// Limits the extents in flight that no restore has asked for yet.
    pub read_ahead_permits: Semaphore,
    /// Limits the large ranges that are read beside their slow extents, since both share the bandwidth.
    pub large_duplicate_permits: Semaphore,
    /// No prefetch starts before this monotonic time.
    prefetch_start_time: parking_lot::Mutex<Duration>,
    background_start_time: parking_lot::Mutex<Duration>,
    pub checkpoint_permits: Semaphore,
    /// Each owned partition whose checkpoints are behind holds a clone.
    pub checkpoint_backlog: Arc<()>,
    /// Each running move or takeover holds a clone.
    pub upload_urgency: Arc<()>,
    /// A node runs one compaction and one garbage collection at a time.
    pub compaction_lock: Mutex<()>,
    pub garbage_collection_lock: Mutex<()>,
}

impl Archive {
    pub fn new(
        store: Arc<dyn ObjectStore>,
        config: ArchiveConfig,
        environment: Arc<dyn Environment>,
        tasks: TaskScope,
    ) -> Self {
        Self::with_background_store(store.clone(), store, config, environment, tasks)
    }

    /// `background_store` is a second client of the same bucket. The background threads of `tasks` serve its
    /// connections, so no other request may share them.
    pub fn with_background_store(
        store: Arc<dyn ObjectStore>,
        background_store: Arc<dyn ObjectStore>,
        config: ArchiveConfig,
        environment: Arc<dyn Environment>,
        tasks: TaskScope,
    ) -> Self {
        let shared = SharedState {
            client: StoreClient::new(store.clone(), tasks.clone()),
            background_client: StoreClient::new(background_store, tasks.to_background_scope()),
            put_latency: LatencyEstimate::default(),
            retry_budget: RetryBudget::default(),
            hedge_credit: HedgeCredit::default(),
            is_overloaded: AtomicBool::new(false),
            request_permits: Semaphore::new(CONCURRENT_REQUESTS),
            throttling: Throttling::default(),
            transfers: Transfers::default(),
            manifests: ManifestCache::default(),
            version_bounds: VersionBounds::default(),
            write_fence: Default::default(),
            cluster_version_source: OnceLock::new(),
            logs: LogRegistry::default(),
            inherited_layers: InheritedLayers::default(),
            read_cache: ReadCache::default(),
            damage_reports: OnceLock::new(),
            disk_cache: OnceLock::new(),
            download_pacer: DownloadPacer::default(),
            view_changed: Notify::new(),
            decode_permits: Arc::new(Semaphore::new(DECODE_THREAD_COUNT)),
            prefetch_permits: Arc::new(Semaphore::new(PREFETCH_GROUP_COUNT)),
            read_ahead_permits: Semaphore::new(CONCURRENT_READS_AHEAD),
            large_duplicate_permits: Semaphore::new(CONCURRENT_LARGE_DUPLICATES),
            prefetch_start_time: Default::default(),
            background_start_time: Default::default(),
            checkpoint_permits: Semaphore::new(CONCURRENT_CHECKPOINTS as usize),
            checkpoint_backlog: Arc::default(),
            upload_urgency: Arc::default(),
            compaction_lock: Mutex::default(),
            garbage_collection_lock: Mutex::default(),
            store,
            config,
            environment,
            tasks,
        };
        Self { shared: Arc::new(shared), is_background: false, has_waiting_client: false }
    }

    /// The same archive, whose GETs, PUTs and spawned operations run at a low CPU priority.
    #[must_use]
    pub fn to_background(&self) -> Self {
        Self { is_background: true, ..self.clone() }
    }

    /// Whether this handle's reads slow down while the object store throttles requests.
    pub(crate) fn is_subject_to_pacing(&self) -> bool {
        self.is_background && !self.has_waiting_client
    }

    pub(crate) fn get_client(&self) -> &StoreClient {
        if self.is_background { &self.shared.background_client } else { &self.shared.client }
    }

    /// Leaves the object store's request limit to claims and requested entities for `delay`.
    pub fn defer_prefetch(&self, delay: Duration) {
        *self.shared.prefetch_start_time.lock() = self.get_monotonic_time() + delay;
    }

    /// Starts no checkpoint, compaction or paced download for `delay`, which leaves the CPU to a failover's first calls.
    pub fn defer_background_work(&self, delay: Duration) {
        *self.shared.background_start_time.lock() = self.get_monotonic_time() + delay;
    }

    /// The wait is not extended by later failovers, so they cannot stop maintenance.
    pub(crate) async fn wait_until_background_work_is_due(&self) {
        let start_time = *self.shared.background_start_time.lock();
        self.sleep_until(start_time).await;
    }

    pub async fn wait_until_prefetch_is_due(&self) {
        let start_time = *self.shared.prefetch_start_time.lock();
        self.sleep_until(start_time).await;
    }

    async fn sleep_until(&self, time: Duration) {
        let delay = time.saturating_sub(self.get_monotonic_time());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }

    /// The threads that serve the object store's connections, and on which work on indexes belongs.
    pub fn get_runtime(&self) -> &tokio::runtime::Handle {
        self.shared.tasks.get_runtime()
    }

    /// Lets the archive write the formats of the version that `get_version` returns. Only the first call counts.
    pub fn follow_cluster_version(&self, get_version: impl Fn() -> ProtocolVersion + Send + Sync + 'static) {
        _ = self.shared.cluster_version_source.set(Box::new(get_version));
    }

    pub(crate) fn get_cluster_version(&self) -> ProtocolVersion {
        self.shared.cluster_version_source.get().map_or(ProtocolVersion::MINIMUM, |get_version| get_version())
    }

    pub fn config(&self) -> &ArchiveConfig {
        &self.shared.config
    }

    pub(crate) fn get_monotonic_time(&self) -> Duration {
        self.shared.environment.get_monotonic_time()
    }

    pub fn get_environment(&self) -> &dyn Environment {
        &*self.shared.environment
    }

    pub(crate) fn get_wall_time_ms(&self) -> u64 {
        self.shared.environment.get_wall_time_ms()
    }

    /// Runs CPU-bound work of a restore on one of a few threads.
    ///
    /// The returned future neither holds a permit nor waits for one. A buffered stream does not poll its futures
    /// while its consumer works, and if they held all permits, a consumer that needs one would wait forever.
    pub(crate) async fn run_decoder<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (permits, tasks) = (self.shared.decode_permits.clone(), self.shared.tasks.clone());
        let run_with_permit = |permit| async move {
            let work = move || {
                let _permit = permit;
                work()
            };
            tasks.run_blocking(work).await
        };
        if let Ok(permit) = permits.clone().try_acquire_owned() {
            return run_with_permit(permit).await;
        }
        let task = self.shared.tasks.spawn(async move {
            run_with_permit(permits.acquire_owned().await.expect("the semaphore is never closed")).await
        });
        match AbortOnDropHandle::new(task).await {
            Ok(Some(output)) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The node is stopping, and is about to drop the calling task.
            _ => std::future::pending().await,
        }
    }

    /// Runs `operation` on the archive's runtime until the returned future, which any thread can poll, is dropped.
    pub(crate) fn spawn_operation<T: Send + 'static>(
        &self,
        operation: impl Future<Output = Result<T>> + Send + 'static,
    ) -> BoxFuture<'static, Result<T>> {
        let task = AbortOnDropHandle::new(self.get_client().tasks.spawn(operation));
        Box::pin(async move {
            task.await
                .ok()
                .flatten()
                .unwrap_or_else(|| Err(ArchiveError::Unavailable("the node is stopping".into())))
        })
    }

    pub(crate) fn generate_random(&self) -> u64 {
        self.shared.environment.generate_random()
    }

    /// A random factor from 0.75 to 1.25.
    pub(crate) fn generate_jitter(&self) -> f64 {
        0.75 + (self.generate_random() % 1024) as f64 / 2048.0
    }
}
