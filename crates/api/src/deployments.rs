//! The history of the cluster's application in the bucket, and the version that this node runs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use pindb_archive::Archive;
use pindb_javascript::{Bundle, JavaScriptConfig, load_application};
use pindb_protocol::ProtocolVersion;
use pindb_runtime::{Application, CallError, ErrorCode, Runtime, validate_migrations};
use pindb_transport::NodeContext;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::bundles::find_bundle_problems;
use self::bundles::{delete_expired_bundles, hash_bundle, put_bundle, read_bundle};
use self::class_hold::HeldClasses;
pub(crate) use self::class_hold::HoldClasses;
use self::compatibility::hash_classes;
use self::loading::LoadState;
pub(crate) use self::loading::follow_other_hosts;
use self::migration_history::MigrationHistory;
use self::rollback::select_rollback_target;
use crate::SecurityConfig;
use crate::node::Node;
use crate::shared_manifest::SharedManifest;

mod bundles;
mod class_hold;
mod compatibility;
mod loading;
mod migration_history;
mod rollback;
mod secret_changes;

const MAX_HISTORY_LENGTH: usize = 100;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeploymentManifest {
    /// Rises with each deployment and each change of a secret.
    pub version: u64,
    /// The most recent deployments. The last is the current one.
    pub deployments: Vec<Deployment>,
    /// Values encrypted with the cluster secret, by name.
    pub secrets: BTreeMap<String, String>,
    /// A node of version 0.2.0 drops this field whenever it writes the manifest, so it is never out of date.
    migration_history: Option<MigrationHistory>,
}

impl DeploymentManifest {
    fn get_next_id(&self) -> u64 {
        self.deployments.last().map_or(1, |current| current.id + 1)
    }

    fn append_deployment(&mut self, deployment: Deployment) {
        self.deployments.push(deployment);
        self.deployments.drain(..self.deployments.len().saturating_sub(MAX_HISTORY_LENGTH));
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Deployment {
    pub id: u64,
    pub time_ms: u64,
    /// The SHA-256 hash of the bundle.
    pub bundle_hash: String,
    /// The number of migrations of each class.
    pub classes: BTreeMap<String, usize>,
    /// The deployment whose code a rollback restored.
    pub rollback_to: Option<u64>,
}

#[derive(Serialize)]
pub(crate) struct CreatedDeployment {
    deployment: Deployment,
    /// The reason for each class whose calls share an instance.
    shared_classes: BTreeMap<String, String>,
}

pub(crate) enum BundleSource {
    Upload(Bytes),
    /// The id of an earlier deployment. Without one, each rollback goes one bundle further back.
    Rollback(Option<u64>),
}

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

/// On a shared instance, one call's code can run another's callback, whose plain `ctx.step` would join the wrong call.
fn check_steps(application: &dyn Application) -> Result<(), CallError> {
    for class in application.list_classes() {
        if let (Some(reason), Some(location)) = (&class.sharing_reason, &class.plain_step_location) {
            return Err(reject_request(format!(
                "{location}: {} uses ctx.step, but its calls share an instance, because {reason}. Either begin \
                 the durable method with `const call = this.ctx.getCall()` and use `call.step`, or declare \
                 `static instancePerCall = true` in a class that extends Entity",
                class.name
            )));
        }
    }
    Ok(())
}

fn check_features(application: &dyn Application, cluster_version: ProtocolVersion) -> Result<(), CallError> {
    application.find_new_feature(cluster_version).map_or(Ok(()), |feature| {
        Err(reject_request(format!(
            "the application uses {feature}, which the cluster's oldest nodes lack; deploy it once every node is upgraded"
        )))
    })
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
        let environment = context.environment.clone();
        pindb_javascript::set_module_clock(move || environment.get_wall_time_ms());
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
        let load = async { self.apply_manifest(self.read_manifest().await?, None).await };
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

    /// Validates a bundle by loading it, then makes it the current deployment. `is_forced` accepts conflicts with
    /// existing entities.
    pub(crate) async fn create_deployment(
        &self,
        node: &Node,
        source: BundleSource,
        is_forced: bool,
    ) -> Result<CreatedDeployment, CallError> {
        if self.is_native {
            return Err(reject_request("this node runs an application that is compiled into its binary"));
        }
        // A concurrent change can alter the target of a rollback, the secrets and the conflicts.
        loop {
            let manifest = self.read_manifest().await?;
            let (bundle_json, rollback_to) = match &source {
                BundleSource::Upload(bundle_json) => (bundle_json.clone(), None),
                BundleSource::Rollback(id) => {
                    let target = select_rollback_target(&manifest.deployments, *id)?;
                    (self.fetch_bundle(&manifest, target).await?, Some(target.id))
                }
            };
            let application = self.load_bundle(bundle_json.clone(), &manifest).await?;
            let bundle_hash = hash_bundle(&bundle_json);
            // Code that has been deployed before can always be deployed again.
            if !manifest.deployments.iter().any(|deployment| deployment.bundle_hash == bundle_hash) {
                check_steps(&*application)?;
            }
            let shared_classes = (application.list_classes().iter())
                .filter_map(|class| Some((class.name.clone(), class.sharing_reason.clone()?)))
                .collect();
            let class_migrations = hash_classes(&*application);
            let scratch_directory = self.scratch_directory.clone();
            let cluster_version = self.context.network.accepted_peers().get_cluster_version();
            let validate = move || {
                check_features(&*application, cluster_version)?;
                validate_migrations(&*application, &scratch_directory)
            };
            self.context.tasks.run_blocking(validate).await?;
            let history = self.check_compatibility(node, &manifest, &class_migrations, is_forced).await?;
            let deployment = Deployment {
                id: manifest.get_next_id(),
                time_ms: self.context.environment.get_wall_time_ms(),
                bundle_hash,
                classes: class_migrations.into_iter().map(|(class, hashes)| (class, hashes.len())).collect(),
                rollback_to,
            };
            put_bundle(&self.archive, &deployment, bundle_json, cluster_version).await?;
            let append_deployment = |current: &mut DeploymentManifest| {
                current.migration_history = Some(history.clone());
                current.append_deployment(deployment.clone());
            };
            if try_update_manifest(&self.archive, manifest.version, append_deployment).await? {
                self.spawn_bundle_collection();
                return Ok(CreatedDeployment { deployment, shared_classes });
            }
        }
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

    fn spawn_bundle_collection(&self) {
        let archive = self.archive.clone();
        self.context.tasks.spawn(async move {
            if let Err(error) = delete_expired_bundles(&archive).await {
                tracing::warn!(%error, "cannot delete the bundles of expired deployments");
            }
        });
    }

    async fn load_bundle(
        &self,
        bundle_json: Bytes,
        manifest: &DeploymentManifest,
    ) -> Result<Arc<dyn Application>, CallError> {
        let decrypt_secret = |(name, encrypted): (&String, &String)| {
            self.security.decrypt_secret(name, encrypted).map(|value| (name.clone(), value.into()))
        };
        let secrets: Vec<_> = manifest.secrets.iter().map(decrypt_secret).collect::<Result<_, _>>()?;
        let config = self.javascript_config.clone();
        let load = move || {
            let mut bundle: Bundle = serde_json::from_slice(&bundle_json)
                .map_err(|error| reject_request(format!("invalid bundle: {error}")))?;
            bundle.variables.extend(secrets);
            load_application(&bundle, &config)
                .map_err(|error| CallError::not_applied(ErrorCode::ApplicationError, error.to_string()))
        };
        self.context.tasks.run_blocking(load).await
    }
}
