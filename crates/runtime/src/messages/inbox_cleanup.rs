//! Bounds an inbox without a clock.
//!
//! A row is deleted only after its sender has confirmed that its outbox has no message up to the row's position. Only a
//! delivery that was read before that can still repeat such a message. So a delivery from an unknown sender must prove
//! that it was read after the latest deletion, by naming a sequence that the receiver has reached since. Without that
//! proof it runs nothing, and its receipt gives the sender the sequence.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pindb_protocol::{EntityKey, Mutation};

use super::{InternalOperation, Position, inbox, outbox, send_request};
use crate::CallError;
use crate::error::SqlResult;
use crate::responder::CallResult;
use crate::slot::Slot;
use crate::state::EntityState;

/// One pass asks at most this many senders.
const MAX_PASS_COUNT: i64 = 4096;
pub(super) const MAX_CONCURRENT_REQUESTS: usize = 64;
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Slot {
    /// Follows the addition of a sender to the inbox.
    pub(super) fn limit_inbox(self: &Arc<Self>, sender_count: i64) {
        if sender_count <= self.get_host().config.max_inbox_senders
            || self.partition.messages.cleaned_receivers.lock().insert(self.key.clone(), true).is_some()
        {
            return;
        }
        let slot = self.clone();
        self.partition.tasks.spawn(async move {
            while slot.take_cleanup_request() {
                while slot.remove_oldest_senders().await.is_ok_and(|removed_count| removed_count > 0) {}
                // Senders that cannot be removed are not asked again at once.
                tokio::time::sleep(RETRY_DELAY).await;
            }
        });
    }

    /// If this returns false, the next new sender starts another task.
    fn take_cleanup_request(&self) -> bool {
        let mut receivers = self.partition.messages.cleaned_receivers.lock();
        let is_requested = receivers.insert(self.key.clone(), false) == Some(true);
        if !is_requested {
            receivers.remove(&self.key);
        }
        is_requested
    }

    /// Runs `action` as a job of the entity, and returns its result once that is confirmed.
    async fn run_inbox_job<T: serde::Serialize + serde::de::DeserializeOwned + Default>(
        self: &Arc<Self>,
        action: impl FnOnce(&mut EntityState, &Arc<Self>) -> Result<Option<T>, CallError> + Send + 'static,
    ) -> Result<T, CallError> {
        let response = self.submit_action(None, Default::default(), |state, slot, responder| {
            let result =
                action(state, slot).map(|value| state.create_json_response(&value.unwrap_or_default()));
            state.send_response(slot, responder, result);
        });
        Ok(serde_json::from_slice(&response.await?.body).expect("the job has serialized the value"))
    }

    /// Whether `sender` confirms that it has no queued message for this entity up to `position`.
    pub(super) async fn has_sender_recorded(&self, sender: &EntityKey, position: Position) -> bool {
        let operation = InternalOperation::FindQueued { receiver: self.key.clone(), position };
        let response = send_request::<bool>(self.get_host(), sender, operation).await;
        matches!(response, Ok((false, _))) || Mutation::ForgetQueuedSenders.is_active()
    }

    /// Shortens an inbox that is over its limit to three quarters of it. Returns the number of removed senders.
    async fn remove_oldest_senders(self: &Arc<Self>) -> Result<i64, CallError> {
        let limit = self.get_host().config.max_inbox_senders;
        let list_senders = move |session: &_| match inbox::read_header(session)?.sender_count - limit {
            ..=0 => Ok(Vec::new()),
            excess_count => {
                inbox::list_oldest_senders(session, (excess_count + limit / 4).min(MAX_PASS_COUNT))
            }
        };
        let senders = self
            .run_inbox_job(move |state, slot| state.read_table(slot, inbox::TABLE_NAME, list_senders))
            .await?;
        if senders.is_empty() {
            return Ok(0);
        }
        let ask_sender = |(sender, position): (EntityKey, Position)| {
            let slot = self.clone();
            async move {
                let is_removable = slot.has_sender_recorded(&sender, position).await;
                (sender, position, is_removable)
            }
        };
        let answers: Vec<_> =
            stream::iter(senders).map(ask_sender).buffered(MAX_CONCURRENT_REQUESTS).collect().await;
        self.run_inbox_job(move |state, slot| state.remove_senders(slot, &answers).map(Some)).await
    }
}

impl EntityState {
    /// Each of `answers` has a sender, a position, and whether the sender has no message up to that.
    fn remove_senders(
        &mut self,
        slot: &Arc<Slot>,
        answers: &[(EntityKey, Position, bool)],
    ) -> Result<i64, CallError> {
        let Some(mut header) = self.read_table(slot, inbox::TABLE_NAME, inbox::read_header)? else {
            return Ok(0);
        };
        self.change_tables(slot, |store| {
            let (sequence, mut removed_count) = (store.get_sequence().next(), 0);
            let session = store.begin()?;
            for (sender, position, is_removable) in answers {
                if *is_removable && inbox::delete_row(session, sender, *position).map_sql_error(session)? {
                    removed_count += 1;
                } else {
                    inbox::touch_row(session, sender, sequence).map_sql_error(session)?;
                }
            }
            if removed_count > 0 {
                (header.sender_count, header.removal_sequence) =
                    (header.sender_count - removed_count, sequence);
                inbox::write_header(session, header).map_sql_error(session)?;
            }
            Ok(removed_count)
        })
    }

    pub(super) fn find_queued_message(
        &mut self,
        slot: &Slot,
        receiver: &EntityKey,
        position: Position,
    ) -> CallResult {
        // A backup may lack the commit that has removed the message, so the receiver must keep its row.
        let mut has_message = slot.get_host().delivery_pause.is_active();
        self.read_table(slot, outbox::TABLE_NAME, |session| {
            outbox::visit_queued_messages(session, receiver, |first_message| {
                has_message |= first_message.position <= position;
                false
            })
        })?;
        Ok(self.create_json_response(&has_message))
    }
}
