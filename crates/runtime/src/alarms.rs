//! A partition's alarms. Their times come from entity metadata, so no database is opened before one is due.
//!
//! The queue has every alarm before a horizon. Of the later ones, it keeps only those of entities that have a slot.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use pindb_executor::DueWork;
use pindb_protocol::{EntityKey, EntityMetadata, Mutation, RestoreError};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::partition::Partition;
use crate::slot::Slot;

/// A backlog of alarms enters the scheduler this many at a time.
const MAX_WAITING_ALARMS: usize = 16;
/// After this long an alarm goes without a permit, so that one class's waiting alarms do not stop those of the others.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(10);
const MAX_BACKOFF_EXPONENT: u32 = 8;
/// The wall clock can jump, so a sleep until an alarm is divided into steps of this length.
const MAX_SLEEP_MS: u64 = 5_000;
/// The horizon is advanced to this far ahead when half of it is left, which also covers an outage of the object store.
const HORIZON_MS: u64 = 3_600_000;
const LOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

/// One of the times at which an entity is opened without a request.
struct AlarmKind {
    get_queue: fn(&Partition) -> &AlarmQueue,
    get_time_ms: fn(&EntityMetadata) -> Option<u64>,
    dispatch: fn(&Arc<Slot>, Option<OwnedSemaphorePermit>),
}

/// The entity's own alarm, and the time of its next message.
static ALARM_KINDS: [AlarmKind; 2] = [
    AlarmKind {
        get_queue: |partition| &partition.alarms,
        get_time_ms: EntityMetadata::get_due_time_ms,
        dispatch: Slot::enqueue_alarm,
    },
    AlarmKind {
        get_queue: |partition| &partition.messages.timers,
        get_time_ms: |metadata| metadata.message_time_ms.map(u64::from),
        dispatch: Slot::open_outbox,
    },
];

pub(crate) fn compute_retry_delay_ms(first_delay_ms: u64, retry_count: u32) -> u64 {
    first_delay_ms.max(1) << retry_count.min(MAX_BACKOFF_EXPONENT)
}

/// The handler's attempts for one alarm. Durable calls cause dispatches too, so those cannot measure the backoff.
struct Attempts {
    /// The time that the application has set.
    alarm_time_ms: Option<u64>,
    count: u32,
    /// The handler does not start again before this time.
    retry_time_ms: u64,
}

impl Attempts {
    /// Returns the time of the retry.
    fn start_backoff(&mut self, now_ms: u64, first_delay_ms: u64) -> u64 {
        self.retry_time_ms = now_ms + compute_retry_delay_ms(first_delay_ms, self.count - 1);
        self.retry_time_ms
    }
}

struct Alarm {
    due_time_ms: u64,
    dispatch_count: u32,
    attempts: Option<Box<Attempts>>,
}

impl Alarm {
    fn new(due_time_ms: u64) -> Self {
        Self { due_time_ms, dispatch_count: 0, attempts: None }
    }
}

#[derive(Default)]
struct AlarmIndex {
    by_key: HashMap<EntityKey, Alarm>,
    by_time: BTreeSet<(u64, EntityKey)>,
    /// No load of archived alarms has reached this time yet.
    horizon_ms: Option<u64>,
}

impl AlarmIndex {
    fn schedule_no_later_than(&mut self, key: &EntityKey, time_ms: u64) {
        let alarm = self.by_key.entry(key.clone()).or_insert(Alarm::new(time_ms));
        self.by_time.remove(&(alarm.due_time_ms, key.clone()));
        alarm.due_time_ms = alarm.due_time_ms.min(time_ms);
        alarm.dispatch_count = alarm.attempts.as_ref().map_or(0, |attempts| attempts.count);
        self.by_time.insert((alarm.due_time_ms, key.clone()));
    }
}

#[derive(Default)]
pub(crate) struct AlarmQueue {
    index: Mutex<AlarmIndex>,
    earliest_time_changed: Notify,
}

impl AlarmQueue {
    pub fn count_alarms(&self) -> usize {
        self.index.lock().by_key.len()
    }

    pub fn get_next_time_ms(&self) -> Option<u64> {
        self.index.lock().by_time.first().map(|(time_ms, _)| *time_ms)
    }

    pub fn wake_dispatcher(&self) {
        self.earliest_time_changed.notify_one();
    }

