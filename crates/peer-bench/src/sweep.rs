//! Saturates each system, and then takes it through rising loads until it is overloaded.

use std::fs::File;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::ValueEnum;
use pindb_bench::Report;
use pindb_bench::flight::Target;
use pindb_bench::generator::{Pace, Schedule, run_streams};
use pindb_bench::http_target::{CallPolicy, EntityAddress, Route};
use pindb_bench::report::ServerUsage;
use pindb_bench::workload::{Workload, WorkloadConfig};

use crate::Options;
use crate::measurement::{Measurement, SystemName, Traffic};
use crate::postgres_server::start_postgres;
use crate::processes::Processes;
use crate::workerd::start_workerd;

/// A system whose p99 passes this is not offered a higher load.
pub const OVERLOAD_LATENCY_MS: f64 = 1000.0;
/// With more backends waiting for one row, PostgreSQL commits fewer holds.
const OPEN_LOOP_POOL_SIZE: usize = 64;
const WARMUP: Duration = Duration::from_secs(2);

pub struct Peer {
    /// Takes the size of a connection pool, for a peer that needs a bounded one.
    pub create_target: Box<dyn Fn(usize) -> Arc<dyn Target>>,
    pub url: String,
    pub processes: Processes,
}

fn split_load(load: u32) -> (u32, u32) {
    (load - load / 11, load / 11)
}

async fn run_on_pindb(options: &Options, traffic: Traffic, load: u32) -> anyhow::Result<Report> {
    let (Options { duration, entities, site_rtt_ms, .. }, (hot_rate, cold_rate)) =
        (options, split_load(load));
    let scenario = match traffic {
        Traffic::Open => format!("peak --hot-rate {hot_rate} --cold-rate {cold_rate}"),
        Traffic::Hot => format!("saturation --concurrency {load}"),
        Traffic::Cold => format!("cold-saturation --concurrency {load}"),
    };
    let arguments = format!(
        "bench {scenario} --local --json --holds-only --max-size-kb 0 --entities {entities} \
         --site-rtt-ms {site_rtt_ms} --duration {duration} --warmup {}",
        WARMUP.as_secs()
    );
    let child = tokio::process::Command::new(&options.pindb)
        .args(arguments.split(' '))
        .stdout(Stdio::piped())
        .spawn()?;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "pindb {arguments} failed");
    Ok(serde_json::from_slice(&output.stdout)?)
}

async fn run_on_peer(options: &Options, peer: &Peer, traffic: Traffic, load: u32) -> anyhow::Result<Report> {
    let (duration, (hot_rate, cold_rate)) = (Duration::from_secs(options.duration), split_load(load));
    let build_pace = |rate: u32| match traffic {
        Traffic::Open => Pace::Open { rate_per_second: rate.into() },
        Traffic::Hot | Traffic::Cold => Pace::Closed { concurrency: load as usize },
    };
    let config = WorkloadConfig {
        hot_pace: build_pace(hot_rate),
        cold_pace: build_pace(cold_rate),
        hot_policy: CallPolicy::SINGLE_ATTEMPT,
        policy: CallPolicy::SINGLE_ATTEMPT,
        hot_flight_count: usize::from(traffic != Traffic::Cold),
        cold_flight_count: if traffic == Traffic::Hot { 0 } else { options.entities },
        survivor_flight_count: 0,
        host_count: 1,
        start_file: None,
        max_size_kb: 0,
        max_closed_loop_rate: 40_000.0,
        has_surrounding_traffic: false,
        duration: WARMUP + duration,
    };
    let locate_flights = async |_, label: &str, count: usize| {
        (0..count)
            .map(|index| {
                Ok(EntityAddress::new("Flight", format!("{label}-{index}"), Route::to_owner(&peer.url))?)
            })
            .collect()
    };
    let target =
        (peer.create_target)(if traffic == Traffic::Open { OPEN_LOOP_POOL_SIZE } else { load as usize });
    let workload = Workload::prepare(target, config, locate_flights).await?;
    let schedule = Schedule::new(Duration::ZERO, WARMUP, duration, duration);
    let measure_usage = async {
        tokio::time::sleep_until(schedule.start.into()).await;
        let (start, initial_cpu_seconds) = (Instant::now(), peer.processes.read_cpu_seconds());
        // PostgreSQL's backends exit when the run ends, so the last sample is taken before that.
        tokio::time::sleep(duration.mul_f64(0.9)).await;
        let scale = duration.div_duration_f64(start.elapsed());
        let cpu_seconds = (peer.processes.read_cpu_seconds() - initial_cpu_seconds) * scale;
        Ok(Some(ServerUsage { cpu_seconds, ..ServerUsage::default() }))
    };
    let (streams, usage) = tokio::try_join!(run_streams(workload.build_streams(), schedule), measure_usage)?;
    let verification = workload.verify().await?;
    ensure!(verification.violation_count == 0, "verification failed: {:?}", verification.violation_examples);
    // A peer that crashes under overload cannot be verified, but its calls have failed in any case.
    let is_overloaded =
        streams.iter().any(|stream| stream.latency.get_quantile_ms(0.99) == Some(f64::INFINITY));
    if traffic != Traffic::Open || !is_overloaded {
        verification.ensure_passed()?;
    }
    let mut report = Report {
        streams,
        usage,
        verification,
        duration_seconds: duration.as_secs_f64(),
        ..Report::default()
    };
    report.update_totals();
    Ok(report)
}

