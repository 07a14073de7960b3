//! Seeded tests of messages: cycles at the backlog limit, failing timers, and copies that are made during a pause.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use pindb_protocol::{EntityKey, LogRecord};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use crate::fixtures::*;

const NODE_COUNT: u8 = 4;
const HOUR_MS: i64 = 3_600_000;

fn get_key(node: u8) -> EntityKey {
    EntityKey::new("Node", &node.to_string()).unwrap()
}

#[derive(Default)]
struct Failures {
    is_repaired: AtomicBool,
    count: AtomicUsize,
}

/// A message follows `path`, and its last receiver logs `value`. A negative value fails until the repair.
fn start_nodes(config: HostConfig, failures: Arc<Failures>) -> TestHost {
    fn send_along(turn: &mut dyn Turn, value: i64, path: &[u8], delay_ms: u64) -> Result<(), EntityError> {
        let options = SendOptions { delay: Duration::from_millis(delay_ms), replacement_key: None };
        turn.send_message(get_key(path[0]), "receive", &json!([value, &path[1..]]).to_string(), options)
    }
    let class = NativeClass::<()>::new("Node")
        .with_migration("CREATE TABLE sent (value); CREATE TABLE received (value)")
        .with_method("send", |_, turn, (value, path, delay_ms): (i64, Vec<u8>, u64)| {
            turn.get_session()?.prepare("INSERT INTO sent VALUES (?)")?.execute([value])?;
            send_along(turn, value, &path, delay_ms)
        })
        .with_method("receive", move |_, turn, (value, path): (i64, Vec<u8>)| {
            if value < 0 && !failures.is_repaired.load(Ordering::Relaxed) {
                failures.count.fetch_add(1, Ordering::Relaxed);
                return Err(EntityError::new("the value is negative"));
            }
            if !path.is_empty() {
                return send_along(turn, value, &path, 0);
            }
            turn.get_session()?.prepare("INSERT INTO received VALUES (?)")?.execute([value])?;
            Ok(())
        });
    TestHost::start_simulated(Arc::new(NativeApplication::default().with_class(class)), config)
}

fn create_send_request(sender: u8, value: i64, path: &[u8], delay_ms: u64) -> Request {
    create_call_request("Node", &sender.to_string(), "send", &json!([value, path, delay_ms]))
}

/// The sorted values in `table` of all nodes.
async fn read_values(host: &TestHost, table: &str) -> Vec<i64> {
    let mut values = Vec::new();
    for node in 0..NODE_COUNT {
        let rows =
            host.run_sql("Node", &node.to_string(), &format!("SELECT value FROM {table}")).await.unwrap();
        values.extend(rows.as_array().unwrap().iter().map(|row| row[0].as_i64().unwrap()));
    }
    values.sort();
    values
}

async fn has_delivered_each_message_once(host: &TestHost) -> bool {
    sleep(Duration::from_secs(300)).await;
    let sent_values = read_values(host, "sent").await;
    assert!(!sent_values.is_empty());
    let received_values = read_values(host, "received").await;
    if sent_values != received_values {
        println!("sent {sent_values:?}, received {received_values:?}");
    }
    sent_values == received_values
}

/// Each node has one successor, which may be the node itself, so the paths end in cycles.
async fn run_burst_through_cycles(seed: u64) -> bool {
    let mut random = StdRng::seed_from_u64(seed);
    let host = start_nodes(HostConfig { max_message_backlog: 4, ..Default::default() }, Arc::default());
    let successors = Vec::from_iter((0..NODE_COUNT).map(|_| random.random_range(0..NODE_COUNT)));
    // The senders are outside the cycles, and each stays below the limit of its own backlog.
    let mut expected = Vec::new();
    for value in 0..120 {
        let nodes = std::iter::successors(Some(random.random_range(0..NODE_COUNT)), |node| {
            Some(successors[usize::from(*node)])
        });
        let path = Vec::from_iter(nodes.take(random.random_range(3..8)));
        drop(spawn_request(&host, create_send_request(NODE_COUNT + (value / 2) as u8, value, &path, 0)));
        expected.push(value);
    }
    sleep(Duration::from_secs(1800)).await;
    read_values(&host, "received").await == expected
}

#[tokio::test(start_paused = true)]
async fn a_burst_passes_through_any_cycle_of_full_backlogs() {
    for seed in 0..8 {
        assert!(run_burst_through_cycles(seed).await, "seed {seed}");
    }
}

/// Sends `value` from node 0 to node 1.
async fn count_failures_before_delivery(host: &TestHost, failures: &Failures, value: i64) -> usize {
    let initial_count = failures.count.load(Ordering::Relaxed);
    host.execute_json(create_send_request(0, value, &[1], 0)).await.unwrap();
    while !read_values(host, "received").await.contains(&value) {
        sleep(Duration::from_millis(1)).await;
    }
    failures.count.load(Ordering::Relaxed) - initial_count
}

