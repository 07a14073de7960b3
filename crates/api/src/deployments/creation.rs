//! Validates code, and appends it to the history as the current deployment.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pindb_javascript::Bundle;
use pindb_protocol::ProtocolVersion;
use pindb_runtime::{Application, CallError, ErrorCode, validate_migrations};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use tokio::time::Instant;

use super::bundles::{delete_expired_bundles, hash_bundle, put_bundle};
use super::class_hold::HOLD_TIMEOUT;
use super::compatibility::{check_partial_deployment, hash_classes};
use super::rollback::select_rollback_target;
use super::{Deployment, DeploymentManifest, Deployments, reject_request, try_update_manifest};
use crate::node::Node;
use crate::public_server::check_public_listener;

#[derive(Serialize)]
pub(crate) struct CreatedDeployment {
    deployment: Deployment,
    /// The reason for each class whose calls share an instance.
    shared_classes: BTreeMap<String, String>,
    warnings: Vec<String>,
}

pub(crate) enum BundleSource {
    Upload(Bytes),
    /// The id of an earlier deployment. Without one, each rollback goes one bundle further back.
    Rollback(Option<u64>),
    /// The code of the partial deployment.
    Promotion,
    /// The code that the entities outside the partial deployment run.
    Abort,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct DeploymentOptions {
    /// Accepts conflicts with existing entities.
    pub is_forced: bool,
    /// Makes the deployment partial.
    pub percent: Option<u8>,
    /// Delays no request during the checks.
    pub is_dry_run: bool,
}

/// On a shared instance, one call's code can run another's callback, whose plain `ctx.step` would join the wrong call.
pub(super) fn check_steps(application: &dyn Application) -> Result<(), CallError> {
    for class in application.list_classes() {
        if let (Some(reason), Some(location)) = (&class.sharing_reason, &class.plain_step_location) {
            return Err(reject_request(format!(
                "{location}: {} uses ctx.step, but its calls share an instance, because {reason}. Either begin \
                 the durable method with `const call = this.ctx.getCall()` and use `call.step`, also in helpers, or \
                 declare `static instancePerCall = true` in a class that extends Entity",
                class.name
            )));
        }
    }
    Ok(())
}

/// Gives an uploaded bundle the latest `format_version` that every node supports, so that they agree on its classes'
/// instances. An invalid bundle is left for its load to refuse.
fn set_format_version(bundle_json: Bytes, cluster_version: ProtocolVersion) -> Bytes {
    let rewrite_bundle = || {
        let mut fields: BTreeMap<String, &RawValue> = serde_json::from_slice(&bundle_json).ok()?;
        let uploaded_version: u32 = serde_json::from_str(fields.get("format_version")?.get()).ok()?;
        if !(1..=Bundle::FORMAT_VERSION).contains(&uploaded_version) {
            return None;
        }
        let version = match cluster_version >= ProtocolVersion::V5 {
            true => Bundle::FORMAT_VERSION,
            false => Bundle::UPLOAD_FORMAT_VERSION,
        };
        let version_json = to_raw_value(&version).ok()?;
        fields.insert("format_version".into(), &version_json);
        serde_json::to_vec(&fields).ok()
    };
    rewrite_bundle().map_or(bundle_json, Bytes::from)
}

impl Deployments {
    pub(super) fn prepare_upload(&self, bundle_json: Bytes) -> Bytes {
        set_format_version(bundle_json, self.context.network.accepted_peers().get_cluster_version())
    }

