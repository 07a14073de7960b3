//! Restores the entities that a query reads once, with few reads and without filling a cache.

use std::collections::BTreeSet;
use std::sync::Arc;

use pindb_protocol::{EntityKey, RestoredEntities};

use super::entities::FetchedEntities;
use super::pieces::MAX_GAP_BYTES;
use super::reader::PartitionReader;
use super::run::BlockAddress;
use crate::error::Result;
use crate::store::read_cache::ReadMode;

/// Decoded blocks stay in memory until the last entity is restored, and so do the gaps that were read between them.
const MAX_MEMORY_BYTES: u64 = 8 << 20;
const MAX_REQUEST_COUNT: usize = 64;

impl PartitionReader {
    async fn fetch_first_entities(&self, keys: &[EntityKey]) -> Result<FetchedEntities> {
        let archive = self.archive.to_background();
        let (mut entities, mut addresses) = (Vec::new(), BTreeSet::<BlockAddress>::new());
        let (mut memory_bytes, mut request_count) = (0, 0);
        while let Some(key) = keys.get(entities.len())
            && memory_bytes < MAX_MEMORY_BYTES
            && request_count < MAX_REQUEST_COUNT
        {
            let Some(mut plan) = self.plan_restore(key) else {
                self.get_view().dormant.select_for_key(key).load_indexes(&self.archive).await?;
                continue;
            };
            for block in &mut plan.query.blocks {
                // A plan makes each dormant block a region of its own, which would need a request of its own.
                if (block.region.start, block.region.end) == (block.start, block.end) {
                    (block.region.start, block.region.end) = (0, u64::from(u32::MAX).max(block.end));
                }
                if addresses.insert(block.clone()) {
                    memory_bytes += u64::from(block.content_bytes);
                    let previous = addresses.range(..block.clone()).next_back();
                    match previous.filter(|previous| previous.region == block.region) {
                        _ if block.is_on_disk() => {}
                        Some(previous) if block.start - previous.end <= MAX_GAP_BYTES => {
                            memory_bytes += block.start - previous.end;
                        }
                        _ => request_count += 1,
                    }
                }
            }
            entities.push(plan);
        }
        Ok(FetchedEntities { blocks: archive.fetch_blocks(addresses, ReadMode::Direct).await?, entities })
    }

    /// See `PartitionSource::restore_in_background`.
    pub async fn restore_in_background(self: Arc<Self>, keys: Vec<EntityKey>) -> Result<RestoredEntities> {
        let FetchedEntities { mut blocks, entities } =
            self.read_with_reload(|| self.fetch_first_entities(&keys)).await?;
        let build_entity = move |plan| Ok(self.build_entity(&mut blocks, plan, ReadMode::Direct)?);
        Ok(Box::new(entities.into_iter().map(build_entity)))
    }
}
