//! The stored history of deployments, and the secrets.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::migration_history::MigrationHistory;

pub(super) const MAX_HISTORY_LENGTH: usize = 100;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DeploymentManifest {
    /// Rises with each deployment and each change of a secret.
    pub version: u64,
    /// The most recent deployments. The last is the current one.
    pub deployments: Vec<Deployment>,
    /// Values encrypted with the cluster secret, by name.
    pub secrets: BTreeMap<String, String>,
    /// Whether a cluster fork has deleted secrets, and none has been set since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_lost_secrets: bool,
    /// A node of version 0.2.0 drops this field whenever it writes the manifest, so it is never out of date.
    pub(super) migration_history: Option<MigrationHistory>,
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
    /// The share of the entities that a partial deployment has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub percent: Option<u8>,
}

impl DeploymentManifest {
    pub(super) fn get_next_id(&self) -> u64 {
        self.deployments.last().map_or(1, |current| current.id + 1)
    }

    /// The history always keeps the latest full deployment, and so does the collection of bundles.
    pub(super) fn append_deployment(&mut self, deployment: Deployment) {
        self.deployments.push(deployment);
        while self.deployments.len() > MAX_HISTORY_LENGTH {
            let is_oldest_running =
                self.get_full_deployment().map(|full| full.id) == Some(self.deployments[0].id);
            self.deployments.remove(usize::from(is_oldest_running));
        }
    }

    /// The deployment of the default export, and of the entities outside a partial deployment's share.
    pub fn get_full_deployment(&self) -> Option<&Deployment> {
        self.deployments.iter().rfind(|deployment| deployment.percent.is_none())
    }

    pub fn get_partial_deployment(&self) -> Option<&Deployment> {
        self.deployments.last().filter(|deployment| deployment.percent.is_some())
    }

    /// The full deployment, followed by the partial one.
    pub fn list_running_deployments(&self) -> impl Iterator<Item = &Deployment> {
        self.get_full_deployment().into_iter().chain(self.get_partial_deployment())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_partial_deployment_keeps_its_share_and_its_compatible_migrations() {
        let stored = serde_json::json!({
            "version": 2,
            "deployments": [
                {"id": 1, "time_ms": 5, "bundle_hash": "a", "classes": {"Flight": 1}, "rollback_to": null},
                {"id": 2, "time_ms": 6, "bundle_hash": "b", "classes": {"Flight": 2}, "rollback_to": null, "percent": 10},
            ],
            "secrets": {},
            "migration_history": {"Flight": {"hashes": [7, 8], "replaced_hashes": [], "compatible_indexes": [1]}},
        });
        let manifest: DeploymentManifest = serde_json::from_value(stored.clone()).unwrap();
        assert_eq!(serde_json::to_value(&manifest).unwrap(), stored);
        let running =
            manifest.list_running_deployments().map(|deployment| (deployment.id, deployment.percent));
        assert_eq!(Vec::from_iter(running), [(1, None), (2, Some(10))]);
        assert_eq!(
            manifest.migration_history.unwrap().get_edits("Flight").compatible_hashes,
            [(1, 8)].into()
        );
    }
}
