//! Reads one table of several dormant layers in order, in bounded memory.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic;

use futures::future::try_join_all;
use pindb_protocol::PartitionId;

use super::{LoadedLayer, isolate_blocks};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::block::{Piece, PieceKind};
use crate::format::dormant::{Table, get_indexed_time_ms};
use crate::format::run::get_sort_key;
use crate::restore::pieces::BlockSet;
use crate::restore::run::BlockAddress;
use crate::store::read_cache::ReadMode;

/// A layer's first read takes one block, which usually fills a page of a listing. The next ones double up to this size.
const MAX_READ_BYTES: u64 = 2 << 20;
pub(crate) const MAX_BATCH_PIECES: usize = 4096;
const MAX_BATCH_BYTES: usize = 4 << 20;

struct LayerCursor {
    layer: Arc<LoadedLayer>,
    unread_blocks: Range<usize>,
    read_bytes: u64,
    /// The blocks before `unread_blocks` that are not decoded yet.
    fetched: Option<(BlockSet, VecDeque<BlockAddress>)>,
    pieces: VecDeque<Piece>,
    damaged_blocks: Vec<usize>,
    hides_lost_entities: bool,
}

impl LayerCursor {
    fn count_fetched_blocks(&self) -> usize {
        self.fetched.as_ref().map_or(0, |(_, addresses)| addresses.len())
    }

    fn needs_read(&self) -> bool {
        self.pieces.is_empty() && self.count_fetched_blocks() == 0 && !self.unread_blocks.is_empty()
    }

    async fn read_blocks(&mut self, archive: &Archive, mode: ReadMode) -> Result<()> {
        let first = self.layer.locate_block(self.unread_blocks.start);
        let addresses = self.unread_blocks.clone().map(|block_index| self.layer.locate_block(block_index));
        let mut addresses = Vec::from_iter(addresses.take_while(|block| {
            block.region == first.region && block.start - first.start <= self.read_bytes
        }));
        isolate_blocks(&mut addresses);
        let blocks = archive.fetch_blocks(addresses.iter().cloned().collect(), mode).await?;
        self.unread_blocks.start += addresses.len();
        self.read_bytes = MAX_READ_BYTES.min(2 * addresses[0].region.get_size_bytes());
        self.fetched = Some((blocks, addresses.into()));
        Ok(())
    }

    /// Decodes the next fetched block if no piece is left.
    fn decode_block(&mut self, table: Table) -> Result<()> {
        let block_index = self.unread_blocks.start - self.count_fetched_blocks();
        let Some((blocks, addresses)) = self.fetched.as_mut().filter(|_| self.pieces.is_empty()) else {
            return Ok(());
        };
        let Some(address) = addresses.pop_front() else { return Ok(()) };
        let pieces = blocks.decode_block(&address).map(std::mem::take).and_then(|pieces| {
            let is_valid = pieces.iter().all(|piece| piece.kind == PieceKind::Dormant(table))
                && pieces.is_sorted_by(|left, right| compare_pieces(table, left, right).is_lt());
            let report_damage = || ArchiveError::from_damage(&address.region.path, "a block is out of order");
            is_valid.then_some(pieces).ok_or_else(report_damage)
        });
        if pieces.is_err() && table != Table::Snapshots {
            self.layer.needs_rewrite.store(true, atomic::Ordering::Relaxed);
        }
        self.pieces = pieces.inspect_err(|_| self.damaged_blocks.push(block_index))?.into();
        Ok(())
    }

    /// Whether a damaged block may have held another snapshot of the entity of `piece`.
    fn may_have_lost(&self, piece: &Piece) -> bool {
        self.hides_lost_entities
            && !self.damaged_blocks.is_empty()
            && self.layer.may_contain(&piece.key)
            && self.damaged_blocks.contains(&self.layer.index.find_hash_block(piece.key.partition_hash()))
    }
}

fn compare_pieces(table: Table, left: &Piece, right: &Piece) -> Ordering {
    let get_time_ms = |piece: &Piece| get_indexed_time_ms(&piece.key, &piece.metadata);
    match table {
        Table::Snapshots => get_sort_key(&left.key).cmp(&get_sort_key(&right.key)),
        Table::Names => left.key.cmp(&right.key),
        Table::Times => (get_time_ms(left), &left.key).cmp(&(get_time_ms(right), &right.key)),
    }
}

/// Of the pieces at one position of the table, it yields the one with the highest sequence.
pub(crate) struct TableCursor {
    archive: Archive,
    table: Table,
    mode: ReadMode,
    cursors: Vec<LayerCursor>,
    /// The error that ended the previous batch.
    damage: Option<ArchiveError>,
    has_skipped_block: bool,
}

