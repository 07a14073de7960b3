//! Timed idempotency keys, whose retries are refused once their first request may have been forgotten.

use std::time::Duration;

use pindb_executor::Environment;
use pindb_protocol::PartitionSource;
use rand::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::fixtures::*;

const MINUTE_MS: i64 = 60_000;

/// `skew_ms` is how far the client's clock is ahead. Each run of the request has another result.
fn create_timed_request(host: &TestHost, skew_ms: i64, id: u64, is_write: bool) -> Request {
    let time_ms = host.environment.get_wall_time_ms().saturating_add_signed(skew_ms);
    let write = if is_write { "UPDATE counter SET value = value + 1" } else { "SELECT 1" };
    let statements = json!([{ "sql": write }, { "sql": "SELECT hex(randomblob(8))" }]);
    with_key(create_sql_request("Counter", "a", &statements), &format!("pindb:{time_ms}:{id}"))
}

#[tokio::test(start_paused = true)]
async fn a_new_key_is_admitted_from_its_lifetime_ago_until_ten_seconds_ahead() {
    let host = start_simulated_host(HostConfig::default());
    for (skew_ms, expected) in [
        (-1441 * MINUTE_MS, Err(ErrorCode::KeyExpired)),
        (-1439 * MINUTE_MS, Ok(())),
        (9000, Ok(())),
        (15_000, Err(ErrorCode::ClockSkew)),
    ] {
        match (host.runtime.execute(create_timed_request(&host, skew_ms, 0, true)).await, expected) {
            (result, Err(code)) => _ = assert_refused(result, code),
            (result, Ok(())) => _ = result.unwrap(),
        }
    }
    assert_eq!(get_value(&host, "Counter", "a").await, 2);
}

/// Lets a timed key expire through `expire_key` under a lifetime of a minute, and repeats it under the default lifetime.
async fn retry_after_raising_lifetime(is_write: bool, expire_key: impl AsyncFnOnce(&TestHost)) {
    let host = start_simulated_host(HostConfig {
        idempotency_lifetime_seconds: 60,
        idempotency_min_lifetime_seconds: 60,
        ..Default::default()
    });
    let request = create_timed_request(&host, 0, 0, is_write);
    host.runtime.execute(request.clone()).await.unwrap();
    host.archive_log();
    host.environment.set_wall_clock_offset_ms(2 * MINUTE_MS);
    expire_key(&host).await;
    let mut next_host = start_simulated_host(HostConfig::default());
    next_host.environment.set_wall_clock_offset_ms(2 * MINUTE_MS);
    next_host.take_partition_from(host);
    let result = next_host.runtime.execute(request).await;
    assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::KeyExpired), "the retry must not run");
}

