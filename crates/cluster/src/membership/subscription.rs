//! The receiving end of a coordinator's change feed.

use std::time::Duration;

use pindb_protocol::NodeId;
use pindb_transport::{RequestError, Voucher};
use rustc_hash::FxHashSet;

use super::Membership;
use crate::fact::{BUCKET_COUNT, Fact};
use crate::messages::{
    Cursor, NotCoordinator, Poll, PollWithVouchers, RequestBody, Subscriber, Synchronize,
    SynchronizeWithVouchers, send_request,
};

/// The delay after a reply with facts. Facts that arrive meanwhile share the next reply.
const BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// A whole directory is a few megabytes.
const SYNCHRONIZE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum SubscriptionError {
    #[error("the node is not a coordinator")]
    NotCoordinator,
    #[error(transparent)]
    Unreachable(#[from] RequestError),
}

impl From<NotCoordinator> for SubscriptionError {
    fn from(_: NotCoordinator) -> Self {
        Self::NotCoordinator
    }
}

pub(super) struct Subscription<'a> {
    membership: &'a Membership,
    source: &'a NodeId,
    subscriber: Subscriber,
    cursor: Option<Cursor>,
}

impl<'a> Subscription<'a> {
    pub fn new(membership: &'a Membership, source: &'a NodeId, subscriber: Subscriber) -> Self {
        Self { membership, source, subscriber, cursor: None }
    }

    pub fn is_synchronized(&self) -> bool {
        self.cursor.is_some()
    }

    fn apply_facts(&self, facts: Vec<Fact>) {
        let context = &self.membership.context;
        // Other sites may follow only one of a site's two coordinators.
        if self.subscriber != Subscriber::Member
            && context.network.get_address(self.source).is_some_and(|address| address.site == context.site)
        {
            self.membership.republish_facts(facts);
        } else {
            self.membership.apply_facts(facts);
        }
    }

    /// Sends `request`, and accepts the reply's vouchers.
    async fn request_facts<T>(
        &self,
        request: impl RequestBody<Reply = Result<(T, Vec<Voucher>), NotCoordinator>>,
        timeout: Duration,
    ) -> Result<T, SubscriptionError> {
        let context = &self.membership.context;
        let (reply, vouchers) = send_request(context, self.source, request, timeout).await??;
        context.network.accepted_peers().accept_vouchers(&vouchers);
        Ok(reply)
    }

    /// Waits for the next facts or heartbeat, and applies it. Returns the round trip of the request.
    pub async fn poll_facts(&mut self) -> Result<Duration, SubscriptionError> {
        let membership = self.membership;
        let site_view_hash = membership.read_directory().site_view_hash();
        let poll = Poll { subscriber: self.subscriber.clone(), cursor: self.cursor, site_view_hash };
        let start_time = membership.get_time();
        let timeout = membership.config.get_node_timeout();
        let reply = self.request_facts(PollWithVouchers(poll), timeout).await?;
        let round_trip = membership.get_time().saturating_sub(start_time).saturating_sub(reply.held_for);
        *membership.contact_time.lock() = membership.get_time();
        membership.record_round_trip(self.source, round_trip.min(timeout));
        self.cursor = reply.cursor;
        let has_changes = reply.site_view.is_some() || !reply.facts.is_empty();
        if let Some(view) = reply.site_view {
            membership.set_site_view(view);
        }
        if has_changes {
            self.apply_facts(reply.facts);
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
        Ok(round_trip)
    }

    /// Fetches the facts that this node lacks. A member also publishes those that its coordinator lacks.
    pub async fn synchronize(&mut self) -> Result<(), SubscriptionError> {
        let membership = self.membership;
        let request = Synchronize { digests: membership.read_directory().compute_digests() };
        let mut reply = self.request_facts(SynchronizeWithVouchers(request), SYNCHRONIZE_TIMEOUT).await?;
        reply.is_bucket_different.resize(BUCKET_COUNT, true);
        let received: FxHashSet<u64> = reply.facts.iter().map(Fact::compute_digest).collect();
        self.apply_facts(reply.facts);
        self.cursor = Some(reply.cursor);
        if self.subscriber == Subscriber::Member {
            let missing_facts = membership.read_directory().collect_facts(|fact| {
                reply.is_bucket_different[fact.get_bucket()] && !received.contains(&fact.compute_digest())
            });
            membership.publish_facts(missing_facts);
        }
        Ok(())
    }
}