impl TableCursor {
    /// Reads the blocks that `select_blocks` returns for each of `layers`, which must be blocks of `table`.
    pub fn new(
        archive: &Archive,
        layers: &[Arc<LoadedLayer>],
        table: Table,
        mode: ReadMode,
        select_blocks: impl Fn(&LoadedLayer) -> Range<usize>,
    ) -> Self {
        let cursors = layers.iter().map(|layer| LayerCursor {
            layer: layer.clone(),
            unread_blocks: select_blocks(layer),
            read_bytes: 0,
            fetched: None,
            pieces: VecDeque::new(),
            damaged_blocks: Vec::new(),
            hides_lost_entities: true,
        });
        Self {
            archive: archive.clone(),
            table,
            mode,
            cursors: cursors.collect(),
            damage: None,
            has_skipped_block: false,
        }
    }

    /// Reads the snapshots in the hash range of `partition`. The first and the last block can have others too.
    pub fn scan_snapshots(archive: &Archive, layers: &[Arc<LoadedLayer>], partition: PartitionId) -> Self {
        Self::new(archive, layers, Table::Snapshots, ReadMode::Direct, |layer| {
            layer.index.find_hash_block(partition.first_hash)
                ..layer.index.find_hash_block(partition.last_hash) + 1
        })
    }

    /// With false, a scan yields the other snapshots of the entities in damaged blocks, which may be outdated.
    pub fn set_hides_lost_entities(&mut self, is_hidden: bool) {
        self.cursors.iter_mut().for_each(|cursor| cursor.hides_lost_entities = is_hidden);
    }

    /// Whether the latest error was one block's damage. A scan of `Table::Snapshots`, or of one layer, can then go on,
    /// without the entities that the block may have held.
    pub fn has_skipped_block(&self) -> bool {
        self.has_skipped_block
    }

    pub fn iterate_damaged_blocks(&self) -> impl Iterator<Item = (&Arc<LoadedLayer>, &[usize])> {
        let cursors = self.cursors.iter().filter(|cursor| !cursor.damaged_blocks.is_empty());
        cursors.map(|cursor| (&cursor.layer, &cursor.damaged_blocks[..]))
    }

    /// Returns the next pieces, which may be none, or `None` at the end. The cursor is unusable if the future is dropped.
    pub async fn read_batch(&mut self) -> Result<Option<Vec<Piece>>> {
        self.has_skipped_block = self.damage.is_some();
        self.damage.take().map_or(Ok(()), Err)?;
        let (archive, table, mode) = (&self.archive, self.table, self.mode);
        let reads = self.cursors.iter_mut().filter(|cursor| cursor.needs_read());
        try_join_all(Vec::from_iter(reads.map(|cursor| cursor.read_blocks(archive, mode)))).await?;
        if self.cursors.iter().all(|cursor| cursor.pieces.is_empty() && cursor.count_fetched_blocks() == 0) {
            return Ok(None);
        }
        let (mut cursors, mut batch, task_archive) =
            (std::mem::take(&mut self.cursors), Vec::new(), archive.clone());
        let merge = move || {
            let damage = merge_pieces(&task_archive, &mut cursors, table, &mut batch).err();
            (cursors, batch, damage)
        };
        let batch;
        (self.cursors, batch, self.damage) = archive.get_client().tasks.run_blocking(merge).await;
        Ok(Some(batch))
    }
}

/// Moves pieces into `batch` until that is full or one of `cursors` needs a read.
fn merge_pieces(
    archive: &Archive,
    cursors: &mut [LayerCursor],
    table: Table,
    batch: &mut Vec<Piece>,
) -> Result<()> {
    let (mut batch_bytes, mut duty_cycle) = (0, archive.start_duty_cycle());
    while batch.len() < MAX_BATCH_PIECES && batch_bytes < MAX_BATCH_BYTES {
        cursors.iter_mut().try_for_each(|cursor| cursor.decode_block(table))?;
        if cursors.iter().any(|cursor| {
            cursor.needs_read() || cursor.pieces.is_empty() && cursor.count_fetched_blocks() > 0
        }) {
            break;
        }
        let first =
            (0..cursors.len()).filter(|&index| !cursors[index].pieces.is_empty()).min_by(|&left, &right| {
                compare_pieces(table, &cursors[left].pieces[0], &cursors[right].pieces[0])
            });
        let Some(mut latest) = first.and_then(|index| cursors[index].pieces.pop_front()) else { break };
        for cursor in &mut *cursors {
            if let Some(piece) =
                cursor.pieces.pop_front_if(|piece| compare_pieces(table, piece, &latest).is_eq())
            {
                latest = std::cmp::max_by_key(latest, piece, |piece| piece.metadata.sequence);
            }
        }
        if !cursors.iter().any(|cursor| cursor.may_have_lost(&latest)) {
            batch_bytes += latest.data.len();
            batch.push(latest);
        }
        duty_cycle.pause_if_due();
    }
    Ok(())
}
