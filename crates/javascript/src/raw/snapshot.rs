//! Shows that a group of objects is unchanged and unreachable, so that it is as good as a new one.

use std::ptr::NonNull;

use pindb_quickjs::{self as patched, JSObjectSnapshot};
use rquickjs::qjs;

use super::RawValue;

/// It keeps its objects alive. It must be dropped before its runtime, by the thread that has the runtime.
pub(crate) struct ObjectSnapshot {
    runtime: *mut qjs::JSRuntime,
    pointer: NonNull<JSObjectSnapshot>,
}

impl ObjectSnapshot {
    /// The first element of the array `objects` is the root. Returns `None` if an object cannot be recorded.
    pub fn new(objects: RawValue<'_>) -> Option<Self> {
        let context = objects.context.as_ptr();
        // SAFETY: the context and the value are alive.
        unsafe {
            let pointer = NonNull::new(patched::JS_NewObjectSnapshot(context, objects.as_raw()))?;
            Some(Self { runtime: qjs::JS_GetRuntime(context), pointer })
        }
    }

    /// Whether the objects are unchanged, and their only references from outside are `root_reference_count` to the root.
    pub fn is_unchanged(&self, root_reference_count: i32) -> bool {
        // SAFETY: the snapshot keeps its objects alive.
        unsafe { patched::JS_MatchesObjectSnapshot(self.pointer.as_ptr(), root_reference_count) }
    }

    /// Assigns `value` to the root's property at `index`. A string is also replaced in the other recorded properties.
    ///
    /// # Safety
    /// The objects must be unchanged, and both `value` and that property must be primitives.
    pub unsafe fn replace_value(&mut self, index: i32, value: RawValue<'_>) {
        let context = value.context.as_ptr();
        // SAFETY: see above.
        unsafe { patched::JS_ReplaceSnapshotValue(context, self.pointer.as_ptr(), index, value.as_raw()) }
    }
}

impl Drop for ObjectSnapshot {
    fn drop(&mut self) {
        // SAFETY: see the type.
        unsafe { patched::JS_FreeObjectSnapshot(self.runtime, self.pointer.as_ptr()) }
    }
}
