//! The sender's side of one delivery: its requests, and what their responses say about each message.

use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::{EntityKey, ProtocolVersion, Sequence};

use super::inbox::RunState;
use super::receiving::STILL_RUNNING_MESSAGE;
use super::{
    Delivery, InternalOperation, Message, Origin, Position, Receipt, Version4Delivery, send_request,
};
use crate::host::Host;
use crate::{CallError, ErrorCode, Operation, Outcome, TransferMemory};

const INTERRUPTION_MESSAGE: &str = "the run failed or was interrupted after it may have had an effect";
const MIN_SETTLE_DELAY: Duration = Duration::from_millis(8);
const MAX_SETTLE_DELAY: Duration = Duration::from_secs(1);

/// The first queued messages of one receiver.
pub(super) struct Batch {
    pub receiver: EntityKey,
    pub origin: Origin,
    pub messages: Arc<[Message]>,
    /// The used fraction of the sender's backlog limit.
    pub sender_fill: f64,
    /// Whether the sender only asks which of `messages` an earlier delivery has run.
    pub is_receipt_request: bool,
    pub _memory: TransferMemory,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FailureKind {
    /// The run has had no effect, and a late copy of the delivery can still run the message.
    NotRecorded,
    /// The run has had no effect, and the message cannot run at its position any more.
    Skipped,
    /// The run may have had an effect.
    Unfinished,
}

pub(super) struct Failure {
    pub index: i64,
    pub method: String,
    pub kind: FailureKind,
    pub error: String,
}

pub(super) struct DeliveryReport {
    pub receiver: EntityKey,
    pub is_receipt_request: bool,
    pub message_count: usize,
    pub delivered_count: usize,
    pub last_delivered_index: Option<i64>,
    /// That of the message after the delivered ones.
    pub failure: Option<Failure>,
    /// The sequence of the receipt, or why there is none.
    pub receiver_sequence: Result<Sequence, CallError>,
}

/// Whether the receiver has started a message, and the delivery has then passed its deadline.
fn is_unanswered_run(error: &CallError) -> bool {
    error.outcome == Outcome::Unknown && error.code == ErrorCode::DeadlineExceeded
}

impl Batch {
    pub async fn deliver(&self, host: &Host) -> DeliveryReport {
        if self.is_receipt_request {
            return self.create_report(self.settle(host, None).await, None);
        }
        let (origin, messages) = (self.origin.clone(), self.messages.clone());
        let operation = match (host.get_cluster_version)() >= ProtocolVersion::V5 {
            true => Operation::Deliver(Box::new(Delivery::new(origin, messages, self.sender_fill))),
            false => Operation::DeliverVersion4(Box::new(Version4Delivery { origin, messages })),
        };
        let error = match send_request(host, &self.receiver, operation).await {
            Err(error) if !error.is_transient() || is_unanswered_run(&error) => error,
            response => return self.create_report(response, None),
        };
        // An error does not pass the receiver's output gate on every path, so it cannot tell which messages have run.
        let response = self.settle(host, None).await;
        if error.is_transient() {
            // The run without an answer may be one that has finished since.
            let report = self.create_report(response.clone(), None);
            if report.delivered_count > 0 || report.receiver_sequence.is_err() {
                return report;
            }
        }
        let report = self.create_report(response, Some(&error));
        let Some(Failure { kind: FailureKind::NotRecorded, .. }) = report.failure else { return report };
        let message = &self.messages[report.delivered_count];
        if message.is_timer
            && let Ok(response) = self.settle(host, Some(message.position)).await
        {
            return self.create_report(Ok(response), Some(&error));
        }
        report
    }

    /// Waits for the end of a message that is still running.
    async fn settle(
        &self,
        host: &Host,
        skipped_position: Option<Position>,
    ) -> Result<(Receipt, Sequence), CallError> {
        let operation = InternalOperation::Settle { origin: self.origin.clone(), skipped_position };
        let mut delay = MIN_SETTLE_DELAY;
        loop {
            match send_request(host, &self.receiver, operation.clone()).await {
                Err(error) if error.message == STILL_RUNNING_MESSAGE => tokio::time::sleep(delay).await,
                response => return response,
            }
            delay = (2 * delay).min(MAX_SETTLE_DELAY);
        }
    }

    /// `error` is that of the first message that the receipt in `response` does not show as finished.
    fn create_report(
        &self,
        response: Result<(Receipt, Sequence), CallError>,
        error: Option<&CallError>,
    ) -> DeliveryReport {
        let row = response.as_ref().ok().and_then(|(receipt, _)| *receipt);
        // A receiver passes a failed message only in a delivery that was read after the outbox had recorded the failure.
        let delivered_count = self.messages.partition_point(|message| {
            row.is_some_and(|row| {
                message.position < row.position
                    || (message.position == row.position && row.state == RunState::Finished)
            })
        });
        let failure = self.messages.get(delivered_count).and_then(|message| {
            let kind = match row.filter(|row| row.position == message.position).map(|row| row.state) {
                Some(RunState::Skipped) => FailureKind::Skipped,
                Some(_) => FailureKind::Unfinished,
                None if error.is_some() && !response.as_ref().is_err_and(CallError::is_transient) => {
                    FailureKind::NotRecorded
                }
                None => return None,
            };
            let error = match (error, kind) {
                (Some(error), _) => error.to_string(),
                (None, FailureKind::Skipped) => "the run failed without an effect".into(),
                (None, _) => INTERRUPTION_MESSAGE.into(),
            };
            Some(Failure { index: message.position.index, method: message.method.clone(), kind, error })
        });
        DeliveryReport {
            receiver: self.receiver.clone(),
            is_receipt_request: self.is_receipt_request,
            message_count: self.messages.len(),
            delivered_count,
            last_delivered_index: self.messages[..delivered_count]
                .last()
                .map(|message| message.position.index),
            failure,
            receiver_sequence: response.map(|(_, sequence)| sequence),
        }
    }
}
