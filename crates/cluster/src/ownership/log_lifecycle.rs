//! Opens the host's log, and replaces it whenever it ends (R3).

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::ArchiveError;
use pindb_protocol::{CommitLog, ENSEMBLE_SIZE, LogId, LogManifest, Mutation, PartitionHost};
use pindb_replication::{HostLog, RecoveryError, RelaySelector, recover_log};

use super::owned_log::OwnedLog;
use super::reclaim::PreviousOwnership;
use super::release::is_object_store_usable;
use super::sweep::{sweep_partitions, wait_for_seeding_turn};
use crate::Cluster;
use crate::failover::fail_over;
use crate::membership::registration::update_registration;
use crate::placement::host_policy::run_host_policy;
use crate::placement::partition_sizes::report_partition_sizes;
use crate::placement::relay_selection::DirectorySelector;
use crate::placement::saturation::{compare_load_with_relays, relieve_saturation};
use crate::retry::retry_until_success;
use crate::slow_nodes::stalled_hand_over::end_log_if_hand_over_stalls;
use crate::standby::feed::feed_standbys;

const CLOSED_LOG_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MISSING_RELAY_WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) async fn run_host(
    cluster: Arc<Cluster>,
    host: Arc<dyn PartitionHost>,
    mut previous: Option<PreviousOwnership>,
) {
    let membership = &cluster.membership;
    let wait_for_cluster = async {
        cluster.clock.wait_until_synchronized().await;
        wait_for_relays(&cluster, previous.is_some()).await;
        // If another site has been unreachable since this node's start, only the registrations show that it exists.
        if !DirectorySelector::new(cluster.clone()).has_remote_relays() {
            retry_until_success(membership, "list the registered nodes", || cluster.load_absent_nodes())
                .await;
        }
    };
    let mut registered_log_id = futures::join!(register_log(&cluster), wait_for_cluster).0.ok();
    while !cluster.is_shutting_down() {
        let log =
            retry_until_success(membership, "open a log", || open_log(&cluster, registered_log_id.take()))
                .await;
        cluster.unclosed_logs.lock().push(log.clone());
        let owned = Arc::new(OwnedLog::new(log, host.clone(), membership.context.tasks.child()));
        let log_id = owned.log_id();
        tracing::info!(%log_id, "opened a log");
        *cluster.owned_log.write() = Some(owned.clone());
        owned.tasks.spawn(sweep_partitions(cluster.clone(), owned.clone(), previous.take()));
        owned.tasks.spawn(run_host_policy(cluster.clone(), owned.clone()));
        owned.tasks.spawn(relieve_saturation(cluster.clone(), owned.clone()));
        owned.tasks.spawn(compare_load_with_relays(cluster.clone(), owned.clone()));
        owned.tasks.spawn(start_standbys(cluster.clone(), owned.clone()));
        owned.tasks.spawn(report_partition_sizes(cluster.clone(), owned.clone()));
        owned.tasks.spawn(end_log_if_hand_over_stalls(cluster.clone(), owned.clone()));
        owned.tasks.spawn(end_log_when_isolated(cluster.clone(), owned.clone()));
        owned.tasks.spawn(close_log_when_site_is_cut_off(cluster.clone(), owned.clone()));
        tokio::select! {
            biased;
            () = owned.log.wait_until_ended() => {}
            () = publish_ensembles(&cluster, &owned) => {}
        }
        *cluster.owned_log.write() = None;
        owned.discard_partitions();
        membership.update_own_record(|record| (record.log_id, record.relays) = (None, Vec::new()));
        if !cluster.is_shutting_down() {
            tracing::warn!(%log_id, "the log was sealed; its partitions are discarded");
            cluster.warm_manifests.lock().suspend_warm_ups(membership.get_time());
            metrics::counter!("pindb_cluster_lost_logs_total").increment(1);
            membership.context.tasks.spawn(recover_own_log(cluster.clone(), log_id));
        }
    }
}

