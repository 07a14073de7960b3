//! Measures the time for which the process is paused, as by a signal or a control group's freezer. The kernel counts it
//! as idle time.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The probe's sleeps are random, so that they do not synchronize with periodic pauses.
const PROBE_INTERVALS_US: std::ops::Range<u64> = 10_000..30_000;
/// A shorter delay is the ordinary cost of a wake-up.
const MIN_PAUSE: Duration = Duration::from_micros(500);
/// A longer delay is a pause even if nothing has interrupted the sleep, as when the whole machine is paused.
const MAX_WAKE_UP_DELAY: Duration = Duration::from_millis(100);

/// The cumulative statistics of the probing thread.
#[derive(Clone, Copy, Default)]
struct ThreadStatistics {
    /// Without the time for which the thread has waited for a core that another thread had.
    time: Duration,
    /// How often the thread has been given a core.
    slice_count: u64,
}

#[derive(Default)]
struct ProbeTotals {
    elapsed: Duration,
    /// The probes that ended in a pause, each with the sleep that it represents.
    paused: Duration,
}

impl ProbeTotals {
    fn add_probe(&mut self, interval: Duration, start: ThreadStatistics, end: ThreadStatistics) {
        let elapsed = end.time.saturating_sub(start.time);
        self.elapsed += elapsed;
        // The kernel wakes a thread in order to stop it. A hypervisor delays far more wake-ups than it takes CPU time,
        // and reports that as steal time.
        let was_interrupted = end.slice_count > start.slice_count + 1;
        if elapsed >= interval + if was_interrupted { MIN_PAUSE } else { MAX_WAKE_UP_DELAY } {
            self.paused += elapsed;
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

fn read_statistics(file: &File, start_time: Instant) -> Option<ThreadStatistics> {
    let mut buffer = [0; 64];
    let length = file.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split_ascii_whitespace().skip(1);
    let run_queue_delay = Duration::from_nanos(fields.next()?.parse().ok()?);
    let time = start_time.elapsed().saturating_sub(run_queue_delay);
    Some(ThreadStatistics { time, slice_count: fields.next()?.parse().ok()? })
}

fn run_probes(totals: &Weak<Mutex<ProbeTotals>>) -> Option<()> {
    let (file, start_time) = (File::open("/proc/thread-self/schedstat").ok()?, Instant::now());
    let mut start = read_statistics(&file, start_time)?;
    loop {
        let interval = Duration::from_micros(rand::random_range(PROBE_INTERVALS_US));
        std::thread::sleep(interval);
        let end = read_statistics(&file, start_time)?;
        totals.upgrade()?.lock().add_probe(interval, std::mem::replace(&mut start, end), end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The process runs for the first `running_ms` of each `period_ms`.
    fn measure_duty_cycle(running_ms: u64, period_ms: u64, slices_per_probe: u64) -> f64 {
        let (mut totals, mut time_ms) = (ProbeTotals::default(), 0);
        for interval_ms in (0..2_000).map(|index| 10 + index * 7 % 20) {
            let due_ms = time_ms + interval_ms;
            let end_ms =
                if due_ms % period_ms < running_ms { due_ms } else { due_ms.next_multiple_of(period_ms) };
            let end = ThreadStatistics {
                time: Duration::from_millis(end_ms - time_ms),
                slice_count: slices_per_probe,
            };
            totals.add_probe(Duration::from_millis(interval_ms), ThreadStatistics::default(), end);
            time_ms = end_ms;
        }
        totals.compute_paused_fraction()
    }

    #[test]
    fn short_and_long_pauses_count_with_their_share_of_the_time() {
        for (running_ms, period_ms, expected) in
            [(20, 20, 0.0), (10, 20, 0.5), (100, 200, 0.5), (30, 300, 0.9)]
        {
            let fraction = measure_duty_cycle(running_ms, period_ms, 2);
            assert!((fraction - expected).abs() < 0.11, "{fraction} for {running_ms} of {period_ms} ms");
        }
    }

    #[test]
    fn a_late_wake_up_from_an_uninterrupted_sleep_is_a_pause_only_if_it_is_long() {
        assert_eq!(measure_duty_cycle(10, 20, 1), 0.0);
        assert!(measure_duty_cycle(30, 300, 1) > 0.8);
    }
}
