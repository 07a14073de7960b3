//! A streamed request body that can be sent again if its first recipient no longer owns the entity.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use parking_lot::Mutex;
use pindb_flow_control::{MemoryBudget, MemoryCharge};

struct Recording {
    source: Body,
    /// All that was read from `source`. `None` once that has failed, or exceeded `remaining_bytes` or `memory`.
    chunks: Option<Vec<(Bytes, MemoryCharge)>>,
    remaining_bytes: usize,
    recorded_bytes: usize,
    memory: Arc<MemoryBudget>,
    /// Only the latest attempt may read.
    attempt_count: usize,
}

impl Recording {
    fn record_chunk(&mut self, chunk: &Bytes) -> Option<()> {
        let chunks = self.chunks.as_mut()?;
        self.remaining_bytes = self.remaining_bytes.checked_sub(chunk.len())?;
        let byte_count = chunk.len() + size_of::<(Bytes, MemoryCharge)>();
        let charge = self.memory.try_charge_bytes(byte_count, self.recorded_bytes)?;
        chunks.push((pindb_runtime::detach_small_chunk(chunk.clone()), charge));
        self.recorded_bytes += chunk.len();
        Some(())
    }
}

pub(super) struct ReplayableBody(Arc<Mutex<Recording>>);

impl ReplayableBody {
    pub fn new(source: Body, max_bytes: usize, memory: Arc<MemoryBudget>) -> Self {
        let remaining_bytes = if source.size_hint().lower() > max_bytes as u64 { 0 } else { max_bytes };
        let recording = Recording {
            source,
            chunks: Some(Vec::new()),
            remaining_bytes,
            recorded_bytes: 0,
            memory,
            attempt_count: 0,
        };
        Self(Arc::new(Mutex::new(recording)))
    }

    /// Returns the body from its start, unless an earlier attempt has read a chunk that was not kept.
    pub fn begin_attempt(&self) -> Option<Body> {
        let mut recording = self.0.lock();
        let chunks: Vec<_> = recording.chunks.as_ref()?.iter().map(|(chunk, _)| chunk.clone()).collect();
        recording.attempt_count += 1;
        let (chunks, number) = (chunks.into_iter(), recording.attempt_count);
        Some(Body::new(Attempt { recording: self.0.clone(), chunks, number }))
    }
}

struct Attempt {
    recording: Arc<Mutex<Recording>>,
    /// The part that earlier attempts have read, and this one has not.
    chunks: std::vec::IntoIter<Bytes>,
    number: usize,
}

impl HttpBody for Attempt {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if let Some(chunk) = self.chunks.next() {
            return Poll::Ready(Some(Ok(Frame::data(chunk))));
        }
        let mut recording = self.recording.lock();
        if recording.attempt_count != self.number {
            return Poll::Ready(Some(Err(axum::Error::new("the request was sent to another owner"))));
        }
        let frame = ready!(Pin::new(&mut recording.source).poll_frame(context));
        let is_recorded = match &frame {
            Some(Ok(frame)) => frame.data_ref().is_none_or(|chunk| recording.record_chunk(chunk).is_some()),
            Some(Err(_)) => false,
            None => {
                recording.source = Body::empty();
                true
            }
        };
        if !is_recorded {
            recording.chunks = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        let recording = self.recording.lock();
        self.chunks.len() == 0 && recording.attempt_count == self.number && recording.source.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let replayed_bytes = self.chunks.as_slice().iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        match self.recording.lock().source.size_hint().exact() {
            Some(source_bytes) => SizeHint::with_exact(replayed_bytes + source_bytes),
            None => SizeHint::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;

    use super::*;

    #[tokio::test]
    async fn a_later_attempt_gets_the_whole_body_unless_too_much_was_read() {
        for (max_bytes, expected) in [(2, Some("abcd")), (1, None)] {
            let chunks = futures::stream::iter(["ab", "cd"].map(Ok::<_, std::io::Error>));
            let body = ReplayableBody::new(Body::from_stream(chunks), max_bytes, MemoryBudget::new(64 << 20));
            let mut first_attempt = body.begin_attempt().unwrap();
            first_attempt.frame().await.unwrap().unwrap();
            let Some(second_attempt) = body.begin_attempt() else {
                assert_eq!(expected, None);
                continue;
            };
            assert!(first_attempt.frame().await.unwrap().is_err());
            assert_eq!(second_attempt.collect().await.unwrap().to_bytes(), expected.unwrap());
        }
    }
}
