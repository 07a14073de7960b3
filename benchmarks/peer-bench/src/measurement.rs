//! One row of measurements.csv.

use serde::{Deserialize, Serialize};

pub const PEAK_LOAD: u32 = 3300;
/// A system whose p99 passes this is not offered a higher load.
pub const OVERLOAD_LATENCY_MS: f64 = 1000.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum SystemName {
    Pindb,
    Postgres,
    /// PostgreSQL with early lock release
    PostgresEarly,
    /// One workerd process, which replicates nothing
    Workerd,
    WorkerdCluster,
    /// One Rivet engine, which replicates nothing
    Rivet,
}

impl SystemName {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Pindb => "pindb",
            Self::Postgres => "PostgreSQL",
            Self::PostgresEarly => "PostgreSQL, early lock release",
            Self::Workerd => "workerd, unreplicated",
            Self::WorkerdCluster => "workerd, cluster",
            Self::Rivet => "Rivet, unreplicated",
        }
    }

    pub fn is_replicated(self) -> bool {
        !matches!(self, Self::Workerd | Self::Rivet)
    }
}

/// The variants are in the order in which they run. Overload comes last, since a peer may not survive it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Traffic {
    /// No calls. The load is the number of flights.
    Idle,
    /// Closed-loop holds on the hot flight. The load is the number of clients.
    Hot,
    /// Closed-loop holds on the cold flights. The load is the number of clients.
    Cold,
    /// Open-loop holds on the hot flight and the cold ones, and reads of the cold ones. The load is the holds' rate.
    Open,
}

/// A figure is `None` if it does not apply to the traffic.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measurement {
    pub system: SystemName,
    pub traffic: Traffic,
    pub load: u32,
    pub writes_per_second: Option<u32>,
    pub cpu_us_per_write: Option<u32>,
    /// The holds' percentiles are those of the hot or the cold flights, whichever are higher.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// An unreplicated system has no floor.
    pub floor_p99_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub bytes_per_entity: Option<i32>,
    pub descriptors_per_entity: Option<i32>,
}

impl Measurement {
    pub fn new(system: SystemName, traffic: Traffic, load: u32) -> Self {
        Self {
            system,
            traffic,
            load,
            writes_per_second: None,
            cpu_us_per_write: None,
            p50_ms: None,
            p99_ms: None,
            floor_p99_ms: None,
            read_p99_ms: None,
            bytes_per_entity: None,
            descriptors_per_entity: None,
        }
    }
}

/// The lowest, median and highest of a figure over the repetitions.
#[derive(Clone, Copy)]
pub struct Spread {
    pub minimum: f64,
    pub median: f64,
    pub maximum: f64,
}

/// Returns the spread of `get_figure` at each load that `system` was measured at, in rising order.
pub fn summarize_by_load(
    measurements: &[Measurement],
    system: SystemName,
    traffic: Traffic,
    get_figure: impl Fn(&Measurement) -> Option<f64>,
) -> Vec<(u32, Spread)> {
    let rows = measurements.iter().filter(|row| (row.system, row.traffic) == (system, traffic));
    let mut figures: Vec<(u32, f64)> = rows.filter_map(|row| Some((row.load, get_figure(row)?))).collect();
    figures.sort_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
    figures
        .chunk_by(|left, right| left.0 == right.0)
        .map(|runs| {
            (
                runs[0].0,
                Spread {
                    minimum: runs[0].1,
                    median: runs[runs.len() / 2].1,
                    maximum: runs[runs.len() - 1].1,
                },
            )
        })
        .collect()
}
