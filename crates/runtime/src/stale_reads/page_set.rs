//! A set of page indexes, which nodes exchange.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(super) const GROUP_PAGES: u32 = u64::BITS;

/// A bitmap for each group of `GROUP_PAGES` pages that has a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageSet(pub(super) BTreeMap<u32, u64>);

impl PageSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_pages(&self) -> u32 {
        self.0.values().map(|bits| bits.count_ones()).sum()
    }

    pub(super) fn from_page_count(page_count: u32) -> Self {
        let get_bits = |group_index| !u64::MAX.unbounded_shl(page_count - group_index * GROUP_PAGES);
        Self((0..page_count.div_ceil(GROUP_PAGES)).map(|index| (index, get_bits(index))).collect())
    }

    pub(super) fn contains_page(&self, page_index: u32) -> bool {
        self.0
            .get(&(page_index / GROUP_PAGES))
            .is_some_and(|bits| bits >> (page_index % GROUP_PAGES) & 1 == 1)
    }

    pub(super) fn insert_page(&mut self, page_index: u32) {
        *self.0.entry(page_index / GROUP_PAGES).or_default() |= 1 << (page_index % GROUP_PAGES);
    }

    pub(super) fn insert_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(group_index, bits)| *self.0.entry(*group_index).or_default() |= bits);
    }

    pub(super) fn remove_all(&mut self, other: &Self) {
        self.0.retain(|group_index, bits| {
            *bits &= !other.0.get(group_index).unwrap_or(&0);
            *bits != 0
        });
    }

    /// In ascending order.
    pub(super) fn iterate_pages(&self) -> impl Iterator<Item = u32> {
        self.0.iter().flat_map(|(group_index, bits)| {
            let offsets = (0..GROUP_PAGES).filter(move |offset| bits >> offset & 1 == 1);
            offsets.map(move |offset| group_index * GROUP_PAGES + offset)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_are_exact_at_the_ends_of_groups() {
        for page_count in [0, 1, 63, 64, 65, 128, 200] {
            let mut pages = PageSet::from_page_count(page_count);
            assert_eq!(Vec::from_iter(pages.iterate_pages()), Vec::from_iter(0..page_count));
            pages.remove_all(&PageSet::from_page_count(64));
            assert_eq!(
                (pages.count_pages(), pages.is_empty()),
                (page_count.saturating_sub(64), page_count <= 64)
            );
        }
    }
}
