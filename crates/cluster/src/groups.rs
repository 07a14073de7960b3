//! The manifests of placement groups, which fix each group's initial partitions.

use std::collections::BTreeSet;

use pindb_archive::{Archive, ArchiveError};
use pindb_protocol::{PlacementGroup, SiteId};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::fact::Fact;
use crate::retry::{into_archive_error, retry_until_success};
use crate::routing_table::{GroupTable, MAX_ROOT_COUNT, Ownership};

const GROUP_DIRECTORY: &str = "cluster/groups";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupManifest {
    site: Option<SiteId>,
    root_count: u32,
    /// Whether every root partition has a manifest. From then on, a missing one is an error.
    pub is_initialized: bool,
}

fn format_path(group: PlacementGroup) -> String {
    format!("{GROUP_DIRECTORY}/{:016x}", group.0)
}

impl Cluster {
    /// Asks the object store, since this node may not have heard of every site. Hosts then claim the partitions of a
    /// group whose creator stopped before another node had heard of it.
    pub async fn read_placement_groups(&self) -> Result<Vec<PlacementGroup>, ArchiveError> {
        load_groups(self).await
    }
}

/// The groups that have a manifest.
pub async fn list_placement_groups(archive: &Archive) -> Result<Vec<PlacementGroup>, ArchiveError> {
    let parse_path = |path: &String| u64::from_str_radix(path.rsplit('/').next()?, 16).ok();
    Ok(archive.list_paths(GROUP_DIRECTORY).await?.iter().filter_map(parse_path).map(PlacementGroup).collect())
}

/// The paths of the group and partition manifests that were created and no longer exist. The cluster can be running,
/// so each manifest is looked for after the object that proves its creation has been seen.
pub async fn list_missing_manifests(archive: &Archive) -> Result<Vec<String>, ArchiveError> {
    let mut expected = BTreeSet::from_iter(archive.list_recorded_partitions().await?);
    for group in list_placement_groups(archive).await? {
        if let Some(manifest) =
            read_group_manifest(archive, group).await?.filter(|manifest| manifest.is_initialized)
        {
            expected.extend(GroupTable::new(group, manifest.root_count).iter().map(|entry| entry.partition));
        }
    }
    let stored = BTreeSet::from_iter(archive.list_stored_partitions().await?);
    let expected_groups = BTreeSet::from_iter(stored.iter().map(|partition| partition.group));
    let stored_groups = BTreeSet::from_iter(list_placement_groups(archive).await?);
    let group_paths = expected_groups.difference(&stored_groups).map(|&group| format_path(group));
    Ok(group_paths
        .chain(expected.difference(&stored).map(|partition| format!("partitions/{partition}")))
        .collect())
}

/// Whether the manifest of `group` records that all of its root partitions were created.
pub async fn is_group_initialized(archive: &Archive, group: PlacementGroup) -> Result<bool, ArchiveError> {
    Ok(read_group_manifest(archive, group).await?.is_some_and(|manifest| manifest.is_initialized))
}

async fn read_group_manifest(
    archive: &Archive,
    group: PlacementGroup,
) -> Result<Option<GroupManifest>, ArchiveError> {
    let manifest: Option<GroupManifest> = archive.read_manifest(&format_path(group)).await?;
    if manifest.as_ref().is_some_and(|manifest| !(1..=MAX_ROOT_COUNT).contains(&manifest.root_count)) {
        return Err(ArchiveError::Corrupt(format!("{} has an invalid root_count", format_path(group))));
    }
    Ok(manifest)
}

/// Returns the group's manifest, which is `first` if the group is new. Fails if the manifest was deleted, since another
/// `root_count` would hide the group's partitions behind empty ones.
async fn create_group_manifest(
    archive: &Archive,
    group: PlacementGroup,
    first: GroupManifest,
) -> Result<GroupManifest, ArchiveError> {
    if let Some(manifest) = read_group_manifest(archive, group).await? {
        return Ok(manifest);
    }
    if !archive.has_partitions(group).await? {
        return archive.create_manifest(&format_path(group), first).await;
    }
    // Another node may have created the group and a partition since the first read.
    read_group_manifest(archive, group).await?.ok_or_else(|| ArchiveError::NotFound(format_path(group)))
}

/// Reads a group's manifest, and adds the group to the directory.
pub(crate) async fn read_group(
    cluster: &Cluster,
    group: PlacementGroup,
) -> Result<Option<GroupManifest>, ArchiveError> {
    let manifest = read_group_manifest(&cluster.archive, group).await?;
    Ok(manifest.inspect(|manifest| publish_group(cluster, group, manifest)))
}

fn publish_group(cluster: &Cluster, group: PlacementGroup, manifest: &GroupManifest) {
    if cluster.membership.read_directory().routes().get_group(group).is_none() {
        cluster.membership.publish_facts(vec![Fact::Group { group, root_count: manifest.root_count }]);
    }
}

/// Adds the groups that no running node has announced, such as those of sites that are down. Returns all groups.
pub(crate) async fn load_groups(cluster: &Cluster) -> Result<Vec<PlacementGroup>, ArchiveError> {
    let groups = list_placement_groups(&cluster.archive).await?;
    let is_unknown = |group: &_| cluster.membership.read_directory().routes().get_group(*group).is_none();
    let unknown_groups: Vec<_> = groups.iter().copied().filter(is_unknown).collect();
    futures::future::try_join_all(unknown_groups.into_iter().map(|group| read_group(cluster, group))).await?;
    Ok(groups)
}

/// Creates the group of `site`, or the default group, unless it exists. Returns once it is initialized.
pub(crate) async fn initialize_group(cluster: &Cluster, site: Option<&SiteId>) {
    let membership = &cluster.membership;
    let config = &membership.config;
    let (group, host_count) = match site {
        Some(site) => (PlacementGroup::for_site(site.as_str()), config.initial_site_hosts),
        None => (PlacementGroup::DEFAULT, config.initial_hosts),
    };
    let root_count = host_count.saturating_mul(config.group_partitions_per_host);
    let root_count = root_count.clamp(1, MAX_ROOT_COUNT as usize) as u32;
    let path = format_path(group);
    let manifest = retry_until_success(membership, "create a placement group", || async {
        let first = GroupManifest { site: site.cloned(), root_count, is_initialized: false };
        create_group_manifest(&cluster.archive, group, first).await
    })
    .await;
    publish_group(cluster, group, &manifest);
    if manifest.is_initialized {
        return;
    }
    let has_all_routes = || {
        let directory = membership.read_directory();
        let table = directory.routes().get_group(group);
        table.is_some_and(|table| table.iter().all(|entry| entry.ownership != Ownership::Unknown))
    };
    while !has_all_routes() {
        membership.sleep_with_jitter(config.get_node_timeout()).await;
    }
    retry_until_success(membership, "mark a placement group as initialized", || async {
        let mark = |current: &GroupManifest| Ok(GroupManifest { is_initialized: true, ..current.clone() });
        cluster.archive.update_manifest(&path, mark).await.map_err(into_archive_error)
    })
    .await;
}
