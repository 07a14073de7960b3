//! Copies a bucket's objects in an order from which a consistent state follows.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::partition_manifest::{Ownership, PartitionManifest};

use super::CONCURRENT_REQUESTS;
use crate::error::{ArchiveError, Result};
use crate::format::paths::{
    EPOCH_DIRECTORY, LAYER_DIRECTORY, LOG_DIRECTORY, PARTITION_DIRECTORY, REPLICA_DIRECTORY, ROOT_NAMES,
    SEGMENT_DIRECTORY, VERSION_DIRECTORY, format_log_path, format_partition_path, parse_layer_path,
    parse_log_path, parse_partition_path,
};
use crate::{Archive, replicated_store};

/// Holds the deployments and their bundles.
const APPLICATION_DIRECTORY: &str = "application";

fn get_directory(path: &str) -> &str {
    path.split_once('/').map_or("", |(directory, _)| directory)
}

fn is_immutable(path: &str) -> bool {
    [SEGMENT_DIRECTORY, LAYER_DIRECTORY].contains(&get_directory(path))
}

/// The paths of the log manifests that `manifest` names, for itself or for its children.
fn list_log_paths(manifest: &PartitionManifest) -> Vec<String> {
    match &manifest.ownership {
        Ownership::Split { children } => children.iter().flat_map(list_log_paths).collect(),
        _ => manifest.log_ranges.iter().map(|range| format_log_path(range.log_id)).collect(),
    }
}

impl Archive {
    /// Brings `target` up to date with this bucket, apart from `excluded_path` and the manifests' replicas. It can be
    /// repeated, and then copies no segment or layer again. `report_progress` receives the size of each copied object.
    ///
    /// Log manifests precede partition manifests, because a log is pruned up to the partitions' checkpoints. With an
    /// earlier partition manifest, a restore would skip the pruned segments. The deployments follow, so that no
    /// entity has a migration that they lack. The objects that manifests name come
    /// last. Most of them are also copied first, so that garbage collection has little time to delete the rest.
    pub async fn copy_objects(
        &self,
        target: &Self,
        excluded_path: &str,
        report_progress: impl Fn(u64),
    ) -> Result<()> {
        self.copy_objects_with_hooks(target, excluded_path, report_progress, async {}, async {}).await
    }

    /// Like [`Self::copy_objects`]. It copies each log and partition manifest between the two hooks, and no segment or layer.
    pub async fn copy_objects_with_hooks(
        &self,
        target: &Self,
        excluded_path: &str,
        report_progress: impl Fn(u64),
        before_manifests: impl Future<Output = ()>,
        after_manifests: impl Future<Output = ()>,
    ) -> Result<()> {
        let copy_paths = async |paths: Vec<String>| {
            let copy_object = async |path: String| match self.get_object(&path).await {
                Err(ArchiveError::NotFound(_)) => Ok(()),
                content => {
                    let content = content.inspect(|bytes| report_progress(bytes.len() as u64))?;
                    // Only a put shows that two of three buckets have an immutable object. A read needs one copy.
                    match replicated_store::is_immutable(&path) {
                        true => {
                            target.check_write_fence().await?;
                            target.put_object(&path, content).await
                        }
                        false => target.replace_object(&path, content).await,
                    }
                }
            };
            let paths = paths
                .into_iter()
                .filter(|path| path != excluded_path && get_directory(path) != REPLICA_DIRECTORY);
            stream::iter(paths)
                .map(copy_object)
                .buffer_unordered(CONCURRENT_REQUESTS)
                .try_collect::<()>()
                .await
        };
        let missing_paths = self.list_uncopied_paths(target).await?;
        copy_paths(missing_paths.into_iter().filter(|path| is_immutable(path)).collect()).await?;
        let mutable_paths = self.list_paths("").await?.into_iter().filter(|path| !is_immutable(path));
        // An epoch or version record is a lower bound on its manifest, so none may be copied after the manifests.
        let is_record = |path: &String| [EPOCH_DIRECTORY, VERSION_DIRECTORY].contains(&get_directory(path));
        let (record_paths, manifest_paths): (Vec<_>, _) = mutable_paths.partition(is_record);
        if !self.ignores_records() {
            copy_paths(record_paths).await?;
        }
        let (log_paths, other_paths): (_, Vec<_>) =
            manifest_paths.into_iter().partition(|path| get_directory(path) == LOG_DIRECTORY);
        let (application_paths, other_paths): (Vec<_>, _) =
            other_paths.into_iter().partition(|path| get_directory(path) == APPLICATION_DIRECTORY);
        before_manifests.await;
        copy_paths(log_paths).await?;
        copy_paths(other_paths).await?;
        // A manifest that was created meanwhile can name objects that are newer than the listing that shows it.
        let mut added_log_paths = BTreeSet::new();
        loop {
            copy_paths(self.list_missing_paths(target, PARTITION_DIRECTORY).await?).await?;
            let mut new_log_paths = self.list_missing_paths(target, LOG_DIRECTORY).await?;
            new_log_paths.retain(|path| !added_log_paths.contains(path));
            if new_log_paths.is_empty() {
                break;
            }
            let mut manifests = target.list_partition_manifests().await?;
            manifests
                .retain(|manifest| list_log_paths(manifest).iter().any(|path| new_log_paths.contains(path)));
            if manifests.is_empty() {
                break;
            }
            // To keep the order, the partitions that name a new log are copied again after it.
            added_log_paths.extend(new_log_paths.clone());
            copy_paths(new_log_paths).await?;
            copy_paths(manifests.iter().map(|manifest| format_partition_path(manifest.partition)).collect())
                .await?;
        }
        after_manifests.await;
        copy_paths(application_paths).await?;
        let mut paths = self.list_uncopied_paths(target).await?;
        paths.retain(|path| {
            ![EPOCH_DIRECTORY, VERSION_DIRECTORY, LOG_DIRECTORY, PARTITION_DIRECTORY]
                .contains(&get_directory(path))
        });
        copy_paths(paths).await
    }

