//! Copies a bucket's objects in an order from which a consistent state follows.

use futures::{StreamExt, TryStreamExt, stream};

use super::CONCURRENT_REQUESTS;
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::paths::{
    EPOCH_DIRECTORY, LAYER_DIRECTORY, LOG_DIRECTORY, PARTITION_DIRECTORY, SEGMENT_DIRECTORY,
};

fn get_directory(path: &str) -> &str {
    path.split_once('/').map_or("", |(directory, _)| directory)
}

impl Archive {
    /// Brings `target` up to date with this bucket, apart from `excluded_path`. It can be repeated, and then copies
    /// no segment or layer again. `report_progress` receives the size of each copied object.
    ///
    /// Log manifests precede partition manifests, because a log is pruned up to the partitions' checkpoints. With an
    /// earlier partition manifest, a restore would skip the pruned segments. The objects that manifests name come
    /// last. Most of them are also copied first, so that garbage collection has little time to delete the rest.
    pub async fn copy_objects(
        &self,
        target: &Self,
        excluded_path: &str,
        report_progress: impl Fn(u64),
    ) -> Result<()> {
        let copy_paths = async |paths: Vec<String>| {
            let copy_object = async |path: String| match self.get_object(&path).await {
                Err(ArchiveError::NotFound(_)) => Ok(()),
                content => {
                    target
                        .put_object(&path, content.inspect(|bytes| report_progress(bytes.len() as u64))?)
                        .await
                }
            };
            let paths = paths.into_iter().filter(|path| path != excluded_path);
            stream::iter(paths)
                .map(copy_object)
                .buffer_unordered(CONCURRENT_REQUESTS)
                .try_collect::<()>()
                .await
        };
        let is_immutable = |path: &str| [SEGMENT_DIRECTORY, LAYER_DIRECTORY].contains(&get_directory(path));
        let missing_paths = self.list_missing_paths(target, "").await?;
        copy_paths(missing_paths.into_iter().filter(|path| is_immutable(path)).collect()).await?;
        let mutable_paths = self.list_paths("").await?.into_iter().filter(|path| !is_immutable(path));
        // An epoch record is a lower bound on its manifest, so none may be copied after the manifests.
        let is_epoch_record = |path: &String| get_directory(path) == EPOCH_DIRECTORY;
        let (epoch_paths, manifest_paths): (Vec<_>, _) = mutable_paths.partition(is_epoch_record);
        copy_paths(epoch_paths).await?;
        let (log_paths, other_paths) =
            manifest_paths.into_iter().partition(|path| get_directory(path) == LOG_DIRECTORY);
        copy_paths(log_paths).await?;
        copy_paths(other_paths).await?;
        // A manifest that was created meanwhile can name objects that are newer than the listing that shows it.
        for directory in [PARTITION_DIRECTORY, LOG_DIRECTORY, ""] {
            let mut paths = self.list_missing_paths(target, directory).await?;
            paths.retain(|path| !is_epoch_record(path));
            copy_paths(paths).await?;
        }
        Ok(())
    }

    async fn list_missing_paths(&self, target: &Self, directory: &str) -> Result<Vec<String>> {
        let (mut paths, copied_paths) =
            futures::try_join!(self.list_paths(directory), target.list_paths(directory))?;
        paths.retain(|path| copied_paths.binary_search(path).is_err());
        Ok(paths)
    }

    /// The ETag of every log and partition manifest. The list changes whenever a node archives or claims.
    pub async fn list_manifest_versions(&self) -> Result<Vec<Option<String>>> {
        let (logs, partitions) = futures::try_join!(
            self.list_objects(LOG_DIRECTORY, None),
            self.list_objects(PARTITION_DIRECTORY, None)
        )?;
        Ok(logs.into_iter().chain(partitions).map(|object| object.e_tag).collect())
    }
}
