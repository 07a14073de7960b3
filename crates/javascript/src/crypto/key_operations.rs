//! Signatures, RSA encryption and key agreement.

use std::ffi::c_int;
use std::ptr::{null, null_mut};

use aws_lc_sys as sys;

use super::ffi::{Owned, build_bytes, check_status, collect_output, create_number, format_number, require};
use super::{CryptoError, CryptoResult, Hash, Hasher, Key, KeyKind};

const ED25519: KeyKind = KeyKind::OctetPair(sys::EVP_PKEY_ED25519);

#[derive(Clone, Copy)]
pub(crate) struct SignatureOptions {
    /// Ed25519 has none.
    pub hash: Option<Hash>,
    /// Selects RSA-PSS instead of PKCS #1 v1.5. The value -1 is the hash's size, and -2 is the maximum or any length.
    pub salt_length: Option<i32>,
    /// Whether an ECDSA signature is DER, and not the concatenation of its two numbers.
    pub is_der: bool,
}

pub(crate) enum Padding<'a> {
    Oaep {
        hash: Hash,
        label: &'a [u8],
    },
    /// It only encrypts, because the result of a decryption would be a padding oracle.
    Pkcs1,
}

impl Key {
    fn begin_operation(
        &self,
        initialize: unsafe extern "C" fn(*mut sys::EVP_PKEY_CTX) -> c_int,
    ) -> CryptoResult<Owned<sys::EVP_PKEY_CTX>> {
        // SAFETY: the new context takes a reference to the key.
        unsafe {
            let context = Owned::new(sys::EVP_PKEY_CTX_new(self.native.as_ptr(), null_mut()))?;
            check_status(initialize(context.as_ptr())).map(|()| context)
        }
    }

    fn get_max_output_size(&self) -> usize {
        // SAFETY: the key is alive.
        unsafe { sys::EVP_PKEY_size(self.native.as_ptr()) as usize }
    }

    /// Returns the context, and the digest of `message`.
    fn begin_signature(
        &self,
        initialize: unsafe extern "C" fn(*mut sys::EVP_PKEY_CTX) -> c_int,
        options: SignatureOptions,
        message: &[u8],
    ) -> CryptoResult<(Owned<sys::EVP_PKEY_CTX>, Vec<u8>)> {
        let hash = options.hash.ok_or_else(|| CryptoError("this key needs a hash".into()))?;
        let context = self.begin_operation(initialize)?;
        // SAFETY: the context is alive, and the hash's description is static.
        unsafe {
            check_status(sys::EVP_PKEY_CTX_set_signature_md(context.as_ptr(), hash.0))?;
            if let (KeyKind::Rsa, Some(salt_length)) = (self.kind, options.salt_length) {
                check_status(sys::EVP_PKEY_CTX_set_rsa_padding(
                    context.as_ptr(),
                    sys::RSA_PKCS1_PSS_PADDING,
                ))?;
                check_status(sys::EVP_PKEY_CTX_set_rsa_pss_saltlen(context.as_ptr(), salt_length))?;
            }
        }
        Ok((context, Hasher::compute(hash, None, message)?))
    }

    pub fn sign(&self, options: SignatureOptions, message: &[u8]) -> CryptoResult<Vec<u8>> {
        let capacity = self.get_max_output_size();
        // SAFETY: all objects are alive, and each pointer is passed with its length.
        unsafe {
            if self.kind == ED25519 {
                let (context, key) = (Owned::new(sys::EVP_MD_CTX_new())?, self.native.as_ptr());
                check_status(sys::EVP_DigestSignInit(context.as_ptr(), null_mut(), null(), null_mut(), key))?;
                return collect_output(capacity, |output, length| {
                    sys::EVP_DigestSign(context.as_ptr(), output, length, message.as_ptr(), message.len())
                });
            }
            let (context, digest) = self.begin_signature(sys::EVP_PKEY_sign_init, options, message)?;
            let signature = collect_output(capacity, |output, length| {
                sys::EVP_PKEY_sign(context.as_ptr(), output, length, digest.as_ptr(), digest.len())
            })?;
            if self.kind == KeyKind::Rsa || options.is_der {
                return Ok(signature);
            }
            let numbers = Owned::new(sys::ECDSA_SIG_from_bytes(signature.as_ptr(), signature.len()))?;
            let [r, s] = [sys::ECDSA_SIG_get0_r, sys::ECDSA_SIG_get0_s]
                .map(|get| format_number(get(numbers.as_ptr()), self.get_byte_count()));
            Ok([r?, s?].concat())
        }
    }

