//! A Bloom filter with one hash function over a run's fingerprints.
//!
//! A restore looks for its entity in dozens of runs, and few have it. A binary search of each would miss the CPU cache
//! at most of its steps (journal/density.md).

/// With this many bits, at most one in 16 absent fingerprints passes the filter.
const MIN_BITS_PER_FINGERPRINT: usize = 16;

pub(super) struct FingerprintFilter(Box<[u64]>);

impl FingerprintFilter {
    pub fn new(fingerprints: impl ExactSizeIterator<Item = u32>) -> Self {
        let word_count = (fingerprints.len() * MIN_BITS_PER_FINGERPRINT).div_ceil(64).next_power_of_two();
        let mut filter = Self(vec![0; word_count].into());
        for fingerprint in fingerprints {
            let (word_index, mask) = filter.locate_bit(fingerprint);
            filter.0[word_index] |= mask;
        }
        filter
    }

    pub fn may_contain(&self, fingerprint: u32) -> bool {
        let (word_index, mask) = self.locate_bit(fingerprint);
        self.0[word_index] & mask != 0
    }

    fn locate_bit(&self, fingerprint: u32) -> (usize, u64) {
        ((fingerprint as usize / 64) & (self.0.len() - 1), 1 << (fingerprint % 64))
    }
}
