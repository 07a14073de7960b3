//! Batches and their entries.
//!
//! ```text
//! payload = version 1: u8, entries | version 2: u8, a zstd frame of the entries
//!         | version 3: u8, records | version 4: u8, a zstd frame of the records
//! entries = (postcard header, data)*
//! records = (postcard header with the checksum 0, data, the database's checksum: u64, little-endian)*
//! ```
//!
//! A payload refers to no earlier batch, because a recovery starts to read wherever the archive ends. Version 3 is
//! compressed on its way to the relays instead (`link_compression.rs`).

use std::fmt::Display;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::compression::{compress_frame, decompress_frame};
use crate::page_delta::shorten_checksums;
use crate::record_merge::merge_records;
use crate::{
    BatchIndex, DecodeError, EntityKey, EntityMetadata, Epoch, LogRecord, MetadataFormat, PartitionId,
};

const PLAIN_FORMAT_VERSION: u8 = 1;
const COMPRESSED_FORMAT_VERSION: u8 = 2;
pub(crate) const PLAIN_RECORDS_FORMAT_VERSION: u8 = 3;
const COMPRESSED_RECORDS_FORMAT_VERSION: u8 = 4;
/// A larger payload is compressed by itself. It would gain little from earlier ones, and relays then need not decompress it.
pub(crate) const MAX_PLAIN_RECORDS_BYTES: usize = 16 << 10;
/// The same holds for larger commits. This bounds the relays' work for each commit.
const MAX_PLAIN_BYTES_PER_COMMIT: usize = 2 << 10;
/// Bounds the allocation for a damaged frame. The writer's settings keep a batch below this size.
const MAX_CONTENT_BYTES: usize = 1 << 20;

/// The unit of replication. One index of one log never has two different payloads (R3).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub index: BatchIndex,
    /// Encoded entries. Relays do not interpret them.
    pub payload: Bytes,
}

/// A whole record, or one fragment of a record's deltas.
///
/// An entity's entries appear in its log in order of sequence and offset.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub key: EntityKey,
    pub partition: PartitionId,
    pub epoch: Epoch,
    /// The entity's metadata after the commit. Every fragment repeats it.
    pub metadata: EntityMetadata,
    /// The offset of `data` in the record's deltas.
    pub offset: u64,
    /// The commit counts only with the entry that has this flag.
    pub is_last: bool,
    pub data: Bytes,
}

impl Entry {
    pub(crate) fn is_whole_record(&self) -> bool {
        self.offset == 0 && self.is_last
    }

    /// Only a cluster of protocol version 4 has metadata of format 2, so all its nodes read that version's encodings.
    pub(crate) fn permits_compact_encoding(&self) -> bool {
        self.is_whole_record() && self.metadata.format == MetadataFormat::V2
    }

    /// Returns the data to store, for which `buffer` provides the space.
    fn encode_data<'a>(&'a self, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        let is_shortened = self.permits_compact_encoding() && shorten_checksums(&self.data, buffer).is_ok();
        if is_shortened { buffer } else { &self.data }
    }
}

impl Batch {
    /// The size of the payload without compression.
    pub fn get_content_bytes(&self) -> usize {
        match self.payload.split_first() {
            Some((&(COMPRESSED_FORMAT_VERSION | COMPRESSED_RECORDS_FORMAT_VERSION), frame)) => {
                1 + read_content_bytes(frame).unwrap_or(frame.len())
            }
            _ => self.payload.len(),
        }
    }

