//! Starts, stops and observes simulated nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use pindb_archive::{Archive, ArchiveConfig, TransferReport};
use pindb_cluster::{
    Cluster, ClusterClock, ClusterConfig, ClusterOptions, NodeDescription, Role, Route,
    create_accepted_peers, record_boot,
};
use pindb_executor::{Environment, SeededEnvironment, TaskScope};
use pindb_protocol::{BootId, EntityKey, NodeId, NodeInstance, PartitionHost, ProtocolVersion, SiteId};
use pindb_relay::MemoryDisk;
use pindb_replication::{LogConfig, RelayConfig, RelayService};
use pindb_transport::{MemoryNetwork, NodeContext, PeerAddress};
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::util::SubscriberInitExt;

use crate::host::{EntityRegistry, SimulatedHost, Takeover};
use crate::request_limits::RequestCounts;
use crate::restore_model::Copies;
use crate::store::{Bucket, NodeStore, connect_bucket_set, create_bucket_set};
use crate::topology::{NodeUsage, Topology, format_node_id, format_site, parse_node_id};

const DISK_BYTES: u64 = 1 << 30;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug)]
pub struct FleetConfig {
    pub host_count: usize,
    pub site_count: usize,
    /// In the default group, and again in the sites' groups.
    pub entities_per_host: usize,
    pub writes_per_host_per_second: u32,
    /// The setting `cluster.standby_hosts`. These standbys have no disk, and so keep only indexes.
    pub standby_hosts: usize,
    /// The setting `cluster.saturation_percent`.
    pub saturation_percent: u8,
    pub has_three_buckets: bool,
    pub seed: u64,
}

struct Process {
    cluster: Arc<Cluster>,
    host: Arc<SimulatedHost>,
    tasks: TaskScope,
}

struct Node {
    site: SiteId,
    roles: Vec<Role>,
    disk: Arc<MemoryDisk>,
    store_request_count: Arc<AtomicU64>,
    process: Option<Process>,
}

/// Nodes are addressed by index. Node `i` starts in site `i % site_count`.
pub struct Fleet {
    config: FleetConfig,
    environment: Arc<dyn Environment>,
    network: Arc<MemoryNetwork>,
    topology: Arc<Mutex<Topology>>,
    bucket: Arc<Bucket>,
    /// With three buckets, `bucket` and two more. The settings of latency, limits and failing puts apply only to the first.
    bucket_set: Option<[Arc<Bucket>; 3]>,
    registry: Arc<Mutex<EntityRegistry>>,
    nodes: Vec<Node>,
    is_writing: Arc<AtomicBool>,
}

/// Runs `scenario` on a clock that advances whenever every task waits. `RUST_LOG` enables the nodes' logs.
pub fn run_in_virtual_time<T>(scenario: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.expect("a runtime without I/O needs no resources").block_on(async {
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
            .with_timer(VirtualTimer(Instant::now()))
            .with_writer(std::io::stderr);
        let _guard = subscriber.set_default();
        scenario.await
    })
}

struct VirtualTimer(Instant);

impl FormatTime for VirtualTimer {
    fn format_time(&self, writer: &mut Writer<'_>) -> std::fmt::Result {
        write!(writer, "{:8.3}", self.0.elapsed().as_secs_f64())
    }
}

impl Fleet {
    /// Creates a fleet without nodes.
    pub fn new(config: FleetConfig) -> Self {
        let environment: Arc<dyn Environment> = Arc::new(SeededEnvironment::new(config.seed));
        let topology = Arc::new(Mutex::new(Topology::new(config.site_count)));
        let network = MemoryNetwork::new();
        let (policy_topology, policy_environment) = (topology.clone(), environment.clone());
        network.set_delivery_policy(move |message| {
            policy_topology.lock().route_message(message, &*policy_environment)
        });
        let mut registry = EntityRegistry::default();
        for index in 0..config.host_count * config.entities_per_host {
            let site = format_site(index % config.site_count.min(config.host_count));
            for name in [index.to_string(), format!("site:{site}:{index}")] {
                registry.add_entity(EntityKey::new("Flight", &name).expect("the name is valid"));
            }
        }
        let (bucket, registry) = (Arc::new(Bucket::new(environment.clone())), Arc::new(Mutex::new(registry)));
        Self {
            bucket_set: config.has_three_buckets.then(|| create_bucket_set(bucket.clone())),
            config,
            environment,
            network,
            topology,
            bucket,
            registry,
            nodes: Vec::new(),
            is_writing: Arc::new(true.into()),
        }
    }

