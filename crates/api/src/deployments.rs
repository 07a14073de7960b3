//! The history of the cluster's application in the bucket, and the version that this node runs.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use pindb_archive::Archive;
use pindb_javascript::{Bundle, JavaScriptConfig, load_application};
use pindb_runtime::{Application, CallError, ErrorCode, Runtime};
use pindb_transport::NodeContext;
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::bundles::find_bundle_problems;
use self::bundles::read_bundle;
use self::class_hold::HeldClasses;
pub(crate) use self::class_hold::HoldClasses;
pub(crate) use self::creation::{BundleSource, DeploymentOptions};
use self::loading::LoadState;
pub(crate) use self::loading::{ReceivedBundles, follow_other_hosts};
pub(crate) use self::manifest::{Deployment, DeploymentManifest};
use crate::SecurityConfig;
use crate::shared_manifest::SharedManifest;

mod bundles;
mod class_hold;
mod compatibility;
mod creation;
mod dry_run;
mod loading;
mod manifest;
mod migration_history;
mod rollback;
mod secret_changes;
mod upgrade_check;

pub struct Deployments {
    context: NodeContext,
    archive: Archive,
    runtime: Option<Arc<Runtime>>,
    /// Whether the node's binary supplies the application, which rules out deployments.
    is_native: bool,
    javascript_config: JavaScriptConfig,
    security: SecurityConfig,
    scratch_directory: PathBuf,
    /// Keeps concurrent loads from compiling one bundle twice.
    load_lock: tokio::sync::Mutex<()>,
    load_state: watch::Sender<LoadState>,
    pub(crate) held_classes: HeldClasses,
    /// 0 until a deployment is loaded.
    loaded_id: AtomicU64,
    /// The classes of the loaded application, if there is one. A node without the host role knows them too.
    class_names: parking_lot::RwLock<Option<BTreeSet<String>>>,
}

fn reject_request(message: impl Into<String>) -> CallError {
    CallError::not_applied(ErrorCode::BadRequest, message)
}

/// Returns false, and changes nothing, unless the manifest still has `checked_version`.
async fn try_update_manifest(
    archive: &Archive,
    checked_version: u64,
    change: impl Fn(&mut DeploymentManifest),
) -> Result<bool, CallError> {
    let change = |manifest: &mut DeploymentManifest| {
        if manifest.version != checked_version {
            return Err(CallError::not_applied(ErrorCode::AlreadyExists, "the manifest has changed"));
        }
        manifest.version += 1;
        change(manifest);
        Ok(())
    };
    match SharedManifest::Deployments.update_body(archive, change).await {
        Err(error) if error.code == ErrorCode::AlreadyExists => Ok(false),
        result => result.map(|_| true),
    }
}

impl Deployments {
    pub fn new(
        context: NodeContext,
        archive: Archive,
        javascript_config: JavaScriptConfig,
        security: SecurityConfig,
        scratch_directory: PathBuf,
        runtime: Option<Arc<Runtime>>,
        native_application: Option<Arc<dyn Application>>,
    ) -> Self {
        pindb_javascript::set_module_clock(context.environment.clone());
        let is_native = native_application.is_some();
        let class_names = native_application
            .as_ref()
            .map(|application| application.list_classes().iter().map(|class| class.name.clone()).collect());
        if let (Some(runtime), Some(application)) = (&runtime, native_application) {
            runtime.set_application(application);
        }
        Self {
            context,
            archive,
            runtime,
            is_native,
            javascript_config,
            security,
            scratch_directory,
            load_lock: Default::default(),
            load_state: Default::default(),
            held_classes: Default::default(),
            loaded_id: AtomicU64::new(0),
            class_names: class_names.into(),
        }
    }

    pub fn has_application(&self) -> bool {
        self.is_native || self.get_loaded_id() > 0
    }

    /// Accepts every class until an application is deployed.
    pub fn check_class(&self, name: &str) -> Result<(), CallError> {
        match &*self.class_names.read() {
            Some(names) if !names.contains(name) => Err(CallError::unknown_class(name)),
            _ => Ok(()),
        }
    }

    pub fn get_loaded_id(&self) -> u64 {
        self.loaded_id.load(Ordering::Acquire)
    }

    /// Loads the current deployment, and fails with a retryable error unless its id is `deployment_id`.
    pub async fn confirm_current(&self, deployment_id: u64, deadline: Instant) -> Result<(), CallError> {
        let load = async { self.apply_manifest(self.read_manifest().await?, Default::default()).await };
        match tokio::time::timeout_at(deadline, load).await {
            Ok(Ok(_)) if self.get_loaded_id() == deployment_id => Ok(()),
            Ok(Err(error)) => Err(error),
            _ => Err(CallError::not_applied(
                ErrorCode::Unavailable,
                format!(
                    "the entity needs a later deployment than {deployment_id}, which its owner had loaded"
                ),
            )),
        }
    }

    pub(crate) async fn read_manifest(&self) -> Result<DeploymentManifest, CallError> {
        SharedManifest::Deployments.read_body(&self.archive).await
    }

    async fn fetch_bundle(
        &self,
        manifest: &DeploymentManifest,
        deployment: &Deployment,
    ) -> Result<Bytes, CallError> {
        match self.get_cached_bundle(Some(deployment)) {
            Some(bundle_json) => Ok(bundle_json),
            None => read_bundle(&self.archive, manifest, deployment).await,
        }
    }

    async fn load_bundle(
        &self,
        bundle_json: Bytes,
        manifest: &DeploymentManifest,
    ) -> Result<Arc<dyn Application>, CallError> {
        let load = prepare_load(bundle_json, manifest, &self.security, self.javascript_config.clone())?;
        self.context.tasks.run_blocking(load).await
    }
}

/// Returns a blocking function that loads the bundle with the secrets of `manifest`.
fn prepare_load(
    bundle_json: Bytes,
    manifest: &DeploymentManifest,
    security: &SecurityConfig,
    config: JavaScriptConfig,
) -> Result<impl FnOnce() -> Result<Arc<dyn Application>, CallError> + use<>, CallError> {
    let decrypt_secret = |(name, encrypted): (&String, &String)| {
        security.decrypt_secret(name, encrypted).map(|value| (name.clone(), value.into()))
    };
    let secrets: Vec<_> = manifest.secrets.iter().map(decrypt_secret).collect::<Result<_, _>>()?;
    Ok(move || {
        let mut bundle: Bundle = serde_json::from_slice(&bundle_json)
            .map_err(|error| reject_request(format!("invalid bundle: {error}")))?;
        bundle.variables.extend(secrets);
        load_application(&bundle, &config)
            .map_err(|error| CallError::not_applied(ErrorCode::ApplicationError, error.to_string()))
    })
}
