//! Spreads the partitions of a failed host over successors. It runs on the host's relays, or on any node that
//! closed the log, and needs no coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use pindb_protocol::{CommitLog, LogId, LogManifest, NodeId, PartitionId, SiteId};
use pindb_replication::{RelayEvent, RelayService, recover_log_if_silent};
use tokio::sync::OnceCell;
use tokio::sync::broadcast::error::RecvError;

use crate::Cluster;
use crate::directory::Directory;
use crate::fact::{Fact, FailoverEvent};
use crate::membership::{Membership, publish_closed_log};
use crate::messages::{
    Claim, NotAccepting, Notify, RequestBody, Suspect, WarmUp, WarmUpTail, send_message, send_request,
};
use crate::ownership::early_claim::request_reservations;
use crate::placement::successors::{Assignment, SuccessorPlan};

/// A suspicion that follows the start of a plan by this time begins a new plan. A recovery uses the latest at any age.
const SUSPICION_PERIOD: Duration = Duration::from_secs(5);
/// A relay waits this long for the suspicions of the relays before it, one of which would plan the failover.
const PLANNER_DELAY: Duration = Duration::from_millis(150);
/// New routes that arrive within this time are passed on together.
const ROUTE_BATCH_INTERVAL: Duration = Duration::from_millis(20);

/// A host that answers late still acts on the request, so each reassignment adds load. The timeout doubles with
/// each, and after this many attempts the partition is left to the sweep.
const MAX_ASSIGNMENT_ATTEMPTS: u32 = 4;
/// Bounds the object store requests of a coordinator that is cut off from many sites.
const MAX_LOGS_PER_SWEEP: usize = 16;
const MAX_SWEEP_BACKOFF_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct FailoverState {
    plans: Mutex<BTreeMap<LogId, Arc<Plan>>>,
    recoveries: Mutex<BTreeMap<LogId, SharedRecovery>>,
    /// When this host last began to claim a partition that each host had not released.
    pub takeover_times: Mutex<BTreeMap<NodeId, Duration>>,
}

impl Cluster {
    /// Returns each failed host from which this one has taken over within `max_age`.
    pub fn list_failed_predecessors(&self, max_age: Duration) -> Vec<NodeId> {
        let (times, now) = (self.failover.takeover_times.lock(), self.membership.get_time());
        times.iter().filter(|(_, time)| now < **time + max_age).map(|(node_id, _)| node_id.clone()).collect()
    }
}

type SharedRecovery = Shared<BoxFuture<'static, Option<Arc<LogManifest>>>>;

/// What the warm-up learned about the successors of one log, for the claims that follow.
struct Plan {
    start_time: Duration,
    suspecting_relays: Mutex<BTreeSet<NodeId>>,
    successors: tokio::sync::Mutex<SuccessorPlan>,
    warm_up: OnceCell<()>,
}

pub(crate) async fn handle_relay_events(cluster: Arc<Cluster>, relay: RelayService) {
    let membership = &cluster.membership;
    let mut events = relay.subscribe_events();
    while relay.is_running() {
        match tokio::time::timeout(membership.config.get_node_timeout(), events.recv()).await {
            Ok(Ok(RelayEvent::LogSuspected { log_id, writer })) => {
                let build_suspect = || Suspect { writer: writer.node_id.clone(), log_id };
                for relay in cluster
                    .get_relays_of(&writer.node_id)
                    .iter()
                    .filter(|&relay| relay != membership.node_id())
                {
                    send_message(&membership.context, relay, build_suspect());
                }
                add_suspicion(&cluster, build_suspect(), membership.node_id().clone());
            }
            Ok(Ok(RelayEvent::TailUploaded { predicted_manifest })) => {
                membership.context.tasks.spawn(announce_tail(cluster.clone(), Arc::new(predicted_manifest)));
            }
            Ok(Ok(RelayEvent::LogClosing { log_id, writer })) => {
                membership.context.tasks.spawn(announce_closure(cluster.clone(), writer, log_id));
            }
            Ok(Ok(RelayEvent::LogClosed { manifest })) => {
                membership.context.tasks.spawn(fail_over(cluster.clone(), Arc::new(manifest)));
            }
            Ok(Err(RecvError::Closed)) => break,
            // The sweeps find whatever a missed event was about.
            Ok(Err(RecvError::Lagged(_))) | Err(_) => {}
        }
    }
    membership.update_own_record(|record| record.is_relay = false);
}

