//! `pindb chaos`.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use pindb_chaos::{
    RecordOptions, Report, RunOptions, SCENARIOS, Scenario, WorkloadConfig, draw_timeline, record_history,
    run_scenario,
};
use pindb_history_checker::History;

use crate::connection::ConnectionOptions;

const HISTORY_FILE_NAME: &str = "history.jsonl";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The faults to inject
    #[arg(long, default_value = "random", value_parser = create_scenario_parser())]
    scenario: &'static Scenario,
    /// Print the names of the scenarios and exit
    #[arg(long)]
    list: bool,
    /// Override a configuration key on every node, such as host.cache_mib=64
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// The pindb binary to test [default: this one]
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    /// The directory for history.jsonl, report.json and timeline.svg [default: a new one in .pindb]
    #[arg(long, global = true, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    load: LoadArguments,
}

#[derive(clap::Args)]
struct LoadArguments {
    /// Determines the settings, the faults and the requests, but not the timing of the processes
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long to generate load
    #[arg(long, default_value_t = 60)]
    duration_seconds: u32,
    /// New requests per second
    #[arg(long, default_value_t = WorkloadConfig::DEFAULT.requests_per_second)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// The number of entities
    #[arg(long, default_value_t = WorkloadConfig::DEFAULT.ledger_count)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    ledgers: u32,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Record the workload against a running cluster, while something else injects faults
    Record(Box<RecordArguments>),
    /// Check the histories of all recorders of one run
    Check {
        #[arg(required = true, value_name = "HISTORY_FILE")]
        paths: Vec<PathBuf>,
        /// The largest difference between the clocks of two recorders
        #[arg(long, default_value_t = 0)]
        clock_error_ms: u32,
    },
}

#[derive(clap::Args)]
struct RecordArguments {
    /// First replace the cluster's application with the ledger classes
    #[arg(long)]
    deploy: bool,
    /// A new name that all recorders of one run share [default: a random one]
    #[arg(long)]
    run_id: Option<String>,
    /// A different number for each recorder of the run
    #[arg(long, default_value_t = 0, requires = "run_id")]
    recorder_index: u16,
    #[command(flatten)]
    load: LoadArguments,
    #[command(flatten)]
    connection: ConnectionOptions,
}

fn create_scenario_parser() -> impl TypedValueParser<Value = &'static Scenario> {
    let values =
        SCENARIOS.iter().map(|scenario| PossibleValue::new(scenario.name).help(scenario.description));
    PossibleValuesParser::new(values)
        .try_map(|name| SCENARIOS.iter().find(|scenario| scenario.name == name).ok_or("unknown scenario"))
}

impl LoadArguments {
    fn get_duration(&self) -> Duration {
        Duration::from_secs(self.duration_seconds.into())
    }

    fn build_workload(&self, base: WorkloadConfig) -> WorkloadConfig {
        WorkloadConfig { requests_per_second: self.rate, ledger_count: self.ledgers, ..base }
    }
}

fn create_output_directory(path: Option<&Path>) -> anyhow::Result<PathBuf> {
    let default_path =
        || Path::new(".pindb").join(format!("chaos-{}", pindb_bench::workload::generate_run_id()));
    let path = path.map_or_else(default_path, Path::to_owned);
    std::fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
    Ok(path)
}

fn check_history_files(paths: &[PathBuf], clock_error_ms: u32, directory: &Path) -> anyhow::Result<()> {
    let load_history = |path: &PathBuf| {
        let history =
            File::open(path).map_err(Into::into).and_then(|file| History::from_reader(BufReader::new(file)));
        history.with_context(|| format!("cannot read {}", path.display()))
    };
    let histories = paths.iter().map(load_history).collect::<anyhow::Result<Vec<_>>>()?;
    let report = Report::from_histories(&histories, u64::from(clock_error_ms) * 1000)?;
    std::fs::write(directory.join("report.json"), serde_json::to_string(&report)? + "\n")?;
    draw_timeline(&histories, &directory.join("timeline.svg"))?;
    writeln!(std::io::stdout(), "{report}The report and the timeline are in {}", directory.display())?;
    ensure!(report.violations.is_empty(), "the history has {} violations", report.violations.len());
    Ok(())
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if arguments.list {
        return Ok(SCENARIOS
            .iter()
            .try_for_each(|scenario| writeln!(std::io::stdout(), "{}", scenario.name))?);
    }
    let directory = create_output_directory(arguments.output_directory.as_deref())?;
    let history_path = directory.join(HISTORY_FILE_NAME);
    match arguments.command {
        Some(Command::Check { paths, clock_error_ms }) => {
            check_history_files(&paths, clock_error_ms, &directory)
        }
        Some(Command::Record(arguments)) => {
            let RecordArguments { deploy, run_id, recorder_index, load, connection } = *arguments;
            let options = RecordOptions {
                run_id,
                recorder_index,
                seed: load.seed,
                duration: load.get_duration(),
                workload: load.build_workload(WorkloadConfig::DEFAULT),
                should_deploy: deploy,
            };
            record_history(&connection.connect()?, &options, &history_path).await?;
            Ok(writeln!(
                std::io::stdout(),
                "Recorded {}. Pass it to `pindb chaos check`.",
                history_path.display()
            )?)
        }
        None => {
            let options = RunOptions {
                scenario: arguments.scenario,
                seed: arguments.load.seed,
                duration: arguments.load.get_duration(),
                workload: arguments.load.build_workload(arguments.scenario.workload),
                overrides: arguments.overrides,
                executable: arguments
                    .executable
                    .map_or_else(std::env::current_exe, std::fs::canonicalize)
                    .context("cannot find the executable")?,
                cluster_directory: directory.join("cluster"),
            };
            let cluster_directory = &options.cluster_directory;
            ensure!(
                !cluster_directory.exists(),
                "{} exists; choose another --output-directory",
                cluster_directory.display()
            );
            run_scenario(&options, &history_path).await?;
            check_history_files(&[history_path], 0, &directory)?;
            // The disks and the bucket are kept only as evidence of a failure.
            Ok(std::fs::remove_dir_all(cluster_directory.join("data"))?)
        }
    }
}
