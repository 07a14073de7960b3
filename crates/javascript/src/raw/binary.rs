//! Byte arrays, and strings in encodings other than QuickJS's UTF-8.

use std::borrow::Cow;
use std::ptr::NonNull;

use rquickjs::qjs;

use super::value::Text;
use super::{OwnedValue, RawContext, RawResult, RawValue, Thrown};

impl<'a> RawValue<'a> {
    /// Throws unless this is an attached `Uint8Array`. The pointer is valid until JavaScript runs.
    pub fn get_array_pointer(self) -> RawResult<NonNull<[u8]>> {
        let mut length = 0;
        // SAFETY: the value is alive.
        let start = unsafe { qjs::JS_GetUint8Array(self.context.as_ptr(), &raw mut length, self.as_raw()) };
        Ok(NonNull::slice_from_raw_parts(NonNull::new(start).ok_or(Thrown)?, length as usize))
    }

    /// # Safety
    /// No JavaScript may run while the result is in use, since it could resize or detach the buffer.
    pub unsafe fn get_array_bytes(self) -> RawResult<&'a [u8]> {
        // SAFETY: see above.
        Ok(unsafe { self.get_array_pointer()?.as_ref() })
    }

    /// Converts the value to a string, and returns the low byte of each code unit.
    pub fn to_latin1(self) -> RawResult<Cow<'a, [u8]>> {
        let mut length = 0;
        // SAFETY: the value is alive for `'a`, and a pointer that is not null refers to `length` bytes of it.
        unsafe {
            let start = pindb_quickjs::JS_GetLatin1Bytes(self.as_raw(), &mut length);
            if !start.is_null() {
                return Ok(std::slice::from_raw_parts(start, length).into());
            }
        }
        Ok(self.to_utf16()?.into_iter().map(|unit| unit as u8).collect())
    }

    /// Converts the value to a string, and copies its code units.
    pub fn to_utf16(self) -> RawResult<Vec<u16>> {
        let (context, mut length) = (self.context.as_ptr(), 0);
        // SAFETY: the value is alive, and a pointer that is not null refers to `length` units until it is freed.
        unsafe {
            let start = qjs::JS_ToCStringLenUTF16(context, &raw mut length, self.as_raw());
            if start.is_null() {
                return Err(Thrown);
            }
            let units = std::slice::from_raw_parts(start, length as usize).to_vec();
            qjs::JS_FreeCStringUTF16(context, start);
            Ok(units)
        }
    }
}

impl<'js> RawContext<'js> {
    /// Unlike `create_string`, it does not scan its input.
    pub fn create_latin1_string(self, bytes: &[u8]) -> RawResult<OwnedValue<'js>> {
        // SAFETY: the function copies `bytes`, and returns an owned reference.
        unsafe {
            self.take_result(pindb_quickjs::JS_NewLatin1String(self.as_ptr(), bytes.as_ptr(), bytes.len()))
        }
    }

    pub fn create_utf16_string(self, units: &[u16]) -> RawResult<OwnedValue<'js>> {
        // SAFETY: the function copies `units`, and returns an owned reference.
        unsafe { self.take_result(qjs::JS_NewStringUTF16(self.as_ptr(), units.as_ptr(), units.len() as _)) }
    }
}

impl Text<'_> {
    /// Returns UTF-8, with U+FFFD for each unpaired surrogate.
    pub fn to_well_formed(&self) -> Cow<'_, [u8]> {
        let mut bytes = Cow::from(&**self);
        for index in memchr::memchr_iter(0xed, self).filter(|&index| self[index + 1] >= 0xa0) {
            bytes.to_mut()[index..index + 3].copy_from_slice("\u{fffd}".as_bytes());
        }
        bytes
    }
}
