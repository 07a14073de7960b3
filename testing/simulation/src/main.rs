//! Runs a range of seeds, and prints each failure and the sum of all counters.

use std::collections::BTreeMap;
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use clap::Parser;
use indicatif::ProgressBar;
use parking_lot::Mutex;
use pindb_simulation::{
    Report, enable_tracing, run_bucket_seed, run_deletion_seed, run_dormancy_seed, run_manifest_damage_seed,
    run_message_seed, run_relay_file_seed, run_runtime_seed, run_seed, run_stale_read_seed,
};

const SEED_TIMEOUT: Duration = Duration::from_secs(60);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs simulated pindb clusters through random faults.
#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Prints the events that pass this filter, such as `info` or `pindb_cluster=debug`.
    #[arg(long)]
    trace: Option<String>,
    /// Runs the entity runtime and SQLite on the hosts, instead of arrays of pages.
    #[arg(long)]
    runtime: bool,
    /// Like `--runtime`, while further clients delete entities and retry keyed requests.
    #[arg(long, conflicts_with_all = ["runtime", "manifest_damage"])]
    deletions: bool,
    /// Like `--runtime`, while further entities send messages.
    #[arg(long, conflicts_with_all = ["runtime", "deletions", "manifest_damage", "upgrade", "three_buckets", "dormancy"])]
    messages: bool,
    /// Like `--runtime`, while further entities are read with bounded staleness on every host.
    #[arg(long, conflicts_with_all = ["runtime", "deletions", "messages", "manifest_damage", "upgrade", "three_buckets", "dormancy"])]
    stale_reads: bool,
    /// Also overwrites manifests, which an operator puts back.
    #[arg(long, conflicts_with = "runtime")]
    manifest_damage: bool,
    /// Starts with the previous protocol version, and upgrades the nodes during the faults.
    #[arg(long, conflicts_with = "manifest_damage")]
    upgrade: bool,
    /// Stores the archive on three buckets, of which one is usually down, hanging, slow or wiped.
    #[arg(long, conflicts_with_all = ["deletions", "manifest_damage", "upgrade"])]
    three_buckets: bool,
    /// Makes entities dormant within seconds. With `--runtime`, further clients delete entities.
    #[arg(long, conflicts_with_all = ["deletions", "manifest_damage", "upgrade", "three_buckets"])]
    dormancy: bool,
    /// Damages the data files of all relays at once, instead of the other faults.
    #[arg(long, conflicts_with_all = ["runtime", "deletions", "messages", "stale_reads", "manifest_damage", "upgrade", "three_buckets", "dormancy"])]
    relay_files: bool,
    /// Runs each seed twice, and fails if the runs differ.
    #[arg(long)]
    check_replay: bool,
}

/// A run that deadlocks or loops within one poll is abandoned on its thread.
fn run_seed_with_timeout(seed: u64, arguments: &Arguments) -> Report {
    let run_simulation = match arguments {
        Arguments { three_buckets: true, runtime: true, .. } => |seed, _| run_bucket_seed(seed, true),
        Arguments { three_buckets: true, .. } => |seed, _| run_bucket_seed(seed, false),
        Arguments { dormancy: true, runtime: true, .. } => |seed, _| run_dormancy_seed(seed, true),
        Arguments { dormancy: true, .. } => |seed, _| run_dormancy_seed(seed, false),
        Arguments { runtime: true, .. } => run_runtime_seed,
        Arguments { deletions: true, .. } => |seed, _| run_deletion_seed(seed),
        Arguments { messages: true, .. } => |seed, _| run_message_seed(seed),
        Arguments { stale_reads: true, .. } => |seed, _| run_stale_read_seed(seed),
        Arguments { manifest_damage: true, .. } => |seed, _| run_manifest_damage_seed(seed),
        Arguments { relay_files: true, .. } => |seed, _| run_relay_file_seed(seed),
        _ => run_seed,
    };
    let (sender, receiver) = std::sync::mpsc::channel();
    let is_upgrading = arguments.upgrade;
    std::thread::spawn(move || sender.send(run_simulation(seed, is_upgrading)));
    let report_error = |error| Report { violation: Some(format!("to end: {error}")), ..Report::default() };
    receiver.recv_timeout(SEED_TIMEOUT).unwrap_or_else(report_error)
}

type Counters = BTreeMap<String, u64>;

fn run_in_this_process(arguments: &Arguments) -> Counters {
    let seed = arguments.seed;
    let mut report = run_seed_with_timeout(seed, arguments);
    if arguments.check_replay && run_seed_with_timeout(seed, arguments) != report {
        report.violation = Some("a second run differs from the first".into());
    }
    if let Some(violation) = &report.violation {
        println!("seed {seed} failed {violation}");
    }
    report.counters.extend([("seeds", 1), ("failed_seeds", report.violation.is_some().into())]);
    report.counters.into_iter().map(|(name, count)| (name.into(), count)).collect()
}

/// A node's services refer to each other until their process ends, so a seed's memory is freed only with its process.
fn run_in_child_processes(arguments: &Arguments) -> Counters {
    let executable = std::env::current_exe().expect("the executable has a path");
    let progress = ProgressBar::new(arguments.count);
    let seeds = Mutex::new(arguments.seed..arguments.seed.saturating_add(arguments.count));
    let totals = Mutex::new(Counters::from([("seeds".into(), 0), ("failed_seeds".into(), 0)]));
    let run_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            let mut command = Command::new(&executable);
            command.args(std::env::args_os().skip(1)).args(["--count=1", &format!("--seed={seed}")]);
            let output = command.stderr(Stdio::inherit()).output().expect("the executable starts");
            let mut text = String::from_utf8_lossy(&output.stdout);
            if !matches!(output.status.code(), Some(0 | 1)) {
                text = format!("seed {seed} failed with {}\nseeds 1\nfailed_seeds 1", output.status).into();
            }
            for line in text.lines().filter(|line| !line.starts_with("elapsed_seconds ")) {
                match line.split_once(' ').and_then(|(name, count)| Some((name, count.parse::<u64>().ok()?)))
                {
                    Some((name, count)) => *totals.lock().entry(name.into()).or_default() += count,
                    None => progress.suspend(|| println!("{line}")),
                }
            }
            progress.inc(1);
        }
    };
    std::thread::scope(|scope| (0..arguments.threads.max(1)).for_each(|_| drop(scope.spawn(run_seeds))));
    progress.finish_and_clear();
    totals.into_inner()
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(filter) = &arguments.trace {
        enable_tracing(filter);
    }
    let start_time = Instant::now();
    let totals = if arguments.count == 1 {
        run_in_this_process(&arguments)
    } else {
        run_in_child_processes(&arguments)
    };
    totals.iter().for_each(|(name, count)| println!("{name} {count}"));
    println!("elapsed_seconds {:.1}", start_time.elapsed().as_secs_f64());
    if totals["failed_seeds"] == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
