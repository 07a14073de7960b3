//! The entities of one partition that need a purge, in the order in which their purges start.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{CommitFlags, EntityKey};
use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Default)]
struct QueueState {
    /// The start of each entity's next purge, with the flags that commits have set since its previous one started.
    waiting: BTreeMap<EntityKey, (Instant, CommitFlags)>,
    start_times: BTreeSet<(Instant, EntityKey)>,
    running: BTreeSet<EntityKey>,
    /// When each purge that is running, or has failed, was first due.
    due_times: BTreeMap<EntityKey, Instant>,
}

#[derive(Default)]
pub(crate) struct PurgeQueue {
    state: Mutex<QueueState>,
    change: Notify,
}

impl QueueState {
    /// An entity has one purge at a time.
    fn find_next(&self) -> Option<&(Instant, EntityKey)> {
        self.start_times.iter().find(|(_, key)| !self.running.contains(key))
    }
}

impl PurgeQueue {
    /// Schedules a purge of `key` that starts no later than after `delay`.
    pub fn schedule(&self, key: &EntityKey, flags: CommitFlags, delay: Duration) {
        let (state, start_time) = (&mut *self.state.lock(), Instant::now() + delay);
        let previous = state.waiting.get_mut(key).map(|(time, waiting_flags)| {
            *waiting_flags |= flags;
            (*time, *waiting_flags)
        });
        if previous.is_some_and(|(time, _)| time <= start_time) {
            return;
        }
        if let Some((time, _)) = previous {
            state.start_times.remove(&(time, key.clone()));
        }
        state.waiting.insert(key.clone(), (start_time, previous.map_or(flags, |(_, flags)| flags)));
        state.start_times.insert((start_time, key.clone()));
        self.change.notify_one();
    }

    /// The flags that were scheduled since the running purge of `key` started, which that purge must not clear.
    pub fn get_waiting_flags(&self, key: &EntityKey) -> CommitFlags {
        self.state.lock().waiting.get(key).map_or(CommitFlags::empty(), |(_, flags)| *flags)
    }

    /// Waits until [`Self::start_next`] has an entity. Only one task may call the two.
    pub async fn wait_until_due(&self) {
        loop {
            let start_time = self.state.lock().find_next().map(|(time, _)| *time);
            match start_time {
                Some(time) if tokio::time::timeout_at(time, self.change.notified()).await.is_err() => return,
                Some(_) => {}
                None => self.change.notified().await,
            }
        }
    }

    /// Marks the first entity's purge as running, until [`Self::end_attempt`].
    pub fn start_next(&self) -> Option<EntityKey> {
        let mut state = self.state.lock();
        let (start_time, key) = state.find_next()?.clone();
        state.start_times.remove(&(start_time, key.clone()));
        state.waiting.remove(&key);
        state.running.insert(key.clone());
        state.due_times.entry(key.clone()).or_insert(start_time);
        Some(key)
    }

    pub fn end_attempt(&self, key: &EntityKey, has_succeeded: bool) {
        let mut state = self.state.lock();
        state.running.remove(key);
        if has_succeeded {
            state.due_times.remove(key);
        }
        self.change.notify_one();
    }

    /// How long the most overdue purge that has not succeeded has been due.
    pub fn measure_lag(&self) -> Duration {
        let state = self.state.lock();
        let due_times = state.due_times.values().chain(state.start_times.first().map(|(time, _)| time));
        due_times.min().map_or(Duration::ZERO, Instant::elapsed)
    }
}