    /// Validates a bundle by loading it, then makes it the current deployment.
    pub(crate) async fn create_deployment(
        &self,
        node: &Node,
        source: BundleSource,
        options: DeploymentOptions,
    ) -> Result<CreatedDeployment, CallError> {
        // A concurrent change can alter the target of a rollback, the secrets and the conflicts.
        loop {
            let manifest = self.read_manifest().await?;
            let (bundle_json, rollback_to) = self.select_bundle(&manifest, &source).await?;
            let application = self.validate_bundle(&manifest, bundle_json.clone(), options).await?;
            let class_migrations = hash_classes(&*application);
            let mut history = self.check_compatibility(node, &manifest, &class_migrations, options).await?;
            let check_time = Instant::now();
            let mut shared_classes = BTreeMap::new();
            for class in application.list_classes() {
                history.record_compatibility(class, options.is_forced && rollback_to.is_some());
                shared_classes
                    .extend(class.sharing_reason.clone().map(|reason| (class.name.clone(), reason)));
            }
            let deployment = Deployment {
                id: manifest.get_next_id(),
                time_ms: self.context.environment.get_wall_time_ms(),
                bundle_hash: hash_bundle(&bundle_json),
                classes: class_migrations.into_iter().map(|(class, hashes)| (class, hashes.len())).collect(),
                rollback_to,
                percent: options.percent,
            };
            put_bundle(&self.archive, &deployment, bundle_json).await?;
            let append_deployment = |current: &mut DeploymentManifest| {
                current.migration_history = Some(history.clone());
                current.append_deployment(deployment.clone());
            };
            if try_update_manifest(&self.archive, manifest.version, append_deployment).await? {
                self.spawn_bundle_collection();
                let warnings = Vec::from_iter(check_public_listener(node, &*application).await);
                return Ok(CreatedDeployment { deployment, shared_classes, warnings });
            }
            // The hosts may have ended their hold, and would end that of each further attempt.
            if check_time.elapsed() > HOLD_TIMEOUT / 2 {
                let message = "the deployment was not stored in time after its checks; repeat the command";
                return Err(CallError::not_applied(ErrorCode::Unavailable, message));
            }
        }
    }

    /// Also returns the id of the deployment that a rollback restores.
    async fn select_bundle(
        &self,
        manifest: &DeploymentManifest,
        source: &BundleSource,
    ) -> Result<(Bytes, Option<u64>), CallError> {
        let partial = manifest.get_partial_deployment();
        let target = match source {
            BundleSource::Upload(bundle_json) => return Ok((self.prepare_upload(bundle_json.clone()), None)),
            BundleSource::Rollback(id) if id.is_some() || partial.is_none() => {
                Some(select_rollback_target(&manifest.deployments, *id)?)
            }
            BundleSource::Rollback(_) | BundleSource::Abort => partial.and(manifest.get_full_deployment()),
            BundleSource::Promotion => partial,
        };
        let target = target.ok_or_else(|| {
            CallError::not_applied(
                ErrorCode::NotFound,
                "the current deployment is not partial; every entity runs it",
            )
        })?;
        let rollback_to = (!matches!(source, BundleSource::Promotion)).then_some(target.id);
        Ok((self.fetch_bundle(manifest, target).await?, rollback_to))
    }

    /// Loads a bundle, and makes the checks that depend on no entity.
    pub(super) async fn validate_bundle(
        &self,
        manifest: &DeploymentManifest,
        bundle_json: Bytes,
        options: DeploymentOptions,
    ) -> Result<Arc<dyn Application>, CallError> {
        if self.is_native {
            return Err(reject_request("this node runs an application that is compiled into its binary"));
        }
        let bundle_hash = hash_bundle(&bundle_json);
        let application = self.load_bundle(bundle_json, manifest).await?;
        // A partial deployment can always be promoted or aborted.
        if !manifest.list_running_deployments().any(|deployment| deployment.bundle_hash == bundle_hash) {
            check_steps(&*application)?;
        }
        if let Some(percent) = options.percent {
            if !(1..=100).contains(&percent) {
                return Err(reject_request(format!("percent must be 1 to 100, but is {percent}")));
            }
            let history = self.read_migration_history(manifest, options.is_forced).await?;
            check_partial_deployment(manifest, &history, &*application)?;
        }
        let scratch_directory = self.scratch_directory.clone();
        let validate = move || validate_migrations(&*application, &scratch_directory).map(|()| application);
        self.context.tasks.run_blocking(validate).await
    }

    fn spawn_bundle_collection(&self) {
        let archive = self.archive.clone();
        self.context.tasks.spawn(async move {
            if let Err(error) = delete_expired_bundles(&archive).await {
                tracing::warn!(%error, "cannot delete the bundles of expired deployments");
            }
        });
    }
}
