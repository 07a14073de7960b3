//! A host's copies of the results of keyed requests that have only read a name without a database.
//!
//! No commit holds such a result. The copy outlives the eviction of its entity and the split of its partition, and a
//! planned move sends it to the successor.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_protocol::{EntityKey, PartitionId, PlacementGroup, Sequence, decode_versioned, encode_versioned};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{Fingerprint, Progress, ResultRow};
use crate::host::Host;

/// The results may use the size of the page cache divided by this. Beyond that, the oldest are forgotten.
const CACHE_SIZE_DIVISOR: u64 = 16;
/// The memory of a result without its body and its entity's name.
const RESULT_OVERHEAD_BYTES: usize = 384;
const CHUNK_VERSION: u8 = 1;
const TRANSFER_CHUNK_BYTES: usize = 1 << 20;

/// The entity's group and partition hash, and a hash of its name and the idempotency key.
type ResultId = (PlacementGroup, u64, u128);

#[derive(Clone, Serialize, Deserialize)]
struct ReadResult {
    key: EntityKey,
    key_hash: u128,
    request_hash: i64,
    sequence: Sequence,
    time_ms: u64,
    body: Bytes,
}

impl ReadResult {
    fn get_byte_count(&self) -> usize {
        RESULT_OVERHEAD_BYTES + self.key.name().len() + self.body.len()
    }
}

#[derive(Default)]
struct ResultTable {
    results: BTreeMap<ResultId, ReadResult>,
    ids_by_time: BTreeSet<(u64, ResultId)>,
    byte_count: usize,
}

impl ResultTable {
    fn remove_oldest_results(&mut self, host: &Host) {
        while let Some(&(time_ms, id)) = self.ids_by_time.first()
            && (self.byte_count as u64 > (host.config.get_cache_mib() << 20) / CACHE_SIZE_DIVISOR
                || !host.is_within_min_key_lifetime(time_ms))
        {
            self.ids_by_time.pop_first();
            self.byte_count -= self.results.remove(&id).map_or(0, |result| result.get_byte_count());
        }
    }
}

#[derive(Default)]
pub(crate) struct ReadResults(Mutex<ResultTable>);

impl ReadResults {
    fn insert_result(&self, host: &Host, result: ReadResult) {
        let name_hash = xxh3_128(result.key.name().as_bytes());
        let id = (result.key.placement_group(), result.key.partition_hash(), result.key_hash ^ name_hash);
        let mut table = self.0.lock();
        if !table.results.contains_key(&id) {
            table.byte_count += result.get_byte_count();
            table.ids_by_time.insert((result.time_ms, id));
            table.results.insert(id, result);
            table.remove_oldest_results(host);
        }
    }

    /// Returns the oldest result first.
    fn list_results(&self, group: PlacementGroup, hashes: RangeInclusive<u64>) -> Vec<ReadResult> {
        let ids = (group, *hashes.start(), 0)..=(group, *hashes.end(), u128::MAX);
        let mut results: Vec<_> =
            self.0.lock().results.range(ids).map(|(_, result)| result.clone()).collect();
        results.sort_by_key(|result| result.time_ms);
        results
    }

    /// Each of `rows` must be a success.
    pub fn insert_rows(&self, host: &Host, key: &EntityKey, rows: &[ResultRow]) {
        for row in rows {
            let result = ReadResult {
                key: key.clone(),
                key_hash: row.fingerprint.key_hash,
                request_hash: row.fingerprint.request_hash,
                sequence: Sequence(row.sequence as u64),
                time_ms: host.environment.get_wall_time_ms(),
                body: row.body.clone(),
            };
            self.insert_result(host, result);
        }
    }

    pub fn list_rows(&self, key: &EntityKey) -> Vec<ResultRow> {
        let results = self.list_results(key.placement_group(), key.partition_hash()..=key.partition_hash());
        let create_row = |ReadResult { key_hash, request_hash, sequence, time_ms, body, .. }| {
            let fingerprint = Fingerprint::from_hashes(key_hash, request_hash);
            ResultRow::new(fingerprint, Progress::Succeeded(body), sequence, time_ms)
        };
        results.into_iter().map(create_row).collect()
    }

    pub fn remove_expired_results(&self, host: &Host) {
        self.0.lock().remove_oldest_results(host);
    }

    pub fn export_chunks(&self, partition: PartitionId) -> Vec<Bytes> {
        let results = self.list_results(partition.group, partition.first_hash..=partition.last_hash);
        let mut byte_count = 0;
        let chunks = results.chunk_by(|previous, _| {
            byte_count = byte_count % TRANSFER_CHUNK_BYTES + previous.get_byte_count();
            byte_count < TRANSFER_CHUNK_BYTES
        });
        chunks.map(|chunk| encode_versioned(CHUNK_VERSION, &chunk)).collect()
    }

    pub fn import_chunk(&self, host: &Host, chunk: &[u8]) {
        match decode_versioned::<Vec<ReadResult>>(CHUNK_VERSION, chunk) {
            Ok(results) => results.into_iter().for_each(|result| self.insert_result(host, result)),
            Err(error) => tracing::warn!(%error, "cannot decode the read results of a moved partition"),
        }
    }
}
