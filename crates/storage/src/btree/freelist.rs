//! The trunk pages of SQLite's freelist.

use pindb_protocol::page_delta::Page;

use super::{create_corruption_error, read_u32};
use crate::error::Result;
use crate::layout::read_header_field;

/// The offset, in the file's header, of the number of the first trunk page.
pub(crate) const FIRST_TRUNK_OFFSET: usize = 32;

/// A trunk page holds the number of the next trunk, a count, and that many numbers of free pages.
pub(crate) struct FreelistTrunk {
    /// 0 in the last trunk.
    pub next_trunk_page: u32,
    pub leaf_pages: Vec<u32>,
    pub used_bytes: usize,
}

impl FreelistTrunk {
    pub fn parse(page: &Page, page_number: u32) -> Result<Self> {
        let used_bytes = 8 + 4 * read_header_field(page, 4) as usize;
        let leaf_pages: Option<_> = (8..used_bytes).step_by(4).map(|offset| read_u32(page, offset)).collect();
        let leaf_pages = leaf_pages.ok_or_else(|| create_corruption_error(page_number))?;
        Ok(Self { next_trunk_page: read_header_field(page, 0), leaf_pages, used_bytes })
    }
}
