use pindb_protocol::*;

use crate::harness::*;

fn start_with_dead_writer(relay_count: usize) -> Harness {
    let mut harness = Harness::start(relay_count);
    harness.run_load(ms(100));
    harness.is_writer_paused = true;
    harness
}

#[test]
fn one_relay_recovers_the_log_of_a_dead_writer_within_a_second() {
    for relay_count in 3..=5 {
        let mut harness = start_with_dead_writer(relay_count);
        let failure_time = harness.now;
        harness.run_for(ms(10_000));
        assert!(harness.close_time.unwrap() - failure_time < ms(1000));
        assert_eq!(harness.recoveries.len(), 1);
        assert!(harness.relays.iter().all(|relay| relay.disk.is_empty()));
        harness.assert_closed_without_loss();
    }
}

#[test]
fn confirmed_writes_survive_the_writer_and_the_two_most_advanced_relays() {
    let mut harness = Harness::start(5);
    harness.relays[..2].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    harness.run_load(ms(300));
    harness.run_for(ms(20));
    assert!(harness.get_max_latency("load") < ms(11));
    harness.is_writer_paused = true;
    harness.relays[3..].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_for(ms(1000));
    harness.assert_closed_without_loss();
}

#[test]
fn short_pause_slow_relays_and_two_cut_relays_cause_no_failover() {
    let mut harness = Harness::start(5);
    for offset in 0..20 {
        harness.run_for(ms(1000 + offset * 5));
        harness.relays[..2].iter_mut().for_each(|relay| relay.is_cut_from_writer = offset % 2 == 0);
        harness.run_for(ms(500));
        harness.is_writer_paused = true;
        harness.run_for(ms(400));
        harness.is_writer_paused = false;
    }
    harness.run_for(ms(100));
    harness.relays.iter_mut().for_each(|relay| relay.delay = ms(300));
    harness.run_load(ms(3000));
    assert!(harness.recoveries.is_empty());
}

#[test]
fn growing_stalls_cause_no_failover_and_delay_a_later_one_only_for_a_time() {
    for (healthy_ms, max_failover_ms) in [(0, 4000), (13_000, 1000)] {
        let mut harness = Harness::start(5);
        for stall_ms in [400, 1000, 3000, 3000] {
            harness.run_load(ms(200));
            harness.is_writer_paused = true;
            harness.run_for(ms(stall_ms));
            harness.is_writer_paused = false;
        }
        harness.run_for(ms(100 + healthy_ms));
        assert!(harness.recoveries.is_empty());
        harness.is_writer_paused = true;
        harness.run_for(ms(max_failover_ms));
        harness.assert_closed_without_loss();
    }
}

#[test]
fn relays_that_were_paused_do_not_suspect_the_writer() {
    let mut harness = Harness::start(5);
    harness.is_writer_paused = true;
    harness.relays.iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_for(ms(5000));
    harness.relays.iter_mut().for_each(|relay| relay.is_up = true);
    harness.run_for(ms(300));
    harness.is_writer_paused = false;
    harness.run_load(ms(1000));
    assert!(harness.recoveries.is_empty());
    assert_eq!(harness.manifest.ensemble.generation, Generation(1));
}

#[test]
fn writer_that_wakes_after_a_failover_confirms_nothing() {
    let mut harness = start_with_dead_writer(10);
    harness.run_for(ms(2000));
    harness.is_writer_paused = false;
    // The writer cannot learn of the seal, and tries to go on with five other relays.
    harness.relays[..5].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    let index = harness.try_append("late", 10).unwrap();
    harness.writer.request_quorum(Token::Request);
    harness.run_for(ms(2000));
    assert!(matches!(harness.appends[index].outcome, Some((_, Err(LogEnded)))));
    assert_eq!(harness.request_results, [Err(LogEnded)]);
    assert_eq!(harness.writer_end, Some(false));
    harness.assert_closed_without_loss();
}

