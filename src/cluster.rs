//! `pindb cluster init` and `certificate`.

use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use pindb_archive::{Archive, ArchiveConfig, ObjectStoreConfig, connect_object_store};
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::{NodeConfig, Secret, initialize_bucket};
use pindb_transport::ClusterAuthority;

const FILE_NAMES: [&str; 3] = ["node.toml", "admin-token", "ca.pem"];
const OBJECT_STORE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a cluster's state in a bucket, and write its configuration and credentials
    ///
    /// The bucket's credentials are read from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
    Init(InitArguments),
    /// Print the certificates that clients must trust, one for each cluster secret in a node's configuration
    Certificate {
        /// A node's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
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

async fn initialize_cluster(arguments: InitArguments) -> anyhow::Result<()> {
    let read_variable =
        |name| std::env::var(name).with_context(|| format!("set {name} to the bucket's credential"));
    let store_config = ObjectStoreConfig {
        endpoint: arguments
            .endpoint
            .unwrap_or_else(|| format!("https://s3.{}.amazonaws.com", arguments.region)),
        bucket: arguments.bucket,
        prefix: arguments.prefix,
        region: arguments.region,
        access_key_id: read_variable("AWS_ACCESS_KEY_ID")?,
        secret_access_key: read_variable("AWS_SECRET_ACCESS_KEY")?,
    };
    let directory = arguments.output_directory;
    let paths = FILE_NAMES.map(|name| directory.join(name));
    for path in &paths {
        ensure!(!path.exists(), "{} exists; choose another --output-directory", path.display());
    }
    let result = std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory);
    result.with_context(|| format!("cannot create {}", directory.display()))?;

    let environment = Arc::new(SystemEnvironment::default());
    let archive = Archive::new(
        connect_object_store(&store_config)?,
        ArchiveConfig::default(),
        environment,
        TaskScope::new(),
    );
    let cluster_secret = Secret::generate();
    let admin_token =
        tokio::time::timeout(OBJECT_STORE_TIMEOUT, initialize_bucket(&archive, &cluster_secret)).await;
    let admin_token = admin_token.context("the object store did not answer")??;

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
    let certificate = ClusterAuthority::from_secret(cluster_secret.expose())?.get_certificate_pem();
    for (path, content) in paths.iter().zip([config.to_string(), admin_token + "\n", certificate]) {
        write_private_file(path, &content).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let [config_path, token_path, certificate_path] = paths.map(|path| path.display().to_string());
    println!(
        "Created the cluster. {config_path} holds its secrets: keep a backup.\n\n\
         Copy it to each machine (at least 4; 7 or more to keep serving through three losses), and run:\n\n    \
         pindb node --config node.toml --id NAME --site SITE --advertise-host ADDRESS\n\n\
         Then, from here:\n\n    \
         export PINDB_URL=https://ADDRESS:7400 PINDB_TOKEN_FILE={token_path} PINDB_CA_CERTIFICATE={certificate_path}\n    \
         pindb deploy APPLICATION_DIRECTORY"
    );
    Ok(())
}

fn write_private_file(path: &Path, content: &str) -> std::io::Result<()> {
    let mut file = std::fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(content.as_bytes())?;
    file.sync_all()
}
