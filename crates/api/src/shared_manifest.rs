//! Cluster-wide settings that are stored in one manifest and cached by every node.

use std::time::Duration;

use pindb_archive::{Archive, ArchiveError, UpdateError};
use pindb_runtime::{CallError, ErrorCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::propagation::{LoadedManifests, start_propagation};

mod propagation;

const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SharedManifest {
    Deployments,
    Tokens,
    Quarantine,
}

impl SharedManifest {
    pub const ALL: [Self; 3] = [Self::Deployments, Self::Tokens, Self::Quarantine];

    pub const fn get_path(self) -> &'static str {
        match self {
            Self::Deployments => "application/deployments",
            Self::Tokens => "tokens",
            Self::Quarantine => "quarantine",
        }
    }

    pub(crate) async fn read_body<T: Default + DeserializeOwned>(
        self,
        archive: &Archive,
    ) -> Result<T, CallError> {
        Ok(archive
            .read_checked_manifest(self.get_path())
            .await
            .map_err(convert_read_error)?
            .unwrap_or_default())
    }

    /// `change` runs again after each conflict with another writer.
    pub(crate) async fn update_body<T: Clone + Default + Serialize + DeserializeOwned>(
        self,
        archive: &Archive,
        mut change: impl FnMut(&mut T) -> Result<(), CallError>,
    ) -> Result<T, CallError> {
        let apply_change = |current: &T| {
            let mut body = current.clone();
            change(&mut body).map(|()| body)
        };
        let update = archive.update_checked_manifest(self.get_path(), Some(T::default()), apply_change);
        match tokio::time::timeout(UPDATE_TIMEOUT, update).await {
            Ok(Ok(body)) => Ok(body),
            Ok(Err(UpdateError::Rejected(error))) => Err(error),
            Ok(Err(UpdateError::Archive(error))) if error.is_damage() => Err(convert_read_error(error)),
            Ok(Err(UpdateError::Archive(error))) => {
                Err(CallError::unknown(ErrorCode::Unavailable, error.to_string()))
            }
            Err(_) => {
                Err(CallError::unknown(ErrorCode::Unavailable, "the object store did not confirm the change"))
            }
        }
    }
}

/// Converts the error of an object store request that changed no manifest.
pub(crate) fn convert_read_error(error: ArchiveError) -> CallError {
    if error.is_damage() {
        return CallError::from_damage(error);
    }
    let code = if matches!(error, ArchiveError::Unavailable(_)) || error.is_fence() {
        ErrorCode::Unavailable
    } else {
        ErrorCode::Internal
    };
    CallError::not_applied(code, error.to_string())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pindb_executor::{SeededEnvironment, TaskScope};

    use super::*;

    #[tokio::test]
    async fn a_fence_is_reported_as_unavailable() {
        let (store, environment) = (object_store::memory::InMemory::new(), SeededEnvironment::new(0));
        let archive =
            Archive::new(Arc::new(store), Default::default(), Arc::new(environment), TaskScope::new());
        let fence =
            r#"{"format_version":2,"bucket_set_id":"set","bucket_index":0,"updates_missing_objects":false}"#;
        archive.put_object("logs/a", fence).await.unwrap();
        let error = archive.read_manifest::<u64>("logs/a").await.unwrap_err();
        assert_eq!(convert_read_error(error).code, ErrorCode::Unavailable);
    }
}
