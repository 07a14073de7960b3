//! Random alarms on both sides of the queue's horizon, while the clock advances, entities leave the host and it fails over.

use std::time::Duration;

use rand::prelude::*;

use crate::fixtures::*;

const ENTITY_COUNT: usize = 8;
const STEP_COUNT: usize = 60;
const SEED_COUNT: u64 = 8;
/// The clock advances by multiples of this, and each alarm is halfway between two of them.
const INTERVAL_MS: i64 = 1_200_000;
/// The horizon is at most an hour ahead.
const HORIZON_MS: i64 = 3_600_000;
/// Long enough for the host to load and run the due alarms, and to drop the archived entities.
const IDLE_DURATION: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Default)]
struct ExpectedEntity {
    /// The clock's offset at which the alarm is due.
    alarm_time_ms: Option<i64>,
    run_count: u64,
}

/// Returns the first violation.
async fn run_seed(seed: u64) -> Result<(), String> {
    let config = HostConfig { small_database_percent: 0, max_cached_instances: 0, ..Default::default() };
    let (mut host, mut random) = (start_simulated_host(config), StdRng::seed_from_u64(seed));
    host.source.enable_disk_cache();
    let (mut entities, mut now_ms) = ([ExpectedEntity::default(); ENTITY_COUNT], 0);
    for step_index in 0..STEP_COUNT {
        let index = random.random_range(0..ENTITY_COUNT);
        match random.random_range(0..10) {
            0..5 => {
                let delay_ms =
                    [0, 1, 2, 3, 8, 20].choose(&mut random).unwrap() * INTERVAL_MS + INTERVAL_MS / 2;
                let delay_ms = random.random_bool(0.9).then_some(delay_ms);
                host.call_method("Counter", &index.to_string(), "setAlarm", json!([delay_ms])).await.unwrap();
                entities[index].alarm_time_ms = delay_ms.map(|delay_ms| now_ms + delay_ms);
            }
            5 => host.source.demote_entities(),
            6 => host.fail_over(),
            _ => {
                now_ms += [1, 1, 2, 7].choose(&mut random).unwrap() * INTERVAL_MS;
                host.environment.set_wall_clock_offset_ms(now_ms);
            }
        }
        // Only an archived entity can leave the host, so without this its alarm must stay in the queue.
        let is_archived = random.random_bool(0.7);
        for _ in 0..2 {
            if is_archived {
                host.archive_log();
            }
            tokio::time::sleep(IDLE_DURATION).await;
        }
        let near_count = (entities.iter().filter_map(|entity| entity.alarm_time_ms))
            .filter(|time_ms| (now_ms..now_ms + HORIZON_MS).contains(time_ms))
            .count();
        let queued_count = host.count_queued_alarms();
        if is_archived && queued_count > near_count {
            return Err(format!(
                "memory: step {step_index} leaves {queued_count} alarms, of which {near_count} are near"
            ));
        }
        for (index, entity) in entities.iter_mut().enumerate() {
            if entity.alarm_time_ms.take_if(|time_ms| *time_ms < now_ms).is_some() {
                entity.run_count += 1;
            } else if random.random_bool(0.9) {
                continue;
            }
            let value = get_value(&host, "Counter", &index.to_string()).await;
            if value != 100 * entity.run_count {
                return Err(format!(
                    "runs: entity {index} has {value} after step {step_index} and {} alarms",
                    entity.run_count
                ));
            }
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn each_alarm_runs_once_when_due_and_only_near_ones_stay_in_memory() {
    for seed in 0..SEED_COUNT {
        assert_eq!(run_seed(seed).await, Ok(()), "seed {seed}");
    }
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn random_alarms_catch_each_mutation_of_the_horizon() {
    use pindb_protocol::Mutation;
    for (mutation, expected) in
        [(Mutation::ForgetNearAlarms, "runs: "), (Mutation::KeepDistantAlarms, "memory: ")]
    {
        Mutation::set_active(Some(mutation));
        let result = run_seed(0).await;
        assert!(
            result.as_ref().is_err_and(|violation| violation.starts_with(expected)),
            "{mutation:?}: {result:?}"
        );
    }
}
