//! Demotion: a compaction moves unused entities and deleted names into dormant layers.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use pindb_protocol::partition_manifest::LayerReference;
use pindb_protocol::{CommitFlags, EntityKey, EntityMetadata, PAGE_BYTES, ProtocolVersion, Sequence};

use super::dormant_merge::has_snapshot_of_any;
use super::dormant_output::DormantOutput;
use super::layer_writer::Queries;
use crate::dormant::get_snapshot_kind;
use crate::error::Result;
use crate::format::block::{Piece, PieceKind};
use crate::format::dormant::Table;
use crate::format::run::get_sort_key;
use crate::restore::entities::{is_restored_completely, is_small_database};
use crate::restore::pieces::{BlockSet, PieceQuery};
use crate::restore::reader::{ArchivedEntity, PartitionReader, ReaderState};
use crate::restore::replay::Replay;
use crate::restore::run::{EntityUpdates, Run};
use crate::restore::view::View;

/// To demote one entity, a compaction may rewrite this much, and `REWRITE_FACTOR` times the entity's size. So the names
/// that wait for a demotion take less than 1% of the layers' size in memory.
const REWRITE_BYTES_PER_NAME: u64 = 64 << 10;
const REWRITE_FACTOR: u64 = 4;
/// The owner finds these flags by looking at the active entities.
const PENDING_WORK: CommitFlags =
    CommitFlags::HAS_DURABLE_CALLS.union(CommitFlags::STAGING).union(CommitFlags::PURGE);

/// A dormant layer indexes each entity by one time.
fn has_pending_work(metadata: &EntityMetadata) -> bool {
    metadata.flags.intersects(PENDING_WORK)
        || metadata.message_time_ms == Some(EntityMetadata::BACKLOG_TIME_MS)
        || metadata.list_wakeup_times_ms().count() > 1
}

/// The keys of the demotions that were started with the layer number `number`, and that may still be recorded.
#[derive(Clone, Default)]
pub(crate) struct PendingDemotion {
    number: u64,
    keys: Arc<BTreeSet<EntityKey>>,
}

impl PendingDemotion {
    /// Whether the layers of `view` may lose `key`, so that a checkpoint must not build on them.
    pub fn contains_key(&self, view: &View, key: &EntityKey) -> bool {
        self.number > view.manifest.body.compaction_count && self.keys.contains(key)
    }

    pub fn add_entities(&mut self, number: u64, entities: &EntityUpdates) {
        if self.number != number {
            *self = Self { number, keys: Arc::default() };
        }
        Arc::make_mut(&mut self.keys).extend(entities.iter().map(|entity| entity.0.clone()));
    }

    pub fn clear_if_decided(&mut self, view: &View) {
        if self.number <= view.manifest.body.compaction_count {
            *self = Self::default();
        }
    }
}

/// The entities that may be demoted, each with the index of the oldest layer that has it.
pub(super) struct DemotionCandidates(Vec<(usize, EntityKey, EntityMetadata)>);

impl DemotionCandidates {
    pub fn find(reader: &PartitionReader, state: &ReaderState) -> Self {
        let (archive, config) = (&reader.archive, reader.archive.config());
        if archive.get_cluster_version() < ProtocolVersion::V4 {
            return Self(Vec::new());
        }
        let can_demote = |(key, entity): &(&EntityKey, &ArchivedEntity)| {
            let ArchivedEntity { metadata, layer_sequence, .. } = entity;
            metadata.sequence == *layer_sequence
                && is_restored_completely(metadata)
                // Each page fault of a cached database would read its whole snapshot.
                && (is_small_database(metadata) || !state.pins.is_pinned(key))
                && (key.is_key_store() || !has_pending_work(metadata))
        };
        let (mut selected, databases): (Vec<_>, Vec<_>) = (state.entities.iter().filter(can_demote))
            .partition(|(key, entity)| key.is_key_store() || entity.metadata.page_count == 0);
        let now_ms = archive.get_wall_time_ms();
        let idle_time_ms = now_ms.saturating_sub(config.dormant_after_seconds.saturating_mul(1000));
        let excess_count = state.database_count.saturating_sub(config.max_active_entities as usize);
        let (mut idle_databases, mut databases): (Vec<_>, Vec<_>) = (databases.into_iter())
            .partition(|(key, entity)| entity.get_use_time_ms() < idle_time_ms && !state.pins.is_pinned(key));
        let excess_count = excess_count.saturating_sub(idle_databases.len());
        if excess_count > 0 {
            databases
                .sort_by_cached_key(|(key, entity)| (state.pins.is_pinned(key), entity.get_use_time_ms()));
        }
        databases.truncate(excess_count);
        selected.append(&mut idle_databases);
        selected.append(&mut databases);
        if selected.len() < config.min_demoted_names as usize {
            return Self(Vec::new());
        }
        // A run in a segment can repeat a commit of the layers, or hold the first fragments of a later one.
        selected.retain(|(key, _)| !state.view.log_runs.iter().any(|log_run| log_run.run.may_contain(key)));
        let candidates = selected.into_iter().filter_map(|(key, entity)| {
            Some((
                state.view.layers.iter().position(|layer| layer.may_contain(key))?,
                key.clone(),
                entity.metadata,
            ))
        });
        Self(candidates.collect())
    }

