//! Hosts that stay alive, but cannot finish taking over a partition.

use pindb_simulation::{Settings, Step};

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

fn is_claim(_: usize, step: Step<'_>) -> bool {
    matches!(step, Step::Put(path) if path.starts_with("partitions/"))
}
