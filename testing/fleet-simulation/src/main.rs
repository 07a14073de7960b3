//! Takes one fleet through a cold start and a series of faults, and prints one line of JSON for each phase.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::Parser;
use pindb_cluster::Role;
use pindb_fleet_simulation::{
    Copies, Fleet, FleetConfig, NodeUsage, RequestCounts, RestoreModel, run_in_virtual_time,
};
use serde::Serialize;
use tokio::time::{Instant, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TIMEOUT: Duration = Duration::from_secs(300);
/// Each phase lasts at least this long, so that its cost includes what follows convergence.
const MIN_PHASE_DURATION: Duration = Duration::from_secs(8);

#[derive(Parser)]
#[command(about = "Simulates the control plane of a fleet, and prints one line of JSON for each phase")]
struct Arguments {
    #[arg(long, default_value_t = 2_400)]
    hosts: usize,
    #[arg(long, default_value_t = 40)]
    sites: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Go from the cold start straight to the restart of all nodes
    #[arg(long)]
    no_faults: bool,
    /// Limit the GETs of the whole bucket. Each prefix has Amazon S3's limits in any case
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    bucket_gets_per_second: Option<u32>,
    /// Scale the limits of each prefix. With 0.1, each of 240 hosts has the share of one of 2,400
    #[arg(long, default_value_t = 1.0)]
    prefix_limit_factor: f64,
    /// Store the archive on three buckets
    #[arg(long)]
    three_buckets: bool,
    /// The first of the three buckets never answers
    #[arg(long, requires = "three_buckets")]
    hang_bucket: bool,
    #[command(flatten)]
    restore_model: RestoreModel,
}

#[derive(Serialize)]
struct Distribution {
    median: f64,
    max: f64,
}

#[derive(Default, Serialize)]
struct Convergence {
    /// The time until every affected entity was served again.
    served_seconds: Option<f64>,
    /// The time until every node routed them correctly from memory.
    routed_seconds: Option<f64>,
}

#[derive(Serialize)]
struct PhaseReport {
    phase: &'static str,
    hosts: usize,
    sites: usize,
    seed: u64,
    duration_seconds: f64,
    #[serde(flatten)]
    convergence: Convergence,
    /// By `RestoreModel`, the time until every entity of the crashed hosts has had its first call.
    restored_seconds: Option<f64>,
    /// The same if no host had any data on its disk.
    restored_without_copies_seconds: Option<f64>,
    /// The takeovers by a host that was neither the partition's owner nor its standby when the phase began.
    takeover_without_copy_count: usize,
    takeover_count: usize,
    moved_entity_count: usize,
    messages_per_second: Distribution,
    bytes_per_second: Distribution,
    store_requests_per_second: Distribution,
    /// Of all nodes, by the first component of the path.
    store_requests: BTreeMap<String, RequestCounts>,
    peer_count: Distribution,
    /// The time that the simulating thread took, for each node and each second of virtual time.
    cpu_microseconds_per_node_second: f64,
}

struct Experiment {
    arguments: Arguments,
    fleet: Fleet,
}

impl Experiment {
    async fn run_phase(&mut self, phase: &'static str, run: impl AsyncFnOnce(&mut Fleet) -> Convergence) {
        let Self { arguments, fleet } = self;
        let (previous_entities, copies) = (fleet.list_entities(), fleet.list_copies());
        let (start_time, real_start_time) = (Instant::now(), std::time::Instant::now());
        fleet.take_request_counts();
        let convergence = run(fleet).await;
        tokio::time::sleep_until(start_time + MIN_PHASE_DURATION).await;
        let (seconds, real_seconds) =
            (start_time.elapsed().as_secs_f64(), real_start_time.elapsed().as_secs_f64());
        let usage = fleet.take_usage();
        let summarize = |get_value: &dyn Fn(&NodeUsage) -> f64| {
            let mut values: Vec<f64> =
                fleet.iter_running_nodes().map(|index| get_value(&usage[index])).collect();
            values.sort_by(f64::total_cmp);
            Distribution { median: values[values.len() / 2], max: values[values.len() - 1] }
        };
        let entities = fleet.list_entities().into_iter().zip(previous_entities);
        let takeovers = fleet.list_takeovers_since(start_time);
        let compute_restore_seconds = |copies| {
            let end_time = arguments.restore_model.compute_end_time(&takeovers, copies)?;
            Some((end_time - start_time).as_secs_f64())
        };
        let uncached =
            takeovers.iter().filter(|takeover| !copies.contains(&(takeover.partition, takeover.host_index)));
        let no_copies = Copies::new();
        let report = PhaseReport {
            phase,
            hosts: arguments.hosts,
            sites: arguments.sites,
            seed: arguments.seed,
            duration_seconds: seconds,
            convergence,
            restored_seconds: compute_restore_seconds(&copies),
            restored_without_copies_seconds: compute_restore_seconds(&no_copies),
            takeover_without_copy_count: uncached.count(),
            takeover_count: takeovers.len(),
            moved_entity_count: entities.filter(|(current, previous)| current != previous).count(),
            messages_per_second: summarize(&|usage| usage.message_count as f64 / seconds),
            bytes_per_second: summarize(&|usage| usage.message_bytes as f64 / seconds),
            store_requests_per_second: summarize(&|usage| usage.store_request_count as f64 / seconds),
            store_requests: fleet.take_request_counts(),
            peer_count: summarize(&|usage| usage.peers.len() as f64),
            cpu_microseconds_per_node_second: 1e6 * real_seconds / seconds / arguments.hosts as f64,
        };
        println!("{}", serde_json::to_string(&report).expect("a report is valid JSON"));
    }
}

/// Waits until `is_done` has held for each running node.
async fn wait_for_each_node(fleet: &Fleet, is_done: impl Fn(usize) -> bool) -> Option<Duration> {
    let mut pending: Vec<usize> = fleet.iter_running_nodes().collect();
    let is_complete = |_: &Fleet| {
        while pending.pop_if(|index| is_done(*index)).is_some() {}
        pending.is_empty()
    };
    fleet.wait_until(TIMEOUT, is_complete).await
}

async fn wait_until_ready(fleet: &mut Fleet) -> Convergence {
    let report_progress = async {
        loop {
            sleep(Duration::from_secs(2)).await;
            eprintln!("{} partitions have no owner", fleet.get_cluster(0).count_unowned_partitions());
        }
    };
    let duration = tokio::select! {
        biased;
        duration = wait_for_each_node(fleet, |index| fleet.get_cluster(index).is_ready()) => duration,
        never = report_progress => never,
    };
    Convergence { served_seconds: None, routed_seconds: duration.map(|duration| duration.as_secs_f64()) }
}

async fn crash_nodes(fleet: &mut Fleet, nodes: &[usize]) -> Convergence {
    let mut entities = fleet.list_entities();
    entities.retain(|(_, owner)| owner.is_some_and(|owner| nodes.contains(&owner)));
    let start_time = Instant::now();
    nodes.iter().for_each(|&index| fleet.crash_node(index));
    let is_served = |fleet: &Fleet| entities.iter().all(|(key, _)| fleet.get_owner(key).is_some());
    let served_seconds = fleet.wait_until(TIMEOUT, is_served).await.map(|duration| duration.as_secs_f64());
    let has_routes = |index| entities.iter().all(|(key, _)| fleet.is_route_correct(index, key));
    let routed_seconds =
        wait_for_each_node(fleet, has_routes).await.map(|_| start_time.elapsed().as_secs_f64());
    Convergence { served_seconds, routed_seconds }
}

/// Waits until the site serves all its own entities again.
async fn restart_site(fleet: &mut Fleet, nodes: &[usize]) -> Convergence {
    fleet.start_nodes(nodes.iter().copied()).await;
    let (site, mut entities) = (fleet.get_site(nodes[0]), fleet.list_entities());
    entities.retain(|(key, _)| key.home_site() == Some(site.as_str()));
    let is_at_home = |fleet: &Fleet| {
        entities.iter().all(|(key, _)| fleet.get_owner(key).is_some_and(|owner| nodes.contains(&owner)))
    };
    let served_seconds = fleet.wait_until(TIMEOUT, is_at_home).await.map(|duration| duration.as_secs_f64());
    // The default group is rebalanced after that.
    sleep(Duration::from_secs(40)).await;
    Convergence { served_seconds, routed_seconds: None }
}

async fn run_experiment(arguments: Arguments) {
    let Arguments { hosts: host_count, sites: site_count, seed, no_faults, .. } = arguments;
    let config = FleetConfig {
        has_three_buckets: arguments.three_buckets,
        host_count,
        site_count,
        entities_per_host: 64,
        writes_per_host_per_second: 2,
        standby_hosts: pindb_cluster::ClusterConfig::default().standby_hosts,
        saturation_percent: pindb_cluster::ClusterConfig::default().saturation_percent,
        seed,
    };
    let mut fleet = Fleet::new(config);
    if arguments.hang_bucket {
        fleet.hang_bucket();
    }
    if let Some(gets_per_second) = arguments.bucket_gets_per_second {
        fleet.limit_store_gets(gets_per_second);
    }
    fleet.scale_prefix_limits(arguments.prefix_limit_factor);
    fleet.add_nodes(host_count, &[Role::Host, Role::Relay]).await;
    let mut experiment = Experiment { arguments, fleet };
    experiment.run_phase("cold start", wait_until_ready).await;
    sleep(Duration::from_secs(15)).await;
    if !no_faults {
        run_steady_state(&mut experiment).await;
        run_faults(&mut experiment).await;
    }
    experiment.fleet.take_usage();
    let restart_fleet = async |fleet: &mut Fleet| {
        (0..host_count).for_each(|index| fleet.crash_node(index));
        fleet.start_nodes(0..host_count).await;
        wait_until_ready(fleet).await
    };
    experiment.run_phase("restart of all nodes", restart_fleet).await;
}

async fn run_steady_state(experiment: &mut Experiment) {
    let fleet = &experiment.fleet;
    wait_for_each_node(fleet, |index| {
        fleet.get_cluster(index).get_standby_status().ready_partition_count > 0
    })
    .await;
    fleet.take_usage();
    let wait = async |_: &mut Fleet| {
        sleep(Duration::from_secs(30)).await;
        Convergence::default()
    };
    experiment.run_phase("steady state", wait).await;
}

async fn run_faults(experiment: &mut Experiment) {
    let Arguments { hosts: host_count, sites: site_count, .. } = experiment.arguments;
    let coordinators = experiment.fleet.list_coordinators(0);
    let partition_sites = async |fleet: &mut Fleet| {
        fleet.block_links(move |sender, recipient| sender % site_count + recipient % site_count == 1);
        sleep(MIN_PHASE_DURATION).await;
        fleet.block_links(|_, _| false);
        Convergence::default()
    };
    experiment.run_phase("partition between sites", partition_sites).await;

    let find_node = |site, is_coordinator| {
        let node = (site..host_count)
            .step_by(site_count)
            .find(|index| coordinators.contains(index) == is_coordinator);
        [node.expect("--hosts must be at least twice --sites")]
    };
    experiment.run_phase("host loss", async |fleet| crash_nodes(fleet, &find_node(0, false)).await).await;
    experiment
        .run_phase("coordinator loss", async |fleet| crash_nodes(fleet, &find_node(1, true)).await)
        .await;
    let site_nodes: Vec<usize> = (site_count - 1..host_count).step_by(site_count).collect();
    experiment.run_phase("site loss", async |fleet| crash_nodes(fleet, &site_nodes).await).await;
    experiment.run_phase("site return", async |fleet| restart_site(fleet, &site_nodes).await).await;
}

fn main() {
    run_in_virtual_time(run_experiment(Arguments::parse()));
}
