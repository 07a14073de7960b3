//! Limits the rate of downloads that nothing waits for. A low thread priority is not enough, because most of their
//! CPU time is spent in the kernel's network stack.

use std::time::Duration;

use parking_lot::Mutex;

use crate::Archive;

/// Below this many idle cores, the rate is proportional to them, so downloads take a fixed share of the idle CPU time.
const FULL_RATE_IDLE_CORES: f64 = 1.5;
/// A busy host must still keep up with the new segments of its partitions.
const MIN_RATE_FRACTION: f64 = 0.125;

pub(crate) struct DownloadPacer {
    rate_fraction: Mutex<f64>,
    /// No download starts before this monotonic time.
    next_start_time: Mutex<Duration>,
}

impl Default for DownloadPacer {
    fn default() -> Self {
        Self { rate_fraction: Mutex::new(1.0), next_start_time: Mutex::default() }
    }
}

impl Archive {
    /// Adapts the rate of a standby's downloads to the host's recent number of `idle_cores`.
    pub fn adapt_download_rate(&self, idle_cores: f64) {
        let fraction = (idle_cores / FULL_RATE_IDLE_CORES).clamp(MIN_RATE_FRACTION, 1.0);
        *self.shared.download_pacer.rate_fraction.lock() = fraction;
    }

    /// On a background handle, waits until the rate allows `size_bytes` more.
    pub(crate) async fn pace_download(&self, size_bytes: u64) {
        metrics::counter!("pindb_standby_downloaded_bytes_total").increment(size_bytes);
        if !self.is_background || size_bytes == 0 {
            return;
        }
        self.wait_until_background_work_is_due().await;
        let (pacer, now) = (&self.shared.download_pacer, self.get_monotonic_time());
        let mib_per_second =
            self.config().standby_download_mib_per_second.max(1) as f64 * *pacer.rate_fraction.lock();
        let delay = {
            let mut next_start_time = pacer.next_start_time.lock();
            let start_time = now.max(*next_start_time);
            *next_start_time =
                start_time + Duration::from_secs_f64(size_bytes as f64 / 1_048_576.0 / mib_per_second);
            start_time - now
        };
        tokio::time::sleep(delay).await;
    }
}
