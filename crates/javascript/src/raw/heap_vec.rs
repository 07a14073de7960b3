//! A growable array in an isolate's heap, where it counts toward the memory limit.

use std::ops::Deref;
use std::ptr::NonNull;

use rquickjs::qjs;

use super::{RawContext, RawResult, Thrown};

pub(crate) struct HeapVec<T: Copy> {
    start: Option<NonNull<T>>,
    length: usize,
    capacity: usize,
}

impl<T: Copy> HeapVec<T> {
    pub fn new() -> Self {
        Self { start: None, length: 0, capacity: 0 }
    }

    /// Calls `create_item` only once there is space, so that a failure leaks no reference.
    #[inline]
    pub fn push_item(&mut self, context: RawContext<'_>, create_item: impl FnOnce() -> T) -> RawResult<()> {
        if self.length == self.capacity {
            let capacity = self.capacity + self.capacity / 2 + 4;
            // SAFETY: the block is null or came from this heap. After a failure it is unchanged.
            let block = unsafe {
                qjs::js_realloc(context.as_ptr(), self.get_block(), (capacity * size_of::<T>()) as _)
            };
            (self.start, self.capacity) = (Some(NonNull::new(block.cast()).ok_or(Thrown)?), capacity);
        }
        // SAFETY: the block has space for `capacity` items.
        unsafe { self.get_block().cast::<T>().add(self.length).write(create_item()) };
        self.length += 1;
        Ok(())
    }

    /// # Safety
    /// `runtime` must be that of every `push_item`.
    pub unsafe fn free_block(self, runtime: *mut qjs::JSRuntime) {
        // SAFETY: see above. A null block is ignored.
        unsafe { qjs::js_free_rt(runtime, self.get_block()) }
    }

    fn get_block(&self) -> *mut std::ffi::c_void {
        self.start.map_or(std::ptr::null_mut(), |start| start.as_ptr().cast())
    }
}

impl<T: Copy> Deref for HeapVec<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        // SAFETY: the first `length` items are initialized.
        unsafe { std::slice::from_raw_parts(self.start.unwrap_or(NonNull::dangling()).as_ptr(), self.length) }
    }
}
