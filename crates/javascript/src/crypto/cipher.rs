//! Symmetric ciphers.

use std::ffi::{CString, c_int};
use std::ptr::{null, null_mut};

use aws_lc_sys as sys;

use super::ffi::{Owned, check_status, collect_output, require};
use super::{CryptoError, CryptoResult, SLICE_BYTES, visit_slices};

/// The largest block and the largest tag.
const BLOCK_BYTES: usize = 16;

pub(crate) struct Cipher(Owned<sys::EVP_CIPHER_CTX>);

impl Cipher {
    /// `name` is OpenSSL's, such as `aes-256-gcm`.
    pub fn new(name: &str, key: &[u8], iv: &[u8], is_encrypting: bool) -> CryptoResult<Self> {
        let c_name = CString::new(name).unwrap_or_default();
        // SAFETY: the description is static. AWS-LC reads the key and the IV only after their lengths were checked.
        unsafe {
            let description = sys::EVP_get_cipherbyname(c_name.as_ptr());
            require(!description.is_null(), || format!("the cipher {name:?} is not supported"))?;
            let key_length = sys::EVP_CIPHER_key_length(description) as usize;
            require(key.len() == key_length, || {
                format!("the key of {name} must have {key_length} bytes, but it has {}", key.len())
            })?;
            let cipher = Self(Owned::new(sys::EVP_CIPHER_CTX_new())?);
            let (context, direction) = (cipher.0.as_ptr(), c_int::from(is_encrypting));
            check_status(sys::EVP_CipherInit_ex(
                context,
                description,
                null_mut(),
                null(),
                null(),
                direction,
            ))?;
            let iv_length = sys::EVP_CIPHER_iv_length(description) as usize;
            if name.ends_with("-gcm") && (1..=SLICE_BYTES).contains(&iv.len()) {
                cipher.control(sys::EVP_CTRL_AEAD_SET_IVLEN, iv.len(), null_mut())?;
            } else {
                require(iv.len() == iv_length, || {
                    format!("the IV of {name} must have {iv_length} bytes, but it has {}", iv.len())
                })?;
            }
            check_status(sys::EVP_CipherInit_ex(
                context,
                null(),
                null_mut(),
                key.as_ptr(),
                iv.as_ptr(),
                direction,
            ))?;
            Ok(cipher)
        }
    }

    /// # Safety
    /// `data` must have `length` bytes if `command` uses it.
    unsafe fn control(&self, command: c_int, length: usize, data: *mut u8) -> CryptoResult<()> {
        // SAFETY: see above.
        check_status(unsafe {
            sys::EVP_CIPHER_CTX_ctrl(self.0.as_ptr(), command, length as c_int, data.cast())
        })
    }

    fn require_authentication(&self) -> CryptoResult<()> {
        // SAFETY: the context is initialized.
        let flags = unsafe { sys::EVP_CIPHER_CTX_flags(self.0.as_ptr()) };
        require(flags & sys::EVP_CIPH_FLAG_AEAD_CIPHER as u32 != 0, || {
            "the cipher does not authenticate".into()
        })
    }

    pub fn set_padding(&mut self, has_padding: bool) -> CryptoResult<()> {
        // SAFETY: the context is initialized.
        check_status(unsafe { sys::EVP_CIPHER_CTX_set_padding(self.0.as_ptr(), has_padding.into()) })
    }

    pub fn add_associated_data(&mut self, data: &[u8]) -> CryptoResult<()> {
        self.require_authentication()?;
        // SAFETY: for an authenticated cipher, a null output marks associated data.
        visit_slices(data, |slice| unsafe {
            check_status(sys::EVP_CipherUpdate(
                self.0.as_ptr(),
                null_mut(),
                &mut 0,
                slice.as_ptr(),
                slice.len() as c_int,
            ))
        })
    }

    pub fn set_tag(&mut self, tag: &[u8]) -> CryptoResult<()> {
        self.require_authentication()?;
        require(tag.len() <= BLOCK_BYTES, || format!("a tag has at most {BLOCK_BYTES} bytes"))?;
        // SAFETY: the command only reads the tag.
        unsafe { self.control(sys::EVP_CTRL_AEAD_SET_TAG, tag.len(), tag.as_ptr().cast_mut()) }
    }

