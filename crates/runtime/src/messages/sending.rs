//! What a transaction adds to the outbox, the limit on the backlog, and what follows the commit.

use std::num::NonZeroU64;
use std::sync::atomic::Ordering;

use pindb_protocol::{EntityKey, EntityMetadata};

use super::outbox::{self, Backlog, MessageState, OutboxRow};
use super::{Position, SendOptions, has_table};
use crate::arguments::parse_arguments;
use crate::error::SqlResult;
use crate::store::Store;
use crate::turn::ActiveTurn;
use crate::{CallError, EntityError, ErrorCode, HostConfig};

/// A position's index has the commit's sequence above this many bits.
pub(super) const INDEX_BITS: u32 = 17;
/// The low bits of `Position::epoch`, which hold the epoch of the sender's partition.
const EPOCH_BITS: u32 = 40;
const MAX_ARGUMENT_BYTES: usize = 1 << 20;
const MAX_REPLACEMENT_KEY_BYTES: usize = 512;
const MAX_BACKLOG_BYTES: i64 = 64 << 20;
/// From this fraction of the limit on, responses are delayed and due timers wait.
pub(super) const THROTTLE_FILL: f64 = 0.5;
/// The delay of a response rises from 0 at `THROTTLE_FILL` to this at the limit.
const MAX_THROTTLE_DELAY_MS: f64 = 250.0;
/// The handler of a message may fill this multiple of the limit, and more if its sender's backlog is at least as full.
const HANDLER_LIMIT_FACTOR: f64 = 2.0;

impl Backlog {
    /// The used fraction of the limit.
    pub(super) fn compute_fill(self, config: &HostConfig) -> f64 {
        let count_fill = self.message_count as f64 / config.max_message_backlog.max(1) as f64;
        count_fill.max(self.argument_bytes as f64 / MAX_BACKLOG_BYTES as f64)
    }
}

/// A summary of the outbox, after a commit or in the open transaction.
#[derive(Clone, Copy, Default)]
pub(crate) struct OutboxState {
    pub(super) has_table: bool,
    pub(super) backlog: Backlog,
    /// No timer is due earlier.
    pub(super) next_timer_ms: Option<i64>,
    /// The positions that the open transaction has used.
    position_count: i64,
    /// The messages that application code has sent in the open transaction.
    sent_count: u64,
    is_sent_by_message: bool,
    /// See [`super::Delivery::is_from_fuller_sender`].
    is_exempt_from_limit: bool,
}

impl OutboxState {
    pub fn get_message_time_ms(&self) -> Option<NonZeroU64> {
        if self.backlog.message_count > 0 {
            return Some(EntityMetadata::BACKLOG_TIME_MS);
        }
        self.next_timer_ms.and_then(|time_ms| NonZeroU64::new(time_ms as u64))
    }
}

/// A transaction's change of the outbox, during its commit.
pub(crate) struct OutboxCommit {
    state: OutboxState,
    receivers: Vec<EntityKey>,
    previous_time_ms: Option<NonZeroU64>,
}

