//! A request's way into its entity's inbox, and what its caller does when it is late. See docs/overload.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pindb_flow_control::{MemoryBudget, MemoryCharge};
use tokio::time::Instant;

use crate::gate::ReadPolicy;
use crate::handlers::{BacklogEntry, compute_handler_id};
use crate::job::Job;
use crate::responder::{CallResult, PendingResponse, Responder};
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, Operation};

/// A request is late after its timeout divided by this. The rest is for its turn, the relays and the network.
const QUEUE_TIME_DIVISOR: u32 = 4;
/// Any host has shorter delays, so a tiny timeout must not make them look like an overload.
const MIN_LATE_DURATION: Duration = Duration::from_millis(10);
/// Refusing a call from an entity wastes its caller's work, so it may wait this many times as long as a client's.
const NESTED_CALL_FACTOR: u32 = 4;
/// In a growing backlog, a request may wait for its timeout divided by this before its restore begins. The rest is for the
/// restore and its turn.
const ACTIVATION_TIME_DIVISOR: u32 = 2;
/// A request whose restore has not begun is examined at least this often within its timeout.
const ACTIVATION_CHECK_COUNT: u32 = 8;
/// How long an operator's request lets the entity's other work go on.
const INTERRUPTION_DELAY: Duration = Duration::from_secs(1);

/// What happens to a request that is late and has not started.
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
}

#[derive(Default)]
pub(crate) struct Submission {
    pub handler_id: u64,
    pub client_id: u64,
    pub byte_count: usize,
    pub timeout_ms: Option<u64>,
    pub read_policy: ReadPolicy,
    pub late_policy: LatePolicy,
}

/// The memory of one request and its response, counted for both its node and its entity.
pub(crate) struct RequestMemory {
    slot: Arc<Slot>,
    charge: MemoryCharge,
}

impl RequestMemory {
    pub fn add_bytes(&mut self, byte_count: usize) {
        self.slot.request_bytes.fetch_add(byte_count, Relaxed);
        self.charge.add_bytes(byte_count);
    }
}

impl Drop for RequestMemory {
    fn drop(&mut self) {
        self.slot.request_bytes.fetch_sub(self.charge.get_byte_count(), Relaxed);
        self.slot.get_host().metrics.active_requests.decrement(1);
    }
}

