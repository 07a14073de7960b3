//! Random, overlapping faults. They stay within P1: in one run, at most two nodes lose synced data.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use pindb_cluster::PinTarget;
use pindb_executor::TaskScope;
use pindb_protocol::EntityKey;
use pindb_replication::recover_log;
use pindb_transport::Service;
use tokio::time::sleep;

use crate::process::format_node_id;
use crate::settings::choose;
use crate::{StandbyFault, Step, World};

const MAX_DAMAGED_NODES: usize = 2;
/// A host and three relays.
const MIN_SERVING_NODES: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerLoss,
    OwnerAndRelaysPowerLoss,
    SitePowerLoss,
    ClusterPowerLoss,
    Pause,
    StopAtStep,
    Isolation,
    Partition,
    OneWayPartition,
    UnreliableNetwork,
    SlowNode,
    StalledDisk,
    FullDisk,
    FailedSync,
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    SecondProcess,
    Destruction,
    UnreliableStore,
    StoreOutage,
    NeedlessRecovery,
    GracefulRestart,
    Pin,
    Drain,
    Standby(StandbyFault),
}

impl Fault {
    /// Each fault with the name of its counter. `StopAtStep` is listed twice, which doubles its weight.
    const ALL: [(Self, &str); 32] = [
        (Self::Kill, "fault_kill"),
        (Self::PowerLoss, "fault_power_loss"),
        (Self::OwnerAndRelaysPowerLoss, "fault_owner_and_relays_power_loss"),
        (Self::SitePowerLoss, "fault_site_power_loss"),
        (Self::ClusterPowerLoss, "fault_cluster_power_loss"),
        (Self::Pause, "fault_pause"),
        (Self::StopAtStep, "fault_stop_at_step"),
        (Self::StopAtStep, "fault_stop_at_step"),
        (Self::Isolation, "fault_isolation"),
        (Self::Partition, "fault_partition"),
        (Self::OneWayPartition, "fault_one_way_partition"),
        (Self::UnreliableNetwork, "fault_unreliable_network"),
        (Self::SlowNode, "fault_slow_node"),
        (Self::StalledDisk, "fault_stalled_disk"),
        (Self::FullDisk, "fault_full_disk"),
        (Self::FailedSync, "fault_failed_sync"),
        (Self::EmptyDisk, "fault_empty_disk"),
        (Self::OldDisk, "fault_old_disk"),
        (Self::CorruptDisk, "fault_corrupt_disk"),
        (Self::SecondProcess, "fault_second_process"),
        (Self::Destruction, "fault_destruction"),
        (Self::UnreliableStore, "fault_unreliable_store"),
        (Self::StoreOutage, "fault_store_outage"),
        (Self::NeedlessRecovery, "fault_needless_recovery"),
        (Self::GracefulRestart, "fault_graceful_restart"),
        (Self::Pin, "fault_pin"),
        (Self::Drain, "fault_drain"),
        (Self::Standby(StandbyFault::Stale), "fault_stale_standby"),
        (Self::Standby(StandbyFault::Wiped), "fault_wiped_standby"),
        (Self::Standby(StandbyFault::Corrupt), "fault_corrupt_standby"),
        (Self::Standby(StandbyFault::Full), "fault_full_standby"),
        (Self::Standby(StandbyFault::Dead), "fault_dead_standby"),
    ];

    fn is_damaging(self) -> bool {
        matches!(
            self,
            Self::EmptyDisk | Self::OldDisk | Self::CorruptDisk | Self::SecondProcess | Self::Destruction
        )
    }
}

#[derive(Default)]
struct FaultBudget {
    damaged_nodes: BTreeSet<usize>,
    /// Destroyed or drained nodes.
    retired_nodes: BTreeSet<usize>,
}

impl FaultBudget {
    fn try_reserve(&mut self, world: &World, fault: Fault, node_index: usize) -> bool {
        let count_with_node =
            |nodes: &BTreeSet<usize>| nodes.len() + usize::from(!nodes.contains(&node_index));
        let is_retiring = matches!(fault, Fault::Destruction | Fault::Drain);
        // A site without any host might never create its placement group.
        let mut site_nodes = world.settings.list_site_nodes(node_index).into_iter();
        let can_retire = count_with_node(&self.retired_nodes) + MIN_SERVING_NODES
            <= world.settings.node_count
            && site_nodes.any(|other| other != node_index && !self.retired_nodes.contains(&other));
        if fault.is_damaging() && count_with_node(&self.damaged_nodes) > MAX_DAMAGED_NODES
            || is_retiring && !can_retire
        {
            return false;
        }
        self.damaged_nodes.extend(fault.is_damaging().then_some(node_index));
        self.retired_nodes.extend(is_retiring.then_some(node_index));
        true
    }
}

