//! The stages of R12: throttling, refusals that a retry overcomes, and commits that can never fit.

use std::time::Duration;

use pindb_protocol::AppendRefusal;
use pindb_simulation::{CallError, Operation, Settings};
use tokio::time::Instant;

use crate::support::*;

#[test]
fn a_heavy_writer_is_slowed_before_it_is_refused() {
    let mut settings = Settings { eviction_fraction: 0.0, ..Settings::default() };
    settings.log.max_unarchived_mib = 1;
    check_scenario(settings, async |world, target| {
        *world.traffic.lock() = None;
        target.call_owner(WRITE).await.unwrap();
        world.store_faults.lock().blocked_nodes.extend(world.list_nodes_except(&[]));
        let mut latencies = Vec::new();
        let refusal = loop {
            let start_time = Instant::now();
            match target.call_owner(Operation::Write { byte_count: 16 << 10 }).await {
                Ok(_) => latencies.push(start_time.elapsed()),
                Err(error) => break error,
            }
            let start_time = Instant::now();
            target.call_owner(LEASE_READ).await.unwrap();
            assert!(start_time.elapsed() < Duration::from_millis(1), "a read was throttled");
        };
        assert!(matches!(refusal, CallError::Refused(AppendRefusal::Backlog { .. })), "{refusal:?}");
        assert!(
            latencies[..latencies.len() / 2].iter().all(|latency| latency.as_millis() < 100),
            "{latencies:?}"
        );
        assert!(latencies[latencies.len() - 1].as_millis() > 400, "{latencies:?}");
        let throttled_count = world.simulator.get_count("throttled_writes");
        for key in world.keys.iter().filter(|&key| *key != target.key) {
            world.call_through_route(key, Operation::Write { byte_count: 50 }).await.unwrap();
        }
        assert_eq!(world.simulator.get_count("throttled_writes"), throttled_count);
    });
}

#[test]
fn a_commit_that_no_relay_can_hold_is_refused_for_good_and_one_at_the_limit_succeeds() {
    let mut settings = Settings { node_count: 6, eviction_fraction: 0.0, ..Settings::default() };
    settings.relay.max_disk_mib = 8;
    check_scenario(settings, async |world, target| {
        *world.traffic.lock() = None;
        sleep_ms(3000).await;
        let result = target.call_owner(Operation::Write { byte_count: 4 << 20 }).await;
        let Err(CallError::Refused(AppendRefusal::TooLargeForRelays { limit_bytes, .. })) = result else {
            panic!("the write ended with {result:?}");
        };
        let write = Operation::Write { byte_count: limit_bytes as usize * 15 / 16 };
        for _ in 0..5 {
            let start_time = Instant::now();
            while let Err(error) = target.call_owner(write).await {
                assert!(matches!(error, CallError::Refused(AppendRefusal::Backlog { .. })), "{error:?}");
                assert!(start_time.elapsed() < Duration::from_secs(30), "no retry succeeds");
                sleep_ms(1000).await;
            }
        }
    });
}
