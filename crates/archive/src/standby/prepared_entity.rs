//! Keeps the pages of one busy entity at the latest recorded commit, so that a takeover replays only the log's tail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::page_delta::ZERO_PAGE;
use pindb_protocol::partition_manifest::LogPosition;
use pindb_protocol::{EntityKey, EntityMetadata, Sequence};

use super::page_file::PageFile;
use crate::Archive;
use crate::disk_cache::convert_disk_error;
use crate::error::{ArchiveError, Result};
use crate::format::block::{CHUNK_PAGES, Piece};
use crate::format::segment::SectionHeader;
use crate::restore::pieces::{PieceQuery, collect_addresses};
use crate::restore::reader::ArchivedEntity;
use crate::restore::replay::{Replay, check_totals};
use crate::restore::run::LogRun;
use crate::restore::view::View;
use crate::store::read_cache::ReadMode;

/// One step reads this many blocks from layers while nothing waits, which is up to 4 MiB of deltas.
const BACKGROUND_BLOCKS_PER_STEP: usize = 32;
/// Any other step reads this many blocks, which is up to 32 MiB of deltas.
const BLOCKS_PER_STEP: usize = 256;

pub(super) struct PreparedEntity {
    pub key: EntityKey,
    pub pages: Arc<Mutex<PageFile>>,
    /// Whether `pages` has held the whole database at some commit.
    pub is_seeded: AtomicBool,
    /// The sequence at the end of the latest successful catch-up.
    verified_sequence: AtomicU64,
    progress: tokio::sync::Mutex<Progress>,
    /// The runs of a predicted tail. A catch-up uses one only in place of a recorded run with the same batches (S2).
    predicted_runs: Mutex<BTreeMap<SectionHeader, BoxFuture<'static, Result<MergedCommits>>>>,
}

/// The commits after `base_sequence` up to the one with `metadata`.
struct MergedCommits {
    base_sequence: Sequence,
    metadata: EntityMetadata,
    chunk_deltas: Vec<(u32, Bytes)>,
}

#[derive(Default)]
struct Progress {
    /// Every page has at least this commit. Some have later ones if a catch-up from layers was interrupted.
    metadata: EntityMetadata,
    /// Runs that start before this position hold nothing of a later commit.
    position: LogPosition,
}

fn get_end_position(run: &LogRun) -> LogPosition {
    LogPosition { epoch: run.header.epoch, batch: run.header.last_batch.next() }
}

impl PreparedEntity {
    pub fn new(key: EntityKey, pages: PageFile) -> Self {
        let pages = Arc::new(Mutex::new(pages));
        Self {
            key,
            pages,
            is_seeded: AtomicBool::new(false),
            verified_sequence: AtomicU64::new(0),
            progress: Default::default(),
            predicted_runs: Mutex::default(),
        }
    }

    /// Whether a catch-up with `target` may read layers, whose size has no limit.
    pub fn is_behind_layers(&self, target: &ArchivedEntity) -> bool {
        Sequence(self.verified_sequence.load(Relaxed)) < target.layer_sequence
    }

    /// Starts to decode and merge the entity's commits in a run that is not recorded yet. A hot entity has many thousands
    /// of them, which would otherwise delay its takeover. The pages do not change.
    pub fn start_merging(&self, archive: &Archive, LogRun { header, run }: &LogRun) {
        let (key, query) = (self.key.clone(), PieceQuery::new(&self.key, 0..=0, [run]));
        let mut split_commits = run.summary.started_commits.iter().chain(&run.summary.finished_commits);
        if !(1..=BLOCKS_PER_STEP).contains(&query.blocks.len()) || split_commits.any(|commit| commit.0 == key)
        {
            return;
        }
        let task_archive = archive.clone();
        let merge = async move {
            let pieces = read_pieces(&task_archive, query).await?;
            let first_sequence = pieces.first().map_or(0, |piece| piece.metadata.get_first_sequence().0);
            let base_sequence = Sequence(first_sequence.saturating_sub(1));
            let (replay, chunk_deltas) =
                merge_commits(&task_archive, Replay::new(&key, base_sequence), pieces).await?;
            Ok(MergedCommits { base_sequence, metadata: replay.metadata, chunk_deltas })
        };
        self.predicted_runs.lock().entry(*header).or_insert_with(|| archive.spawn_operation(merge));
    }

