//! Puts the production entity runtime on the simulated nodes, with its scheduler, flow control, output gate and SQLite.

mod audit;
mod clients;
mod complete_source;
mod deletions;
mod entity;
mod host;
mod messages;
mod observer;
mod script;
mod stale_reads;

use fastrand::Rng;
use pindb_runtime::HostConfig;

pub(crate) use self::clients::inject_runtime_faults;
pub(crate) use self::deletions::run_deletion_clients;
pub(crate) use self::host::RuntimeHost;
pub(crate) use self::messages::MessageClients;
pub use self::stale_reads::Catalog;
pub(crate) use self::stale_reads::run_stale_read_clients;
use crate::settings::choose;

#[derive(Clone, Debug)]
pub struct RuntimeSettings {
    pub host: HostConfig,
    /// The size of each host's budget for requests and responses.
    pub request_memory_bytes: usize,
    /// The fraction of calls that only read. An entity without unconfirmed writes depends on the lease alone.
    pub read_fraction: f64,
}

impl RuntimeSettings {
    /// Draws limits and timeouts so small that refusals, evictions and resets occur within seconds.
    pub fn generate(random: &mut Rng) -> Self {
        let host = HostConfig {
            max_cached_instances: choose(random, &[0, 2, 128]),
            // Each idle entity without an instance is dropped as soon as it is archived.
            small_database_percent: 0,
            quorum_reads: random.u8(..8) == 0,
            default_timeout_ms: choose(random, &[500, 3000]),
            max_operations_per_entity: choose(random, &[8, 10_000]),
            max_queue_ms: choose(random, &[20, 200]),
            partition_drain_timeout_ms: choose(random, &[1, 100, 5000]),
            deploy_drain_timeout_ms: choose(random, &[1, 3000]),
            background_work_timeout_ms: choose(random, &[1, 3000]),
            alarm_retry_delay_ms: choose(random, &[5, 50]),
            ..HostConfig::default()
        };
        Self {
            host,
            request_memory_bytes: choose(random, &[256 << 10, 2 << 20, 256 << 20]),
            read_fraction: choose(random, &[0.0, 0.0, 0.5, 0.95]),
        }
    }
}
