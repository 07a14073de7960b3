//! The runs that make up a partition's state according to one set of manifests.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::{LogPosition, LogRange, PartitionManifest};
use pindb_protocol::{Epoch, LogManifest, PartitionId, SegmentReference};

use super::run::{EntityUpdates, LogRun, Run};
use crate::Archive;
use crate::disk_cache::CachedPart;
use crate::dormant::DormantLayers;
use crate::error::{ArchiveError, Result};
use crate::store::manifests::Versioned;

const CONCURRENT_INDEX_READS: usize = 64;

pub(crate) struct View {
    pub manifest: Versioned<PartitionManifest>,
    /// The runs of `manifest.checkpoint.layers`.
    pub layers: Vec<Run>,
    pub dormant: DormantLayers,
    /// The runs to replay over the layers, in log order.
    pub log_runs: Vec<LogRun>,
    pub ranges: BTreeMap<Epoch, LoadedRange>,
}

pub(crate) struct LoadedRange {
    pub log: Arc<LogManifest>,
    /// Every segment of the range with the partition's runs in it.
    pub segments: Vec<(SegmentReference, Vec<LogRun>)>,
}

/// The entities of the runs that a view has and its predecessor lacks.
#[derive(Default)]
pub(crate) struct ViewUpdates {
    /// Each with the nonce of the layer.
    pub from_layers: Vec<(u64, EntityUpdates)>,
    /// Each with the last batch of the segment.
    pub from_segments: Vec<(LogPosition, EntityUpdates)>,
}

