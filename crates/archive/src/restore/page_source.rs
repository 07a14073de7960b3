//! Reads a large database one chunk at a time.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use pindb_protocol::page_delta::compute_page_checksum;
use pindb_protocol::{EntityKey, EntityMetadata, PAGE_BYTES, PageSource, RestoreError};

use super::history_deltas::HistoryDeltas;
use super::pieces::{BlockSet, IntactPieces, PieceQuery, collect_addresses};
use super::reader::PartitionReader;
use super::replay::{build_pages, check_totals};
use super::run::Run;
use crate::Archive;
use crate::dormant::DormantLayers;
use crate::error::{ArchiveError, Result};
use crate::format::block::CHUNK_PAGES;
use crate::store::read_cache::ReadMode;

const CONCURRENT_CHUNK_READS: usize = 32;

#[derive(Clone)]
pub(crate) struct ArchivedPages {
    archive: Archive,
    key: EntityKey,
    page_count: u32,
    basis: Basis,
    /// Whether the disk cache had all blocks of the database at its restore.
    is_on_disk: bool,
}

#[derive(Clone)]
enum Basis {
    /// The partition's current layers, so that garbage collection never removes what a later read needs.
    Current(Arc<PartitionReader>),
    /// Fixed layers, and the deltas from them up to one sequence.
    Pinned(Arc<(Vec<Run>, HistoryDeltas)>),
}

impl ArchivedPages {
    pub fn follow_partition(
        reader: Arc<PartitionReader>,
        key: EntityKey,
        page_count: u32,
        is_on_disk: bool,
    ) -> Self {
        Self { archive: reader.archive.clone(), key, page_count, basis: Basis::Current(reader), is_on_disk }
    }

    pub fn pin_layers(
        archive: Archive,
        key: EntityKey,
        page_count: u32,
        layers: Vec<Run>,
        overlay: HistoryDeltas,
    ) -> Self {
        Self {
            archive,
            key,
            page_count,
            basis: Basis::Pinned(Arc::new((layers, overlay))),
            is_on_disk: false,
        }
    }

    /// The query for the chunk's deltas in layers, and the deltas to apply after those. The error has the dormant layers
    /// whose indexes must be loaded first.
    fn plan_read(&self, chunk_index: u32) -> Result<(PieceQuery, Option<Bytes>), DormantLayers> {
        let chunks = chunk_index..=chunk_index;
        match &self.basis {
            Basis::Current(reader) => {
                // Layers can already hold the overlay's first commits. Writing those bytes again is harmless.
                let state = reader.state.read();
                let overlay = state.overlays.get(&self.key).and_then(|(_, deltas)| deltas.get(&chunk_index));
                let mut query = PieceQuery::new(&self.key, chunks, &state.view.layers);
                // The entity may have been demoted since its restore.
                query
                    .blocks
                    .extend(state.find_dormant_blocks(&self.key).ok_or_else(|| state.view.dormant.clone())?);
                Ok((query, overlay.cloned()))
            }
            // Its deltas may be in a file, so `decode_chunk` reads them.
            Basis::Pinned(pinned) => Ok((PieceQuery::new(&self.key, chunks, &pinned.0), None)),
        }
    }

