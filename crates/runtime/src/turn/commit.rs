//! The end of a turn's transaction: its commit, and the release of its outputs to the output gate.

use pindb_protocol::Sequence;

use super::operations::Effect;
use super::{ActiveTurn, claim_call};
use crate::durable::RESUME_MARKER;
use crate::gate::Output;
use crate::idempotency::{Progress, finish_erasure};
use crate::instance::CallKind;
use crate::read_only::InstanceAccess;
use crate::{CallError, EntityError, WebSocketFrame};

impl ActiveTurn<'_> {
    /// Whether the open transaction sends anything that can have an effect outside the entity.
    fn has_external_effects(&self) -> bool {
        self.effects.iter().any(|effect| matches!(effect, Effect::Operation(..) | Effect::WebSocketFrame(..)))
    }

    /// Whether the open transaction has external effects, or changes the state of a WebSocket.
    pub(super) fn has_outputs(&self) -> bool {
        self.has_external_effects() || self.web_sockets.has_changes()
    }

    /// Commits, and sends the transaction's effects to the output gate. Returns the sequence for its responses.
    pub(super) fn end_transaction(&mut self) -> Result<Sequence, CallError> {
        if !self.savepoints.is_empty() {
            return Err(EntityError::new("a transaction cannot commit while a nested one is open").into());
        }
        if !self.activity.access.can_commit() && self.withhold_changes() {
            self.send_effects();
            return Ok(self.store.get_sequence());
        }
        if let Some(call_id) = self.new_call_id
            && self
                .activity
                .calls
                .get(&call_id)
                .is_some_and(|call| call.has_other_effect.is_none() && !call.is_unstarted_message())
        {
            self.store_durable_call(call_id)?;
        }
        let has_started_calls = !pindb_protocol::Mutation::ForgetStartedKeys.is_active()
            && self.record_started_calls(self.has_outputs())?;
        let has_alarm_change = self.store.transaction.alarm_change.is_some();
        let has_hidden_alarm_change = self.update_resume_marker()?;
        let new_call =
            self.new_call_id.and_then(|call_id| self.activity.calls.get(&call_id)).map(Box::as_ref);
        if self.has_outputs() {
            claim_call(new_call)?;
        }
        self.store.commit(|| claim_call(new_call))?;
        assert!(
            self.store.has_committed || !has_started_calls,
            "an inserted row did not change the database"
        );
        if has_hidden_alarm_change {
            self.store.slot.partition.alarms.schedule(&self.store.slot.key, Some(RESUME_MARKER));
        }
        if has_alarm_change && let Some(alarm) = &mut self.activity.running_alarm {
            alarm.is_superseded = true;
        }
        if self.has_outputs() && !self.store.has_committed {
            self.exempt_replies();
        }
        self.activity.effect_count += u64::from(self.store.has_committed || self.has_outputs());
        self.web_sockets.commit();
        let sequence = self.store.get_sequence();
        self.erase_older_results();
        self.send_effects();
        Ok(sequence)
    }

    /// Frames to its own socket are no effect of a message's handler, because a restarted one does not send them twice.
    fn exempt_replies(&mut self) {
        let activity = &mut *self.activity;
        let Some(call) = activity.origin_call_id.and_then(|call_id| activity.calls.get_mut(&call_id)) else {
            return;
        };
        let has_other_effect = |effect: &Effect| match effect {
            Effect::WebSocketFrame(socket_id, WebSocketFrame::Message(_)) => {
                call.kind != CallKind::WebSocketEvent(*socket_id)
            }
            Effect::WebSocketFrame(..) | Effect::Operation(..) => true,
            Effect::ReadOnlyOperation(..) | Effect::Sync(..) => false,
        };
        if call.initial_effect_count == activity.effect_count
            && !self.web_sockets.has_changes()
            && !self.effects.iter().any(has_other_effect)
        {
            call.initial_effect_count += 1;
        }
    }

    /// Keeps the effects of an instance that a read-only call has constructed from leaving it. Returns whether the
    /// transaction has changes, and so must stay open.
    fn withhold_changes(&mut self) -> bool {
        if self.has_outputs() {
            self.effects.retain(|effect| !matches!(effect, Effect::WebSocketFrame(..)));
            self.web_sockets.roll_back(0);
            self.activity.access.record_withheld_effect();
        }
        if self.store.has_changes() {
            self.activity.access = InstanceAccess::Uncommitted(None);
        }
        self.store.has_changes()
    }

    fn send_effects(&mut self) {
        let mut outputs = self.effects.drain(..).filter_map(|effect| match effect {
            Effect::Operation(_, task) | Effect::ReadOnlyOperation(_, task) | Effect::Sync(_, task) => {
                Some(Output::Task(task))
            }
            Effect::WebSocketFrame(socket_id, frame) => {
                let origin_call =
                    self.activity.origin_call_id.and_then(|call_id| self.activity.calls.get(&call_id));
                let frame = match (frame, origin_call) {
                    (WebSocketFrame::Message(message), Some(call))
                        if call.kind == CallKind::WebSocketEvent(socket_id) =>
                    {
                        let can_restart = call.has_other_effect.is_none()
                            && !call.may_have_had_effect(self.activity.effect_count);
                        self.web_sockets.sockets.convert_reply(socket_id, message, can_restart)?
                    }
                    (frame, _) => frame,
                };
                self.web_sockets.sockets.prepare_frame(socket_id, frame).map(Output::WebSocketFrame)
            }
        });
        if let Some(output) = outputs.next() {
            let store = &self.store;
            store.slot.send_outputs(store.get_sequence(), store.has_committed, output, outputs.collect());
        }
    }

    /// Precedes the transaction's outputs, so that the response to `deleteAll()` waits for these commits too.
    fn erase_older_results(&mut self) {
        if !self.store.has_committed || !self.store.slot.keys.lock().may_have_pending_erasure() {
            return;
        }
        if let Err(error) = finish_erasure(&mut self.store) {
            let (entity, error) = (&self.store.slot.key, self.store.abort(error));
            tracing::warn!(%entity, %error, "the erasure of stored results continues after the next commit");
        }
        self.store.has_committed = true;
    }

    /// Counts the work that the unanswered calls may have left in memory as an output. The transaction must be empty.
    pub fn record_queued_work(&mut self) {
        let result = self.record_started_calls(true).and_then(|has_started_calls| match has_started_calls {
            true => self.store.commit(|| Ok(())).map(drop),
            false => Ok(()),
        });
        match result {
            Ok(()) => self.activity.effect_count += 1,
            // `unknown` would promise that no retry with those keys runs.
            Err(error) => drop(self.store.abort(error)),
        }
    }

    /// Records the idempotency keys and the messages of the unanswered calls for which this transaction is the first effect, so
    /// that a retry after a failover does not repeat it. Returns whether there were any.
    fn record_started_calls(&mut self, has_outputs: bool) -> Result<bool, CallError> {
        let mut calls = (self.activity.calls.values_mut().rev())
            .filter(|call| !call.is_unstarted_message())
            .take_while(|call| call.initial_effect_count == self.activity.effect_count)
            .filter(|call| call.has_other_effect.is_none() && call.durable_run.is_none())
            .filter(|call| call.fingerprint.is_some() || call.delivery.is_some())
            .peekable();
        if calls.peek().is_none() || (!has_outputs && !self.store.has_changes()) {
            return Ok(false);
        }
        for call in calls {
            if let Some(fingerprint) = call.fingerprint {
                fingerprint.insert_row(&mut self.store, Progress::Started)?;
            }
            if let Some(delivery) = &call.delivery {
                delivery.record_run(&mut self.store, false)?;
            }
            call.postpone_moves(self.store.slot);
        }
        Ok(true)
    }
}
