//! Measures how many of the cores on which this process may run are idle.

use std::path::Path;
use std::time::{Duration, Instant};

use pindb_protocol::CpuUsage;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

/// The cores that the process may use, by its affinity and its cgroup's quota.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, Into::into)
}

/// The lowest CPU quota of the process's cgroup (v2) and its ancestors, in cores. [`count_cores`] rounds it down, to at
/// least 1. `cgroups` is the content of `/proc/self/cgroup`.
fn read_quota_cores(mount_directory: &Path, cgroups: &str) -> Option<f64> {
    let cgroup = Path::new(cgroups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let read_quota = |path| {
        let text = std::fs::read_to_string(mount_directory.join(path).join("cpu.max")).ok()?;
        let (quota_us, period_us) = text.trim().split_once(' ')?;
        Some(quota_us.parse::<f64>().ok()? / period_us.parse::<f64>().ok()?)
    };
    cgroup.ancestors().filter_map(read_quota).reduce(f64::min)
}

/// Cumulative times in seconds.
#[derive(Clone, Copy, Default)]
struct CpuTimes {
    idle: f64,
    process: f64,
}

pub struct CpuMeter {
    /// Includes a control group's quota, which idle time does not show.
    core_count: f64,
    start: CpuTimes,
    start_time: Instant,
}

impl CpuMeter {
    /// Returns `None` if the kernel does not provide the statistics.
    pub fn start() -> Option<Self> {
        let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let core_count = match read_quota_cores(Path::new("/sys/fs/cgroup"), &cgroups) {
            Some(quota_cores) => quota_cores.min(sched_getaffinity(None).ok()?.count().into()),
            None => count_cores() as f64,
        };
        Some(Self { core_count, start: read_cpu_times()?, start_time: Instant::now() })
    }

    /// Returns the mean usage since the previous measurement.
    pub fn measure_usage(&mut self) -> Option<CpuUsage> {
        let end = read_cpu_times()?;
        let elapsed = std::mem::replace(&mut self.start_time, Instant::now()).elapsed();
        Some(compute_usage(
            std::mem::replace(&mut self.start, end),
            end,
            elapsed.as_secs_f64(),
            self.core_count,
        ))
    }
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
    let statistics = std::fs::read_to_string("/proc/stat").ok()?;
    Some(CpuTimes {
        idle: parse_idle_seconds(&statistics, &sched_getaffinity(None).ok()?),
        process: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?.as_secs_f64(),
    })
}

fn compute_usage(start: CpuTimes, end: CpuTimes, elapsed_seconds: f64, core_count: f64) -> CpuUsage {
    let unused_quota = core_count - (end.process - start.process) / elapsed_seconds;
    let idle_cores = unused_quota.min((end.idle - start.idle) / elapsed_seconds).max(0.0);
    CpuUsage { busy_cores: core_count - idle_cores, idle_cores }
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
    fn the_lowest_quota_applies_without_rounding() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(directory.path().join("a/b/c")).unwrap();
        for (cgroup, quota) in [("a", "190000"), ("a/b", "max"), ("a/b/c", "50000")] {
            std::fs::write(directory.path().join(cgroup).join("cpu.max"), format!("{quota} 100000\n"))
                .unwrap();
        }
        let quotas =
            ["0::/\n", "0::/a/b\n", "0::/a/b/c\n"].map(|text| read_quota_cores(directory.path(), text));
        assert_eq!(quotas, [None, Some(1.9), Some(0.5)]);
    }

    #[test]
    fn a_quota_limits_the_idle_cores() {
        let compute =
            |idle, process| compute_usage(CpuTimes::default(), CpuTimes { idle, process }, 2.0, 2.0);
        assert_eq!(compute(1.0, 1.0), CpuUsage { busy_cores: 1.5, idle_cores: 0.5 });
        assert_eq!(compute(60.0, 4.0), CpuUsage { busy_cores: 2.0, idle_cores: 0.0 });
    }
}
