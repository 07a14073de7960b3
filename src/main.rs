//! The `pindb` command.

use std::io::IsTerminal;
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;

mod bench;
mod call;
mod connection;
mod dev;
mod node;
mod object_store;
mod sql;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(version, about)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// The format of the log on standard error. PINDB_LOG sets its level
    #[arg(long, global = true, env = "PINDB_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a local cluster and deploy an application to it
    Dev(dev::Arguments),
    /// Call a method of an entity
    Call(call::Arguments),
    /// Run SQL on an entity's database
    Sql(sql::Arguments),
    /// Run one node of a cluster
    Node(node::Arguments),
    /// Run a local object store that speaks the S3 protocol
    ObjectStore(object_store::Arguments),
    /// Measure a cluster with a self-verifying seat hold workload
    Bench(Box<bench::Arguments>),
}

async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Dev(arguments) => dev::run(arguments).await,
        Command::Call(arguments) => call::run(arguments).await,
        Command::Sql(arguments) => sql::run(arguments).await,
        Command::Node(arguments) => node::run(arguments).await,
        Command::ObjectStore(arguments) => object_store::run(arguments).await,
        Command::Bench(arguments) => bench::run(*arguments).await,
    }
}

fn initialize_logging(format: LogFormat) {
    let filter = EnvFilter::try_from_env("PINDB_LOG").unwrap_or_else(|_| EnvFilter::new("warn,pindb=info"));
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    match format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().init(),
    }
}

/// Servers and load generators hold more connections than the usual soft limit of 1,024 allows.
fn raise_file_descriptor_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the file descriptor limit");
    }
}

#[tokio::main]
async fn main() -> ExitCode {
    let command_line = CommandLine::parse();
    initialize_logging(command_line.log_format);
    raise_file_descriptor_limit();
    match run_command(command_line.command).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
