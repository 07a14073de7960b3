//! Chooses a host's relays by site, round trip and load.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{ENSEMBLE_SIZE, Mutation, NodeId, NodeInstance, SiteId, WRITE_QUORUM};
use pindb_replication::RelaySelector;

use super::site_backoffs::{SiteBackoffs, SiteFailures};
use crate::Cluster;
use crate::directory::{Directory, NodeEntry};
use crate::fact::compute_hash;
use crate::node_record::NodeState;

/// Sites whose round trips differ by less than this, or by less than a fifth, are equally near.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(3);
/// The least loaded of this many relays of a site is chosen.
const LOAD_CHOICE_COUNT: usize = 3;
/// With at most this many members in the host's site, the other sites can recover its log by themselves.
const OWN_SITE_LIMIT: usize = WRITE_QUORUM - 1;

impl Cluster {
    /// Whether `OWN_SITE_LIMIT` applies, which it does if the other sites could take over this site's partitions: they
    /// are two or more, and have more than a quorum of relays, since a host is not its own relay. A relay that is down,
    /// unreachable or absent may be running, so it counts.
    pub(crate) fn has_own_site_limit(&self) -> bool {
        // In this order, a relay that joins between the two listings is not omitted.
        let absent_sites = self.list_absent_relay_sites();
        let directory = self.membership.read_directory();
        let relays = directory.iter_nodes().filter(|entry| {
            entry.record.is_relay
                && matches!(entry.record.state, NodeState::Active | NodeState::Down)
                && (entry.is_available() || !Mutation::LiftOwnSiteLimit.is_active())
        });
        let relay_sites = relays.map(|entry| &entry.record.site).chain(&absent_sites);
        let mut sites = BTreeSet::new();
        relay_sites.filter(|site| **site != self.membership.context.site).enumerate().any(|(index, site)| {
            sites.insert(site);
            sites.len() >= 2 && index >= WRITE_QUORUM
        })
    }

    /// Whether `OWN_SITE_LIMIT` keeps this host from a quorum of its own site's relays.
    pub(crate) fn is_local_quorum_forbidden(&self) -> bool {
        let membership = &self.membership;
        let is_local_candidate = |entry: &&NodeEntry| {
            entry.record.is_relay && entry.is_available() && entry.record.node_id() != membership.node_id()
        };
        let site = &membership.context.site;
        let candidate_count =
            membership.read_directory().iter_site_nodes(site).filter(is_local_candidate).count();
        candidate_count >= WRITE_QUORUM && self.has_own_site_limit()
    }
}

pub(crate) struct DirectorySelector {
    cluster: Arc<Cluster>,
    backoffs: Mutex<SiteBackoffs>,
}

impl DirectorySelector {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, backoffs: Mutex::default() }
    }
}

impl RelaySelector for DirectorySelector {
    fn select_relays(&self, current: &[NodeInstance], excluded: &[NodeInstance]) -> Vec<NodeInstance> {
        let (membership, recorded) = (&self.cluster.membership, &self.cluster.get_relays());
        let (now, has_own_site_limit) = (membership.get_time(), self.cluster.has_own_site_limit());
        let slow_nodes = self.cluster.slow_node_detector.lock().list_slow_nodes(now);
        let mut backoffs = self.backoffs.lock();
        backoffs.record_outcomes(current, excluded, recorded, now);
        let directory = &membership.read_directory();
        let selection = Selection {
            directory,
            host: membership.node_id(),
            host_site: &membership.context.site,
            has_own_site_limit,
            current,
            excluded,
            recorded,
            backoffs: &backoffs,
            now,
        };
        let slow_relays = slow_nodes.into_iter().map(|slow| slow.node).collect();
        let relays = selection.select_fast_relays(membership.get_stable_time(), slow_relays);
        for relay in relays.iter().filter(|relay| !current.contains(relay)) {
            let entry = directory.get_node(&relay.node_id).expect("a new relay comes from the directory");
            backoffs.add_candidate(relay.clone(), entry.record.site.clone());
        }
        relays
    }

    fn get_round_trip(&self, relay: &NodeId) -> Duration {
        self.cluster.membership.get_idle_round_trip(relay)
    }

    /// An absent node counts as a relay, since its roles are unknown.
    fn has_remote_relays(&self) -> bool {
        let membership = &self.cluster.membership;
        // In this order, a relay that joins between the two checks is not omitted.
        if self.cluster.has_absent_remote_nodes() {
            return true;
        }
        let directory = membership.read_directory();
        let sites = directory.iter_sites().filter(|site| **site != membership.context.site);
        let mut nodes = sites.flat_map(|site| directory.iter_site_nodes(site));
        nodes.any(|entry| entry.record.is_relay && entry.record.state != NodeState::Removed)
    }
}