    /// Returns the pages of the chunk that `query` and `overlay`, a result of `plan_read`, are for. This is CPU-bound.
    fn decode_chunk(
        &self,
        mut blocks: BlockSet,
        query: &PieceQuery,
        overlay: Option<Bytes>,
    ) -> Result<Vec<(u32, Bytes)>> {
        metrics::counter!("pindb_archive_chunk_reads_total").increment(1);
        let first_page = query.chunks.start() * CHUNK_PAGES;
        let range = first_page..first_page.saturating_add(CHUNK_PAGES).min(self.page_count);
        let overlay = match &self.basis {
            Basis::Current(_) => Vec::from_iter(overlay),
            Basis::Pinned(pinned) => pinned.1.read_chunk(*query.chunks.start())?,
        };
        let IntactPieces { damage, mut pieces } = blocks.take_intact_pieces(query);
        // Dormant layers have no order, so a damaged one may have had the latest snapshot.
        if pieces.iter().any(|piece| piece.get_chunk_index().is_none()) {
            damage.clone().map_or(Ok(()), Err)?;
            pieces.sort_by_key(|piece| piece.metadata.sequence);
        }
        let pages =
            build_pages(&self.key, pieces.iter().map(|piece| &piece.data).chain(&overlay), range.clone());
        if let Some(damage) = damage
            && !pages.as_ref().is_ok_and(|pages| pages.checksums.iter().all(Option::is_some))
        {
            return Err(damage);
        }
        let pages = pages?;
        let present_pages = range
            .zip(pages.content.chunks(PAGE_BYTES))
            .zip(pages.checksums)
            .filter(|(_, checksum)| checksum.is_some());
        Ok(present_pages.map(|((page_index, page), _)| (page_index, pages.content.slice_ref(page))).collect())
    }

    async fn read_chunk(&self, chunk_index: u32) -> Result<Vec<(u32, Bytes)>> {
        let (query, overlay) = loop {
            match self.plan_read(chunk_index) {
                Ok(plan) => break plan,
                Err(dormant) => drop(dormant.load_indexes(&self.archive).await?),
            }
        };
        let source = self.clone();
        let blocks = self.archive.fetch_blocks(collect_addresses([&query]), ReadMode::Direct).await?;
        // A call waits for this, so it does not queue behind the restores of other entities.
        self.archive.shared.tasks.run_blocking(move || source.decode_chunk(blocks, &query, overlay)).await
    }

    /// Reads the chunk of `page_index` on the calling thread. Returns `None` if that needs I/O, or fails.
    fn read_cached_chunk(&self, page_index: u32) -> Option<Vec<(u32, Bytes)>> {
        let (query, overlay) = self.plan_read(page_index / CHUNK_PAGES).ok()?;
        let pages = self.decode_chunk(self.archive.get_cached_blocks(&query)?, &query, overlay).ok()?;
        pages.iter().any(|&(index, _)| index == page_index).then_some(pages)
    }
}

impl PageSource for ArchivedPages {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        if self.is_on_disk
            && let Some(pages) = self.read_cached_chunk(page_index)
        {
            return Box::pin(std::future::ready(Ok(pages)));
        }
        let source = self.clone();
        let read = self.archive.spawn_operation(self.archive.limit_restore_time(async move {
            let read_chunk = || source.read_chunk(page_index / CHUNK_PAGES);
            let pages = match &source.basis {
                Basis::Current(reader) => reader.read_with_reload(read_chunk).await?,
                Basis::Pinned(_) => read_chunk().await?,
            };
            if pages.iter().all(|&(index, _)| index != page_index) {
                return Err(ArchiveError::from_damage(&source.key, format!("page {page_index} is missing")));
            }
            Ok(pages)
        }));
        Box::pin(read.err_into())
    }

    fn is_local(&self) -> bool {
        self.is_on_disk
    }
}

/// Passes every page to `visitor` in order, then checks the database's size and checksum.
pub(crate) async fn visit_pages(
    source: &dyn PageSource,
    key: &EntityKey,
    metadata: &EntityMetadata,
    mut visitor: impl FnMut(&[u8]),
) -> Result<()> {
    let first_pages = (0..metadata.page_count).step_by(CHUNK_PAGES as usize);
    let mut chunks = stream::iter(first_pages)
        .map(|page_index| source.read_pages(page_index))
        .buffered(CONCURRENT_CHUNK_READS);
    let (mut page_count, mut checksum) = (0, 0);
    while let Some(pages) = chunks.try_next().await? {
        for (page_index, page) in pages {
            page_count += 1;
            checksum ^= compute_page_checksum(page_index, &page);
            visitor(&page);
        }
    }
    check_totals(key, metadata, page_count, checksum)
}