impl Store<'_> {
    /// Begins a transaction if none is open, and returns the outbox's state in it.
    pub(super) fn open_outbox(&mut self) -> Result<OutboxState, CallError> {
        self.begin()?;
        if let Some(state) = self.transaction.outbox.or(self.stored.messages.outbox.as_deref().copied()) {
            return Ok(*self.transaction.outbox.insert(state));
        }
        let mut state = OutboxState::default();
        if has_table(&self.session, outbox::TABLE_NAME).map_sql_error(&self.session)? {
            state.has_table = true;
            state.backlog = outbox::measure_backlog(&self.session).map_sql_error(&self.session)?;
            state.next_timer_ms = outbox::find_next_timer_ms(&self.session).map_sql_error(&self.session)?;
        }
        self.stored.messages.outbox = Some(Box::new(state));
        Ok(*self.transaction.outbox.insert(state))
    }

    /// Returns a position after every earlier one of the entity. It follows [`Self::open_outbox`].
    pub(super) fn allocate_position(&mut self) -> Result<Position, CallError> {
        let sequence = self.get_sequence().next().0 as i64;
        let state = self.transaction.outbox.as_mut().expect("the outbox is open");
        if state.position_count >> INDEX_BITS > 0 {
            let message = format!("a transaction can send at most {} messages", 1 << INDEX_BITS);
            return Err(CallError::not_applied(ErrorCode::TooLarge, message));
        }
        let index = (sequence << INDEX_BITS) + state.position_count;
        state.position_count += 1;
        let fork_count = i64::from(self.slot.get_host().config.fork_count);
        Ok(Position { epoch: (fork_count << EPOCH_BITS) + self.slot.partition.owned.epoch.0 as i64, index })
    }

    /// It follows [`Self::open_outbox`].
    pub(super) fn insert_message(&mut self, row: &OutboxRow<impl AsRef<str>>) -> Result<(), CallError> {
        let transaction = &mut self.transaction;
        let state = transaction.outbox.as_mut().expect("the outbox is open");
        if !state.has_table {
            outbox::create_table(&self.session).map_sql_error(&self.session)?;
            state.has_table = true;
        }
        outbox::insert_row(&self.session, row, &mut state.backlog).map_sql_error(&self.session)?;
        match row.state {
            MessageState::Queued if transaction.receivers.last() != Some(&row.receiver) => {
                transaction.receivers.push(row.receiver.clone());
            }
            MessageState::Postponed | MessageState::Delayed => {
                state.next_timer_ms = state.next_timer_ms.into_iter().chain([row.due_time_ms]).min();
            }
            MessageState::Queued | MessageState::Stopped => {}
        }
        Ok(())
    }

    /// It follows [`Self::open_outbox`].
    pub(super) fn delete_message(&mut self, row: &OutboxRow) -> Result<(), CallError> {
        let state = self.transaction.outbox.as_mut().expect("the outbox is open");
        outbox::delete_row(&self.session, row, &mut state.backlog).map_sql_error(&self.session)
    }

    /// Moves `row` to the end of its receiver's queue, and returns its new position.
    pub(super) fn requeue_message(&mut self, row: OutboxRow) -> Result<Position, CallError> {
        self.delete_message(&row)?;
        let position = self.allocate_position()?;
        self.insert_message(&OutboxRow { state: MessageState::Queued, due_time_ms: 0, position, ..row })?;
        Ok(position)
    }

    /// Precedes a commit, and refuses one in which application code has grown the backlog past its limit.
    pub fn prepare_outbox_commit(&mut self) -> Result<Option<OutboxCommit>, CallError> {
        let Some(state) = self.transaction.outbox else { return Ok(None) };
        let config = &self.slot.get_host().config;
        let max_fill = if state.is_sent_by_message { HANDLER_LIMIT_FACTOR } else { 1.0 };
        let mut growth = state.backlog;
        growth -= self.stored.messages.outbox.as_ref().expect("the outbox is open").backlog;
        if state.sent_count > 0 && growth.message_count > 0 && state.backlog.compute_fill(config) > max_fill {
            let limit = format!(
                "host.max_message_backlog ({}) messages or {} MiB",
                config.max_message_backlog,
                MAX_BACKLOG_BYTES >> 20
            );
            if growth.compute_fill(config) > max_fill {
                let message = format!("the transaction sends more than {limit}");
                return Err(CallError::not_applied(ErrorCode::TooLarge, message));
            }
            if !state.is_exempt_from_limit && !self.slot.get_host().delivery_pause.may_have_caused_backlog() {
                let message = format!("the entity has a backlog of {limit}; see `pindb message list`");
                return Err(CallError::overloaded(&message));
            }
        }
        let receivers = std::mem::take(&mut self.transaction.receivers);
        Ok(Some(OutboxCommit { state, receivers, previous_time_ms: self.stored.metadata.message_time_ms }))
    }

    /// Follows the attempt to commit, whatever its result.
    pub fn finish_outbox_commit(
        &mut self,
        OutboxCommit { state, receivers, previous_time_ms }: OutboxCommit,
    ) {
        if !self.has_committed {
            self.stored.metadata.message_time_ms = previous_time_ms;
            return;
        }
        let (slot, host) = (self.slot, self.slot.get_host());
        let previous = std::mem::replace(
            &mut **self.stored.messages.outbox.as_mut().expect("the outbox is open"),
            OutboxState {
                position_count: 0,
                sent_count: 0,
                is_sent_by_message: false,
                is_exempt_from_limit: false,
                ..state
            },
        );
        host.metrics.sent_messages.increment(state.sent_count);
        if let Some(time_ms) = state.next_timer_ms.filter(|_| state.next_timer_ms != previous.next_timer_ms) {
            slot.partition.messages.timers.schedule_no_later_than(&slot.key, time_ms as u64);
        }
        if !receivers.is_empty() || state.backlog != previous.backlog {
            let excess = ((state.backlog.compute_fill(&host.config) - THROTTLE_FILL) / (1.0 - THROTTLE_FILL))
                .clamp(0.0, 1.0);
            let is_throttled = excess > 0.0 && !host.delivery_pause.may_have_caused_backlog();
            let delay_ms = if is_throttled { excess * MAX_THROTTLE_DELAY_MS } else { 0.0 };
            slot.message_delay_ms.store(delay_ms as u32, Ordering::Relaxed);
            slot.dispatch_messages(receivers, state.backlog);
        }
    }
}

