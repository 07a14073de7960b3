//! The scenarios, and the load and fault that each stands for.

use std::time::Duration;

use serde::Serialize;

use crate::Options;
use crate::generator::Pace;
use crate::workload::WorkloadConfig;

const SURVIVOR_FLIGHT_COUNT: usize = 2_000;
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout of an overloaded flight's holds, which bounds the backlog in the generator.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// One hot flight and many cold ones, with reads, declined holds, retries, expiry and new flights
    Peak,
    /// A tenth of peak's holds, each with 200 reads of bounded staleness from all sites
    Search,
    /// Closed-loop holds on the hot flight: its throughput, and CPU per write
    Saturation,
    /// Closed-loop holds over the cold flights
    ColdSaturation,
    /// An average host's cold holds: object store requests per write
    Archive,
    /// The host's memory and file descriptors per idle entity
    Memory,
    /// Latency and throughput of many kinds of call, one at a time
    Matrix,
    /// Peak, with ten times the hot load, in calls that time out after 1 s
    Overload,
    /// The same until the hot load drops to peak's: the time until latency is normal again
    OverloadEnd,
    /// The same from a plain HTTP/2 client, which abandons slow attempts without cancelling them, and retries
    RetryStorm,
    /// Peak, beside an entity that sends to 10,000 WebSockets 20 times a second
    Broadcast,
    /// Peak, beside an entity that calls 5,000 others at a time
    FanOut,
    /// Peak, while 100,000 alarms become due at once
    AlarmBurst,
    /// Peak, beside an entity that commits 100 MB at a time
    LargeCommit,
    /// Peak, beside an entity that builds an index over a million rows
    IndexBuild,
    /// Peak, beside an entity in an endless loop
    EndlessLoop,
    /// Peak, beside a 1 GB entity that has just moved to the host and is read from the object store
    PageIn,
    /// Peak, with 50 ms added to the messages and syncs of two of the host's relays
    SlowRelays,
    /// Peak, while one of the host's relays is killed
    RelayDeath,
    /// Peak, while the host is stopped for 400 ms
    ShortPause,
    /// Peak, while the host gets SIGTERM and hands its partitions over
    Handoff,
    /// Peak, while the host is killed: the time until every entity has acknowledged a write
    HostDeath,
    /// The same, with two of its relays killed too
    HostAndRelaysDeath,
    /// The same, with the host stopped instead of killed
    HostPause,
    /// The same, with every node of the host's site killed
    SiteDeath,
    /// The same, for a fault that you cause, timed from the host's last answer
    ExternalFailover,
}

impl Scenario {
    /// Whether the scenario deploys classes, pins entities or injects faults, which only a temporary cluster may get.
    pub fn needs_temporary_cluster(self) -> bool {
        use Scenario::*;
        self.needs_benchmark_classes()
            || matches!(self, RetryStorm | PageIn | SlowRelays | RelayDeath | ShortPause | Handoff)
            || (self.has_failover() && self != ExternalFailover)
    }

    pub fn needs_benchmark_classes(self) -> bool {
        matches!(self, Self::Matrix | Self::EndlessLoop | Self::Broadcast | Self::FanOut | Self::AlarmBurst)
    }

    /// Whether the hot load drops to a tenth during the run.
    pub fn has_overload_end(self) -> bool {
        matches!(self, Self::OverloadEnd | Self::RetryStorm)
    }

    pub fn stops_host(self) -> bool {
        self.has_failover() || self == Self::Handoff
    }

    pub fn has_failover(self) -> bool {
        use Scenario::*;
        matches!(self, HostDeath | HostAndRelaysDeath | HostPause | SiteDeath | ExternalFailover)
    }
}

impl Options {
    pub(crate) fn get_duration(&self) -> Duration {
        let default_seconds = match self.scenario {
            Scenario::Archive => 60,
            Scenario::Matrix => 2,
            _ => 30,
        };
        Duration::from_secs(self.duration.map_or(default_seconds, Into::into))
    }

    pub(crate) fn build_workload_config(
        &self,
        host_count: usize,
        default_timeout: Duration,
    ) -> WorkloadConfig {
        use Scenario::*;
        let open =
            |rate: Option<u32>, default: u32| Pace::Open { rate_per_second: rate.unwrap_or(default).into() };
        let closed = Pace::Closed { concurrency: self.concurrency.get() };
        let (hot_pace, cold_pace) = match self.scenario {
            Saturation => (closed, open(self.cold_rate, 0)),
            ColdSaturation => (open(self.hot_rate, 0), closed),
            Search => (open(self.hot_rate, 300), open(self.cold_rate, 30)),
            Archive => (open(self.hot_rate, 0), open(self.cold_rate, 208)),
            Overload | OverloadEnd | RetryStorm => (open(self.hot_rate, 30_000), open(self.cold_rate, 300)),
            _ => (open(self.hot_rate, 3_000), open(self.cold_rate, 300)),
        };
        let count_if_loaded = |pace: Pace, count: usize| if pace == open(None, 0) { 0 } else { count };
        let has_failover = self.scenario.has_failover();
        let timeout = if self.retry || has_failover { FAILOVER_TIMEOUT } else { default_timeout };
        let has_survivors = has_failover && self.host != ["all"] && self.site.is_none();
        WorkloadConfig {
            hot_pace,
            cold_pace,
            hot_hold_timeout: if matches!(self.scenario, Overload | OverloadEnd) {
                OVERLOAD_TIMEOUT
            } else {
                timeout
            },
            timeout,
            cold_skew: self.cold_skew,
            hot_flight_count: count_if_loaded(hot_pace, self.hot_entities.get()),
            cold_flight_count: count_if_loaded(cold_pace, self.entities.get()),
            survivor_flight_count: if has_survivors {
                SURVIVOR_FLIGHT_COUNT.min(self.entities.get())
            } else {
                0
            },
            host_count,
            start_file: self.start_file.clone(),
            hold_ttl: self.hold_ttl.map(Duration::from_secs),
            max_size_kb: self.max_size_kb,
            max_closed_loop_rate: 200_000.0,
            hot_read_rate: self.hot_read_rate.map(f64::from),
            cold_read_rate: self.cold_read_rate.map(f64::from),
            has_surrounding_traffic: !self.holds_only && self.has_floor_probe(),
            duration: self.get_duration() + Duration::from_secs(self.warmup),
        }
    }

    /// Scenarios that measure a cost per write send nothing but holds.
    pub(crate) fn has_floor_probe(&self) -> bool {
        !matches!(self.scenario, Scenario::Saturation | Scenario::ColdSaturation | Scenario::Archive)
    }
}
