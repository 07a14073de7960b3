//! An entity's entry in its partition's table: its inbox, its state and its output gate.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pindb_executor::{Group, SLICE_DURATION, Task};
use pindb_protocol::EntityKey;
use tokio::task::JoinHandle;

use crate::CallError;
use crate::activation::BUSY_JOB_COUNT;
use crate::admission::{AdmissionPermit, EntityLoad};
use crate::gate::{OutputGate, ReadPolicy};
use crate::host::Host;
use crate::job::Job;
use crate::partition::Partition;
use crate::responder::{CallResult, Responder};
use crate::running_job::RunningJob;
use crate::state::EntityState;

#[derive(Default)]
struct Inbox {
    jobs: VecDeque<Job>,
    /// Whether the slot is in the scheduler's queue or running.
    is_scheduled: bool,
    /// Whether the slot's next slice belongs to a queued [`ActivationTask`].
    is_awaiting_activation: bool,
}

pub(crate) struct Slot {
    pub key: EntityKey,
    pub partition: Arc<Partition>,
    inbox: Mutex<Inbox>,
    /// Locked by a worker for a whole slice, so other threads only use `try_lock`.
    pub state: Mutex<EntityState>,
    pub gate: Mutex<OutputGate>,
    pub load: EntityLoad,
    /// Whether a slice has ended with the database in the cache, or with many jobs waiting for it.
    has_run: AtomicBool,
    /// Whether a restore is needed, and no task has started it yet.
    pub is_restore_queued: AtomicBool,
    /// Requests since the partition's load was last measured.
    pub recent_request_count: AtomicU32,
    /// The log's throttle delay for the latest commit (R12).
    pub throttle_delay_ms: AtomicU32,
}

impl Slot {
    pub fn new(key: EntityKey, partition: Arc<Partition>) -> Arc<Self> {
        Arc::new(Self {
            key,
            partition,
            inbox: Mutex::default(),
            state: Mutex::default(),
            gate: Mutex::default(),
            load: EntityLoad::default(),
            is_restore_queued: AtomicBool::new(false),
            has_run: AtomicBool::new(false),
            recent_request_count: AtomicU32::new(0),
            throttle_delay_ms: AtomicU32::new(0),
        })
    }

    pub fn get_host(&self) -> &Host {
        &self.partition.host
    }

    /// Admits a request, queues its job and waits for the answer.
    pub async fn submit_request(
        self: &Arc<Self>,
        byte_count: usize,
        timeout_ms: Option<u64>,
        read_policy: ReadPolicy,
        create_job: impl FnOnce(Responder) -> Job,
    ) -> CallResult {
        if self.recent_request_count.fetch_add(1, Ordering::Relaxed) == 0 {
            self.partition.table.lock().called_slots.push(Arc::downgrade(self));
        }

        let config = &self.get_host().config;
        let timeout =
            Duration::from_millis(timeout_ms.unwrap_or(config.default_timeout_ms).min(config.max_timeout_ms));
        let permit = AdmissionPermit::acquire(self, byte_count as u64, timeout)?;
        let (responder, mut response) = Responder::new(permit, Instant::now() + timeout, read_policy);
        let drain_token = self.partition.unfinished_work.token();
        self.enqueue(create_job(responder));
        let result = response.receive().await;
        drop(drain_token);
        if let Some(delay) = response.get_throttle_delay(self.throttle_delay_ms.load(Ordering::Relaxed)) {
            tokio::time::sleep(delay).await;
        }
        result
    }

    pub async fn submit_action(
        self: &Arc<Self>,
        timeout_ms: Option<u64>,
        read_policy: ReadPolicy,
        action: impl FnOnce(&mut EntityState, &Arc<Self>, Responder) + Send + 'static,
    ) -> CallResult {
        let create_job = |responder| Job::Action(Box::new(action), responder);
        self.submit_request(0, timeout_ms, read_policy, create_job).await
    }

    pub fn enqueue_at(self: &Arc<Self>, time: Instant, job: Job) -> JoinHandle<Option<()>> {
        let slot = self.clone();
        self.partition.tasks.spawn(async move {
            tokio::time::sleep_until(time.into()).await;
            slot.enqueue(job);
        })
    }

