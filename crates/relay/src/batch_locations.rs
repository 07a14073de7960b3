//! The in-memory index from batches to their entries in data files.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use pindb_protocol::{BatchIndex, LogId};

use crate::frame::Entry;

/// Reading this many bytes of other logs costs less than a second read.
const MAX_READ_GAP_BYTES: u32 = 32 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Location {
    pub file_number: u16,
    pub offset: u32,
    pub byte_count: u32,
}

impl Location {
    /// Whether one read should cover both this entry and `next`.
    pub fn is_shortly_before(&self, next: &Self) -> bool {
        let gap_bytes = next.offset.checked_sub(self.offset + self.byte_count);
        self.file_number == next.file_number && gap_bytes.is_some_and(|bytes| bytes <= MAX_READ_GAP_BYTES)
    }
}

#[derive(Default)]
pub(crate) struct BatchLocations {
    logs: BTreeMap<LogId, BTreeMap<BatchIndex, Location>>,
    /// Indexed by file number.
    file_batch_counts: Vec<u32>,
    batch_count: usize,
}

impl BatchLocations {
    pub fn insert_entry(&mut self, file_number: u16, entry: Entry) {
        let file_index = usize::from(file_number);
        if self.file_batch_counts.len() <= file_index {
            self.file_batch_counts.resize(file_index + 1, 0);
        }
        self.file_batch_counts[file_index] += 1;
        self.batch_count += 1;
        let location =
            Location { file_number, offset: entry.offset as u32, byte_count: entry.byte_count as u32 };
        if let Some(replaced) = self.logs.entry(entry.log_id).or_default().insert(entry.index, location) {
            self.release_location(replaced);
        }
    }

    fn release_location(&mut self, location: Location) {
        self.file_batch_counts[usize::from(location.file_number)] -= 1;
        self.batch_count -= 1;
    }

    pub fn trim_log(&mut self, log_id: LogId, through_index: BatchIndex) {
        let Some(mut trimmed) = self.logs.remove(&log_id) else { return };
        if trimmed.last_key_value().is_some_and(|(&last_index, _)| last_index > through_index) {
            self.logs.insert(log_id, trimmed.split_off(&through_index.next()));
        }
        trimmed.into_values().for_each(|location| self.release_location(location));
    }

    pub fn get_batch_count(&self) -> usize {
        self.batch_count
    }

    pub fn is_file_referenced(&self, file_number: u16) -> bool {
        self.file_batch_counts.get(usize::from(file_number)).is_some_and(|&count| count > 0)
    }

    /// Yields the batches from `first_index` up to the first one that is missing.
    pub fn iterate_consecutive(
        &self,
        log_id: LogId,
        first_index: BatchIndex,
    ) -> impl Iterator<Item = (BatchIndex, Location)> {
        let stored = self.logs.get(&log_id).into_iter().flat_map(move |log| log.range(first_index..));
        stored.zip(0..).map_while(move |((&index, &location), distance)| {
            (index.0 - first_index.0 == distance).then_some((index, location))
        })
    }

    /// The last run of consecutive batches of each log. Whatever precedes a gap was trimmed.
    pub fn get_last_ranges(&self) -> BTreeMap<LogId, RangeInclusive<BatchIndex>> {
        let get_last_range = |log: &BTreeMap<BatchIndex, Location>| {
            let last_index = *log.last_key_value()?.0;
            let run =
                log.keys().rev().zip(0..).take_while(|(index, distance)| last_index.0 - index.0 == *distance);
            Some(*run.last()?.0..=last_index)
        };
        self.logs.iter().filter_map(|(&log_id, log)| Some((log_id, get_last_range(log)?))).collect()
    }
}