fn summarize_report(system: SystemName, traffic: Traffic, load: u32, report: &Report) -> Measurement {
    let get_quantile_ms = |name: &str, quantile: f64| {
        Some((report.find_stream(name)?.latency.get_quantile_ms(quantile)? * 100.0).round() / 100.0)
    };
    let [p50_ms, p99_ms] = [0.5, 0.99].map(|quantile| {
        ["hot_hold", "cold_hold"]
            .into_iter()
            .filter_map(|name| get_quantile_ms(name, quantile))
            .fold(f64::NAN, f64::max)
    });
    Measurement {
        system,
        traffic,
        load,
        writes_per_second: report.writes_per_second.round(),
        p50_ms,
        p99_ms,
        cpu_us_per_write: report.server_cpu_us_per_write.unwrap_or(f64::INFINITY).round(),
        floor_p99_ms: get_quantile_ms("floor", 0.99),
    }
}

pub async fn measure_systems(options: &Options, mut output: csv::Writer<File>) -> anyhow::Result<()> {
    let systems = if options.systems.is_empty() { SystemName::value_variants() } else { &options.systems };
    for &system in (0..options.repetitions).flat_map(|_| systems) {
        // Two client counts for the hot flight and one for the cold. More only lengthen the queues.
        let (peer, client_counts) = match system {
            SystemName::Pindb => (None, [512, 2048, 2048]),
            SystemName::Postgres | SystemName::PostgresEarly => {
                (Some(start_postgres(options, system == SystemName::PostgresEarly).await?), [64, 128, 256])
            }
            SystemName::Workerd | SystemName::WorkerdCluster => {
                (Some(start_workerd(options, system == SystemName::WorkerdCluster).await?), [64, 256, 256])
            }
        };
        let mut measure_load = async |traffic: Traffic, load: u32| -> anyhow::Result<Measurement> {
            let report = match &peer {
                Some(peer) => run_on_peer(options, peer, traffic, load).await?,
                None => run_on_pindb(options, traffic, load).await?,
            };
            ensure!(
                report.streams.iter().all(|stream| !stream.failures_by_code.contains_key("sold_out")),
                "a flight ran out of seats"
            );
            let measurement = summarize_report(system, traffic, load, &report);
            let Measurement { writes_per_second, p50_ms, p99_ms, cpu_us_per_write, .. } = measurement;
            eprintln!(
                "{}: {traffic:?} {load}: {writes_per_second}/s, p50 {p50_ms} ms, p99 {p99_ms} ms, {cpu_us_per_write} µs",
                system.get_label()
            );
            output.serialize(&measurement)?;
            output.flush()?;
            Ok(measurement)
        };

        for (traffic, client_count) in
            [Traffic::Hot, Traffic::Hot, Traffic::Cold].into_iter().zip(client_counts)
        {
            measure_load(traffic, client_count).await?;
        }
        for &load in &options.loads {
            if measure_load(Traffic::Open, load).await?.p99_ms > OVERLOAD_LATENCY_MS {
                break;
            }
        }
    }
    Ok(())
}