#[test]
fn recoveries_race_with_each_other_and_with_a_live_writer() {
    for offset in 0..60 {
        let config = LogWriterConfig { segment_interval_ms: 30, ..LogWriterConfig::default() };
        let mut harness = Harness::start_with_config(8, config);
        harness.preferred_relays = Some(vec![3, 4, 5, 6, 7]);
        harness.run_for(ms(800));
        harness.run_load(ms(100 + offset * 4));
        harness.start_recovery(RecoveryOptions::default());
        harness.run_load(ms(offset % 20));
        harness.start_recovery(RecoveryOptions::default());
        harness.run_load(ms(25));
        harness.run_for(ms(3000));
        assert_eq!(harness.writer_end, Some(false));
        harness.assert_closed_without_loss();
    }
}

#[test]
fn recovery_passes_over_a_longest_tail_that_cannot_be_read() {
    let mut harness = Harness::start(5);
    harness.run_load(ms(50));
    harness.relays[1..].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    harness.run_load(ms(50));
    harness.is_writer_paused = true;
    harness.relays[0].is_disk_stalled = true;
    harness.run_for(ms(2500));
    harness.assert_closed_without_loss();
}

#[test]
fn restarted_members_suffice_only_if_every_member_replies() {
    let mut harness = start_with_dead_writer(5);
    (0..4).for_each(|index| harness.restart_relay(index, index > 0));
    harness.relays[4].is_up = false;
    harness.run_for(ms(10_000));
    let unreachable_nodes = vec![NodeId::from("relay-4")];
    assert_eq!(harness.blocked, Some(RecoveryBlocked::Unreachable { log_id: LOG_ID, unreachable_nodes }));
    assert!(!harness.manifest.is_closed());

    let removed_nodes = vec![NodeId::from("relay-4")];
    harness.start_recovery(RecoveryOptions { removed_nodes: removed_nodes.clone(), accepts_loss: false });
    harness.run_for(ms(3000));
    assert!(!harness.manifest.is_closed(), "relay-0 and relay-4 are lost, and the others have restarted");

    harness.start_recovery(RecoveryOptions { removed_nodes, accepts_loss: true });
    harness.run_for(ms(3000));
    harness.assert_closed_without_loss();
}

#[test]
fn members_without_exit_records_need_an_operator_beside_one_removed_member() {
    let mut harness = start_with_dead_writer(5);
    (0..4).for_each(|index| harness.restart_relay(index, true));
    harness.relays[4].is_up = false;
    for accepts_loss in [false, true] {
        harness.start_recovery(RecoveryOptions { removed_nodes: vec!["relay-4".into()], accepts_loss });
        harness.run_for(ms(3000));
        assert_eq!(harness.manifest.is_closed(), accepts_loss);
    }
    harness.assert_closed_without_loss();
}

#[test]
fn only_copy_is_read_from_a_relay_whose_sync_has_failed() {
    let mut harness = start_with_dead_writer(3);
    harness.relays[0].core.handle_disk_failure();
    harness.restart_relay(1, false);
    // This disk is an old copy, which the recovery cannot detect.
    harness.relays[2].disk.clear();
    harness.restart_relay(2, true);
    harness.run_for(ms(3000));
    assert!(
        matches!(harness.blocked, Some(RecoveryBlocked::PossibleRollback { .. })),
        "{:?}",
        harness.blocked
    );
    harness.start_recovery(RecoveryOptions { removed_nodes: Vec::new(), accepts_loss: true });
    harness.run_for(ms(3000));
    harness.assert_closed_without_loss();
}

#[test]
fn unreadable_longest_tail_of_a_failed_disk_does_not_block_the_recovery() {
    let mut harness = Harness::start(3);
    harness.run_load(ms(50));
    harness.relays[1..].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    harness.run_load(ms(50));
    harness.is_writer_paused = true;
    harness.relays[0].core.handle_disk_failure();
    harness.relays[0].disk.clear();
    harness.run_for(ms(3000));
    harness.assert_closed_without_loss();
}

