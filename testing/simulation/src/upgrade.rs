//! A rolling upgrade from the previous protocol version. A process of that version is this build, restricted to it.

use std::sync::Arc;
use std::time::Duration;

use pindb_archive::Archive;
use pindb_cluster::{IDENTITY_PATH, IdentityVersions};
use pindb_protocol::ProtocolVersion;
use tokio::time::{sleep, timeout};

use crate::World;
use crate::world::POLL_INTERVAL;

pub(crate) const PREVIOUS_VERSION: ProtocolVersion = ProtocolVersion::MINIMUM;

/// Returns the cluster's version, or `None` if a process with `own_version` must not start.
pub(crate) async fn read_cluster_version(
    archive: &Archive,
    own_version: ProtocolVersion,
) -> Option<ProtocolVersion> {
    let initial = IdentityVersions { format_version: PREVIOUS_VERSION, protocol_version: PREVIOUS_VERSION };
    loop {
        match archive.create_manifest(IDENTITY_PATH, initial).await {
            Ok(stored) => return (stored.format_version <= own_version).then_some(stored.protocol_version),
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Upgrades the nodes in a random order. While one of the previous version remains, it also rolls nodes back.
pub(crate) async fn upgrade_nodes(world: Arc<World>) {
    let mut random = world.simulator.fork_random();
    // A node that has never registered does not hold the cluster's version back.
    for node_index in world.list_nodes_except(&[]) {
        wait_until_registered(&world, node_index).await;
    }
    loop {
        sleep(Duration::from_millis(random.u64(..400))).await;
        let (upgraded, remaining): (Vec<usize>, Vec<usize>) = (world.list_nodes_except(&[]).into_iter())
            .partition(|&index| world.simulator.node_versions.lock()[index] == ProtocolVersion::CURRENT);
        let (candidates, version) = match random.u8(..6) {
            _ if remaining.is_empty() => return,
            0 if !upgraded.is_empty() => (upgraded, PREVIOUS_VERSION),
            _ => (remaining, ProtocolVersion::CURRENT),
        };
        let node_index = candidates[random.usize(..candidates.len())];
        world.simulator.increment_counter(if version == PREVIOUS_VERSION { "rollbacks" } else { "upgrades" });
        world.simulator.node_versions.lock()[node_index] = version;
        world.simulator.outdated_nodes.lock().remove(&node_index);
        let processes = world.simulator.list_processes();
        processes
            .iter()
            .filter(|process| process.node_index == node_index)
            .for_each(|process| process.kill());
        world.start_process(node_index);
        wait_until_registered(&world, node_index).await;
    }
}

/// Also returns if the node is destroyed.
async fn wait_until_registered(world: &World, node_index: usize) {
    let is_destroyed = || !world.list_nodes_except(&[]).contains(&node_index);
    while !is_destroyed() {
        match world.get_process(node_index).get_cluster() {
            Some(cluster) if timeout(POLL_INTERVAL, cluster.wait_until_registered()).await.is_ok() => {
                if !is_destroyed() && world.simulator.node_versions.lock()[node_index] == PREVIOUS_VERSION {
                    world.simulator.outdated_nodes.lock().insert(node_index);
                }
                return;
            }
            _ => sleep(POLL_INTERVAL).await,
        }
    }
}
