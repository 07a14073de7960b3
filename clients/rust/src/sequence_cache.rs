//! The highest sequence that a client has seen of each entity, which its stale reads must include (L2).

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The cache has at least this many of the most recently seen entities, and at most twice as many.
const GENERATION_SIZE: usize = 32_768;

/// The current and the previous generation, by entity hash.
#[derive(Default)]
pub(crate) struct SequenceCache(Mutex<[FxHashMap<u64, u64>; 2]>);

impl SequenceCache {
    /// Returns 0 for an unknown entity.
    pub fn get_sequence(&self, entity_hash: u64) -> u64 {
        self.0.lock().iter().find_map(|sequences| sequences.get(&entity_hash).copied()).unwrap_or(0)
    }

    pub fn record_sequence(&self, entity_hash: u64, sequence: u64) {
        let [current, previous] = &mut *self.0.lock();
        let highest =
            current.entry(entity_hash).or_insert_with(|| previous.get(&entity_hash).copied().unwrap_or(0));
        *highest = sequence.max(*highest);
        if current.len() == GENERATION_SIZE {
            std::mem::swap(current, previous);
            current.clear();
        }
    }

    pub fn remove_sequence(&self, entity_hash: u64) {
        self.0.lock().iter_mut().for_each(|sequences| _ = sequences.remove(&entity_hash));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sequence_never_falls_until_enough_other_entities_have_evicted_it() {
        let cache = SequenceCache::default();
        let record_others = |first_hash: u64, count: usize| {
            (first_hash..).take(count).for_each(|hash| cache.record_sequence(hash, 1));
        };
        cache.record_sequence(0, 7);
        for round in 1..5 {
            record_others(round << 32, GENERATION_SIZE - 1);
            cache.record_sequence(0, 3);
            assert_eq!(cache.get_sequence(0), 7);
        }
        record_others(5 << 32, 2 * GENERATION_SIZE);
        assert_eq!(cache.get_sequence(0), 0);
    }
}
