//! Checks R1 to R3, R5, R8, R10 and R12 on the messages between writers and relays.
//!
//! Five copies hide most mistakes from clients until several faults coincide. These checks report a missing copy
//! when it goes missing.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use pindb_protocol::partition_manifest::LogRange;
use pindb_protocol::{
    Batch, BatchIndex, CommitFlags, EntityKey, Entry, Epoch, LogId, LogManifest, MetadataFormat, NodeId,
    PartitionId, RelayMessage, RelayResponse, WRITE_QUORUM, WriterMessage,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{ObjectChecker, Violation, ensure};

#[derive(Debug, Default)]
struct ObservedLog {
    has_format_2: bool,
    /// For each batch, its digest and the size of the log up to its end.
    batches: BTreeMap<BatchIndex, (u64, u64)>,
    /// The batch with the last fragment of each entity's sequence.
    record_indexes: BTreeMap<(EntityKey, u64), BatchIndex>,
    /// The last batch with an entry of each partition and epoch.
    epoch_end_indexes: BTreeMap<(PartitionId, Epoch), BatchIndex>,
    acknowledged_indexes: BTreeMap<NodeId, BatchIndex>,
    confirmed_index: BatchIndex,
}

/// The batches of one log that a relay's disk must hold.
#[derive(Debug)]
pub struct RequiredBatches {
    pub log_id: LogId,
    pub indexes: RangeInclusive<BatchIndex>,
    digests: Vec<u64>,
}

impl RequiredBatches {
    pub fn check_payloads<'a>(&self, payloads: impl Iterator<Item = &'a [u8]>) -> Result<(), Violation> {
        ensure(payloads.map(xxh3_64).eq(self.digests.iter().copied()), || {
            format!("R2: a power loss would lose part of {:?} of log {}", self.indexes, self.log_id)
        })
    }
}

#[derive(Debug, Default)]
pub struct ReplicationChecker {
    logs: BTreeMap<LogId, ObservedLog>,
    /// Whether any log has had metadata of format 2.
    pub has_format_2: bool,
}

impl ReplicationChecker {
    pub fn check_relay_message(
        &mut self,
        message: &RelayMessage,
        objects: &ObjectChecker,
        max_unarchived_bytes: u64,
    ) -> Result<(), Violation> {
        let (log_id, archived_index, batches) = match *message {
            RelayMessage::Append { log_id, archived_index, ref batches, .. } => {
                (log_id, archived_index, &batches[..])
            }
            RelayMessage::Heartbeat { log_id, archived_index, .. } => (log_id, archived_index, &[][..]),
            RelayMessage::Closed { log_id } => {
                return ensure(objects.get_log(log_id).is_closed(), || {
                    format!("R10: log {log_id} is not closed")
                });
            }
            _ => return Ok(()),
        };
        let recorded_index = objects.get_log(log_id).archived_index;
        ensure(archived_index <= recorded_index, || {
            format!(
                "R10: log {log_id} is trimmed to batch {archived_index} and archived to batch {recorded_index}"
            )
        })?;
        let log = self.logs.entry(log_id).or_default();
        for batch in batches {
            log.check_batch(batch).map_err(|violation| format!("{violation} in log {log_id}"))?;
            self.has_format_2 |= log.has_format_2;
            let unarchived_bytes =
                log.get_end_offset(batch.index).saturating_sub(log.get_end_offset(recorded_index));
            ensure(unarchived_bytes <= max_unarchived_bytes, || {
                format!("R12: log {log_id} has {unarchived_bytes} unarchived bytes")
            })?;
        }
        Ok(())
    }

    pub fn record_writer_message(&mut self, relay: &NodeId, message: &WriterMessage) {
        if let RelayResponse::Appended(progress)
        | RelayResponse::AppendedWithLease { progress, .. }
        | RelayResponse::LeaseGranted { progress, .. } = message.response
        {
            let index = self
                .logs
                .entry(message.log_id)
                .or_default()
                .acknowledged_indexes
                .entry(relay.clone())
                .or_default();
            *index = progress.durable_index.max(*index);
        }
    }

