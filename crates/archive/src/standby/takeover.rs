//! Turns a standby's index and prepared pages into those of the partition's new owner (S3).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{
    EntityKey, Mutation, PAGE_BYTES, PageSource, RestoreError, RestoredEntity, RestoredPages,
};
use tokio::sync::OnceCell;

use super::PartitionStandby;
use super::page_file::PageFile;
use super::prepared_entity::PreparedEntity;
use crate::disk_cache::{DiskAccess, convert_disk_error};
use crate::error::{ArchiveError, Result};
use crate::restore::entities::is_restored_completely;
use crate::restore::reader::{PartitionReader, ReaderState};
use crate::store::read_cache::ReadMode;

/// Yields the entity at the commit that its partition was opened with, or `None` if it must be restored.
pub(crate) type PreparedRestore = Shared<BoxFuture<'static, Option<RestoredEntity>>>;

impl PartitionStandby {
    /// Returns the index if `claimed` continues the history that it was read from. Loading the runs that `claimed` adds
    /// then gives the same index as loading all of its runs.
    pub(crate) fn copy_index(&self, claimed: &PartitionManifest) -> Option<ReaderState> {
        let index = self.index.read();
        (index.view.is_continued_by(claimed) || Mutation::S2ApplyPredictedTail.is_active()).then(|| {
            ReaderState { pins: Arc::default(), min_dormant_store_time_ms: Arc::default(), ..index.clone() }
        })
    }

    /// Advances the seeded prepared entities to the index of `reader`, the new owner's, and gives them up.
    pub(crate) fn take_prepared_entities(
        &self,
        reader: &Arc<PartitionReader>,
    ) -> BTreeMap<EntityKey, PreparedRestore> {
        let entities = std::mem::take(&mut *self.prepared_entities.lock()).into_iter();
        entities
            .filter(|(key, (entity, _))| {
                entity.is_seeded.load(Relaxed) && reader.state.read().entities.contains_key(key)
            })
            .map(|(key, (entity, _))| {
                let restore = reader.archive.spawn_operation(restore_prepared_entity(reader.clone(), entity));
                let restore =
                    restore.inspect_err(|error| tracing::warn!(%error, "cannot use prepared pages"));
                (key, restore.map(Result::ok).boxed().shared())
            })
            .collect()
    }
}

async fn restore_prepared_entity(
    reader: Arc<PartitionReader>,
    entity: Arc<PreparedEntity>,
) -> Result<RestoredEntity> {
    let (archive, key, file) = (reader.archive.clone(), entity.key.clone(), entity.pages.clone());
    let (view, target) = reader.state.read().get_view_and_entity(&key);
    let (metadata, start_time) = (target.metadata, archive.get_monotonic_time());
    let is_behind_layers = entity.is_behind_layers(&target);
    let task_archive = archive.clone();
    let catch_up = archive.spawn_operation(async move {
        if !Mutation::S3TrustPreparedPages.is_active() {
            let result = entity.catch_up(&task_archive, &view, &target).await;
            result.inspect_err(
                |error| tracing::warn!(entity = %entity.key, %error, "prepared pages cannot catch up"),
            )?;
        }
        task_archive.record_phase("prepared_pages", view.manifest.body.partition, start_time);
        Ok(())
    });
    let catch_up = catch_up.shared();
    // Any restore reads the entity's commits in segments, but of a large database's layers only the pages that calls need.
    if is_restored_completely(&metadata) || !is_behind_layers {
        catch_up.clone().await?;
    }
    let pages = if is_restored_completely(&metadata) {
        let image = archive.run_decoder(move || read_image(&file.lock())).await;
        RestoredPages::Complete(image.map_err(convert_disk_error)?)
    } else {
        let source =
            PreparedPages { reader, key: key.clone(), file, catch_up, archived_pages: Arc::default() };
        RestoredPages::OnDemand(Arc::new(source))
    };
    metrics::counter!("pindb_standby_prepared_restores_total").increment(1);
    Ok(RestoredEntity { key, metadata, pages })
}

fn read_image(file: &PageFile) -> io::Result<Bytes> {
    let mut image = vec![0; file.get_page_count() as usize * PAGE_BYTES];
    for (page_index, page) in (0..).zip(image.as_chunks_mut().0) {
        file.read_page(page_index, page, DiskAccess::Blocking)?;
    }
    Ok(image.into())
}

#[derive(Clone)]
struct PreparedPages {
    reader: Arc<PartitionReader>,
    key: EntityKey,
    file: Arc<Mutex<PageFile>>,
    /// `file` may be read once this has succeeded (S3).
    catch_up: Shared<BoxFuture<'static, Result<()>>>,
    /// Restored when `file` first lacks a page (S1).
    archived_pages: Arc<OnceCell<RestoredPages>>,
}

impl PreparedPages {
    fn read_local_page(&self, page_index: u32, access: DiskAccess) -> io::Result<Vec<(u32, Bytes)>> {
        let mut page = vec![0; PAGE_BYTES];
        self.file.lock().read_page(page_index, &mut page.as_chunks_mut().0[0], access)?;
        Ok(vec![(page_index, page.into())])
    }

    async fn read_from_disk_or_archive(self, page_index: u32) -> Result<Vec<(u32, Bytes)>> {
        let result = tokio::select! {
            biased;
            result = self.catch_up.clone() => result,
            Ok(pages) = self.read_archived_pages(page_index) => return Ok(pages),
        };
        if result.is_ok() {
            let (source, tasks) = (self.clone(), &self.reader.archive.shared.tasks);
            match tasks.run_blocking(move || source.read_local_page(page_index, DiskAccess::Blocking)).await {
                Ok(pages) => return Ok(pages),
                Err(error) if !self.archived_pages.initialized() => {
                    tracing::warn!(entity = %self.key, %error, "reading a prepared page from the archive instead");
                }
                Err(_) => {}
            }
            metrics::counter!("pindb_archive_disk_cache_failures_total").increment(1);
        }
        self.read_archived_pages(page_index).await
    }

    async fn read_archived_pages(&self, page_index: u32) -> Result<Vec<(u32, Bytes)>> {
        let restore_pages = || async {
            let mut entities =
                self.reader.restore_entities(std::slice::from_ref(&self.key), ReadMode::Direct).await?;
            entities.remove(0).map(|entity| entity.pages)
        };
        match self.archived_pages.get_or_try_init(restore_pages).await? {
            RestoredPages::OnDemand(source) => Ok(source.read_pages(page_index).await?),
            RestoredPages::Complete(image) => match image.chunks(PAGE_BYTES).nth(page_index as usize) {
                Some(page) => Ok(vec![(page_index, image.slice_ref(page))]),
                None => Err(ArchiveError::from_damage(&self.key, format!("page {page_index} is missing"))),
            },
        }
    }
}

impl PageSource for PreparedPages {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        if self.is_local()
            && let Ok(pages) = self.read_local_page(page_index, DiskAccess::NonBlocking)
        {
            return std::future::ready(Ok(pages)).boxed();
        }
        let read = self.reader.archive.limit_restore_time(self.clone().read_from_disk_or_archive(page_index));
        self.reader.archive.spawn_operation(read).err_into().boxed()
    }

    fn is_local(&self) -> bool {
        self.catch_up
            .peek()
            .map_or_else(|| self.catch_up.clone().now_or_never() == Some(Ok(())), Result::is_ok)
    }
}