    /// Iterates the entries, which share one buffer. The iterator ends after its first error.
    pub fn decode_entries(&self) -> impl Iterator<Item = Result<Entry, DecodeError>> + '_ {
        let (content, error) = match self.decode_content() {
            Ok(content) => (content, None),
            Err(error) => (Bytes::new(), Some(Err(error))),
        };
        let (mut offset, mut previous_key) = (0, None);
        let entries = std::iter::from_fn(move || {
            let start_offset = std::mem::replace(&mut offset, content.len());
            (start_offset < content.len()).then(|| {
                let (entry, end_offset) = self.decode_entry(&content, start_offset, previous_key.take())?;
                (offset, previous_key) = (end_offset, Some(entry.key.clone()));
                Ok(entry)
            })
        });
        entries.chain(error)
    }

    fn decode_content(&self) -> Result<Bytes, DecodeError> {
        match self.payload.split_first() {
            Some((&(PLAIN_FORMAT_VERSION | PLAIN_RECORDS_FORMAT_VERSION), _)) => Ok(self.payload.slice(1..)),
            Some((&(COMPRESSED_FORMAT_VERSION | COMPRESSED_RECORDS_FORMAT_VERSION), frame)) => {
                let content_bytes = read_content_bytes(frame)
                    .ok_or_else(|| self.report_malformed("the zstd frame has no valid content size"))?;
                decompress_frame(frame, content_bytes)
                    .map(Bytes::from)
                    .map_err(|error| self.report_malformed(error))
            }
            Some((&found, _)) => {
                Err(DecodeError::UnsupportedVersion { found, supported: COMPRESSED_RECORDS_FORMAT_VERSION })
            }
            None => Err(self.report_malformed("the payload is empty")),
        }
    }

    /// Returns the entry at `start_offset` of `content`, and the offset of the next one.
    fn decode_entry(
        &self,
        content: &Bytes,
        start_offset: usize,
        previous_key: Option<EntityKey>,
    ) -> Result<(Entry, usize), DecodeError> {
        let input = &content[start_offset..];
        let fields = match self.payload[0] {
            PLAIN_FORMAT_VERSION | COMPRESSED_FORMAT_VERSION => {
                postcard::take_from_bytes(input).map_err(|error| error.to_string())
            }
            _ => take_record_fields(input),
        };
        let ((class, name, partition, epoch, metadata, offset, is_last, data), rest): (EntryFields<'_>, _) =
            fields.map_err(|error| self.report_malformed(error))?;
        let key = match previous_key {
            Some(key) if key.name() == name && key.class() == class => key,
            _ => EntityKey::decode(class, name).map_err(|error| self.report_malformed(error))?,
        };
        let data = content.slice_ref(data);
        Ok((Entry { key, partition, epoch, metadata, offset, is_last, data }, content.len() - rest.len()))
    }

    fn report_malformed(&self, problem: impl Display) -> DecodeError {
        DecodeError::Malformed(format!("batch {}: {problem}", self.index))
    }
}

/// The fields of [`Entry`], with the key as its class and name.
type EntryFields<'a> = (&'a str, &'a str, PartitionId, Epoch, EntityMetadata, u64, bool, &'a [u8]);

fn take_record_fields(input: &[u8]) -> Result<(EntryFields<'_>, &[u8]), String> {
    let ((partition, epoch, class, name, metadata, data, checksum), rest) =
        postcard::take_from_bytes(input).map_err(|error| error.to_string())?;
    let metadata = EntityMetadata { checksum: u64::from_le_bytes(checksum), ..metadata };
    Ok(((class, name, partition, epoch, metadata, 0, true, data), rest))
}

fn read_content_bytes(frame: &[u8]) -> Option<usize> {
    let content_bytes = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    usize::try_from(content_bytes).ok().filter(|&bytes| bytes <= MAX_CONTENT_BYTES)
}

/// Collects the entries of a batch, and encodes them. Its buffers are reused from one batch to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct BatchBuilder {
    entries: Vec<Entry>,
    payload: Vec<u8>,
    data_buffer: Vec<u8>,
}

impl BatchBuilder {
    pub fn push_record(&mut self, record: &LogRecord) {
        self.push_owned_record(record.clone());
    }

    pub(crate) fn push_owned_record(
        &mut self,
        LogRecord { key, partition, epoch, metadata, deltas }: LogRecord,
    ) {
        self.entries.push(Entry { key, partition, epoch, metadata, offset: 0, is_last: true, data: deltas });
    }

