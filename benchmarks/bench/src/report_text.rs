//! A report as text.

use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table};

use crate::Report;
use crate::statistics::{Latencies, StreamReport};

const MAX_TIMELINE_WIDTH: usize = 90;

/// Formats rows under a header, with every column but the first aligned to the right.
pub fn format_table(header: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(comfy_table::presets::NOTHING).set_header(header.to_vec()).add_rows(rows);
    table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(CellAlignment::Right));
    table.trim_fmt()
}

fn format_number(value: Option<f64>, precision: usize) -> String {
    value.filter(|value| !value.is_nan()).map_or_else(String::new, |value| format!("{value:.precision$}"))
}

/// Draws each interval's p99 as one character, on a logarithmic scale. `!` is an infinite one.
fn format_timeline(stream: &StreamReport) -> Option<String> {
    let merge_intervals = |intervals| Latencies::merge_all(intervals).get_quantile_ms(0.99);
    let chunk_size = stream.timeline.len().div_ceil(MAX_TIMELINE_WIDTH).max(1);
    let values: Vec<Option<f64>> = stream.timeline.chunks(chunk_size).map(merge_intervals).collect();
    let finite_values = values.iter().flatten().copied().filter(|value| value.is_finite());
    let (minimum, maximum) = (finite_values.clone().reduce(f64::min)?, finite_values.reduce(f64::max)?);
    let draw_value = |value: &Option<f64>| match value {
        None => ' ',
        Some(value) if value.is_infinite() => '!',
        Some(value) => ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█']
            [((value / minimum).log((maximum / minimum).max(2.0)) * 7.0).round() as usize],
    };
    Some(format!("{}  {minimum:.1} to {maximum:.1} ms", values.iter().map(draw_value).collect::<String>()))
}

impl Report {
    fn write_streams(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let floor_ms = self.find_stream("floor").and_then(|floor| floor.latency.get_quantile_ms(0.99));
        let floor_ms = floor_ms.or(self.idle_floor_ms);
        let has_cpu_column = self.streams.iter().any(|stream| stream.server_cpu_us_per_call.is_some());
        let last_column = if has_cpu_column { "CPU µs" } else { floor_ms.map_or("", |_| "p99 - floor") };
        let rows = self.streams.iter().map(|stream| {
            let mut row = vec![
                stream.name.clone(),
                format!("{:.0}", stream.goodput_per_second),
                stream.latency.failure_count.to_string(),
            ];
            row.extend(
                [0.5, 0.99, 0.999, 1.0]
                    .map(|quantile| format_number(stream.latency.get_quantile_ms(quantile), 2)),
            );
            let p99_ms = stream.latency.get_quantile_ms(0.99).filter(|_| stream.name.ends_with("_hold"));
            row.push(match p99_ms.zip(floor_ms) {
                Some((p99_ms, floor_ms)) if floor_ms.is_finite() => format!("{:+.2}", p99_ms - floor_ms),
                _ => format_number(stream.server_cpu_us_per_call, 0),
            });
            row
        });
        writeln!(
            output,
            "{}\n",
            format_table(
                &["latency in ms", "calls/s", "failed", "p50", "p99", "p99.9", "max", last_column],
                rows
            )
        )?;
        for stream in self
            .streams
            .iter()
            .filter(|stream| !has_cpu_column && (stream.name.ends_with("_hold") || stream.name == "floor"))
        {
            writeln!(output, "{:13} p99  {}", stream.name, format_timeline(stream).unwrap_or_default())?;
        }
        for stream in &self.streams {
            if let Some(message) = &stream.first_failure {
                writeln!(
                    output,
                    "Failures of {}: {:?}, first: {message}",
                    stream.name, stream.failures_by_code
                )?;
            }
        }
        let mut lag = Latencies::default();
        self.streams.iter().for_each(|stream| lag.merge(&stream.generator_lag));
        let [p99_ms, max_ms] = [0.99, 1.0].map(|quantile| format_number(lag.get_quantile_ms(quantile), 2));
        writeln!(output, "Generator lag, included above: p99 {p99_ms} ms, max {max_ms} ms")
    }