impl Slot {
    /// Queues a request's job and waits for the answer. Unless its policy is to wait, the first poll queues or refuses it.
    pub async fn submit_request(
        self: &Arc<Self>,
        submission: Submission,
        create_job: impl FnOnce(Responder) -> Job,
    ) -> CallResult {
        if self.recent_request_count.fetch_add(1, Relaxed) == 0 {
            self.partition.table.lock().called_slots.push(Arc::downgrade(self));
        }
        let (host, arrival_time) = (self.get_host(), Instant::now());
        let timeout_ms = submission.timeout_ms.unwrap_or(host.config.default_timeout_ms);
        let deadline = arrival_time + Duration::from_millis(timeout_ms.min(host.config.max_timeout_ms));
        let memory = self.charge_memory(&submission, deadline).await?;
        let handler = host.handlers.get_handler(submission.handler_id);
        let is_overloaded = handler.get_overloaded_rate(arrival_time).is_some();
        let flow = host.create_flow(handler.id, submission.client_id, is_overloaded);
        let (responder, mut response) = Responder::new(
            memory,
            BacklogEntry::new(handler),
            flow,
            arrival_time..deadline,
            submission.read_policy,
        );
        let drain_token = self.partition.drain.track_work();
        self.enqueue(create_job(responder));
        let result =
            self.wait_for_response(&mut response, submission.late_policy, arrival_time, deadline).await;
        drop(drain_token);
        if result.is_ok() {
            response.get_backlog_entry().handler.record_duration(arrival_time.elapsed());
        }
        response.publish_timings();
        if let Some(delay) = response.get_throttle_delay(self.throttle_delay_ms.load(Relaxed), deadline) {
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
        let handler_id = compute_handler_id(self.key.class(), "/database");
        let submission = Submission { handler_id, timeout_ms, read_policy, ..Submission::default() };
        self.submit_request(submission, |responder| Job::Action(Box::new(action), responder)).await
    }

    async fn charge_memory(
        self: &Arc<Self>,
        submission: &Submission,
        deadline: Instant,
    ) -> Result<RequestMemory, CallError> {
        let (host, byte_count) =
            (self.get_host(), MemoryBudget::REQUEST_OVERHEAD_BYTES + submission.byte_count);
        // An entity's own backlog must not keep an operator out.
        let get_held_bytes = || match submission.late_policy {
            LatePolicy::Interrupt => 0,
            _ => self.request_bytes.load(Relaxed),
        };
        while !host.memory.has_space(byte_count, get_held_bytes()) {
            if submission.late_policy != LatePolicy::Wait || Instant::now() >= deadline {
                host.metrics.refused_requests.increment(1);
                return Err(CallError::out_of_memory());
            }
            tokio::time::sleep(Duration::from_millis(CallError::RETRY_AFTER_MS)).await;
        }
        self.request_bytes.fetch_add(byte_count, Relaxed);
        host.metrics.active_requests.increment(1);
        Ok(RequestMemory { slot: self.clone(), charge: host.memory.charge_bytes(byte_count) })
    }

    /// Examines the request once it is late, and again each time that its age has doubled.
    async fn wait_for_response(
        self: &Arc<Self>,
        response: &mut PendingResponse,
        policy: LatePolicy,
        arrival_time: Instant,
        deadline: Instant,
    ) -> CallResult {
        let (host, timeout) = (self.get_host(), deadline - arrival_time);
        let max_queue_time = Duration::from_millis(host.config.max_queue_ms);
        let late_duration = match policy {
            LatePolicy::Wait | LatePolicy::Refuse => max_queue_time,
            LatePolicy::RefuseNestedCall => max_queue_time * NESTED_CALL_FACTOR,
            LatePolicy::Interrupt => INTERRUPTION_DELAY,
        };
        let late_duration = late_duration.min(timeout / QUEUE_TIME_DIVISOR).max(MIN_LATE_DURATION);
        let mut check_time = arrival_time + late_duration;
        loop {
            if let Some(result) = response.receive_until(check_time.min(deadline)).await {
                return result;
            }
            let (now, entry) = (Instant::now(), response.get_backlog_entry());
            let age = now - arrival_time;
            let is_late =
                !entry.is_finished() && age >= late_duration && !self.was_paused_since(now - late_duration);
            let is_activation_late = is_late && self.is_awaiting_activation();
            // The backlog of first calls grows after any failover. Until requests have expired, its growth therefore refuses
            // only those that are running out of time.
            let is_activation_overdue = is_activation_late
                && entry.handler.record_late_activation(now, timeout)
                && age >= timeout / ACTIVATION_TIME_DIVISOR;
            let is_activation_overloaded = || {
                is_activation_late && (now >= deadline || entry.handler.has_expired_requests(now, timeout))
            };
            let is_overloaded = is_late
                && (!self.has_waited_for_data_since(now - late_duration) || is_activation_overloaded())
                && entry.handler.record_late_request(now, timeout, now >= deadline);
            match policy {
                _ if now >= deadline => return Err(response.abandon(CallError::deadline_exceeded())),
                LatePolicy::Interrupt if entry.is_queued() => self.interrupt_for_operator(),
                LatePolicy::Refuse | LatePolicy::RefuseNestedCall
                    if (is_overloaded || is_activation_overdue)
                        && entry.is_queued()
                        && response.try_abandon() =>
                {
                    host.metrics.refused_requests.increment(1);
                    let message =
                        "the host gets more such requests than it can start within host.max_queue_ms";
                    return Err(CallError::overloaded(message));
                }
                _ => {}
            }
            check_time =
                now + if is_activation_late { age.min(timeout / ACTIVATION_CHECK_COUNT) } else { age };
        }
    }
}
