//! `pindb object-store`.

use std::path::PathBuf;

use anyhow::Context;
use pindb_object_store::{Server, ServerConfig};

#[derive(clap::Args)]
pub struct Arguments {
    /// A TOML file with data_directory, listen, bucket, access_key_id and secret_access_key
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Serves until a signal ends the process. Every acknowledged change is already on disk by then.
pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let path = arguments.config.display();
    let text = std::fs::read_to_string(&arguments.config).with_context(|| format!("cannot read {path}"))?;
    let config: ServerConfig = toml::from_str(&text).with_context(|| format!("cannot parse {path}"))?;
    let server = Server::bind(&config)?;
    tracing::info!(address = %server.get_address()?, bucket = config.bucket, "the object store is listening");
    server.serve().await;
    Ok(())
}