#[tokio::test(start_paused = true)]
async fn a_timed_key_stays_expired_after_the_lifetime_is_raised() {
    retry_after_raising_lifetime(true, async |host| {
        for id in 1..1000 {
            host.runtime.execute(create_timed_request(host, 0, id, true)).await.unwrap();
        }
    })
    .await;
    retry_after_raising_lifetime(true, async |host| {
        host.runtime.execute(Request::new(create_key("a"), Operation::Delete)).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_timed_key_of_a_cleared_key_store_stays_expired_after_the_lifetime_is_raised() {
    retry_after_raising_lifetime(false, async |host| {
        host.source.demote_entities();
        tokio::time::sleep(Duration::from_secs(120)).await;
    })
    .await;
}

/// Sends keyed reads of a name without a database, and their retries, to owners with random lifetimes. Returns the first
/// violation.
async fn check_random_lifetimes(seed: u64) -> Result<(), String> {
    let mut random = StdRng::seed_from_u64(seed);
    let start_owner = |lifetime_seconds, offset_ms| {
        let host = start_simulated_host(HostConfig {
            idempotency_lifetime_seconds: lifetime_seconds,
            idempotency_min_lifetime_seconds: lifetime_seconds,
            ..Default::default()
        });
        host.environment.set_wall_clock_offset_ms(offset_ms);
        host
    };
    let (mut host, mut offset_ms, mut answered_requests) = (start_owner(60, 0), 0, Vec::new());
    for id in 0..60 {
        match random.random_range(0..3) {
            0 => {
                let previous_host = host;
                host = start_owner(*[60, 300, 3000].choose(&mut random).unwrap(), offset_ms);
                host.take_partition_from(previous_host);
            }
            1 => {
                offset_ms += random.random_range(0..10 * MINUTE_MS);
                host.environment.set_wall_clock_offset_ms(offset_ms);
                host.archive_log();
                tokio::time::sleep(Duration::from_secs(20)).await;
                host.archive_log();
                host.source.forget_cleared_key_stores();
            }
            _ => {
                let request = create_timed_request(&host, random.random_range(-5000..9000), id, false);
                let response = host.runtime.execute(request.clone()).await;
                answered_requests
                    .push((request, response.map_err(|error| format!("refused: {error}"))?.body));
            }
        }
        for (request, expected) in &answered_requests {
            match host.runtime.execute(request.clone()).await {
                Ok(response) if response.body == *expected => {}
                Err(error) if error.code == ErrorCode::KeyExpired => {}
                result => return Err(format!("repeated: step {id} gets {result:?}")),
            }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_timed_key_runs_twice_among_owners_with_random_lifetimes() {
    for seed in 0..8 {
        assert_eq!(check_random_lifetimes(seed).await, Ok(()), "seed {seed}");
    }
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn random_lifetimes_catch_a_forgotten_floor() {
    pindb_protocol::Mutation::set_active(Some(pindb_protocol::Mutation::ForgetShorterKeyLifetime));
    let result = check_random_lifetimes(0).await;
    assert!(result.as_ref().is_err_and(|violation| violation.starts_with("repeated: ")), "{result:?}");
}

/// Runs random requests from clients with wrong clocks, between deletions, restores, erasures, failovers and jumps of time.
/// Returns how many retries got `key_expired` within the keys' full lifetime, and after it.
async fn check_random_history(seed: u64) -> [usize; 2] {
    let config = HostConfig {
        idempotency_lifetime_seconds: 600,
        idempotency_min_lifetime_seconds: 20,
        idempotency_max_commits: 10,
        ..Default::default()
    };
    let (mut host, mut draw_count, mut offset_ms) = (start_simulated_host(config), 0_u64, 0);
    let mut draw = |limit: u64| {
        draw_count += 1;
        xxh3_64(&(seed << 32 | draw_count).to_le_bytes()) % limit
    };
    host.call_method("Counter", "source", "add", json!([1])).await.unwrap();
    host.archive_log();
    let (mut answered_requests, mut expired_counts) = (Vec::new(), [0; 2]);
    for id in 0..3000 {
        match draw(400) {
            0 => _ = host.runtime.execute(Request::new(create_key("a"), Operation::Delete)).await.unwrap(),
            1 => {
                _ = host
                    .runtime
                    .execute(Request::new(create_key("a"), Operation::EraseResults))
                    .await
                    .unwrap()
            }
            2 => {
                let restored = host.source.restore_entity(&create_key("source")).await.unwrap();
                host.runtime.restore_database(&create_key("a"), restored, Default::default()).await.unwrap();
            }
            3..6 => host.fail_over(),
            6 => {
                offset_ms += draw(700_000) as i64;
                host.environment.set_wall_clock_offset_ms(offset_ms);
                host.archive_log();
                tokio::time::sleep(Duration::from_secs(10)).await;
            }
            7..100 => {
                offset_ms += draw(1000) as i64;
                host.environment.set_wall_clock_offset_ms(offset_ms);
            }
            100..250 => {
                // Even seeds rarely create the entity, so that their keys expire in the key store.
                let is_write = draw(if seed.is_multiple_of(2) { 500 } else { 2 }) == 0;
                let request = create_timed_request(&host, draw(28_000) as i64 - 19_000, id, is_write);
                let response = host.runtime.execute(request.clone()).await.unwrap();
                answered_requests.push((request, response, offset_ms));
            }
            _ if answered_requests.is_empty() => {}
            _ => {
                let index =
                    answered_requests.len() - 1 - draw(answered_requests.len().min(300) as u64) as usize;
                let (request, expected, first_offset_ms) = &answered_requests[index];
                let age_ms = offset_ms - first_offset_ms;
                match host.runtime.execute(request.clone()).await {
                    Ok(response) => {
                        assert_eq!(response.body, expected.body, "seed {seed} runs a request twice")
                    }
                    Err(error) if error.code == ErrorCode::KeyExpired => {
                        assert!(age_ms >= 20_000, "seed {seed} expires a key after {age_ms} ms");
                        expired_counts[usize::from(age_ms > 9 * MINUTE_MS)] += 1;
                    }
                    Err(error) => assert_eq!(error.code, ErrorCode::ResultErased, "seed {seed}"),
                }
            }
        }
    }
    expired_counts
}

#[tokio::test(start_paused = true)]
async fn no_timed_key_runs_twice_in_a_random_history() {
    let mut expired_counts = Vec::new();
    for seed in 0..12 {
        expired_counts.push(check_random_history(seed).await);
    }
    assert!((0..2).all(|index| expired_counts.iter().any(|counts| counts[index] > 0)), "{expired_counts:?}");
}

/// Returns the log bytes for each of `ids`' keyed reads, as they are and compressed in groups of 50.
async fn measure_key_bytes(host: &TestHost, ids: std::ops::Range<u64>) -> [usize; 2] {
    let (call_count, mut total_bytes) = (ids.clone().count(), [0; 2]);
    for id in ids {
        host.environment.set_wall_clock_offset_ms(id as i64);
        host.runtime.execute(with_key(create_call("get", json!([])), &id.to_string())).await.unwrap();
        if id % 50 == 49 {
            let records = host.log.take_confirmed_records();
            records.iter().for_each(|record| host.source.apply_record(record));
            let deltas = Vec::from_iter(records.into_iter().map(|record| record.deltas)).concat();
            total_bytes[0] += deltas.len();
            total_bytes[1] += zstd::bulk::compress(&deltas, 1).unwrap().len();
        }
    }
    total_bytes.map(|byte_count| byte_count / call_count)
}

#[tokio::test(start_paused = true)]
async fn a_key_logs_few_bytes_before_and_during_expiry() {
    let config = HostConfig {
        idempotency_min_lifetime_seconds: 1,
        idempotency_max_commits: 20_000,
        ..Default::default()
    };
    let mut host = start_simulated_host(config);
    host.call_method("Counter", "a", "add", json!([1])).await.unwrap();
    host.archive_log();
    let growth_bytes = measure_key_bytes(&host, 0..20_000).await;
    measure_key_bytes(&host, 20_000..40_000).await;
    let expiry_bytes = measure_key_bytes(&host, 40_000..60_000).await;
    assert!(growth_bytes[0] <= 140 && growth_bytes[1] <= 95, "{growth_bytes:?} before expiry");
    assert!(expiry_bytes[0] <= 130 && expiry_bytes[1] <= 80, "{expiry_bytes:?} during expiry");

    // The next owner has no hints, and so finds each key only if it is in the right bucket.
    let call_with_key = async |host: &TestHost, id: u64| {
        let request = with_key(create_call("get", json!([])), &id.to_string());
        host.runtime.execute(request).await.unwrap().sequence.0
    };
    host.fail_over();
    for id in 40_000..60_000 {
        assert_eq!(call_with_key(&host, id).await, 2 + id);
    }
    assert_eq!(call_with_key(&host, 30_000).await, 2 + 60_000, "the key must have expired");
}
