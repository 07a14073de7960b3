//! A request's way into its entity's inbox, and what its caller does when it is late. See docs/overload.md.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use pindb_flow_control::{MemoryBudget, MemoryCharge, QueuedRequest};
use tokio::time::Instant;

use crate::backlog::BacklogEntry;
use crate::gate::ReadPolicy;
use crate::handlers::compute_handler_id;
use crate::job::Job;
use crate::responder::{CallResult, PendingResponse, Responder};
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, Operation, TraceContext};

/// Refusing a call from an entity wastes its caller's work, so it may wait this many times as long as a client's.
const NESTED_CALL_FACTOR: u32 = 4;
/// A late request is examined at least this often within its timeout.
const MIN_CHECK_COUNT: u32 = 8;
/// How long an operator's request lets the entity's other work go on.
pub(crate) const INTERRUPTION_DELAY: Duration = Duration::from_secs(1);

/// What happens to a request that would wait too long for its start.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum LatePolicy {
    /// It waits until its deadline. Its sender has one request at a time, so waiting slows the sender.
    #[default]
    Wait,
    Refuse,
    RefuseNestedCall,
    Interrupt,
}

impl LatePolicy {
    pub fn for_operation(operation: &Operation, call_depth: u32) -> Self {
        match operation {
            Operation::Delete | Operation::DeleteDamaged | Operation::Inspect => Self::Interrupt,
            Operation::SqlStream(request) if request.is_in_transaction => Self::Wait,
            _ if call_depth > 0 => Self::RefuseNestedCall,
            _ => Self::Refuse,
        }
    }

    fn get_delay_factor(self) -> Option<u32> {
        match self {
            Self::Wait | Self::Interrupt => None,
            Self::Refuse => Some(1),
            Self::RefuseNestedCall => Some(NESTED_CALL_FACTOR),
        }
    }
}

#[derive(Default)]
pub(crate) struct Submission {
    pub handler_id: u64,
    pub client_id: u64,
    pub byte_count: usize,
    pub timeout_ms: Option<u64>,
    pub read_policy: ReadPolicy,
    pub late_policy: LatePolicy,
    pub trace: Option<TraceContext>,
}

/// The memory of one request and its response, counted for both its node and its entity.
pub(crate) struct RequestMemory {
    entity_charge: EntityCharge,
    pub charge: MemoryCharge,
}

struct EntityCharge {
    slot: Arc<Slot>,
    byte_count: usize,
}

impl RequestMemory {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.entity_charge.slot.request_bytes.fetch_add(byte_count, Relaxed);
        self.entity_charge.byte_count += byte_count;
        self.charge.add_bytes(byte_count);
    }
}

impl Drop for EntityCharge {
    fn drop(&mut self) {
        self.slot.request_bytes.fetch_sub(self.byte_count, Relaxed);
        self.slot.get_host().metrics.active_requests.decrement(1);
    }
}

/// A request that has been queued at its entity. Dropping it cancels a request that has had no effect.
pub(crate) struct PendingRequest {
    response: PendingResponse,
    slot: Arc<Slot>,
    lifetime: Range<Instant>,
    late_time: Instant,
    late_policy: LatePolicy,
}

impl PendingRequest {
    /// This future is part of every waiting call, so its rare states are boxed.
    pub async fn wait_for_result(&mut self) -> CallResult {
        let result = match self.response.receive_until(self.late_time.min(self.lifetime.end)).await {
            Some(result) => result,
            None => {
                let lifetime = self.lifetime.clone();
                Box::pin(self.slot.wait_for_late_response(&mut self.response, self.late_policy, lifetime))
                    .await
            }
        };
        if result.is_ok() {
            self.response.get_backlog_entry().handler.record_duration(self.lifetime.start.elapsed());
        }
        self.response.publish_timings();
        let delay_ms =
            self.slot.throttle_delay_ms.load(Relaxed).max(self.slot.message_delay_ms.load(Relaxed));
        match self.response.get_throttle_delay(delay_ms, self.lifetime.end) {
            Some(delay) => Box::pin(tokio::time::sleep(delay).map(|()| result)).await,
            None => result,
        }
    }
}

impl Slot {
    /// Queues a request's job and waits for the answer. Unless its policy is to wait, the first poll queues or refuses it.
    pub async fn submit_request(
        self: &Arc<Self>,
        submission: Submission,
        create_job: impl FnOnce(Responder) -> Job,
    ) -> CallResult {
        let arrival_time = Instant::now();
        let memory = loop {
            let memory = self.try_charge_memory(&submission);
            if memory.is_some()
                || submission.late_policy != LatePolicy::Wait
                || Instant::now() >= self.compute_deadline(&submission, arrival_time)
            {
                break memory;
            }
            tokio::time::sleep(Duration::from_millis(CallError::RETRY_AFTER_MS)).await;
        };
        let mut request = self.clone().queue_request(&submission, arrival_time, memory, create_job)?;
        request.wait_for_result().await
    }

