//! `pindb cluster init`, `certificate`, `backup`, `fork`, `convert` and `replace-bucket`.

mod bucket_replacement;
mod conversion;
mod copies;
mod files;
mod other_buckets;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use pindb_archive::{Archive, ArchiveConfig, CredentialSource, ObjectStoreConfig, connect_object_store};
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::{NodeConfig, Secret, initialize_bucket};

use self::files::ClusterFiles;

const OBJECT_STORE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a cluster's state in a bucket, and write its configuration and credentials
    ///
    /// Static credentials are read from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
    Init(InitArguments),
    /// Print the certificates that clients must trust, one for each cluster secret in a node's configuration
    Certificate {
        /// A node's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Copy a cluster's bucket to an empty bucket or prefix, and verify the copy
    ///
    /// The cluster may be running. After an interruption, run the command again. The copy's credentials are read from
    /// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, and default to the original's.
    Backup(copies::BackupArguments),
    /// Turn a backup or any other copy of a bucket into a separate cluster, with a new secret and new tokens
    ///
    /// The copy is changed in place. After an interruption, run the command again. The copy's credentials are read from
    /// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, and default to the original's.
    Fork(copies::ForkArguments),
    /// Convert a cluster from one bucket to three
    ///
    /// The cluster may be running. Every node must have started with the three buckets and
    /// object_store.converts_first_bucket. After an interruption, run the command again.
    Convert {
        /// A node's configuration file, which names the three buckets
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Replace one of three buckets with an empty one
    ///
    /// The cluster may be running, and needs both other buckets until the command ends. After an interruption, run the
    /// command again.
    ReplaceBucket(bucket_replacement::ReplaceBucketArguments),
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The name of an existing bucket
    #[arg(long)]
    bucket: String,
    /// The bucket's region
    #[arg(long, env = "AWS_REGION", default_value = "us-east-1")]
    region: String,
    /// The URL of an S3-compatible service [default: Amazon S3 in the region]
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    endpoint: Option<String>,
    /// The key prefix of the cluster's objects
    #[arg(long, default_value = "")]
    prefix: String,
    /// The source of the bucket's credentials, for this command and for the nodes
    #[arg(long, default_value = "static", value_name = "SOURCE", value_parser = ["static", "instance", "container", "web-identity"])]
    credentials: String,
    #[command(flatten)]
    other_buckets: other_buckets::OtherBucketsArguments,
    /// The expected number of hosts, which sets the first number of partitions
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    hosts: u32,
    /// The expected number of sites
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    sites: u32,
    /// The directory for node.toml, admin-token and ca.pem
    #[arg(long, default_value = "pindb-cluster", value_name = "DIR")]
    output_directory: PathBuf,
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => initialize_cluster(arguments).await,
        Command::Backup(arguments) => copies::back_up_cluster(arguments).await,
        Command::Fork(arguments) => copies::fork_cluster(arguments).await,
        Command::Convert { config } => conversion::convert_cluster(&config).await,
        Command::ReplaceBucket(arguments) => bucket_replacement::replace_bucket(arguments).await,
        Command::Certificate { config } => {
            let security = NodeConfig::load_unvalidated(Some(&config), &[])?.security;
            ensure!(
                !security.cluster_secret.expose().is_empty(),
                "{} has no security.cluster_secret",
                config.display()
            );
            print!("{}", security.create_authority()?.get_certificate_pem());
            Ok(())
        }
    }
}

fn read_session_token() -> Option<String> {
    std::env::var("AWS_SESSION_TOKEN").ok().filter(|token| !token.is_empty())
}

async fn initialize_cluster(arguments: InitArguments) -> anyhow::Result<()> {
    let credentials = toml::Value::from(arguments.credentials).try_into()?;
    let read_variable = |name| match credentials {
        CredentialSource::Static => {
            std::env::var(name).with_context(|| format!("set {name} to the bucket's credential"))
        }
        _ => Ok(String::new()),
    };
    let mut store_config = ObjectStoreConfig {
        endpoint: arguments
            .endpoint
            .unwrap_or_else(|| format!("https://s3.{}.amazonaws.com", arguments.region)),
        bucket: arguments.bucket,
        prefix: arguments.prefix,
        region: arguments.region,
        credentials,
        access_key_id: read_variable("AWS_ACCESS_KEY_ID")?,
        secret_access_key: read_variable("AWS_SECRET_ACCESS_KEY")?,
        ..ObjectStoreConfig::default()
    };
    anyhow::ensure!(
        credentials != CredentialSource::Static || read_session_token().is_none(),
        "AWS_SESSION_TOKEN is set, but nodes cannot renew the temporary keys that go with it; use permanent keys, or \
         --credentials with another source"
    );
    let files = ClusterFiles::new(arguments.output_directory);
    let _lock = files.lock_directory()?;

    arguments.other_buckets.extend_config(&mut store_config).await?;
    store_config.initialize_buckets().await?;
    let archive = open_archive(&store_config)?;
    let cluster_secret =
        files.read_pending_secret(&store_config.format_url()).unwrap_or_else(Secret::generate);
    let mut config = toml::toml! {
        [node]
        listen = "0.0.0.0:7400"
        peer_listen = "0.0.0.0:7401"

        [security]
        cluster_secret = (cluster_secret.expose())

        [cluster]
        initial_hosts = (arguments.hosts)
        initial_site_hosts = (arguments.hosts.div_ceil(arguments.sites))
    };
    config.insert("object_store".into(), toml::Value::try_from(store_config)?);
    // The secret is saved before the bucket depends on it, so that the command can be run again after an interruption.
    files.write_pending_config(&config)?;
    let admin_token =
        tokio::time::timeout(OBJECT_STORE_TIMEOUT, initialize_bucket(&archive, &cluster_secret)).await;
    let admin_token = admin_token.context("the object store did not answer")??;
    files.write_credentials(&cluster_secret, &admin_token)?;
    files.commit_pending_config()?;
    print!("Created the cluster. ");
    files.print_instructions("pindb deploy APPLICATION_DIRECTORY");
    Ok(())
}

fn open_archive(config: &ObjectStoreConfig) -> anyhow::Result<Archive> {
    let environment = Arc::new(SystemEnvironment::default());
    Ok(Archive::new(connect_object_store(config)?, ArchiveConfig::default(), environment, TaskScope::new()))
}
