//! The partition manifest, the only authority on ownership, and its changes (R9, R10).

use serde::{Deserialize, Serialize};

use crate::{BatchIndex, Epoch, KeyExpiry, KeyLifetime, LogId, NodeId, PartitionId, SegmentReference};

/// About this many restore points cover the retention window.
const RESTORE_POINTS_PER_WINDOW: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartitionManifest {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub ownership: Ownership,
    /// One range for each epoch that `checkpoint` or a restore point replays, in ascending order of epoch.
    pub log_ranges: Vec<LogRange>,
    pub checkpoint: Checkpoint,
    /// Earlier checkpoints that point-in-time restores start from, oldest first.
    pub restore_points: Vec<RestorePoint>,
    /// The number of layers of kind `Checkpoint` ever recorded.
    pub checkpoint_count: u64,
    /// The number of changes ever recorded that add a layer of kind `Compaction`, or change the dormant layers.
    pub compaction_count: u64,
    /// Version 0.5.0 ignores it, and drops it with its next change.
    #[serde(
        default,
        skip_serializing_if = "KeyExpiry::is_unrecorded",
        serialize_with = "KeyExpiry::serialize_if_stored",
        deserialize_with = "KeyExpiry::deserialize_if_stored"
    )]
    pub key_expiry: KeyExpiry,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ownership {
    /// Never claimed, or given up by its owner.
    Released,
    Owned {
        node_id: NodeId,
        log_id: LogId,
    },
    /// A permanent tombstone that holds the first manifests of the children.
    Split {
        children: Vec<PartitionManifest>,
    },
}

/// The part of a log that can hold the records of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogRange {
    /// The partition that the records name. After a split it is an ancestor.
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub log_id: LogId,
    pub first_batch: BatchIndex,
    /// `None` while the epoch's owner can still append.
    pub last_batch: Option<BatchIndex>,
}

impl LogRange {
    /// Whether `segment`, a segment of the same log, holds a batch of this range.
    pub fn overlaps(&self, segment: &SegmentReference) -> bool {
        self.first_batch <= segment.last_batch
            && self.last_batch.is_none_or(|last| segment.first_batch <= last)
    }
}

/// A position in the history of a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub epoch: Epoch,
    pub batch: BatchIndex,
}

/// The partition's state is `layers` or, for an entity that none of them has, `dormant_layers`, followed by the records from
/// `replay_start` on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "EncodedCheckpoint", from = "EncodedCheckpoint")]
pub struct Checkpoint {
    /// Oldest first. The first layer holds snapshots, and the others hold merged deltas.
    pub layers: Vec<LayerReference>,
    /// In no order. Of an entity's snapshots in them, the one with the highest sequence counts.
    pub dormant_layers: Vec<LayerReference>,
    pub replay_start: LogPosition,
}

impl Checkpoint {
    pub fn iterate_all_layers(&self) -> impl Iterator<Item = &LayerReference> {
        self.layers.iter().chain(&self.dormant_layers)
    }
}

/// Without dormant layers, this is the encoding of protocol version 3. With them, a reader of that version fails on their kind.
#[derive(Serialize, Deserialize)]
struct EncodedCheckpoint {
    layers: Vec<LayerReference>,
    replay_start: LogPosition,
}

impl From<Checkpoint> for EncodedCheckpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        Self {
            layers: checkpoint.iterate_all_layers().copied().collect(),
            replay_start: checkpoint.replay_start,
        }
    }
}

