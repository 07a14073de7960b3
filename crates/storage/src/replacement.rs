//! Replaces a database of any size atomically, through ordinary commits of bounded size.
//!
//! The new file is written to page indexes that the old one does not use (see `layout`): at 0 if it fits before
//! the old file, otherwise after it. The last commit changes page 0 and releases the old file's pages. So
//! after any earlier commit the entity still has its old database, and a failover needs no recovery step.

use pindb_protocol::EntityMetadata;
use pindb_protocol::page_delta::{DeltaBuilder, Page, ZERO_PAGE, compute_page_checksum};

use crate::error::{Result, StorageError};
use crate::layout::{Layout, Marker, write_empty_head};
use crate::pending_pages::PendingPages;
use crate::snapshot::CHUNK_PAGES;
use crate::transaction::{PreparedCommit, StagedCommit, StagedPages};
use crate::{Database, Snapshot};

/// These bits are all set in the rolling checksum of each commit that stages pages beside an existing file.
const STAGING_CHECKSUM_BITS: u64 = 0xfff;

/// Whether an unfinished replacement may have left pages beside the entity's file. This is also true by chance for one
/// in 4,096 databases above 1 MiB.
pub fn may_have_staged_pages(metadata: &EntityMetadata) -> bool {
    metadata.page_count > CHUNK_PAGES && has_staging_bits(metadata.checksum)
}

/// The commits that an unfinished replacement has made to a name with only staged pages. Each adds one chunk, and the
/// padding and the marker, at most 129 pages, are less than another.
pub fn count_staging_commits(metadata: &EntityMetadata) -> u64 {
    (metadata.page_count / CHUNK_PAGES).into()
}

fn has_staging_bits(checksum: u64) -> bool {
    checksum & STAGING_CHECKSUM_BITS == STAGING_CHECKSUM_BITS
}

pub(crate) struct Replacement {
    source: Snapshot,
    old_layout: Layout,
    old_file_checksum: u64,
    new_file_start: u32,
    /// The pages that were read from `source` and are not published yet.
    chunk: Option<bytes::Bytes>,
    /// The first page of the new file.
    header_page: Box<Page>,
    published: Progress,
    prepared: Progress,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    copied_page_count: u32,
    /// The XOR of the checksums of the new file's pages that have been written.
    new_file_checksum: u64,
    /// The XOR of the checksums of the head's pages, without its marker.
    head_region_checksum: u64,
    is_complete: bool,
}

/// Collects the pages of one commit.
struct CommitWriter<'a> {
    database: &'a Database,
    pages: PendingPages,
}

impl CommitWriter<'_> {
    fn write_page(&mut self, page_index: u32, page: &Page) -> Result<u64> {
        self.pages.write_page(self.database.get_cache(), page_index, page)
    }

    /// Writes `marker` with a nonce that sets `STAGING_CHECKSUM_BITS`, and returns the commit's rolling checksum.
    /// `other_checksum` is that of all other pages.
    fn write_staging_marker(&mut self, page_index: u32, marker: &Marker, other_checksum: u64) -> Result<u64> {
        let (mut page, mut nonce) = (marker.encode(), 0_u64);
        while !has_staging_bits(other_checksum ^ compute_page_checksum(page_index, &page)) {
            nonce += 1;
            page[Marker::NONCE_RANGE].copy_from_slice(&nonce.to_be_bytes());
        }
        Ok(other_checksum ^ self.write_page(page_index, &page)?)
    }

    /// Writes about 65 pages from `first_index` on whose rolling checksum is `checksum`, and returns the index
    /// after them.
    fn write_padding(&mut self, first_index: u32, checksum: u64) -> Result<u32> {
        let mut nonzero_page = ZERO_PAGE;
        nonzero_page[0] = 1;
        let checksums = (first_index..).map(|page_index| compute_page_checksum(page_index, &nonzero_page));
        let subset = find_xor_subset(checksums, checksum)
            .ok_or(StorageError::InvalidState("no padding has the checksum of the staged pages"))?;
        let page_count = u128::BITS - subset.leading_zeros();
        for offset in 0..page_count {
            let is_selected = subset >> offset & 1 == 1;
            self.write_page(first_index + offset, if is_selected { &nonzero_page } else { &ZERO_PAGE })?;
        }
        Ok(first_index + page_count)
    }

    fn finish(self, page_count: u32, checksum: u64) -> Result<(PreparedCommit, StagedCommit)> {
        let mut builder = DeltaBuilder::default();
        self.pages.visit_pages(|page_index, page_checksum, page| {
            builder.add_checksummed_page(page_index, None, page, page_checksum);
            Ok(())
        })?;
        let staged = StagedCommit {
            pages: StagedPages::Whole(self.pages),
            page_count,
            checksum,
            layout: None,
            changes_schema: true,
        };
        Ok((PreparedCommit { deltas: builder.finish(), page_count, checksum }, staged))
    }
}

/// Returns the bit mask of a subset of the first 128 `values` whose XOR is `target`, by Gaussian elimination over
/// GF(2). For 128 hash values, the probability that no such subset exists is 2^-64.
fn find_xor_subset(values: impl Iterator<Item = u64>, target: u64) -> Option<u128> {
    // Entry `i` is a value with `i` leading zeros, and the subset whose XOR it is.
    type Basis = [Option<(u64, u128)>; 64];
    let reduce_value = |basis: &Basis, mut value: u64, mut subset: u128| {
        while let Some(Some((basis_value, basis_subset))) = basis.get(value.leading_zeros() as usize) {
            value ^= basis_value;
            subset ^= basis_subset;
        }
        (value, subset)
    };
    let mut basis: Basis = [None; 64];
    for (index, value) in (0..u128::BITS).zip(values) {
        let (value, subset) = reduce_value(&basis, value, 1 << index);
        if value != 0 {
            basis[value.leading_zeros() as usize] = Some((value, subset));
        }
    }
    let (remainder, subset) = reduce_value(&basis, target, 0);
    (remainder == 0).then_some(subset)
}

