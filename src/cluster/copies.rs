//! `pindb cluster backup` and `fork`.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use indicatif::{HumanBytes, ProgressBar};
use pindb_archive::{CredentialSource, ObjectStoreConfig, VerificationReport};
use pindb_node::{BucketFork, CopyProgress, NodeConfig, Secret, back_up_bucket, find_message_risk};

use super::files::ClusterFiles;
use super::open_archive;
use crate::archive::{SourceArguments, WaitArguments, wait_for_acknowledged_writes};

const MAX_PRINTED_PROBLEMS: usize = 50;
/// The settings of the original cluster that would give the fork its machines' names, its credentials or its suspension.
const OMITTED_SETTINGS: [(&str, &[&str]); 3] = [
    ("host", &[SUSPENSION_KEY]),
    ("node", &["id", "site", "data_directory", "advertise_host", "advertise_url", "peer_advertise_address"]),
    ("security", &["secondary_cluster_secret", "admin_token", "certificate_file", "private_key_file"]),
];
const SUSPENSION_KEY: &str = "suspends_scheduled_work";

#[derive(clap::Args)]
struct CopyArguments {
    /// The original cluster's node.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The name of the copy's bucket
    #[arg(long)]
    bucket: String,
    /// The key prefix of the copy's objects
    #[arg(long, default_value = "")]
    prefix: String,
    /// The region of the copy's bucket [default: the original's]
    #[arg(long)]
    region: Option<String>,
    /// The URL of the copy's S3-compatible service [default: the original's]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    #[command(flatten)]
    other_buckets: super::other_buckets::OtherBucketsArguments,
    /// Accept damage that affects no entity's latest commit. Restores of earlier commits and the change feed can then fail
    #[arg(long)]
    accept_damaged_history: bool,
    /// Accept a copy that cannot be shown to be complete. A fork of it may lack commits, and lose or repeat messages
    #[arg(long)]
    accept_loss: bool,
}

#[derive(clap::Args)]
pub struct BackupArguments {
    #[command(flatten)]
    copy: CopyArguments,
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(clap::Args)]
pub struct ForkArguments {
    #[command(flatten)]
    copy: CopyArguments,
    /// The directory for the new cluster's node.toml, admin-token and ca.pem
    #[arg(long, default_value = "pindb-fork", value_name = "DIR")]
    output_directory: PathBuf,
    /// Delete the application's secrets and suspend its scheduled work, so that a drill cannot act on other services in
    /// production's name
    #[arg(long)]
    without_secrets: bool,
    /// Keep the application's secrets, for a cluster that replaces the original. If the copy has secrets, this option
    /// or --without-secrets is required
    #[arg(long, conflicts_with = "without_secrets")]
    with_secrets: bool,
    /// Confirm that every node of the original cluster has stopped for good. It is needed if the copy is at the
    /// original's location, or if neither the original bucket nor its nodes answer
    #[arg(long)]
    original_is_stopped: bool,
    /// Do not restore every entity first. Entities of an incomplete copy then fail, or lack commits or messages
    #[arg(long)]
    no_verify: bool,
}

impl CopyArguments {
    /// Returns the original's configuration, and the location and credentials of the copy.
    async fn load_configs(&self) -> anyhow::Result<(NodeConfig, ObjectStoreConfig)> {
        let config = NodeConfig::load_unvalidated(Some(&self.config), &[])?;
        let original = config.object_store.clone();
        let mut copy = ObjectStoreConfig {
            endpoint: self.endpoint.clone().unwrap_or(original.endpoint),
            bucket: self.bucket.clone(),
            prefix: self.prefix.clone(),
            region: self.region.clone().unwrap_or(original.region),
            credentials: std::env::var("AWS_ACCESS_KEY_ID")
                .map_or(original.credentials, |_| CredentialSource::Static),
            access_key_id: std::env::var("AWS_ACCESS_KEY_ID").unwrap_or(original.access_key_id),
            secret_access_key: std::env::var("AWS_SECRET_ACCESS_KEY").unwrap_or(original.secret_access_key),
            session_token: std::env::var_os("AWS_ACCESS_KEY_ID").and_then(|_| super::read_session_token()),
            ..ObjectStoreConfig::default()
        };
        self.other_buckets.extend_config(&mut copy).await?;
        Ok((config, copy))
    }
}

struct Spinner(ProgressBar);

impl CopyProgress for Spinner {
    fn add_copied_bytes(&self, byte_count: u64) {
        self.0.inc(byte_count);
        self.0.set_message(format!("copied {}", HumanBytes(self.0.position())));
    }

