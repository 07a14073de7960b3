//! The history of the cluster's application in the bucket, and the version that this node runs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use pindb_archive::Archive;
use pindb_javascript::{Bundle, JavaScriptConfig, load_application};
use pindb_runtime::{Application, CallError, ErrorCode, Runtime, validate_migrations};
use pindb_transport::NodeContext;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::compatibility::hash_classes;
use self::migration_history::MigrationHistory;
use self::rollback::find_rollback_target;
use crate::SecurityConfig;
use crate::node::Node;
use crate::shared_manifest::{SharedManifest, convert_read_error};

mod compatibility;
mod migration_history;
mod rollback;

const MAX_HISTORY_LENGTH: usize = 100;
const MAX_SECRET_COUNT: usize = 256;
const MAX_SECRET_BYTES: usize = 16 << 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeploymentManifest {
    /// Rises with each deployment and each change of a secret.
    version: u64,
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
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Deployment {
    pub id: u64,
    pub time_ms: u64,
    /// The SHA-256 hash of the bundle, which names its object.
    pub bundle_hash: String,
    /// The number of migrations of each class.
    pub classes: BTreeMap<String, usize>,
    /// The deployment whose code a rollback restored.
    pub rollback_to: Option<u64>,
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
    /// The manifest version that was loaded last. The lock orders concurrent loads.
    loaded_version: tokio::sync::Mutex<u64>,
    /// 0 until a deployment is loaded.
    loaded_id: AtomicU64,
    /// The classes of the loaded application, if there is one. A node without the host role knows them too.
    class_names: parking_lot::RwLock<Option<BTreeSet<String>>>,
}

pub(crate) fn get_bundle_path(bundle_hash: &str) -> String {
    format!("application/bundles/{bundle_hash}")
}

fn reject_request(message: impl Into<String>) -> CallError {
    CallError::not_applied(ErrorCode::BadRequest, message)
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
            loaded_version: Default::default(),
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
        match tokio::time::timeout_at(deadline, self.load_current()).await {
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

    /// Switches this node to the current deployment, and returns the manifest's version.
    pub async fn load_current(&self) -> Result<u64, CallError> {
        let manifest = self.read_manifest().await?;
        let mut loaded_version = self.loaded_version.lock().await;
        if manifest.version > *loaded_version
            && !self.is_native
            && let Some(deployment) = manifest.deployments.last()
        {
            if let Some(runtime) = &self.runtime {
                let bundle_json = self.fetch_bundle(deployment).await?;
                let application = self.load_bundle(bundle_json, &manifest).await?;
                let history = manifest.migration_history.unwrap_or_default();
                runtime.set_edited_application(application, |class| history.get_replaced_hashes(class));
            }
            *self.class_names.write() = Some(deployment.classes.keys().cloned().collect());
            self.loaded_id.store(deployment.id, Ordering::Release);
            tracing::info!(deployment_id = deployment.id, "loaded the application");
        }
        *loaded_version = manifest.version.max(*loaded_version);
        Ok(*loaded_version)
    }

    /// Validates a bundle by loading it, then makes it the current deployment. `is_forced` accepts conflicts with
    /// existing entities.
    pub(crate) async fn create_deployment(
        &self,
        node: &Node,
        bundle_json: Bytes,
        rollback_to: Option<u64>,
        is_forced: bool,
    ) -> Result<Deployment, CallError> {
        if self.is_native {
            return Err(reject_request("this node runs an application that is compiled into its binary"));
        }
        let application = self.load_bundle(bundle_json.clone(), &self.read_manifest().await?).await?;
        let class_migrations = hash_classes(&*application);
        let classes = class_migrations.iter().map(|(class, hashes)| (class.clone(), hashes.len())).collect();
        let scratch_directory = self.scratch_directory.clone();
        self.context
            .tasks
            .run_blocking(move || validate_migrations(&*application, &scratch_directory))
            .await?;
        let bundle_hash = hex::encode(digest(&SHA256, &bundle_json));
        let time_ms = self.context.environment.get_wall_time_ms();
        let mut deployment = Deployment { id: 0, time_ms, bundle_hash, classes, rollback_to };
        loop {
            let checked_manifest = self.read_manifest().await?;
            let history =
                self.check_compatibility(node, &checked_manifest, &class_migrations, is_forced).await?;
            let bundle_path = get_bundle_path(&deployment.bundle_hash);
            self.archive.put_object(&bundle_path, bundle_json.clone()).await.map_err(convert_read_error)?;
            deployment.id = checked_manifest.get_next_id();
            let append_deployment = |manifest: &mut DeploymentManifest| {
                if manifest.get_next_id() != deployment.id {
                    return Err(CallError::not_applied(
                        ErrorCode::AlreadyExists,
                        "a concurrent deployment has this id",
                    ));
                }
                manifest.migration_history = Some(history.clone());
                manifest.deployments.push(deployment.clone());
                manifest.deployments.drain(..manifest.deployments.len().saturating_sub(MAX_HISTORY_LENGTH));
                Ok(())
            };
            match self.update_manifest(append_deployment).await {
                // The bundle must be checked against the concurrent deployment too.
                Err(error) if error.code == ErrorCode::AlreadyExists => {}
                result => return result.map(|()| deployment),
            }
        }
    }

    /// Deploys the code of deployment `id` again. Without an `id`, each rollback goes one bundle further back.
    pub(crate) async fn roll_back(
        &self,
        node: &Node,
        id: Option<u64>,
        is_forced: bool,
    ) -> Result<Deployment, CallError> {
        let history = self.read_manifest().await?.deployments;
        let target = match id {
            Some(id) => history.iter().find(|deployment| deployment.id == id),
            None => find_rollback_target(&history),
        };
        let Some(target) = target else {
            let message = match id {
                Some(_) => "the history has no such deployment",
                None => "the history has no earlier bundle that was not rolled back; name a deployment's id",
            };
            return Err(CallError::not_applied(ErrorCode::NotFound, message));
        };
        self.create_deployment(node, self.fetch_bundle(target).await?, Some(target.id), is_forced).await
    }

    pub async fn set_secret(&self, name: &str, value: &str) -> Result<(), CallError> {
        if !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
            return Err(reject_request("a secret's name can have only letters, digits and '_'"));
        }
        self.update_manifest(|manifest| {
            manifest.secrets.insert(name.into(), self.security.cluster_secret.encrypt_text(name, value));
            if name.len() + value.len() > MAX_SECRET_BYTES || manifest.secrets.len() > MAX_SECRET_COUNT {
                let message =
                    format!("the limit is {MAX_SECRET_COUNT} secrets of {MAX_SECRET_BYTES} bytes each");
                return Err(CallError::not_applied(ErrorCode::TooLarge, message));
            }
            Ok(())
        })
        .await
    }

    pub async fn delete_secret(&self, name: &str) -> Result<(), CallError> {
        let create_error =
            || CallError::not_applied(ErrorCode::NotFound, format!("no secret is named {name:?}"));
        self.update_manifest(|manifest| manifest.secrets.remove(name).map(drop).ok_or_else(create_error))
            .await
    }

    async fn update_manifest(
        &self,
        mut change: impl FnMut(&mut DeploymentManifest) -> Result<(), CallError>,
    ) -> Result<(), CallError> {
        let change = |manifest: &mut DeploymentManifest| {
            manifest.version += 1;
            change(manifest)
        };
        SharedManifest::Deployments.update_body(&self.archive, change).await.map(drop)
    }

    async fn fetch_bundle(&self, deployment: &Deployment) -> Result<Bytes, CallError> {
        let path = get_bundle_path(&deployment.bundle_hash);
        let bundle_json = self.archive.get_object(&path).await.map_err(convert_read_error)?;
        if hex::encode(digest(&SHA256, &bundle_json)) != deployment.bundle_hash {
            return Err(CallError::not_applied(
                ErrorCode::Internal,
                format!("object {path} does not match its hash"),
            ));
        }
        Ok(bundle_json)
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
