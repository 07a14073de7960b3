//! The pages of a commit that is not yet published.

use std::sync::Arc;

use pindb_protocol::page_delta::{Page, compute_page_checksum};

use crate::cache::{Cache, Frame, Origin, PageTable, copy_to_frame};
use crate::error::Result;

pub(crate) const MAX_SMALL_PAGES: usize = 64;

pub(crate) enum PendingPages {
    /// `(page_index, checksum, frame)` in ascending order. These touch no shared state.
    Small(Vec<(u32, u64, Frame)>),
    /// Subject to the memory budget.
    Large(Arc<PageTable>),
}

impl Default for PendingPages {
    fn default() -> Self {
        Self::Small(Vec::new())
    }
}

impl PendingPages {
    /// Returns the checksum of `page`.
    pub fn write_page(&mut self, cache: &Arc<Cache>, page_index: u32, page: &Page) -> Result<u64> {
        match self {
            Self::Large(table) => table.write_pages(page_index, std::slice::from_ref(page), Origin::Local),
            Self::Small(frames) if frames.len() < MAX_SMALL_PAGES && cache.has_memory_for_commit() => {
                let checksum = compute_page_checksum(page_index, page);
                let entry = (page_index, checksum, copy_to_frame(page));
                if frames.is_empty() {
                    frames.reserve(16);
                }
                match frames.binary_search_by_key(&page_index, |entry| entry.0) {
                    Ok(position) => frames[position] = entry,
                    Err(position) => frames.insert(position, entry),
                }
                Ok(checksum)
            }
            Self::Small(frames) => {
                let mut large = Self::Large(PageTable::new(cache));
                for (index, _, frame) in frames {
                    large.write_page(cache, *index, frame)?;
                }
                *self = large;
                self.write_page(cache, page_index, page)
            }
        }
    }

    /// An upper bound on the number of pages that are not all zero, if the commit is large.
    pub fn count_large_pages(&self) -> Option<u32> {
        let Self::Large(table) = self else { return None };
        Some(table.count_cached_pages()).filter(|&page_count| page_count as usize > MAX_SMALL_PAGES)
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Small(frames) if frames.is_empty())
    }

    pub fn contains_page(&self, page_index: u32) -> bool {
        match self {
            Self::Small(frames) => frames.iter().any(|entry| entry.0 == page_index),
            Self::Large(table) => table.contains_page(page_index),
        }
    }

    pub fn list_page_indexes(&self) -> Vec<u32> {
        match self {
            Self::Small(frames) => frames.iter().map(|entry| entry.0).collect(),
            Self::Large(table) => table.list_pages().into_iter().map(|entry| entry.0).collect(),
        }
    }

    pub fn read_page<T>(&self, page_index: u32, reader: impl FnOnce(&Page, u64) -> T) -> Result<Option<T>> {
        match self {
            Self::Small(frames) => {
                let entry = frames.iter().find(|entry| entry.0 == page_index);
                Ok(entry.map(|(_, checksum, frame)| reader(frame, *checksum)))
            }
            Self::Large(table) => table.read_page(page_index, reader),
        }
    }

    /// Passes each page's index, checksum and content to `visitor`, in ascending order and with no lock held.
    pub fn visit_pages(&self, mut visitor: impl FnMut(u32, u64, &Page) -> Result<()>) -> Result<()> {
        match self {
            Self::Small(frames) => {
                frames.iter().try_for_each(|(index, checksum, frame)| visitor(*index, *checksum, frame))
            }
            Self::Large(table) => table.list_pages().into_iter().try_for_each(|(index, checksum)| {
                table.cache.yield_during_bulk_work();
                let frame = table.read_page(index, |page, _| copy_to_frame(page))?;
                visitor(index, checksum, &frame.expect("local pages are never dropped"))
            }),
        }
    }

    pub fn truncate(&mut self, page_count: u32) {
        match self {
            Self::Small(frames) => frames.retain(|entry| entry.0 < page_count),
            Self::Large(table) => table.truncate(page_count),
        }
    }

    pub fn move_into(self, destination: &Arc<PageTable>) {
        match self {
            Self::Small(frames) => destination.store_frames(frames.into_iter()),
            Self::Large(table) => destination.move_pages_from(&table),
        }
    }
}
