//! Lets a durable call on a shared instance finish a step although other calls keep rolling that instance back.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::DurableRun;
use crate::instance::Activity;
use crate::job::Job;
use crate::slot::Slot;
use crate::state::EntityState;

/// The step may be waiting for one of the delayed events.
const MAX_EVENT_DELAY: Duration = Duration::from_secs(10);

/// Only 2, 4, 8 and so on rollbacks do, so that a step that outlasts the delay does not keep its entity from serving other calls.
pub(super) fn starts_event_delay(rollback_count: u32) -> bool {
    rollback_count >= 2 && rollback_count.is_power_of_two()
}

impl EntityState {
    /// Precedes the resumption `run`, which delays events if rollbacks keep ending its call or one of its steps.
    pub(super) fn begin_event_delay(&mut self, slot: &Arc<Slot>, run: &mut DurableRun) {
        let progress = &mut self.get_stored().durable_progress;
        let delays_events = starts_event_delay(progress.get_rollback_count(run.id));
        let protected_steps = progress.take_protected_steps(run.id);
        let state = self.instance.as_mut().and_then(|instance| instance.activity.durable_state.as_mut());
        let Some(state) = state.filter(|_| delays_events || !protected_steps.is_empty()) else { return };
        let deadline = Instant::now() + MAX_EVENT_DELAY;
        state.event_delay_deadline = Some(deadline);
        slot.enqueue_at(deadline, Job::CheckTimeouts);
        (run.delays_events, run.protected_steps) = (delays_events, protected_steps);
    }

    /// Whether `job`, which the delay itself exempts, would overtake a delayed request of its own connection. A forwarded
    /// batch has a [`crate::CallOrder`] instead.
    pub fn follows_delayed_request(&self, job: &Job) -> bool {
        self.has_delayed_jobs()
            && is_exempt_request(job)
            && get_client_id(job).is_some_and(|client_id| {
                (self.deferred_jobs.iter())
                    .any(|earlier| get_client_id(earlier) == Some(client_id) && !earlier.is_abandoned())
            })
    }

    /// Returns the index of a job that the delay exempts, but that was deferred for another reason, such as the wait for
    /// an isolate. It passes the delayed jobs of other clients and streams, as it would have on its arrival.
    pub fn find_exempt_job(&self, can_run: impl Fn(&Job) -> bool) -> Option<usize> {
        if !self.has_delayed_jobs() {
            return None;
        }
        let mut client_ids = HashSet::new();
        let mut jobs = self.deferred_jobs.iter().enumerate().filter(|(_, job)| !job.is_abandoned());
        let (index, _) = jobs.find(|&(index, job)| {
            let is_first_of_client = matches!(job, Job::Request(request) if request.call_depth == 0)
                && get_client_id(job).is_none_or(|client_id| client_ids.insert(client_id));
            (matches!(job, Job::Alarm(_)) || (is_first_of_client && is_exempt_request(job)))
                && can_run(job)
                && job.get_call_order().is_none_or(|order| self.find_deferred_call(order) == Some(index))
        })?;
        Some(index)
    }

    fn has_delayed_jobs(&self) -> bool {
        !self.deferred_jobs.is_empty()
            && self.exclusive_work.is_none()
            && self.instance.as_ref().is_some_and(|instance| instance.activity.is_delaying_events())
    }
}

fn is_exempt_request(job: &Job) -> bool {
    job.is_read_only_call() || job.is_sql()
}

/// Returns `None` unless `job` is a request of a known connection.
fn get_client_id(job: &Job) -> Option<u64> {
    match job {
        Job::Request(request) if request.call_depth == 0 && !request.is_client_id_shared => {
            Some(request.responder.flow.client_id)
        }
        _ => None,
    }
}

impl Activity {
    pub fn is_delaying_events(&self) -> bool {
        let mut runs = self.calls.values().filter_map(|call| call.durable_run.as_ref());
        (self.durable_state.as_ref().and_then(|state| state.event_delay_deadline))
            .is_some_and(|deadline| Instant::now() < deadline)
            && runs.any(|run| (run.delays_events && !run.has_stored_step) || !run.protected_steps.is_empty())
    }

    /// An alarm's job is not delayed, since it resumes the other durable calls.
    pub fn is_delaying_job(&self, job: &Job) -> bool {
        self.is_delaying_events()
            && job.get_handler_name().is_some()
            && !job.is_read_only_call()
            && !matches!(job, Job::Alarm(_))
    }
}
