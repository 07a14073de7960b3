//! One node's membership in the cluster: its start-up, and the state that the other modules share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use pindb_archive::Archive;
use pindb_protocol::{CommitLog, LogEnded, NodeId, PartitionHost, PlacementGroup};
use pindb_replication::{LogConfig, RelayService};
use pindb_transport::NodeContext;
use tokio::sync::{SetOnce, watch};

use crate::absent_nodes::{AbsentNodes, track_absent_nodes};
use crate::clock::{ClusterClock, synchronize_clock};
use crate::config::ClusterConfig;
use crate::drain_state::DrainReasons;
use crate::fact::Fact;
use crate::failover::{FailoverState, handle_relay_events, sweep_logs};
use crate::groups::{initialize_group, load_groups};
use crate::membership::acceptance::{accept_remaining_nodes, request_missing_vouchers};
use crate::membership::registration::{monitor_registration, register_node};
use crate::membership::{Membership, run_membership};
use crate::node_record::{NodeDescription, NodeRecord, Role};
use crate::ownership::log_lifecycle::{recover_own_log, run_host};
use crate::ownership::owned_log::OwnedLog;
use crate::ownership::reclaim::{PreviousOwnership, follow_previous_partitions};
use crate::ownership::warm_up::WarmManifests;
use crate::placement::capacity::Reservations;
use crate::placement::partition_sizes::ReportedSizes;
use crate::placement::rebalance::run_rebalancer;
use crate::retry::retry_until_success;
use crate::route_waiters::RouteWaiters;
use crate::routing::RecentLookups;
use crate::service::register_service;
use crate::slow_nodes::detector::SlowNodeDetector;
use crate::slow_nodes::monitor::detect_slow_nodes;
use crate::standby::follower::{Followers, maintain_followers};
use crate::status::update_gauges;

const RELOAD_INTERVAL: Duration = Duration::from_secs(600);

pub struct ClusterOptions {
    pub context: NodeContext,
    /// The clock that the cluster synchronizes. It must be the environment of `context` and `archive`.
    pub clock: Arc<ClusterClock>,
    pub archive: Archive,
    pub description: NodeDescription,
    /// Present if the node has the host role.
    pub host: Option<Arc<dyn PartitionHost>>,
    /// Present if the node has the relay role.
    pub relay: Option<RelayService>,
    pub config: ClusterConfig,
    pub log_config: LogConfig,
}

/// Its methods are defined in the modules that implement them.
pub struct Cluster {
    pub(crate) membership: Arc<Membership>,
    pub(crate) clock: Arc<ClusterClock>,
    pub(crate) archive: Archive,
    pub(crate) log_config: LogConfig,
    pub(crate) owned_log: RwLock<Option<Arc<OwnedLog>>>,
    /// The logs of this process that are not known to be closed.
    pub(crate) unclosed_logs: Mutex<Vec<Arc<pindb_replication::HostLog>>>,
    pub(crate) isolation_detected: tokio::sync::Notify,
    pub(crate) absent_nodes: AbsentNodes,
    pub(crate) failover: FailoverState,
    pub(crate) warm_manifests: Mutex<WarmManifests>,
    pub(crate) followers: Followers,
    pub(crate) reported_sizes: ReportedSizes,
    pub(crate) reservations: Mutex<Reservations>,
    pub(crate) recent_lookups: RecentLookups,
    pub(crate) route_waiters: RouteWaiters,
    pub(crate) is_shutting_down: AtomicBool,
    pub(crate) drain_reasons: Mutex<DrainReasons>,
    pub(crate) slow_node_detector: Mutex<SlowNodeDetector>,
    joined: SetOnce<()>,
}

impl Cluster {
    /// Joins the cluster in the background, retrying for as long as the object store fails.
    pub fn start(options: ClusterOptions) -> Arc<Self> {
        Self::start_with_confirmation(options, std::future::ready(true))
    }

