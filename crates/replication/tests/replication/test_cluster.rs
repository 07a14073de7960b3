//! Nodes on an in-memory network, disks and object store.

use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use parking_lot::Mutex;
use pindb_archive::{Archive, ArchiveConfig};
use pindb_executor::{Environment, SeededEnvironment, TaskScope};
use pindb_protocol::{BootId, LogId, LogManifest, NodeId, NodeInstance, ProtocolVersion};
use pindb_relay::MemoryDisk;
use pindb_replication::{HostLog, LogConfig, RelayConfig, RelaySelector, RelayService};
use pindb_transport::{AcceptedPeers, MemoryNetwork, NodeContext, PeerAddress};

pub const ONE_WAY_DELAY: Duration = Duration::from_millis(5);
pub const STORE_LATENCY: Duration = Duration::from_millis(40);
/// As a latency, this is an outage.
pub const ONE_DAY: Duration = Duration::from_secs(86_400);
const CLUSTER_NODE_COUNT: usize = 9;

#[derive(Clone)]
pub struct TestNode {
    pub context: NodeContext,
    pub archive: Archive,
    pub disk: Arc<MemoryDisk>,
    pub relay: RelayService,
    store: Arc<ThrottledStore<Arc<InMemory>>>,
}

impl TestNode {
    pub fn set_store_latency(&self, latency: Duration) {
        self.store
            .config_mut(|config| (config.wait_get_per_call, config.wait_put_per_call) = (latency, latency));
    }

    pub fn set_put_latency(&self, latency: Duration) {
        self.store.config_mut(|config| config.wait_put_per_call = latency);
    }

    pub fn crash(&self) {
        self.context.tasks.cancel();
        self.disk.lose_power(|| self.context.environment.generate_random());
    }
}

pub struct TestCluster {
    pub network: Arc<MemoryNetwork>,
    nodes: Mutex<Vec<TestNode>>,
    store: Arc<InMemory>,
    environment: Arc<SeededEnvironment>,
    relay_config: RelayConfig,
}

pub fn format_node_id(index: usize) -> NodeId {
    format!("node-{index}").as_str().into()
}

pub fn create_disk() -> Arc<MemoryDisk> {
    let disk = MemoryDisk::new(4 << 30);
    disk.set_sync_delay(Duration::from_millis(1));
    disk
}

impl TestCluster {
    pub async fn start(relay_config: RelayConfig) -> Arc<Self> {
        let cluster = Arc::new(Self {
            network: MemoryNetwork::new(),
            nodes: Mutex::default(),
            store: Arc::default(),
            environment: Arc::new(SeededEnvironment::new(1)),
            relay_config,
        });
        cluster.network.set_delivery_policy(|_| vec![ONE_WAY_DELAY]);
        for index in 0..CLUSTER_NODE_COUNT {
            let node = cluster.start_node(index, create_disk()).await.unwrap();
            cluster.nodes.lock().push(node);
        }
        cluster
    }

    async fn start_node(&self, index: usize, disk: Arc<MemoryDisk>) -> std::io::Result<TestNode> {
        let instance = NodeInstance {
            node_id: format_node_id(index),
            boot_id: BootId(self.environment.generate_random()),
        };
        let tasks = TaskScope::new_single_threaded();
        let peers =
            AcceptedPeers::new(instance.boot_id, tasks.clone(), |_| async { Ok(ProtocolVersion::CURRENT) });
        let address = PeerAddress { site: "site".into(), address: instance.node_id.to_string() };
        let network = self.network.connect(instance.clone(), address, peers, &tasks);
        for peer in (0..CLUSTER_NODE_COUNT).map(format_node_id) {
            network.set_address(&peer, PeerAddress { site: "site".into(), address: peer.to_string() });
        }
        let store = Arc::new(ThrottledStore::new(self.store.clone(), ThrottleConfig::default()));
        let archive =
            Archive::new(store.clone(), ArchiveConfig::default(), self.environment.clone(), tasks.clone());
        let context = NodeContext {
            instance,
            site: "site".into(),
            network,
            environment: self.environment.clone(),
            tasks,
        };
        let relay =
            RelayService::start(context.clone(), archive.clone(), disk.clone(), self.relay_config.clone())
                .await?;
        let node = TestNode { context, archive, disk, relay, store };
        node.set_store_latency(STORE_LATENCY);
        Ok(node)
    }

    pub async fn restart_node(&self, index: usize, disk: Arc<MemoryDisk>) -> std::io::Result<()> {
        self.get_node(index).crash();
        let node = self.start_node(index, disk).await?;
        self.nodes.lock()[index] = node;
        Ok(())
    }

    pub fn get_node(&self, index: usize) -> TestNode {
        self.nodes.lock()[index].clone()
    }

    pub fn get_nodes(&self) -> Vec<TestNode> {
        self.nodes.lock().clone()
    }

    /// A node that no test stops.
    pub fn get_observer(&self) -> TestNode {
        self.get_node(CLUSTER_NODE_COUNT - 1)
    }

    pub fn set_store_latency(&self, latency: Duration) {
        self.nodes.lock().iter().for_each(|node| node.set_store_latency(latency));
    }

    /// The log's relays are the first five other nodes that are alive.
    pub async fn open_log(self: &Arc<Self>, index: usize, config: LogConfig) -> Arc<HostLog> {
        let TestNode { context, archive, .. } = self.get_node(index);
        let selector = Arc::new(Selector { cluster: self.clone(), writer: format_node_id(index) });
        HostLog::open(context, archive, config, selector, LogId(self.environment.generate_random()))
            .await
            .unwrap()
    }

    pub async fn read_manifest(&self, log_id: LogId) -> LogManifest {
        self.get_observer().archive.read_log_manifest(log_id).await.unwrap().unwrap()
    }

    pub async fn wait_until_closed(&self, log_id: LogId, timeout: Duration) -> LogManifest {
        let poll = async { while !self.read_manifest(log_id).await.is_closed() {} };
        tokio::time::timeout(timeout, poll).await.expect("the log was not closed");
        self.read_manifest(log_id).await
    }
}

struct Selector {
    cluster: Arc<TestCluster>,
    writer: NodeId,
}

impl RelaySelector for Selector {
    fn select_relays(&self, current: &[NodeInstance], excluded: &[NodeInstance]) -> Vec<NodeInstance> {
        let live_nodes = self
            .cluster
            .get_nodes()
            .into_iter()
            .filter(|node| !node.context.tasks.is_cancelled() && node.relay.is_running());
        let candidates = live_nodes.map(|node| node.context.instance).filter(|instance| {
            instance.node_id != self.writer && !current.contains(instance) && !excluded.contains(instance)
        });
        current.iter().cloned().chain(candidates).take(5).collect()
    }

    fn has_remote_relays(&self) -> bool {
        false
    }
}
