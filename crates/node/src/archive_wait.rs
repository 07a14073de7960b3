//! Makes a backup or an export wait for the writes that were acknowledged before it began.
//!
//! In the bucket, a log whose uploads fail looks like an idle one, so only its host can tell the two apart. The
//! partition manifests say which logs matter, since a node that is starting or isolated knows only some of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use futures::{StreamExt, stream};
use pindb_api::{ArchiveLag, query_archive_lag};
use pindb_archive::Archive;
use pindb_cluster::{read_coordinator_addresses, read_registered_boot_id};
use pindb_executor::TaskScope;
use pindb_protocol::partition_manifest::Ownership;
use pindb_protocol::{LogId, NodeId};
use pindb_transport::{Network, TcpNetwork};
use tokio::time::Instant;

use crate::NodeConfig;
use crate::bucket_probe::start_probe_network;
use crate::identity::read_identity;

const MAX_COORDINATOR_COUNT: usize = 5;
const CONCURRENT_READS: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time for an upload, beyond `log.segment_interval_ms`.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// Waits until the present commits are archived, and fails if a running host takes too long. Returns false if that is
/// unknown for some logs, as when the cluster was killed. It writes nothing to the bucket.
pub async fn wait_until_archived(archive: &Archive, config: &NodeConfig) -> anyhow::Result<bool> {
    let (start_time, tasks) = (Instant::now(), TaskScope::new());
    if read_identity(archive).await.ok().flatten().is_some_and(|identity| identity.copy_state.is_some()) {
        return Ok(true);
    }
    // A damaged or incomplete bucket, or a configuration without the cluster secret, must not prevent an export.
    let (log_ids, has_all_logs) = list_owned_logs(archive).await;
    let mut logs =
        PendingLogs { archive, start_time, ages: log_ids.into_iter().map(|id| (id, None)).collect() };
    if let Ok(Some((network, node_ids))) = connect_to_coordinators(archive, config, &tasks).await {
        let timeout = Duration::from_millis(config.log.segment_interval_ms) + UPLOAD_TIMEOUT;
        let query_lags = async |node_id: &NodeId| query_archive_lag(&*network, node_id).await.ok();
        logs.poll_coordinators(&node_ids, query_lags, timeout).await;
    }
    tasks.cancel();
    Ok(logs.check_completion().await? && has_all_logs)
}

/// The logs of the partitions' owners, and whether every manifest was readable. The commits of earlier owners were
/// archived before the claims.
async fn list_owned_logs(archive: &Archive) -> (BTreeSet<LogId>, bool) {
    let Ok(partitions) = archive.list_stored_partitions().await else { return (BTreeSet::new(), false) };
    let reads = stream::iter(partitions).map(|partition| archive.read_partition_manifest(partition));
    let results: Vec<_> = reads.buffer_unordered(CONCURRENT_READS).collect().await;
    let log_ids = results.iter().flatten().flatten().filter_map(|manifest| match manifest.ownership {
        Ownership::Owned { log_id, .. } => Some(log_id),
        _ => None,
    });
    (log_ids.collect(), results.iter().all(Result::is_ok))
}

/// The logs that may have an unarchived commit from before `start_time`.
struct PendingLogs<'a> {
    archive: &'a Archive,
    start_time: Instant,
    /// The age of each log's oldest unarchived commit, once its host has answered.
    ages: BTreeMap<LogId, Option<Duration>>,
}

impl PendingLogs<'_> {
    /// Returns once no log is pending, no coordinator has answered its first query, or `timeout` has passed.
    async fn poll_coordinators(
        &mut self,
        node_ids: &[NodeId],
        query_lags: impl AsyncFn(&NodeId) -> Option<Vec<ArchiveLag>>,
        timeout: Duration,
    ) {
        let (query_lags, deadline) = (&query_lags, Instant::now() + timeout);
        let mut replies = stream::select_all(node_ids.iter().map(|node_id| {
            Box::pin(stream::unfold(Duration::ZERO, move |delay| async move {
                tokio::time::sleep(delay).await;
                Some(((node_id, Instant::now(), query_lags(node_id).await), POLL_INTERVAL))
            }))
        }));
        let (mut failed_ids, mut has_reply) = (BTreeSet::new(), false);
        while !self.ages.is_empty()
            && (has_reply || failed_ids.len() < node_ids.len())
            && let Some((node_id, query_time, reply)) = replies.next().await
        {
            match &reply {
                Some(lags) => self.record_lags(lags, query_time),
                None => drop(failed_ids.insert(node_id)),
            }
            has_reply |= reply.is_some();
            self.remove_closed_logs(&reply.unwrap_or_default()).await;
            if query_time >= deadline {
                break;
            }
        }
    }

    /// Returns whether no log is pending. Fails if one is known to have unarchived commits.
    async fn check_completion(mut self) -> anyhow::Result<bool> {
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

async fn connect_to_coordinators(
    archive: &Archive,
    config: &NodeConfig,
    tasks: &TaskScope,
) -> anyhow::Result<Option<(Arc<TcpNetwork>, Vec<NodeId>)>> {
    let coordinators = read_coordinator_addresses(archive, MAX_COORDINATOR_COUNT).await?;
    let Some((first_id, _)) = coordinators.first() else { return Ok(None) };
    // A new boot id would need a put. One that is already recorded shows as well that this process reads the bucket.
    let Some(boot_id) = read_registered_boot_id(archive, first_id).await? else { return Ok(None) };
    let network = start_probe_network(archive, &config.security, boot_id, tasks)?;
    for (node_id, address) in &coordinators {
        network.set_address(node_id, address.clone());
    }
    Ok(Some((network, coordinators.into_iter().map(|(node_id, _)| node_id).collect())))
}

#[cfg(test)]
mod tests {
    use pindb_archive::ArchiveConfig;
    use pindb_executor::SystemEnvironment;

    use super::*;

    const LOG_ID: LogId = LogId(1);

    /// Waits for one log. `get_reply` receives a coordinator's id and the elapsed time. Also returns the duration.
    async fn wait_for_log(
        get_reply: impl Fn(&NodeId, Duration) -> Option<Vec<ArchiveLag>>,
    ) -> (Option<bool>, u64) {
        let (store, environment) = (object_store::memory::InMemory::new(), SystemEnvironment::default());
        let archive =
            Archive::new(Arc::new(store), ArchiveConfig::default(), Arc::new(environment), TaskScope::new());
        let start_time = Instant::now();
        let mut logs = PendingLogs { archive: &archive, start_time, ages: [(LOG_ID, None)].into() };
        let query_lags = async |node_id: &NodeId| get_reply(node_id, start_time.elapsed());
        logs.poll_coordinators(&["a".into(), "b".into()], query_lags, UPLOAD_TIMEOUT).await;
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
    async fn a_host_that_stops_with_unarchived_commits_fails_the_wait() {
        let get_reply =
            |_: &NodeId, elapsed: Duration| elapsed.is_zero().then(|| vec![(LOG_ID, POLL_INTERVAL)]);
        assert_eq!(wait_for_log(get_reply).await, (None, UPLOAD_TIMEOUT.as_secs()));
    }
}
