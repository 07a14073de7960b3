use std::time::Duration;

use pindb_protocol::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::harness::*;

/// Such a record takes its full size on the relays.
fn append_incompressible_record(
    harness: &mut Harness,
    name: &str,
    byte_count: usize,
) -> Result<(), AppendRefusal> {
    let index = harness.appends.len();
    let words = (0_u64..).map(|offset| xxh3_64_with_seed(&offset.to_le_bytes(), index as u64));
    let deltas = words.flat_map(u64::to_le_bytes).take(byte_count).collect();
    let record = LogRecord { deltas, ..create_record(name, index as u64 + 1, 0) };
    harness.writer.try_append(harness.now, record.clone(), ms(0), Token::Append(index))?;
    harness.appends.push(Append { record, start_time: harness.now, outcome: None });
    Ok(())
}

/// Runs three heavy writers beside light ones, none of which may be refused. Returns the number of refusals.
fn run_mixed_load(harness: &mut Harness, round_count: usize) -> usize {
    let mut refusal_count = 0;
    for round in 0..round_count {
        for name in ["heavy-1", "heavy-2", "heavy-3"] {
            match append_incompressible_record(harness, name, 20_000) {
                Ok(()) => {}
                Err(AppendRefusal::Backlog { .. }) => refusal_count += 1,
                Err(refusal) => panic!("unexpected refusal: {refusal}"),
            }
        }
        harness.try_append(&format!("light-{round}"), 900).unwrap();
        harness.run_for(ms(20));
    }
    refusal_count
}

fn assert_outage_refuses_only_heavy_writers(mut harness: Harness, max_bytes: u64) {
    harness.is_object_store_up = false;
    assert!(run_mixed_load(&mut harness, 300) > 500);
    assert!((max_bytes / 2..max_bytes).contains(&harness.writer.get_status().unarchived_bytes));
    assert!(harness.appends.iter().all(|append| matches!(append.outcome, Some((_, Ok(()))))));
    assert!(harness.writer.get_lease_end() > harness.now);

    harness.is_object_store_up = true;
    harness.run_for(ms(1000));
    assert_eq!(run_mixed_load(&mut harness, 300), 0);
    harness.writer.close();
    harness.run_for(ms(1000));
    harness.assert_closed_without_loss();
}

#[test]
fn byte_bound_refuses_the_heaviest_writers_first() {
    let config = LogWriterConfig { max_unarchived_mib: 4, ..LogWriterConfig::default() };
    assert_outage_refuses_only_heavy_writers(Harness::start_with_config(5, config), 4 << 20);
}

#[test]
fn relay_credit_refuses_the_heaviest_writers_first() {
    let mut harness = Harness::start(5);
    harness.relays.iter_mut().for_each(|relay| relay.capacity_bytes = 4 << 20);
    harness.run_for(ms(200));
    assert_outage_refuses_only_heavy_writers(harness, 4 << 20);
}

#[test]
fn reserved_bytes_are_taken_from_other_writers_and_their_record_is_never_refused() {
    const RESERVED_BYTES: u64 = 512 << 10;
    let config = LogWriterConfig { max_unarchived_mib: 4, ..LogWriterConfig::default() };
    let mut harness = Harness::start_with_config(5, config);
    harness.is_object_store_up = false;
    let records = (0..).map(|index| create_record(&format!("group-{index}"), 1, RESERVED_BYTES as usize));
    let records: Vec<_> = records
        .take_while(|record| harness.writer.try_reserve(harness.now, &record.key, RESERVED_BYTES))
        .collect();
    assert_eq!(records.len(), 7);
    assert!((0..100).any(|index| harness.try_append(&format!("other-{index}"), 20_000).is_err()));
    for mut record in records {
        record.metadata.sequence = Sequence(harness.appends.len() as u64 + 1);
        let token = Token::Append(harness.appends.len());
        harness.writer.append_reserved(harness.now, record.clone(), RESERVED_BYTES, ms(0), token).unwrap();
        harness.appends.push(Append { record, start_time: harness.now, outcome: None });
    }
    assert!(harness.writer.get_status().unarchived_bytes <= 4 << 20);

    harness.is_object_store_up = true;
    harness.run_for(ms(3000));
    assert_eq!(run_mixed_load(&mut harness, 50), 0);
    assert!(harness.writer.try_reserve(harness.now, &create_record("group", 1, 0).key, 3 * RESERVED_BYTES));
    harness.writer.close();
    harness.run_for(ms(1000));
    harness.assert_closed_without_loss();
}

#[test]
fn reservations_that_outlast_their_log_end_with_log_ended() {
    const RESERVED_BYTES: u64 = 512 << 10;
    let ends: [fn(&mut LogWriter<Token>); 2] = [LogWriter::end, LogWriter::close];
    for end_log in ends {
        let mut harness = Harness::start(5);
        let records = ["first", "second"].map(|name| create_record(name, 1, 900));
        for record in &records {
            assert!(harness.writer.try_reserve(harness.now, &record.key, RESERVED_BYTES));
        }
        end_log(&mut harness.writer);
        harness.run_for(ms(1000));
        for record in records {
            assert!(!harness.writer.try_reserve(harness.now, &record.key, RESERVED_BYTES));
            let result =
                harness.writer.append_reserved(harness.now, record, RESERVED_BYTES, ms(0), Token::Append(0));
            assert_eq!(result, Err(LogEnded));
        }
    }
}

