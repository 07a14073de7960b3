//! Rust functions that QuickJS calls directly.

use std::ffi::{CStr, c_int};
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr::NonNull;

use rquickjs::qjs;

use super::{OwnedValue, RawContext, RawResult, RawValue};

/// A function item, or a closure that captures nothing.
pub(crate) trait NativeFunction<const CAPTURE_COUNT: usize>:
    for<'a> Fn(&Call<'a, CAPTURE_COUNT>) -> RawResult<OwnedValue<'a>> + Copy + 'static
{
}

impl<F, const CAPTURE_COUNT: usize> NativeFunction<CAPTURE_COUNT> for F where
    F: for<'a> Fn(&Call<'a, CAPTURE_COUNT>) -> RawResult<OwnedValue<'a>> + Copy + 'static
{
}

pub(crate) struct Call<'a, const CAPTURE_COUNT: usize = 0> {
    pub context: RawContext<'a>,
    pub this: RawValue<'a>,
    /// The values that were passed to `create_function`.
    pub captures: [RawValue<'a>; CAPTURE_COUNT],
    arguments: &'a [qjs::JSValue],
}

impl<'a, const CAPTURE_COUNT: usize> Call<'a, CAPTURE_COUNT> {
    pub fn get_argument_count(&self) -> usize {
        self.arguments.len()
    }

    pub fn get_argument(&self, index: usize) -> RawValue<'a> {
        // SAFETY: the arguments are alive during the call.
        unsafe {
            RawValue::new(self.context, self.arguments.get(index).copied().unwrap_or(qjs::JS_UNDEFINED))
        }
    }
}

impl<'js> RawContext<'js> {
    pub fn create_function<F: NativeFunction<CAPTURE_COUNT>, const CAPTURE_COUNT: usize>(
        self,
        name: &CStr,
        captures: [RawValue<'_>; CAPTURE_COUNT],
        _function: F,
    ) -> RawResult<OwnedValue<'js>> {
        const { assert!(size_of::<F>() == 0) };
        let mut captures = captures.map(RawValue::as_raw);
        // SAFETY: QuickJS copies the name, takes its own references to the captures, and returns an owned reference.
        unsafe {
            self.take_result(qjs::JS_NewCFunctionData2(
                self.as_ptr(),
                Some(enter_function::<F, CAPTURE_COUNT>),
                name.as_ptr(),
                0,
                0,
                CAPTURE_COUNT as c_int,
                captures.as_mut_ptr(),
            ))
        }
    }
}

unsafe extern "C" fn enter_function<F: NativeFunction<CAPTURE_COUNT>, const CAPTURE_COUNT: usize>(
    context: *mut qjs::JSContext,
    this: qjs::JSValue,
    argument_count: c_int,
    arguments: *mut qjs::JSValue,
    _magic: c_int,
    captures: *mut qjs::JSValue,
) -> qjs::JSValue {
    // SAFETY: QuickJS passes a live context, `argument_count` arguments and the captures of `create_function`,
    // which also received a value of the zero-sized type `F`.
    let (function, call) = unsafe {
        let context = RawContext(NonNull::new_unchecked(context), PhantomData);
        let call = Call {
            context,
            this: RawValue::new(context, this),
            captures: std::array::from_fn(|index| RawValue::new(context, *captures.add(index))),
            arguments: match argument_count {
                0 => &[],
                _ => std::slice::from_raw_parts(arguments, argument_count as usize),
            },
        };
        (NonNull::<F>::dangling().read(), call)
    };
    let result = catch_unwind(AssertUnwindSafe(|| function(&call))).unwrap_or_else(|payload| {
        crate::host::defer_panic(payload);
        Err(call.context.throw_error("the instance has ended"))
    });
    result.map_or(qjs::JS_EXCEPTION, OwnedValue::into_raw)
}
