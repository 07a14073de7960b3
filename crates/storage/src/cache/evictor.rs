//! The thread that evicts pages: CLOCK over all page tables, with oversized tables first.

use std::collections::VecDeque;
use std::sync::Weak;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};

use pindb_protocol::page_delta::Page;

use super::Cache;
use super::page_table::{EvictionStep, PageTable};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const FAILURE_BACKOFF: Duration = Duration::from_millis(50);

/// A table is in each queue at most once, so the number of tables bounds the queues.
#[derive(Clone, Copy)]
pub(super) enum Queue {
    /// Tables with more than a quarter of the budget. A scan or bulk load thus evicts its own pages.
    Oversized,
    /// Tables with any page in memory.
    Resident,
}

impl Queue {
    pub const ALL: [Self; 2] = [Self::Oversized, Self::Resident];

    pub fn admits(self, cache: &Cache, resident_count: u32) -> bool {
        match self {
            Self::Oversized => i64::from(resident_count) > cache.budget_pages / 4,
            Self::Resident => resident_count > 0,
        }
    }
}

pub(super) struct EvictorHandle {
    tables: Sender<(Queue, Weak<PageTable>)>,
    wakeups: SyncSender<()>,
    /// At most one entry per blocked thread. Dropping an entry releases its thread.
    waiters: Sender<Sender<()>>,
    /// At least the number of queue entries whose table has been dropped.
    dropped_entry_count: AtomicUsize,
}

// A send fails only if a wake-up is already pending or the thread has ended.
impl EvictorHandle {
    pub fn enqueue(&self, queue: Queue, table: Weak<PageTable>) {
        let _ = self.tables.send((queue, table));
    }

    pub fn count_dropped_entries(&self, count: usize) {
        self.dropped_entry_count.fetch_add(count, Relaxed);
    }

    pub fn wake(&self) {
        let _ = self.wakeups.try_send(());
    }

    /// Blocks until the end of an eviction round that starts after this call.
    pub fn wait_for_round(&self) {
        let (waiter, completion) = mpsc::channel();
        let _ = self.waiters.send(waiter);
        self.wake();
        let _ = completion.recv();
    }
}

pub(super) struct Evictor {
    tables: Receiver<(Queue, Weak<PageTable>)>,
    wakeups: Receiver<()>,
    waiters: Receiver<Sender<()>>,
    queues: [VecDeque<Weak<PageTable>>; 2],
    /// Reused, so that copying a run under its table's lock causes no page fault.
    page_buffer: Vec<Page>,
}

pub(super) fn create_evictor() -> (EvictorHandle, Evictor) {
    let (table_sender, tables) = mpsc::channel();
    let (wakeup_sender, wakeups) = mpsc::sync_channel(1);
    let (waiter_sender, waiters) = mpsc::channel();
    let handle = EvictorHandle {
        tables: table_sender,
        wakeups: wakeup_sender,
        waiters: waiter_sender,
        dropped_entry_count: AtomicUsize::new(0),
    };
    (handle, Evictor { tables, wakeups, waiters, queues: Default::default(), page_buffer: Vec::new() })
}

impl Evictor {
    pub fn run(mut self, cache: &Weak<Cache>) {
        let mut last_maintenance = Instant::now();
        while self.wakeups.recv_timeout(MAINTENANCE_INTERVAL) != Err(RecvTimeoutError::Disconnected) {
            let Some(cache) = cache.upgrade() else { return };
            let waiters: Vec<_> = self.waiters.try_iter().collect();
            self.receive_tables();
            if last_maintenance.elapsed() >= MAINTENANCE_INTERVAL {
                last_maintenance = Instant::now();
                self.run_maintenance(&cache);
            }
            if !waiters.is_empty() && cache.spill.is_failing() {
                cache.free_fetched_pages();
            }
            if cache.needs_eviction() {
                self.evict_pages(&cache);
            }
            drop(waiters);
            if cache.needs_prefault() {
                cache.prefault_next_step();
            }
            if cache.needs_eviction() {
                std::thread::sleep(if cache.spill.is_failing() {
                    FAILURE_BACKOFF
                } else {
                    Duration::from_micros(100)
                });
                cache.evictor.wake();
            }
        }
    }

    fn receive_tables(&mut self) {
        for (queue, table) in self.tables.try_iter() {
            self.queues[queue as usize].push_back(table);
        }
    }

    pub fn run_maintenance(&mut self, cache: &Cache) {
        // The scan misses the CPU cache for each table, so it waits until it can remove an eighth of them.
        let dropped_count = &cache.evictor.dropped_entry_count;
        if 8 * dropped_count.load(Relaxed) > self.queues[Queue::Resident as usize].len() {
            dropped_count.store(0, Relaxed);
            self.queues.iter_mut().for_each(|queue| queue.retain(|table| table.strong_count() > 0));
        }
        cache.release_excess_frames();
        cache.fetched_tables.lock().retain(|table| table.strong_count() > 0);
        cache.shortage.record_maintenance_interval();
        // A busy cache needs eviction whenever this thread wakes, so an interval without a failed write suffices too.
        if !cache.spill.take_recent_failure() || !cache.needs_eviction() {
            cache.spill.clear_failure();
        }
        if cache.config.is_scratch {
            return;
        }
        let usage = cache.get_usage();
        metrics::gauge!("pindb_cache_memory_bytes").set(usage.memory_bytes as f64);
        metrics::gauge!("pindb_cache_spill_bytes").set(usage.spill_bytes as f64);
    }

    /// Makes at most two passes over each table: one to clear reference bits, and one to evict.
    fn evict_pages(&mut self, cache: &Cache) {
        for queue in Queue::ALL {
            let tables = &mut self.queues[queue as usize];
            let mut remaining_passes = 2 * tables.len();
            while remaining_passes > 0
                && !cache.is_eviction_complete()
                && let Some(table) = tables.front()
            {
                match table
                    .upgrade()
                    .map_or(EvictionStep::Dequeue, |table| table.evict_next_run(queue, &mut self.page_buffer))
                {
                    EvictionStep::Continue => continue,
                    EvictionStep::Requeue => tables.rotate_left(1),
                    EvictionStep::Dequeue => drop(tables.pop_front()),
                }
                remaining_passes -= 1;
            }
        }
    }
}