    /// Awaits `confirmation` once the node is registered. If it yields `false`, the process counts as superseded.
    pub fn start_with_confirmation(
        options: ClusterOptions,
        confirmation: impl Future<Output = bool> + Send + 'static,
    ) -> Arc<Self> {
        let ClusterOptions { context, clock, archive, description, host, relay, config, log_config } =
            options;
        let context = NodeContext { tasks: context.tasks.child(), ..context };
        let slow_latency = Duration::from_millis(config.slow_latency_ms);
        let slow_node_detector = SlowNodeDetector::new(context.instance.node_id.clone(), slow_latency);
        let cluster = Arc::new(Self {
            membership: Arc::new(Membership::new(context, config)),
            clock,
            archive,
            log_config,
            owned_log: RwLock::default(),
            unclosed_logs: Mutex::default(),
            isolation_detected: tokio::sync::Notify::new(),
            absent_nodes: AbsentNodes::default(),
            failover: FailoverState::default(),
            warm_manifests: Mutex::default(),
            followers: Followers::default(),
            reported_sizes: ReportedSizes::default(),
            reservations: Mutex::default(),
            recent_lookups: RecentLookups::default(),
            route_waiters: RouteWaiters::default(),
            is_shutting_down: AtomicBool::new(false),
            drain_reasons: Mutex::default(),
            slow_node_detector: Mutex::new(slow_node_detector),
            joined: SetOnce::new(),
        });
        register_service(&cluster);
        cluster.membership.context.tasks.spawn(cluster.clone().join(description, host, relay, confirmation));
        cluster.membership.context.tasks.spawn(cluster.clone().wake_route_waiters());
        cluster.membership.context.tasks.spawn(cluster.clone().stop_when_superseded());
        cluster
    }

    async fn join(
        self: Arc<Self>,
        description: NodeDescription,
        host: Option<Arc<dyn PartitionHost>>,
        relay: Option<RelayService>,
        confirmation: impl Future<Output = bool>,
    ) {
        let membership = &self.membership;
        let NodeContext { instance, site, tasks, .. } = &membership.context;
        let register = || register_node(membership, &self.archive, &description);
        let registration = retry_until_success(membership, "register this node", register).await;
        if registration.is_removed || !confirmation.await {
            return membership.mark_superseded();
        }
        self.drain_reasons.lock().apply_registration(registration.is_drained);
        membership.set_own_record(NodeRecord {
            instance: instance.clone(),
            incarnation: registration.incarnation,
            version: 0,
            state: self.drain_reasons.lock().get_state(),
            site: site.clone(),
            is_host: host.is_some() && description.roles.contains(&Role::Host),
            is_relay: relay.is_some() && description.roles.contains(&Role::Relay),
            is_coordinator: false,
            has_hot_entity: false,
            url: description.url.into(),
            peer_address: description.peer_address,
            log_id: None,
            relays: Vec::new(),
        });
        self.update_drain_reasons(|_| {});
        let cluster = self.clone();
        let list_absent_sites = move || cluster.summarize_absent_nodes().1;
        tasks.spawn(run_membership(membership.clone(), self.archive.clone(), list_absent_sites));
        tasks.spawn(monitor_registration(membership.clone(), self.archive.clone()));
        tasks.spawn(accept_remaining_nodes(membership.clone()));
        tasks.spawn(synchronize_clock(self.clone()));
        tasks.spawn(request_missing_vouchers(membership.clone()));
        tasks.spawn(update_gauges(self.clone()));
        tasks.spawn(self.clone().limit_requests_in_overload());
        tasks.spawn(track_absent_nodes(self.clone()));
        if let Some(relay) = relay {
            tasks.spawn(handle_relay_events(self.clone(), relay));
        }
        for site in [None, Some(site.clone())].into_iter().filter(|_| host.is_some()) {
            let cluster = self.clone();
            tasks.spawn(async move { initialize_group(&cluster, site.as_ref()).await });
        }
        if host.is_some() {
            tasks.spawn(follow_previous_partitions(self.clone(), registration.clone()));
        }
        membership.wait_for_directory(|directory| directory.site_view().is_complete.then_some(())).await;
        tracing::debug!("joined the cluster");
        _ = self.joined.set(());
        let start_recovery = |&log_id| tasks.spawn(recover_own_log(self.clone(), log_id));
        let recoveries = Vec::from_iter(registration.log_ids.iter().map(start_recovery));
        if let Some(host) = host {
            let partitions = registration.partitions;
            let previous = (!recoveries.is_empty()).then_some(PreviousOwnership { partitions, recoveries });
            tasks.spawn(run_host(self.clone(), host, previous));
            if membership.config.slow_latency_ms > 0 {
                tasks.spawn(detect_slow_nodes(self.clone()));
            }
        }
        tasks.spawn(maintain_followers(self.clone()));
        tasks.spawn(sweep_logs(self.clone()));
        tasks.spawn(run_rebalancer(self.clone()));
        self.reload_stored_facts().await;
    }

