//! The tables of figures and ratios.

use std::collections::BTreeSet;

use clap::ValueEnum;

use crate::measurement::{
    Measurement, OVERLOAD_LATENCY_MS, PEAK_LOAD, Spread, SystemName, Traffic, summarize_by_load,
};

/// Which of a system's loads a figure is taken from.
#[derive(Clone, Copy, PartialEq)]
enum Selection {
    Peak,
    /// The highest load up to the peak that does not overload the system.
    SustainedLoad,
    Highest(&'static [Traffic]),
    Lowest(&'static [Traffic]),
}

struct Figure {
    title: &'static str,
    precision: usize,
    selection: Selection,
    get_value: fn(&Measurement) -> Option<f64>,
}

const FIGURES: [Figure; 7] = [
    Figure {
        title: "Hold p99 at 3,300 holds/s, ms",
        precision: 1,
        selection: Selection::Peak,
        get_value: |row| row.p99_ms,
    },
    Figure {
        title: "The same above its run's floor, ms",
        precision: 2,
        selection: Selection::Peak,
        get_value: |row| Some(row.p99_ms? - row.floor_p99_ms?),
    },
    Figure {
        title: "Read p99 beside holds, ms",
        precision: 2,
        selection: Selection::SustainedLoad,
        get_value: |row| row.read_p99_ms,
    },
    Figure {
        title: "Holds/s on one flight",
        precision: 0,
        selection: Selection::Highest(&[Traffic::Hot]),
        get_value: |row| row.writes_per_second.map(f64::from),
    },
    Figure {
        title: "CPU per hold at saturation, µs",
        precision: 0,
        selection: Selection::Lowest(&[Traffic::Hot, Traffic::Cold]),
        get_value: |row| row.cpu_us_per_write.map(f64::from),
    },
    Figure {
        title: "Memory per idle flight, bytes",
        precision: 0,
        selection: Selection::Lowest(&[Traffic::Idle]),
        get_value: |row| row.bytes_per_entity.map(f64::from),
    },
    Figure {
        title: "Descriptors per idle flight",
        precision: 0,
        selection: Selection::Lowest(&[Traffic::Idle]),
        get_value: |row| row.descriptors_per_entity.map(f64::from),
    },
];

impl Figure {
    fn select_load(
        &self,
        measurements: &[Measurement],
        system: SystemName,
    ) -> Option<(Traffic, u32, Spread)> {
        let list_loads = |traffic_kinds: &'static [Traffic]| {
            traffic_kinds.iter().flat_map(move |&traffic| {
                let spreads = summarize_by_load(measurements, system, traffic, self.get_value);
                spreads.into_iter().map(move |(load, spread)| (traffic, load, spread))
            })
        };
        let find_open_load = |rate: u32| list_loads(&[Traffic::Open]).find(|(_, load, _)| *load == rate);
        let compare_medians =
            |left: &(_, _, Spread), right: &(_, _, Spread)| left.2.median.total_cmp(&right.2.median);
        match self.selection {
            Selection::Peak => find_open_load(PEAK_LOAD),
            Selection::SustainedLoad => find_open_load(find_sustained_load(measurements, system)?),
            Selection::Highest(traffic_kinds) => list_loads(traffic_kinds).max_by(compare_medians),
            Selection::Lowest(traffic_kinds) => list_loads(traffic_kinds).min_by(compare_medians),
        }
    }

    fn format_table(&self, measurements: &[Measurement]) -> String {
        let own = self.select_load(measurements, SystemName::Pindb).map(|(_, _, spread)| spread.median);
        let rows = SystemName::value_variants().iter().filter_map(|&system| {
            let (traffic, load, spread) = self.select_load(measurements, system)?;
            let mut row = vec![system.get_label().to_owned(), format!("{traffic:?} {load}").to_lowercase()];
            row.extend(
                [spread.median, spread.minimum, spread.maximum]
                    .map(|value| format!("{value:.*}", self.precision)),
            );
            if let Some(own) =
                own.filter(|own| system != SystemName::Pindb && *own > 0.0 && spread.median > 0.0)
            {
                let ratio = spread.median / own;
                let is_higher_better = matches!(self.selection, Selection::Highest(_));
                row.push(format!("{:.1}×", if is_higher_better { ratio.recip() } else { ratio }));
            }
            Some(row)
        });
        pindb_bench::format_table(
            &[self.title, "load", "median", "lowest", "highest", "pindb's advantage"],
            rows,
        )
    }
}

fn find_sustained_load(measurements: &[Measurement], system: SystemName) -> Option<u32> {
    let mut spreads = summarize_by_load(measurements, system, Traffic::Open, |row| row.p99_ms).into_iter();
    spreads
        .rfind(|(load, p99_ms)| *load <= PEAK_LOAD && p99_ms.median <= OVERLOAD_LATENCY_MS)
        .map(|(load, _)| load)
}

/// Returns the timed loads that the tables report for `system`, except those that overload it.
pub fn list_reported_loads(measurements: &[Measurement], system: SystemName) -> Vec<(Traffic, u32)> {
    let sustained_load = find_sustained_load(measurements, system);
    let loads: BTreeSet<_> = (FIGURES.iter().filter_map(|figure| figure.select_load(measurements, system)))
        .map(|(traffic, load, _)| (traffic, load))
        .filter(|&(traffic, load)| match traffic {
            Traffic::Idle => false,
            Traffic::Open => Some(load) == sustained_load,
            Traffic::Hot | Traffic::Cold => true,
        })
        .collect();
    loads.into_iter().collect()
}

pub fn format_summary(measurements: &[Measurement]) -> String {
    FIGURES.map(|figure| figure.format_table(measurements)).join("\n\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_rounds_repeat_the_best_closed_loads_and_the_sustained_open_load() {
        let create_closed_row = |(traffic, load, rate, cpu_us)| Measurement {
            writes_per_second: Some(rate),
            cpu_us_per_write: Some(cpu_us),
            ..Measurement::new(SystemName::Workerd, traffic, load)
        };
        let create_open_row = |(load, p99_ms)| Measurement {
            p99_ms: Some(p99_ms),
            read_p99_ms: Some(1.0),
            ..Measurement::new(SystemName::Workerd, Traffic::Open, load)
        };
        let closed_rows =
            [(Traffic::Hot, 64, 900, 600), (Traffic::Hot, 256, 1500, 700), (Traffic::Cold, 256, 2000, 500)];
        let open_rows = [(330, 5.0), (1100, 9.0), (PEAK_LOAD, f64::INFINITY)];
        let measurements = [closed_rows.map(create_closed_row), open_rows.map(create_open_row)].concat();
        assert_eq!(
            list_reported_loads(&measurements, SystemName::Workerd),
            [(Traffic::Hot, 256), (Traffic::Cold, 256), (Traffic::Open, 1100)]
        );
    }
}
