//! Measures the memory and file descriptors that one more idle entity takes.

use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use pindb_bench::client_target::SETUP_TIMEOUT;
use pindb_bench::flight::MIN_SEAT_COUNT;
use pindb_bench::report::MemorySample;

use crate::Options;
use crate::load_run::{Peer, name_flights, run_pindb_benchmark};
use crate::measurement::{Measurement, SystemName, Traffic};

const PEER_ENTITIES_PER_ROUND: usize = 500;
const IDLE_DURATION: Duration = Duration::from_secs(2);

async fn sample_peer(peer: &Peer) -> anyhow::Result<Vec<MemorySample>> {
    let (session, mut samples) = ((peer.create_target)(1).open_session(SETUP_TIMEOUT), Vec::new());
    for round in 1..=2 {
        futures::stream::iter(name_flights(&format!("idle-{round}"), PEER_ENTITIES_PER_ROUND))
            .map(async |flight| session.add_seats(&flight, MIN_SEAT_COUNT).await.map(drop))
            .buffer_unordered(32)
            .try_collect::<()>()
            .await?;
        tokio::time::sleep(IDLE_DURATION).await;
        samples.push(MemorySample {
            entity_count: round * PEER_ENTITIES_PER_ROUND,
            resident_bytes: peer.processes.read_resident_bytes(),
            file_descriptor_count: Some(peer.processes.count_file_descriptors()),
        });
    }
    Ok(samples)
}

/// Creates flights in rounds, and divides the growth in the last round by its flights. `peer` is `None` for pindb.
pub async fn measure_idle_memory(
    options: &Options,
    system: SystemName,
    peer: Option<&Peer>,
) -> anyhow::Result<Measurement> {
    let samples = match peer {
        Some(peer) => sample_peer(peer).await?,
        None => {
            let arguments = format!("memory --duration {} --set host.cache_mib=16", IDLE_DURATION.as_secs());
            run_pindb_benchmark(options, &arguments).await?.memory
        }
    };
    let [before, after] = samples.last_chunk().context("there are fewer than two memory samples")?;
    let compute_growth = |get_value: fn(&MemorySample) -> f64| {
        (get_value(after) - get_value(before)) / (after.entity_count - before.entity_count) as f64
    };
    let descriptor_growth = compute_growth(|sample| sample.file_descriptor_count.unwrap_or(0) as f64);
    Ok(Measurement {
        bytes_per_entity: Some(compute_growth(|sample| sample.resident_bytes as f64).round() as i32),
        descriptors_per_entity: Some(descriptor_growth.round() as i32),
        ..Measurement::new(system, Traffic::Idle, after.entity_count as u32)
    })
}