    /// Deletes what an earlier run has copied to `target` and this bucket lacks, apart from `identity_path`. Segments and
    /// the layers of existing partitions stay: they count only if a manifest needs them, and may be the last copy.
    ///
    /// If `target` holds an object that no run has copied, such as a nested backup, it deletes nothing and returns that path.
    pub async fn delete_obsolete_copies(&self, target: &Self, identity_path: &str) -> Result<Option<String>> {
        let mut paths = target.list_missing_paths(self, "").await?;
        paths.retain(|path| !path.is_empty() && path != identity_path);
        let is_foreign = |path: &&String| {
            let mut components = path.split('/');
            !components.next().is_some_and(|name| ROOT_NAMES.contains(&name))
                || components.next_back() == Some(identity_path)
                || (get_directory(path) == LOG_DIRECTORY && parse_log_path(path).is_none())
                || (get_directory(path) == PARTITION_DIRECTORY && parse_partition_path(path).is_none())
        };
        if let Some(path) = paths.iter().find(is_foreign) {
            return Ok(Some(path.clone()));
        }
        let partitions = BTreeSet::from_iter(self.list_stored_partitions().await?);
        let is_obsolete = |path: &String| match parse_layer_path(path) {
            Some(id) => !partitions.contains(&id.partition),
            None => !is_immutable(path),
        };
        stream::iter(paths.into_iter().filter(is_obsolete))
            .map(|path| async move { target.delete_object(&path).await })
            .buffer_unordered(CONCURRENT_REQUESTS)
            .try_collect::<()>()
            .await?;
        Ok(None)
    }

    /// Copies the segments and layers again that `problems`, from a verification of `target`, name.
    pub async fn replace_damaged_copies(&self, target: &Self, problems: &[String]) -> Result<()> {
        let words = problems.iter().flat_map(|problem| problem.split([' ', ':', ';', ',']));
        for path in BTreeSet::from_iter(words.filter(|word| is_immutable(word) && !word.ends_with('/'))) {
            self.suspect_copies(path);
            let content = match self.get_object(path).await {
                Err(ArchiveError::NotFound(_)) => continue,
                result => result?,
            };
            target.replace_object(path, content).await?;
        }
        Ok(())
    }

    async fn list_missing_paths(&self, target: &Self, directory: &str) -> Result<Vec<String>> {
        let (mut paths, copied_paths) =
            futures::try_join!(self.list_paths(directory), target.list_paths(directory))?;
        paths.retain(|path| copied_paths.binary_search(path).is_err());
        Ok(paths)
    }

    /// The paths that `target` lacks, or has on only one of its three buckets.
    async fn list_uncopied_paths(&self, target: &Self) -> Result<Vec<String>> {
        let (mut paths, mut copies) = futures::try_join!(self.list_paths(""), target.list_objects("", None))?;
        copies.retain(|copy| !replicated_store::has_single_copy(copy));
        paths.retain(|path| copies.binary_search_by(|copy| copy.location.as_ref().cmp(path)).is_err());
        Ok(paths)
    }

    /// The ETag of every log and partition manifest. The list changes whenever a node archives or claims.
    pub async fn list_manifest_versions(&self) -> Result<Vec<Option<String>>> {
        let (logs, partitions) = futures::try_join!(
            self.list_objects(LOG_DIRECTORY, None),
            self.list_objects(PARTITION_DIRECTORY, None)
        )?;
        let read_version = async |object: object_store::ObjectMeta| match object.e_tag {
            // A listing of three buckets has no ETags.
            None => Ok(self.retry_request(|| self.send_get(&object.location, None)).await?.1.e_tag),
            e_tag => Ok(e_tag),
        };
        stream::iter(logs.into_iter().chain(partitions))
            .map(read_version)
            .buffered(CONCURRENT_REQUESTS)
            .try_collect()
            .await
    }
}