    pub fn enqueue(self: &Arc<Self>, job: Job) {
        let mut inbox = self.inbox.lock();
        inbox.jobs.push_back(job);
        if !std::mem::replace(&mut inbox.is_scheduled, true) {
            inbox.is_awaiting_activation =
                !self.has_run.load(Ordering::Relaxed) && self.partition.owned.source.is_in_bulk_restore();
        } else if inbox.is_awaiting_activation && inbox.jobs.len() >= BUSY_JOB_COUNT {
            // A busy entity's backlog would grow for as long as thousands of cold entities take.
            inbox.is_awaiting_activation = false;
        } else {
            return;
        }
        let is_activation = inbox.is_awaiting_activation;
        drop(inbox);
        if is_activation {
            self.get_host().scheduler.submit(Group::Activation, Arc::new(ActivationTask(self.clone())));
        } else {
            self.get_host().scheduler.submit(Group::Short, self.clone());
        }
    }

    /// Takes the next job from the inbox, and refuses the requests before it that have waited too long.
    fn pop_job(&self, state: &EntityState, now: Instant) -> Option<Job> {
        loop {
            let job = self.inbox.lock().jobs.pop_front()?;
            if let Job::Request(request) = &job
                && state.starts_new_work(&job)
                && let Err(error) = request.responder.check_queue_time(now)
            {
                job.refuse(&error);
            } else {
                return Some(job);
            }
        }
    }

    /// Drops the state of an entity whose partition has closed.
    pub fn release_state(self: &Arc<Self>) {
        match self.state.try_lock() {
            Some(mut state) => *state = EntityState::default(),
            None => self.enqueue(Job::CheckTimeouts),
        }
    }
}

/// Runs a slot's first slice, unless the slot has been promoted to another group.
struct ActivationTask(Arc<Slot>);

impl Task for ActivationTask {
    fn run_slice(self: Arc<Self>, start_time: tokio::time::Instant) -> bool {
        let is_due = std::mem::take(&mut self.0.inbox.lock().is_awaiting_activation);
        if is_due && self.0.clone().run_slice(start_time) {
            self.0.get_host().scheduler.submit(Group::Busy, self.0.clone());
        }
        false
    }
}

impl Task for Slot {
    fn run_slice(self: Arc<Self>, start_time: tokio::time::Instant) -> bool {
        let start_time = start_time.into_std();
        let mut state = self.state.lock();
        while let Some(job) = state.resume_deferred_job(&self).or_else(|| self.pop_job(&state, start_time)) {
            let running_job = RunningJob { key: &self.key, is_sql: job.is_sql() };
            let handle_job = || running_job.run_as_current(|| state.handle_job(&self, job));
            // Aborting would let one request, retried at each successor, stop every host. Commits are guarded apart.
            if catch_unwind(AssertUnwindSafe(handle_job)).is_err() {
                state.exclusive_work = None;
                state.reset_instance(&self, &CallError::host_panicked());
            }
            if start_time.elapsed() >= SLICE_DURATION {
                break;
            }
        }
        self.has_run
            .store(state.stored.is_some() || state.deferred_jobs.len() >= BUSY_JOB_COUNT, Ordering::Relaxed);
        let has_resumable_job = state.has_resumable_job(&self);
        if !state.is_in_instance_cache && state.web_sockets.is_empty() {
            let instance = state.instance.take_if(|instance| {
                instance.activity.is_idle() && !self.get_host().instances.should_admit(&self)
            });
            RunningJob { key: &self.key, is_sql: false }.run_as_current(|| drop(instance));
        }
        let is_newly_cached =
            state.instance.is_some() && !std::mem::replace(&mut state.is_in_instance_cache, true);
        drop(state);
        let has_work = {
            let mut inbox = self.inbox.lock();
            if inbox.jobs.is_empty() && !has_resumable_job {
                *inbox = Inbox::default();
            }
            inbox.is_scheduled
        };
        if is_newly_cached {
            self.get_host().instances.insert(self.clone());
        }
        has_work
    }
}
