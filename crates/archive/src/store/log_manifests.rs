//! Reads and changes of log manifests, and the latest version of each that this process has seen.

mod records;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{BatchIndex, LogChange, LogId, LogManifest, LogRejection};
use tokio::sync::Notify;

pub(super) use self::records::ProgressRecord;
use super::manifests::Versioned;
use crate::Archive;
use crate::error::{ArchiveError, Result, UpdateError};
use crate::format::paths::format_log_path;

const UNUSED_ENTRY_LIFETIME: Duration = Duration::from_secs(30);
const RECORD_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// In an overload every log is suspected again and again, and each suspicion would poll the log's manifest and record.
const OVERLOAD_RECORD_CHECK_INTERVAL: Duration = Duration::from_secs(30);
const OVERLOAD_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Each entry has the time of its last update.
#[derive(Default)]
pub(crate) struct LogRegistry(Mutex<BTreeMap<LogId, (Duration, Arc<KnownLog>)>>);

pub(crate) struct KnownLog {
    latest: Mutex<Versioned<Arc<LogManifest>>>,
    /// Whether this process writes the log, and so sees every segment that is added while the log is open.
    is_local: AtomicBool,
    /// The end of the latest large segment that this process has uploaded as the log's writer.
    pub large_segment_end: Mutex<BatchIndex>,
    /// The monotonic time at which the last read with the progress record started.
    check_time: Mutex<Option<Duration>>,
    /// Until this monotonic time, a poll of an overloaded process waits.
    next_poll_time: Mutex<Duration>,
    /// Whether a poll has omitted the progress record since its last read.
    has_unchecked_poll: AtomicBool,
    pub changed: Notify,
}

impl KnownLog {
    pub fn get_manifest(&self) -> Arc<LogManifest> {
        self.latest.lock().body.clone()
    }

    pub fn is_local(&self) -> bool {
        self.is_local.load(Ordering::Relaxed)
    }
}

impl Archive {
    /// Creates the manifest of a log that this process writes, and merges and prunes the log's segments until
    /// it is closed.
    pub async fn create_log_manifest(&self, manifest: LogManifest) -> Result<LogManifest> {
        let created = self.create_versioned(&format_log_path(manifest.log_id), manifest).await?;
        let log = self.register_log_manifest(&created);
        if !log.is_local.swap(true, Ordering::Relaxed) {
            self.shared.tasks.spawn(self.clone().maintain_log(log));
        }
        self.spawn_progress_record_raise(&created.body, true);
        Ok(created.body)
    }

    /// Returns `None` for a log that was never created. Fails if the manifest was deleted or rolled back.
    pub async fn read_log_manifest(&self, log_id: LogId) -> Result<Option<LogManifest>> {
        let start_time = self.get_monotonic_time();
        let Some(manifest) = self.read_checked_log_manifest(log_id).await? else { return Ok(None) };
        let log = self.register_log_manifest(&manifest);
        *log.check_time.lock() = Some(start_time);
        *log.next_poll_time.lock() = start_time + OVERLOAD_POLL_INTERVAL;
        log.has_unchecked_poll.store(false, Ordering::Relaxed);
        Ok(Some(manifest.body))
    }

    /// Like [`Self::read_log_manifest`], but within `RECORD_CHECK_INTERVAL` of that, the lower bound is the latest version
    /// that this process has seen instead of the progress record. This halves the requests of polls. In an overload,
    /// the poll of an open log also waits until `OVERLOAD_POLL_INTERVAL` has passed since the last one.
    pub async fn poll_log_manifest(&self, log_id: LogId) -> Result<Option<LogManifest>> {
        let Some(log) = self.get_known_log(log_id) else { return self.read_log_manifest(log_id).await };
        let is_overloaded = self.is_overloaded();
        if is_overloaded && !log.get_manifest().is_closed() {
            let delay = log.next_poll_time.lock().saturating_sub(self.get_monotonic_time());
            tokio::time::sleep(delay).await;
        }
        let now = self.get_monotonic_time();
        *log.next_poll_time.lock() = now + OVERLOAD_POLL_INTERVAL;
        let check_interval =
            if is_overloaded { OVERLOAD_RECORD_CHECK_INTERVAL } else { RECORD_CHECK_INTERVAL };
        if log.check_time.lock().is_some_and(|check_time| now < check_time + check_interval) {
            let min_version = log.latest.lock().version;
            let manifest = self.read_versioned(&format_log_path(log_id)).await?;
            if let Some(manifest) = manifest.filter(|manifest| manifest.version >= min_version) {
                log.has_unchecked_poll.store(true, Ordering::Relaxed);
                self.register_log_manifest(&manifest);
                return Ok(Some(manifest.body));
            }
        }
        self.read_log_manifest(log_id).await
    }