#[derive(Clone, Copy)]
struct Selection<'a> {
    directory: &'a Directory,
    host: &'a NodeId,
    host_site: &'a SiteId,
    has_own_site_limit: bool,
    current: &'a [NodeInstance],
    excluded: &'a [NodeInstance],
    /// The ensemble in the log's manifest.
    recorded: &'a [NodeId],
    backoffs: &'a SiteBackoffs,
    now: Duration,
}

struct SiteOption<'a> {
    site: &'a SiteId,
    round_trip: Duration,
    /// Current members that are not selected yet.
    members: Vec<&'a NodeInstance>,
    /// Other eligible relays that are not selected yet, up to `ENSEMBLE_SIZE`.
    candidate_count: usize,
    selected_count: usize,
    failures: SiteFailures,
}

impl<'a> Selection<'a> {
    /// Avoids each of `slow_relays` whose absence leaves the ensemble as large, and as tolerant of a site's loss. Slow
    /// members stay while a quorum does not need them.
    fn select_fast_relays(&self, stable_time: Duration, slow_relays: Vec<NodeId>) -> Vec<NodeInstance> {
        let is_member = |node_id: &NodeId| self.current.iter().any(|member| member.node_id == *node_id);
        let (mut slow_members, slow_candidates): (Vec<_>, Vec<_>) =
            slow_relays.into_iter().partition(is_member);
        if self.current.len() >= slow_members.len() + WRITE_QUORUM {
            slow_members.clear();
        }
        let mut relays = self.select_relays(stable_time);
        let (mut current, mut excluded) = (self.current.to_vec(), self.excluded.to_vec());
        // Candidates come first, so that no slow member is replaced by another slow relay.
        for entry in slow_candidates.iter().chain(&slow_members).filter_map(|id| self.directory.get_node(id))
        {
            let (mut next_current, mut next_excluded) = (current.clone(), excluded.clone());
            next_current.retain(|member| member.node_id != *entry.record.node_id());
            next_excluded.push(entry.record.instance.clone());
            let selection = Selection { current: &next_current, excluded: &next_excluded, ..*self };
            let next_relays = selection.select_relays(stable_time);
            if next_relays.len() >= relays.len()
                && self.rate_site_risk(&next_relays) <= self.rate_site_risk(&relays)
            {
                (relays, current, excluded) = (next_relays, next_current, next_excluded);
            }
        }
        relays
    }

    /// Whether the host's own site has a quorum of `relays`, and the largest count of a site that has one.
    fn rate_site_risk(&self, relays: &[NodeInstance]) -> (bool, Option<usize>) {
        let mut counts = BTreeMap::new();
        for entry in relays.iter().filter_map(|relay| self.directory.get_node(&relay.node_id)) {
            *counts.entry(&entry.record.site).or_default() += 1;
        }
        counts.retain(|_, count| *count >= WRITE_QUORUM);
        (counts.contains_key(self.host_site), counts.into_values().max())
    }

    /// A relay that became available after `stable_time` fills a vacancy, but displaces no member.
    fn select_relays(&self, stable_time: Duration) -> Vec<NodeInstance> {
        let local_count = self.iter_retained_members().filter(|(_, site)| *site == self.host_site).count();
        let has_vacancy = self.iter_retained_members().count() < ENSEMBLE_SIZE
            || self.has_own_site_limit && local_count > OWN_SITE_LIMIT;
        let mut relays = self.select_by_site(if has_vacancy { Duration::MAX } else { stable_time });
        // Draining members stay until they can be replaced without losing the quorum.
        for member in self.current {
            if relays.len() < WRITE_QUORUM && !relays.contains(member) {
                relays.push(member.clone());
            }
        }
        relays
    }

    /// The log's writer knows better than the directory whether a member is alive, so `Down` is ignored.
    fn iter_retained_members(&self) -> impl Iterator<Item = (&'a NodeInstance, &'a SiteId)> {
        self.current.iter().filter_map(|member| {
            let record = &self.directory.get_node(&member.node_id)?.record;
            (record.is_relay && matches!(record.state, NodeState::Active | NodeState::Down))
                .then_some((member, &record.site))
        })
    }

