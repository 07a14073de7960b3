//! One run of one node: the production services, wired as in `pindb node`.

use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_archive::Archive;
use pindb_cluster::{
    Cluster, ClusterClock, ClusterConfig, ClusterOptions, NodeDescription, Role, create_accepted_peers,
    record_boot_with_version,
};
use pindb_executor::{Environment, TaskGate, TaskScope};
use pindb_protocol::{BootId, NodeId, NodeInstance, ProtocolVersion};
use pindb_relay::MemoryDisk;
use pindb_replication::RelayService;
use pindb_transport::{NodeContext, PeerAddress};

use crate::clock::SimulatedClock;
use crate::host::SimulatedHost;
use crate::page_array_host::PageArrayHost;
use crate::runtime::RuntimeHost;
use crate::upgrade::{PREVIOUS_VERSION, read_cluster_version};
use crate::{Settings, Simulator, World};

pub(crate) fn format_node_id(node_index: usize) -> NodeId {
    format!("node-{node_index}").as_str().into()
}

pub(crate) fn parse_node_index(node_id: &NodeId) -> usize {
    node_id.as_str()["node-".len()..].parse().expect("the id was made by format_node_id")
}

pub struct Process {
    pub node_index: usize,
    pub context: NodeContext,
    pub archive: Archive,
    pub(crate) clock: Arc<SimulatedClock>,
    cluster_clock: Arc<ClusterClock>,
    pub(crate) host: Arc<dyn SimulatedHost>,
    /// The same as `host`, if that is the entity runtime.
    pub(crate) runtime_host: Option<Arc<RuntimeHost>>,
    services: OnceLock<(RelayService, Arc<Cluster>)>,
    /// The tasks that wait, while the process is paused.
    paused_tasks: Arc<Mutex<Option<Vec<Waker>>>>,
}

impl Process {
    pub(crate) fn start(world: &World, node_index: usize, disk: Arc<MemoryDisk>) -> Arc<Self> {
        let paused_tasks = Arc::<Mutex<Option<Vec<Waker>>>>::default();
        let (simulator, gate_tasks) = (world.simulator.clone(), paused_tasks.clone());
        let gate: TaskGate = Arc::new(move |context| {
            if let Some(wakers) = gate_tasks.lock().as_mut() {
                wakers.push(context.waker().clone());
            } else if simulator.record_poll(node_index) {
                return Poll::Ready(());
            }
            Poll::Pending
        });
        let tasks = TaskScope::new_single_threaded().with_gate(gate.clone());
        let settings = &world.settings;
        let clock = Arc::new(SimulatedClock::new(&world.simulator, settings));
        let cluster_clock = ClusterClock::new(clock.clone());
        let instance =
            NodeInstance { node_id: format_node_id(node_index), boot_id: BootId(clock.generate_random()) };
        let site = settings.get_site(node_index);
        let store = world.connect_object_store(node_index);
        let archive = Archive::new(store, settings.archive.clone(), cluster_clock.clone(), tasks.clone());
        archive.enable_version_records();
        let cache_disk = world.cache_disks.lock()[node_index].clone();
        archive.attach_disk_cache(cache_disk).expect("a disk in memory can be listed");
        let peers = create_accepted_peers(archive.clone(), instance.boot_id, tasks.clone());
        let version =
            world.simulator.node_versions.lock().get(node_index).copied().unwrap_or(ProtocolVersion::CURRENT);
        peers.set_own_version(instance.boot_id, version);
        peers.raise_cluster_version(if settings.is_upgrading { PREVIOUS_VERSION } else { version });
        let address = PeerAddress { site: site.clone(), address: instance.node_id.to_string() };
        let network = world.network.connect(instance.clone(), address, peers, &tasks);
        let context =
            NodeContext { instance, site, network, environment: cluster_clock.clone(), tasks: tasks.clone() };
        let start_runtime = |settings| Arc::new(RuntimeHost::start(world, settings, context.clone(), gate));
        let runtime_host = settings.runtime.as_ref().map(start_runtime);
        let host: Arc<dyn SimulatedHost> = match runtime_host.clone() {
            Some(host) => host,
            None => Arc::new(PageArrayHost::new(world.simulator.clone(), settings.clone(), context.clone())),
        };
        let process = Arc::new(Self {
            node_index,
            archive,
            host,
            runtime_host,
            context,
            clock,
            cluster_clock,
            services: OnceLock::new(),
            paused_tasks,
        });
        world.simulator.processes.lock().push(Arc::downgrade(&process));
        tasks.spawn(process.clone().run_services(world.simulator.clone(), settings.clone(), disk, version));
        process
    }