impl From<EncodedCheckpoint> for Checkpoint {
    fn from(EncodedCheckpoint { layers, replay_start }: EncodedCheckpoint) -> Self {
        let (dormant_layers, layers) = layers.into_iter().partition(|layer| layer.id.kind.is_dormant());
        Self { layers, dormant_layers, replay_start }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestorePoint {
    /// Unix time at which `checkpoint` was current.
    pub time_ms: u64,
    pub checkpoint: Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LayerKind {
    Checkpoint,
    Compaction,
    /// Snapshots of entities, and the deletions that hide such snapshots.
    Dormant,
    /// The same for key stores.
    DormantKeys,
    /// The last commits of deleted entities.
    Deleted,
}

impl LayerKind {
    pub fn is_dormant(self) -> bool {
        !matches!(self, Self::Checkpoint | Self::Compaction)
    }
}

/// The unique name of a layer. It carries the manifest state that recording the layer depends on (R11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LayerId {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub kind: LayerKind,
    /// The manifest's `checkpoint_count` or `compaction_count`, once this layer is recorded.
    pub number: u64,
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayerReference {
    pub id: LayerId,
    /// The number of objects. The last one ends with the index.
    pub part_count: u32,
    pub index_offset: u64,
    pub index_bytes: u64,
    pub stored_bytes: u64,
}

/// Every change is idempotent: applied to a manifest that already shows it, it returns that manifest.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum PartitionChange {
    /// Takes the partition at `previous_epoch + 1`.
    Claim {
        previous_epoch: Epoch,
        /// The end index of the previous owner's log, which must be closed. `None` if it released the partition.
        previous_log_end: Option<BatchIndex>,
        node_id: NodeId,
        log_id: LogId,
        /// A lower bound on the batches that will hold records of the new epoch.
        first_batch: BatchIndex,
        /// `None` if the new epoch will serve no request.
        key_lifetime: Option<KeyLifetime>,
    },
    /// Gives the partition up. Every record of `epoch` is in a recorded segment, at or before `last_batch`.
    Release { epoch: Epoch, last_batch: BatchIndex },
    /// Releases the partition, if that is not done yet, and replaces it with released children at
    /// `epoch + 1`. `split_hashes` holds the first hash of each child but the first, in ascending order.
    Split { epoch: Epoch, last_batch: BatchIndex, split_hashes: Vec<u64> },
    /// Adds a layer that holds every commit that ends before `replay_start`, or none if there is no such commit.
    Checkpoint { epoch: Epoch, layer: Option<LayerReference>, replay_start: LogPosition },
    /// Replaces consecutive layers with one that has the same effect, or with none if they hold no entity of
    /// the partition.
    Compact { epoch: Epoch, replaced: Vec<LayerId>, layer: Option<LayerReference> },
    /// Like `Compact`, and also adds `dormant_layers`. `replaced` has either consecutive layers or dormant ones. `number` is
    /// the `compaction_count` afterwards.
    CompactDormant {
        epoch: Epoch,
        number: u64,
        replaced: Vec<LayerId>,
        layer: Option<LayerReference>,
        dormant_layers: Vec<LayerReference>,
    },
    /// Adds a restore point if one is due, and drops those that the retention window does not need.
    RotateRestorePoints { epoch: Epoch, time_ms: u64, retention_ms: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum PartitionRejection {
    #[error("the partition is at epoch {actual}, expected epoch {expected}")]
    EpochMismatch { expected: Epoch, actual: Epoch },
    #[error("the partition was split")]
    Split,
    #[error("the partition is owned on log {0}, which is not known to be closed")]
    StillOwned(LogId),
    #[error("the split hashes are not ascending positions inside the partition")]
    InvalidSplit,
    #[error("the layer was built for an earlier checkpoint")]
    StaleLayer,
}

impl PartitionManifest {
    /// An empty, released partition at epoch 0.
    pub fn new(partition: PartitionId) -> Self {
        Self {
            partition,
            epoch: Epoch(0),
            ownership: Ownership::Released,
            log_ranges: Vec::new(),
            checkpoint: Checkpoint::default(),
            restore_points: vec![RestorePoint::default()],
            checkpoint_count: 0,
            compaction_count: 0,
            key_expiry: KeyExpiry::default(),
        }
    }

    /// The log ranges from `start` on.
    pub fn get_ranges_from(&self, start: LogPosition) -> impl Iterator<Item = LogRange> + '_ {
        self.log_ranges.iter().filter(move |range| range.epoch >= start.epoch).map(move |range| {
            let lower_bound = if range.epoch == start.epoch { start.batch } else { BatchIndex(0) };
            LogRange { first_batch: range.first_batch.max(lower_bound), ..*range }
        })
    }

    /// The log ranges to replay over the layers of the current checkpoint.
    pub fn get_replay_ranges(&self) -> impl Iterator<Item = LogRange> + '_ {
        self.get_ranges_from(self.checkpoint.replay_start)
    }

    /// The checkpoints of the restore points and the current one, oldest first.
    pub fn iterate_checkpoints(&self) -> impl DoubleEndedIterator<Item = &Checkpoint> {
        self.restore_points.iter().map(|point| &point.checkpoint).chain([&self.checkpoint])
    }

    /// Whether this version lacks a claim or a layer of `other`, a version of the same partition's manifest.
    pub fn precedes(&self, other: &Self) -> bool {
        let lacks_layer = self.checkpoint_count < other.checkpoint_count
            || self.compaction_count < other.compaction_count
            || self.checkpoint.replay_start < other.checkpoint.replay_start;
        // A claim of a rolled-back version repeats an epoch with another log.
        let has_other_claim = other.log_ranges.last().is_some_and(|claim| {
            self.log_ranges.iter().any(|range| range.epoch == claim.epoch && range.log_id != claim.log_id)
        });
        self.epoch < other.epoch
            || has_other_claim
            || lacks_layer && !matches!(self.ownership, Ownership::Split { .. })
    }

    /// The name for the next layer of `kind`.
    pub fn create_layer_id(&self, kind: LayerKind, nonce: u64) -> LayerId {
        let count = match kind {
            LayerKind::Checkpoint => self.checkpoint_count,
            _ => self.compaction_count,
        };
        LayerId { partition: self.partition, epoch: self.epoch, kind, number: count + 1, nonce }
    }

    fn check_epoch(&self, expected: Epoch) -> Result<(), PartitionRejection> {
        match self.ownership {
            Ownership::Split { .. } => Err(PartitionRejection::Split),
            _ if self.epoch != expected => {
                Err(PartitionRejection::EpochMismatch { expected, actual: self.epoch })
            }
            _ => Ok(()),
        }
    }

    fn release(&mut self, last_batch: BatchIndex) {
        self.ownership = Ownership::Released;
        if let Some(range) = self.log_ranges.last_mut() {
            range.last_batch.get_or_insert(last_batch);
        }
    }

    fn count_layer(&mut self, id: LayerId) -> Result<(), PartitionRejection> {
        self.check_epoch(id.epoch)?;
        if id != self.create_layer_id(id.kind, id.nonce) {
            return Err(PartitionRejection::StaleLayer);
        }
        match id.kind {
            LayerKind::Checkpoint => self.checkpoint_count += 1,
            _ => self.compaction_count += 1,
        }
        Ok(())
    }

    fn replace_layers(
        &mut self,
        replaced: &[LayerId],
        layer: Option<LayerReference>,
    ) -> Result<(), PartitionRejection> {
        let layers = &mut self.checkpoint.layers;
        let ids: Vec<LayerId> = layers.iter().map(|layer| layer.id).collect();
        let start = (0..ids.len())
            .find(|&start| !replaced.is_empty() && ids[start..].starts_with(replaced))
            .ok_or(PartitionRejection::StaleLayer)?;
        layers.splice(start..start + replaced.len(), layer);
        Ok(())
    }

    fn split(
        mut self,
        epoch: Epoch,
        last_batch: BatchIndex,
        split_hashes: &[u64],
    ) -> Result<Self, PartitionRejection> {
        let parent = self.partition;
        let first_hashes = [&[parent.first_hash], split_hashes].concat();
        if let Ownership::Split { children } = &self.ownership
            && self.epoch == epoch
            && children.iter().map(|child| &child.partition.first_hash).eq(&first_hashes)
        {
            return Ok(self);
        }
        self.check_epoch(epoch)?;
        if !first_hashes.is_sorted_by(|left, right| left < right)
            || split_hashes.last().is_none_or(|&hash| hash > parent.last_hash)
        {
            return Err(PartitionRejection::InvalidSplit);
        }
        self.release(last_batch);
        let last_hashes = split_hashes.iter().map(|hash| hash - 1).chain([parent.last_hash]);
        let children = first_hashes.iter().zip(last_hashes).map(|(&first_hash, last_hash)| Self {
            partition: PartitionId { first_hash, last_hash, ..parent },
            epoch: epoch.next(),
            ..self.clone()
        });
        Ok(Self { epoch, ownership: Ownership::Split { children: children.collect() }, ..Self::new(parent) })
    }

    fn rotate_restore_points(&mut self, time_ms: u64, retention_ms: u64) {
        let is_due = self.restore_points.last().is_none_or(|newest| {
            newest.checkpoint != self.checkpoint
                && newest.time_ms.abs_diff(time_ms) >= retention_ms / RESTORE_POINTS_PER_WINDOW
        });
        if is_due {
            self.restore_points.push(RestorePoint { time_ms, checkpoint: self.checkpoint.clone() });
        }
        self.restore_points.drain(..self.find_window_start_index(time_ms, retention_ms));
        let first_epoch = self.restore_points[0].checkpoint.replay_start.epoch;
        self.log_ranges.retain(|range| range.epoch >= first_epoch);
    }

    /// The index of the newest restore point that precedes the retention window, which a restore to its start needs.
    pub fn find_window_start_index(&self, time_ms: u64, retention_ms: u64) -> usize {
        let window_start_ms = time_ms.saturating_sub(retention_ms);
        // A time in the future, or before an earlier point's, came from a wrong clock and expires no other point.
        let first_needed = (self.restore_points.iter().enumerate())
            .filter(|(_, point)| point.time_ms <= time_ms)
            .take_while(|(_, point)| point.time_ms <= window_start_ms)
            .max_by_key(|(_, point)| point.time_ms);
        first_needed.map_or(0, |(index, _)| index)
    }
}

impl PartitionChange {
    pub fn apply(&self, current: &PartitionManifest) -> Result<PartitionManifest, PartitionRejection> {
        let mut manifest = current.clone();
        match self {
            &Self::Claim {
                previous_epoch,
                previous_log_end,
                ref node_id,
                log_id,
                first_batch,
                key_lifetime,
            } => {
                let epoch = previous_epoch.next();
                let ownership = Ownership::Owned { node_id: node_id.clone(), log_id };
                if manifest.epoch == epoch && manifest.ownership == ownership {
                    return Ok(manifest);
                }
                manifest.check_epoch(previous_epoch)?;
                if let Ownership::Owned { log_id, .. } = manifest.ownership {
                    manifest.release(previous_log_end.ok_or(PartitionRejection::StillOwned(log_id))?);
                }
                let partition = manifest.partition;
                manifest.log_ranges.push(LogRange {
                    partition,
                    epoch,
                    log_id,
                    first_batch,
                    last_batch: None,
                });
                manifest.epoch = epoch;
                manifest.ownership = ownership;
                if let Some(key_lifetime) = key_lifetime {
                    manifest.key_expiry.record_claim(key_lifetime);
                }
            }
            &Self::Release { epoch, last_batch } => {
                manifest.check_epoch(epoch)?;
                manifest.release(last_batch);
            }
            Self::Split { epoch, last_batch, split_hashes } => {
                return manifest.split(*epoch, *last_batch, split_hashes);
            }
            Self::Checkpoint { layer: Some(layer), .. } | Self::Compact { layer: Some(layer), .. }
                if manifest.checkpoint.layers.contains(layer) =>
            {
                manifest.check_epoch(layer.id.epoch)?;
            }
            &Self::Checkpoint { epoch, layer, replay_start } => {
                manifest.check_epoch(epoch)?;
                if let Some(layer) = layer {
                    manifest.count_layer(layer.id)?;
                    manifest.checkpoint.layers.push(layer);
                }
                manifest.checkpoint.replay_start = manifest.checkpoint.replay_start.max(replay_start);
            }
            Self::Compact { epoch, replaced, layer } => {
                manifest.check_epoch(*epoch)?;
                if let Some(layer) = layer {
                    manifest.count_layer(layer.id)?;
                }
                manifest.replace_layers(replaced, *layer)?;
            }
            Self::CompactDormant { epoch, number, replaced, layer, dormant_layers } => {
                manifest.check_epoch(*epoch)?;
                let has_layer =
                    |id: &LayerId| current.checkpoint.iterate_all_layers().any(|layer| layer.id == *id);
                if manifest.compaction_count == *number
                    && !replaced.iter().any(has_layer)
                    && layer.iter().chain(dormant_layers).all(|layer| has_layer(&layer.id))
                {
                    return Ok(manifest);
                }
                if manifest.compaction_count + 1 != *number || !replaced.iter().all(has_layer) {
                    return Err(PartitionRejection::StaleLayer);
                }
                if !replaced.iter().all(|id| id.kind.is_dormant()) {
                    manifest.replace_layers(replaced, *layer)?;
                }
                manifest.compaction_count = *number;
                manifest.checkpoint.dormant_layers.retain(|layer| !replaced.contains(&layer.id));
                manifest.checkpoint.dormant_layers.extend(dormant_layers);
            }
            &Self::RotateRestorePoints { epoch, time_ms, retention_ms } => {
                manifest.check_epoch(epoch)?;
                manifest.rotate_restore_points(time_ms, retention_ms);
            }
        }
        Ok(manifest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PlacementGroup;

    const PARTITION: PartitionId =
        PartitionId { group: PlacementGroup::DEFAULT, first_hash: 10, last_hash: 19 };

    fn create_claim(previous_epoch: u64, previous_log_end: Option<u64>, log_id: u64) -> PartitionChange {
        PartitionChange::Claim {
            previous_epoch: Epoch(previous_epoch),
            previous_log_end: previous_log_end.map(BatchIndex),
            node_id: "host".into(),
            log_id: LogId(log_id),
            first_batch: BatchIndex(1),
            key_lifetime: None,
        }
    }

    fn create_split(split_hashes: &[u64]) -> PartitionChange {
        PartitionChange::Split {
            epoch: Epoch(1),
            last_batch: BatchIndex(5),
            split_hashes: split_hashes.into(),
        }
    }

    fn create_checkpoint(manifest: &PartitionManifest, nonce: u64) -> PartitionChange {
        let id = manifest.create_layer_id(LayerKind::Checkpoint, nonce);
        let layer =
            Some(LayerReference { id, part_count: 1, index_offset: 0, index_bytes: 1, stored_bytes: 1 });
        let epoch = manifest.epoch;
        PartitionChange::Checkpoint {
            epoch,
            layer,
            replay_start: LogPosition { epoch, batch: BatchIndex(3) },
        }
    }

    fn apply_twice(change: &PartitionChange, manifest: &PartitionManifest) -> PartitionManifest {
        let changed = change.apply(manifest).unwrap();
        assert_eq!(change.apply(&changed).as_ref(), Ok(&changed));
        changed
    }

    fn create_owned_manifest() -> PartitionManifest {
        apply_twice(&create_claim(0, None, 1), &PartitionManifest::new(PARTITION))
    }

    #[test]
    fn a_claim_needs_a_closed_log_and_fences_the_previous_epoch() {
        let owned = create_owned_manifest();
        assert_eq!(create_claim(1, None, 2).apply(&owned), Err(PartitionRejection::StillOwned(LogId(1))));
        let claimed = apply_twice(&create_claim(1, Some(7), 2), &owned);
        let ranges: Vec<_> =
            claimed.get_replay_ranges().map(|range| (range.log_id, range.last_batch)).collect();
        assert_eq!(ranges, [(LogId(1), Some(BatchIndex(7))), (LogId(2), None)]);

        let release = PartitionChange::Release { epoch: Epoch(1), last_batch: BatchIndex(5) };
        for change in
            [create_claim(1, Some(7), 3), release, create_split(&[15]), create_checkpoint(&owned, 1)]
        {
            let rejection = PartitionRejection::EpochMismatch { expected: Epoch(1), actual: Epoch(2) };
            assert_eq!(change.apply(&claimed), Err(rejection));
        }
    }

    #[test]
    fn a_split_is_permanent_and_its_children_inherit_the_state() {
        let owned = create_owned_manifest();
        let owned = apply_twice(&create_checkpoint(&owned, 1), &owned);
        for split_hashes in [&[][..], &[10], &[20], &[15, 15]] {
            assert_eq!(create_split(split_hashes).apply(&owned), Err(PartitionRejection::InvalidSplit));
        }
        let tombstone = apply_twice(&create_split(&[11, 19]), &owned);
        assert_eq!(create_claim(1, Some(7), 2).apply(&tombstone), Err(PartitionRejection::Split));
        let Ownership::Split { children } = tombstone.ownership else { panic!("the parent is no tombstone") };
        let bounds = children.iter().map(|child| (child.partition.first_hash, child.partition.last_hash));
        assert_eq!(Vec::from_iter(bounds), [(10, 10), (11, 18), (19, 19)]);
        for child in children {
            assert_eq!((child.epoch, &child.checkpoint), (Epoch(2), &owned.checkpoint));
            assert_eq!(
                child.log_ranges,
                [LogRange { last_batch: Some(BatchIndex(5)), ..owned.log_ranges[0] }]
            );
        }
    }

    #[test]
    fn a_raised_key_lifetime_leaves_a_floor_that_claims_and_splits_keep() {
        let claim = |manifest: &PartitionManifest, seconds, claim_time_ms| {
            let mut change = create_claim(manifest.epoch.0, Some(7), manifest.epoch.0 + 1);
            if let PartitionChange::Claim { key_lifetime, .. } = &mut change {
                *key_lifetime = Some(KeyLifetime { seconds, claim_time_ms });
            }
            apply_twice(&change, manifest)
        };
        let first = claim(&PartitionManifest::new(PARTITION), 60, 100_000);
        assert_eq!((first.key_expiry.floor_ms, claim(&first, 60, 200_000).key_expiry.floor_ms), (0, 0));
        let Ownership::Split { children } = apply_twice(&create_split(&[15]), &first).ownership else {
            panic!("the parent is no tombstone")
        };
        let raised = claim(&children[1], 1000, 200_000);
        let raised_again = claim(&claim(&raised, 500, 300_000), 2000, 600_000);
        assert_eq!((raised.key_expiry.floor_ms, raised_again.key_expiry.floor_ms), (140_000, 140_000));

        // A peer of version 0.5.0 decodes the same message.
        let unrecorded = PartitionManifest { key_expiry: KeyExpiry::default(), ..raised.clone() };
        let message = postcard::to_vec(&(&raised, 7_u8)).unwrap();
        assert_eq!(message, postcard::to_vec(&(&unrecorded, 7_u8)).unwrap());
        assert_eq!(postcard::from_bytes::<(PartitionManifest, u8)>(&message).unwrap(), (unrecorded, 7));
    }

    #[test]
    fn a_restore_point_from_a_clock_that_was_ahead_expires() {
        let mut manifest = create_owned_manifest();
        for time_ms in [1_000_000, 1000, 1100, 1200] {
            manifest = apply_twice(&create_checkpoint(&manifest, 1), &manifest);
            let rotation =
                PartitionChange::RotateRestorePoints { epoch: Epoch(1), time_ms, retention_ms: 160 };
            manifest = apply_twice(&rotation, &manifest);
        }
        assert_eq!(
            Vec::from_iter(manifest.restore_points.iter().map(|point| point.time_ms)),
            [1000, 1100, 1200]
        );
    }

    #[test]
    fn a_restore_point_from_a_clock_that_was_behind_expires_no_other() {
        let mut manifest = create_owned_manifest();
        for time_ms in [1000, 1020, 5, 1100, 1200] {
            manifest = apply_twice(&create_checkpoint(&manifest, 1), &manifest);
            manifest.rotate_restore_points(time_ms, 160);
        }
        let times_ms = Vec::from_iter(manifest.restore_points.iter().map(|point| point.time_ms));
        assert_eq!(times_ms, [1020, 5, 1100, 1200]);
    }

    #[test]
    fn only_one_change_of_the_dormant_layers_has_each_number() {
        let owned = create_owned_manifest();
        let owned = apply_twice(&create_checkpoint(&owned, 1), &owned);
        let create_change = |manifest: &PartitionManifest, replaced: LayerReference, nonce: Option<u64>| {
            let ids = nonce.map(|nonce| manifest.create_layer_id(LayerKind::Dormant, nonce));
            PartitionChange::CompactDormant {
                epoch: manifest.epoch,
                number: manifest.compaction_count + 1,
                replaced: vec![replaced.id],
                layer: None,
                dormant_layers: Vec::from_iter(ids.map(|id| LayerReference { id, ..replaced })),
            }
        };
        let demoted = apply_twice(&create_change(&owned, owned.checkpoint.layers[0], Some(2)), &owned);
        assert_eq!((demoted.checkpoint.layers.len(), demoted.checkpoint.dormant_layers.len()), (0, 1));
        let competitor = create_change(&owned, owned.checkpoint.layers[0], Some(3));
        assert_eq!(competitor.apply(&demoted), Err(PartitionRejection::StaleLayer));
        let merged =
            apply_twice(&create_change(&demoted, demoted.checkpoint.dormant_layers[0], None), &demoted);
        assert_eq!((merged.compaction_count, merged.checkpoint.iterate_all_layers().count()), (2, 0));
    }

    #[test]
    fn only_one_layer_follows_a_checkpoint() {
        let owned = create_owned_manifest();
        let checkpointed = apply_twice(&create_checkpoint(&owned, 1), &owned);
        assert_eq!(create_checkpoint(&owned, 2).apply(&checkpointed), Err(PartitionRejection::StaleLayer));
    }
}
