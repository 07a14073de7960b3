//! Makes a backup or an export wait for the writes that were acknowledged before it began.
//!
//! In the bucket, a log whose uploads fail looks like an idle one, so only its host can tell the two apart. The
//! partition manifests say which logs matter, since a node that is starting or isolated knows only some of them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use pindb_api::{ArchiveLag, query_archive_lag};
use pindb_archive::{Archive, ArchiveError};
use pindb_cluster::{read_boot_version, read_coordinator_addresses, read_registered_boot_id};
use pindb_executor::TaskScope;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{BootId, LogId, LogManifest, NodeId, NodeInstance, ProtocolVersion};
use pindb_transport::{Network, TcpNetwork};
use tokio::time::Instant;

use crate::NodeConfig;
use crate::backup::is_copied_bucket;
use crate::bucket_probe::start_probe_network;
use crate::identity::read_identity;

/// Each query reaches every host, so only the first coordinators that accept a connection are polled.
const MAX_COORDINATOR_COUNT: usize = 5;
const CONCURRENT_READS: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for an upload, beyond `log.segment_interval_ms`.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);
/// The time for the first reply of any coordinator, beyond `log.segment_interval_ms`.
const FIRST_REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// Waits until the present commits are archived, and fails unless each log's host confirms that in time or the log is
/// closed. It writes nothing to the bucket.
///
/// Returns false instead of failing if `archive` is another tool's copy, on which no host acknowledges writes.
pub async fn wait_until_archived(archive: &Archive, config: &NodeConfig) -> anyhow::Result<bool> {
    let start_time = Instant::now();
    if read_identity(archive).await.ok().flatten().is_some_and(|identity| identity.copy_state.is_some()) {
        return Ok(true);
    }
    let (log_ids, damage) = list_owned_logs(archive).await?;
    let ages = log_ids.into_iter().map(|id| (id, None)).collect();
    let mut logs = PendingLogs { archive, start_time, ages };
    logs.remove_closed_logs(&[]).await;
    let segment_interval = Duration::from_millis(config.log.segment_interval_ms);
    // A running cluster also gives no reply during an election.
    let reply_timeout = segment_interval + FIRST_REPLY_TIMEOUT;
    logs.repeat_polls(reply_timeout, segment_interval + UPLOAD_TIMEOUT, async |logs, timeout| {
        let tasks = TaskScope::new();
        let result = logs.poll_cluster(config, &tasks, timeout).await;
        tasks.cancel();
        result
    })
    .await
    .context("cannot find the coordinators")?;
    let is_confirmed = logs.check_completion().await?;
    if is_confirmed && damage.is_none() {
        return Ok(true);
    }
    // The nodes that a copy names run on the original bucket.
    if is_copied_bucket(archive, config).await {
        return Ok(false);
    }
    if let Some(error) = damage {
        return Err(error).context("the archive is damaged, so a partition's host is unknown");
    }
    let hosts =
        Vec::from_iter(logs.list_manifests().iter().map(|log| log.writer.node_id.to_string())).join(", ");
    bail!(
        "the hosts [{hosts}] have not confirmed that their acknowledged writes are archived; check that the nodes run, \
         `pindb recovery list`, the cluster secret and the access to the nodes' peer ports, or add --archived-only to \
         omit unarchived writes, as you must if the nodes are gone"
    )
}

/// A damaged or incomplete bucket must not prevent an export, but any other error could hide a running host.
fn collect_intact<T>(results: Vec<Result<T, ArchiveError>>) -> Result<Vec<T>, ArchiveError> {
    results.into_iter().filter(|result| !result.as_ref().is_err_and(ArchiveError::is_damage)).collect()
}

