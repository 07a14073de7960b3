//! What identifies a request with an idempotency key.

use std::num::NonZeroU64;

use pindb_protocol::{ProtocolVersion, Sequence};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use super::hash_json_value;
use super::request_hash::hash_cloned_arguments;
use crate::host::Host;
use crate::{CallError, ErrorCode};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 1024;
/// A *timed key* is this prefix, the Unix time of its creation in milliseconds, a colon and any unique text.
const TIMED_KEY_PREFIX: &str = "pindb:";
const TIME_DIGIT_COUNT: usize = 13;

pub(crate) fn check_key_length(key: &str) -> Result<(), CallError> {
    if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) {
        return Ok(());
    }
    Err(CallError::bad_request(format!(
        "an idempotency key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes"
    )))
}

/// Returns `None` for an opaque key.
fn parse_key_time_ms(key: &str) -> Option<NonZeroU64> {
    let (digits, rest) = key.strip_prefix(TIMED_KEY_PREFIX)?.split_at_checked(TIME_DIGIT_COUNT)?;
    let is_timed = rest.starts_with(':') && digits.bytes().all(|byte| byte.is_ascii_digit());
    NonZeroU64::new(digits.parse::<u64>().ok().filter(|_| is_timed)?.max(1))
}

/// A 128-bit hash of an idempotency key, and a hash of the request that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    pub(crate) key_hash: u128,
    pub(crate) request_hash: i64,
    /// Another hash that a stored request may have: that of its exact bytes, which protocol versions 1 and 2 stored, or for
    /// cloned arguments that of the other protocol version, 4 or 5.
    byte_hash: i64,
    /// The time in a timed key. It is not stored.
    pub(super) key_time_ms: Option<NonZeroU64>,
}

fn hash_request(method: &str, body: &[u8]) -> i64 {
    xxh3_64_with_seed(body, xxh3_64(method.as_bytes())) as i64
}

impl Fingerprint {
    // Rows with these fingerprints describe the other rows of their table. Stored data depends on the hashes.
    /// Marks the results of all rows before it as erased.
    pub(super) const PENDING_ERASURE: Self = Self::from_hashes(1, 0);
    /// Keys up to the row's time were lost through damage.
    pub(super) const LOST_KEYS: Self = Self::from_hashes(2, 0);
    /// Keys up to the row's time may have been removed.
    pub(super) const EXPIRY_WATERMARK: Self = Self::from_hashes(3, 0);

    /// In a key store, it follows the keys of the last database that was deleted up to the entity's `sequence`.
    pub(super) fn create_deletion_marker(sequence: Sequence) -> Self {
        // An idempotency key is UTF-8, so none starts with this byte.
        Self::from_hashes(xxh3_128(&[&[0xff], &sequence.0.to_le_bytes()[..]].concat()), 0)
    }

    /// `value_hash` is the same for all encodings of `body`.
    pub(crate) fn new(key: &str, method: &str, body: &[u8], value_hash: u64) -> Self {
        Self {
            byte_hash: hash_request(method, body),
            ..Self::from_key(key, hash_request(method, &value_hash.to_le_bytes()))
        }
    }

    pub(crate) fn from_call(host: &Host, key: &str, method: &str, arguments: &str) -> Self {
        let fingerprint = Self::new(key, method, arguments.as_bytes(), hash_json_value(arguments));
        let Some(clone_hash) = hash_cloned_arguments(arguments) else { return fingerprint };
        let mut hashes = [hash_request(method, &clone_hash.to_le_bytes()), fingerprint.request_hash];
        // The next owner must be able to match the stored hash.
        if (host.get_cluster_version)() < ProtocolVersion::V5 {
            hashes.reverse();
        }
        Self { request_hash: hashes[0], byte_hash: hashes[1], ..fingerprint }
    }

    /// Returns the hash by which an entity knows the idempotency key `key`.
    pub fn hash_key(key: &str) -> u128 {
        xxh3_128(key.as_bytes())
    }

    pub(crate) const fn from_hashes(key_hash: u128, request_hash: i64) -> Self {
        Self { key_hash, request_hash, byte_hash: request_hash, key_time_ms: None }
    }

    fn from_key(key: &str, request_hash: i64) -> Self {
        Self { key_time_ms: parse_key_time_ms(key), ..Self::from_hashes(Self::hash_key(key), request_hash) }
    }

    /// Validates `key`. Two requests count as the same if they have the same `description`.
    pub fn from_description(key: &str, description: &str) -> Result<Self, CallError> {
        check_key_length(key).map(|()| Self::from_key(key, hash_request(description, &[])))
    }

    pub(crate) fn with_body_hash(self, body_hash: u64) -> Self {
        let request_hash = self.request_hash ^ body_hash as i64;
        Self { request_hash, byte_hash: request_hash, ..self }
    }

    pub(super) fn split_key_hash(&self) -> [i64; 2] {
        [self.key_hash as i64, (self.key_hash >> 64) as i64]
    }

    /// Fails unless `first`, which has the same key, was the same request.
    pub(crate) fn check_same_request(&self, first: &Self) -> Result<(), CallError> {
        if [self.request_hash, self.byte_hash].contains(&first.request_hash) {
            return Ok(());
        }
        let message = "the idempotency key was already used with another method or other arguments";
        Err(CallError::not_applied(ErrorCode::IdempotencyKeyReused, message))
    }
}

#[cfg(test)]
mod tests {
    use super::parse_key_time_ms;

    #[test]
    fn only_the_exact_form_is_a_timed_key() {
        assert_eq!(parse_key_time_ms("pindb:1799537090123:a").map(u64::from), Some(1_799_537_090_123));
        assert_eq!(parse_key_time_ms("pindb:0000000000000:a").map(u64::from), Some(1));
        for key in ["pindb:1799537090123", "pindb:17:a", "pindb:+799537090123:a", "pindb:179953709012é:a"] {
            assert_eq!(parse_key_time_ms(key), None, "{key}");
        }
    }
}
