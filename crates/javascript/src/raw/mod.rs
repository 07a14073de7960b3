//! A thin layer over QuickJS's C API, for the code that runs in every call.
//!
//! `rquickjs` counts a reference to the context for each value, classifies values through a chain of C calls, and
//! reaches a Rust function through six frames. All other code uses it. See journal/call-cost.md.

mod binary;
mod function;
mod heap_vec;
mod snapshot;
mod value;
mod value_list;

use std::ffi::CStr;
use std::marker::PhantomData;
use std::ptr::NonNull;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use rquickjs::{Ctx, Exception, qjs};

pub(crate) use self::function::{Call, NativeFunction};
pub(crate) use self::heap_vec::HeapVec;
pub(crate) use self::snapshot::ObjectSnapshot;
pub(crate) use self::value::{Kind, OwnedValue, RawValue, StoredValue};
pub(crate) use self::value_list::ValueList;

/// An exception is pending in the context.
#[derive(Debug, thiserror::Error)]
#[error("JavaScript threw an exception")]
pub(crate) struct Thrown;

pub(crate) type RawResult<T> = Result<T, Thrown>;

impl From<Thrown> for rquickjs::Error {
    fn from(_: Thrown) -> Self {
        Self::Exception
    }
}

/// A context that is alive, and that this thread has to itself, for `'js`.
#[derive(Clone, Copy)]
pub(crate) struct RawContext<'js>(NonNull<qjs::JSContext>, PhantomData<&'js ()>);

impl<'js> From<&Ctx<'js>> for RawContext<'js> {
    fn from(ctx: &Ctx<'js>) -> Self {
        Self(ctx.as_raw(), PhantomData)
    }
}

impl<'js> RawContext<'js> {
    pub fn as_ptr(self) -> *mut qjs::JSContext {
        self.0.as_ptr()
    }

    pub fn to_ctx(self) -> Ctx<'js> {
        // SAFETY: see the type.
        unsafe { Ctx::from_raw(self.0) }
    }

    #[cold]
    pub fn throw_error(self, message: &str) -> Thrown {
        Exception::throw_message(&self.to_ctx(), message);
        Thrown
    }

    /// # Safety
    /// `value` must be an owned reference in this context, or the exception marker.
    #[inline]
    pub unsafe fn take_result(self, value: qjs::JSValue) -> RawResult<OwnedValue<'js>> {
        // SAFETY: see above.
        unsafe { if qjs::JS_IsException(value) { Err(Thrown) } else { Ok(OwnedValue::new(self, value)) } }
    }

    pub fn take_exception(self, _: Thrown) -> OwnedValue<'js> {
        // SAFETY: the function returns an owned reference.
        unsafe { OwnedValue::new(self, qjs::JS_GetException(self.as_ptr())) }
    }

    /// `value` has no reference count.
    #[inline]
    fn wrap_primitive(self, value: qjs::JSValue) -> OwnedValue<'js> {
        // SAFETY: there is no reference to own.
        unsafe { OwnedValue::new(self, value) }
    }

    pub fn create_undefined(self) -> OwnedValue<'js> {
        self.wrap_primitive(qjs::JS_UNDEFINED)
    }

    pub fn create_null(self) -> OwnedValue<'js> {
        self.wrap_primitive(qjs::JS_NULL)
    }

    pub fn create_boolean(self, boolean: bool) -> OwnedValue<'js> {
        self.wrap_primitive(if boolean { qjs::JS_TRUE } else { qjs::JS_FALSE })
    }

    #[inline]
    pub fn create_number(self, number: f64) -> OwnedValue<'js> {
        // Comparing the bits keeps the sign of -0.
        let is_integer = f64::from(number as i32).to_bits() == number.to_bits();
        self.wrap_primitive(match is_integer {
            true => qjs::JS_MKVAL(qjs::JS_TAG_INT, number as i32),
            false => qjs::__JS_NewFloat64(number),
        })
    }

    pub fn create_big_integer(self, integer: i64) -> RawResult<OwnedValue<'js>> {
        // SAFETY: the function returns an owned reference.
        unsafe { self.take_result(qjs::JS_NewBigInt64(self.as_ptr(), integer)) }
    }

    #[inline]
    pub fn create_string(self, text: &str) -> RawResult<OwnedValue<'js>> {
        // SAFETY: the function copies `text`, and returns an owned reference.
        unsafe {
            self.take_result(qjs::JS_NewStringLen(self.as_ptr(), text.as_ptr().cast(), text.len() as _))
        }
    }

    pub fn create_array_buffer(self, bytes: &[u8]) -> RawResult<OwnedValue<'js>> {
        // SAFETY: the function copies `bytes`, and returns an owned reference.
        unsafe {
            self.take_result(qjs::JS_NewArrayBufferCopy(self.as_ptr(), bytes.as_ptr(), bytes.len() as _))
        }
    }

    pub fn create_array(self) -> RawResult<OwnedValue<'js>> {
        // SAFETY: the function returns an owned reference.
        unsafe { self.take_result(qjs::JS_NewArray(self.as_ptr())) }
    }

    pub fn create_object(self) -> RawResult<OwnedValue<'js>> {
        // SAFETY: the function returns an owned reference.
        unsafe { self.take_result(qjs::JS_NewObject(self.as_ptr())) }
    }

    pub fn create_atom(self, name: &str) -> RawResult<OwnedAtom<'js>> {
        // `JS_NewAtomLen` would match UTF-8 against the Latin-1 bytes of existing atoms.
        let atom = match name.is_ascii() {
            // SAFETY: the function copies `name`.
            true => unsafe { qjs::JS_NewAtomLen(self.as_ptr(), name.as_ptr().cast(), name.len() as _) },
            // SAFETY: the string is alive during the call.
            false => unsafe {
                qjs::JS_ValueToAtom(self.as_ptr(), self.create_string(name)?.borrow().as_raw())
            },
        };
        if atom == qjs::JS_ATOM_NULL { Err(Thrown) } else { Ok(OwnedAtom { context: self, atom }) }
    }
}

