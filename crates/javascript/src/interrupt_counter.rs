//! Shortens the interval at which QuickJS polls for interrupts.
//!
//! QuickJS polls after 10,000 calls or loop iterations, however long each takes, and has no API to change that.
//! Its countdown is a private field of `JSContext`, so this module finds the field by observing it.

use std::ffi::c_void;
use std::ptr::NonNull;
use std::sync::LazyLock;

use rquickjs::{Context, Function, Runtime, qjs};

/// About how many bytes built-ins may scan between two polls.
const BYTES_PER_POLL: usize = 1 << 30;
const CALIBRATION_CALL_COUNT: i32 = 123;

/// The index of the countdown among the 32-bit words of a `JSContext`.
static COUNTER_INDEX: LazyLock<usize> =
    LazyLock::new(|| find_counter_index().expect("an empty context can call an empty function"));

fn find_counter_index() -> rquickjs::Result<usize> {
    Context::full(&Runtime::new()?)?.with(|ctx| {
        let (function, context) = (ctx.eval::<Function, _>("() => {}")?, ctx.as_raw().as_ptr());
        // SAFETY: the context was allocated zeroed and stores `marker` in an aligned field, where the scan ends.
        let word_count = unsafe {
            let marker = qjs::JS_GetContextOpaque(context);
            let pointers = (0..).map(|index| context.cast::<*mut c_void>().add(index).read());
            pointers.take_while(|&pointer| pointer != marker).count() * size_of::<usize>() / size_of::<i32>()
        };
        // SAFETY: these words precede the marker's field.
        let copy_words = || unsafe { std::slice::from_raw_parts(context.cast::<i32>(), word_count) }.to_vec();
        let old_words = copy_words();
        (0..CALIBRATION_CALL_COUNT).try_for_each(|_| function.call::<_, ()>(()))?;
        let new_words = copy_words();
        let indexes: Vec<_> = (0..word_count)
            .filter(|&index| old_words[index].wrapping_sub(new_words[index]) == CALIBRATION_CALL_COUNT)
            .collect();
        assert_eq!(indexes.len(), 1, "expected exactly one field of JSContext that counts calls down");
        Ok(indexes[0])
    })
}

/// Returns a pointer to the countdown of `context`.
pub(crate) fn locate_counter(context: NonNull<qjs::JSContext>) -> *mut i32 {
    context.as_ptr().cast::<i32>().wrapping_add(*COUNTER_INDEX)
}

/// Lowers `counter` on the assumption that each call or iteration scans `largest_block_bytes`.
pub(crate) fn lower_counter(counter: &mut i32, largest_block_bytes: usize) {
    *counter = (*counter).min((BYTES_PER_POLL / largest_block_bytes.max(1)) as i32);
}
