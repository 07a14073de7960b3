//! The rules C1 and C2, which keep nodes on a copy of the bucket apart from the original cluster.

use std::sync::Arc;

use futures::FutureExt;
use pindb_cluster::{NodeState, read_boot_version, read_registered_boot_id, record_boot};
use pindb_protocol::ProtocolVersion;
use pindb_simulation::{BucketCopy, Process, Settings, Step, World};

use crate::support::*;

/// Asserts that every original node runs, and lists exactly the original nodes.
fn assert_original_membership(world: &World) {
    let processes = world.simulator.list_processes();
    assert_eq!(processes.len(), world.settings.node_count);
    for process in processes {
        let nodes = process.get_cluster().unwrap().list_nodes();
        assert_eq!(nodes.len(), world.settings.node_count);
        assert!(
            nodes.iter().all(|node| node.url == node.id.as_str() && node.state == NodeState::Active),
            "{nodes:?}"
        );
    }
}

#[test]
fn nodes_on_a_copy_of_the_bucket_do_not_affect_the_original_cluster() {
    // The copy's nodes have the original ids, or new ones.
    for (first_index, is_stale) in [(0, false), (100, false), (0, true)] {
        check_scenario(Settings::default(), async |world, target| {
            let copy = BucketCopy::new(world);
            if is_stale {
                world.cut_power(target.relays[0]);
                world.heal_and_check().await;
            }
            let mut clusters = Vec::new();
            for node_index in [target.owner.node_index].iter().chain(&target.relays[..2]) {
                clusters.push(copy.start_node(world, first_index + node_index).await.1);
            }
            sleep_ms(15_000).await;
            assert_original_membership(world);
            assert!(!target.is_log_closed());
            assert!(!copy.archive.read_log_manifest(target.log_id).await.unwrap().unwrap().is_closed());
            for cluster in clusters {
                let nodes = cluster.list_nodes();
                assert!(
                    !nodes.is_empty() && nodes.iter().all(|node| node.url.starts_with("copy-")),
                    "{nodes:?}"
                );
            }
            copy.tasks.cancel();
        });
    }
}

/// The original nodes accept the copy's node here, as nodes of protocol version 1 would.
#[test]
fn node_ignores_a_successor_that_its_own_bucket_does_not_show() {
    check_scenario(Settings::default(), async |world, target| {
        let copy = BucketCopy::new(world);
        copy.archive.delete_directory("logs").await.unwrap();
        let (instance, _cluster) = copy.start_node(world, target.owner.node_index).await;
        record_boot(&target.owner.archive, &instance).await.unwrap();
        while target.owner.get_cluster().unwrap().get_instance(&instance.node_id).as_ref() != Some(&instance)
        {
            sleep_ms(1).await;
        }
        copy.tasks.cancel();
        sleep_ms(15_000).await;
        assert_original_membership(world);
    });
}

#[test]
fn failover_reads_no_boot_id() {
    check_scenario(Settings::default(), async |world, target| {
        let lookup = world
            .simulator
            .pause_at_step(|_, step| matches!(step, Step::Get(path) if path.starts_with("cluster/boots/")));
        for node_index in [target.owner.node_index, target.relays[0], target.relays[1]] {
            world.destroy_node(node_index);
        }
        world.wait_until_available().await;
        assert!(lookup.now_or_never().is_none());
    });
}

#[test]
fn nodes_without_the_object_store_accept_a_restarted_node_by_voucher() {
    check_scenario(Settings::default(), async |world, target| {
        let restarted_index = target.list_other_nodes()[0];
        let other_sites = world.list_nodes_except(&world.settings.list_site_nodes(restarted_index));
        world.store_faults.lock().blocked_nodes.extend(other_sites);
        world.cut_power(restarted_index);
        world.start_process(restarted_index);
        sleep_ms(15_000).await;
        let boot_id = world.get_process(restarted_index).context.instance.boot_id;
        let has_accepted =
            |process: &Arc<Process>| process.context.network.accepted_peers().get_version(boot_id).is_some();
        assert!(world.simulator.list_processes().iter().all(has_accepted));
        assert_original_membership(world);
    });
}

#[test]
fn a_process_that_registers_during_its_lookup_keeps_its_version() {
    check_scenario(Settings::default(), async |world, target| {
        let (reader_index, restarted_index) = (target.relays[0], target.list_other_nodes()[0]);
        world.store_faults.lock().blocked_nodes.insert(restarted_index);
        world.cut_power(restarted_index);
        world.start_process(restarted_index);
        let (reader, instance) =
            (world.get_process(reader_index), world.get_process(restarted_index).context.instance.clone());
        let boot_path = format!("cluster/boots/{}", instance.boot_id);
        let breakpoint = world.simulator.pause_at_step(move |node_index, step| {
            node_index == reader_index && matches!(step, Step::Get(path) if path == boot_path)
        });
        let (archive, peer) = (reader.archive.clone(), instance.clone());
        let lookup = reader.context.tasks.spawn(async move { read_boot_version(&archive, &peer).await });
        // The reader's first request finds no record, and it sends the second after the registration.
        breakpoint.await;
        sleep_ms(200).await;
        world.store_faults.lock().blocked_nodes.clear();
        while read_registered_boot_id(&target.owner.archive, &instance.node_id).await.unwrap()
            != Some(instance.boot_id)
        {
            sleep_ms(10).await;
        }
        reader.set_paused(false);
        assert_eq!(lookup.await.unwrap().unwrap().unwrap(), Some(ProtocolVersion::CURRENT));
    });
}
