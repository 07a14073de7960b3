//! Finds how long senders should collect messages into one packet.
//!
//! A packet costs about as much CPU time as a call. With idle cores the answer is zero, since waiting only adds
//! latency. Without them it is proportional to the shortage and to the replication thread's load, which shows
//! how much fewer packets would save. See journal/overload.md.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// A shorter interval saves too few packets to be worth a timer.
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(500);
/// With at least this many idle cores, or this fraction of a single core, there is no pressure.
const SUFFICIENT_IDLE_CORES: f64 = 1.4;
const SUFFICIENT_IDLE_FRACTION: f64 = 0.7;

/// Cumulative times in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct CpuTimes {
    /// The idle time of the cores on which the process may run.
    idle: f64,
    process: f64,
    /// The time for which the sampling thread ran or waited for a core.
    thread_active: f64,
}

/// `/proc/stat` counts in hundredths of a second. A core that waits for I/O is idle.
fn parse_idle_seconds(statistics: &str, cores: &CpuSet) -> f64 {
    let parse_line = |line: &str| {
        let mut fields = line.split_ascii_whitespace();
        let core: usize = fields.next()?.strip_prefix("cpu")?.parse().ok()?;
        let ticks: f64 = fields.skip(3).take(2).filter_map(|field| field.parse::<f64>().ok()).sum();
        (core < CpuSet::MAX_CPU && cores.is_set(core)).then_some(ticks / 100.0)
    };
    statistics.lines().filter_map(parse_line).sum()
}

fn read_cpu_times() -> Option<CpuTimes> {
    let scheduling = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let active_ns: f64 = scheduling.split(' ').take(2).filter_map(|field| field.parse::<f64>().ok()).sum();
    Some(CpuTimes {
        idle: parse_idle_seconds(
            &std::fs::read_to_string("/proc/stat").ok()?,
            &sched_getaffinity(None).ok()?,
        ),
        process: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?.as_secs_f64(),
        thread_active: active_ns / 1e9,
    })
}

/// Returns a value from 0 to 1. `core_count` includes a control group's quota, which idle time does not show.
fn compute_pressure(start: CpuTimes, end: CpuTimes, elapsed_seconds: f64, core_count: f64) -> f64 {
    let unused_quota = core_count - (end.process - start.process) / elapsed_seconds;
    let idle_cores = unused_quota.min((end.idle - start.idle) / elapsed_seconds);
    let shortage = 1.0 - idle_cores / SUFFICIENT_IDLE_CORES.min(SUFFICIENT_IDLE_FRACTION * core_count);
    let thread_load = (end.thread_active - start.thread_active) / elapsed_seconds;
    shortage.clamp(0.0, 1.0) * thread_load.clamp(0.0, 1.0)
}

/// Must run on the replication thread. Returns if the kernel does not provide the statistics.
pub(super) async fn monitor_cpu_pressure(set_batch_interval: impl Fn(Duration)) -> Option<()> {
    let core_count = std::thread::available_parallelism().ok()?.get() as f64;
    let (mut start, mut start_time, mut pressure) = (read_cpu_times()?, Instant::now(), 0.0);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some(end) = read_cpu_times() else { continue };
        let elapsed = std::mem::replace(&mut start_time, Instant::now()).elapsed();
        pressure += (compute_pressure(start, end, elapsed.as_secs_f64(), core_count) - pressure) / 3.0;
        let interval = MAX_BATCH_INTERVAL.mul_f64(pressure);
        set_batch_interval(if interval < MIN_BATCH_INTERVAL { Duration::ZERO } else { interval });
        start = end;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_covers_only_the_allowed_cores() {
        let mut cores = CpuSet::new();
        cores.set(1);
        let statistics = "cpu  2 0 2 900 90 0\ncpu0 1 0 1 700 40 0\ncpu1 1 0 1 200 50 0\nintr 1 2 3 4 5 6\n";
        assert_eq!(parse_idle_seconds(statistics, &cores), 2.5);
    }

    #[test]
    fn pressure_needs_busy_cores_and_a_busy_replication_thread() {
        let compute = |idle, process, thread_active| {
            compute_pressure(CpuTimes::default(), CpuTimes { idle, process, thread_active }, 1.0, 2.0)
        };
        assert_eq!(compute(1.5, 0.4, 0.4), 0.0);
        assert_eq!(compute(0.7, 0.8, 0.4), 0.2);
        assert_eq!(compute(0.0, 2.0, 0.02), 0.02);
        assert_eq!(compute(0.0, 2.0, 1.1), 1.0);
        assert_eq!(compute(30.0, 2.0, 0.4), 0.4, "the quota is used up");
    }
}
