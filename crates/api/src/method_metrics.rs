//! The latency of requests, and latency and errors by class and method.
//!
//! They bypass the recorder, whose histograms all threads write to, and which the console parses every 2 seconds.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use metrics_exporter_prometheus::formatting::sanitize_label_value;
use parking_lot::Mutex;
use pindb_runtime::{ErrorCode, compute_handler_id};

use crate::metric_catalog::{METRIC_CATALOG, MetricDescription};
use crate::process_metrics::LATENCY_BUCKETS_SECONDS;

/// The label that replaces a name which the deployed code lacks.
pub(crate) const UNKNOWN_NAME: &str = "(unknown)";
/// Successive deployments can bring any number of names. Past this many pairs, new ones share `UNKNOWN_NAME`.
const MAX_METHOD_COUNT: usize = 1000;
/// More than a node's default number of event loops.
const SHARD_COUNT: usize = 32;
const REQUEST_DURATION_METRIC: &str = "pindb_request_duration_seconds";
const DURATION_METRIC: &str = "pindb_method_duration_seconds";
const ERROR_METRIC: &str = "pindb_method_errors_total";

pub(crate) static METHOD_TABLE: LazyLock<MethodTable> = LazyLock::new(MethodTable::default);
pub(crate) static REQUEST_DURATION: LazyLock<CallCounts> = LazyLock::new(CallCounts::default);

thread_local! {
    static SHARD_INDEX: usize = {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        THREAD_COUNT.fetch_add(1, Ordering::Relaxed) % SHARD_COUNT
    };
}

/// The alignment gives each shard its own cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Counts {
    /// The last bucket has no upper bound.
    call_counts: [u64; LATENCY_BUCKETS_SECONDS.len() + 1],
    total_seconds: f64,
    error_counts: BTreeMap<&'static str, u64>,
}

pub(crate) struct MethodMetrics {
    pub class: String,
    pub method: String,
    pub counts: CallCounts,
}

#[derive(Default)]
pub(crate) struct CallCounts {
    shards: [Mutex<Counts>; SHARD_COUNT],
}

impl Counts {
    /// `labels` is empty, or a list without braces.
    fn write_histogram(&self, text: &mut String, name: &str, labels: &str) -> std::fmt::Result {
        let (bucket_prefix, labels) = match labels {
            "" => Default::default(),
            _ => (format!("{labels},"), format!("{{{labels}}}")),
        };
        let bounds = LATENCY_BUCKETS_SECONDS.iter().map(f64::to_string).chain(["+Inf".into()]);
        let mut total_count = 0;
        for (bound, count) in bounds.zip(self.call_counts) {
            total_count += count;
            writeln!(text, r#"{name}_bucket{{{bucket_prefix}le="{bound}"}} {total_count}"#)?;
        }
        writeln!(text, "{name}_sum{labels} {}\n{name}_count{labels} {total_count}", self.total_seconds)
    }
}

fn write_description(text: &mut String, name: &str) -> std::fmt::Result {
    let description = METRIC_CATALOG.iter().find(|metric| metric.name == name);
    let MetricDescription { kind, help, .. } = description.expect("the catalog has the metric");
    writeln!(text, "# HELP {name} {help}\n# TYPE {name} {}", kind.as_str())
}

/// Appends [`REQUEST_DURATION`] in the Prometheus text format.
pub(crate) fn write_request_durations(text: &mut String) {
    write_description(text, REQUEST_DURATION_METRIC)
        .and_then(|()| REQUEST_DURATION.sum_shards().write_histogram(text, REQUEST_DURATION_METRIC, ""))
        .expect("writing to a String cannot fail");
}

impl CallCounts {
    pub fn record_call(&self, duration: Duration, error_code: Option<ErrorCode>) {
        let seconds = duration.as_secs_f64();
        let mut counts = self.shards[SHARD_INDEX.with(|index| *index)].lock();
        counts.call_counts[LATENCY_BUCKETS_SECONDS.partition_point(|bound| *bound < seconds)] += 1;
        counts.total_seconds += seconds;
        if let Some(code) = error_code {
            *counts.error_counts.entry(code.as_str()).or_default() += 1;
        }
    }

