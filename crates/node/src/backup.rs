//! Copies a cluster's bucket, running or not, into a backup that no node can start on.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream};
use pindb_api::{SharedManifest, check_secrets, find_bundle_problems};
use pindb_archive::{Archive, VerificationReport};
use pindb_cluster::{PINS_PATH, is_group_initialized, list_missing_manifests, list_placement_groups};
use pindb_protocol::{PlacementGroup, ProtocolVersion};
use pindb_replication::DECISIONS_PATH;
use serde::de::IgnoredAny;

use crate::NodeConfig;
use crate::identity::{BucketIdentity, CopyState, IDENTITY_PATH, read_identity, update_identity};
use crate::message_cut::{MessageCut, describe_crossing_deliveries};

/// Each pass copies less than the one before, so the cluster changes less during it.
const MAX_COPY_PASSES: usize = 4;

/// The manifests of settings that a fork keeps.
pub(crate) const INHERITED_PATHS: [&str; 3] =
    [SharedManifest::Deployments.get_path(), SharedManifest::Quarantine.get_path(), PINS_PATH];
/// The manifests that have version records, apart from the nodes' registrations.
pub(crate) const SETTING_PATHS: [&str; 5] = [
    INHERITED_PATHS[0],
    INHERITED_PATHS[1],
    INHERITED_PATHS[2],
    SharedManifest::Tokens.get_path(),
    DECISIONS_PATH,
];
/// The other manifests that are in no directory.
const ROOT_PATHS: [&str; 2] = [IDENTITY_PATH, "upgrade-time"];
/// A fork deletes or replaces the objects with these prefixes.
const TRANSIENT_PREFIXES: [&str; 4] =
    ["application/cron-ticks", "cluster/boots/", "cluster/coordinators/", "recovery/relays/"];
const CONCURRENT_READS: usize = 32;

/// Receives the progress of a backup or a fork.
pub trait CopyProgress {
    fn add_copied_bytes(&self, byte_count: u64);
    fn set_verified_partitions(&self, verified_count: usize, total_count: usize);
}

/// Makes `archive` ignore its records if it is a copy by 0.3.0, and returns whether it is. That version stores no nonce,
/// and copies the records of upgraded nodes after their manifests.
pub async fn ignore_unordered_records(archive: &Archive) -> bool {
    let identity = read_identity(archive).await.ok().flatten();
    let is_unordered =
        identity.is_some_and(|identity| identity.copy_state.is_some() && identity.copy_nonce.is_none());
    if is_unordered {
        archive.ignore_records();
    }
    is_unordered
}

/// Whether another tool has copied `archive` to the location in `config`, as its identity shows or the user has declared.
pub(crate) async fn is_copied_bucket(archive: &Archive, config: &NodeConfig) -> bool {
    let identity =
        read_identity(archive).await.ok().flatten().filter(|identity| identity.copy_state.is_none());
    // The nodes of a converted cluster record either of two locations, and a copy of one of its buckets is refused.
    let is_converted = |identity: &BucketIdentity| {
        identity.conversion.as_ref().is_some_and(|target| target.is_configured(&config.object_store))
    };
    let location = identity.filter(|identity| !is_converted(identity)).and_then(|identity| identity.location);
    archive.has_relaxed_records()
        || location.is_some_and(|location| location != config.object_store.format_location())
}

/// Relaxes the records of `archive` if another tool has copied it to the location in `config`, and returns whether one has.
/// Such a tool may copy a record after its manifest.
pub async fn relax_copied_records(archive: &Archive, config: &NodeConfig) -> bool {
    let is_copy = is_copied_bucket(archive, config).await;
    if is_copy {
        archive.relax_records();
    }
    is_copy
}

