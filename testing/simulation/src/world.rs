//! The machines of one run, and what an operator can do with them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::ObjectStore;
use object_store::memory::InMemory;
use parking_lot::Mutex;
use pindb_archive::ReplicatedStore;
use pindb_executor::SeededEnvironment;
use pindb_protocol::{EntityKey, LogId, ProtocolVersion, RecoveryBlocked};
use pindb_relay::MemoryDisk;
use pindb_replication::{RecoveryError, accept_loss, list_blocked_recoveries, recover_log_if_silent};
use pindb_transport::MemoryNetwork;
use tokio::time::{sleep, timeout};

use crate::buckets::{BUCKET_SET_ID, Buckets};
use crate::network::create_network;
use crate::object_store::StoreConnection;
use crate::process::{format_node_id, parse_node_index};
use crate::upgrade::PREVIOUS_VERSION;
use crate::{MemoryCacheDisk, NetworkFaults, Operation, Process, Settings, Simulator, StoreFaults, Traffic};

const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(10);
pub(crate) const DISK_CAPACITY_BYTES: u64 = 1 << 34;
/// How long a cluster without faults may take until every entity accepts a write.
pub(crate) const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Machine {
    disk: Arc<MemoryDisk>,
    /// The latest process, which may have ended.
    process: Arc<Process>,
    is_destroyed: bool,
    /// Whether the disk was ever replaced or corrupted.
    is_damaged: bool,
}

pub struct World {
    pub simulator: Arc<Simulator>,
    pub settings: Arc<Settings>,
    pub keys: Vec<EntityKey>,
    pub network_faults: Arc<Mutex<NetworkFaults>>,
    pub store_faults: Arc<Mutex<StoreFaults>>,
    /// The background calls, if any.
    pub traffic: Mutex<Option<Traffic>>,
    pub(crate) network: Arc<MemoryNetwork>,
    pub(crate) store_contents: Arc<InMemory>,
    /// Used instead of `store_contents` if `settings.has_three_buckets`.
    pub buckets: Arc<Buckets>,
    machines: Mutex<Vec<Machine>>,
    /// The disk cache of each node's next process.
    pub cache_disks: Mutex<Vec<Arc<MemoryCacheDisk>>>,
}

impl World {
    pub(crate) fn start(simulator: Arc<Simulator>, settings: Settings) -> Arc<Self> {
        let version = if settings.is_upgrading { PREVIOUS_VERSION } else { ProtocolVersion::CURRENT };
        *simulator.node_versions.lock() = vec![version; settings.node_count];
        let network_faults = Arc::<Mutex<NetworkFaults>>::default();
        let world = Arc::new(Self {
            network: create_network(simulator.clone(), network_faults.clone(), &settings),
            keys: (0..settings.entity_count).map(|index| settings.create_key(index)).collect(),
            traffic: Mutex::new(Some(settings.traffic)),
            cache_disks: Mutex::new((0..settings.node_count).map(|_| Arc::default()).collect()),
            settings: Arc::new(settings),
            simulator,
            network_faults,
            store_faults: Arc::default(),
            store_contents: Arc::default(),
            buckets: Arc::default(),
            machines: Mutex::default(),
        });
        world.buckets.write_markers();
        for node_index in 0..world.settings.node_count {
            let disk = world.create_disk();
            let process = Process::start(&world, node_index, disk.clone());
            world.machines.lock().push(Machine { disk, process, is_destroyed: false, is_damaged: false });
        }
        tokio::spawn(world.clone().run_traffic());
        tokio::spawn(world.clone().run_disk_audits());
        world
    }

    fn create_store_connection(&self, node_index: usize) -> StoreConnection {
        StoreConnection {
            bucket: None,
            node_index,
            one_way_delay_ms: self.settings.object_store_delay_ms,
            simulator: self.simulator.clone(),
            contents: self.store_contents.clone(),
            faults: self.store_faults.clone(),
        }
    }

    pub(crate) fn connect_object_store(&self, node_index: usize) -> Arc<dyn ObjectStore> {
        match self.settings.has_three_buckets {
            true => Arc::new(self.connect_buckets(node_index)),
            false => Arc::new(self.create_store_connection(node_index)),
        }
    }

    pub(crate) fn connect_buckets(&self, node_index: usize) -> ReplicatedStore {
        let connection = self.create_store_connection(node_index);
        let connect_bucket = |bucket_index: usize| -> Arc<dyn ObjectStore> {
            Arc::new(StoreConnection {
                bucket: Some((bucket_index, self.buckets.clone())),
                contents: self.buckets.contents[bucket_index].clone(),
                one_way_delay_ms: connection.one_way_delay_ms + 15 * bucket_index as u64,
                ..connection.clone()
            })
        };
        let environment = Arc::new(SeededEnvironment::new(self.simulator.fork_random().u64(..)));
        ReplicatedStore::new([0, 1, 2].map(connect_bucket), BUCKET_SET_ID, environment)
    }

