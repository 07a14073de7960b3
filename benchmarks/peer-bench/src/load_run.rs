//! Runs one load on one system.

use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use pindb_bench::Report;
use pindb_bench::client_target::EntityAddress;
use pindb_bench::flight::Target;
use pindb_bench::generator::{Pace, Schedule, run_streams};
use pindb_bench::report::ServerUsage;
use pindb_bench::workload::{Workload, WorkloadConfig};

use crate::Options;
use crate::floor_probe::build_floor_stream;
use crate::measurement::{Measurement, PEAK_LOAD, SystemName, Traffic};
use crate::processes::Processes;

/// With more backends waiting for one row, PostgreSQL commits fewer holds.
const OPEN_LOOP_POOL_SIZE: usize = 64;
const WARMUP: Duration = Duration::from_secs(1);
/// Reads of cold flights per second, beside each open-loop load.
const READ_RATE: f64 = 300.0;
/// Ends an overloaded peer's open-loop run soon.
const OPEN_LOOP_TIMEOUT: Duration = Duration::from_secs(2);
const CLOSED_LOOP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Peer {
    /// Takes the size of a connection pool, for a peer that needs a bounded one.
    pub create_target: Box<dyn Fn(usize) -> Arc<dyn Target>>,
    pub processes: Processes,
}

pub fn name_flights(label: &str, count: usize) -> Vec<EntityAddress> {
    (0..count).map(|index| EntityAddress::new("Flight", &format!("{label}-{index}"))).collect()
}

fn get_duration(options: &Options, traffic: Traffic, load: u32) -> Duration {
    let is_peak = (traffic, load) == (Traffic::Open, PEAK_LOAD);
    Duration::from_secs(if is_peak { options.peak_duration } else { options.duration })
}

fn split_load(load: u32) -> (u32, u32) {
    (load - load / 11, load / 11)
}

async fn run_on_pindb(options: &Options, traffic: Traffic, load: u32) -> anyhow::Result<Report> {
    let (hot_rate, cold_rate) = split_load(load);
    let scenario = match traffic {
        Traffic::Hot => format!("saturation --concurrency {load}"),
        Traffic::Cold => format!("cold-saturation --concurrency {load}"),
        _ => format!("peak --hot-rate {hot_rate} --cold-rate {cold_rate} --cold-read-rate {READ_RATE}"),
    };
    let arguments = format!(
        "{scenario} --holds-only --max-size-kb 0 --entities {} --duration {} --warmup {}{}",
        options.entities,
        get_duration(options, traffic, load).as_secs(),
        WARMUP.as_secs(),
        if options.busy_poll { " --busy-poll" } else { "" }
    );
    run_pindb_benchmark(options, &arguments).await
}

pub async fn run_pindb_benchmark(options: &Options, arguments: &str) -> anyhow::Result<Report> {
    let arguments = format!("bench {arguments} --local --json --site-rtt-ms {}", options.site_rtt_ms);
    let child = tokio::process::Command::new(&options.pindb)
        .args(arguments.split(' '))
        .stdout(Stdio::piped())
        .spawn()?;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "pindb {arguments} failed");
    Ok(serde_json::from_slice(&output.stdout)?)
}

