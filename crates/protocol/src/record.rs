//! One commit of one entity, or consecutive commits with one set of page deltas.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{EntityKey, EntityMetadata, Epoch, PartitionId};

/// The page size of every entity database.
pub const PAGE_BYTES: usize = 4096;

/// The start of a page that marks a region outside the SQLite file. The last byte is the format version.
pub const MARKER_MAGIC: &[u8; 16] = b"pindb marker\0\0\0\x01";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogRecord {
    pub key: EntityKey,
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub metadata: EntityMetadata,
    /// Encoded byte-range page deltas against the previous record, after the commits' events if they have any.
    pub deltas: Bytes,
}
