//! Finds the calls that make up a large part of an event loop's load.
//!
//! A loop that reads a storm no faster than its entity runs it gets no refusal, and the rates of its connections do not
//! tell the storm's from the others. The paths of their calls do.

use std::hash::{BuildHasher, RandomState};

const BUCKET_COUNT: usize = 1024;
/// All counts are halved when their sum reaches this.
const MAX_TOTAL_COUNT: u32 = 2048;
/// A path is hot with this count, which takes a share of the calls between a sixteenth and an eighth.
const MIN_HOT_COUNT: u16 = 128;

pub(super) struct HotPaths {
    hasher: RandomState,
    counts: [u16; BUCKET_COUNT],
    total_count: u32,
}

impl Default for HotPaths {
    fn default() -> Self {
        Self { hasher: RandomState::new(), counts: [0; BUCKET_COUNT], total_count: 0 }
    }
}

impl HotPaths {
    /// Counts a call to `path`, and returns whether the path is hot.
    pub fn count_call(&mut self, path: &str) -> bool {
        if self.total_count == MAX_TOTAL_COUNT {
            self.counts.iter_mut().for_each(|count| *count /= 2);
            self.total_count /= 2;
        }
        let count = &mut self.counts[self.hasher.hash_one(path) as usize % BUCKET_COUNT];
        (*count, self.total_count) = (*count + 1, self.total_count + 1);
        *count >= MIN_HOT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn only_the_paths_of_a_current_storm_are_hot() {
        let (mut random, mut paths) = (StdRng::seed_from_u64(0), HotPaths::default());
        for hot_count in [1, 4, 0] {
            // The counts of hot results, for the other calls and for the storm's.
            let (mut hot_counts, mut storm_count) = ([0, 0], 0);
            for index in 0..40_000 {
                let is_storm = hot_count > 0 && random.random_bool(0.9);
                let name = random.random_range(if is_storm { 0..hot_count } else { 0..10_000 });
                let is_hot = paths.count_call(&format!("{is_storm}/{name}"));
                if index >= 20_000 {
                    hot_counts[usize::from(is_storm)] += usize::from(is_hot);
                    storm_count += usize::from(is_storm);
                }
            }
            assert!(
                hot_counts[0] <= 50 * hot_count && hot_counts[1] == storm_count,
                "{hot_count}: {hot_counts:?}"
            );
        }
    }
}
