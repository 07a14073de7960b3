//! A local cluster that exists for one benchmark run.

use std::path::PathBuf;

use anyhow::Context;
use pindb_bench::{BENCHMARK_CLASSES_SOURCE, ClusterAccess, FaultEndpoint, Options, Report, run_benchmark};
use pindb_javascript::{Bundle, BundleModule, bundle_application, bundle_example};
use pindb_local_cluster::{LocalApplication, LocalCluster, LocalClusterOptions, Topology};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
#[command(next_help_heading = "Temporary cluster")]
pub struct TemporaryClusterOptions {
    /// Start a cluster for this run, whose object store has a cloud service's latency and request limits
    #[arg(long)]
    pub local: bool,
    /// The number of nodes
    #[arg(long, requires = "local", default_value_t = Topology::DEFAULT_NODE_COUNT)]
    nodes: usize,
    /// The number of simulated sites [default: one per node]
    #[arg(long, requires = "local")]
    sites: Option<usize>,
    /// The round trip between any two sites
    #[arg(long, requires = "local", default_value_t = 10.0)]
    site_rtt_ms: f64,
    /// Add this time to each of the relays' syncs, as a slower disk would
    #[arg(long, requires = "local", value_name = "MS")]
    sync_delay_ms: Option<f64>,
    /// Override a configuration key on every node, such as host.cache_mib=64
    #[arg(long = "set", requires = "local", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Deploy this application instead of the example. Its `Flight` class needs the example's tables and methods
    #[arg(long, requires = "local", conflicts_with = "native_binary", value_name = "DIR")]
    application: Option<PathBuf>,
    /// Run the nodes from this program with native entities, such as the example for `matrix --cases wallet`
    #[arg(long, requires = "local", value_name = "FILE")]
    native_binary: Option<PathBuf>,
    /// Copy the processes' logs to this directory at the end
    #[arg(long, requires = "local", value_name = "DIR")]
    log_directory: Option<PathBuf>,
}

/// Makes the benchmark's classes the main module, which also exports the example's.
fn add_benchmark_classes(bundle: &mut Bundle) {
    let example = std::mem::replace(&mut bundle.main, "benchmark_classes.js".to_owned());
    let module = BundleModule {
        source: format!("{BENCHMARK_CLASSES_SOURCE}\nexport * from \"example\";"),
        imports: [("example".to_owned(), example)].into(),
        ..BundleModule::default()
    };
    bundle.modules.insert(bundle.main.clone(), module);
}

pub async fn run_on_temporary_cluster(
    options: &Options,
    cluster_options: &TemporaryClusterOptions,
) -> anyhow::Result<Report> {
    let TemporaryClusterOptions {
        nodes,
        sites,
        site_rtt_ms,
        sync_delay_ms,
        overrides,
        application,
        native_binary,
        log_directory,
        ..
    } = cluster_options;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut wait_for_signal = async || {
        tokio::select! {
            _ = interrupt.recv() => anyhow::anyhow!("interrupted"),
            _ = terminate.recv() => anyhow::anyhow!("terminated"),
        }
    };
    let mut bundle = application.as_deref().map_or_else(bundle_example, bundle_application)?;
    if options.scenario.needs_benchmark_classes() {
        add_benchmark_classes(&mut bundle);
    }
    // The system's temporary directory is often in memory, where fdatasync costs nothing.
    std::fs::create_dir_all(".pindb").context("cannot create the directory .pindb")?;
    let directory = tempfile::TempDir::with_prefix_in("bench-", ".pindb")?;
    let cluster_options = LocalClusterOptions {
        executable: native_binary.as_ref().map_or_else(std::env::current_exe, std::path::absolute)?,
        data_directory: directory.path().to_owned(),
        topology: Some(Topology::new_uniform(*nodes, sites.unwrap_or(*nodes), *site_rtt_ms)?),
        first_port: Some(0),
        overrides: overrides.clone(),
    };
    let application = native_binary.is_none().then(|| LocalApplication { bundle, secrets: [].into() });
    // Cancelling the start kills the processes that it has spawned.
    let cluster = tokio::select! {
        result = LocalCluster::start(cluster_options, application.as_ref()) => result?,
        error = wait_for_signal() => return Err(error),
    };
    let cluster_file = cluster.get_cluster_file().clone();
    let client_config = cluster_file.create_client_config();
    let access =
        ClusterAccess { client_config, cluster_file: Some(cluster_file.clone()), is_temporary: true };
    let run = async {
        if let Some(delay_ms) = sync_delay_ms {
            let (endpoint, faults) =
                (FaultEndpoint::new(&cluster_file)?, json!({"fsync_delay_ms": delay_ms}));
            for node in &cluster_file.nodes {
                endpoint.set_faults(&format!("/nodes/{}", node.id), &faults).await?;
            }
        }
        run_benchmark(options, &access).await
    };
    let result = tokio::select! {
        result = run => result,
        error = wait_for_signal() => Err(error),
    };
    let logs = std::fs::read_dir(cluster.get_log_directory())?;
    cluster.stop().await;
    if let Some(log_directory) = log_directory {
        std::fs::create_dir_all(log_directory)?;
        for entry in logs {
            let entry = entry?;
            std::fs::copy(entry.path(), log_directory.join(entry.file_name()))?;
        }
    }
    result
}
