//! Reads a stream that a node has exported. That may be this node.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use pindb_protocol::{NodeId, ProtocolVersion, decode_versioned};
use pindb_runtime::{BodyError, BodyStream};
use pindb_transport::{Lane, RequestError, Service};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::exports::{Exports, MAX_BATCH_BYTES};
use super::{Batch, MAX_CHUNK_BYTES, MESSAGE_VERSION, Message, POLL_TIMEOUT, count_chunk_bytes};

const READ_TIMEOUT: Duration = POLL_TIMEOUT.saturating_mul(2);
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// When a reader renews its lease between two batches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Renewal {
    /// After each interval in which a chunk was read. JavaScript keeps an unread body until a garbage collection.
    WhileRead,
    UntilDropped,
}

/// Dropping it before the stream's end cancels the stream.
struct Reader {
    exports: Arc<Exports>,
    node_id: NodeId,
    stream_id: u64,
    batch_index: u64,
    has_ended: bool,
    /// Whether the latest batch was so large that more may be ready. An idle stream thus reserves no memory.
    is_busy: bool,
    renewal: Renewal,
    /// False during the read of a batch, which holds the lease itself.
    needs_renewal: Arc<AtomicBool>,
    renewal_task: Option<AbortOnDropHandle<Option<()>>>,
}

fn send_message(exports: &Exports, node_id: &NodeId, message: Message) {
    if *node_id == exports.context.instance.node_id {
        exports.handle_message(message, None);
    } else {
        exports.context.network.send(node_id, Service::Streams, Lane::Streams, message.encode());
    }
}

impl Reader {
    fn is_local(&self) -> bool {
        self.node_id == self.exports.context.instance.node_id
    }

    fn start_renewals(&mut self) {
        if self.renewal_task.is_some() {
            return;
        }
        let (exports, node_id, needs_renewal) =
            (self.exports.clone(), self.node_id.clone(), self.needs_renewal.clone());
        let (stream_id, is_repeated) = (self.stream_id, self.renewal == Renewal::UntilDropped);
        let task = self.exports.context.tasks.select_call_scope().spawn(async move {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                if needs_renewal.fetch_and(is_repeated, Relaxed)
                    && exports.context.network.accepted_peers().get_cluster_version() >= ProtocolVersion::V5
                {
                    send_message(&exports, &node_id, Message::Renew { stream_id });
                }
            }
        });
        self.renewal_task = Some(AbortOnDropHandle::new(task));
    }

    async fn read_batch(&mut self) -> Result<Batch, String> {
        self.needs_renewal.store(false, Relaxed);
        let (stream_id, batch_index, memory) = (self.stream_id, self.batch_index, &self.exports.memory);
        let reservation = (self.is_busy && memory.has_spare_space(MAX_BATCH_BYTES))
            .then(|| memory.charge_bytes(MAX_BATCH_BYTES));
        let version = self.exports.context.network.accepted_peers().get_cluster_version();
        let message = match reservation {
            None if version >= ProtocolVersion::V5 => Message::ReadSmallBatch { stream_id, batch_index },
            _ => Message::Read { stream_id, batch_index },
        };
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
        self.is_busy = count_chunk_bytes(&batch.chunks) >= MAX_CHUNK_BYTES / 2;
        if !self.has_ended {
            self.start_renewals();
        }
        Ok(batch)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if !self.has_ended {
            send_message(&self.exports, &self.node_id, Message::Cancel { stream_id: self.stream_id });
        }
    }
}

pub(super) fn import_stream(
    exports: Arc<Exports>,
    node_id: NodeId,
    stream_id: u64,
    renewal: Renewal,
) -> BodyStream {
    let needs_renewal = Arc::new(AtomicBool::new(true));
    let mut reader = Reader {
        exports,
        node_id,
        stream_id,
        batch_index: 0,
        has_ended: false,
        is_busy: false,
        renewal,
        needs_renewal: needs_renewal.clone(),
        renewal_task: None,
    };
    if renewal == Renewal::UntilDropped {
        reader.start_renewals();
    }
    let read_items = |reader: Option<Reader>| async move {
        let mut reader = reader?;
        let batch = reader.read_batch().await;
        let Batch { chunks, end } =
            batch.unwrap_or_else(|error| Batch { chunks: Vec::new(), end: Some(Err(error)) });
        let charge = reader.exports.memory.charge_bytes(count_chunk_bytes(&chunks));
        let next_reader = end.is_none().then_some(reader);
        let failure = end.and_then(Result::err).map(|message| Err(BodyError::new(message)));
        // The chunks may share one allocation, so the charge lasts until the next batch is requested.
        let items = chunks.into_iter().map(Ok).chain(failure).inspect(move |_| _ = &charge);
        Some((futures::stream::iter(items), next_reader))
    };
    let chunks = futures::stream::unfold(Some(reader), read_items).flatten();
    chunks.inspect(move |_| needs_renewal.store(true, Relaxed)).boxed()
}
