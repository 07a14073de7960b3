//! What a log's manifest keeps of its pruned segments. See journal/pruned-records.md.
//!
//! The log of an idle partition is pruned past the partition's `replay_start`. Only this summary tells that apart from a
//! partition manifest that is older than the log's, whose restore would skip commits.

use serde::{Deserialize, Serialize};

use crate::partition_manifest::{LogPosition, PartitionManifest};
use crate::{BatchIndex, LogManifest, PartitionId};

/// Describes the batches from `first_batch` to the last pruned one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PrunedRecords {
    /// An earlier batch was pruned by a node of protocol version 3, or with an unreadable segment.
    first_batch: BatchIndex,
    /// The last record of each partition, in ascending order of the partitions.
    last_positions: Vec<(PartitionId, LogPosition)>,
}

/// Whether a log's pruned segments hold records that a partition manifest replays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrunedReplay {
    Empty,
    /// The partition manifest replays pruned batches, and precedes the checkpoint of a pruned record.
    Outdated,
    /// The partition manifest replays pruned batches that [`PrunedRecords`] does not describe.
    Unknown,
}

impl PrunedRecords {
    pub fn new(first_batch: BatchIndex) -> Self {
        Self { first_batch, last_positions: Vec::new() }
    }

    pub fn add_record(&mut self, partition: PartitionId, position: LogPosition) {
        match self.last_positions.binary_search_by_key(&partition, |entry| entry.0) {
            Ok(index) => self.last_positions[index].1 = self.last_positions[index].1.max(position),
            Err(index) => self.last_positions.insert(index, (partition, position)),
        }
    }

    /// Stops describing the batches up to `last_batch`, which ends a segment whose records are unknown.
    pub fn exclude_batches(&mut self, last_batch: BatchIndex) {
        self.first_batch = self.first_batch.max(last_batch.next());
    }

    /// The summary of `log` after the removal of the segments that `self` describes.
    pub(crate) fn merge_with_log(&self, log: &LogManifest) -> Self {
        let next_batch = log.get_pruned_index().next();
        let mut merged = log.pruned_records.clone().unwrap_or_else(|| Self::new(next_batch));
        if self.first_batch > next_batch {
            merged.first_batch = merged.first_batch.max(self.first_batch);
        }
        self.last_positions.iter().for_each(|&(partition, position)| merged.add_record(partition, position));
        merged
    }
}

impl LogManifest {
    /// `leaf` can be of any instant, but this manifest must be a stored version, not one from a message.
    pub fn classify_pruned_replay(&self, leaf: &PartitionManifest) -> PrunedReplay {
        let first_batch = (leaf.get_replay_ranges())
            .filter(|range| range.log_id == self.log_id)
            .filter(|range| range.last_batch.is_none_or(|last_batch| range.first_batch <= last_batch))
            .map(|range| range.first_batch)
            .min();
        let Some(first_batch) = first_batch.filter(|&batch| batch <= self.get_pruned_index()) else {
            return PrunedReplay::Empty;
        };
        let is_replayed = |(partition, position): &(PartitionId, LogPosition)| {
            partition.overlaps(&leaf.partition) && leaf.checkpoint.replay_start <= *position
        };
        match &self.pruned_records {
            Some(records) if records.last_positions.iter().any(is_replayed) => PrunedReplay::Outdated,
            Some(records) if records.first_batch <= first_batch => PrunedReplay::Empty,
            _ => PrunedReplay::Unknown,
        }
    }
}

/// Encodes the summary in a stored manifest, and as zero bytes in a message, which nodes of protocol version 3 decode too.
pub(crate) mod stored_only {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::PrunedRecords;

