//! Timeouts of bodies that share the bandwidth to the object store.
//!
//! A put reports no progress, and socket buffers would hide it. So a transfer that exceeds its own timeout goes on
//! while the object store answers other requests, for as long as all of this process's transfers may take together.
//! If that is too short, the bandwidth is lower or other processes share it: the assumed bandwidth is then halved,
//! and so are the bytes that are uploaded at once.

use std::pin::pin;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use super::hedging::{REQUEST_TIMEOUT, apply_timeout};
use crate::Archive;
use crate::error::{ArchiveError, Result};

/// A body up to this size has only `REQUEST_TIMEOUT`.
pub(super) const MAX_SMALL_BODY_BYTES: u64 = 32 << 10;
const ASSUMED_BYTES_PER_SECOND: u64 = 512 << 10;
/// The lowest assumed bandwidth is 2 KiB/s.
const MAX_HALVING_COUNT: u32 = 8;
const CONCURRENT_UPLOADS: u32 = 64;
/// After `n` halvings, `UPLOAD_WINDOW_KIB >> n` are uploaded at once.
const UPLOAD_WINDOW_KIB: u32 = 64 << 10;
/// A transfer is fast if it has this multiple of the assumed bandwidth by itself.
const FAST_BANDWIDTH_FACTOR: u32 = 4;
/// A smaller body can pass in a burst, so its duration does not show that the link is idle.
const MIN_SAMPLE_BYTES: u64 = 1 << 20;
const SLOW_DOWNLOAD_DURATION: Duration = Duration::from_secs(1);
const RESTORE_TIMEOUT: Duration = Duration::from_secs(300);

pub(crate) struct Transfers {
    state: Mutex<LinkState>,
    /// Uploads have their own limit, so that no manifest request queues behind them.
    upload_permits: Semaphore,
    /// Locked by the one slow download that has a duplicate. Unless that is faster, the next one waits until this time,
    /// so that duplicates take little of a slow link.
    pub(super) next_duplicate_time: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct LinkState {
    pending_bytes: u64,
    halving_count: u32,
    /// The latest start time of a large transfer that was fast even without a halving.
    fast_start_time: Option<Instant>,
    /// When a download that had taken `SLOW_DOWNLOAD_DURATION` last received bytes.
    slow_progress_time: Option<Instant>,
}

impl Default for Transfers {
    fn default() -> Self {
        Self {
            state: Mutex::default(),
            upload_permits: Semaphore::new(UPLOAD_WINDOW_KIB as usize),
            next_duplicate_time: Default::default(),
        }
    }
}

impl Transfers {
    pub async fn admit_upload(&self, content_bytes: u64) -> SemaphorePermit<'_> {
        let weight_kib = match self.state.lock().halving_count {
            0 => 0,
            halving_count => content_bytes >> 10 << halving_count,
        };
        let weight_kib =
            weight_kib.clamp((UPLOAD_WINDOW_KIB / CONCURRENT_UPLOADS).into(), UPLOAD_WINDOW_KIB.into());
        self.upload_permits.acquire_many(weight_kib as u32).await.expect("the semaphore is never closed")
    }

    /// Whether a body of `content_bytes` is small, or all transfers with it stay within `max_pending_bytes`.
    pub fn has_spare_bandwidth(&self, content_bytes: u64, max_pending_bytes: u64) -> bool {
        let state = self.state.lock();
        content_bytes < MIN_SAMPLE_BYTES >> state.halving_count
            || state.halving_count == 0 && state.pending_bytes + content_bytes <= max_pending_bytes
    }
}

fn compute_transfer_time(byte_count: u64, halving_count: u32) -> Duration {
    Duration::from_millis((byte_count * 1000 / ASSUMED_BYTES_PER_SECOND) << halving_count)
}

/// One body, which counts as pending until this is dropped.
pub(super) struct Transfer<'a> {
    archive: &'a Archive,
    path: &'a Path,
    content_bytes: u64,
    start_time: Instant,
    halving_count: u32,
}

