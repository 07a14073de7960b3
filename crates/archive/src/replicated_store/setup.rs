//! Creates a set of buckets, and checks that its markers are still there (Q5).

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, future};
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};
use pindb_executor::{SystemEnvironment, TaskScope};

use super::ReplicatedStore;
use super::bucket::{Bucket, BucketSet};
use super::marker::MARKER_PATH;
use crate::error::{ArchiveError, Result};
use crate::store::hedging::apply_timeout;
use crate::{Archive, ArchiveConfig};

const PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// Whether the bucket holds an object other than a marker and the remains of an interrupted capability check.
async fn has_data(bucket: &Bucket) -> Result<bool> {
    let mut objects = bucket.get_root().list(None).try_filter(|object| {
        future::ready(
            object.location.as_ref() != MARKER_PATH && !object.location.as_ref().starts_with("checks/"),
        )
    });
    Ok(apply_timeout(objects.try_next()).await.map_err(ArchiveError::attribute_to_bucket)?.is_some())
}

/// Whether the bucket applies a put with `If-Match` to an object that does not exist.
pub(super) async fn updates_missing_objects(bucket: &Bucket) -> Result<bool> {
    let (root, path) = (bucket.get_root(), "checks/missing".into());
    let delete_probe = async || match bucket.send_small_request(root.delete(&path)).await {
        Err(Error::NotFound { .. }) => Ok(()),
        result => result,
    };
    delete_probe().await?;
    let version = UpdateVersion { e_tag: Some(format!("\"{:032x}\"", 1)), version: None };
    match bucket
        .send_small_request(root.put_opts(&path, "probe".into(), PutMode::Update(version).into()))
        .await
    {
        Ok(_) => Ok(delete_probe().await.map(|()| true)?),
        Err(Error::Precondition { .. } | Error::NotFound { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

fn name_bucket(index: usize, error: ArchiveError) -> ArchiveError {
    match error {
        ArchiveError::Invalid(message) => ArchiveError::Invalid(format!("bucket {index}: {message}")),
        ArchiveError::Unavailable(message) => ArchiveError::Unavailable(format!("bucket {index}: {message}")),
        error => error,
    }
}

impl ReplicatedStore {
    /// Checks each bucket's capabilities and writes the markers. It needs all three buckets, and can be repeated. Once
    /// any bucket holds data it writes nothing, so an emptied bucket never gets its marker back.
    pub async fn initialize_buckets(&self) -> Result<()> {
        let (buckets, _) = self.get_current_set();
        for bucket in buckets.iter() {
            if has_data(bucket).await.map_err(|error| name_bucket(bucket.get_index(), error))? {
                return self.check_quorum().await.map_err(|error| match error {
                    ArchiveError::Invalid(message) => ArchiveError::Invalid(format!(
                        "bucket {} is not empty, and {message}",
                        bucket.get_index()
                    )),
                    error => error,
                });
            }
        }
        for index in 0..3 {
            self.check_capabilities(index).await?;
        }
        self.write_markers().await
    }

    pub async fn check_capabilities(&self, index: usize) -> Result<()> {
        let (client, environment) = (self.clients[index].clone(), Arc::new(SystemEnvironment::default()));
        let archive = Archive::new(client, ArchiveConfig::default(), environment, TaskScope::new());
        archive.check_object_store().await.map_err(|error| name_bucket(index, error))
    }

    /// The id that most markers have. Without any marker, all three buckets must answer.
    pub(crate) async fn read_set_id(&self) -> Result<Option<String>> {
        let results = future::join_all(self.get_current_set().0.iter().map(Bucket::read_set_id)).await;
        let set_ids: Vec<_> = results.iter().flatten().flatten().cloned().collect();
        match set_ids.iter().max_by_key(|&set_id| set_ids.iter().filter(|&other| other == set_id).count()) {
            Some(set_id) => Ok(Some(set_id.clone())),
            None => results.into_iter().find_map(Result::err).map_or(Ok(None), |error| Err(error.into())),
        }
    }

    /// The last step of [`Self::initialize_buckets`], for buckets that are known to be new.
    pub async fn write_markers(&self) -> Result<()> {
        let (buckets, _) = self.get_current_set();
        for bucket in buckets.iter() {
            let (path, marker) =
                (MARKER_PATH.into(), bucket.create_marker(updates_missing_objects(bucket).await?).encode());
            let put = bucket.get_root().put_opts(&path, marker.into(), PutMode::Create.into());
            match bucket.send_small_request(put).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            if let Some(problem) = bucket.find_marker_problem().await? {
                return Err(ArchiveError::Invalid(problem));
            }
        }
        Ok(())
    }

    /// Succeeds once two buckets have shown their markers. Fails with `Invalid` if two do not belong to the set.
    pub async fn check_quorum(&self) -> Result<()> {
        self.run_operation(|buckets, _| Self::check_markers(buckets)).await
    }

    async fn check_markers(buckets: BucketSet) -> Result<()> {
        let mut reads = FuturesUnordered::new();
        for bucket in buckets.iter() {
            reads.push(bucket.find_marker_problem());
        }
        let (mut member_count, mut problems, mut failures) = (0, Vec::new(), Vec::new());
        while let Some(result) = reads.next().await {
            match result {
                Ok(None) if member_count == 1 => return Ok(()),
                Ok(None) => member_count += 1,
                Ok(Some(problem)) => problems.push(problem),
                Err(error) => failures.push(error.to_string()),
            }
        }
        let create_error =
            if problems.len() >= 2 { ArchiveError::Invalid } else { ArchiveError::Unavailable };
        Err(create_error(format!(
            "fewer than two buckets are usable: {}",
            [problems, failures].concat().join("; ")
        )))
    }

    /// Probes each bucket for as long as it runs, and reports a failing one in a metric and in the log.
    pub async fn monitor_buckets(self) {
        future::join_all((0..3).map(|index| monitor_bucket(&self, index))).await;
    }
}

async fn monitor_bucket(store: &ReplicatedStore, index: usize) {
    let mut was_failing = false;
    loop {
        let probe = store.run_operation(|buckets, _| async move {
            let (bucket, failed_put) = (buckets.get(index), || "the latest put failed".into());
            let problem = bucket.find_marker_problem().await?;
            Ok(problem.or_else(|| bucket.has_failed_put().then(failed_put)))
        });
        let problem = probe.await.unwrap_or_else(|error: Error| Some(error.to_string()));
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
