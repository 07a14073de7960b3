//! `pindb cluster convert`.

use std::path::Path;

use anyhow::bail;
use indicatif::ProgressBar;
use pindb_archive::{ArchiveError, TransferReport};
use pindb_node::NodeConfig;

use super::bucket_replacement::format_progress;

pub async fn convert_cluster(config_path: &Path) -> anyhow::Result<()> {
    let (config, spinner) =
        (NodeConfig::load_unvalidated(Some(config_path), &[])?, ProgressBar::new_spinner());
    let report_progress =
        |report: &TransferReport| spinner.set_message(format!("moved {}", format_progress(report)));
    let result = pindb_node::convert_cluster(&config, report_progress).await;
    spinner.finish_and_clear();
    match result {
        Ok(report) => println!("The cluster uses three buckets. Moved {}.", format_progress(&report)),
        Err(error @ ArchiveError::Invalid(_)) => return Err(error.into()),
        Err(error) => bail!("the conversion is incomplete; run the command again to continue: {error}"),
    }
    Ok(())
}
