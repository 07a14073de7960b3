//! Connects the detector to the host's log, to its peers and to the directory.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::Notify;

use super::detector::{Comparison, MIN_WITNESS_COUNT, PeerReport};
use super::{SlowNode, SlowNodeList, Symptom};
use crate::Cluster;
use crate::fact::Fact;
use crate::messages::{GetHostReport, Ping, send_request};
use crate::ownership::owned_log::OwnedLog;
use crate::ownership::release::{is_object_store_usable, was_object_store_usable};
use crate::placement::candidates::list_nearby_hosts;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// The delay between comparisons doubles up to this, since every host of a slow fleet compares itself.
const MAX_COMPARISON_DELAY: Duration = Duration::from_secs(8);
/// A host compares itself with its whole site, and with at least this many hosts.
const MIN_PEER_COUNT: usize = 8;
const SITE_PING_INTERVAL: Duration = Duration::from_millis(800);
/// In an overload of the whole cluster every host has late heartbeats, and none hands over.
const MIN_EARLY_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const MAX_PINGED_HOST_COUNT: usize = 3;
/// A move delays every call by four requests to the object store, and a slow disk only those that need the disk.
const MAX_STORE_LATENCY_FOR_DISK: Duration = Duration::from_millis(500);

impl Cluster {
    /// The nodes that any running host has on probation, ordered by id.
    pub fn list_slow_nodes(&self) -> Vec<SlowNode> {
        let mut nodes = Vec::from_iter(self.membership.read_directory().iter_slow_nodes().cloned());
        nodes.sort_by_key(|slow| (slow.node.clone(), slow.symptom));
        nodes
    }

    pub(crate) fn is_on_probation(&self) -> bool {
        self.slow_node_detector.lock().is_on_probation(self.membership.get_time())
    }

    /// The open log, if this host should be given partitions. On probation it still accepts a claim, since no other
    /// host may be left.
    pub(crate) fn get_receiving_log(&self) -> Option<Arc<OwnedLog>> {
        self.get_accepting_log().filter(|_| !self.is_on_probation())
    }
}

pub(crate) async fn detect_slow_nodes(cluster: Arc<Cluster>) {
    let (observed, compared) = (Notify::new(), Notify::new());
    futures::join!(
        observe_relays(&cluster, &observed, &compared),
        compare_with_peers(&cluster, &observed, &compared),
        measure_site_round_trips(&cluster),
        probe_store_when_late(&cluster, &observed)
    );
}

/// Saves a hand-over the time for its probe of the object store, which is long on a slow host.
async fn probe_store_when_late(cluster: &Cluster, observed: &Notify) {
    let mut was_late = false;
    loop {
        observed.notified().await;
        let is_late = cluster.slow_node_detector.lock().has_late_heartbeats();
        if !std::mem::replace(&mut was_late, is_late)
            && is_late
            && let Some(owned) = cluster.get_owned_log()
        {
            was_object_store_usable(cluster, &owned).await;
            tokio::time::sleep(MIN_EARLY_PROBE_INTERVAL).await;
        }
    }
}

/// A coordinator to which every other site seems distant may be slow itself, so it measures its own site too.
async fn measure_site_round_trips(cluster: &Cluster) {
    let membership = &cluster.membership;
    let (own_id, config) = (membership.node_id(), &membership.config);
    loop {
        tokio::time::sleep(SITE_PING_INTERVAL).await;
        let is_coordinator = membership.get_coordinator().is_ok();
        let hosts = {
            let directory = membership.read_directory();
            let min_distance = directory.site_view().round_trips.values().min().copied().unwrap_or_default();
            let is_suspected =
                is_coordinator && min_distance >= Duration::from_millis(config.slow_latency_ms);
            let entries = directory.iter_site_nodes(&membership.context.site);
            let hosts = entries.filter(|entry| is_suspected && entry.is_available_host());
            let node_ids = hosts.map(|entry| entry.record.node_id()).filter(|node_id| *node_id != own_id);
            Vec::from_iter(node_ids.take(MAX_PINGED_HOST_COUNT).cloned())
        };
        let start_time = membership.get_time();
        let pings = hosts.iter().map(async |host| {
            send_request(&membership.context, host, Ping, config.get_node_timeout()).await.ok()?;
            Some(membership.get_time() - start_time)
        });
        let round_trip = join_all(pings).await.into_iter().flatten().min();
        cluster.slow_node_detector.lock().handle_site_round_trip(round_trip.unwrap_or_default());
    }
}

