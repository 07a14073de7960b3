//! Switches this node to a deployment, and keeps a host that has missed one from running the previous code.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use pindb_runtime::{Application, CallError, DeployedCode, ErrorCode};

use super::{Deployment, DeploymentManifest, Deployments};
use crate::node::Node;
use crate::shared_manifest::SharedManifest;

/// The latest manifest version whose application a host has loaded.
const RUNNING_VERSION_TOPIC: &str = "application/running";
/// How long a host runs the previous code after another has switched. A deploy waits longer for each host's reply.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct LoadState {
    /// The manifest version that was loaded last.
    version: u64,
    /// The latest manifest version whose application does not load on this host.
    failed_version: u64,
    /// Whether the host runs no application, although one is deployed.
    is_suspended: bool,
    /// The full deployment, followed by the partial one.
    deployments: Vec<Deployment>,
    /// The code of each of `deployments`, on a host.
    bundles: Vec<LoadedBundle>,
    /// The encrypted secrets with which `bundles` were loaded.
    secrets: BTreeMap<String, String>,
}

#[derive(Clone)]
struct LoadedBundle {
    hash: String,
    json: Bytes,
    application: Arc<dyn Application>,
}

/// The bundles of the running deployments, as a peer sends them.
#[derive(Default)]
pub(crate) struct ReceivedBundles {
    pub full: Option<Bytes>,
    pub partial: Option<Bytes>,
}

impl LoadState {
    fn find_bundle(&self, deployment: &Deployment) -> Option<&LoadedBundle> {
        self.bundles.iter().find(|bundle| bundle.hash == deployment.bundle_hash)
    }

    /// The steps of a partial deployment leave the instances of the entities whose code they do not change.
    fn find_reusable_bundle(
        &self,
        manifest: &DeploymentManifest,
        deployment: &Deployment,
    ) -> Option<LoadedBundle> {
        let is_partial = self.deployments.len() > 1 || manifest.get_partial_deployment().is_some();
        self.find_bundle(deployment).filter(|_| is_partial && self.secrets == manifest.secrets).cloned()
    }
}

fn combine_bundles(manifest: &DeploymentManifest, bundles: &[LoadedBundle]) -> Option<DeployedCode> {
    let history = manifest.migration_history.clone().unwrap_or_default();
    let mut codes = manifest.list_running_deployments().zip(bundles).map(|(deployment, bundle)| {
        let get_edits = |class: &str| history.get_edits(class);
        (deployment.percent, DeployedCode::new(&bundle.application, Some(deployment.id), get_edits))
    });
    let (_, full_code) = codes.next()?;
    Some(match codes.next() {
        Some((Some(percent), partial_code)) => full_code.with_share(percent, partial_code),
        _ => full_code,
    })
}

impl Deployments {
    pub fn is_suspended(&self) -> bool {
        self.load_state.borrow().is_suspended
    }

    /// Whether the host should leave its entities to others.
    pub fn has_failed(&self) -> bool {
        let state = self.load_state.borrow();
        state.is_suspended && state.failed_version > state.version
    }

    pub(crate) fn get_loaded_version(&self) -> u64 {
        self.load_state.borrow().version
    }

    pub(crate) fn get_cached_bundle(&self, deployment: Option<&Deployment>) -> Option<Bytes> {
        Some(self.load_state.borrow().find_bundle(deployment?)?.json.clone())
    }

    /// The full deployment that this node has loaded, followed by the partial one.
    pub(crate) fn list_loaded_deployments(&self) -> Vec<Deployment> {
        self.load_state.borrow().deployments.clone()
    }

    /// Switches to the current deployment of `manifest`, unless a later version is loaded. Returns the manifest with
    /// its migration history.
    pub(crate) async fn apply_manifest(
        &self,
        mut manifest: DeploymentManifest,
        received: ReceivedBundles,
    ) -> Result<DeploymentManifest, CallError> {
        let result = self.switch_deployment(&mut manifest, received).await;
        if result.as_ref().is_err_and(|error| error.code != ErrorCode::Unavailable) {
            self.load_state.send_modify(|state| {
                state.failed_version = manifest.version.max(state.failed_version);
                state.is_suspended |= self.get_loaded_id() == 0;
            });
        }
        result.map(|()| manifest)
    }

