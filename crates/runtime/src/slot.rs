//! An entity's entry in its partition's table: its inbox, its state and its output gate.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use pindb_executor::{Group, Task, get_slice_duration, get_slice_id, is_slice_long, set_slice_handler};
use pindb_flow_control::Flow;
use pindb_protocol::{EntityKey, EntityPin};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::CallError;
use crate::activation::BUSY_JOB_COUNT;
use crate::backlog::Backlog;
use crate::gate::OutputGate;
use crate::host::Host;
use crate::idempotency::IdempotencyKeys;
use crate::interrupt::{Interruption, take_blocked_duration};
use crate::job::Job;
use crate::partition::Partition;
use crate::restore_queue::QueuedRestore;
use crate::running_job::RunningJob;
use crate::stale_reads::CommitFeed;
use crate::state::EntityState;

/// After this many short slices in a row, an entity's requests do not wait for the long turns of other entities.
const TRUSTED_SLICE_COUNT: u8 = 16;
/// A slice that has blocked for this long has waited for the object store, and not only for the local disk.
const MIN_RESTORE_DURATION: Duration = Duration::from_millis(20);
/// Shorter pauses count as queue delay, so that an overload by transactions or event blocks is still detected.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Inbox {
    jobs: VecDeque<Job>,
    /// Whether the slot is in the scheduler's queue or running.
    is_scheduled: bool,
    /// Whether a slice is due. A slot that is submitted again to run sooner is in the queue twice, and the entry that
    /// finds this unset does nothing.
    is_slice_due: bool,
    /// See [`Slot::enqueue_wakeup`]. The next slice clears it.
    has_wakeup: bool,
    /// The flow of the latest job that had one. Completions and resumed jobs continue it.
    flow: Flow,
    /// The flow of the latest request that has left `jobs`.
    request_flow: Flow,
    /// The flow of the first deferred job that a caller waits for, as of the end of the latest slice.
    deferred_request_flow: Option<Flow>,
    short_slice_count: u8,
    /// Whether the latest slice ended with the database in the cache, or with many jobs waiting for it.
    has_run: bool,
    /// The end of the latest slice that followed a restore or waited for pages.
    restore_time: Option<Instant>,
    /// See [`Slot::set_paused`].
    pause_start_time: Option<Instant>,
    /// The end of the latest pause of at least `MIN_PAUSE_DURATION`.
    pause_end_time: Option<Instant>,
    /// Set while an operator's request is the first of `jobs` and has waited too long.
    interruption: Option<Interruption>,
    /// The number of [`JobSuspension`]s.
    suspension_count: u8,
}

impl Inbox {
    fn pop_job(&mut self) -> Option<Job> {
        self.interruption = None;
        self.jobs.pop_front()
    }

    fn remove_abandoned_jobs(&mut self) {
        while self.jobs.front().is_some_and(Job::is_abandoned) {
            self.pop_job();
        }
    }
}

/// While it exists, the entity starts no job.
pub(crate) struct JobSuspension<'a>(&'a Arc<Slot>);

impl Drop for JobSuspension<'_> {
    fn drop(&mut self) {
        self.0.inbox.lock().suspension_count -= 1;
        self.0.enqueue(Job::CheckTimeouts);
    }
}

pub(crate) struct Slot {
    pub key: EntityKey,
    pub partition: Arc<Partition>,
    _pin: EntityPin,
    inbox: Mutex<Inbox>,
    /// Locked by a worker for a whole slice, so other threads only use `try_lock`.
    pub state: Mutex<EntityState>,
    pub gate: Mutex<OutputGate>,
    pub keys: Mutex<IdempotencyKeys>,
    pub commit_feed: Mutex<CommitFeed>,
    /// The requests that wait behind others of this entity. Most entities never have any.
    pub backlog: OnceLock<Arc<Backlog>>,
    /// The memory of the entity's unanswered requests.
    pub request_bytes: AtomicUsize,
    /// The sum of the entity's `TransferMemory`.
    pub transfer_bytes: AtomicUsize,
    pub running_turn: crate::administration::RunningTurn,
    latest_slice_id: AtomicU64,
    pub queued_restore: Mutex<Option<QueuedRestore>>,
    /// Requests since the partition's load was last measured.
    pub recent_request_count: AtomicU32,
    /// The log's throttle delay for the latest commit (R12).
    pub throttle_delay_ms: AtomicU32,
    /// The throttle delay for the entity's backlog of messages.
    pub message_delay_ms: AtomicU32,
}

