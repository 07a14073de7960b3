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

fn assert_recovery_without_site(mut harness: Harness, local_indexes: [usize; 3]) {
    harness.is_writer_paused = true;
    local_indexes.iter().for_each(|&index| harness.relays[index].is_up = false);
    let removed_nodes =
        local_indexes.iter().map(|&index| harness.relays[index].instance.node_id.clone()).collect();
    harness.is_object_store_up = true;
    harness.start_recovery(RecoveryOptions { removed_nodes, accepts_loss: true });
    harness.run_for(ms(5000));
    harness.assert_closed_without_loss();
}

/// Proposes the relays at `indexes`, as the selector does when the others shut down.
fn propose_relays(harness: &mut Harness, indexes: &[usize]) {
    harness.preferred_relays = Some(indexes.to_vec());
    let members = indexes.iter().map(|&index| harness.relays[index].instance.clone()).collect();
    harness.writer.propose_ensemble(harness.now, members);
}

#[test]
fn the_other_site_recovers_every_write_of_an_isolated_site() {
    let mut harness = start_two_sites();
    harness.is_object_store_up = false;
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    let index = harness.try_append("isolated", 10).unwrap();
    harness.run_for(ms(15_000));
    assert_eq!(harness.appends[index].outcome, None);
    assert_recovery_without_site(harness, [0, 1, 2]);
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

#[test]
fn earlier_writes_survive_the_shutdown_of_both_remote_relays() {
    let mut harness = start_two_sites();
    harness.run_for(ms(100));
    propose_relays(&mut harness, &[0, 1, 2]);
    harness.run_for(ms(200));
    assert_eq!(harness.get_member_indexes(), [0, 1, 2]);
    assert_recovery_without_site(harness, [0, 1, 2]);
}

#[test]
fn earlier_writes_survive_if_the_remaining_remote_relay_lacks_them() {
    let mut harness = start_two_sites();
    harness.relays[3].is_cut_from_writer = true;
    harness.run_load(ms(50));
    harness.run_for(ms(100));
    propose_relays(&mut harness, &[0, 1, 2, 3]);
    harness.run_for(ms(200));
    assert_eq!(harness.get_member_indexes(), [0, 1, 2, 3]);
    assert_recovery_without_site(harness, [0, 1, 2]);
}

#[test]
fn earlier_writes_survive_the_replacement_of_three_remote_relays() {
    let mut harness = Harness::start(6);
    harness.writer.mark_remote_members(|node_id| !["relay-0", "relay-1"].contains(&node_id.as_str()));
    harness.run_load(ms(200));
    harness.run_for(ms(100));
    propose_relays(&mut harness, &[0, 1, 5]);
    harness.run_for(ms(200));
    assert_eq!(harness.get_member_indexes(), [0, 1, 5]);
    assert_recovery_without_site(harness, [0, 1, 5]);
}

#[test]
fn responsive_remote_relays_are_dropped_under_load_without_a_pause() {
    let mut harness = start_two_sites();
    let commit_index = harness.writer.get_status().commit_index;
    propose_relays(&mut harness, &[0, 1, 2]);
    harness.run_load(ms(200));
    assert_eq!(harness.get_member_indexes(), [0, 1, 2]);
    assert!(harness.manifest.archived_index >= commit_index);
    harness.run_for(ms(100));
    assert!(harness.get_max_latency("load") < ms(100));
}
