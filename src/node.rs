//! `pindb node`.

use std::path::PathBuf;

use anyhow::ensure;
use pindb_node::{NodeConfig, SECRET_KEYS, run_node};

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML configuration file
    #[arg(long, env = "PINDB_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// The node's name (node.id)
    #[arg(long)]
    id: Option<String>,
    /// The node's site (node.site)
    #[arg(long)]
    site: Option<String>,
    /// The DNS name or IP address of this machine (node.advertise_host)
    #[arg(long, value_name = "HOST")]
    advertise_host: Option<String>,
    /// The directory of the relay's log and the host's cache (node.data_directory)
    #[arg(long, value_name = "DIR")]
    data_directory: Option<String>,
    /// Override a configuration key. PINDB_SECTION__KEY in the environment does the same
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut overrides = arguments.overrides;
    for key in overrides.iter().filter_map(|assignment| Some(assignment.split_once('=')?.0.trim())) {
        ensure!(
            !SECRET_KEYS.contains(&key),
            "other users can read process arguments; set {key} in the configuration file or the environment"
        );
    }
    for (key, value) in [
        ("id", arguments.id),
        ("site", arguments.site),
        ("advertise_host", arguments.advertise_host),
        ("data_directory", arguments.data_directory),
    ] {
        overrides.extend(value.map(|value| format!("node.{key}={}", toml::Value::from(value))));
    }
    run_node(NodeConfig::load(arguments.config.as_deref(), &overrides)?, None)
}
