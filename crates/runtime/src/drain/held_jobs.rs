//! The jobs that a cancellable drain does not start. A close refuses them, and a cancellation runs them in order.

use std::sync::Arc;

use crate::job::Job;
use crate::slot::Slot;
use crate::state::EntityState;

pub(crate) struct HeldJobs {
    /// The drain's generation before the first job was held. The jobs are due once it has changed.
    generation: u64,
    /// The jobs that came from the front of the entity's deferred jobs, and so precede the rest of those.
    resumed_jobs: Vec<Job>,
    new_jobs: Vec<Job>,
}

impl EntityState {
    /// Returns `job` unless a drain refuses or holds it, or it has to follow jobs that a cancelled drain has held.
    pub fn apply_drain(&mut self, slot: &Arc<Slot>, job: Job, is_resumed: bool) -> Option<Job> {
        let drain = &slot.partition.drain;
        let generation = drain.get_generation();
        let is_refused = self.is_refused_by_drain(slot, &job);
        // The generation is read again, because a cancellation may be the reason why the job was not refused.
        let is_due = |held: &HeldJobs| held.generation != drain.get_generation();
        let follows_due_jobs = self.held_jobs.as_deref().is_some_and(is_due) && self.starts_new_work(&job);
        let mut job = Some(job);
        if let Some(mut job) = job.take_if(|_| is_refused || follows_due_jobs)
            && (!is_refused || drain.hold_job(slot, &job, self.held_jobs.is_none()))
        {
            job.get_responder().inspect(|responder| responder.leave_backlog());
            if let Job::Alarm(permit) = &mut job {
                *permit = None;
            }
            let held = (self.held_jobs).get_or_insert_with(|| {
                Box::new(HeldJobs { generation, resumed_jobs: Vec::new(), new_jobs: Vec::new() })
            });
            if is_resumed { &mut held.resumed_jobs } else { &mut held.new_jobs }.push(job);
        }
        if let Some(held) = self.held_jobs.take_if(|held| is_due(held)) {
            held.resumed_jobs.into_iter().rev().for_each(|job| self.defer_job(job, true));
            held.new_jobs.into_iter().for_each(|job| self.defer_job(job, false));
        }
        job
    }
}
