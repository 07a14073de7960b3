//! The disk log's bookkeeping: its files, its queue and its space. Nothing here performs I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pindb_protocol::{BatchIndex, LogId};

use crate::batch_locations::BatchLocations;
use crate::catalog::{CATALOG_BYTES, FileDescription, MAX_FILE_COUNT};
use crate::frame::{Entry, FRAME_HEADER_BYTES, FramePosition};
use crate::watermarks::MAX_ARCHIVED_INDEX_COUNT;
use crate::{DiskFile, SECTOR_BYTES, StoredBatch};

pub(crate) const MIN_FILE_BYTES: u64 = 1 << 20;
pub(crate) const MAX_FILE_BYTES: u64 = 32 << 20;
/// Bounds the time that one fdatasync takes.
const MAX_FRAME_BYTES: usize = MIN_FILE_BYTES as usize;

/// Bounds the index, which takes about 40 bytes for each batch.
const MAX_BATCH_COUNT: usize = 2 << 20;
/// The credit that each unused slot of the index is worth.
const CREDIT_BYTES_PER_BATCH: u64 = 2 << 10;

#[derive(Clone, Copy, Debug)]
pub struct DiskLimits {
    /// The most that all files together may take.
    pub max_disk_bytes: u64,
    /// No file is created that would leave the file system less free space than this.
    pub min_free_bytes: u64,
    /// A file is overwritten with zeros at its first reuse this many ticks after its first frame. After twice as many,
    /// that happens even if no space is needed.
    pub erasure_tick_count: u64,
}

#[derive(Clone)]
pub(crate) struct DataFile {
    pub description: FileDescription,
    pub handle: Arc<dyn DiskFile>,
    /// The tick of the first frame since the file held only zeros.
    pub first_write_tick: Option<u64>,
}

impl DataFile {
    /// Whether the file may hold a frame that was written at least `tick_count` ticks before `tick`.
    pub fn has_older_frame(&self, tick: u64, tick_count: u64) -> bool {
        self.first_write_tick.is_some_and(|write_tick| tick.saturating_sub(write_tick) >= tick_count)
    }
}

/// A frame that has its position and is not yet synced.
pub(crate) struct PendingFrame {
    pub file: DataFile,
    pub position: FramePosition,
    pub batches: Vec<StoredBatch>,
}

/// A log with batches that are queued or in the pending frame.
#[derive(Default)]
struct UnsyncedLog {
    batch_count: usize,
    last_index: BatchIndex,
    /// Batches up to this index were trimmed before they were synced, and must not keep their file in use.
    trimmed_index: BatchIndex,
}

#[derive(Default)]
pub(crate) struct State {
    /// Oldest first.
    pub full_files: Vec<DataFile>,
    /// The file that is being written, then the spare ones.
    pub writable_files: VecDeque<DataFile>,
    write_offset: usize,
    previous_file_end_offset: usize,
    pub locations: BatchLocations,
    queue: VecDeque<StoredBatch>,
    pub queued_bytes: u64,
    unsynced_logs: BTreeMap<LogId, UnsyncedLog>,
    /// The size of all data files, including those that the allocator is recycling.
    pub allocated_bytes: u64,
    /// The size of the files that the limits still allow.
    pub growth_bytes: u64,
    pub has_failed: bool,
    /// The logs that were trimmed last, oldest first.
    pub archived_indexes: Vec<(LogId, BatchIndex)>,
    pub has_unrecorded_index: bool,
    /// See [`DiskLimits::erasure_tick_count`].
    pub erasure_tick_count: u64,
}

impl State {
    pub fn iterate_files(&self) -> impl Iterator<Item = &DataFile> {
        self.full_files.iter().chain(&self.writable_files)
    }

    pub fn update_growth_bytes(&mut self, limits: DiskLimits, free_bytes: u64) {
        let unused_file_count = (MAX_FILE_COUNT - self.iterate_files().count()) as u64;
        let growth_bytes = (limits.max_disk_bytes.saturating_sub(self.allocated_bytes + CATALOG_BYTES))
            .min(free_bytes.saturating_sub(limits.min_free_bytes))
            .min(unused_file_count * MAX_FILE_BYTES);
        self.growth_bytes = growth_bytes - growth_bytes % MIN_FILE_BYTES;
    }

    /// The bytes that are queued, or written and not yet reusable.
    pub fn get_used_bytes(&self) -> u64 {
        let full_bytes: usize = self.full_files.iter().map(|file| file.description.size_bytes).sum();
        (full_bytes + self.write_offset) as u64 + self.queued_bytes
    }

    /// The space that the flusher can use without the allocator.
    pub fn get_writable_bytes(&self) -> u64 {
        let capacities = self.writable_files.iter().map(|file| file.description.get_capacity_bytes());
        (capacities.sum::<usize>() - self.write_offset) as u64
    }

    pub fn get_credit_bytes(&self) -> u64 {
        if self.has_failed {
            return 0;
        }
        let unused_slot_count =
            MAX_BATCH_COUNT.saturating_sub(self.locations.get_batch_count() + self.queue.len());
        let mirror_bytes: usize =
            self.writable_files.iter().map(|file| file.description.get_frames_offset()).sum();
        let unused_bytes = (self.allocated_bytes + self.growth_bytes)
            .saturating_sub(self.get_used_bytes() + mirror_bytes as u64);
        unused_bytes.min(unused_slot_count as u64 * CREDIT_BYTES_PER_BATCH)
    }

