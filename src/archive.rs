//! `pindb archive`: commands that read the object store directly and need no running cluster.

mod export;

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, ProgressBar};
use pindb_archive::{Archive, connect_object_store};
use pindb_executor::{SystemEnvironment, TaskScope};
use pindb_node::{NodeConfig, find_metadata_problems, find_partition_problems, wait_until_archived};
use pindb_protocol::{EntityKey, EntityMetadata, PAGE_BYTES, PartitionId};
use serde_json::json;

const LOCAL_NODE_CONFIG: &str = ".pindb/config/node-1.toml";
const CONCURRENT_PARTITIONS: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// A node's configuration file, which names the bucket [default: that of the local cluster]
    #[arg(long, global = true, env = "PINDB_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    source: SourceArguments,
}

#[derive(clap::Args)]
pub struct SourceArguments {
    /// Declare that the bucket in --config is another tool's copy, although it has the original's name and prefix. This
    /// disables the detection of rolled-back manifests
    #[arg(long, global = true)]
    source_is_copy: bool,
}

impl SourceArguments {
    pub async fn configure_archive(&self, archive: &Archive, config: &NodeConfig) -> anyhow::Result<()> {
        if !self.source_is_copy {
            return Ok(());
        }
        let result = pindb_node::reject_bucket_in_use(archive, config).await;
        if !result.context("--source-is-copy is refused, since it could hide lost commits")? {
            eprintln!(
                "warning: cannot check that no node runs on the bucket that --source-is-copy declares a copy"
            );
        }
        archive.relax_records();
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// Do not wait for the hosts. The result lacks any acknowledged writes that they have not archived. Needed if the nodes have crashed or are gone
    #[arg(long)]
    archived_only: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check that every object that the manifests need exists and is intact
    Verify {
        /// Print the report as JSON
        #[arg(long)]
        json: bool,
    },
    /// Replace a manifest that is unreadable, missing or rolled back
    Repair {
        /// The manifest's path below the cluster's prefix, as `verify` prints it
        path: String,
        /// The last version that pindb wrote, from the bucket's versions [default: the copy that its owner has saved]
        file: Option<PathBuf>,
    },
    /// Print each archived entity as one line of JSON
    List(EntityFilter),
    /// Write one entity as a SQLite file, at a commit in the retention window
    Export(export::EntityArguments),
    /// Write every entity as a SQLite file, at its last archived commit
    ExportAll {
        #[command(flatten)]
        arguments: export::BucketArguments,
        #[command(flatten)]
        wait: WaitArguments,
    },
}

#[derive(clap::Args)]
struct EntityFilter {
    /// Only entities of this class
    #[arg(long)]
    class: Option<String>,
    /// Only entities whose name starts with this text
    #[arg(long)]
    prefix: Option<String>,
}

impl EntityFilter {
    fn matches_key(&self, key: &EntityKey) -> bool {
        self.class.as_ref().is_none_or(|class| key.class() == class)
            && self.prefix.as_ref().is_none_or(|prefix| key.name().starts_with(prefix))
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config_path =
        arguments.config.or_else(|| Some(PathBuf::from(LOCAL_NODE_CONFIG)).filter(|path| path.exists()));
    let config = NodeConfig::load_unvalidated(config_path.as_deref(), &[])?;
    let store = connect_object_store(&config.object_store)
        .context("--config must name a file with an [object_store] section")?;
    let archive =
        Archive::new(store, config.archive.clone(), Arc::new(SystemEnvironment::default()), TaskScope::new());
    // The damaged manifest can be one that the checks below need.
    if let Command::Repair { path, file } = arguments.command {
        return repair_manifest(&archive, &path, file).await;
    }
    pindb_node::check_bucket_version(&archive).await?;
    arguments.source.configure_archive(&archive, &config).await?;
    pindb_node::ignore_unordered_records(&archive).await;
    pindb_node::relax_copied_records(&archive, &config).await;
    let partitions = archive.list_root_partitions().await?;
    ensure!(
        !partitions.is_empty(),
        "bucket {:?} holds no partition under the prefix {:?}",
        config.object_store.bucket,
        config.object_store.prefix
    );
    match arguments.command {
        Command::Verify { json } => verify_archive(&archive, &config, json).await,
        Command::Repair { .. } => unreachable!("a repair has returned"),
        Command::List(filter) => {
            list_entities(&archive, partitions, &filter).await?;
            require_all_manifests(&archive).await
        }
        Command::Export(arguments) => export::export_entity(&archive, &partitions, arguments).await,
        Command::ExportAll { arguments, wait } => {
            // The archived commits are exported even if later ones are missing.
            let wait_result = wait_for_acknowledged_writes(&archive, &config, &wait).await;
            export::export_bucket(&archive, partitions, arguments).await?;
            require_all_manifests(&archive).await?;
            if !wait_result? {
                eprintln!(
                    "warning: a later export's --since must be the start of the last export without a warning"
                );
            }
            Ok(())
        }
    }
}

async fn repair_manifest(archive: &Archive, path: &str, file: Option<PathBuf>) -> anyhow::Result<()> {
    let content = match file {
        Some(file) => std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?.into(),
        None => archive.read_manifest_copy(path).await?.with_context(|| {
            format!("no owner has saved a copy of {path}; name a file with its last version")
        })?,
    };
    archive.repair_manifest(path, content).await?;
    println!("Replaced {path}.");
    Ok(())
}

/// Returns whether every acknowledged write is known to be archived.
pub async fn wait_for_acknowledged_writes(
    archive: &Archive,
    config: &NodeConfig,
    arguments: &WaitArguments,
) -> anyhow::Result<bool> {
    if arguments.archived_only {
        return Ok(false);
    }
    let is_archived = wait_until_archived(archive, config).await?;
    if !is_archived {
        eprintln!(
            "warning: the bucket is a copy, so the result lacks any writes that were archived after the copy was made"
        );
    }
    Ok(is_archived)
}

/// Runs after a command, so that the entities of the intact partitions can still be read.
async fn require_all_manifests(archive: &Archive) -> anyhow::Result<()> {
    let problems = find_partition_problems(archive).await?;
    ensure!(
        problems.is_empty(),
        "the archive is damaged, so entities may be missing: {}",
        problems.join("; ")
    );
    Ok(())
}

async fn verify_archive(archive: &Archive, config: &NodeConfig, is_json: bool) -> anyhow::Result<()> {
    let progress = ProgressBar::no_length();
    let mut report = archive
        .verify_contents(|finished_count, total_count| {
            progress.set_length(total_count as u64);
            progress.set_position(finished_count as u64);
        })
        .await?;
    report.problems.extend(find_metadata_problems(archive).await?);
    let copy_report = match config.object_store.connect_replicated_store()? {
        Some(store) => store.verify_copies().await?,
        None => Default::default(),
    };
    report.problems.extend(copy_report.problems);
    progress.finish_and_clear();
    for (index, error) in copy_report.bucket_errors {
        eprintln!("warning: the copies on bucket {index} were not all checked: {error}");
    }
    if is_json {
        println!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        report.problems.iter().for_each(|problem| println!("{problem}"));
        let size = HumanBytes(report.database_bytes);
        println!(
            "Restored {} entities ({size}) from {} partitions.",
            report.entity_count, report.partition_count
        );
    }
    ensure!(report.problems.is_empty(), "the archive is damaged: found {} problems", report.problems.len());
    Ok(())
}

fn describe_entity(key: &EntityKey, metadata: &EntityMetadata) -> serde_json::Value {
    json!({
        "class": key.class(),
        "name": key.name(),
        "sequence": metadata.sequence,
        "size_bytes": u64::from(metadata.page_count) * PAGE_BYTES as u64,
        "commit_time_ms": metadata.commit_time_ms,
    })
}

async fn list_entities(
    archive: &Archive,
    partitions: Vec<PartitionId>,
    filter: &EntityFilter,
) -> anyhow::Result<()> {
    let mut listings = stream::iter(partitions)
        .map(|partition| archive.list_entities(partition))
        .buffered(CONCURRENT_PARTITIONS);
    while let Some(entities) = listings.try_next().await? {
        for (key, metadata) in entities.iter().filter(|(key, _)| filter.matches_key(key)) {
            writeln!(std::io::stdout(), "{}", describe_entity(key, metadata))?;
        }
    }
    Ok(())
}