    pub fn schedule(&self, key: &EntityKey, time_ms: Option<u64>) {
        let mut index = self.index.lock();
        if let Some(alarm) = index.by_key.remove(key) {
            index.by_time.remove(&(alarm.due_time_ms, key.clone()));
        }
        let Some(due_time_ms) = time_ms else { return };
        if index.by_time.first().is_none_or(|(earliest_time_ms, _)| due_time_ms < *earliest_time_ms) {
            self.earliest_time_changed.notify_one();
        }
        index.by_key.insert(key.clone(), Alarm::new(due_time_ms));
        index.by_time.insert((due_time_ms, key.clone()));
    }

    /// Unlike [`Self::schedule`], it keeps an earlier time and the count of the handler's attempts.
    pub fn schedule_no_later_than(&self, key: &EntityKey, time_ms: u64) {
        self.index.lock().schedule_no_later_than(key, time_ms);
        self.earliest_time_changed.notify_one();
    }

    /// Records that the handler starts, and returns the number of earlier attempts. Returns `None` during the backoff.
    pub fn begin_attempt(
        &self,
        key: &EntityKey,
        alarm_time_ms: Option<u64>,
        now_ms: u64,
        first_delay_ms: u64,
    ) -> Option<u32> {
        let mut index = self.index.lock();
        let Some(alarm) = index.by_key.get_mut(key) else { return Some(0) };
        alarm.attempts.take_if(|attempts| attempts.alarm_time_ms != alarm_time_ms);
        let attempts = alarm
            .attempts
            .get_or_insert_with(|| Box::new(Attempts { alarm_time_ms, count: 0, retry_time_ms: 0 }));
        let retry_count = (attempts.retry_time_ms <= now_ms).then_some(attempts.count);
        if retry_count.is_some() {
            attempts.count += 1;
            attempts.start_backoff(now_ms, first_delay_ms);
        }
        let retry_time_ms = attempts.retry_time_ms;
        drop(index);
        self.schedule_no_later_than(key, retry_time_ms);
        retry_count
    }

    /// Returns a due alarm's key, or else the time of the next alarm. The retry is scheduled at once, and only
    /// the commit of a successful handler removes it, so every kind of failure leads to another attempt.
    fn take_due_key(&self, now_ms: u64, retry_delay_ms: u64) -> Result<EntityKey, Option<u64>> {
        let index = &mut *self.index.lock();
        let next_time_ms = index.by_time.first().map(|(time_ms, _)| *time_ms);
        if next_time_ms.is_none_or(|time_ms| time_ms > now_ms) {
            return Err(next_time_ms);
        }
        let (_, key) = index.by_time.pop_first().expect("an alarm is due");
        let alarm = index.by_key.get_mut(&key).expect("both indexes have the same keys");
        alarm.due_time_ms = now_ms + compute_retry_delay_ms(retry_delay_ms, alarm.dispatch_count);
        alarm.dispatch_count += 1;
        index.by_time.insert((alarm.due_time_ms, key.clone()));
        Ok(key)
    }
}

impl Slot {
    /// Follows a failure of the alarm's handler. The backoff counts from now, however long the handler has run.
    pub fn schedule_alarm_retry(&self) {
        let (host, queue) = (self.get_host(), &self.partition.alarms);
        let (now_ms, first_delay_ms) =
            (host.environment.get_application_time_ms(), host.config.alarm_retry_delay_ms);
        // Without attempts, the entry is that of a later alarm.
        let retry_time_ms = queue.index.lock().by_key.get_mut(&self.key).map(|alarm| {
            alarm.attempts.as_mut().map_or(now_ms, |attempts| attempts.start_backoff(now_ms, first_delay_ms))
        });
        if let Some(time_ms) = retry_time_ms {
            queue.schedule_no_later_than(&self.key, time_ms);
        }
    }
}

/// Adds the archived alarms in `times_ms` to those that commits have scheduled, so that no call waits for this. An alarm
/// that such a commit has postponed or deleted is dispatched early, and `handle_alarm` corrects it. An error is returned only
/// after all readable alarms are added.
async fn load_archived_alarms(partition: &Arc<Partition>, times_ms: Range<u64>) -> Result<(), RestoreError> {
    let (mut batches, mut result) = (partition.owned.source.stream_due_entities(times_ms), Ok(()));
    while let Some(batch) = batches.next().await {
        let Ok(batch) = batch.map_err(|error| result = Err(error)) else { continue };
        let loaded_partition = partition.clone();
        let schedule_batch = move || {
            for (key, metadata) in batch {
                if let Some(time_ms) = metadata.get_due_time_ms() {
                    loaded_partition.alarms.schedule_no_later_than(&key, time_ms);
                }
                if let Some(time_ms) =
                    metadata.message_time_ms.filter(|_| !Mutation::ForgetArchivedMessages.is_active())
                {
                    loaded_partition.messages.timers.schedule_no_later_than(&key, time_ms.get());
                }
            }
        };
        partition.tasks.run_blocking(schedule_batch).await;
    }
    result
}

