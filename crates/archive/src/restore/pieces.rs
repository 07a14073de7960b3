//! Reads the pieces of many entities with few requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::EntityKey;

use super::run::{BlockAddress, Run};
use crate::Archive;
use crate::disk_cache::DiskAccess;
use crate::error::{ArchiveError, Result};
use crate::format::block::{Piece, decode_block, decode_entity_pieces};
use crate::format::frame::has_valid_checksum;
use crate::store::read_cache::{ReadMode, Region, Slices};

/// Transferring a gap of this size takes less time than another request.
pub(crate) const MAX_GAP_BYTES: u64 = 256 << 10;
const CONCURRENT_READS: usize = 64;

/// Selects one entity's fragments, and its chunks within `chunks`, from some runs.
pub(crate) struct PieceQuery {
    pub key: EntityKey,
    pub chunks: RangeInclusive<u32>,
    pub blocks: Vec<BlockAddress>,
}

impl PieceQuery {
    /// `runs` must be in the order in which they were written.
    pub fn new<'a>(
        key: &EntityKey,
        chunks: RangeInclusive<u32>,
        runs: impl IntoIterator<Item = &'a Run>,
    ) -> Self {
        let mut blocks: Vec<_> =
            runs.into_iter().flat_map(|run| run.find_blocks(key, chunks.clone())).collect();
        // Several spans can name the same block.
        blocks.dedup();
        Self { key: key.clone(), chunks, blocks }
    }
}

/// The pieces of a query that follow its last damaged block, oldest first. Earlier ones are left out, because they
/// would pass for the current version of a page that the damaged block changed.
#[derive(Default)]
pub(crate) struct IntactPieces {
    pub damage: Option<ArchiveError>,
    pub pieces: Vec<Piece>,
}

impl IntactPieces {
    pub fn from_damage(error: ArchiveError) -> Self {
        Self { damage: Some(error), pieces: Vec::new() }
    }
}

struct FetchedBlock {
    /// The frame, until it is decoded. One that spans extents has several slices.
    slices: Vec<Bytes>,
    pieces: Option<Result<Vec<Piece>>>,
}

/// Fetched blocks. Each is decoded at its first use.
pub(crate) struct BlockSet {
    blocks: BTreeMap<BlockAddress, FetchedBlock>,
    /// If set, the pieces of other entities are not decoded.
    only_key: Option<EntityKey>,
}

impl BlockSet {
    fn new(
        frames: impl IntoIterator<Item = (BlockAddress, Vec<Bytes>)>,
        only_key: Option<EntityKey>,
    ) -> Self {
        let blocks =
            frames.into_iter().map(|(address, slices)| (address, FetchedBlock { slices, pieces: None }));
        Self { blocks: blocks.collect(), only_key }
    }

    /// Removes and returns the query's pieces, oldest first. This is CPU-bound.
    pub fn take_pieces(&mut self, query: &PieceQuery) -> Result<Vec<Piece>> {
        let IntactPieces { damage, pieces } = self.take_intact_pieces(query);
        damage.map_or(Ok(pieces), Err)
    }

    /// Like `take_pieces`, for a caller that can tell whether later pieces make a damaged block unnecessary.
    pub fn take_intact_pieces(&mut self, query: &PieceQuery) -> IntactPieces {
        let mut selected = IntactPieces::default();
        for address in &query.blocks {
            if let Err(error) = self.take_block_pieces(query, address, &mut selected.pieces) {
                selected = IntactPieces::from_damage(error);
            }
        }
        selected
    }

    /// Like `take_pieces`, for a caller that may need only the pieces before or after a damaged block. Each such block starts
    /// a new group.
    pub fn take_piece_groups(&mut self, query: &PieceQuery) -> Vec<IntactPieces> {
        let (mut groups, mut group) = (Vec::new(), IntactPieces::default());
        for address in &query.blocks {
            if let Err(error) = self.take_block_pieces(query, address, &mut group.pieces) {
                groups.push(std::mem::replace(&mut group, IntactPieces::from_damage(error)));
            }
        }
        groups.push(group);
        groups
    }

    fn take_block_pieces(
        &mut self,
        query: &PieceQuery,
        address: &BlockAddress,
        output: &mut Vec<Piece>,
    ) -> Result<()> {
        let is_selected = |piece: &mut Piece| {
            piece.key == query.key
                && piece.get_chunk_index().is_none_or(|index| query.chunks.contains(&index))
        };
        let pieces = self.decode_block(address).map_err(|error| match error {
            ArchiveError::Corrupt(problem) => ArchiveError::from_damage(&query.key, problem),
            error => error,
        })?;
        output.extend(pieces.extract_if(.., is_selected));
        Ok(())
    }

