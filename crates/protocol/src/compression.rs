//! Self-contained zstd frames. Creating a context costs about as much as one small frame, so contexts are pooled.

use std::io::{self, Cursor};
use std::sync::{Mutex, PoisonError};

use zstd::bulk::{Compressor, Decompressor};

pub(crate) const COMPRESSION_LEVEL: i32 = 1;
/// A context takes up to 1 MiB. More of them exist only while that many threads use one.
const MAX_IDLE_CONTEXTS: usize = 8;

static COMPRESSORS: ContextPool<Compressor<'static>> = ContextPool(Mutex::new(Vec::new()));
static DECOMPRESSORS: ContextPool<Decompressor<'static>> = ContextPool(Mutex::new(Vec::new()));

/// No context keeps state between frames.
struct ContextPool<C>(Mutex<Vec<C>>);

impl<C> ContextPool<C> {
    fn run_with_context<T>(&self, create_context: fn() -> C, operation: impl FnOnce(&mut C) -> T) -> T {
        let lock_contexts = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let idle_context = lock_contexts().pop();
        let mut context = idle_context.unwrap_or_else(create_context);
        let output = operation(&mut context);
        let mut idle_contexts = lock_contexts();
        if idle_contexts.len() < MAX_IDLE_CONTEXTS {
            idle_contexts.push(context);
        }
        output
    }
}

/// Appends one frame with `content` to `output`.
pub fn compress_frame(content: &[u8], output: &mut Vec<u8>) {
    output.reserve(zstd::zstd_safe::compress_bound(content.len()));
    let mut cursor = Cursor::new(output);
    cursor.set_position(cursor.get_ref().len() as u64);
    let create_context = || Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid");
    COMPRESSORS
        .run_with_context(create_context, |context| context.compress_to_buffer(content, &mut cursor))
        .expect("compression into memory cannot fail");
}

/// Fails if `frame` is malformed or has more than `max_content_bytes`.
pub fn decompress_frame(frame: &[u8], max_content_bytes: usize) -> io::Result<Vec<u8>> {
    DECOMPRESSORS
        .run_with_context(Decompressor::default, |context| context.decompress(frame, max_content_bytes))
}

#[cfg(test)]
mod tests {
    use std::alloc::{GlobalAlloc, Layout, System};
    use std::cell::Cell;

    use super::*;

    thread_local!(static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) });

    struct CountingAllocator;

    #[global_allocator]
    static ALLOCATOR: CountingAllocator = CountingAllocator;

    // SAFETY: Both methods forward their arguments to `System`.
    unsafe impl GlobalAlloc for CountingAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            ALLOCATED_BYTES.set(ALLOCATED_BYTES.get().wrapping_add(layout.size()));
            // SAFETY: The caller's contract is that of `System`.
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
            // SAFETY: `pointer` came from `System` with `layout`.
            unsafe { System.dealloc(pointer, layout) }
        }
    }

    /// A node purges only the global allocator's free memory.
    #[test]
    fn contexts_come_from_the_global_allocator() {
        const MIN_CONTEXT_BYTES: usize = 64 << 10;
        let (mut content, mut frame) = (vec![7; 1 << 20], Vec::with_capacity(1 << 20));
        ALLOCATED_BYTES.set(0);
        Compressor::new(COMPRESSION_LEVEL).unwrap().compress_to_buffer(&content, &mut frame).unwrap();
        let compressor_bytes = ALLOCATED_BYTES.replace(0);
        Decompressor::default().decompress_to_buffer(&frame, &mut content).unwrap();
        let decompressor_bytes = ALLOCATED_BYTES.get();
        assert!(compressor_bytes > MIN_CONTEXT_BYTES, "the compressor took {compressor_bytes} bytes");
        assert!(decompressor_bytes > MIN_CONTEXT_BYTES, "the decompressor took {decompressor_bytes} bytes");
    }

    #[test]
    fn a_pool_reuses_contexts_across_threads_and_keeps_a_bounded_number() {
        fn nest_calls(pool: &ContextPool<u32>, depth: usize) {
            pool.run_with_context(u32::default, |_| (depth > 0).then(|| nest_calls(pool, depth - 1)));
        }
        let pool = ContextPool(Mutex::new(Vec::new()));
        for _ in 0..3 {
            let count_use = || pool.run_with_context(u32::default, |use_count| *use_count += 1);
            std::thread::scope(|scope| drop(scope.spawn(count_use)));
        }
        assert_eq!(*pool.0.lock().unwrap(), [3]);
        nest_calls(&pool, 2 * MAX_IDLE_CONTEXTS);
        assert_eq!(pool.0.lock().unwrap().len(), MAX_IDLE_CONTEXTS);
    }
}
