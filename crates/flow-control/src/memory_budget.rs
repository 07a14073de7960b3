//! The memory of requests in progress and of output that has not been sent.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The last quarter of the budget is reserved for holders of up to this much, which most calls are.
const MAX_SMALL_HOLDER_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub struct MemoryBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
}

/// Returns its bytes to the budget when it is dropped.
#[derive(Debug)]
pub struct MemoryCharge {
    budget: Arc<MemoryBudget>,
    byte_count: usize,
}

impl MemoryBudget {
    /// The memory of a request in progress, beyond its body.
    pub const REQUEST_OVERHEAD_BYTES: usize = 4 << 10;

    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, used_bytes: AtomicUsize::new(0) })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Whether an entity or a socket that holds `held_bytes` may have `byte_count` more. It must leave as much free as
    /// it holds, so it cannot keep the others out.
    pub fn has_space(&self, byte_count: usize, held_bytes: usize) -> bool {
        let holder_bytes = held_bytes + byte_count;
        self.get_used_bytes() + holder_bytes <= self.get_limit_bytes(holder_bytes)
    }

    /// Whether a group of holders with `held_bytes` leaves as much of the whole budget free as it holds. Each member can be
    /// a small holder, so [`Self::has_space`] alone would let the group take the reserve too.
    pub fn has_group_space(&self, held_bytes: usize) -> bool {
        self.get_used_bytes() + held_bytes <= self.max_bytes
    }

    fn get_limit_bytes(&self, holder_bytes: usize) -> usize {
        if holder_bytes > MAX_SMALL_HOLDER_BYTES { self.get_unreserved_bytes() } else { self.max_bytes }
    }

    /// The most that large charges can have together.
    pub fn get_unreserved_bytes(&self) -> usize {
        self.max_bytes - self.max_bytes / 4
    }

    /// The eighth of the budget, below the reserve, that repeatable and public requests leave to large calls.
    pub fn get_large_call_bytes(&self) -> usize {
        self.get_unreserved_bytes() / 6
    }

    /// Whether clients that do not read their output should be disconnected soon.
    pub fn is_low(&self) -> bool {
        self.get_used_bytes() > self.max_bytes / 2
    }

    /// Whether `byte_count` may go to an optional use. That ends at a quarter of the budget, well before [`Self::is_low`].
    pub fn has_spare_space(&self, byte_count: usize) -> bool {
        self.get_used_bytes() + byte_count <= self.max_bytes / 4
    }

    /// Counts memory that is allocated already, even past the limit.
    pub fn charge_bytes(self: &Arc<Self>, byte_count: usize) -> MemoryCharge {
        let mut charge = MemoryCharge { budget: self.clone(), byte_count: 0 };
        charge.add_bytes(byte_count);
        charge
    }

    pub fn try_charge_bytes(self: &Arc<Self>, byte_count: usize, held_bytes: usize) -> Option<MemoryCharge> {
        self.has_space(byte_count, held_bytes).then(|| self.charge_bytes(byte_count))
    }

    /// Charges a message to a WebSocket that has not yet sent `backlog_bytes`. Its client may be a visitor, so a large
    /// backlog leaves space for large calls.
    pub fn try_charge_socket_output(
        self: &Arc<Self>,
        byte_count: usize,
        backlog_bytes: usize,
    ) -> Option<MemoryCharge> {
        let free_bytes = if backlog_bytes > MAX_SMALL_HOLDER_BYTES { self.get_large_call_bytes() } else { 0 };
        self.try_charge_bytes(byte_count, backlog_bytes.max(free_bytes))
    }

    /// Charges a request that has no holder, and leaves the reserve to those that can be served at once.
    pub fn try_charge_waiting_request(self: &Arc<Self>, body_bytes: usize) -> Option<MemoryCharge> {
        self.try_charge_bytes(Self::REQUEST_OVERHEAD_BYTES + body_bytes, MAX_SMALL_HOLDER_BYTES)
    }
}

impl MemoryCharge {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_budget(&self) -> &Arc<MemoryBudget> {
        &self.budget
    }

    /// Grows the charge if that leaves `other_bytes`, its holder's other charges, free. Returns whether it did.
    pub fn try_add_bytes(&mut self, byte_count: usize, other_bytes: usize) -> bool {
        let limit_bytes = self.budget.get_limit_bytes(self.byte_count + byte_count + other_bytes);
        let add_bytes =
            |used_bytes: usize| Some(used_bytes + byte_count).filter(|sum| sum + other_bytes <= limit_bytes);
        let is_granted = self.budget.used_bytes.fetch_update(Relaxed, Relaxed, add_bytes).is_ok();
        self.byte_count += if is_granted { byte_count } else { 0 };
        is_granted
    }

    /// Grows a public request's charge, which never takes the reserve. A large one also leaves space for large calls.
    pub fn try_add_public_bytes(&mut self, byte_count: usize) -> bool {
        let is_small = self.byte_count + byte_count <= MAX_SMALL_HOLDER_BYTES;
        let free_bytes = if is_small { MAX_SMALL_HOLDER_BYTES } else { self.budget.get_large_call_bytes() };
        self.try_add_bytes(byte_count, free_bytes)
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count += byte_count;
        self.budget.used_bytes.fetch_add(byte_count, Relaxed);
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn public_requests_leave_space_for_large_and_small_calls() {
        let (budget, mut charges) = (MemoryBudget::new(16 << 20), Vec::new());
        for (byte_count, expected_bytes) in [(1 << 20, 10 << 20), (16 << 10, (12 << 20) - (16 << 10))] {
            charges.extend(std::iter::from_fn(|| {
                let mut charge = budget.charge_bytes(0);
                charge.try_add_public_bytes(byte_count).then_some(charge)
            }));
            assert_eq!(budget.get_used_bytes(), expected_bytes);
            assert!(budget.is_low());
        }
    }

    #[test]
    fn socket_backlogs_leave_space_for_large_calls() {
        let budget = MemoryBudget::new(16 << 20);
        let charges =
            Vec::from_iter(std::iter::from_fn(|| budget.try_charge_socket_output(64 << 10, 64 << 10)));
        assert_eq!(charges.len() << 16, 10 << 20);
    }

    #[test]
    fn large_holders_leave_space_for_small_ones() {
        let (budget, mut charges) = (MemoryBudget::new(16 << 20), Vec::new());
        charges.extend((0..).map_while(|index| budget.try_charge_bytes(1 << 20, index << 20)));
        assert_eq!(budget.get_used_bytes(), 6 << 20, "one holder");
        assert!(!budget.is_low());
        charges.extend(std::iter::from_fn(|| budget.try_charge_bytes(1 << 20, 0)));
        assert_eq!(budget.get_used_bytes(), 12 << 20, "many large holders");
        assert!(budget.is_low());
        charges.extend(std::iter::from_fn(|| budget.try_charge_bytes(4 << 10, 0)));
        assert_eq!(budget.get_used_bytes(), 16 << 20, "many small holders");
        charges.clear();
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