    /// Advances the pages to `target`, the entity's index entry in `view`, and checks that they match its sequence,
    /// page count and checksum (S3). The future may be dropped at any point, and a later call continues its work.
    pub async fn catch_up(&self, archive: &Archive, view: &View, target: &ArchivedEntity) -> Result<()> {
        let mut progress = self.progress.lock().await;
        let mut predicted_runs = std::mem::take(&mut *self.predicted_runs.lock());
        if progress.metadata.sequence < target.layer_sequence {
            progress.metadata = self.apply_layers(archive, view, progress.metadata).await?;
        }
        if target.layer_sequence == Sequence(0) && progress.metadata.sequence < target.metadata.sequence {
            self.apply_snapshot(archive, view, &mut progress).await?;
        }
        for run in &view.log_runs {
            if let Some(merge) = predicted_runs.remove(&run.header)
                && let Ok(MergedCommits { base_sequence, metadata, chunk_deltas }) = merge.await
                && base_sequence == progress.metadata.sequence
            {
                self.pages
                    .lock()
                    .add_deltas(chunk_deltas, metadata.page_count)
                    .map_err(convert_disk_error)?;
                *progress = Progress { metadata, position: get_end_position(run) };
            }
        }
        if progress.metadata.sequence < target.metadata.sequence {
            self.apply_log_runs(archive, view, &mut progress).await?;
        }
        Replay::resume(&self.key, progress.metadata).check_metadata(&target.metadata)?;
        let pages = self.pages.lock();
        check_totals(&self.key, &target.metadata, pages.get_page_count(), pages.compute_checksum())?;
        self.verified_sequence.store(target.metadata.sequence.0, Relaxed);
        self.is_seeded.store(true, Relaxed);
        Ok(())
    }

    /// Applies the layers that end after `current`, and returns the metadata after the last. The first of them may
    /// start before `current`: a layer holds the final value of every byte that changed within it.
    async fn apply_layers(
        &self,
        archive: &Archive,
        view: &View,
        current: EntityMetadata,
    ) -> Result<EntityMetadata> {
        let (key, mut layers, mut newest) = (&self.key, Vec::new(), None);
        for layer in view.layers.iter().rev() {
            match read_pieces(archive, PieceQuery::new(key, 0..=0, [layer])).await?.first() {
                Some(piece) if piece.metadata.sequence <= current.sequence => break,
                Some(piece) => {
                    newest.get_or_insert(piece.metadata);
                    layers.insert(0, layer);
                }
                None => {}
            }
        }
        let metadata = newest.ok_or_else(|| ArchiveError::from_damage(key, "no layer has its chunk 0"))?;
        // Steps are serial, so their number must follow the layers' size and not the database's. Otherwise the owner
        // writes layers faster than they are applied, and the standby never catches up (journal/endurance.md).
        let step_blocks = if archive.is_background { BACKGROUND_BLOCKS_PER_STEP } else { BLOCKS_PER_STEP };
        let block_starts = layers.iter().flat_map(|layer| {
            let mut spans = Vec::from_iter(layer.summary.find_spans(key));
            spans.dedup_by_key(|span| span.block_index);
            spans
        });
        let mut first_chunks = Vec::from_iter(block_starts.map(|span| span.first_chunk));
        first_chunks.sort_unstable();
        let mut step_starts = BTreeSet::from_iter(first_chunks.into_iter().step_by(step_blocks));
        while let Some(first_chunk) = step_starts.pop_first() {
            let chunks = first_chunk..=step_starts.first().map_or(u32::MAX, |next_start| next_start - 1);
            let pieces = read_pieces(archive, PieceQuery::new(key, chunks, layers.clone())).await?;
            let deltas = pieces.into_iter().map(|piece| (piece.get_chunk_index().unwrap_or(0), piece.data));
            self.pages
                .lock()
                .add_deltas(deltas.collect(), metadata.page_count)
                .map_err(convert_disk_error)?;
            self.write_deltas(archive).await?;
        }
        Ok(metadata)
    }

