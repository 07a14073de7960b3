//! The replicas of manifests that version 0.4.0 stored. Nothing reads them.

use crate::Archive;
use crate::error::Result;
use crate::format::paths::REPLICA_DIRECTORY;

impl Archive {
    pub async fn delete_manifest_replicas(&self) -> Result<()> {
        self.delete_directory(REPLICA_DIRECTORY).await
    }
}
