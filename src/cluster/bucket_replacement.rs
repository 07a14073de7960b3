//! `pindb cluster replace-bucket`.

use std::path::PathBuf;

use anyhow::bail;
use indicatif::{HumanBytes, ProgressBar};
use pindb_archive::{ArchiveError, TransferReport};
use pindb_node::NodeConfig;

#[derive(clap::Args)]
pub struct ReplaceBucketArguments {
    /// A node's configuration file, which names the new bucket and the two that stay
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The bucket to replace: 0 for object_store, 1 for object_store.second, 2 for object_store.third
    #[arg(long, value_parser = clap::value_parser!(u8).range(0..3))]
    index: u8,
}

pub(super) fn format_progress(report: &TransferReport) -> String {
    format!(
        "{} manifests, and copied {} objects ({})",
        report.manifest_count,
        report.copied_object_count,
        HumanBytes(report.copied_bytes)
    )
}

pub async fn replace_bucket(
    ReplaceBucketArguments { config, index }: ReplaceBucketArguments,
) -> anyhow::Result<()> {
    let store_config = NodeConfig::load_unvalidated(Some(&config), &[])?.object_store;
    let spinner = ProgressBar::new_spinner();
    let report_progress =
        |report: &TransferReport| spinner.set_message(format!("rewrote {}", format_progress(report)));
    let result = store_config.replace_bucket(index.into(), report_progress).await;
    spinner.finish_and_clear();
    let report = match result {
        Ok(Some(report)) => report,
        Ok(None) => {
            println!("Bucket {index} already belongs to the set. Nothing was changed.");
            return Ok(());
        }
        Err(error @ ArchiveError::Invalid(_)) => return Err(error.into()),
        Err(error) => bail!("the replacement is incomplete; run the command again to continue: {error}"),
    };
    println!("Replaced bucket {index}. Rewrote {}.", format_progress(&report));
    println!(
        "If its location or credentials are new, give each node this configuration, and restart one node at a time."
    );
    for directory in report.unused_directories {
        println!("The objects below {directory}/ in bucket {index} are unused, and can be deleted.");
    }
    Ok(())
}