async fn run_on_peer(
    options: &Options,
    system: SystemName,
    peer: &Peer,
    traffic: Traffic,
    load: u32,
) -> anyhow::Result<Report> {
    let (duration, (hot_rate, cold_rate)) = (get_duration(options, traffic, load), split_load(load));
    let build_pace = |rate: u32| match traffic {
        Traffic::Open => Pace::Open { rate_per_second: rate.into() },
        _ => Pace::Closed { concurrency: load as usize },
    };
    let timeout = if traffic == Traffic::Open { OPEN_LOOP_TIMEOUT } else { CLOSED_LOOP_TIMEOUT };
    let config = WorkloadConfig {
        hot_pace: build_pace(hot_rate),
        cold_pace: build_pace(cold_rate),
        hot_hold_timeout: timeout,
        timeout,
        cold_skew: 0.0,
        hot_flight_count: usize::from(traffic != Traffic::Cold),
        cold_flight_count: if traffic == Traffic::Hot { 0 } else { options.entities },
        survivor_flight_count: 0,
        host_count: 1,
        start_file: None,
        hold_ttl: None,
        max_size_kb: 0,
        max_closed_loop_rate: 40_000.0,
        has_surrounding_traffic: false,
        cold_read_rate: (traffic == Traffic::Open).then_some(READ_RATE),
        hot_read_rate: None,
        duration: WARMUP + duration,
    };
    let locate_flights = async |_, label: &str, count: usize| Ok(name_flights(label, count));
    let target =
        (peer.create_target)(if traffic == Traffic::Open { OPEN_LOOP_POOL_SIZE } else { load as usize });
    let workload = Workload::prepare(target, config, locate_flights).await?;
    let schedule = Schedule {
        is_busy_polling: options.busy_poll,
        ..Schedule::new(Duration::ZERO, WARMUP, duration, duration)
    };
    let measure_usage = async {
        tokio::time::sleep_until(schedule.start.into()).await;
        let (start, initial_cpu_seconds) = (Instant::now(), peer.processes.read_cpu_seconds());
        // PostgreSQL's backends exit when the run ends, so the last sample is taken before that.
        tokio::time::sleep(duration.mul_f64(0.9)).await;
        let scale = duration.div_duration_f64(start.elapsed());
        let cpu_seconds = (peer.processes.read_cpu_seconds() - initial_cpu_seconds) * scale;
        Ok(Some(ServerUsage { cpu_seconds, ..ServerUsage::default() }))
    };
    let mut streams = workload.build_streams();
    if traffic == Traffic::Open && system.is_replicated() {
        streams.push(build_floor_stream(Duration::from_millis(options.site_rtt_ms))?);
    }
    let (streams, usage) = tokio::try_join!(run_streams(streams, schedule), measure_usage)?;
    // A peer may crash under overload. Such a run has no figure to verify, since its latency is infinite.
    let is_overloaded =
        streams.iter().any(|stream| stream.latency.get_quantile_ms(0.99) == Some(f64::INFINITY));
    if traffic != Traffic::Open || !is_overloaded {
        workload.verify().await?.ensure_passed()?;
    }
    let mut report = Report { streams, usage, duration_seconds: duration.as_secs_f64(), ..Report::default() };
    report.update_totals();
    Ok(report)
}

/// `peer` is `None` for pindb, which starts a cluster for each load.
pub async fn measure_load(
    options: &Options,
    system: SystemName,
    peer: Option<&Peer>,
    traffic: Traffic,
    load: u32,
) -> anyhow::Result<Measurement> {
    let report = match peer {
        Some(peer) => run_on_peer(options, system, peer, traffic, load).await?,
        None => run_on_pindb(options, traffic, load).await?,
    };
    ensure!(
        report.streams.iter().all(|stream| !stream.failures_by_code.contains_key("sold_out")),
        "a flight ran out of seats"
    );
    let get_quantile_ms = |names: &[&str], quantile: f64| {
        let values =
            names.iter().filter_map(|name| report.find_stream(name)?.latency.get_quantile_ms(quantile));
        values.reduce(f64::max).map(|value| (value * 100.0).round() / 100.0)
    };
    let measurement = Measurement::new(system, traffic, load);
    Ok(match traffic {
        Traffic::Open => Measurement {
            p50_ms: get_quantile_ms(&["hot_hold", "cold_hold"], 0.5),
            p99_ms: get_quantile_ms(&["hot_hold", "cold_hold"], 0.99),
            floor_p99_ms: get_quantile_ms(&["floor"], 0.99),
            read_p99_ms: get_quantile_ms(&["cold_read"], 0.99),
            ..measurement
        },
        _ => Measurement {
            writes_per_second: Some(report.writes_per_second.round() as u32),
            cpu_us_per_write: report.server_cpu_us_per_write.map(|cpu_us| cpu_us.round() as u32),
            ..measurement
        },
    })
}
