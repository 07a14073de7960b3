//! Hosts that stay alive, but cannot finish taking over a partition.

use pindb_simulation::{Operation, Settings, Step};

use crate::support::*;

#[test]
fn successor_whose_reads_hang_hands_its_partitions_over() {
    check_scenario(Settings::default(), async |world, target| {
        let path =
            format!("partitions/{}", world.simulator.objects.lock().find_partition(&target.key).unwrap());
        let breakpoint =
            world.simulator.pause_at_step(move |_, step| matches!(step, Step::Put(put) if put == path));
        world.store_faults.lock().nodes_with_hung_range_reads.extend(world.list_nodes_except(&[]));
        world.destroy_node(target.owner.node_index);
        let claimant = breakpoint.await;
        world.store_faults.lock().nodes_with_hung_range_reads = [claimant.node_index].into();
        claimant.set_paused(false);
        world.write_until_confirmed(&target.key).await;
        assert_ne!(Target::find(&target.world).owner.node_index, claimant.node_index);
    });
}

#[test]
fn idle_successor_that_never_learns_the_outcome_of_its_claim_is_replaced() {
    check_scenario(Settings::default(), async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(30_000).await;
        let breakpoint = world.simulator.pause_at_step(is_claim);
        world.destroy_node(target.owner.node_index);
        let claimant = breakpoint.await;
        world.store_faults.lock().unanswered_nodes.insert(claimant.node_index);
        claimant.set_paused(false);
        sleep_ms(2000).await;
        assert!(!claimant.get_cluster().unwrap().is_ready());
        sleep_ms(40_000).await;
        let other_node = world.get_process(world.list_nodes_except(&[claimant.node_index])[0]);
        assert!(other_node.get_cluster().unwrap().is_ready());
    });
}

#[test]
fn hosts_that_compete_for_a_partition_on_a_slow_store_do_not_all_download_it() {
    let mut settings = Settings::default();
    settings.cluster.standby_hosts = 0;
    check_scenario(settings, async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(5000).await;
        target.call_owner(Operation::Write { byte_count: 3 << 20 }).await.unwrap();
        target.archive_log().await;
        sleep_ms(30_000).await;
        world.simulator.nodes_with_large_reads.lock().clear();
        world.store_faults.lock().jitter_ms = 6000;
        world.destroy_node(target.owner.node_index);
        sleep_ms(90_000).await;
        world.store_faults.lock().jitter_ms = 0;
        world.write_until_confirmed(&target.key).await;
        let successor = Target::find(&target.world).owner.node_index;
        assert_eq!(*world.simulator.nodes_with_large_reads.lock(), [successor].into());
    });
}

fn is_claim(_: usize, step: Step<'_>) -> bool {
    matches!(step, Step::Put(path) if path.starts_with("partitions/"))
}