/// Publishes the findings. That changes the directory, which starts the hand-over of a host on probation.
async fn observe_relays(cluster: &Cluster, observed: &Notify, compared: &Notify) {
    let membership = &cluster.membership;
    let (mut reported_nodes, mut published_nodes, mut list_number) = (Vec::new(), Vec::new(), 0);
    loop {
        _ = tokio::time::timeout(CHECK_INTERVAL, compared.notified()).await;
        let latencies =
            cluster.get_owned_log().map_or_else(Vec::new, |owned| owned.log.get_relay_latencies());
        let (relays, site_view) = {
            let directory = membership.read_directory();
            let relays = latencies
                .into_iter()
                .filter_map(|relay| Some((directory.get_node(&relay.node_id)?.record.site.clone(), relay)));
            (Vec::from_iter(relays), directory.site_view().clone())
        };
        let nodes = {
            let (mut detector, now) = (cluster.slow_node_detector.lock(), membership.get_time());
            for (site, &round_trip) in &site_view.round_trips {
                detector.handle_round_trip(now, site, round_trip);
            }
            detector.handle_round_trip(now, &membership.context.site, Duration::ZERO);
            detector.handle_latencies(now, relays);
            detector.list_slow_nodes(now)
        };
        observed.notify_waiters();
        report_changes(&std::mem::replace(&mut reported_nodes, nodes.clone()), &nodes);
        if nodes != published_nodes
            && let Some(record) = membership.get_own_record()
        {
            (published_nodes, list_number) = (nodes.clone(), list_number + 1);
            let (observer, version) = (record.node_id().clone(), (record.incarnation, list_number));
            membership.publish_facts(vec![Fact::SlowNodes(Arc::new(SlowNodeList {
                observer,
                version,
                nodes,
            }))]);
        }
    }
}

fn report_changes(previous_nodes: &[SlowNode], nodes: &[SlowNode]) {
    let set_gauge = |slow: &SlowNode, latency_ms| {
        let (suspect, symptom) = (slow.node.to_string(), slow.symptom.as_str());
        metrics::gauge!("pindb_cluster_slow_node_latency_seconds", "suspect" => suspect, "symptom" => symptom)
            .set(Duration::from_millis(latency_ms));
    };
    for slow in previous_nodes.iter().filter(|slow| !nodes.contains(slow)) {
        tracing::info!(node = %slow.node, "the probation of a slow node has ended");
        set_gauge(slow, 0);
    }
    for slow in nodes.iter().filter(|slow| !previous_nodes.contains(slow)) {
        let SlowNode { node, symptom, latency_ms, peer_latency_ms, .. } = slow;
        tracing::warn!(%node, symptom = symptom.as_str(), latency_ms, peer_latency_ms, "a node is slow");
        metrics::counter!("pindb_cluster_probations_total").increment(1);
        set_gauge(slow, slow.latency_ms);
    }
}

async fn compare_with_peers(cluster: &Cluster, observed: &Notify, compared: &Notify) {
    let membership = &cluster.membership;
    let mut delay = CHECK_INTERVAL;
    loop {
        observed.notified().await;
        let is_disk_report =
            |slow: &&SlowNode| slow.symptom == Symptom::Disk && slow.node == *membership.node_id();
        let mut disk_reports =
            Vec::from_iter(membership.read_directory().iter_slow_nodes().filter(is_disk_report).cloned());
        if disk_reports.len() >= MIN_WITNESS_COUNT
            && !cluster.is_on_probation()
            && !is_store_fast(cluster).await
        {
            disk_reports.clear();
        }
        if !cluster.slow_node_detector.lock().begin_comparison(&disk_reports) {
            delay = CHECK_INTERVAL;
            continue;
        }
        let peers = fetch_peer_reports(cluster).await;
        let comparison =
            cluster.slow_node_detector.lock().finish_comparison(membership.get_time(), &disk_reports, &peers);
        if comparison == Comparison::Finished {
            compared.notify_one();
            membership.sleep_with_jitter(delay).await;
            delay = MAX_COMPARISON_DELAY.min(2 * delay);
        }
    }
}

async fn is_store_fast(cluster: &Cluster) -> bool {
    let Some(owned) = cluster.get_owned_log() else { return false };
    tokio::time::timeout(MAX_STORE_LATENCY_FOR_DISK, is_object_store_usable(cluster, &owned)).await
        == Ok(true)
}

async fn fetch_peer_reports(cluster: &Cluster) -> Vec<PeerReport> {
    let membership = &cluster.membership;
    let (own_id, own_site) = (membership.node_id(), &membership.context.site);
    let hosts = {
        let directory = membership.read_directory();
        let hosts = list_nearby_hosts(&directory, own_id, |host| host.node_id() != own_id).into_iter();
        let peers =
            hosts.enumerate().filter(|(index, host)| *index < MIN_PEER_COUNT || host.site == *own_site);
        Vec::from_iter(peers.map(|(_, host)| host.clone()))
    };
    let requests = hosts.iter().map(async |host| {
        // A slow host needs several of its own delays for a handshake.
        let timeout = membership.get_reply_timeout(host.node_id()).max(membership.config.get_node_timeout());
        let report = send_request(&membership.context, host.node_id(), GetHostReport, timeout).await.ok();
        PeerReport { node_id: host.node_id().clone(), is_in_site: host.site == *own_site, report }
    });
    join_all(requests).await
}
