//! Ownership of AWS-LC's objects, and its error queue.

use std::ffi::{CStr, c_int};
use std::ptr::NonNull;

use aws_lc_sys as sys;

use super::{CryptoError, CryptoResult};

pub(super) trait NativeObject {
    const FREE: unsafe extern "C" fn(*mut Self);
}

macro_rules! define_native_objects {
    ($($name:ident: $free:ident),*) => {
        $(impl NativeObject for sys::$name {
            const FREE: unsafe extern "C" fn(*mut Self) = sys::$free;
        })*
    };
}

define_native_objects!(
    BIGNUM: BN_clear_free, BN_GENCB: BN_GENCB_free, EC_KEY: EC_KEY_free, EC_POINT: EC_POINT_free,
    ECDSA_SIG: ECDSA_SIG_free, EVP_CIPHER_CTX: EVP_CIPHER_CTX_free, EVP_MD_CTX: EVP_MD_CTX_free,
    EVP_PKEY: EVP_PKEY_free, EVP_PKEY_CTX: EVP_PKEY_CTX_free, HMAC_CTX: HMAC_CTX_free, RSA: RSA_free
);

pub(super) struct Owned<T: NativeObject>(NonNull<T>);

impl<T: NativeObject> Owned<T> {
    /// # Safety
    /// `pointer` must be null, which is a failure, or an object that the caller owns.
    pub unsafe fn new(pointer: *mut T) -> CryptoResult<Self> {
        NonNull::new(pointer).map(Self).ok_or_else(take_error)
    }

    pub fn as_ptr(&self) -> *mut T {
        self.0.as_ptr()
    }

    pub fn into_raw(self) -> *mut T {
        std::mem::ManuallyDrop::new(self).as_ptr()
    }
}

impl<T: NativeObject> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: this owns the object.
        unsafe { T::FREE(self.as_ptr()) }
    }
}

/// Describes the first error of this thread, and empties the queue.
pub(super) fn take_error() -> CryptoError {
    // SAFETY: the reason is null or a static string.
    let reason = unsafe {
        let code = sys::ERR_get_error();
        sys::ERR_clear_error();
        let reason = sys::ERR_reason_error_string(code);
        (code != 0 && !reason.is_null()).then(|| CStr::from_ptr(reason).to_string_lossy())
    };
    CryptoError(reason.map_or("the operation failed".into(), |text| text.to_lowercase().replace('_', " ")))
}

pub(super) fn check_status(status: c_int) -> CryptoResult<()> {
    if status == 1 { Ok(()) } else { Err(take_error()) }
}

pub(super) fn require(condition: bool, message: impl FnOnce() -> String) -> CryptoResult<()> {
    if condition { Ok(()) } else { Err(CryptoError(message())) }
}

/// Passes `write` a buffer of `capacity` bytes and its length, which `write` replaces with that of the output.
pub(super) fn collect_output(
    capacity: usize,
    write: impl FnOnce(*mut u8, &mut usize) -> c_int,
) -> CryptoResult<Vec<u8>> {
    let (mut output, mut length) = (vec![0; capacity], capacity);
    check_status(write(output.as_mut_ptr(), &mut length))?;
    output.truncate(length);
    Ok(output)
}

/// Returns what `write` adds to a byte builder of at most `capacity` bytes.
pub(super) fn build_bytes(
    capacity: usize,
    write: impl FnOnce(*mut sys::CBB) -> c_int,
) -> CryptoResult<Vec<u8>> {
    // SAFETY: all-zero is a valid builder. A fixed one owns no memory, and `output` has `capacity` bytes.
    collect_output(capacity, |output, length| unsafe {
        let mut builder = std::mem::zeroed();
        let is_written =
            sys::CBB_init_fixed(&raw mut builder, output, capacity) == 1 && write(&raw mut builder) == 1;
        if is_written { sys::CBB_finish(&raw mut builder, std::ptr::null_mut(), length) } else { 0 }
    })
}

/// `bytes` is big-endian.
pub(super) fn create_number(bytes: &[u8]) -> CryptoResult<Owned<sys::BIGNUM>> {
    // SAFETY: the function copies the bytes, and returns a new number.
    unsafe { Owned::new(sys::BN_bin2bn(bytes.as_ptr(), bytes.len(), std::ptr::null_mut())) }
}

/// Returns the big-endian bytes of `number`, padded to at least `min_length`.
///
/// # Safety
/// `number` must be null, which is a failure, or alive.
pub(super) unsafe fn format_number(number: *const sys::BIGNUM, min_length: usize) -> CryptoResult<Vec<u8>> {
    require(!number.is_null(), || "the key lacks a component".into())?;
    // SAFETY: the number is alive, and the output has `length` bytes.
    unsafe {
        let length = min_length.max(sys::BN_num_bytes(number) as usize);
        collect_output(length, |output, _| sys::BN_bn2bin_padded(output, length, number))
    }
}
