//! Key derivation.

use aws_lc_sys as sys;

use super::ffi::{collect_output, require};
use super::{CryptoResult, Hash, Hasher, poll_limits};

/// About 100 µs with SHA-256.
const ITERATIONS_PER_POLL: u32 = 512;
/// AWS-LC's scrypt cannot be interrupted. This bound, which workerd has too, admits N = 2^17 with r = 8.
const MAX_SCRYPT_COST: u64 = 1 << 20;
/// Its final PBKDF2 hashes 128 × r × p bytes for each 32 bytes of the output.
const MAX_SCRYPT_HASHED_BYTES: u64 = 1 << 28;

/// RFC 8018, section 5.2, over AWS-LC's HMAC. AWS-LC's own function cannot be interrupted.
pub(crate) fn derive_pbkdf2(
    hash: Hash,
    password: &[u8],
    salt: &[u8],
    iteration_count: u32,
    length: usize,
) -> CryptoResult<Vec<u8>> {
    let (mut hmac, mut output) = (Hasher::new(hash, Some(password))?, vec![0; length]);
    let mut previous = vec![0; hash.get_size()];
    for (block, block_number) in output.chunks_mut(hash.get_size()).zip(1u32..) {
        for iteration in 0..iteration_count {
            if iteration % ITERATIONS_PER_POLL == 0 {
                poll_limits()?;
            }
            if iteration == 0 {
                hmac.update(salt)?;
                hmac.update(&block_number.to_be_bytes())?;
            } else {
                hmac.update(&previous)?;
            }
            hmac.finish_into(&mut previous)?;
            block.iter_mut().zip(&previous).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
    Ok(output)
}

pub(crate) fn derive_hkdf(
    hash: Hash,
    secret: &[u8],
    salt: &[u8],
    info: &[u8],
    length: usize,
) -> CryptoResult<Vec<u8>> {
    let max_length = 255 * hash.get_size();
    require(length <= max_length, || format!("HKDF derives at most {max_length} bytes with this hash"))?;
    require(info.len() <= super::SLICE_BYTES, || {
        format!("info must have at most {} bytes", super::SLICE_BYTES)
    })?;
    let key = Hasher::compute(hash, Some(salt), secret)?;
    // SAFETY: each pointer is passed with its length.
    collect_output(length, |output, _| unsafe {
        sys::HKDF_expand(output, length, hash.0, key.as_ptr(), key.len(), info.as_ptr(), info.len())
    })
}

pub(crate) fn derive_scrypt(
    password: &[u8],
    salt: &[u8],
    [cost, block_size, parallelization]: [u64; 3],
    max_memory_bytes: usize,
    length: usize,
) -> CryptoResult<Vec<u8>> {
    let block_count = block_size.saturating_mul(parallelization);
    require(cost.saturating_mul(block_count) <= MAX_SCRYPT_COST, || {
        format!("scrypt's N × r × p must be at most {MAX_SCRYPT_COST}")
    })?;
    let hashed_bytes = block_count.saturating_mul(4).saturating_mul((length + salt.len()) as u64);
    require(hashed_bytes <= MAX_SCRYPT_HASHED_BYTES, || "scrypt's salt or keylen is too large".into())?;
    // SAFETY: each pointer is passed with its length.
    collect_output(length, |output, _| unsafe {
        let (password_start, salt_start) = (password.as_ptr().cast(), salt.as_ptr());
        sys::EVP_PBE_scrypt(
            password_start,
            password.len(),
            salt_start,
            salt.len(),
            cost,
            block_size,
            parallelization,
            max_memory_bytes.max(1),
            output,
            length,
        )
    })
}
