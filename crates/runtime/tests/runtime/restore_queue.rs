//! Backlogs of restores on a slow object store.

use std::time::Duration;

use futures::future::join_all;
use pindb_protocol::PartitionSource;
use rand::prelude::*;
use tokio::time::{Instant, sleep};

use crate::fixtures::*;

const RESTORE_DELAY: Duration = Duration::from_millis(200);

fn create_read(index: usize, timeout_ms: u64) -> Request {
    with_timeout(
        create_sql_request("Counter", &index.to_string(), &json!([{ "sql": "SELECT 1" }])),
        timeout_ms,
    )
}

/// Returns a host without slots whose `entity_count` dormant entities have each run `create_request`.
async fn start_dormant_entities(entity_count: usize, create_request: impl Fn(&str) -> Request) -> TestHost {
    let mut host = start_simulated_host(HostConfig::default());
    for index in 0..entity_count {
        host.runtime.execute(create_request(&index.to_string())).await.unwrap();
        host.archive_log();
    }
    host.source.demote_entities();
    host.source.set_prefetch_delay(Duration::from_secs(86_400));
    host.fail_over();
    sleep(Duration::from_secs(2)).await;
    host.source.set_restore_delay(RESTORE_DELAY);
    host
}

fn create_write(name: &str) -> Request {
    create_call_request("Counter", name, "add", &json!([1]))
}