    pub fn enqueue_batch(&mut self, batch: StoredBatch) {
        self.queued_bytes += batch.get_entry_bytes() as u64;
        let log = self.unsynced_logs.entry(batch.log_id).or_default();
        log.batch_count += 1;
        log.last_index = log.last_index.max(batch.index);
        self.queue.push_back(batch);
    }

    pub fn set_archived_index(&mut self, log_id: LogId, index: BatchIndex) {
        let previous = self.archived_indexes.extract_if(.., |(id, _)| *id == log_id).next();
        if self.archived_indexes.len() == MAX_ARCHIVED_INDEX_COUNT {
            self.archived_indexes.remove(0);
        }
        self.archived_indexes.push((log_id, previous.map_or(index, |(_, previous)| previous.max(index))));
        self.has_unrecorded_index = true;
    }

    pub fn trim_log(&mut self, log_id: LogId, through_index: BatchIndex) {
        self.locations.trim_log(log_id, through_index);
        if let Some(log) = self.unsynced_logs.get_mut(&log_id) {
            log.trimmed_index = log.trimmed_index.max(through_index.min(log.last_index));
        }
    }

    /// Lets the allocator recycle the current file if all its batches are trimmed and they reduce the credit
    /// noticeably. The file might otherwise never become full, because no batch beyond the credit is queued.
    /// No frame may be pending.
    pub fn release_trimmed_file(&mut self) {
        if self.write_offset as u64 > self.get_credit_bytes() / 8 && self.is_current_file_unused() {
            self.close_current_file();
        }
    }

    fn is_current_file_unused(&self) -> bool {
        let is_unreferenced = |file: &DataFile| !self.locations.is_file_referenced(file.description.number);
        self.queue.is_empty() && self.writable_files.front().is_some_and(is_unreferenced)
    }

    fn is_erasure_overdue(&self, file: &DataFile, tick: u64) -> bool {
        file.has_older_frame(tick, self.erasure_tick_count.saturating_mul(2))
    }

    /// Lets the allocator erase the current file if that is overdue, unless a batch would then lack space until an
    /// earlier one is trimmed. No frame may be pending.
    pub fn release_overdue_file(&mut self, tick: u64) {
        if self.writable_files.front().is_some_and(|file| self.is_erasure_overdue(file, tick))
            && (self.writable_files.len() > 1 || self.is_current_file_unused())
        {
            self.close_current_file();
        }
    }

    /// Removes the first spare file whose erasure is overdue, and those behind it: a replay would mistake a gap
    /// between two written files for damage.
    pub fn take_overdue_spare_files(&mut self, tick: u64) -> VecDeque<DataFile> {
        let is_overdue = |&index: &usize| self.is_erasure_overdue(&self.writable_files[index], tick);
        let first_index = (1..self.writable_files.len()).find(is_overdue);
        first_index.map(|index| self.writable_files.split_off(index)).unwrap_or_default()
    }

    fn close_current_file(&mut self) {
        let Some(mut file) = self.writable_files.pop_front() else { return };
        self.previous_file_end_offset = std::mem::take(&mut self.write_offset);
        file.description.end_offset = Some(self.previous_file_end_offset);
        self.full_files.push(file);
    }

    /// Takes as many queued batches as fit in one frame. Returns `None` if no file has space.
    pub fn begin_frame(&mut self, tick: u64) -> Option<PendingFrame> {
        let min_frame_bytes = FRAME_HEADER_BYTES + self.queue.front().map_or(0, StoredBatch::get_entry_bytes);
        if self.write_offset + min_frame_bytes > self.writable_files.front()?.description.get_capacity_bytes()
        {
            self.close_current_file();
        }
        let file = self.writable_files.front_mut()?;
        file.first_write_tick.get_or_insert(tick);
        let file = file.clone();
        let max_frame_bytes = MAX_FRAME_BYTES.min(file.description.get_capacity_bytes() - self.write_offset);
        let mut frame_bytes = FRAME_HEADER_BYTES;
        let mut batches = Vec::new();
        while let Some(batch) =
            self.queue.pop_front_if(|batch| frame_bytes + batch.get_entry_bytes() <= max_frame_bytes)
        {
            frame_bytes += batch.get_entry_bytes();
            batches.push(batch);
        }
        self.queued_bytes -= (frame_bytes - FRAME_HEADER_BYTES) as u64;
        let position = FramePosition {
            salt: file.description.salt,
            offset: self.write_offset,
            previous_file_end_offset: self.previous_file_end_offset,
        };
        self.write_offset += frame_bytes.next_multiple_of(SECTOR_BYTES);
        Some(PendingFrame { file, position, batches })
    }

    /// Makes the entries of a synced frame readable.
    pub fn finish_frame(&mut self, file_number: u16, entries: Vec<Entry>) {
        for entry in entries {
            let log =
                self.unsynced_logs.get_mut(&entry.log_id).expect("the batch was counted when it was queued");
            if entry.index > log.trimmed_index {
                self.locations.insert_entry(file_number, entry);
            }
            log.batch_count -= 1;
            if log.batch_count == 0 {
                self.unsynced_logs.remove(&entry.log_id);
            }
        }
    }
}