/// The logs of the partitions' owners, and the error of a damaged manifest. The commits of earlier owners were
/// archived before the claims.
async fn list_owned_logs(archive: &Archive) -> anyhow::Result<(BTreeSet<LogId>, Option<ArchiveError>)> {
    const CONTEXT: &str = "cannot list the hosts' logs";
    let partitions = archive.list_stored_partitions().await.context(CONTEXT)?;
    let reads = stream::iter(&partitions).map(|&partition| archive.read_partition_manifest(partition));
    let results: Vec<_> = reads.buffer_unordered(CONCURRENT_READS).collect().await;
    let damage = results.iter().find_map(|result| result.as_ref().err()).cloned();
    let manifests = collect_intact(results).context(CONTEXT)?;
    let log_ids = manifests.iter().flatten().filter_map(|manifest| match manifest.ownership {
        Ownership::Owned { log_id, .. } => Some(log_id),
        _ => None,
    });
    Ok((log_ids.collect(), damage))
}

/// The logs that may have an unarchived commit from before `start_time`.
struct PendingLogs<'a> {
    archive: &'a Archive,
    start_time: Instant,
    /// The age of each log's oldest unarchived commit, once its host has answered.
    ages: BTreeMap<LogId, Option<Duration>>,
}

impl PendingLogs<'_> {
    /// Omits the logs whose manifest `remove_closed_logs` could not read.
    fn list_manifests(&self) -> Vec<Arc<LogManifest>> {
        self.ages.keys().filter_map(|&log_id| self.archive.get_known_log_manifest(log_id)).collect()
    }

    /// Calls `poll_cluster` until no log is pending, since an election changes the coordinators. Stops after
    /// `reply_timeout` without any reply, and otherwise `upload_timeout` after the start of the first call that got one.
    async fn repeat_polls(
        &mut self,
        reply_timeout: Duration,
        upload_timeout: Duration,
        poll_cluster: impl AsyncFn(&mut Self, Duration) -> Result<bool, ArchiveError>,
    ) -> Result<(), ArchiveError> {
        let (reply_deadline, mut upload_deadline) = (Instant::now() + reply_timeout, None);
        while !self.ages.is_empty() {
            let poll_time = Instant::now();
            let deadline = upload_deadline.unwrap_or(poll_time + upload_timeout);
            let result = poll_cluster(self, deadline.saturating_duration_since(poll_time)).await;
            if result == Ok(true) {
                upload_deadline = Some(deadline);
            }
            if self.ages.is_empty() || Instant::now() >= upload_deadline.unwrap_or(reply_deadline) {
                return result.map(drop);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Polls the coordinators that the bucket names at present. Returns whether any of them replied.
    async fn poll_cluster(
        &mut self,
        config: &NodeConfig,
        tasks: &TaskScope,
        timeout: Duration,
    ) -> Result<bool, ArchiveError> {
        let Some(Coordinators { network, node_ids }) =
            connect_to_coordinators(self.archive, config, tasks).await?
        else {
            return Ok(false);
        };
        let selected_ids = RefCell::new(BTreeSet::new());
        let is_selected = |node_id: &NodeId| selected_ids.borrow().contains(node_id);
        let has_capacity = || selected_ids.borrow().len() < MAX_COORDINATOR_COUNT;
        let query_lags = async |node_id: &NodeId| {
            if !is_selected(node_id) {
                if !has_capacity() {
                    return None;
                }
                let acceptance = network.request_acceptance(node_id).await?;
                if acceptance.is_err() || !has_capacity() {
                    return None;
                }
                selected_ids.borrow_mut().insert(node_id.clone());
            }
            let lags = query_archive_lag(&*network, node_id).await.ok();
            if lags.is_none() {
                selected_ids.borrow_mut().remove(node_id);
            }
            lags
        };
        Ok(self.poll_coordinators(&node_ids, query_lags, timeout).await)
    }

    /// Ends once no log is pending, the latest query of every coordinator has failed, or `timeout` has passed. Returns
    /// whether any coordinator replied.
    async fn poll_coordinators(
        &mut self,
        node_ids: &[NodeId],
        query_lags: impl AsyncFn(&NodeId) -> Option<Vec<ArchiveLag>>,
        timeout: Duration,
    ) -> bool {
        let (query_lags, deadline) = (&query_lags, Instant::now() + timeout);
        let mut replies = stream::select_all(node_ids.iter().map(|node_id| {
            Box::pin(stream::unfold(Duration::ZERO, move |delay| async move {
                tokio::time::sleep(delay).await;
                Some(((node_id, Instant::now(), query_lags(node_id).await), POLL_INTERVAL))
            }))
        }));
        let (mut failed_ids, mut has_reply) = (BTreeSet::new(), false);
        while !self.ages.is_empty()
            && failed_ids.len() < node_ids.len()
            && let Some((node_id, query_time, reply)) = replies.next().await
        {
            if let Some(lags) = reply {
                has_reply = true;
                failed_ids.remove(node_id);
                self.record_lags(&lags, query_time);
                self.remove_closed_logs(&lags).await;
            } else {
                failed_ids.insert(node_id);
            }
            if query_time >= deadline {
                break;
            }
        }
        has_reply
    }

    /// Returns whether no log is pending. Fails if one is known to have unarchived commits.
    async fn check_completion(&mut self) -> anyhow::Result<bool> {
        self.remove_closed_logs(&[]).await;
        let max_age = self.ages.values().flatten().max();
        ensure!(
            max_age.is_none(),
            "a host has acknowledged writes that are still unarchived after {} s; check that the nodes can write to \
             the object store, and run the command again",
            max_age.map_or(0, Duration::as_secs)
        );
        Ok(self.ages.is_empty())
    }

    /// Each of `lags` was measured after `query_time`.
    fn record_lags(&mut self, lags: &[ArchiveLag], query_time: Instant) {
        for &(log_id, age) in lags {
            if age <= query_time - self.start_time {
                self.ages.remove(&log_id);
            } else {
                self.ages.entry(log_id).and_modify(|known_age| *known_age = Some(age));
            }
        }
    }

    /// A closed log is archived to its end. The logs in `running_logs` are not read.
    async fn remove_closed_logs(&mut self, running_logs: &[ArchiveLag]) {
        let log_ids = self.ages.keys().filter(|&log_id| running_logs.iter().all(|lag| lag.0 != *log_id));
        for result in join_all(log_ids.map(|&log_id| self.archive.read_log_manifest(log_id))).await {
            if let Some(log) = result.ok().flatten().filter(|log| log.is_closed()) {
                self.ages.remove(&log.log_id);
            }
        }
    }
}

pub(crate) struct Coordinators {
    pub network: Arc<TcpNetwork>,
    pub node_ids: Vec<NodeId>,
}

pub(crate) async fn connect_to_coordinators(
    archive: &Archive,
    config: &NodeConfig,
    tasks: &TaskScope,
) -> Result<Option<Coordinators>, ArchiveError> {
    let coordinators = read_coordinator_addresses(archive, usize::MAX).await?;
    let node_ids = Vec::from_iter(coordinators.iter().map(|(node_id, _)| node_id.clone()));
    // A new boot id would need a put. One that is already recorded shows as well that this process reads the bucket.
    // It has the highest protocol version, since nodes refuse a version below the cluster's.
    let boots = list_recorded_boots(archive, &node_ids).await?;
    let Some(&(_, boot_id)) = boots.last() else { return Ok(None) };
    // A configuration without the cluster secret must not prevent an export.
    let Ok(network) = start_probe_network(archive, &config.security, boot_id, tasks) else { return Ok(None) };
    for (node_id, address) in coordinators {
        network.set_address(&node_id, address);
    }
    Ok(Some(Coordinators { network, node_ids }))
}

async fn list_recorded_boots(
    archive: &Archive,
    node_ids: &[NodeId],
) -> Result<BTreeSet<(ProtocolVersion, BootId)>, ArchiveError> {
    let reads = stream::iter(node_ids).map(async |node_id| {
        let Some(boot_id) = read_registered_boot_id(archive, node_id).await? else { return Ok(None) };
        let instance = NodeInstance { node_id: node_id.clone(), boot_id };
        Ok(read_boot_version(archive, &instance).await?.map(|version| (version, boot_id)))
    });
    let records = collect_intact(reads.buffer_unordered(CONCURRENT_READS).collect().await)?;
    Ok(records.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use pindb_archive::ArchiveConfig;
    use pindb_executor::SystemEnvironment;

    use super::*;

    const LOG_ID: LogId = LogId(1);
    /// The elapsed time at which the coordinator "successor" replaces "b".
    const ELECTION_DELAY: Duration = Duration::from_secs(3);

    fn create_archive() -> Archive {
        let (store, environment) = (object_store::memory::InMemory::new(), SystemEnvironment::default());
        Archive::new(Arc::new(store), ArchiveConfig::default(), Arc::new(environment), TaskScope::new())
    }

    /// Waits for one log. `get_reply` receives a coordinator's id and the elapsed time. Also returns the duration.
    async fn wait_for_log(
        get_reply: impl Fn(&NodeId, Duration) -> Option<Vec<ArchiveLag>>,
    ) -> (Option<bool>, u64) {
        let archive = create_archive();
        let start_time = Instant::now();
        let mut logs = PendingLogs { archive: &archive, start_time, ages: [(LOG_ID, None)].into() };
        let query_lags = async |node_id: &NodeId| get_reply(node_id, start_time.elapsed());
        logs.repeat_polls(Duration::ZERO, UPLOAD_TIMEOUT, async |logs, timeout| {
            let node_id = if start_time.elapsed() < ELECTION_DELAY { "b" } else { "successor" };
            Ok(logs.poll_coordinators(&["a".into(), node_id.into()], &query_lags, timeout).await)
        })
        .await
        .unwrap();
        (logs.check_completion().await.ok(), start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_omits_a_log_does_not_end_the_wait() {
        let get_reply = |node_id: &NodeId, elapsed: Duration| match elapsed.as_secs() {
            _ if *node_id == "a".into() => Some(vec![(LogId(2), Duration::ZERO)]),
            0..2 => None,
            2..5 => Some(vec![(LOG_ID, elapsed + POLL_INTERVAL)]),
            _ => Some(vec![(LOG_ID, POLL_INTERVAL)]),
        };
        assert_eq!(wait_for_log(get_reply).await, (Some(true), 5));
        assert_eq!(wait_for_log(|_, _| Some(Vec::new())).await, (Some(false), UPLOAD_TIMEOUT.as_secs()));
        assert_eq!(wait_for_log(|_, _| None).await, (Some(false), 0));
    }

    #[tokio::test(start_paused = true)]
    async fn the_successor_of_a_stopped_coordinator_is_polled_until_the_same_deadline() {
        for (upload_seconds, expected) in [(10, (Some(true), 10)), (21, (None, UPLOAD_TIMEOUT.as_secs()))] {
            let get_reply = |node_id: &NodeId, elapsed: Duration| {
                let running_id = if elapsed.is_zero() { "b" } else { "successor" };
                let is_archived = elapsed.as_secs() >= upload_seconds;
                let age = if is_archived { Duration::ZERO } else { elapsed + POLL_INTERVAL };
                (*node_id == running_id.into()).then(|| vec![(LOG_ID, age)])
            };
            assert_eq!(wait_for_log(get_reply).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_host_that_stops_with_unarchived_commits_fails_the_wait() {
        let get_reply =
            |_: &NodeId, elapsed: Duration| elapsed.is_zero().then(|| vec![(LOG_ID, POLL_INTERVAL)]);
        assert_eq!(wait_for_log(get_reply).await, (None, UPLOAD_TIMEOUT.as_secs()));
    }
}
