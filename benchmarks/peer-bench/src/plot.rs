//! The plot of latency against offered load.

use std::path::Path;

use clap::ValueEnum;
use plotters::prelude::*;

use crate::measurement::{Measurement, OVERLOAD_LATENCY_MS, SystemName, Traffic, summarize_by_load};

const COLORS: [RGBColor; 6] = [
    RGBColor(0, 0, 0),
    RGBColor(86, 180, 233),
    RGBColor(0, 114, 178),
    RGBColor(230, 159, 0),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
];

pub fn plot_latency(measurements: &[Measurement], path: &Path) -> anyhow::Result<()> {
    let max_load = measurements
        .iter()
        .filter(|row| row.traffic == Traffic::Open)
        .map(|row| row.load)
        .max()
        .unwrap_or(100);
    let area = SVGBackend::new(path, (860, 480)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart =
        ChartBuilder::on(&area).margin(20).x_label_area_size(45).y_label_area_size(60).build_cartesian_2d(
            (40.0..f64::from(max_load) * 1.5).log_scale(),
            (1.0..OVERLOAD_LATENCY_MS).log_scale(),
        )?;
    chart
        .configure_mesh()
        .x_desc("offered load, holds/s")
        .y_desc("p99 latency, ms (top edge: overloaded)")
        .x_label_formatter(&|value| format!("{value:.0}"))
        .y_label_formatter(&|value| format!("{value:.0}"))
        .label_style(("sans-serif", 16))
        .draw()?;
    for (&system, color) in SystemName::value_variants().iter().zip(COLORS) {
        let spreads = summarize_by_load(measurements, system, Traffic::Open, |row| {
            Some(row.p99_ms?.min(OVERLOAD_LATENCY_MS))
        });
        if !spreads.is_empty() {
            let points = spreads.into_iter().map(|(load, spread)| (f64::from(load), spread.median));
            chart
                .draw_series(LineSeries::new(points, color.filled().stroke_width(2)).point_size(3))?
                .label(system.get_label())
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], color.stroke_width(2)));
        }
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::LowerRight)
        .label_font(("sans-serif", 16))
        .background_style(WHITE)
        .draw()?;
    Ok(area.present()?)
}
