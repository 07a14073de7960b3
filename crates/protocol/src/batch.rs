//! Batches and their entries.
//!
//! ```text
//! payload = version 1: u8, entries | version 2: u8, a zstd frame of the entries
//! entries = (postcard header, data)*
//! ```
//!
//! A frame refers to no earlier batch, because a recovery starts to read wherever the archive ends.

use std::cell::RefCell;
use std::fmt::Display;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::{BatchIndex, DecodeError, EntityKey, EntityMetadata, Epoch, LogRecord, PartitionId};

const PLAIN_FORMAT_VERSION: u8 = 1;
const COMPRESSED_FORMAT_VERSION: u8 = 2;
const COMPRESSION_LEVEL: i32 = 1;
/// Bounds the allocation for a damaged frame. The writer's settings keep a batch below this size.
const MAX_CONTENT_BYTES: usize = 1 << 20;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the compression level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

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

impl Batch {
    /// The size of the payload without compression.
    pub fn get_content_bytes(&self) -> usize {
        match self.payload.split_first() {
            Some((&COMPRESSED_FORMAT_VERSION, frame)) => 1 + read_content_bytes(frame).unwrap_or(frame.len()),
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
            Some((&PLAIN_FORMAT_VERSION, _)) => Ok(self.payload.slice(1..)),
            Some((&COMPRESSED_FORMAT_VERSION, frame)) => {
                let content_bytes = read_content_bytes(frame)
                    .ok_or_else(|| self.report_malformed("the zstd frame has no valid content size"))?;
                let content =
                    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(frame, content_bytes));
                content.map(Bytes::from).map_err(|error| self.report_malformed(error))
            }
            Some((&found, _)) => {
                Err(DecodeError::UnsupportedVersion { found, supported: COMPRESSED_FORMAT_VERSION })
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
        let ((class, name, partition, epoch, metadata, offset, is_last, data), rest) =
            postcard::take_from_bytes::<(&str, &str, _, _, _, _, _, &[u8])>(&content[start_offset..])
                .map_err(|error| self.report_malformed(error))?;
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

fn read_content_bytes(frame: &[u8]) -> Option<usize> {
    let content_bytes = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    usize::try_from(content_bytes).ok().filter(|&bytes| bytes <= MAX_CONTENT_BYTES)
}

/// Encodes batches. Its buffer is reused from one batch to the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchBuilder {
    buffer: Vec<u8>,
}

impl Default for BatchBuilder {
    fn default() -> Self {
        Self { buffer: vec![PLAIN_FORMAT_VERSION] }
    }
}

impl BatchBuilder {
    pub fn push_record(&mut self, record: &LogRecord) {
        self.push_fragment(record, 0..record.deltas.len());
    }

    /// Adds `record.deltas[range]` as one entry.
    pub fn push_fragment(&mut self, record: &LogRecord, range: std::ops::Range<usize>) {
        let is_last = range.end == record.deltas.len();
        let header = (
            &record.key,
            record.partition,
            record.epoch,
            record.metadata,
            range.start as u64,
            is_last,
            range.len(),
        );
        postcard::to_extend(&header, &mut self.buffer).expect("serialization into memory cannot fail");
        self.buffer.extend_from_slice(&record.deltas[range]);
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.len() == 1
    }

    /// Returns the entries that were added since the last call, in an allocation of their exact size.
    pub fn finish_batch(&mut self, index: BatchIndex) -> Batch {
        let payload = Bytes::copy_from_slice(&self.buffer);
        self.buffer.truncate(1);
        Batch { index, payload }
    }

    /// Like `finish_batch`, but compresses the entries if that makes them smaller.
    pub fn finish_compressed_batch(&mut self, index: BatchIndex) -> Batch {
        let entries = &self.buffer[1..];
        if entries.len() <= MAX_CONTENT_BYTES
            && let Ok(frame) = COMPRESSOR.with_borrow_mut(|context| context.compress(entries))
            && frame.len() < entries.len()
        {
            self.buffer.truncate(1);
            return Batch { index, payload: [&[COMPRESSED_FORMAT_VERSION], &frame[..]].concat().into() };
        }
        self.finish_batch(index)
    }
}
