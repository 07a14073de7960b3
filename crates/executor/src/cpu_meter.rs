//! Measures how many of the cores on which this process may run are idle.

use std::path::Path;
use std::time::{Duration, Instant};

use pindb_protocol::{CpuLoad, CpuUsage};
use rustix::process::{getpid, getpriority_process};
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::pause_meter::PauseMeter;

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

/// Times in seconds, summed over the cores on which the process may run.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct CpuTimes {
    idle: f64,
    /// That of all processes.
    running: f64,
    /// The part of `running` in which threads of a lower priority were in user mode.
    low_priority: f64,
    stolen: f64,
    process: f64,
}

impl CpuTimes {
    /// Returns the mean number of cores in each state since `start`.
    fn compute_rates(self, start: Self, elapsed_seconds: f64) -> Self {
        let compute_rate = |field: fn(Self) -> f64| ((field(self) - field(start)) / elapsed_seconds).max(0.0);
        Self {
            idle: compute_rate(|times| times.idle),
            running: compute_rate(|times| times.running),
            low_priority: compute_rate(|times| times.low_priority),
            stolen: compute_rate(|times| times.stolen),
            process: compute_rate(|times| times.process),
        }
    }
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

    fn measure_rates(&mut self) -> Option<CpuTimes> {
        let end = read_cpu_times()?;
        let elapsed = std::mem::replace(&mut self.start_time, Instant::now()).elapsed();
        Some(end.compute_rates(std::mem::replace(&mut self.start, end), elapsed.as_secs_f64()))
    }

    /// Returns the mean usage since the previous measurement.
    pub fn measure_usage(&mut self) -> Option<CpuUsage> {
        Some(compute_usage(self.measure_rates()?, self.core_count))
    }
}

/// Like [`CpuMeter`], but it counts idle time only as far as the process could have used it.
pub struct CapacityMeter {
    cpu: CpuMeter,
    pauses: PauseMeter,
}

impl CapacityMeter {
    /// Returns `None` if the kernel does not provide the statistics.
    pub fn start() -> Option<Self> {
        Some(Self { cpu: CpuMeter::start()?, pauses: PauseMeter::start() })
    }

    /// Returns the mean load since the previous measurement.
    pub fn measure_load(&mut self) -> Option<CpuLoad> {
        let allowed_cores = sched_getaffinity(None).ok()?.count().into();
        let (rates, paused_fraction) = (self.cpu.measure_rates()?, self.pauses.take_paused_fraction());
        Some(compute_load(rates, self.cpu.core_count, allowed_cores, paused_fraction))
    }
}

/// `/proc/stat` counts in hundredths of a second. A core that waits for I/O is idle.
fn parse_core_times(statistics: &str, cores: &CpuSet) -> CpuTimes {
    let mut totals = [0.0; 8];
    for mut fields in statistics.lines().map(str::split_ascii_whitespace) {
        let core = fields.next().and_then(|name| name.strip_prefix("cpu")?.parse::<usize>().ok());
        if core.is_some_and(|core| core < CpuSet::MAX_CPU && cores.is_set(core)) {
            for (total, ticks) in totals.iter_mut().zip(fields) {
                *total += ticks.parse::<f64>().unwrap_or(0.0) / 100.0;
            }
        }
    }
    let [user, low_priority, system, idle, io_wait, interrupts, soft_interrupts, stolen] = totals;
    let running = user + low_priority + system + interrupts + soft_interrupts;
    CpuTimes { idle: idle + io_wait, running, low_priority, stolen, process: 0.0 }
}

fn read_cpu_times() -> Option<CpuTimes> {
    let statistics = std::fs::read_to_string("/proc/stat").ok()?;
    let times = parse_core_times(&statistics, &sched_getaffinity(None).ok()?);
    // In a process with a positive nice value, the calls themselves count as low in priority.
    let has_normal_priority = getpriority_process(Some(getpid())).ok()? <= 0;
    Some(CpuTimes {
        low_priority: if has_normal_priority { times.low_priority } else { 0.0 },
        process: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?.as_secs_f64(),
        ..times
    })
}

fn compute_usage(rates: CpuTimes, core_count: f64) -> CpuUsage {
    let idle_cores = (core_count - rates.process).min(rates.idle).max(0.0);
    CpuUsage { busy_cores: core_count - idle_cores, idle_cores }
}

/// `allowed_cores` is the size of the process's affinity mask, and `core_count` also includes its quota.
fn compute_load(rates: CpuTimes, core_count: f64, allowed_cores: f64, paused_fraction: f64) -> CpuLoad {
    // Further work would lose the same fraction of its time. On an idle host that fraction is mostly the cost of wake-ups,
    // which does not grow with the work, so at least half of the cores count as demanded.
    let stolen_fraction = rates.stolen / (rates.running + rates.stolen).max(allowed_cores / 2.0);
    let available_cores = allowed_cores * (1.0 - stolen_fraction.max(paused_fraction));
    let (unused_cores, unused_quota) =
        (rates.idle.min(available_cores - rates.running), core_count - rates.process);
    CpuLoad {
        core_count,
        idle_cores: unused_cores.min(unused_quota).max(0.0),
        obtainable_cores: (unused_cores + rates.low_priority).min(unused_quota).max(0.0),
        process_cores: rates.process,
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
        assert_eq!(parse_core_times(statistics, &cores).idle, 2.5);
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
        let compute = |idle, process| {
            let end = CpuTimes { idle, process, ..CpuTimes::default() };
            compute_usage(end.compute_rates(CpuTimes::default(), 2.0), 2.0)
        };
        assert_eq!(compute(1.0, 1.0), CpuUsage { busy_cores: 1.5, idle_cores: 0.5 });
        assert_eq!(compute(60.0, 4.0), CpuUsage { busy_cores: 2.0, idle_cores: 0.0 });
    }

    #[test]
    fn steal_time_and_pauses_reduce_the_usable_idle_cores() {
        let compute_idle_cores = |running: f64, stolen: f64, paused_fraction| {
            let rates = CpuTimes { idle: 4.0 - running - stolen, running, stolen, ..CpuTimes::default() };
            compute_load(rates, 4.0, 4.0, paused_fraction).idle_cores
        };
        assert_eq!(compute_idle_cores(1.5, 0.0, 0.0), 2.5);
        assert_eq!(compute_idle_cores(1.5, 1.5, 0.0), 0.5);
        assert_eq!(compute_idle_cores(1.5, 0.0, 0.5), 0.5);
        assert_eq!(compute_idle_cores(1.5, 1.5, 0.25), 0.5, "a pause may be steal time");
        assert_eq!(compute_idle_cores(0.25, 0.25, 0.0), 3.25);
    }

    #[test]
    fn work_of_a_low_priority_yields_its_cores_unless_it_uses_up_the_quota() {
        let rates = CpuTimes { running: 4.0, low_priority: 1.5, process: 2.0, ..CpuTimes::default() };
        let loads = [4.0, 2.0].map(|core_count| compute_load(rates, core_count, 4.0, 0.0));
        assert_eq!(loads.map(|load| (load.idle_cores, load.obtainable_cores)), [(0.0, 1.5), (0.0, 0.0)]);
    }
}