/// Copies `source` into `target`, which must be empty or hold an incomplete backup of the same cluster. The backup is
/// complete if the returned report is acceptable with `accepts_damaged_history`. `accepts_loss` accepts a source that
/// is another tool's copy and cannot be shown to be complete, and a cluster whose messages cannot be paused.
pub async fn back_up_bucket(
    source: &Archive,
    config: &NodeConfig,
    target: &Archive,
    accepts_damaged_history: bool,
    accepts_loss: bool,
    has_waited_for_hosts: bool,
    progress: &impl CopyProgress,
) -> anyhow::Result<VerificationReport> {
    let identity =
        read_identity(source).await?.context("the bucket in the configuration holds no cluster")?;
    identity.check_access(&config.security)?;
    ensure!(
        matches!(identity.copy_state, None | Some(CopyState::Backup)),
        "the bucket in the configuration holds an incomplete backup or fork"
    );
    ignore_unordered_records(source).await;
    let is_ordered = !relax_copied_records(source, config).await;
    let is_live = identity.copy_state.is_none();
    let pauses_messages = has_waited_for_hosts && is_ordered && is_live;
    // Earlier nodes cannot pause, so only the fork refuses their copy.
    let requires_cut = pauses_messages && identity.protocol_version >= ProtocolVersion::V5;
    let mut incomplete = identity;
    incomplete.set_copy_state(CopyState::IncompleteBackup);
    let stored = read_identity(target).await?;
    let is_rerun = stored.is_some();
    target.set_write_fence(IDENTITY_PATH, stored.as_ref());
    let stored = match stored {
        Some(stored) => stored,
        None => {
            // The directory marker that a provider's console creates for the prefix has an empty path.
            ensure!(
                target.list_paths("").await?.iter().all(String::is_empty),
                "the destination is not empty; use another --prefix"
            );
            target.create_manifest(IDENTITY_PATH, incomplete.clone()).await?
        }
    };
    ensure!(
        stored.copy_state == incomplete.copy_state && stored.cluster_id == incomplete.cluster_id,
        "the destination already holds {}cluster {}; use another --bucket or --prefix",
        if stored.copy_state.is_some() { "a copy of " } else { "" },
        stored.cluster_id
    );
    target.set_write_fence(IDENTITY_PATH, Some(&stored));
    update_identity(target, |identity| *identity = incomplete.clone()).await?;
    target.set_write_fence(IDENTITY_PATH, Some(&incomplete));
    if is_rerun {
        // The earlier run may have copied another backup of the cluster, or an object that was deleted since.
        if let Some(path) = source.delete_obsolete_copies(target, IDENTITY_PATH).await? {
            bail!("the destination holds {path}, which is not part of this backup; use another --prefix");
        }
    }
    let mut report = VerificationReport::default();
    for pass_number in 1..=MAX_COPY_PASSES {
        source.replace_damaged_copies(target, &report.problems).await?;
        let report_progress = |byte_count| progress.add_copied_bytes(byte_count);
        let cut = match pauses_messages {
            true => Some(MessageCut::copy_objects(source, config, target, report_progress).await?),
            false => source.copy_objects(target, IDENTITY_PATH, report_progress).await.map(|()| None)?,
        };
        // The cluster may have been upgraded or have changed its secret during the copy.
        let mut complete = read_identity(source).await?.context("the cluster's identity was deleted")?;
        complete.set_copy_state(CopyState::Backup);
        if !is_ordered {
            target.delete_version_records(&INHERITED_PATHS).await?;
        }
        let problems = target.reconcile_copy(is_ordered, accepts_loss).await?;
        report = verify_copy(target, problems, progress).await?;
        // Until the last pass, the damage may be only in the copy.
        if report.is_acceptable(accepts_damaged_history && pass_number == MAX_COPY_PASSES) {
            const ROTATION_ADVICE: &str = "the backup cannot be restored with --config, since the cluster secret was \
                rotated; run the command again with the current node.toml";
            complete.check_access(&config.security).context(ROTATION_ADVICE)?;
            if is_live {
                check_secrets(target, &config.security).await.context(ROTATION_ADVICE)?;
            }
            if let Some(cut) = cut {
                complete.is_message_cut = cut.is_consistent(target).await?;
            }
            if let Some(risk) = describe_crossing_deliveries(&complete, &report).filter(|_| requires_cut) {
                if pass_number < MAX_COPY_PASSES {
                    continue;
                }
                ensure!(
                    accepts_loss,
                    "not every host has paused its messages, so {risk}; check `pindb status` and run the command again, or \
                     add --accept-loss"
                );
            }
            update_identity(target, |identity| *identity = complete.clone()).await?;
            break;
        }
    }
    Ok(report)
}

