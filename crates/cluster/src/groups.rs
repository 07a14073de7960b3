//! The manifests of placement groups, which fix each group's initial partitions.

use pindb_archive::{Archive, ArchiveError};
use pindb_protocol::{PlacementGroup, SiteId};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::fact::Fact;
use crate::retry::{into_archive_error, retry_until_success};
use crate::routing_table::{MAX_ROOT_COUNT, Ownership};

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
    /// Asks the object store, since this node may not have heard of every site.
    pub async fn read_placement_groups(&self) -> Result<Vec<PlacementGroup>, ArchiveError> {
        list_placement_groups(&self.archive).await
    }
}

/// The groups that have a manifest.
pub async fn list_placement_groups(archive: &Archive) -> Result<Vec<PlacementGroup>, ArchiveError> {
    let parse_path = |path: &String| u64::from_str_radix(path.rsplit('/').next()?, 16).ok();
    Ok(archive.list_paths(GROUP_DIRECTORY).await?.iter().filter_map(parse_path).map(PlacementGroup).collect())
}

/// Reads a group's manifest, and adds the group to the directory.
pub(crate) async fn read_group(
    cluster: &Cluster,
    group: PlacementGroup,
) -> Result<Option<GroupManifest>, ArchiveError> {
    let manifest: Option<GroupManifest> = cluster.archive.read_manifest(&format_path(group)).await?;
    if manifest.as_ref().is_some_and(|manifest| !(1..=MAX_ROOT_COUNT).contains(&manifest.root_count)) {
        return Err(ArchiveError::Corrupt(format!("{} has an invalid root_count", format_path(group))));
    }
    Ok(manifest.inspect(|manifest| publish_group(cluster, group, manifest)))
}

fn publish_group(cluster: &Cluster, group: PlacementGroup, manifest: &GroupManifest) {
    if cluster.membership.read_directory().routes().get_group(group).is_none() {
        cluster.membership.publish_facts(vec![Fact::Group { group, root_count: manifest.root_count }]);
    }
}

/// Adds the groups that no running node has announced, such as those of sites that are down.
pub(crate) async fn load_groups(cluster: &Cluster) -> Result<(), ArchiveError> {
    let groups = list_placement_groups(&cluster.archive).await?;
    let is_unknown = |group: &_| cluster.membership.read_directory().routes().get_group(*group).is_none();
    let unknown_groups: Vec<_> = groups.into_iter().filter(is_unknown).collect();
    futures::future::try_join_all(unknown_groups.into_iter().map(|group| read_group(cluster, group))).await?;
    Ok(())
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
        match cluster.archive.read_manifest(&path).await? {
            Some(manifest) => Ok(manifest),
            None => cluster.archive.create_manifest(&path, first).await,
        }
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
