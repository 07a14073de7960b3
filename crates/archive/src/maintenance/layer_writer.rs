//! Streams pieces from existing runs into a new layer, in bounded memory.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use object_store::PutPayload;
use pindb_protocol::page_delta::{iterate_deltas, merge_deltas};
use pindb_protocol::partition_manifest::{LayerId, LayerReference, PartitionChange, PartitionRejection};
use pindb_protocol::{EntityKey, Sequence};

use crate::Archive;
use crate::disk_cache::{CachedPart, PartContent};
use crate::duty_cycle::DutyCycle;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::block::{CHUNK_PAGES, Piece};
use crate::format::paths::{
    format_layer_directory, format_layer_path, format_partition_path, parse_layer_path,
};
use crate::format::run::{RunWriter, get_sort_key};
use crate::restore::pieces::{BlockSet, IntactPieces, PieceQuery};
use crate::restore::reader::{PartitionReader, ReaderState};
use crate::restore::run::{BlockAddress, Run, compute_fingerprint};
use crate::restore::view::LogSource;
use crate::store::read_cache::ReadMode;

/// The uncompressed input of one step. The next step's input is read meanwhile.
const STEP_BYTES: u64 = 8 << 20;
/// A query need not have any blocks of its own.
const MAX_STEP_QUERIES: usize = 1 << 16;
pub(super) const PART_BYTES: usize = 16 << 20;

pub(crate) type MaintenanceResult = Result<(), UpdateError<PartitionRejection>>;

pub(crate) type Queries = Box<dyn Iterator<Item = PieceQuery> + Send>;

pub(crate) struct PacedWriter {
    run: RunWriter,
    duty_cycle: DutyCycle,
}

impl PacedWriter {
    pub fn add_piece(&mut self, piece: &Piece) {
        self.run.add_piece(piece);
        self.duty_cycle.pause_if_due();
    }
}

/// Computes a layer's pieces from the results of queries, which it receives in order.
pub(crate) trait PieceTransform: Send + 'static {
    fn write_pieces(
        &mut self,
        query: &PieceQuery,
        pieces: IntactPieces,
        writer: &mut PacedWriter,
    ) -> Result<()>;

    /// Called after the last query.
    fn finish(&mut self, writer: &mut PacedWriter) -> Result<()>;
}

/// The partition's entities that can have pieces in `runs`, in stored order, with the last sequence that the
/// layers hold of each.
pub(crate) fn find_entities<'a>(
    state: &ReaderState,
    runs: impl IntoIterator<Item = &'a Run>,
) -> Vec<(EntityKey, Sequence)> {
    let fingerprints: HashSet<u32> =
        runs.into_iter().flat_map(|run| &run.summary.spans).map(|entry| entry.0).collect();
    let mut entities: Vec<_> = state
        .entities
        .iter()
        .filter(|(key, _)| fingerprints.contains(&compute_fingerprint(key)))
        .map(|(key, entity)| (key.clone(), entity.layer_sequence))
        .collect();
    entities.sort_unstable_by(|left, right| get_sort_key(&left.0).cmp(&get_sort_key(&right.0)));
    entities
}

/// Merges the versions of one chunk, oldest first, for a database of `page_count` pages. Each is the result of a merge.
pub(crate) fn merge_chunk(
    key: &EntityKey,
    chunk_index: u32,
    versions: &[Bytes],
    page_count: u32,
) -> Result<Bytes> {
    let is_within_database = |deltas: &[u8]| {
        chunk_index < page_count / CHUNK_PAGES
            || iterate_deltas(deltas).all(|delta| delta.is_ok_and(|delta| delta.page_index < page_count))
    };
    match versions {
        [deltas] if is_within_database(deltas) => Ok(deltas.clone()),
        _ => merge_deltas(versions.iter().map(|deltas| &deltas[..]), page_count)
            .map_err(|error| ArchiveError::from_damage(key, error)),
    }
}

pub(crate) fn count_uploaded_bytes(kind: &'static str, layer: Option<LayerReference>) {
    let stored_bytes = layer.map_or(0, |layer| layer.stored_bytes);
    metrics::counter!("pindb_archive_uploaded_bytes_total", "kind" => kind).increment(stored_bytes);
}

impl Archive {
    /// A job has a low priority, unless segment uploads wait for it.
    pub(crate) fn select_priority(&self) -> Self {
        if self.are_checkpoints_behind() { self.clone() } else { self.to_background() }
    }

    /// Takes the queries of one step, and reads their blocks. Also returns the remaining queries.
    pub(super) async fn fetch_step(
        &self,
        mut queries: Queries,
    ) -> Result<(Vec<PieceQuery>, BlockSet, Queries)> {
        let archive = self.select_priority();
        let take_queries = move || {
            let (mut step_queries, mut addresses, mut step_bytes) = (Vec::new(), BTreeSet::new(), 0);
            let mut duty_cycle = archive.start_duty_cycle();
            while step_bytes < STEP_BYTES
                && step_queries.len() < MAX_STEP_QUERIES
                && let Some(query) = queries.next()
            {
                let is_new = |address: &&BlockAddress| {
                    !addresses.contains(*address) && addresses.insert((*address).clone())
                };
                let new_blocks = query.blocks.iter().filter(is_new);
                step_bytes += new_blocks.map(|address| u64::from(address.content_bytes)).sum::<u64>();
                step_queries.push(query);
                duty_cycle.pause_if_due();
            }
            (step_queries, addresses, queries)
        };
        let (step_queries, addresses, queries) =
            self.select_priority().get_client().tasks.run_blocking(take_queries).await;
        Ok((step_queries, self.select_priority().fetch_blocks(addresses, ReadMode::Direct).await?, queries))
    }

