//! Durable one-way calls between entities. See docs/messages.md and journal/messages.md.
//!
//! A turn adds a message to its entity's `outbox` table. The entity's `dispatcher` reads the messages of one receiver in
//! order, and hands them over as one `delivery` once the output gate has confirmed that read. The receiver runs each as
//! a call, and records the sender's latest [`Position`] in its `inbox` table, in the call's own transaction. So a
//! delivery can be repeated at any time, by any owner of the sender.

mod administration;
mod adoption;
mod delivery;
mod dispatcher;
mod dispatcher_step;
mod inbox;
mod inbox_cleanup;
mod outbox;
mod pause;
mod receiver_deletion;
mod receiving;
mod sending;
mod suspension;
mod timer_retries;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::{EntityKey, Sequence};
use pindb_storage::Session;
use serde::{Deserialize, Serialize};

pub use self::administration::{MessageSelection, OutboxDescription};
pub(crate) use self::administration::{copy_tables, drop_tables};
pub(crate) use self::adoption::{ADOPTED_TABLE_NAME, adopt_outbox, drop_inbox};
pub(crate) use self::dispatcher::Dispatchers;
use self::inbox::InboxRow;
pub(crate) use self::pause::DeliveryPause;
pub(crate) use self::receiver_deletion::{ConfirmedReceipts, record_deleted_inbox};
pub use self::receiving::{Delivery, Version4Delivery};
pub(crate) use self::sending::OutboxState;
use crate::alarms::AlarmQueue;
use crate::error::SqlResult;
use crate::host::Host;
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::StoredEntity;
use crate::{CallError, Operation, Request};

/// The options of [`crate::Turn::send_message`].
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions<'a> {
    /// A message with a delay is a timer, which has no order among other messages.
    pub delay: Duration,
    /// Drops the earlier message with this key and the same receiver, unless it has left.
    pub replacement_key: Option<&'a str>,
}

/// Orders the messages of one sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Position {
    /// The cluster's fork count, followed by the sender's epoch. A backup can hold a receiver of a later time than its
    /// sender, so a fork can repeat both an epoch and a sequence that the receiver has seen.
    epoch: i64,
    /// The sequence of the commit that has queued the message, followed by the message's index in that commit.
    index: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Message {
    position: Position,
    method: String,
    arguments: String,
    is_timer: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    sender: EntityKey,
    /// A sequence that the receiver had reached before the sender read its outbox. See [`inbox_cleanup`].
    receiver_sequence: Sequence,
}

/// The receiver's response to a delivery. `None` if it does not know the sender.
type Receipt = Option<InboxRow>;

/// The requests about messages that run no application code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MessageRequest {
    /// Responds with `{"messages": […]}`, the first of the outbox, failed ones first.
    List { limit: usize },
    /// Queues failed messages again. The response is `{"count": …, "remaining_count": …}`.
    Retry(MessageSelection),
    /// Deletes messages. The response is that of `Retry`.
    Discard(MessageSelection),
    #[doc(hidden)]
    Internal(InternalRequest),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InternalRequest(InternalOperation);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum InternalOperation {
    /// Asks a receiver for its [`Receipt`], after it has made sure that `skipped_position` can no longer run.
    Settle { origin: Origin, skipped_position: Option<Position> },
    /// Asks a sender whether it has a queued message for `receiver` up to `position`.
    FindQueued { receiver: EntityKey, position: Position },
}

impl From<InternalOperation> for Operation {
    fn from(operation: InternalOperation) -> Self {
        Self::Messages(Box::new(MessageRequest::Internal(InternalRequest(operation))))
    }
}

/// One partition's work on messages.
#[derive(Default)]
pub(crate) struct PartitionMessages {
    /// When each entity's dispatcher must start.
    pub timers: AlarmQueue,
    pub dispatchers: Dispatchers,
    /// The receivers whose inboxes are being shortened, each with whether it has had a new sender since that began.
    cleaned_receivers: Mutex<BTreeMap<EntityKey, bool>>,
}

/// What is known about the committed tables of a cached database.
#[derive(Default)]
pub(crate) struct MessageCache {
    outbox: Option<Box<OutboxState>>,
    /// False also before the first search for the table.
    has_inbox: bool,
    /// That of the latest [`ConfirmedReceipts`].
    pause_guard: Weak<()>,
}

