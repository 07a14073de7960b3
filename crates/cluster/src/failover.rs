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
use tokio::sync::broadcast::error::RecvError;

use crate::Cluster;
use crate::fact::{Fact, FailoverEvent};
use crate::messages::{
    Claim, NotAccepting, RequestBody, Suspect, WarmUp, WarmUpTail, send_message, send_request,
};
use crate::node_record::NodeRecord;
use crate::placement::successors::{Assignment, assign_successors};

/// A plan whose log was not closed within this time was a false suspicion.
const PLAN_LIFETIME: Duration = Duration::from_secs(5);
/// A site is avoided once this many of its hosts have failed to accept, and none has accepted.
const SITE_FAILURE_COUNT: usize = 3;

/// A host that answers late still acts on the request, so each reassignment adds load. The timeout doubles with
/// each, and after this many attempts the partition is left to the sweep.
const MAX_ASSIGNMENT_ATTEMPTS: u32 = 4;
/// Bounds the object store requests of a coordinator that is cut off from many sites.
const MAX_LOGS_PER_SWEEP: usize = 16;
const MAX_SWEEP_BACKOFF_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct FailoverState {
    plans: Mutex<BTreeMap<LogId, Arc<Mutex<Plan>>>>,
    recoveries: Mutex<BTreeMap<LogId, SharedRecovery>>,
}

type SharedRecovery = Shared<BoxFuture<'static, Option<Arc<LogManifest>>>>;

/// What the warm-up learned about the successors of one log, for the claims that follow.
#[derive(Default)]
struct Plan {
    start_time: Duration,
    suspecting_relays: BTreeSet<NodeId>,
    successors: BTreeMap<PartitionId, NodeId>,
    failed_hosts: BTreeMap<NodeId, SiteId>,
    responsive_sites: BTreeSet<SiteId>,
}

impl Plan {
    fn is_site_failed(&self, site: &SiteId) -> bool {
        self.failed_hosts.values().filter(|&failed| failed == site).nth(SITE_FAILURE_COUNT - 1).is_some()
            && !self.responsive_sites.contains(site)
    }

