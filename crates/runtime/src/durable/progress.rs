//! What an operator sees of unfinished durable calls. Attempts and errors are only in the owner's memory.

use std::collections::{BTreeMap, BTreeSet};

use pindb_protocol::Mutation;
use serde::{Deserialize, Serialize};

use super::event_delay::starts_event_delay;
use super::{DurableRun, tables};
use crate::error::SqlResult;
use crate::instance::PendingCall;
use crate::slot::Slot;
use crate::sql::GracePeriod;
use crate::state::EntityState;
use crate::turn::ActiveTurn;
use crate::{CallError, CallId};

const MAX_ERROR_BYTES: usize = 1024;

/// A step that has begun and has no stored result.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepDescription {
    pub name: String,
    pub start_time_ms: u64,
    pub failed_attempt_count: u32,
    pub last_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableCallDescription {
    pub id: String,
    pub method: String,
    /// `None` while the call runs.
    pub resume_time_ms: Option<u64>,
    /// The resumptions since the call last stored a step.
    pub resume_count: u32,
    pub finished_step_count: u32,
    /// The innermost step is the last.
    pub pending_steps: Vec<StepDescription>,
    /// The latest failure of an attempt or of a run.
    pub last_error: Option<String>,
}

#[derive(Default)]
struct CallProgress {
    pending_steps: Vec<StepDescription>,
    last_error: Option<String>,
    /// The runs that a rollback has ended since the call last stored a step.
    rollback_count: u32,
    /// By name, the number of consecutive rollbacks that have ended each step that was pending at the latest one.
    step_rollback_counts: BTreeMap<String, u32>,
    /// The steps for which the next run delays events.
    protected_steps: BTreeSet<String>,
    /// Present if a client's SQL write has ended a run since the call last stored a step.
    grace_period: Option<GracePeriod>,
    /// The pending steps that a client's SQL write has ended, by name. Storing another step does not end their periods.
    step_grace_periods: BTreeMap<String, GracePeriod>,
}

impl CallProgress {
    /// Omits the pending steps of earlier runs that `run` has not begun.
    fn list_running_steps(&self, run: &DurableRun) -> Vec<String> {
        let names = self.pending_steps.iter().map(|step| &step.name);
        names.filter(|name| run.step_names.contains(*name)).cloned().collect()
    }
}

/// By call id. It outlives the entity's instances.
#[derive(Default)]
pub(crate) struct DurableProgress(BTreeMap<i64, CallProgress>);

fn truncate_error(error: &str) -> String {
    error[..error.floor_char_boundary(MAX_ERROR_BYTES)].into()
}

impl DurableProgress {
    /// Follows a run of `call` that has ended with `error` and will be resumed.
    pub fn record_interruption(&mut self, call: &PendingCall, error: &dyn std::fmt::Display) {
        if let Some(run) = &call.durable_run {
            self.0.entry(run.id).or_default().last_error = Some(truncate_error(&error.to_string()));
        }
    }

    /// Follows a rollback that has ended the instance of `call`.
    pub fn record_rollback(&mut self, call: &PendingCall) {
        if let Some(run) = &call.durable_run {
            let progress = self.0.entry(run.id).or_default();
            progress.rollback_count = progress.rollback_count.saturating_add(1);
            let previous_counts = std::mem::take(&mut progress.step_rollback_counts);
            for name in progress.list_running_steps(run) {
                let count = previous_counts.get(&name).map_or(1, |count| count.saturating_add(1));
                progress.protected_steps.extend(starts_event_delay(count).then(|| name.clone()));
                progress.step_rollback_counts.insert(name, count);
            }
        }
    }

    pub(super) fn take_protected_steps(&mut self, id: i64) -> BTreeSet<String> {
        self.0.get_mut(&id).map(|progress| std::mem::take(&mut progress.protected_steps)).unwrap_or_default()
    }

    pub fn start_grace_period(&mut self, run: &DurableRun) {
        let (progress, now) = (self.0.entry(run.id).or_default(), tokio::time::Instant::now());
        progress.grace_period = Some(GracePeriod::start_after(progress.grace_period, now));
        for name in progress.list_running_steps(run) {
            let period = GracePeriod::start_after(progress.step_grace_periods.get(&name).copied(), now);
            progress.step_grace_periods.insert(name, period);
        }
    }

    /// Returns the period that ends last, among those of the call and of the steps that `run` has begun.
    pub fn get_grace_period(&self, run: &DurableRun) -> Option<GracePeriod> {
        let progress = self.0.get(&run.id)?;
        let steps = progress.step_grace_periods.iter().filter(|(name, _)| run.step_names.contains(*name));
        steps.map(|(_, period)| *period).chain(progress.grace_period).max_by_key(|period| period.end_time)
    }

