use std::time::Duration;

use pindb_protocol::*;

use crate::harness::*;

fn get_floor() -> Duration {
    2 * ONE_WAY_DELAY + SYNC_DELAY
}

#[test]
fn idle_log_confirms_in_one_round_trip_despite_two_slow_relays() {
    let mut harness = Harness::start(5);
    harness.relays[0].delay = ms(100);
    harness.relays[1].is_disk_stalled = true;
    harness.try_append("cold", 900).unwrap();
    harness.run_for(ms(20));
    assert_eq!(harness.get_max_latency("cold"), get_floor());
}

#[test]
fn backlog_is_batched_by_a_bounded_fraction_of_its_queue_time() {
    for (queue_time, expected_interval_ms) in [(ms(13), 2), (ms(37), 4), (ms(1000), 8)] {
        let mut harness = Harness::start(5);
        harness.run_load(ms(500));
        let first_index = harness.writer.get_status().last_index.0;
        for _ in 0..400 {
            harness.try_append_after(queue_time, "hot", 900).unwrap();
            harness.run_for(ms(1));
        }
        harness.run_for(ms(30));
        assert!(harness.get_max_latency("hot") <= get_floor() + ms(expected_interval_ms));
        let batch_count = harness.writer.get_status().last_index.0 - first_index;
        assert!(batch_count <= 420 / expected_interval_ms, "{batch_count} batches for {queue_time:?}");
    }
}

#[test]
fn batched_backlog_does_not_delay_another_entity() {
    let mut harness = Harness::start(5);
    for _ in 0..3 {
        harness.try_append_after(ms(1000), "hot", 900).unwrap();
        harness.run_for(ms(1));
    }
    harness.try_append("cold", 900).unwrap();
    harness.try_append_after(ms(1000), "hot", 900).unwrap();
    harness.run_for(ms(30));
    assert_eq!(harness.get_max_latency("cold"), get_floor());
}

#[test]
fn two_relays_do_not_confirm() {
    let mut harness = Harness::start(5);
    harness.relays[..3].iter_mut().for_each(|relay| relay.is_disk_stalled = true);
    let index = harness.try_append("cold", 900).unwrap();
    harness.run_for(ms(5000));
    assert_eq!(harness.appends[index].outcome, None);

    harness.relays[0].is_disk_stalled = false;
    harness.relays[0].sync_disk();
    harness.run_for(ONE_WAY_DELAY);
    assert_eq!(harness.appends[index].outcome, Some((harness.now, Ok(()))));
}

#[test]
fn acknowledgements_from_outside_the_ensemble_do_not_count() {
    let mut harness = Harness::start(5);
    harness.relays[..3].iter_mut().for_each(|relay| relay.is_disk_stalled = true);
    let index = harness.try_append("cold", 900).unwrap();
    harness.run_for(ms(20));
    let response =
        RelayResponse::Appended(RelayProgress { durable_index: BatchIndex(1), credit_bytes: 1 << 30 });
    for (sender, log_id) in [
        (create_instance("another-node", 9), LOG_ID),
        (create_instance("relay-0", 9), LOG_ID),
        (harness.relays[0].instance.clone(), LogId(8)),
        (harness.relays[4].instance.clone(), LOG_ID),
    ] {
        harness.writer.handle_message(
            harness.now,
            &sender,
            WriterMessage { log_id, response: response.clone() },
        );
    }
    harness.run_for(ms(20));
    assert_eq!(harness.appends[index].outcome, None);
}

#[test]
fn high_rate_is_batched_within_the_batch_interval() {
    for (max_batch_interval_us, max_batch_count) in [(500, 2001), (2000, 1250)] {
        let config = pindb_protocol::LogWriterConfig {
            batch_interval_us: 500,
            max_batch_interval_us,
            ..Default::default()
        };
        let mut harness = Harness::start_with_config(5, config);
        for _ in 0..20_000 {
            harness.try_append("hot", 900).unwrap();
            harness.run_for(Duration::from_micros(50));
        }
        harness.run_for(ms(20));
        assert!(harness.writer.get_status().last_index <= BatchIndex(max_batch_count));
        assert!(harness.get_max_latency("hot") <= get_floor() + Duration::from_micros(max_batch_interval_us));
    }
}

