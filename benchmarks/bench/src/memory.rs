//! Measures what an idle entity costs its host.

use anyhow::Context;
use pindb_client::ClusterFile;

use crate::Options;
use crate::flight::{FlightSession, MIN_SEAT_COUNT};
use crate::placement::Placement;
use crate::progress::run_per_entity;
use crate::report::MemorySample;
use crate::usage::UsageMonitor;
use crate::workload::generate_run_id;

const ROUND_COUNT: usize = 4;

/// Creates `options.entities` flights in each of several rounds, and samples the host once it has been idle.
/// The first rounds fill the caches, so the growth in the last ones is the cost of the entities themselves.
pub async fn sample_memory(
    options: &Options,
    placement: &Placement,
    session: &dyn FlightSession,
    cluster_file: Option<&ClusterFile>,
) -> anyhow::Result<Vec<MemorySample>> {
    let (monitor, host_id) = (UsageMonitor::new(placement, None)?, &placement.loaded_hosts[0].id);
    anyhow::ensure!(placement.loaded_hosts.len() == 1, "the memory scenario measures one host");
    let host_process = cluster_file.and_then(|file| file.nodes.iter().find(|node| node.id == *host_id));
    let mut samples = Vec::new();
    for round in 1..=ROUND_COUNT {
        let flights = placement
            .find_entities("Flight", &format!("idle-{}", generate_run_id()), options.entities.get())
            .await?;
        run_per_entity(
            "creating",
            1,
            flights.iter().map(async |flight| Ok(session.add_seats(flight, MIN_SEAT_COUNT).await?)),
        )
        .await?;
        tokio::time::sleep(options.get_duration()).await;
        let descriptors =
            host_process.and_then(|node| std::fs::read_dir(format!("/proc/{}/fd", node.pid)).ok());
        samples.push(MemorySample {
            entity_count: round * options.entities.get(),
            file_descriptor_count: descriptors.map(Iterator::count),
            resident_bytes: monitor
                .take_sample()
                .await?
                .nodes
                .get(host_id)
                .context("cannot read the host's metrics")?
                .resident_bytes,
        });
    }
    Ok(samples)
}
