//! The disk log's public interface.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_executor::{Environment, TaskScope};
use pindb_protocol::{BatchIndex, BootId, LogId};
use tokio::sync::{Notify, oneshot};

use crate::allocator::Allocator;
use crate::catalog::{CATALOG_BYTES, COPY_NAMES, CatalogStore, MAX_BOOT_COUNT};
use crate::flusher::run_flusher;
use crate::frame::{ENTRY_HEADER_BYTES, FRAME_HEADER_BYTES, decode_entry};
use crate::mirror::get_mirror_area_bytes;
use crate::replay::{Replay, replay_files};
use crate::state::{MIN_FILE_BYTES, State};
use crate::watermarks::{RunProgress, Watermarks, is_rolled_back};
use crate::{Disk, DiskContents, DiskLimits, ExitRecord};

/// The largest payload of one batch: what fits in the smallest file.
pub const MAX_PAYLOAD_BYTES: usize = MIN_FILE_BYTES as usize
    - get_mirror_area_bytes(MIN_FILE_BYTES as usize)
    - FRAME_HEADER_BYTES
    - ENTRY_HEADER_BYTES;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBatch {
    pub log_id: LogId,
    pub index: BatchIndex,
    pub payload: Bytes,
}

impl StoredBatch {
    pub(crate) fn get_entry_bytes(&self) -> usize {
        ENTRY_HEADER_BYTES + self.payload.len()
    }
}

/// Called by the disk log's workers, with none of its locks held.
pub trait DiskLogListener: Send + Sync + 'static {
    /// `batches` are durable and readable. They are reported in the order in which they were appended.
    fn handle_synced(&self, batches: &[StoredBatch]);

    /// A write or an fdatasync failed. The disk log accepts no further batch.
    fn handle_failure(&self, error: io::Error);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskUsage {
    /// The size of all files.
    pub allocated_bytes: u64,
    /// The bytes that are queued, or written and not yet reusable.
    pub used_bytes: u64,
    pub batch_count: usize,
}

/// Every method can be called from any thread. Only `read_batches` blocks.
pub struct DiskLog {
    pub(crate) state: Mutex<State>,
    pub(crate) flusher_signal: Notify,
    pub(crate) allocator_signal: Notify,
    pub(crate) tick_count: AtomicU64,
    pub(crate) watermarks: Watermarks,
    pub(crate) progress: Mutex<RunProgress>,
    is_mirroring_enabled: AtomicBool,
    allocator: Allocator,
    tasks: TaskScope,
}

