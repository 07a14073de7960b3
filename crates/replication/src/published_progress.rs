//! A lower bound on each relay's disk, stored in the bucket, which reveals a rollback of that disk to a snapshot (R7).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_protocol::NodeId;
use pindb_relay::{DiskLog, RunProgress};
use tokio::time::sleep;

pub(crate) const PROGRESS_DIRECTORY: &str = "recovery/relays";
const PUBLICATION_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RUN_COUNT: usize = 64;

fn format_progress_path(node_id: &NodeId) -> String {
    format!("{PROGRESS_DIRECTORY}/{node_id}")
}

/// Returns the relay's runs, newest first, or `None` if their object is damaged.
pub(crate) async fn read_published_runs(
    archive: &Archive,
    node_id: &NodeId,
) -> Result<Option<Vec<RunProgress>>, ArchiveError> {
    match archive.read_manifest(&format_progress_path(node_id)).await {
        Err(error) if error.is_damage() => {
            tracing::error!(%error, "cannot rule out a rollback of the relay's disk unless it has an exit record");
            Ok(None)
        }
        result => Ok(Some(result?.unwrap_or_default())),
    }
}

/// Publishes the progress of `disk_log` after each `PUBLICATION_INTERVAL` in which it has changed. Unless
/// the object `has_last_run` of the disk, it also does so at once, so that later snapshots of the disk have the publication
/// record, and the object has one of the boot ids that the disk retains.
pub(crate) async fn run_publisher(
    archive: Archive,
    node_id: NodeId,
    disk_log: Arc<DiskLog>,
    has_last_run: bool,
) {
    let (archive, disk_log, path) = (&archive, &disk_log, &format_progress_path(&node_id));
    let store_progress = |progress| async move {
        let mut result = publish_progress(archive, path, progress).await;
        if result.as_ref().is_err_and(ArchiveError::is_damage) && archive.delete_object(path).await.is_ok() {
            result = publish_progress(archive, path, progress).await;
        }
        if result.is_ok()
            && let Err(error) = disk_log.record_publication().await
        {
            tracing::warn!(%error, "cannot record on the relay's disk that its progress was published");
        }
        result
    };
    schedule_publications(|| disk_log.get_progress(), store_progress, has_last_run).await;
}

async fn schedule_publications<F: Future<Output = Result<(), ArchiveError>>>(
    get_progress: impl Fn() -> RunProgress,
    store_progress: impl Fn(RunProgress) -> F,
    has_last_run: bool,
) {
    let (mut published_count, mut failure_count) = (has_last_run.then_some(0), 0_u64);
    let mut timer = sleep(if has_last_run { PUBLICATION_INTERVAL } else { Duration::ZERO });
    loop {
        timer.await;
        // The interval includes the publication, since an outage can delay a put until `progress` is stale.
        timer = sleep(PUBLICATION_INTERVAL);
        let progress = get_progress();
        if Some(progress.frame_count) == published_count {
            continue;
        }
        match store_progress(progress).await {
            Ok(()) => (published_count, failure_count) = (Some(progress.frame_count), 0),
            Err(error) => {
                failure_count += 1;
                if failure_count.is_power_of_two() {
                    tracing::warn!(%error, failure_count, "cannot publish the relay's progress; retrying");
                }
                timer = sleep(RETRY_DELAY);
            }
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

#[cfg(test)]
mod tests {
    use pindb_executor::{SystemEnvironment, TaskScope};
    use pindb_protocol::BootId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn current_progress_is_published_when_an_outage_ends() {
        for (outage_end_seconds, blocks_requests) in [(64, false), (130, false), (130, true)] {
            let start = tokio::time::Instant::now();
            let outage_end = start + Duration::from_secs(outage_end_seconds);
            let published_counts = &parking_lot::Mutex::new(Vec::new());
            let get_progress = || RunProgress { boot_id: BootId(1), frame_count: start.elapsed().as_secs() };
            let store_progress = |progress: RunProgress| async move {
                if !blocks_requests && tokio::time::Instant::now() < outage_end {
                    return Err(ArchiveError::Unavailable("injected error".into()));
                }
                tokio::time::sleep_until(outage_end).await;
                published_counts.lock().push(progress.frame_count);
                Ok(())
            };
            let publisher = schedule_publications(get_progress, store_progress, true);
            tokio::time::timeout_at(outage_end + Duration::from_secs(30), publisher).await.unwrap_err();
            assert_eq!(published_counts.lock().last(), Some(&outage_end_seconds));
        }
    }

    #[tokio::test]
    async fn a_publication_keeps_the_runs_that_version_0_4_0_stored() {
        let store = Arc::new(object_store::memory::InMemory::new());
        let archive =
            Archive::new(store, Default::default(), Arc::new(SystemEnvironment::default()), TaskScope::new());
        let (node_id, path) = (NodeId::from("node-3"), "recovery/relays/node-3");
        let content = r#"{"format_version":1,"version":1,"nonces":[11371209795158923563],"checksum":2849502658,
            "body":[{"boot_id":4317611685881211946,"frame_count":2}]}"#;
        archive.put_object(path, content).await.unwrap();
        let runs = [(1, 5), (4_317_611_685_881_211_946, 2)]
            .map(|(boot_id, frame_count)| RunProgress { boot_id: BootId(boot_id), frame_count });
        publish_progress(&archive, path, RunProgress { frame_count: 4, ..runs[0] }).await.unwrap();
        publish_progress(&archive, path, runs[0]).await.unwrap();
        assert_eq!(read_published_runs(&archive, &node_id).await.unwrap().unwrap(), runs);
        assert!(read_published_runs(&archive, &node_id).await.unwrap().is_some());
        archive.put_object(path, "damaged").await.unwrap();
        assert!(read_published_runs(&archive, &node_id).await.unwrap().is_none());
        assert_eq!(read_published_runs(&archive, &node_id).await.unwrap(), None);
    }
}
