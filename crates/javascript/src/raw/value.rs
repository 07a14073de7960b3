//! Borrowed and owned JavaScript values.

use std::mem::ManuallyDrop;
use std::ops::Deref;

use rquickjs::qjs;

use super::{RawAtom, RawContext, RawResult, Thrown, ValueList};

pub(crate) enum Kind {
    Undefined,
    Null,
    Boolean(bool),
    Number(f64),
    String,
    Object,
    Other,
}

/// A value that is alive for `'a`.
#[derive(Clone, Copy)]
pub(crate) struct RawValue<'a> {
    pub context: RawContext<'a>,
    value: qjs::JSValue,
}

impl<'a> RawValue<'a> {
    /// # Safety
    /// `value` must belong to `context`, and stay alive for `'a`.
    pub unsafe fn new(context: RawContext<'a>, value: qjs::JSValue) -> Self {
        Self { context, value }
    }

    pub fn as_raw(self) -> qjs::JSValue {
        self.value
    }

    #[inline]
    pub fn get_kind(self) -> Kind {
        // SAFETY: each accessor matches the tag.
        unsafe {
            match qjs::JS_VALUE_GET_NORM_TAG(self.value) {
                qjs::JS_TAG_UNDEFINED => Kind::Undefined,
                qjs::JS_TAG_NULL => Kind::Null,
                qjs::JS_TAG_BOOL => Kind::Boolean(qjs::JS_VALUE_GET_BOOL(self.value)),
                qjs::JS_TAG_INT => Kind::Number(qjs::JS_VALUE_GET_INT(self.value).into()),
                qjs::JS_TAG_FLOAT64 => Kind::Number(qjs::JS_VALUE_GET_FLOAT64(self.value)),
                qjs::JS_TAG_STRING | qjs::JS_TAG_STRING_ROPE => Kind::String,
                qjs::JS_TAG_OBJECT => Kind::Object,
                _ => Kind::Other,
            }
        }
    }