/// Restores every entity of a reconciled copy. The report includes `known_problems`.
pub(crate) async fn verify_copy(
    archive: &Archive,
    known_problems: Vec<String>,
    progress: &impl CopyProgress,
) -> anyhow::Result<VerificationReport> {
    let mut report =
        archive.verify_contents(|count, total| progress.set_verified_partitions(count, total)).await?;
    report.problems.extend(known_problems);
    report.problems.extend(find_manifest_problems(archive, &TRANSIENT_PREFIXES).await?);
    let groups: BTreeSet<PlacementGroup> = list_placement_groups(archive).await?.into_iter().collect();
    let partitioned_groups = archive.list_root_partitions().await?.iter().map(|root| root.group).collect();
    for &group in groups.symmetric_difference(&partitioned_groups) {
        // The first node of a site can stop before any host has created a partition of the site's group.
        if groups.contains(&group) && matches!(is_group_initialized(archive, group).await, Ok(false)) {
            continue;
        }
        let missing = if groups.contains(&group) { "partition" } else { "group" };
        report.problems.push(format!("placement group {:016x} has no {missing} manifest", group.0));
    }
    if report.partition_count == 0 {
        report.problems.push("the copy holds no partition".into());
    }
    Ok(report)
}

/// Describes the missing or damaged objects that hold no entity data, but that a cluster needs.
pub async fn find_metadata_problems(archive: &Archive) -> anyhow::Result<Vec<String>> {
    find_manifest_problems(archive, &[]).await
}

async fn find_manifest_problems(
    archive: &Archive,
    excluded_prefixes: &[&str],
) -> anyhow::Result<Vec<String>> {
    let mut problems = find_partition_problems(archive).await?;
    problems.extend(find_bundle_problems(archive).await?);
    let mut recorded_paths = BTreeSet::from_iter(archive.list_recorded_manifests().await?);
    recorded_paths.extend(ROOT_PATHS.into_iter().chain(SETTING_PATHS).map(String::from));
    let mut paths = BTreeSet::from_iter(archive.list_manifest_paths().await?);
    paths.extend(recorded_paths.iter().cloned());
    paths.retain(|path| !excluded_prefixes.iter().any(|prefix| path.starts_with(prefix)));
    // `find_bundle_problems` has read it.
    paths.remove(SharedManifest::Deployments.get_path());
    let read_manifest = async |path: String| match recorded_paths.contains(&path) {
        true => (archive.read_checked_manifest(&path).await, path),
        false => (archive.read_manifest::<IgnoredAny>(&path).await, path),
    };
    let mut results = stream::iter(paths).map(read_manifest).buffered(CONCURRENT_READS);
    while let Some((result, path)) = results.next().await {
        match result {
            Ok(None) if path == IDENTITY_PATH => problems.push(format!("object {path} does not exist")),
            Ok(_) => {}
            Err(error) if error.is_damage() => problems.push(error.to_string()),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(problems)
}

/// Describes the damage that can hide a partition from a listing.
pub async fn find_partition_problems(archive: &Archive) -> anyhow::Result<Vec<String>> {
    match list_missing_manifests(archive).await {
        Err(error) if error.is_damage() => Ok(vec![error.to_string()]),
        paths => Ok(paths?.iter().map(|path| format!("object {path} does not exist")).collect()),
    }
}
