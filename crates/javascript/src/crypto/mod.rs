//! Safe functions over AWS-LC's C API, for WebCrypto and `node:crypto`.
//!
//! `aws-lc-rs` wraps the same library, but fixes parameters that those APIs leave to the caller, such as the lengths of
//! a PSS salt and a GCM nonce. See journal/crypto-and-node-modules.md.
//!
//! Work that grows with an argument polls the turn's limits, which also lets other entities run.

mod cipher;
mod derivation;
mod digest;
mod ffi;
mod key;
mod key_components;
mod key_encoding;
mod key_operations;

pub(crate) use self::cipher::{Cipher, transform_wrapped_key};
pub(crate) use self::derivation::{derive_hkdf, derive_pbkdf2, derive_scrypt};
pub(crate) use self::digest::{Hash, Hasher};
pub(crate) use self::key::{Key, KeyKind};
pub(crate) use self::key_operations::{Padding, SignatureOptions};

/// The input between two polls. The slowest algorithm needs about 2 ms for it, and SHA-256 about 40 µs.
const SLICE_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct CryptoError(String);

pub(crate) type CryptoResult<T> = Result<T, CryptoError>;

pub(crate) fn poll_limits() -> CryptoResult<()> {
    if crate::host::should_stop() { Err(CryptoError("the instance has ended".into())) } else { Ok(()) }
}

fn visit_slices(input: &[u8], mut visit: impl FnMut(&[u8]) -> CryptoResult<()>) -> CryptoResult<()> {
    input.chunks(SLICE_BYTES).try_for_each(|slice| {
        if slice.len() == SLICE_BYTES {
            poll_limits()?;
        }
        visit(slice)
    })
}

/// Returns false for unequal lengths. The time depends only on the lengths.
pub(crate) fn compare_in_constant_time(left: &[u8], right: &[u8]) -> bool {
    // SAFETY: both slices have that length.
    left.len() == right.len()
        && unsafe { aws_lc_sys::CRYPTO_memcmp(left.as_ptr().cast(), right.as_ptr().cast(), left.len()) } == 0
}