    pub fn to_owned(self) -> OwnedValue<'a> {
        // SAFETY: the value is alive, and the copy is a new reference.
        unsafe { OwnedValue::new(self.context, qjs::JS_DupValue(self.context.as_ptr(), self.value)) }
    }

    pub fn to_value(self) -> rquickjs::Value<'a> {
        // SAFETY: the result takes over a new reference.
        unsafe { rquickjs::Value::from_raw(self.context.to_ctx(), self.to_owned().into_raw()) }
    }

    /// Converts the value to a string. Its bytes are UTF-8, except for unpaired surrogates.
    #[inline]
    pub fn to_text(self) -> RawResult<Text<'a>> {
        let mut length = 0;
        // SAFETY: the value is alive for `'a`, and a pointer that is not null refers to `length` bytes of it.
        unsafe {
            let start = pindb_quickjs::JS_GetLatin1Bytes(self.value, &mut length);
            if !start.is_null() && std::slice::from_raw_parts(start, length).is_ascii() {
                return Ok(Text { owner: None, start: start.cast(), length });
            }
        }
        self.encode_text()
    }

    #[inline(never)]
    fn encode_text(self) -> RawResult<Text<'a>> {
        let mut length = 0;
        // SAFETY: the value is alive.
        let start =
            unsafe { qjs::JS_ToCStringLen2(self.context.as_ptr(), &raw mut length, self.value, false) };
        if start.is_null() {
            return Err(Thrown);
        }
        Ok(Text { owner: Some(self.context), start, length: length as usize })
    }

    pub fn is_array(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { qjs::JS_IsArray(self.value) }
    }

    pub fn is_array_buffer(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { qjs::JS_IsArrayBuffer(self.value) }
    }

    /// Throws unless this is an attached `ArrayBuffer`.
    ///
    /// # Safety
    /// No JavaScript may run while the result is in use, since it could resize or detach the buffer.
    pub unsafe fn get_buffer_bytes(self) -> RawResult<&'a [u8]> {
        let mut length = 0;
        // SAFETY: the value is alive, and a pointer that is not null refers to `length` bytes.
        unsafe {
            let start = qjs::JS_GetArrayBuffer(self.context.as_ptr(), &raw mut length, self.value);
            if start.is_null() { Err(Thrown) } else { Ok(std::slice::from_raw_parts(start, length as usize)) }
        }
    }

    /// Whether this is an ordinary object that inherits directly from `Object.prototype`.
    pub fn is_plain_object(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { pindb_quickjs::JS_IsPlainObject(self.context.as_ptr(), self.value) }
    }

    pub fn has_property(self, key: RawAtom<'_>) -> RawResult<bool> {
        // SAFETY: the value and the atom are alive.
        check_status(unsafe { qjs::JS_HasProperty(self.context.as_ptr(), self.value, key.0) })
    }

    pub fn get_property(self, key: RawAtom<'_>) -> RawResult<OwnedValue<'a>> {
        // SAFETY: the value and the atom are alive, and the function returns an owned reference.
        unsafe { self.context.take_result(qjs::JS_GetProperty(self.context.as_ptr(), self.value, key.0)) }
    }

    pub fn get_element(self, index: u32) -> RawResult<OwnedValue<'a>> {
        // SAFETY: the value is alive, and the function returns an owned reference.
        unsafe {
            self.context.take_result(qjs::JS_GetPropertyUint32(self.context.as_ptr(), self.value, index))
        }
    }

    pub fn define_property(self, key: RawAtom<'_>, value: OwnedValue<'_>) -> RawResult<()> {
        let (context, flags) = (self.context.as_ptr(), qjs::JS_PROP_C_W_E as i32);
        // SAFETY: the value and the atom are alive, and the function takes over the reference.
        check_status(unsafe {
            qjs::JS_DefinePropertyValue(context, self.value, key.0, value.into_raw(), flags)
        })
        .map(drop)
    }

    pub fn set_element(self, index: u32, value: OwnedValue<'_>) -> RawResult<()> {
        let context = self.context.as_ptr();
        // SAFETY: the value is alive, and the function takes over the reference.
        check_status(unsafe { qjs::JS_SetPropertyUint32(context, self.value, index, value.into_raw()) })
            .map(drop)
    }

    /// Passes each key that `Object.keys` lists to `visitor`.
    pub fn visit_keys(self, mut visitor: impl FnMut(RawAtom<'_>) -> RawResult<()>) -> RawResult<()> {
        let (context, mut table, mut count) = (self.context.as_ptr(), std::ptr::null_mut(), 0);
        let flags = (qjs::JS_GPN_STRING_MASK | qjs::JS_GPN_ENUM_ONLY) as i32;
        // SAFETY: after a success the table has `count` entries, and keeps their atoms alive until it is freed.
        unsafe {
            check_status(qjs::JS_GetOwnPropertyNames(
                context,
                &raw mut table,
                &raw mut count,
                self.value,
                flags,
            ))?;
            let result =
                (0..count as usize).try_for_each(|index| visitor(RawAtom::new((*table.add(index)).atom)));
            qjs::JS_FreePropertyEnum(context, table, count);
            result
        }
    }

    pub fn is_function(self) -> bool {
        // SAFETY: the value is alive.
        unsafe { qjs::JS_IsFunction(self.context.as_ptr(), self.value) }
    }

    pub fn call<const N: usize>(self, arguments: [RawValue<'_>; N]) -> RawResult<OwnedValue<'a>> {
        // SAFETY: the arguments are alive.
        unsafe { self.call_raw(qjs::JS_UNDEFINED, &arguments.map(RawValue::as_raw)) }
    }

    /// # Safety
    /// `this` and `arguments` must be alive.
    unsafe fn call_raw(self, this: qjs::JSValue, arguments: &[qjs::JSValue]) -> RawResult<OwnedValue<'a>> {
        let (context, count) = (self.context.as_ptr(), arguments.len() as i32);
        // SAFETY: `JS_Call` copies the arguments that the function may assign to, and returns an owned reference.
        unsafe {
            self.context.take_result(qjs::JS_Call(
                context,
                self.value,
                this,
                count,
                arguments.as_ptr().cast_mut(),
            ))
        }
    }
}

impl<'js> RawContext<'js> {
    pub fn call_method(
        self,
        method: RawValue<'_>,
        this: RawValue<'_>,
        arguments: &ValueList<'_>,
    ) -> RawResult<OwnedValue<'js>> {
        // SAFETY: all values are alive during the call.
        unsafe { RawValue::new(self, method.value).call_raw(this.value, arguments.as_raw()) }
    }
}

