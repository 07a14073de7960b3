//! The checks of a node's buckets, at its start and while it runs.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, future};

use super::ReplicatedStore;
use super::damaged_copies::describe_damaged_cell;
use crate::error::{ArchiveError, Result};
use crate::store::hedging::apply_timeout;

const PROBE_INTERVAL: Duration = Duration::from_secs(10);

impl ReplicatedStore {
    /// Fails with `Invalid` if the bucket does not belong to the set, or lacks a capability with this process's
    /// credentials. It then has no vote until a later call succeeds. The capabilities are checked until they have passed,
    /// and again after a failed deletion.
    async fn check_bucket(&self, index: usize) -> Result<()> {
        let check = |buckets: super::BucketSet, _| async move {
            let bucket = buckets.get(index);
            if let Some(problem) = bucket.find_marker_problem().await? {
                return Err(ArchiveError::Invalid(problem));
            }
            let _guard = bucket.lock_capability_check().await;
            if bucket.has_passed_capability_check() {
                return Ok(());
            }
            let result = async {
                self.check_capabilities(index).await?;
                let mut listing = bucket.get_root().list(Some(&"checks".into()));
                apply_timeout(listing.try_next()).await.map(drop)
            };
            let result = result.await;
            bucket.record_capability_check(&result);
            result
        };
        self.run_operation(check).await
    }

    /// Succeeds once two buckets have passed their checks. Fails with `Invalid` if two are unsuitable.
    pub async fn check_buckets(&self) -> Result<()> {
        // The slowest check continues in its task, and so removes its probe.
        let mut checks = FuturesUnordered::from_iter((0..3).map(|index| {
            let store = self.clone();
            tokio::spawn(async move { store.check_bucket(index).await })
        }));
        let (mut success_count, mut errors) = (0, Vec::new());
        while let Some(result) = checks.next().await {
            match result.unwrap_or_else(|error| Err(ArchiveError::Unavailable(error.to_string()))) {
                Ok(()) if success_count == 1 => return Ok(()),
                Ok(()) => success_count += 1,
                Err(error) => errors.push(error),
            }
        }
        let invalid_count = errors.iter().filter(|error| matches!(error, ArchiveError::Invalid(_))).count();
        let create_error = if invalid_count >= 2 { ArchiveError::Invalid } else { ArchiveError::Unavailable };
        let reasons = Vec::from_iter(errors.iter().map(ArchiveError::to_string)).join("; ");
        Err(create_error(format!("fewer than two buckets are usable: {reasons}")))
    }

    /// Returns why the bucket is failing, if it is.
    pub async fn find_bucket_problem(&self, index: usize) -> Option<String> {
        if let Err(error) = self.check_bucket(index).await {
            return Some(error.to_string());
        }
        let bucket = self.get_current_set().0.get(index).clone();
        if let Some(path) = bucket.get_damaged_cell_path()
            && !matches!(bucket.read_undamaged_cell(&path).await, Ok(Some(_)))
        {
            return Some(describe_damaged_cell(&bucket, &path));
        }
        bucket.has_failed_put().then(|| "the latest put failed".into())
    }

    /// Probes each bucket for as long as it runs, and reports a failing one in a metric and in the log.
    pub async fn monitor_buckets(self) {
        future::join_all((0..3).map(|index| monitor_bucket(&self, index))).await;
    }
}

async fn monitor_bucket(store: &ReplicatedStore, index: usize) {
    let mut was_failing = false;
    loop {
        let problem = store.find_bucket_problem(index).await;
        metrics::gauge!("pindb_bucket_failing", "bucket" => index.to_string())
            .set(f64::from(problem.is_some()));
        match &problem {
            Some(problem) if !was_failing => tracing::warn!(index, problem, "a bucket is failing"),
            None if was_failing => tracing::info!(index, "a bucket has recovered"),
            _ => {}
        }
        was_failing = problem.is_some();
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}
