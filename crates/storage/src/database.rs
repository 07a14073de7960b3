//! One entity's committed pages, wherever they are: in the cache or in the object store.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Poll, ready};

use bytes::Bytes;
use futures::executor::block_on;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use pindb_protocol::page_delta::{Page, iterate_deltas};
use pindb_protocol::{CommitFlags, PageSource, RestoredEntity, RestoredPages};

use crate::cache::{Cache, Origin, PageTable, convert_to_bytes};
use crate::error::{Result, StorageError};
use crate::layout::Layout;
use crate::page_group::PageGroup;
use crate::page_version::PageVersion;
use crate::purge::ChangedPages;
use crate::schema_key::SchemaKey;
use crate::snapshot::PreservedPages;
use crate::sqlite::ChangeCounters;
use crate::transaction::{PreparedCommit, StagedCommit, StagedPages};

/// The number of object store requests that `page_in` keeps in flight for an idle database.
const MIN_PAGE_IN_CONCURRENCY: usize = 4;
/// A session's page faults are serial, so a busy database is slow until it is complete. Each fault therefore adds
/// concurrent fetches, while an idle database leaves the object store's requests to other entities.
const PAGE_IN_CONCURRENCY_PER_FAULT: usize = 4;
/// The faults of about one call, which say nothing about the load.
const IGNORED_FAULT_COUNT: usize = 4;
const PAGE_IN_STRIPE_COUNT: u32 = 48;

/// A handle to one entity's database. It has no file descriptor, thread or SQLite connection.
#[derive(Clone)]
pub struct Database(Arc<SharedDatabase>);

/// A handle that does not keep the database in the cache.
#[derive(Clone, Default)]
pub struct WeakDatabase(Weak<SharedDatabase>);

impl WeakDatabase {
    pub fn upgrade(&self) -> Option<Database> {
        self.0.upgrade().map(Database)
    }

    pub(crate) fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }
}

struct SharedDatabase {
    id: u64,
    pages: Arc<PageTable>,
    source: Mutex<Option<Arc<dyn PageSource>>>,
    is_damaged: AtomicBool,
    has_size_limit: AtomicBool,
    has_headroom: AtomicBool,
    /// The number of times that a session has waited for `source`.
    fault_count: AtomicUsize,
    state: Mutex<DatabaseState>,
}

/// Identifies one committed state of one `Database` within the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DatabaseVersion {
    pub database_id: u64,
    pub commit_count: u64,
}

#[derive(Default)]
pub(crate) struct DatabaseState {
    pub has_session: bool,
    /// Where the last session left its connection.
    pub pool_shard_index: u8,
    pub commit_count: u64,
    pub page_count: u32,
    pub checksum: u64,
    /// Derived from the pages on first use.
    pub layout: Option<Layout>,
    /// Derived from the pages on first use.
    pub schema_key: Option<SchemaKey>,
    /// The commits that follow the published pages. `commit_count` includes them.
    pub group: Option<Box<PageGroup>>,
    /// See [`Self::get_content_version`].
    pub grouped_version: Option<u64>,
    /// The size of the latest deltas, divided by their number of commits.
    pub delta_bytes_per_commit: u32,
    pub counters: ChangeCounters,
    pub snapshots: Vec<Weak<PreservedPages>>,
    pub versions: Vec<Weak<PageVersion>>,
    /// Whether the pages are changing, and so may match neither `checksum` nor the next one.
    pub is_publishing: bool,
    /// The `CommitFlags::PURGE` that another database gets if this one replaces it.
    pub purge_flags: CommitFlags,
    /// Belongs to the purge that is sweeping the pages, if there is one.
    changed_pages: Weak<ChangedPages>,
}