impl Slot {
    pub fn new(key: EntityKey, partition: Arc<Partition>) -> Arc<Self> {
        Arc::new(Self {
            _pin: partition.owned.source.pin_entity(&key),
            key,
            partition,
            inbox: Mutex::default(),
            state: Mutex::default(),
            gate: Mutex::default(),
            keys: Mutex::default(),
            commit_feed: Mutex::default(),
            backlog: OnceLock::new(),
            request_bytes: AtomicUsize::new(0),
            transfer_bytes: AtomicUsize::new(0),
            running_turn: Default::default(),
            latest_slice_id: AtomicU64::new(0),
            queued_restore: Mutex::default(),
            recent_request_count: AtomicU32::new(0),
            throttle_delay_ms: AtomicU32::new(0),
            message_delay_ms: AtomicU32::new(0),
        })
    }

    pub fn get_host(&self) -> &Host {
        &self.partition.host
    }

    pub fn is_scheduled(&self) -> bool {
        self.inbox.lock().is_scheduled
    }

    pub fn enqueue_at(self: &Arc<Self>, time: Instant, job: Job) -> JoinHandle<Option<()>> {
        let slot = self.clone();
        self.partition.tasks.spawn(async move {
            tokio::time::sleep_until(time).await;
            slot.enqueue(job);
        })
    }

    pub fn enqueue(self: &Arc<Self>, job: Job) {
        let mut inbox = self.inbox.lock();
        inbox.remove_abandoned_jobs();
        // The slot may be queued behind the long turns of an abandoned request's handler, or of its class's alarms.
        let flow = self.get_caller_flow(&inbox, &job).or_else(|| job.get_flow(self));
        let has_new_handler = flow.is_some_and(|flow| flow.handler_id != inbox.flow.handler_id)
            && inbox.jobs.iter().all(|job| self.get_caller_flow(&inbox, job).is_none());
        inbox.jobs.push_back(job);
        // A busy entity's backlog would grow for as long as thousands of activations take, and a second client's call
        // would wait for all activations of the first client.
        let has_second_client = || {
            let responder = inbox.jobs.back().and_then(Job::get_responder);
            inbox.is_scheduled
                && responder.is_some_and(|responder| responder.flow.client_id != inbox.flow.client_id)
        };
        let needs_promotion = !inbox.has_run && (inbox.jobs.len() == BUSY_JOB_COUNT || has_second_client());
        if !std::mem::replace(&mut inbox.is_scheduled, true) {
            inbox.is_slice_due = true;
        } else if !(inbox.is_slice_due && (has_new_handler || needs_promotion)) {
            return;
        }
        let may_need_activation = !inbox.has_run && !needs_promotion;
        drop(inbox);
        let group =
            if may_need_activation && self.is_only_archived() { Group::Activation } else { Group::Short };
        self.get_host().scheduler.submit(group, self.clone());
    }

    /// Makes `job` the next one, unless an operator's request is. Only a running job of the entity may call this.
    pub fn enqueue_first(&self, job: Job) {
        let mut inbox = self.inbox.lock();
        let index = usize::from(inbox.interruption.is_some()).min(inbox.jobs.len());
        inbox.jobs.insert(index, job);
    }

    /// Makes the entity poll its reservation again. Only one waiter is woken at a time, so the slice starts even if its
    /// handler is at `Flow::max_long_tasks`. It then only passes the wake-up to the next waiter.
    pub fn enqueue_wakeup(self: &Arc<Self>) {
        let mut inbox = self.inbox.lock();
        inbox.remove_abandoned_jobs();
        inbox.jobs.push_back(Job::CheckTimeouts);
        inbox.is_slice_due |= !std::mem::replace(&mut inbox.is_scheduled, true);
        inbox.has_wakeup = true;
        if inbox.is_slice_due {
            drop(inbox);
            self.get_host().scheduler.submit(Group::Short, self.clone());
        }
    }