    /// The index, from `min_index` on, of the oldest layer that is worth compacting with all newer ones for their sake.
    pub fn select_first_layer(
        &self,
        reader: &PartitionReader,
        layers: &[Run],
        min_index: usize,
    ) -> Option<usize> {
        let mut totals = vec![(0, 0); layers.len()];
        for (index, _, metadata) in &self.0 {
            let size_bytes = u64::from(metadata.page_count) * PAGE_BYTES as u64;
            totals[*index].0 += 1;
            totals[*index].1 += REWRITE_BYTES_PER_NAME + REWRITE_FACTOR * size_bytes;
        }
        let (mut selected, mut name_count, mut allowed_bytes, mut input_bytes) = (None, 0, 0, 0);
        for index in (min_index..layers.len()).rev() {
            (name_count, allowed_bytes) = (name_count + totals[index].0, allowed_bytes + totals[index].1);
            input_bytes += layers[index].summary.content_bytes;
            let is_worthwhile =
                name_count >= reader.archive.config().min_demoted_names && input_bytes <= allowed_bytes;
            // Each older layer must pay for itself, or be small beside the newer ones.
            let layer_bytes = layers[index].summary.content_bytes;
            if is_worthwhile && totals[index].0 > 0 && (selected.is_none() || layer_bytes <= totals[index].1)
            {
                selected = Some(index);
            }
        }
        selected
    }

    /// The entities that a compaction of the layers from `first_index` on demotes, in stored order.
    pub fn select_entities(self, reader: &PartitionReader, first_index: usize) -> EntityUpdates {
        let candidates = self.0.into_iter().filter(|candidate| candidate.0 >= first_index);
        let mut entities = Vec::from_iter(candidates.map(|(_, key, metadata)| (key, metadata)));
        if entities.len() < reader.archive.config().min_demoted_names as usize {
            return Vec::new();
        }
        entities.sort_by(|left, right| get_sort_key(&left.0).cmp(&get_sort_key(&right.0)));
        entities
    }
}

/// Returns `None` if the entity is damaged. It then stays active, where the compaction reports the damage.
fn build_snapshot(blocks: &mut BlockSet, query: &PieceQuery, metadata: EntityMetadata) -> Option<Piece> {
    let mut data = Bytes::new();
    if metadata.page_count > 0 {
        let mut replay = Replay::new(&query.key, Sequence(0));
        replay
            .add_pieces(blocks.take_pieces(query).ok()?)
            .and_then(|()| replay.check_metadata(&metadata))
            .ok()?;
        data = replay.build_snapshot().ok()?;
    }
    Some(Piece { key: query.key.clone(), metadata, kind: PieceKind::Dormant(Table::Snapshots), data })
}

/// Writes `entities`, which only `layers` of `view` have, to `output`. Returns its layers, and the demoted keys.
pub(super) async fn write_demoted_entities(
    reader: &PartitionReader,
    view: &View,
    layers: Vec<Run>,
    entities: EntityUpdates,
    output: &mut DormantOutput,
) -> Result<(Vec<LayerReference>, BTreeSet<EntityKey>)> {
    let (archive, mut demoted_keys) = (reader.archive.to_background(), BTreeSet::new());
    if entities.is_empty() {
        return Ok(Default::default());
    }
    view.dormant.load_indexes(&archive).await?;
    for kind in BTreeSet::from_iter(entities.iter().map(|entity| get_snapshot_kind(&entity.0))) {
        let keys = Vec::from_iter(entities.iter().map(|entity| entity.0.clone()));
        if has_snapshot_of_any(&archive, &view.dormant.select_kind(kind), keys).await? {
            output.replacing_kinds.push(kind);
        }
    }
    let mut commits = Vec::from_iter(entities.iter().map(|entity| entity.1)).into_iter();
    let mut queries: Queries = Box::new(entities.into_iter().map(move |(key, metadata)| {
        PieceQuery::new(&key, 0..=u32::MAX, if metadata.page_count == 0 { &[] } else { &layers[..] })
    }));
    loop {
        let (step_queries, mut blocks);
        (step_queries, blocks, queries) = archive.fetch_step(queries).await?;
        if step_queries.is_empty() {
            return Ok((output.finish_layers().await?, demoted_keys));
        }
        let (inputs, task_archive) =
            (Vec::from_iter(step_queries.into_iter().zip(&mut commits)), archive.clone());
        let build_snapshots = move || {
            let mut duty_cycle = task_archive.start_duty_cycle();
            let inputs = inputs.into_iter().inspect(|_| duty_cycle.pause_if_due());
            Vec::from_iter(
                inputs.filter_map(|(query, metadata)| build_snapshot(&mut blocks, &query, metadata)),
            )
        };
        let snapshots = archive.get_client().tasks.run_blocking(build_snapshots).await;
        demoted_keys.extend(snapshots.iter().map(|piece| piece.key.clone()));
        metrics::counter!("pindb_archive_demoted_names_total").increment(snapshots.len() as u64);
        output.write_snapshots(snapshots).await?;
    }
}