/// Warms up successors once two relays suspect a log. A single relay is more likely to be cut off itself. Plans
/// depend on momentary load, so only the first live relay makes one. That relay will also close the log.
pub(crate) fn add_suspicion(cluster: &Arc<Cluster>, Suspect { writer, log_id }: Suspect, relay: NodeId) {
    remove_earlier_plan(cluster, log_id);
    let plan = get_plan(cluster, &writer, log_id);
    let mut suspecting_relays = plan.suspecting_relays.lock();
    if !suspecting_relays.insert(relay) || suspecting_relays.len() != 2 {
        return;
    }
    let (tasks, cluster, plan) = (&cluster.membership.context.tasks, cluster.clone(), plan.clone());
    tasks.spawn(async move {
        let relays = cluster.get_relays_of(&writer).into_iter();
        let earlier_relays: BTreeSet<_> =
            relays.take_while(|relay| relay != cluster.membership.node_id()).collect();
        if !earlier_relays.is_empty() {
            tokio::time::sleep(PLANNER_DELAY).await;
        }
        if plan.suspecting_relays.lock().is_disjoint(&earlier_relays) {
            warm_up_successors(&cluster, &plan, log_id).await;
        }
    });
}

async fn warm_up_successors(cluster: &Cluster, plan: &Plan, log_id: LogId) {
    let warm_up = || send_to_successors(cluster, plan, log_id, |partitions| WarmUp { partitions });
    plan.warm_up.get_or_init(warm_up).await;
}

async fn announce_tail(cluster: Arc<Cluster>, predicted_log: Arc<LogManifest>) {
    let (membership, log_id) = (&cluster.membership, predicted_log.log_id);
    let plan = get_plan(&cluster, &predicted_log.writer.node_id, log_id);
    let partitions = membership.read_directory().routes().list_partitions(log_id);
    let send_tail = async |informed: &Assignment| {
        let assignment = plan.successors.lock().await.assign_partitions(membership, &partitions).await;
        for (successor, partitions) in &assignment {
            if informed.get(successor) != Some(partitions) {
                let request =
                    WarmUpTail { partitions: partitions.clone(), predicted_log: predicted_log.clone() };
                send_message(&membership.context, successor, request);
            }
        }
        assignment
    };
    // The standbys are told at once. One that does not answer the warm-up is replaced after a timeout.
    let nobody = Assignment::new();
    let ((), informed) = futures::join!(warm_up_successors(&cluster, &plan, log_id), send_tail(&nobody));
    send_tail(&informed).await;
}

/// Asks successors to reserve their claims while the put that closes the log is in flight.
async fn announce_closure(cluster: Arc<Cluster>, writer: NodeId, log_id: LogId) {
    let (membership, plan) = (&cluster.membership, get_plan(&cluster, &writer, log_id));
    let partitions = membership.read_directory().routes().list_partitions(log_id);
    let assignment = plan.successors.lock().await.assign_partitions(membership, &partitions).await;
    request_reservations(&cluster, assignment, log_id);
}

/// Asks successors to claim the partitions of a closed log.
pub(crate) async fn fail_over(cluster: Arc<Cluster>, log: Arc<LogManifest>) {
    let (node_id, log_id) = (&log.writer.node_id, log.log_id);
    let plan = get_plan(&cluster, node_id, log_id);
    publish_closed_log(&cluster.membership, node_id, log_id);
    let partitions = cluster.membership.read_directory().routes().list_partitions(log_id);
    if partitions.is_empty() {
        return;
    }
    let partition_count = partitions.len();
    tracing::info!(host = %node_id, %log_id, partition_count, "failing over the partitions of a closed log");
    metrics::counter!("pindb_cluster_failovers_total").increment(1);
    let report = report_failover(cluster.clone(), log.clone(), partitions, plan.start_time);
    cluster.membership.context.tasks.spawn(report);
    let build_claim = |partitions| Claim { partitions, previous_log: Some(log.clone()), release: None };
    send_to_successors(&cluster, &plan, log_id, build_claim).await;
}

