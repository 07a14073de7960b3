//! The bound on the sum of all JavaScript heaps in the process, those of earlier deployments included.
//!
//! Each use of memory may fill the budget only to its own percentage, so that the few instances that allocate a lot
//! fail before the many that do not.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use pindb_runtime::{EntityError, ErrorCode};

use crate::JavaScriptConfig;
use crate::free_memory::try_take_free_memory;

static TOTAL_HEAP_BYTES: AtomicUsize = AtomicUsize::new(0);

/// The memory of all JavaScript heaps in this process, which a host's memory budget should count.
pub fn get_total_heap_bytes() -> usize {
    TOTAL_HEAP_BYTES.load(Relaxed)
}

/// The value is the percentage.
#[derive(Clone, Copy)]
pub(crate) enum HeapUse {
    /// Another isolate, or a large heap without work in progress.
    Optional = 50,
    LargeInstance = 75,
    NewInstance = 90,
    SmallInstance = 100,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct HeapBudget {
    max_mib: usize,
}

impl HeapBudget {
    pub fn new(config: &JavaScriptConfig) -> Self {
        Self { max_mib: config.max_total_heap_mib.max(config.max_heap_mib.saturating_mul(2)) }
    }

    pub fn has_space(self, heap_use: HeapUse, byte_count: usize) -> bool {
        get_total_heap_bytes().saturating_add(byte_count) <= self.get_max_bytes(heap_use)
    }

    fn get_max_bytes(self, heap_use: HeapUse) -> usize {
        self.max_mib.saturating_mul(1 << 20) / 100 * heap_use as usize
    }

    pub fn create_error(self) -> EntityError {
        let message = format!(
            "this host's JavaScript heaps fill their share of node.memory_mib ({} MiB) or its free memory, \
             or this entity's last host failed while its heap was growing",
            self.max_mib
        );
        EntityError::new(message).with_code(ErrorCode::Overloaded)
    }
}

/// One heap's part of the total. Only the thread that runs the isolate changes it.
#[derive(Default)]
pub(crate) struct HeapCharge {
    byte_count: AtomicUsize,
    /// The size that the heap still has of what it was last granted as a large instance.
    large_grant_bytes: AtomicUsize,
}

impl HeapCharge {
    /// Rounding up to this keeps most allocations from touching the shared counter.
    const STEP_BYTES: usize = 64 << 10;

    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Relaxed)
    }

    /// Raises the charge to `byte_count` if `budget` allows that for `heap_use`, and returns whether it did.
    #[cold]
    pub fn try_raise(&self, byte_count: usize, budget: HeapBudget, heap_use: HeapUse) -> bool {
        // Small instances can fill the budget past the large ones' percentage. The large ones that it has admitted
        // would then all fail at their next allocation, so they may grow by another eighth.
        let is_large = matches!(heap_use, HeapUse::LargeInstance);
        if is_large
            && !try_take_free_memory(self.get_byte_count(), byte_count.next_multiple_of(Self::STEP_BYTES))
        {
            return false;
        }
        let is_within_grant = is_large && byte_count <= self.large_grant_bytes.load(Relaxed) / 8 * 9;
        let heap_use = if is_within_grant { HeapUse::SmallInstance } else { heap_use };
        let added_bytes = byte_count.next_multiple_of(Self::STEP_BYTES) - self.get_byte_count();
        let add_bytes = |total: usize| {
            total.checked_add(added_bytes).filter(|&sum| sum <= budget.get_max_bytes(heap_use))
        };
        let is_granted = TOTAL_HEAP_BYTES.fetch_update(Relaxed, Relaxed, add_bytes).is_ok();
        if is_granted {
            self.byte_count.fetch_add(added_bytes, Relaxed);
            if is_large && !is_within_grant {
                self.large_grant_bytes.store(byte_count, Relaxed);
            }
        }
        is_granted
    }

    pub fn set_byte_count(&self, byte_count: usize) {
        let (old_bytes, new_bytes) = (self.get_byte_count(), byte_count.next_multiple_of(Self::STEP_BYTES));
        if new_bytes != old_bytes {
            self.byte_count.store(new_bytes, Relaxed);
            self.large_grant_bytes.fetch_min(new_bytes, Relaxed);
            TOTAL_HEAP_BYTES.fetch_add(new_bytes.wrapping_sub(old_bytes), Relaxed);
        }
    }
}

impl Drop for HeapCharge {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}
