//! Damages the data files of every relay at once, just after a write. That exceeds P1, but R2 must repair or detect it.

use std::time::Duration;

use fastrand::Rng;
use pindb_replication::{accept_loss, list_blocked_recoveries};
use tokio::time::sleep;

use crate::World;

/// Longer than a recovery takes if no relay reports its damage.
const RECOVERY_PERIOD: Duration = Duration::from_secs(8);

pub(crate) async fn damage_relay_files(world: &World, mut random: Rng) {
    *world.traffic.lock() = Some(world.settings.compute_sustainable_traffic());
    world.wait_until_available().await;
    sleep(Duration::from_millis(random.u64(..3000))).await;
    *world.traffic.lock() = None;
    world.wait_until_queues_drain().await;
    sleep(Duration::from_secs(1)).await;

    let (nodes, key) = (world.list_nodes_except(&[]), &world.keys[random.usize(..world.keys.len())]);
    let copy_disks = || Vec::from_iter(nodes.iter().map(|&index| world.get_disk(index).copy_disk()));
    let earlier_disks = copy_disks();
    if let Some((owner, _, relays)) = world.find_owner(key) {
        world.network_faults.lock().separate_nodes(&[owner], &relays[..(relays.len() - 1) / 2]);
    }
    world.write_until_confirmed(key).await;
    // After a power loss, only the last frame has a mirror. A killed process also leaves the end of its frames.
    let (is_power_loss, sector_outcome) = (random.bool(), random.u64(..));
    for &index in &nodes {
        world.get_process(index).kill();
        if is_power_loss {
            // Every unsynced sector has the same outcome, so that no relay covers for the others.
            world.get_disk(index).lose_power(|| sector_outcome);
        }
    }
    world.clear_faults();
    let (intact_disks, sector_count) = (copy_disks(), if is_power_loss { 1 } else { usize::MAX });
    for (&index, earlier_disk) in nodes.iter().zip(&earlier_disks) {
        world.damage_disk(index, |disk| disk.revert_last_sectors("data-", earlier_disk, sector_count));
        world.start_process(index);
    }
    sleep(RECOVERY_PERIOD).await;
    // Relays that report the damage can block a recovery, so an operator puts the disks back.
    if world.simulator.get_count("relay_corruptions") > 0 {
        world.simulator.increment_counter("detected_file_damage");
        for (&index, disk) in nodes.iter().zip(intact_disks) {
            world.cut_power(index);
            world.replace_disk(index, disk);
        }
        nodes.iter().for_each(|&index| world.start_process(index));
        sleep(RECOVERY_PERIOD).await;
        // Those disks lack the logs that were opened meanwhile. Such a log has no commit, or the checker reports its loss.
        let process = world.get_process(nodes[0]);
        for report in
            list_blocked_recoveries(&process.context, &process.archive).await.expect("the store works")
        {
            accept_loss(&process.archive, report.log_id).await.expect("the store works");
        }
    }
}