impl Database {
    pub(crate) fn new(
        pages: Arc<PageTable>,
        source: Option<Arc<dyn PageSource>>,
        page_count: u32,
        checksum: u64,
        purge_flags: CommitFlags,
    ) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Ordering::Relaxed);
        let state =
            Mutex::new(DatabaseState { page_count, checksum, purge_flags, ..DatabaseState::default() });
        Self(Arc::new(SharedDatabase {
            id,
            pages,
            source: Mutex::new(source),
            is_damaged: AtomicBool::new(false),
            has_size_limit: AtomicBool::new(true),
            has_headroom: AtomicBool::new(false),
            fault_count: AtomicUsize::new(0),
            state,
        }))
    }

    pub(crate) fn restore(pages: Arc<PageTable>, entity: &RestoredEntity) -> Result<Self> {
        let metadata = &entity.metadata;
        let source = match &entity.pages {
            RestoredPages::OnDemand(source) => Some(source.clone()),
            RestoredPages::Complete(image) => {
                if image.len() as u64 != convert_to_bytes(metadata.page_count)
                    || pages.write_pages(0, image.as_chunks().0, Origin::Local)? != metadata.checksum
                {
                    let message =
                        format!("the restored image of {} does not match its size or checksum", entity.key);
                    return Err(StorageError::Corrupt(message));
                }
                None
            }
        };
        Ok(Self::new(
            pages,
            source,
            metadata.page_count,
            metadata.checksum,
            metadata.flags & CommitFlags::PURGE,
        ))
    }

    pub fn downgrade(&self) -> WeakDatabase {
        WeakDatabase(Arc::downgrade(&self.0))
    }

    /// The size of the SQLite file. Before the first session after a restore or replacement, an upper bound.
    pub fn get_size_bytes(&self) -> u64 {
        let state = self.lock_state();
        convert_to_bytes(state.layout.map_or(state.page_count, |layout| layout.file_page_count))
    }

    /// Whether an unfinished replacement is known to have left pages. The first session after a restore determines that.
    pub fn has_staged_pages(&self) -> bool {
        self.lock_state().layout.is_some_and(|layout| layout.has_staged_pages())
    }

    /// The memory and spill space that dropping the database would free.
    pub fn get_cached_bytes(&self) -> u64 {
        self.0.pages.get_cached_bytes()
    }

    /// [`Self::get_cached_bytes`] and the fixed memory of a cached entity, or 0 if the database is larger than 128 KiB.
    pub fn get_small_database_bytes(&self) -> u64 {
        self.0.pages.get_small_table_bytes()
    }

    /// Exempts the source of a replacement from `max_database_bytes`. The replaced database keeps its own limit.
    pub fn remove_size_limit(&self) {
        self.0.has_size_limit.store(false, Ordering::Relaxed);
    }

    /// The transactions that begin before the result is dropped may exceed `max_database_bytes`, by half as much as an export.
    #[must_use]
    pub fn allow_headroom(&self) -> impl Drop + use<> {
        struct HeadroomGuard(Database);
        impl Drop for HeadroomGuard {
            fn drop(&mut self) {
                self.0.0.has_headroom.store(false, Ordering::Relaxed);
            }
        }
        self.0.has_headroom.store(true, Ordering::Relaxed);
        HeadroomGuard(self.clone())
    }

    pub(crate) fn get_size_limit_bytes(&self) -> u64 {
        let config = &self.get_cache().config;
        if !self.0.has_size_limit.load(Ordering::Relaxed) {
            u64::MAX
        } else if self.0.has_headroom.load(Ordering::Relaxed) {
            config.max_database_bytes.midpoint(config.get_export_limit_bytes())
        } else {
            config.max_database_bytes
        }
    }

    /// Whether the local disk has lost a page, so that the database must be restored from the archive.
    pub fn is_damaged(&self) -> bool {
        self.0.is_damaged.load(Ordering::Relaxed)
    }

    /// Whether a `Snapshot` exists. It can fail if the entity is restored again and written through another handle.
    pub fn has_snapshots(&self) -> bool {
        !self.list_snapshots().is_empty()
    }

    /// Whether a `Purge` is sweeping the pages. It starts again if the entity is restored.
    pub fn has_page_sweep(&self) -> bool {
        self.lock_state().changed_pages.strong_count() > 0
    }

    /// Makes later commits add their pages to `changed_pages`, and returns whether earlier ones have done so.
    pub(crate) fn watch_changed_pages(&self, changed_pages: &Arc<ChangedPages>) -> bool {
        let watcher = Arc::downgrade(changed_pages);
        std::mem::replace(&mut self.lock_state().changed_pages, watcher.clone()).ptr_eq(&watcher)
    }

    /// A commit that is then discarded costs a purge only a little needless work.
    pub(crate) fn record_prepared_commit(&self, commit: &PreparedCommit, commit_count: usize) {
        let mut state = self.lock_state();
        state.delta_bytes_per_commit = (commit.deltas.len() / commit_count) as u32;
        state.purge_flags |= commit.flags & CommitFlags::PURGE;
        if let Some(changed_pages) = state.changed_pages.upgrade() {
            drop(state);
            let deltas = iterate_deltas(&commit.deltas);
            (changed_pages.lock())
                .extend(deltas.map(|delta| delta.expect("the commit's own deltas are valid").page_index));
        }
    }

    /// Fails every `Snapshot` and `PageVersion`, because the entity has been deleted or replaced.
    pub fn fail_snapshots(&self) {
        let versions = self.lock_state().list_versions();
        versions.iter().for_each(|version| version.invalidate());
        self.list_snapshots().iter().for_each(|snapshot| snapshot.fail(StorageError::DatabaseReplaced));
    }

    /// Fetches the pages that are only in the object store, while sessions go on. It blocks until it is done,
    /// the spill files are nearly full or `should_continue` returns false. `get_max_concurrency` limits its concurrent reads.
    pub fn page_in(
        &self,
        should_continue: &dyn Fn() -> bool,
        get_max_concurrency: &dyn Fn() -> usize,
    ) -> Result<()> {
        if self.get_source().is_none() {
            return Ok(());
        }
        let stripe_pages = self.lock_state().page_count.div_ceil(PAGE_IN_STRIPE_COUNT);
        let fetch_stripe = async |stripe_index: u32| {
            for page_index in stripe_index * stripe_pages..(stripe_index + 1) * stripe_pages {
                if self.0.pages.contains_page(page_index) {
                    continue;
                }
                let page_count = self.lock_state().page_count;
                if page_index >= page_count
                    || !self.get_cache().can_spill_fetched_pages()
                    || !should_continue()
                {
                    break;
                }
                // Only the latest source has the pages that were released since the page-in began.
                let source = self.get_source().expect("a database never loses its source");
                self.store_fetched_pages(&source.read_pages(page_index).await?);
            }
            Ok(())
        };
        let (mut waiting, mut running) =
            ((0..PAGE_IN_STRIPE_COUNT).map(fetch_stripe), FuturesUnordered::new());
        block_on(poll_fn(|context| {
            loop {
                let fault_count =
                    self.0.fault_count.load(Ordering::Relaxed).saturating_sub(IGNORED_FAULT_COUNT);
                let concurrency = MIN_PAGE_IN_CONCURRENCY + PAGE_IN_CONCURRENCY_PER_FAULT * fault_count;
                let concurrency = concurrency.min(get_max_concurrency()).max(1);
                running.extend(waiting.by_ref().take(concurrency.saturating_sub(running.len())));
                match ready!(running.poll_next_unpin(context)) {
                    Some(Ok(())) => {}
                    result => return Poll::Ready(result.unwrap_or(Ok(()))),
                }
            }
        }))
    }

    /// Marks the pages of the published commits for [`Self::release_marked_pages`]. No commit may be published meanwhile.
    pub fn mark_written_pages(&self) {
        self.0.pages.mark_local_pages();
    }

    /// Lets the cache drop the marked pages that have not changed since. `source` must have the last commit that was
    /// published before the latest [`Self::mark_written_pages`], or a later one. Sessions go on meanwhile.
    pub fn release_marked_pages(&self, source: Arc<dyn PageSource>) {
        // A reader gets the source after it has missed a page, so this must precede the release.
        *self.0.source.lock() = Some(source);
        self.0.pages.release_marked_pages();
    }

    /// Whether reading a page may wait for the object store.
    pub fn has_remote_pages(&self) -> bool {
        self.get_source().is_some_and(|source| !source.is_local())
            && self.0.pages.count_contained_pages() < self.lock_state().page_count
    }

    pub(crate) fn get_source(&self) -> Option<Arc<dyn PageSource>> {
        self.0.source.lock().clone()
    }

    pub(crate) fn get_id(&self) -> u64 {
        self.0.id
    }

    pub(crate) fn get_page_table(&self) -> &Arc<PageTable> {
        &self.0.pages
    }

    pub(crate) fn get_cache(&self) -> &Arc<Cache> {
        &self.0.pages.cache
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, DatabaseState> {
        self.0.state.lock()
    }

    /// Only the holder of the session may call this, so that no commit is published meanwhile.
    pub(crate) fn load_layout(&self) -> Result<Layout> {
        let state = self.lock_state();
        if let Some(layout) = state.layout {
            return Ok(layout);
        }
        let page_count = state.page_count;
        drop(state);
        let layout = Layout::read(self, page_count)?;
        self.lock_state().layout = Some(layout);
        Ok(layout)
    }

    pub(crate) fn list_snapshots(&self) -> Vec<Arc<PreservedPages>> {
        let mut state = self.lock_state();
        state.snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        state.snapshots.iter().filter_map(Weak::upgrade).collect()
    }

    /// Passes a committed page and its checksum to `reader`, which must not use this database.
    pub(crate) fn read_page<T>(&self, page_index: u32, mut reader: impl FnMut(&Page, u64) -> T) -> Result<T> {
        match self.0.pages.read_page(page_index, &mut reader) {
            Ok(Some(result)) => Ok(result),
            Ok(None) => {
                let page = self.fetch_page(page_index)?;
                Ok(reader(&page, pindb_protocol::page_delta::compute_page_checksum(page_index, &*page)))
            }
            Err(error) => {
                self.0.is_damaged.store(true, Ordering::Relaxed);
                Err(error)
            }
        }
    }

    #[cold]
    fn fetch_page(&self, page_index: u32) -> Result<Box<Page>> {
        let create_error = || StorageError::Corrupt(format!("page {page_index} is missing"));
        // A snapshot also reads pages that a later commit has truncated, which the source may never have had.
        if page_index >= self.lock_state().page_count {
            return Err(create_error());
        }
        let source = self.get_source().ok_or_else(create_error)?;
        self.get_cache().begin_fetch();
        let mut read = source.read_pages(page_index);
        // A source that reads the cache has counted and awaited its own page fault.
        let may_be_ready = source.is_cache() || source.is_local();
        let pages = may_be_ready.then(|| (&mut read).now_or_never()).flatten().unwrap_or_else(|| {
            self.0.fault_count.fetch_add(1, Ordering::Relaxed);
            metrics::counter!("pindb_cache_page_fetches_total").increment(1);
            self.get_cache().run_blocking(|| block_on(read))
        })?;
        if !source.is_cache() {
            self.store_fetched_pages(&pages);
        }
        let (_, page) = pages.iter().find(|(index, _)| *index == page_index).ok_or_else(create_error)?;
        page.to_vec().try_into().map_err(|_| create_error())
    }

    fn store_fetched_pages(&self, pages: &[(u32, Bytes)]) {
        for run in pages.chunk_by(|left, right| left.0 + 1 == right.0).flat_map(|run| run.chunks(16)) {
            let copies: Vec<Page> = run.iter().map_while(|(_, page)| page[..].try_into().ok()).collect();
            // Pages for which there is no space are fetched again when they are needed.
            if self.0.pages.write_pages(run[0].0, &copies, Origin::Fetched).is_err() {
                return;
            }
        }
    }

    /// Makes a commit visible. This does no I/O and cannot fail.
    pub(crate) fn publish(&self, commit: StagedCommit) -> DatabaseVersion {
        let mut state = self.lock_state();
        let (versions, is_truncation) = (state.begin_publishing(), commit.page_count < state.page_count);
        drop(state);
        if is_truncation {
            versions.iter().for_each(|version| version.invalidate());
        } else {
            self.preserve_pages(&versions, || commit.pages.list_page_indexes());
        }
        match commit.pages {
            StagedPages::Whole(pages) => pages.move_into(&self.0.pages),
            StagedPages::Deltas(table, deltas) => table.apply_deltas(&deltas),
        }
        let mut state = self.lock_state();
        state.is_publishing = false;
        if is_truncation {
            self.0.pages.truncate(commit.page_count);
        }
        (state.page_count, state.checksum, state.layout) =
            (commit.page_count, commit.checksum, commit.layout);
        if commit.changes_schema {
            state.schema_key = None;
        }
        (state.commit_count, state.grouped_version) = (state.commit_count + 1, None);
        DatabaseVersion { database_id: self.0.id, commit_count: state.commit_count }
    }
}
