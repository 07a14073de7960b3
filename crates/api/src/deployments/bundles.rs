//! The objects that hold the deployments' code, and their garbage collection (R11).
//!
//! An object's name ends with the id of the deployment for which it was uploaded. Ids only rise, so no later or pending
//! version of the manifest can need an object whose id precedes the history, however long its collector pauses.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use pindb_archive::{Archive, ArchiveError};
use pindb_runtime::{CallError, ErrorCode};

use super::{Deployment, DeploymentManifest};
use crate::shared_manifest::{SharedManifest, convert_read_error};

#[cfg(test)]
mod tests;

const BUNDLE_DIRECTORY: &str = "application/bundles";

pub(super) fn hash_bundle(bundle_json: &[u8]) -> String {
    hex::encode(digest(&SHA256, bundle_json))
}

fn format_numbered_path(deployment: &Deployment) -> String {
    format!("{BUNDLE_DIRECTORY}/{}-{}", deployment.bundle_hash, deployment.id)
}

/// The only path that protocol versions below 4 know. It is never deleted, since a later deployment can name it again.
fn format_unnumbered_path(deployment: &Deployment) -> String {
    format!("{BUNDLE_DIRECTORY}/{}", deployment.bundle_hash)
}

fn parse_deployment_id(path: &str) -> Option<u64> {
    let (hash, id) = path.strip_prefix(BUNDLE_DIRECTORY)?.strip_prefix('/')?.split_once('-')?;
    hex::decode(hash).ok().filter(|hash| hash.len() == SHA256.output_len()).and(id.parse().ok())
}

/// Must precede the put of a manifest that has `deployment`.
pub(super) async fn put_bundle(
    archive: &Archive,
    deployment: &Deployment,
    bundle_json: Bytes,
) -> Result<(), CallError> {
    archive.put_object(&format_numbered_path(deployment), bundle_json).await.map_err(convert_read_error)
}

/// The manifest does not record which of the two paths was written, since an earlier build would drop such a field.
async fn read_object(archive: &Archive, deployment: &Deployment) -> Result<Bytes, ArchiveError> {
    let mut path = format_numbered_path(deployment);
    let mut bundle_json = match archive.get_object(&path).await {
        Err(numbered_error @ ArchiveError::NotFound(_)) => {
            path = format_unnumbered_path(deployment);
            archive.get_object(&path).await.map_err(|error| match error {
                ArchiveError::NotFound(_) => numbered_error,
                error => error,
            })?
        }
        result => result?,
    };
    let mut is_intact = hash_bundle(&bundle_json) == deployment.bundle_hash;
    if !is_intact && archive.suspect_copies(&path) {
        bundle_json = archive.get_object(&path).await?;
        is_intact = hash_bundle(&bundle_json) == deployment.bundle_hash;
    }
    if !is_intact {
        return Err(ArchiveError::Corrupt(format!("object {path} does not match its hash")));
    }
    Ok(bundle_json)
}

/// Reads the latest upload of `deployment`'s bundle in `manifest`, so deploying the same code again replaces a damaged one.
pub(super) async fn read_bundle(
    archive: &Archive,
    manifest: &DeploymentManifest,
    deployment: &Deployment,
) -> Result<Bytes, CallError> {
    let latest = manifest.deployments.iter().rfind(|other| other.bundle_hash == deployment.bundle_hash);
    match read_object(archive, latest.unwrap_or(deployment)).await {
        Err(ArchiveError::NotFound(_)) if deployment.id < read_oldest_id(archive).await? => {
            let message = format!("deployment {} has left the history", deployment.id);
            Err(CallError::not_applied(ErrorCode::NotFound, message))
        }
        result => result.map_err(convert_read_error),
    }
}

async fn read_oldest_id(archive: &Archive) -> Result<u64, CallError> {
    let manifest: DeploymentManifest = SharedManifest::Deployments.read_body(archive).await?;
    Ok(manifest.deployments.first().map_or(0, |oldest| oldest.id))
}

/// Deletes the objects whose ids precede the history. The next call finds those that this one has missed.
pub(super) async fn delete_expired_bundles(archive: &Archive) -> Result<(), CallError> {
    let oldest_id = read_oldest_id(archive).await?;
    for path in archive.list_paths(BUNDLE_DIRECTORY).await.map_err(convert_read_error)? {
        if parse_deployment_id(&path).is_some_and(|id| id < oldest_id) {
            archive.delete_object(&path).await.map_err(convert_read_error)?;
        }
    }
    Ok(())
}

/// Describes the bundles that a deployment names and that are missing or damaged.
pub async fn find_bundle_problems(archive: &Archive) -> Result<Vec<String>, CallError> {
    let manifest: DeploymentManifest = match SharedManifest::Deployments.read_body(archive).await {
        Ok(manifest) => manifest,
        Err(error) => return Ok(vec![error.to_string()]),
    };
    let latest_deployments = BTreeMap::from_iter(
        manifest.deployments.iter().map(|deployment| (&deployment.bundle_hash, deployment)),
    );
    let mut problems = Vec::new();
    for deployment in latest_deployments.into_values() {
        match read_object(archive, deployment).await {
            Ok(_) => {}
            Err(ArchiveError::NotFound(_)) if deployment.id < read_oldest_id(archive).await? => {}
            Err(error) if error.is_damage() => problems.push(error.to_string()),
            Err(error) => return Err(convert_read_error(error)),
        }
    }
    Ok(problems)
}
