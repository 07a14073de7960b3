//! Adds the size of the data to simulated failovers and restarts.
//!
//! The simulated entities are empty, since a real fleet's terabytes fit into no memory. This model takes the simulated
//! time and host of each claim, and queues the partition for the object store, the host's network and the host's cores.
//! Its requests do not delay the simulated ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pindb_cluster::ClusterConfig;
use pindb_protocol::PartitionId;
use tokio::time::Instant;

use crate::host::Takeover;
use crate::request_limits::PREFIX_GETS_PER_SECOND;
use crate::store::MEDIAN_LATENCY;

/// The size of the ranges in which a restore reads.
const READ_MB: f64 = 2.0;

/// Partitions, each with the index of a host that has its data on disk.
pub type Copies = BTreeSet<(PartitionId, usize)>;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct RestoreModel {
    /// The object store's limit, in the simulation and for restore times
    #[arg(long, default_value_t = PREFIX_GETS_PER_SECOND, value_parser = clap::value_parser!(u32).range(1..))]
    pub store_gets_per_second: u32,
    /// For restore times: the number of entities of each host
    #[arg(long, default_value_t = 30_000)]
    pub host_entities: u32,
    /// For restore times: their size in the archive
    #[arg(long, default_value_t = 1_600)]
    pub host_archive_mb: u32,
    /// For restore times: the rate at which one host downloads
    #[arg(long, default_value_t = 230, value_parser = clap::value_parser!(u32).range(1..))]
    pub network_mb_per_second: u32,
    /// For restore times: the rate at which one host restores and calls entities whose data it has
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub first_calls_per_second: u32,
}

/// A resource that does one job at a time.
#[derive(Default)]
struct Queue {
    end_time: Option<Instant>,
}

impl Queue {
    /// Returns the time at which the job ends.
    fn add_job(&mut self, arrival_time: Instant, seconds: f64) -> Instant {
        let start_time = self.end_time.map_or(arrival_time, |end_time| end_time.max(arrival_time));
        *self.end_time.insert(start_time + Duration::from_secs_f64(seconds))
    }
}

impl RestoreModel {
    /// The time by which every entity of `takeovers`, which are ordered by time, has had its first call.
    pub fn compute_end_time(&self, takeovers: &[Takeover], copies: &Copies) -> Option<Instant> {
        let partitions_per_host = 2.0 * ClusterConfig::default().group_partitions_per_host as f64;
        let size_mb = f64::from(self.host_archive_mb) / partitions_per_host;
        let entity_count = f64::from(self.host_entities) / partitions_per_host;
        let (mut store, mut hosts) = (Queue::default(), BTreeMap::<usize, (Queue, Queue)>::new());
        let restore_partition = |&Takeover { partition, host_index, mut time }: &Takeover| {
            let (network, cores) = hosts.entry(host_index).or_default();
            if !copies.contains(&(partition, host_index)) {
                let request_end_time =
                    store.add_job(time, size_mb / READ_MB / f64::from(self.store_gets_per_second));
                let transfer_end_time =
                    network.add_job(time, size_mb / f64::from(self.network_mb_per_second));
                time = request_end_time.max(transfer_end_time) + MEDIAN_LATENCY;
            }
            cores.add_job(time, entity_count / f64::from(self.first_calls_per_second))
        };
        takeovers.iter().map(restore_partition).max()
    }
}

#[cfg(test)]
mod tests {
    use pindb_protocol::PlacementGroup;

    use super::*;

    #[test]
    fn the_slowest_resource_sets_the_time() {
        // A partition has 100 entities and 110 MB.
        let model = RestoreModel {
            store_gets_per_second: 5_500,
            host_entities: 3_200,
            host_archive_mb: 3_520,
            network_mb_per_second: 110,
            first_calls_per_second: 1_000,
        };
        let time = Instant::now();
        let compute_ms = |partition_count: u64, host_count: usize, has_copies: bool| {
            let takeovers = Vec::from_iter((0..partition_count).map(|hash| Takeover {
                partition: PartitionId { group: PlacementGroup::DEFAULT, first_hash: hash, last_hash: hash },
                host_index: hash as usize % host_count,
                time,
            }));
            let copies = takeovers
                .iter()
                .filter(|_| has_copies)
                .map(|takeover| (takeover.partition, takeover.host_index));
            let end_time = model.compute_end_time(&takeovers, &copies.collect()).unwrap();
            ((end_time - time).as_secs_f64() * 1e3).round() as u64
        };
        assert_eq!(compute_ms(4, 1, true), 400, "the host's cores");
        assert_eq!(compute_ms(4, 1, false), 4_140, "the host's network");
        assert_eq!(compute_ms(1_000, 1_000, false), 10_140, "the object store's request limit");
    }
}
