//! The loops that start maintenance of an owned partition and of a log that this process writes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pindb_protocol::Epoch;
use pindb_protocol::partition_manifest::{LayerKind, LayerReference, PartitionRejection};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::checkpoint::{compute_replay_bytes, has_checkpoint_backlog, is_checkpoint_due, write_checkpoint};
use super::compaction::{compact_layers, plan_compaction};
use super::dormant_merge::{MergePlanner, merge_dormant_layers};
use super::due_snapshots::cache_due_snapshots;
use super::garbage_collection::collect_garbage;
use super::layer_writer::MaintenanceResult;
use crate::Archive;
use crate::archive::CONCURRENT_CHECKPOINTS;
use crate::disk_cache::plan_downloads;
use crate::error::{ArchiveError, UpdateError};
use crate::restore::reader::{PartitionReader, ReaderState};
use crate::restore::view::LogSource;
use crate::store::log_manifests::KnownLog;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_UPLOAD_DELAY: Duration = Duration::from_secs(5);
const MAX_MERGE_DELAY: Duration = Duration::from_secs(9);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Only checkpoints of this size run concurrently, so that many small ones do not start together after a restart.
const LARGE_CHECKPOINT_BYTES: u64 = 8 << 20;
const FAILED_JOB_DELAY: Duration = Duration::from_secs(10);
/// A job that found damage also waits for this multiple of its duration, since it will probably fail again.
const DAMAGED_JOB_DELAY_FACTOR: u32 = 10;
/// The alert `PindbArchiveMaintenanceFailing` needs a failure in every 15 minutes.
const COLLECTION_RETRY_INTERVAL: Duration = Duration::from_secs(300);
/// For the interval divided by this after a claim, no garbage collection competes with a failover or a cold start.
const COLLECTION_GRACE_DIVISOR: u32 = 12;
/// Each claim adds a log range. A partition with more gets no grace period, since none of its owners may outlast one.
const MAX_RANGES_FOR_COLLECTION_GRACE: usize = 16;

/// A standby counts as ready for this long after its last report, so that replacing it starts no checkpoint.
const STANDBY_GRACE_PERIOD: Duration = Duration::from_secs(60);
const DISK_CACHE_CHECK_INTERVAL: Duration = Duration::from_secs(20);

impl PartitionReader {
    pub fn record_ready_standby(&self) {
        *self.standby_expiry_time.lock() = self.archive.get_monotonic_time() + STANDBY_GRACE_PERIOD;
    }

    pub(super) fn has_ready_standby(&self) -> bool {
        self.archive.get_monotonic_time() < *self.standby_expiry_time.lock()
    }
}

/// Runs until the partition's epoch ends.
pub(crate) async fn maintain_partition(reader: Arc<PartitionReader>, log: Arc<KnownLog>) {
    tokio::select! {
        biased;
        () = follow_log(&reader, &log) => {}
        () = track_backlog(&reader) => {}
        () = run_checkpoints(&reader) => {}
        () = run_compactions(&reader) => {}
        Some(()) = fill_disk_cache(&reader) => {}
        Some(()) = cache_due_snapshots(&reader) => {}
        () = run_garbage_collections(&reader), if reader.archive.config().garbage_collection_interval_seconds > 0 => {}
    }
}

async fn follow_log(reader: &PartitionReader, log: &KnownLog) {
    let mut retry_delay = RETRY_DELAY;
    loop {
        let changed = log.changed.notified();
        let archive = match reader.archive.is_read_limit_exhausted() {
            true => &reader.archive.to_background(),
            false => &reader.archive,
        };
        match reader
            .read_with_reload(|| reader.update_view_through(archive, None, LogSource::Known(&[])))
            .await
        {
            Ok(()) => {
                retry_delay = RETRY_DELAY;
                changed.await;
            }
            Err(error) => {
                report_failure("segment_index", reader.partition, error);
                sleep(RETRY_DELAY).await;
                _ = timeout(retry_delay - RETRY_DELAY, changed).await;
                retry_delay = FAILED_JOB_DELAY.min(2 * retry_delay);
            }
        }
    }
}

