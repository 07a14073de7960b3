//! Moves and splits that wait for the object store.

use std::sync::Arc;

use pindb_cluster::PinTarget;
use pindb_simulation::{Operation, Process, RuntimeSettings, Settings, Step, World};

use crate::standby_support::check_standby_scenario;
use crate::support::*;

fn create_runtime_settings() -> Settings {
    let runtime =
        RuntimeSettings { host: Default::default(), request_memory_bytes: 256 << 20, read_fraction: 0.5 };
    Settings { runtime: Some(runtime), ..Settings::default() }
}

fn format_manifest_path(target: &Target) -> String {
    format!("partitions/{}", target.world.simulator.objects.lock().find_partition(&target.key).unwrap())
}

async fn drain_owner(target: &Target) {
    let node_id = target.owner.context.instance.node_id.clone();
    let drain = target
        .owner
        .run_on_cluster(async move |cluster| cluster.set_node_drained(&node_id, true).await.is_ok());
    assert_eq!(drain.await, Some(true));
}

fn pause_owner_at_manifest_put(target: &Target) -> impl Future<Output = Arc<Process>> {
    let (path, owner_index) = (format_manifest_path(target), target.owner.node_index);
    target.world.simulator.pause_at_step(move |node_index, step| {
        node_index == owner_index && matches!(step, Step::Put(put) if put == path)
    })
}

#[test]
fn former_owner_answers_nothing_while_its_move_waits_for_the_object_store() {
    check_scenario(create_runtime_settings(), async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(3000).await;
        target.call_owner(WRITE).await.unwrap();
        let (path, owner_index) = (format_manifest_path(target), target.owner.node_index);
        let claim = world.simulator.pause_at_step(move |node_index, step| {
            node_index != owner_index && matches!(step, Step::Put(put) if put == path)
        });
        drain_owner(target).await;
        let successor = claim.await;
        world.store_faults.lock().error_fraction = 1.0;
        successor.set_paused(false);
        sleep_ms(30_000).await;
        target.assert_owner_answers_none(&[WRITE, Operation::ReadOnlyCall]).await;
        world.store_faults.lock().error_fraction = 0.0;
        world.write_until_confirmed(&target.key).await;
        target.assert_owner_answers_none(&[Operation::ReadOnlyCall]).await;
        assert!(!target.is_log_closed());
    });
}

/// The object store fails at the put of the split, which takes effect only if `is_applied`.
async fn stall_split_at_put(world: &World, target: &Target, is_applied: bool) {
    *world.traffic.lock() = None;
    sleep_ms(3000).await;
    target.call_owner(WRITE).await.unwrap();
    sleep_ms(20_000).await;
    let (path, owner_index, faults) =
        (format_manifest_path(target), target.owner.node_index, world.store_faults.clone());
    let split = world.simulator.pause_at_step(move |node_index, step| {
        let is_split = node_index == owner_index && matches!(step, Step::Put(put) if put == path);
        if is_split && !is_applied {
            faults.lock().error_fraction = 1.0;
        }
        is_split
    });
    let (key, pin) = (target.key.clone(), PinTarget::Node(target.owner.context.instance.node_id.clone()));
    let set_pin =
        target.owner.run_on_cluster(async move |cluster| cluster.set_entity_pin(&key, Some(pin)).await);
    set_pin.await.unwrap().unwrap();
    split.await.set_paused(false);
    world.store_faults.lock().error_fraction = 1.0;
    sleep_ms(5000).await;
}

#[test]
fn children_of_a_recorded_split_are_claimed_without_the_splitting_host() {
    check_scenario(create_runtime_settings(), async |world, target| {
        stall_split_at_put(world, target, true).await;
        world.store_faults.lock().blocked_nodes.insert(target.owner.node_index);
        world.store_faults.lock().error_fraction = 0.0;
        world.write_until_confirmed(&target.key).await;
        assert!(!target.is_log_closed());
        target.assert_owner_answers_none(&[Operation::ReadOnlyCall]).await;
    });
}

#[test]
fn idle_owner_that_loses_the_store_before_its_split_is_recorded_is_replaced() {
    check_scenario(create_runtime_settings(), async |world, target| {
        stall_split_at_put(world, target, false).await;
        world.store_faults.lock().blocked_nodes.insert(target.owner.node_index);
        world.store_faults.lock().error_fraction = 0.0;
        world.write_until_confirmed(&target.key).await;
    });
}

#[test]
fn owner_records_no_release_while_its_successor_claims_on_a_slow_store() {
    check_scenario(Settings::default(), async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(20_000).await;
        world.store_faults.lock().delay_ms = 1500;
        drain_owner(target).await;
        while target.call_owner(Operation::QuorumRead).await.is_ok() {
            sleep_ms(100).await;
        }
        tokio::select! {
            biased;
            _ = pause_owner_at_manifest_put(target) => panic!("the owner's release competes with the claim"),
            () = world.write_until_confirmed(&target.key) => {}
        }
    });
}

#[test]
fn drain_stops_writes_for_four_round_trips_of_a_slow_store() {
    const ROUND_TRIP_MS: u64 = 3000;
    check_standby_scenario(3, async |world, target, _| {
        world.store_faults.lock().delay_ms = ROUND_TRIP_MS / 2;
        let write_until_closed = async {
            while target.call_owner(WRITE).await.is_ok() {
                sleep_ms(100).await;
            }
        };
        tokio::join!(biased; drain_owner(target), write_until_closed);
        let start_time = world.simulator.get_time();
        world.write_until_confirmed(&target.key).await;
        let gap_ms = (world.simulator.get_time() - start_time).as_millis() as u64;
        println!("round_trip_ms {ROUND_TRIP_MS}: writes stopped for {gap_ms} ms");
        assert!(gap_ms <= 1000 + 4 * ROUND_TRIP_MS, "{gap_ms} ms");
        world.store_faults.lock().delay_ms = 0;
    });
}

#[test]
fn last_node_closes_its_log_at_its_shutdown() {
    // After the longer delay, the host has ended its log because it is isolated.
    for delay_ms in [0, 20_000] {
        check_scenario(Settings::default(), async |world, target| {
            *world.traffic.lock() = None;
            sleep_ms(3000).await;
            target.call_owner(WRITE).await.unwrap();
            for node_index in world.list_nodes_except(&[target.owner.node_index]) {
                world.get_process(node_index).kill();
            }
            target.assert_owner_answers_none(&[WRITE]).await;
            sleep_ms(delay_ms).await;
            target.owner.run_on_cluster(async |cluster| cluster.shut_down().await).await.unwrap();
            target.owner.kill();
            assert!(target.is_log_closed());
        });
    }
}
