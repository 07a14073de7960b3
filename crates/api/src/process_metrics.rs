//! The Prometheus recorder, and the metrics of the process itself.

use std::fmt::Write;
use std::time::Duration;

use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use pindb_executor::TaskScope;
use rustix::time::{ClockId, clock_gettime};

use crate::method_metrics::{METHOD_TABLE, write_request_durations};
use crate::metric_catalog::{METRIC_CATALOG, MetricDescription, describe_metrics};

pub(crate) const LATENCY_BUCKETS_SECONDS: [f64; 20] = [
    0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.004, 0.007, 0.01, 0.0125, 0.015, 0.02, 0.03, 0.05, 0.1, 0.25,
    0.5, 1.0, 2.0, 5.0, 30.0,
];
/// Histogram samples accumulate in memory between upkeeps.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(2);

pub fn install_recorder(tasks: &TaskScope) -> anyhow::Result<PrometheusHandle> {
    let recorder = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &LATENCY_BUCKETS_SECONDS)?
        .install_recorder()?;
    describe_metrics();
    let (upkeep_recorder, upkeep_tasks) = (recorder.clone(), tasks.clone());
    tasks.spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            let recorder = upkeep_recorder.clone();
            upkeep_tasks.run_blocking(move || recorder.run_upkeep()).await;
        }
    });
    Ok(recorder)
}

/// Returns every metric in the Prometheus text format.
pub(crate) fn render_metrics(recorder: &PrometheusHandle) -> String {
    let count_entries = |path| std::fs::read_dir(path).ok().map(|entries| entries.count() as f64);
    let mut text = recorder.render();
    write_request_durations(&mut text);
    METHOD_TABLE.write_metrics(&mut text).expect("writing to a String cannot fail");
    for &MetricDescription { name, kind, help, .. } in METRIC_CATALOG {
        let value = match name {
            "process_cpu_seconds_total" => Some(read_cpu_seconds()),
            "process_resident_memory_bytes" => read_resident_bytes(),
            "process_peak_resident_memory_bytes" => read_peak_resident_bytes(),
            "process_open_fds" => count_entries("/proc/self/fd"),
            "process_threads" => count_entries("/proc/self/task"),
            _ => None,
        };
        if let Some(value) = value {
            writeln!(text, "# HELP {name} {help}\n# TYPE {name} {}\n{name} {value}", kind.as_str())
                .expect("writing to a String cannot fail");
        }
    }
    text
}

pub fn read_cpu_seconds() -> f64 {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9
}

pub fn read_resident_bytes() -> Option<f64> {
    let page_count: f64 =
        std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as f64)
}

fn read_peak_resident_bytes() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    Some(status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0)
}
