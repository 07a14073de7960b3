//! The end of an instance that may have work in progress. Only the eviction of an idle one does not pass through here.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::task::TaskTracker;

use crate::durable::{RESUME_MARKER, create_suspension_error};
use crate::idempotency::Fingerprint;
use crate::instance::{CallKind, Instance, PendingCall};
use crate::job::Job;
use crate::partition::Partition;
use crate::slot::Slot;
use crate::state::{EntityState, ExclusiveWork};
use crate::store::Store;
use crate::turn::{ActiveTurn, ROLLBACK_RESET_MESSAGE};
use crate::{CallError, CallId, ErrorCode};

pub(crate) const DEPLOY_RESET_MESSAGE: &str = "the call's instance has ended, because its code was replaced";
const SQL_RESET_MESSAGE: &str =
    "the call's instance has ended, because a client's SQL has changed the entity's database";

/// How long a move waits for running turns, after which their entities could record their queued work.
const QUEUED_WORK_TIMEOUT: Duration = Duration::from_millis(500);

impl Instance {
    /// Whether memory that outlives the instance may hold a job of `call`, which another entity can still run.
    fn may_have_queued_job(&self, call_id: CallId, call: &PendingCall) -> bool {
        // A call that has awaited an operation of its own in its only turn has not been waiting for a queue.
        !call.is_read_only
            && call.has_other_effect.is_none()
            && self.entity.may_have_queued_work(call.has_waited)
            && (call.has_waited || !self.activity.has_operation_from(call_id))
    }
}

impl Partition {
    /// Precedes the close of a drained partition. The next owner then repeats no call whose job can still run here.
    pub async fn record_queued_work(&self) {
        let slots: Vec<_> = self.table.lock().slots.values().cloned().collect();
        let jobs = TaskTracker::new();
        for slot in slots {
            let has_calls = slot.state.try_lock().is_none_or(|state| {
                state.instance.as_ref().is_some_and(|instance| !instance.activity.calls.is_empty())
            });
            if has_calls {
                slot.enqueue(Job::PrepareClose(jobs.token()));
            }
        }
        jobs.close();
        _ = tokio::time::timeout(QUEUED_WORK_TIMEOUT, jobs.wait()).await;
    }
}

impl EntityState {
    /// Follows a client's SQL write, after which a field may cache data that the database no longer has.
    pub fn end_instance_after_sql(&mut self, slot: &Arc<Slot>) {
        let has_cache =
            |instance: &Instance| instance.entity.has_shared_fields() || instance.activity.is_idle();
        if self.instance.as_deref().is_some_and(has_cache) {
            self.start_grace_periods();
            self.interrupt_instance(slot, SQL_RESET_MESSAGE);
        }
    }

    /// [`Self::reset_instance`] for a reason that none of the instance's calls has caused.
    pub fn interrupt_instance(&mut self, slot: &Arc<Slot>, message: &str) {
        self.exempt_durable_runs(|_, _, _| false);
        self.reset_instance(slot, &CallError::not_applied(ErrorCode::Unavailable, message));
    }

    pub fn check_instance_timeouts(&mut self, slot: &Arc<Slot>) {
        if let Some(instance) = &mut self.instance
            && let Some(message) = instance.find_expired_timeout(slot)
        {
            self.exempt_durable_runs(|instance, _, call| instance.may_have_timed_out(slot, call));
            self.reset_instance(slot, &CallError::not_applied(ErrorCode::Unavailable, message));
        }
    }

    /// Applies `host.background_work_timeout_ms` to the time of a test clock, before `job` runs. Deadlines keep the real
    /// time, so the test's time counts only while no call runs.
    pub fn check_test_timeout(&mut self, slot: &Arc<Slot>, job: &Job) {
        let host = slot.get_host();
        let (Some(offset), Some(instance)) = (host.get_test_offset(), &mut self.instance) else { return };
        let (activity, is_completion) = (&instance.activity, matches!(job, Job::Completion(..)));
        // A timer is judged by its due time, since one advance may pass both that and the timeout.
        let event_time = match job {
            Job::Completion(id, _) => activity.operations.get(id).and_then(|timer| timer.test_due_time),
            _ => host.compute_test_time(Duration::ZERO),
        };
        let timeout = Duration::from_millis(host.config.background_work_timeout_ms);
        let has_expired = event_time > Some(instance.last_deadline + instance.test_offset + timeout);
        if has_expired && activity.calls.is_empty() && !activity.is_idle() {
            self.end_group();
            self.interrupt_instance(slot, crate::instance::WORK_TIMEOUT_MESSAGE);
        } else if !is_completion || !activity.calls.is_empty() {
            instance.test_offset = offset;
        }
    }

    /// See [`Partition::record_queued_work`].
    pub fn prepare_close(&mut self, slot: &Arc<Slot>) {
        let Some(mut instance) = self.instance.take() else { return };
        if instance.activity.calls.iter().any(|(call_id, call)| instance.may_have_queued_job(*call_id, call))
        {
            // The close would roll it back.
            self.exclusive_work.take_if(|work| matches!(work, ExclusiveWork::SqlTransaction(_)));
            self.record_queued_work(slot, &mut instance);
            self.end_group();
        }
        self.instance = Some(instance);
    }

