//! Estimates how long the unanswered request bodies of a client need on the link that they share.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Buffers hide an upload's progress and delay the pings behind it, so an upload gets its time at this rate.
pub(crate) const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 32.0 * 1024.0;

#[derive(Default)]
pub(crate) struct Uploads {
    pending_bytes: AtomicUsize,
    /// The rate that the latest successful upload has proved. The estimate uses half of it.
    bytes_per_second: AtomicUsize,
}

impl Uploads {
    pub fn start_upload(&self, body_bytes: usize) -> Upload<'_> {
        self.pending_bytes.fetch_add(body_bytes, Relaxed);
        Upload { uploads: self, body_bytes }
    }

    pub fn estimate_time(&self) -> Duration {
        let rate = MIN_UPLOAD_BYTES_PER_SECOND.max(self.bytes_per_second.load(Relaxed) as f64 / 2.0);
        Duration::from_secs_f64(self.pending_bytes.load(Relaxed) as f64 / rate)
    }
}

/// Counts a body as unanswered until it is dropped.
pub(crate) struct Upload<'a> {
    uploads: &'a Uploads,
    body_bytes: usize,
}

impl Upload<'_> {
    pub fn record_success(&self, latency: Duration) {
        let rate = self.body_bytes as f64 / latency.as_secs_f64();
        self.uploads.bytes_per_second.store(rate as usize, Relaxed);
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.uploads.pending_bytes.fetch_sub(self.body_bytes, Relaxed);
    }
}