/// Returns when each of `partitions` has left `log`. Its new route goes to this node's coordinator, since the
/// successor's may have failed, and to the log's other relays, which nodes without a coordinator ask.
async fn spread_new_routes(membership: &Membership, log: &LogManifest, mut partitions: Vec<PartitionId>) {
    loop {
        let take_new_facts = |directory: &Directory| {
            let has_moved = |partition: &mut PartitionId| !is_routed_to_log(directory, partition, log.log_id);
            let moved: Vec<PartitionId> = partitions.extract_if(.., has_moved).collect();
            let facts =
                moved.iter().flat_map(|moved| directory.describe_route(moved.group, moved.first_hash));
            (!moved.is_empty()).then(|| facts.collect::<Vec<Fact>>())
        };
        let facts = membership.wait_for_directory(take_new_facts).await;
        for relay in log.ensemble.members.iter().filter(|relay| relay.node_id != *membership.node_id()) {
            send_message(&membership.context, &relay.node_id, Notify { facts: facts.clone() });
        }
        membership.publish_facts(facts.into_iter().filter(|fact| matches!(fact, Fact::Route(_))).collect());
        if partitions.is_empty() {
            return;
        }
        tokio::time::sleep(ROUTE_BATCH_INTERVAL).await;
    }
}

fn is_routed_to_log(directory: &Directory, partition: &PartitionId, log_id: LogId) -> bool {
    let entry = directory.routes().find_entry(partition.group, partition.first_hash);
    entry.is_some_and(|entry| entry.log_id() == Some(log_id))
}

async fn report_failover(
    cluster: Arc<Cluster>,
    log: Arc<LogManifest>,
    partitions: Vec<PartitionId>,
    start_time: Duration,
) {
    let membership = &cluster.membership;
    let (host, log_id, partition_count) = (log.writer.node_id.clone(), log.log_id, partitions.len());
    spread_new_routes(membership, &log, partitions).await;
    let duration = membership.get_time() - start_time;
    tracing::info!(%host, %log_id, ?duration, "every partition of the closed log has a new owner");
    metrics::histogram!("pindb_cluster_failover_seconds").record(duration);
    let event = FailoverEvent {
        end_time_ms: membership.context.environment.get_wall_time_ms(),
        duration_ms: duration.as_millis() as u64,
        host,
        log: log_id.to_string(),
        partition_count,
    };
    membership.publish_facts(vec![Fact::Failover(Arc::new(event))]);
}

fn remove_earlier_plan(cluster: &Cluster, log_id: LogId) {
    let now = cluster.membership.get_time();
    cluster
        .failover
        .plans
        .lock()
        .retain(|&other, plan| other != log_id || now < plan.start_time + SUSPICION_PERIOD);
}

fn get_plan(cluster: &Cluster, writer: &NodeId, log_id: LogId) -> Arc<Plan> {
    let (mut plans, now) = (cluster.failover.plans.lock(), cluster.membership.get_time());
    plans.retain(|&other, plan| {
        other == log_id
            || now < plan.start_time + SUSPICION_PERIOD
            || cluster.membership.read_directory().is_log_open(other)
    });
    let create_plan = || {
        let successors = SuccessorPlan::new(writer.clone(), log_id, cluster.reported_sizes.get_sizes(log_id));
        Arc::new(Plan {
            start_time: now,
            suspecting_relays: Mutex::default(),
            successors: successors.into(),
            warm_up: OnceCell::new(),
        })
    };
    plans.entry(log_id).or_insert_with(create_plan).clone()
}