    /// Makes the process's own wall clock jump by `step_ms`.
    pub fn step_wall_clock(&self, step_ms: i64) {
        self.clock.step_wall_clock(step_ms);
    }

    async fn run_services(
        self: Arc<Self>,
        simulator: Arc<Simulator>,
        settings: Arc<Settings>,
        disk: Arc<MemoryDisk>,
        version: ProtocolVersion,
    ) {
        if settings.is_upgrading {
            let Some(cluster_version) = read_cluster_version(&self.archive, version).await else {
                // A rollback has come too late, so the operator installs the current binary.
                simulator.node_versions.lock()[self.node_index] = ProtocolVersion::CURRENT;
                return self.kill();
            };
            self.context.network.accepted_peers().raise_cluster_version(cluster_version);
        }
        record_boot_with_version(&self.archive, &self.context.instance, version)
            .await
            .expect("the put is retried until it applies");
        match RelayService::start(self.context.clone(), self.archive.clone(), disk, settings.relay.clone())
            .await
        {
            Ok(relay) => {
                let name = self.context.instance.node_id.to_string();
                let cluster = Cluster::start(ClusterOptions {
                    context: self.context.clone(),
                    clock: self.cluster_clock.clone(),
                    archive: self.archive.clone(),
                    description: NodeDescription {
                        roles: vec![Role::Host, Role::Relay],
                        url: name.clone(),
                        peer_address: name,
                    },
                    host: Some(self.host.clone()),
                    relay: Some(relay.clone()),
                    config: ClusterConfig {
                        initial_hosts: settings.node_count,
                        initial_site_hosts: settings.list_site_nodes(self.node_index).len(),
                        ..settings.cluster.clone()
                    },
                    log_config: settings.log.clone(),
                });
                if let Some(host) = self.runtime_host.as_ref().filter(|_| settings.has_call_routers) {
                    host.start_call_router(&self.context, &self.archive, cluster.clone());
                }
                if settings.is_upgrading {
                    let cluster = cluster.clone();
                    self.context.tasks.spawn(async move {
                        tokio::join!(
                            cluster.follow_cluster_version(version),
                            cluster.supersede_outdated_processes()
                        )
                    });
                }
                self.services.get_or_init(|| (relay, cluster)).1.wait_until_superseded().await;
            }
            Err(error) => tracing::warn!(%error, "the relay did not start"),
        }
        self.kill();
    }

    /// `None` until the relay has started.
    pub fn get_cluster(&self) -> Option<Arc<Cluster>> {
        self.services.get().map(|(_, cluster)| cluster.clone())
    }

    pub fn has_relay_failed(&self) -> bool {
        self.services.get().is_some_and(|(relay, _)| !relay.is_running())
    }

    pub fn is_alive(&self) -> bool {
        !self.context.tasks.is_cancelled()
    }

    /// Ends the process. Its unsynced writes stay in the operating system's cache.
    pub fn kill(&self) {
        self.context.tasks.cancel();
        self.runtime_host.as_ref().inspect(|host| host.stop());
        self.set_paused(false);
    }

    /// Ends the process like a signal, which leaves the relay's exit record in the operating system's cache.
    pub fn crash(&self) {
        let relay = self.services.get().filter(|_| self.is_alive());
        self.kill();
        _ = relay.map(|(relay, _)| relay.prepare_exit_record().write());
    }

    pub fn set_paused(&self, is_paused: bool) {
        let mut paused_tasks = self.paused_tasks.lock();
        if is_paused {
            paused_tasks.get_or_insert_default();
        } else {
            paused_tasks.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    pub async fn pause_for(&self, duration: Duration) {
        self.set_paused(true);
        tokio::time::sleep(duration).await;
        self.set_paused(false);
    }

    /// Stops the process's clocks for `duration`, which breaks the assumption of lease reads.
    pub fn stop_clocks(&self, duration: Duration) {
        self.clock.stop_for(duration);
    }

    /// Runs `operation` in this process. Returns `None` if the process has not started or ends first.
    pub async fn run_on_cluster<F>(&self, operation: impl FnOnce(Arc<Cluster>) -> F) -> Option<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.context.tasks.spawn(operation(self.get_cluster()?)).await.ok()?
    }
}
