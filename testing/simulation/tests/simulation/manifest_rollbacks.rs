//! Another program undoes a claim before its owner has raised the epoch record.

use pindb_simulation::{Settings, Step, World};

use crate::support::*;

fn format_manifest_path(world: &World, target: &Target) -> String {
    format!("partitions/{}", world.simulator.objects.lock().find_partition(&target.key).unwrap())
}

#[test]
pub fn claim_is_rolled_back_after_its_owner_has_acknowledged_a_write() {
    for restarts_all_nodes in [true, false] {
        check_scenario(Settings::default(), async |world, target| {
            *world.traffic.lock() = None;
            world.store_faults.lock().fails_epoch_raises = true;
            world.destroy_node(target.owner.node_index);
            world.write_until_confirmed(&target.key).await;
            let successor = Target::find(&target.world).owner.node_index;
            let stopped_nodes =
                if restarts_all_nodes { world.list_nodes_except(&[]) } else { vec![successor] };
            stopped_nodes.iter().for_each(|&node_index| world.cut_power(node_index));
            let path = format_manifest_path(world, target);
            assert!(world.roll_back_claim(&path).await);
            world.store_faults.lock().fails_epoch_raises = false;
            stopped_nodes.iter().for_each(|&node_index| world.start_process(node_index));

            // The claim is either stored again, or missed until an operator puts it back. The checkers require its write.
            tokio::select! {
                biased;
                () = sleep_ms(20_000) => {}
                () = async { world.remove_destroyed_nodes().await; std::future::pending().await } => {}
            }
            world.undo_rollback(&path).await;
            world.heal_and_check().await;
        });
    }
}

#[test]
fn successor_dies_between_its_reservation_and_its_claim() {
    check_scenario(Settings::default(), async |world, target| {
        let path = format_manifest_path(world, target).replace("partitions/", "epochs/");
        let breakpoint =
            world.simulator.pause_at_step(move |_, step| matches!(step, Step::Put(put) if put == path));
        world.destroy_node(target.owner.node_index);
        world.destroy_node(breakpoint.await.node_index);
        let start_time = world.simulator.get_time();
        world.write_until_confirmed(&target.key).await;
        assert!((world.simulator.get_time() - start_time).as_secs() < 5);
    });
}
