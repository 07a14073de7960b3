//! Where the SQLite file lies among an entity's pages.
//!
//! Normally the pages are the file. A replacement stages a new file beside the old one, which gives the
//! general form `head | file | tail`:
//!
//! - A head exists if page 0 is a marker, which then names the first page of the file.
//! - A tail exists if pages follow the size in the file's header. Its last page is a marker.
//!
//! A marker holds the checksum of the other pages of its region, so that nothing needs to read them.

use std::sync::Arc;

use pindb_protocol::MARKER_MAGIC;
use pindb_protocol::page_delta::{Page, ZERO_PAGE};

use crate::Database;
use crate::cache::Cache;
use crate::error::{Result, StorageError};
use crate::pending_pages::PendingPages;

pub(crate) const SQLITE_MAGIC: &[u8; 16] = b"SQLite format 3\0";

/// Offsets of big-endian fields in the header of a SQLite file.
pub(crate) const PAGE_COUNT_OFFSET: usize = 28;
pub(crate) const SCHEMA_COOKIE_OFFSET: usize = 40;

pub(crate) fn read_header_field(page: &Page, offset: usize) -> u32 {
    u32::from_be_bytes(*page[offset..].first_chunk().expect("the offset is inside the header"))
}

pub(crate) struct Marker {
    /// Unused in the marker of a tail.
    pub file_start: u32,
    pub region_checksum: u64,
}

/// Adds a head without staged pages to `pages`, and returns its checksum.
pub(crate) fn write_empty_head(pages: &mut PendingPages, cache: &Arc<Cache>, file_start: u32) -> Result<u64> {
    for page_index in 1..file_start {
        pages.write_page(cache, page_index, &ZERO_PAGE)?;
    }
    pages.write_page(cache, 0, &Marker { file_start, region_checksum: 0 }.encode())
}

impl Marker {
    /// Bytes of an encoded marker that readers ignore.
    pub const NONCE_RANGE: std::ops::Range<usize> = 28..36;

    pub fn encode(&self) -> Page {
        let mut page = ZERO_PAGE;
        page[..16].copy_from_slice(MARKER_MAGIC);
        page[16..20].copy_from_slice(&self.file_start.to_be_bytes());
        page[20..28].copy_from_slice(&self.region_checksum.to_be_bytes());
        page
    }

    /// Returns the marker at `page_index`, if there is one, with the checksum of its whole region.
    fn read(database: &Database, page_index: u32) -> Result<Option<(Self, u64)>> {
        database.read_page(page_index, |page, page_checksum| {
            let (file_start, rest) = page.strip_prefix(MARKER_MAGIC)?.split_first_chunk()?;
            let region_checksum = u64::from_be_bytes(*rest.first_chunk()?);
            let marker = Self { file_start: u32::from_be_bytes(*file_start), region_checksum };
            Some((marker, region_checksum ^ page_checksum))
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Layout {
    pub file_start: u32,
    pub file_page_count: u32,
    /// The XOR of the checksums of the pages before the file, the marker included.
    pub head_checksum: u64,
    /// The XOR of the checksums of the pages after the file, the marker included.
    pub tail_checksum: u64,
    /// Whether the head has pages of an unfinished replacement. Otherwise it is all zero after its marker.
    pub has_staged_head: bool,
}

impl Layout {
    pub fn get_file_end(&self) -> u32 {
        self.file_start + self.file_page_count
    }

    pub fn has_staged_pages(&self) -> bool {
        self.has_staged_head || self.tail_checksum != 0
    }

    pub fn read(database: &Database, page_count: u32) -> Result<Self> {
        let mut layout = Self::default();
        if page_count == 0 {
            return Ok(layout);
        }
        let create_error = |problem: &str| StorageError::Corrupt(format!("{problem} ({page_count} pages)"));
        if let Some((marker, head_checksum)) = Marker::read(database, 0)? {
            (layout.file_start, layout.head_checksum) = (marker.file_start, head_checksum);
            layout.has_staged_head = marker.region_checksum != 0;
        }
        if layout.file_start >= page_count {
            return Err(create_error("the file starts after the last page"));
        }
        let file_page_count = database.read_page(layout.file_start, |page, checksum| {
            // Page 0 is all zero while a file is being staged for an empty database.
            (checksum == 0 || page.starts_with(SQLITE_MAGIC))
                .then(|| read_header_field(page, PAGE_COUNT_OFFSET))
        })?;
        layout.file_page_count = file_page_count
            .filter(|&count| count <= page_count - layout.file_start)
            .ok_or_else(|| create_error("the file header is invalid or has a newer format"))?;
        if layout.get_file_end() < page_count {
            let marker = Marker::read(database, page_count - 1)?;
            layout.tail_checksum = marker.ok_or_else(|| create_error("unknown pages follow the file"))?.1;
        }
        Ok(layout)
    }
}
