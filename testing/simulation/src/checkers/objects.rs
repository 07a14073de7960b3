//! Checks R8 to R11 on every put and delete that takes effect in the object store.

use std::collections::{BTreeMap, BTreeSet};

use pindb_protocol::partition_manifest::{LogRange, Ownership, PartitionManifest};
use pindb_protocol::{EntityKey, Epoch, LogId, LogManifest, PartitionId};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::{Violation, ensure};

/// What a put has done, with the name of its counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectEvent {
    LogChanged(LogId, &'static str),
    /// A claim that ends the previous epoch's range before the end of its log, as its owner has offered.
    HandedOver(LogRange),
    Other(&'static str),
}

#[derive(Debug, Default)]
pub struct ObjectChecker {
    logs: BTreeMap<LogId, LogManifest>,
    partitions: BTreeMap<PartitionId, PartitionManifest>,
    /// The content digest of every segment and layer that was ever stored.
    digests: BTreeMap<String, u64>,
    /// The segments and layer parts that exist, each with the random number in its name.
    stored: BTreeSet<(u64, String)>,
    /// The last version of each manifest that is damaged at present.
    damaged_versions: BTreeMap<String, Vec<u8>>,
    /// The last two versions of each partition manifest.
    recent_versions: BTreeMap<String, [Vec<u8>; 2]>,
    /// The partition manifests that have the first of their `recent_versions` at present.
    rolled_back_paths: BTreeSet<String>,
}

impl ObjectChecker {
    pub fn get_log(&self, log_id: LogId) -> &LogManifest {
        &self.logs[&log_id]
    }

    pub fn get_partition(&self, partition: PartitionId) -> &PartitionManifest {
        &self.partitions[&partition]
    }

    /// The smallest partition that contains `key`.
    pub fn find_partition(&self, key: &EntityKey) -> Option<PartitionId> {
        let partitions = self.partitions.keys().filter(|partition| partition.contains(key));
        partitions.min_by_key(|partition| partition.last_hash - partition.first_hash).copied()
    }

    /// Whether `epoch` is the partition's latest, and its log is open.
    pub fn is_current_owner(&self, partition: PartitionId, epoch: Epoch) -> bool {
        self.partitions.get(&partition).is_some_and(|manifest| {
            manifest.epoch == epoch
                && matches!(manifest.ownership, Ownership::Owned { log_id, .. } if !self.logs[&log_id].is_closed())
        })
    }

    /// Returns false if the manifest is damaged already.
    pub(crate) fn record_damage(&mut self, path: &str, content: &[u8]) -> bool {
        !self.rolled_back_paths.contains(path)
            && *self.damaged_versions.entry(path.into()).or_insert_with(|| content.into()) == content
    }

    pub(crate) fn take_damaged_version(&mut self, path: &str) -> Option<Vec<u8>> {
        self.damaged_versions.remove(path)
    }

    /// Returns the version before the last one, if that is a claim and the manifest is intact.
    pub(crate) fn record_rollback(&mut self, path: &str) -> Option<Vec<u8>> {
        let versions =
            self.recent_versions.get(path).filter(|_| !self.damaged_versions.contains_key(path))?;
        let read_epoch =
            |content: &[u8]| Some(parse_manifest::<PartitionManifest>(path, content).ok()?.epoch);
        let is_claim = read_epoch(&versions[0])? < read_epoch(&versions[1])?;
        (is_claim && self.rolled_back_paths.insert(path.into())).then(|| versions[0].clone())
    }

    /// Returns the last version, unless a put has followed the rollback.
    pub(crate) fn take_rolled_back_version(&mut self, path: &str) -> Option<Vec<u8>> {
        self.rolled_back_paths.remove(path).then(|| self.recent_versions[path][1].clone())
    }

    pub fn check_put(&mut self, path: &str, content: &[u8]) -> Result<ObjectEvent, Violation> {
        ensure(!self.damaged_versions.contains_key(path), || {
            format!("R11: a put has replaced the damaged {path}")
        })?;
        if path.starts_with("logs/") {
            return self.check_log(parse_manifest(path, content)?);
        }
        if path.starts_with("partitions/") {
            let versions = self.recent_versions.entry(path.into()).or_default();
            // A put may build on a rollback if the undone claim has no commit, which the checks of the calls verify.
            if self.rolled_back_paths.remove(path) {
                let earlier: PartitionManifest = parse_manifest(path, &versions[0])?;
                self.partitions.insert(earlier.partition, earlier);
                versions[1] = content.into();
            } else {
                *versions = [std::mem::take(&mut versions[1]), content.into()];
            }
            return self.check_partition(parse_manifest(path, content)?);
        }
        let Some(id) = parse_object_id(path) else { return Ok(ObjectEvent::Other("other_puts")) };
        let digest = xxh3_64(content);
        let previous = self.digests.insert(path.into(), digest);
        self.stored.insert((id, path.into()));
        ensure(previous.is_none_or(|previous| previous == digest), || {
            format!("R11: {path} was overwritten")
        })?;
        Ok(ObjectEvent::Other("uploaded_objects"))
    }

    pub fn check_delete(&mut self, path: &str) -> Result<(), Violation> {
        ensure(!path.starts_with("logs/") && !path.starts_with("partitions/"), || {
            format!("R11: the manifest {path} was deleted")
        })?;
        let Some(id) = parse_object_id(path) else { return Ok(()) };
        self.stored.remove(&(id, path.into()));
        self.logs.values().try_for_each(|manifest| self.check_segments(manifest))?;
        self.partitions.values().try_for_each(|manifest| self.check_layers(manifest))
    }

    fn count_objects(&self, id: u64) -> usize {
        self.stored.range((id, String::new())..).take_while(|(stored_id, _)| *stored_id == id).count()
    }

    fn check_segments(&self, manifest: &LogManifest) -> Result<(), Violation> {
        let mut previous_index = manifest.get_pruned_index();
        for segment in &manifest.segments {
            ensure(
                self.count_objects(segment.id) == 1 && segment.first_batch == previous_index.next(),
                || format!("R11: {segment:?} of log {} does not exist or follows a gap", manifest.log_id),
            )?;
            previous_index = segment.last_batch;
        }
        ensure(previous_index == manifest.archived_index, || {
            format!("R10: {manifest:?} lacks its last segment")
        })
    }

    fn check_layers(&self, manifest: &PartitionManifest) -> Result<(), Violation> {
        let checkpoints =
            manifest.restore_points.iter().map(|point| &point.checkpoint).chain([&manifest.checkpoint]);
        for layer in checkpoints.flat_map(|checkpoint| &checkpoint.layers) {
            ensure(self.count_objects(layer.id.nonce) == layer.part_count as usize, || {
                format!("R11: {layer:?} of partition {} does not exist", manifest.partition)
            })?;
        }
        let Ownership::Split { children } = &manifest.ownership else { return Ok(()) };
        let mut uncreated = children.iter().filter(|child| !self.partitions.contains_key(&child.partition));
        uncreated.try_for_each(|child| self.check_layers(child))
    }

    fn check_log(&mut self, manifest: LogManifest) -> Result<ObjectEvent, Violation> {
        self.check_segments(&manifest)?;
        ensure(manifest.ensemble.is_valid_for(&manifest.writer.node_id), || {
            format!("R2: invalid {manifest:?}")
        })?;
        let Some(previous) = self.logs.insert(manifest.log_id, manifest.clone()) else {
            return Ok(ObjectEvent::Other("opened_logs"));
        };
        let is_monotonic = previous.archived_index <= manifest.archived_index
            && previous.ensemble.generation <= manifest.ensemble.generation
            && (!previous.is_closed() || previous.end_index == manifest.end_index)
            && manifest.end_index.is_none_or(|end_index| end_index == manifest.archived_index);
        ensure(is_monotonic, || format!("R8: {previous:?} became {manifest:?}"))?;
        let counter = if previous.end_index != manifest.end_index {
            "closed_logs"
        } else if previous.ensemble != manifest.ensemble {
            "ensemble_changes"
        } else if previous.archived_index != manifest.archived_index {
            "segment_additions"
        } else {
            "segment_merges_and_prunings"
        };
        Ok(ObjectEvent::LogChanged(manifest.log_id, counter))
    }

    fn check_partition(&mut self, manifest: PartitionManifest) -> Result<ObjectEvent, Violation> {
        self.check_layers(&manifest)?;
        for range in &manifest.log_ranges {
            ensure(range.last_batch <= Some(self.logs[&range.log_id].archived_index), || {
                format!("R10: {range:?} ends after its log's archive")
            })?;
        }
        let is_leaf = |manifest: &PartitionManifest| !matches!(manifest.ownership, Ownership::Split { .. });
        let Some(previous) = self.partitions.insert(manifest.partition, manifest.clone()) else {
            let overlapping =
                self.partitions.values().filter(|other| other.partition.overlaps(&manifest.partition));
            ensure(overlapping.filter(|other| is_leaf(other)).count() == 1, || {
                format!("R9: partition {} overlaps another one", manifest.partition)
            })?;
            return Ok(ObjectEvent::Other("created_partitions"));
        };
        let describe = || format!("R9: {previous:?} became {manifest:?}");
        ensure(is_leaf(&previous), describe)?;
        if manifest.epoch != previous.epoch {
            ensure(manifest.epoch == previous.epoch.next(), describe)?;
            let (mut inherited, mut event) = (previous.log_ranges.clone(), ObjectEvent::Other("claims"));
            if let (Ownership::Owned { log_id, .. }, Some(range)) =
                (&previous.ownership, inherited.last_mut())
            {
                let recorded = manifest.log_ranges.iter().find(|recorded| recorded.epoch == range.epoch);
                range.last_batch =
                    Some(recorded.and_then(|recorded| recorded.last_batch).ok_or_else(describe)?);
                if range.last_batch != self.logs[log_id].end_index {
                    event = ObjectEvent::HandedOver(*range);
                }
            }
            return ensure(manifest.log_ranges.starts_with(&inherited), describe).map(|()| event);
        }
        Ok(ObjectEvent::Other(match &manifest.ownership {
            Ownership::Split { .. } => "splits",
            ownership if *ownership != previous.ownership => {
                ensure(*ownership == Ownership::Released, describe).map(|()| "releases")?
            }
            _ if manifest.compaction_count != previous.compaction_count => "compactions",
            _ if manifest.checkpoint != previous.checkpoint => "checkpoints",
            _ => "restore_point_rotations",
        }))
    }
}

fn parse_manifest<T: DeserializeOwned>(path: &str, content: &[u8]) -> Result<T, Violation> {
    #[derive(Deserialize)]
    struct Envelope<T> {
        body: T,
    }
    let envelope = serde_json::from_slice::<Envelope<T>>(content);
    envelope.map(|envelope| envelope.body).map_err(|error| format!("{path} is not a manifest: {error}"))
}

/// The random number in the name of a segment or a layer part: its last field of 16 hexadecimal digits.
fn parse_object_id(path: &str) -> Option<u64> {
    let name = path.strip_prefix("segments/").or_else(|| path.strip_prefix("layers/"))?;
    name.rsplit(['/', '-'])
        .find(|field| field.len() == 16)
        .and_then(|field| u64::from_str_radix(field, 16).ok())
}
