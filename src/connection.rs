//! The options with which every subcommand finds its cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use pindb_client::{Client, ClientConfig, ClusterFile, Entity, Idempotency, RequestOptions};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionOptions {
    /// The URL of a host; repeat it or separate with commas for several [default: the local cluster]
    #[arg(long, global = true, env = "PINDB_URL", value_delimiter = ',')]
    url: Vec<String>,
    /// No proxy behind --url repeats a request, so an error from it can have the outcome not_applied
    #[arg(long, global = true, env = "PINDB_URLS_NEVER_REPEAT")]
    urls_never_repeat: bool,
    /// The bearer token. Prefer the variable or --token-file: other users can read process arguments
    #[arg(long, global = true, env = "PINDB_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// A file that contains the bearer token
    #[arg(long, global = true, env = "PINDB_TOKEN_FILE", value_name = "FILE", conflicts_with = "token")]
    token_file: Option<PathBuf>,
    /// A PEM file with the certificate authority to trust instead of the system's
    #[arg(long, global = true, env = "PINDB_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
    /// A local cluster's cluster.json or data directory [default: the nearest .pindb directory]
    #[arg(long, global = true, env = "PINDB_CLUSTER_FILE", value_name = "PATH", conflicts_with = "url")]
    #[arg(alias = "data-directory")]
    cluster_file: Option<PathBuf>,
}

impl ConnectionOptions {
    pub fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::new(self.load_client_config()?)?)
    }

    pub fn load_client_config(&self) -> anyhow::Result<ClientConfig> {
        let token = match &self.token_file {
            Some(path) => Some(read_text_file(path)?),
            None => self.token.clone(),
        };
        let mut config = match self.load_cluster_file()? {
            Some(file) => ClusterFile { token: token.unwrap_or(file.token), ..file }.create_client_config(),
            None => ClientConfig::new(&self.url, token.context("--url needs PINDB_TOKEN or --token-file")?),
        };
        if let Some(path) = &self.ca_certificate {
            config.ca_certificate_pem = Some(read_text_file(path)?.into());
        }
        config.urls_never_repeat |= self.urls_never_repeat;
        config.waits_for_connection = false;
        Ok(config)
    }

    /// Returns the local cluster's description, or `None` if `--url` names the cluster.
    pub fn load_cluster_file(&self) -> anyhow::Result<Option<ClusterFile>> {
        if !self.url.is_empty() {
            return Ok(None);
        }
        let path = match &self.cluster_file {
            Some(path) if path.is_dir() => path.join(ClusterFile::FILE_NAME),
            Some(path) => path.clone(),
            None => std::env::current_dir()?
                .ancestors()
                .map(|directory| directory.join(".pindb").join(ClusterFile::FILE_NAME))
                .find(|path| path.exists())
                .context(
                    "found no .pindb/cluster.json: start `pindb dev`, or pass --cluster-file or --url",
                )?,
        };
        Ok(Some(ClusterFile::load(&path)?))
    }
}

pub fn read_text_file(path: &PathBuf) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = text.trim_start_matches('\u{feff}').trim();
    anyhow::ensure!(!text.is_empty(), "the file {} is empty", path.display());
    Ok(text.to_owned())
}

/// The entity and request options that `pindb call` and `pindb sql` share.
#[derive(clap::Args)]
pub struct EntityOptions {
    /// The entity's class
    pub class: String,
    /// The entity's name
    pub name: String,
    /// Applies the request at most once for as long as the entity keeps this key, normally 24 hours
    #[arg(long, value_name = "KEY")]
    pub idempotency_key: Option<String>,
    /// The request's deadline
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    timeout_ms: u64,
    /// Confirm a read with the relays, as by default, even if host.quorum_reads is off
    #[arg(long)]
    quorum_read: bool,
    /// Only read, from a state that may lack the writes of this many milliseconds
    #[arg(long, value_name = "MS", conflicts_with_all = ["idempotency_key", "quorum_read"])]
    max_staleness_ms: Option<u64>,
    /// The state of such a read includes the commit with this sequence
    #[arg(long, value_name = "SEQUENCE", requires = "max_staleness_ms")]
    min_sequence: Option<u64>,
}

impl EntityOptions {
    pub fn is_stale_read(&self) -> bool {
        self.max_staleness_ms.is_some()
    }

    pub fn get_entity(&self, client: &Client) -> anyhow::Result<Entity> {
        let entity =
            client.get_entity(&self.class, &self.name)?.with_min_sequence(self.min_sequence.unwrap_or(0));
        Ok(entity.with_max_staleness(Duration::from_millis(self.max_staleness_ms.unwrap_or(0))))
    }

    pub fn build_request_options(&self) -> RequestOptions {
        let default_idempotency =
            if self.is_stale_read() { Idempotency::ReadOnly } else { Idempotency::None };
        RequestOptions {
            idempotency: self.idempotency_key.clone().map_or(default_idempotency, Idempotency::Key),
            timeout: Some(Duration::from_millis(self.timeout_ms)),
            is_quorum_read: self.quorum_read,
        }
    }
}
