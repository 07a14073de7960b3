//! The table of figures and ratios.

use clap::ValueEnum;

use crate::measurement::{Measurement, Spread, SystemName, Traffic, summarize_by_load};

const PEAK_LOAD: u32 = 3300;

#[derive(Clone, Copy, PartialEq)]
enum Figure {
    PeakLatency,
    PeakLatencyAboveFloor,
    HotThroughput,
    CpuPerWrite,
}

/// For closed-loop figures, each system gets the traffic and client count that suit it best.
fn compute_figure(measurements: &[Measurement], system: SystemName, figure: Figure) -> Option<Spread> {
    let find_at_peak = |system, get_figure: &dyn Fn(&Measurement) -> f64| {
        let spreads = summarize_by_load(measurements, system, Traffic::Open, get_figure);
        spreads.into_iter().find_map(|(load, spread)| (load == PEAK_LOAD).then_some(spread))
    };
    let list_spreads = |traffic, get_figure: fn(&Measurement) -> f64| {
        summarize_by_load(measurements, system, traffic, get_figure).into_iter().map(|(_, spread)| spread)
    };
    let compare_medians = |left: &Spread, right: &Spread| left.median.total_cmp(&right.median);
    match figure {
        Figure::PeakLatency => find_at_peak(system, &|row| row.p99_ms),
        // The floor is the cost of replication, which an unreplicated system does not pay.
        Figure::PeakLatencyAboveFloor if system == SystemName::Workerd => None,
        Figure::PeakLatencyAboveFloor => {
            let floor_ms =
                find_at_peak(SystemName::Pindb, &|row| row.floor_p99_ms.unwrap_or(f64::NAN))?.median;
            find_at_peak(system, &|row| row.p99_ms - row.floor_p99_ms.unwrap_or(floor_ms))
        }
        Figure::HotThroughput => {
            list_spreads(Traffic::Hot, |row| row.writes_per_second).max_by(compare_medians)
        }
        Figure::CpuPerWrite => [Traffic::Hot, Traffic::Cold]
            .into_iter()
            .flat_map(|traffic| list_spreads(traffic, |row| row.cpu_us_per_write))
            .min_by(compare_medians),
    }
}

pub fn format_summary(measurements: &[Measurement]) -> String {
    let format_figure = |(figure, title, precision): (Figure, &str, usize)| {
        let own = compute_figure(measurements, SystemName::Pindb, figure);
        let systems = SystemName::value_variants()
            .iter()
            .filter(|system| measurements.iter().any(|row| row.system == **system));
        let rows = systems.map(|&system| {
            let mut row = vec![system.get_label().to_owned()];
            let Some(spread) = compute_figure(measurements, system, figure) else {
                return [row, vec!["-".to_owned()]].concat();
            };
            row.extend(
                [spread.median, spread.minimum, spread.maximum].map(|value| format!("{value:.precision$}")),
            );
            if let Some(own) =
                own.filter(|own| system != SystemName::Pindb && own.median > 0.0 && spread.median > 0.0)
            {
                let ratio = spread.median / own.median;
                row.push(format!(
                    "{:.1}×",
                    if figure == Figure::HotThroughput { ratio.recip() } else { ratio }
                ));
            }
            row
        });
        pindb_bench::format_table(&[title, "median", "lowest", "highest", "pindb's advantage"], rows)
    };
    [
        (Figure::PeakLatency, "p99 at 3,300 holds/s, ms", 1),
        (Figure::PeakLatencyAboveFloor, "The same above the floor, ms", 2),
        (Figure::HotThroughput, "Holds/s on one flight", 0),
        (Figure::CpuPerWrite, "CPU per hold at saturation, µs", 0),
    ]
    .map(format_figure)
    .join("\n\n")
}
