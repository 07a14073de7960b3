//! Moves and splits that wait for the object store.

use std::sync::Arc;

use pindb_cluster::PinTarget;
use pindb_simulation::{Operation, Process, RuntimeSettings, Settings, Step, World};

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

/// Runs `scenario` with the successor, once the object store has failed after its claim's put and the former owner
/// has answered a read.
fn check_stalled_move(scenario: impl AsyncFn(&World, &Target, Arc<Process>)) {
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
        target.call_owner(Operation::ReadOnlyCall).await.unwrap();
        target.assert_owner_answers_none(&[WRITE]).await;
        scenario(world, target, successor).await;
    });
}

#[test]
fn former_owner_answers_no_read_unless_both_logs_have_a_quorum() {
    for is_owner_isolated in [true, false] {
        check_stalled_move(async |world, target, successor| {
            let hosts = [successor.node_index, target.owner.node_index];
            let isolated_index = hosts[usize::from(is_owner_isolated)];
            world.network_faults.lock().separate_nodes(&[isolated_index], &world.list_nodes_except(&hosts));
            target.assert_owner_answers_none(&[Operation::ReadOnlyCall]).await;
        });
    }
}

#[test]
fn former_owner_answers_no_read_without_its_successor() {
    check_stalled_move(async |_, target, successor| {
        target.cut_owner_from(&[successor.node_index]);
        target.assert_owner_answers_none(&[Operation::ReadOnlyCall]).await;
    });
}

#[test]
fn paused_former_owner_answers_no_read_after_its_successor_has_served() {
    check_stalled_move(async |world, target, _| {
        target.owner.set_paused(true);
        world.store_faults.lock().error_fraction = 0.0;
        world.write_until_confirmed(&target.key).await;
        let resume_owner = async { target.owner.set_paused(false) };
        tokio::join!(biased; target.assert_owner_answers_none(&[Operation::ReadOnlyCall]), resume_owner);
    });
}

async fn stall_split(world: &World, target: &Target) {
    stall_split_at_put(world, target, true).await;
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
fn splitting_host_answers_reads_without_another_host_until_a_child_is_claimed() {
    check_scenario(create_runtime_settings(), async |world, target| {
        stall_split(world, target).await;
        target.cut_owner_from(&world.list_nodes_except(&[target.owner.node_index])[..1]);
        target.call_owner(Operation::ReadOnlyCall).await.unwrap();
        assert!(!target.is_log_closed());
        world.store_faults.lock().blocked_nodes.insert(target.owner.node_index);
        world.store_faults.lock().error_fraction = 0.0;
        world.write_until_confirmed(&target.key).await;
        target.assert_owner_answers_none(&[Operation::ReadOnlyCall]).await;
    });
}

#[test]
fn splitting_host_answers_reads_until_another_host_claims_a_child() {
    check_scenario(create_runtime_settings(), async |world, target| {
        stall_split(world, target).await;
        target.call_owner(Operation::ReadOnlyCall).await.unwrap();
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
