//! Owners and relays that are alive but slow.

use std::time::Duration;

use pindb_simulation::{Settings, World};

use crate::support::*;

fn find_owner(world: &World, target: &Target) -> Option<usize> {
    world.find_owner(&target.key).map(|(owner, ..)| owner)
}

#[test]
fn delayed_owner_hands_its_partitions_over() {
    check_scenario(Settings::default(), async |world, target| {
        world.network_faults.lock().node_delays_ms.insert(target.owner.node_index, 100);
        sleep_ms(5000).await;
        assert!(find_owner(world, target).is_some_and(|owner| owner != target.owner.node_index));
        assert!(!target.is_log_closed());
    });
}

#[test]
fn slow_owner_that_cannot_hand_over_is_replaced_unless_the_object_store_is_down() {
    #[derive(Clone, Copy, PartialEq)]
    enum Obstacle {
        RequestTimeouts,
        NoStoreAtOwner,
        NoStoreAnywhere,
    }
    for obstacle in [Obstacle::RequestTimeouts, Obstacle::NoStoreAtOwner, Obstacle::NoStoreAnywhere] {
        check_scenario(Settings::default(), async |world, target| {
            let owner_index = target.owner.node_index;
            // An owner with unarchived writes would be replaced for its failed uploads.
            *world.traffic.lock() = None;
            sleep_ms(20_000).await;
            match obstacle {
                Obstacle::NoStoreAtOwner => drop(world.store_faults.lock().blocked_nodes.insert(owner_index)),
                _ => world.store_faults.lock().error_fraction = 1.0,
            }
            world.network_faults.lock().node_delays_ms.insert(owner_index, 100);
            sleep_ms(5000).await;
            for step in 1..=50 {
                if obstacle == Obstacle::RequestTimeouts {
                    // A sudden delay of this length would count as silence.
                    world.network_faults.lock().node_delays_ms.insert(owner_index, 100 + 50 * step);
                }
                sleep_ms(200).await;
            }
            match obstacle {
                // At this delay the owner can also take itself for isolated, and end its log sooner.
                Obstacle::RequestTimeouts => world.store_faults.lock().error_fraction = 0.0,
                _ => assert_eq!(find_owner(world, target), Some(owner_index)),
            }
            sleep_ms(35_000).await;
            if obstacle == Obstacle::NoStoreAnywhere {
                target.call_owner(WRITE).await.unwrap();
                world.store_faults.lock().error_fraction = 0.0;
                sleep_ms(10_000).await;
            }
            assert!(
                find_owner(world, target).is_some_and(|owner| owner != owner_index),
                "the slow host stays"
            );
            assert_eq!(target.is_log_closed(), obstacle != Obstacle::NoStoreAnywhere);
        });
    }
}

#[test]
fn repeatedly_paused_owner_loses_its_partitions() {
    for pause_ms in [270, 450] {
        check_scenario(Settings::default(), async |world, target| {
            for _ in 0..4500 / pause_ms {
                target.owner.pause_for(Duration::from_millis(pause_ms)).await;
                sleep_ms(pause_ms / 9).await;
            }
            assert!(find_owner(world, target).is_some_and(|owner| owner != target.owner.node_index));
        });
    }
}

#[test]
fn owner_with_rare_pauses_keeps_its_partitions_and_its_relays() {
    check_scenario(Settings::default(), async |world, target| {
        for _ in 0..10 {
            target.owner.pause_for(Duration::from_millis(400)).await;
            sleep_ms(1500).await;
            assert_eq!(target.owner.get_cluster().unwrap().list_slow_nodes(), []);
        }
        assert_eq!(find_owner(world, target), Some(target.owner.node_index));
    });
}

#[test]
fn quorum_with_slow_disks_is_replaced() {
    check_scenario(Settings::default(), async |world, target| {
        for &relay in &target.relays[..3] {
            world.get_disk(relay).set_sync_delay(Duration::from_millis(200));
        }
        sleep_ms(5000).await;
        let start_time = world.simulator.get_time();
        target.call_owner(WRITE).await.unwrap();
        assert!(world.simulator.get_time() - start_time < Duration::from_millis(200));
    });
}

#[test]
fn uniformly_slow_cluster_has_no_slow_node() {
    check_scenario(Settings::default(), async |world, target| {
        for node_index in world.list_nodes_except(&[]) {
            world.network_faults.lock().node_delays_ms.insert(node_index, 80);
        }
        sleep_ms(8000).await;
        assert_eq!(target.owner.get_cluster().unwrap().list_slow_nodes(), [], "a node counts as slow");
    });
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "a node counts as slow")]
fn detector_that_ignores_its_peers_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::IgnorePeerLatency));
    uniformly_slow_cluster_has_no_slow_node();
}

#[cfg(feature = "mutations")]
#[test]
#[should_panic(expected = "the slow host stays")]
fn slow_host_that_keeps_its_log_is_caught() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::KeepStalledSlowHost));
    slow_owner_that_cannot_hand_over_is_replaced_unless_the_object_store_is_down();
}
