//! Decides which memory budget holds a response, and refuses the requests and responses that do not fit.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::{Method, Request};
use bytes::Bytes;
use pindb_flow_control::{MemoryBudget, MemoryCharge};

/// The budget of requests without a valid token and of refusals. It is separate from the request share, so that they
/// cannot displace an application's calls.
pub(crate) const ANONYMOUS_BUDGET_BYTES: usize = 8 << 20;
/// A connection may hold this much even if its budget is full, so a health check is always answered.
const GUARANTEED_BYTES: usize = 16 << 10;

/// What one connection holds of one budget.
pub(super) struct Account {
    memory: Arc<MemoryBudget>,
    held_bytes: AtomicUsize,
    /// Is charged with each chunk of output, for the state of its stream.
    overhead_bytes: usize,
}

pub(super) struct AccountCharge {
    account: Arc<Account>,
    charge: MemoryCharge,
}

impl Drop for AccountCharge {
    fn drop(&mut self) {
        self.account.held_bytes.fetch_sub(self.charge.get_byte_count(), Relaxed);
    }
}

struct UnsentBytes {
    bytes: Bytes,
    _charge: AccountCharge,
}

impl AsRef<[u8]> for UnsentBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Account {
    pub fn new(memory: Arc<MemoryBudget>, overhead_bytes: usize) -> Arc<Self> {
        Arc::new(Self { memory, held_bytes: AtomicUsize::new(0), overhead_bytes })
    }

    pub fn get_held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }

    pub fn is_budget_low(&self) -> bool {
        self.memory.is_low()
    }

    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> AccountCharge {
        self.held_bytes.fetch_add(byte_count, Relaxed);
        AccountCharge { account: self.clone(), charge: self.memory.charge_bytes(byte_count) }
    }

    /// Returns the same bytes, which count against the budget until they have been written.
    pub fn charge_output(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        let byte_count = self.overhead_bytes + bytes.len();
        self.attach_charge(bytes, byte_count)
    }

    /// Returns the same bytes, which hold a charge of `byte_count`.
    pub fn attach_charge(self: &Arc<Self>, bytes: Bytes, byte_count: usize) -> Bytes {
        Bytes::from_owner(UnsentBytes { _charge: self.charge_bytes(byte_count), bytes })
    }

    /// Whether `byte_count` more bytes fit into the anonymous budget.
    pub fn has_anonymous_space(&self, byte_count: usize) -> bool {
        let held_bytes = self.get_held_bytes();
        held_bytes <= GUARANTEED_BYTES || self.memory.has_space(byte_count, held_bytes)
    }

    /// Whether the connection has a backlog of responses while half of the request share's reserve is in use. The
    /// response to a committed write cannot be refused, so the connection's new requests are.
    pub fn is_backlogged(&self) -> bool {
        self.exceeds_guarantee(0) && self.memory.get_used_bytes() > self.memory.get_unreserved_bytes() / 6 * 7
    }

    pub fn exceeds_guarantee(&self, byte_count: usize) -> bool {
        self.get_held_bytes() + byte_count > GUARANTEED_BYTES
    }

    /// Whether `byte_count` more bytes for a repeatable request fit into the request share. They leave an eighth of it to
    /// large calls. A response of any size fits while the share is unused.
    pub fn has_read_space(&self, byte_count: usize) -> bool {
        let counted_bytes = byte_count.min(self.memory.get_unreserved_bytes() / 2);
        !self.exceeds_guarantee(byte_count)
            || self.memory.has_space(counted_bytes, self.memory.get_large_call_bytes())
    }
}

/// Whether `request` has no effect, so that a refusal can replace its response.
pub(super) fn is_repeatable<B>(request: &Request<B>) -> bool {
    let path = request.uri().path();
    (request.method() == Method::GET && !path.ends_with("/websocket")) || path == "/v1/changes"
}
