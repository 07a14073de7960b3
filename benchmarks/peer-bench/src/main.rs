//! Runs the seat hold workload on pindb and its peers in turn, and prints the ratios.

use std::path::PathBuf;

use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

use measurement::{Measurement, SystemName};

mod bundler;
mod delay_proxy;
mod floor_probe;
mod idle_memory;
mod load_run;
mod measurement;
mod plot;
mod postgres_server;
mod postgres_session;
mod processes;
mod rivet_server;
mod rivet_session;
mod summary;
mod sweep;
mod workerd;

#[derive(Parser)]
#[command(about)]
struct Options {
    /// The systems to measure [default: all]
    #[arg(long, value_delimiter = ',')]
    systems: Vec<SystemName>,
    /// How often each system's reported figures are measured, in alternation with the others
    #[arg(long, default_value_t = 3)]
    repetitions: u32,
    /// The measured time at each load, after a warm-up of one second
    #[arg(long, value_name = "SECONDS", default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    duration: u64,
    /// The measured time at 3,300 holds per second
    #[arg(long, value_name = "SECONDS", default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    peak_duration: u64,
    /// The offered loads in holds per second, ten elevenths of them on one flight
    #[arg(long, value_delimiter = ',', default_value = "55,330,1100,3300,11000,33000")]
    loads: Vec<u32>,
    /// Keep the open-loop generator's threads awake, so that latencies exclude their wake-ups
    #[arg(long)]
    busy_poll: bool,
    /// The number of cold flights
    #[arg(long, default_value_t = 1000)]
    entities: usize,
    /// The round trip to the relays, the WAL receivers and workerd's bucket
    #[arg(long, default_value_t = 10)]
    site_rtt_ms: u64,
    #[arg(long, default_value = "target/release/pindb")]
    pindb: PathBuf,
    /// The directory with initdb, postgres and pg_receivewal
    #[arg(long, env = "POSTGRES_BIN", default_value = "target/peers/postgresql/bin")]
    postgres_bin: PathBuf,
    /// The size of PostgreSQL's WAL segments, each of which a receiver fills with zeros before using it
    #[arg(long, default_value_t = 256)]
    postgres_segment_mb: u32,
    /// The directory with workerd and esbuild
    #[arg(long, default_value = "node_modules/.bin")]
    npm_bin: PathBuf,
    /// The directory with Rivet's packages, and with Node.js in node/
    #[arg(long, default_value = "target/peers/rivet")]
    rivet_directory: PathBuf,
    /// Where measurements.csv and latency.svg are written
    #[arg(long, default_value = "target/peers")]
    output_directory: PathBuf,
    /// Instead of measuring, summarize and plot this measurements.csv
    #[arg(long)]
    input: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let maximum = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: maximum, maximum },
    )?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    std::fs::create_dir_all(&options.output_directory)?;
    let path = options.input.clone().unwrap_or_else(|| options.output_directory.join("measurements.csv"));
    if options.input.is_none() {
        tokio::select! {
            result = sweep::measure_systems(&options, csv::Writer::from_path(&path)?) => result?,
            _ = interrupt.recv() => anyhow::bail!("interrupted"),
            _ = terminate.recv() => anyhow::bail!("terminated"),
        }
    }
    let measurements: Vec<Measurement> =
        csv::ReaderBuilder::new().flexible(true).from_path(&path)?.deserialize().collect::<Result<_, _>>()?;
    plot::plot_latency(&measurements, &options.output_directory.join("latency.svg"))?;
    println!("{}", summary::format_summary(&measurements));
    Ok(())
}
