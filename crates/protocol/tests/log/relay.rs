//! Orders of events at a single relay.

use bytes::Bytes;
use pindb_protocol::*;

use crate::harness::{LOG_ID, create_instance, ms};

fn start_relay(disk: DiskContents) -> RelayCore {
    let mut relay = RelayCore::new(RelayCoreConfig::default(), create_instance("relay", 5), disk, ms(0));
    relay.set_free_bytes(1 << 20);
    relay
}

fn send_append(relay: &mut RelayCore, log_id: LogId, index: u64, archived_index: u64) {
    let batches = vec![Batch { index: BatchIndex(index), payload: Bytes::from_static(b"payload") }];
    let archived_index = BatchIndex(archived_index);
    let message = RelayMessage::Append {
        log_id,
        boot_ids: [BootId(5)].into(),
        archived_index,
        batches,
        round_number: None,
    };
    relay.handle_message(ms(0), &create_instance("writer", 1), message);
}

fn drain_responses(relay: &mut RelayCore) -> Vec<RelayResponse> {
    let get_response = |action| match action {
        RelayAction::Reply { message, .. } => Some(message.response),
        _ => None,
    };
    std::iter::from_fn(|| relay.poll_action()).filter_map(get_response).collect()
}

fn seal_log(relay: &mut RelayCore, boot_id: u64) -> SealReply {
    relay.seal(ms(100), LOG_ID, &create_instance("relay", boot_id)).unwrap()
}

#[test]
fn append_that_syncs_after_the_seal_is_never_acknowledged() {
    let mut relay = start_relay(DiskContents::default());
    send_append(&mut relay, LOG_ID, 1, 0);
    assert_eq!(seal_log(&mut relay, 5).last_index, BatchIndex(0));
    relay.handle_synced(1);
    send_append(&mut relay, LOG_ID, 1, 0);
    assert_eq!(drain_responses(&mut relay), [RelayResponse::Sealed]);
}

#[test]
fn duplicate_is_not_acknowledged_before_the_first_copy_is_synced() {
    let mut relay = start_relay(DiskContents::default());
    send_append(&mut relay, LOG_ID, 1, 0);
    send_append(&mut relay, LOG_ID, 1, 0);
    assert_eq!(drain_responses(&mut relay), []);
    relay.handle_synced(1);
    let progress = RelayProgress { durable_index: BatchIndex(1), credit_bytes: 1 << 20 };
    assert_eq!(drain_responses(&mut relay), [RelayResponse::Appended(progress)]);
}

#[test]
fn batch_after_a_gap_is_not_stored() {
    let mut relay = start_relay(DiskContents::default());
    send_append(&mut relay, LOG_ID, 3, 1);
    assert_eq!(drain_responses(&mut relay), [RelayResponse::Gap { received_index: BatchIndex(1) }]);
}

#[test]
fn seal_outlives_the_data_and_ignores_the_writers_trims() {
    let mut relay = start_relay(DiskContents { boot_ids: Vec::new(), logs: vec![(LOG_ID, BatchIndex(3))] });
    seal_log(&mut relay, 5);
    send_append(&mut relay, LOG_ID, 4, 3);
    assert!(matches!(relay.poll_action(), Some(RelayAction::Reply { .. })));
    assert_eq!(relay.poll_action(), None);

    relay.handle_message(ms(0), &create_instance("recoverer", 2), RelayMessage::Closed { log_id: LOG_ID });
    assert_eq!(relay.poll_action(), Some(RelayAction::DropLog { log_id: LOG_ID }));
    send_append(&mut relay, LOG_ID, 4, 3);
    assert_eq!(drain_responses(&mut relay), [RelayResponse::Sealed]);
}

#[test]
fn seal_reply_tells_running_restarted_and_lost_members_apart() {
    let mut relay =
        start_relay(DiskContents { boot_ids: vec![BootId(4)], logs: vec![(LOG_ID, BatchIndex(3))] });
    let expected =
        SealReply { status: MemberStatus::Restarted, last_index: BatchIndex(3), time_since_lease: ms(100) };
    assert_eq!(seal_log(&mut relay, 4), expected);
    assert_eq!(seal_log(&mut relay, 5).status, MemberStatus::Running);
    assert_eq!(seal_log(&mut relay, 3).status, MemberStatus::Lost);
    assert_eq!(relay.seal(ms(100), LOG_ID, &create_instance("another-node", 5)), None);
    relay.handle_disk_failure();
    assert_eq!(seal_log(&mut relay, 5).status, MemberStatus::Lost);
}

#[test]
fn credits_of_many_logs_add_up_to_the_free_space() {
    let mut relay = start_relay(DiskContents::default());
    (0..50).for_each(|log_id| send_append(&mut relay, LogId(log_id), 1, 0));
    relay.handle_synced(50);
    let progress = RelayProgress { durable_index: BatchIndex(1), credit_bytes: (1 << 20) / 50 };
    assert_eq!(drain_responses(&mut relay), vec![RelayResponse::Appended(progress); 50]);
}

#[test]
fn the_reserve_gives_no_credit_but_still_takes_batches() {
    let mut relay = start_relay(DiskContents::default());
    relay.set_capacity_bytes(12 << 20);
    for (index, free_bytes, credit_bytes) in [(1, 3 << 20, 2 << 20), (2, 1 << 19, 0)] {
        relay.set_free_bytes(free_bytes);
        send_append(&mut relay, LOG_ID, index, 0);
        relay.handle_synced(1);
        let progress = RelayProgress { durable_index: BatchIndex(index), credit_bytes };
        assert_eq!(drain_responses(&mut relay), [RelayResponse::Appended(progress)]);
    }
}

#[test]
fn the_reported_capacity_ignores_a_full_file_system() {
    let mut relay = start_relay(DiskContents::default());
    relay.set_max_disk_bytes(8 << 30);
    relay.set_capacity_bytes(1 << 20);
    let heartbeat = RelayMessage::Heartbeat {
        log_id: LOG_ID,
        boot_ids: [BootId(5)].into(),
        archived_index: BatchIndex(0),
        round: Default::default(),
        description: None,
        is_object_store_unreachable: false,
    };
    relay.handle_message(ms(0), &create_instance("writer", 1), heartbeat);
    assert!(drain_responses(&mut relay).contains(&RelayResponse::Capacity { capacity_bytes: 8 << 30 }));
}

#[test]
fn a_restarted_relay_reports_its_own_tail_although_the_archive_is_ahead() {
    let mut relay =
        start_relay(DiskContents { boot_ids: vec![BootId(4)], logs: vec![(LOG_ID, BatchIndex(3))] });
    let members = ["relay", "second", "third"].map(|node_id| create_instance(node_id, 4));
    let mut manifest = LogManifest::new(LOG_ID, create_instance("writer", 1), members.into(), 0);
    manifest.archived_index = BatchIndex(7);
    relay.handle_manifest(ms(0), LOG_ID, Some(&manifest));
    assert_eq!(seal_log(&mut relay, 4).last_index, BatchIndex(3));
}
