//! Lets a durable call on a shared instance finish a step although other calls keep rolling that instance back.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::instance::Activity;
use crate::job::Job;
use crate::slot::Slot;
use crate::state::EntityState;

/// The step may be waiting for one of the delayed events.
const MAX_EVENT_DELAY: Duration = Duration::from_secs(10);

impl EntityState {
    /// Precedes a resumption of the call `id`, and returns whether that run delays events. It does so after 2, 4, 8 and so
    /// on rollbacks, so that a step that outlasts the delay does not keep its entity from serving other calls.
    pub(super) fn begin_event_delay(&mut self, slot: &Arc<Slot>, id: i64) -> bool {
        let rollback_count = self.get_stored().durable_progress.get_rollback_count(id);
        let state = self.instance.as_mut().and_then(|instance| instance.activity.durable_state.as_mut());
        let Some(state) = state.filter(|_| rollback_count >= 2 && rollback_count.is_power_of_two()) else {
            return false;
        };
        let deadline = Instant::now() + MAX_EVENT_DELAY;
        state.event_delay_deadline = Some(deadline);
        slot.enqueue_at(deadline, Job::CheckTimeouts);
        true
    }
}

impl Activity {
    pub fn is_delaying_events(&self) -> bool {
        let mut runs = self.calls.values().filter_map(|call| call.durable_run.as_ref());
        (self.durable_state.as_ref().and_then(|state| state.event_delay_deadline))
            .is_some_and(|deadline| Instant::now() < deadline)
            && runs.any(|run| run.delays_events && !run.has_stored_step)
    }

    /// An alarm's job is not delayed, since it resumes the other durable calls.
    pub fn is_delaying_job(&self, job: &Job) -> bool {
        self.is_delaying_events()
            && job.get_handler_name().is_some()
            && !job.is_read_only_call()
            && !matches!(job, Job::Alarm(_))
    }
}
