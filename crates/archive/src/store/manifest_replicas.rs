//! The replicas of manifests that nodes of protocol version 3 store, and from which they repair a damaged manifest.
//!
//! This build stores none, so its changes leave them stale. Such a node refuses a repair if the replica with the highest
//! version is unreadable, so an unreadable one precedes the first of those changes.

use std::sync::atomic::Ordering;

use object_store::path::Path;

use crate::Archive;
use crate::error::Result;
use crate::format::paths::{REPLICA_DIRECTORY, format_replica_path};

impl Archive {
    /// Precedes a change of the manifest at `path`, whose current version has a replica.
    pub(super) async fn invalidate_replicas(&self, path: &Path) -> Result<()> {
        // No node runs on a backup or a fork in progress.
        if self.shared.are_replicas_unused.load(Ordering::Relaxed) || self.shared.write_fence.lock().is_some()
        {
            return Ok(());
        }
        self.put_object(&format_replica_path(path.as_ref(), u64::MAX, 0), "stale").await
    }

    /// Declares that no node of protocol version 3 can start any more.
    pub fn ignore_manifest_replicas(&self) {
        self.shared.are_replicas_unused.store(true, Ordering::Relaxed);
    }

    pub async fn delete_manifest_replicas(&self) -> Result<()> {
        self.delete_directory(REPLICA_DIRECTORY).await
    }
}