/// A class whose objects hold a pointer. Every runtime registers the classes in the same order, and so gives them the
/// same ids.
pub(crate) struct NativeClass(AtomicU32);

impl NativeClass {
    pub const fn new() -> Self {
        Self(AtomicU32::new(0))
    }

    pub fn get_id(&self) -> qjs::JSClassID {
        self.0.load(Relaxed)
    }

    pub fn register(
        &self,
        context: RawContext<'_>,
        name: &CStr,
        finalizer: qjs::JSClassFinalizer,
    ) -> rquickjs::Result<()> {
        // SAFETY: the runtime is alive, all-zero is a valid definition, and QuickJS copies it.
        let status = unsafe {
            let runtime = qjs::JS_GetRuntime(context.as_ptr());
            let class_id = qjs::JS_NewClassID(runtime, &mut 0);
            assert!([0, class_id].contains(&self.0.swap(class_id, Relaxed)));
            qjs::JS_NewClass(
                runtime,
                class_id,
                &qjs::JSClassDef { class_name: name.as_ptr(), finalizer, ..std::mem::zeroed() },
            )
        };
        if status < 0 { Err(rquickjs::Error::Allocation) } else { Ok(()) }
    }

    /// Calls `create_pointer` only if the object could be allocated.
    pub fn create_object<'js, T>(
        &self,
        prototype: RawValue<'js>,
        create_pointer: impl FnOnce() -> *mut T,
    ) -> RawResult<(OwnedValue<'js>, *mut T)> {
        let context = prototype.context;
        // SAFETY: the prototype is alive, and the function returns an owned reference.
        unsafe {
            let object = context.take_result(qjs::JS_NewObjectProtoClass(
                context.as_ptr(),
                prototype.as_raw(),
                self.get_id(),
            ))?;
            let pointer = create_pointer();
            qjs::JS_SetOpaque(object.borrow().as_raw(), pointer.cast());
            Ok((object, pointer))
        }
    }

    /// Throws unless `object` has this class.
    pub fn get_pointer<T>(&self, object: RawValue<'_>) -> RawResult<NonNull<T>> {
        // SAFETY: the value is alive.
        NonNull::new(
            unsafe { qjs::JS_GetOpaque2(object.context.as_ptr(), object.as_raw(), self.get_id()) }.cast(),
        )
        .ok_or(Thrown)
    }
}

/// A property key that is alive for `'a`.
#[derive(Clone, Copy)]
pub(crate) struct RawAtom<'a>(qjs::JSAtom, PhantomData<&'a ()>);

impl RawAtom<'_> {
    /// # Safety
    /// `atom` must stay alive while the result is used.
    pub unsafe fn new(atom: qjs::JSAtom) -> Self {
        Self(atom, PhantomData)
    }

    pub fn to_string(self, context: RawContext<'_>) -> RawResult<OwnedValue<'_>> {
        // SAFETY: the atom is alive, and the function returns an owned reference.
        unsafe { context.take_result(qjs::JS_AtomToString(context.as_ptr(), self.0)) }
    }
}

impl From<rquickjs::atom::PredefinedAtom> for RawAtom<'_> {
    fn from(atom: rquickjs::atom::PredefinedAtom) -> Self {
        Self(atom as qjs::JSAtom, PhantomData)
    }
}

pub(crate) struct OwnedAtom<'js> {
    context: RawContext<'js>,
    atom: qjs::JSAtom,
}

impl OwnedAtom<'_> {
    pub fn borrow(&self) -> RawAtom<'_> {
        RawAtom(self.atom, PhantomData)
    }

    pub fn into_raw(self) -> qjs::JSAtom {
        std::mem::ManuallyDrop::new(self).atom
    }
}

impl Drop for OwnedAtom<'_> {
    fn drop(&mut self) {
        // SAFETY: this owns one reference.
        unsafe { qjs::JS_FreeAtom(self.context.as_ptr(), self.atom) }
    }
}
