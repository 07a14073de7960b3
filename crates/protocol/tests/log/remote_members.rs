//! A writer whose site has three of its five relays.

use std::time::Duration;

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
    let mut harness = start_with_archive_fallback();
    harness.is_object_store_up = false;
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    let index = harness.try_append("isolated", 10).unwrap();
    harness.run_for(ms(15_000));
    assert_eq!(harness.appends[index].outcome, None);
    assert_recovery_without_site(harness, [0, 1, 2]);
}

#[test]
fn a_remote_and_a_local_relay_can_fail_with_the_object_store() {
    let mut harness = start_with_archive_fallback();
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
    let mut harness = start_with_archive_fallback();
    harness.run_for(ms(100));
    propose_relays(&mut harness, &[0, 1, 2]);
    harness.run_for(ms(200));
    assert_eq!(harness.get_member_indexes(), [0, 1, 2]);
    assert_recovery_without_site(harness, [0, 1, 2]);
}

#[test]
fn earlier_writes_survive_if_the_remaining_remote_relay_lacks_them() {
    let mut harness = start_with_archive_fallback();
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
    harness.writer.set_has_remote_relays(true);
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

/// `start_two_sites` covers the quorum alone. A node also tells its writer that the cluster has remote relays.
fn start_with_archive_fallback() -> Harness {
    let mut harness = start_two_sites();
    harness.writer.set_has_remote_relays(true);
    harness
}

/// Runs load until the site is lost. Most of it must have been completed, and all of that must be recovered.
fn assert_load_survives_site(mut harness: Harness, max_latency: Duration) {
    let first_index = harness.appends.len();
    harness.run_load(ms(4000));
    assert_eq!(harness.appends[first_index + 3500].outcome.map(|(_, result)| result), Some(Ok(())));
    let latencies = harness.appends.iter().filter_map(|append| Some(append.outcome?.0 - append.start_time));
    assert!(latencies.max().unwrap() < max_latency);
    assert!(harness.manifest.segments.len() <= 21, "{} segments", harness.manifest.segments.len());
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_disk_stalled = false);
    assert_recovery_without_site(harness, [0, 1, 2]);
}

#[test]
fn writes_after_a_cut_link_survive_the_site() {
    let mut harness = start_with_archive_fallback();
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    assert_load_survives_site(harness, ms(1200));
}

#[test]
fn writes_beside_stalled_remote_disks_survive_the_site() {
    let mut harness = start_with_archive_fallback();
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_disk_stalled = true);
    assert_load_survives_site(harness, ms(2400));
}

#[test]
fn writes_during_and_after_the_shutdown_of_both_remote_relays_survive_the_site() {
    for duration_ms in [50, 150, 300, 1000] {
        let mut harness = start_with_archive_fallback();
        propose_relays(&mut harness, &[0, 1, 2]);
        harness.run_load(ms(duration_ms));
        let mut overdue = harness.appends.iter().filter(|append| append.start_time + ms(350) < harness.now);
        assert!(overdue.all(|append| append.outcome.is_some()));
        assert_recovery_without_site(harness, [0, 1, 2]);
    }
}

#[test]
fn a_single_remote_relay_is_awaited_and_the_archive_replaces_it() {
    let mut harness = start_with_archive_fallback();
    propose_relays(&mut harness, &[0, 1, 2, 3]);
    harness.run_for(ms(500));
    let segment_count = harness.manifest.segments.len();
    harness.try_append("healthy", 10).unwrap();
    harness.run_for(ms(100));
    assert!((ms(40)..ms(50)).contains(&harness.get_max_latency("healthy")));
    assert_eq!(harness.manifest.segments.len(), segment_count);
    harness.relays[3].is_cut_from_writer = true;
    assert_load_survives_site(harness, ms(1200));
}

#[test]
fn writes_without_a_remote_relay_and_the_object_store_wait_until_those_relays_are_removed() {
    let mut harness = start_with_archive_fallback();
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_for(ms(2000));
    harness.is_object_store_up = false;
    let index = harness.try_append("local", 10).unwrap();
    harness.run_for(ms(2000));
    assert_eq!(harness.appends[index].outcome, None);
    harness.writer.set_has_remote_relays(false);
    harness.run_for(ms(1));
    assert_eq!(harness.appends[index].outcome.map(|(_, result)| result), Some(Ok(())));
}

#[test]
fn a_single_write_without_a_remote_relay_takes_two_puts() {
    let mut harness = start_with_archive_fallback();
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_for(ms(2000));
    harness.try_append("local", 10).unwrap();
    harness.run_for(ms(100));
    assert!(harness.get_max_latency("local") < ms(100));
    assert_eq!(harness.writer.get_status().unarchived_bytes, 0);
}