async fn start_standbys(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    wait_for_seeding_turn(&cluster.membership).await;
    feed_standbys(cluster, owned).await;
}

/// Gives the other nodes of a starting cluster time to join, so that the first ensemble is a good one. After a
/// restart calls are waiting, so it does not wait long for a missing host.
async fn wait_for_relays(cluster: &Arc<Cluster>, is_restart: bool) {
    let membership = &cluster.membership;
    let selector = DirectorySelector::new(cluster.clone());
    let startup_wait = Duration::from_millis(membership.config.startup_wait_ms);
    let deadline = membership.get_time() + 4 * startup_wait;
    loop {
        let is_serving = membership.read_directory().is_mostly_served();
        let (host_count, last_join_time, is_measured) = {
            let directory = membership.read_directory();
            let mut other_sites = directory.iter_sites().filter(|&site| *site != membership.context.site);
            let is_measured = other_sites.all(|site| directory.site_view().round_trips.contains_key(site));
            (directory.count_hosts(), directory.last_join_time(), is_measured)
        };
        let now = membership.get_time();
        let is_quiet = now >= last_join_time + startup_wait / 6;
        let has_full_ensemble = || selector.select_relays(&[], &[]).len() == ENSEMBLE_SIZE;
        let is_cluster_complete = is_measured
            && match host_count >= membership.config.initial_hosts {
                true => is_quiet || has_full_ensemble(),
                false => is_restart && is_quiet && has_full_ensemble(),
            };
        if is_cluster_complete || is_serving || now >= deadline.min(last_join_time + startup_wait) {
            return;
        }
        tokio::time::sleep(startup_wait / 100).await;
    }
}

async fn register_log(cluster: &Cluster) -> Result<LogId, ArchiveError> {
    let membership = &cluster.membership;
    let log_id = LogId(membership.context.environment.generate_random());
    update_registration(membership, &cluster.archive, |registration| {
        if !registration.log_ids.contains(&log_id) {
            registration.log_ids.push(log_id);
        }
    })
    .await?;
    Ok(log_id)
}

async fn open_log(
    cluster: &Arc<Cluster>,
    registered_log_id: Option<LogId>,
) -> Result<Arc<HostLog>, ArchiveError> {
    let membership = &cluster.membership;
    let log_id = match registered_log_id {
        Some(log_id) => log_id,
        None => register_log(cluster).await?,
    };
    let (context, archive) = (membership.context.clone(), cluster.archive.clone());
    let selector = Arc::new(DirectorySelector::new(cluster.clone()));
    let report_missing_relays = async {
        loop {
            tokio::time::sleep(MISSING_RELAY_WARNING_INTERVAL).await;
            tracing::warn!(
                needs_remote_relay = cluster.has_own_site_limit(),
                "cannot open a log without 3 reachable relays; start the missing nodes, or remove those that are lost"
            );
        }
    };
    tokio::select! {
        biased;
        result = HostLog::open(context, archive, cluster.log_config.clone(), selector, log_id) => result,
        never = report_missing_relays => never,
    }
}

async fn publish_ensembles(cluster: &Cluster, owned: &OwnedLog) {
    let mut ensembles = owned.log.watch_ensemble();
    loop {
        let relays =
            ensembles.borrow_and_update().members.iter().map(|member| member.node_id.clone()).collect();
        let log_id = Some(owned.log_id());
        cluster.membership.update_own_record(|record| (record.log_id, record.relays) = (log_id, relays));
        if ensembles.changed().await.is_err() {
            return;
        }
    }
}

impl Cluster {
    pub(crate) fn forget_closed_log(&self, log_id: LogId) {
        self.unclosed_logs.lock().retain(|log| log.log_id() != log_id);
    }

    /// Returns once this host has long reached neither its coordinator nor a quorum of its relays. Its entities may then
    /// have moved without its knowledge.
    pub async fn wait_until_isolated(&self) {
        self.isolation_detected.notified().await
    }
}

