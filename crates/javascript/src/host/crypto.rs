//! Random numbers, digests and HMAC.

use aws_lc_rs::{constant_time, digest, hmac};
use rquickjs::{ArrayBuffer, Ctx, Exception, Result, TypedArray};

use super::{HostObject, copy_bytes};

type ByteArray<'js> = TypedArray<'js, u8>;

pub(super) fn install_functions<'js>(host: &HostObject<'js>) -> Result<()> {
    // `rand`'s thread-local generator is a cryptographic one that the operating system seeds.
    host.define("generateRandomBytes", |ctx: Ctx<'js>, byte_count: usize| {
        let mut bytes = vec![0u8; byte_count];
        rand::fill(bytes.as_mut_slice());
        ArrayBuffer::new_copy(ctx, bytes)
    })?;
    host.define("generateUuid", || uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string())?;
    host.define("computeDigest", |ctx: Ctx<'js>, hash: String, data: ByteArray<'js>| {
        let output = digest::digest(find_algorithm(&ctx, &hash)?.digest_algorithm(), &copy_bytes(&data));
        ArrayBuffer::new_copy(ctx, output)
    })?;
    host.define("computeHmac", |ctx: Ctx<'js>, hash: String, key: ByteArray<'js>, data: ByteArray<'js>| {
        let key = hmac::Key::new(find_algorithm(&ctx, &hash)?, &copy_bytes(&key));
        ArrayBuffer::new_copy(ctx, hmac::sign(&key, &copy_bytes(&data)))
    })?;
    host.define("compareInConstantTime", |left: ByteArray<'js>, right: ByteArray<'js>| {
        constant_time::verify_slices_are_equal(&copy_bytes(&left), &copy_bytes(&right)).is_ok()
    })
}

fn find_algorithm(ctx: &Ctx<'_>, hash: &str) -> Result<hmac::Algorithm> {
    match hash {
        "SHA-1" => Ok(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY),
        "SHA-256" => Ok(hmac::HMAC_SHA256),
        "SHA-384" => Ok(hmac::HMAC_SHA384),
        "SHA-512" => Ok(hmac::HMAC_SHA512),
        _ => Err(Exception::throw_type(ctx, "unknown hash")),
    }
}
