//! Finds the hosts that could take over another's partitions, and asks them for their spare capacity.
//!
//! The directory learns of a failure only after seconds, so a reply is also the proof that a host is alive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pindb_protocol::{NodeId, PartitionId, SiteId};
use tokio::time::{Instant, timeout_at};

use crate::directory::{Directory, NodeEntry};
use crate::fact::compute_hash;
use crate::membership::Membership;
use crate::messages::{GetSpareCores, send_request};
use crate::node_record::NodeRecord;

/// Each request can cost a TLS handshake.
const REQUESTS_PER_ROUND: usize = 40;
const MAX_ROUNDS: usize = 3;
/// The rest of the first round goes to other sites, since the previous owner's may have failed as a whole.
const MAX_HOME_CANDIDATES: usize = 32;
const CANDIDATES_PER_PIN: usize = 2;
/// With fewer offers than this, another round follows.
pub(super) const SUFFICIENT_OFFER_COUNT: usize = 20;
/// This many of the nearest sites are equally preferred, so that they share the load of a failed site.
const SITES_PER_TIER: usize = 8;
/// A first request takes four round trips with its handshakes.
const ROUND_TRIPS_PER_REPLY: u32 = 5;
/// A round ends when its replies are due and none has arrived for this long.
const QUIET_PERIOD: Duration = Duration::from_millis(60);

pub(super) struct Offer {
    pub host: Arc<NodeRecord>,
    pub spare_cores: f64,
}

/// Lists eligible hosts in the order of preference: the site of `previous_owner`, then the nearest other sites in
/// turn. Each host starts at its own relative position in every site, so the hosts of a failed site get different
/// successors without agreeing on them.
pub(crate) fn list_nearby_hosts<'a>(
    directory: &'a Directory,
    previous_owner: &NodeId,
    is_eligible: impl Fn(&NodeRecord) -> bool,
) -> Vec<&'a Arc<NodeRecord>> {
    let owner = directory.get_node(previous_owner).map(|entry| &entry.record);
    let is_home = |site: &SiteId| owner.is_some_and(|owner| owner.site == *site);
    let relays =
        owner.into_iter().flat_map(|owner| &owner.relays).filter_map(|relay| directory.get_node(relay));
    let relay_sites: Vec<&SiteId> = relays.map(|entry| &entry.record.site).collect();
    let mut sites: Vec<&SiteId> = directory.iter_sites().collect();
    sites.sort_by_key(|&site| {
        let round_trip = directory.site_view().round_trips.get(site);
        (!is_home(site), !relay_sites.contains(&site), round_trip.copied().unwrap_or_default())
    });

    let mut owner_position = 0;
    let mut ranked_hosts = Vec::new();
    for (site_index, &site) in sites.iter().enumerate() {
        let is_ranked =
            |entry: &&NodeEntry| entry.record.is_host && (is_home(site) || entry.is_available_host());
        let entries: Vec<&NodeEntry> = directory.iter_site_nodes(site).filter(is_ranked).collect();
        let get_position = |index: usize| (((index as u64) << u32::BITS) / entries.len() as u64) as u32;
        if let Some(index) = entries.iter().position(|entry| entry.record.node_id() == previous_owner) {
            owner_position = get_position(index);
        }
        for (index, entry) in entries.iter().enumerate() {
            if entry.is_available_host() && is_eligible(&entry.record) {
                let distance = get_position(index).wrapping_sub(owner_position);
                let rank =
                    (site_index.div_ceil(SITES_PER_TIER), distance, compute_hash((previous_owner, site)));
                ranked_hosts.push((rank, &entry.record));
            }
        }
    }
    ranked_hosts.sort_by_key(|&(rank, _)| rank);
    ranked_hosts.into_iter().map(|(_, host)| host).collect()
}

/// Lists the eligible targets of the pins in `partitions`, and then nearby hosts.
pub(super) fn list_candidates(
    directory: &Directory,
    previous_owner: &NodeId,
    partitions: &[PartitionId],
    is_eligible: impl Fn(&NodeRecord) -> bool,
) -> Vec<Arc<NodeRecord>> {
    let home_site = directory.get_node(previous_owner).map(|entry| &entry.record.site);
    let mut hosts = list_nearby_hosts(directory, previous_owner, is_eligible);
    let mut candidates = Vec::new();
    for (_, target) in partitions.iter().filter_map(|partition| directory.pins().find_pin(partition)) {
        candidates.extend(hosts.extract_if(.., |host| target.matches(host)).take(CANDIDATES_PER_PIN));
    }
    let (home_hosts, other_hosts): (Vec<_>, Vec<_>) =
        hosts.into_iter().partition(|host| Some(&host.site) == home_site);
    let (first_home_hosts, last_home_hosts) = home_hosts.split_at(home_hosts.len().min(MAX_HOME_CANDIDATES));
    candidates.extend([first_home_hosts, &other_hosts, last_home_hosts].concat());
    candidates.into_iter().take(MAX_ROUNDS * REQUESTS_PER_ROUND).cloned().collect()
}

/// Returns the candidates that accept partitions, in their order. It does not wait for a minority that is silent.
pub(super) async fn collect_offers(membership: &Membership, candidates: &[Arc<NodeRecord>]) -> Vec<Offer> {
    let mut requests = FuturesUnordered::new();
    let mut offers = BTreeMap::new();
    let mut request_count = 0;
    for hosts in candidates.chunks(REQUESTS_PER_ROUND) {
        let start_time = Instant::now();
        let (mut due_time, mut overdue_time) = (start_time, start_time);
        for host in hosts {
            let round_trip = membership.read_directory().site_view().round_trips.get(&host.site).copied();
            let reply_timeout = membership.get_reply_timeout(host.node_id());
            due_time = due_time.max(start_time + ROUND_TRIPS_PER_REPLY * round_trip.unwrap_or_default());
            overdue_time = overdue_time.max(start_time + reply_timeout);
            let (index, timeout) = (request_count, reply_timeout.max(membership.config.get_node_timeout()));
            requests.push(async move {
                (index, send_request(&membership.context, host.node_id(), GetSpareCores, timeout).await)
            });
            request_count += 1;
        }
        loop {
            let needs_majority = request_count == candidates.len() && offers.len() < SUFFICIENT_OFFER_COUNT;
            let end_time =
                if needs_majority && 2 * requests.len() >= request_count { overdue_time } else { due_time };
            let reply = match offers.is_empty() {
                true => requests.next().await,
                false => timeout_at(end_time.max(Instant::now() + QUIET_PERIOD), requests.next())
                    .await
                    .ok()
                    .flatten(),
            };
            let Some((index, reply)) = reply else { break };
            if let Ok(Ok(spare_cores)) = reply {
                offers.insert(index, Offer { host: candidates[index].clone(), spare_cores });
            }
        }
        if offers.len() >= SUFFICIENT_OFFER_COUNT {
            break;
        }
    }
    offers.into_values().collect()
}
