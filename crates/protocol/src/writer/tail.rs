//! The writer's copy of its unarchived batches.

use std::collections::VecDeque;
use std::time::Duration;

use super::fair_queue::ByteCounts;
use crate::{Batch, BatchIndex};

#[derive(Clone, Debug)]
struct TailBatch {
    batch: Batch,
    creation_time: Duration,
    /// The size of the whole log up to and including this batch.
    end_offsets: ByteCounts,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Tail {
    archived_index: BatchIndex,
    archived_offsets: ByteCounts,
    batches: VecDeque<TailBatch>,
}

impl Tail {
    pub fn get_archived_index(&self) -> BatchIndex {
        self.archived_index
    }

    pub fn get_last_index(&self) -> BatchIndex {
        BatchIndex(self.archived_index.0 + self.batches.len() as u64)
    }

    fn get_batch(&self, index: BatchIndex) -> Option<&TailBatch> {
        self.batches.get(index.0.checked_sub(self.archived_index.0 + 1)? as usize)
    }

    pub fn get_creation_time(&self, index: BatchIndex) -> Option<Duration> {
        self.get_batch(index).map(|batch| batch.creation_time)
    }

    /// The size of the log up to `index`, which is clamped to the tail.
    pub fn get_end_offsets(&self, index: BatchIndex) -> ByteCounts {
        self.get_batch(index.min(self.get_last_index()))
            .map_or(self.archived_offsets, |batch| batch.end_offsets)
    }

    /// The size of the unarchived batches after `previous_index`, up to `last_index`.
    pub fn count_bytes(&self, previous_index: BatchIndex, last_index: BatchIndex) -> ByteCounts {
        let start = self.get_end_offsets(previous_index.min(last_index));
        let end = self.get_end_offsets(last_index);
        ByteCounts { total: end.total - start.total, fragments: end.fragments - start.fragments }
    }

    /// Adds the next batch without its payload, which `set_last_batch` must supply before anything reads it.
    pub fn push_batch(&mut self, now: Duration, size: ByteCounts) {
        let batch = Batch { index: self.get_last_index().next(), payload: Default::default() };
        let start = self.get_end_offsets(self.get_last_index());
        let end_offsets =
            ByteCounts { total: start.total + size.total, fragments: start.fragments + size.fragments };
        self.batches.push_back(TailBatch { batch, creation_time: now, end_offsets });
    }

    pub fn set_last_batch(&mut self, batch: Batch) {
        assert_eq!(batch.index, self.get_last_index());
        self.batches.back_mut().expect("the tail has the batch").batch = batch;
    }

    /// The batches after `previous_index`, up to `last_index` or until they reach `max_bytes`.
    pub fn clone_batches(
        &self,
        previous_index: BatchIndex,
        last_index: BatchIndex,
        max_bytes: u64,
    ) -> Vec<Batch> {
        let end_offset = self.get_end_offsets(previous_index).total + max_bytes;
        let range = (previous_index.0 - self.archived_index.0) as usize
            ..(last_index.0 - self.archived_index.0) as usize;
        let size_limit = self.batches.partition_point(|batch| batch.end_offsets.total < end_offset) + 1;
        self.batches.range(range.start..range.end.min(size_limit)).map(|batch| batch.batch.clone()).collect()
    }

    pub fn truncate(&mut self, last_index: BatchIndex) {
        self.batches.truncate((last_index.0 - self.archived_index.0) as usize);
        self.batches.shrink_to_fit();
    }

    pub fn trim(&mut self, archived_index: BatchIndex) {
        self.archived_offsets = self.get_end_offsets(archived_index);
        self.batches.drain(..(archived_index.0 - self.archived_index.0) as usize);
        self.archived_index = archived_index;
    }
}
