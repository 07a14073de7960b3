//! Entities written in Rust, in a binary of their own that is a complete pindb node.
//!
//! `cargo run --example native-entities -- dev` starts a local cluster of this binary. Then try
//! `pindb call Wallet ada deposit 500`.

use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use pindb_local_cluster::{LocalCluster, LocalClusterOptions};
use pindb_node::{NodeConfig, run_node};
use pindb_object_store::Server;
use pindb_runtime::{EntityError, NativeApplication, NativeClass, Turn};

#[global_allocator]
static ALLOCATOR: pindb_node::Allocator = pindb_node::Allocator;

/// Each call is one transaction, which an `Err` rolls back.
fn define_wallet_class() -> NativeClass<()> {
    NativeClass::new("Wallet")
        .with_migration(
            "CREATE TABLE wallet (balance_cents INTEGER NOT NULL) STRICT; INSERT INTO wallet VALUES (0)",
        )
        .with_method("deposit", |_, turn, (cents,): (u32,)| change_balance(turn, cents.into()))
        .with_method("withdraw", |_, turn, (cents,): (u32,)| change_balance(turn, -i64::from(cents)))
        .with_method("getBalance", |_, turn, ()| get_balance(turn))
}

fn get_balance(turn: &mut dyn Turn) -> Result<i64, EntityError> {
    Ok(turn.get_session()?.prepare("SELECT balance_cents FROM wallet")?.query_one([], |row| row.get(0))?)
}

fn change_balance(turn: &mut dyn Turn, change_cents: i64) -> Result<i64, EntityError> {
    turn.get_session()?
        .prepare("UPDATE wallet SET balance_cents = balance_cents + ?")?
        .execute([change_cents])?;
    match get_balance(turn)? {
        balance @ 0.. => Ok(balance),
        balance => Err(EntityError::new(format!("the balance is {} cents too low", -balance))),
    }
}

fn define_document_class() -> NativeClass<()> {
    NativeClass::new("Document")
        .with_migration("CREATE TABLE revisions (token TEXT PRIMARY KEY, body TEXT NOT NULL)")
        .with_method("putRevision", |_, turn, (token, body): (String, String)| {
            turn.get_session()?.prepare("INSERT INTO revisions VALUES (?, ?)")?.execute([&token, &body])?;
            Ok(token)
        })
        .with_method("getRevision", |_, turn, (token,): (String,)| {
            let mut select = turn.get_session()?.prepare("SELECT body FROM revisions WHERE token = ?")?;
            Ok(select.query_one([token], |row| row.get::<_, String>(0))?)
        })
}

#[derive(Parser)]
enum Command {
    /// Run one node. A production binary needs only this subcommand
    Node {
        #[arg(long)]
        config: PathBuf,
    },
    /// Start a local cluster
    Dev {
        #[arg(long, default_value = ".pindb")]
        data_directory: PathBuf,
    },
    /// Run the local cluster's object store
    ObjectStore {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> anyhow::Result<()> {
    tracing_subscriber::fmt().with_writer(std::io::stderr).init();
    match Command::parse() {
        Command::Node { config } => {
            let application = NativeApplication::default()
                .with_class(define_wallet_class())
                .with_class(define_document_class());
            run_node(NodeConfig::load(Some(&config), &[])?, Some(Arc::new(application)))
        }
        Command::Dev { data_directory } => run_local_cluster(data_directory),
        Command::ObjectStore { config } => run_object_store(config),
    }
}

#[tokio::main]
async fn run_local_cluster(data_directory: PathBuf) -> anyhow::Result<()> {
    let executable = std::env::current_exe()?;
    let options = LocalClusterOptions {
        executable,
        data_directory,
        topology: None,
        first_port: Some(0),
        overrides: Vec::new(),
    };
    let cluster = LocalCluster::start(options, None).await?;
    println!("Serving; see {}. Ctrl-C stops the cluster.", cluster.get_cluster_file_path().display());
    tokio::signal::ctrl_c().await?;
    cluster.stop().await;
    Ok(())
}

#[tokio::main]
async fn run_object_store(config_path: PathBuf) -> anyhow::Result<()> {
    Server::bind(&toml::from_str(&std::fs::read_to_string(config_path)?)?)?.serve().await;
    Ok(())
}