    /// # Panics
    /// If the block was not fetched.
    pub fn decode_block(&mut self, address: &BlockAddress) -> Result<&mut Vec<Piece>> {
        let FetchedBlock { slices, pieces } = self.blocks.get_mut(address).expect("the block was fetched");
        let decode_frame = || {
            let slices = std::mem::take(slices);
            let frame = if let [slice] = &slices[..] { slice.clone() } else { slices.concat().into() };
            let pieces = self
                .only_key
                .as_ref()
                .map_or_else(|| decode_block(&frame), |key| decode_entity_pieces(&frame, key));
            pieces.map_err(|error| {
                ArchiveError::from_damage(
                    format_args!("{} at offset {}", address.region.path, address.start),
                    error,
                )
            })
        };
        pieces.get_or_insert_with(decode_frame).as_mut().map_err(|error| error.clone())
    }
}

pub(crate) fn collect_addresses<'a>(
    queries: impl IntoIterator<Item = &'a PieceQuery>,
) -> BTreeSet<BlockAddress> {
    queries.into_iter().flat_map(|query| &query.blocks).cloned().collect()
}

/// The extents that hold those blocks of `queries` which the disk cache lacks.
pub(crate) fn collect_extents(queries: impl IntoIterator<Item = PieceQuery>) -> BTreeSet<Region> {
    let mut extents = BTreeSet::new();
    for query in queries {
        extents.extend(
            query.blocks.iter().filter(|block| !block.is_on_disk()).flat_map(BlockAddress::find_extents),
        );
    }
    extents
}

pub(crate) fn extract_frame(address: &BlockAddress, slices: &Slices) -> Vec<Bytes> {
    let frame = slices.iter().filter_map(|(offset, slice)| {
        let start = address.start.saturating_sub(*offset) as usize;
        let end = slice.len().min(address.end.saturating_sub(*offset) as usize);
        (start < end).then(|| slice.slice(start..end))
    });
    frame.collect()
}

impl Archive {
    /// Returns the blocks of `query` if each is in the read cache, or in a part of the disk cache that the kernel has in memory.
    pub(crate) fn get_cached_blocks(&self, query: &PieceQuery) -> Option<BlockSet> {
        let get_frame = |address: &BlockAddress| {
            if let Some(frame) = self.read_block_from_disk(address, DiskAccess::NonBlocking) {
                return Some((address.clone(), vec![frame]));
            }
            let slices = self.get_cached_range(&address.region, address.start..address.end)?;
            (!self.suspect_damaged_block(address, &slices))
                .then(|| (address.clone(), extract_frame(address, &slices)))
        };
        let frames: Vec<_> = query.blocks.iter().map(get_frame).collect::<Option<_>>()?;
        Some(BlockSet::new(frames, Some(query.key.clone())))
    }

    /// Returns whether the block is damaged in `slices`, and the next read may get another copy.
    fn suspect_damaged_block(&self, address: &BlockAddress, slices: &Slices) -> bool {
        let is_intact = || match &extract_frame(address, slices)[..] {
            [frame] => has_valid_checksum(frame),
            parts => has_valid_checksum(&parts.concat()),
        };
        self.shared.damage_reports.get().is_some()
            && !is_intact()
            && self.suspect_copies(&address.region.path)
    }

    /// Returns the frames of those `addresses` that the disk cache has.
    async fn read_blocks_from_disk(
        &self,
        addresses: &BTreeSet<BlockAddress>,
    ) -> BTreeMap<BlockAddress, Vec<Bytes>> {
        let blocks = Vec::from_iter(addresses.iter().filter(|block| block.is_on_disk()).cloned());
        if blocks.is_empty() {
            return BTreeMap::new();
        }
        let archive = self.clone();
        let read_block = move |block| {
            archive.read_block_from_disk(&block, DiskAccess::Blocking).map(|frame| (block, vec![frame]))
        };
        self.get_client().tasks.run_blocking(|| blocks.into_iter().filter_map(read_block).collect()).await
    }

    /// Fetches blocks from the disk cache, or else from the object store with one read for those that are close together.
    pub(crate) async fn fetch_blocks(
        &self,
        addresses: BTreeSet<BlockAddress>,
        mode: ReadMode,
    ) -> Result<BlockSet> {
        let archive = if mode == ReadMode::Prefetch { &self.to_background() } else { self };
        let mut frames = archive.read_blocks_from_disk(&addresses).await;
        let missing = addresses.into_iter().filter(|address| !frames.contains_key(address));
        let groups: Vec<Vec<BlockAddress>> = Vec::from_iter(missing)
            .chunk_by(|left, right| {
                left.region == right.region
                    && right.start.checked_sub(left.end).is_some_and(|gap| gap <= MAX_GAP_BYTES)
            })
            .map(<[_]>::to_vec)
            .collect();
        let mut reads = stream::iter(groups)
            .map(|group| async move {
                let range = group[0].start..group[group.len() - 1].end;
                let mut slices = self.read_data_range(&group[0].region, range.clone(), mode).await?;
                if group.iter().any(|address| self.suspect_damaged_block(address, &slices)) {
                    slices = Box::pin(self.read_data_range(&group[0].region, range, mode)).await?;
                }
                Ok::<_, ArchiveError>((group, slices))
            })
            .buffer_unordered(CONCURRENT_READS);
        while let Some((group, slices)) = reads.try_next().await? {
            for address in group {
                let frame = extract_frame(&address, &slices);
                frames.insert(address, frame);
            }
        }
        Ok(BlockSet::new(frames, None))
    }
}