    fn sum_shards(&self) -> Counts {
        let mut sum = Counts::default();
        for counts in self.shards.iter().map(Mutex::lock) {
            sum.call_counts.iter_mut().zip(counts.call_counts).for_each(|(sum, count)| *sum += count);
            sum.total_seconds += counts.total_seconds;
            counts
                .error_counts
                .iter()
                .for_each(|(code, count)| *sum.error_counts.entry(code).or_default() += count);
        }
        sum
    }
}

#[derive(Default)]
pub(crate) struct MethodTable {
    /// By handler id. Entries are never removed, so that a call needs no reference count.
    methods: ArcSwap<BTreeMap<u64, &'static MethodMetrics>>,
    insertion_lock: Mutex<()>,
}

impl MethodTable {
    pub fn find_method(&self, class: &str, method: &str) -> Option<&'static MethodMetrics> {
        self.methods.load().get(&compute_handler_id(class, method)).copied()
    }

    /// The names must not be a caller's choice.
    pub fn register_method(&self, class: &str, method: &str) -> &'static MethodMetrics {
        if let Some(metrics) = self.find_method(class, method) {
            return metrics;
        }
        if self.methods.load().len() >= MAX_METHOD_COUNT && (class, method) != (UNKNOWN_NAME, UNKNOWN_NAME) {
            return self.register_method(UNKNOWN_NAME, UNKNOWN_NAME);
        }
        let _guard = self.insertion_lock.lock();
        let mut methods = BTreeMap::clone(&self.methods.load());
        let metrics = *methods.entry(compute_handler_id(class, method)).or_insert_with(|| {
            Box::leak(Box::new(MethodMetrics {
                class: class.into(),
                method: method.into(),
                counts: CallCounts::default(),
            }))
        });
        self.methods.store(Arc::new(methods));
        metrics
    }

    /// Appends both metrics in the Prometheus text format.
    pub fn write_metrics(&self, text: &mut String) -> std::fmt::Result {
        let (mut durations, mut errors) = (String::new(), String::new());
        for metrics in self.methods.load_full().values() {
            let [class, method] = [&metrics.class, &metrics.method].map(|name| sanitize_label_value(name));
            let labels = format!(r#"class="{class}",method="{method}""#);
            let counts = metrics.counts.sum_shards();
            counts.write_histogram(&mut durations, DURATION_METRIC, &labels)?;
            for (code, count) in counts.error_counts {
                writeln!(errors, r#"{ERROR_METRIC}{{{labels},code="{code}"}} {count}"#)?;
            }
        }
        for (name, lines) in [(DURATION_METRIC, durations), (ERROR_METRIC, errors)] {
            write_description(text, name)?;
            text.push_str(&lines);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_of_all_threads_are_summed() {
        let (table, mut text) = (MethodTable::default(), String::new());
        std::thread::scope(|scope| {
            for (milliseconds, code) in [(1, None), (500, Some(ErrorCode::Overloaded)), (60_000, None)] {
                let metrics = table.register_method("Flight", "a\"b");
                scope.spawn(move || metrics.counts.record_call(Duration::from_millis(milliseconds), code));
            }
        });
        table.write_metrics(&mut text).unwrap();
        for line in [
            r#"_bucket{class="Flight",method="a\"b",le="0.0005"} 0"#,
            r#"_bucket{class="Flight",method="a\"b",le="0.001"} 1"#,
            r#"_bucket{class="Flight",method="a\"b",le="30"} 2"#,
            r#"_bucket{class="Flight",method="a\"b",le="+Inf"} 3"#,
            r#"_sum{class="Flight",method="a\"b"} 60.50"#,
            r#"_count{class="Flight",method="a\"b"} 3"#,
            r#"_errors_total{class="Flight",method="a\"b",code="overloaded"} 1"#,
        ] {
            assert!(text.contains(line), "{line} is not in {text}");
        }
    }

    #[test]
    fn the_number_of_methods_is_bounded() {
        let table = MethodTable::default();
        (0..2 * MAX_METHOD_COUNT).for_each(|index| _ = table.register_method("Flight", &index.to_string()));
        assert_eq!(table.methods.load().len(), MAX_METHOD_COUNT + 1);
        assert_eq!(table.register_method("Flight", "0").method, "0");
        assert_eq!(table.register_method("Flight", "new").method, UNKNOWN_NAME);
    }
}