/// Removes the entity's alarms beyond the horizon, which `load_archived_alarms` will find again. The caller has removed
/// its slot, so the archive has its latest commit, and holds the lock of the slot table.
pub(crate) fn forget_distant_alarms(partition: &Partition, key: &EntityKey) {
    for kind in &ALARM_KINDS {
        let index = &mut *(kind.get_queue)(partition).index.lock();
        let Some(alarm) = index.by_key.get(key) else { continue };
        let time_ms = alarm.due_time_ms;
        if (index.horizon_ms.is_some_and(|horizon_ms| time_ms >= horizon_ms)
            || Mutation::ForgetNearAlarms.is_active())
            && !Mutation::KeepDistantAlarms.is_active()
            && alarm.dispatch_count == 0
            && alarm.attempts.is_none()
            && (partition.owned.source.get_metadata(key))
                .is_none_or(|metadata| (kind.get_time_ms)(&metadata) == Some(time_ms))
        {
            index.by_key.remove(key);
            index.by_time.remove(&(time_ms, key.clone()));
            index.by_key.shrink_to(4 * index.by_key.len());
        }
    }
}

/// Tells a test clock that an alarm may be due although the queue does not show it.
fn register_test_work(partition: &Partition) -> Option<DueWork> {
    partition.host.environment.get_test_clock().map(|clock| clock.register_work(Duration::ZERO))
}

async fn advance_horizon(partition: Arc<Partition>, mut first_load: Option<DueWork>) {
    let mut horizon_ms = 0;
    // A test clock can advance past any horizon at once.
    let distance_ms = if first_load.is_some() { u64::MAX / 4 } else { HORIZON_MS };
    loop {
        let (now_ms, mut delay) =
            (partition.host.environment.get_application_time_ms(), Duration::from_millis(MAX_SLEEP_MS));
        if horizon_ms < now_ms + HORIZON_MS / 2 {
            // This precedes the load, which misses a commit that is archived meanwhile.
            for kind in &ALARM_KINDS {
                let mut index = (kind.get_queue)(&partition).index.lock();
                index.horizon_ms = index.horizon_ms.max(Some(now_ms + distance_ms));
            }
            match load_archived_alarms(&partition, horizon_ms..now_ms + distance_ms).await {
                Ok(()) => {
                    horizon_ms = now_ms + distance_ms;
                    first_load.take();
                }
                Err(error) => {
                    tracing::warn!(partition = %partition.owned.partition, %error, "cannot read the alarms of dormant entities");
                    delay = LOAD_RETRY_DELAY;
                }
            }
        }
        tokio::time::sleep(delay).await;
    }
}

/// Loads the archived alarms and dispatches each alarm when it is due.
pub(crate) fn start_alarms(partition: &Arc<Partition>) {
    partition.tasks.spawn(advance_horizon(partition.clone(), register_test_work(partition)));
    for kind in ALARM_KINDS.iter().filter(|_| !partition.host.config.suspends_scheduled_work) {
        partition.tasks.spawn(dispatch_alarms(partition.clone(), kind));
    }
}

impl crate::Runtime {
    /// The setting `host.suspends_scheduled_work`.
    pub fn suspends_scheduled_work(&self) -> bool {
        self.host.config.suspends_scheduled_work
    }
}

async fn dispatch_alarms(partition: Arc<Partition>, kind: &AlarmKind) {
    let (host, queue) = (&partition.host, (kind.get_queue)(&partition));
    let permits = Arc::new(Semaphore::new(MAX_WAITING_ALARMS));
    loop {
        let permit = tokio::time::timeout(PERMIT_TIMEOUT, permits.clone().acquire_owned()).await;
        let now_ms = host.environment.get_application_time_ms();
        let test_work = register_test_work(&partition);
        let due_key = queue.take_due_key(now_ms, host.config.alarm_retry_delay_ms);
        let _dispatch = test_work.filter(|_| due_key.is_ok());
        match due_key {
            Ok(key) => match partition.get_slot(&key) {
                Ok(slot) => (kind.dispatch)(&slot, permit.ok().and_then(Result::ok)),
                Err(_) => return,
            },
            Err(None) => queue.earliest_time_changed.notified().await,
            Err(Some(time_ms)) => {
                let delay = Duration::from_millis((time_ms - now_ms).min(MAX_SLEEP_MS));
                _ = tokio::time::timeout(delay, queue.earliest_time_changed.notified()).await;
            }
        }
    }
}
