//! The pages that a replica holds. Consecutive states share the groups of pages that have not changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use pindb_protocol::page_delta::{DeltaError, ZERO_PAGE, iterate_deltas};
use pindb_storage::{SharedPage, Storage};

use super::page_set::{GROUP_PAGES, PageSet};

#[derive(Clone, Default)]
struct PageGroup {
    bits: u64,
    /// One for each set bit, in ascending order.
    pages: Vec<SharedPage>,
}

impl PageGroup {
    /// Like `slice::binary_search`.
    fn find_position(&self, page_index: u32) -> Result<usize, usize> {
        let bit = 1 << (page_index % GROUP_PAGES);
        let position = (self.bits & (bit - 1)).count_ones() as usize;
        if self.bits & bit == 0 { Err(position) } else { Ok(position) }
    }
}

#[derive(Clone, Default)]
pub(super) struct ReplicaPages(BTreeMap<u32, Arc<PageGroup>>);

impl ReplicaPages {
    pub fn get_page(&self, page_index: u32) -> Option<&SharedPage> {
        let group = self.0.get(&(page_index / GROUP_PAGES))?;
        Some(&group.pages[group.find_position(page_index).ok()?])
    }

    pub fn list_pages(&self) -> PageSet {
        PageSet(self.0.iter().map(|(group_index, group)| (*group_index, group.bits)).collect())
    }

    /// Applies and verifies the deltas of the pages whose index `is_admitted`.
    pub fn apply_deltas(
        &mut self,
        storage: &Storage,
        deltas: &[u8],
        is_admitted: impl Fn(u32) -> bool,
    ) -> Result<(), DeltaError> {
        for delta in iterate_deltas(deltas) {
            let delta = delta?;
            let page_index = delta.page_index;
            if !is_admitted(page_index) {
                continue;
            }
            let mut content =
                self.get_page(page_index).map_or(ZERO_PAGE, |page| page.read_content(|old| *old));
            delta.apply(&mut content)?;
            let page = storage.create_shared_page(page_index, &content);
            let group = Arc::make_mut(self.0.entry(page_index / GROUP_PAGES).or_default());
            match group.find_position(page_index) {
                Ok(position) => group.pages[position] = page,
                Err(position) => group.pages.insert(position, page),
            }
            group.bits |= 1 << (page_index % GROUP_PAGES);
        }
        Ok(())
    }
}
