//! Reads one page of an entity without restoring it.

use bytes::Bytes;
use pindb_protocol::EntityKey;

use super::pieces::{IntactPieces, PieceQuery, collect_addresses};
use super::reader::PartitionReader;
use super::replay::Replay;
use crate::error::Result;
use crate::format::block::CHUNK_PAGES;
use crate::store::read_cache::ReadMode;

impl PartitionReader {
    /// See `PartitionSource::peek_page`. It fetches the page's chunk from the layers, and the entity's commits in segments.
    pub async fn peek_page(&self, key: &EntityKey, page_index: u32) -> Result<Option<Bytes>> {
        let chunk_index = page_index / CHUNK_PAGES;
        let (query, entity) = loop {
            let (view, entity, dormant_blocks) = {
                let state = self.state.read();
                (state.view.clone(), state.get_entity(key), state.find_dormant_blocks(key))
            };
            if let Some(dormant_blocks) = dormant_blocks {
                let mut query = PieceQuery::new(key, chunk_index..=chunk_index, &view.layers);
                query.blocks.splice(..0, dormant_blocks);
                // A segment indexes all commits under the first chunk.
                let log_runs = view.log_runs.iter().map(|log_run| &log_run.run);
                query.blocks.extend(PieceQuery::new(key, 0..=0, log_runs).blocks);
                break (query, entity);
            }
            view.dormant.select_for_key(key).load_indexes(&self.archive).await?;
        };
        let mut blocks = self.archive.fetch_blocks(collect_addresses([&query]), ReadMode::Direct).await?;
        let decode_page = move || {
            let IntactPieces { damage, pieces } = blocks.take_intact_pieces(&query);
            damage.map_or(Ok(()), Err)?;
            let (chunk_pieces, commits): (Vec<_>, Vec<_>) =
                pieces.into_iter().partition(|piece| piece.get_chunk_index().is_some());
            let mut replay = Replay::new(&query.key, entity.layer_sequence);
            replay.metadata.page_count = entity.layer_page_count;
            replay.add_pieces(commits)?;
            replay.build_page(page_index, &chunk_pieces)
        };
        self.archive.run_decoder(decode_page).await
    }
}
