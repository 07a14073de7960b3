//! The Bloom filter of a dormant layer. Stored data depends on its hash functions.

use pindb_protocol::EntityKey;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// With these, about one in 14,000 absent names passes, so that a new name's p99 has no read even with 100 layers.
const BITS_PER_NAME: usize = 20;
const PROBE_COUNT: u64 = 12;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NameFilter(Box<[u8]>);

/// A key's hash for any filter. The partition hashes in one layer share their high bits, so they are hashed again.
#[derive(Clone, Copy)]
pub(crate) struct FilterHash(u128);

impl FilterHash {
    pub fn new(partition_hash: u64) -> Self {
        Self(xxh3_128(&partition_hash.to_le_bytes()))
    }

    /// Yields a byte's index and a mask for each probe.
    fn locate_bits(self, byte_count: usize) -> impl Iterator<Item = (usize, u8)> {
        let (start, step) = (self.0 as u64, (self.0 >> 64) as u64);
        (0..PROBE_COUNT).map(move |probe| {
            let hash = start.wrapping_add(step.wrapping_mul(probe));
            let bit_index = ((u128::from(hash) * (byte_count as u128 * 8)) >> 64) as usize;
            (bit_index / 8, 1 << (bit_index % 8))
        })
    }
}

impl From<&EntityKey> for FilterHash {
    fn from(key: &EntityKey) -> Self {
        Self::new(key.partition_hash())
    }
}

impl NameFilter {
    pub fn new(partition_hashes: &[u64]) -> Self {
        let mut bytes = vec![0; (partition_hashes.len() * BITS_PER_NAME).div_ceil(8)];
        for &hash in partition_hashes {
            FilterHash::new(hash).locate_bits(bytes.len()).for_each(|(index, mask)| bytes[index] |= mask);
        }
        Self(bytes.into())
    }

    pub fn may_contain(&self, hash: FilterHash) -> bool {
        !self.0.is_empty() && hash.locate_bits(self.0.len()).all(|(index, mask)| self.0[index] & mask != 0)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_passes_its_names_and_few_others() {
        let filter = NameFilter::new(&Vec::from_iter(0..100_000));
        let count_passing = |hashes: std::ops::Range<u64>| {
            hashes.filter(|&hash| filter.may_contain(FilterHash::new(hash))).count()
        };
        assert_eq!(count_passing(0..100_000), 100_000);
        assert!(count_passing(100_000..600_000) < 60);
    }
}
