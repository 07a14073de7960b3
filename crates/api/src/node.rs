//! The layers of a running node, as the HTTP API uses them.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use axum::Router;
use metrics_exporter_prometheus::PrometheusHandle;
use pindb_archive::Archive;
use pindb_cluster::Cluster;
use pindb_flow_control::MemoryBudget;
use pindb_runtime::{CallError, Runtime};
use pindb_transport::NodeContext;
use tokio::sync::Semaphore;

use crate::archive_lag::{ClusterLagQuery, HostLagQuery};
use crate::call_router::CallRouter;
use crate::cron_triggers::{CronProgress, run_cron_triggers};
use crate::deployments::{HoldClasses, follow_other_hosts};
use crate::forwarded_transfers::ForwardedTransfers;
use crate::http_server::ConnectionLimits;
use crate::large_heaps::LargeHeapDecisions;
use crate::metric_history::{MetricHistory, record_samples};
use crate::node_queries::QueryHandlers;
use crate::public_server::PublicListenerQuery;
use crate::query_service::QueryService;
use crate::shared_manifest::{LoadedManifests, SharedManifest, start_propagation};
use crate::streams::Streams;
use crate::{Deployments, HttpConfig, OwnerProxy, TokenCache, routes};

const CONCURRENT_HISTORY_READS: usize = 4;

/// Reads the fault file of a local cluster's node again.
pub type FaultReloader = Box<dyn Fn() -> anyhow::Result<()> + Send + Sync>;

pub struct NodeOptions {
    pub http_config: HttpConfig,
    pub context: NodeContext,
    pub url: Arc<str>,
    pub archive: Archive,
    pub cluster: Arc<Cluster>,
    pub runtime: Option<Arc<Runtime>>,
    pub owner_proxy: OwnerProxy,
    pub deployments: Arc<Deployments>,
    pub tokens: TokenCache,
    pub memory: Arc<MemoryBudget>,
    pub metrics: PrometheusHandle,
    pub reload_faults: Option<FaultReloader>,
    /// Holds the temporary files of queries.
    pub scratch_directory: PathBuf,
}

pub struct Node {
    pub(crate) http_config: HttpConfig,
    pub context: NodeContext,
    /// The URL that clients are given for this node.
    pub(crate) url: Arc<str>,
    pub(crate) archive: Archive,
    pub cluster: Arc<Cluster>,
    /// Present if the node has the `host` role.
    pub runtime: Option<Arc<Runtime>>,
    pub(crate) router: Arc<CallRouter>,
    pub(crate) owner_proxy: OwnerProxy,
    pub(crate) forwarded_transfers: ForwardedTransfers,
    pub(crate) deployments: Arc<Deployments>,
    pub(crate) tokens: TokenCache,
    pub(crate) loaded_manifests: LoadedManifests,
    pub(crate) large_heap_decisions: LargeHeapDecisions,
    pub(crate) query_handlers: QueryHandlers,
    pub(crate) queries: QueryService,
    pub(crate) memory: Arc<MemoryBudget>,
    pub(crate) connection_limits: Arc<ConnectionLimits>,
    pub(crate) metrics: PrometheusHandle,
    pub(crate) metric_history: MetricHistory,
    pub(crate) reload_faults: Option<FaultReloader>,
    /// Bounds the restores and forks that replay history, each of which buffers several segments.
    pub(crate) history_read_permits: Semaphore,
    pub(crate) was_ready: AtomicBool,
    pub(crate) cron_progress: CronProgress,
    pub is_shutting_down: AtomicBool,
}

impl Node {
    /// Starts the services of the API, and returns the node with its routes.
    pub fn start(options: NodeOptions) -> (Arc<Self>, Router) {
        let NodeOptions {
            http_config,
            context,
            url,
            archive,
            cluster,
            runtime,
            owner_proxy,
            deployments,
            tokens,
            memory,
            metrics,
            reload_faults,
            scratch_directory,
        } = options;
        crate::application_logs::set_clock(context.environment.clone());
        let router = CallRouter::start(
            context.clone(),
            cluster.clone(),
            runtime.clone(),
            deployments.clone(),
            memory.clone(),
            http_config.default_timeout_ms,
        );
        let node = Arc::new(Self {
            forwarded_transfers: ForwardedTransfers::new(memory.clone()),
            connection_limits: ConnectionLimits::new(http_config.max_connections),
            owner_proxy,
            runtime,
            http_config,
            context,
            url,
            archive,
            cluster,
            router,
            deployments,
            tokens,
            loaded_manifests: LoadedManifests::default(),
            large_heap_decisions: LargeHeapDecisions::default(),
            query_handlers: QueryHandlers::default(),
            queries: QueryService::new(scratch_directory),
            memory,
            metrics,
            metric_history: MetricHistory::default(),
            reload_faults,
            history_read_permits: Semaphore::new(CONCURRENT_HISTORY_READS),
            was_ready: AtomicBool::new(false),
            cron_progress: CronProgress::default(),
            is_shutting_down: AtomicBool::new(false),
        });
        let routes = routes::create_router(&node);
        start_propagation(&node);
        node.register_query::<HoldClasses>();
        node.register_query::<HostLagQuery>();
        node.register_query::<ClusterLagQuery>();
        node.register_query::<PublicListenerQuery>();
        crate::delivery_pause::register_queries(&node);
        node.serve_queries();
        Streams::start(&node);
        node.context.tasks.spawn(run_cron_triggers(node.clone()));
        node.serve_scans();
        node.context.tasks.spawn(record_samples(node.clone()));
        node.context.tasks.spawn(follow_other_hosts(node.clone()));
        (node, routes)
    }

    pub async fn reload_manifests(&self) -> Result<(), CallError> {
        SharedManifest::load_all(&self.archive, &self.deployments, &self.tokens, self.runtime.as_deref())
            .await
    }
}
