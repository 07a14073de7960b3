//! Keeps large heaps within the memory that the machine has free, which other programs may have reduced below the budget.
//!
//! A kill by the kernel names no entity, so the same work would end each successor too. See journal/quarantine.md.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A heap is checked whenever it grows past a multiple of this.
const CHECK_STEP_BYTES: usize = 16 << 20;
/// What must stay free for a heap's excess after a refusal, and for the rest of the node.
const RESERVED_BYTES: usize = 3 * CHECK_STEP_BYTES;
/// A refused heap asks again for each block until its interrupt, so a reading is reused for this long.
const READING_LIFETIME: Duration = Duration::from_millis(10);

struct FreeMemory {
    read_free_bytes: fn() -> Option<usize>,
    /// The time of the latest reading, and its bytes without those that were granted since.
    reading: Option<(Instant, usize)>,
}

static FREE_MEMORY: Mutex<FreeMemory> = Mutex::new(FreeMemory { read_free_bytes: || None, reading: None });

/// `read_free_bytes` returns how much more memory the process can use, or `None` if that is unknown.
pub fn set_free_memory_reader(read_free_bytes: fn() -> Option<usize>) {
    *FREE_MEMORY.lock() = FreeMemory { read_free_bytes, reading: None };
}

/// Returns whether a heap may grow from `old_bytes` to `new_bytes`.
pub(crate) fn try_take_free_memory(old_bytes: usize, new_bytes: usize) -> bool {
    if new_bytes / CHECK_STEP_BYTES <= old_bytes / CHECK_STEP_BYTES {
        return true;
    }
    let FreeMemory { read_free_bytes, reading } = &mut *FREE_MEMORY.lock();
    reading.take_if(|(time, _)| time.elapsed() > READING_LIFETIME);
    let (_, free_bytes) = reading.get_or_insert_with(|| {
        let free_bytes = read_free_bytes().unwrap_or(usize::MAX);
        (Instant::now(), free_bytes)
    });
    let remaining_bytes = free_bytes
        .checked_sub(CHECK_STEP_BYTES.max(new_bytes - old_bytes))
        .filter(|bytes| *bytes >= RESERVED_BYTES);
    *free_bytes = remaining_bytes.unwrap_or(*free_bytes);
    remaining_bytes.is_some()
}
