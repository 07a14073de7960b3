//! Refuses a deployment that the cluster's existing entities could not follow.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use pindb_protocol::EntityKey;
use pindb_runtime::{Application, CallError, ErrorCode, hash_migrations};
use tokio::time::Instant;

use super::migration_history::{ClassMigrations, MigrationHistory};
use super::{Deployment, DeploymentManifest, DeploymentOptions, Deployments, HoldClasses, reject_request};
use crate::node::Node;
use crate::node_queries::QueryReplies;
use crate::routes::find_first_entity;
use crate::shared_manifest::convert_read_error;

/// A listing fails while a partition has no owner, as during a failover or right after the cluster's start.
const LISTING_TIMEOUT: Duration = Duration::from_secs(20);
const LISTING_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_BUNDLE_LOADS: usize = 4;
/// An empty object marks each deployment that version 0.4.0 forced while a node of 0.2.0 could still drop the history.
const MARKER_DIRECTORY: &str = "application/forced";

fn format_marker_path(deployment_id: u64) -> String {
    format!("{MARKER_DIRECTORY}/{deployment_id}")
}

pub(super) fn hash_classes(application: &dyn Application) -> ClassMigrations {
    application
        .list_classes()
        .iter()
        .map(|class| (class.name.clone(), hash_migrations(&class.migrations)))
        .collect()
}

/// Returns an entity of `class`, if it has one. `conflict` is the reason to ask.
pub(super) async fn find_conflicting_entity(
    node: &Node,
    class: &str,
    conflict: &str,
) -> Result<Option<EntityKey>, CallError> {
    let deadline = Instant::now() + LISTING_TIMEOUT;
    loop {
        match find_first_entity(node, class).await {
            Ok(key) => return Ok(key),
            Err(_) if Instant::now() < deadline => tokio::time::sleep(LISTING_RETRY_INTERVAL).await,
            Err(error) => {
                let message =
                    format!("cannot tell whether class {class} has entities ({error}), and {conflict}");
                return Err(CallError { message, ..error });
            }
        }
    }
}

/// Fails with each of `conflicts` whose class has an entity.
async fn check_classes_are_empty(node: &Node, conflicts: &BTreeMap<String, String>) -> Result<(), CallError> {
    let lookups = conflicts.iter().map(|(class, conflict)| find_conflicting_entity(node, class, conflict));
    let problems: String = (try_join_all(lookups).await?.into_iter().zip(conflicts.values()))
        .filter_map(|(key, conflict)| Some(format!("{conflict}. The class has entities such as {}. ", key?)))
        .collect();
    if problems.is_empty() {
        return Ok(());
    }
    let message = format!("{problems}`pindb deploy` and `pindb rollback` proceed with --force");
    Err(CallError::not_applied(ErrorCode::IncompatibleDeployment, message))
}

/// Fails unless the classes of `conflicts` have no entity. If they have none, their requests wait for the deployment.
async fn hold_empty_classes(
    node: &Node,
    conflicts: &BTreeMap<String, String>,
    manifest_version: u64,
) -> Result<(), CallError> {
    // A class with entities is never held.
    check_classes_are_empty(node, conflicts).await?;
    let hold =
        HoldClasses { id: rand::random(), classes: conflicts.keys().cloned().collect(), manifest_version };
    let QueryReplies { replies, failures } = node.query_all_nodes(&hold).await;
    let busy_class = replies.into_values().flatten().next();
    let mut result = match busy_class.and_then(|class| conflicts.get(&class)) {
        Some(conflict) => Err(CallError::not_applied(
            ErrorCode::IncompatibleDeployment,
            format!(
                "{conflict}. The class has calls in progress or open WebSockets, which may create entities; repeat the command once they have ended"
            ),
        )),
        None => check_classes_are_empty(node, conflicts).await,
    };
    if let Some((node_id, reason)) =
        failures.iter().find(|(node_id, _)| node.cluster.is_host_running(node_id))
    {
        let message =
            format!("cannot keep host {node_id} from creating entities of a changed class: {reason}");
        result = result.and(Err(CallError::not_applied(ErrorCode::Unavailable, message)));
    }
    if result.is_err() {
        node.query_all_nodes(&HoldClasses { classes: Default::default(), ..hold }).await;
    }
    result
}

