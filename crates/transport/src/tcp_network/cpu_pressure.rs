//! Finds how long senders should collect messages into one packet.
//!
//! A packet costs about as much CPU time as a call. With idle cores the answer is zero, since waiting only adds
//! latency. Without them it is proportional to the shortage and to the replication thread's load, which shows
//! how much fewer packets would save. See journal/overload.md.

use std::time::{Duration, Instant};

use pindb_protocol::CpuUsage;

use pindb_executor::CpuMeter;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// A shorter interval saves too few packets to be worth a timer.
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(500);
/// With at least this many idle cores, or this fraction of a single core, there is no pressure.
const SUFFICIENT_IDLE_CORES: f64 = 1.4;
const SUFFICIENT_IDLE_FRACTION: f64 = 0.7;

/// The seconds for which the calling thread has run or waited for a core.
fn read_thread_active_seconds() -> Option<f64> {
    let scheduling = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let active_ns: f64 = scheduling.split(' ').take(2).filter_map(|field| field.parse::<f64>().ok()).sum();
    Some(active_ns / 1e9)
}

/// Returns a value from 0 to 1.
fn compute_pressure(CpuUsage { busy_cores, idle_cores }: CpuUsage, thread_load: f64) -> f64 {
    let sufficient_cores = SUFFICIENT_IDLE_CORES.min(SUFFICIENT_IDLE_FRACTION * (busy_cores + idle_cores));
    (1.0 - idle_cores / sufficient_cores).clamp(0.0, 1.0) * thread_load.clamp(0.0, 1.0)
}

/// Must run on the replication thread. Returns if the kernel does not provide the statistics.
pub(super) async fn monitor_cpu_pressure(set_batch_interval: impl Fn(Duration)) -> Option<()> {
    let mut meter = CpuMeter::start()?;
    let (mut start, mut start_time, mut pressure) = (read_thread_active_seconds()?, Instant::now(), 0.0);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some((usage, end)) = meter.measure_usage().zip(read_thread_active_seconds()) else { continue };
        let elapsed = std::mem::replace(&mut start_time, Instant::now()).elapsed();
        pressure += (compute_pressure(usage, (end - start) / elapsed.as_secs_f64()) - pressure) / 3.0;
        let interval = MAX_BATCH_INTERVAL.mul_f64(pressure);
        set_batch_interval(if interval < MIN_BATCH_INTERVAL { Duration::ZERO } else { interval });
        start = end;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pressure_needs_busy_cores_and_a_busy_replication_thread() {
        let compute = |idle_cores: f64, thread_load| {
            compute_pressure(CpuUsage { busy_cores: 2.0 - idle_cores, idle_cores }, thread_load)
        };
        assert_eq!(compute(1.5, 0.4), 0.0);
        assert_eq!(compute(0.7, 0.4), 0.2);
        assert_eq!(compute(0.0, 0.02), 0.02);
        assert_eq!(compute(0.0, 1.1), 1.0);
    }
}
