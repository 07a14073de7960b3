//! Checks and changes of the deployments in a bucket that need no running node.

use pindb_archive::Archive;
use pindb_runtime::CallError;

use crate::SecurityConfig;
use crate::deployments::DeploymentManifest;
pub use crate::deployments::find_bundle_problems;
use crate::secrets::Secret;
use crate::shared_manifest::{SharedManifest, convert_read_error};

pub use pindb_cluster::IDENTITY_PATH;

/// The cluster secret that every node has. During a rotation it can be this node's secondary one.
pub(crate) async fn select_bucket_secret<'a>(
    archive: &Archive,
    security: &'a SecurityConfig,
) -> Result<&'a Secret, CallError> {
    #[derive(serde::Deserialize)]
    struct Identity {
        secret_fingerprint: String,
    }
    let Some(secondary) = security.get_secondary_secret() else { return Ok(&security.cluster_secret) };
    let identity: Option<Identity> =
        archive.read_manifest(IDENTITY_PATH).await.map_err(convert_read_error)?;
    let is_secondary =
        identity.is_some_and(|identity| identity.secret_fingerprint == secondary.compute_fingerprint());
    Ok(if is_secondary { secondary } else { &security.cluster_secret })
}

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

/// Fails unless `security` decrypts every application secret.
pub async fn check_secrets(archive: &Archive, security: &SecurityConfig) -> Result<(), CallError> {
    let manifest: DeploymentManifest = SharedManifest::Deployments.read_body(archive).await?;
    manifest
        .secrets
        .iter()
        .try_for_each(|(name, encrypted)| security.decrypt_secret(name, encrypted).map(drop))
}

pub async fn delete_all_secrets(archive: &Archive) -> Result<(), CallError> {
    let change = |manifest: &mut DeploymentManifest| {
        manifest.has_lost_secrets |= !manifest.secrets.is_empty();
        manifest.secrets.clear();
        Ok(())
    };
    SharedManifest::Deployments.update_body(archive, change).await.map(drop)
}

/// Whether [`delete_all_secrets`] has deleted any, and none has been set since.
pub async fn has_lost_secrets(archive: &Archive) -> Result<bool, CallError> {
    Ok(SharedManifest::Deployments.read_body::<DeploymentManifest>(archive).await?.has_lost_secrets)
}

pub async fn has_secrets(archive: &Archive) -> Result<bool, CallError> {
    let manifest: DeploymentManifest = SharedManifest::Deployments.read_body(archive).await?;
    Ok(!manifest.secrets.is_empty())
}
