//! The end of a call: the record under its idempotency key, and its response.

use std::collections::{BTreeSet, Bound};

use pindb_protocol::Sequence;

use super::outcome::{CallEffect, CallEnd, KeyRecord};
use super::{ActiveTurn, claim_call};
use crate::durable::create_suspension_error;
use crate::gate::Output;
use crate::idempotency::{Fingerprint, Progress};
use crate::instance::{CallKind, PendingCall};
use crate::job::Job;
use crate::{Answer, CallError, CallId, CallMemory, EntityError, ErrorCode, OperationId, Response, Turn};

impl ActiveTurn<'_> {
    pub(super) fn answer_calls(&mut self, answers: &[Answer]) -> Result<(), CallError> {
        if !self.needs_reset {
            return self.commit_answers(answers);
        }
        // The commit holds only these answers, so it is no effect of the calls that the reset will fail.
        let answered_ids: BTreeSet<_> = answers.iter().map(|answer| answer.call_id).collect();
        let other_calls: Vec<_> =
            self.activity.calls.extract_if(.., |call_id, _| !answered_ids.contains(call_id)).collect();
        let effect_count = self.activity.effect_count;
        let result = self.commit_answers(answers);
        self.activity.effect_count = effect_count;
        self.activity.calls.extend(other_calls);
        result
    }

    fn commit_answers(&mut self, answers: &[Answer]) -> Result<(), CallError> {
        // The stored result of one call is no effect of the others.
        let has_changes = self.has_outputs() || self.store.has_changes();
        let initial_effect_count = self.activity.effect_count;
        answers.iter().try_for_each(|answer| self.record_result(answer, has_changes))?;
        let sequence = self.end_transaction()?;
        let has_committed_changes = has_changes && self.activity.effect_count != initial_effect_count;
        answers.iter().for_each(|answer| self.send_answer(answer, sequence, has_committed_changes));
        Ok(())
    }

    /// Adds the end of a call to the open transaction. `has_changes` says whether application code has written in it.
    fn record_result(&mut self, answer: &Answer, has_changes: bool) -> Result<(), CallError> {
        let Some(call) = self.activity.calls.get_mut(&answer.call_id) else { return Ok(()) };
        if call.needs_result() || answer.result.is_err() {
            self.store.slot.get_host().check_response_size(answer.get_byte_count())?;
        }
        let later_ids = (Bound::Excluded(OperationId(answer.call_id.0)), Bound::Unbounded);
        let effect = CallEffect::classify(
            call.may_have_had_effect(self.activity.effect_count),
            if call.is_read_only { CallMemory::Discarded } else { answer.memory },
            self.activity.operations.range(later_ids).next().is_some(),
        );
        call.has_other_effect = Some(effect != CallEffect::None);
        if effect == CallEffect::Pending {
            // The loss of this response at the output gate must not become `not_applied` (X4).
            claim_call(Some(call))?;
        }
        let PendingCall { kind, fingerprint, .. } = **call;
        let is_durable = call.durable_run.is_some();
        let is_started_message = call.delivery.is_some() && !call.is_waiting_for_constructor;
        if call.is_waiting_for_constructor {
            self.mark_run_interrupted(answer.call_id, false);
        }
        if is_durable && self.end_durable_run(answer.call_id)? {
            return Ok(());
        }
        let end = match &answer.result {
            Ok(_) => CallEnd::Result,
            // This transaction deletes the stored call, so its error is final.
            Err(_) if is_durable && effect == CallEffect::Committed => CallEnd::Error,
            Err(_) if self.refusal.is_some() => CallEnd::Cancellation,
            Err(error) if answer.memory == CallMemory::Discarded && error.code == ErrorCode::Unavailable => {
                CallEnd::Cancellation
            }
            Err(_) => CallEnd::Error,
        };
        let record = KeyRecord::select(end, effect, has_changes);
        if let Some(fingerprint) = fingerprint {
            self.store_key_record(fingerprint, record, effect, answer)?;
        }
        if is_started_message
            && record != KeyRecord::Unchanged
            && let Some(delivery) = &self.activity.calls[&answer.call_id].delivery
        {
            delivery.record_run(&mut self.store, end == CallEnd::Result)?;
        }
        if kind == CallKind::Alarm && answer.result.is_ok() {
            self.store.transaction.alarm_change = Some(self.get_alarm_time_ms());
        }
        Ok(())
    }

    fn store_key_record(
        &mut self,
        fingerprint: Fingerprint,
        record: KeyRecord,
        effect: CallEffect,
        answer: &Answer,
    ) -> Result<(), CallError> {
        if record == KeyRecord::Unchanged {
            return Ok(());
        }
        if effect == CallEffect::Committed {
            fingerprint.delete_row(&mut self.store)?;
        }
        match &answer.result {
            Ok(body) if record == KeyRecord::WriteResult || self.store.stored.exists() => {
                fingerprint.insert_row(&mut self.store, Progress::Succeeded(body.clone()))?;
            }
            // A retry gets the kept result, so the loss of this response must not become `not_applied`.
            Ok(body) if self.try_claim_for_result(answer.call_id) => {
                fingerprint.insert_read_result(&mut self.store, body);
            }
            Ok(_) => {}
            Err(error) => {
                let progress = Progress::Failed(self.apply_refusal(error.clone().into()));
                fingerprint.insert_row(&mut self.store, progress)?;
            }
        }
        Ok(())
    }

    /// Returns false if the caller has stopped waiting with the outcome `not_applied`.
    fn try_claim_for_result(&mut self, call_id: CallId) -> bool {
        let Some(call) = self.activity.calls.get_mut(&call_id) else { return false };
        let is_claimed = claim_call(Some(call)).is_ok();
        call.has_other_effect = Some(is_claimed);
        is_claimed
    }

    fn send_answer(&mut self, answer: &Answer, sequence: Sequence, has_committed_changes: bool) {
        let Some(mut call) = self.activity.calls.remove(&answer.call_id) else { return };
        let has_effect = has_committed_changes
            || call.has_other_effect == Some(true)
            || (answer.result.is_ok() && self.store.has_committed);
        self.clean_up_call(&call, answer.result.as_ref().err());
        call.end_span(answer.result.as_ref().err().map(|error| error.code));
        let is_suspended = call.is_suspended();
        if let Some(error) = answer.result.as_ref().err().filter(|_| is_suspended) {
            self.store.stored.durable_progress.record_interruption(&call, error);
        }
        if let Some(delivery) = call.delivery.take_if(|_| answer.result.is_ok())
            && let Some(responder) = call.responder.take()
        {
            return delivery.run_next_message(&self.store, responder);
        }
        if let Some(job) = call.deferred_close {
            self.store.slot.enqueue(Job::WebSocket(job));
        }
        for responder in call.responder.into_iter().chain(call.retries) {
            if !has_effect {
                responder.release_claim();
            }
            let result = match answer.result.clone() {
                Ok(body) => Ok(Response { body, sequence }),
                Err(error) if is_suspended => Err(create_suspension_error(&error)),
                Err(error) if has_effect => Err(self.apply_refusal(error.into()).into_unknown()),
                Err(error) => Err(self.apply_refusal(error.into())),
            };
            self.store.send_output(Output::Response(responder, result));
        }
    }

    fn clean_up_call(&mut self, call: &PendingCall, error: Option<&EntityError>) {
        let slot = self.store.slot;
        if let Some(fingerprint) = call.fingerprint {
            self.activity.calls_by_key_hash.remove(&fingerprint.key_hash);
        }
        if call.kind == CallKind::Alarm {
            self.store.stored.alarm_grace_period = None;
            if self.activity.running_alarm.take().is_some_and(|alarm| alarm.is_superseded) {
                // The next alarm may have come due, and been skipped, while this handler ran.
                slot.partition.alarms.schedule(&slot.key, self.store.get_alarm_time_ms());
            }
        }
        match (call.kind, error) {
            (CallKind::WebSocketOpen(socket_id), Some(_)) => self.web_sockets.sockets.remove(socket_id),
            (CallKind::Alarm, Some(error)) => {
                tracing::warn!(entity = %slot.key, %error, "an alarm handler failed");
                slot.schedule_alarm_retry();
            }
            (CallKind::Method, Some(error))
                if call.durable_run.is_some() && call.responder.is_none() && !call.is_suspended() =>
            {
                tracing::warn!(entity = %slot.key, %error, "a durable call without a caller failed");
            }
            _ => {}
        }
    }
}