    /// Adds `record.deltas[range]` as one entry.
    pub fn push_fragment(&mut self, record: &LogRecord, range: std::ops::Range<usize>) {
        self.entries.push(Entry {
            key: record.key.clone(),
            partition: record.partition,
            epoch: record.epoch,
            metadata: record.metadata,
            offset: range.start as u64,
            is_last: range.end == record.deltas.len(),
            data: record.deltas.slice(range),
        });
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    /// Loads the entries, which other cores have written, into the CPU cache. Unlike those of encoding, these loads overlap.
    pub(crate) fn load_entries(&self) {
        const CACHE_LINE_BYTES: usize = 64;
        const MAX_LOADED_BYTES: usize = 2 << 10;
        let buffers = self.entries.iter().flat_map(|entry| [&entry.data[..], entry.key.as_bytes()]);
        let bytes = buffers.flat_map(|buffer| buffer.iter().take(MAX_LOADED_BYTES).step_by(CACHE_LINE_BYTES));
        std::hint::black_box(bytes.fold(0, |sum, byte| sum ^ byte));
    }

    /// Replaces consecutive records of one entity by one record with their range of sequences, where that is allowed.
    pub fn merge_records(&mut self) {
        merge_records(&mut self.entries);
    }

    /// Returns the entries that were added since the last call, uncompressed and in an allocation of their exact size.
    pub fn finish_batch(&mut self, index: BatchIndex) -> Batch {
        self.encode_payload(PLAIN_FORMAT_VERSION);
        Batch { index, payload: Bytes::copy_from_slice(&self.payload) }
    }

    /// Like `finish_batch`, but the batch is compressed if that makes it smaller, either here or on its way to the relays.
    pub fn finish_compressed_batch(&mut self, index: BatchIndex) -> Batch {
        let commit_count: usize =
            self.entries.iter().map(|entry| entry.metadata.merged_count as usize + 1).sum();
        let (plain_version, compressed_version, max_plain_bytes) =
            match self.entries.iter().all(Entry::permits_compact_encoding) {
                true => (
                    PLAIN_RECORDS_FORMAT_VERSION,
                    COMPRESSED_RECORDS_FORMAT_VERSION,
                    MAX_PLAIN_RECORDS_BYTES.min(commit_count * MAX_PLAIN_BYTES_PER_COMMIT),
                ),
                false => (PLAIN_FORMAT_VERSION, COMPRESSED_FORMAT_VERSION, 0),
            };
        self.encode_payload(plain_version);
        let mut payload = &self.payload;
        if (max_plain_bytes + 1..=MAX_CONTENT_BYTES).contains(&payload.len()) {
            self.data_buffer.clear();
            self.data_buffer.push(compressed_version);
            compress_frame(&payload[1..], &mut self.data_buffer);
            payload = std::cmp::min_by_key(payload, &self.data_buffer, |payload| payload.len());
        }
        Batch { index, payload: Bytes::copy_from_slice(payload) }
    }

    /// Moves `entries` into `payload`.
    fn encode_payload(&mut self, version: u8) {
        let payload = &mut self.payload;
        payload.clear();
        payload.push(version);
        for entry in self.entries.drain(..) {
            let Entry { ref key, partition, epoch, metadata, offset, is_last, .. } = entry;
            let data = entry.encode_data(&mut self.data_buffer);
            let result = if version == PLAIN_FORMAT_VERSION {
                postcard::to_extend(
                    &(key, partition, epoch, metadata, offset, is_last, data.len()),
                    &mut *payload,
                )
            } else {
                let metadata = EntityMetadata { checksum: 0, ..metadata };
                postcard::to_extend(&(partition, epoch, key, metadata, data.len()), &mut *payload)
            };
            result.expect("serialization into memory cannot fail");
            payload.extend_from_slice(data);
            if version != PLAIN_FORMAT_VERSION {
                payload.extend(metadata.checksum.to_le_bytes());
            }
        }
    }
}