    /// Returns `None` if the length of `signature` does not match the curve.
    fn convert_signature_to_der(&self, signature: &[u8]) -> CryptoResult<Option<Vec<u8>>> {
        if signature.len() != 2 * self.get_byte_count() {
            return Ok(None);
        }
        let (r, s) = signature.split_at(self.get_byte_count());
        let (r, s) = (create_number(r)?, create_number(s)?);
        // SAFETY: the new signature takes over both numbers.
        unsafe {
            let numbers = Owned::new(sys::ECDSA_SIG_new())?;
            check_status(sys::ECDSA_SIG_set0(numbers.as_ptr(), r.into_raw(), s.into_raw()))?;
            build_bytes(self.get_max_output_size(), |output| sys::ECDSA_SIG_marshal(output, numbers.as_ptr()))
                .map(Some)
        }
    }

    pub fn verify(&self, options: SignatureOptions, message: &[u8], signature: &[u8]) -> CryptoResult<bool> {
        if matches!(self.kind, KeyKind::Ec(_)) && !options.is_der {
            let Some(der) = self.convert_signature_to_der(signature)? else { return Ok(false) };
            return self.verify(SignatureOptions { is_der: true, ..options }, message, &der);
        }
        let (start, length) = (signature.as_ptr(), signature.len());
        // SAFETY: all objects are alive, and each pointer is passed with its length.
        let status = unsafe {
            if self.kind == ED25519 {
                let (context, key) = (Owned::new(sys::EVP_MD_CTX_new())?, self.native.as_ptr());
                check_status(sys::EVP_DigestVerifyInit(
                    context.as_ptr(),
                    null_mut(),
                    null(),
                    null_mut(),
                    key,
                ))?;
                sys::EVP_DigestVerify(context.as_ptr(), start, length, message.as_ptr(), message.len())
            } else {
                let (context, digest) = self.begin_signature(sys::EVP_PKEY_verify_init, options, message)?;
                sys::EVP_PKEY_verify(context.as_ptr(), start, length, digest.as_ptr(), digest.len())
            }
        };
        Ok(check_status(status).is_ok())
    }

    pub fn transform_rsa(
        &self,
        padding: Padding<'_>,
        input: &[u8],
        is_encrypting: bool,
    ) -> CryptoResult<Vec<u8>> {
        require(self.kind == KeyKind::Rsa, || "only an RSA key can encrypt and decrypt".into())?;
        let context = self.begin_operation(if is_encrypting {
            sys::EVP_PKEY_encrypt_init
        } else {
            sys::EVP_PKEY_decrypt_init
        })?;
        let transform = if is_encrypting { sys::EVP_PKEY_encrypt } else { sys::EVP_PKEY_decrypt };
        // SAFETY: the context is alive, and takes over the copy of the label. Each pointer is passed with its length.
        unsafe {
            if let Padding::Oaep { hash, label } = padding {
                check_status(sys::EVP_PKEY_CTX_set_rsa_padding(
                    context.as_ptr(),
                    sys::RSA_PKCS1_OAEP_PADDING,
                ))?;
                check_status(sys::EVP_PKEY_CTX_set_rsa_oaep_md(context.as_ptr(), hash.0))?;
                if !label.is_empty() {
                    let copy = sys::OPENSSL_memdup(label.as_ptr().cast(), label.len());
                    check_status((!copy.is_null()).into())?;
                    check_status(sys::EVP_PKEY_CTX_set0_rsa_oaep_label(
                        context.as_ptr(),
                        copy.cast(),
                        label.len(),
                    ))
                    .inspect_err(|_| sys::OPENSSL_free(copy))?;
                }
            } else {
                require(is_encrypting, || "decryption supports only RSA_PKCS1_OAEP_PADDING".into())?;
            }
            let result = collect_output(self.get_max_output_size(), |output, length| {
                transform(context.as_ptr(), output, length, input.as_ptr(), input.len())
            });
            // All failures of a decryption must look alike.
            result.map_err(
                |error| if is_encrypting { error } else { CryptoError("the decryption failed".into()) },
            )
        }
    }

    /// ECDH or X25519.
    pub fn derive_secret(&self, peer: &Self) -> CryptoResult<Vec<u8>> {
        require(self.kind == peer.kind, || "the two keys have different curves".into())?;
        let context = self.begin_operation(sys::EVP_PKEY_derive_init)?;
        // SAFETY: the context takes a reference to the peer's key, and the output is passed with its length.
        unsafe {
            check_status(sys::EVP_PKEY_derive_set_peer(context.as_ptr(), peer.native.as_ptr()))?;
            collect_output(self.get_byte_count(), |output, length| {
                sys::EVP_PKEY_derive(context.as_ptr(), output, length)
            })
        }
    }
}
