//! Carries streams between nodes: the bodies of `stub.fetch`, and the WebSockets between the Worker and entities.
//!
//! A stream stays on the node that exports it, and its one reader pulls batches. So a slow reader slows the source, and
//! a node that fails leaves nothing behind but a lease that expires.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use pindb_protocol::{EntityKey, NodeId, NodeInstance, ProtocolVersion, decode_versioned, encode_versioned};
use pindb_runtime::{BodyError, BodyStream, CallError, StreamRouter, WebSocketConnection, create_body_pipe};
use pindb_transport::{Responder, Service};
use serde::{Deserialize, Serialize};

use self::exports::Exports;
use self::imports::{Renewal, import_stream};
use self::web_sockets::{OpenRequest, answer_open_request, open_web_socket};
use crate::node::Node;

mod exports;
mod imports;
#[cfg(test)]
mod tests;
mod web_sockets;

const MESSAGE_VERSION: u8 = 1;
/// A read of an idle stream is answered with an empty batch after this long, which shows that both nodes are alive.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);
/// A watch that is dropped within this time reads nothing from the other node.
const WATCH_DELAY: Duration = Duration::from_millis(20);
/// A body's chunks are split to this size, which is also that of a small batch.
const MAX_CHUNK_BYTES: usize = 64 << 10;
/// The memory of a chunk besides its data.
const CHUNK_OVERHEAD_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
enum Message {
    /// `batch_index` makes a second reader, or a read after a lost reply, fail instead of skipping data.
    Read {
        stream_id: u64,
        batch_index: u64,
    },
    Cancel {
        stream_id: u64,
    },
    OpenWebSocket(OpenRequest),
    /// Extends the lease of a stream whose reader is still consuming a batch. It requires `ProtocolVersion::V5`.
    Renew {
        stream_id: u64,
    },
    /// Like `Read`, for at most `MAX_CHUNK_BYTES` or one chunk. It requires `ProtocolVersion::V5`.
    ReadSmallBatch {
        stream_id: u64,
        batch_index: u64,
    },
}

impl Message {
    fn encode(&self) -> Bytes {
        encode_versioned(MESSAGE_VERSION, self)
    }
}

/// The reply to [`Message::Read`].
#[derive(Default, Serialize, Deserialize)]
struct Batch {
    chunks: Vec<Bytes>,
    end: Option<Result<(), String>>,
}

/// The memory of `chunks`.
fn count_chunk_bytes<'a>(chunks: impl IntoIterator<Item = &'a Bytes>) -> usize {
    chunks.into_iter().map(|chunk| CHUNK_OVERHEAD_BYTES + chunk.len()).sum()
}

pub(crate) struct Streams {
    node: Weak<Node>,
    exports: Arc<Exports>,
}

impl Streams {
    pub fn start(node: &Arc<Node>) {
        let Some(runtime) = &node.runtime else { return };
        let exports = Exports::new(node.context.clone(), node.memory.clone());
        runtime.set_stream_router(Arc::new(Self { node: Arc::downgrade(node), exports: exports.clone() }));
        let receiver = node.clone();
        let handler = move |sender: &NodeInstance, payload: Bytes, responder: Option<Responder>| match (
            decode_versioned(MESSAGE_VERSION, &payload),
            responder,
        ) {
            (Ok(Message::OpenWebSocket(request)), Some(responder)) => {
                let (node, exports, sender) = (receiver.clone(), exports.clone(), sender.node_id.clone());
                tokio::spawn(answer_open_request(node, exports, sender, request, responder));
            }
            (Ok(message), responder) => exports.handle_message(message, responder),
            (Err(error), _) => tracing::warn!(%error, "cannot decode a stream message"),
        };
        node.context.network.register_handler(Service::Streams, Arc::new(handler));
    }
}

fn split_chunks(body: BodyStream) -> BodyStream {
    let split_chunk = |item: Result<Bytes, BodyError>| match item {
        Ok(chunk) => chunk.chunks(MAX_CHUNK_BYTES).map(|part| Ok(chunk.slice_ref(part))).collect(),
        Err(error) => vec![Err(error)],
    };
    body.map(split_chunk).flat_map(futures::stream::iter).boxed()
}

impl StreamRouter for Streams {
    fn export_body(&self, body: BodyStream) -> String {
        let stream_id = self.exports.export_stream(split_chunks(body));
        format!("{stream_id}@{}", self.exports.context.instance.node_id)
    }

    fn import_body(&self, handle: &str) -> BodyStream {
        let (stream_id, node_id) = handle.split_once('@').unwrap_or_default();
        match stream_id.parse() {
            Ok(stream_id) => {
                import_stream(self.exports.clone(), NodeId::from(node_id), stream_id, Renewal::WhileRead)
            }
            Err(_) => futures::stream::iter([Err(BodyError::new("the body's handle is invalid"))]).boxed(),
        }
    }

    fn watch_body_end(&self, handle: &str) -> BodyStream {
        let (sink, stream) = create_body_pipe();
        let (router, handle) = (Self { node: Weak::new(), exports: self.exports.clone() }, handle.to_owned());
        self.exports.context.tasks.select_call_scope().spawn(async move {
            let read_end = async {
                tokio::time::sleep(WATCH_DELAY).await;
                router.import_body(&handle).next().await
            };
            tokio::select! {
                () = sink.wait_until_closed() => {}
                item = read_end => if item.is_none() {
                    _ = sink.write(Bytes::from_static(&[0])).await;
                },
            }
        });
        stream
    }

    fn get_cluster_version(&self) -> ProtocolVersion {
        self.exports.context.network.accepted_peers().get_cluster_version()
    }

    fn open_web_socket(
        &self,
        key: EntityKey,
        url: String,
        headers: Vec<(String, String)>,
    ) -> BoxFuture<'static, Result<WebSocketConnection, CallError>> {
        let node = self.node.upgrade().expect("the message handler keeps the node");
        Box::pin(open_web_socket(node, self.exports.clone(), key, url, headers))
    }
}
