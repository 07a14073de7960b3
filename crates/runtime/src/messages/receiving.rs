//! The receiver's side of a delivery. It is one request, whose messages run one after another, each as a call.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use pindb_protocol::{CommitFlags, EntityKey, Mutation, Sequence};
use pindb_storage::Session;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::inbox::{self, InboxRow, RunState};
use super::receiver_deletion::find_kept_receipt;
use super::{Message, Origin, Position, Receipt, has_table};
use crate::durable::DurableRun;
use crate::error::SqlResult;
use crate::gate::Output;
use crate::handlers::{Handler, compute_handler_id};
use crate::instance::{Activity, Instance, PendingCall};
use crate::job::{Job, RequestJob};
use crate::responder::{CallResult, Responder};
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::{Store, StoredEntity};
use crate::{CallError, ErrorCode, Event, Operation, Response};

/// A delivery runs ahead of its receiver's other requests for as long as it has waited for them, but at most this long.
const MAX_PRECEDENCE: Duration = Duration::from_millis(20);
/// No message starts later than this after the first, so that each has most of the request's timeout.
const MAX_DELIVERY_DURATION: Duration = Duration::from_secs(1);
/// Senders compare it, so it is a part of the protocol.
pub(super) const STILL_RUNNING_MESSAGE: &str = "an earlier message is still running";

/// A [`Delivery`] as protocol version 4 encodes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version4Delivery {
    pub(super) origin: Origin,
    pub(super) messages: Arc<[Message]>,
}

impl From<Version4Delivery> for Delivery {
    fn from(Version4Delivery { origin, messages }: Version4Delivery) -> Self {
        Self::new(origin, messages, f64::INFINITY)
    }
}

/// Consecutive messages of one sender.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    origin: Origin,
    messages: Arc<[Message]>,
    /// The used fraction of the sender's backlog limit.
    sender_fill: f64,
    #[serde(skip)]
    progress: Progress,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Progress {
    /// The message that is running or next.
    index: usize,
    start_time: Option<Instant>,
    /// When the delivery last went to the end of the entity's queue, until its next message starts.
    queue_time: Option<Instant>,
    precedence_end_time: Option<Instant>,
    message_start_time: Option<Instant>,
    /// The used fraction of the receiver's backlog limit, before the delivery's first `send`.
    receiver_fill: Option<f64>,
}

impl Delivery {
    pub(super) fn new(origin: Origin, messages: Arc<[Message]>, sender_fill: f64) -> Self {
        Self { origin, messages, sender_fill, progress: Progress::default() }
    }

    /// Whether the backlog limit must let the delivery's methods send. So the fullest entity of any cycle advances.
    /// `committed_fill` is that of the receiver's backlog. It rises during the delivery, so only the first value counts.
    pub(super) fn is_from_fuller_sender(&mut self, committed_fill: f64) -> bool {
        self.sender_fill >= *self.progress.receiver_fill.get_or_insert(committed_fill)
            && !Mutation::RefuseFullerSenders.is_active()
    }

    /// Has the mean duration of the current message's method. A durable one counts only with its first turn.
    pub(crate) fn get_method_handler(&self, slot: &Slot) -> Arc<Handler> {
        let handler_id = compute_handler_id(slot.key.class(), self.get_method());
        // The complement keeps the calls of the method apart from its messages.
        slot.get_host().handlers.get_handler(!handler_id)
    }

    pub(crate) fn get_method(&self) -> &str {
        self.messages.get(self.progress.index).map_or("", |message| &message.method)
    }

    pub(crate) fn get_payload_bytes(&self) -> usize {
        self.messages
            .iter()
            .map(|message| size_of::<Message>() + message.method.len() + message.arguments.len())
            .sum()
    }

    fn get_position(&self) -> Position {
        self.messages[self.progress.index].position
    }