    /// Uploads the layer `id`. Returns `None` if `transform` writes no piece.
    pub(crate) async fn write_layer(
        &self,
        id: LayerId,
        queries: Queries,
        transform: impl PieceTransform,
    ) -> Result<Option<LayerReference>> {
        let result = self.upload_parts(id, queries, transform).await;
        self.discard_layers_after_damage(&[id], result).await
    }

    /// Returns `result`, after deleting the layers `ids` of one partition if it is `Corrupt`. No put will record them then.
    /// Garbage collection cannot know that until a later attempt succeeds.
    pub(super) async fn discard_layers_after_damage<T>(
        &self,
        ids: &[LayerId],
        result: Result<T>,
    ) -> Result<T> {
        if let (Err(ArchiveError::Corrupt(_)), Some(first)) = (&result, ids.first()) {
            for path in self.list_paths(&format_layer_directory(first.partition)).await? {
                if parse_layer_path(&path).is_some_and(|id| ids.contains(&id)) {
                    self.delete_object(&path).await?;
                }
            }
        }
        result
    }

    /// Uploads one object of a layer, and copies it into the disk cache. The last object ends with `index`.
    async fn put_part(
        &self,
        path: String,
        blocks: Vec<Bytes>,
        index: Option<Bytes>,
    ) -> Result<Arc<CachedPart>> {
        let (archive, part) = (self.select_priority(), self.get_cached_part(&path));
        let payload = PutPayload::from_iter(blocks.iter().chain(&index).cloned());
        let index_offset = blocks.iter().map(|slice| slice.len() as u64).sum();
        archive.copy_to_disk(vec![
            PartContent {
                part: self.get_index_part(&path),
                offset: index_offset,
                slices: Vec::from_iter(index),
            },
            PartContent { part: part.clone(), offset: 0, slices: blocks },
        ]);
        archive.put_object(&path, payload).await.map(|()| part)
    }

    async fn upload_parts(
        &self,
        id: LayerId,
        queries: Queries,
        mut transform: impl PieceTransform,
    ) -> Result<Option<LayerReference>> {
        let mut writer =
            PacedWriter { run: RunWriter::new(self.get_wall_time_ms()), duty_cycle: self.start_duty_cycle() };
        // No view has the layer yet, so `parts` keeps it in the disk cache.
        let (mut parts, mut stored_bytes) = (Vec::new(), 0);
        let (mut step_queries, mut blocks, mut queries) = self.fetch_step(queries).await?;
        let mut is_finished = false;
        while !is_finished {
            is_finished = step_queries.is_empty();
            let run_step = async {
                if !is_finished && writer.run.get_part_bytes() >= PART_BYTES {
                    stored_bytes += writer.run.get_part_bytes() as u64;
                    let path = format_layer_path(&id, parts.len() as u32);
                    parts.push(self.put_part(path, writer.run.take_part(), None).await?);
                }
                let archive = self.select_priority();
                let transform_pieces = move || {
                    writer.duty_cycle = archive.start_duty_cycle();
                    for query in step_queries {
                        transform.write_pieces(&query, blocks.take_intact_pieces(&query), &mut writer)?;
                        writer.duty_cycle.pause_if_due();
                    }
                    if is_finished {
                        transform.finish(&mut writer)?;
                    }
                    Ok::<_, ArchiveError>((writer, transform))
                };
                self.select_priority().get_client().tasks.run_blocking(transform_pieces).await
            };
            ((writer, transform), (step_queries, blocks, queries)) =
                try_join(run_step, self.fetch_step(queries)).await?;
        }
        if writer.run.is_empty() {
            return Ok(None);
        }
        let (slices, index) =
            self.select_priority().get_client().tasks.run_blocking(move || writer.run.finish()).await;
        let index_offset = slices.iter().map(|slice| slice.len() as u64).sum();
        let (part_index, index_bytes) = (parts.len() as u32, index.len() as u64);
        self.put_part(format_layer_path(&id, part_index), slices, Some(index)).await?;
        stored_bytes += index_offset + index_bytes;
        Ok(Some(LayerReference { id, part_count: part_index + 1, index_offset, index_bytes, stored_bytes }))
    }
}

impl PartitionReader {
    pub async fn save_manifest_copy(&self) -> Result<()> {
        let (path, view) = (format_partition_path(self.partition), self.get_view());
        self.archive.save_manifest_copy(&path, view.manifest.body.epoch.0, &view.manifest).await
    }

    /// Applies `change` to the partition manifest, and advances the view to the result.
    pub async fn record_change(&self, change: PartitionChange) -> MaintenanceResult {
        let known = self.get_view().manifest.body.clone();
        let result = self.archive.change_versioned_partition(self.partition, &change, Some(&known)).await;
        if matches!(&result, Err(UpdateError::Archive(error)) if error.is_damage()) {
            self.save_manifest_copy().await?;
        }
        let manifest = result?;
        Ok(self.read_with_reload(|| self.update_view(Some(manifest.clone()), LogSource::Known(&[]))).await?)
    }
}
