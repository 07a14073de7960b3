//! Makes the checks of a deployment, and changes nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use pindb_runtime::CallError;
use pindb_runtime::query::MigrationTrial;

use super::compatibility::hash_classes;
use super::{DeploymentOptions, Deployments};
use crate::node::Node;

impl Deployments {
    /// Returns, by class, the migrations to try on the entities.
    pub(crate) async fn check_deployment(
        &self,
        node: &Node,
        bundle_json: Bytes,
        options: DeploymentOptions,
    ) -> Result<BTreeMap<String, MigrationTrial>, CallError> {
        let options = DeploymentOptions { is_dry_run: true, ..options };
        let manifest = self.read_manifest().await?;
        let application = self.validate_bundle(&manifest, bundle_json, options).await?;
        let history =
            self.check_compatibility(node, &manifest, &hash_classes(&*application), options).await?;
        let trials = application.list_classes().iter().map(|class| {
            (
                class.name.clone(),
                MigrationTrial::new(class.migrations.clone(), history.get_edits(&class.name)),
            )
        });
        Ok(trials.collect())
    }
}