#[test]
fn two_full_relays_do_not_stop_writes() {
    let mut harness = Harness::start(7);
    harness.relays[..2].iter_mut().for_each(|relay| relay.capacity_bytes = 0);
    assert_eq!(run_mixed_load(&mut harness, 200), 0);
    assert_eq!(harness.get_member_indexes(), [2, 3, 4, 5, 6]);
}

#[test]
fn three_full_relays_are_replaced_while_writes_are_refused() {
    let mut harness = Harness::start(8);
    harness.relays[..3].iter_mut().for_each(|relay| relay.capacity_bytes = 0);
    harness.run_for(ms(200));
    assert!(matches!(harness.try_append("light", 900), Err(AppendRefusal::Backlog { .. })));
    harness.run_for(ms(3000));
    assert_eq!(harness.get_member_indexes(), [3, 4, 5, 6, 7]);
    assert_eq!(run_mixed_load(&mut harness, 10), 0);
}

#[test]
fn time_bound_refuses_every_write_in_the_end() {
    let config = LogWriterConfig { max_unarchived_seconds: 60, ..LogWriterConfig::default() };
    let mut harness = Harness::start_with_config(5, config);
    harness.is_object_store_up = false;
    harness.try_append("heavy", 20 << 20).unwrap();
    harness.run_for(ms(59_000));
    assert!(matches!(harness.try_append("heavy", 900), Err(AppendRefusal::Backlog { .. })));
    harness.try_append("light", 900).unwrap();
    harness.run_for(ms(1000));
    assert!(matches!(harness.try_append("light", 900), Err(AppendRefusal::Backlog { .. })));
}

#[test]
fn commit_above_the_limit_is_refused_and_one_below_is_accepted() {
    let config = LogWriterConfig { max_unarchived_mib: 2, ..LogWriterConfig::default() };
    let mut harness = Harness::start_with_config(5, config);
    assert!(matches!(
        harness.try_append("large", 1 << 20),
        Err(AppendRefusal::TooLarge { limit_bytes: 1_048_576, .. })
    ));
    assert_eq!(harness.writer.get_status().unarchived_bytes, 0);
    harness.try_append("large", 1_000_000).unwrap();
}

#[test]
fn bulk_commits_are_sent_a_few_at_a_time_and_smaller_ones_pass_them() {
    let mut harness = Harness::start(5);
    for index in 0..64 {
        harness.try_append(&format!("bulk-{index}"), 1 << 20).unwrap();
    }
    let smaller = harness.try_append("smaller", 200_000).unwrap();
    harness.run_for(ms(5000));
    let get_latency = |index: usize| {
        let (time, result) = harness.appends[index].outcome.unwrap();
        assert_eq!(result, Ok(()));
        time - harness.appends[index].start_time
    };
    assert!(get_latency(smaller) < get_latency(0) && get_latency(7) < get_latency(63) / 2);
}

#[test]
fn small_commit_is_throttled_only_for_a_backlog_of_small_commits() {
    for (backlog_commit_bytes, is_throttled) in [(200_000, false), (20_000, true)] {
        let config = LogWriterConfig { max_unarchived_mib: 4, ..LogWriterConfig::default() };
        let mut harness = Harness::start_with_config(5, config);
        let mut append = |byte_count| {
            let record = create_record("loaded", 1, byte_count);
            harness.writer.try_append(harness.now, record, ms(0), Token::Append(0)).unwrap()
        };
        while append(backlog_commit_bytes).is_zero() {}
        assert_eq!(!append(100).is_zero(), is_throttled);
    }
}

#[test]
fn the_age_of_a_commit_includes_its_time_in_the_queue() {
    let config = LogWriterConfig { segment_kib: 256, ..LogWriterConfig::default() };
    let mut harness = Harness::start_with_config(5, config);
    let (start_time, index) = (harness.now, harness.try_append("large", 20 << 20).unwrap());
    while harness.appends[index].outcome.is_none() {
        assert_eq!(harness.writer.get_oldest_commit_age(harness.now), harness.now - start_time);
        harness.run_for(ms(1));
    }
    assert!(harness.manifest.archived_index > BatchIndex(0), "no fragment was archived before the last");
    harness.run_for(ms(20_000));
    assert_eq!(harness.writer.get_oldest_commit_age(harness.now), ms(0));
}

#[test]
fn a_slow_log_refuses_large_commits_that_it_cannot_confirm_in_time() {
    let config = LogWriterConfig { max_fragments_in_flight_kib: 32, ..LogWriterConfig::default() };
    let mut harness = Harness::start_with_config(5, config);
    harness.relays.iter_mut().for_each(|relay| relay.delay = ms(100));
    for index in 0..40 {
        _ = harness.try_append(&index.to_string(), 1 << 20);
        harness.run_for(ms(100));
    }
    harness.run_for(ms(120_000));
    let unconfirmed_count = harness.appends.iter().filter(|append| append.outcome.is_none()).count();
    assert!(unconfirmed_count < harness.appends.len(), "the log must make progress");
    assert_eq!(unconfirmed_count, 0, "admitted commits are unconfirmed after 120 s");
}

