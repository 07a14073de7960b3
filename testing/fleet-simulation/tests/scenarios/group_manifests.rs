//! Damage to the manifests of placement groups.

use std::time::Duration;

use pindb_fleet_simulation::Fleet;
use tokio::time::sleep;

use crate::support::run_scenario;

const REPAIR_TIMEOUT: Duration = Duration::from_secs(15);

async fn read_group_manifests(fleet: &Fleet) -> Vec<(String, Vec<u8>)> {
    let (archive, mut manifests) = (fleet.open_archive(), Vec::new());
    for path in archive.list_paths("cluster/groups").await.unwrap() {
        let content = archive.get_object(&path).await.unwrap();
        manifests.push((path, content.to_vec()));
    }
    manifests
}

#[test]
fn running_nodes_repair_deleted_and_overwritten_group_manifests() {
    run_scenario(6, 6, async |fleet| {
        fleet.crash_node(0);
        sleep(Duration::from_secs(5)).await;
        let (archive, manifests) = (fleet.open_archive(), read_group_manifests(fleet).await);
        assert_eq!(manifests.len(), 7);
        for is_deletion in [true, false] {
            for (path, _) in &manifests {
                match is_deletion {
                    true => archive.delete_object(path).await.unwrap(),
                    false => archive.put_object(path, "damaged").await.unwrap(),
                }
            }
            sleep(REPAIR_TIMEOUT).await;
            assert!(read_group_manifests(fleet).await == manifests, "is_deletion is {is_deletion}");
        }
    });
}

#[test]
fn a_restarted_cluster_repairs_the_deleted_group_manifest_of_a_site_that_is_down() {
    run_scenario(6, 6, async |fleet| {
        sleep(Duration::from_secs(5)).await;
        (0..6).for_each(|index| fleet.crash_node(index));
        let (archive, manifests) = (fleet.open_archive(), read_group_manifests(fleet).await);
        for (path, _) in &manifests {
            archive.delete_object(path).await.unwrap();
        }
        fleet.start_nodes(1..6).await;
        sleep(2 * REPAIR_TIMEOUT).await;
        assert!(read_group_manifests(fleet).await == manifests);
    });
}
