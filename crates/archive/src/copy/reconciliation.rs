//! Makes the manifests of a copied bucket agree with each other. No node may use the bucket.
//!
//! The partition manifests are taken as they are. A log manifest of another instant is rebuilt to suit them, from the
//! segments that the copy holds. Any stored segment will do, since one batch index never has two payloads (R3).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::PartitionManifest;
use pindb_protocol::{
    BatchIndex, LogId, LogManifest, PartitionId, PrunedRecords, PrunedReplay, SegmentReference,
};

use super::CONCURRENT_REQUESTS;
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::{
    LAYER_DIRECTORY, LOG_DIRECTORY, PARTITION_DIRECTORY, SEGMENT_DIRECTORY, format_epoch_path,
    format_log_path, parse_layer_path, parse_log_path, parse_partition_path,
};

/// The batches of one log that the partition manifests rely on.
#[derive(Clone, Copy)]
struct RequiredBatches {
    /// The first batch that a restore replays.
    first: BatchIndex,
    /// The last batch that a release or a checkpoint shows to have been archived.
    last: BatchIndex,
}

impl Default for RequiredBatches {
    fn default() -> Self {
        Self { first: BatchIndex(u64::MAX), last: BatchIndex(0) }
    }
}

impl RequiredBatches {
    fn from_last_batch(last: BatchIndex) -> Self {
        Self { last, ..Self::default() }
    }
}

/// The last batch of `log_id` that `leaf` shows to have been archived.
pub(crate) fn find_last_required_batch(leaf: &PartitionManifest, log_id: LogId) -> Option<BatchIndex> {
    find_required_batches(std::slice::from_ref(leaf)).get(&log_id).map(|required| required.last)
}

fn find_required_batches(leaves: &[PartitionManifest]) -> BTreeMap<LogId, RequiredBatches> {
    let mut logs: BTreeMap<LogId, RequiredBatches> = BTreeMap::new();
    for leaf in leaves {
        let start = leaf.checkpoint.replay_start;
        for range in &leaf.log_ranges {
            let is_checkpointed = range.epoch == start.epoch && range.first_batch < start.batch;
            let last = range.last_batch.or(is_checkpointed.then(|| BatchIndex(start.batch.0 - 1)));
            let required = logs.entry(range.log_id).or_default();
            required.last = required.last.max(last.unwrap_or_default());
        }
        for range in leaf
            .get_replay_ranges()
            .filter(|range| range.last_batch.is_none_or(|last| range.first_batch <= last))
        {
            let required = logs.entry(range.log_id).or_default();
            required.first = required.first.min(range.first_batch);
        }
    }
    logs
}

/// Returns consecutive `stored` segments that hold every batch that `log` records and reach `last_batch`. They end as
/// early, begin as early and are as few as possible, in that order of priority.
fn find_segment_chain(
    log: &LogManifest,
    stored: &[SegmentReference],
    last_batch: BatchIndex,
) -> Option<Vec<SegmentReference>> {
    // For each batch, the best chain that ends before it: its first batch, its length and its last segment's index.
    let mut chains: BTreeMap<BatchIndex, (BatchIndex, usize, usize)> = BTreeMap::new();
    for (index, segment) in stored.iter().enumerate() {
        let (first_batch, length, _) =
            chains.get(&segment.first_batch).copied().unwrap_or((segment.first_batch, 0, 0));
        let chain = (first_batch, length + 1, index);
        chains.entry(segment.last_batch.next()).and_modify(|best| *best = chain.min(*best)).or_insert(chain);
    }
    let (&next_batch, _) = chains
        .range(last_batch.next()..)
        .take_while(|(next_batch, _)| log.end_index.is_none_or(|end_index| **next_batch <= end_index.next()))
        .find(|(_, (first_batch, ..))| *first_batch <= log.get_pruned_index().next())?;
    let get_predecessor = |batch: BatchIndex| chains.get(&batch).map(|&(.., index)| stored[index].clone());
    let mut chain: Vec<_> =
        std::iter::successors(get_predecessor(next_batch), |segment| get_predecessor(segment.first_batch))
            .collect();
    chain.reverse();
    Some(chain)
}

