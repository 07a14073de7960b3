//! A record of the memory that one transaction has used, which the next transaction prefetches.
//!
//! At moderate request rates, a transaction starts with cold CPU caches and TLBs, and SQLite reaches its statements and
//! pages through chains of pointers. Prefetching overlaps those cache misses (journal/call-cost.md).

use std::cell::Cell;

const CACHE_LINE_BYTES: usize = 64;

/// `patches/04-prefetch-list.patch` declares the same struct. Its addresses may dangle, which a prefetch tolerates.
#[repr(C)]
pub struct PrefetchList {
    range_count: Cell<usize>,
    /// Each range is an address and a size in bytes.
    ranges: [Cell<[usize; 2]>; 160],
}

impl Default for PrefetchList {
    fn default() -> Self {
        Self { range_count: Cell::new(0), ranges: std::array::from_fn(|_| Cell::default()) }
    }
}

impl PrefetchList {
    /// Appends the memory of `value`, unless the list is full.
    pub fn add_value<T: ?Sized>(&self, value: &T) {
        if let Some(range) = self.ranges.get(self.range_count.get()) {
            range.set([std::ptr::from_ref(value).addr(), size_of_val(value)]);
            self.range_count.update(|count| count + 1);
        }
    }

    pub fn prefetch_and_clear(&self) {
        for range in &self.ranges[..self.range_count.take()] {
            let [address, byte_count] = range.get();
            prefetch_range(address, byte_count);
        }
    }
}

/// Starts to load `byte_count` bytes at `address`, which need not be mapped, into the second-level cache.
#[inline]
pub fn prefetch_range(address: usize, byte_count: usize) {
    for line_index in address / CACHE_LINE_BYTES..(address + byte_count).div_ceil(CACHE_LINE_BYTES) {
        let line_address = line_index * CACHE_LINE_BYTES;
        // SAFETY: A prefetch never faults, and has no effect on the program's state.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            std::arch::asm!("prefetcht1 [{}]", in(reg) line_address, options(nomem, nostack, preserves_flags));
            #[cfg(target_arch = "aarch64")]
            std::arch::asm!("prfm pldl2keep, [{}]", in(reg) line_address, options(nomem, nostack, preserves_flags));
        }
    }
}
