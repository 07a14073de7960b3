//! Periodic work: load statistics, timeouts and cleanups.

use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pindb_executor::CapacityMeter;
use pindb_protocol::EntityKey;
use tokio::time::Instant;

use crate::Runtime;
use crate::administration::spawn_archived_page_cleanups;
use crate::partition::Partition;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Each partition's archived entities are scanned once in this many rounds.
const ROUNDS_PER_SCAN: usize = 8;
const HOT_ENTITIES_PER_PARTITION: usize = 10;
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A sample's weights in the two moving averages, whose time constants are 2 s and 0.5 s.
const CPU_USAGE_WEIGHT: f64 = 0.12;
const CPU_LOAD_WEIGHT: f64 = 0.4;
/// Calls are late if they wait longer than this on average for the end of their first turn, unless they are only a few.
const MAX_MEAN_WAIT: Duration = Duration::from_millis(25);
const MAX_SMALL_BACKLOG_COUNT: usize = 128;

pub(crate) async fn run_maintenance(runtime: Weak<Runtime>) {
    let mut last_time = Instant::now();
    for round in 0_usize.. {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let Some(runtime) = runtime.upgrade() else { return };
        let elapsed = std::mem::replace(&mut last_time, Instant::now()).elapsed();
        runtime.host.tasks.clone().run_blocking(move || run_round(&runtime, round, elapsed)).await;
    }
}

/// Returns if the kernel does not provide the statistics.
pub(crate) async fn measure_cpu_usage(runtime: Weak<Runtime>) -> Option<()> {
    let mut meter = CapacityMeter::start()?;
    let (mut usage_weight, mut load_weight) = (1.0, 1.0);
    loop {
        tokio::time::sleep(CPU_SAMPLE_INTERVAL).await;
        let runtime = runtime.upgrade()?;
        let Some(mut sample) = meter.measure_load() else { continue };
        let partitions = runtime.list_open_partitions();
        let calls_per_second =
            partitions.iter().map(|partition| partition.load.lock().calls_per_second).sum();
        if are_calls_late(runtime.host.handlers.count_requests(), calls_per_second) {
            // Whatever the calls wait for, such as one busy thread, they cannot use the remaining cores.
            sample.obtainable_cores = 0.0;
        }
        let (mut usage, mut load) = (runtime.host.cpu_usage.lock(), runtime.host.cpu_load.lock());
        usage.idle_cores += usage_weight * (sample.idle_cores - usage.idle_cores);
        usage.busy_cores = sample.core_count - usage.idle_cores;
        load.core_count = sample.core_count;
        load.idle_cores += load_weight * (sample.idle_cores - load.idle_cores);
        load.obtainable_cores += load_weight * (sample.obtainable_cores - load.obtainable_cores);
        load.process_cores += load_weight * (sample.process_cores - load.process_cores);
        (usage_weight, load_weight) = (CPU_USAGE_WEIGHT, CPU_LOAD_WEIGHT);
    }
}

/// By Little's law, the mean wait is the number of waiting requests divided by their rate.
fn are_calls_late(waiting_count: usize, calls_per_second: f64) -> bool {
    waiting_count > MAX_SMALL_BACKLOG_COUNT
        && waiting_count as f64 > calls_per_second * MAX_MEAN_WAIT.as_secs_f64()
}

fn run_round(runtime: &Runtime, round: usize, elapsed: Duration) {
    let host = &runtime.host;
    runtime.remove_closed_partitions();
    host.instances.evict_excess(host.config.max_cached_instances);
    host.instances.check_timeouts();
    host.instances.measure_turnover(host.config.max_cached_instances);
    runtime.list_open_partitions().iter().for_each(|partition| measure_load(partition, elapsed));
    host.metrics.created_entities.measure_rate(elapsed);
    host.metrics.refused_requests.measure_rate(elapsed);
    let partitions = runtime.list_open_partitions();
    let mut entity_count = 0;
    for (index, partition) in partitions.iter().enumerate() {
        if (round + index).is_multiple_of(ROUNDS_PER_SCAN) {
            spawn_archived_page_cleanups(partition);
            let slots = &mut partition.table.lock().slots;
            slots.shrink_to(2 * slots.len());
        }
        entity_count += partition.table.lock().slots.len();
    }
    host.metrics.cached_entities.set(entity_count as f64);
    host.metrics.purge_lag_seconds.set(crate::purge::measure_lag(&partitions).as_secs_f64());
    let backlogs =
        Vec::from_iter(partitions.iter().map(|partition| partition.messages.dispatchers.measure_backlog()));
    host.metrics
        .message_backlog
        .set(backlogs.iter().map(|backlog| backlog.message_count).sum::<i64>() as f64);
    host.metrics.failed_messages.set(backlogs.iter().map(|backlog| backlog.failed_count).sum::<i64>() as f64);
    host.handlers.remove_unused_handlers();
}

fn keep_highest_rates(rates: &mut Vec<(EntityKey, f64)>, limit: usize) {
    rates.sort_by(|(_, left), (_, right)| right.total_cmp(left));
    rates.truncate(limit);
    rates.shrink_to_fit();
}

fn measure_load(partition: &Partition, elapsed: Duration) {
    let called_slots = std::mem::take(&mut partition.table.lock().called_slots);
    let mut rates: Vec<_> = (called_slots.iter().filter_map(Weak::upgrade))
        .map(|slot| {
            let request_count = slot.recent_request_count.swap(0, Ordering::Relaxed);
            (slot.key.clone(), f64::from(request_count) / elapsed.as_secs_f64())
        })
        .collect();
    let calls_per_second = rates.iter().fold(0.0, |sum, (_, rate)| sum + rate);
    keep_highest_rates(&mut rates, HOT_ENTITIES_PER_PARTITION);
    let mut load = partition.load.lock();
    (load.calls_per_second, load.hot_entities) = (calls_per_second, rates);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_backlog_that_takes_long_makes_calls_late() {
        let samples = [(100, 10.0), (200, 10_000.0), (3_000, 10_000.0)];
        assert_eq!(samples.map(|(count, rate)| are_calls_late(count, rate)), [false, false, true]);
    }
}
