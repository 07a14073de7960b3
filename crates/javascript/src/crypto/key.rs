//! Asymmetric keys, and their generation.

use std::ffi::c_int;
use std::ptr::null_mut;

use aws_lc_sys as sys;

use super::ffi::{Owned, check_status, create_number, require};
use super::{CryptoError, CryptoResult, poll_limits};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyKind {
    Rsa,
    /// Holds the identifier of the curve.
    Ec(c_int),
    /// Ed25519 or X25519, whose keys are strings of bytes. Holds the identifier of the algorithm.
    OctetPair(c_int),
}

/// The names are those of JWK.
const KINDS: [(&str, KeyKind); 7] = [
    ("RSA", KeyKind::Rsa),
    ("P-256", KeyKind::Ec(sys::NID_X9_62_prime256v1)),
    ("P-384", KeyKind::Ec(sys::NID_secp384r1)),
    ("P-521", KeyKind::Ec(sys::NID_secp521r1)),
    ("secp256k1", KeyKind::Ec(sys::NID_secp256k1)),
    ("Ed25519", KeyKind::OctetPair(sys::EVP_PKEY_ED25519)),
    ("X25519", KeyKind::OctetPair(sys::EVP_PKEY_X25519)),
];

impl KeyKind {
    pub fn find(name: &str) -> CryptoResult<Self> {
        let entry = KINDS.iter().find(|entry| entry.0 == name);
        entry.map(|entry| entry.1).ok_or_else(|| CryptoError(format!("{name:?} keys are not supported")))
    }

    pub fn get_name(self) -> Option<&'static str> {
        KINDS.iter().find(|entry| entry.1 == self).map(|entry| entry.0)
    }
}

/// A public key, or a private key with its public key.
pub(crate) struct Key {
    pub(super) native: Owned<sys::EVP_PKEY>,
    pub kind: KeyKind,
}

impl Key {
    pub(super) fn new(native: Owned<sys::EVP_PKEY>) -> CryptoResult<Self> {
        // SAFETY: the key is alive, and each parsed or generated EC key has a group.
        let kind = unsafe {
            match sys::EVP_PKEY_id(native.as_ptr()) {
                sys::EVP_PKEY_RSA => KeyKind::Rsa,
                sys::EVP_PKEY_EC => {
                    let group = sys::EC_KEY_get0_group(sys::EVP_PKEY_get0_EC_KEY(native.as_ptr()));
                    KeyKind::Ec(sys::EC_GROUP_get_curve_name(group))
                }
                other => KeyKind::OctetPair(other),
            }
        };
        require(kind.get_name().is_some(), || {
            format!("the key's algorithm is not one of {}", KINDS.map(|entry| entry.0).join(", "))
        })?;
        Ok(Self { native, kind })
    }

    pub(super) fn from_rsa(rsa: Owned<sys::RSA>) -> CryptoResult<Self> {
        // SAFETY: the new key takes a reference of its own.
        unsafe {
            let native = Owned::new(sys::EVP_PKEY_new())?;
            check_status(sys::EVP_PKEY_set1_RSA(native.as_ptr(), rsa.as_ptr()))?;
            Self::new(native)
        }
    }

    pub(super) fn from_ec(ec: Owned<sys::EC_KEY>) -> CryptoResult<Self> {
        // SAFETY: as above.
        unsafe {
            let native = Owned::new(sys::EVP_PKEY_new())?;
            check_status(sys::EVP_PKEY_set1_EC_KEY(native.as_ptr(), ec.as_ptr()))?;
            Self::new(native)
        }
    }

    /// Only an RSA key uses `bit_count` and `exponent`.
    pub fn generate(kind: KeyKind, bit_count: u32, exponent: u32) -> CryptoResult<Self> {
        // SAFETY: each object is new, and is alive during the calls that receive it.
        unsafe {
            match kind {
                KeyKind::Rsa => Self::generate_rsa(bit_count, exponent),
                KeyKind::Ec(curve) => {
                    let ec = Owned::new(sys::EC_KEY_new_by_curve_name(curve))?;
                    check_status(sys::EC_KEY_generate_key(ec.as_ptr()))?;
                    Self::from_ec(ec)
                }
                KeyKind::OctetPair(algorithm) => {
                    let (context, mut key) =
                        (Owned::new(sys::EVP_PKEY_CTX_new_id(algorithm, null_mut()))?, null_mut());
                    check_status(sys::EVP_PKEY_keygen_init(context.as_ptr()))?;
                    check_status(sys::EVP_PKEY_keygen(context.as_ptr(), &raw mut key))?;
                    Self::new(Owned::new(key)?)
                }
            }
        }
    }

    fn generate_rsa(bit_count: u32, exponent: u32) -> CryptoResult<Self> {
        extern "C" fn should_continue(_event: c_int, _count: c_int, _callback: *mut sys::BN_GENCB) -> c_int {
            poll_limits().is_ok().into()
        }
        // AWS-LC would round any other size down.
        require((512..=16_384).contains(&bit_count) && bit_count.is_multiple_of(128), || {
            format!("modulusLength must be a multiple of 128 from 512 to 16384, but it is {bit_count}")
        })?;
        require(exponent >= 3 && exponent % 2 == 1, || {
            format!("publicExponent must be odd and at least 3, but it is {exponent}")
        })?;
        let exponent = create_number(&exponent.to_be_bytes())?;
        // SAFETY: each object is new, and is alive during the calls that receive it.
        unsafe {
            let (rsa, callback) = (Owned::new(sys::RSA_new())?, Owned::new(sys::BN_GENCB_new())?);
            sys::BN_GENCB_set(callback.as_ptr(), Some(should_continue), null_mut());
            check_status(sys::RSA_generate_key_ex(
                rsa.as_ptr(),
                bit_count as c_int,
                exponent.as_ptr(),
                callback.as_ptr(),
            ))?;
            Self::from_rsa(rsa)
        }
    }

    pub fn get_bit_count(&self) -> usize {
        // SAFETY: the key is alive.
        unsafe { sys::EVP_PKEY_bits(self.native.as_ptr()) as usize }
    }

    /// The size of a modulus or a coordinate.
    pub(super) fn get_byte_count(&self) -> usize {
        self.get_bit_count().div_ceil(8)
    }
}