#[test]
fn three_lost_members_need_an_operator_to_accept_the_loss() {
    let mut harness = start_with_dead_writer(5);
    (0..3).for_each(|index| harness.restart_relay(index, false));
    harness.run_for(ms(10_000));
    assert!(
        matches!(&harness.blocked, Some(RecoveryBlocked::PossibleLoss { lost_nodes, .. }) if lost_nodes.len() == 3)
    );
    assert!(!harness.manifest.is_closed());

    harness.start_recovery(RecoveryOptions { removed_nodes: Vec::new(), accepts_loss: true });
    harness.run_for(ms(1000));
    harness.assert_closed_without_loss();
}

#[test]
fn writer_that_cannot_reach_the_object_store_is_recovered_only_if_its_relays_can() {
    let mut harness = Harness::start(5);
    harness.run_load(ms(100));
    harness.writer.set_object_store_unreachable(true);
    harness.is_object_store_up = false;
    harness.run_for(ms(60_000));
    harness.is_object_store_up = true;
    harness.run_for(ms(5000));
    assert!(harness.recoveries.is_empty());
    harness.run_for(ms(10_000));
    harness.assert_closed_without_loss();
}

fn report_closed_port(harness: &mut Harness, relay_indexes: std::ops::Range<usize>) {
    for relay in &mut harness.relays[relay_indexes] {
        relay.core.handle_closed_port(harness.now, &harness.manifest.writer);
    }
}

#[test]
fn a_closed_port_leaves_only_the_wait_for_the_lease() {
    for dead_relay_count in 0..=2 {
        let mut harness = start_with_dead_writer(5);
        harness.relays[..dead_relay_count].iter_mut().for_each(|relay| relay.is_up = false);
        harness.run_for(ms(15));
        report_closed_port(&mut harness, dead_relay_count..5);
        // The harness asserts that the writer's lease ends before the log is closed.
        harness.run_for(ms(345));
        harness.assert_closed_without_loss();
        assert_eq!(harness.recoveries.len(), 1);
    }
}

#[test]
fn a_port_that_is_closed_to_two_relays_causes_no_failover() {
    let mut harness = Harness::start(5);
    harness.relays[..2].iter_mut().for_each(|relay| relay.is_cut_from_writer = true);
    harness.run_load(ms(20));
    report_closed_port(&mut harness, 0..2);
    for relay in &mut harness.relays[2..] {
        relay.core.handle_closed_port(harness.now, &create_instance("writer", 0));
    }
    harness.run_load(ms(3000));
    assert!(harness.recoveries.is_empty());
}

#[test]
fn a_closed_port_seals_nothing_while_the_object_store_is_down() {
    let mut harness = start_with_dead_writer(5);
    harness.is_object_store_up = false;
    harness.run_for(ms(15));
    report_closed_port(&mut harness, 0..5);
    harness.run_for(ms(2000));
    harness.is_writer_paused = false;
    harness.run_for(ms(100));
    harness.is_object_store_up = true;
    harness.run_load(ms(2000));
    assert!(harness.recoveries.is_empty());
}

#[test]
fn a_relay_reports_shorter_leases_only_if_the_writer_announced_them() {
    for reduction in [None, Some(ms(250))] {
        let (writer, member) = (create_instance("writer", 1), create_instance("relay", 2));
        let mut relay =
            RelayCore::new(RelayCoreConfig::default(), member.clone(), DiskContents::default(), ms(0));
        let heartbeat = RelayMessage::Heartbeat {
            log_id: LOG_ID,
            boot_ids: [member.boot_id].into(),
            archived_index: BatchIndex(0),
            round: HeartbeatRound { number: 1, send_time: ms(0) },
            description: None,
            is_object_store_unreachable: false,
        };
        relay.handle_message(ms(1000), &writer, heartbeat);
        if let Some(reduction) = reduction {
            let message = RelayMessage::ShortLeases { log_id: LOG_ID, recipient: member.boot_id, reduction };
            relay.handle_message(ms(1010), &writer, message);
        }
        let reply = relay.seal(ms(1030), LOG_ID, &member).unwrap();
        assert_eq!(reply.time_since_lease, ms(30) + reduction.unwrap_or_default());
    }
}

