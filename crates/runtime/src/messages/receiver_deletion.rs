//! Keeps a message from running again after the deletion of its receiver, which drops the inbox.
//!
//! A deletion removes every row of the inbox, by the rules of [`super::inbox_cleanup`]. It waits until each sender has
//! confirmed its receipts. Afterwards the name's sequence is the `removal_sequence`: while the name has no database, and
//! in the inbox with which its next database is created.
//!
//! A forced deletion does not wait. It keeps the rows with the name's idempotency keys, where a sender that the next
//! inbox lacks finds its receipt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_protocol::{EntityKey, Sequence};
use pindb_storage::Session;

use super::inbox::{self, InboxHeader, InboxRow};
use super::inbox_cleanup::MAX_CONCURRENT_REQUESTS;
use super::{Origin, Position, Receipt, encode_key};
use crate::idempotency::find_internal_values;
use crate::job::Job;
use crate::responder::Responder;
use crate::slot::Slot;
use crate::state::EntityState;
use crate::store::StoredEntity;
use crate::{CallError, ErrorCode};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each takes three rows of the key store.
const RECEIPTS_PER_COMMIT: i64 = 128;

/// What the senders have confirmed to one deletion.
#[derive(Default)]
pub(crate) struct ConfirmedReceipts {
    /// The outbox of each sender has no queued message up to its position.
    positions: BTreeMap<EntityKey, Position>,
    /// While it exists, the receiver runs no new message of another entity. A busy sender would otherwise never confirm all.
    pause_guard: Arc<()>,
}

/// The senders in an inbox that may deliver a message again, each with its latest position.
pub(crate) struct UnconfirmedSenders(Vec<(EntityKey, Position)>);

impl StoredEntity {
    /// Whether a delivery from `origin` may run, if the entity has no inbox.
    pub(super) fn accepts_first_message(&self, origin: &Origin) -> bool {
        self.exists() || self.metadata.sequence <= origin.receiver_sequence
    }

    /// Commits the inbox's rows from `offset` on to the key store, and returns the next offset if more may follow.
    pub(crate) fn keep_receipts(&self, slot: &Arc<Slot>, offset: i64) -> Result<Option<i64>, CallError> {
        let list_rows = |session: &_| inbox::list_rows(session, offset, RECEIPTS_PER_COMMIT);
        let rows = match self.read_table(slot, inbox::TABLE_NAME, list_rows) {
            Err(error) if error.is_damage() => {
                tracing::warn!(entity = %slot.key, %error, "cannot keep the receipts of a deleted receiver");
                return Ok(None);
            }
            result => result?.unwrap_or_default(),
        };
        if rows.is_empty() {
            return Ok(None);
        }
        let entries = rows.iter().map(|(sender, row)| (create_receipt_name(slot, sender), row.encode()));
        slot.keys.lock().store_internal_values(slot, entries, self.metadata.sequence.next())?;
        Ok(Some(offset + RECEIPTS_PER_COMMIT))
    }

    pub(super) fn is_deletion_waiting(&self) -> bool {
        self.messages.pause_guard.strong_count() > 0
    }
}

/// It includes the receiver, because a fork copies the keys to another name.
fn create_receipt_name(receiver: &Slot, sender: &EntityKey) -> Vec<u8> {
    [encode_key(&receiver.key), encode_key(sender)].join(&0xff)
}

/// Returns the row of `sender` that a forced deletion has kept. `session` is `None` for a name without a database.
pub(super) fn find_kept_receipt(
    slot: &Slot,
    session: Option<&Session>,
    sender: &EntityKey,
) -> Result<Receipt, CallError> {
    match find_internal_values(slot, session, &create_receipt_name(slot, sender)) {
        // Damaged keys must not stop the messages of every new sender.
        Err(error) if error.is_damage() => Ok(None),
        values => values?.map(InboxRow::decode).transpose().map_err(CallError::from_damage),
    }
}

/// Precedes the commit that gives a database to a name with `sequence`, which is 0 unless the name was written before.
pub(crate) fn record_deleted_inbox(session: &Session, sequence: Sequence) -> rusqlite::Result<()> {
    if sequence == Sequence(0) {
        return Ok(());
    }
    inbox::create_table(session)?;
    inbox::write_header(session, InboxHeader { removal_sequence: sequence, ..inbox::read_header(session)? })
}

impl EntityState {
    /// Returns `None` if the entity can be deleted now. Its messages to itself are discarded with its outbox.
    pub fn find_unconfirmed_senders(
        &mut self,
        slot: &Slot,
        receipts: &ConfirmedReceipts,
    ) -> Result<Option<UnconfirmedSenders>, CallError> {
        let list_senders = |session: &_| inbox::list_oldest_senders(session, i64::MAX);
        let mut senders = self.read_table(slot, inbox::TABLE_NAME, list_senders)?.unwrap_or_default();
        senders.retain(|(sender, position)| {
            *sender != slot.key && receipts.positions.get(sender) != Some(position)
        });
        self.get_stored().messages.pause_guard = Arc::downgrade(&receipts.pause_guard);
        Ok((!senders.is_empty()).then_some(UnconfirmedSenders(senders)))
    }
}

impl UnconfirmedSenders {
    /// Asks the senders until all have confirmed, and then enqueues `resume`. It refuses the deletion after three quarters
    /// of the time until its deadline, so that the client learns the cause.
    pub fn confirm_receipts(
        self,
        slot: &Arc<Slot>,
        mut receipts: ConfirmedReceipts,
        responder: Responder,
        resume: impl FnOnce(&mut EntityState, &Arc<Slot>, Responder, ConfirmedReceipts) + Send + 'static,
    ) {
        let (Self(senders), receiver) = (self, slot.clone());
        let timeout = responder.deadline.saturating_duration_since(tokio::time::Instant::now()) * 3 / 4;
        slot.partition.tasks.spawn(async move {
            let wait_for_receipt = |(sender, position): (EntityKey, Position)| {
                let receiver = receiver.clone();
                async move {
                    while !receiver.has_sender_recorded(&sender, position).await {
                        tokio::time::sleep(POLL_INTERVAL).await;
                    }
                    (sender, position)
                }
            };
            let mut answers =
                stream::iter(senders.clone()).map(wait_for_receipt).buffer_unordered(MAX_CONCURRENT_REQUESTS);
            let record_answers = async {
                while let Some((sender, position)) = answers.next().await {
                    receipts.positions.insert(sender, position);
                }
            };
            _ = tokio::time::timeout(timeout, record_answers).await;
            let unconfirmed = senders.iter().find(|(sender, position)| receipts.positions.get(sender) != Some(position));
            let error = unconfirmed.map(|(sender, _)| {
                let message = format!(
                    "{sender} has not confirmed the receipts of its messages; retry, or delete the entity and keep \
                     those receipts only as long as idempotency keys (--force, or force=true)"
                );
                CallError::not_applied(ErrorCode::Unavailable, message)
            });
            let action = move |state: &mut EntityState, slot: &Arc<Slot>, responder| match error {
                Some(error) => state.send_response(slot, responder, Err(error)),
                None => resume(state, slot, responder, receipts),
            };
            receiver.enqueue(Job::ResumeDeletion(Box::new(action), responder));
        });
    }
}
