//! The ranges of the integer settings. The maximums keep time and size arithmetic from overflowing.

use std::ops::RangeInclusive;

use toml::{Table, Value};

use crate::{ConfigError, NodeConfig};

const MAX_SECONDS: i64 = 100 * 365 * 86_400;
const MAX_BYTES: i64 = 1 << 48;
const MAX_COUNT: i64 = u32::MAX as i64;
const MAX_THREAD_COUNT: i64 = 4096;
const MAX_INITIAL_COUNT: i64 = 1 << 20;

/// The settings with which a node cannot work if they are 0.
const POSITIVE_KEYS: [&str; 29] = [
    "http.max_connections",
    "http.read_timeout_ms",
    "http.idle_timeout_ms",
    "http.default_timeout_ms",
    "http.public_max_requests",
    "http.public_timeout_ms",
    "archive.min_demoted_names",
    "cluster.initial_hosts",
    "cluster.initial_site_hosts",
    "cluster.group_partitions_per_host",
    "cluster.heartbeat_ms",
    "cluster.node_timeout_ms",
    "cluster.rebalance_interval_ms",
    "cluster.saturation_percent",
    "host.max_database_mib",
    "host.max_response_mib",
    "host.default_timeout_ms",
    "host.max_timeout_ms",
    "host.max_turn_cpu_ms",
    "host.max_migration_cpu_ms",
    "host.max_operations_per_entity",
    "host.idempotency_lifetime_seconds",
    "host.transaction_idle_timeout_ms",
    "host.transaction_timeout_ms",
    "host.alarm_retry_delay_ms",
    "host.max_web_socket_backlog_kib",
    "javascript.max_heap_mib",
    "relay.protocol.max_unsynced_mib",
    "relay.protocol.manifest_poll_interval_ms",
];

/// The maximum follows from the unit in which `key` ends.
fn get_range(key: &str) -> RangeInclusive<i64> {
    let maximum = match (key, key.rsplit('_').next()) {
        // A very large value keeps all history, and its arithmetic saturates.
        ("archive.retention_seconds", _) => i64::MAX,
        ("node.io_threads" | "host.worker_threads", _) => MAX_THREAD_COUNT,
        ("cluster.initial_hosts" | "cluster.initial_site_hosts" | "cluster.group_partitions_per_host", _) => {
            MAX_INITIAL_COUNT
        }
        // With the longest names, a layer's index has room for 1.5 million entities.
        ("archive.dormant_block_bytes" | "archive.max_active_entities", _) => 1 << 20,
        // A value above any disk's size keeps the relay from growing.
        ("relay.min_free_disk_mib", _) => MAX_COUNT,
        (_, Some("seconds")) => MAX_SECONDS,
        (_, Some("ms")) => MAX_SECONDS * 1000,
        (_, Some("mib")) => MAX_BYTES >> 20,
        (_, Some("kib")) => MAX_BYTES >> 10,
        (_, Some("percent")) => 100,
        _ => MAX_COUNT,
    };
    i64::from(POSITIVE_KEYS.contains(&key))..=maximum
}

fn check_table(prefix: &str, table: &Table) -> Result<(), ConfigError> {
    table.iter().try_for_each(|(name, value)| {
        let key = format!("{prefix}{name}");
        let range = get_range(&key);
        match value {
            Value::Table(section) => check_table(&format!("{key}."), section),
            Value::Integer(number) if !range.contains(number) => {
                let reason = format!("expected {} to {}, found {number}", range.start(), range.end());
                Err(ConfigError::Value { key, reason })
            }
            _ => Ok(()),
        }
    })
}

pub(crate) fn check_ranges(config: &NodeConfig) -> Result<(), ConfigError> {
    let create_error =
        |error: toml::ser::Error| ConfigError::Value { key: "value".into(), reason: error.to_string() };
    check_table("", &Table::try_from(config).map_err(create_error)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_relay_accepts_a_free_space_above_any_disk_size() {
        let mut config = NodeConfig::default();
        config.relay.min_free_disk_mib = 1 << 30;
        check_ranges(&config).unwrap();
    }
}
