//! Streamed bodies of HTTP messages.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// The unread bytes at which a pipe's writer waits. A larger chunk waits until the pipe is empty.
const PIPE_CAPACITY_BYTES: usize = 64 << 10;
/// What a chunk counts toward that, beyond its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// The least that hyper and h2 allocate for a read.
const READ_BUFFER_BYTES: usize = 8 << 10;

/// A body's chunks. It ends without an error only if the body is complete. Dropping it cancels its producer.
pub type BodyStream = BoxStream<'static, Result<Bytes, BodyError>>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct BodyError {
    pub message: String,
    /// Whether the node's request share had no space for the body's buffers.
    pub is_overloaded: bool,
}

impl BodyError {
    pub fn new(message: impl Into<String>) -> Self {
        Self { message: message.into(), is_overloaded: false }
    }

    /// The error of a body whose producer has stopped before the end.
    pub fn incomplete() -> Self {
        Self::new("the body's sender stopped before the end")
    }
}

/// Copies a small `chunk` from a socket, which would otherwise keep a whole read buffer allocated.
pub fn detach_small_chunk(chunk: Bytes) -> Bytes {
    if chunk.len() < READ_BUFFER_BYTES { Bytes::copy_from_slice(&chunk) } else { chunk }
}

enum PipeMessage {
    Chunk(Bytes, OwnedSemaphorePermit),
    End(Result<(), BodyError>),
}

/// The writing end of a pipe. The stream fails if all clones are dropped before [`BodySink::end`].
#[derive(Clone)]
pub struct BodySink {
    sender: mpsc::UnboundedSender<PipeMessage>,
    capacity: Arc<Semaphore>,
}

pub fn create_body_pipe() -> (BodySink, BodyStream) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let chunks = stream::unfold(Some(receiver), async |receiver| {
        let mut receiver = receiver?;
        match receiver.recv().await {
            Some(PipeMessage::Chunk(chunk, _permit)) => Some((Ok(chunk), Some(receiver))),
            Some(PipeMessage::End(result)) => Some((Err(result.err()?), None)),
            None => Some((Err(BodyError::incomplete()), None)),
        }
    });
    (BodySink { sender, capacity: Arc::new(Semaphore::new(PIPE_CAPACITY_BYTES)) }, chunks.fuse().boxed())
}

impl BodySink {
    /// Waits until the pipe has space for `chunk`. It fails once the stream is dropped.
    pub async fn write(&self, chunk: Bytes) -> Result<(), BodyError> {
        let permit_count = (chunk.len() + CHUNK_OVERHEAD_BYTES).min(PIPE_CAPACITY_BYTES) as u32;
        // Dropping the stream releases the permits of the unread chunks.
        let permit = self.capacity.clone().acquire_many_owned(permit_count).await;
        let message = PipeMessage::Chunk(chunk, permit.expect("the semaphore is never closed"));
        self.sender.send(message).map_err(|_| BodyError::new("the body's receiver has cancelled it"))
    }

    /// Ends the stream after the chunks so far. Only the first call has an effect.
    pub fn end(&self, result: Result<(), BodyError>) {
        _ = self.sender.send(PipeMessage::End(result));
    }

    /// Waits until the stream is dropped, or has been read to its end.
    pub async fn wait_until_closed(&self) {
        self.sender.closed().await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn writer_waits_for_the_reader_and_fails_without_one() {
        let (sink, mut stream) = create_body_pipe();
        let chunk = Bytes::from(vec![7; PIPE_CAPACITY_BYTES]);
        sink.write(chunk.clone()).await.unwrap();
        assert!(sink.write(chunk.clone()).now_or_never().is_none());
        assert_eq!(stream.next().await, Some(Ok(chunk.clone())));
        sink.write(chunk.clone()).await.unwrap();
        let (result, ()) = tokio::join!(sink.write(chunk), async { drop(stream) });
        result.unwrap_err();
        sink.wait_until_closed().await;
    }

    #[tokio::test]
    async fn only_an_explicit_end_completes_the_stream() {
        for is_ended in [false, true] {
            let (sink, stream) = create_body_pipe();
            sink.write("a".into()).await.unwrap();
            if is_ended {
                sink.end(Ok(()));
                sink.end(Err(BodyError::new("too late")));
            }
            drop(sink);
            let expected = [Ok("a".into()), Err(BodyError::incomplete())];
            assert_eq!(stream.collect::<Vec<_>>().await, expected[..if is_ended { 1 } else { 2 }]);
        }
    }
}
