//! The `pindb` command.

use std::any::Any;
use std::panic::AssertUnwindSafe;
use std::process::ExitCode;

use clap::Parser;
use pindb_node::SupersededError;

use crate::logging::{LogFormat, initialize_logging};

mod archive;
mod bench;
mod call;
mod changes;
mod chaos;
mod cluster;
mod connection;
mod deploy;
mod dev;
mod entity;
mod init;
mod logging;
mod logs;
mod migrate;
mod node;
mod object_store;
mod output;
mod placement;
mod quarantine;
mod query;
mod recovery;
#[cfg(test)]
mod reference_pages;
mod secret;
mod sql;
mod status;
mod token;
mod top;
mod unfinished_work;

#[global_allocator]
static ALLOCATOR: pindb_node::Allocator = pindb_node::Allocator;

#[derive(Parser)]
#[command(version, about)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// The format of the log on standard error. PINDB_LOG sets its level
    #[arg(long, global = true, env = "PINDB_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create an application
    Init(init::Arguments),
    /// Start a local cluster and deploy an application to it
    Dev(dev::Arguments),
    /// Call a method of an entity
    Call(call::Arguments),
    /// Run SQL on an entity's database
    Sql(sql::Arguments),
    /// Run a read-only statement on every entity of a class
    Query(query::Arguments),
    #[command(flatten)]
    Deploy(deploy::Command),
    /// Manage the application's secrets
    Secret(secret::Arguments),
    /// Manage bearer tokens
    Token(token::Arguments),
    /// List the entities that have crashed nodes, quarantine one, or release one
    Quarantine(quarantine::Arguments),
    /// List blocked recoveries, or accept a possible loss
    Recovery(recovery::Arguments),
    /// Set up, back up or fork a production cluster
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Verify, list or export the data in the object store, with or without a running cluster
    Archive(archive::Arguments),
    /// Run one node of a cluster, or drain or remove one
    #[command(args_conflicts_with_subcommands = true)]
    Node {
        #[command(subcommand)]
        command: Option<placement::NodeCommand>,
        #[command(flatten)]
        arguments: node::Arguments,
    },
    /// Show nodes, relays, load and recent failovers
    Status(status::Arguments),
    /// Watch the traffic, latency and archive lag of each node, and the busiest entities
    Top(top::Arguments),
    /// List, inspect, export, import, restore, fork, delete or move entities
    Entity(entity::Arguments),
    /// List the unfinished calls of durable methods
    Durable(unfinished_work::DurableArguments),
    /// List, retry or discard the undelivered messages of ctx.send
    Message(unfinished_work::MessageArguments),
    /// Print the archived commits of all entities, with their events, as lines of JSON
    Changes(changes::Arguments),
    /// Apply the pending migrations of every entity of a class
    Migrate(migrate::Arguments),
    /// Print the application's recent console output
    Logs(logs::Arguments),
    /// Run a local object store that speaks the S3 protocol
    ObjectStore(object_store::Arguments),
    /// Measure a cluster with a self-verifying seat hold workload
    Bench(Box<bench::Arguments>),
    /// Inject faults into a cluster under load, and check every answer
    Chaos(chaos::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => run_async(init::run(arguments)),
        Command::Dev(arguments) => run_async(dev::run(arguments)),
        Command::Call(arguments) => run_async(call::run(arguments)),
        Command::Sql(arguments) => run_async(sql::run(arguments)),
        Command::Query(arguments) => run_async(query::run(arguments)),
        Command::Deploy(command) => run_async(deploy::run(command)),
        Command::Secret(arguments) => run_async(secret::run(arguments)),
        Command::Token(arguments) => run_async(token::run(arguments)),
        Command::Quarantine(arguments) => run_async(quarantine::run(arguments)),
        Command::Recovery(arguments) => run_async(recovery::run(arguments)),
        Command::Cluster(command) => run_async(cluster::run(command)),
        Command::Archive(arguments) => run_async(archive::run(arguments)),
        Command::Node { command: None, arguments } => node::run(arguments),
        Command::Node { command: Some(command), .. } => run_async(placement::run_node_command(command)),
        Command::Status(arguments) => run_async(status::run(arguments)),
        Command::Top(arguments) => run_async(top::run(arguments)),
        Command::Entity(arguments) => run_async(entity::run(arguments)),
        Command::Durable(arguments) => run_async(unfinished_work::run_durable_command(arguments)),
        Command::Message(arguments) => run_async(unfinished_work::run_message_command(arguments)),
        Command::Changes(arguments) => run_async(changes::run(arguments)),
        Command::Migrate(arguments) => run_async(migrate::run(arguments)),
        Command::Logs(arguments) => run_async(logs::run(arguments)),
        Command::ObjectStore(arguments) => {
            // A local cluster's nodes share its cores.
            pindb_executor::lengthen_time_slice();
            run_async(object_store::run(arguments))
        }
        Command::Bench(arguments) => run_async(bench::run(*arguments)),
        Command::Chaos(arguments) => run_async(chaos::run(arguments)),
    }
}

fn run_async(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}

/// Servers and load generators hold more connections than the usual soft limit of 1,024 allows.
fn raise_file_descriptor_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the file descriptor limit");
    }
}

/// The exit code that shells report for a process that SIGPIPE has ended.
const BROKEN_PIPE_EXIT_CODE: u8 = 141;

fn is_broken_pipe_panic(payload: &(dyn Any + Send)) -> bool {
    payload
        .downcast_ref::<String>()
        .is_some_and(|text| text.starts_with("failed printing to stdout: Broken pipe"))
}

/// `println!` panics once its reader has exited, as in `pindb status | head`. The command then unwinds without a
/// message. Restoring SIGPIPE instead would skip its clean-up, and could also end it on a closed socket.
fn silence_broken_pipe_panics() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !is_broken_pipe_panic(panic.payload()) {
            print_panic(panic);
        }
    }));
}

fn main() -> ExitCode {
    let command_line = CommandLine::parse();
    let is_node = matches!(command_line.command, Command::Node { command: None, .. });
    let log_guard = initialize_logging(command_line.log_format, is_node);
    raise_file_descriptor_limit();
    silence_broken_pipe_panics();
    let result = std::panic::catch_unwind(AssertUnwindSafe(|| run_command(command_line.command)));
    if is_node {
        pindb_node::limit_exit_time();
    }
    drop(log_guard);
    match result {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) => {
            eprintln!("error: {error:#}");
            if error.is::<SupersededError>() {
                ExitCode::from(SupersededError::EXIT_STATUS)
            } else {
                ExitCode::FAILURE
            }
        }
        Err(payload) if is_broken_pipe_panic(&*payload) => BROKEN_PIPE_EXIT_CODE.into(),
        Err(payload) => std::panic::resume_unwind(payload),
    }
}
