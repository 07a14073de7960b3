//! A lower bound on each relay's disk, stored in the bucket, which reveals a rollback of that disk to a snapshot (R7).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_protocol::NodeId;
use pindb_relay::{DiskLog, RunProgress};

pub(crate) const PROGRESS_DIRECTORY: &str = "recovery/relays";
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(60);
const MAX_RUN_COUNT: usize = 64;

fn format_progress_path(node_id: &NodeId) -> String {
    format!("{PROGRESS_DIRECTORY}/{node_id}")
}

/// Returns the relay's runs, newest first. An absent or damaged object gives no information.
pub(crate) async fn read_published_runs(
    archive: &Archive,
    node_id: &NodeId,
) -> Result<Vec<RunProgress>, ArchiveError> {
    match archive.read_manifest(&format_progress_path(node_id)).await {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "cannot check whether the relay's disk was rolled back");
            Ok(Vec::new())
        }
        result => Ok(result?.unwrap_or_default()),
    }
}

/// Publishes the progress of `disk_log` after each `PUBLICATION_INTERVAL` in which it has changed.
pub(crate) async fn run_publisher(archive: Archive, node_id: NodeId, disk_log: Arc<DiskLog>) {
    let (path, mut published_count) = (format_progress_path(&node_id), 0);
    loop {
        tokio::time::sleep(PUBLICATION_INTERVAL).await;
        let progress = disk_log.get_progress();
        if progress.frame_count == published_count {
            continue;
        }
        let mut result = publish_progress(&archive, &path, progress).await;
        if result.as_ref().is_err_and(ArchiveError::is_damage) && archive.delete_object(&path).await.is_ok() {
            result = publish_progress(&archive, &path, progress).await;
        }
        match result {
            Ok(()) => published_count = progress.frame_count,
            Err(error) => tracing::warn!(%error, path, "cannot publish the relay's progress"),
        }
    }
}

async fn publish_progress(archive: &Archive, path: &str, progress: RunProgress) -> Result<(), ArchiveError> {
    let insert_run = |runs: &Vec<RunProgress>| {
        let other_runs = runs.iter().copied().filter(|run| run.boot_id != progress.boot_id);
        Ok::<_, Infallible>([progress].into_iter().chain(other_runs).take(MAX_RUN_COUNT).collect())
    };
    loop {
        let runs = match archive.update_manifest(path, insert_run).await {
            Ok(runs) => runs,
            Err(UpdateError::Archive(ArchiveError::NotFound(_))) => {
                archive.create_manifest(path, vec![progress]).await?
            }
            Err(UpdateError::Archive(error)) => return Err(error),
        };
        if runs.contains(&progress) {
            return Ok(());
        }
    }
}
