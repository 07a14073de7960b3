//! Checks and changes of the deployments in a bucket that need no running node.

use pindb_archive::Archive;
use pindb_runtime::CallError;

use crate::SecurityConfig;
use crate::deployments::{DeploymentManifest, get_bundle_path};
use crate::secrets::Secret;
use crate::shared_manifest::{SharedManifest, convert_read_error};

/// Encrypts every application secret with `new_secret`. The version stays, because no value changes.
pub async fn reencrypt_secrets(
    archive: &Archive,
    security: &SecurityConfig,
    new_secret: &Secret,
) -> Result<(), CallError> {
    let change = |manifest: &mut DeploymentManifest| {
        for (name, encrypted) in &mut manifest.secrets {
            if new_secret.decrypt_text(name, encrypted).is_none() {
                *encrypted = new_secret.encrypt_text(name, &security.decrypt_secret(name, encrypted)?);
            }
        }
        Ok(())
    };
    SharedManifest::Deployments.update_body(archive, change).await.map(drop)
}

pub async fn delete_all_secrets(archive: &Archive) -> Result<(), CallError> {
    let change = |manifest: &mut DeploymentManifest| {
        manifest.secrets.clear();
        Ok(())
    };
    SharedManifest::Deployments.update_body(archive, change).await.map(drop)
}

/// The paths of the bundles that a deployment names and the bucket lacks.
pub async fn list_missing_bundles(archive: &Archive) -> Result<Vec<String>, CallError> {
    let manifest: DeploymentManifest = SharedManifest::Deployments.read_body(archive).await?;
    let stored_paths = archive.list_paths(&get_bundle_path("")).await.map_err(convert_read_error)?;
    let paths = manifest.deployments.iter().map(|deployment| get_bundle_path(&deployment.bundle_hash));
    Ok(paths.filter(|path| !stored_paths.contains(path)).collect())
}
