//! Damage to the manifests of placement groups.

use std::time::Duration;

use pindb_fleet_simulation::Fleet;
use tokio::time::sleep;

use crate::support::{assert_within, is_converged, run_scenario};

async fn read_group_manifests(fleet: &Fleet) -> Vec<(String, Vec<u8>)> {
    let (archive, mut manifests) = (fleet.open_archive(), Vec::new());
    for path in archive.list_paths("cluster/groups").await.unwrap() {
        let content = archive.get_object(&path).await.unwrap();
        manifests.push((path, content.to_vec()));
    }
    manifests
}

#[test]
fn a_restarted_cluster_recreates_no_deleted_group_manifest_and_serves_after_their_repair() {
    run_scenario(6, 6, async |fleet| {
        sleep(Duration::from_secs(5)).await;
        (0..6).for_each(|index| fleet.crash_node(index));
        let (archive, manifests) = (fleet.open_archive(), read_group_manifests(fleet).await);
        assert_eq!(manifests.len(), 7);
        for (path, _) in &manifests {
            archive.delete_object(path).await.unwrap();
        }
        fleet.start_nodes(0..6).await;
        sleep(Duration::from_secs(30)).await;
        assert!(read_group_manifests(fleet).await.is_empty());
        for (path, content) in &manifests {
            archive.repair_manifest(path, content.clone().into()).await.unwrap();
        }
        assert_within(fleet, 60, "the start after the repair", is_converged).await;
        assert!(read_group_manifests(fleet).await == manifests);
    });
}
