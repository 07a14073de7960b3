//! Makes the checks of a deployment, and changes nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use pindb_runtime::CallError;
use pindb_runtime::query::MigrationTrial;

use super::compatibility::{find_conflicting_entity, hash_classes};
use super::{DeploymentOptions, Deployments};
use crate::node::Node;

impl Deployments {
    /// Returns, by class, the migrations to try on the entities, and the deployed classes with entities that the code lacks.
    pub(crate) async fn check_deployment(
        &self,
        node: &Node,
        bundle_json: Bytes,
        options: DeploymentOptions,
    ) -> Result<(BTreeMap<String, MigrationTrial>, Vec<String>), CallError> {
        let options = DeploymentOptions { is_dry_run: true, ..options };
        let manifest = self.read_manifest().await?;
        let application = self.validate_bundle(&manifest, self.prepare_upload(bundle_json), options).await?;
        let history =
            self.check_compatibility(node, &manifest, &hash_classes(&*application), options).await?;
        let trials = application.list_classes().iter().map(|class| {
            (
                class.name.clone(),
                MigrationTrial::new(class.migrations.clone(), history.get_edits(&class.name)),
            )
        });
        let (trials, mut missing_classes): (BTreeMap<_, _>, _) = (trials.collect(), Vec::new());
        let deployed_classes = manifest.deployments.last().map(|current| &current.classes);
        for class in deployed_classes.into_iter().flat_map(BTreeMap::keys) {
            if !trials.contains_key(class)
                && find_conflicting_entity(node, class, "the code lacks it").await?.is_some()
            {
                missing_classes.push(class.clone());
            }
        }
        Ok((trials, missing_classes))
    }
}