#[test]
fn large_commit_and_deep_queue_do_not_delay_small_commits() {
    let mut harness = Harness::start(5);
    harness.try_append("large", 20 << 20).unwrap();
    for _ in 0..20_000 {
        harness.try_append("hot", 900).unwrap();
    }
    harness.run_load(ms(600));
    harness.writer.close();
    harness.run_for(ms(1000));
    assert!(harness.get_max_latency("load") <= get_floor() + ms(1));
    assert!(harness.get_max_latency("large") < ms(600));
    harness.assert_closed_without_loss();
}

#[test]
fn lost_messages_are_sent_again() {
    for loss_period in [3, 7, 23] {
        let mut harness = Harness::start(5);
        harness.loss_period = loss_period;
        harness.try_append("large", 1 << 20).unwrap();
        harness.run_load(ms(300));
        harness.writer.close();
        harness.run_for(ms(5000));
        assert!(harness.get_max_latency("load") < ms(2000));
        assert_eq!(harness.writer_end, Some(true));
        harness.assert_closed_without_loss();
    }
}

#[test]
fn reads_share_one_quorum_round_that_starts_after_them() {
    let mut harness = Harness::start(5);
    // The acknowledgements of a periodic heartbeat arrive 1 ms after the requests.
    harness.run_for(ms(9));
    let message_count = harness.sent_message_count;
    for _ in 0..100 {
        harness.writer.request_quorum(Token::Request);
    }
    harness.run_for(ms(9));
    assert_eq!(harness.request_results, []);
    harness.run_for(ms(1));
    assert_eq!(harness.request_results, [Ok(()); 100]);
    assert_eq!(harness.sent_message_count - message_count, 10);
}

#[test]
fn lease_needs_three_relays() {
    let mut harness = Harness::start(5);
    harness.is_object_store_up = false;
    harness.relays[..2].iter_mut().for_each(|relay| relay.is_up = false);
    for _ in 0..300 {
        harness.run_for(ms(10));
        assert!(harness.writer.get_lease_end() > harness.now);
    }
    harness.relays[2].is_up = false;
    harness.run_for(ms(700));
    assert!(harness.writer.get_lease_end() <= harness.now);
}

#[test]
fn writes_are_refused_without_a_quorum_and_then_resume() {
    let mut harness = Harness::start(5);
    harness.relays[..3].iter_mut().for_each(|relay| relay.is_up = false);
    harness.run_load(ms(100));
    harness.run_for(ms(5000));
    assert_eq!(harness.try_append("load", 10), Err(AppendRefusal::NoQuorum));
    assert!(harness.appends.iter().all(|append| append.outcome.is_none()));

    harness.relays[..3].iter_mut().for_each(|relay| relay.is_up = true);
    harness.run_for(ms(200));
    harness.run_load(ms(100));
    harness.run_for(ms(20));
    assert!(harness.get_max_latency("load") < ms(5300));
    assert!(harness.recoveries.is_empty());
}

#[test]
fn segments_are_uploaded_on_schedule_and_relays_trim_them() {
    let mut harness = Harness::start(5);
    harness.run_load(ms(100));
    harness.run_for(ms(9800));
    assert_eq!(harness.manifest.segments.len(), 0);
    harness.run_for(ms(400));
    assert_eq!(harness.manifest.segments.len(), 1);
    assert!(harness.relays.iter().all(|relay| relay.disk.is_empty()));
    assert_eq!(harness.writer.get_status().unarchived_bytes, 0);
}

#[test]
fn archive_request_completes_under_continuous_load() {
    let mut harness = Harness::start(5);
    harness.run_load(ms(50));
    let last_index = harness.writer.get_status().last_index;
    harness.writer.request_archive(Token::Request);
    harness.run_load(ms(100));
    assert_eq!(harness.request_results, [Ok(())]);
    assert!(harness.manifest.archived_index >= last_index);
    assert_eq!(harness.manifest.segments.len(), 1);
}