/// Fails unless an entity can move between the full deployment and `application` in both directions.
pub(super) fn check_partial_deployment(
    manifest: &DeploymentManifest,
    history: &MigrationHistory,
    application: &dyn Application,
) -> Result<(), CallError> {
    let Some(full) = manifest.get_full_deployment() else {
        return Err(reject_request("the first deployment cannot be partial"));
    };
    let refuse_change = |change: String| {
        let message = format!(
            "a partial deployment keeps the classes and migrations of deployment {}, and adds only compatible \
             migrations, but {change}; deploy that change to all entities",
            full.id
        );
        Err(CallError::not_applied(ErrorCode::IncompatibleDeployment, message))
    };
    let classes = hash_classes(application);
    if let Some(name) = full.classes.keys().find(|name| !classes.contains_key(*name)) {
        return refuse_change(format!("the code lacks the class {name}"));
    }
    for class in application.list_classes() {
        let name = &class.name;
        let Some(&deployed_count) = full.classes.get(name) else {
            return refuse_change(format!("the class {name} is new"));
        };
        let is_changed = |index: &usize| classes[name].get(*index) != history.get_hashes(name).get(*index);
        if let Some(index) = (0..deployed_count).find(is_changed) {
            return refuse_change(format!("{name}.migrations[{index}] differs or is missing"));
        }
        let mut added_indexes = deployed_count..class.migrations.len();
        if let Some(index) = added_indexes.find(|index| !class.compatible_migrations.contains(index)) {
            return refuse_change(format!("{name}.migrations[{index}] is not {{ sql, compatible: true }}"));
        }
    }
    Ok(())
}

impl Deployments {
    pub(super) async fn read_migration_history(
        &self,
        manifest: &DeploymentManifest,
        is_forced: bool,
    ) -> Result<MigrationHistory, CallError> {
        match &manifest.migration_history {
            Some(history) => Ok(history.clone()),
            None => Ok(self.rebuild_migration_history(manifest, is_forced).await?.0),
        }
    }

    /// Returns the migration history after `classes` have replaced the current deployment of `manifest`.
    ///
    /// A host that starts during the hold may still create an entity, which then fails the runtime's check of its hashes.
    pub(super) async fn check_compatibility(
        &self,
        node: &Node,
        manifest: &DeploymentManifest,
        classes: &ClassMigrations,
        DeploymentOptions { is_forced, is_dry_run, .. }: DeploymentOptions,
    ) -> Result<MigrationHistory, CallError> {
        let mut history = self.read_migration_history(manifest, is_forced).await?;
        if is_forced {
            history.accept_edits();
        } else if let Some(current) = manifest.deployments.last() {
            let conflicts = history.list_conflicts(&current.classes, classes);
            if is_dry_run {
                check_classes_are_empty(node, &conflicts).await?;
            } else if !conflicts.is_empty() {
                hold_empty_classes(node, &conflicts, manifest.version).await?;
            }
            conflicts.keys().for_each(|class| history.discard_class(class));
        }
        history.record_deployment(classes);
        Ok(history)
    }

    /// Replays the deployments of a manifest that version 0.2.0 wrote last. Also returns whether the current one
    /// has loaded.
    pub(super) async fn rebuild_migration_history(
        &self,
        manifest: &DeploymentManifest,
        is_forced: bool,
    ) -> Result<(MigrationHistory, bool), CallError> {
        let mut deployments: Vec<_> = manifest.deployments.iter().collect();
        let marker_paths = self.archive.list_paths(MARKER_DIRECTORY).await.map_err(convert_read_error)?;
        let was_forced = |deployment: &Deployment| marker_paths.contains(&format_marker_path(deployment.id));
        deployments.dedup_by(|later, earlier| later.bundle_hash == earlier.bundle_hash && !was_forced(later));
        let loads: Vec<_> =
            deployments.iter().map(|deployment| self.hash_deployment(deployment, manifest)).collect();
        let results: Vec<_> = stream::iter(loads).buffered(MAX_CONCURRENT_BUNDLE_LOADS).collect().await;
        let (mut history, is_complete) =
            (MigrationHistory::default(), results.last().is_some_and(Result::is_ok));
        for (index, result) in results.into_iter().enumerate() {
            match result {
                Ok(classes) => {
                    history.record_unchecked_deployment(&classes);
                    if was_forced(deployments[index]) {
                        history.accept_edits();
                    }
                }
                // An old bundle may need a secret that has since been deleted.
                Err(error)
                    if error.code != ErrorCode::Unavailable
                        && (is_forced || index + 1 < deployments.len()) => {}
                Err(error) => {
                    let message = format!(
                        "cannot compare the migrations with those of deployment {}; --force deploys regardless: {error}",
                        deployments[index].id
                    );
                    return Err(CallError { message, ..error });
                }
            }
        }
        Ok((history, is_complete))
    }

    async fn hash_deployment(
        &self,
        deployment: &Deployment,
        manifest: &DeploymentManifest,
    ) -> Result<ClassMigrations, CallError> {
        Ok(hash_classes(&*self.load_bundle(self.fetch_bundle(manifest, deployment).await?, manifest).await?))
    }
}
