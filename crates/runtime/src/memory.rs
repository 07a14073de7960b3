//! Reservations in the node's request share, which precede the allocations that they count. See docs/overload.md.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use pindb_flow_control::{MemoryBudget, MemoryCharge};

use crate::CallError;
use crate::host::Host;
use crate::slot::Slot;

/// The buffers of one transfer: an outgoing request, a body, an export or an import.
pub struct TransferMemory {
    /// `None` for the Worker.
    slot: Option<Weak<Slot>>,
    charge: MemoryCharge,
}

impl TransferMemory {
    pub(crate) fn new(host: &Host, slot: Weak<Slot>) -> Self {
        Self { slot: Some(slot), charge: host.memory.charge_bytes(0) }
    }

    pub(crate) fn for_worker(host: &Host) -> Self {
        Self { slot: None, charge: host.memory.charge_bytes(0) }
    }

    /// Returns an empty reservation of the same entity, or of the Worker.
    #[must_use]
    pub fn create_sibling(&self) -> Self {
        Self { slot: self.slot.clone(), charge: self.charge.get_budget().charge_bytes(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.charge.get_byte_count() == 0
    }

    pub fn belongs_to_worker(&self) -> bool {
        self.slot.is_none()
    }

    /// Fails unless `byte_count` more leaves as much of the share free as the entity's other transfers hold.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), CallError> {
        let Some(slot) = &self.slot else {
            return self
                .charge
                .try_add_public_bytes(byte_count)
                .then_some(())
                .ok_or_else(CallError::out_of_memory);
        };
        // An export continues after its entity has moved.
        let slot = slot.upgrade();
        let other_bytes =
            slot.as_ref().map_or(0, |slot| slot.transfer_bytes.load(Relaxed) - self.charge.get_byte_count());
        if !self.charge.try_add_bytes(byte_count, other_bytes) {
            return Err(CallError::out_of_memory());
        }
        if let Some(slot) = slot {
            slot.transfer_bytes.fetch_add(byte_count, Relaxed);
        }
        Ok(())
    }
}

impl Drop for TransferMemory {
    fn drop(&mut self) {
        if let Some(slot) = self.slot.as_ref().and_then(Weak::upgrade) {
            slot.transfer_bytes.fetch_sub(self.charge.get_byte_count(), Relaxed);
        }
    }
}

impl Slot {
    pub fn reserve_transfer_memory(self: &Arc<Self>, byte_count: usize) -> Result<TransferMemory, CallError> {
        let mut memory = TransferMemory::new(self.get_host(), Arc::downgrade(self));
        memory.reserve_bytes(byte_count).map(|()| memory)
    }
}

/// A response that is being built. The output gate charges the finished one.
pub(crate) struct ResponseMemory<'a> {
    host: &'a Host,
    /// Absent while the request's own overhead covers the response.
    charge: Option<MemoryCharge>,
}

impl<'a> ResponseMemory<'a> {
    pub fn new(host: &'a Host) -> Self {
        Self { host, charge: None }
    }

    /// Fails if the response may not have `total_bytes`.
    pub fn reserve_total(&mut self, total_bytes: usize) -> Result<(), CallError> {
        let reserved_bytes = self.charge.as_ref().map_or(0, MemoryCharge::get_byte_count);
        if total_bytes <= reserved_bytes.max(MemoryBudget::REQUEST_OVERHEAD_BYTES) {
            return Ok(());
        }
        self.host.check_response_limit(total_bytes)?;
        // Whole steps keep most values from touching the shared counter. The limit is a multiple of them.
        let added_bytes = total_bytes.next_multiple_of(MemoryBudget::REQUEST_OVERHEAD_BYTES) - reserved_bytes;
        if !self.charge.get_or_insert_with(|| self.host.memory.charge_bytes(0)).try_add_bytes(added_bytes, 0)
        {
            self.host.metrics.refused_requests.increment(1);
            return Err(CallError::out_of_memory());
        }
        Ok(())
    }
}