fn start_slow_log() -> Harness {
    let config = LogWriterConfig { max_fragments_in_flight_kib: 32, ..LogWriterConfig::default() };
    let mut harness = Harness::start_with_config(5, config);
    harness.relays.iter_mut().for_each(|relay| relay.delay = ms(100));
    harness
}

#[test]
fn a_slow_log_admits_commits_that_pass_its_backlog_and_all_commits_once_it_is_fast() {
    let mut harness = start_slow_log();
    harness.try_append("bulk", 20 << 20).unwrap();
    harness.run_for(ms(2000));
    assert!(matches!(harness.try_append("other-bulk", 20 << 20), Err(AppendRefusal::Backlog { .. })));
    assert!(matches!(harness.try_append("bulk", 200_000), Err(AppendRefusal::Backlog { .. })));
    let indexes = [900, 200_000, 600_000]
        .map(|byte_count| harness.try_append(&byte_count.to_string(), byte_count).unwrap());
    harness.run_for(ms(15_000));
    assert!(indexes.iter().all(|&index| harness.appends[index].outcome.is_some()));

    harness.relays.iter_mut().for_each(|relay| relay.delay = ms(1));
    harness.run_for(ms(2000));
    harness.try_append("other-bulk", 20 << 20).unwrap();
}

#[test]
fn a_stall_of_the_relays_refuses_no_large_commit() {
    for stall_index in [0, 1, 30] {
        let mut harness = Harness::start(5);
        for index in 0..100 {
            let is_stalled = (stall_index..stall_index + 30).contains(&index);
            harness.relays.iter_mut().for_each(|relay| relay.is_disk_stalled = is_stalled);
            harness.try_append(&index.to_string(), 1 << 20).unwrap();
            harness.try_append("small", 900).unwrap();
            harness.run_for(ms(50));
        }
    }
}

/// Appends `count` commits of 1 MiB as soon as the log has judged each, and returns how long that took.
fn append_burst(harness: &mut Harness, count: usize, waits_for_throughput: bool) -> Duration {
    let (start_time, record) = (harness.now, create_record("new", 1, 1 << 20));
    for index in 0..count {
        while waits_for_throughput && harness.writer.must_wait_for_throughput(harness.now, &record) {
            harness.run_for(ms(5));
        }
        _ = harness.try_append(&index.to_string(), 1 << 20);
    }
    harness.now - start_time
}

#[test]
fn a_slow_log_refuses_a_burst_that_precedes_its_first_confirmation() {
    for waits_for_throughput in [true, false] {
        let mut harness = start_slow_log();
        assert!(append_burst(&mut harness, 40, waits_for_throughput) < ms(2000));
        harness.run_for(ms(120_000));
        let is_confirmed = harness.appends.iter().all(|append| append.outcome.is_some());
        assert_eq!(
            is_confirmed, waits_for_throughput,
            "whether the admitted commits are confirmed after 120 s"
        );
    }
}

#[test]
fn a_fast_log_admits_a_whole_burst_that_waits_for_its_throughput() {
    let mut harness = Harness::start(5);
    assert!(append_burst(&mut harness, 64, true) < ms(2000));
    assert_eq!(harness.appends.len(), 64);
}

#[test]
fn an_entity_and_its_key_store_are_confirmed_in_the_order_of_their_appends() {
    for key_store_index in 0..2 {
        let mut harness = Harness::start(5);
        let mut records = [create_record("a", 1, 4 << 20), create_record("a", 2, 100)];
        records[key_store_index].key = records[key_store_index].key.to_key_store();
        for record in records.into_iter().chain([create_record("b", 1, 100)]) {
            harness.try_append_record(record, ms(0)).unwrap();
        }
        harness.run_for(ms(5000));
        let [large, small, other] = [0, 1, 2].map(|index| harness.appends[index].outcome.unwrap().0);
        assert!(other < large && large <= small, "{other:?}, {large:?}, {small:?}");
    }
}

/// The writer releases the bytes of an archived segment in small steps, and the heavy writer's come last.
#[test]
fn archived_bytes_do_not_throttle_a_commit() {
    for light_count in [0, 100, 10_000] {
        let config = LogWriterConfig { max_unarchived_mib: 16, ..LogWriterConfig::default() };
        let mut harness = Harness::start_with_config(5, config);
        for index in 0..light_count {
            harness.try_append(&format!("light-{index}"), 0).unwrap();
        }
        harness.run_for(ms(100));
        harness.try_append("heavy", 300_000).unwrap();
        while harness.writer.get_status().unarchived_bytes > 0 {
            harness.run_for(ms(1));
        }
        // This commit alone is just below half of the entity's share.
        let record = create_record("heavy", harness.appends.len() as u64 + 1, (8 << 20) - (64 << 10));
        assert_eq!(harness.writer.try_append(harness.now, record, ms(0), Token::Request), Ok(Duration::ZERO));
    }
}