    pub(super) fn get_rollback_count(&self, id: i64) -> u32 {
        self.0.get(&id).map_or(0, |progress| progress.rollback_count)
    }

    pub(super) fn finish_step(&mut self, id: i64, name: &str) {
        if let Some(progress) = self.0.get_mut(&id) {
            progress.pending_steps.retain(|step| step.name != name);
            progress.step_grace_periods.remove(name);
            if Mutation::ForgetStepGracePeriods.is_active() {
                progress.step_grace_periods.clear();
            }
            (progress.rollback_count, progress.grace_period) = (0, None);
        }
    }

    pub(super) fn remove_call(&mut self, id: i64) {
        self.0.remove(&id);
    }
}

impl ActiveTurn<'_> {
    pub(super) fn record_step_start(&mut self, id: i64, name: &str) {
        let start_time_ms = self.store.slot.get_host().environment.get_wall_time_ms();
        let (calls, state) =
            (&mut self.store.stored.durable_progress.0, self.activity.durable_state.as_deref());
        // A reset before a call is stored, or its abandonment, leaves its entry.
        if calls.len() > 2 * (state.map_or(0, |state| state.stored_call_count) + 1) {
            let runs = self.activity.calls.values().filter_map(|call| call.durable_run.as_ref());
            let suspended_ids = state.iter().flat_map(|state| &state.suspended_calls).map(|call| call.id);
            let ids: BTreeSet<_> = runs.map(|run| run.id).chain(suspended_ids).collect();
            calls.retain(|id, _| ids.contains(id));
        }
        let steps = &mut calls.entry(id).or_default().pending_steps;
        if steps.iter().all(|step| step.name != name) {
            steps.push(StepDescription { name: name.into(), start_time_ms, ..StepDescription::default() });
        }
    }

    /// See [`crate::Turn::report_failed_attempt`].
    pub fn record_failed_attempt(&mut self, call_id: CallId, name: &str, error: &str, is_retried: bool) {
        let slot = self.store.slot;
        slot.get_host().metrics.failed_step_attempts.increment(1);
        let Some(run) = self.activity.find_run(Some(call_id)) else {
            return tracing::warn!(
                target: "pindb::application",
                class = slot.key.class(),
                name = slot.key.name(),
                "an attempt of step {name:?} failed after its call had ended: {}",
                truncate_error(error)
            );
        };
        if let Some(step) = run.step_spans.get_mut(name) {
            (step.failed_attempt_count, step.has_failed) =
                (step.failed_attempt_count.saturating_add(1), !is_retried);
        }
        let error = truncate_error(error);
        let progress = self.store.stored.durable_progress.0.entry(run.id).or_default();
        let mut attempt = 1;
        if let Some(step) = progress.pending_steps.iter_mut().find(|step| step.name == name) {
            attempt = step.failed_attempt_count.saturating_add(1);
            (step.failed_attempt_count, step.last_error) = (attempt, Some(error.clone()));
        }
        let next_action = if is_retried { "it will be retried" } else { "this is its result" };
        tracing::warn!(
            target: "pindb::application",
            class = slot.key.class(),
            name = slot.key.name(),
            "attempt {attempt} of step {name:?} failed, and {next_action}: {error}"
        );
        progress.last_error = Some(error);
    }
}

impl EntityState {
    pub fn describe_durable_calls(&mut self, slot: &Slot) -> Result<Vec<DurableCallDescription>, CallError> {
        let stored = self.stored.as_ref().expect("a job runs only on an activated entity");
        let Some(state) = stored.read_durable_state(slot)? else { return Ok(Vec::new()) };
        let calls = self.instance.iter().flat_map(|instance| instance.activity.calls.values());
        let running_ids: Vec<_> = calls.filter_map(|call| Some(call.durable_run.as_ref()?.id)).collect();
        let session = slot.get_host().storage.open(&stored.database)?;
        session.begin()?;
        let describe_call = |call: &super::SuspendedCall| {
            let (stored_call, progress) = (
                tables::read_call(&session, call.id).map_sql_error(&session)?,
                stored.durable_progress.0.get(&call.id),
            );
            Ok(DurableCallDescription {
                id: format!("{:016x}", call.id),
                method: stored_call.method,
                resume_time_ms: (!running_ids.contains(&call.id)).then_some(call.resume_time_ms),
                resume_count: stored_call.resume_count,
                finished_step_count: tables::measure_steps(&session, call.id).map_sql_error(&session)?.0,
                pending_steps: progress.map(|progress| progress.pending_steps.clone()).unwrap_or_default(),
                last_error: progress.and_then(|progress| progress.last_error.clone()),
            })
        };
        state.suspended_calls.iter().map(describe_call).collect()
    }
}
