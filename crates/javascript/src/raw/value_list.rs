//! A short list of owned values on the stack.

use std::mem::MaybeUninit;

use rquickjs::qjs;

use super::{OwnedValue, RawContext, RawResult, RawValue};

const CAPACITY: usize = 64;

pub(crate) struct ValueList<'js> {
    context: RawContext<'js>,
    length: usize,
    values: [MaybeUninit<qjs::JSValue>; CAPACITY],
}

impl<'js> ValueList<'js> {
    #[inline(always)]
    pub fn new(context: RawContext<'js>) -> Self {
        Self { context, length: 0, values: [const { MaybeUninit::uninit() }; CAPACITY] }
    }

    /// Returns `None` if the list is full.
    pub fn try_push(&mut self, value: OwnedValue<'js>) -> Option<()> {
        self.values.get_mut(self.length)?.write(value.into_raw());
        self.length += 1;
        Some(())
    }

    /// Appends the key and the value of each property that JSON has of the plain `object`. Returns false, and appends
    /// nothing, if they do not fit, or if `object` has a getter, an integer key or `toJSON`.
    pub fn try_push_properties(&mut self, object: RawValue<'_>) -> bool {
        let space = &mut self.values[self.length..];
        // SAFETY: the function writes at most `space.len()` owned references, and returns their number.
        let count = unsafe {
            pindb_quickjs::JS_GetJsonProperties(
                self.context.as_ptr(),
                object.as_raw(),
                space.as_mut_ptr().cast(),
                space.len() as i32,
            )
        };
        self.length += count.max(0) as usize;
        count >= 0
    }

    pub fn as_raw(&self) -> &[qjs::JSValue] {
        // SAFETY: the first `length` values are initialized.
        unsafe { std::slice::from_raw_parts(self.values.as_ptr().cast(), self.length) }
    }

    pub fn iter(&self) -> impl Iterator<Item = RawValue<'_>> {
        // SAFETY: the list owns the values.
        self.as_raw().iter().map(|value| unsafe { RawValue::new(self.context, *value) })
    }

    /// Moves the values to a new array.
    pub fn take_array(&mut self) -> RawResult<OwnedValue<'js>> {
        let count = std::mem::take(&mut self.length) as i32;
        // SAFETY: the function takes over the references, also if it fails, and returns an owned one.
        unsafe {
            self.context.take_result(qjs::JS_NewArrayFrom(
                self.context.as_ptr(),
                count,
                self.values.as_ptr().cast(),
            ))
        }
    }
}

impl Drop for ValueList<'_> {
    fn drop(&mut self) {
        // SAFETY: the list owns the values.
        self.as_raw().iter().for_each(|value| drop(unsafe { OwnedValue::new(self.context, *value) }));
    }
}
