//! One host's judgement of its relays and of itself, as a state machine without I/O.
//!
//! A suspect's lower tercile is compared with its peers' upper terciles. When all become slow or recover together, the
//! peers' values therefore rise before the suspect's, and fall after it.

use std::collections::BTreeMap;
use std::time::Duration;

use pindb_protocol::{LatencyRange, Mutation, NodeId, RelayLatency, SiteId, WRITE_QUORUM};
use serde::{Deserialize, Serialize};

use super::probation::Probation;
use super::{SlowNode, Symptom};

/// A slow node's latency is at least this multiple of its peers'.
const SLOWNESS_FACTOR: u32 = 4;
/// No relay is slow on the evidence of fewer other relays, and no disk on that of fewer observers.
pub(super) const MIN_WITNESS_COUNT: usize = 2;
/// One in this many of a site's hosts may be on probation, and at least one.
const SITE_HOSTS_PER_PROBATION: usize = 4;
/// The same for all peers. In small sites, the limit of each site would leave no host to take the partitions.
const NEARBY_HOSTS_PER_PROBATION: usize = 2;
/// A slow coordinator inflates the measured round trips of its site, so the lowest one counts for this long.
const DISTANCE_LIFETIME: Duration = Duration::from_secs(3600);
/// One pause delays fewer round trips than this.
const SITE_ROUND_TRIP_COUNT: usize = 3;

/// What a host tells a peer that suspects itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HostReport {
    /// The upper tercile of its fastest relay's heartbeats. `None` without a quorum of measured relays.
    pub latency: Option<Duration>,
    pub is_on_probation: bool,
    /// Whether the host may be about to start a probation.
    pub is_candidate: bool,
}

/// A host's part in the competition for its site's limited number of probations.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Candidacy {
    None,
    Announced,
    /// Others take precedence. The host goes on comparing, but its peers do not count it.
    Withdrawn,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Comparison {
    Finished,
    /// The host is slow and may get a probation, so it compares again without backoff.
    Pending,
}

pub(crate) struct PeerReport {
    pub node_id: NodeId,
    pub is_in_site: bool,
    /// `None` if the peer did not answer.
    pub report: Option<HostReport>,
}

pub(crate) struct SlowNodeDetector {
    own_id: NodeId,
    /// A lower latency is never slow.
    min_latency: Duration,
    /// The lowest round trip to each site, and when it was last measured.
    distances: BTreeMap<SiteId, (Duration, Duration)>,
    /// That of the fastest relay, since a slow host delays the heartbeats of all.
    own_latency: Option<LatencyRange>,
    /// A coordinator's latest round trips to the fastest other host of its site. `distances` include its own delay, which
    /// `own_latency` therefore misses.
    site_round_trips: [Duration; SITE_ROUND_TRIP_COUNT],
    candidacy: Candidacy,
    probations: BTreeMap<NodeId, (Probation, SlowNode)>,
}

fn subtract_distance(range: LatencyRange, distance: Duration) -> LatencyRange {
    LatencyRange { low: range.low.saturating_sub(distance), high: range.high.saturating_sub(distance) }
}

impl SlowNodeDetector {
    pub fn new(own_id: NodeId, min_latency: Duration) -> Self {
        Self {
            own_id,
            min_latency,
            distances: BTreeMap::new(),
            own_latency: None,
            site_round_trips: Default::default(),
            candidacy: Candidacy::None,
            probations: BTreeMap::new(),
        }
    }

    pub fn handle_round_trip(&mut self, now: Duration, site: &SiteId, round_trip: Duration) {
        let is_kept = |&(distance, time): &(Duration, Duration)| {
            distance < round_trip && now < time + DISTANCE_LIFETIME
        };
        if !self.distances.get(site).is_some_and(is_kept) {
            self.distances.insert(site.clone(), (round_trip, now));
        }
    }

    pub fn handle_site_round_trip(&mut self, round_trip: Duration) {
        self.site_round_trips.rotate_right(1);
        self.site_round_trips[0] = round_trip;
    }