    pub fn create_disk(&self) -> Arc<MemoryDisk> {
        let disk = MemoryDisk::new(DISK_CAPACITY_BYTES);
        self.repair_disk(&disk);
        disk
    }

    /// Ends a disk's stall, failure or lack of space. Its contents stay as they are.
    pub fn repair_disk(&self, disk: &MemoryDisk) {
        disk.set_sync_delay(Duration::from_millis(self.settings.sync_delay_ms));
        disk.set_sync_failing(false);
        disk.set_capacity_bytes(DISK_CAPACITY_BYTES);
    }

    pub fn get_disk(&self, node_index: usize) -> Arc<MemoryDisk> {
        self.machines.lock()[node_index].disk.clone()
    }

    /// Gives the node's next process another disk.
    pub fn replace_disk(&self, node_index: usize, disk: Arc<MemoryDisk>) {
        let machine = &mut self.machines.lock()[node_index];
        (machine.disk, machine.is_damaged) = (disk, true);
        self.cache_disks.lock()[node_index] = Arc::default();
    }

    pub fn corrupt_disk(&self, node_index: usize, generate_random: impl FnMut() -> u64) {
        self.damage_disk(node_index, |disk| disk.corrupt_random_byte(generate_random));
    }

    pub fn damage_disk(&self, node_index: usize, damage: impl FnOnce(&MemoryDisk)) {
        let machine = &mut self.machines.lock()[node_index];
        damage(&machine.disk);
        machine.is_damaged = true;
    }

    pub(crate) fn is_damaged(&self, node_index: usize) -> bool {
        self.machines.lock()[node_index].is_damaged
    }

    pub fn get_process(&self, node_index: usize) -> Arc<Process> {
        self.machines.lock()[node_index].process.clone()
    }

    /// The nodes that are neither destroyed nor in `excluded`.
    pub fn list_nodes_except(&self, excluded: &[usize]) -> Vec<usize> {
        let machines = self.machines.lock();
        (0..machines.len())
            .filter(|index| !machines[*index].is_destroyed && !excluded.contains(index))
            .collect()
    }

    /// Starts a process on the node's disk, even if an earlier one is running on another disk.
    pub fn start_process(&self, node_index: usize) {
        if !self.machines.lock()[node_index].is_destroyed {
            self.simulator.trace_event(format_args!("starting node-{node_index}"));
            let process = Process::start(self, node_index, self.get_disk(node_index));
            self.machines.lock()[node_index].process = process;
        }
    }

    pub fn start_if_stopped(&self, node_index: usize) {
        if !self.get_process(node_index).is_alive() {
            self.start_process(node_index);
        }
    }

    /// Kills the node's process, and keeps, reverts or tears each unsynced sector of its disk.
    pub fn cut_power(&self, node_index: usize) {
        self.simulator.trace_event(format_args!("node-{node_index} loses power"));
        self.get_process(node_index).kill();
        let mut random = self.simulator.fork_random();
        self.get_disk(node_index).lose_power(|| random.u64(..));
        self.cache_disks.lock()[node_index].lose_power(&mut random);
    }

    /// Tells every node that the port of `process` is closed, whether or not the process has ended.
    pub fn report_closed_port(&self, process: &Process) {
        self.network.report_closed_port(&process.context.instance);
    }

    /// Kills every process of the node, which never runs again.
    pub fn destroy_node(&self, node_index: usize) {
        self.machines.lock()[node_index].is_destroyed = true;
        self.simulator.outdated_nodes.lock().remove(&node_index);
        let processes = self.simulator.list_processes();
        processes
            .iter()
            .filter(|process| process.node_index == node_index)
            .for_each(|process| process.kill());
    }

    /// Cuts `nodes` off from the other nodes and from the object store, but not from clients.
    pub fn isolate_nodes(&self, nodes: &[usize]) {
        self.network_faults.lock().separate_nodes(nodes, &self.list_nodes_except(nodes));
        self.store_faults.lock().blocked_nodes.extend(nodes);
    }

    /// The node that serves `key` at its latest epoch, with its log and that log's relays.
    pub fn find_owner(&self, key: &EntityKey) -> Option<(usize, LogId, Vec<usize>)> {
        self.simulator.list_processes().into_iter().find_map(|process| {
            let owned = process.host.find_ownership(key)?;
            let objects = self.simulator.objects.lock();
            let members = &objects.get_log(owned.log.log_id()).ensemble.members;
            let relays = members.iter().map(|member| parse_node_index(&member.node_id)).collect();
            objects
                .is_current_owner(owned.partition, owned.epoch)
                .then(|| (process.node_index, owned.log.log_id(), relays))
        })
    }

