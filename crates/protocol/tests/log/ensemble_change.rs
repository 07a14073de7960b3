use pindb_protocol::*;

use crate::harness::*;

#[test]
fn dead_relays_are_replaced_without_a_write_stall() {
    let mut harness = Harness::start(7);
    harness.run_load(ms(500));
    harness.relays[..2].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_load(ms(1500));
    harness.run_for(ms(20));
    assert_eq!(harness.get_member_indexes(), [2, 3, 4, 5, 6]);
    assert!(harness.get_max_latency("load") < ms(11));

    // The new members hold the whole tail, so two more relays can be lost with the writer.
    harness.relays[2..4].iter_mut().for_each(|relay| relay.is_up = false);
    assert_eq!(harness.relays[6].disk, harness.relays[4].disk);
    harness.is_writer_paused = true;
    harness.run_for(ms(1500));
    harness.assert_closed_without_loss();
}

#[test]
fn restarted_relay_counts_again_only_in_a_new_ensemble() {
    let mut harness = Harness::start(3);
    harness.run_load(ms(100));
    harness.run_for(ms(20));
    harness.is_object_store_up = false;
    harness.restart_relay(0, true);
    let index = harness.try_append("after", 10).unwrap();
    harness.run_for(ms(3000));
    assert_eq!(harness.appends[index].outcome, None);

    harness.is_object_store_up = true;
    harness.run_for(ms(200));
    assert_eq!(harness.get_member_indexes(), [0, 1, 2]);
    assert!(harness.get_max_latency("after") > ms(3000));
}

#[test]
fn ensemble_shrinks_to_three_and_grows_back() {
    let mut harness = Harness::start(5);
    harness.relays[..2].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_load(ms(1500));
    assert_eq!(harness.manifest.ensemble.members.len(), 3);
    harness.restart_relay(0, false);
    harness.restart_relay(1, true);
    harness.run_load(ms(2500));
    harness.run_for(ms(20));
    assert_eq!(harness.get_member_indexes(), [0, 1, 2, 3, 4]);
    assert!(harness.get_max_latency("load") < ms(11));
}

#[test]
fn proposal_of_three_drops_a_healthy_member_and_keeps_a_slow_one() {
    let mut harness = Harness::start(5);
    harness.relays[0].is_disk_stalled = true;
    harness.run_load(ms(2500));
    harness.preferred_relays = Some(vec![2, 3, 4]);
    harness.run_load(ms(500));
    assert_eq!(harness.get_member_indexes(), [0, 2, 3, 4]);
}

#[test]
fn commits_need_both_ensembles_while_the_put_is_pending() {
    for stalled_indexes in [0..3, 5..8] {
        let mut harness = Harness::start(10);
        harness.is_object_store_up = false;
        harness.preferred_relays = Some(vec![5, 6, 7, 8, 9]);
        harness.run_load(ms(2500));
        harness.run_for(ms(20));
        assert!(harness.get_max_latency("load") < ms(11));

        harness.relays[stalled_indexes].iter_mut().for_each(|relay| relay.is_disk_stalled = true);
        let index = harness.try_append("blocked", 10).unwrap();
        harness.run_for(ms(5000));
        assert_eq!(harness.appends[index].outcome, None);
    }
}

#[test]
fn more_distant_ensemble_is_recorded_under_load_and_former_members_trim() {
    let mut harness = Harness::start(10);
    harness.relays[5..].iter_mut().for_each(|relay| relay.delay = ms(20));
    harness.preferred_relays = Some(vec![5, 6, 7, 8, 9]);
    harness.run_load(ms(2500));
    assert_eq!(harness.get_member_indexes(), [5, 6, 7, 8, 9]);
    assert!(!harness.relays[0].disk.is_empty());
    harness.run_for(ms(15_000));
    assert!(harness.get_max_latency("load") < ms(45));
    assert!(harness.recoveries.is_empty() && harness.relays.iter().all(|relay| relay.disk.is_empty()));
}

#[test]
fn relays_with_stalled_disks_are_replaced_although_they_answer_heartbeats() {
    let mut harness = Harness::start(8);
    harness.relays[..3].iter_mut().for_each(|relay| relay.is_disk_stalled = true);
    harness.run_load(ms(3000));
    harness.run_for(ms(20));
    assert_eq!(harness.get_member_indexes(), [3, 4, 5, 6, 7]);
    assert!(harness.get_max_latency("load") < ms(2500));
    assert!(harness.recoveries.is_empty());
}

#[test]
fn unreachable_candidate_is_never_recorded() {
    let mut harness = Harness::start(7);
    harness.relays[4..6].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_load(ms(2500));
    assert_eq!(harness.get_member_indexes(), [0, 1, 2, 3, 6]);
    assert_eq!(harness.manifest.ensemble.generation, Generation(3));
}
