//! Replaces a database of any size atomically, through ordinary commits of bounded size.
//!
//! The new file is written to page indexes that the old one does not use (see `layout`): at 0 if it fits before
//! the old file, otherwise after it. The last commit changes page 0 and releases the old file's pages. So
//! after any earlier commit the entity still has its old database, and a failover needs no recovery step.

mod format_1;

use pindb_protocol::page_delta::{DeltaBuilder, Page, ZERO_PAGE};
use pindb_protocol::{CommitFlags, EntityMetadata, MetadataFormat};

use crate::error::{Result, StorageError};
use crate::layout::{Layout, Marker, write_empty_head};
use crate::pending_pages::PendingPages;
use crate::snapshot::CHUNK_PAGES;
use crate::transaction::{PreparedCommit, StagedCommit, StagedPages};
use crate::{Database, Snapshot};

/// A lower bound on the commits that an unfinished replacement has made to a name with only staged pages. Each adds at
/// most `CHUNK_PAGES`, and the padding and the marker, at most 129 pages, are less than that.
pub fn count_staging_commits(metadata: &EntityMetadata) -> u64 {
    (metadata.page_count / CHUNK_PAGES).into()
}

pub(crate) struct Replacement {
    source: Snapshot,
    format: MetadataFormat,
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
    format: MetadataFormat,
    pages: PendingPages,
}

impl CommitWriter<'_> {
    fn write_page(&mut self, page_index: u32, page: &Page) -> Result<u64> {
        self.pages.write_page(self.database.get_cache(), page_index, page)
    }

    /// Returns the commit's rolling checksum. `other_checksum` is that of all pages but the marker.
    fn write_staging_marker(&mut self, page_index: u32, marker: &Marker, other_checksum: u64) -> Result<u64> {
        match self.format {
            MetadataFormat::V1 => self.write_marker_with_staging_bits(page_index, marker, other_checksum),
            MetadataFormat::V2 => Ok(other_checksum ^ self.write_page(page_index, &marker.encode())?),
        }
    }

    fn finish(
        self,
        page_count: u32,
        checksum: u64,
        flags: CommitFlags,
    ) -> Result<(PreparedCommit, StagedCommit)> {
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
        Ok((PreparedCommit { deltas: builder.finish(), page_count, checksum, flags }, staged))
    }
}

impl Replacement {
    pub fn new(database: &Database, source: Snapshot, format: MetadataFormat) -> Result<Self> {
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
            format,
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
        let mut writer = CommitWriter { database, format: self.format, pages: PendingPages::default() };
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
        } else if self.old_layout.file_page_count == 0 && self.format == MetadataFormat::V1 {
            // The padding cancels the staged pages' checksums, which implies `HAS_ONLY_STAGED_PAGES`.
            let marker_index = writer.write_padding(copied_end, new_file_checksum)?;
            let marker = Marker { file_start: 0, region_checksum: 0 };
            (marker_index + 1, writer.write_page(marker_index, &marker.encode())?)
        } else {
            let marker = Marker { file_start: 0, region_checksum: new_file_checksum };
            let other_checksum = self.old_layout.head_checksum ^ self.old_file_checksum ^ new_file_checksum;
            (copied_end + 1, writer.write_staging_marker(copied_end, &marker, other_checksum)?)
        };
        let flags = match self.old_layout.file_page_count {
            _ if is_complete && page_count == 0 => CommitFlags::empty(),
            _ if is_complete => self.source.database.lock_state().purge_flags,
            0 => CommitFlags::HAS_ONLY_STAGED_PAGES,
            _ => CommitFlags::HAS_STAGED_PAGES,
        };
        writer.finish(page_count, checksum, flags).map(Some)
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
