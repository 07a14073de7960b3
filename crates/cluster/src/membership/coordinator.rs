//! The coordinator role: it serves the change feed and tracks the liveness of its site's nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use pindb_archive::Archive;
use pindb_executor::TaskScope;
use pindb_protocol::{Mutation, NodeId, NodeInstance, ProtocolVersion, SiteId};

use super::Membership;
use super::change_feed::ChangeFeed;
use super::peers::Peers;
use crate::fact::Fact;
use crate::messages::{
    ForwardPing, Notify, Ping, Poll, PollReply, Subscriber, Synchronize, SynchronizeReply, send_message,
    send_request,
};
use crate::node_record::{NodeRecord, NodeState};

const PING_FORWARDER_COUNT: usize = 2;

pub(crate) struct Coordinator {
    term: u64,
    pub(super) feed: ChangeFeed,
    peers: Arc<Peers>,
    /// The monotonic time at which each node of the site was last heard.
    member_times: Mutex<BTreeMap<NodeId, Duration>>,
    /// Cancelled when the node gives up the role.
    tasks: TaskScope,
}

/// Acts as the site's coordinator until one with a higher term appears or the node resigns.
pub(super) async fn run_coordinator(
    membership: &Arc<Membership>,
    archive: &Archive,
    term: u64,
    known_peers: &[(NodeId, SiteId)],
) {
    tracing::info!(site = %membership.context.site, term, "this node is the coordinator of its site");
    let tasks = membership.context.tasks.child();
    let coordinator = Arc::new(Coordinator {
        term,
        feed: ChangeFeed::new(membership.context.environment.generate_random()),
        peers: Arc::new(Peers::new(term, tasks.clone())),
        member_times: Mutex::default(),
        tasks,
    });
    *membership.coordinator.lock() = Some(coordinator.clone());
    let unsent_facts = std::mem::take(&mut *membership.outbox.lock());
    coordinator.feed.append_facts(unsent_facts.into(), true, membership.get_time());
    membership.update_own_record(|record| record.is_coordinator = true);
    // A predecessor that still runs steps down at the first poll of this term.
    for (node_id, site) in known_peers {
        let known_term = if *site == membership.context.site { term - 1 } else { 0 };
        coordinator.peers.add_peer(membership, node_id, site, known_term);
    }
    tokio::select! {
        biased;
        () = coordinator.tasks.wait_until_cancelled() => {}
        () = coordinator.peers.discover_peers(membership, archive) => {}
        () = coordinator.peers.repair_directory(membership) => {}
        () = coordinator.peers.maintain_site_view(membership, &coordinator.feed) => {}
        () = coordinator.monitor_members(membership) => {}
    }
    *membership.coordinator.lock() = None;
    coordinator.feed.wake_members();
    membership.update_own_record(|record| record.is_coordinator = false);
    tracing::info!(term, "this node is no longer the coordinator of its site");
}

impl Coordinator {
    /// Gives up the role. Subscribers are sent `last_facts` directly, since they may not poll again in time.
    pub fn resign(&self, membership: &Membership, last_facts: &[Fact]) {
        let members: Vec<NodeId> = self.member_times.lock().keys().cloned().collect();
        for node_id in members.into_iter().chain(self.peers.list_connected_peers()) {
            send_message(&membership.context, &node_id, Notify { facts: last_facts.to_vec() });
        }
        self.tasks.cancel();
    }

    pub async fn handle_poll(
        &self,
        membership: &Arc<Membership>,
        instance: &NodeInstance,
        poll: Poll,
    ) -> PollReply {
        let sender = &instance.node_id;
        let start_time = membership.get_time();
        *membership.contact_time.lock() = start_time;
        match &poll.subscriber {
            Subscriber::Member => drop(self.member_times.lock().insert(sender.clone(), start_time)),
            Subscriber::Coordinator { site, term }
                if *site == membership.context.site && *term > self.term =>
            {
                self.tasks.cancel();
            }
            Subscriber::Coordinator { site, term } => self.peers.add_peer(membership, sender, site, *term),
        }
        let change = self.feed.subscribe(&poll.subscriber);
        let reply = self.build_poll_reply(membership, &poll);
        if reply.cursor.is_none() || !reply.facts.is_empty() || reply.site_view.is_some() {
            return reply;
        }
        let _ = tokio::time::timeout(membership.config.get_heartbeat_interval(), change).await;
        let mut reply = self.build_poll_reply(membership, &poll);
        // This tells a process that its id was taken.
        let record = membership.read_directory().get_node(sender).map(|entry| entry.record.clone());
        reply.facts.extend(record.filter(|record| record.instance != *instance).map(Fact::Node));
        PollReply { held_for: membership.get_time().saturating_sub(start_time), ..reply }
    }