#[test]
fn clean_close_confirms_everything_and_needs_no_recovery() {
    let mut harness = Harness::start(5);
    harness.run_load(ms(50));
    harness.writer.close();
    assert_eq!(harness.try_append("late", 1), Err(LogEnded.into()));
    harness.run_for(ms(5000));
    assert!(harness.get_max_latency("load") < ms(11));
    assert_eq!(harness.writer_end, Some(true));
    assert!(harness.recoveries.is_empty() && harness.relays.iter().all(|relay| relay.disk.is_empty()));
    harness.assert_closed_without_loss();
}

#[test]
fn batches_without_fragments_are_compressed_and_a_mixed_tail_is_recovered() {
    let mut harness = Harness::start(5);
    for (byte_count, expected_format) in [(100_000, 1), (900, 3), (3000, 4), (100_000, 1)] {
        harness.try_append("flight", byte_count).unwrap();
        harness.run_for(ms(50));
        assert_eq!(harness.relays[0].disk.values().last().unwrap().payload[0], expected_format);
    }
    assert!(harness.get_max_latency("flight") < ms(50));
    harness.is_writer_paused = true;
    harness.run_for(ms(1500));
    harness.assert_closed_without_loss();
}

#[test]
fn batch_rate_follows_the_idle_cpu_of_host_and_relays_and_an_idle_log_sends_at_once() {
    for (host_percent, relay_percents, expected_batch_count) in [
        (100, [100; 5], 1000),
        (70, [100; 5], 634),
        (100, [10, 30, 50, 70, 90], 292),
        (60, [80; 5], 420),
        (0, [25; 5], 195),
        (0, [0; 5], 98),
    ] {
        let mut harness = Harness::start(5);
        for (relay, percent) in harness.relays.iter_mut().zip(relay_percents) {
            relay.core.set_idle_cpu_percent(percent);
        }
        for _ in 0..2 {
            harness.try_append("cold", 900).unwrap();
            harness.run_for(ms(600));
            harness.writer.set_idle_cpu_percent(host_percent);
        }
        assert_eq!(harness.get_max_latency("cold"), get_floor());
        harness.run_load(ms(1000));
        let batch_count = harness.writer.get_status().last_index.0 - 2;
        assert!(
            batch_count.abs_diff(expected_batch_count) <= 2,
            "{batch_count} batches at idle shares of {host_percent} and {relay_percents:?}"
        );
    }
}

#[test]
fn records_that_arrive_while_a_batch_is_encoded_follow_it() {
    let get_random = |step: u64, seed: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&step.to_le_bytes(), seed);
    let append_records = |harness: &mut Harness, random: u64| {
        for [name, size, ..] in (0..random % 4).map(|index| get_random(index, random).to_le_bytes()) {
            let byte_count = if size < 8 { 100_000 } else { usize::from(size) * 10 };
            harness.try_append(&format!("entity-{}", name % 3), byte_count).unwrap();
        }
    };
    for seed in 0..10 {
        let (mut harness, mut batch_count) = (Harness::start(5), 0);
        // Lost batches are sent again from the writer's copy.
        harness.loss_period = 11;
        for step in 0..200 {
            append_records(&mut harness, get_random(2 * step, seed));
            if let Some(batch) = harness.writer.take_due_batch(harness.now) {
                append_records(&mut harness, get_random(2 * step + 1, seed));
                harness.writer.send_encoded_batch(harness.now, batch.encode());
                batch_count += 1;
            }
            harness.run_for(ms(3));
        }
        harness.writer.close();
        harness.run_for(ms(10_000));
        assert!(batch_count > 20, "seed {seed} has {batch_count} batches");
        assert!(harness.appends.iter().all(|append| matches!(append.outcome, Some((_, Ok(()))))));
        harness.assert_closed_without_loss();
    }
}

#[test]
fn a_log_that_ends_while_a_batch_is_encoded_fails_its_records_and_does_not_send_it() {
    let mut harness = Harness::start(5);
    harness.try_append("flight", 100).unwrap();
    let batch = harness.writer.take_due_batch(harness.now).unwrap();
    harness.writer.end();
    harness.writer.send_encoded_batch(harness.now, batch.encode());
    harness.run_for(ms(20));
    assert!(matches!(harness.appends[0].outcome, Some((_, Err(LogEnded)))));
    assert!(harness.relays.iter().all(|relay| relay.disk.is_empty()));
}
