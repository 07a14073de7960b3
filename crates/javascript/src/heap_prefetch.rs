//! Prefetches the part of an isolate's heap that an earlier turn of the same handler has used.
//!
//! The interpreter follows one pointer after another, so it waits for each cache miss by itself. Prefetches wait for
//! dozens at once. An outdated address costs only time. See journal/heap-prefetch.md.

use std::collections::{BTreeMap, HashSet};
use std::ffi::c_void;

use pindb_quickjs::JS_SetAddressRecorder;

use crate::raw::RawContext;

/// 128 KiB, which fits in any second-level cache.
const MAX_LINES_PER_HANDLER: usize = 2048;
/// Their addresses take 128 KiB. The handlers that run most often get them first.
const MAX_LINES_PER_ISOLATE: usize = 16_384;
/// Bounds the time of a recording to a few hundred microseconds.
const MAX_RECORDED_ACCESSES: usize = 30_000;
/// A handler's turns in an isolate are recorded when their count is a power of this, or a multiple of
/// `MAX_RECORDING_INTERVAL`. The first turns load modules and fill caches.
const RECORDING_BASE: u64 = 16;
const MAX_RECORDING_INTERVAL: u64 = 4096;

#[derive(Default)]
struct HandlerTrace {
    turn_count: u64,
    line_addresses: Box<[usize]>,
}

#[derive(Default)]
pub(crate) struct HeapPrefetcher {
    traces_by_handler: BTreeMap<u64, HandlerTrace>,
    /// The sum of the traces' lengths.
    line_count: usize,
    /// The instance and the handler of the latest turn.
    last_turn: (u64, u64),
}

impl HeapPrefetcher {
    /// Runs `body`, which is a turn of the instance `instance_id` for the handler `handler_id`.
    pub fn run_turn<T>(
        &mut self,
        context: RawContext<'_>,
        instance_id: u64,
        handler_id: u64,
        body: impl FnOnce() -> T,
    ) -> T {
        let trace = self.traces_by_handler.entry(handler_id).or_default();
        trace.turn_count += 1;
        // A busy entity keeps its isolate in the cache.
        if std::mem::replace(&mut self.last_turn, (instance_id, handler_id)) != (instance_id, handler_id) {
            trace.line_addresses.iter().copied().for_each(prefetch_line);
        }
        let recording = is_recording_due(trace.turn_count).then(|| {
            self.line_count -= std::mem::take(&mut trace.line_addresses).len();
            Recording::start(context, MAX_LINES_PER_HANDLER.min(MAX_LINES_PER_ISOLATE - self.line_count))
        });
        let result = body();
        if let Some(recording) = recording {
            trace.line_addresses = recording.finish();
            self.line_count += trace.line_addresses.len();
        }
        result
    }
}

fn is_recording_due(turn_count: u64) -> bool {
    [RECORDING_BASE, RECORDING_BASE.pow(2)].contains(&turn_count)
        || turn_count.is_multiple_of(MAX_RECORDING_INTERVAL)
}

#[derive(Default)]
struct RecordedLines {
    /// In the order of their first use.
    addresses: Vec<usize>,
    address_set: HashSet<usize>,
    max_line_count: usize,
    access_count: usize,
}

/// QuickJS writes to `lines` for as long as this exists.
struct Recording<'js> {
    context: RawContext<'js>,
    lines: *mut RecordedLines,
}

impl<'js> Recording<'js> {
    #[cold]
    fn start(context: RawContext<'js>, max_line_count: usize) -> Self {
        let lines = Box::into_raw(Box::new(RecordedLines { max_line_count, ..RecordedLines::default() }));
        // SAFETY: `drop` removes the recorder before it frees `lines`.
        unsafe { JS_SetAddressRecorder(context.as_ptr(), Some(record_line), lines.cast()) };
        Self { context, lines }
    }

    #[cold]
    fn finish(self) -> Box<[usize]> {
        // SAFETY: no JavaScript is running, so nothing else uses `lines`.
        unsafe { &(*self.lines).addresses }.as_slice().into()
    }
}

impl Drop for Recording<'_> {
    fn drop(&mut self) {
        // SAFETY: the context is alive, and `lines` is the box from `start`.
        unsafe {
            JS_SetAddressRecorder(self.context.as_ptr(), None, std::ptr::null_mut());
            drop(Box::from_raw(self.lines));
        }
    }
}

unsafe extern "C" fn record_line(lines: *mut c_void, address: *const c_void) -> bool {
    // SAFETY: this is the pointer from `Recording::start`.
    let lines = unsafe { &mut *lines.cast::<RecordedLines>() };
    lines.access_count += 1;
    if lines.addresses.len() == lines.max_line_count || lines.access_count > MAX_RECORDED_ACCESSES {
        return false;
    }
    if lines.address_set.insert(address.addr()) {
        lines.addresses.push(address.addr());
    }
    true
}

/// It asks for exclusive access, because reading a JavaScript value changes its reference count.
#[inline]
fn prefetch_line(address: usize) {
    // SAFETY: a prefetch never faults, and changes no value.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pstl2keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    _ = address;
}
