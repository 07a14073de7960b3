//! Appends that also ask for leases.

use std::time::Duration;

use pindb_protocol::*;

use crate::harness::*;

fn start_loaded_log() -> Harness {
    let mut harness = Harness::start(5);
    harness.writer.enable_append_rounds();
    harness.run_load(ms(200));
    harness
}

/// Runs a load with three writes and a read in each millisecond, and returns the longest wait of a read.
fn measure_max_read_latency(harness: &mut Harness, duration: Duration) -> Duration {
    let (first_index, mut start_times, mut max_latency) = (harness.request_results.len(), Vec::new(), ms(0));
    for step in 0..duration.as_millis() * 10 {
        match step % 10 {
            0 | 3 | 6 => drop(harness.try_append("load", 100).unwrap()),
            9 => {
                start_times.push(harness.now);
                harness.writer.request_quorum(Token::Request);
            }
            _ => {}
        }
        let oldest_time = start_times.get(harness.request_results.len() - first_index);
        max_latency = max_latency.max(oldest_time.map_or(ms(0), |&time| harness.now - time));
        harness.run_for(Duration::from_micros(100));
    }
    harness.run_load(ms(200));
    assert_eq!(harness.request_results[first_index..], vec![Ok(()); start_times.len()]);
    max_latency
}

#[test]
fn appends_keep_the_lease_and_replace_four_of_five_heartbeats() {
    let mut harness = start_loaded_log();
    let start_count = harness.heartbeat_count;
    for _ in 0..2000 {
        harness.run_load(ms(1));
        assert!(harness.writer.get_lease_end() > harness.now + ms(250));
    }
    assert_eq!(harness.heartbeat_count - start_count, 4);
    assert_eq!(harness.writer.get_status().healthy_member_count, 5);
}

#[test]
fn no_relay_hears_nothing_for_longer_than_a_heartbeat_interval() {
    let mut harness = start_loaded_log();
    for (load_ms, pause_ms) in (1..60).map(|step| (step * 7 % 130, step * 37 % 260)) {
        harness.run_load(ms(load_ms));
        for _ in 0..pause_ms {
            harness.run_for(ms(1));
            assert!(
                harness.relays.iter().all(|relay| relay.core.get_silence(harness.now, LOG_ID) <= ms(100))
            );
        }
    }
}

#[test]
fn stalled_disks_interrupt_neither_the_lease_nor_reads() {
    let mut harness = start_loaded_log();
    harness.relays.iter_mut().for_each(|relay| relay.is_disk_stalled = true);
    assert!(measure_max_read_latency(&mut harness, ms(150)) <= ms(100) + 2 * ONE_WAY_DELAY);
    assert!(measure_max_read_latency(&mut harness, ms(500)) <= ms(1) + 2 * ONE_WAY_DELAY);
    assert!(harness.writer.get_lease_end() > harness.now);
}

#[test]
fn reads_wait_for_appends_only_while_syncs_are_fast() {
    for (sync_delay, heartbeat_counts) in [(SYNC_DELAY, 0..10), (ms(3), 900..1300), (ms(30), 300..400)] {
        let mut harness = start_loaded_log();
        harness.sync_delay = sync_delay;
        harness.run_load(ms(200));
        let start_count = harness.heartbeat_count;
        assert!(
            measure_max_read_latency(&mut harness, ms(1000)) <= ms(4) + 2 * ONE_WAY_DELAY,
            "{sync_delay:?}"
        );
        let heartbeat_count = harness.heartbeat_count - start_count;
        assert!(
            heartbeat_counts.contains(&heartbeat_count),
            "{heartbeat_count} heartbeats at {sync_delay:?}"
        );
    }
}

#[test]
fn an_append_that_was_sent_before_a_read_does_not_confirm_it() {
    let mut harness = start_loaded_log();
    harness.run_for(ms(2));
    harness.writer.request_quorum(Token::Request);
    harness.run_for(2 * ONE_WAY_DELAY - Duration::from_micros(1));
    assert!(harness.appends.iter().all(|append| append.outcome.is_some()));
    assert_eq!(harness.request_results, []);
    harness.run_for(ms(1));
    assert_eq!(harness.request_results, [Ok(())]);
}

#[test]
fn a_seal_reply_counts_the_lease_of_an_append() {
    let mut harness = start_loaded_log();
    harness.run_load(ms(77));
    let (now, relay) = (harness.now, &mut harness.relays[0]);
    let reply = relay.core.seal(now, LOG_ID, &relay.instance).unwrap();
    let lease_reduction = ms(550 - 300);
    assert!(reply.time_since_lease <= lease_reduction + ms(1), "{reply:?}");
}

#[test]
fn latency_samples_tell_a_slow_disk_from_a_slow_network() {
    for (sync_delay, delay) in [(ms(40), ONE_WAY_DELAY), (SYNC_DELAY, ms(30))] {
        let mut harness = start_loaded_log();
        harness.sync_delay = sync_delay;
        harness.relays.iter_mut().for_each(|relay| relay.delay = delay);
        harness.run_load(ms(2000));
        for RelayLatency { heartbeats, appends, .. } in harness.writer.get_relay_latencies() {
            assert_eq!((heartbeats.low, heartbeats.high), (2 * delay, 2 * delay));
            assert!(appends.high >= 2 * delay + sync_delay / 2, "{appends:?}");
        }
    }
}

#[test]
fn a_distant_relay_with_a_full_window_does_not_seem_to_have_a_slow_disk() {
    let config = LogWriterConfig { max_in_flight_kib: 16, ..LogWriterConfig::default() };
    let (mut harness, delay) = (Harness::start_with_config(5, config), ms(100));
    harness.relays[4].delay = delay;
    harness.run_for(ms(1000));
    for sequence in 1..=300_u64 {
        let words =
            (0_u64..).map(|offset| xxhash_rust::xxh3::xxh3_64_with_seed(&offset.to_le_bytes(), sequence));
        let deltas = words.flat_map(u64::to_le_bytes).take(8_000).collect();
        harness.try_append_record(LogRecord { deltas, ..create_record("bulk", sequence, 0) }, ms(0)).unwrap();
        harness.run_for(ms(10));
        for RelayLatency { appends, .. } in harness.writer.get_relay_latencies() {
            assert!(appends.low < 2 * delay + ms(100), "{appends:?}");
        }
    }
}
