//! Tells a command that reads the bucket how far the archive is behind the hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pindb_executor::Environment;
use pindb_protocol::{LogId, NodeId};
use pindb_runtime::{CallError, ListQuery};
use pindb_transport::Network;
use serde::{Deserialize, Serialize};

use crate::metric_history::{ActivitySample, SAMPLE_INTERVAL_MS};
use crate::node::Node;
use crate::node_queries::{NodeQuery, query_node, query_through_delegate};
use crate::routes::HistoryQuery;

/// An upper bound on the age of the lag's gauge when a sample reads it.
const MAX_GAUGE_AGE_MS: u64 = 1000;

/// A running host's log, and the age of its oldest unarchived commit.
pub type ArchiveLag = (LogId, Duration);

#[derive(Serialize, Deserialize)]
pub(crate) struct HostLagQuery;

impl NodeQuery for HostLagQuery {
    const NAME: &str = "host-archive-lag";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Reply = Option<ArchiveLag>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        Ok(node.cluster.get_archive_lag())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterLagQuery;

impl NodeQuery for ClusterLagQuery {
    const NAME: &str = "cluster-archive-lag";
    /// It covers a silent delegate of a site, followed by the site's other silent nodes.
    const TIMEOUT: Duration = HostLagQuery::TIMEOUT.saturating_mul(4);
    type Reply = Vec<ArchiveLag>;

    async fn answer(self, node: Arc<Node>) -> Result<Self::Reply, CallError> {
        let statuses = node.cluster.list_nodes().into_iter();
        let absent_ids: BTreeSet<NodeId> = statuses
            .filter(|status| !status.state.is_running() && status.partition_count == 0)
            .map(|status| status.id)
            .collect();
        let groups = node.group_nodes_by_site(|node_id| !absent_ids.contains(node_id));
        Ok(node.query_groups(&HostLagQuery, groups).await.replies.into_values().flatten().collect())
    }
}

/// Has `node_id` ask the hosts that it knows. The result omits those that do not answer.
pub async fn query_archive_lag(
    network: &dyn Network,
    node_id: &NodeId,
) -> Result<Vec<ArchiveLag>, CallError> {
    query_node(network, node_id, &ClusterLagQuery).await
}

/// Returns upper bounds on the lags of `hosts` from their latest metric samples, which `node_id` collects. Nodes below
/// protocol version 3 answer no other query for the lag. The result omits the hosts that have no running log.
pub async fn query_sampled_archive_lags(
    network: &dyn Network,
    environment: &dyn Environment,
    node_id: &NodeId,
    hosts: Vec<NodeId>,
) -> Result<BTreeMap<NodeId, Duration>, CallError> {
    let replies = query_through_delegate(network, node_id, hosts, &HistoryQuery { sample_count: 2 }).await?;
    let now_ms = environment.get_wall_time_ms();
    let lags = replies.into_iter().filter_map(|(host, samples)| {
        let previous = samples.get(1).map(|sample| &sample.activity);
        Some((host, compute_lag_bound(&samples.first()?.activity, previous, now_ms)?))
    });
    let mut lags = BTreeMap::from_iter(lags);
    // A log can end before its gauges show a commit. A listing has partitions only if a quorum confirms their log.
    let query = ListQuery { class: Some(String::new()), ..ListQuery::default() };
    let listings = query_through_delegate(network, node_id, lags.keys().cloned().collect(), &query).await?;
    lags.retain(|host, _| listings.get(host).is_some_and(|listing| !listing.partitions.is_empty()));
    Ok(lags)
}

/// The gauges keep their values after the log has ended. With unarchived commits, only a change since `previous`
/// shows when they were set.
fn compute_lag_bound(
    latest: &ActivitySample,
    previous: Option<&ActivitySample>,
    now_ms: u64,
) -> Option<Duration> {
    let lag = Duration::try_from_secs_f64(latest.archive_lag_seconds).ok()?;
    let time_ms = if lag.is_zero() && latest.unarchived_bytes == 0.0 {
        latest.time_ms
    } else {
        previous.filter(|sample| sample.archive_lag_seconds != latest.archive_lag_seconds)?.time_ms
    };
    let age_ms = now_ms.saturating_sub(latest.time_ms).max(SAMPLE_INTERVAL_MS) + MAX_GAUGE_AGE_MS;
    Some(lag + Duration::from_millis(age_ms + latest.time_ms.saturating_sub(time_ms)))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use pindb_executor::{SystemEnvironment, TaskScope};
    use pindb_protocol::{
        BootId, NodeInstance, PartitionId, PlacementGroup, ProtocolVersion, encode_versioned,
    };
    use pindb_runtime::EntityListing;
    use pindb_transport::{AcceptedPeers, MemoryNetwork, PeerAddress, Responder, Service};
    use serde_json::json;

    use super::*;
    use crate::metric_history::MergeableSample;

    #[tokio::test]
    async fn idle_gauges_count_only_while_a_quorum_confirms_the_log() {
        let partition = PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX };
        for (partitions, expected_count) in [(vec![partition], 1), (Vec::new(), 0)] {
            let (network, tasks, host_id) = (MemoryNetwork::new(), TaskScope::new(), NodeId::from("host"));
            let create_address = |name: &str| PeerAddress { site: "site".into(), address: name.into() };
            let [host, command] = [("host", BootId(1)), ("command", BootId(2))].map(|(name, boot_id)| {
                let peers =
                    AcceptedPeers::new(boot_id, tasks.clone(), |_| async { Ok(ProtocolVersion::CURRENT) });
                network.connect(
                    NodeInstance { node_id: name.into(), boot_id },
                    create_address(name),
                    peers,
                    &tasks,
                )
            });
            command.set_address(&host_id, create_address("host"));
            let listing = EntityListing { partitions, entities: Vec::new() };
            let answer_query = move |_: &NodeInstance, payload: Bytes, responder: Option<Responder>| {
                let is_listing = String::from_utf8_lossy(&payload).contains(ListQuery::NAME);
                let reply = if is_listing { json!(listing) } else { json!([MergeableSample::default()]) };
                let replies = vec![(NodeId::from("host"), Ok::<_, CallError>(reply.to_string()))];
                responder.unwrap()(encode_versioned(1, &replies));
            };
            host.register_handler(Service::Administration, Arc::new(answer_query));
            let (environment, hosts) = (SystemEnvironment::default(), vec![host_id.clone()]);
            let lags = query_sampled_archive_lags(&*command, &environment, &host_id, hosts).await.unwrap();
            assert_eq!(lags.len(), expected_count);
        }
    }

    #[test]
    fn an_unchanged_gauge_with_unarchived_commits_gives_no_bound() {
        let compute_bound_seconds = |lags: [f64; 2], unarchived_bytes| {
            let [previous, latest] = [0, 1].map(|index| ActivitySample {
                time_ms: index as u64 * SAMPLE_INTERVAL_MS,
                archive_lag_seconds: lags[index],
                unarchived_bytes,
                ..ActivitySample::default()
            });
            compute_lag_bound(&latest, Some(&previous), latest.time_ms).map(|bound| bound.as_secs())
        };
        assert_eq!(compute_bound_seconds([0.0, 0.0], 0.0), Some(3));
        assert_eq!(compute_bound_seconds([1.0, 3.0], 100.0), Some(8));
        assert_eq!(compute_bound_seconds([1.0, 1.0], 100.0), None);
        assert_eq!(compute_bound_seconds([0.0, 0.0], 100.0), None);
    }
}
