//! Keeps the excess calls to an owner that does not reply in time on the nodes that they arrive at.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_flow_control::Credits;
use pindb_protocol::NodeId;
use pindb_runtime::{CallError, Request};
use tokio::time::Instant;

/// By handler id and owner.
#[derive(Default)]
pub(super) struct ForwardingCredits(Mutex<BTreeMap<(u64, NodeId), Credits>>);

/// Returns its credit when it is dropped.
pub(super) struct CreditGuard<'a> {
    credits: &'a ForwardingCredits,
    key: (u64, NodeId),
    entity_hash: u64,
}

impl ForwardingCredits {
    pub fn handle_timeout(&self, owner: &NodeId, request: &Request) {
        let mut limits = self.0.lock();
        let credits = limits.entry((request.get_handler_id(), owner.clone())).or_default();
        credits.handle_timeout(Instant::now().into(), get_timeout(request));
    }

    pub fn handle_reply(&self, owner: &NodeId, request: &Request, deadline: Instant) {
        let key = (request.get_handler_id(), owner.clone());
        if let Some(credits) = self.0.lock().get_mut(&key) {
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
        let (now, mut limits) = (Instant::now().into(), self.0.lock());
        limits.retain(|_, credits| !credits.is_expired(now));
        let Some(credits) = limits
            .get_mut(&key)
            .filter(|credits| request.starts_new_work() && credits.is_limited(now, get_timeout(request)))
        else {
            return Ok(None);
        };
        if !credits.try_acquire(entity_hash) {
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
        if let Some(credits) = self.credits.0.lock().get_mut(&self.key) {
            credits.release(self.entity_hash);
        }
    }
}
