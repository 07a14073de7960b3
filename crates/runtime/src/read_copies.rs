//! A client sends a copy of a slow read, and cancels it once the first attempt is answered. The copy is next in the entity's
//! queue, and stopping its turn would reset the instance and its isolate. So the entity waits for the cancellation.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::job::Job;
use crate::slot::Slot;
use crate::state::EntityState;

const MIN_TURN_DURATION: Duration = Duration::from_millis(500);
/// The delay is the turn's duration divided by this, which bounds the cost if the queued read is no copy.
const DELAY_DIVISOR: u32 = 16;
const MAX_DELAY: Duration = Duration::from_millis(500);

impl EntityState {
    /// Whether `job` starts or continues a read-only call.
    pub fn is_read_only_turn(&self, job: &Job) -> bool {
        let Job::Completion(operation_id, _) = job else { return job.is_read_only_call() };
        let operation =
            self.instance.as_ref().and_then(|instance| instance.activity.operations.get(operation_id));
        operation.is_some_and(|operation| operation.read_only_call_id.is_some())
    }

    /// Defers all jobs for a while, if a read-only turn has taken `turn_duration` and a copy of its call may be queued.
    pub fn wait_for_cancellations(&mut self, slot: &Arc<Slot>, turn_duration: Duration) {
        if turn_duration >= MIN_TURN_DURATION
            && (self.deferred_jobs.iter().any(Job::is_read_only_call)
                || slot.has_queued_job(Job::is_read_only_call))
        {
            let deadline = Instant::now() + (turn_duration / DELAY_DIVISOR).min(MAX_DELAY);
            self.cancellation_deadline = Some(deadline);
            slot.enqueue_at(deadline, Job::CheckTimeouts);
        }
    }
}