impl Replacement {
    pub fn new(database: &Database, source: Snapshot) -> Result<Self> {
        let limit_bytes = source.database.get_size_limit_bytes();
        if source.get_size_bytes() > limit_bytes {
            return Err(StorageError::DatabaseTooLarge { limit_bytes });
        }
        if !source.is_unread() {
            return Err(StorageError::InvalidState("part of the snapshot has already been read"));
        }
        let old_layout = database.load_layout()?;
        let fits_at_start = source.fits_in_one_chunk()
            || source.page_count <= old_layout.file_start
            || old_layout.file_page_count == 0;
        let mut progress = Progress::default();
        if old_layout.file_start > 0 {
            progress.head_region_checksum =
                old_layout.head_checksum ^ database.read_page(0, |_, checksum| checksum)?;
        }
        Ok(Self {
            source,
            old_layout,
            old_file_checksum: database.lock_state().checksum
                ^ old_layout.head_checksum
                ^ old_layout.tail_checksum,
            new_file_start: if fits_at_start { 0 } else { old_layout.get_file_end() },
            chunk: None,
            header_page: Box::new(ZERO_PAGE),
            published: progress,
            prepared: progress,
        })
    }

    /// Returns the next commit, or `None` once the last one is published.
    pub fn stage_commit(&mut self, database: &Database) -> Result<Option<(PreparedCommit, StagedCommit)>> {
        if self.published.is_complete {
            return Ok(None);
        }
        let mut writer = CommitWriter { database, pages: PendingPages::default() };
        self.prepared = self.copy_chunk(&mut writer)?;
        let Progress { copied_page_count, new_file_checksum, head_region_checksum, is_complete } =
            self.prepared;
        let copied_end = self.new_file_start + copied_page_count;
        if is_complete {
            database.fail_snapshots();
        }

        let (page_count, checksum) = if is_complete && self.new_file_start == 0 {
            let header_checksum =
                if copied_end == 0 { 0 } else { writer.write_page(0, &self.header_page)? };
            (copied_end, new_file_checksum ^ header_checksum)
        } else if is_complete {
            let head_checksum =
                write_empty_head(&mut writer.pages, database.get_cache(), self.new_file_start)?;
            (copied_end, new_file_checksum ^ head_checksum)
        } else if self.is_staged_in_head() {
            let marker =
                Marker { file_start: self.old_layout.file_start, region_checksum: head_region_checksum };
            let other_checksum = head_region_checksum ^ self.old_file_checksum;
            (self.old_layout.get_file_end(), writer.write_staging_marker(0, &marker, other_checksum)?)
        } else if self.old_layout.file_page_count == 0 {
            // The padding cancels the staged pages' checksums, so that `EntityMetadata::exists` is false.
            let marker_index = writer.write_padding(copied_end, new_file_checksum)?;
            let marker = Marker { file_start: 0, region_checksum: 0 };
            (marker_index + 1, writer.write_page(marker_index, &marker.encode())?)
        } else {
            let marker = Marker { file_start: 0, region_checksum: new_file_checksum };
            let other_checksum = self.old_layout.head_checksum ^ self.old_file_checksum ^ new_file_checksum;
            (copied_end + 1, writer.write_staging_marker(copied_end, &marker, other_checksum)?)
        };
        writer.finish(page_count, checksum).map(Some)
    }

    /// Records that the commit from the last `stage_commit` was published.
    pub fn advance(&mut self) {
        (self.published, self.chunk) = (self.prepared, None);
    }

    pub fn is_last_commit(&self) -> bool {
        self.prepared.is_complete
    }

    fn is_staged_in_head(&self) -> bool {
        self.new_file_start < self.old_layout.file_start
    }

    fn copy_chunk(&mut self, writer: &mut CommitWriter<'_>) -> Result<Progress> {
        if self.chunk.is_none() {
            // Without space for its neighbors, each page of an archived source would need a fetch of its own.
            if self.source.has_page_source() {
                self.source.get_cache().check_space_for_fetches()?;
            }
            self.chunk = self.source.read_chunk()?;
        }
        let pages: &[Page] = self.chunk.as_deref().unwrap_or_default().as_chunks().0;
        let mut progress = self.published;
        let first_index = self.new_file_start + progress.copied_page_count;
        progress.copied_page_count += pages.len() as u32;
        progress.is_complete = progress.copied_page_count == self.source.page_count;
        for (page_index, page) in (first_index..).zip(pages) {
            if page_index == 0 {
                // Writing the header to page 0 switches to the new file, so it waits for the last commit.
                *self.header_page = *page;
                writer.write_page(0, &ZERO_PAGE)?;
                continue;
            }
            let checksum = writer.write_page(page_index, page)?;
            progress.new_file_checksum ^= checksum;
            if self.is_staged_in_head() && !progress.is_complete {
                progress.head_region_checksum ^=
                    checksum ^ writer.database.read_page(page_index, |_, old| old)?;
            }
        }
        Ok(progress)
    }
}
