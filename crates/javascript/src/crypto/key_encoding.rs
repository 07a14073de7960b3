//! Keys in DER.

use aws_lc_sys as sys;

use super::ffi::{Owned, build_bytes, check_status, require};
use super::{CryptoError, CryptoResult, Key, KeyKind};

/// A private RSA key of 16,384 bits needs under 10 KiB.
const MAX_DER_BYTES: usize = 16 << 10;

fn reject_format<T>(format: &str) -> CryptoResult<T> {
    Err(CryptoError(format!("the format {format:?} does not apply to this key")))
}

/// Parses the subject's key in an X.509 certificate, which it does not validate.
///
/// # Safety
/// `input` must refer to live bytes.
unsafe fn parse_certificate_key(input: *mut sys::CBS) -> CryptoResult<*mut sys::EVP_PKEY> {
    const SEQUENCE: u32 = sys::CBS_ASN1_SEQUENCE as u32;
    const VERSION: u32 = sys::CBS_ASN1_CONTEXT_SPECIFIC as u32 | sys::CBS_ASN1_CONSTRUCTED as u32;
    // SAFETY: each reader refers to a part of the input.
    unsafe {
        let [mut certificate, mut fields, mut skipped] = std::mem::zeroed::<[sys::CBS; 3]>();
        check_status(sys::CBS_get_asn1(input, &raw mut certificate, SEQUENCE))?;
        check_status(sys::CBS_get_asn1(&raw mut certificate, &raw mut fields, SEQUENCE))?;
        check_status(sys::CBS_get_optional_asn1(&raw mut fields, &raw mut skipped, &mut 0, VERSION))?;
        // The serial number, signature algorithm, issuer, validity and subject.
        for tag in [sys::CBS_ASN1_INTEGER as u32, SEQUENCE, SEQUENCE, SEQUENCE, SEQUENCE] {
            check_status(sys::CBS_get_asn1(&raw mut fields, &raw mut skipped, tag))?;
        }
        Ok(sys::EVP_parse_public_key(&raw mut fields))
    }
}

impl Key {
    pub fn parse_der(format: &str, der: &[u8]) -> CryptoResult<Self> {
        let mut reader = sys::CBS { data: der.as_ptr(), len: der.len() };
        let input = &raw mut reader;
        // SAFETY: the reader refers to `der`, and each function returns a new object.
        let key = unsafe {
            match format {
                "spki" => Self::new(Owned::new(sys::EVP_parse_public_key(input))?),
                "pkcs8" => Self::new(Owned::new(sys::EVP_parse_private_key(input))?),
                "pkcs1-public" => Self::from_rsa(Owned::new(sys::RSA_parse_public_key(input))?),
                "pkcs1-private" => Self::from_rsa(Owned::new(sys::RSA_parse_private_key(input))?),
                "sec1" => Self::from_ec(Owned::new(sys::EC_KEY_parse_private_key(input, std::ptr::null()))?),
                "certificate" => Self::new(Owned::new(parse_certificate_key(input)?)?),
                _ => reject_format(format),
            }
        }?;
        require(reader.len == 0, || format!("{} bytes follow the key", reader.len)).map(|()| key)
    }

    pub fn format_der(&self, format: &str) -> CryptoResult<Vec<u8>> {
        let key = self.native.as_ptr();
        // SAFETY: the key is alive, and has the kind that each function needs.
        unsafe {
            match (format, self.kind) {
                ("spki", _) => build_bytes(MAX_DER_BYTES, |output| sys::EVP_marshal_public_key(output, key)),
                ("pkcs8", _) => {
                    build_bytes(MAX_DER_BYTES, |output| sys::EVP_marshal_private_key(output, key))
                }
                ("pkcs1-public", KeyKind::Rsa) => build_bytes(MAX_DER_BYTES, |output| {
                    sys::RSA_marshal_public_key(output, sys::EVP_PKEY_get0_RSA(key))
                }),
                ("pkcs1-private", KeyKind::Rsa) => build_bytes(MAX_DER_BYTES, |output| {
                    sys::RSA_marshal_private_key(output, sys::EVP_PKEY_get0_RSA(key))
                }),
                ("sec1", KeyKind::Ec(_)) => build_bytes(MAX_DER_BYTES, |output| {
                    sys::EC_KEY_marshal_private_key(output, sys::EVP_PKEY_get0_EC_KEY(key), 0)
                }),
                _ => reject_format(format),
            }
        }
    }
}