    /// Returns the flow of the jobs that the next slice runs.
    fn select_flow(&self, inbox: &mut Inbox) -> Flow {
        // A request does not wait because the alarms of other entities run long.
        let (job, caller_flow) =
            inbox.jobs.iter().find_map(|job| Some((job, self.get_caller_flow(inbox, job)?))).unzip();
        let flow = inbox.deferred_request_flow.or(caller_flow).or_else(|| inbox.jobs.front()?.get_flow(self));
        inbox.flow = flow.unwrap_or(inbox.flow);
        if inbox.short_slice_count >= TRUSTED_SLICE_COUNT && matches!(job, Some(Job::Request(_))) {
            return Flow { client_id: inbox.flow.client_id, ..Flow::default() };
        }
        inbox.flow
    }

    /// Returns the flow of a job that a caller may be waiting for.
    fn get_caller_flow(&self, inbox: &Inbox, job: &Job) -> Option<Flow> {
        match job {
            Job::Completion(..) if self.request_bytes.load(Ordering::Relaxed) > 0 => Some(inbox.request_flow),
            _ => job.get_responder().map(|responder| responder.flow),
        }
    }

    /// Whether an entity that has not run must come from the archive.
    fn is_only_archived(&self) -> bool {
        let source = &self.partition.owned.source;
        source.get_metadata(&self.key).is_some() || source.is_dormant(&self.key)
    }

    pub fn has_run(&self) -> bool {
        self.inbox.lock().has_run
    }

    /// Whether the entity has waited for its data, or has been in a long pause, within the last `host.max_queue_ms`.
    /// That is not queue delay: refusing requests would not shorten it.
    pub fn was_recently_blocked(&self, now: Instant) -> bool {
        let Inbox { restore_time, pause_start_time, pause_end_time, .. } = *self.inbox.lock();
        let max_queue_time = Duration::from_millis(self.get_host().config.max_queue_ms);
        restore_time.max(pause_end_time).is_some_and(|end_time| now - end_time < max_queue_time)
            || pause_start_time.is_some_and(|start_time| now - start_time >= MIN_PAUSE_DURATION)
            || self.state.try_lock().is_some_and(|state| state.is_waiting_for_pages())
    }

    /// Records whether a deploy, a migration, a transaction, an import or an event block keeps requests from starting.
    pub fn set_paused(&self, is_paused: bool) {
        let (mut inbox, now) = (self.inbox.lock(), Instant::now());
        if is_paused {
            inbox.pause_start_time.get_or_insert(now);
        } else if inbox.pause_start_time.take().is_some_and(|time| now - time >= MIN_PAUSE_DURATION) {
            inbox.pause_end_time = Some(now);
        }
    }

    /// Makes an operator's request the next job. A deletion also stops the turn that it waits for.
    pub fn interrupt_for_operator(self: &Arc<Self>) {
        let mut inbox = self.inbox.lock();
        let interruptions = inbox.jobs.iter().map(Job::get_interruption).enumerate().rev();
        let Some((index, interruption @ Some(_))) = interruptions.max_by_key(|(_, kind)| *kind) else {
            return;
        };
        let job = inbox.jobs.remove(index).expect("the index is in the queue");
        inbox.jobs.push_front(job);
        inbox.interruption = interruption;
        drop(inbox);
        let scheduler = &self.get_host().scheduler;
        scheduler.submit(Group::Short, self.clone());
        scheduler.wake_slice(self.latest_slice_id.load(Ordering::Relaxed));
    }

    pub fn get_interruption(&self) -> Option<Interruption> {
        self.inbox.lock().interruption
    }

    pub fn suspend_jobs(self: &Arc<Self>) -> JobSuspension<'_> {
        self.inbox.lock().suspension_count += 1;
        JobSuspension(self)
    }

    /// Deferred jobs precede those in the inbox, except for an operator's request that has waited too long.
    fn take_next_job(&self, state: &mut EntityState) -> Option<Job> {
        let mut inbox = self.inbox.lock();
        if inbox.suspension_count > 0 {
            return None;
        }
        let can_resume = !state.deferred_jobs.is_empty() && inbox.interruption.is_none();
        let deferred_job =
            can_resume.then(|| MutexGuard::unlocked(&mut inbox, || state.resume_deferred_job(self)));
        let job = deferred_job.flatten().or_else(|| inbox.pop_job())?;
        inbox.flow = job.get_flow(self).unwrap_or(inbox.flow);
        if job.get_responder().is_some() {
            inbox.request_flow = inbox.flow;
        }
        set_slice_handler(inbox.flow.handler_id);
        Some(job)
    }

    pub fn has_queued_job(&self, predicate: impl Fn(&Job) -> bool) -> bool {
        self.inbox.lock().jobs.iter().any(predicate)
    }

    /// Queues an alarm unless one is waiting already.
    pub fn enqueue_alarm(self: &Arc<Self>, permit: Option<OwnedSemaphorePermit>) {
        if !self.has_queued_job(|job| matches!(job, Job::Alarm(_))) {
            self.enqueue(Job::Alarm(permit));
        }
    }

    /// Drops the state of an entity whose partition has closed.
    pub fn release_state(self: &Arc<Self>) {
        match self.state.try_lock() {
            Some(mut state) => state.clear_after_close(),
            None => self.enqueue(Job::CheckTimeouts),
        }
    }
}