    fn set_verified_partitions(&self, verified_count: usize, total_count: usize) {
        self.0.set_message(format!("verified {verified_count} of {total_count} partitions"));
    }
}

pub async fn back_up_cluster(arguments: BackupArguments) -> anyhow::Result<()> {
    let (config, copy_store) = arguments.copy.load_configs().await?;
    let copy_url = copy_store.format_url();
    for source_url in config.object_store.iter_buckets().map(ObjectStoreConfig::format_url) {
        for copy_url in copy_store.iter_buckets().map(ObjectStoreConfig::format_url) {
            ensure!(
                !copy_url.starts_with(&source_url),
                "the destination {copy_url} is within the source {source_url}"
            );
        }
    }
    copy_store.initialize_buckets().await?;
    let (source, copy) = (open_archive(&config.object_store)?, open_archive(&copy_store)?);
    arguments.source.configure_archive(&source, &config).await?;
    let has_waited_for_hosts = wait_for_acknowledged_writes(&source, &config, &arguments.wait).await?;
    let (accepts_damaged_history, progress) =
        (arguments.copy.accept_damaged_history, Spinner(ProgressBar::new_spinner()));
    let report = back_up_bucket(
        &source,
        &config,
        &copy,
        accepts_damaged_history,
        arguments.copy.accept_loss,
        has_waited_for_hosts,
        &progress,
    )
    .await?;
    check_report(
        &report,
        accepts_damaged_history,
        "Run the command again. If that fails too, check the source with `pindb archive verify`",
    )?;
    if let Some(risk) = find_message_risk(&copy, Some(&report)).await? {
        eprintln!("warning: {risk}, so it needs --accept-loss");
    }
    let state = if report.problems.is_empty() {
        "is complete"
    } else {
        "can be restored, but its history is damaged"
    };
    println!("The backup at {copy_url} {state}.");
    Ok(())
}

pub async fn fork_cluster(arguments: ForkArguments) -> anyhow::Result<()> {
    let (original_config, copy_store) = arguments.copy.load_configs().await?;
    let (files, copy_url) = (ClusterFiles::new(arguments.output_directory.clone()), copy_store.format_url());
    let stored_config = read_fork_config(&files.config_path, &original_config, &copy_url);
    let new_secret =
        stored_config.as_ref().map_or_else(Secret::generate, |config| config.security.cluster_secret.clone());
    let (original, copy) = (open_archive(&original_config.object_store)?, open_archive(&copy_store)?);
    let fork = BucketFork {
        original_config: &original_config,
        original: &original,
        copy: &copy,
        new_secret: &new_secret,
        accepts_loss: arguments.copy.accept_loss,
    };
    let is_complete = fork.is_complete().await?;
    ensure!(
        !arguments.with_secrets || !fork.has_lost_secrets().await?,
        "a run with --without-secrets has deleted the application secrets of {copy_url}; fork a new copy with \
         --with-secrets, or repeat --without-secrets and set them with `pindb secret put`"
    );
    if !is_complete {
        fork.check_copy(arguments.original_is_stopped)
            .await
            .with_context(|| format!("cannot fork {copy_url}"))?;
        ensure!(
            arguments.with_secrets || arguments.without_secrets || !fork.has_secrets().await?,
            "the copy has application secrets, with which the fork's alarms would repeat the original's requests; add \
             --without-secrets for a drill, or --with-secrets to replace the original cluster"
        );
        let create_config = || create_fork_config(&arguments, &copy_store, &new_secret);
        match stored_config {
            None => {
                files.create_directory()?;
                files.write_config(&create_config()?)?;
            }
            // An interrupted run had the other choice.
            Some(config) if config.host.suspends_scheduled_work != arguments.without_secrets => {
                files.write_pending_config(&create_config()?)?;
                files.commit_pending_config()?;
            }
            Some(_) => {}
        }
        let report = fork.reconcile_copy(!arguments.no_verify, &Spinner(ProgressBar::new_spinner())).await?;
        if let Some(report) = &report {
            check_report(
                report,
                arguments.copy.accept_damaged_history,
                "Make a new copy with `pindb cluster backup`, or accept the damage with --no-verify",
            )?;
        }
        if let Some(risk) = find_message_risk(&copy, report.as_ref()).await? {
            ensure!(
                arguments.copy.accept_loss,
                "cannot fork {copy_url}: {risk}. Use a backup that has waited for its cluster, or add --accept-loss"
            );
            eprintln!("warning: {risk}");
        }
        files.write_credentials(&new_secret, &fork.replace_state(!arguments.without_secrets).await?)?;
        fork.complete_fork().await?;
    }
    ensure!(
        !arguments.without_secrets || !fork.has_secrets().await?,
        "{copy_url} is already a separate cluster and has application secrets; fork a new copy with --without-secrets"
    );
    print!("{copy_url} is a separate cluster, whose nodes need empty data directories. ");
    files.print_instructions("pindb status");
    if let Some(config) = read_fork_config(&files.config_path, &original_config, &copy_url) {
        print_fork_behavior(&config, &original_config);
    }
    if copy_store.session_token.is_some() {
        println!(
            "\nThe keys that go with AWS_SESSION_TOKEN expire, so node.toml has none. Before a node starts, set \
             object_store.credentials or permanent keys in it."
        );
    }
    Ok(())
}