    async fn switch_deployment(
        &self,
        manifest: &mut DeploymentManifest,
        received: ReceivedBundles,
    ) -> Result<(), CallError> {
        let version = manifest.version;
        let deployment = manifest.deployments.last().filter(|_| !self.is_native).cloned();
        let Some(deployment) = deployment.filter(|_| version > self.get_loaded_version()) else {
            return Ok(());
        };
        let mut bundles = Vec::new();
        let _guard;
        if self.runtime.is_some() {
            // No request to the object store runs under the lock, since a load from a peer must not wait for one.
            let mut contents = Vec::new();
            for (running, json) in manifest.list_running_deployments().zip([received.full, received.partial])
            {
                contents.push(match json {
                    Some(json) => json,
                    None => self.fetch_bundle(manifest, running).await?,
                });
            }
            if manifest.migration_history.is_none() {
                self.restore_migration_history(manifest).await?;
            }
            _guard = self.load_lock.lock().await;
            if version <= self.get_loaded_version() {
                return Ok(());
            }
            for (running, json) in manifest.list_running_deployments().zip(contents) {
                let reusable = self.load_state.borrow().find_reusable_bundle(manifest, running);
                let application = match reusable {
                    Some(bundle) => bundle.application,
                    None => self.load_bundle(json.clone(), manifest).await?,
                };
                bundles.push(LoadedBundle { hash: running.bundle_hash.clone(), json, application });
            }
        }
        self.load_state.send_if_modified(|state| {
            if version <= state.version {
                return false;
            }
            if let Some((runtime, code)) = self.runtime.as_ref().zip(combine_bundles(manifest, &bundles)) {
                runtime.set_code(code);
            }
            state.deployments = manifest.list_running_deployments().cloned().collect();
            (state.bundles, state.secrets) = (bundles, manifest.secrets.clone());
            (state.version, state.is_suspended) = (version, false);
            *self.class_names.write() = Some(deployment.classes.into_keys().collect());
            self.loaded_id.store(deployment.id, Ordering::Release);
            tracing::info!(deployment_id = deployment.id, "loaded the application");
            true
        });
        self.held_classes.release_before(version);
        Ok(())
    }

    /// Rebuilds the history that a node of version 0.2.0 has dropped, and stores it so that later loads need not.
    async fn restore_migration_history(&self, manifest: &mut DeploymentManifest) -> Result<(), CallError> {
        let (history, is_complete) = self.rebuild_migration_history(manifest, true).await?;
        manifest.migration_history = Some(history.clone());
        if is_complete {
            let (archive, version) = (self.archive.clone(), manifest.version);
            let insert_history = move |current: &mut DeploymentManifest| {
                if current.version == version {
                    current.migration_history.get_or_insert_with(|| history.clone());
                }
                Ok(())
            };
            self.context.tasks.spawn(async move {
                if let Err(error) = SharedManifest::Deployments.update_body(&archive, insert_history).await {
                    tracing::warn!(%error, "cannot store the rebuilt migration history");
                }
            });
        }
        Ok(())
    }
}

/// Publishes the version that this host runs, and suspends the host while it lacks one that another host runs. An
/// unreachable object store or a deployment that loads nowhere therefore stops no host.
pub(crate) async fn follow_other_hosts(node: Arc<Node>) {
    let (deployments, cluster) = (&node.deployments, &node.cluster);
    let Some(runtime) = node.runtime.as_ref().filter(|_| !deployments.is_native) else { return };
    let publish_state = async {
        let mut states = deployments.load_state.subscribe();
        loop {
            cluster.publish_version(RUNNING_VERSION_TOPIC, deployments.get_loaded_version());
            cluster.set_application_failed(deployments.has_failed());
            _ = states.changed().await;
        }
    };
    let suspend_outdated_host = async {
        let mut running_versions = cluster.watch_version(RUNNING_VERSION_TOPIC);
        let mut states = deployments.load_state.subscribe();
        running_versions.mark_changed();
        while running_versions.changed().await.is_ok() {
            let version = *running_versions.borrow_and_update();
            let attempt = states.wait_for(|state| state.version.max(state.failed_version) >= version);
            _ = tokio::time::timeout(SWITCH_TIMEOUT, attempt).await;
            deployments.load_state.send_if_modified(|state| {
                let is_outdated = state.version < version && !state.is_suspended;
                if is_outdated {
                    tracing::warn!(
                        version,
                        "refusing calls until the deployment that other hosts run is loaded"
                    );
                    runtime.clear_application();
                    state.is_suspended = true;
                }
                is_outdated
            });
        }
    };
    tokio::join!(publish_state, suspend_outdated_host);
}