impl DiskLog {
    /// Replays what `disk` holds and durably records `boot_id` on it. `published_runs` holds results of
    /// [`Self::get_progress`] from earlier runs. A disk that lacks their frames counts as a copy. If they are unknown
    /// (`None`), or have no run of this disk despite [`Self::record_publication`], so does a disk without the exit record
    /// of its last run.
    pub async fn open(
        disk: Arc<dyn Disk>,
        limits: DiskLimits,
        boot_id: BootId,
        published_runs: Option<Vec<RunProgress>>,
        environment: Arc<dyn Environment>,
        tasks: TaskScope,
    ) -> io::Result<(Arc<Self>, DiskContents)> {
        let (worker_disk, worker_tasks) = (disk.clone(), tasks.clone());
        let open_log = async move {
            let (catalog_store, catalog) = CatalogStore::open(&*disk)?;
            let watermarks = Watermarks::open(disk.open_file(COPY_NAMES[0])?)?;
            let synced_ends = watermarks.read_synced_ends()?;
            let mut recorded_ends = Vec::from_iter(watermarks.read_acknowledged_end()?);
            recorded_ends.extend(synced_ends.iter().map(|end| end.file_end));
            let Replay { mut state, mut contents, has_copied_data_file } =
                replay_files(&*disk, catalog, &recorded_ends).await?;
            let has_own_run =
                |runs: &Vec<RunProgress>| runs.iter().any(|run| contents.boot_ids.contains(&run.boot_id));
            if published_runs.as_ref().is_none_or(has_own_run) {
                watermarks.record_publication()?;
            }
            let was_published = watermarks.has_publication_record()?;
            let published_runs = published_runs.filter(|runs| has_own_run(runs) || !was_published);
            let is_rolled_back = published_runs.map(|runs| {
                contents.boot_ids.last().is_some_and(|&last_id| is_rolled_back(last_id, &synced_ends, &runs))
            });
            contents.copied_boot_ids = watermarks
                .detect_copied_boots(&contents.boot_ids, is_rolled_back, has_copied_data_file)
                .await?;
            contents.exited_boot_ids = watermarks.read_exited_boots(&contents.boot_ids)?;
            state.archived_indexes = watermarks.read_archived_indexes()?;
            contents.archived_indexes = state.archived_indexes.iter().copied().collect();
            state.erasure_tick_count = limits.erasure_tick_count;
            let expired_count = contents.boot_ids.len().saturating_sub(MAX_BOOT_COUNT - 1);
            let boot_ids = [&contents.boot_ids[expired_count..], &[boot_id]].concat();
            let log = Arc::new(Self {
                state: Mutex::new(state),
                flusher_signal: Notify::new(),
                allocator_signal: Notify::new(),
                tick_count: AtomicU64::new(0),
                watermarks,
                progress: Mutex::new(RunProgress { boot_id, frame_count: 0 }),
                is_mirroring_enabled: AtomicBool::new(false),
                allocator: Allocator { disk, environment, limits, catalog_store, boot_ids },
                tasks,
            });
            log.allocator.record_boot(&log).await?;
            log.watermarks.record_exited_boots(&contents.exited_boot_ids)?;
            log.watermarks.reset_synced_ends(boot_id).await?;
            Ok((log, contents))
        };
        let (sender, receiver) = oneshot::channel();
        worker_disk.spawn_worker(
            "relay-replay",
            &worker_tasks,
            Box::pin(async { drop(sender.send(open_log.await)) }),
        )?;
        receiver.await.map_err(|_| io::Error::other("the relay was stopped while it read its disk"))?
    }

    /// Records that a result of [`Self::get_progress`] was published, so that [`Self::open`] detects its deletion.
    pub async fn record_publication(self: &Arc<Self>) -> io::Result<()> {
        let log = self.clone();
        self.tasks.run_blocking(move || log.watermarks.record_publication()).await
    }

    pub fn prepare_exit_record(&self) -> ExitRecord {
        self.watermarks.prepare_exit_record(self.get_progress().boot_id)
    }

    /// Gives format 2 to the files that are created or recycled from now on. Protocol version 3 cannot read them.
    pub fn enable_mirroring(&self) {
        self.is_mirroring_enabled.store(true, Ordering::Relaxed);
    }

    pub(crate) fn is_mirroring_enabled(&self) -> bool {
        self.is_mirroring_enabled.load(Ordering::Relaxed)
    }

    /// Starts to write. Call it once. The flusher runs on the relay thread, which it blocks during each sync.
    pub fn start_workers(self: &Arc<Self>, listener: Arc<dyn DiskLogListener>) -> io::Result<()> {
        let (log, flusher_listener) = (self.clone(), listener.clone());
        let flusher = async move {
            log.report_failure(run_flusher(&log, &*flusher_listener).await, &*flusher_listener)
        };
        self.tasks.to_relay_scope().spawn(flusher);
        let log = self.clone();
        let allocator = async move { log.report_failure(log.allocator.run(&log).await, &*listener) };
        self.allocator.disk.spawn_worker("relay-allocator", &self.tasks, Box::pin(allocator))
    }

    fn report_failure(&self, result: io::Result<()>, listener: &dyn DiskLogListener) {
        if let Err(error) = result {
            self.state.lock().has_failed = true;
            listener.handle_failure(error);
        }
    }

    /// Queues `batch`. Beyond the credit it waits in memory until a trim frees space, so the caller must bound
    /// its unsynced bytes.
    pub fn append_batch(&self, batch: StoredBatch) {
        assert!(batch.payload.len() <= MAX_PAYLOAD_BYTES, "a batch has {} bytes", batch.payload.len());
        self.state.lock().enqueue_batch(batch);
        self.flusher_signal.notify_one();
    }