    /// Keeps each partition's successor unless that has failed.
    fn assign(
        &mut self,
        cluster: &Cluster,
        writer: &NodeId,
        log_id: LogId,
        partitions: &[PartitionId],
    ) -> Assignment {
        self.successors.retain(|_, successor| !self.failed_hosts.contains_key(successor));
        let unassigned: Vec<PartitionId> =
            partitions.iter().copied().filter(|partition| !self.successors.contains_key(partition)).collect();
        let directory = cluster.membership.read_directory();
        let is_candidate = |host: &NodeRecord| {
            host.log_id != Some(log_id) && !self.failed_hosts.contains_key(host.node_id())
        };
        let is_reachable = |host: &NodeRecord| is_candidate(host) && !self.is_site_failed(&host.site);
        let mut additions = assign_successors(&directory, writer, &unassigned, is_reachable);
        if additions.is_empty() && !unassigned.is_empty() {
            additions = assign_successors(&directory, writer, &unassigned, is_candidate);
        }
        for (node_id, partitions) in additions {
            self.successors.extend(partitions.into_iter().map(|partition| (partition, node_id.clone())));
        }
        let mut assignment = Assignment::new();
        for (&partition, successor) in partitions.iter().filter_map(|id| self.successors.get_key_value(id)) {
            assignment.entry(successor.clone()).or_default().push(partition);
        }
        assignment
    }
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
                announce_tail(&cluster, Arc::new(predicted_manifest))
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

/// Warms up successors once two relays suspect a log. A single relay is more likely to be cut off itself.
pub(crate) fn add_suspicion(cluster: &Arc<Cluster>, Suspect { writer, log_id }: Suspect, relay: NodeId) {
    let plan = get_plan(cluster, log_id);
    let suspecting_relays = &mut plan.lock().suspecting_relays;
    if suspecting_relays.insert(relay) && suspecting_relays.len() == 2 {
        let task_cluster = cluster.clone();
        cluster.membership.context.tasks.spawn(async move {
            send_to_successors(&task_cluster, &writer, log_id, |partitions| WarmUp { partitions }).await;
        });
    }
}

fn announce_tail(cluster: &Cluster, predicted_log: Arc<LogManifest>) {
    let (writer, log_id) = (&predicted_log.writer.node_id, predicted_log.log_id);
    let partitions = cluster.membership.read_directory().routes().list_partitions(log_id);
    let assignment = get_plan(cluster, log_id).lock().assign(cluster, writer, log_id, &partitions);
    for (successor, partitions) in assignment {
        let request = WarmUpTail { partitions, predicted_log: predicted_log.clone() };
        send_message(&cluster.membership.context, &successor, request);
    }
}

/// Asks successors to claim the partitions of a closed log.
pub(crate) async fn fail_over(cluster: Arc<Cluster>, log: Arc<LogManifest>) {
    let (node_id, log_id) = (&log.writer.node_id, log.log_id);
    cluster.membership.publish_facts(vec![Fact::LogClosed { node_id: node_id.clone(), log_id }]);
    let partition_count = cluster.membership.read_directory().count_routes(log_id);
    if partition_count > 0 {
        tracing::info!(host = %node_id, %log_id, partition_count, "failing over the partitions of a closed log");
        metrics::counter!("pindb_cluster_failovers_total").increment(1);
        let report = report_failover(cluster.clone(), node_id.clone(), log_id, partition_count);
        cluster.membership.context.tasks.spawn(report);
    }
    let build_claim = |partitions| Claim { partitions, previous_log: Some(log.clone()), release: None };
    send_to_successors(&cluster, node_id, log_id, build_claim).await;
}

async fn report_failover(cluster: Arc<Cluster>, host: NodeId, log_id: LogId, partition_count: usize) {
    let membership = &cluster.membership;
    let start_time = get_plan(&cluster, log_id).lock().start_time;
    membership.wait_for_directory(|directory| (directory.count_routes(log_id) == 0).then_some(())).await;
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

fn get_plan(cluster: &Cluster, log_id: LogId) -> Arc<Mutex<Plan>> {
    let (mut plans, now) = (cluster.failover.plans.lock(), cluster.membership.get_time());
    plans.retain(|_, plan| now < plan.lock().start_time + PLAN_LIFETIME);
    let create_plan = || Arc::new(Mutex::new(Plan { start_time: now, ..Plan::default() }));
    plans.entry(log_id).or_insert_with(create_plan).clone()
}

/// Sends one request to each successor, and reassigns the partitions of those that do not accept.
async fn send_to_successors<R: RequestBody<Reply = Result<(), NotAccepting>>>(
    cluster: &Cluster,
    writer: &NodeId,
    log_id: LogId,
    build_request: impl Fn(Vec<PartitionId>) -> R,
) {
    let membership = &cluster.membership;
    let plan = get_plan(cluster, log_id);
    let mut pending = membership.read_directory().routes().list_partitions(log_id);
    let mut requests = FuturesUnordered::new();
    let mut failure_counts: BTreeMap<PartitionId, u32> = BTreeMap::new();
    while !pending.is_empty() || !requests.is_empty() {
        pending.retain(|partition| {
            let entry =
                membership.read_directory().routes().find_entry(partition.group, partition.first_hash);
            entry.is_some_and(|entry| entry.log_id() == Some(log_id))
        });
        if !pending.is_empty() {
            let assignment = plan.lock().assign(cluster, writer, log_id, &std::mem::take(&mut pending));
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
            let site = membership.read_directory().get_node(&node_id).map(|entry| entry.record.site.clone());
            if is_accepted {
                plan.lock().responsive_sites.extend(site);
            } else {
                plan.lock().failed_hosts.insert(node_id, site.unwrap_or_default());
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
        // A coordinator without a lease is probably cut off or overloaded itself.
        let has_lost_lease = cluster.get_owned_log().is_some_and(|owned| !owned.log.has_lease(None));
        if membership.get_coordinator().is_err() || has_lost_lease {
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
