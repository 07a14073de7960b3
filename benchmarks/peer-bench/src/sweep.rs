//! Selects the loads of each system.
//!
//! The first round saturates a system and takes it through rising loads until it is overloaded. Later rounds repeat
//! only the loads that the summary reports.

use std::fs::File;
use std::time::Instant;

use clap::ValueEnum;

use crate::Options;
use crate::idle_memory::measure_idle_memory;
use crate::load_run::{Peer, measure_load};
use crate::measurement::{Measurement, OVERLOAD_LATENCY_MS, SystemName, Traffic};
use crate::postgres_server::start_postgres;
use crate::rivet_server::start_rivet;
use crate::summary::list_reported_loads;
use crate::workerd::start_workerd;

async fn start_peer(options: &Options, system: SystemName) -> anyhow::Result<Option<Peer>> {
    Ok(match system {
        SystemName::Pindb => None,
        SystemName::Postgres | SystemName::PostgresEarly => {
            Some(start_postgres(options, system == SystemName::PostgresEarly).await?)
        }
        SystemName::Workerd | SystemName::WorkerdCluster => {
            Some(start_workerd(options, system == SystemName::WorkerdCluster).await?)
        }
        SystemName::Rivet => Some(start_rivet(options).await?),
    })
}

fn list_first_loads(options: &Options, system: SystemName) -> Vec<(Traffic, u32)> {
    use Traffic::{Cold, Hot, Idle, Open};
    // More clients only lengthen the queues. PostgreSQL's flights are rows, which take no memory when idle.
    let closed_loads: &[_] = match system {
        SystemName::Pindb => &[(Idle, 0), (Hot, 2048), (Cold, 2048)],
        SystemName::Postgres => &[(Hot, 64), (Cold, 256)],
        SystemName::PostgresEarly => &[(Hot, 64), (Hot, 128), (Cold, 256)],
        SystemName::Workerd => &[(Idle, 0), (Hot, 64), (Hot, 256), (Cold, 256)],
        // Saturating its cold flights opens more connections to the bucket than the delay proxy serves.
        SystemName::WorkerdCluster => &[(Hot, 64), (Hot, 256)],
        // An actor commits one hold at a time.
        SystemName::Rivet => &[(Hot, 8), (Hot, 64), (Cold, 64), (Cold, 256)],
    };
    closed_loads.iter().copied().chain(options.loads.iter().map(|&load| (Open, load))).collect()
}

pub async fn measure_systems(options: &Options, mut output: csv::Writer<File>) -> anyhow::Result<()> {
    let systems = if options.systems.is_empty() { SystemName::value_variants() } else { &options.systems };
    let (start, mut measurements) = (Instant::now(), Vec::<Measurement>::new());
    for round in 0..options.repetitions {
        for &system in systems {
            let loads = match round {
                0 => list_first_loads(options, system),
                _ => list_reported_loads(&measurements, system),
            };
            let mut peer = None;
            for (traffic, load) in loads {
                // Rivet would put an earlier load's actors to sleep while a later one is timed.
                if peer.is_none() || system == SystemName::Rivet {
                    drop(peer);
                    peer = start_peer(options, system).await?;
                }
                let measurement = match traffic {
                    Traffic::Idle => measure_idle_memory(options, system, peer.as_ref()).await?,
                    _ => measure_load(options, system, peer.as_ref(), traffic, load).await?,
                };
                let (seconds, label) = (start.elapsed().as_secs(), system.get_label());
                eprintln!("{seconds} s: measured {label}: {traffic:?} {}", measurement.load);
                output.serialize(&measurement)?;
                output.flush()?;
                let is_overloaded = measurement.p99_ms > Some(OVERLOAD_LATENCY_MS);
                measurements.push(measurement);
                if is_overloaded {
                    break;
                }
            }
        }
    }
    Ok(())
}