impl<'a> Transfer<'a> {
    pub fn start(archive: &'a Archive, path: &'a Path, content_bytes: u64) -> Self {
        let mut state = archive.shared.transfers.state.lock();
        state.pending_bytes += content_bytes;
        Self { archive, path, content_bytes, start_time: Instant::now(), halving_count: state.halving_count }
    }

    fn lock_state(&self) -> parking_lot::MutexGuard<'a, LinkState> {
        self.archive.shared.transfers.state.lock()
    }

    /// Awaits the response to an upload, or the next bytes of a download.
    pub async fn wait_for_progress<T>(
        &self,
        step: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        if self.content_bytes <= MAX_SMALL_BODY_BYTES {
            return apply_timeout(step).await;
        }
        let start_time = Instant::now();
        tokio::select! {
            biased;
            response = step => Ok(response?),
            () = self.wait_for_timeout(start_time) => {
                Err(ArchiveError::Unavailable(format!("no response within {:.0?}", start_time.elapsed())))
            }
        }
    }

    async fn wait_for_timeout(&self, start_time: Instant) {
        let mut peak_bytes = self.lock_state().pending_bytes;
        sleep(REQUEST_TIMEOUT + compute_transfer_time(self.content_bytes, 0)).await;
        // Neither a lost request nor an outage may lengthen later timeouts, which would delay the recovery from it.
        while self.lock_state().fast_start_time < Some(start_time + REQUEST_TIMEOUT)
            && self.is_store_responsive().await
        {
            peak_bytes = peak_bytes.max(self.lock_state().pending_bytes);
            let deadline =
                start_time + REQUEST_TIMEOUT + compute_transfer_time(peak_bytes, self.halving_count);
            if deadline <= Instant::now() {
                let mut state = self.lock_state();
                state.halving_count = state.halving_count.max(MAX_HALVING_COUNT.min(self.halving_count + 1));
                return;
            }
            tokio::time::sleep_until(deadline.min(Instant::now() + REQUEST_TIMEOUT)).await;
        }
    }

    async fn is_store_responsive(&self) -> bool {
        let store = &self.archive.get_client().store;
        let request = self.archive.retry_request(|| apply_timeout(store.head(self.path)));
        !matches!(timeout(REQUEST_TIMEOUT, request).await, Err(_) | Ok(Err(ArchiveError::Unavailable(_))))
    }

    pub fn record_received_bytes(&self) {
        if self.start_time.elapsed() > SLOW_DOWNLOAD_DURATION {
            self.lock_state().slow_progress_time = Some(Instant::now());
        }
    }

    /// Undoes a halving if this upload was fast.
    pub fn record_completed_upload(&self) {
        let is_fast = |halving_count| {
            self.start_time.elapsed() * FAST_BANDWIDTH_FACTOR
                < compute_transfer_time(self.content_bytes, halving_count)
        };
        let mut state = self.lock_state();
        if self.content_bytes >= MIN_SAMPLE_BYTES && is_fast(0) {
            (state.halving_count, state.fast_start_time) =
                (0, state.fast_start_time.max(Some(self.start_time)));
        } else if self.content_bytes > MAX_SMALL_BODY_BYTES && is_fast(state.halving_count) {
            state.halving_count = state.halving_count.saturating_sub(1);
        }
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.lock_state().pending_bytes -= self.content_bytes;
    }
}

impl Archive {
    /// Bounds the waits between a restore's requests too, since an entity starts no other restore while one is
    /// running. The timeout is extended for as long as slow downloads make progress.
    pub(crate) fn limit_restore_time<T, F: Future<Output = Result<T>>>(
        &self,
        restore: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let shared = self.shared.clone();
        async move {
            let mut restore = pin!(restore);
            loop {
                let start_time = Instant::now();
                if let Ok(result) = timeout(RESTORE_TIMEOUT, &mut restore).await {
                    return result;
                }
                if shared.transfers.state.lock().slow_progress_time < Some(start_time + RESTORE_TIMEOUT / 2) {
                    return Err(ArchiveError::Unavailable(format!(
                        "a restore did not end within {RESTORE_TIMEOUT:?}"
                    )));
                }
            }
        }
    }
}