/// Makes `log` record the `required` batches as well as its own. It stays unchanged if `stored` has no such chain.
fn rebuild_log(log: &mut LogManifest, stored: &[SegmentReference], required: RequiredBatches) {
    let Some(mut chain) = find_segment_chain(log, stored, required.last.max(log.archived_index)) else {
        return;
    };
    let first_batch = log.get_pruned_index().next().min(required.first);
    log.archived_index = chain[chain.len() - 1].last_batch;
    chain.retain(|segment| segment.last_batch >= first_batch);
    log.segments = chain;
}

/// Fails if a restore of one of `leaves` may skip commits that the rebuilt `log` has pruned. `accepts_loss` accepts
/// pruned segments that the log does not describe.
fn check_pruned_segments(log: &LogManifest, leaves: &[&PartitionManifest], accepts_loss: bool) -> Result<()> {
    let pruned_index = log.get_pruned_index();
    for leaf in leaves {
        let advice = match log.classify_pruned_replay(leaf) {
            PrunedReplay::Outdated => "",
            PrunedReplay::Unknown if !accepts_loss => {
                ". Version 0.4.0 and earlier do not record whether an expired segment held commits of that partition; \
                 --accept-loss accepts that it may have"
            }
            PrunedReplay::Unknown | PrunedReplay::Empty => continue,
        };
        let problem = format!(
            "the copy lacks the segment with batch {pruned_index}, which its manifest of partition {} replays{advice}",
            leaf.partition
        );
        return Err(ArchiveError::from_damage(format_log_path(log.log_id), problem));
    }
    Ok(())
}

/// The leaf that is `partition` or its ancestor. `leaves` is ordered by group and first hash.
fn find_leaf(leaves: &[PartitionManifest], partition: PartitionId) -> Option<&PartitionManifest> {
    let start = (partition.group, partition.first_hash);
    let end_index = leaves.partition_point(|leaf| (leaf.partition.group, leaf.partition.first_hash) <= start);
    leaves[..end_index].last().filter(|leaf| {
        leaf.partition.group == partition.group && partition.last_hash <= leaf.partition.last_hash
    })
}

/// Whether `partition` results from a split that the manifest of its ancestor does not show.
fn is_orphan(leaves: &[PartitionManifest], partition: PartitionId) -> bool {
    find_leaf(leaves, partition).is_some_and(|leaf| leaf.partition != partition)
}

/// The leaf whose manifest is older than the layer at `path`, if there is one.
fn find_outdated_leaf(leaves: &[PartitionManifest], path: &str) -> Option<PartitionId> {
    let id = parse_layer_path(path)?;
    let leaf = find_leaf(leaves, id.partition)?;
    (leaf.partition != id.partition || id.number >= leaf.create_layer_id(id.kind, 0).number)
        .then_some(leaf.partition)
}

/// Converts damage into a problem. Any other error says nothing about the copy.
fn describe_damage(result: Result<()>) -> Result<Vec<String>> {
    match result {
        Err(error) if !error.is_damage() => Err(error),
        result => Ok(Vec::from_iter(result.err().map(|error| error.to_string()))),
    }
}