fn check_status(status: i32) -> RawResult<bool> {
    if status < 0 { Err(Thrown) } else { Ok(status > 0) }
}

pub(crate) struct OwnedValue<'js>(RawValue<'js>);

impl<'js> OwnedValue<'js> {
    /// # Safety
    /// `value` must be an owned reference in `context`.
    pub unsafe fn new(context: RawContext<'js>, value: qjs::JSValue) -> Self {
        Self(RawValue { context, value })
    }

    pub fn borrow(&self) -> RawValue<'_> {
        self.0
    }

    pub fn into_raw(self) -> qjs::JSValue {
        ManuallyDrop::new(self).0.value
    }
}

impl Drop for OwnedValue<'_> {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: this owns one reference.
        unsafe {
            if qjs::JS_VALUE_HAS_REF_COUNT(self.0.value) {
                qjs::JS_FreeValue(self.0.context.as_ptr(), self.0.value);
            }
        }
    }
}

/// A reference that outlasts a turn. It must be dropped before its runtime, by the thread that has the runtime.
pub(crate) struct StoredValue {
    runtime: *mut qjs::JSRuntime,
    value: qjs::JSValue,
}

impl StoredValue {
    /// `context` must be that of the value. Each runtime has only one.
    pub fn borrow<'a>(&'a self, context: RawContext<'a>) -> RawValue<'a> {
        RawValue { context, value: self.value }
    }

    /// Identifies an object for as long as it is alive.
    pub fn get_address(&self) -> usize {
        // SAFETY: this only reads the bits of the value.
        unsafe { qjs::JS_VALUE_GET_PTR(self.value) }.addr()
    }
}

impl From<OwnedValue<'_>> for StoredValue {
    fn from(value: OwnedValue<'_>) -> Self {
        // SAFETY: the context is alive.
        Self { runtime: unsafe { qjs::JS_GetRuntime(value.0.context.as_ptr()) }, value: value.into_raw() }
    }
}

impl Drop for StoredValue {
    fn drop(&mut self) {
        // SAFETY: `self` owns one reference, and is dropped before its runtime by the thread that has the runtime.
        unsafe { qjs::JS_FreeValueRT(self.runtime, self.value) }
    }
}

/// The bytes of a string. Those of an ASCII string are not copied.
pub(crate) struct Text<'js> {
    /// `None` for the borrowed bytes of an ASCII string.
    owner: Option<RawContext<'js>>,
    start: *const std::ffi::c_char,
    length: usize,
}

impl Text<'_> {
    /// Returns `None` if the string has an unpaired surrogate.
    #[inline]
    pub fn to_str(&self) -> Option<&str> {
        if self.owner.is_none() {
            // SAFETY: ASCII is UTF-8.
            Some(unsafe { str::from_utf8_unchecked(self) })
        } else {
            str::from_utf8(self).ok()
        }
    }
}

impl Deref for Text<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes stay alive and unchanged until the drop.
        unsafe { std::slice::from_raw_parts(self.start.cast(), self.length) }
    }
}

impl Drop for Text<'_> {
    fn drop(&mut self) {
        if let Some(context) = self.owner {
            // SAFETY: `JS_ToCStringLen2` returned the pointer.
            unsafe { qjs::JS_FreeCString(context.as_ptr(), self.start) }
        }
    }
}
