//! Restores all entities of a partition with few, large reads.

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use pindb_protocol::{EntityKey, PAGE_BYTES, RestoredEntity};

use super::entities::is_restored_completely;
use super::pieces::collect_addresses;
use super::reader::PartitionReader;
use super::run::BlockAddress;
use crate::error::Result;
use crate::format::run::get_sort_key;
use crate::store::read_cache::{ReadMode, Region};

const GROUP_PAGES: u32 = (4 << 20) / PAGE_BYTES as u32;
const CONCURRENT_GROUPS: usize = 4;
const CONCURRENT_EXTENT_READS: usize = 16;

impl PartitionReader {
    /// Restores all entities, at the pace at which the stream is polled.
    pub fn stream_entities(self: Arc<Self>) -> impl Stream<Item = Result<RestoredEntity>> {
        stream::iter(self.group_keys())
            .map(move |keys| {
                let reader = self.clone();
                self.archive.spawn_operation(async move {
                    let permit = reader.archive.shared.prefetch_permits.clone().acquire_owned().await.ok();
                    Ok((reader.restore_entities(&keys, ReadMode::Extents).await?, permit))
                })
            })
            .buffer_unordered(CONCURRENT_GROUPS)
            .flat_map(|group| {
                let (entities, permit) = group.unwrap_or_else(|error| (vec![Err(error)], None));
                // The closure owns the permit until the group's entities are consumed.
                stream::iter(entities).inspect(move |_| _ = &permit)
            })
    }

    /// Reads the extents that restores of all entities need, while the cache has room. The smallest come first.
    pub async fn fill_read_cache(self: Arc<Self>) {
        let archive = &self.archive.clone();
        let plan_reads = move || {
            let addresses = collect_addresses(&self.plan_restores(&self.group_keys().concat()).0);
            let mut extents: Vec<_> = addresses.iter().flat_map(BlockAddress::find_extents).collect();
            extents.dedup();
            extents.sort_by_key(Region::get_size_bytes);
            extents
        };
        let read_extent = |extent| async move {
            if let Some(read) = archive.start_shared_read(&extent)
                && let Err(error) = read.await
            {
                tracing::debug!(%error, "cannot read ahead of a partition's restores");
            }
        };
        stream::iter(archive.run_decoder(plan_reads).await)
            .for_each_concurrent(CONCURRENT_EXTENT_READS, read_extent)
            .await;
    }

    /// All keys, in groups that are restored together. Databases that are paged in on demand come first, since
    /// their first calls need further reads. The others follow in stored order.
    pub fn group_keys(&self) -> Vec<Vec<EntityKey>> {
        let mut entities: Vec<_> =
            self.state.read().entities.iter().map(|(key, entity)| (key.clone(), entity.metadata)).collect();
        entities.sort_by(|left, right| get_sort_key(&left.0).cmp(&get_sort_key(&right.0)));
        entities.sort_by_key(|(_, metadata)| is_restored_completely(metadata));
        let mut groups: Vec<Vec<EntityKey>> = Vec::new();
        let mut group_pages = 0;
        for (key, metadata) in entities {
            match groups.last_mut() {
                Some(group) if group_pages < GROUP_PAGES => group.push(key),
                _ => {
                    groups.push(vec![key]);
                    group_pages = 0;
                }
            }
            group_pages += metadata.page_count.clamp(1, GROUP_PAGES);
        }
        groups
    }
}
