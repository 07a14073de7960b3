//! The pages of consecutive commits that share one set of deltas (journal/group-commit.md).
//!
//! Each commit is a SQLite transaction of its own, whose written pages join the group without a comparison or a
//! checksum. Later transactions read the group's pages before the published ones. So no rollback or failure of a
//! transaction reaches the group, and the group can be published while a transaction is open.

use pindb_protocol::page_delta::{DeltaBuilder, Page, compute_page_checksum};
use pindb_protocol::{CommitFlags, PAGE_BYTES};

use crate::cache::{Frame, PinnedTable};
use crate::database::{DatabaseState, DatabaseVersion};
use crate::layout::Layout;
use crate::{Database, PreparedCommit, StorageError};

/// An upper bound on the encoded delta of one page.
pub const MAX_PAGE_DELTA_BYTES: usize = PAGE_BYTES + 32;
const INITIAL_DELTA_BYTES_PER_PAGE: usize = 512;

/// A page that a commit has written.
pub(crate) struct WrittenPage {
    pub page_index: u32,
    pub frame: Frame,
    /// The checksum of the published page, or `None` past the published file. It is set when the page joins a group.
    pub base_checksum: Option<u64>,
}

pub(crate) struct PageGroup {
    /// In ascending order.
    pages: Vec<WrittenPage>,
    /// The layout after the group's last commit.
    layout: Layout,
    flags: CommitFlags,
    commit_count: usize,
}

impl PageGroup {
    fn find_position(&self, page_index: u32) -> Result<usize, usize> {
        self.pages.binary_search_by_key(&page_index, |page| page.page_index)
    }

    pub fn get_page(&self, page_index: u32) -> Option<&Page> {
        Some(&self.pages[self.find_position(page_index).ok()?].frame)
    }

    pub fn get_layout(&self) -> Layout {
        self.layout
    }
}

impl DatabaseState {
    /// Changes with each commit that changes a page. It is the checksum, except after a commit in a group.
    pub fn get_content_version(&self) -> u64 {
        self.grouped_version.unwrap_or(self.checksum)
    }
}

impl Database {
    /// The number of pages in the open group.
    pub fn count_grouped_pages(&self) -> usize {
        self.lock_state().group.as_ref().map_or(0, |group| group.pages.len())
    }

    /// The size of the open group's deltas after one more commit, if its commits are as large as the previous ones.
    pub fn estimate_group_bytes(&self) -> usize {
        let state = self.lock_state();
        (state.group.as_ref().map_or(0, |group| group.commit_count) + 1)
            * state.delta_bytes_per_commit as usize
    }

    /// The rolling checksum after the latest commit. It fails while a group is open.
    pub fn get_published_checksum(&self) -> Result<u64, StorageError> {
        let state = self.lock_state();
        state
            .group
            .is_none()
            .then_some(state.checksum)
            .ok_or(StorageError::InvalidState("a group of commits is still open"))
    }

    /// Sets `base_checksum` of the `pages` that are new to the group. Returns false if a base is not in memory.
    pub(crate) fn read_base_checksums(&self, pages: &mut [WrittenPage]) -> bool {
        let state = self.lock_state();
        let is_new =
            |page_index| state.group.as_ref().is_none_or(|group| group.get_page(page_index).is_none());
        pages.iter_mut().filter(|page| page.page_index < state.page_count && is_new(page.page_index)).all(
            |page| {
                page.base_checksum = self.get_page_table().get_resident_checksum(page.page_index);
                page.base_checksum.is_some()
            },
        )
    }

    /// Makes a commit visible to later transactions. It must directly follow [`Self::read_base_checksums`].
    /// Returns the new version and [`DatabaseState::get_content_version`].
    pub(crate) fn add_to_group(
        &self,
        pages: Vec<WrittenPage>,
        layout: Layout,
        flags: CommitFlags,
    ) -> (DatabaseVersion, u64) {
        let mut state = self.lock_state();
        match &mut state.group {
            None => state.group = Some(Box::new(PageGroup { pages, layout, flags, commit_count: 1 })),
            Some(group) => {
                (group.layout, group.flags) = (layout, group.flags | flags);
                group.commit_count += 1;
                for page in pages {
                    match group.find_position(page.page_index) {
                        Ok(position) => group.pages[position].frame = page.frame,
                        Err(position) => group.pages.insert(position, page),
                    }
                }
            }
        }
        let content_version = state.get_content_version().wrapping_add(1);
        (state.grouped_version, state.commit_count) = (Some(content_version), state.commit_count + 1);
        (DatabaseVersion { database_id: self.get_id(), commit_count: state.commit_count }, content_version)
    }

    /// Publishes the open group, and returns its deltas, which are empty without one. This does no I/O and cannot fail.
    pub fn publish_group(&self) -> PreparedCommit {
        let mut state = self.lock_state();
        let mut commit =
            PreparedCommit { page_count: state.page_count, checksum: state.checksum, ..Default::default() };
        let Some(group) = state.group.take() else { return commit };
        let versions = state.begin_publishing();
        drop(state);
        let PageGroup { pages, layout, flags, commit_count } = *group;
        self.preserve_pages(&versions, || pages.iter().map(|page| page.page_index).collect());
        let table = PinnedTable::new(self.get_page_table());
        let mut builder = DeltaBuilder::with_capacity(pages.len() * INITIAL_DELTA_BYTES_PER_PAGE);
        let encode_page = |WrittenPage { page_index, frame, base_checksum }| {
            let checksum = compute_page_checksum(page_index, &*frame);
            commit.checksum ^= checksum ^ base_checksum.unwrap_or(0);
            let mut add_page =
                |base: Option<&Page>| builder.add_checksummed_page(page_index, base, &frame, checksum);
            // A freed page is shorter without a base, and a base may have been evicted since the page joined the group.
            let needs_base = base_checksum.is_some() && checksum != 0;
            if !(needs_base && table.read_resident_page(page_index, |base, _| add_page(Some(base)))) {
                add_page(None);
            }
            (page_index, checksum, frame)
        };
        let frames = Vec::from_iter(pages.into_iter().map(encode_page));
        self.get_page_table().store_frames(frames.into_iter());
        (commit.deltas, commit.page_count, commit.flags) = (builder.finish(), layout.get_file_end(), flags);
        let mut state = self.lock_state();
        (state.page_count, state.checksum, state.layout) = (commit.page_count, commit.checksum, Some(layout));
        state.is_publishing = false;
        drop(state);
        self.record_prepared_commit(&commit, commit_count);
        commit
    }
}
