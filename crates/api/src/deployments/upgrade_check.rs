//! Checks the code of a cluster whose release accepted `ctx.step` on a shared instance.

use pindb_archive::Archive;
use pindb_javascript::JavaScriptConfig;
use pindb_runtime::{CallError, ErrorCode};

use super::bundles::read_bundle;
use super::creation::check_steps;
use super::{DeploymentManifest, Deployments, prepare_load};
use crate::SecurityConfig;
use crate::shared_manifest::SharedManifest;

impl Deployments {
    /// Fails if a running deployment can store a step under another call, and so repeat it. Code that is damaged or does
    /// not load passes, since only a running cluster can replace it.
    pub async fn check_upgrade(archive: &Archive, security: &SecurityConfig) -> Result<(), CallError> {
        let load_applications = async {
            let manifest: DeploymentManifest = SharedManifest::Deployments.read_body(archive).await?;
            let mut applications = Vec::new();
            for deployment in manifest.list_running_deployments() {
                let bundle_json = read_bundle(archive, &manifest, deployment).await?;
                let load = prepare_load(bundle_json, &manifest, security, JavaScriptConfig::default())?;
                applications.extend(tokio::task::spawn_blocking(load).await.ok().and_then(Result::ok));
            }
            Ok::<_, CallError>(applications)
        };
        match load_applications.await {
            Ok(applications) => applications.iter().try_for_each(|application| check_steps(&**application)),
            Err(error) if error.code == ErrorCode::Unavailable => Err(error),
            Err(_) => Ok(()),
        }
    }
}