/// Injects faults of a random subset of the kinds for `duration`. Some are still in effect afterwards.
pub(crate) async fn inject_random_faults(world: &Arc<World>, duration: Duration) {
    let mut random = world.simulator.fork_random();
    let mut faults = Fault::ALL.to_vec();
    random.shuffle(&mut faults);
    faults.truncate(choose(&mut random, &[2, 4, 8, Fault::ALL.len()]));
    let max_interval_ms = choose(&mut random, &[500, 1500, 3000]);
    let (mut budget, tasks) = (FaultBudget::default(), TaskScope::new_single_threaded());
    let end_time = world.simulator.get_time() + duration;
    while world.simulator.get_time() < end_time {
        let (fault, counter) = choose(&mut random, &faults);
        // Faults are most telling when they meet on one log, so half of them aim at the busiest entity's.
        let targets = world.find_owner(&world.keys[0]).filter(|_| random.bool());
        let targets = targets.map(|(owner, _, relays)| [vec![owner; 2], relays].concat());
        let node_index = choose(&mut random, &targets.unwrap_or_else(|| world.list_nodes_except(&[])));
        if budget.try_reserve(world, fault, node_index) {
            let max_duration_ms = choose(&mut random, &[300, 1500, 6000]);
            let duration = Duration::from_millis(random.u64(0..=max_duration_ms));
            world
                .simulator
                .trace_event(format_args!("fault {fault:?} on node-{node_index} for {duration:?}"));
            world.simulator.increment_counter(counter);
            let injection = Injection { world: world.clone(), node_index, duration, random: random.fork() };
            tasks.spawn(injection.apply_fault(fault));
        }
        sleep(Duration::from_millis(random.u64(0..=max_interval_ms) >> choose(&mut random, &[0, 0, 5])))
            .await;
    }
    tasks.cancel();
    world.simulator.breakpoints.lock().clear();
}

struct Injection {
    world: Arc<World>,
    node_index: usize,
    duration: Duration,
    random: Rng,
}