/// Where log manifests come from.
#[derive(Clone, Copy)]
pub(crate) enum LogSource<'a> {
    ObjectStore,
    /// From these, or from memory, if such a version covers the range. Otherwise from the object store.
    Known(&'a [LogManifest]),
    /// Like `Known`, and this manifest is also used for a range that its writer is still appending to.
    Followed(&'a LogManifest),
}

impl View {
    pub fn new(partition: PartitionId) -> Self {
        let manifest = Versioned { version: 0, body: PartitionManifest::new(partition) };
        Self::without_runs(manifest, DormantLayers::default())
    }

    pub(super) fn without_runs(manifest: Versioned<PartitionManifest>, dormant: DormantLayers) -> Self {
        Self { manifest, layers: Vec::new(), dormant, log_runs: Vec::new(), ranges: BTreeMap::new() }
    }

    pub fn iterate_cached_parts(&self) -> impl Iterator<Item = &Arc<CachedPart>> {
        self.iterate_runs().flat_map(Run::iterate_cached_parts).chain(self.dormant.iterate_cached_parts())
    }

    /// The layers, then the log runs.
    pub fn iterate_runs(&self) -> impl Iterator<Item = &Run> + Clone {
        self.layers.iter().chain(self.log_runs.iter().map(|log_run| &log_run.run))
    }

    /// Whether `manifest` is the view's own or a later one, in whose history every run of the view took effect.
    pub fn is_continued_by(&self, manifest: &PartitionManifest) -> bool {
        let own = &self.manifest.body;
        let keeps_run = |LogRun { header, .. }: &LogRun| match manifest
            .log_ranges
            .iter()
            .find(|range| range.epoch == header.epoch)
        {
            Some(range) => {
                range.log_id == self.ranges[&header.epoch].log.log_id
                    && range.last_batch.is_none_or(|last_batch| header.last_batch <= last_batch)
            }
            None => header.epoch < manifest.checkpoint.replay_start.epoch,
        };
        own.epoch <= manifest.epoch
            && own.checkpoint_count <= manifest.checkpoint_count
            && own.compaction_count <= manifest.compaction_count
            && own.checkpoint.replay_start <= manifest.checkpoint.replay_start
            && self.log_runs.iter().all(keeps_run)
    }

    /// Builds the view of `manifest`, and reads only the indexes that `self` does not have.
    pub async fn load_successor(
        &self,
        archive: &Archive,
        manifest: Versioned<PartitionManifest>,
        source: LogSource<'_>,
    ) -> Result<(Self, ViewUpdates)> {
        let dormant = self.dormant.follow_manifest(archive, &manifest.body);
        if !matches!(source, LogSource::ObjectStore) {
            dormant.start_loading(archive, &self.dormant);
        }
        let layer_loads = manifest.body.checkpoint.layers.iter().map(|layer| async move {
            match self.manifest.body.checkpoint.layers.iter().position(|known| known == layer) {
                Some(index) => Ok((self.layers[index].clone(), Vec::new())),
                None => archive.load_layer(layer).await,
            }
        });
        let range_loads =
            manifest.body.get_replay_ranges().map(|range| self.load_range(archive, range, source));
        let (layers, ranges) = try_join(try_join_all(layer_loads), try_join_all(range_loads)).await?;

        let mut view = Self::without_runs(manifest, dormant);
        let mut updates = ViewUpdates::default();
        for ((layer, entities), reference) in layers.into_iter().zip(&view.manifest.body.checkpoint.layers) {
            view.layers.push(layer);
            updates.from_layers.push((reference.id.nonce, entities));
        }
        for (epoch, range, entities) in ranges {
            view.log_runs.extend(range.segments.iter().flat_map(|(_, runs)| runs).cloned());
            view.ranges.insert(epoch, range);
            updates.from_segments.extend(entities);
        }
        Ok((view, updates))
    }

    async fn load_range(
        &self,
        archive: &Archive,
        range: LogRange,
        source: LogSource<'_>,
    ) -> Result<(Epoch, LoadedRange, Vec<(LogPosition, EntityUpdates)>)> {
        let log = self.resolve_log(archive, &range, source).await?;
        let known_segments = self.ranges.get(&range.epoch).map_or(&[][..], |known| &known.segments);
        let select_runs = |runs: &[LogRun]| -> Vec<LogRun> {
            runs.iter().filter(|run| run.header.last_batch >= range.first_batch).cloned().collect()
        };
        // The log can be pruned up to a checkpoint that the partition manifest at hand does not show yet.
        let mut segments: Vec<_> = known_segments
            .iter()
            .filter(|(segment, _)| segment.last_batch <= log.get_pruned_index())
            .map(|(segment, runs)| (segment.clone(), select_runs(runs)))
            .filter(|(_, runs)| !runs.is_empty())
            .collect();
        let recorded: Vec<_> =
            log.segments.iter().filter(|segment| range.overlaps(segment)).cloned().collect();
        let mut loads = stream::iter(recorded)
            .map(|segment| async move {
                let (runs, updates) = match known_segments.iter().find(|(known, _)| *known == segment) {
                    Some((_, runs)) => (select_runs(runs), Vec::new()),
                    None => Box::pin(archive.load_log_runs(&range, &segment, &self.log_runs)).await?,
                };
                Ok::<_, ArchiveError>((segment, runs, updates))
            })
            .buffered(CONCURRENT_INDEX_READS);
        let mut all_updates = Vec::new();
        while let Some((segment, runs, updates)) = loads.try_next().await? {
            all_updates.push((LogPosition { epoch: range.epoch, batch: segment.last_batch }, updates));
            segments.push((segment, runs));
        }
        Ok((range.epoch, LoadedRange { log, segments }, all_updates))
    }

    async fn resolve_log(
        &self,
        archive: &Archive,
        range: &LogRange,
        source: LogSource<'_>,
    ) -> Result<Arc<LogManifest>> {
        let covers_range = |log: &LogManifest| {
            log.log_id == range.log_id
                && range.last_batch.map_or(log.is_closed(), |last| last <= log.archived_index)
        };
        let source = match source {
            LogSource::Followed(log) if log.log_id == range.log_id && range.last_batch.is_none() => {
                return Ok(Arc::new(log.clone()));
            }
            LogSource::Followed(log) => LogSource::Known(std::slice::from_ref(log)),
            source => source,
        };
        if let LogSource::Known(known_logs) = source {
            let registered = archive.get_known_log(range.log_id);
            let known = registered
                .and_then(|log| {
                    Some(log.get_manifest()).filter(|manifest| {
                        covers_range(manifest) || log.is_local() && range.last_batch.is_none()
                    })
                })
                .or_else(|| {
                    self.ranges
                        .get(&range.epoch)
                        .map(|known| known.log.clone())
                        .filter(|log| covers_range(log))
                })
                .or_else(|| known_logs.iter().find(|log| covers_range(log)).cloned().map(Arc::new));
            if let Some(log) = known {
                return Ok(log);
            }
        }
        let log = archive.read_reconciled_log(range.log_id, range.last_batch).await?;
        match range.last_batch {
            Some(last_batch) if !covers_range(&log) => Err(ArchiveError::Corrupt(format!(
                "log {} is archived up to batch {}, but partition {} needs batch {last_batch}",
                log.log_id, log.archived_index, range.partition
            ))),
            _ => Ok(Arc::new(log)),
        }
    }
}