    /// Returns the response if the current message must not run.
    pub(crate) fn find_result(
        &self,
        store: &mut Store<'_>,
        activity: &Activity,
    ) -> Result<Option<CallResult>, CallError> {
        check_no_running_message(activity, &self.origin.sender)?;
        store.begin()?;
        let has_inbox = store.stored.messages.has_inbox
            || has_table(&store.session, inbox::TABLE_NAME).map_sql_error(&store.session)?;
        store.stored.messages.has_inbox = has_inbox;
        if Mutation::RepeatMessages.is_active() {
            return Ok(None);
        }
        let (receipt, is_new) = match has_inbox {
            true => check_position(store.slot, &store.session, &self.origin, self.get_position())?,
            false => check_first_position(store.slot, store.stored, &self.origin, self.get_position())?,
        };
        let is_paused = store.stored.is_deletion_waiting() && self.origin.sender != store.slot.key;
        Ok((!is_new || is_paused).then(|| Ok(create_response(store, receipt))))
    }

    /// Adds to the open transaction that the current message is finished, or else that it may have had an effect.
    pub(crate) fn record_run(&self, store: &mut Store<'_>, is_finished: bool) -> Result<(), CallError> {
        let state = if is_finished { RunState::Finished } else { RunState::Unfinished };
        store.write_inbox_row(&self.origin.sender, InboxRow { position: self.get_position(), state })
    }

    /// Follows the commit that has finished the current message.
    pub(crate) fn run_next_message(mut self: Box<Self>, store: &Store<'_>, responder: Responder) {
        let (now, position) = (Instant::now(), self.get_position());
        if let Some(start_time) = self.progress.message_start_time {
            self.get_method_handler(store.slot).record_duration(now - start_time);
        }
        let progress = &mut self.progress;
        progress.index += 1;
        if progress.index == self.messages.len()
            || progress.start_time.is_some_and(|time| now - time > MAX_DELIVERY_DURATION)
        {
            // The delay that a backlog adds to the responses of writes must not slow the deliveries that shorten it.
            let is_from_fuller_sender = progress.receiver_fill.is_none_or(|fill| self.sender_fill >= fill);
            let is_delayed = store.slot.message_delay_ms.load(Ordering::Relaxed) > 0;
            if self.origin.sender == store.slot.key || (is_delayed && is_from_fuller_sender) {
                responder.release_claim();
            }
            let response = create_response(store, Some(InboxRow { position, state: RunState::Finished }));
            return store.send_output(Output::Response(responder, Ok(response)));
        }
        let has_precedence = progress.precedence_end_time.is_some_and(|time| now < time);
        progress.queue_time = (!has_precedence).then_some(now);
        let job = Job::Request(RequestJob::new(Operation::Deliver(self), responder));
        if has_precedence { store.slot.enqueue_first(job) } else { store.slot.enqueue(job) }
    }
}

fn create_response(store: &Store<'_>, receipt: Receipt) -> Response {
    let body = serde_json::to_vec(&receipt).expect("serialization into memory cannot fail").into();
    Response { body, sequence: store.get_sequence() }
}

/// The inbox does not show a message that has had no effect so far, nor whether an unfinished one has failed.
fn check_no_running_message(activity: &Activity, sender: &EntityKey) -> Result<(), CallError> {
    let mut deliveries = activity.calls.values().filter_map(|call| call.delivery.as_ref());
    if deliveries.any(|delivery| delivery.origin.sender == *sender) {
        return Err(CallError::not_applied(ErrorCode::Unavailable, STILL_RUNNING_MESSAGE));
    }
    Ok(())
}

/// Returns the sender's receipt, and whether the message at `position` is proven not to have run.
fn check_position(
    slot: &Slot,
    session: &Session,
    origin: &Origin,
    position: Position,
) -> Result<(Receipt, bool), CallError> {
    if let Some(row) = inbox::read_row(session, &origin.sender).map_sql_error(session)? {
        return Ok((Some(row), row.position < position));
    }
    let removal_sequence = inbox::read_header(session).map_sql_error(session)?.removal_sequence;
    if removal_sequence == Sequence(0) || Mutation::TrustUnknownSenders.is_active() {
        return Ok((None, true));
    }
    let receipt = find_kept_receipt(slot, Some(session), &origin.sender)?;
    Ok((receipt, removal_sequence <= origin.receiver_sequence && precedes_position(receipt, position)))
}

