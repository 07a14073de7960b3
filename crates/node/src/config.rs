//! A node's configuration. Each layer defines its own section.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use pindb_api::{HttpConfig, SecurityConfig};
use pindb_archive::{ArchiveConfig, ObjectStoreConfig};
use pindb_cluster::{ClusterConfig, Role};
use pindb_javascript::JavaScriptConfig;
use pindb_replication::{LogConfig, RelayConfig};
use pindb_runtime::HostConfig;
use pindb_transport::MAX_MESSAGE_BYTES;
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::config_ranges::check_ranges;
use crate::trace_export::TracingConfig;

const MIN_SECRET_BYTES: usize = 16;
const MIN_DISK_MIB: u64 = 1024;
const MIN_MEMORY_MIB: u64 = 256;
const MAX_IDENTIFIER_BYTES: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub node: ProcessConfig,
    pub http: HttpConfig,
    pub security: SecurityConfig,
    pub object_store: ObjectStoreConfig,
    pub cluster: ClusterConfig,
    pub host: HostConfig,
    pub javascript: JavaScriptConfig,
    pub log: LogConfig,
    pub relay: RelayConfig,
    pub archive: ArchiveConfig,
    pub tracing: TracingConfig,
    pub simulation: Option<SimulationConfig>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessConfig {
    /// The node's name, unique in the cluster.
    pub id: String,
    /// The name of the node's site.
    pub site: String,
    /// A `host` owns entities, and a `relay` stores the logs of other hosts.
    pub roles: Vec<Role>,
    /// The directory of the relay's log and the host's cache.
    pub data_directory: PathBuf,
    /// The address of the HTTP API.
    pub listen: SocketAddr,
    /// The address for connections from other nodes.
    pub peer_listen: SocketAddr,
    /// The DNS name or IP address of this machine. It is required if a listen address is `0.0.0.0` or `::`.
    pub advertise_host: Option<String>,
    /// The URL that clients are given, if it is not `advertise_host` with the port of `listen`.
    pub advertise_url: Option<String>,
    /// The `host:port` that nodes are given, if it is not `advertise_host` with the port of `peer_listen`.
    pub peer_advertise_address: Option<String>,
    /// The event loops, which serve connections and run short turns. If there are several, the first serves
    /// replication instead of clients. 0 selects a number from the core count.
    pub io_threads: usize,
    /// The memory budget for caches, JavaScript heaps, requests and unsent output. 0 selects three quarters of the
    /// machine's memory or of the cgroup's limit.
    pub memory_mib: u64,
    /// The disk space for the data directory, if that is less than its file system, as under a Kubernetes `emptyDir.sizeLimit`.
    /// 0 selects the whole file system.
    pub disk_mib: u64,
}

impl Default for ProcessConfig {
    fn default() -> Self {
        Self {
            id: String::new(),
            site: "main".into(),
            roles: vec![Role::Host, Role::Relay],
            data_directory: "/var/lib/pindb".into(),
            listen: ([127, 0, 0, 1], 7400).into(),
            peer_listen: ([127, 0, 0, 1], 7401).into(),
            advertise_host: None,
            advertise_url: None,
            peer_advertise_address: None,
            io_threads: 0,
            memory_mib: 0,
            disk_mib: 0,
        }
    }
}

impl ProcessConfig {
    /// The `host:port` under which others reach the listener that is bound to `address`.
    pub(crate) fn format_advertised_address(&self, address: SocketAddr) -> String {
        match &self.advertise_host {
            Some(host) if host.contains(':') => format!("[{host}]:{}", address.port()),
            Some(host) => format!("{host}:{}", address.port()),
            None => address.to_string(),
        }
    }
}

/// Latency and fault injection for a cluster on one machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SimulationConfig {
    /// A JSON file of faults, read at start-up and on `POST /simulation/reload`.
    pub fault_file: PathBuf,
    /// Lets a test advance the time of application code.
    pub has_test_clock: bool,
    /// The round trip from this node to each site.
    pub round_trip_ms: BTreeMap<String, f64>,
}

impl NodeConfig {
    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let require = |is_valid: bool, key: &str, requirement: String| {
            if is_valid { Ok(()) } else { Err(ConfigError::Value { key: key.into(), reason: requirement }) }
        };
        let (node, http, security) = (&self.node, &self.http, &self.security);
        for (key, value) in [("node.id", &node.id), ("node.site", &node.site)] {
            let is_valid = value.len() <= MAX_IDENTIFIER_BYTES
                && value.starts_with(|first: char| first.is_ascii_alphanumeric())
                && value.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
            let requirement = format!(
                "expected up to {MAX_IDENTIFIER_BYTES} letters, digits, '-', '_' or '.' that start with a letter \
                 or digit, found {value:?}"
            );
            require(is_valid, key, requirement)?;
        }
        require(!node.roles.is_empty(), "node.roles", "expected \"host\", \"relay\" or both".into())?;
        require(
            http.public_listen.is_none() || node.roles.contains(&Role::Host),
            "http.public_listen",
            "it needs the role \"host\" in node.roles".into(),
        )?;
        for (address, advertised) in
            [(node.listen, &node.advertise_url), (node.peer_listen, &node.peer_advertise_address)]
        {
            let is_valid =
                !address.ip().is_unspecified() || advertised.is_some() || node.advertise_host.is_some();
            require(is_valid, "node.advertise_host", format!("it is required to listen on {address}"))?;
        }
        let secret_requirement = || format!("expected at least {MIN_SECRET_BYTES} characters");
        require(
            security.cluster_secret.expose().len() >= MIN_SECRET_BYTES,
            "security.cluster_secret",
            secret_requirement(),
        )?;
        for (key, secret) in [
            ("security.secondary_cluster_secret", &security.secondary_cluster_secret),
            ("security.admin_token", &security.admin_token),
        ] {
            require(!(1..MIN_SECRET_BYTES).contains(&secret.expose().len()), key, secret_requirement())?;
        }
        require(
            security.certificate_file.is_some() == security.private_key_file.is_some(),
            "security.private_key_file",
            "it must be set together with security.certificate_file".into(),
        )?;
        // A forwarded request is one message.
        let max_body_mib = (MAX_MESSAGE_BYTES >> 20) / 2;
        require(
            (1..=max_body_mib).contains(&http.max_body_mib),
            "http.max_body_mib",
            format!("expected 1 to {max_body_mib}"),
        )?;
        require(
            node.memory_mib == 0 || node.memory_mib >= MIN_MEMORY_MIB,
            "node.memory_mib",
            format!("expected 0 or at least {MIN_MEMORY_MIB}"),
        )?;
        require(
            node.disk_mib == 0 || node.disk_mib >= MIN_DISK_MIB,
            "node.disk_mib",
            format!("expected 0 or at least {MIN_DISK_MIB}"),
        )?;
        check_ranges(self)?;
        self.tracing.parse_destination()?;
        require(
            self.cluster.hot_entity_calls_per_second > 0.0,
            "cluster.hot_entity_calls_per_second",
            "expected a positive number".into(),
        )?;
        for (site, round_trip_ms) in self.simulation.iter().flat_map(|simulation| &simulation.round_trip_ms) {
            let key = format!("simulation.round_trip_ms.{site}");
            require((0.0..=60_000.0).contains(round_trip_ms), &key, "expected 0 to 60000".into())?;
        }
        self.log
            .validate()
            .map_err(|error| ConfigError::Value { key: "log".into(), reason: error.to_string() })
    }
}
