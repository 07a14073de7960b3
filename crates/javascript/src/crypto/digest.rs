//! Hashes and HMAC.

use std::ptr::{null, null_mut};

use aws_lc_sys as sys;

use super::ffi::{Owned, check_status, require};
use super::{CryptoError, CryptoResult, visit_slices};

/// It points to a static description.
#[derive(Clone, Copy)]
pub(crate) struct Hash(pub(super) *const sys::EVP_MD);

impl Hash {
    pub fn find(name: &str) -> CryptoResult<Self> {
        let get_description = match name {
            "sha256" => sys::EVP_sha256,
            "sha384" => sys::EVP_sha384,
            "sha512" => sys::EVP_sha512,
            "sha1" => sys::EVP_sha1,
            "sha224" => sys::EVP_sha224,
            "sha512-224" => sys::EVP_sha512_224,
            "sha512-256" => sys::EVP_sha512_256,
            "sha3-224" => sys::EVP_sha3_224,
            "sha3-256" => sys::EVP_sha3_256,
            "sha3-384" => sys::EVP_sha3_384,
            "sha3-512" => sys::EVP_sha3_512,
            "md5" => sys::EVP_md5,
            "ripemd160" => sys::EVP_ripemd160,
            _ => return Err(CryptoError(format!("the hash {name:?} is not supported"))),
        };
        // SAFETY: these functions have no preconditions.
        Ok(Self(unsafe { get_description() }))
    }

    pub fn get_size(self) -> usize {
        // SAFETY: the description is static.
        unsafe { sys::EVP_MD_size(self.0) }
    }
}

enum State {
    Digest(Owned<sys::EVP_MD_CTX>),
    Hmac(Owned<sys::HMAC_CTX>),
}

pub(crate) struct Hasher {
    hash: Hash,
    state: State,
}

impl Hasher {
    /// With `hmac_key`, it computes an HMAC.
    pub fn new(hash: Hash, hmac_key: Option<&[u8]>) -> CryptoResult<Self> {
        // SAFETY: the contexts are new, and the key is not kept.
        let state = unsafe {
            if let Some(key) = hmac_key {
                require(hash.0 != sys::EVP_ripemd160(), || "HMAC with ripemd160 is not supported".into())?;
                let context = Owned::new(sys::HMAC_CTX_new())?;
                check_status(sys::HMAC_Init_ex(
                    context.as_ptr(),
                    key.as_ptr().cast(),
                    key.len(),
                    hash.0,
                    null_mut(),
                ))?;
                State::Hmac(context)
            } else {
                let context = Owned::new(sys::EVP_MD_CTX_new())?;
                check_status(sys::EVP_DigestInit_ex(context.as_ptr(), hash.0, null_mut()))?;
                State::Digest(context)
            }
        };
        Ok(Self { hash, state })
    }

    pub fn try_clone(&self) -> CryptoResult<Self> {
        let State::Digest(source) = &self.state else {
            return Err(CryptoError("an HMAC cannot be copied".into()));
        };
        // SAFETY: both contexts are alive.
        unsafe {
            let context = Owned::new(sys::EVP_MD_CTX_new())?;
            check_status(sys::EVP_MD_CTX_copy_ex(context.as_ptr(), source.as_ptr()))?;
            Ok(Self { hash: self.hash, state: State::Digest(context) })
        }
    }

    pub fn update(&mut self, input: &[u8]) -> CryptoResult<()> {
        // SAFETY: the context is initialized, and the slice is not kept.
        visit_slices(input, |slice| unsafe {
            check_status(match &self.state {
                State::Digest(context) => {
                    sys::EVP_DigestUpdate(context.as_ptr(), slice.as_ptr().cast(), slice.len())
                }
                State::Hmac(context) => sys::HMAC_Update(context.as_ptr(), slice.as_ptr(), slice.len()),
            })
        })
    }

    /// Writes the result to the start of `output`, and begins a new message with the same key.
    pub(super) fn finish_into(&mut self, output: &mut [u8]) -> CryptoResult<()> {
        let output = output[..self.hash.get_size()].as_mut_ptr();
        // SAFETY: the context is initialized, and the output has the hash's size.
        check_status(unsafe {
            match &self.state {
                State::Digest(context) => {
                    sys::EVP_DigestFinal_ex(context.as_ptr(), output, null_mut())
                        & sys::EVP_DigestInit_ex(context.as_ptr(), self.hash.0, null_mut())
                }
                State::Hmac(context) => {
                    sys::HMAC_Final(context.as_ptr(), output, null_mut())
                        & sys::HMAC_Init_ex(context.as_ptr(), null(), 0, null(), null_mut())
                }
            }
        })
    }

    pub fn finish(&mut self) -> CryptoResult<Vec<u8>> {
        let mut output = vec![0; self.hash.get_size()];
        self.finish_into(&mut output).map(|()| output)
    }

    pub fn compute(hash: Hash, hmac_key: Option<&[u8]>, input: &[u8]) -> CryptoResult<Vec<u8>> {
        let mut hasher = Self::new(hash, hmac_key)?;
        hasher.update(input)?;
        hasher.finish()
    }
}
