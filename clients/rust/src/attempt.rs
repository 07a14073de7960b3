//! One transmission of a request to one node, and whether the request can still count on it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::node::Node;
use crate::outbox::PendingReply;
use crate::retry_budget::Token;
use crate::route_table::Route;

/// On a slow link a larger body delays the pings behind it, so silence does not show that its connection has failed.
pub(crate) const MAX_SMALL_BODY_BYTES: usize = 64 << 10;
/// An attempt that has not failed within this time counts as accepted, so a long call does not keep its token.
pub(crate) const REFUND_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct Attempt {
    pub node: Arc<Node>,
    /// Whether the route named `node` as the owner when the attempt started.
    pub is_direct: bool,
    /// Whether `attempt_timeout` has passed, after which the request no longer counts on a response.
    pub is_overdue: bool,
    pub has_large_body: bool,
    /// Whether only the owner can answer, so that no other node is a way around a slow one.
    pub needs_owner: bool,
    /// The token that the attempt has spent, and when its refund is due.
    pub token: Option<(Token, Instant)>,
    pub reply: PendingReply,
}

impl Attempt {
    pub fn is_sent(&self) -> bool {
        self.reply.get_progress().is_some()
    }

    /// Leaves the connection on which this attempt failed, if a TCP load balancer may have chosen its node.
    pub fn replace_connection(&self) {
        if let Some(progress) =
            self.reply.get_progress().filter(|_| self.node.is_configured && !self.is_direct)
        {
            self.node.replace_connection(progress.link_id);
        }
    }

    pub fn is_replaced(&self, route: Option<&Route>) -> bool {
        self.is_direct && route.is_some_and(|route| route.owner.is_some() && !route.is_owner(&self.node))
    }

    pub fn is_on_owner(&self, route: Option<&Route>) -> bool {
        route.is_some_and(|route| route.is_owner(&self.node))
    }

    fn may_delay_pings(&self) -> bool {
        self.has_large_body && self.is_sent()
    }

    /// Whether the attempt's node is the owner, and silent. It may only be slow, and any other node would forward to it.
    pub fn is_on_silent_owner(&self, route: Option<&Route>) -> bool {
        self.needs_owner && self.is_on_owner(route) && !self.may_delay_pings() && self.node.is_silent()
    }

    /// Whether the attempt's node is unusable, unless as a silent owner, or has been replaced as the owner.
    pub fn is_stalled(&self, route: Option<&Route>) -> bool {
        (!self.node.is_usable() && !self.may_delay_pings() && !self.is_on_silent_owner(route))
            || self.is_replaced(route)
    }

    pub fn refund_token_if_due(&mut self, now: Instant) {
        let Some((token, _)) = self.token.take_if(|(_, refund_time)| *refund_time <= now) else { return };
        let activity_time = self.reply.get_progress().map(|progress| *progress.activity_time.lock());
        match activity_time.filter(|_| self.node.is_usable()).unwrap_or(now) + REFUND_DELAY {
            refund_time if refund_time <= now => token.refund(false),
            refund_time => self.token = Some((token, refund_time)),
        }
    }
}
