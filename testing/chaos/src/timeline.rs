//! Draws latency, outcomes and faults against time, as SVG.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use pindb_bench::statistics::Latencies;
use pindb_history_checker::{Event, History, Interval, Operation, Outcome};
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

const WIDTH: u32 = 1200;
const CHART_HEIGHT: u32 = 240;
const FAULT_ROW_HEIGHT: u32 = 18;
const LABEL_WIDTH: u32 = 170;
const MARGIN: u32 = 12;
const BUCKET_COUNT: usize = 300;
const FONT: (&str, u32) = ("sans-serif", 15);
const BLUE: RGBColor = RGBColor(0, 114, 178);
const ORANGE: RGBColor = RGBColor(230, 159, 0);
const RED: RGBColor = RGBColor(190, 40, 40);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Series<'a> = (&'a str, RGBColor, &'a dyn Fn(&Bucket) -> Option<f64>);

/// The calls that ended in one interval.
#[derive(Clone, Default)]
struct Bucket {
    successes: Latencies<2>,
    not_applied_count: u64,
    unknown_count: u64,
}

struct Timeline {
    start_us: u64,
    bucket_us: u64,
    buckets: Vec<Bucket>,
}

impl Timeline {
    fn new(histories: &[History]) -> Self {
        let iter_calls = || histories.iter().flat_map(History::iter_calls);
        let start_us = iter_calls().map(|call| call.interval.start_us).min().unwrap_or(0);
        let end_us = iter_calls().map(|call| call.interval.end_us).max().unwrap_or(0);
        let bucket_us = end_us.saturating_sub(start_us) / BUCKET_COUNT as u64 + 1;
        let mut buckets = vec![Bucket::default(); BUCKET_COUNT];
        for call in iter_calls().filter(|call| !matches!(call.operation, Operation::AbortedAppend(_))) {
            let bucket = &mut buckets[(call.interval.end_us.saturating_sub(start_us) / bucket_us) as usize];
            let latency = Duration::from_micros(call.interval.end_us.saturating_sub(call.interval.start_us));
            match call.outcome {
                Outcome::Success { .. } => bucket.successes.record(Some(latency)),
                Outcome::Failure { may_be_applied: false, .. } => bucket.not_applied_count += 1,
                Outcome::Failure { may_be_applied: true, .. } => bucket.unknown_count += 1,
            }
        }
        Self { start_us, bucket_us, buckets }
    }

    fn get_bucket_seconds(&self) -> f64 {
        self.bucket_us as f64 / 1e6
    }

