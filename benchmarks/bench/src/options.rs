//! The options of a run.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;

use serde::Serialize;

use crate::Scenario;
use crate::matrix::MatrixCase;

/// The flights whose calls are sent to a host that does not own them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum ForwardedFlights {
    Hot,
    All,
}

fn parse_skew(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|skew| (0.0..=10.0).contains(skew)).ok_or("expected a number from 0 to 10")
}

#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Options {
    #[arg(default_value = "peak")]
    pub scenario: Scenario,
    /// The measured time [default: 30; 60 for archive; 2 per case for matrix]
    #[arg(long, value_name = "SECONDS")]
    pub duration: Option<NonZeroU64>,
    /// The time under load before the measurement starts
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    pub warmup: u64,
    /// Holds per second over the hot flights [default: 3000; 30000 for overloads; 300 for search; 0 for archive]
    #[arg(long, value_name = "RATE")]
    pub hot_rate: Option<u32>,
    /// Holds per second over the cold flights [default: 300; 30 for search; 208 for archive]
    #[arg(long, value_name = "RATE")]
    pub cold_rate: Option<u32>,
    /// Reads per second over the hot flights [default: 300; 0 with --holds-only]
    #[arg(long, value_name = "RATE")]
    pub hot_read_rate: Option<u32>,
    /// Reads per second over the cold flights [default: 300; 0 with --holds-only]
    #[arg(long, value_name = "RATE")]
    pub cold_read_rate: Option<u32>,
    /// In search, the reads with bounded staleness for each hold, which the sites share equally
    #[arg(long, value_name = "COUNT", default_value_t = 200)]
    pub searches_per_hold: u32,
    /// The staleness bound of those reads
    #[arg(long, value_name = "MS", default_value = "1000")]
    pub max_staleness_ms: NonZeroU64,
    /// The number of cold flights
    #[arg(long, value_name = "COUNT", default_value = "30000")]
    pub entities: NonZeroUsize,
    /// The exponent of a Zipf distribution of calls over the cold flights, largest first. 0 is uniform
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.0, value_parser = parse_skew)]
    pub cold_skew: f64,
    /// The number of hot flights
    #[arg(long, value_name = "COUNT", default_value = "1")]
    pub hot_entities: NonZeroUsize,
    /// Caps the sizes of the cold flights (50 KB, 250 KB, 5 MB and 1 GB). 0 adds no padding
    #[arg(long, value_name = "KB", default_value_t = 1_000_000)]
    pub max_size_kb: u64,
    /// The number of clients in scenarios that saturate the host
    #[arg(long, value_name = "COUNT", default_value = "2048")]
    pub concurrency: NonZeroUsize,
    /// The ids of the hosts that own the flights, or `all` [default: the first host]
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    pub host: Vec<String>,
    /// Give the flights this home site
    #[arg(long)]
    pub site: Option<String>,
    /// The start of every entity's name. Generators that run together need different ones
    #[arg(long, value_name = "TEXT", default_value = "bench")]
    pub name_prefix: String,
    /// Begin the warm-up at this Unix time, so that several generators run together
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Prepare flights until this file exists, wait for it if necessary, and read --start-at from it
    #[arg(long, value_name = "FILE", conflicts_with = "start_at")]
    pub start_file: Option<PathBuf>,
    /// Send only holds: no reads, declined holds, retries, expiry or new flights
    #[arg(long)]
    pub holds_only: bool,
    /// Keep the data of peak from growing: holds expire after this time, and are verified before that
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(120..=86_400))]
    pub hold_ttl: Option<u64>,
    /// Let the client retry each call for 60 s instead of 30, as the failover scenarios do
    #[arg(long)]
    pub retry: bool,
    /// Send these flights' calls to another host, which forwards them
    #[arg(long, value_name = "FLIGHTS")]
    pub forward: Option<ForwardedFlights>,
    /// The parts of matrix to run [default: all]
    #[arg(long, value_delimiter = ',')]
    pub cases: Vec<MatrixCase>,
    /// The WebSockets of broadcast, the callees of fan-out or the alarms of alarm-burst
    #[arg(long, value_name = "COUNT")]
    pub neighbor_size: Option<NonZeroUsize>,
    /// The connections of each thread in retry-storm
    #[arg(long, value_name = "COUNT", default_value = "16")]
    pub connections: NonZeroUsize,
    /// Send the holds of retry-storm through nginx, which must be on the PATH
    #[arg(long)]
    pub nginx: bool,
    /// Use HTTP/1.1 instead of HTTP/2
    #[arg(long)]
    pub http1: bool,
    /// Poll instead of sleeping, which takes about ten cores and keeps the generator's wake-ups out of the latency
    // Off because it starves a cluster on a small machine; turn it on with idle cores. See journal/load-generator.md.
    #[arg(long)]
    pub busy_poll: bool,
    /// Send due calls only this often, so that they share packets. The wait counts as latency
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub send_interval_ms: u64,
    /// With this many calls in flight, a thread delays further ones. The wait counts as latency
    #[arg(long, value_name = "COUNT")]
    pub max_in_flight: Option<NonZeroUsize>,
    /// Floor probes per second. With 0, the floor is measured before the load instead
    #[arg(long, value_name = "RATE", default_value_t = 200)]
    pub floor_rate: u32,
    /// The client's attempt_timeout [default: 3000; 400 for the plain client]
    #[arg(long, value_name = "MS")]
    pub attempt_timeout_ms: Option<NonZeroU64>,
    /// Do not read the nodes' metrics. Of several generators, one needs to
    #[arg(long)]
    pub no_server_metrics: bool,
    /// The resolution of the timeline, which is 100 for overload-end and retry-storm
    #[arg(long, value_name = "MS", default_value = "1000")]
    #[arg(default_value_if("scenario", "overload-end", "100"))]
    #[arg(default_value_if("scenario", "retry-storm", "100"))]
    pub timeline_interval_ms: NonZeroU64,
}