/// Like [`check_position`], for an entity without an inbox.
fn check_first_position(
    slot: &Slot,
    stored: &StoredEntity,
    origin: &Origin,
    position: Position,
) -> Result<(Receipt, bool), CallError> {
    let receipt = if stored.exists() { None } else { find_kept_receipt(slot, None, &origin.sender)? };
    Ok((receipt, stored.accepts_first_message(origin) && precedes_position(receipt, position)))
}

fn precedes_position(receipt: Receipt, position: Position) -> bool {
    receipt.is_none_or(|row| row.position < position)
}

impl Store<'_> {
    fn write_inbox_row(&mut self, sender: &EntityKey, row: InboxRow) -> Result<(), CallError> {
        self.begin()?;
        if !self.stored.messages.has_inbox {
            inbox::create_table(&self.session).map_sql_error(&self.session)?;
        }
        if let Some(sender_count) = inbox::write_row(&self.session, sender, row, self.get_sequence().next())
            .map_sql_error(&self.session)?
        {
            self.slot.limit_inbox(sender_count);
        }
        Ok(())
    }
}

impl EntityState {
    pub fn handle_delivery(&mut self, slot: &Arc<Slot>, mut delivery: Box<Delivery>, responder: Responder) {
        let (now, messages, progress) = (Instant::now(), delivery.messages.clone(), &mut delivery.progress);
        let waited = match progress.start_time {
            None => Some(responder.get_clock().get_queue_time()),
            Some(_) => progress.queue_time.map(|time| now - time),
        };
        progress.start_time.get_or_insert(now);
        progress.message_start_time = Some(now);
        if let Some(waited) = waited {
            progress.precedence_end_time = Some(now + waited.min(MAX_PRECEDENCE));
        }
        // The commits of consecutive messages share a log record.
        self.get_stored().has_deferred_jobs |= progress.index + 1 < messages.len();
        let Message { method, arguments, .. } = &messages[progress.index];
        let Instance { activity, class, .. } =
            self.instance.as_deref().expect("an event follows the reservation of its instance");
        let is_durable = class.definition.durable_methods.contains(method);
        let durable_run =
            match is_durable.then(|| DurableRun::create(slot, activity, method, arguments)).transpose() {
                Ok(durable_run) => durable_run,
                Err(error) => return self.send_response(slot, responder, Err(error)),
            };
        let call = PendingCall {
            durable_run,
            responder: Some(responder),
            delivery: Some(delivery),
            ..Default::default()
        };
        self.start_call(slot, call, |call_id| Event::Call { call_id, method, arguments });
    }

    pub(super) fn settle_delivery(
        &mut self,
        slot: &Arc<Slot>,
        origin: &Origin,
        skipped_position: Option<Position>,
    ) -> CallResult {
        if let Some(instance) = &self.instance {
            check_no_running_message(&instance.activity, &origin.sender)?;
        }
        let position = skipped_position.unwrap_or_default();
        let check = |session: &_| Ok(check_position(slot, session, origin, position));
        let (mut receipt, is_new) = (self.read_table(slot, inbox::TABLE_NAME, check)?)
            .unwrap_or_else(|| check_first_position(slot, self.get_stored(), origin, position))?;
        if let Some(position) = skipped_position.filter(|_| is_new) {
            let row = *receipt.insert(InboxRow { position, state: RunState::Skipped });
            if self.get_stored().exists() {
                self.change_tables(slot, |store| store.write_inbox_row(&origin.sender, row))?;
            } else {
                // A row would create the entity. The higher sequence refuses each late copy too.
                self.commit_deletion_record(slot, CommitFlags::KEEPS_ABSENT_ENTITY)?;
            }
        }
        Ok(self.create_json_response(&receipt))
    }
}
