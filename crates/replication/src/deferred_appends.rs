//! Reserved records that have found the log's writer locked.
//!
//! The writer stays locked while it merges and compresses a batch, and a busy entity would lose that time. So its record
//! waits here for the next holder of the lock, and its next group takes over the rest of the reservation.

use std::time::Duration;

use pindb_protocol::{EntityKey, LogRecord};

pub(crate) struct DeferredAppend<T> {
    pub record: LogRecord,
    pub reserved_bytes: u64,
    pub queue_time: Duration,
    pub token: T,
}

/// Takes the unused part of the reservation of `key`'s latest record in `appends`, if that is at least `min_bytes`.
pub(crate) fn take_unused_bytes<T>(
    appends: &mut [DeferredAppend<T>],
    key: &EntityKey,
    min_bytes: u64,
) -> Option<u64> {
    let append = appends.iter_mut().rfind(|append| append.record.key == *key)?;
    let unused_bytes = Some(append.reserved_bytes - append.record.deltas.len() as u64)
        .filter(|bytes| *bytes >= min_bytes)?;
    append.reserved_bytes -= unused_bytes;
    Some(unused_bytes)
}

#[cfg(test)]
mod tests {
    use pindb_protocol::{Epoch, PartitionId, PlacementGroup};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn an_entity_holds_exactly_what_the_writer_has_reserved_for_it() {
        const MAX_BYTES: u64 = 1000;
        let (mut random, mut appends) = (StdRng::seed_from_u64(0), Vec::new());
        let (mut writer_bytes, mut inherited_count) = ([0; 3], 0);
        let keys = ["a", "b", "c"].map(|name| EntityKey::new("Flight", name).unwrap());
        for _ in 0..500 {
            let index = random.random_range(0..keys.len());
            let inherited_bytes = take_unused_bytes(&mut appends, &keys[index], MAX_BYTES / 2);
            assert!(inherited_bytes.is_none_or(|bytes| bytes >= MAX_BYTES / 2));
            writer_bytes[index] += inherited_bytes.map_or(MAX_BYTES, |_| 0);
            inherited_count += usize::from(inherited_bytes.is_some());
            let record = LogRecord {
                key: keys[index].clone(),
                partition: PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX },
                epoch: Epoch(1),
                metadata: Default::default(),
                deltas: vec![0; random.random_range(0..300)].into(),
            };
            let reserved_bytes = inherited_bytes.unwrap_or(MAX_BYTES);
            appends.push(DeferredAppend { record, reserved_bytes, queue_time: Duration::ZERO, token: index });
        }
        for append in appends {
            assert!(append.record.deltas.len() as u64 <= append.reserved_bytes);
            writer_bytes[append.token] -= append.reserved_bytes;
        }
        assert_eq!((writer_bytes, inherited_count > 250), ([0; 3], true));
    }
}