    /// On a coordinator, reads the facts that no running node may have published.
    async fn reload_stored_facts(&self) {
        let membership = &self.membership;
        loop {
            while membership.get_coordinator().is_err() {
                tokio::time::sleep(membership.config.get_node_timeout()).await;
            }
            futures::join!(
                retry_until_success(membership, "load the placement groups", || load_groups(self)),
                retry_until_success(membership, "load the pins", || self.load_pins()),
            );
            membership.sleep_with_jitter(RELOAD_INTERVAL).await;
        }
    }

    /// In an overloaded cluster every log is suspected, and no duplicate request or frequent poll would shorten a failover.
    async fn limit_requests_in_overload(self: Arc<Self>) {
        loop {
            self.archive.set_overloaded(self.membership.is_overloaded());
            tokio::time::sleep(self.membership.config.get_heartbeat_interval()).await;
        }
    }

    /// The other process recovers this one's log, so safety does not depend on stopping.
    async fn stop_when_superseded(self: Arc<Self>) {
        self.wait_until_superseded().await;
        self.membership.context.tasks.cancel();
        if let Some(owned) = self.owned_log.write().take() {
            owned.discard_partitions();
        }
    }

    /// Returns once the bucket names this process as its node's latest.
    pub async fn wait_until_registered(&self) {
        let is_registered = |directory: &crate::directory::Directory| {
            directory
                .get_node(self.membership.node_id())
                .filter(|entry| entry.record.instance == self.membership.context.instance)
                .map(drop)
        };
        self.membership.wait_for_directory(is_registered).await;
    }

    /// Whether the directory has had the facts of every reachable site.
    pub fn has_joined(&self) -> bool {
        self.joined.initialized()
    }

    pub async fn wait_until_joined(&self) {
        self.joined.wait().await;
    }

    pub fn clock(&self) -> &ClusterClock {
        &self.clock
    }

    /// Returns once another process has registered this node's id, or an operator has removed the node.
    pub async fn wait_until_superseded(&self) {
        self.membership.wait_until_superseded().await;
    }

    pub(crate) fn get_owned_log(&self) -> Option<Arc<OwnedLog>> {
        self.owned_log.read().clone()
    }

    /// The open log, if this host takes on more partitions. One without a lease may be about to lose its own.
    pub(crate) fn get_accepting_log(&self) -> Option<Arc<OwnedLog>> {
        self.get_owned_log().filter(|owned| self.membership.is_active() && owned.log.has_recent_quorum())
    }

    /// Whether every partition of every known placement group has an owner.
    pub fn is_ready(&self) -> bool {
        let directory = self.membership.read_directory();
        directory.site_view().is_complete
            && directory.routes().get_group(PlacementGroup::DEFAULT).is_some()
            && directory.count_unserved_routes() == 0
    }

    /// Returns once every record that this host has appended is in the object store.
    pub async fn archive_log(&self) -> Result<(), LogEnded> {
        self.get_owned_log().ok_or(LogEnded)?.log.archive_all().await.map(drop)
    }

    /// The relays of this host's log.
    pub fn get_relays(&self) -> Vec<NodeId> {
        self.get_relays_of(self.membership.node_id())
    }

    pub fn get_relays_of(&self, node_id: &NodeId) -> Vec<NodeId> {
        let directory = self.membership.read_directory();
        directory.get_node(node_id).map_or_else(Vec::new, |entry| entry.record.relays.clone())
    }

    /// Raises the cluster-wide maximum of `topic`. It is soft state, which a restart of all nodes resets to 0.
    pub fn publish_version(&self, topic: &str, version: u64) {
        if self.membership.read_directory().get_version(topic) < version {
            self.membership.publish_facts(vec![Fact::Version { topic: topic.into(), version }]);
        }
    }

    pub fn watch_version(&self, topic: &str) -> watch::Receiver<u64> {
        self.membership.watch_version(topic)
    }
}