/// Sends one request to each successor, and reassigns the partitions of those that do not accept.
async fn send_to_successors<R: RequestBody<Reply = Result<(), NotAccepting>>>(
    cluster: &Cluster,
    plan: &Plan,
    log_id: LogId,
    build_request: impl Fn(Vec<PartitionId>) -> R,
) {
    let membership = &cluster.membership;
    let mut pending = membership.read_directory().routes().list_partitions(log_id);
    let mut requests = FuturesUnordered::new();
    let mut failure_counts: BTreeMap<PartitionId, u32> = BTreeMap::new();
    while !pending.is_empty() || !requests.is_empty() {
        pending.retain(|partition| is_routed_to_log(&membership.read_directory(), partition, log_id));
        if !pending.is_empty() {
            let partitions = std::mem::take(&mut pending);
            let assignment = plan.successors.lock().await.assign_partitions(membership, &partitions).await;
            for (node_id, partitions) in assignment {
                let failure_count =
                    partitions.iter().filter_map(|partition| failure_counts.get(partition)).max();
                let timeout = membership.get_reply_timeout(&node_id) * (1 << failure_count.unwrap_or(&0));
                let request = build_request(partitions.clone());
                requests.push(async move {
                    let reply = send_request(&membership.context, &node_id, request, timeout).await;
                    (node_id, partitions, matches!(reply, Ok(Ok(()))))
                });
            }
        }
        // Failures that arrive together are reassigned together, so that their partitions are spread.
        let mut next_result = requests.next().await;
        while let Some((node_id, partitions, is_accepted)) = next_result {
            if !is_accepted {
                plan.successors.lock().await.exclude_host(node_id);
                pending.extend(partitions.into_iter().filter(|&partition| {
                    let failure_count = failure_counts.entry(partition).or_default();
                    *failure_count += 1;
                    *failure_count < MAX_ASSIGNMENT_ATTEMPTS
                }));
            }
            next_result =
                tokio::time::timeout(Duration::from_millis(5), requests.next()).await.ok().flatten();
        }
    }
}

/// Returns the log's manifest if it is closed, or if its relays no longer hear its writer and this call closed
/// it. Concurrent calls share one recovery.
pub(crate) fn close_if_silent(cluster: &Arc<Cluster>, log_id: LogId) -> SharedRecovery {
    let start_recovery = || {
        let task_cluster = cluster.clone();
        let task = cluster.membership.context.tasks.spawn(async move {
            let cluster = task_cluster;
            let result = recover_log_if_silent(&cluster.membership.context, &cluster.archive, log_id).await;
            cluster.failover.recoveries.lock().remove(&log_id);
            let result = result.inspect_err(|error| tracing::warn!(%log_id, %error, "cannot recover a log"));
            let log = Arc::new(result.ok()??);
            if cluster.membership.read_directory().is_log_open(log_id) {
                remove_earlier_plan(&cluster, log_id);
                cluster.membership.context.tasks.spawn(fail_over(cluster.clone(), log.clone()));
            }
            Some(log)
        });
        task.map(|output| output.ok()??).boxed().shared()
    };
    cluster.failover.recoveries.lock().entry(log_id).or_insert_with(start_recovery).clone()
}

/// On a coordinator, recovers the open logs of nodes that are down, in case their relays have not. A coordinator
/// covers its own site and the unreachable sites that precede it by name.
pub(crate) async fn sweep_logs(cluster: Arc<Cluster>) {
    let membership = &cluster.membership;
    let mut backoff_factor = 1;
    loop {
        membership.sleep_with_jitter(backoff_factor * membership.config.get_node_timeout()).await;
        // A coordinator without a quorum is probably cut off or overloaded itself.
        let has_lost_quorum = cluster.get_owned_log().is_some_and(|owned| !owned.log.has_recent_quorum());
        if membership.get_coordinator().is_err() || has_lost_quorum {
            continue;
        }
        let mut log_ids: Vec<LogId> = {
            let (directory, own_site) = (membership.read_directory(), &membership.context.site);
            let mut sites: Vec<&SiteId> = directory.iter_sites().collect();
            let own_index = sites.partition_point(|&site| site < own_site);
            sites.rotate_left(own_index);
            let is_unreachable =
                |site: &&SiteId| !directory.iter_site_nodes(site).any(|entry| entry.get_state().is_running());
            let covered_sites = sites.into_iter().rev().take_while(is_unreachable).chain([own_site]);
            let nodes = covered_sites.flat_map(|site| directory.iter_site_nodes(site));
            nodes
                .filter(|entry| !entry.get_state().is_running())
                .filter_map(|entry| entry.get_open_log())
                .collect()
        };
        log_ids.sort_by_cached_key(|_| membership.context.environment.generate_random());
        log_ids.truncate(MAX_LOGS_PER_SWEEP);
        let logs =
            futures::future::join_all(log_ids.into_iter().map(|log_id| close_if_silent(&cluster, log_id)))
                .await;
        let has_progress = logs.is_empty() || logs.iter().any(Option::is_some);
        backoff_factor = if has_progress { 1 } else { MAX_SWEEP_BACKOFF_FACTOR.min(2 * backoff_factor) };
    }
}