#[test]
fn a_lease_period_above_the_failure_timeout_delays_the_failover() {
    let config = LogWriterConfig { lease_period_ms: 5000, ..LogWriterConfig::default() };
    let mut harness = Harness::start_with_config(5, config);
    harness.is_writer_paused = true;
    harness.run_for(ms(4800));
    assert!(harness.recoveries.is_empty());
    harness.run_for(ms(300));
    harness.assert_closed_without_loss();
}

#[test]
fn the_lease_has_no_gap_with_a_round_trip_of_100_ms() {
    let mut harness = Harness::start(5);
    harness.relays.iter_mut().for_each(|relay| relay.delay = ms(50));
    for _ in 0..2000 {
        harness.run_for(ms(1));
        assert!(harness.writer.get_lease_end() > harness.now + ms(50));
    }
}

#[test]
fn frequent_stalls_of_200_ms_do_not_delay_a_failover() {
    let mut harness = start_with_dead_writer(5);
    for _ in 0..20 {
        harness.run_for(ms(200));
        harness.is_writer_paused = false;
        harness.run_load(ms(50));
        harness.is_writer_paused = true;
    }
    assert!(harness.recoveries.is_empty());
    harness.run_for(ms(570));
    assert_eq!(harness.recoveries.len(), 1);
}

#[test]
fn a_copied_disk_counts_as_lost() {
    use MemberStatus::*;
    let manifest = Harness::start(5).manifest;
    for (statuses, expected_result) in [
        ([Lost, Lost, Copied, Running, Running], "loss"),
        ([Copied, Copied, Copied, Restarted, Running], "loss"),
        ([Copied; 5], "loss"),
        ([Lost, Lost, Restarted, Running, Running], "rollback"),
        ([Lost, Copied, Restarted, Running, Running], "rollback"),
        ([Lost, Copied, Running, Running, Running], "closed"),
        ([Copied, Restarted, Restarted, Restarted, Restarted], "rollback"),
        ([Lost, Restarted, Restarted, Running, Running], "rollback"),
        ([Restarted; 5], "closed"),
    ] {
        let replies =
            statuses.map(|status| Some(SealedMember { status, last_index: BatchIndex(1), lease_end: ms(0) }));
        let evaluate = |accepts_loss| {
            evaluate_seal(manifest.log_id, &manifest.ensemble, BatchIndex(0), &replies, accepts_loss)
        };
        let result = match evaluate(false) {
            Ok(_) => "closed",
            Err(RecoveryBlocked::PossibleLoss { .. }) => "loss",
            Err(RecoveryBlocked::PossibleRollback { .. }) => "rollback",
            Err(RecoveryBlocked::Unreachable { .. }) => "unreachable",
        };
        assert_eq!(result, expected_result, "{statuses:?}");
        assert!(evaluate(true).is_ok(), "{statuses:?}");
    }
}

#[test]
fn tails_that_all_end_before_the_archive_block_the_recovery() {
    let manifest = Harness::start(5).manifest;
    for (last_indexes, is_blocked) in [
        ([3; 5], true),
        ([0, 0, 2, 3, 4], true),
        ([0, 0, 0, 3, 4], false),
        ([2, 2, 2, 2, 5], false),
        ([0; 5], false),
    ] {
        let replies = last_indexes.map(|index| {
            Some(SealedMember {
                status: MemberStatus::Restarted,
                last_index: BatchIndex(index),
                lease_end: ms(0),
            })
        });
        let evaluate =
            |accepts_loss| evaluate_seal(LOG_ID, &manifest.ensemble, BatchIndex(5), &replies, accepts_loss);
        assert_eq!(
            matches!(evaluate(false), Err(RecoveryBlocked::PossibleLoss { .. })),
            is_blocked,
            "{last_indexes:?}"
        );
        assert!(evaluate(true).is_ok(), "{last_indexes:?}");
    }
}
