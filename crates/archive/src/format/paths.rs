//! The names of objects. A segment's or layer's name holds all that garbage collection needs to know (R11).

use object_store::ObjectMeta;
use pindb_protocol::partition_manifest::{LayerId, LayerKind};
use pindb_protocol::{BatchIndex, Epoch, LogId, PartitionId, PlacementGroup, SegmentReference};

pub(crate) const PARTITION_DIRECTORY: &str = "partitions";
pub(crate) const EPOCH_DIRECTORY: &str = "epochs";
pub(crate) const VERSION_DIRECTORY: &str = "versions";
pub(crate) const SEGMENT_DIRECTORY: &str = "segments";
pub(crate) const LAYER_DIRECTORY: &str = "layers";
pub(crate) const LOG_DIRECTORY: &str = "logs";
pub(crate) const REPLICA_DIRECTORY: &str = "replicas";
/// The first components of all paths that a cluster stores.
pub(crate) const ROOT_NAMES: [&str; 16] = [
    PARTITION_DIRECTORY,
    EPOCH_DIRECTORY,
    VERSION_DIRECTORY,
    SEGMENT_DIRECTORY,
    LAYER_DIRECTORY,
    LOG_DIRECTORY,
    REPLICA_DIRECTORY,
    "application",
    "checks",
    "cluster",
    "identity",
    "manifest-copies",
    "quarantine",
    "recovery",
    "tokens",
    "upgrade-time",
];
const LAYER_EXTENSIONS: [(&str, LayerKind); 5] = [
    ("checkpoint", LayerKind::Checkpoint),
    ("compaction", LayerKind::Compaction),
    ("dormant", LayerKind::Dormant),
    ("keys", LayerKind::DormantKeys),
    ("deleted", LayerKind::Deleted),
];

pub(crate) fn format_segment_path(log_id: LogId, segment: &SegmentReference) -> String {
    let SegmentReference { id, first_batch, last_batch, index_offset, .. } = segment;
    format!(
        "{SEGMENT_DIRECTORY}/{log_id}/{:012x}-{:012x}-{id:016x}-{index_offset:x}",
        first_batch.0, last_batch.0
    )
}

pub(crate) fn parse_segment_path(object: &ObjectMeta) -> Option<(LogId, SegmentReference)> {
    let [log_id, first, last, id, index_offset] = parse_fields(object.location.as_ref(), SEGMENT_DIRECTORY)?;
    let (first_batch, last_batch) = (BatchIndex(first), BatchIndex(last));
    let object_bytes = object.size;
    Some((
        LogId(log_id),
        SegmentReference { id, first_batch, last_batch, object_bytes, index_offset, merge_level: 0 },
    ))
}

/// A partition shares its directory with the ancestors that have the same first hash, so every layer is in
/// the directory of exactly one partition that is not split.
pub(crate) fn format_layer_directory(partition: PartitionId) -> String {
    format!("{LAYER_DIRECTORY}/{:016x}-{:016x}", partition.group.0, partition.first_hash)
}

pub(crate) fn format_layer_path(id: &LayerId, part_index: u32) -> String {
    let LayerId { partition, epoch, kind, number, nonce } = *id;
    let directory = format_layer_directory(partition);
    let (extension, _) = LAYER_EXTENSIONS.iter().find(|entry| entry.1 == kind).expect("each kind is listed");
    format!(
        "{directory}/{:016x}-{:x}-{number:x}-{nonce:016x}-{part_index:x}.{extension}",
        partition.last_hash, epoch.0
    )
}

pub(crate) fn parse_layer_path(path: &str) -> Option<LayerId> {
    let (stem, extension) = path.rsplit_once('.')?;
    let &(_, kind) = LAYER_EXTENSIONS.iter().find(|entry| entry.0 == extension)?;
    let [group, first_hash, last_hash, epoch, number, nonce, _] = parse_fields(stem, LAYER_DIRECTORY)?;
    let partition = PartitionId { group: PlacementGroup(group), first_hash, last_hash };
    Some(LayerId { partition, epoch: Epoch(epoch), kind, number, nonce })
}

pub(crate) fn format_partition_path(partition: PartitionId) -> String {
    format!("{PARTITION_DIRECTORY}/{partition}")
}

pub(crate) fn parse_partition_path(path: &str) -> Option<PartitionId> {
    parse_partition(path, PARTITION_DIRECTORY)
}

pub(crate) fn format_epoch_path(partition: PartitionId) -> String {
    format!("{EPOCH_DIRECTORY}/{partition}")
}

pub(crate) fn parse_epoch_path(path: &str) -> Option<PartitionId> {
    parse_partition(path, EPOCH_DIRECTORY)
}

fn parse_partition(path: &str, directory: &str) -> Option<PartitionId> {
    let [group, first_hash, last_hash] = parse_fields(path, directory)?;
    Some(PartitionId { group: PlacementGroup(group), first_hash, last_hash })
}

pub(crate) fn format_log_path(log_id: LogId) -> String {
    format!("{LOG_DIRECTORY}/{log_id}")
}

pub(crate) fn parse_log_path(path: &str) -> Option<LogId> {
    parse_fields(path, LOG_DIRECTORY).map(|[log_id]| LogId(log_id))
}

fn parse_fields<const COUNT: usize>(path: &str, directory: &str) -> Option<[u64; COUNT]> {
    let fields = path.strip_prefix(directory)?.strip_prefix('/')?.split(['/', '-']);
    fields.map(|field| u64::from_str_radix(field, 16).ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}