impl Injection {
    async fn apply_fault(mut self, fault: Fault) {
        let (world, node_index) = (self.world.clone(), self.node_index);
        let (process, disk) = (world.get_process(node_index), world.get_disk(node_index));
        let key = world.keys[self.random.usize(..world.keys.len().min(4))].clone();
        match fault {
            Fault::Kill => {
                // A killed container leaves no exit record.
                if self.duration.subsec_millis().is_multiple_of(2) {
                    process.crash()
                } else {
                    process.kill()
                }
                world.report_closed_port(&process);
                self.restart_after_delay(&[node_index]).await;
            }
            Fault::PowerLoss => self.cut_power(&[node_index]).await,
            Fault::OwnerAndRelaysPowerLoss => {
                let Some((owner, _, mut relays)) = world.find_owner(&key) else { return };
                self.random.shuffle(&mut relays);
                self.cut_power(&[owner, relays[0], relays[1]]).await;
            }
            Fault::SitePowerLoss => self.cut_power(&world.settings.list_site_nodes(node_index)).await,
            Fault::ClusterPowerLoss => self.cut_power(&world.list_nodes_except(&[])).await,
            Fault::Pause => process.pause_for(self.duration).await,
            Fault::StopAtStep => self.stop_at_step().await,
            Fault::Isolation => {
                let store_nodes = self.random.bool().then_some(node_index);
                let links = self.list_links(&[node_index], true);
                // A firewall between the nodes may reject connections, although the process runs.
                if store_nodes.is_none() {
                    world.report_closed_port(&process);
                }
                futures::join!(self.block_links(links), self.block_store(store_nodes.into_iter().collect()));
            }
            Fault::Partition | Fault::OneWayPartition => {
                let side = self.choose_nodes();
                let mut links = self.list_links(&side, matches!(fault, Fault::Partition));
                if self.random.bool() {
                    links.retain(|link| link.0 == node_index || link.1 == node_index);
                }
                self.block_links(links).await;
            }
            Fault::UnreliableNetwork => {
                let [loss, duplicate, late] =
                    std::array::from_fn(|_| choose(&mut self.random, &[0.0, 0.03, 0.3]));
                let values = (loss, duplicate, late, choose(&mut self.random, &[0, 10, 200]));
                self.set_temporarily(&world.network_faults, values, |faults, values| {
                    (
                        faults.loss_fraction,
                        faults.duplicate_fraction,
                        faults.late_fraction,
                        faults.jitter_ms,
                    ) = values;
                })
                .await;
            }
            Fault::SlowNode => {
                let delay_ms = choose(&mut self.random, &[30, 200, 900]);
                self.set_temporarily(&world.network_faults, delay_ms, |faults, delay_ms| {
                    faults.node_delays_ms.insert(node_index, delay_ms);
                })
                .await;
            }
            Fault::UnreliableStore => {
                let fractions: [f64; 4] = std::array::from_fn(|_| choose(&mut self.random, &[0.0, 0.1, 0.5]));
                let values = (fractions, choose(&mut self.random, &[0, 100, 1500]));
                self.set_temporarily(&world.store_faults, values, |faults, (fractions, jitter_ms)| {
                    faults.jitter_ms = jitter_ms;
                    [
                        faults.error_fraction,
                        faults.lost_response_fraction,
                        faults.late_fraction,
                        faults.duplicate_fraction,
                    ] = fractions;
                })
                .await;
            }
            Fault::StoreOutage => {
                let nodes =
                    if self.random.bool() { self.choose_nodes() } else { world.list_nodes_except(&[]) };
                self.duration *= 3;
                self.block_store(nodes).await;
            }
            Fault::StalledDisk | Fault::FullDisk | Fault::FailedSync => {
                match fault {
                    Fault::StalledDisk => {
                        disk.set_sync_delay(self.duration / choose(&mut self.random, &[1, 20]))
                    }
                    Fault::FullDisk => disk.set_capacity_bytes(0),
                    _ => disk.set_sync_failing(true),
                }
                sleep(self.duration).await;
                world.repair_disk(&disk);
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::SecondProcess => {
                let is_copy = matches!(fault, Fault::OldDisk)
                    || matches!(fault, Fault::SecondProcess) && self.random.bool();
                let replacement = if is_copy { disk.copy_disk() } else { world.create_disk() };
                sleep(self.duration * u32::from(is_copy)).await;
                world.replace_disk(node_index, replacement);
                if matches!(fault, Fault::SecondProcess) {
                    return world.start_process(node_index);
                }
                self.duration /= choose(&mut self.random, &[1, 100]);
                self.cut_power(&[node_index]).await;
            }
            Fault::CorruptDisk => {
                for _ in 0..choose(&mut self.random, &[1, 20]) {
                    world.corrupt_disk(node_index, || self.random.u64(..));
                }
                if self.random.bool() {
                    self.cut_power(&[node_index]).await;
                }
            }
            Fault::Destruction => world.destroy_node(node_index),
            Fault::NeedlessRecovery => {
                let Some((_, log_id, _)) = world.find_owner(&key) else { return };
                for process in self.choose_nodes().into_iter().take(2).map(|index| world.get_process(index)) {
                    let tasks = process.context.tasks.clone();
                    tasks.spawn(async move { recover_log(&process.context, &process.archive, log_id).await });
                }
            }
            Fault::GracefulRestart => {
                // The shutdown runs to its end, also if the faults end first.
                let stopping = process.clone();
                process
                    .run_on_cluster(async move |cluster| {
                        cluster.shut_down().await;
                        stopping.kill();
                    })
                    .await;
                self.restart_after_delay(&[node_index]).await;
            }
            Fault::Pin => {
                let target = match self.random.u8(0..4) {
                    0 => None,
                    1 => Some(PinTarget::Site(world.settings.get_site(node_index))),
                    _ => Some(PinTarget::Node(format_node_id(node_index))),
                };
                process.run_on_cluster(async move |cluster| cluster.set_entity_pin(&key, target).await).await;
            }
            Fault::Standby(fault) => self.fail_standby_and_owner(fault, &key).await,
            Fault::Drain => {
                for is_drained in [true, false] {
                    let node_id = format_node_id(node_index);
                    process
                        .run_on_cluster(async move |cluster| {
                            cluster.set_node_drained(&node_id, is_drained).await
                        })
                        .await;
                    sleep(self.duration).await;
                }
            }
        }
    }

    /// The target and a random half of the other nodes.
    fn choose_nodes(&mut self) -> Vec<usize> {
        let others = self.world.list_nodes_except(&[self.node_index]).into_iter();
        [self.node_index].into_iter().chain(others.filter(|_| self.random.bool())).collect()
    }

    fn list_links(&mut self, side: &[usize], is_symmetric: bool) -> Vec<(usize, usize)> {
        let mut faults = crate::NetworkFaults::default();
        faults.separate_nodes(side, &self.world.list_nodes_except(side));
        let is_outbound = self.random.bool();
        let links = faults.blocked_links.into_iter();
        links.filter(|(sender, _)| is_symmetric || side.contains(sender) == is_outbound).collect()
    }

    async fn block_links(&self, links: Vec<(usize, usize)>) {
        self.world.simulator.trace_event(format_args!("blocking the links {links:?}"));
        self.world.network_faults.lock().blocked_links.extend(&links);
        sleep(self.duration).await;
        self.world.network_faults.lock().blocked_links.retain(|link| !links.contains(link));
    }

    async fn block_store(&self, nodes: Vec<usize>) {
        self.world.simulator.trace_event(format_args!("blocking the object store for {nodes:?}"));
        self.world.store_faults.lock().blocked_nodes.extend(&nodes);
        sleep(self.duration).await;
        self.world.store_faults.lock().blocked_nodes.retain(|node| !nodes.contains(node));
    }

    /// These faults let the cluster make progress, so they last three times as long as the others.
    async fn set_temporarily<F, V: Default + std::fmt::Debug>(
        &self,
        faults: &Mutex<F>,
        values: V,
        set_values: impl Fn(&mut F, V),
    ) {
        self.world.simulator.trace_event(format_args!("the fault's values are {values:?}"));
        set_values(&mut faults.lock(), values);
        sleep(3 * self.duration).await;
        set_values(&mut faults.lock(), V::default());
    }

    async fn cut_power(&mut self, nodes: &[usize]) {
        for &node_index in nodes {
            // The power loss may then keep, revert or tear the exit record.
            if self.duration.subsec_millis().is_multiple_of(2) {
                self.world.get_process(node_index).crash();
            }
            self.world.cut_power(node_index);
        }
        self.restart_after_delay(nodes).await;
    }

    async fn restart_after_delay(&mut self, nodes: &[usize]) {
        sleep(self.duration).await;
        for &node_index in nodes {
            self.world.start_if_stopped(node_index);
            sleep(Duration::from_millis(self.random.u64(0..100))).await;
        }
    }

    /// Applies `fault` to the standby of `key`. In three cases of four, the owner then loses power.
    async fn fail_standby_and_owner(&mut self, fault: StandbyFault, key: &EntityKey) {
        let world = self.world.clone();
        let Some(((owner, ..), standby)) = world.find_owner(key).zip(world.find_standby(key)) else { return };
        world.start_standby_fault(fault, owner, standby);
        sleep(self.duration / choose(&mut self.random, &[1, 100])).await;
        if self.random.u8(..4) > 0 {
            self.cut_power(&[owner]).await;
        }
        world.end_standby_fault(fault, owner, standby);
    }

    /// Pauses or crashes whichever process takes a randomly chosen kind of step.
    async fn stop_at_step(&mut self) {
        let (kind, mut remaining_count) = (self.random.u8(0..8), self.random.u8(1..6));
        let directory =
            choose(&mut self.random, &["logs/", "logs/", "partitions/", "segments/", "layers/", ""]);
        let breakpoint = self.world.simulator.pause_at_step(move |_, step| {
            remaining_count -= u8::from(
                match (kind, step) {
                    (0..4, Step::Put(path)) | (4, Step::Get(path)) => path.starts_with(directory),
                    (5, Step::Delete(_) | Step::List) | (6..8, Step::Send(Service::Recovery)) => true,
                    _ => false,
                } && remaining_count > 0,
            );
            remaining_count == 0
        });
        let process = breakpoint.await;
        self.world.simulator.trace_event(format_args!("node-{} stops at a step", process.node_index));
        if self.random.bool() {
            process.pause_for(self.duration).await;
        } else {
            self.cut_power(&[process.node_index]).await;
        }
    }
}