/// Downloads the blocks of small databases that this host has neither written nor followed as a standby, or has lost.
/// Returns only if the node has no disk cache.
async fn fill_disk_cache(reader: &Arc<PartitionReader>) -> Option<()> {
    let archive = &reader.archive.to_background();
    let cache = archive.shared.disk_cache.get()?;
    loop {
        sleep(DISK_CACHE_CHECK_INTERVAL.mul_f64(archive.generate_jitter())).await;
        let plan_ranges = |_: &PartitionReader, state: &ReaderState| {
            let mut ranges = plan_downloads(
                state.view.log_runs.iter().flat_map(|log_run| log_run.run.iterate_missing_blocks()),
            );
            ranges.extend(state.plan_layer_downloads(&[]).initial);
            ranges
        };
        let ranges = reader.plan_maintenance(plan_ranges).await;
        let is_full = || !cache.has_space_for_owner();
        if !ranges.is_empty()
            && !is_full()
            && let Err(error) = Box::pin(archive.download_ranges(ranges, &is_full)).await
        {
            tracing::debug!(partition = %reader.partition, %error, "cannot fill the disk cache");
        }
    }
}

async fn track_backlog(reader: &PartitionReader) {
    let mut _backlog_handle = None;
    loop {
        let changed = reader.changed.notified();
        // Delaying the host's uploads would not help a checkpoint that cannot succeed.
        let is_behind =
            !reader.is_checkpoint_blocked.load(Ordering::Relaxed) && has_checkpoint_backlog(reader);
        _backlog_handle = is_behind.then(|| reader.archive.shared.checkpoint_backlog.clone());
        changed.await;
    }
}

async fn run_checkpoints(reader: &Arc<PartitionReader>) {
    let archive = &reader.archive;
    // Each partition scales its thresholds differently, so that a host's checkpoints spread over time.
    let mut scale = archive.generate_jitter();
    loop {
        let changed = reader.changed.notified();
        if is_checkpoint_due(reader, scale) {
            archive.wait_until_background_work_is_due().await;
            archive.wait_until_prefetch_is_due().await;
            let is_large = compute_replay_bytes(&reader.get_view()) >= LARGE_CHECKPOINT_BYTES;
            let permit_count = if is_large { 1 } else { CONCURRENT_CHECKPOINTS };
            let guard = archive.shared.checkpoint_permits.acquire_many(permit_count).await;
            let start_time = archive.get_monotonic_time();
            let mut result = Box::pin(write_checkpoint(reader)).await;
            // The writer of an inherited log may have merged its segments since the view was loaded.
            if matches!(result, Err(UpdateError::Archive(ArchiveError::NotFound(_))))
                && Box::pin(reader.reload_view()).await.is_ok()
            {
                result = Box::pin(write_checkpoint(reader)).await;
            }
            if reader.is_checkpoint_blocked.swap(is_damage(&result), Ordering::Relaxed) != is_damage(&result)
            {
                reader.changed.notify_waiters();
            }
            if result.is_ok() {
                result = Box::pin(compact_layers(reader, LayerKind::Checkpoint)).await;
            }
            drop(guard);
            if !handle_result(reader, "checkpoint", start_time, result).await {
                return;
            }
            scale = archive.generate_jitter();
        }
        _ = timeout(archive.get_poll_interval(), changed).await;
    }
}

/// Selecting layers visits each of their entities, so new segments do not repeat it.
async fn wait_for_new_layer(reader: &PartitionReader, known_layers: &[LayerReference]) {
    loop {
        let changed = reader.changed.notified();
        if reader.get_view().manifest.body.checkpoint.layers != known_layers {
            return;
        }
        changed.await;
    }
}