    pub fn clear_faults(&self) {
        self.simulator.trace_event(format_args!("all faults end"));
        *self.network_faults.lock() = NetworkFaults::default();
        *self.store_faults.lock() = StoreFaults::default();
        self.machines.lock().iter().for_each(|machine| self.repair_disk(&machine.disk));
        self.cache_disks.lock().iter().for_each(|disk| disk.set_full(false));
        self.simulator.list_processes().iter().for_each(|process| process.set_paused(false));
    }

    /// Ends all faults, acts as an operator would, and checks that every entity accepts a write again and that
    /// every node becomes ready.
    pub async fn heal_and_check(&self) {
        self.heal_until(futures::future::join(self.wait_until_available(), self.wait_until_ready())).await;
    }

    pub(crate) async fn heal_until(&self, condition: impl Future) {
        self.clear_faults();
        tokio::select! {
            biased;
            _ = futures::future::join3(self.restart_failed_nodes(), self.remove_destroyed_nodes(), self.confirm_restarted_disks()) => {}
            _ = condition => {}
        }
    }

    async fn restart_failed_nodes(&self) {
        loop {
            for node_index in self.list_nodes_except(&[]) {
                if self.get_process(node_index).has_relay_failed() {
                    self.cut_power(node_index);
                }
                self.start_if_stopped(node_index);
            }
            sleep(5 * POLL_INTERVAL).await;
        }
    }

    /// Confirms each recovery that waits because a member is lost and others have lost power (R7). The checkers still
    /// require every acknowledged write, since the faults damage at most two disks.
    async fn confirm_restarted_disks(&self) {
        loop {
            sleep(CONFIRMATION_INTERVAL).await;
            let mut processes = self.list_nodes_except(&[]).into_iter().map(|index| self.get_process(index));
            let Some(process) = processes.find(|process| process.is_alive()) else { continue };
            let (context, archive) = (process.context.clone(), process.archive.clone());
            let confirm = async move |_| {
                let mut confirmed_count = 0;
                for report in list_blocked_recoveries(&context, &archive).await.unwrap_or_default() {
                    if let Err(RecoveryError::Blocked(RecoveryBlocked::PossibleRollback { .. })) =
                        recover_log_if_silent(&context, &archive, report.log_id).await
                    {
                        confirmed_count += usize::from(accept_loss(&archive, report.log_id).await.is_ok());
                    }
                }
                confirmed_count
            };
            for _ in 0..process.run_on_cluster(confirm).await.unwrap_or_default() {
                self.simulator.increment_counter("confirmed_recoveries");
            }
        }
    }

    pub async fn remove_destroyed_nodes(&self) {
        let mut random = self.simulator.fork_random();
        let survivors = self.list_nodes_except(&[]);
        for node_index in (0..self.settings.node_count).filter(|index| !survivors.contains(index)) {
            let remove = async move |cluster: Arc<pindb_cluster::Cluster>| {
                cluster.remove_node(&format_node_id(node_index)).await
            };
            loop {
                let process = self.get_process(survivors[random.usize(..survivors.len())]);
                match process.run_on_cluster(remove).await {
                    Some(Ok(()) | Err(pindb_cluster::AdministrationError::UnknownNode(_))) => break,
                    _ => sleep(POLL_INTERVAL).await,
                }
            }
        }
    }

    /// Returns how long it took until every entity had accepted a write.
    pub async fn wait_until_available(&self) -> Duration {
        let start_time = self.simulator.get_time();
        join_all(self.keys.iter().map(|key| self.write_until_confirmed(key))).await;
        self.simulator.get_time() - start_time
    }

    pub async fn write_until_confirmed(&self, key: &EntityKey) {
        let mut last_error = None;
        let write = async {
            while let Err(error) = self.call_through_route(key, Operation::Write { byte_count: 40 }).await {
                last_error = Some(error);
                sleep(POLL_INTERVAL).await;
            }
        };
        if timeout(AVAILABILITY_TIMEOUT, write).await.is_err() {
            let owner = self.find_owner(key);
            self.simulator.report_violation(format!(
                "liveness: {key} accepts no write: {last_error:?}, owner {owner:?}"
            ));
        }
    }

    /// Waits until every node reports that every partition has an owner.
    pub async fn wait_until_ready(&self) {
        let is_ready = |process: &Arc<Process>| {
            process.is_alive() && process.get_cluster().is_some_and(|cluster| cluster.is_ready())
        };
        let deadline = self.simulator.get_time() + AVAILABILITY_TIMEOUT;
        let nodes = self.list_nodes_except(&[]);
        while let Some(process) =
            nodes.iter().map(|&index| self.get_process(index)).find(|process| !is_ready(process))
        {
            if self.simulator.get_time() > deadline {
                return self
                    .simulator
                    .report_violation(format!("liveness: node-{} is not ready", process.node_index));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