    /// Applies the entity's dormant snapshot, if that is later than the pages.
    async fn apply_snapshot(&self, archive: &Archive, view: &View, progress: &mut Progress) -> Result<()> {
        let pieces = read_pieces(archive, view.dormant.create_query(archive, &self.key).await?).await?;
        let (replay, deltas) =
            merge_commits(archive, Replay::resume(&self.key, progress.metadata), pieces).await?;
        self.pages.lock().add_deltas(deltas, replay.metadata.page_count).map_err(convert_disk_error)?;
        progress.metadata = replay.metadata;
        Ok(())
    }

    async fn apply_log_runs(&self, archive: &Archive, view: &View, progress: &mut Progress) -> Result<()> {
        let key = &self.key;
        let first_index = view.log_runs.partition_point(|run| run.get_start_position() < progress.position);
        let runs = &view.log_runs[first_index..];
        let blocks = PieceQuery::new(key, 0..=0, runs.iter().map(|log_run| &log_run.run)).blocks;
        let mut replay = Replay::resume(key, progress.metadata);
        for (step_index, blocks) in blocks.chunks(BLOCKS_PER_STEP).enumerate() {
            if step_index > 0 {
                self.write_deltas(archive).await?;
            }
            let query = PieceQuery { key: key.clone(), chunks: 0..=0, blocks: blocks.into() };
            let pieces = read_pieces(archive, query).await?;
            let deltas;
            (replay, deltas) = merge_commits(archive, replay, pieces).await?;
            self.pages.lock().add_deltas(deltas, replay.metadata.page_count).map_err(convert_disk_error)?;
            progress.metadata = replay.metadata;
        }
        // The fragments of an incomplete commit are read again next time (S2). If its epoch ends first, the next
        // epoch's first commit has the same sequence and replaces it.
        let next_commit = (key.clone(), progress.metadata.sequence.next());
        let starting_run =
            runs.iter().rfind(|log_run| log_run.run.summary.started_commits.contains(&next_commit));
        let end = runs.last().map(get_end_position);
        progress.position = starting_run.map(LogRun::get_start_position).or(end).unwrap_or(progress.position);
        Ok(())
    }

    /// Moves the deltas that are in memory into the file. The work stops after one chunk if the future is dropped,
    /// so that a thread of low priority does not hold the lock while a new owner's calls need it.
    pub async fn write_deltas(&self, archive: &Archive) -> Result<()> {
        let (pages, caller) = (self.pages.clone(), Arc::new(()));
        let weak_caller = Arc::downgrade(&caller);
        let write_chunks = move || {
            let mut buffer = vec![ZERO_PAGE; CHUNK_PAGES as usize];
            while weak_caller.strong_count() > 0 && pages.lock().write_next_chunk(&mut buffer)? {}
            Ok(())
        };
        archive.get_client().tasks.run_blocking(write_chunks).await.map_err(convert_disk_error)
    }
}

/// Adds `pieces` to `replay`, and returns it with the merged deltas of their complete commits.
async fn merge_commits(
    archive: &Archive,
    mut replay: Replay,
    pieces: Vec<Piece>,
) -> Result<(Replay, Vec<(u32, Bytes)>)> {
    let merge = move || {
        replay.add_pieces(pieces)?;
        replay.take_chunk_deltas().map(|deltas| (replay, deltas))
    };
    archive.get_client().tasks.run_blocking(merge).await
}

async fn read_pieces(archive: &Archive, query: PieceQuery) -> Result<Vec<Piece>> {
    let missing_blocks = query.blocks.iter().filter(|block| !block.is_on_disk());
    let missing_bytes = missing_blocks.map(|block| block.end - block.start).sum();
    archive.pace_download(missing_bytes).await;
    let mut blocks = archive.fetch_blocks(collect_addresses([&query]), ReadMode::Direct).await?;
    archive.get_client().tasks.run_blocking(move || blocks.take_pieces(&query)).await
}