async fn run_compactions(reader: &Arc<PartitionReader>) {
    let interval = reader.archive.get_poll_interval().min(STANDBY_GRACE_PERIOD);
    let mut merge_planner = MergePlanner::default();
    loop {
        let (changed, archive) = (reader.changed.notified(), &reader.archive);
        let layers = reader.get_view().manifest.body.checkpoint.layers.clone();
        let plan = reader.plan_maintenance(|reader, state| {
            plan_compaction(reader, state, LayerKind::Compaction).is_some()
        });
        let is_compaction_due = !layers.is_empty() && plan.await;
        if is_compaction_due
            && !run_compaction(reader, Box::pin(compact_layers(reader, LayerKind::Compaction))).await
        {
            return;
        }
        // Merges and demotions alternate in this task, since each relies on the other's result.
        let merge_plan = Box::pin(merge_planner.select_layers(reader)).await.transpose();
        let is_merge_due = merge_plan.is_some();
        if let Some(plan) = merge_plan
            && !run_compaction(reader, Box::pin(async { merge_dormant_layers(reader, plan?).await })).await
        {
            return;
        }
        if is_compaction_due || is_merge_due {
            _ = timeout(archive.get_poll_interval(), changed).await;
        } else {
            _ = timeout(interval, wait_for_new_layer(reader, &layers)).await;
        }
    }
}

/// Returns whether maintenance of the partition continues.
async fn run_compaction(reader: &PartitionReader, job: impl Future<Output = MaintenanceResult>) -> bool {
    reader.archive.wait_until_background_work_is_due().await;
    let guard = reader.archive.shared.compaction_lock.lock().await;
    let start_time = reader.archive.get_monotonic_time();
    let result = job.await;
    drop(guard);
    handle_result(reader, "compaction", start_time, result).await
}

async fn run_garbage_collections(reader: &PartitionReader) {
    let archive = &reader.archive;
    let interval =
        Duration::from_secs(archive.config().garbage_collection_interval_seconds.min(u32::MAX.into()));
    sleep(compute_first_collection_delay(reader, interval)).await;
    loop {
        let guard = archive.shared.garbage_collection_lock.lock().await;
        let start_time = archive.get_monotonic_time();
        let result = Box::pin(collect_garbage(reader)).await;
        drop(guard);
        let delay = if result.is_ok() { interval } else { interval.min(COLLECTION_RETRY_INTERVAL) };
        if !handle_result(reader, "garbage_collection", start_time, result).await {
            return;
        }
        sleep(delay.mul_f64(archive.generate_jitter())).await;
    }
}

/// Each partition has a fixed phase within `interval` in cluster time. A claim therefore does not restart the wait, and
/// partitions that are claimed together are not collected together.
fn compute_first_collection_delay(reader: &PartitionReader, interval: Duration) -> Duration {
    let (archive, interval_ms) = (&reader.archive, interval.as_millis() as u64);
    let manifest = &reader.get_view().manifest.body;
    // The first owner has no earlier wait to continue.
    if manifest.epoch <= Epoch(1) {
        return interval.mul_f64(archive.generate_jitter());
    }
    let phase_ms = xxh3_64(reader.partition.to_string().as_bytes()) % interval_ms;
    let delay = interval - Duration::from_millis((archive.get_wall_time_ms() + phase_ms) % interval_ms);
    let grace_period = (interval / COLLECTION_GRACE_DIVISOR).mul_f64(archive.generate_jitter());
    let moves_often = manifest.log_ranges.len() > MAX_RANGES_FOR_COLLECTION_GRACE;
    if delay < grace_period && !moves_often { delay + grace_period } else { delay }
}

fn is_damage(result: &MaintenanceResult) -> bool {
    matches!(result, Err(UpdateError::Archive(error)) if error.is_damage())
}