impl Task for Slot {
    fn get_flow(&self) -> Flow {
        let mut inbox = self.inbox.lock();
        let flow = self.select_flow(&mut inbox);
        if inbox.has_wakeup { Flow { client_id: flow.client_id, ..Flow::default() } } else { flow }
    }

    fn run_slice(self: Arc<Self>, start_time: Instant) -> bool {
        let unchecked_flow = {
            let mut inbox = self.inbox.lock();
            if !std::mem::take(&mut inbox.is_slice_due) {
                return false;
            }
            std::mem::take(&mut inbox.has_wakeup).then(|| self.select_flow(&mut inbox))
        };
        if unchecked_flow.is_some_and(|flow| !self.get_host().scheduler.can_start_task(flow)) {
            self.state.lock().release_reservation();
            self.inbox.lock().is_slice_due = true;
            return true;
        }
        self.latest_slice_id.store(get_slice_id(), Ordering::Relaxed);
        take_blocked_duration();
        let mut state = self.state.lock();
        let was_restoring = state.is_waiting_for_pages();
        while let Some(job) = self.take_next_job(&mut state) {
            let running_job = RunningJob { key: &self.key, is_sql: job.is_sql() };
            let handle_job = || running_job.run_as_current(|| state.handle_job(&self, job));
            // Aborting would let one request, retried at each successor, stop every host. Commits are guarded apart.
            if catch_unwind(AssertUnwindSafe(handle_job)).is_err() {
                state.exclusive_work = None;
                state.reset_instance(&self, &CallError::host_panicked());
            }
            state.update_pause(&self);
            if start_time.elapsed() >= get_slice_duration() {
                break;
            }
        }
        state.finish_slice();
        if state.is_restoring {
            state.schedule_restore(&self);
        }
        let has_run = state.stored.is_some() || state.deferred_jobs.len() >= BUSY_JOB_COUNT;
        let has_resumable_job = state.has_resumable_job(&self);
        state.release_page_fault_permit(has_resumable_job);
        let deferred_request_flow =
            state.deferred_jobs.iter().find_map(|job| self.get_caller_flow(&self.inbox.lock(), job));
        if state.web_sockets.is_empty() {
            let is_cached = state.is_in_instance_cache;
            let instance = state.instance.take_if(|instance| {
                instance.activity.is_idle()
                    && !self.get_host().instances.should_keep(&self, instance, is_cached)
            });
            RunningJob { key: &self.key, is_sql: false }.run_as_current(|| drop(instance));
        }
        let is_newly_cached =
            state.instance.is_some() && !std::mem::replace(&mut state.is_in_instance_cache, true);
        drop(state);
        let has_work = {
            let mut inbox = self.inbox.lock();
            inbox.deferred_request_flow = deferred_request_flow;
            if inbox.jobs.is_empty() && !has_resumable_job {
                (inbox.jobs, inbox.is_scheduled) = (VecDeque::new(), false);
            }
            inbox.is_scheduled &= inbox.suspension_count == 0;
            if was_restoring || take_blocked_duration() >= MIN_RESTORE_DURATION {
                inbox.restore_time = Some(Instant::now());
            }
            inbox.short_slice_count =
                if is_slice_long() { 0 } else { inbox.short_slice_count.saturating_add(1) };
            (inbox.has_run, inbox.is_slice_due) = (has_run, inbox.is_scheduled);
            inbox.is_scheduled
        };
        if is_newly_cached {
            self.get_host().instances.insert(self.clone());
        }
        has_work
    }
}