fn check_report(
    report: &VerificationReport,
    accepts_damaged_history: bool,
    advice: &str,
) -> anyhow::Result<()> {
    report.problems.iter().take(MAX_PRINTED_PROBLEMS).for_each(|problem| eprintln!("{problem}"));
    if !report.is_acceptable(accepts_damaged_history) {
        let hint = if report.is_acceptable(true) {
            ". If the source has the same damage, --accept-damaged-history accepts it"
        } else {
            ""
        };
        bail!("the copy is incomplete or damaged: found {} problems. {advice}{hint}", report.problems.len());
    }
    let size = HumanBytes(report.database_bytes);
    println!("Verified {} entities ({size}) in {} partitions.", report.entity_count, report.partition_count);
    Ok(())
}

fn print_fork_behavior(config: &NodeConfig, original_config: &NodeConfig) {
    if config.host.suspends_scheduled_work {
        println!(
            "\nIts alarms, messages, cron ticks and suspended durable calls wait until you remove host.{SUSPENSION_KEY} \
             from node.toml."
        );
    } else {
        println!(
            "\nAt its start it runs the due alarms, messages, cron ticks and unfinished durable calls, also those that the \
             original has run since the copy. To prevent that, set host.{SUSPENSION_KEY} = true in node.toml."
        );
    }
    if config.http.public_listen != original_config.http.public_listen {
        println!(
            "\nnode.toml lacks the original's http.public_listen. Add it if the fork is to serve the Worker's visitors."
        );
    }
}

/// The configuration that a run of the same fork has written to `path`.
fn read_fork_config(path: &Path, original_config: &NodeConfig, copy_url: &str) -> Option<NodeConfig> {
    let config: NodeConfig = toml::from_str(&std::fs::read_to_string(path).ok()?).ok()?;
    let secret = config.security.cluster_secret.expose();
    let is_new = original_config.security.list_cluster_secrets().all(|original| original.expose() != secret);
    (is_new && !secret.is_empty() && config.object_store.format_url() == copy_url).then_some(config)
}

/// The original's settings, with the fork's bucket and secret.
fn create_fork_config(
    arguments: &ForkArguments,
    copy_store: &ObjectStoreConfig,
    new_secret: &Secret,
) -> anyhow::Result<toml::Table> {
    let mut config: toml::Table = std::fs::read_to_string(&arguments.copy.config)?.parse()?;
    // Only a cluster that replaces the original serves its visitors.
    if let Some(section) =
        config.get_mut("http").and_then(toml::Value::as_table_mut).filter(|_| !arguments.with_secrets)
    {
        section.remove("public_listen");
    }
    if arguments.without_secrets {
        config.remove("tracing");
    }
    config.remove("simulation");
    for (section_name, omitted_keys) in OMITTED_SETTINGS {
        let mut section =
            config.get(section_name).and_then(toml::Value::as_table).cloned().unwrap_or_default();
        section.retain(|key, _| !omitted_keys.contains(&key));
        if section_name == "security" {
            section.insert("cluster_secret".into(), new_secret.expose().into());
        }
        if section_name == "host" && arguments.without_secrets {
            section.insert(SUSPENSION_KEY.into(), true.into());
        }
        config.insert(section_name.into(), section.into());
    }
    let mut store = copy_store.clone();
    if store.session_token.is_some() {
        // Nodes could not renew temporary keys.
        (store.access_key_id, store.secret_access_key) = Default::default();
    }
    config.insert("object_store".into(), toml::Value::try_from(store)?);
    Ok(config)
}