#[tokio::test(start_paused = true)]
async fn restores_of_expired_calls_are_dropped() {
    let host = start_dormant_entities(601, create_write).await;
    join_all((0..600).map(|index| host.runtime.execute(create_read(index, 300)))).await;
    host.runtime.execute(create_read(600, 500)).await.unwrap();
    assert!(host.source.get_restore_count() < 100, "{}", host.source.get_restore_count());
    // The entity of a dropped restore is served later.
    assert_eq!(get_value(&host, "Counter", "599").await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_overload_of_first_calls_keeps_the_rate_of_successes() {
    let host = start_dormant_entities(1500, create_write).await;
    let mut calls = Vec::new();
    for index in 0..1500 {
        calls.push(spawn_request(&host, create_read(index, 1000)));
        sleep(Duration::from_millis(2)).await;
    }
    // The last 500 calls arrive within a second, in which the partition can restore 160 entities.
    let success_count = join_all(calls).await.into_iter().skip(1000).flatten().flatten().count();
    assert!(success_count >= 120, "{success_count}");
}

#[tokio::test(start_paused = true)]
async fn calls_do_not_wait_for_a_backlog_of_alarms() {
    let set_alarm = |name: &str| create_call_request("Counter", name, "setAlarm", &json!([600_000]));
    let host = start_dormant_entities(600, set_alarm).await;
    host.source.set_restore_delay(Duration::from_secs(2));
    host.environment.set_wall_clock_offset_ms(700_000);
    sleep(Duration::from_secs(15)).await;
    assert!((16..300).contains(&host.source.get_restore_count()), "the alarms have no backlog");
    // The restore of this entity is queued for its alarm already, among the last.
    host.runtime.execute(create_read(599, 2500)).await.unwrap();
    sleep(Duration::from_secs(100)).await;
    for index in 0..600 {
        assert_eq!(get_value(&host, "Counter", &index.to_string()).await, 100);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_restores_are_bounded_by_their_bytes() {
    let mut host = start_simulated_host(HostConfig { cache_mib: 256, ..Default::default() });
    for index in 0..12 {
        let sql = "CREATE TABLE blobs AS SELECT zeroblob(6000000) AS value";
        host.run_sql("Counter", &index.to_string(), sql).await.unwrap();
        host.archive_log();
    }
    host.source.set_prefetch_delay(Duration::from_secs(86_400));
    host.fail_over();
    host.source.set_restore_delay(RESTORE_DELAY);
    let (start_time, initial_count) = (Instant::now(), host.source.get_restore_count());
    // Busy entities need no permit of their partition, but memory.
    let calls = Vec::from_iter((0..12 * 9).map(|index| spawn_request(&host, create_read(index % 12, 5000))));
    run_until_idle().await;
    let started_count = (host.source.get_restore_count() - initial_count) as u64;
    assert_eq!(started_count, (64 << 20) / host.source.estimate_restore_bytes(&create_key("0")));
    assert!(join_all(calls).await.into_iter().all(|result| result.unwrap().is_ok()));
    assert!(start_time.elapsed() < 3 * RESTORE_DELAY);
}

#[tokio::test(start_paused = true)]
async fn restores_from_the_disk_do_not_wait_for_a_stalled_object_store() {
    let mut host = start_simulated_host(HostConfig { cache_mib: 256, ..Default::default() });
    for index in 0..13 {
        let sql = "CREATE TABLE blobs AS SELECT zeroblob(6000000) AS value";
        host.run_sql("Counter", &index.to_string(), sql).await.unwrap();
        host.archive_log();
    }
    host.source.set_prefetch_delay(Duration::from_secs(86_400));
    host.fail_over();
    host.source.set_restore_delay(Duration::from_secs(60));
    let initial_count = host.source.get_restore_count();
    let _stalled_calls = Vec::from_iter((0..12).map(|index| spawn_request(&host, create_read(index, 5000))));
    run_until_idle().await;
    assert_eq!(host.source.get_restore_count() - initial_count, 11, "one restore must wait for memory");
    host.source.enable_disk_cache();
    host.source.set_restore_delay(RESTORE_DELAY);
    host.runtime.execute(create_read(12, 1000)).await.unwrap();
}

/// Sends random bursts of calls that expire, beside a backlog of alarms. After each burst, a call with time for three restores
/// must succeed, and in the end every alarm must have run once. Returns the first violation.
async fn check_random_backlogs(seed: u64) -> Result<(), String> {
    const ENTITY_COUNT: usize = 1200;
    const DELAY_MS: u64 = 2000;
    let mut random = StdRng::seed_from_u64(seed);
    let has_alarm = |index: usize| index.is_multiple_of(2);
    let create_request = |name: &str| match has_alarm(name.parse().unwrap()) {
        true => create_call_request("Counter", name, "setAlarm", &json!([600_000])),
        false => create_write(name),
    };
    let host = start_dormant_entities(ENTITY_COUNT, create_request).await;
    host.source.set_restore_delay(Duration::from_millis(DELAY_MS));
    host.environment.set_wall_clock_offset_ms(700_000);
    sleep(Duration::from_millis(random.random_range(10_000..14_000))).await;
    for burst_index in 0..3 {
        let calls = (0..random.random_range(0..400)).map(|_| {
            let index = 2 * random.random_range(0..ENTITY_COUNT / 2) + 1;
            host.runtime.execute(create_read(index, random.random_range(100..DELAY_MS)))
        });
        join_all(Vec::from_iter(calls)).await;
        // The entities with the latest alarms are still in the queue.
        for index in [ENTITY_COUNT - 1, ENTITY_COUNT - 2].map(|index| index - 2 * random.random_range(0..20))
        {
            if let Err(error) = host.runtime.execute(create_read(index, 3 * DELAY_MS)).await {
                return Err(format!("latency: entity {index} gets {error} after burst {burst_index}"));
            }
        }
    }
    sleep(Duration::from_secs(100)).await;
    for index in 0..ENTITY_COUNT {
        let value = get_value(&host, "Counter", &index.to_string()).await;
        if value != if has_alarm(index) { 100 } else { 1 } {
            return Err(format!("state: entity {index} has {value}"));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_random_backlog_of_restores_delays_a_later_call_or_loses_an_alarm() {
    for seed in 0..3 {
        assert_eq!(check_random_backlogs(seed).await, Ok(()), "seed {seed}");
    }
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn random_backlogs_catch_each_mutation_of_the_restore_queue() {
    use pindb_protocol::Mutation;
    for mutation in
        [Mutation::KeepExpiredRestores, Mutation::RestoreAlarmsLikeCalls, Mutation::KeepRestorePriority]
    {
        Mutation::set_active(Some(mutation));
        let result = check_random_backlogs(0).await;
        assert!(
            result.as_ref().is_err_and(|violation| violation.starts_with("latency: ")),
            "{mutation:?}: {result:?}"
        );
    }
}
