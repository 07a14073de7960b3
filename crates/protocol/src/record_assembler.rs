//! Reassembly of fragments into records.

use std::collections::BTreeMap;

use crate::{EntityKey, Entry, LogRecord, Sequence};

/// An entry does not continue the entries before it. This is expected if reading starts inside a commit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the fragment at offset {offset} of {key}, sequence {sequence}, does not follow its predecessor")]
pub struct FragmentGap {
    pub key: EntityKey,
    pub sequence: Sequence,
    pub offset: u64,
}

/// Joins entries that it is given in log order. A commit whose last fragment never arrives yields nothing.
#[derive(Clone, Debug, Default)]
pub struct RecordAssembler {
    incomplete: BTreeMap<EntityKey, (Entry, Vec<u8>)>,
}

impl RecordAssembler {
    /// Returns the record that `entry` completes. An entry at offset 0 discards its entity's incomplete commit.
    pub fn push_entry(&mut self, entry: Entry) -> Result<Option<LogRecord>, FragmentGap> {
        let mut prefix = match self.incomplete.remove(&entry.key) {
            _ if entry.offset == 0 => Vec::new(),
            Some((previous, prefix))
                if (previous.epoch, previous.metadata) == (entry.epoch, entry.metadata)
                    && prefix.len() as u64 == entry.offset =>
            {
                prefix
            }
            _ => {
                return Err(FragmentGap {
                    key: entry.key,
                    sequence: entry.metadata.sequence,
                    offset: entry.offset,
                });
            }
        };
        if !entry.is_last {
            prefix.extend_from_slice(&entry.data);
            self.incomplete.insert(entry.key.clone(), (entry, prefix));
            return Ok(None);
        }
        let deltas = if prefix.is_empty() {
            entry.data
        } else {
            prefix.extend_from_slice(&entry.data);
            prefix.into()
        };
        let Entry { key, partition, epoch, metadata, .. } = entry;
        Ok(Some(LogRecord { key, partition, epoch, metadata, deltas }))
    }
}
