//! Reads a stream that a node has exported. That may be this node.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use pindb_protocol::{NodeId, decode_versioned};
use pindb_runtime::{BodyError, BodyStream};
use pindb_transport::{Lane, RequestError, Service};
use tokio::sync::oneshot;

use super::exports::Exports;
use super::{Batch, MESSAGE_VERSION, Message, POLL_TIMEOUT};

const READ_TIMEOUT: Duration = POLL_TIMEOUT.saturating_mul(2);

/// Dropping it before the stream's end cancels the stream.
struct Reader {
    exports: Arc<Exports>,
    node_id: NodeId,
    stream_id: u64,
    batch_index: u64,
    has_ended: bool,
}

impl Reader {
    fn is_local(&self) -> bool {
        self.node_id == self.exports.context.instance.node_id
    }

    async fn read_batch(&mut self) -> Result<Batch, String> {
        let message = Message::Read { stream_id: self.stream_id, batch_index: self.batch_index };
        let reply = if self.is_local() {
            let (sender, receiver) = oneshot::channel();
            self.exports.handle_message(message, Some(Box::new(|reply| drop(sender.send(reply)))));
            receiver.await.map_err(|_| RequestError::NoReply)
        } else {
            let network = &self.exports.context.network;
            network
                .request(&self.node_id, Service::Streams, Lane::Streams, message.encode(), READ_TIMEOUT)
                .await
        };
        let reply = reply.map_err(|error| format!("the stream's source was lost: {error}"))?;
        let batch: Batch = decode_versioned(MESSAGE_VERSION, &reply).map_err(|error| error.to_string())?;
        (self.batch_index, self.has_ended) = (self.batch_index + 1, batch.end.is_some());
        Ok(batch)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if self.has_ended {
            return;
        }
        if self.is_local() {
            self.exports.cancel_stream(self.stream_id);
        } else {
            let payload = Message::Cancel { stream_id: self.stream_id }.encode();
            self.exports.context.network.send(&self.node_id, Service::Streams, Lane::Streams, payload);
        }
    }
}

pub(super) fn import_stream(exports: Arc<Exports>, node_id: NodeId, stream_id: u64) -> BodyStream {
    let reader = Reader { exports, node_id, stream_id, batch_index: 0, has_ended: false };
    let read_items = |reader: Option<Reader>| async move {
        let mut reader = reader?;
        let batch = reader.read_batch().await;
        let Batch { chunks, end } =
            batch.unwrap_or_else(|error| Batch { chunks: Vec::new(), end: Some(Err(error)) });
        let next_reader = end.is_none().then_some(reader);
        let failure = end.and_then(Result::err).map(|message| Err(BodyError::new(message)));
        Some((futures::stream::iter(chunks.into_iter().map(Ok).chain(failure)), next_reader))
    };
    futures::stream::unfold(Some(reader), read_items).flatten().boxed()
}
