//! The loss of writers, relays, disks and the object store.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{CommitLog, LogManifest, RecoveryBlocked};
use pindb_relay::Disk;
use pindb_replication::{
    HostLog, LogConfig, RecoveryError, RelayConfig, RelayEvent, RelayService, accept_loss,
    list_blocked_recoveries, list_unrecovered_logs, probe_floor, recover_log, recover_log_if_silent,
    remove_node,
};
use pindb_transport::Service;
use tokio::time::sleep;

use crate::test_cluster::{
    ONE_DAY, ONE_WAY_DELAY, STORE_LATENCY, TestCluster, TestNode, create_disk, format_node_id,
};
use crate::test_entity::TestEntity;

const SECOND: Duration = Duration::from_secs(1);

/// Node 0 has written to the relays 1 to 5 for longer than one segment interval, and goes on.
async fn start_writing() -> (Arc<TestCluster>, Arc<HostLog>, Arc<TestEntity>) {
    let cluster = TestCluster::start(RelayConfig::default()).await;
    let log = cluster.open_log(0, LogConfig::default()).await;
    let entity = TestEntity::start(&cluster.get_node(0), &log, "MF-1", 500, 7);
    sleep(12 * SECOND).await;
    (cluster, log, entity)
}

#[tokio::test(start_paused = true)]
async fn writes_survive_the_owner_and_the_two_most_advanced_relays() {
    let (cluster, log, entity) = start_writing().await;
    let mut events = cluster.get_node(1).relay.subscribe_events();
    for index in [1, 2] {
        cluster.get_node(index).disk.set_sync_delay(ONE_DAY);
    }
    sleep(SECOND).await;
    [0, 3, 4].into_iter().for_each(|index| cluster.get_node(index).crash());
    let manifest = cluster.wait_until_closed(log.log_id(), SECOND).await;
    assert!(!log.has_lease(None));
    entity.assert_restored(&cluster, &manifest).await;
    assert!(
        matches!(events.try_recv(), Ok(RelayEvent::LogSuspected { log_id, .. }) if log_id == log.log_id())
    );
    assert!(matches!(events.try_recv(), Ok(RelayEvent::TailUploaded { .. })));
    assert!(matches!(events.try_recv(), Ok(RelayEvent::LogClosing { log_id, .. }) if log_id == log.log_id()));
    assert!(
        matches!(events.try_recv(), Ok(RelayEvent::LogClosed { manifest: closed }) if closed == manifest)
    );
}

