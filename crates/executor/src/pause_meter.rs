//! Measures the time for which the process cannot run although no other thread has its core: while a signal stops it, or
//! a hypervisor delays the wake-up of an idle core. The kernel counts both as idle time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The probe's sleeps are random, so that they do not synchronize with periodic pauses.
const PROBE_INTERVALS_US: std::ops::Range<u64> = 10_000..30_000;
/// A shorter delay is the ordinary cost of a wake-up.
const MIN_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
struct ProbeTotals {
    elapsed: Duration,
    /// The probes that ended in a pause, each with the sleep that it represents.
    paused: Duration,
}

impl ProbeTotals {
    fn add_probe(&mut self, interval: Duration, elapsed: Duration, run_queue_delay: Duration) {
        self.elapsed += elapsed;
        if elapsed >= interval + run_queue_delay + MIN_PAUSE {
            self.paused += elapsed - run_queue_delay;
        }
    }

    fn compute_paused_fraction(&self) -> f64 {
        if self.paused.is_zero() { 0.0 } else { self.paused.div_duration_f64(self.elapsed) }
    }
}

/// Its thread ends after it is dropped.
pub(crate) struct PauseMeter(Arc<Mutex<ProbeTotals>>);

impl PauseMeter {
    /// Without a thread or without the kernel's statistics, the meter reports no pause.
    pub fn start() -> Self {
        let totals = Arc::default();
        let weak_totals = Arc::downgrade(&totals);
        _ = std::thread::Builder::new().name("pause-meter".into()).spawn(move || run_probes(&weak_totals));
        Self(totals)
    }

    /// Returns the paused fraction of the time since the previous call.
    pub fn take_paused_fraction(&self) -> f64 {
        std::mem::take(&mut *self.0.lock()).compute_paused_fraction()
    }
}

/// The total time that the thread has waited for a core which another thread had.
fn read_run_queue_delay(statistics: &File) -> Option<Duration> {
    let mut buffer = [0; 64];
    let length = statistics.read_at(&mut buffer, 0).ok()?;
    let delay_ns = str::from_utf8(&buffer[..length]).ok()?.split_ascii_whitespace().nth(1)?;
    delay_ns.parse().ok().map(Duration::from_nanos)
}

fn run_probes(totals: &Weak<Mutex<ProbeTotals>>) -> Option<()> {
    let statistics = File::open("/proc/thread-self/schedstat").ok()?;
    let (mut start_time, mut start_delay) = (Instant::now(), read_run_queue_delay(&statistics)?);
    loop {
        let interval = Duration::from_micros(rand::random_range(PROBE_INTERVALS_US));
        std::thread::sleep(interval);
        let (time, delay) = (Instant::now(), read_run_queue_delay(&statistics)?);
        totals.upgrade()?.lock().add_probe(interval, time - start_time, delay.saturating_sub(start_delay));
        (start_time, start_delay) = (time, delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The process runs for the first `running_ms` of each `period_ms`.
    fn measure_duty_cycle(running_ms: u64, period_ms: u64) -> f64 {
        let (mut totals, mut time_ms) = (ProbeTotals::default(), 0);
        for interval_ms in (0..2_000).map(|index| 10 + index * 7 % 20) {
            let due_ms = time_ms + interval_ms;
            let end_ms =
                if due_ms % period_ms < running_ms { due_ms } else { due_ms.next_multiple_of(period_ms) };
            let [interval, elapsed] = [interval_ms, end_ms - time_ms].map(Duration::from_millis);
            totals.add_probe(interval, elapsed, Duration::ZERO);
            time_ms = end_ms;
        }
        totals.compute_paused_fraction()
    }

    #[test]
    fn short_and_long_pauses_count_with_their_share_of_the_time() {
        for (running_ms, period_ms, expected) in
            [(20, 20, 0.0), (10, 20, 0.5), (100, 200, 0.5), (30, 300, 0.9)]
        {
            let fraction = measure_duty_cycle(running_ms, period_ms);
            assert!((fraction - expected).abs() < 0.1, "{fraction} for {running_ms} of {period_ms} ms");
        }
    }

    #[test]
    fn waiting_for_a_busy_core_is_no_pause() {
        let mut totals = ProbeTotals::default();
        totals.add_probe(Duration::from_millis(20), Duration::from_millis(50), Duration::from_millis(29));
        assert_eq!(totals.compute_paused_fraction(), 0.0);
    }
}
