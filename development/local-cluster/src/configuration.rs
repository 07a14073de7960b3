//! The configuration files of the object store and the nodes.

use pindb_node::NodeConfig;
use serde_json::{Value, json};

use crate::LocalClusterError;
use crate::directory::{ClusterDirectory, ClusterState, write_private_file};
use crate::ports::PortRange;

/// The process name of each bucket's object store.
pub const OBJECT_STORE_NAMES: [&str; 3] = ["object-store", "object-store-1", "object-store-2"];
const BUCKET: &str = "pindb";
const ACCESS_KEY_ID: &str = "pindb-dev";

pub(crate) fn format_node_id(node_index: usize) -> String {
    format!("node-{}", node_index + 1)
}

/// Writes every process's file, and checks that each node accepts its file together with `overrides`.
/// Returns whether clients must use TLS.
pub(crate) fn write_config_files(
    directory: &ClusterDirectory,
    state: &ClusterState,
    ports: &PortRange,
    overrides: &[String],
) -> Result<bool, LocalClusterError> {
    let ClusterState { credentials, topology, .. } = state;
    for (bucket_index, name) in OBJECT_STORE_NAMES.iter().enumerate().take(state.count_buckets()) {
        let table = convert_to_toml(json!({
            "data_directory": directory.get_data_directory(name).to_string_lossy(),
            "listen": ports.get_object_store_address(bucket_index),
            "bucket": BUCKET,
            "access_key_id": ACCESS_KEY_ID,
            "secret_access_key": credentials.object_store_secret,
            "fault_token": credentials.token,
        }));
        write_private_file(&directory.get_config_path(name), &table.to_string())?;
    }
    let describe_bucket = |bucket_index| {
        json!({
            "endpoint": format!("http://{}", ports.get_object_store_address(bucket_index)),
            "bucket": BUCKET,
            "region": "us-east-1",
            "access_key_id": ACCESS_KEY_ID,
            "secret_access_key": credentials.object_store_secret,
        })
    };
    let mut object_store = describe_bucket(0);
    if let Some(set_id) = &state.bucket_set_id {
        object_store["bucket_set_id"] = json!(set_id);
        object_store["second"] = describe_bucket(1);
        object_store["third"] = describe_bucket(2);
    }

    let mut uses_tls = false;
    for (node_index, node) in topology.nodes.iter().enumerate() {
        let node_id = format_node_id(node_index);
        let mut table = convert_to_toml(json!({
            "node": {
                "id": node_id,
                "site": node.site,
                "roles": node.roles,
                "data_directory": directory.get_data_directory(&node_id).to_string_lossy(),
                "listen": ports.get_client_address(node_index),
                "peer_listen": ports.get_peer_address(node_index),
            },
            "security": { "cluster_secret": credentials.cluster_secret, "admin_token": credentials.token },
            "object_store": object_store,
            "cluster": {
                "initial_hosts": topology.count_hosts(None),
                "initial_site_hosts": topology.count_hosts(Some(&node.site)).max(1),
                // The nodes share their cores, so no move could relieve one.
                "saturation_percent": 100,
            },
            "simulation": {
                "fault_file": directory.get_fault_path(&node_id).to_string_lossy(),
                "round_trip_ms": topology.get_round_trips_ms(&node.site),
            },
        }));
        if node.roles.iter().any(|role| role == "host") {
            let http = convert_to_toml(json!({ "public_listen": ports.get_public_address(node_index) }));
            table.insert("http".to_owned(), http.into());
        }
        write_private_file(&directory.get_config_path(&node_id), &table.to_string())?;
        let config = NodeConfig::from_table(table, overrides)
            .map_err(|error| LocalClusterError::Configuration(error.to_string()))?;
        uses_tls = config.security.client_tls.requires_encryption(config.node.listen.ip());
    }
    Ok(uses_tls)
}

fn convert_to_toml(value: Value) -> toml::Table {
    toml::Table::try_from(value).expect("the value is an object without nulls")
}

/// Gives three new buckets their markers. It does nothing to a single bucket, or to buckets that hold data.
pub(crate) async fn initialize_buckets(
    directory: &ClusterDirectory,
    state: &ClusterState,
    overrides: &[String],
) -> Result<(), LocalClusterError> {
    if state.bucket_set_id.is_none() {
        return Ok(());
    }
    let convert_error = |error: &dyn std::error::Error| LocalClusterError::Configuration(error.to_string());
    let config = NodeConfig::load(Some(&directory.get_config_path(&format_node_id(0))), overrides);
    let config = config.map_err(|error| convert_error(&error))?;
    config.object_store.initialize_buckets().await.map_err(|error| convert_error(&error))
}