    pub fn serialize<S: Serializer>(value: &Option<PrunedRecords>, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<PrunedRecords>, D::Error> {
        if deserializer.is_human_readable() {
            Option::deserialize(deserializer)
        } else {
            <()>::deserialize(deserializer).map(|()| None)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::partition_manifest::PartitionChange;
    use crate::{
        BootId, Epoch, LogChange, LogId, NodeInstance, PlacementGroup, SegmentReference, decode_versioned,
        encode_versioned,
    };

    const BUSY: PartitionId = PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: 9 };
    const IDLE: PartitionId = PartitionId { first_hash: 10, last_hash: 19, ..BUSY };

    /// Has one segment for each of the batches 1 to 4.
    fn create_log() -> LogManifest {
        let writer = NodeInstance { node_id: "host".into(), boot_id: BootId(1) };
        let segments = (1..=4).map(BatchIndex).map(|batch| SegmentReference {
            first_batch: batch,
            last_batch: batch,
            ..Default::default()
        });
        let log = LogManifest::new(LogId(1), writer, Vec::new(), 750);
        LogChange::AddSegments(segments.collect()).apply(&log).unwrap()
    }

    /// Prunes through `last_batch`, which has a record of `BUSY`, and describes the batches from `first_batch` on.
    fn prune_log(log: &LogManifest, first_batch: u64, last_batch: u64) -> LogManifest {
        let mut records = PrunedRecords::new(BatchIndex(first_batch));
        records.add_record(BUSY, LogPosition { epoch: Epoch(1), batch: BatchIndex(last_batch) });
        let change = LogChange::PruneSegments { through_index: BatchIndex(last_batch), records };
        let pruned = change.apply(log).unwrap();
        assert_eq!(change.apply(&pruned).as_ref(), Ok(&pruned));
        pruned
    }

    fn classify_replay(log: &LogManifest, partition: PartitionId, start_batch: u64) -> PrunedReplay {
        let claim = PartitionChange::Claim {
            previous_epoch: Epoch(0),
            previous_log_end: None,
            node_id: "host".into(),
            log_id: log.log_id,
            first_batch: BatchIndex(1),
            key_lifetime: None,
        };
        let mut leaf = claim.apply(&PartitionManifest::new(partition)).unwrap();
        leaf.checkpoint.replay_start = LogPosition { epoch: Epoch(1), batch: BatchIndex(start_batch) };
        log.classify_pruned_replay(&leaf)
    }

    #[test]
    fn an_idle_partition_differs_from_an_outdated_manifest() {
        let log = prune_log(&prune_log(&create_log(), 1, 1), 2, 3);
        assert_eq!(classify_replay(&log, IDLE, 1), PrunedReplay::Empty);
        assert_eq!(classify_replay(&log, BUSY, 3), PrunedReplay::Outdated);
        assert_eq!(classify_replay(&log, PartitionId { last_hash: 4, ..BUSY }, 3), PrunedReplay::Outdated);
        assert_eq!(classify_replay(&log, BUSY, 4), PrunedReplay::Empty);
    }

    #[test]
    fn batches_that_were_pruned_without_a_description_are_unknown() {
        let rewritten_by_version_3 = LogManifest { pruned_records: None, ..prune_log(&create_log(), 1, 1) };
        assert_eq!(classify_replay(&rewritten_by_version_3, IDLE, 1), PrunedReplay::Unknown);
        for log in [rewritten_by_version_3, create_log()].map(|log| prune_log(&log, 2, 3)) {
            assert_eq!(classify_replay(&log, IDLE, 1), PrunedReplay::Unknown);
            assert_eq!(classify_replay(&log, IDLE, 2), PrunedReplay::Empty);
        }
    }

    #[test]
    fn a_message_has_the_encoding_of_protocol_version_3() {
        let log = prune_log(&create_log(), 1, 3);
        let LogManifest { log_id, writer, failure_timeout_ms, ensemble, archived_index, segments, .. } = &log;
        let fields = (log_id, writer, failure_timeout_ms, ensemble, archived_index, segments, log.end_index);
        let encoded = encode_versioned(1, &log);
        assert_eq!(encoded, encode_versioned(1, &fields));
        assert_eq!(decode_versioned(1, &encoded), Ok(LogManifest { pruned_records: None, ..log }));
    }
}
