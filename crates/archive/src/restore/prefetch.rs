//! Restores all active entities of a partition with few, large reads.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{FutureExt, Stream, StreamExt, stream};
use pindb_protocol::partition_manifest::LayerKind;
use pindb_protocol::{EntityFilter, EntityKey, PAGE_BYTES, RestoredEntity};

use super::entities::{FetchedEntities, is_restored_completely};
use super::pieces::{PieceQuery, collect_extents};
use super::reader::{ArchivedEntity, PartitionReader};
use crate::Archive;
use crate::error::Result;
use crate::format::run::get_sort_key;
use crate::store::read_cache::{ReadMode, Region};

const GROUP_PAGES: u32 = (4 << 20) / PAGE_BYTES as u32;
const CONCURRENT_GROUPS: usize = 4;
const CONCURRENT_EXTENT_READS: usize = 32;
/// An entity is busy if it has this many commits, one for every `PAGES_PER_COMMIT` of its pages, and one in the last
/// `BUSY_PERIOD_MS`. It is read ahead whole, since its calls would wait for one page fault after another.
const BUSY_COMMIT_COUNT: u64 = 1000;
const PAGES_PER_COMMIT: u64 = 16;
const BUSY_PERIOD_MS: u64 = 30_000;

/// The extents that a partition's first calls need.
struct ExtentPlan {
    /// All extents of busy entities.
    busy: BTreeSet<Region>,
    /// The other extents that restores of all entities read.
    restored: Vec<Region>,
}

impl Archive {
    async fn read_ahead(&self, extent: Region) {
        if let Some(read) = self.start_shared_read(&extent)
            && let Err(error) = read.await
        {
            tracing::debug!(%error, "cannot read ahead of a partition's restores");
        }
    }
}

impl PartitionReader {
    /// Restores the entities for which `is_needed` holds. The task that polls the stream decodes them, one for
    /// each poll, so that an image is consumed while it is in the CPU cache and its memory is reused.
    pub fn stream_entities(
        self: Arc<Self>,
        is_needed: EntityFilter,
    ) -> impl Stream<Item = Result<RestoredEntity>> {
        let (reader, is_still_needed) = (self.clone(), is_needed.clone());
        stream::iter(self.group_keys())
            .map(move |mut keys| {
                let (reader, is_needed) = (reader.clone(), is_needed.clone());
                reader.archive.to_background().spawn_operation(async move {
                    reader.archive.wait_until_prefetch_is_due().await;
                    let permit = reader.archive.shared.prefetch_permits.clone().acquire_owned().await.ok();
                    // The runtime installs only an entity of which it knows whether it has a key store.
                    reader
                        .get_view()
                        .dormant
                        .select_kind(LayerKind::DormantKeys)
                        .load_indexes(&reader.archive)
                        .await?;
                    keys.retain(|key| is_needed(key));
                    Ok((reader.fetch_entities(&keys, ReadMode::Prefetch).await?, permit))
                })
            })
            .buffer_unordered(CONCURRENT_GROUPS)
            .flat_map(move |group| {
                let (FetchedEntities { mut blocks, entities }, permit) = match group {
                    Ok(group) => group,
                    Err(error) => return stream::iter([Err(error)]).left_stream(),
                };
                let (reader, is_needed) = (self.clone(), is_still_needed.clone());
                let entities = entities.into_iter().filter(move |plan| is_needed(&plan.query.key));
                let entities = entities.map(move |plan| {
                    // The closure owns the permit until the group's entities are consumed.
                    _ = &permit;
                    reader.build_entity(&mut blocks, plan, ReadMode::Prefetch)
                });
                stream::iter(entities).right_stream()
            })
    }

    /// Reads the extents that the partition's first calls need, while the cache has room.
    pub async fn fill_read_cache(self: Arc<Self>) {
        self.archive.wait_until_prefetch_is_due().await;
        let (archive, background) = (&self.archive.clone(), &self.archive.to_background());
        let ExtentPlan { busy, restored } = self.plan_extents().await;
        // Short extents hold the latest commits of many entities.
        let (mut urgent, long) = restored.into_iter().partition::<Vec<_>, _>(Region::is_short);
        urgent.extend(busy);
        let urgent_reads = stream::iter(urgent)
            .for_each_concurrent(CONCURRENT_EXTENT_READS, |extent| archive.read_ahead(extent));
        let other_reads =
            stream::iter(long).for_each_concurrent(CONCURRENT_EXTENT_READS, |extent| async move {
                // Restores that calls wait for take no permit, and so overtake these reads.
                let _permit = background.shared.read_ahead_permits.acquire().await;
                background.read_ahead(extent).await;
            });
        futures::future::join(urgent_reads.boxed(), other_reads.boxed()).await;
    }

    /// Frees the extents that only the restores of the partition's entities needed.
    pub async fn release_read_cache(self: Arc<Self>) {
        let archive = self.archive.clone();
        self.plan_extents().await.restored.iter().for_each(|extent| archive.release_extent(extent));
    }

    async fn plan_extents(self: Arc<Self>) -> ExtentPlan {
        let archive = self.archive.clone();
        let time_ms = archive.get_wall_time_ms();
        let max_pages = (archive.config().read_cache_mib << 20) / 2 / PAGE_BYTES as u64;
        let is_busy = move |ArchivedEntity { metadata, .. }: &ArchivedEntity| {
            let page_count = u64::from(metadata.page_count);
            page_count <= max_pages
                && metadata.sequence.0 >= BUSY_COMMIT_COUNT.max(page_count / PAGES_PER_COMMIT)
                && time_ms < metadata.commit_time_ms.saturating_add(BUSY_PERIOD_MS)
        };
        let plan = move || {
            let (keys, busy_keys): (Vec<_>, Vec<_>) = {
                let entities = &self.state.read().entities;
                let busy_entities =
                    entities.iter().filter(|(key, entity)| !key.is_key_store() && is_busy(entity));
                (entities.keys().cloned().collect(), busy_entities.map(|(key, _)| key.clone()).collect())
            };
            let view = self.get_view();
            let busy = collect_extents(
                busy_keys.iter().map(|key| PieceQuery::new(key, 0..=u32::MAX, view.iterate_runs())),
            );
            let restored = collect_extents(keys.iter().filter_map(|key| Some(self.plan_restore(key)?.query)));
            ExtentPlan { restored: restored.difference(&busy).cloned().collect(), busy }
        };
        archive.run_decoder(plan).await
    }

    /// The active keys, in groups that are restored together. Databases that are paged in on demand come first, since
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
