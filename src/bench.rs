//! `pindb bench`.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use pindb_bench::report::FORMAT_VERSION;
use pindb_bench::{ClusterAccess, Options, Report, run_benchmark};

use crate::connection::ConnectionOptions;
use temporary_cluster::{TemporaryClusterOptions, run_on_temporary_cluster};

mod temporary_cluster;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: Options,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Also write the report as JSON to this file
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Instead of running, merge the JSON reports of generators that ran together
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "local")]
    merge: Vec<PathBuf>,
    #[command(flatten)]
    temporary_cluster: TemporaryClusterOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

fn load_report(path: &Path) -> anyhow::Result<Report> {
    let report: Report = serde_json::from_slice(&std::fs::read(path)?)?;
    ensure!(
        report.format_version == FORMAT_VERSION,
        "format_version {} is not supported",
        report.format_version
    );
    Ok(report)
}

fn merge_reports(first_path: &Path, other_paths: &[PathBuf]) -> anyhow::Result<Report> {
    let mut merged =
        load_report(first_path).with_context(|| format!("cannot read {}", first_path.display()))?;
    for path in other_paths {
        load_report(path)
            .and_then(|report| merged.merge(report))
            .with_context(|| format!("cannot merge {}", path.display()))?;
    }
    Ok(merged)
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    // A stall of a generator thread would count as latency.
    pindb_node::disable_huge_pages();
    let report = if let Some((first_path, other_paths)) = arguments.merge.split_first() {
        merge_reports(first_path, other_paths)?
    } else if arguments.temporary_cluster.local {
        run_on_temporary_cluster(&arguments.options, &arguments.temporary_cluster).await?
    } else {
        let access = ClusterAccess {
            client_config: arguments.connection.load_client_config()?,
            cluster_file: arguments.connection.load_cluster_file()?,
            is_temporary: false,
        };
        run_benchmark(&arguments.options, &access).await?
    };
    let json = serde_json::to_string(&report)? + "\n";
    write!(std::io::stdout(), "{}", if arguments.json { json.clone() } else { report.to_string() })?;
    if let Some(path) = &arguments.output {
        std::fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?;
    }
    report.verification.ensure_passed()
}