    /// Does nothing while other work holds the database. See [`ActiveTurn::record_queued_work`].
    pub fn record_queued_work(&mut self, slot: &Arc<Slot>, instance: &mut Instance) {
        if let (Some(stored), None) = (&mut self.stored, &self.exclusive_work)
            && let Ok(store) = Store::open(slot, stored, &instance.class, Duration::MAX, None)
        {
            ActiveTurn::new(store, &mut instance.activity, &mut self.web_sockets, 0, None)
                .record_queued_work();
        }
    }

    /// Drops the instance with its timers, fails its unanswered calls, and closes the sockets that it leaves unserved.
    pub fn reset_instance(&mut self, slot: &Arc<Slot>, error: &CallError) {
        let Some(mut instance) = self.instance.take() else { return };
        let calls = std::mem::take(&mut instance.activity.calls);
        if matches!(error.code, ErrorCode::ApplicationError | ErrorCode::LimitExceeded) {
            slot.get_host().metrics.failed_instances.increment(1);
            if calls.values().all(|call| call.responder.is_none()) {
                tracing::warn!(entity = %slot.key, %error, "an entity's instance was reset");
            }
        }
        // A failure of the handler itself reaches its socket as the error of the message's delivery. So does a rollback,
        // after which the handler may start again.
        let is_interruption = error.code == ErrorCode::Unavailable && error.message != ROLLBACK_RESET_MESSAGE;
        let mut unserved_socket_ids = std::mem::take(&mut instance.activity.busy_socket_ids);
        unserved_socket_ids.extend(calls.values().filter_map(|call| match call.kind {
            CallKind::WebSocketEvent(socket_id) if is_interruption => Some(socket_id),
            _ => None,
        }));
        self.close_instance_sockets(slot, &unserved_socket_ids);

        // The first code follows a deletion or a replacement of the database, and the second a panic.
        let can_commit = !matches!(error.code, ErrorCode::CallInterrupted | ErrorCode::Internal);
        let (mut other_calls, effect_count) = (Vec::new(), instance.activity.effect_count);
        for (call_id, call) in calls {
            if can_commit && instance.may_have_queued_job(call_id, &call) {
                instance.activity.calls.insert(call_id, call);
            } else {
                other_calls.push((call, effect_count));
            }
        }
        if !instance.activity.calls.is_empty() {
            self.record_queued_work(slot, &mut instance);
        }
        let (queued_calls, effect_count) = (instance.activity.calls, instance.activity.effect_count);
        let queued_calls = queued_calls.into_values().map(|call| (call, effect_count));
        for (call, effect_count) in queued_calls.chain(other_calls) {
            self.fail_call(slot, *call, effect_count, error);
        }
    }

    /// `effect_count` is that of the call's ended instance.
    fn fail_call(&mut self, slot: &Arc<Slot>, mut call: PendingCall, effect_count: u64, error: &CallError) {
        let had_effect = !call.is_read_only && call.may_have_had_effect(effect_count);
        let forced_error = call.forced_error.take().map(|error| CallError::from(*error));
        let error = forced_error.as_ref().unwrap_or(error);
        call.end_span(Some(error.code));
        // A deletion or a replacement of the database ends a durable call too.
        let is_suspended =
            had_effect && call.durable_run.is_some() && error.code != ErrorCode::CallInterrupted;
        if let Some(fingerprint) = call.fingerprint
            && call.durable_run.is_none()
            && error.code == ErrorCode::ApplicationError
            && had_effect
        {
            _ = self.store_failure(slot, fingerprint, error);
        }
        if is_suspended {
            let progress = &mut self.get_stored().durable_progress;
            progress.record_interruption(&call, error);
            if error.message == ROLLBACK_RESET_MESSAGE {
                progress.record_rollback(&call);
            }
            slot.partition.alarms.schedule_no_later_than(&slot.key, RESUME_MARKER);
        }
        match call.kind {
            CallKind::WebSocketOpen(socket_id) => self.web_sockets.remove(socket_id),
            CallKind::Alarm => slot.schedule_alarm_retry(),
            _ => {}
        }
        for responder in call.responder.into_iter().chain(call.retries) {
            let error = if is_suspended && error.code != ErrorCode::NotOwner {
                create_suspension_error(error)
            } else if error.code == ErrorCode::CallInterrupted && call.is_read_only {
                // Its retry can read the new database.
                CallError { code: ErrorCode::Unavailable, ..error.clone() }
            } else if !had_effect {
                responder.release_claim();
                error.clone()
            } else {
                error.clone().into_unknown()
            };
            self.send_response(slot, responder, Err(error));
        }
    }

    /// Does nothing while other work holds the database. See [`Fingerprint::commit_failure`].
    fn store_failure(
        &mut self,
        slot: &Arc<Slot>,
        fingerprint: Fingerprint,
        error: &CallError,
    ) -> Result<(), CallError> {
        if self.exclusive_work.is_some() {
            return Ok(());
        }
        let class = self.select_class(slot)?;
        fingerprint
            .commit_failure(&mut Store::open(slot, self.get_stored(), &class, Duration::MAX, None)?, error)
    }
}