#[tokio::test(start_paused = true)]
async fn failed_timers_neither_delay_a_message_nor_create_their_receiver_and_then_run_once() {
    for seed in 0..8 {
        let (mut random, failures) = (StdRng::seed_from_u64(seed), Arc::<Failures>::default());
        let mut host = start_nodes(HostConfig::default(), failures.clone());
        let timer_count = random.random_range(100..200);
        for value in -timer_count..0 {
            let request = create_send_request(0, value, &[random.random_range(0..3)], HOUR_MS as u64);
            host.execute_json(request).await.unwrap();
        }
        // Each retry comes due by itself, while first runs are still queued.
        for step in 0.. {
            host.environment.set_wall_clock_offset_ms(HOUR_MS + 50 * step);
            sleep(Duration::from_millis(1)).await;
            let description = host.execute_json(Request::new(get_key(0), Operation::Inspect)).await.unwrap();
            if description["messages"]["failed_count"] == timer_count {
                break;
            }
        }
        assert!(count_failures_before_delivery(&host, &failures, 4).await < 30, "seed {seed}");
        for value in 0..4 {
            // All retries come due, also after a step back of the clock.
            host.environment.set_wall_clock_offset_ms(random.random_range(0..2) * HOUR_MS);
            sleep(Duration::from_millis(random.random_range(0..2000))).await;
            if random.random_bool(0.3) {
                host.fail_over();
            }
            host.environment.set_wall_clock_offset_ms((2 + value) * HOUR_MS);
            let initial_count = failures.count.load(Ordering::Relaxed);
            while failures.count.load(Ordering::Relaxed) == initial_count {
                sleep(Duration::from_millis(1)).await;
            }
            let failure_count = count_failures_before_delivery(&host, &failures, value).await;
            assert!(failure_count < 30, "seed {seed}: the message waited for {failure_count} failures");
            sleep(Duration::from_secs(5)).await;
        }
        let description = host.execute_json(Request::new(get_key(2), Operation::Inspect)).await.unwrap();
        assert_eq!(description["exists"], false, "seed {seed}");
        failures.is_repaired.store(true, Ordering::Relaxed);
        host.environment.set_wall_clock_offset_ms(9 * HOUR_MS);
        assert!(has_delivered_each_message_once(&host).await, "seed {seed}");
    }
}

/// Copies each entity at an instant of its own during a pause, and runs the copy.
async fn fork_during_pause(seed: u64) -> bool {
    let mut random = StdRng::seed_from_u64(seed);
    let config = HostConfig { max_inbox_senders: 1, ..Default::default() };
    let (host, mut next_value) = (start_nodes(config.clone(), Arc::default()), 0);
    let mut run_traffic = async |random: &mut StdRng| {
        for _ in 0..random.random_range(10..30) {
            let path =
                Vec::from_iter((0..random.random_range(1..4)).map(|_| random.random_range(0..NODE_COUNT)));
            let (sender, delay_ms) =
                (random.random_range(0..NODE_COUNT), random.random_range(0..3) * HOUR_MS as u64);
            drop(spawn_request(&host, create_send_request(sender, next_value, &path, delay_ms)));
            next_value += 1;
            host.environment.set_wall_clock_offset_ms(next_value * HOUR_MS / 4);
            sleep(Duration::from_millis([0, 1, 3, 300][random.random_range(0..4)])).await;
        }
    };
    run_traffic(&mut random).await;
    host.runtime.pause_deliveries(seed).await;
    while host.log.get_unconfirmed_count() > 0 {
        tokio::task::yield_now().await;
    }
    let mut records = host.log.take_confirmed_records();
    run_traffic(&mut random).await;
    let later_records = host.log.take_confirmed_records();
    assert!(host.runtime.resume_deliveries(seed));
    let keys = BTreeSet::from_iter(later_records.iter().map(|record| record.key.clone()));
    let end_indexes =
        BTreeMap::from_iter(keys.into_iter().map(|key| (key, random.random_range(0..=later_records.len()))));
    let is_copied = |(index, record): &(usize, LogRecord)| *index < end_indexes[&record.key];
    records.extend(later_records.into_iter().enumerate().filter(is_copied).map(|(_, record)| record));

    let mut fork = start_nodes(HostConfig { fork_count: 1, ..config }, Arc::default());
    records.iter().for_each(|record| fork.source.apply_record(record));
    fork.fail_over();
    // The last requests must set their timers before the clock advances.
    run_until_idle().await;
    for host in [&host, &fork] {
        host.environment.set_wall_clock_offset_ms(100 * HOUR_MS);
    }
    assert!(has_delivered_each_message_once(&host).await, "seed {seed}");
    has_delivered_each_message_once(&fork).await
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_made_during_a_pause_neither_loses_nor_repeats_a_message() {
    for seed in 0..30 {
        assert!(fork_during_pause(seed).await, "seed {seed}");
    }
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn the_seeds_catch_a_missing_exemption_and_a_missing_pause() {
    use pindb_protocol::Mutation;
    Mutation::set_active(Some(Mutation::RefuseFullerSenders));
    assert!(!run_burst_through_cycles(0).await);
    Mutation::set_active(Some(Mutation::IgnoreDeliveryPause));
    assert!(!(fork_during_pause(0).await && fork_during_pause(1).await));
}
