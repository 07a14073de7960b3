//! One database as a file of pages in the disk cache, with the checksum of each page in memory.
//!
//! New deltas are first only listed in memory, and a read applies them to the page from the file. A takeover therefore
//! does no I/O for the pages that the log's tail changed. `write_next_chunk` moves listed deltas into the file,
//! which changes nothing that a reader sees.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::PAGE_BYTES;
use pindb_protocol::page_delta::{DeltaBuilder, Page, PageChecksum, iterate_deltas};

use crate::disk_cache::{CacheFile, DiskAccess, DiskCache, Reservation};
use crate::format::block::CHUNK_PAGES;

pub(super) struct PageFile {
    file: Box<dyn CacheFile>,
    reservation: Reservation,
    /// The checksum of each page after its last delta.
    checksums: Vec<PageChecksum>,
    /// The checksum of each page in `file`, which a short one of a later delta would verify only weakly.
    file_checksums: Vec<u64>,
    /// For each chunk, the deltas that `file` lacks, oldest first.
    unwritten_deltas: BTreeMap<u32, Vec<Bytes>>,
}

fn get_file_offset(page_index: u32) -> u64 {
    u64::from(page_index) * PAGE_BYTES as u64
}

fn verify_page(checksum: Option<PageChecksum>, page_index: u32, page: &Page) -> io::Result<u64> {
    checksum
        .and_then(|checksum| checksum.verify_page(page_index, page).ok())
        .ok_or_else(|| io::Error::other(format!("prepared page {page_index} does not match its checksum")))
}

impl PageFile {
    pub fn create(cache: &Arc<DiskCache>) -> io::Result<Self> {
        Ok(Self {
            file: cache.create_temporary_file(None)?,
            reservation: Reservation::new(cache),
            checksums: Vec::new(),
            file_checksums: Vec::new(),
            unwritten_deltas: BTreeMap::new(),
        })
    }

    pub fn get_page_count(&self) -> u32 {
        self.checksums.len() as u32
    }

    pub fn compute_checksum(&self) -> PageChecksum {
        self.checksums.iter().fold(PageChecksum::Full(0), |sum, checksum| sum ^ *checksum)
    }

    /// Adds `(chunk_index, deltas)`, oldest first, of commits after which the database has `page_count` pages.
    pub fn add_deltas(&mut self, chunks: Vec<(u32, Bytes)>, page_count: u32) -> io::Result<()> {
        self.checksums.resize(page_count as usize, PageChecksum::Full(0));
        self.file_checksums.resize(page_count as usize, 0);
        for (chunk_index, deltas) in chunks {
            for delta in iterate_deltas(&deltas) {
                let delta = delta.map_err(io::Error::other)?;
                if let Some(checksum) = self.checksums.get_mut(delta.page_index as usize) {
                    *checksum = delta.checksum;
                }
            }
            self.unwritten_deltas.entry(chunk_index).or_default().push(deltas);
        }
        Ok(())
    }

    /// Reads a page, and verifies it against the checksum of its last delta.
    pub fn read_page(&self, page_index: u32, page: &mut Page, access: DiskAccess) -> io::Result<()> {
        let versions = self.unwritten_deltas.get(&(page_index / CHUNK_PAGES)).into_iter().flatten();
        let deltas = versions.flat_map(|deltas| iterate_deltas(deltas)).flatten();
        let mut deltas = deltas.filter(|delta| delta.page_index == page_index).peekable();
        match deltas.peek() {
            None => self.file.read_bytes(page, get_file_offset(page_index), access)?,
            Some(first) if first.has_zero_base => {}
            Some(_) => self.read_base(page_index, page, access)?,
        }
        deltas.try_for_each(|delta| delta.apply_unverified(page)).map_err(io::Error::other)?;
        self.verify_page(page_index, page).map(drop)
    }

    /// Reads a page as `file` has it, and verifies that.
    fn read_base(&self, page_index: u32, page: &mut Page, access: DiskAccess) -> io::Result<()> {
        self.file.read_bytes(page, get_file_offset(page_index), access)?;
        let checksum = self.file_checksums.get(page_index as usize).copied().map(PageChecksum::Full);
        verify_page(checksum, page_index, page).map(drop)
    }

    /// Returns the full checksum of `page`, if that is the page after its last delta.
    fn verify_page(&self, page_index: u32, page: &Page) -> io::Result<u64> {
        verify_page(self.checksums.get(page_index as usize).copied(), page_index, page)
    }

    /// Writes the unwritten deltas of one chunk to the file, using the `CHUNK_PAGES` of `buffer`. Returns `false` if
    /// there were none. After an error, the chunk is still unwritten.
    pub fn write_next_chunk(&mut self, buffer: &mut [Page]) -> io::Result<bool> {
        let page_count = self.get_page_count();
        self.reservation.grow_to(get_file_offset(page_count))?;
        let Some((&chunk_index, versions)) = self.unwritten_deltas.first_key_value() else {
            return Ok(false);
        };
        let mut is_changed = [false; CHUNK_PAGES as usize];
        let deltas = versions.iter().flat_map(|deltas| iterate_deltas(deltas)).flatten();
        for delta in deltas.filter(|delta| delta.page_index < page_count) {
            let index = (delta.page_index % CHUNK_PAGES) as usize;
            if !std::mem::replace(&mut is_changed[index], true) && !delta.has_zero_base {
                self.read_base(delta.page_index, &mut buffer[index], DiskAccess::Blocking)?;
            }
            delta.apply_unverified(&mut buffer[index]).map_err(io::Error::other)?;
        }
        let first_page = chunk_index * CHUNK_PAGES;
        let get_page = |page_index: u32| &buffer[(page_index - first_page) as usize];
        let mut checksums = Vec::new();
        for (page_index, _) in (first_page..).zip(is_changed).filter(|&(_, is_changed)| is_changed) {
            checksums.push((page_index, self.verify_page(page_index, get_page(page_index))?));
        }
        let slices = checksums.chunk_by(|left, right| left.0 + 1 == right.0).map(|run| {
            let pages = &buffer[(run[0].0 - first_page) as usize..][..run.len()];
            (get_file_offset(run[0].0), Bytes::copy_from_slice(pages.as_flattened()))
        });
        if let Err(error) = self.file.write_slices(slices.collect()) {
            // The file may have either version of these pages, so their deltas must no longer need a base.
            let mut builder = DeltaBuilder::default();
            for (page_index, checksum) in checksums {
                builder.add_checksummed_page(page_index, None, get_page(page_index), checksum);
            }
            self.unwritten_deltas.insert(chunk_index, vec![builder.finish()]);
            return Err(error);
        }
        self.unwritten_deltas.remove(&chunk_index);
        for (page_index, checksum) in checksums {
            self.checksums[page_index as usize] = PageChecksum::Full(checksum);
            self.file_checksums[page_index as usize] = checksum;
        }
        Ok(true)
    }
}
