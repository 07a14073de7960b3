//! The connection and the buffers of a streamed response, which application code may drop unread.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use pindb_runtime::{BodyError, BodySink, BodyStream, TransferMemory, create_body_pipe, detach_small_chunk};
use rquickjs::Ctx;
use tokio::time::timeout;

use super::{ConnectionPermits, create_timeout_error};

/// The unread part of one HTTP/2 response. hyper's read buffer for HTTP/1.1 grows to a similar size.
pub(super) const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// That, the pipe and the chunk that waits for it.
const BUFFER_BYTES: usize = 384 << 10;
/// While the request share has no space for another response's buffers, one that is unread for this long is dropped.
const SHORT_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A garbage collection runs once an isolate's open responses have doubled and grown by this many.
const COLLECTION_MARGIN: usize = 8;

/// Counts an isolate's streamed responses, whose memory and sockets the garbage collector does not see.
#[derive(Default)]
pub(super) struct OpenResponses {
    /// Each open response holds a clone.
    token: Arc<()>,
    /// The lowest count since the last collection.
    min_count: Cell<usize>,
}

/// Counts a response as open, from the moment that it has a stream.
pub(super) struct ResponseCounter(std::sync::Weak<()>);

impl OpenResponses {
    /// First closes the unreachable responses, if they may be many.
    pub fn create_counter(&self, ctx: &Ctx<'_>) -> ResponseCounter {
        let count_responses = || Arc::strong_count(&self.token) - 1;
        if count_responses() >= 2 * self.min_count.get() + COLLECTION_MARGIN {
            ctx.run_gc();
            self.min_count.set(usize::MAX);
        }
        self.min_count.set(self.min_count.get().min(count_responses()));
        ResponseCounter(Arc::downgrade(&self.token))
    }
}

/// Moves a response's chunks into a pipe. It holds the connection until the body ends or the pipe is dropped.
pub(super) struct ChunkForwarder {
    pub chunk_timeout: Duration,
    /// Empty until the buffers fill, which those of a short or slow response never do.
    pub buffer_memory: TransferMemory,
    pub _permits: ConnectionPermits,
}

impl ChunkForwarder {
    pub fn start(
        mut self,
        chunks: BodyStream,
        is_large: bool,
        counter: ResponseCounter,
    ) -> Result<BodyStream, BodyError> {
        if is_large {
            reserve_buffers(&mut self.buffer_memory)?;
        }
        let ((sink, stream), token) = (create_body_pipe(), counter.0.upgrade());
        tokio::spawn(self.forward_chunks(chunks, sink));
        Ok(stream.inspect(move |_| _ = &token).boxed())
    }

    /// The timeout also closes the connection of a response that the application holds but does not read.
    async fn forward_chunks(mut self, chunks: BodyStream, sink: BodySink) {
        let (mut chunks, chunk_timeout) =
            (pin!(chunks.take_until(sink.wait_until_closed())), self.chunk_timeout);
        let result = loop {
            let forward_chunk = async {
                let Some(chunk) = chunks.next().await else { return Ok(false) };
                self.write_chunk(&sink, detach_small_chunk(chunk?)).await.map(|()| true)
            };
            match timeout(chunk_timeout, forward_chunk).await {
                Ok(Ok(true)) => {}
                Ok(result) => break result.map(drop),
                Err(_) => break Err(create_timeout_error(chunk_timeout)),
            }
        };
        sink.end(result);
    }

    async fn write_chunk(&mut self, sink: &BodySink, chunk: Bytes) -> Result<(), BodyError> {
        let mut write = pin!(sink.write(chunk));
        if let Some(result) = tokio::task::unconstrained(&mut write).now_or_never() {
            return result;
        }
        if self.buffer_memory.is_empty() {
            reserve_buffers(&mut self.buffer_memory)?;
        }
        loop {
            match timeout(SHORT_STALL_TIMEOUT, &mut write).await {
                Ok(result) => return result,
                Err(_) => reserve_buffers(&mut self.buffer_memory.create_sibling())?,
            }
        }
    }
}

fn reserve_buffers(memory: &mut TransferMemory) -> Result<(), BodyError> {
    memory.reserve_bytes(BUFFER_BYTES).map_err(|refusal| BodyError {
        message: format!("the response was dropped, because {}", refusal.message),
        is_overloaded: true,
    })
}