/// Returns whether maintenance of the partition continues.
async fn handle_result(
    reader: &PartitionReader,
    job: &'static str,
    start_time: Duration,
    result: MaintenanceResult,
) -> bool {
    let delay_factor = if is_damage(&result) { DAMAGED_JOB_DELAY_FACTOR } else { 0 };
    match result {
        Ok(()) => metrics::counter!("pindb_archive_jobs_total", "kind" => job).increment(1),
        Err(UpdateError::Rejected(PartitionRejection::EpochMismatch { .. } | PartitionRejection::Split)) => {
            return false;
        }
        Err(error) => {
            report_failure(job, reader.partition, error);
            let duration = reader.archive.get_monotonic_time().saturating_sub(start_time);
            sleep(FAILED_JOB_DELAY + delay_factor * duration).await;
            // The job's manifest change may have been applied.
            if let Err(error) = Box::pin(reader.reload_view()).await {
                report_failure(job, reader.partition, error);
            }
        }
    }
    true
}

fn report_failure(job: &'static str, subject: impl std::fmt::Display, error: impl std::fmt::Display) {
    metrics::counter!("pindb_archive_job_failures_total", "kind" => job).increment(1);
    tracing::warn!(job, %subject, %error, "archive maintenance failed and will be retried");
}

impl Archive {
    /// How often conditions that depend on age are evaluated.
    fn get_poll_interval(&self) -> Duration {
        (Duration::from_secs(self.config().checkpoint_age_seconds) / 4)
            .clamp(RETRY_DELAY, Duration::from_secs(3600))
    }

    pub(crate) fn are_checkpoints_behind(&self) -> bool {
        Arc::strong_count(&self.shared.checkpoint_backlog) > 1
    }

    pub(crate) fn is_upload_urgent(&self) -> bool {
        Arc::strong_count(&self.shared.upload_urgency) > 1
    }

    /// Until the returned guard is dropped, no upload waits for checkpoints, and slow requests are duplicated sooner.
    #[must_use]
    pub fn expedite_requests(&self) -> impl Send + use<> {
        self.shared.upload_urgency.clone()
    }

    /// Delays an upload while checkpoints are behind, which keeps the replay of a restore short during a bulk
    /// load. The log's backlog passes the delay on to the heaviest writers (R12). The delay is bounded, so that a
    /// partition whose checkpoints fail cannot stop the host's archiving.
    pub(crate) async fn wait_for_checkpoints(&self) {
        let deadline = self.get_monotonic_time() + MAX_UPLOAD_DELAY;
        while self.are_checkpoints_behind()
            && !self.is_upload_urgent()
            && self.get_monotonic_time() < deadline
        {
            sleep(BACKLOG_POLL_INTERVAL).await;
        }
    }

    /// Merges and prunes the log's segments until it is closed. Garbage collection prunes closed logs.
    pub(crate) async fn maintain_log(self, log: Arc<KnownLog>) {
        let mut prune_time = self.get_monotonic_time() + self.get_poll_interval();
        loop {
            let changed = log.changed.notified();
            let manifest = log.get_manifest();
            if manifest.is_closed() {
                return;
            }
            let (job, result) = if self.get_monotonic_time() >= prune_time {
                prune_time = self.get_monotonic_time() + self.get_poll_interval();
                ("prune", Box::pin(self.prune_log(manifest.log_id)).await)
            } else {
                let large_segment_end = *log.large_segment_end.lock();
                ("merge", Box::pin(self.merge_segments(&manifest, large_segment_end)).await)
            };
            if let Err(error) = result {
                report_failure(job, manifest.log_id, error);
                sleep(FAILED_JOB_DELAY).await;
            }
            let idle_start_time = self.get_monotonic_time();
            _ = timeout(self.get_poll_interval(), changed).await;
            // Hosts that started together would merge in the same second, and exceed the object store's request limit.
            let max_delay = MAX_MERGE_DELAY.min(self.get_monotonic_time().saturating_sub(idle_start_time));
            sleep(max_delay * (self.generate_random() % 1024) as u32 / 1024).await;
        }
    }
}