    fn draw_chart<Y>(&self, area: &Area, y_label: &str, y_range: Y, series: [Series; 3]) -> anyhow::Result<()>
    where
        Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        let bucket_seconds = self.get_bucket_seconds();
        let (legend_area, area) = area.split_vertically(FAULT_ROW_HEIGHT);
        let mut chart = ChartBuilder::on(&area)
            .margin_right(MARGIN)
            .x_label_area_size(40)
            .y_label_area_size(LABEL_WIDTH)
            .build_cartesian_2d(0.0..bucket_seconds * BUCKET_COUNT as f64, y_range)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .y_labels(6)
            .x_label_formatter(&|seconds| format!("{seconds:.0} s"))
            .y_label_formatter(&|value| format!("{value:.0}"))
            .label_style(FONT)
            .draw()?;
        legend_area.draw_text(y_label, &FONT.into(), (LABEL_WIDTH as i32, 2))?;
        for (series_index, (label, color, get_value)) in (0..).zip(series) {
            let points = Vec::from_iter(self.buckets.iter().enumerate().map(|(index, bucket)| {
                get_value(bucket).map(|value| ((index as f64 + 0.5) * bucket_seconds, value))
            }));
            // A bucket without a value leaves a gap in the line.
            for run in points.split(Option::is_none).filter(|run| !run.is_empty()) {
                chart.draw_series(LineSeries::new(run.iter().flatten().copied(), color))?;
            }
            let position = ((WIDTH - 300 + series_index * 100) as i32, 2);
            legend_area.draw_text(label, &FONT.into_font().color(&color), position)?;
        }
        Ok(())
    }

    fn draw_fault_row(
        &self,
        area: &Area,
        row_index: u32,
        label: &str,
        intervals: &[Interval],
    ) -> anyhow::Result<()> {
        let pixels_per_us =
            f64::from(WIDTH - LABEL_WIDTH - MARGIN) / (self.bucket_us as f64 * BUCKET_COUNT as f64);
        let compute_x = |time_us: u64| {
            let offset = time_us.saturating_sub(self.start_us) as f64 * pixels_per_us;
            (f64::from(LABEL_WIDTH) + offset).min(WIDTH.into()) as i32
        };
        let y = (row_index * FAULT_ROW_HEIGHT + FAULT_ROW_HEIGHT / 2) as i32;
        let style = TextStyle::from(FONT).pos(Pos::new(HPos::Right, VPos::Center));
        area.draw_text(label, &style, (LABEL_WIDTH as i32 - 8, y))?;
        area.draw(&PathElement::new(
            [(LABEL_WIDTH as i32, y), ((WIDTH - MARGIN) as i32, y)],
            BLACK.mix(0.15),
        ))?;
        for interval in intervals {
            let corners = [(compute_x(interval.start_us), y - 5), (compute_x(interval.end_us) + 2, y + 5)];
            area.draw(&Rectangle::new(corners, RED.filled()))?;
        }
        Ok(())
    }
}

/// Faults whose descriptions start with the same word share a row.
pub fn draw_timeline(histories: &[History], path: &Path) -> anyhow::Result<()> {
    let mut fault_rows = BTreeMap::<&str, Vec<Interval>>::new();
    for event in histories.iter().flat_map(|history| &history.events) {
        if let Event::Fault { description, interval } = event {
            fault_rows.entry(description.split(' ').next().unwrap_or_default()).or_default().push(*interval);
        }
    }
    let fault_height = fault_rows.len() as u32 * FAULT_ROW_HEIGHT + MARGIN;
    let area = SVGBackend::new(path, (WIDTH, fault_height + 2 * CHART_HEIGHT)).into_drawing_area();
    area.fill(&WHITE)?;
    let (fault_area, chart_area) = area.split_vertically(fault_height);
    let (latency_area, outcome_area) = chart_area.split_vertically(CHART_HEIGHT);

    let timeline = Timeline::new(histories);
    for (row_index, (label, intervals)) in (0..).zip(&fault_rows) {
        timeline.draw_fault_row(&fault_area, row_index, label, intervals)?;
    }
    let latencies: [Series; 3] = [
        ("maximum", RED, &|bucket| bucket.successes.get_quantile_ms(1.0)),
        ("p90", ORANGE, &|bucket| bucket.successes.get_quantile_ms(0.9)),
        ("median", BLUE, &|bucket| bucket.successes.get_quantile_ms(0.5)),
    ];
    timeline.draw_chart(
        &latency_area,
        "Latency of successful calls, ms",
        (0.5..12_000.0).log_scale(),
        latencies,
    )?;

    let compute_rate = |count: u64| count as f64 / timeline.get_bucket_seconds();
    let outcomes: [Series; 3] = [
        ("successful", BLUE, &|bucket| Some(compute_rate(bucket.successes.count_successes()))),
        ("not applied", ORANGE, &|bucket| Some(compute_rate(bucket.not_applied_count))),
        ("unknown", RED, &|bucket| Some(compute_rate(bucket.unknown_count))),
    ];
    let rates = outcomes.iter().flat_map(|(_, _, get_rate)| timeline.buckets.iter().filter_map(get_rate));
    timeline.draw_chart(
        &outcome_area,
        "Completed calls per second",
        0.0..rates.fold(1.0, f64::max),
        outcomes,
    )?;
    Ok(area.present()?)
}