    /// The latency that this host has had for most of the recent past.
    fn get_sustained_latency(&self) -> Duration {
        let site_round_trip = self.site_round_trips.into_iter().min().unwrap_or_default();
        site_round_trip.max(self.own_latency.unwrap_or_default().low)
    }

    /// Whether a third of the recent heartbeats were late, which is half of what makes this host a suspect.
    pub fn has_late_heartbeats(&self) -> bool {
        self.own_latency.is_some_and(|latency| latency.high >= self.min_latency)
    }

    /// `relays` are the responsive members of this host's log, each with its site.
    pub fn handle_latencies(&mut self, now: Duration, relays: Vec<(SiteId, RelayLatency)>) {
        self.probations.retain(|_, (probation, _)| !probation.is_forgotten(now));
        let measured = relays.into_iter().filter_map(|(site, relay)| {
            let &(distance, _) = self.distances.get(&site)?;
            let [heartbeats, appends] =
                [relay.heartbeats, relay.appends].map(|range| subtract_distance(range, distance));
            Some(RelayLatency { heartbeats, appends, ..relay })
        });
        let relays = Vec::from_iter(measured);
        let heartbeats = || relays.iter().map(|relay| relay.heartbeats);
        self.own_latency = (heartbeats().map(|range| range.low).min())
            .zip(heartbeats().map(|range| range.high).min())
            .filter(|_| relays.len() >= WRITE_QUORUM)
            .map(|(low, high)| LatencyRange { low, high });

        let mut peer_latencies =
            Vec::from_iter(relays.iter().map(|relay| relay.heartbeats.high.max(relay.appends.high)));
        peer_latencies.sort_unstable();
        let Some(&peer_latency) = peer_latencies.get(MIN_WITNESS_COUNT - 1) else { return };
        for RelayLatency { node_id, heartbeats, appends } in relays {
            let latency = heartbeats.low.max(appends.low);
            if self.is_slower(latency, peer_latency) {
                let is_disk_slow = self.is_slower(appends.low, heartbeats.high);
                let symptom = if is_disk_slow { Symptom::Disk } else { Symptom::Relay };
                self.renew_probation(now, node_id, symptom, (latency, peer_latency));
            }
        }
    }

    fn is_slower(&self, latency: Duration, peer_latency: Duration) -> bool {
        latency >= self.min_latency
            && (latency >= SLOWNESS_FACTOR * peer_latency || Mutation::IgnorePeerLatency.is_active())
    }

    fn renew_probation(
        &mut self,
        now: Duration,
        node: NodeId,
        symptom: Symptom,
        (latency, peer_latency): (Duration, Duration),
    ) {
        let previous = self.probations.remove(&node);
        let probation = Probation::renew(previous.as_ref().map(|(probation, _)| *probation), now);
        // The evidence is published to every node, so it stays the same throughout a probation.
        let evidence = match previous {
            Some((previous, evidence)) if previous.is_running(now) => evidence,
            _ => SlowNode {
                node: node.clone(),
                observer: self.own_id.clone(),
                symptom,
                latency_ms: latency.as_millis() as u64,
                peer_latency_ms: peer_latency.as_millis() as u64,
            },
        };
        self.probations.insert(node, (probation, evidence));
    }

    /// Returns whether this host may be slow. If so, the caller asks its peers and calls `finish_comparison`.
    /// `disk_reports` are the other hosts' findings about this node's disk.
    ///
    /// A host starts a probation only if it was a candidate throughout its comparison. Of two hosts that compare at once,
    /// at least one thus counts the other.
    pub fn begin_comparison(&mut self, disk_reports: &[SlowNode]) -> bool {
        let is_suspected =
            disk_reports.len() >= MIN_WITNESS_COUNT || self.get_sustained_latency() >= self.min_latency;
        self.candidacy = match self.candidacy {
            _ if !is_suspected => Candidacy::None,
            Candidacy::None => Candidacy::Announced,
            candidacy => candidacy,
        };
        is_suspected
    }