    pub fn get_tag(&self) -> CryptoResult<Vec<u8>> {
        self.require_authentication()?;
        let mut tag = vec![0; BLOCK_BYTES];
        // SAFETY: the tag has that length.
        unsafe { self.control(sys::EVP_CTRL_AEAD_GET_TAG, tag.len(), tag.as_mut_ptr()) }.map(|()| tag)
    }

    /// Returns the ciphertext of a whole message, followed by a tag of `tag_length` bytes.
    pub fn encrypt_message(mut self, message: &[u8], tag_length: usize) -> CryptoResult<Vec<u8>> {
        let mut output = self.update(message, true)?;
        if tag_length > 0 {
            output.extend(self.get_tag()?.into_iter().take(tag_length));
        }
        Ok(output)
    }

    pub fn decrypt_message(mut self, input: &[u8], tag_length: usize) -> CryptoResult<Vec<u8>> {
        require(input.len() >= tag_length, || "the data is shorter than its tag".into())?;
        let (ciphertext, tag) = input.split_at(input.len() - tag_length);
        if tag_length > 0 {
            self.set_tag(tag)?;
        }
        self.update(ciphertext, true)
    }

    /// With `is_last`, it also applies or removes the padding, and computes or verifies the tag.
    pub fn update(&mut self, input: &[u8], is_last: bool) -> CryptoResult<Vec<u8>> {
        // The context holds back less than two blocks, and the padding adds one.
        let mut output = Vec::with_capacity(input.len() + 3 * BLOCK_BYTES);
        // SAFETY: the capacity suffices for all calls together, and each initializes the bytes that it counts.
        let mut append = |write: &dyn Fn(*mut u8, &mut c_int) -> c_int| unsafe {
            let mut length = 0;
            check_status(write(output.spare_capacity_mut().as_mut_ptr().cast(), &mut length))?;
            output.set_len(output.len() + length as usize);
            Ok(())
        };
        let context = self.0.as_ptr();
        visit_slices(input, |slice| {
            // SAFETY: see `append`.
            append(&|end, length| unsafe {
                sys::EVP_CipherUpdate(context, end, length, slice.as_ptr(), slice.len() as c_int)
            })
        })?;
        if is_last {
            // SAFETY: see `append`.
            append(&|end, length| unsafe { sys::EVP_CipherFinal_ex(context, end, length) }).map_err(
                |error| match self.require_authentication() {
                    Ok(()) => CryptoError("unable to authenticate data: the tag does not match".into()),
                    Err(_) => error,
                },
            )?;
        }
        Ok(output)
    }
}

/// AES-KW, of RFC 3394.
pub(crate) fn transform_wrapped_key(key: &[u8], input: &[u8], is_wrapping: bool) -> CryptoResult<Vec<u8>> {
    let lengths = if is_wrapping { 16..=SLICE_BYTES } else { 24..=SLICE_BYTES + 8 };
    require(lengths.contains(&input.len()) && input.len().is_multiple_of(8), || {
        format!("AES-KW takes a multiple of 8 bytes in {lengths:?}, but the data has {}", input.len())
    })?;
    require([16, 24, 32].contains(&key.len()), || "an AES key has 16, 24 or 32 bytes".into())?;
    let set_key = if is_wrapping { sys::AES_set_encrypt_key } else { sys::AES_set_decrypt_key };
    let transform = if is_wrapping { sys::AES_wrap_key } else { sys::AES_unwrap_key };
    // SAFETY: the lengths were checked, and the output is at most 8 bytes longer than the input.
    collect_output(input.len() + 8, |output, length| unsafe {
        let mut schedule = std::mem::zeroed();
        set_key(key.as_ptr(), 8 * key.len() as u32, &raw mut schedule);
        let result = transform(&raw const schedule, null(), output, input.as_ptr(), input.len());
        *length = result.max(0) as usize;
        (result > 0).into()
    })
}
