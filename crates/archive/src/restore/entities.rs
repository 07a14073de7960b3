//! Restores entities at their latest archived sequence.

use std::sync::Arc;

use pindb_protocol::{EntityKey, EntityMetadata, PAGE_BYTES, RestoredEntity, RestoredPages, Sequence};

use super::commit_pages::{CommitLocation, CommitPages};
use super::history::BaseSelection;
use super::history_deltas::HistoryDeltas;
use super::page_source::ArchivedPages;
use super::pieces::{BlockSet, PieceQuery, collect_addresses};
use super::reader::PartitionReader;
use super::replay::Replay;
use super::run::BlockAddress;
use crate::dormant::isolate_blocks;
use crate::dormant::pins::Pin;
use crate::error::{ArchiveError, Result};
use crate::format::block::CHUNK_PAGES;

use crate::store::read_cache::ReadMode;

const READ_AHEAD_CHUNKS: usize = 8;
/// A larger database is paged in on demand, even from the object store.
pub(crate) const MAX_COMPLETE_PAGES: u32 = (8 << 20) / PAGE_BYTES as u32;
/// Decoding this much takes about as long as one slice of an entity worker. A larger database is paged in on demand
/// if the disk cache has it.
const MAX_SYNCHRONOUS_BYTES: u64 = 512 << 10;

pub(crate) fn is_restored_completely(metadata: &EntityMetadata) -> bool {
    metadata.page_count <= MAX_COMPLETE_PAGES
}

pub(crate) fn is_small_database(metadata: &EntityMetadata) -> bool {
    u64::from(metadata.page_count) * PAGE_BYTES as u64 <= MAX_SYNCHRONOUS_BYTES
}

fn is_quick_to_decode(query: &PieceQuery) -> bool {
    query.blocks.iter().map(|block| u64::from(block.content_bytes)).sum::<u64>() <= MAX_SYNCHRONOUS_BYTES
}

/// What the restore of one entity reads.
pub(crate) struct RestorePlan {
    /// Selects all chunks of a database that is restored completely, and otherwise only the first.
    pub query: PieceQuery,
    /// `None` for a dormant entity, whose snapshot has it.
    metadata: Option<EntityMetadata>,
    /// A dormant entity is pinned, so that its metadata can be recorded.
    pin: Option<Pin>,
    is_complete: bool,
    /// Why `query` lacks the dormant layers. The restore then succeeds only if the segments have all of the entity's commits.
    index_damage: Option<ArchiveError>,
    /// Whether the disk cache has every block of the entity.
    pub is_on_disk: bool,
}

/// Entities whose blocks are fetched and not yet decoded.
pub(crate) struct FetchedEntities {
    pub blocks: BlockSet,
    pub entities: Vec<RestorePlan>,
}

impl PartitionReader {
    /// Restores `keys`, which must be distinct. Damaged data fails only the entities that it belongs to.
    pub async fn restore_entities(
        self: &Arc<Self>,
        keys: &[EntityKey],
        mode: ReadMode,
    ) -> Result<Vec<Result<RestoredEntity>>> {
        let FetchedEntities { mut blocks, entities } = self.fetch_entities(keys, mode).await?;
        let reader = self.clone();
        let build_entity = move |plan| reader.build_entity(&mut blocks, plan, mode);
        Ok(self.archive.run_decoder(move || entities.into_iter().map(build_entity).collect()).await)
    }

    /// The stored blocks, their content and the image are in memory at once. Without the index of a dormant layer, it
    /// assumes the largest database that is restored completely.
    pub fn estimate_restore_bytes(&self, key: &EntityKey) -> u64 {
        let compute_image_bytes = |page_count: u32| u64::from(page_count) * PAGE_BYTES as u64;
        let Some(plan) = self.plan_restore(key) else { return 3 * compute_image_bytes(MAX_COMPLETE_PAGES) };
        let blocks = &plan.query.blocks;
        let stored_bytes: u64 = blocks.iter().map(|block| block.end - block.start).sum();
        let content_bytes: u64 = blocks.iter().map(|block| u64::from(block.content_bytes)).sum();
        let image_bytes = match plan.metadata {
            Some(metadata) if plan.is_complete => compute_image_bytes(metadata.page_count),
            Some(_) => 0,
            None => content_bytes,
        };
        stored_bytes + content_bytes + image_bytes
    }

    /// Restores an entity on the calling thread, if that decodes few bytes and none of them needs I/O.
    pub fn restore_cached_entity(self: &Arc<Self>, key: &EntityKey) -> Option<Result<RestoredEntity>> {
        let plan = self.plan_restore(key)?;
        let is_small = plan.metadata.as_ref().is_none_or(is_small_database);
        if !is_quick_to_decode(&plan.query) || plan.is_complete && !is_small {
            return None;
        }
        let mut blocks = self.archive.get_cached_blocks(&plan.query)?;
        Some(self.build_entity(&mut blocks, plan, ReadMode::Direct))
    }

    pub async fn fetch_entities(&self, keys: &[EntityKey], mode: ReadMode) -> Result<FetchedEntities> {
        let fetch = || async {
            let mut entities = Vec::with_capacity(keys.len());
            while let Some(key) = keys.get(entities.len()) {
                match self.plan_restore(key) {
                    Some(plan) => entities.push(plan),
                    None => {
                        drop(self.get_view().dormant.select_for_key(key).load_indexes(&self.archive).await?)
                    }
                }
            }
            let addresses = collect_addresses(entities.iter().map(|plan| &plan.query));
            Ok(FetchedEntities { blocks: self.archive.fetch_blocks(addresses, mode).await?, entities })
        };
        match self.read_with_reload(fetch).await {
            // A plan can omit an index only once its damage is confirmed.
            Err(error) if self.is_index_damage(&error) => Box::pin(self.read_with_reload(fetch)).await,
            result => result,
        }
    }

