//! Keys as lists of big-endian numbers or byte strings. The public components come first.
//!
//! | Kind | Public | Private |
//! |---|---|---|
//! | RSA | n, e | d, p, q, dp, dq, qi |
//! | EC | the point, in the format of SEC 1 | d |
//! | Ed25519, X25519 | x | d |

use std::ffi::c_int;
use std::ptr::{null, null_mut};

use aws_lc_sys as sys;

use super::ffi::{Owned, build_bytes, check_status, collect_output, create_number, format_number, require};
use super::{CryptoError, CryptoResult, Key, KeyKind};

const OCTET_KEY_BYTES: usize = 32;
/// That of the largest modulus.
const MAX_COMPONENT_BYTES: usize = 2049;

impl Key {
    /// If the public component beside a private one is empty, it is computed. Otherwise the two must match.
    pub fn from_components(kind: KeyKind, components: &[&[u8]]) -> CryptoResult<Self> {
        require(components.iter().all(|bytes| bytes.len() <= MAX_COMPONENT_BYTES), || {
            format!("a component of the key has more than {MAX_COMPONENT_BYTES} bytes")
        })?;
        // SAFETY: the functions copy their input, and return new keys.
        let key = unsafe {
            match (kind, components) {
                (KeyKind::Rsa, _) => return Self::from_rsa_components(components),
                (KeyKind::Ec(curve), [point]) => return Self::from_ec_components(curve, point, None),
                (KeyKind::Ec(curve), [point, secret]) => {
                    return Self::from_ec_components(curve, point, Some(secret));
                }
                (KeyKind::OctetPair(algorithm), [bytes]) => {
                    sys::EVP_PKEY_new_raw_public_key(algorithm, null_mut(), bytes.as_ptr(), bytes.len())
                }
                (KeyKind::OctetPair(algorithm), [_, bytes]) => {
                    sys::EVP_PKEY_new_raw_private_key(algorithm, null_mut(), bytes.as_ptr(), bytes.len())
                }
                _ => return Err(CryptoError("the key has the wrong number of components".into())),
            }
        };
        // SAFETY: the key is new.
        let key = Self::new(unsafe { Owned::new(key) }?)?;
        let is_consistent = components[0].is_empty() || key.list_components(false)?[0] == components[0];
        require(is_consistent, || "the public key does not belong to the private key".into()).map(|()| key)
    }

    fn from_rsa_components(components: &[&[u8]]) -> CryptoResult<Self> {
        let numbers =
            components.iter().map(|bytes| create_number(bytes)).collect::<CryptoResult<Vec<_>>>()?;
        // SAFETY: the functions copy and validate the numbers, and return new keys.
        Self::from_rsa(unsafe {
            Owned::new(match numbers.iter().map(Owned::as_ptr).collect::<Vec<_>>()[..] {
                [n, e] => sys::RSA_new_public_key(n, e),
                [n, e, d, p, q, dp, dq, qi] => sys::RSA_new_private_key(n, e, d, p, q, dp, dq, qi),
                _ => return Err(CryptoError("the key has the wrong number of components".into())),
            })?
        })
    }

    fn from_ec_components(curve: c_int, encoded_point: &[u8], secret: Option<&[u8]>) -> CryptoResult<Self> {
        // SAFETY: all objects are alive until the end, and the key copies those that it receives.
        unsafe {
            let ec = Owned::new(sys::EC_KEY_new_by_curve_name(curve))?;
            let group = sys::EC_KEY_get0_group(ec.as_ptr());
            let point = Owned::new(sys::EC_POINT_new(group))?;
            let secret = secret.map(create_number).transpose()?;
            if let Some(secret) = &secret {
                check_status(sys::EC_KEY_set_private_key(ec.as_ptr(), secret.as_ptr()))?;
            }
            check_status(match (&secret, encoded_point) {
                (Some(secret), []) => {
                    sys::EC_POINT_mul(group, point.as_ptr(), secret.as_ptr(), null(), null(), null_mut())
                }
                (_, bytes) => {
                    sys::EC_POINT_oct2point(group, point.as_ptr(), bytes.as_ptr(), bytes.len(), null_mut())
                }
            })?;
            check_status(sys::EC_KEY_set_public_key(ec.as_ptr(), point.as_ptr()))?;
            check_status(sys::EC_KEY_check_key(ec.as_ptr()))?;
            Self::from_ec(ec)
        }
    }

    pub fn list_components(&self, includes_private: bool) -> CryptoResult<Vec<Vec<u8>>> {
        let key = self.native.as_ptr();
        // SAFETY: the key is alive, and has the kind that each function needs.
        unsafe {
            match self.kind {
                KeyKind::Rsa => {
                    let getters = [
                        sys::RSA_get0_n,
                        sys::RSA_get0_e,
                        sys::RSA_get0_d,
                        sys::RSA_get0_p,
                        sys::RSA_get0_q,
                        sys::RSA_get0_dmp1,
                        sys::RSA_get0_dmq1,
                        sys::RSA_get0_iqmp,
                    ];
                    let getters = &getters[..if includes_private { getters.len() } else { 2 }];
                    getters.iter().map(|get| format_number(get(sys::EVP_PKEY_get0_RSA(key)), 1)).collect()
                }
                KeyKind::Ec(_) => {
                    let (ec, size) = (sys::EVP_PKEY_get0_EC_KEY(key), self.get_byte_count());
                    let point = build_bytes(1 + 2 * size, |output| {
                        let (group, point) = (sys::EC_KEY_get0_group(ec), sys::EC_KEY_get0_public_key(ec));
                        let form = sys::point_conversion_form_t::POINT_CONVERSION_UNCOMPRESSED;
                        sys::EC_POINT_point2cbb(output, group, point, form, null_mut())
                    });
                    let secret =
                        includes_private.then(|| format_number(sys::EC_KEY_get0_private_key(ec), size));
                    [point].into_iter().chain(secret).collect()
                }
                KeyKind::OctetPair(_) => {
                    [sys::EVP_PKEY_get_raw_public_key, sys::EVP_PKEY_get_raw_private_key]
                        [..1 + usize::from(includes_private)]
                        .iter()
                        .map(|get| collect_output(OCTET_KEY_BYTES, |output, length| get(key, output, length)))
                        .collect()
                }
            }
        }
    }
}
