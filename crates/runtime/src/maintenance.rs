//! Periodic work: load statistics, timeouts, and dropping entities that the archive can restore.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pindb_executor::CpuMeter;
use pindb_protocol::EntityKey;
use tokio::time::Instant;

use crate::Runtime;
use crate::administration::{spawn_archived_page_cleanups, spawn_page_cleanup};
use crate::partition::Partition;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::StoredEntity;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Without cache pressure, each partition's table is scanned once in this many rounds.
const ROUNDS_PER_SCAN: usize = 8;
const HOT_ENTITIES_PER_PARTITION: usize = 10;
const CPU_SAMPLE_WEIGHT: f64 = 0.4;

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
    let (mut meter, mut weight) = (CpuMeter::start()?, 1.0);
    loop {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let runtime = runtime.upgrade()?;
        let Some(usage) = meter.measure_usage() else { continue };
        let mut average = runtime.host.cpu_usage.lock();
        average.busy_cores += weight * (usage.busy_cores - average.busy_cores);
        average.idle_cores += weight * (usage.idle_cores - average.idle_cores);
        weight = CPU_SAMPLE_WEIGHT;
    }
}

fn run_round(runtime: &Runtime, round: usize, elapsed: Duration) {
    let host = &runtime.host;
    runtime.remove_closed_partitions();
    host.instances.evict_excess(host.config.max_cached_instances);
    host.instances.check_timeouts();
    host.instances.measure_turnover(host.config.max_cached_instances);
    let partitions = runtime.list_open_partitions();
    let mut entity_count = 0;
    // The starting point rotates, so that cache pressure does not always fall on the same partitions.
    for (index, partition) in
        partitions.iter().enumerate().cycle().skip(round % partitions.len().max(1)).take(partitions.len())
    {
        measure_load(partition, elapsed);
        let is_scan_due = (round + index).is_multiple_of(ROUNDS_PER_SCAN);
        if is_scan_due {
            spawn_archived_page_cleanups(partition);
        }
        if is_scan_due || host.storage.get_excess_bytes() > 0 {
            drop_unused_entities(partition);
        }
        entity_count += partition.table.lock().slots.len();
        entity_count += partition.idle_entities.get_count();
    }
    host.metrics.cached_entities.set(entity_count as f64);
    host.handlers.remove_unused_handlers();
}

pub(crate) fn keep_highest_rates(rates: &mut Vec<(EntityKey, f64)>, limit: usize) {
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

fn drop_unused_entities(partition: &Partition) {
    partition.idle_entities.drop_entities(|| partition.host.storage.get_excess_bytes() > 0);
    let slots: Vec<_> = partition.table.lock().slots.values().cloned().collect();
    let mut has_excess = partition.host.storage.get_excess_bytes() > 0;
    for slot in slots {
        let Some(mut state) = slot.state.try_lock() else { continue };
        if state.stored.as_ref().is_some_and(|stored| !stored.exists() && stored.metadata.page_count > 0) {
            spawn_page_cleanup(&slot);
        }
        let is_empty =
            state.instance.is_none() && state.stored.as_ref().is_some_and(|stored| !stored.exists());
        // An entity that fills the cache by itself can write again only after it has been dropped.
        let is_oversized = |stored: &StoredEntity| {
            stored.database.get_cached_bytes() > (partition.host.config.spill_mib << 20) / 4
        };
        let is_victim = has_excess
            && (!std::mem::take(&mut state.is_recently_used)
                || state.stored.as_ref().is_some_and(is_oversized));
        if (is_empty || is_victim) && state.try_drop_database(&slot) {
            has_excess = partition.host.storage.get_excess_bytes() > 0;
        }
        if state.instance.is_none() && state.can_drop_database(&slot) {
            state.stored =
                state.stored.take().and_then(|stored| partition.idle_entities.try_insert(&slot.key, stored));
        }
        if state.stored.is_none() && state.is_idle() && state.web_sockets.is_empty() {
            // New references come only from the table, so with these two gone nothing can reach the slot.
            let mut table = partition.table.lock();
            if Arc::strong_count(&slot) == 2 {
                table.slots.remove(&slot.key);
            }
        }
    }
    let slots = &mut partition.table.lock().slots;
    slots.shrink_to(2 * slots.len());
}

impl EntityState {
    /// Whether there is a database that no work needs and whose latest commit the archive has.
    fn can_drop_database(&self, slot: &Slot) -> bool {
        let Some(stored) = &self.stored else { return false };
        let archived_sequence =
            slot.partition.owned.source.get_metadata(&slot.key).unwrap_or_default().sequence;
        archived_sequence == stored.metadata.sequence && !stored.database.has_snapshots() && self.is_idle()
    }

    /// Drops the database and the instance, if that is possible.
    pub fn try_drop_database(&mut self, slot: &Slot) -> bool {
        let Some(stored) = self.stored.as_ref().filter(|_| self.can_drop_database(slot)) else {
            return false;
        };
        slot.get_host().metrics.dropped_databases.increment(u64::from(stored.exists()));
        (self.instance, self.stored) = (None, None);
        true
    }
}
