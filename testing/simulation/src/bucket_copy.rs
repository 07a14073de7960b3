//! Nodes that run on a copy of the bucket, on the same network as the original cluster.

use std::sync::Arc;

use object_store::memory::InMemory;
use pindb_archive::Archive;
use pindb_cluster::{
    Cluster, ClusterClock, ClusterOptions, NodeDescription, create_accepted_peers, record_boot,
};
use pindb_executor::{Environment, SeededEnvironment, TaskScope};
use pindb_protocol::{BootId, NodeInstance};
use pindb_transport::{NodeContext, PeerAddress};

use crate::World;
use crate::process::format_node_id;

/// The checkers do not watch it.
pub struct BucketCopy {
    pub archive: Archive,
    /// Cancelling these stops every node of the copy.
    pub tasks: TaskScope,
    environment: Arc<SeededEnvironment>,
}

impl BucketCopy {
    pub fn new(world: &World) -> Self {
        let environment = Arc::new(SeededEnvironment::new(world.simulator.fork_random().u64(..)));
        let (store, tasks) =
            (Arc::new(InMemory::fork(&world.store_contents)), TaskScope::new_single_threaded());
        let archive = Archive::new(store, world.settings.archive.clone(), environment.clone(), tasks.clone());
        Self { archive, tasks, environment }
    }

    /// Starts a node without roles at a new address. It still joins a coordinator and recovers logs.
    pub async fn start_node(&self, world: &World, node_index: usize) -> (NodeInstance, Arc<Cluster>) {
        let boot_id = BootId(self.environment.generate_random());
        let instance = NodeInstance { node_id: format_node_id(node_index), boot_id };
        record_boot(&self.archive, &instance).await.expect("the copy has no faults");
        let site = world.settings.get_site(node_index % world.settings.node_count);
        let (name, tasks) = (format!("copy-{node_index}"), self.tasks.child());
        let peers = create_accepted_peers(self.archive.clone(), boot_id, tasks.clone());
        let address = PeerAddress { site: site.clone(), address: name.clone() };
        let network = world.network.connect(instance.clone(), address, peers, &tasks);
        let environment = ClusterClock::new(self.environment.clone());
        let cluster = Cluster::start(ClusterOptions {
            clock: environment.clone(),
            context: NodeContext { instance: instance.clone(), site, network, environment, tasks },
            archive: self.archive.clone(),
            description: NodeDescription { roles: Vec::new(), url: name.clone(), peer_address: name },
            host: None,
            relay: None,
            config: world.settings.cluster.clone(),
            log_config: world.settings.log.clone(),
        });
        (instance, cluster)
    }
}
