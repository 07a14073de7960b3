//! Creates a set of buckets, or finds the set that three buckets belong to (Q5).

use std::sync::Arc;

use futures::{TryStreamExt, future};
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};
use pindb_executor::{SystemEnvironment, TaskScope};

use super::ReplicatedStore;
use super::bucket::{Bucket, BucketSet};
use super::marker::{MARKER_PATH, Marker, split_directory};
use crate::error::{ArchiveError, Result};
use crate::store::hedging::apply_timeout;
use crate::{Archive, ArchiveConfig};

/// The first object of the bucket, apart from a marker and the remains of an interrupted capability check.
async fn find_data_path(bucket: &Bucket) -> Result<Option<String>> {
    let mut objects = bucket.get_root().list(None).try_filter(|object| {
        future::ready(
            object.location.as_ref() != MARKER_PATH && !object.location.as_ref().starts_with("checks/"),
        )
    });
    Ok(apply_timeout(objects.try_next()).await?.map(|object| object.location.into()))
}

/// Returns the bucket's marker, of any set. Fails with `Invalid` if the bucket has another index, or is no part of a set.
async fn read_own_marker(bucket: &Bucket) -> Result<Option<Marker>> {
    let problem =
        match bucket.read_marker().await?.map(|(content, _)| serde_json::from_slice::<Marker>(&content)) {
            Some(Ok(marker)) if marker.bucket_index == bucket.get_index() => return Ok(Some(marker)),
            Some(Ok(marker)) => format!("it has the marker of bucket {} of a set", marker.bucket_index),
            Some(Err(_)) => {
                "it already holds cluster data in the layout of one bucket, or a damaged marker".into()
            }
            None => match find_data_path(bucket)
                .await
                .or_else(|error| error.is_damage().then_some(None).ok_or(error))?
            {
                Some(path) if split_directory(&path).is_none() => {
                    format!("it has no marker, but holds the object {path:?}")
                }
                _ => return Ok(None),
            },
        };
    Err(ArchiveError::Invalid(format!("bucket {} is not empty: {problem}", bucket.get_index())))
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
    /// any bucket holds data it only requires all three markers, so an emptied bucket never gets its marker back.
    pub async fn initialize_buckets(&self) -> Result<()> {
        let (buckets, _) = self.get_current_set();
        for bucket in buckets.iter() {
            let path = find_data_path(bucket).await.map_err(ArchiveError::attribute_to_bucket);
            if path.map_err(|error| name_bucket(bucket.get_index(), error))?.is_some() {
                let result = self.run_operation(|buckets, _| Self::require_markers(buckets)).await;
                return result.map_err(|error| match error {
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

    /// The id in the markers. A bucket may be unreachable or emptied, but none may hold anything else than its part of
    /// that set. Without any marker, all three buckets must answer.
    pub async fn read_set_id(&self) -> Result<Option<String>> {
        let (buckets, _) = self.get_current_set();
        let (mut first_marker, mut failure) = (None::<Marker>, None);
        for (index, result) in
            future::join_all(buckets.iter().map(read_own_marker)).await.into_iter().enumerate()
        {
            match (result, &first_marker) {
                (Ok(Some(marker)), Some(first)) if marker.bucket_set_id != first.bucket_set_id => {
                    return Err(ArchiveError::Invalid(format!(
                        "bucket {} belongs to the set {:?}, but bucket {index} to the set {:?}; check the names and \
                         prefixes of all three buckets",
                        first.bucket_index, first.bucket_set_id, marker.bucket_set_id
                    )));
                }
                (Ok(marker), _) => first_marker = first_marker.or(marker),
                (Err(error @ ArchiveError::Invalid(_)), _) => return Err(error),
                (Err(error), _) => failure = Some(error),
            }
        }
        match first_marker {
            Some(marker) => Ok(Some(marker.bucket_set_id)),
            None => failure.map_or(Ok(None), Err),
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

    async fn require_markers(buckets: BucketSet) -> Result<()> {
        let problems =
            future::try_join_all(Vec::from_iter(buckets.iter().map(Bucket::find_marker_problem))).await?;
        problems.into_iter().flatten().next().map_or(Ok(()), |problem| Err(ArchiveError::Invalid(problem)))
    }
}
