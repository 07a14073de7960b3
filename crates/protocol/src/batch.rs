//! Batches and their entries. A payload is a version byte, then each entry's header and data.

use std::fmt::Display;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BatchIndex, DecodeError, EntityKey, EntityMetadata, Epoch, LogRecord, PartitionId};

const BATCH_FORMAT_VERSION: u8 = 1;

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
    /// Iterates the entries without copying their data. The iterator ends after its first error.
    pub fn decode_entries(&self) -> impl Iterator<Item = Result<Entry, DecodeError>> + '_ {
        let mut remainder = match self.payload.split_first() {
            Some((&BATCH_FORMAT_VERSION, entries)) => Ok(entries),
            Some((&found, _)) => {
                Err(DecodeError::UnsupportedVersion { found, supported: BATCH_FORMAT_VERSION })
            }
            None => Err(DecodeError::Malformed("the batch payload is empty".into())),
        };
        let mut previous_key = None;
        std::iter::from_fn(move || match std::mem::replace(&mut remainder, Ok(&[])) {
            Ok([]) => None,
            Ok(encoded) => Some(self.decode_entry(encoded, previous_key.take()).map(|(entry, rest)| {
                (remainder, previous_key) = (Ok(rest), Some(entry.key.clone()));
                entry
            })),
            Err(error) => Some(Err(error)),
        })
    }

    fn decode_entry<'a>(
        &self,
        encoded: &'a [u8],
        previous_key: Option<EntityKey>,
    ) -> Result<(Entry, &'a [u8]), DecodeError> {
        let create_error =
            |error: &dyn Display| DecodeError::Malformed(format!("entry of batch {}: {error}", self.index));
        let ((class, name, partition, epoch, metadata, offset, is_last, data), rest) =
            postcard::take_from_bytes::<(&str, &str, _, _, _, _, _, &[u8])>(encoded)
                .map_err(|error| create_error(&error))?;
        let key = match previous_key {
            Some(key) if key.name() == name && key.class() == class => key,
            _ => EntityKey::new(class, name).map_err(|error| create_error(&error))?,
        };
        let data = self.payload.slice_ref(data);
        Ok((Entry { key, partition, epoch, metadata, offset, is_last, data }, rest))
    }
}

/// Encodes batches. Its buffer is reused from one batch to the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BatchBuilder {
    buffer: Vec<u8>,
}

impl Default for BatchBuilder {
    fn default() -> Self {
        Self { buffer: vec![BATCH_FORMAT_VERSION] }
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
}