fn has_table(session: &Session, name: &str) -> rusqlite::Result<bool> {
    session.prepare_internal("SELECT 1 FROM sqlite_schema WHERE name = ?")?.exists([name])
}

fn encode_key(key: &EntityKey) -> Vec<u8> {
    [key.class(), "\0", key.name()].concat().into_bytes()
}

fn read_key(row: &rusqlite::Row<'_>, column_index: usize) -> rusqlite::Result<EntityKey> {
    let value = row.get_ref(column_index)?;
    let names = str::from_utf8(value.as_blob()?).ok().and_then(|text| text.split_once('\0'));
    names.and_then(|(class, name)| EntityKey::new(class, name).ok()).ok_or_else(|| {
        rusqlite::Error::InvalidColumnType(column_index, "entity key".into(), value.data_type())
    })
}

/// Returns the JSON response of `key` to `operation`, and the sequence of `key`.
async fn send_request<T: serde::de::DeserializeOwned>(
    host: &Host,
    key: &EntityKey,
    operation: impl Into<Operation>,
) -> Result<(T, Sequence), CallError> {
    let router = host.router.load_full().ok_or_else(CallError::not_owner)?;
    let timeout_ms = Some(host.config.default_timeout_ms);
    let request = Request { timeout_ms, ..Request::new(key.clone(), operation.into()) };
    let response = router.route_request(request).await?;
    let value = serde_json::from_slice(&response.body)
        .map_err(|error| CallError::unknown(crate::ErrorCode::Internal, error.to_string()))?;
    Ok((value, response.sequence))
}

impl StoredEntity {
    /// Runs `read` on the database as it is, with or without a deployed class. Returns `None` if it lacks `table_name`.
    fn read_table<T>(
        &self,
        slot: &Slot,
        table_name: &str,
        read: impl FnOnce(&Session) -> rusqlite::Result<T>,
    ) -> Result<Option<T>, CallError> {
        if !self.read_existence(slot)? {
            return Ok(None);
        }
        let session = slot.get_host().storage.open(&self.database)?;
        session.begin()?;
        let result =
            has_table(&session, table_name).and_then(|exists| exists.then(|| read(&session)).transpose());
        result.map_sql_error(&session)
    }
}

impl EntityState {
    pub fn handle_message_request(
        &mut self,
        slot: &Arc<Slot>,
        request: MessageRequest,
        responder: Responder,
    ) {
        let result = match request {
            MessageRequest::List { limit } => self.list_messages(slot, limit),
            MessageRequest::Retry(selection) => self.retry_messages(slot, &selection, &responder),
            MessageRequest::Discard(selection) => self.discard_messages(slot, &selection, &responder),
            MessageRequest::Internal(InternalRequest(InternalOperation::Settle {
                origin,
                skipped_position,
            })) => self.settle_delivery(slot, &origin, skipped_position),
            MessageRequest::Internal(InternalRequest(InternalOperation::FindQueued {
                receiver,
                position,
            })) => self.find_queued_message(slot, &receiver, position),
        };
        self.send_response(slot, responder, result);
    }

    fn read_table<T>(
        &mut self,
        slot: &Slot,
        table_name: &str,
        read: impl FnOnce(&Session) -> rusqlite::Result<T>,
    ) -> Result<Option<T>, CallError> {
        self.get_stored().read_table(slot, table_name, read)
    }

    /// Commits what `change` writes to the internal tables. The instance stays valid. The database may grow past its size
    /// limit, since only the delivery of its messages may be able to free space.
    fn change_tables<T>(
        &mut self,
        slot: &Arc<Slot>,
        change: impl FnOnce(&mut crate::store::Store<'_>) -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        slot.check_quarantine(crate::QuarantineLevel::InternalSql)?;
        let class = self.select_class(slot)?;
        crate::migrations::upgrade_entity_format(slot, self.get_stored())?;
        let _headroom = self.get_stored().database.allow_headroom();
        let mut store = crate::store::Store::open(slot, self.get_stored(), &class, Duration::MAX, None)?;
        let value = change(&mut store).map_err(|error| store.abort(error))?;
        store.commit(|| Ok(()))?;
        Ok(value)
    }
}
