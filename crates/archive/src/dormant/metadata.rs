//! Finds the last commits of dormant entities without decoding large snapshots, and despite a damaged block.
//!
//! A snapshot's metadata is stored twice: in `Table::Snapshots`, and in `Table::Names` or, for a key store, `Table::Times`.

use std::cmp::max_by_key;
use std::sync::Arc;

use pindb_protocol::partition_manifest::LayerKind;
use pindb_protocol::{EntityKey, EntityMetadata};

use super::cursor::TableCursor;
use super::{DormantLayers, LoadedLayer};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::dormant::Table;
use crate::restore::pieces::{PieceQuery, collect_addresses};
use crate::restore::run::EntityUpdates;
use crate::store::read_cache::ReadMode;

/// The keys of one round of reads in `find_metadata`.
const LOOKUP_BATCH_SIZE: usize = 256;
/// A lookup reads a block of snapshots up to this uncompressed size, since keys in hash order share those blocks.
const MAX_SNAPSHOT_BLOCK_BYTES: u32 = 128 << 10;

/// Returns the metadata that each of `queries` selects, or the damage of its block.
async fn read_metadata(archive: &Archive, queries: Vec<PieceQuery>) -> Result<Vec<Result<EntityMetadata>>> {
    if queries.is_empty() {
        return Ok(Vec::new());
    }
    let mut blocks = archive.fetch_blocks(collect_addresses(&queries), ReadMode::Direct).await?;
    let take_metadata = move |query: PieceQuery| {
        Ok(blocks.take_pieces(&query)?.first().map(|piece| piece.metadata).unwrap_or_default())
    };
    Ok(archive.run_decoder(move || queries.into_iter().map(take_metadata).collect()).await)
}

impl LoadedLayer {
    /// The block to read for the metadata of `key`, and the block to read if that one is damaged.
    fn select_metadata_blocks(&self, key: &EntityKey) -> (usize, Option<usize>) {
        let snapshot_block = self.index.find_hash_block(key.partition_hash());
        let name_block = self.index.find_name_block(key);
        if !self.index.get_blocks(Table::Names).contains(&name_block) {
            (snapshot_block, None)
        } else if self.index.locate_block(snapshot_block).content_bytes > MAX_SNAPSHOT_BLOCK_BYTES {
            (name_block, Some(snapshot_block))
        } else {
            (snapshot_block, Some(name_block))
        }
    }

    fn create_block_query(&self, key: &EntityKey, block_index: usize) -> PieceQuery {
        PieceQuery { key: key.clone(), chunks: 0..=0, blocks: vec![self.locate_block(block_index)] }
    }

    /// Lists the entities in `blocks` of `Table::Snapshots` without reading those. Returns `None` for a layer of deleted
    /// names, which has no other table.
    pub async fn list_block_entities(
        self: &Arc<Self>,
        archive: &Archive,
        blocks: &[usize],
    ) -> Result<Option<EntityUpdates>> {
        let table = match self.get_kind() {
            LayerKind::Dormant => Table::Names,
            LayerKind::DormantKeys => Table::Times,
            _ => return Ok(None),
        };
        let get_blocks = |layer: &Self| layer.index.get_blocks(table);
        let mut cursor =
            TableCursor::new(archive, std::slice::from_ref(self), table, ReadMode::Direct, get_blocks);
        let mut entities = Vec::new();
        while let Some(mut pieces) = cursor.read_batch().await? {
            pieces.retain(|piece| blocks.contains(&self.index.find_hash_block(piece.key.partition_hash())));
            entities.extend(pieces.into_iter().map(|piece| (piece.key, piece.metadata)));
        }
        Ok(Some(entities))
    }

    /// Reads the metadata of `key` from the other table, after the first block has had `damage`.
    async fn recover_metadata(
        self: &Arc<Self>,
        archive: &Archive,
        key: &EntityKey,
        damage: ArchiveError,
    ) -> Result<EntityMetadata> {
        match self.select_metadata_blocks(key) {
            (_, Some(block_index)) => {
                let query = self.create_block_query(key, block_index);
                read_metadata(archive, vec![query]).await?.remove(0).or(Err(damage))
            }
            (block_index, None) => {
                let entities = self.list_block_entities(archive, &[block_index]).await?.ok_or(damage)?;
                Ok(entities
                    .into_iter()
                    .find(|entity| entity.0 == *key)
                    .map(|entity| entity.1)
                    .unwrap_or_default())
            }
        }
    }
}

impl DormantLayers {
    /// Returns the metadata of the latest snapshot of each of `keys`, which must be distinct, or the default if there is
    /// none. It is fastest if they are in `get_sort_key` order.
    pub async fn find_metadata(&self, archive: &Archive, keys: &[EntityKey]) -> Result<Vec<EntityMetadata>> {
        let mut commits = vec![EntityMetadata::default(); keys.len()];
        for (keys, commits) in keys.chunks(LOOKUP_BATCH_SIZE).zip(commits.chunks_mut(LOOKUP_BATCH_SIZE)) {
            let (mut lookups, mut queries) = (Vec::new(), Vec::new());
            for (key_index, key) in keys.iter().enumerate() {
                if self.create_query(archive, key).await?.blocks.is_empty() {
                    continue;
                }
                for layer in self.iterate_layers().filter_map(|layer| layer.loaded.get()) {
                    if layer.may_contain(key) {
                        queries.push(layer.create_block_query(key, layer.select_metadata_blocks(key).0));
                        lookups.push((key_index, layer));
                    }
                }
            }
            let results = read_metadata(archive, queries).await?;
            for ((key_index, layer), result) in std::iter::zip(lookups, results) {
                let metadata = match result {
                    Ok(metadata) => metadata,
                    Err(damage) => {
                        Box::pin(layer.recover_metadata(archive, &keys[key_index], damage)).await?
                    }
                };
                commits[key_index] = max_by_key(commits[key_index], metadata, |commit| commit.sequence);
            }
        }
        Ok(commits)
    }
}
