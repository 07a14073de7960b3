//! The memory of the imports and exports that this node forwards to their owners.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{Method, header};
use http_body_util::BodyExt;
use pindb_flow_control::{MemoryBudget, MemoryCharge};
use pindb_runtime::CallError;

const BUFFER_BYTES: usize = 1 << 20;

/// Together they count as one holder. That leaves space for their unsent output, which is charged without a check.
pub(crate) struct ForwardedTransfers {
    budget: Arc<MemoryBudget>,
    /// Each transfer holds a clone.
    token: Arc<()>,
}

pub(crate) struct ForwardingMemory {
    _charge: MemoryCharge,
    _token: Arc<()>,
}

impl ForwardedTransfers {
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        Self { budget, token: Arc::default() }
    }

    /// Returns `None` for a request that transfers no database file.
    pub fn reserve_memory(&self, request: &Request) -> Result<Option<ForwardingMemory>, CallError> {
        if request.method() == Method::POST || request.headers().contains_key(header::UPGRADE) {
            return Ok(None);
        }
        let held_bytes = (Arc::strong_count(&self.token) - 1) * BUFFER_BYTES;
        let charge =
            self.budget.try_charge_bytes(BUFFER_BYTES, held_bytes).ok_or_else(CallError::out_of_memory)?;
        Ok(Some(ForwardingMemory { _charge: charge, _token: self.token.clone() }))
    }
}

impl ForwardingMemory {
    /// Keeps the reservation until `body` is dropped.
    pub fn attach_to_body(self, body: Body) -> Body {
        Body::new(body.inspect_frame(move |_| {
            let _memory = &self;
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_transfers_take_half_of_the_unreserved_memory_until_their_bodies_are_dropped() {
        let budget = MemoryBudget::new(64 << 20);
        let (transfers, request) = (ForwardedTransfers::new(budget.clone()), Request::new(Body::empty()));
        let reservations = std::iter::from_fn(|| transfers.reserve_memory(&request).ok().flatten());
        let bodies: Vec<_> =
            reservations.map(|memory| memory.attach_to_body(Body::empty())).take(100).collect();
        assert_eq!((bodies.len(), budget.get_used_bytes()), (24, 24 << 20));
        drop(bodies);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