    /// `peers` are all other hosts of this site, and some nearby ones.
    pub fn finish_comparison(
        &mut self,
        now: Duration,
        disk_reports: &[SlowNode],
        peers: &[PeerReport],
    ) -> Comparison {
        let candidacy = std::mem::replace(&mut self.candidacy, Candidacy::None);
        let Some(evidence) = self.find_evidence(disk_reports, peers) else { return Comparison::Finished };
        if !self.is_on_probation(now) {
            let site_peers = Vec::from_iter(peers.iter().filter(|peer| peer.is_in_site));
            let groups =
                [(site_peers, SITE_HOSTS_PER_PROBATION), (Vec::from_iter(peers), NEARBY_HOSTS_PER_PROBATION)];
            let is_at_limit = |counts_candidate: &dyn Fn(&NodeId) -> bool| {
                let is_rival = |peer: &PeerReport| {
                    peer.report.is_none_or(|report| {
                        report.is_on_probation || report.is_candidate && counts_candidate(&peer.node_id)
                    })
                };
                groups.iter().any(|(peers, hosts_per_probation)| {
                    let max_count = ((peers.len() + 1) / hosts_per_probation).max(1);
                    peers.iter().filter(|peer| is_rival(peer)).count() >= max_count
                })
            };
            // Lower ids take precedence, so that candidates which count each other do not all withdraw.
            if is_at_limit(&|node_id| *node_id < self.own_id) {
                self.candidacy = Candidacy::Withdrawn;
                return Comparison::Finished;
            }
            if candidacy != Candidacy::Announced || is_at_limit(&|_| true) {
                self.candidacy = Candidacy::Announced;
                return Comparison::Pending;
            }
        }
        self.renew_probation(now, self.own_id.clone(), Symptom::Host, evidence);
        Comparison::Finished
    }

    /// Returns this host's latency and its peers', if the host is slow.
    fn find_evidence(&self, disk_reports: &[SlowNode], peers: &[PeerReport]) -> Option<(Duration, Duration)> {
        // Most of the site and most of all peers must be faster. A peer without a latency counts as slow.
        let compute_median = |peers: &mut dyn Iterator<Item = &PeerReport>| {
            let latencies = peers.map(|peer| peer.report.and_then(|report| report.latency));
            let mut latencies = Vec::from_iter(latencies.map(|latency| (latency.is_none(), latency)));
            latencies.sort_unstable();
            latencies.get(latencies.len() / 2).map_or(Some(Duration::ZERO), |&(_, latency)| latency)
        };
        let site_median = compute_median(&mut peers.iter().filter(|peer| peer.is_in_site))?;
        let median = compute_median(&mut peers.iter()).filter(|_| !peers.is_empty())?;
        let (latency, peer_latency) = (self.get_sustained_latency(), site_median.max(median));
        if self.is_slower(latency, peer_latency) {
            return Some((latency, peer_latency));
        }
        let report = disk_reports.get(MIN_WITNESS_COUNT - 1)?;
        Some([report.latency_ms, report.peer_latency_ms].map(Duration::from_millis).into())
    }

    pub fn is_on_probation(&self, now: Duration) -> bool {
        self.probations.get(&self.own_id).is_some_and(|(probation, _)| probation.is_running(now))
    }

    pub fn get_report(&self, now: Duration) -> HostReport {
        HostReport {
            latency: self.own_latency.map(|latency| latency.high),
            is_on_probation: self.is_on_probation(now),
            is_candidate: self.candidacy == Candidacy::Announced,
        }
    }

    /// The nodes on probation, this one included.
    pub fn list_slow_nodes(&self, now: Duration) -> Vec<SlowNode> {
        let running = self.probations.values().filter(|(probation, _)| probation.is_running(now));
        running.map(|(_, evidence)| evidence.clone()).collect()
    }
}