async fn wait_for_uploaded_tail(relay: &RelayService) -> LogManifest {
    let mut events = relay.subscribe_events();
    loop {
        let event = tokio::time::timeout(SECOND, events.recv()).await.expect("no tail was uploaded");
        if let Ok(RelayEvent::TailUploaded { predicted_manifest }) = event {
            return predicted_manifest;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_records_the_segments_that_were_uploaded_during_the_lease() {
    let (cluster, log, entity) = start_writing().await;
    cluster.get_node(0).crash();
    let predicted_manifest = wait_for_uploaded_tail(&cluster.get_node(1).relay).await;
    assert!(!cluster.read_manifest(log.log_id()).await.is_closed());
    assert_eq!(cluster.wait_until_closed(log.log_id(), SECOND).await, predicted_manifest);
    entity.assert_restored(&cluster, &predicted_manifest).await;
}

#[tokio::test(start_paused = true)]
async fn a_tail_that_was_uploaded_on_a_false_suspicion_hides_no_later_write() {
    // Within 9 s, the writer archives the same batches itself.
    for delay in [SECOND, 9 * SECOND] {
        let (cluster, log, entity) = start_writing().await;
        cluster.network.set_delivery_policy(|message| {
            if *message.sender == format_node_id(0) { vec![] } else { vec![ONE_WAY_DELAY] }
        });
        let predicted_manifest = wait_for_uploaded_tail(&cluster.get_node(1).relay).await;
        cluster.network.set_delivery_policy(|_| vec![ONE_WAY_DELAY]);
        sleep(delay).await;
        assert!(log.has_lease(None));
        cluster.get_node(0).crash();
        let manifest = cluster.wait_until_closed(log.log_id(), 2 * SECOND).await;
        assert!(manifest.end_index > predicted_manifest.end_index);
        entity.assert_restored(&cluster, &manifest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn relays_are_replaced_without_a_stall() {
    let (cluster, log, entity) = start_writing().await;
    let latency = entity.get_statistics().max_latency;
    cluster.get_node(1).crash();
    cluster.get_node(2).disk.set_sync_failing(true);
    sleep(2 * SECOND).await;
    cluster.restart_node(3, create_disk()).await.unwrap();
    sleep(2 * SECOND).await;
    assert!(!cluster.get_node(2).relay.is_running());
    let mut members = log.get_ensemble().members;
    members.sort();
    assert_eq!(members, [3, 4, 5, 6, 7].map(|index| cluster.get_node(index).context.instance));
    let statistics = entity.get_statistics();
    assert_eq!((statistics.max_latency, statistics.quorum_refusal_count), (latency, 0));

    // Only the new members remain, so they must hold the whole tail.
    [0, 4, 5].into_iter().for_each(|index| cluster.get_node(index).crash());
    entity.assert_restored(&cluster, &cluster.wait_until_closed(log.log_id(), SECOND).await).await;
}

#[tokio::test(start_paused = true)]
async fn writes_survive_a_power_loss_of_every_member() {
    let (cluster, log, entity) = start_writing().await;
    let old_disk = cluster.get_node(1).disk.copy_disk();
    sleep(SECOND).await;
    (0..=5).for_each(|index| cluster.get_node(index).crash());
    cluster.restart_node(1, old_disk).await.unwrap();
    cluster.restart_node(2, create_disk()).await.unwrap();
    for index in 3..=5 {
        sleep(5 * SECOND).await;
        assert!(!cluster.read_manifest(log.log_id()).await.is_closed(), "every member must reply");
        cluster.restart_node(index, cluster.get_node(index).disk).await.unwrap();
    }
    entity.assert_restored(&cluster, &confirm_restarted_disks(&cluster, &log).await).await;
}

/// Checks that a lost member beside members without exit records blocks the recovery, and then lets it finish.
async fn confirm_restarted_disks(cluster: &TestCluster, log: &HostLog) -> LogManifest {
    let TestNode { context, archive, .. } = cluster.get_observer();
    let result = recover_log(&context, &archive, log.log_id()).await;
    assert!(
        matches!(result, Err(RecoveryError::Blocked(RecoveryBlocked::PossibleRollback { .. }))),
        "{result:?}"
    );
    accept_loss(&archive, log.log_id()).await.unwrap();
    recover_log(&context, &archive, log.log_id()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_blocked_recovery_waits_for_the_operator() {
    let (cluster, log, entity) = start_writing().await;
    let (TestNode { context, archive, .. }, log_id) = (cluster.get_observer(), log.log_id());
    (0..=3).for_each(|index| cluster.get_node(index).crash());
    let result = recover_log_if_silent(&context, &archive, log_id).await;
    assert!(matches!(result, Ok(None)), "the relays have just heard the writer: {result:?}");
    let result = recover_log_if_silent(&context, &archive, log_id).await;
    assert!(matches!(result, Err(RecoveryError::Blocked(RecoveryBlocked::Unreachable { .. }))), "{result:?}");
    let reports = list_blocked_recoveries(&context, &archive).await.unwrap();
    assert!(
        matches!(&reports[..], [report] if report.message.contains("node-1, node-2, node-3")),
        "{reports:?}"
    );

    for index in 1..=3 {
        remove_node(&archive, &format_node_id(index)).await.unwrap();
    }
    assert!(cluster.restart_node(1, create_disk()).await.unwrap_err().to_string().contains("removed"));
    let result = recover_log(&context, &archive, log_id).await;
    assert!(
        matches!(result, Err(RecoveryError::Blocked(RecoveryBlocked::PossibleLoss { .. }))),
        "{result:?}"
    );
    sleep(30 * SECOND).await;
    assert!(!cluster.read_manifest(log_id).await.is_closed());

    accept_loss(&archive, log_id).await.unwrap();
    entity.assert_restored(&cluster, &cluster.wait_until_closed(log_id, 10 * SECOND).await).await;
    assert_eq!(list_blocked_recoveries(&context, &archive).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_precedes_the_published_progress_counts_as_the_third_loss() {
    for restores_snapshot in [false, true] {
        check_third_relay(restores_snapshot, None).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_counts_as_the_third_loss_if_its_published_progress_is_damaged() {
    check_third_relay(true, Some(ProgressFault::Damage)).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_counts_as_the_third_loss_if_its_published_progress_is_deleted() {
    check_third_relay(true, Some(ProgressFault::Deletion)).await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_counts_as_the_third_loss_if_an_empty_disk_has_recreated_its_progress() {
    check_third_relay(true, Some(ProgressFault::Recreation)).await;
}

enum ProgressFault {
    Damage,
    Deletion,
    /// The relay starts with an empty disk after a deletion.
    Recreation,
}

/// Crashes the writer and three relays, of which two return with empty disks, and checks the recovery's result.
async fn check_third_relay(restores_snapshot: bool, progress_fault: Option<ProgressFault>) {
    let (cluster, log, entity) = start_writing().await;
    let snapshot = cluster.get_node(3).disk.copy_disk();
    sleep(60 * SECOND).await;
    [4, 5].into_iter().for_each(|index| cluster.get_node(index).disk.set_sync_delay(ONE_DAY));
    sleep(SECOND / 2).await;
    (0..=3).for_each(|index| cluster.get_node(index).crash());
    let (archive, path) = (cluster.get_observer().archive, "recovery/relays/node-3");
    match progress_fault {
        Some(ProgressFault::Damage) => archive.put_object(path, "damaged").await.unwrap(),
        Some(ProgressFault::Deletion) => archive.delete_object(path).await.unwrap(),
        Some(ProgressFault::Recreation) => {
            archive.delete_object(path).await.unwrap();
            cluster.restart_node(3, create_disk()).await.unwrap();
            while archive.get_object(path).await.is_err() {
                sleep(SECOND / 100).await;
            }
            cluster.get_node(3).crash();
        }
        None => {}
    }
    let third_disk = if restores_snapshot { snapshot } else { cluster.get_node(3).disk };
    for (index, disk) in (1..).zip([create_disk(), create_disk(), third_disk]) {
        cluster.restart_node(index, disk).await.unwrap();
    }
    let TestNode { context, archive, .. } = cluster.get_observer();
    let result = recover_log(&context, &archive, log.log_id()).await;
    if restores_snapshot {
        assert!(
            matches!(result, Err(RecoveryError::Blocked(RecoveryBlocked::PossibleLoss { .. }))),
            "{result:?}"
        );
    } else {
        assert!(
            matches!(result, Err(RecoveryError::Blocked(RecoveryBlocked::PossibleRollback { .. }))),
            "{result:?}"
        );
        accept_loss(&archive, log.log_id()).await.unwrap();
        entity.assert_restored(&cluster, &recover_log(&context, &archive, log.log_id()).await.unwrap()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_undetected_snapshot_beside_two_lost_disks_blocks_the_recovery_until_the_current_disk_returns() {
    let (cluster, log, entity) = start_writing().await;
    let (current_disk, snapshot) = (cluster.get_node(3).disk, cluster.get_node(3).disk.copy_disk());
    [4, 5].into_iter().for_each(|index| cluster.get_node(index).disk.set_sync_delay(ONE_DAY));
    sleep(SECOND / 2).await;
    (0..=3).for_each(|index| cluster.get_node(index).crash());
    for (index, disk) in (1..).zip([create_disk(), create_disk(), snapshot]) {
        cluster.restart_node(index, disk).await.unwrap();
    }
    sleep(10 * SECOND).await;
    let TestNode { context, archive, .. } = cluster.get_observer();
    let reports = list_blocked_recoveries(&context, &archive).await.unwrap();
    assert!(
        matches!(&reports[..], [report] if report.message.contains("the relays node-3 have restarted")),
        "{reports:?}"
    );

    cluster.get_node(3).crash();
    cluster.restart_node(3, current_disk).await.unwrap();
    accept_loss(&archive, log.log_id()).await.unwrap();
    entity.assert_restored(&cluster, &recover_log(&context, &archive, log.log_id()).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn racing_recoveries_agree_and_end_a_live_writer() {
    let (cluster, log, entity) = start_writing().await;
    let (first, second) = (cluster.get_node(6), cluster.get_node(7));
    assert!(recover_log_if_silent(&first.context, &first.archive, log.log_id()).await.unwrap().is_none());
    assert!(log.has_lease(None));
    let (first_result, second_result) = tokio::join!(
        recover_log(&first.context, &first.archive, log.log_id()),
        recover_log(&second.context, &second.archive, log.log_id()),
    );
    let manifest = first_result.unwrap();
    assert_eq!(manifest, second_result.unwrap());
    tokio::time::timeout(SECOND, log.wait_until_ended()).await.unwrap();
    assert!(log.archive_all().await.is_err());
    entity.assert_restored(&cluster, &manifest).await;
}

#[tokio::test(start_paused = true)]
async fn writes_are_refused_without_a_quorum_and_then_resume() {
    let (cluster, log, entity) = start_writing().await;
    cluster.network.set_delivery_policy(|message| {
        if *message.sender.max(message.recipient) > format_node_id(2) { vec![] } else { vec![ONE_WAY_DELAY] }
    });
    sleep(2 * SECOND).await;
    let confirmed_count = entity.get_statistics().confirmed_count;
    sleep(8 * SECOND).await;
    let statistics = entity.get_statistics();
    assert!(!log.has_lease(None) && statistics.quorum_refusal_count > 0);
    assert_eq!(statistics.confirmed_count, confirmed_count);
    cluster.network.set_delivery_policy(|_| vec![ONE_WAY_DELAY]);
    sleep(2 * SECOND).await;
    assert!(log.has_lease(None) && entity.get_statistics().confirmed_count > confirmed_count);
    entity.assert_restored(&cluster, &log.close().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn relays_recover_the_log_of_an_owner_that_cannot_reach_the_object_store() {
    let (cluster, log, entity) = start_writing().await;
    cluster.get_node(0).set_store_latency(ONE_DAY);
    entity.assert_restored(&cluster, &cluster.wait_until_closed(log.log_id(), 40 * SECOND).await).await;
}

#[tokio::test(start_paused = true)]
async fn relays_recover_the_log_of_an_owner_whose_puts_fail_only_if_their_own_succeed() {
    let (cluster, log, entity) = start_writing().await;
    cluster.get_nodes().iter().for_each(|node| node.set_put_latency(ONE_DAY));
    sleep(90 * SECOND).await;
    assert!(log.has_recent_quorum());
    let other_log = log.clone();
    tokio::spawn(async move {
        loop {
            pindb_replication::monitor_request(&other_log, sleep(SECOND / 3)).await;
        }
    });
    cluster.get_nodes()[1..].iter().for_each(|node| node.set_put_latency(STORE_LATENCY));
    entity.assert_restored(&cluster, &cluster.wait_until_closed(log.log_id(), 40 * SECOND).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_completes_if_every_read_from_a_relay_takes_seconds() {
    let (cluster, log, entity) = start_writing().await;
    cluster.network.set_delivery_policy(|message| {
        vec![if message.lane == pindb_transport::Lane::Bulk { 2 * SECOND } else { ONE_WAY_DELAY }]
    });
    let TestNode { context, archive, .. } = cluster.get_observer();
    for index in 0..6 {
        cluster.restart_node(index, cluster.get_node(index).disk).await.unwrap();
    }
    entity.assert_restored(&cluster, &recover_log(&context, &archive, log.log_id()).await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_without_a_relay_counts_as_lost() {
    let (cluster, log, entity) = start_writing().await;
    for index in 0..6 {
        cluster.restart_node(index, cluster.get_node(index).disk).await.unwrap();
    }
    pindb_replication::answer_as_lost_relay(&cluster.get_node(1).context);
    entity.assert_restored(&cluster, &confirm_restarted_disks(&cluster, &log).await).await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_object_store_causes_no_failover() {
    let (cluster, log, entity) = start_writing().await;
    cluster.set_store_latency(ONE_DAY);
    sleep(60 * SECOND).await;
    cluster.set_store_latency(STORE_LATENCY);
    sleep(40 * SECOND).await;
    let committed_index = log.get_committed_index();
    assert!(log.archive_all().await.unwrap() >= committed_index);
    assert_eq!(entity.get_statistics().backlog_refusal_count, 0);
    entity.assert_restored(&cluster, &log.close().await.unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_sender_time_past_the_lease_forces_a_quorum_round() {
    let (cluster, log, _) = start_writing().await;
    let time_ms = cluster.get_node(0).context.environment.get_wall_time_ms();
    assert!(log.has_lease(Some(time_ms + 100)));
    assert!(!log.has_lease(Some(time_ms + LogConfig::default().lease_period_ms)));
}

#[tokio::test(start_paused = true)]
async fn the_floor_probe_waits_for_the_third_sync() {
    let cluster = TestCluster::start(RelayConfig::default()).await;
    let (context, relays) = (cluster.get_node(0).context, [1, 2, 3, 4, 5].map(format_node_id));
    probe_floor(&context, &relays).await.unwrap();
    (1..=5).for_each(|index| cluster.get_node(index).disk.set_sync_delay(index as u32 * SECOND / 10));
    assert_eq!(probe_floor(&context, &relays).await.unwrap(), 2 * ONE_WAY_DELAY + 3 * SECOND / 10);
    assert_eq!(probe_floor(&context, &relays[..2]).await.unwrap_err().reply_count, 2);
}

#[tokio::test(start_paused = true)]
async fn an_isolated_node_does_not_seal_a_healthy_log() {
    let (cluster, log, _) = start_writing().await;
    let TestNode { context, archive, .. } = cluster.get_node(7);
    cluster.network.set_delivery_policy(|message| {
        assert_ne!(message.service, Service::Recovery);
        if *message.sender == format_node_id(7) { vec![] } else { vec![ONE_WAY_DELAY] }
    });
    assert!(recover_log_if_silent(&context, &archive, log.log_id()).await.is_err());
    let TestNode { context, archive, .. } = cluster.get_observer();
    assert_eq!(list_blocked_recoveries(&context, &archive).await.unwrap(), []);
    assert!(log.has_lease(None));
}

#[tokio::test(start_paused = true)]
async fn a_tail_of_many_segments_is_uploaded_before_the_seal() {
    let cluster = TestCluster::start(RelayConfig::default()).await;
    let config = LogConfig { segment_kib: 1 << 20, segment_interval_ms: 60_000, ..LogConfig::default() };
    let log = cluster.open_log(0, config).await;
    let entity = TestEntity::start(&cluster.get_node(0), &log, "MF-1", 5000, 1);
    sleep(10 * SECOND).await;
    cluster.get_node(0).crash();
    let predicted_manifest = wait_for_uploaded_tail(&cluster.get_node(1).relay).await;
    assert!(predicted_manifest.segments.len() >= 10, "{predicted_manifest:?}");
    assert_eq!(cluster.wait_until_closed(log.log_id(), SECOND).await, predicted_manifest);
    entity.assert_restored(&cluster, &predicted_manifest).await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_needs_one_put_and_no_read_after_the_seal_even_after_a_false_suspicion() {
    let (cluster, _log, entity) = start_writing().await;
    let first_relay = cluster.get_node(1);
    cluster.network.set_delivery_policy(|message| {
        if *message.sender == format_node_id(0) { vec![] } else { vec![ONE_WAY_DELAY] }
    });
    let first_prediction = wait_for_uploaded_tail(&first_relay.relay).await;
    cluster.network.set_delivery_policy(|_| vec![ONE_WAY_DELAY]);
    sleep(3 * SECOND / 2).await;
    cluster.get_node(0).crash();
    let crash_time = tokio::time::Instant::now();
    let prediction = wait_for_uploaded_tail(&first_relay.relay).await;
    assert!(prediction.segments.starts_with(&first_prediction.segments));
    // The failure timeout, the votes, the seal and one request to the object store.
    let failure_timeout = Duration::from_millis(LogConfig::default().failure_timeout_ms);
    let mut events = first_relay.relay.subscribe_events();
    tokio::time::sleep_until(crash_time + failure_timeout + 5 * ONE_WAY_DELAY + STORE_LATENCY).await;
    assert!(matches!(events.try_recv(), Ok(RelayEvent::LogClosing { .. })));
    assert!(matches!(events.try_recv(), Ok(RelayEvent::LogClosed { manifest }) if manifest == prediction));
    entity.assert_restored(&cluster, &prediction).await;
}

#[tokio::test(start_paused = true)]
async fn the_first_relay_that_can_read_the_manifest_recovers_a_log_whose_port_is_closed() {
    for recovering_index in [1, 2] {
        let (cluster, _log, entity) = start_writing().await;
        (1..recovering_index).for_each(|index| cluster.get_node(index).set_store_latency(ONE_DAY));
        let mut events = cluster.get_node(recovering_index).relay.subscribe_events();
        cluster.get_node(0).crash();
        sleep(3 * ONE_WAY_DELAY).await;
        cluster.network.report_closed_port(&cluster.get_node(0).context.instance);
        sleep(Duration::from_millis(LogConfig::default().lease_period_ms) + STORE_LATENCY).await;
        let events: Vec<_> = std::iter::from_fn(|| events.try_recv().ok()).collect();
        let [
            _,
            RelayEvent::TailUploaded { predicted_manifest },
            RelayEvent::LogClosing { .. },
            RelayEvent::LogClosed { manifest },
        ] = &events[..]
        else {
            panic!("unexpected events: {events:?}");
        };
        assert_eq!(manifest, predicted_manifest);
        entity.assert_restored(&cluster, manifest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_needs_every_member_passes_over_an_unreadable_one() {
    let (cluster, log, entity) = start_writing().await;
    cluster.get_node(0).crash();
    // Only the observer can recover the log, so no relay finds the damage earlier.
    (1..=2).for_each(|index| cluster.get_node(index).set_store_latency(ONE_DAY));
    sleep(10 * ONE_WAY_DELAY).await;
    let disk = cluster.get_node(1).disk;
    for name in disk.list_files().unwrap().iter().filter(|name| name.starts_with("data-")) {
        disk.open_file(name).unwrap().write_at(0, &vec![0xA5; 1 << 20]).unwrap();
    }
    for index in 3..=5 {
        cluster.restart_node(index, cluster.get_node(index).disk).await.unwrap();
        cluster.get_node(index).set_store_latency(ONE_DAY);
    }
    entity.assert_restored(&cluster, &confirm_restarted_disks(&cluster, &log).await).await;
    assert!(!cluster.get_node(1).relay.is_running());
}

#[tokio::test(start_paused = true)]
async fn an_open_log_without_a_writer_is_listed_before_any_recovery() {
    let (cluster, log, _) = start_writing().await;
    let TestNode { context, archive, .. } = cluster.get_observer();
    let logs = vec![(log.log_id(), cluster.get_node(0).context.instance.node_id.clone())];
    let list_logs = async || list_unrecovered_logs(&context, &archive, logs.clone()).await.unwrap();
    assert_eq!(list_logs().await, []);
    (0..=5).for_each(|index| cluster.get_node(index).crash());
    let reports = list_logs().await;
    assert!(matches!(&reports[..], [report] if report.message.contains("node-1, node-2")), "{reports:?}");
}

#[tokio::test(start_paused = true)]
async fn a_log_with_a_damaged_manifest_is_listed_instead_of_failing_the_list() {
    let (cluster, log, _) = start_writing().await;
    let TestNode { context, archive, .. } = cluster.get_observer();
    let paths = archive.list_paths("logs").await.unwrap();
    let path = paths.iter().find(|path| path.contains(&log.log_id().to_string())).unwrap();
    archive.put_object(path, bytes::Bytes::from("damaged")).await.unwrap();
    let logs = vec![(log.log_id(), cluster.get_node(0).context.instance.node_id.clone())];
    let reports = list_unrecovered_logs(&context, &archive, logs).await.unwrap();
    assert!(
        matches!(&reports[..], [report] if report.message.contains("manifest is repaired")),
        "{reports:?}"
    );
}