    /// Checks a record that the writer of `manifest`'s log has confirmed.
    pub fn check_confirmation(
        &mut self,
        manifest: &LogManifest,
        key: &EntityKey,
        sequence: u64,
    ) -> Result<(), Violation> {
        let log = self.logs.entry(manifest.log_id).or_default();
        let index = log.record_indexes.remove(&(key.clone(), sequence));
        let index = index
            .ok_or_else(|| format!("P1: sequence {sequence} of {key} is confirmed and was never sent"))?;
        log.confirmed_index = log.confirmed_index.max(index);
        self.check_copies(manifest)
    }

    /// Everything confirmed must be archived or, in an open log, on three members of the recorded ensemble.
    pub fn check_copies(&self, manifest: &LogManifest) -> Result<(), Violation> {
        let Some(log) = self.logs.get(&manifest.log_id) else { return Ok(()) };
        let members = manifest.ensemble.members.iter().filter(|_| !manifest.is_closed());
        let copy_count = members
            .filter(|member| log.acknowledged_indexes.get(&member.node_id) >= Some(&log.confirmed_index))
            .count();
        ensure(log.confirmed_index <= manifest.archived_index || copy_count >= WRITE_QUORUM, || {
            format!(
                "P1: the confirmed batch {} of log {} has {copy_count} copies",
                log.confirmed_index, manifest.log_id
            )
        })
    }

    /// Lets the log be closed without the batches that it has confirmed so far.
    pub fn discard_confirmations(&mut self, log_id: LogId) {
        self.logs.entry(log_id).or_default().confirmed_index = BatchIndex::default();
    }

    /// A range that its owner has handed over must hold every entry of its epoch.
    pub fn check_range_end(&self, range: LogRange) -> Result<(), Violation> {
        let end_index = self
            .logs
            .get(&range.log_id)
            .and_then(|log| log.epoch_end_indexes.get(&(range.partition, range.epoch)));
        ensure(end_index.copied() <= range.last_batch, || format!("R9: {range:?} omits batch {end_index:?}"))
    }

    pub fn list_confirmed_indexes(&self) -> Vec<(LogId, BatchIndex)> {
        self.logs.iter().map(|(log_id, log)| (*log_id, log.confirmed_index)).collect()
    }

    /// What `relay` has acknowledged of open logs, apart from what is archived.
    pub fn list_required_batches(&self, relay: &NodeId, objects: &ObjectChecker) -> Vec<RequiredBatches> {
        let find_batches = |(&log_id, log): (&LogId, &ObservedLog)| {
            let manifest = objects.get_log(log_id);
            let indexes = manifest.archived_index.next()..=*log.acknowledged_indexes.get(relay)?;
            (!manifest.is_closed() && !indexes.is_empty()).then(|| {
                let digests = log.batches.range(indexes.clone()).map(|(_, (digest, _))| *digest).collect();
                RequiredBatches { log_id, indexes, digests }
            })
        };
        self.logs.iter().filter_map(find_batches).collect()
    }
}

impl ObservedLog {
    fn get_end_offset(&self, index: BatchIndex) -> u64 {
        self.batches.range(..=index).next_back().map_or(0, |(_, (_, end_offset))| *end_offset)
    }

    fn check_batch(&mut self, batch: &Batch) -> Result<(), Violation> {
        let digest = xxh3_64(&batch.payload);
        if let Some((first_digest, _)) = self.batches.get(&batch.index) {
            return ensure(*first_digest == digest, || format!("R3: batch {} has two payloads", batch.index));
        }
        self.batches.insert(
            batch.index,
            (digest, self.get_end_offset(batch.index) + batch.get_content_bytes() as u64),
        );
        for entry in batch.decode_entries() {
            let entry = entry.map_err(|error| error.to_string())?;
            self.has_format_2 |= entry.metadata.format == MetadataFormat::V2;
            self.epoch_end_indexes.insert((entry.partition, entry.epoch), batch.index);
            let Entry { key, metadata, is_last, .. } = entry;
            let is_mergeable = metadata.flags.contains(CommitFlags::IS_MERGEABLE) && metadata.exists();
            ensure(metadata.merged_count == 0 || is_mergeable, || {
                format!("merge: {key} has a range with {metadata:?}")
            })?;
            let sequences = (metadata.get_first_sequence().0..=metadata.sequence.0).filter(|_| is_last);
            self.record_indexes.extend(sequences.map(|sequence| ((key.clone(), sequence), batch.index)));
        }
        Ok(())
    }
}
