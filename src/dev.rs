//! `pindb dev`: runs a local cluster in the foreground.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use pindb_local_cluster::{ApplicationSource, LocalCluster, LocalClusterOptions, Topology};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::Notify;

#[derive(clap::Args)]
pub struct Arguments {
    /// A directory with pindb.toml or a Wrangler configuration [default: the built-in Marisol Fares example]
    app_directory: Option<PathBuf>,
    /// The number of nodes [default: 9]
    #[arg(long)]
    nodes: Option<usize>,
    /// The number of simulated sites [default: 9]
    #[arg(long)]
    sites: Option<usize>,
    /// The round trip between any two sites [default: 0]
    #[arg(long)]
    site_rtt_ms: Option<f64>,
    /// A TOML file with `sites`, `round_trip_ms` and `[[node]]` tables. With none of these four options, a
    /// restart keeps the previous topology
    #[arg(long, value_name = "FILE", conflicts_with_all = ["nodes", "sites", "site_rtt_ms"])]
    topology: Option<PathBuf>,
    /// The number of buckets, 1 or 3, each with its own object store process. It cannot change later [default: 1]
    #[arg(long)]
    buckets: Option<usize>,
    /// The directory for data, configuration, logs and cluster.json
    #[arg(long, value_name = "DIR", default_value = ".pindb")]
    data_directory: PathBuf,
    /// The first node's port, which the other ports follow. 0 picks free ports [default: 7400 if it is free]
    #[arg(long)]
    port: Option<u16>,
    /// Override a configuration key on every node, such as host.cache_mib=64
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Set env.NAME, over the application's variables and secrets.toml
    #[arg(long = "env", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    secrets: Vec<(String, String)>,
    /// Also stop when standard input closes, as it does when the program that started the cluster dies
    #[arg(long)]
    stop_with_stdin: bool,
}

fn parse_assignment(text: &str) -> anyhow::Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

impl Arguments {
    fn build_topology(&self) -> anyhow::Result<Option<Topology>> {
        Ok(match (&self.topology, self.nodes, self.sites, self.site_rtt_ms) {
            (Some(path), ..) => Some(Topology::load(path)?),
            (None, None, None, None) => None,
            (None, node_count, site_count, round_trip_ms) => Some(Topology::new_uniform(
                node_count.unwrap_or(Topology::DEFAULT_NODE_COUNT),
                site_count.unwrap_or(Topology::DEFAULT_SITE_COUNT),
                round_trip_ms.unwrap_or(0.0),
            )?),
        })
    }
}

struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
    stdin_closed: Arc<Notify>,
}

impl StopSignals {
    fn install(stops_with_stdin: bool) -> std::io::Result<Self> {
        let stdin_closed = Arc::new(Notify::new());
        if stops_with_stdin {
            let sender = stdin_closed.clone();
            std::thread::spawn(move || {
                _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
                sender.notify_one();
            });
        }
        let (interrupt, terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        Ok(Self { interrupt, terminate, stdin_closed })
    }

    async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
            () = self.stdin_closed.notified() => {}
        }
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut stop_signals =
        StopSignals::install(arguments.stop_with_stdin).context("cannot install the signal handlers")?;
    let options = LocalClusterOptions {
        executable: std::env::current_exe().context("cannot find this program's path")?,
        data_directory: arguments.data_directory.clone(),
        topology: arguments.build_topology()?,
        first_port: arguments.port,
        overrides: arguments.overrides.clone(),
    };
    let mut source = ApplicationSource::new(arguments.app_directory.clone())
        .with_secrets(arguments.secrets.into_iter().collect());
    let application = source.load_application()?;
    let cluster = tokio::select! {
        cluster = LocalCluster::start_with_buckets(options, Some(&application), arguments.buckets) => cluster?,
        () = stop_signals.wait_for_signal() => return Ok(()),
    };
    print_instructions(&cluster, arguments.app_directory.is_none());

    tokio::select! {
        () = redeploy_on_change(&cluster, &mut source) => {}
        () = stop_signals.wait_for_signal() => {}
    }
    // A second signal drops the cluster, which kills its processes.
    tokio::select! {
        () = cluster.stop() => {}
        () = stop_signals.wait_for_signal() => {}
    }
    Ok(())
}

/// Never returns. After an error, the cluster keeps serving the previous version.
async fn redeploy_on_change(cluster: &LocalCluster, source: &mut ApplicationSource) {
    loop {
        source.wait_for_change().await;
        match async { anyhow::Ok(cluster.deploy(&source.load_application()?).await?) }.await {
            Ok(()) => tracing::info!("reloaded the application"),
            Err(error) => tracing::error!("the previous version keeps running: {error:#}"),
        }
    }
}

fn print_instructions(cluster: &LocalCluster, is_example: bool) {
    let cluster_file = cluster.get_cluster_file();
    let url = &cluster_file.list_host_urls()[0];
    let print_call = |path: &str, arguments: &str| {
        println!("  curl {url}/v1/entities/{path} \\");
        println!("    -H 'Authorization: Bearer {}' -d '{arguments}'", cluster_file.token);
    };
    println!("pindb is serving at {url} with {} nodes. Ctrl-C stops it.", cluster_file.nodes.len());
    println!("  console       {url}/console#token={}", cluster_file.token);
    if let Some(public_url) = cluster_file.nodes.iter().find_map(|node| node.public_url.as_ref()) {
        println!("  {:14}{public_url}", if is_example { "booking page" } else { "public API" });
    }
    println!("  cluster file  {}", cluster.get_cluster_file_path().display());
    println!("  logs          {}\n", cluster.get_log_directory().display());
    if is_example {
        println!("Create a flight and hold a seat:\n");
        print_call("Flight/MF101/call/addSeats", "[180]");
        print_call("Flight/MF101/call/holdSeat", r#"[12, "hold-1", "Ada Lovelace"]"#);
    } else {
        println!("Call a method:\n");
        print_call("CLASS/NAME/call/METHOD", "[]");
    }
}
