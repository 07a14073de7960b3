//! A client's SQL write ends a shared instance, so it first waits for the running handlers. See docs/runtime.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::Mutation;
use tokio::time::Instant;

use crate::idempotency::Fingerprint;
use crate::instance::{CallKind, PendingCall};
use crate::job::{Job, RequestJob};
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::{CallError, ErrorCode, Operation};

/// How long a write holds the entity's other requests while it waits.
const SQL_DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_GRACE_PERIOD: Duration = Duration::from_secs(20);
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(86_400);
/// A postponed write is refused once its timeout, divided by this, is left.
const REFUSAL_MARGIN_DIVISOR: u32 = 16;

/// The time in which no write ends an alarm or a step again. It doubles at each restart, so that the handler finishes.
#[derive(Clone, Copy)]
pub(crate) struct GracePeriod {
    duration: Duration,
    pub end_time: Instant,
}

impl GracePeriod {
    pub fn start_after(previous: Option<Self>, now: Instant) -> Self {
        let previous = previous.filter(|_| !Mutation::NeverDoubleGracePeriods.is_active());
        let duration = previous.map_or(MIN_GRACE_PERIOD, |period| MAX_GRACE_PERIOD.min(period.duration * 2));
        Self { duration, end_time: now + duration }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HandlerWait {
    /// The write is deferred, and so are the jobs after it.
    Blocking,
    /// Only other writes wait behind it.
    Postponed,
    /// The write's timeout has cut its blocking wait short, and it would end a handler that cannot start again.
    Refused,
}

/// The writes that wait for the alarm or a durable call, in order. It is never empty.
pub(crate) struct PostponedWrites(pub VecDeque<Job>);

/// From this time on, the write ends an alarm or a durable call that has no grace period.
fn compute_resume_time(responder: &Responder) -> Instant {
    responder.deadline - responder.get_timeout() / 2
}

fn compute_refusal_time(responder: &Responder) -> Instant {
    responder.deadline - responder.get_timeout() / REFUSAL_MARGIN_DIVISOR
}

/// The time by which a handler must finish if a write begins to block at `now`, unless the write cannot wait so long.
fn compute_drain_deadline(responder: &Responder, now: Instant) -> Option<Instant> {
    let deadline = now + SQL_DRAIN_TIMEOUT.min(responder.get_timeout() / 2);
    (deadline <= compute_refusal_time(responder)).then_some(deadline)
}

fn get_responder(write: &Job) -> &Responder {
    write.get_responder().expect("SQL comes from a request")
}

impl EntityState {
    /// Precedes a client's SQL, and returns how that must wait. `has_blocked` is whether its latest wait was
    /// [`HandlerWait::Blocking`]. The caller passes the job to [`Self::wait_for_handlers`].
    pub fn select_handler_wait(
        &self,
        responder: &Responder,
        has_blocked: bool,
        may_write: impl FnOnce() -> bool,
    ) -> Option<HandlerWait> {
        let instance = self.instance.as_deref()?;
        if self.exclusive_work.is_some()
            || !instance.activity.has_running_handler()
            || !instance.entity.has_shared_fields()
            || !may_write()
        {
            return None;
        }
        // The blocking wait comes first, so that a short handler does not change the order of requests.
        let now = Instant::now();
        let can_postpone = has_blocked && now < compute_resume_time(responder);
        match self.find_grace_end_time(now) {
            Some(end_time) if now < end_time || can_postpone || self.postponed_writes.is_some() => {
                Some(HandlerWait::Postponed)
            }
            _ if !has_blocked => Some(HandlerWait::Blocking),
            _ => {
                let activity = &instance.activity;
                let is_resumable =
                    |call: &PendingCall| call.kind == CallKind::Alarm || call.durable_run.is_some();
                let has_other_handler = activity.has_background_handler()
                    || activity.calls.values().any(|call| !is_resumable(call));
                (activity.is_sql_wait_short && has_other_handler).then_some(HandlerWait::Refused)
            }
        }
    }

    /// Whether `request` is a batch whose idempotency key is stored, so that none of its statements will run.
    #[cold]
    pub fn is_sql_retry(&mut self, slot: &Arc<Slot>, request: &RequestJob) -> bool {
        let (Operation::Sql { .. }, Some(key)) = (&request.operation, &request.idempotency_key) else {
            return false;
        };
        // The batch repeats a failed lookup after its wait, and reports the error.
        Fingerprint::has_any_row(slot, self.get_stored(), &[Fingerprint::hash_key(key)]).unwrap_or(false)
    }

    pub fn wait_for_handlers(&mut self, slot: &Arc<Slot>, write: Job, wait: HandlerWait, is_resumed: bool) {
        let (responder, now) = (get_responder(&write), Instant::now());
        if wait == HandlerWait::Refused {
            let message = "too little of the SQL write's timeout is left to wait for the running calls of the \
                           entity's shared instance, which it would end; retry it";
            return write.refuse(&CallError::not_applied(ErrorCode::Unavailable, message));
        }
        if wait == HandlerWait::Blocking {
            let drain_deadline = compute_drain_deadline(responder, now);
            let deadline = drain_deadline.unwrap_or_else(|| now + (responder.deadline - now) / 2);
            let instance = self.instance.as_deref_mut().expect("the instance has a running handler");
            instance.activity.is_sql_wait_short = drain_deadline.is_none();
            instance.activity.sql_wait_deadline = Some(deadline);
            slot.enqueue_at(deadline, Job::CheckTimeouts);
            return self.defer_job(write, is_resumed);
        }
        responder.leave_backlog();
        // The end of a grace period is left to the check that each busy instance gets once a second.
        for time in [compute_resume_time(responder), compute_refusal_time(responder)] {
            slot.enqueue_at(time, Job::CheckTimeouts);
        }
        let writes = self.postponed_writes.get_or_insert_with(|| Box::new(PostponedWrites(VecDeque::new())));
        writes.0.push_back(write);
    }

    pub fn end_sql_wait(&mut self) {
        if let Some(instance) = &mut self.instance {
            instance.activity.sql_wait_deadline = None;
        }
    }

    /// Returns `None` unless the alarm or a durable call runs. The result is not before `now`.
    fn find_grace_end_time(&self, now: Instant) -> Option<Instant> {
        let (activity, stored) = (&self.instance.as_ref()?.activity, self.stored.as_ref()?);
        let alarm_period =
            activity.running_alarm.as_ref().map(|_| stored.alarm_grace_period.as_deref().copied());
        let runs = activity.calls.values().filter_map(|call| call.durable_run.as_deref());
        let periods = runs.map(|run| stored.durable_progress.get_grace_period(run)).chain(alarm_period);
        periods.map(|period| period.map_or(now, |period| period.end_time.max(now))).max()
    }

    /// Precedes the end of the instance by a write.
    pub fn start_grace_periods(&mut self) {
        let (Some(instance), Some(stored)) = (&self.instance, &mut self.stored) else { return };
        if Mutation::SkipGracePeriods.is_active() {
            return;
        }
        if instance.activity.running_alarm.is_some() {
            let previous = stored.alarm_grace_period.as_deref().copied();
            stored.alarm_grace_period = Some(Box::new(GracePeriod::start_after(previous, Instant::now())));
        }
        for run in instance.activity.calls.values().filter_map(|call| call.durable_run.as_deref()) {
            stored.durable_progress.start_grace_period(run);
        }
    }

    /// Follows each job while writes are postponed, so that they precede the next alarm.
    #[cold]
    pub fn resume_postponed_writes(&mut self) {
        let Some(mut writes) = self.postponed_writes.take() else { return };
        while writes.0.pop_front_if(|write| write.is_abandoned()).is_some() {}
        let (Some(first_write), now) = (writes.0.front(), Instant::now()) else { return };
        let resume_time = compute_resume_time(get_responder(first_write));
        if self.find_grace_end_time(now).is_some_and(|end_time| now < end_time.max(resume_time)) {
            self.postponed_writes = Some(writes);
            return;
        }
        for write in writes.0.into_iter().rev() {
            self.defer_job(write, true);
        }
    }

    pub fn refuse_late_writes(&mut self) {
        let Some(mut writes) = self.postponed_writes.take() else { return };
        let message = "the SQL write has waited for the alarm or a durable call of the entity's shared instance, \
                       which it would restart; retry it with a longer timeout, or write through a method";
        let (error, now) = (CallError::not_applied(ErrorCode::Unavailable, message), Instant::now());
        for write in std::mem::take(&mut writes.0) {
            if now < compute_refusal_time(get_responder(&write)) {
                writes.0.push_back(write);
            } else {
                write.refuse(&error);
            }
        }
        self.postponed_writes = (!writes.0.is_empty()).then_some(writes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grace_period_doubles_up_to_its_limit() {
        let now = Instant::now();
        let start_period = |previous| Some(GracePeriod::start_after(previous, now));
        let periods = std::iter::successors(start_period(None), |period| start_period(Some(*period)));
        let seconds = Vec::from_iter(periods.take(100).map(|period| (period.end_time - now).as_secs()));
        assert_eq!((&seconds[..3], seconds[99]), (&[20, 40, 80][..], 86_400));
    }
}
