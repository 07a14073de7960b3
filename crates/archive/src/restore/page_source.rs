//! Reads a large database one chunk at a time.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use pindb_protocol::{EntityKey, PAGE_BYTES, PageSource, RestoreError};

use super::pieces::{PieceQuery, collect_addresses};
use super::reader::PartitionReader;
use super::replay::build_pages;
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::block::CHUNK_PAGES;
use crate::store::read_cache::ReadMode;

#[derive(Clone)]
pub(crate) struct ArchivedPages {
    archive: Archive,
    key: EntityKey,
    page_count: u32,
    basis: Basis,
}

#[derive(Clone)]
enum Basis {
    /// The partition's current layers, so that garbage collection never removes what a later read needs.
    Current(Arc<PartitionReader>),
}

impl ArchivedPages {
    pub fn follow_partition(reader: Arc<PartitionReader>, key: EntityKey, page_count: u32) -> Self {
        Self { archive: reader.archive.clone(), key, page_count, basis: Basis::Current(reader) }
    }

    /// The query for the chunk's deltas in layers, and the deltas to apply after those.
    fn plan_read(&self, chunk_index: u32) -> (PieceQuery, Option<Bytes>) {
        let chunks = chunk_index..=chunk_index;
        match &self.basis {
            Basis::Current(reader) => {
                // Layers can already hold the overlay's first commits. Writing those bytes again is harmless.
                let state = reader.state.read();
                let overlay = state.overlays.get(&self.key).and_then(|(_, deltas)| deltas.get(&chunk_index));
                (PieceQuery::new(&self.key, chunks, &state.view.layers), overlay.cloned())
            }
        }
    }

    async fn read_chunk(&self, chunk_index: u32) -> Result<Vec<(u32, Bytes)>> {
        let (query, overlay) = self.plan_read(chunk_index);
        let mut blocks = self.archive.fetch_blocks(collect_addresses([&query]), ReadMode::Cached).await?;
        let first_page = chunk_index * CHUNK_PAGES;
        let range = first_page..first_page.saturating_add(CHUNK_PAGES).min(self.page_count);
        let decode_chunk = move || {
            let pieces = blocks.take_pieces(&query)?;
            let pages = build_pages(
                &query.key,
                pieces.iter().map(|piece| &piece.data).chain(&overlay),
                range.clone(),
            )?;
            let present_pages = range
                .zip(pages.content.chunks(PAGE_BYTES))
                .zip(pages.checksums)
                .filter(|(_, checksum)| checksum.is_some());
            Ok(present_pages
                .map(|((page_index, page), _)| (page_index, pages.content.slice_ref(page)))
                .collect())
        };
        metrics::counter!("pindb_archive_chunk_reads_total").increment(1);
        // A call waits for this, so it does not queue behind the restores of other entities.
        self.archive.shared.tasks.run_blocking(decode_chunk).await
    }
}

impl PageSource for ArchivedPages {
    fn read_pages(&self, page_index: u32) -> BoxFuture<'static, Result<Vec<(u32, Bytes)>, RestoreError>> {
        let source = self.clone();
        let read = self.archive.spawn_operation(async move {
            let read_chunk = || source.read_chunk(page_index / CHUNK_PAGES);
            let pages = match &source.basis {
                Basis::Current(reader) => reader.read_with_reload(read_chunk).await?,
            };
            if pages.iter().all(|&(index, _)| index != page_index) {
                return Err(ArchiveError::from_damage(&source.key, format!("page {page_index} is missing")));
            }
            Ok(pages)
        });
        Box::pin(read.err_into())
    }
}
