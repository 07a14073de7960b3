//! Keeps the excess calls to an overloaded handler on the nodes that they arrive at.
//!
//! Forwarding is unlimited until an owner refuses a call. Each refusal says how many calls to that handler the
//! forwarding node may have in flight, and that node refuses the rest itself. A series of calls without a reply counts
//! as the smallest grant.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_flow_control::{Credits, MIN_CREDIT_COUNT};
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, Request};
use tokio::time::Instant;

/// One entity gets half of the credits, and must still fill its queue after they have covered the round trip.
const CREDITS_PER_QUEUED_REQUEST: f64 = 3.0;
const FORWARDER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ForwardingCredits {
    /// What this node has been granted, by handler id and owner.
    received: Mutex<BTreeMap<(u64, NodeId), Credits>>,
    forwarders: Mutex<Forwarders>,
}

/// The nodes that share this node's credits.
#[derive(Default)]
struct Forwarders {
    grant_times: BTreeMap<NodeId, Instant>,
    sweep_time: Option<Instant>,
}

/// Returns its credit when it is dropped.
pub(super) struct CreditGuard<'a> {
    credits: &'a ForwardingCredits,
    key: (u64, NodeId),
    entity_hash: u64,
}

impl ForwardingCredits {
    /// Returns the share of `forwarder` in a handler's `concurrency_limit`.
    pub fn compute_grant(&self, forwarder: NodeId, concurrency_limit: f64) -> u32 {
        let (now, mut forwarders) = (Instant::now(), self.forwarders.lock());
        if forwarders.sweep_time.is_none_or(|time| now >= time + FORWARDER_TIMEOUT) {
            forwarders.sweep_time = Some(now);
            forwarders.grant_times.retain(|_, time| now < *time + FORWARDER_TIMEOUT);
        }
        forwarders.grant_times.insert(forwarder, now);
        MIN_CREDIT_COUNT.max(
            (concurrency_limit * CREDITS_PER_QUEUED_REQUEST / forwarders.grant_times.len() as f64) as u32,
        )
    }

    pub fn handle_grant(&self, owner: &NodeId, request: &Request, credit_count: u32) {
        let (now, mut received) = (Instant::now().into(), self.received.lock());
        let credits =
            received.entry((request.get_handler_id(), owner.clone())).or_insert_with(|| Credits::new(now));
        credits.handle_grant(now, credit_count);
    }

    pub fn handle_timeout(&self, owner: &NodeId, request: &Request) {
        let (now, mut received) = (Instant::now().into(), self.received.lock());
        let credits =
            received.entry((request.get_handler_id(), owner.clone())).or_insert_with(|| Credits::new(now));
        credits.handle_timeout(now, get_timeout(request));
    }

    pub fn handle_reply(&self, owner: &NodeId, request: &Request, deadline: Instant) {
        let key = (request.get_handler_id(), owner.clone());
        if let Some(credits) = self.received.lock().get_mut(&key) {
            let (now, timeout) = (Instant::now(), get_timeout(request));
            credits.handle_reply(now.into(), timeout.saturating_sub(deadline - now), timeout);
        }
    }

    /// Returns `None` if `request` needs no credit.
    pub fn acquire_credit(
        &self,
        owner: &NodeId,
        request: &Request,
    ) -> Result<Option<CreditGuard<'_>>, CallError> {
        let (key, entity_hash) = ((request.get_handler_id(), owner.clone()), request.key.partition_hash());
        let (now, mut received) = (Instant::now().into(), self.received.lock());
        received.retain(|_, credits| !credits.is_expired(now));
        let Some(credits) = received
            .get_mut(&key)
            .filter(|credits| request.starts_new_work() && credits.is_limited(now, get_timeout(request)))
        else {
            return Ok(None);
        };
        if !credits.try_acquire(now, entity_hash) {
            return Err(CallError::overloaded("the entity's owner is overloaded with such requests"));
        }
        Ok(Some(CreditGuard { credits: self, key, entity_hash }))
    }
}

/// The router sets `timeout_ms` to the remaining time before each attempt.
fn get_timeout(request: &Request) -> Duration {
    Duration::from_millis(request.timeout_ms.unwrap_or_default())
}

impl Drop for CreditGuard<'_> {
    fn drop(&mut self) {
        if let Some(credits) = self.credits.received.lock().get_mut(&self.key) {
            credits.release(self.entity_hash);
        }
    }
}