/// A host that can send but not receive confirms nothing, yet its heartbeats keep the relays from recovering it.
async fn end_log_when_isolated(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let (log, timeout) = (&owned.log, cluster.membership.config.get_node_timeout());
    let is_isolated = || cluster.membership.get_silence() > timeout && !log.has_recent_quorum();
    loop {
        let was_isolated = is_isolated();
        let next_check = tokio::time::sleep(timeout);
        if was_isolated {
            let _ = tokio::time::timeout(timeout, log.archive_all()).await;
        }
        next_check.await;
        if !(was_isolated && is_isolated()) {
            continue;
        }
        cluster.isolation_detected.notify_waiters();
        // If every relay is lost instead, this host holds the last copy of the unarchived commits.
        if log.get_archived_index() >= log.get_committed_index() {
            return log.end();
        }
    }
}

/// Gives the partitions up if only this site's relays answer, and may not form a quorum. The other sites usually close
/// the log first, but cannot if one of its three members there has failed too.
async fn close_log_when_site_is_cut_off(cluster: Arc<Cluster>, owned: Arc<OwnedLog>) {
    let (log, membership) = (&owned.log, &cluster.membership);
    let is_cut_off = || {
        !log.has_recent_quorum()
            && !log.has_responsive_remote_member()
            && cluster.is_local_quorum_forbidden()
            && !Mutation::KeepLogOfCutOffSite.is_active()
    };
    let mut contact_time = membership.get_time();
    loop {
        tokio::time::sleep(membership.config.get_heartbeat_interval()).await;
        if !is_cut_off() {
            contact_time = membership.get_time();
        } else if membership.get_time() > contact_time + 2 * membership.config.get_node_timeout()
            && log.get_archived_index() >= log.get_committed_index()
            // Without the object store no other host could take over, and the links may return first.
            && is_object_store_usable(&cluster, &owned).await
            && is_cut_off()
        {
            tracing::warn!(log_id = %log.log_id(), "no relay of another site answers; closing the log");
            let log = log.clone();
            membership.context.tasks.spawn(async move { log.close_if_archived().await });
            return;
        }
    }
}

/// Closes a log that this node or an earlier process with its id wrote, and starts the failover of the partitions whose
/// routes name it. Returns `None` if that process ended between registering the log and creating it.
pub(crate) async fn recover_own_log(cluster: Arc<Cluster>, log_id: LogId) -> Option<Arc<LogManifest>> {
    let membership = cluster.membership.clone();
    let log = retry_until_success(&membership, "recover this node's previous log", || async {
        let result = tokio::select! {
            biased;
            result = recover_log(&membership.context, &cluster.archive, log_id) => result,
            log = wait_until_closed(&cluster, log_id) => Ok(log),
        };
        match result {
            Err(RecoveryError::NotFound) => Ok(None),
            result => result.map(|log| Some(Arc::new(log))),
        }
    })
    .await;
    cluster.forget_closed_log(log_id);
    membership.context.tasks.spawn(retire_log(cluster, log_id, log.clone()));
    log
}

/// A relay has a long tail on its own disk, and so can close the log well before this node would.
async fn wait_until_closed(cluster: &Cluster, log_id: LogId) -> LogManifest {
    loop {
        tokio::time::sleep(CLOSED_LOG_POLL_INTERVAL).await;
        if !cluster.membership.is_congested()
            && let Ok(Some(log)) = cluster.archive.poll_log_manifest(log_id).await
            && log.is_closed()
        {
            return log;
        }
    }
}

async fn retire_log(cluster: Arc<Cluster>, log_id: LogId, log: Option<Arc<LogManifest>>) {
    let membership = &cluster.membership;
    if let Some(log) = log {
        fail_over(cluster.clone(), log).await;
    }
    retry_until_success(membership, "unregister a closed log", || {
        update_registration(membership, &cluster.archive, |registration| {
            registration.log_ids.retain(|&registered| registered != log_id);
        })
    })
    .await;
}