    /// Queues a request's job, or refuses it without calling `create_job`. `memory` is its charge, if it has one already.
    pub fn queue_request(
        self: Arc<Self>,
        submission: &Submission,
        arrival_time: Instant,
        memory: Option<RequestMemory>,
        create_job: impl FnOnce(Responder) -> Job,
    ) -> Result<PendingRequest, CallError> {
        let host = self.get_host();
        let delay_factor = submission.late_policy.get_delay_factor();
        if delay_factor.is_some() && self.has_full_share(submission.handler_id, arrival_time) {
            return Err(self.refuse_request());
        }
        if self.recent_request_count.fetch_add(1, Relaxed) == 0 {
            self.partition.table.lock().called_slots.push(Arc::downgrade(&self));
        }
        let deadline = self.compute_deadline(submission, arrival_time);
        let Some(memory) = memory.or_else(|| self.try_charge_memory(submission)) else {
            host.metrics.refused_requests.increment(1);
            return Err(CallError::out_of_memory());
        };
        let request = QueuedRequest {
            arrival_time: arrival_time.into(),
            timeout: deadline - arrival_time,
            handler_id: submission.handler_id,
            flow_id: submission.client_id,
            delay_factor,
        };
        let Some(admission) = BacklogEntry::admit_request(&self, request, memory.charge.get_byte_count())
        else {
            return Err(self.refuse_request());
        };
        let flow = host.create_flow(admission.entry.handler.id, submission.client_id, admission.is_refusing);
        let (responder, response) = Responder::new(
            memory,
            admission.entry,
            flow,
            arrival_time..deadline,
            submission.read_policy,
            submission.trace,
            match submission.late_policy {
                LatePolicy::Refuse => self.partition.drain.track_client_request(),
                _ => self.partition.drain.track_work(),
            },
        );
        self.enqueue(create_job(responder));
        Ok(PendingRequest {
            response,
            slot: self,
            lifetime: arrival_time..deadline,
            late_time: admission.late_time,
            late_policy: submission.late_policy,
        })
    }

    pub async fn submit_action(
        self: &Arc<Self>,
        timeout_ms: Option<u64>,
        read_policy: ReadPolicy,
        action: impl FnOnce(&mut EntityState, &Arc<Self>, Responder) + Send + 'static,
    ) -> CallResult {
        let handler_id = compute_handler_id(self.key.class(), "/database");
        let submission = Submission { handler_id, timeout_ms, read_policy, ..Submission::default() };
        self.submit_request(submission, |responder| Job::Action(Box::new(action), responder)).await
    }

    fn compute_deadline(&self, submission: &Submission, arrival_time: Instant) -> Instant {
        let config = &self.get_host().config;
        let timeout_ms = submission.timeout_ms.unwrap_or(config.default_timeout_ms);
        arrival_time + Duration::from_millis(timeout_ms.min(config.max_timeout_ms))
    }

    fn try_charge_memory(self: &Arc<Self>, submission: &Submission) -> Option<RequestMemory> {
        let (host, byte_count) =
            (self.get_host(), MemoryBudget::REQUEST_OVERHEAD_BYTES + submission.byte_count);
        // An entity's own backlog must not keep an operator out.
        let held_bytes = match submission.late_policy {
            LatePolicy::Interrupt => 0,
            _ => self.request_bytes.load(Relaxed),
        };
        if !host.memory.has_space(byte_count, held_bytes) {
            return None;
        }
        self.request_bytes.fetch_add(byte_count, Relaxed);
        host.metrics.active_requests.increment(1);
        let entity_charge = EntityCharge { slot: self.clone(), byte_count };
        Some(RequestMemory { entity_charge, charge: host.memory.charge_bytes(byte_count) })
    }

    fn refuse_request(&self) -> CallError {
        self.get_host().metrics.refused_requests.increment(1);
        CallError::overloaded("the host gets more such requests than it can start within host.max_queue_ms")
    }

    /// Examines the request now, each time that its age has doubled, and when its backlog becomes overloaded.
    async fn wait_for_late_response(
        self: &Arc<Self>,
        response: &mut PendingResponse,
        policy: LatePolicy,
        Range { start: arrival_time, end: deadline }: Range<Instant>,
    ) -> CallResult {
        loop {
            let (now, entry) = (Instant::now(), response.get_backlog_entry());
            let (is_refused, overload) = entry.examine_late_request(self, now);
            if is_refused && entry.is_queued() && response.try_abandon() {
                return Err(self.refuse_request());
            }
            if now >= deadline {
                return Err(response.abandon(CallError::deadline_exceeded()));
            }
            let (age, timeout) = (now - arrival_time, deadline - arrival_time);
            let mut check_time = now + age.min(timeout / MIN_CHECK_COUNT);
            let is_resuming = || self.has_queued_job(|job| matches!(job, Job::ResumeDeletion(..)));
            if policy == LatePolicy::Interrupt && (entry.is_queued() || is_resuming()) {
                match arrival_time + INTERRUPTION_DELAY.min(timeout / 4) {
                    interruption_time if now < interruption_time => check_time = interruption_time,
                    _ => self.interrupt_for_operator(),
                }
            }
            tokio::select! {
                biased;
                result = response.receive_until(check_time.min(deadline)) => if let Some(result) = result {
                    return result;
                },
                Some(()) = OptionFuture::from(overload) => {}
            }
        }
    }
}
