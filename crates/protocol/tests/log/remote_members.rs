//! A writer whose site has three of its five relays.

use pindb_protocol::*;

use crate::harness::*;

fn start_two_sites() -> Harness {
    let mut harness = Harness::start(5);
    harness.writer.mark_remote_members(|node_id| ["relay-3", "relay-4"].contains(&node_id.as_str()));
    harness.relays[3..].iter_mut().for_each(|relay| relay.delay = ms(20));
    harness.run_load(ms(200));
    harness
}

#[test]
fn the_other_site_recovers_every_write_of_an_isolated_site() {
    let mut harness = start_two_sites();
    harness.is_object_store_up = false;
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    let index = harness.try_append("isolated", 10).unwrap();
    harness.run_for(ms(15_000));
    assert_eq!(harness.appends[index].outcome, None);

    harness.is_writer_paused = true;
    harness.relays[..3].iter_mut().for_each(|relay| relay.is_up = false);
    let removed_nodes = harness.relays[..3].iter().map(|relay| relay.instance.node_id.clone()).collect();
    harness.is_object_store_up = true;
    harness.start_recovery(RecoveryOptions { removed_nodes, accepts_loss: true });
    harness.run_for(ms(5000));
    harness.assert_closed_without_loss();
}

#[test]
fn a_remote_and_a_local_relay_can_fail_with_the_object_store() {
    let mut harness = start_two_sites();
    harness.is_object_store_up = false;
    harness.relays[2..4].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_load(ms(3000));
    harness.run_for(ms(100));
    assert!(harness.get_max_latency("load") < ms(100));
}

#[test]
fn writes_continue_once_both_remote_relays_are_dropped() {
    let mut harness = start_two_sites();
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_load(ms(3000));
    harness.run_for(ms(100));
    assert!(harness.get_max_latency("load") < ms(1200));
}

#[test]
fn writes_continue_if_the_disks_of_both_remote_relays_stall() {
    let mut harness = start_two_sites();
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_disk_stalled = true);
    harness.run_load(ms(5000));
    harness.run_for(ms(100));
    assert!(harness.get_max_latency("load") < ms(2400));
}