    fn build_poll_reply(&self, membership: &Membership, poll: &Poll) -> PollReply {
        let (cursor, facts) =
            poll.cursor.and_then(|cursor| self.feed.read_facts(cursor, &poll.subscriber)).unzip();
        // A complete view lets a member act on its directory, so it is sent only after synchronization.
        let directory = membership.read_directory();
        let needs_view =
            poll.subscriber == Subscriber::Member && directory.site_view_hash() != poll.site_view_hash;
        let site_view = (needs_view && cursor.is_some()).then(|| directory.site_view().clone());
        PollReply { cursor, facts: facts.unwrap_or_default(), site_view, held_for: Duration::ZERO }
    }

    pub fn handle_synchronize(&self, membership: &Membership, request: &Synchronize) -> SynchronizeReply {
        // Facts enter the directory before the feed, so nothing before this cursor is missing from the reply.
        let cursor = self.feed.get_end();
        let directory = membership.read_directory();
        let digests = directory.compute_digests().into_iter().enumerate();
        let is_bucket_different: Vec<bool> =
            digests.map(|(bucket, digest)| request.digests.get(bucket) != Some(&digest)).collect();
        let facts = match is_bucket_different.contains(&true) {
            true => directory.collect_facts(|fact| is_bucket_different[fact.get_bucket()]),
            false => Vec::new(),
        };
        SynchronizeReply { cursor, is_bucket_different, facts }
    }

    /// Marks a node of the site as down when it neither polls nor answers a ping.
    async fn monitor_members(&self, membership: &Membership) {
        let heartbeat_interval = membership.config.get_heartbeat_interval();
        loop {
            tokio::time::sleep(heartbeat_interval).await;
            let checks = self.find_silent_members(membership).into_iter().map(|record| async move {
                match self.ping_member(membership, &record).await {
                    Some(current) => {
                        self.member_times.lock().insert(record.node_id().clone(), membership.get_time());
                        (current != record).then_some(current)
                    }
                    None => Some(Arc::new(NodeRecord { state: NodeState::Down, ..(*record).clone() })),
                }
            });
            membership.publish_facts(join_all(checks).await.into_iter().flatten().map(Fact::Node).collect());
        }
    }

    /// Another coordinator of this site may lack only its link to this one, so the nearest other sites ping it too.
    async fn ping_member(&self, membership: &Membership, record: &NodeRecord) -> Option<Arc<NodeRecord>> {
        let (context, timeout) = (&membership.context, membership.config.get_heartbeat_interval());
        let can_forward = record.is_coordinator
            && context.network.accepted_peers().get_cluster_version() >= ProtocolVersion::V5
            && !Mutation::SkipForwardedPings.is_active();
        let mut forwarders = if can_forward { self.peers.list_connected_peers() } else { Vec::new() };
        forwarders.sort_by_cached_key(|node_id| membership.get_reply_timeout(node_id));
        let forwarded_pings = forwarders.iter().take(PING_FORWARDER_COUNT).map(|forwarder| {
            send_request(context, forwarder, ForwardPing { node_id: record.node_id().clone() }, timeout)
        });
        let (reply, forwarded_replies) =
            futures::join!(send_request(context, record.node_id(), Ping, timeout), join_all(forwarded_pings));
        [reply].into_iter().chain(forwarded_replies).find_map(|reply| reply.ok()?)
    }

    fn find_silent_members(&self, membership: &Membership) -> Vec<Arc<NodeRecord>> {
        let now = membership.get_time();
        let max_silence = membership.config.get_node_timeout() - membership.config.get_heartbeat_interval();
        let directory = membership.read_directory();
        let mut member_times = self.member_times.lock();
        directory
            .iter_site_nodes(&membership.context.site)
            .map(|entry| &entry.record)
            .filter(|record| record.state.is_running() && record.node_id() != membership.node_id())
            .filter(|record| *member_times.entry(record.node_id().clone()).or_insert(now) + max_silence < now)
            .cloned()
            .collect()
    }
}