impl Archive {
    /// Returns the problems that remain and that `verify_contents` cannot see. It can be repeated.
    /// `is_ordered` says that `copy_objects` made the copy, so that no log is pruned past a partition's checkpoint.
    /// `accepts_loss` accepts a copy that cannot be shown to be complete, but not one that is known to lack commits.
    pub async fn reconcile_copy(&self, is_ordered: bool, accepts_loss: bool) -> Result<Vec<String>> {
        let leaves = self.read_copied_leaves().await?;
        let partitions = self.delete_orphans(&leaves).await?;
        // Another program may have copied an epoch record after its manifest. The fork's claims write new records.
        for partition in self.list_recorded_partitions().await? {
            if !is_ordered && (partitions.contains(&partition) || is_orphan(&leaves, partition)) {
                self.delete_object(&format_epoch_path(partition)).await?;
            }
        }
        if !is_ordered {
            self.delete_progress_records().await?;
        }
        let (log_ids, required) = (self.list_logs().await?, find_required_batches(&leaves));
        let segments = self.list_segments(LogId(0), LogId(u64::MAX)).await?;
        let mut replaying_leaves = BTreeMap::<LogId, Vec<&PartitionManifest>>::new();
        for leaf in leaves.iter().filter(|_| !is_ordered) {
            leaf.get_replay_ranges()
                .for_each(|range| replaying_leaves.entry(range.log_id).or_default().push(leaf));
        }
        let reconcile_log = async |log_id: LogId| {
            let stored = segments.get(&log_id).map_or(&[][..], Vec::as_slice);
            let required = required.get(&log_id).copied().unwrap_or_default();
            let restored =
                if is_ordered { RequiredBatches::from_last_batch(required.last) } else { required };
            let leaves = replaying_leaves.get(&log_id).map_or(&[][..], Vec::as_slice);
            describe_damage(
                self.reconcile_log(log_id, stored, restored, leaves, &partitions, accepts_loss).await,
            )
        };
        let log_problems = stream::iter(log_ids).map(reconcile_log).buffered(CONCURRENT_REQUESTS);
        let mut problems = log_problems.try_concat().await?;
        let layer_paths = self.list_paths(LAYER_DIRECTORY).await?;
        let layered = BTreeSet::from_iter(
            layer_paths.iter().filter_map(|path| Some(parse_layer_path(path)?.partition)),
        );
        let unlisted = layered.difference(&partitions).filter(|&&partition| !is_orphan(&leaves, partition));
        problems
            .extend(unlisted.map(|partition| format!("partition {partition} has layers but no manifest")));
        // A rerun needs the newer objects to find the same problems.
        if problems.is_empty() {
            self.delete_newer_objects().await?;
        }
        Ok(problems)
    }

    /// Reads the manifest of a log that a partition manifest shows to be archived up to `last_batch`. In another tool's
    /// copy it can end earlier, and is then extended in memory as `reconcile_copy` would extend it.
    pub(crate) async fn read_reconciled_log(
        &self,
        log_id: LogId,
        last_batch: Option<BatchIndex>,
    ) -> Result<LogManifest> {
        let mut log = self.require_log_manifest(log_id).await?;
        if let Some(last_batch) = last_batch
            && log.archived_index < last_batch
            && self.has_relaxed_records()
        {
            let stored =
                Box::pin(self.list_segments(log_id, log_id)).await?.remove(&log_id).unwrap_or_default();
            rebuild_log(&mut log, &stored, RequiredBatches::from_last_batch(last_batch));
        }
        Ok(log)
    }

    /// The leaves, ordered by group and first hash.
    async fn read_copied_leaves(&self) -> Result<Vec<PartitionManifest>> {
        let mut leaves = stream::iter(self.list_root_partitions().await?)
            .map(|root| self.read_unchecked_leaves(root))
            .buffered(CONCURRENT_REQUESTS)
            .try_concat()
            .await?;
        leaves.sort_by_key(|leaf| (leaf.partition.group, leaf.partition.first_hash));
        Ok(leaves)
    }