    /// Drops the batches up to `through_index`. They may reappear after a restart.
    pub fn trim_log(&self, log_id: LogId, through_index: BatchIndex) {
        self.state.lock().trim_log(log_id, through_index);
        self.allocator_signal.notify_one();
    }

    /// Like [`Self::trim_log`], and also keeps `archived_index` for [`DiskContents::archived_indexes`].
    pub fn trim_archived_batches(&self, log_id: LogId, archived_index: BatchIndex) {
        self.state.lock().set_archived_index(log_id, archived_index);
        self.trim_log(log_id, archived_index);
    }

    /// Reads consecutive synced batches from the start of `indexes`. It stops at the first one that is missing,
    /// or once it has `max_bytes`. A checksum mismatch is an error of the kind `InvalidData`.
    pub fn read_batches(
        &self,
        log_id: LogId,
        indexes: RangeInclusive<BatchIndex>,
        max_bytes: usize,
    ) -> io::Result<Vec<StoredBatch>> {
        let mut locations = Vec::new();
        let files: BTreeMap<_, _> = {
            let state = self.state.lock();
            let mut byte_count = 0;
            for (index, location) in state.locations.iterate_consecutive(log_id, *indexes.start()) {
                if byte_count >= max_bytes || index > *indexes.end() {
                    break;
                }
                byte_count += location.byte_count as usize;
                locations.push((index, location));
            }
            state.iterate_files().map(|file| (file.description.number, file.clone())).collect()
        };
        let mut batches = Vec::with_capacity(locations.len());
        for run in locations.chunk_by(|(_, previous), (_, next)| previous.is_shortly_before(next)) {
            let (first, last) = (run[0].1, run[run.len() - 1].1);
            let file = &files[&first.file_number];
            let offset = file.description.get_frames_offset() as u64 + u64::from(first.offset);
            let data =
                file.handle.read_at(offset, (last.offset + last.byte_count - first.offset) as usize)?;
            for &(index, location) in run {
                let encoded =
                    &data[(location.offset - first.offset) as usize..][..location.byte_count as usize];
                if decode_entry(file.description.salt, location.offset as usize, encoded).is_some() {
                    batches.push(StoredBatch {
                        log_id,
                        index,
                        payload: Bytes::copy_from_slice(&encoded[ENTRY_HEADER_BYTES..]),
                    });
                } else if self.state.lock().locations.iterate_consecutive(log_id, index).next()
                    == Some((index, location))
                {
                    let message = format!("batch {index} of log {log_id} does not match its checksum");
                    return Err(io::Error::new(io::ErrorKind::InvalidData, message));
                } else {
                    // The batch was trimmed, and its file recycled, during the read.
                    return Ok(batches);
                }
            }
        }
        Ok(batches)
    }

    /// The bytes that can still be appended, given the limits and the file system's free space (R12).
    pub fn get_credit_bytes(&self) -> u64 {
        self.state.lock().get_credit_bytes()
    }

    /// The size of the existing files and of those that the limits and the file system's free space allow.
    pub fn get_capacity_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.allocated_bytes + state.growth_bytes
    }

    /// What the disk's records of this run durably show.
    pub fn get_progress(&self) -> RunProgress {
        *self.progress.lock()
    }

    pub fn get_usage(&self) -> DiskUsage {
        let state = self.state.lock();
        DiskUsage {
            allocated_bytes: state.allocated_bytes + CATALOG_BYTES,
            used_bytes: state.get_used_bytes(),
            batch_count: state.locations.get_batch_count(),
        }
    }

    /// Measures the free space, records the synced end and finishes an idle file's last frame. Call it a few times a second.
    pub fn handle_tick(&self) {
        self.tick_count.fetch_add(1, Ordering::Relaxed);
        self.flusher_signal.notify_one();
        self.allocator_signal.notify_one();
    }
}
