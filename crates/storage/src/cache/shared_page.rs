//! An immutable page that belongs to no table. It counts toward the cache's memory, and is never spilled.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pindb_protocol::page_delta::Page;

use super::Cache;
use super::resident_page::ResidentPage;

/// The allocation of a `CountedPage`, and the entry that refers to it.
const OVERHEAD_BYTES: u64 = 64;

#[derive(Clone)]
pub struct SharedPage(Arc<CountedPage>);

struct CountedPage {
    page: ResidentPage,
    cache: Arc<Cache>,
}

impl SharedPage {
    pub(crate) fn new(cache: &Arc<Cache>, page_index: u32, page: &Page) -> Self {
        let page = CountedPage { page: ResidentPage::copy_page(page_index, page), cache: cache.clone() };
        page.update_usage(1);
        Self(Arc::new(page))
    }

    pub fn read_content<T>(&self, reader: impl FnOnce(&Page) -> T) -> T {
        self.0.page.read_content(reader)
    }
}

impl CountedPage {
    fn update_usage(&self, sign: i64) {
        let difference = sign * (self.page.get_memory_bytes() + OVERHEAD_BYTES) as i64;
        self.cache.shared_page_bytes.fetch_add(difference, Relaxed);
        self.cache.add_resident_bytes(difference);
    }
}

impl Drop for CountedPage {
    fn drop(&mut self) {
        self.update_usage(-1);
    }
}