    /// Deletes the layers that are newer than the copied manifests, and then the segments of logs without a manifest,
    /// on which garbage collection would fail.
    pub async fn delete_newer_objects(&self) -> Result<()> {
        let leaves = self.read_copied_leaves().await?;
        for path in self.list_paths(LAYER_DIRECTORY).await? {
            if find_outdated_leaf(&leaves, &path).is_some() {
                self.delete_object(&path).await?;
            }
        }
        let (log_ids, required) = (self.list_logs().await?, find_required_batches(&leaves));
        for log_id in self.list_segments(LogId(0), LogId(u64::MAX)).await?.into_keys() {
            if !log_ids.contains(&log_id) && !required.contains_key(&log_id) {
                self.delete_directory(&format!("{SEGMENT_DIRECTORY}/{log_id}")).await?;
            }
        }
        Ok(())
    }

    /// Deletes the manifests of orphans, which a later split of their ancestor would adopt. Returns the other partitions.
    async fn delete_orphans(&self, leaves: &[PartitionManifest]) -> Result<BTreeSet<PartitionId>> {
        let mut partitions = BTreeSet::new();
        for path in self.list_paths(PARTITION_DIRECTORY).await? {
            match parse_partition_path(&path) {
                Some(partition) if is_orphan(leaves, partition) => self.delete_object(&path).await?,
                partition => partitions.extend(partition),
            }
        }
        Ok(partitions)
    }

    /// Whether a log's manifest may have dropped records that a restore of `leaf` replays.
    pub(crate) async fn may_have_pruned_records(&self, leaf: &PartitionManifest) -> Result<bool> {
        for log_id in find_required_batches(std::slice::from_ref(leaf)).into_keys() {
            if self.require_log_manifest(log_id).await?.classify_pruned_replay(leaf) != PrunedReplay::Empty {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// `leaves` are the manifests that replay the log, and that may have been copied before it.
    async fn reconcile_log(
        &self,
        log_id: LogId,
        stored: &[SegmentReference],
        required: RequiredBatches,
        leaves: &[&PartitionManifest],
        partitions: &BTreeSet<PartitionId>,
        accepts_loss: bool,
    ) -> Result<()> {
        let log = self.rewrite_log(log_id, |log| rebuild_log(log, stored, required)).await?;
        check_pruned_segments(&log, leaves, accepts_loss)?;
        // Pruning comes first, since it removes the damaged segments that no partition replays.
        let prune_result = self.prune_log(log_id).await;
        let log = self.require_log_manifest(log_id).await?;
        let written_partitions = self.list_written_partitions(&log).await?;
        match written_partitions.into_iter().find(|partition| !partitions.contains(partition)) {
            Some(partition) => {
                let problem = format!("it has commits of partition {partition}, which the copy lacks");
                Err(ArchiveError::from_damage(format_log_path(log_id), problem))
            }
            None => prune_result,
        }
    }

    /// Closes every open log at its archived end. Commits that only the original cluster's relays hold are left out.
    pub async fn close_copied_logs(&self) -> Result<()> {
        let close_log = |log: &mut LogManifest| {
            log.end_index = Some(log.archived_index);
            // The fork's history starts from the copied partition manifests, so no later one lacks a pruned record.
            log.pruned_records = Some(PrunedRecords::new(BatchIndex(1)));
        };
        stream::iter(self.list_logs().await?)
            .map(async |log_id| self.rewrite_log(log_id, close_log).await.map(drop))
            .buffer_unordered(CONCURRENT_REQUESTS)
            .try_collect()
            .await
    }

    async fn list_logs(&self) -> Result<BTreeSet<LogId>> {
        Ok(self.list_paths(LOG_DIRECTORY).await?.iter().filter_map(|path| parse_log_path(path)).collect())
    }

    async fn rewrite_log(&self, log_id: LogId, update: impl Fn(&mut LogManifest)) -> Result<LogManifest> {
        let change = |current: &LogManifest| {
            let mut log = current.clone();
            update(&mut log);
            Ok::<_, Infallible>(log)
        };
        self.update_manifest(&format_log_path(log_id), change)
            .await
            .map_err(|UpdateError::Archive(error)| error)
    }
}