    fn iter_candidates(&self, site: &SiteId, stable_time: Duration) -> impl Iterator<Item = &'a NodeEntry> {
        self.directory.iter_site_nodes(site).filter(move |entry| {
            let record = &entry.record;
            record.is_relay
                && entry.is_available()
                && entry.available_since <= stable_time
                && record.node_id() != self.host
                && !self.excluded.contains(&record.instance)
                && self.current.iter().all(|member| member.node_id != *record.node_id())
        })
    }

    /// Lists the sites with a relay, starting after the host's own, so that equally near sites share the load.
    fn list_site_options(&self, stable_time: Duration) -> Vec<SiteOption<'a>> {
        let retained: Vec<_> = self.iter_retained_members().collect();
        let mut sites: Vec<&SiteId> = self.directory.iter_sites().collect();
        let own_end = sites.partition_point(|&site| site <= self.host_site);
        sites.rotate_left(own_end);
        let options = sites.into_iter().map(|site| SiteOption {
            site,
            // A site that is not measured yet is assumed to be far.
            round_trip: *self.directory.site_view().round_trips.get(site).unwrap_or(&Duration::from_secs(1)),
            members: retained.iter().filter(|member| member.1 == site).map(|member| member.0).collect(),
            candidate_count: self.iter_candidates(site, stable_time).take(ENSEMBLE_SIZE).count(),
            selected_count: 0,
            failures: self.backoffs.get_failures(site),
        });
        options.filter(|option| option.members.len() + option.candidate_count > 0).collect()
    }

    /// Takes one relay from each site, nearest first and the host's own last, before any site gets another.
    ///
    /// A failing site gets a new member only after its backoff, unless the quorum needs one. While the recorded ensemble
    /// lacks a member, such a site also comes last, since a further failure would delay the repair.
    fn select_by_site(&self, stable_time: Duration) -> Vec<NodeInstance> {
        let mut options = self.list_site_options(stable_time);
        let recorded_members =
            self.iter_retained_members().filter(|(member, _)| self.recorded.contains(&member.node_id));
        let needs_repair = recorded_members.count() < ENSEMBLE_SIZE;
        let is_at_limit = |option: &SiteOption| {
            let has_limit = self.has_own_site_limit && option.site == self.host_site;
            (has_limit || Mutation::CapEverySite.is_active()) && option.selected_count >= OWN_SITE_LIMIT
        };
        let get_tier = |option: &SiteOption| {
            let is_last = option.members.is_empty()
                && (option.failures.is_in_backoff(self.now) || needs_repair && option.failures.is_failing());
            let failure_count = if is_last { option.failures.count } else { 0 };
            (failure_count, is_at_limit(option), option.selected_count, option.site == self.host_site)
        };
        let mut relays = Vec::new();
        while relays.len() < ENSEMBLE_SIZE {
            options.retain(|option| {
                let is_postponed = option.failures.is_in_backoff(self.now) && relays.len() >= WRITE_QUORUM;
                !option.members.is_empty()
                    || option.candidate_count > 0 && !is_at_limit(option) && !is_postponed
            });
            let Some((tier, nearest)) =
                options.iter().map(|option| (get_tier(option), option.round_trip)).min()
            else {
                break;
            };
            // A site with a member has twice the tolerance, so that noise never changes an ensemble.
            let tolerance = ROUND_TRIP_TOLERANCE.max(nearest / 5);
            let option = options
                .iter_mut()
                .filter(|option| {
                    let margin = if option.members.is_empty() { tolerance / 2 } else { tolerance };
                    get_tier(option) == tier && option.round_trip <= nearest + margin
                })
                .min_by_key(|option| option.members.is_empty())
                .expect("the nearest option passes the filter");
            option.selected_count += 1;
            let relay = option.members.pop().cloned().unwrap_or_else(|| {
                option.candidate_count -= 1;
                self.choose_in_site(option.site, stable_time, &relays)
            });
            relays.push(relay);
        }
        relays
    }

    /// The hosts of one site start at consecutive relays, which spreads them evenly even when all choose at once.
    fn choose_in_site(
        &self,
        site: &SiteId,
        stable_time: Duration,
        selected: &[NodeInstance],
    ) -> NodeInstance {
        let candidates: Vec<&NodeInstance> = self
            .iter_candidates(site, stable_time)
            .map(|entry| &entry.record.instance)
            .filter(|instance| !selected.contains(instance))
            .collect();
        let site_hosts = self.directory.iter_site_nodes(self.host_site).filter(|entry| entry.record.is_host);
        let host_rank = site_hosts.take_while(|entry| entry.record.node_id() < self.host).count();
        // After a failure the relays take turns, since an unreachable one is likely to be the least loaded.
        let failure_count = self.backoffs.get_failures(site).count as usize;
        let choice_count = if failure_count > 0 { 1 } else { LOAD_CHOICE_COUNT.min(candidates.len()) };
        let start =
            (compute_hash(self.host_site) as u32 as usize + host_rank + failure_count) % candidates.len();
        let choices = candidates.iter().cycle().skip(start).take(choice_count);
        // Below the usual load the first choice stands, since the counts lag while many hosts choose.
        let get_load =
            |relay: &&&NodeInstance| self.directory.count_relayed_logs(&relay.node_id).max(ENSEMBLE_SIZE - 1);
        let relay = choices.min_by_key(get_load);
        (*relay.expect("the site has a candidate")).clone()
    }
}