    /// Returns `None` if the entity needs a dormant layer's index which is not loaded.
    pub fn plan_restore(&self, key: &EntityKey) -> Option<RestorePlan> {
        let state = self.state.read();
        let (view, dormant_blocks) = (state.view.clone(), state.find_dormant_blocks(key));
        let known_metadata = state.entities.get(key).map(|entity| entity.metadata);
        let (mut dormant_blocks, index_damage) = match dormant_blocks {
            Some(blocks) => (blocks, None),
            // The last commit is known, and a complete restore checks each sequence and page up to it.
            None if known_metadata.as_ref().is_some_and(is_restored_completely) => {
                (Vec::new(), Some(view.dormant.select_for_key(key).iterate_damage(&self.archive).next()?))
            }
            None => return None,
        };
        let pin = known_metadata.is_none().then(|| state.pins.pin_entity(key));
        drop(state);
        dormant_blocks.chunks_mut(1).for_each(isolate_blocks);
        let create_query = |chunks| {
            let mut query = PieceQuery::new(key, chunks, view.iterate_runs());
            query.blocks.splice(..0, dormant_blocks.iter().cloned());
            query
        };
        let metadata = known_metadata.unwrap_or_default();
        let mut query = create_query(0..=metadata.page_count.saturating_sub(1) / CHUNK_PAGES);
        let is_on_disk = !self.is_snapshot && query.blocks.iter().all(BlockAddress::is_on_disk);
        let mut is_complete = is_small_database(&metadata) || index_damage.is_some();
        if !is_complete {
            let first_chunk = create_query(0..=0);
            let has_cheap_first_chunk =
                is_on_disk && dormant_blocks.is_empty() && is_quick_to_decode(&first_chunk);
            // The deltas from segments would stay in memory, outside the page cache's budget.
            is_complete = is_restored_completely(&metadata) && !has_cheap_first_chunk;
            if !is_complete {
                query = first_chunk;
            }
        }
        Some(RestorePlan { query, metadata: known_metadata, pin, is_complete, index_damage, is_on_disk })
    }

    pub fn build_entity(
        self: &Arc<Self>,
        blocks: &mut BlockSet,
        RestorePlan { query, metadata, pin, is_complete, index_damage, is_on_disk }: RestorePlan,
        mode: ReadMode,
    ) -> Result<RestoredEntity> {
        let mut replay = Replay::new(&query.key, Sequence(0));
        let pieces = blocks.take_intact_pieces(&query);
        let damage = pieces.damage.clone();
        replay.add_intact_pieces(pieces).map_err(|error| index_damage.unwrap_or(error))?;
        let (key, metadata) = (query.key, metadata.unwrap_or(replay.metadata));
        replay.check_metadata(&metadata)?;
        if let Some(pin) = pin {
            pin.record_metadata(&key, metadata);
            metrics::counter!("pindb_archive_dormant_restores_total")
                .increment((metadata.sequence > Sequence(0)).into());
        }
        metrics::counter!("pindb_archive_restored_entities_total").increment(1);
        if is_complete {
            return Ok(RestoredEntity {
                key,
                metadata,
                pages: RestoredPages::Complete(
                    replay.build_image().map_err(|error| damage.unwrap_or(error))?,
                ),
            });
        }
        if mode != ReadMode::Direct {
            self.start_read_ahead(&key, &replay);
        }
        let overlay = replay.into_chunk_deltas()?;
        if self.is_snapshot {
            // Only the owner may read from later layers, because it has cached every page that they change.
            let (archive, layers) = (self.archive.clone(), self.get_view().layers.clone());
            let overlay = HistoryDeltas::new(archive.clone(), key.clone(), overlay);
            let pages =
                ArchivedPages::pin_layers(archive.clone(), key.clone(), metadata.page_count, layers, overlay);
            let location = CommitLocation { pages, selection: BaseSelection::Newest };
            let source =
                CommitPages::new(archive, self.partition, key.clone(), metadata.sequence, false, location);
            return Ok(RestoredEntity { key, metadata, pages: RestoredPages::OnDemand(Arc::new(source)) });
        }
        let mut state = self.state.write();
        let readable_sequence =
            state.overlays.get(&key).map_or(state.get_entity(&key).layer_sequence, |overlay| overlay.0);
        if readable_sequence < metadata.sequence {
            state.overlays.insert(key.clone(), (metadata.sequence, overlay));
        }
        let source =
            ArchivedPages::follow_partition(self.clone(), key.clone(), metadata.page_count, is_on_disk);
        Ok(RestoredEntity { key, metadata, pages: RestoredPages::OnDemand(Arc::new(source)) })
    }

    /// The next call probably reads what the last commits wrote, and what was appended last.
    fn start_read_ahead(&self, key: &EntityKey, replay: &Replay) {
        let mut likely_chunks = replay.find_recent_chunks(READ_AHEAD_CHUNKS);
        likely_chunks.insert((replay.metadata.page_count - 1) / CHUNK_PAGES);
        let view = self.get_view();
        for block in likely_chunks
            .into_iter()
            .flat_map(|chunk| PieceQuery::new(key, chunk..=chunk, &view.layers).blocks)
            .filter(|block| !block.is_on_disk())
        {
            block.find_extents().for_each(|extent| drop(self.archive.start_shared_read(&extent)));
        }
    }
}