    /// Creates a fleet, and starts `config.host_count` nodes with both roles.
    pub async fn start(config: FleetConfig) -> Self {
        let mut fleet = Self::new(config);
        fleet.add_nodes(fleet.config.host_count, &[Role::Host, Role::Relay]).await;
        fleet
    }

    pub async fn add_nodes(&mut self, count: usize, roles: &[Role]) {
        let indexes = self.define_nodes(count, roles);
        self.start_nodes(indexes).await;
    }

    /// Adds nodes without starting them, and returns their indexes. The cluster never learns of those that stay unstarted.
    pub fn define_nodes(&mut self, count: usize, roles: &[Role]) -> Range<usize> {
        for _ in 0..count {
            let disk = MemoryDisk::new(DISK_BYTES);
            self.nodes.push(Node {
                site: self.get_site(self.nodes.len()),
                roles: roles.to_vec(),
                disk,
                store_request_count: Arc::default(),
                process: None,
            });
            self.topology.lock().usage.push(NodeUsage::default());
        }
        self.nodes.len() - count..self.nodes.len()
    }

    /// Starts a process for the node. One that is already running keeps running, with its own copy of the disk.
    pub async fn start_node(&mut self, index: usize) {
        self.start_nodes([index]).await;
    }

    /// Starts the nodes' processes at the same time.
    pub async fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        for index in indexes.clone() {
            self.nodes[index].disk = self.nodes[index].disk.copy_disk();
        }
        let processes = join_all(indexes.clone().into_iter().map(|index| self.start_process(index))).await;
        for (index, process) in indexes.into_iter().zip(processes) {
            self.nodes[index].process = Some(process);
        }
    }

    async fn start_process(&self, index: usize) -> Process {
        let environment = ClusterClock::new(self.environment.clone());
        let (tasks, site) = (TaskScope::new_single_threaded(), self.nodes[index].site.clone());
        let instance =
            NodeInstance { node_id: format_node_id(index), boot_id: BootId(environment.generate_random()) };
        let node = &self.nodes[index];
        let store = self.connect_store(node.store_request_count.clone());
        let archive = Archive::new(store, ArchiveConfig::default(), environment.clone(), tasks.clone());
        archive.enable_version_records();
        let peer_address = instance.node_id.to_string();
        record_boot(&archive, &instance).await.expect("the put is retried until it applies");
        let peers = create_accepted_peers(archive.clone(), instance.boot_id, tasks.clone());
        peers.raise_cluster_version(ProtocolVersion::CURRENT);
        let address = PeerAddress { site: site.clone(), address: peer_address.clone() };
        let network = self.network.connect(instance.clone(), address, peers, &tasks);
        let context =
            NodeContext { instance, site, network, environment: environment.clone(), tasks: tasks.clone() };
        let mut relay = None;
        // The start fails if the object store refuses the relay's read.
        while node.roles.contains(&Role::Relay) && relay.is_none() {
            let start = RelayService::start(
                context.clone(),
                archive.clone(),
                node.disk.clone(),
                RelayConfig::default(),
            );
            relay = start.await.ok();
        }
        let host = Arc::new(SimulatedHost::new(index, self.registry.clone()));
        let url = format!("https://{peer_address}.example.com:7001");
        let cluster = Cluster::start(ClusterOptions {
            context,
            clock: environment.clone(),
            archive,
            description: NodeDescription { roles: node.roles.clone(), url, peer_address },
            host: node.roles.contains(&Role::Host).then(|| host.clone() as Arc<dyn PartitionHost>),
            relay,
            config: ClusterConfig {
                initial_hosts: self.config.host_count,
                initial_site_hosts: self.config.host_count.div_ceil(self.config.site_count),
                standby_hosts: self.config.standby_hosts,
                saturation_percent: self.config.saturation_percent,
                ..ClusterConfig::default()
            },
            log_config: LogConfig::default(),
        });
        let (writer, write_interval) =
            (host.clone(), Duration::from_secs(1) / self.config.writes_per_host_per_second);
        let is_writing = self.is_writing.clone();
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(write_interval).await;
                if is_writing.load(Ordering::Relaxed) {
                    writer.write_entity(environment.generate_random());
                }
            }
        });
        Process { cluster, host, tasks }
    }

    fn connect_store(&self, request_count: Arc<AtomicU64>) -> Arc<dyn object_store::ObjectStore> {
        match &self.bucket_set {
            Some(buckets) => Arc::new(connect_bucket_set(buckets, &request_count)),
            None => Arc::new(NodeStore { bucket: self.bucket.clone(), request_count }),
        }
    }

    /// The first bucket answers no further request.
    pub fn hang_bucket(&self) {
        self.bucket.is_hanging.store(true, Ordering::Relaxed);
    }

    /// Empties bucket `index` of three, and replaces it in place (Q6).
    pub fn replace_bucket(&self, index: usize) -> impl Future<Output = TransferReport> + use<> {
        let buckets = self.bucket_set.clone().expect("the fleet has three buckets");
        async move {
            buckets[index].delete_all_objects().await;
            let store = connect_bucket_set(&buckets, &Arc::default());
            let result = store.replace_bucket(index, async { Ok(()) }, |_| {}).await;
            result.expect("both other buckets work").expect("the bucket is empty")
        }
    }

    /// Connects to the bucket as a command does, which repairs nothing.
    pub fn open_archive(&self) -> Archive {
        let store = self.connect_store(Arc::default());
        Archive::new(
            store,
            ArchiveConfig::default(),
            self.environment.clone(),
            TaskScope::new_single_threaded(),
        )
    }

    /// The node falls silent. Its peers get no connection reset.
    pub fn crash_node(&mut self, index: usize) {
        if let Some(process) = self.nodes[index].process.take() {
            process.tasks.cancel();
            process.host.crash();
        }
    }

    /// Sets the site that the node's next process reports. Its network delays do not change.
    pub fn set_site(&mut self, index: usize, site: SiteId) {
        self.nodes[index].site = site;
    }

    pub fn erase_disk(&mut self, index: usize) {
        self.nodes[index].disk = MemoryDisk::new(DISK_BYTES);
    }

    /// Drops the messages for which `is_blocked(sender, recipient)` holds.
    pub fn block_links(&self, is_blocked: impl Fn(usize, usize) -> bool + Send + 'static) {
        self.topology.lock().is_blocked = Box::new(is_blocked);
    }

    /// Delays each message by a random time of up to `max_jitter`, as overloaded machines do.
    pub fn set_jitter(&self, max_jitter: Duration) {
        self.topology.lock().max_jitter = max_jitter;
    }

    /// Delays each message that the node sends to another.
    pub fn set_node_delay(&self, index: usize, delay: Duration) {
        self.topology.lock().node_delays.insert(index, delay);
    }

    /// Adds `distance` to the round trips between the site of node `index` and all others.
    pub fn set_site_distance(&self, index: usize, distance: Duration) {
        self.topology.lock().site_distances.insert(index % self.config.site_count, distance);
    }

    /// From now on, the first messages on each lane between two nodes wait for a handshake.
    pub fn enable_handshakes(&self) {
        self.topology.lock().connection_times.get_or_insert_default();
    }

    pub fn set_sync_delay(&self, index: usize, delay: Duration) {
        self.nodes[index].disk.set_sync_delay(delay);
    }

    pub fn set_store_latency(&self, median_latency: Duration) {
        *self.bucket.median_latency.lock() = median_latency;
    }

    pub fn set_store_failing(&self, is_failing: bool) {
        self.bucket.are_gets_failing.store(is_failing, Ordering::Relaxed);
        self.set_puts_failing(is_failing);
    }

    pub fn set_puts_failing(&self, are_puts_failing: bool) {
        self.bucket.are_puts_failing.store(are_puts_failing, Ordering::Relaxed);
    }

    pub fn set_epoch_puts_failing(&self, are_failing: bool) {
        self.bucket.are_epoch_puts_failing.store(are_failing, Ordering::Relaxed);
    }

    /// Stops or resumes the writes of all hosts.
    pub fn set_writing(&self, is_writing: bool) {
        self.is_writing.store(is_writing, Ordering::Relaxed);
    }

    /// Limits the GETs of the whole bucket, beside those of each prefix.
    pub fn limit_store_gets(&self, gets_per_second: u32) {
        self.bucket.limits.lock().bucket_gets_per_second = Some(gets_per_second);
    }

    /// Scales the limits of each prefix, so that a small fleet meets them as a large one does.
    pub fn scale_prefix_limits(&self, factor: f64) {
        self.bucket.limits.lock().prefix_factor = factor;
    }

    /// Returns the requests since the previous call, by the first component of their paths.
    pub fn take_request_counts(&self) -> BTreeMap<String, RequestCounts> {
        std::mem::take(&mut self.bucket.limits.lock().counts)
    }

    pub fn get_node_id(&self, index: usize) -> NodeId {
        format_node_id(index)
    }

    pub fn get_site(&self, index: usize) -> SiteId {
        format_site(index % self.config.site_count)
    }

    fn get_process(&self, index: usize) -> &Process {
        self.nodes[index].process.as_ref().expect("the node is running")
    }

    pub fn get_cluster(&self, index: usize) -> &Arc<Cluster> {
        &self.get_process(index).cluster
    }

    pub fn iter_running_nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].process.is_some())
    }

    pub fn get_relays(&self, index: usize) -> Vec<usize> {
        self.get_cluster(index).get_relays().iter().map(parse_node_id).collect()
    }

    /// The coordinators, as the running node `observer` knows them.
    pub fn list_coordinators(&self, observer: usize) -> Vec<usize> {
        let nodes = self.get_cluster(observer).list_nodes();
        nodes.iter().filter(|node| node.is_coordinator).map(|node| parse_node_id(&node.id)).collect()
    }

    /// Every entity with the node that serves it.
    pub fn list_entities(&self) -> Vec<(EntityKey, Option<usize>)> {
        self.registry.lock().entities.values().map(|entity| (entity.key.clone(), entity.owner)).collect()
    }

    pub fn get_owner(&self, key: &EntityKey) -> Option<usize> {
        self.registry.lock().get_entity(key).owner
    }

    /// Sets the rate that the entity's host reports for it.
    pub fn set_call_rate(&self, key: &EntityKey, calls_per_second: f64) {
        self.registry.lock().get_entity(key).calls_per_second = calls_per_second;
    }

    /// Sets the fraction of all calls that hosts report as creations of entities.
    pub fn set_creation_fraction(&self, fraction: f64) {
        self.registry.lock().creation_fraction = fraction;
    }

    /// From now on, optional moves skip the entity's partition.
    pub fn start_endless_call(&self, key: &EntityKey) {
        self.registry.lock().get_entity(key).has_long_call = true;
    }

    /// The number of optional moves and splits that the endless call of `key` has prevented.
    pub fn count_skipped_moves(&self, key: &EntityKey) -> usize {
        self.registry.lock().get_entity(key).skip_count
    }

    /// The sum of the rates of the running node's entities.
    pub fn get_host_call_rate(&self, index: usize) -> f64 {
        self.get_process(index).host.get_partition_loads().iter().map(|load| load.calls_per_second).sum()
    }

    /// Takes this fraction of the running node's cores away. It changes only the load that the host reports.
    pub fn set_stolen_fraction(&self, index: usize, fraction: f64) {
        *self.get_process(index).host.stolen_fraction.lock() = fraction;
    }

    /// The idle fraction of the running node's cores.
    pub fn get_idle_fraction(&self, index: usize) -> f64 {
        let load = self.get_process(index).host.get_cpu_load();
        load.idle_cores / load.core_count
    }

    /// How often any host has begun to serve a partition.
    pub fn count_opened_partitions(&self) -> usize {
        self.registry.lock().opened_partition_count
    }

    pub fn list_takeovers_since(&self, time: Instant) -> Vec<Takeover> {
        self.registry.lock().takeovers.iter().filter(|takeover| takeover.time >= time).copied().collect()
    }

    /// The partitions with the hosts that would have their data on disk: the owner and the standby.
    pub fn list_copies(&self) -> Copies {
        let mut copies = Copies::new();
        for index in self.iter_running_nodes() {
            let Process { cluster, host, .. } = self.get_process(index);
            for partition in host.get_partition_loads().iter().map(|load| load.partition) {
                let standby = cluster.get_partition_standby(partition);
                copies.insert((partition, index));
                copies.extend(standby.map(|node_id| (partition, parse_node_id(&node_id))));
            }
        }
        copies
    }

    pub fn count_acknowledged_writes(&self) -> u64 {
        self.registry.lock().acknowledged_write_count
    }

    /// Whether the entity is served, and the running node `observer` routes it to its owner from memory.
    pub fn is_route_correct(&self, observer: usize, key: &EntityKey) -> bool {
        let routed_node = match self.get_cluster(observer).get_route(key) {
            Route::Local { .. } => observer,
            Route::Remote { node_id, .. } => parse_node_id(&node_id),
            Route::Unknown => return false,
        };
        self.get_owner(key) == Some(routed_node)
    }

    /// Returns the virtual time until `condition` held, or `None` if that exceeds `timeout`.
    pub async fn wait_until(
        &self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Option<Duration> {
        let start_time = Instant::now();
        while !condition(self) {
            if start_time.elapsed() > timeout {
                return None;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Some(start_time.elapsed())
    }

    /// Returns each node's usage since the previous call.
    pub fn take_usage(&self) -> Vec<NodeUsage> {
        let mut topology = self.topology.lock();
        let take = |(usage, node): (&mut NodeUsage, &Node)| NodeUsage {
            store_request_count: node.store_request_count.swap(0, Ordering::Relaxed),
            ..std::mem::take(usage)
        };
        topology.usage.iter_mut().zip(&self.nodes).map(take).collect()
    }
}