    fn write_usage(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Self { writes_per_second, duration_seconds, cold_flight_count, .. } = self;
        writeln!(
            output,
            "Writes: {writes_per_second:.0}/s for {duration_seconds} s, with {cold_flight_count} cold flights"
        )?;
        let Some((usage, cpu_us)) = self.usage.as_ref().zip(self.server_cpu_us_per_write) else {
            return Ok(());
        };
        let (cores, host_cores) =
            (usage.cpu_seconds / self.duration_seconds, usage.host_cpu_seconds / self.duration_seconds);
        write!(output, "Server CPU: {cpu_us:.0} µs per write, {cores:.2} cores")?;
        match usage.unmeasured_node_count {
            0 => writeln!(
                output,
                "; the owner: {host_cores:.2} cores, {} MiB",
                usage.host_resident_bytes >> 20
            )?,
            count => writeln!(output, " (nodes left out because they did not answer: {count})")?,
        }
        writeln!(output, "Peak memory of any node: {} MiB", usage.peak_resident_bytes >> 20)?;
        let divide_by_writes = |bytes: u64| bytes as f64 / (writes_per_second * duration_seconds);
        writeln!(output, "Sent to relays: {:.0} B per write", divide_by_writes(usage.log_sent_bytes))?;
        let Some((store, put_rate)) = usage.object_store.zip(self.object_store_puts_per_1000_writes) else {
            return Ok(());
        };
        let [put_mb, get_mb, stored_mb] =
            [store.put_bytes, store.get_bytes, store.stored_bytes].map(|bytes| bytes as f64 / 1e6);
        let uploaded_bytes = divide_by_writes(store.put_bytes);
        write!(
            output,
            "Object store: {put_rate:.2} PUTs per 1,000 writes, {uploaded_bytes:.0} B per write; "
        )?;
        writeln!(
            output,
            "{} PUTs of {put_mb:.1} MB, {} GETs of {get_mb:.1} MB, {stored_mb:.0} MB stored",
            store.put_count, store.get_count
        )
    }

    fn write_fault(&self, output: &mut Formatter<'_>) -> fmt::Result {
        if let Some(offset_ms) = self.fault_offset_ms {
            let change = if self.has_owner_changed { "changed" } else { "did not change" };
            writeln!(output, "Fault at {:.1} s; the owner {change}", offset_ms as f64 / 1000.0)?;
            if let Some(stream) = self.find_stream("hot_hold") {
                writeln!(
                    output,
                    "Longest gap between acknowledged hot holds: {:.1} ms",
                    stream.longest_gap_ms
                )?;
            }
        } else if self.has_owner_changed {
            writeln!(output, "The owner changed during the run")?;
        }
        if self.options["scenario"] == "overload-end" || self.options["scenario"] == "retry-storm" {
            if let Some(rate) = self.compute_overload_goodput() {
                writeln!(output, "{rate:.0} hot holds per second succeeded during the overload")?;
            }
            match self.overload_recovery_ms {
                Some(time_ms) => {
                    writeln!(output, "Latency was normal {time_ms} ms after the overload's end")?
                }
                None => writeln!(output, "Latency did not return to normal after the overload's end")?,
            }
        }
        let Some(failover) = &self.failover else { return Ok(()) };
        let mut size_classes: Vec<(&str, &Latencies)> =
            failover.by_size.iter().map(|(label, times)| (label.as_str(), times)).collect();
        size_classes.sort_by_key(|(label, _)| label.len());
        let rows = size_classes.into_iter().chain([("all", &failover.all)]).map(|(label, times)| {
            let mut row =
                vec![label.to_owned(), times.count_successes().to_string(), times.failure_count.to_string()];
            row.extend(
                [0.0, 0.5, 0.99, 1.0].map(|quantile| format_number(times.get_quantile_ms(quantile), 0)),
            );
            row
        });
        writeln!(
            output,
            "\n{}\n",
            format_table(
                &["ms from fault to write", "entities", "failed", "first", "p50", "p99", "last"],
                rows
            )
        )
    }

    fn write_memory(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let previous_samples = [None].into_iter().chain(self.memory.iter().map(Some));
        let rows = self.memory.iter().zip(previous_samples).map(|(sample, previous)| {
            let growth = previous.map(|previous| {
                (sample.resident_bytes as f64 - previous.resident_bytes as f64)
                    / (sample.entity_count - previous.entity_count) as f64
            });
            let descriptor_count =
                sample.file_descriptor_count.map(|count| count.to_string()).unwrap_or_default();
            vec![
                sample.entity_count.to_string(),
                (sample.resident_bytes >> 20).to_string(),
                descriptor_count,
                format_number(growth, 0),
            ]
        });
        writeln!(
            output,
            "{}",
            format_table(&["idle entities", "host MiB", "file descriptors", "bytes per added entity"], rows)
        )
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        if !self.memory.is_empty() {
            return self.write_memory(output);
        }
        self.write_streams(output)?;
        if self.writes_per_second > 0.0 {
            self.write_usage(output)?;
        }
        if let Some(searches) = &self.searches {
            let (rate, hot_rate) = (searches.searches_per_second, searches.hot_searches_per_second);
            write!(output, "Searches: {rate:.0}/s, {hot_rate:.0}/s on each hot flight")?;
            let core_rate = searches.searches_per_core_second;
            writeln!(
                output,
                "{}",
                core_rate.map_or_else(String::new, |rate| format!(", {rate:.0}/s per server core"))
            )?;
        }
        self.write_fault(output)?;
        let verification = &self.verification;
        writeln!(
            output,
            "Verified {} writes and {} refusals in {} entities: {} violations",
            verification.verified_write_count,
            verification.verified_refusal_count,
            verification.entity_count,
            verification.violation_count
        )?;
        verification.violation_examples.iter().try_for_each(|violation| writeln!(output, "  {violation}"))
    }
}