    /// Applies `change` as `update_manifest` does. Open partitions then read the new segments.
    pub async fn change_log_manifest(
        &self,
        log_id: LogId,
        change: LogChange,
    ) -> Result<LogManifest, UpdateError<LogRejection>> {
        let path = format_log_path(log_id);
        let known_log = self.get_known_log(log_id);
        // Closing an earlier version could pass the record, which would hide the rollback from every later read.
        let is_closure = matches!(change, LogChange::Close { .. });
        if known_log.as_ref().is_none_or(|log| is_closure && log.has_unchecked_poll.load(Ordering::Relaxed)) {
            self.require_log_manifest(log_id).await?;
        }
        // The writer's own last version is a closer bound than the record, and costs no request.
        let local_log = known_log.filter(|log| log.is_local());
        let is_local = local_log.is_some();
        let bound = local_log.as_ref().map(|log| ProgressRecord::from_manifest(&log.get_manifest()));
        let apply_change = |manifest: &LogManifest| {
            bound.map_or(Ok(()), |bound| bound.check_manifest(manifest, "its writer"))?;
            change.apply(manifest).map_err(UpdateError::Rejected)
        };
        let result = self.update_versioned(&path, apply_change).await.map_err(|error| match error {
            UpdateError::Rejected(error) => error,
            UpdateError::Archive(error) => error.into(),
        });
        if matches!(&result, Err(UpdateError::Archive(error)) if error.is_damage())
            && let Some(log) = local_log
        {
            let latest = log.latest.lock().clone();
            // A log has only one owner.
            self.save_manifest_copy(&path, 0, &latest).await?;
        }
        let manifest = result?;
        self.register_log_manifest(&manifest);
        match change {
            LogChange::ReplaceSegments(_) | LogChange::PruneSegments { .. } => {}
            // The result lets the writer trim its relays, after which only the record shows a rollback.
            LogChange::AddSegments(_) if is_local => {
                Box::pin(self.raise_progress_record(&manifest.body)).await?
            }
            _ => self.spawn_progress_record_raise(&manifest.body, false),
        }
        Ok(manifest.body)
    }

    /// Records the logs that this process began before records were enabled, since an idle log's manifest never changes.
    pub(super) fn raise_local_progress_records(&self) {
        let logs = Vec::from_iter(self.shared.logs.0.lock().values().map(|(_, log)| log.clone()));
        for log in logs.iter().filter(|log| log.is_local()) {
            self.spawn_progress_record_raise(&log.get_manifest(), false);
        }
    }

    /// A lower bound on the log's archived index, from memory.
    pub fn get_archived_index(&self, log_id: LogId) -> BatchIndex {
        self.get_known_log_manifest(log_id).map_or(BatchIndex(0), |manifest| manifest.archived_index)
    }

    /// The latest version of the log's manifest that this process has seen, if it is still in memory.
    pub fn get_known_log_manifest(&self, log_id: LogId) -> Option<Arc<LogManifest>> {
        self.get_known_log(log_id).map(|log| log.get_manifest())
    }

    /// Reads the manifest of a log that must exist.
    pub(crate) async fn require_log_manifest(&self, log_id: LogId) -> Result<LogManifest> {
        self.read_log_manifest(log_id).await?.ok_or_else(|| ArchiveError::NotFound(format_log_path(log_id)))
    }

    pub(crate) fn get_known_log(&self, log_id: LogId) -> Option<Arc<KnownLog>> {
        self.shared.logs.0.lock().get(&log_id).map(|(_, log)| log.clone())
    }

    fn register_log_manifest(&self, manifest: &Versioned<LogManifest>) -> Arc<KnownLog> {
        let now = self.get_monotonic_time();
        let manifest = Versioned { version: manifest.version, body: Arc::new(manifest.body.clone()) };
        let mut logs = self.shared.logs.0.lock();
        logs.retain(|_, (time, log)| Arc::strong_count(log) > 1 || now < *time + UNUSED_ENTRY_LIFETIME);
        let (update_time, log) = logs.entry(manifest.body.log_id).or_insert_with(|| {
            let latest = Mutex::new(manifest.clone());
            (
                now,
                Arc::new(KnownLog {
                    latest,
                    is_local: AtomicBool::new(false),
                    large_segment_end: Mutex::default(),
                    check_time: Mutex::default(),
                    next_poll_time: Mutex::default(),
                    has_unchecked_poll: AtomicBool::new(false),
                    changed: Notify::new(),
                }),
            )
        });
        *update_time = now;
        let mut latest = log.latest.lock();
        if manifest.version > latest.version {
            *latest = manifest;
            log.changed.notify_waiters();
        }
        log.clone()
    }
}
