//! Repeats the events that no caller repeats, after a failed restore, reservation or first commit: alarms and closes of WebSockets.

use std::sync::Arc;
use std::time::Duration;

use crate::CallError;
use crate::instance::{CallKind, PendingCall};
use crate::job::{Job, WebSocketJob};
use crate::slot::Slot;
use crate::state::EntityState;

const CLOSE_RETRY_DELAY: Duration = Duration::from_secs(1);

impl PendingCall {
    /// Whether the call delivers the close of a WebSocket.
    pub fn is_close(&self) -> bool {
        matches!(self.kind, CallKind::WebSocketEvent(_)) && self.responder.is_none()
    }
}

impl EntityState {
    /// Whether the instance has an unanswered close of `kind` that has had no effect.
    pub fn has_close_without_effect(&self, kind: CallKind) -> bool {
        let Some(activity) = self.instance.as_ref().map(|instance| &instance.activity) else { return false };
        let mut closes = activity.calls.values().filter(|call| call.kind == kind && call.is_close());
        closes.any(|call| !call.may_have_had_effect(activity.effect_count))
    }

    /// Refuses a `job` that has not reached application code. A transient `error`, such as an outage of the object store,
    /// does not count towards an alarm's backoff, which would outlast it by minutes.
    pub fn refuse_or_repeat_job(&mut self, slot: &Arc<Slot>, job: Job, error: &CallError) {
        match job {
            Job::Alarm(_) if error.is_transient() => {
                let host = slot.get_host();
                let time_ms =
                    host.environment.get_application_time_ms() + host.config.alarm_retry_delay_ms.max(1);
                slot.partition.alarms.schedule_no_later_than(&slot.key, time_ms);
            }
            Job::WebSocket(job) if job.responder.is_none() => self.repeat_close(slot, *job, error),
            job => job.refuse(error),
        }
    }

    /// The socket keeps its tags and attachment for the repeated event. After a permanent `error` it is removed without one.
    pub fn repeat_close(&mut self, slot: &Arc<Slot>, job: WebSocketJob, error: &CallError) {
        if !error.is_transient() || self.web_sockets.check_open(job.socket_id).is_err() {
            return self.web_sockets.remove(job.socket_id);
        }
        let waiting_slot = slot.clone();
        slot.partition.tasks.spawn(async move {
            tokio::time::sleep(CLOSE_RETRY_DELAY).await;
            waiting_slot.enqueue(Job::WebSocket(Box::new(job)));
        });
    }
}