impl ActiveTurn<'_> {
    /// See [`crate::Turn::send_message`]. The transaction is open.
    pub fn add_message(
        &mut self,
        receiver: EntityKey,
        method: &str,
        arguments: &str,
        SendOptions { delay, replacement_key }: SendOptions<'_>,
    ) -> Result<(), EntityError> {
        let host = self.store.slot.get_host();
        let class_name = receiver.class();
        let mut classes = self.store.class.application.list_classes().iter();
        if !classes.any(|class| class.name == class_name && class.methods.contains(method)) {
            return Err(EntityError::new(format!(
                "cannot send: class {class_name} has no method {method:?}"
            )));
        }
        let key_bytes = replacement_key.map_or(0, str::len);
        for (name, byte_count, limit) in [
            ("arguments", arguments.len(), MAX_ARGUMENT_BYTES),
            ("replacementKey", key_bytes, MAX_REPLACEMENT_KEY_BYTES),
        ] {
            if byte_count > limit {
                let message = format!("cannot send {byte_count} bytes as {name}; the limit is {limit}");
                return Err(EntityError::new(message).with_code(ErrorCode::TooLarge));
            }
        }
        let arguments = parse_arguments(arguments.as_bytes())?;
        let (send_time_ms, is_timer) = (host.environment.get_application_time_ms() as i64, !delay.is_zero());
        let delay_ms = i64::try_from(delay.as_micros().div_ceil(1000)).unwrap_or(i64::MAX);
        self.store.open_outbox()?;
        let position = self.store.allocate_position()?;
        self.store.insert_message(&OutboxRow {
            state: if is_timer { MessageState::Delayed } else { MessageState::Queued },
            due_time_ms: if is_timer { send_time_ms.saturating_add(delay_ms) } else { 0 },
            receiver,
            position,
            id: position.index,
            send_time_ms,
            is_timer,
            attempt_count: 0,
            error: None,
            replacement_key,
            method,
            arguments,
        })?;
        let origin_call =
            self.activity.origin_call_id.and_then(|call_id| self.activity.calls.get_mut(&call_id));
        let state = self.store.transaction.outbox.as_mut().expect("the outbox is open");
        if let Some(delivery) = origin_call.and_then(|call| call.delivery.as_mut()) {
            let committed = self.store.stored.messages.outbox.as_ref().expect("the outbox is open");
            state.is_sent_by_message = true;
            state.is_exempt_from_limit |=
                delivery.is_from_fuller_sender(committed.backlog.compute_fill(&host.config));
        }
        state.sent_count += 1;
        Ok(())
    }
}
