//! Best-fit allocation of contiguous pages in one spill file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub(super) struct ExtentAllocator {
    capacity: u32,
    /// Every page from here on is free. The maps hold the free extents below it, coalesced.
    end: u32,
    lengths_by_start: BTreeMap<u32, u32>,
    lengths_and_starts: BTreeSet<(u32, u32)>,
    free_page_count: u32,
}

impl ExtentAllocator {
    pub fn new(capacity: u32) -> Self {
        Self { capacity, ..Self::default() }
    }

    /// Returns 1 to `length` pages. It returns a short extent instead of growing a file that is a quarter free.
    pub fn allocate(&mut self, length: u32) -> Option<Range<u32>> {
        let can_grow = self.end < self.capacity && self.free_page_count <= self.end / 4;
        let (free_length, start) = match self.lengths_and_starts.range((length, 0)..).next() {
            Some(&extent) => extent,
            None if can_grow => {
                let start = self.end;
                self.end = self.capacity.min(start + length);
                return Some(start..self.end);
            }
            None => *self.lengths_and_starts.last()?,
        };
        self.remove_extent(start, free_length);
        if free_length > length {
            self.insert_extent(start + length, free_length - length);
        }
        Some(start..start + length.min(free_length))
    }

    pub fn free(&mut self, Range { mut start, mut end }: Range<u32>) {
        if let Some((&previous_start, &length)) = self.lengths_by_start.range(..end).next_back() {
            assert!(previous_start + length <= start, "spill page {start} was freed twice");
            if previous_start + length == start {
                self.remove_extent(previous_start, length);
                start = previous_start;
            }
        }
        if let Some(&length) = self.lengths_by_start.get(&end) {
            self.remove_extent(end, length);
            end += length;
        }
        if end == self.end {
            self.end = start;
        } else {
            self.insert_extent(start, end - start);
        }
    }

    fn insert_extent(&mut self, start: u32, length: u32) {
        self.lengths_by_start.insert(start, length);
        self.lengths_and_starts.insert((length, start));
        self.free_page_count += length;
    }

    fn remove_extent(&mut self, start: u32, length: u32) {
        self.lengths_by_start.remove(&start);
        self.lengths_and_starts.remove(&(length, start));
        self.free_page_count -= length;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn extents_are_disjoint_and_use_the_whole_capacity(
            operations in prop::collection::vec((0..3_u8, 1..=16_u32, any::<prop::sample::Index>()), 0..300),
        ) {
            let mut allocator = ExtentAllocator::new(200);
            let mut extents: Vec<Range<u32>> = Vec::new();
            for (kind, length, index) in operations {
                if kind == 0 && !extents.is_empty() {
                    allocator.free(extents.swap_remove(index.index(extents.len())));
                } else if let Some(new) = allocator.allocate(length) {
                    prop_assert!(!new.is_empty() && new.len() <= length as usize && new.end <= 200);
                    prop_assert!(extents.iter().all(|old| old.end <= new.start || new.end <= old.start));
                    extents.push(new);
                } else {
                    prop_assert_eq!(extents.iter().map(Range::len).sum::<usize>(), 200);
                }
            }
            extents.into_iter().for_each(|extent| allocator.free(extent));
            prop_assert_eq!((allocator.end, allocator.free_page_count), (0, 0));
        }
    }
}
