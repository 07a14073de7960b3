//! A request's body that the server takes back when the request ends.
//!
//! JavaScript keeps an unread body until a garbage collection. It would block the next request of its HTTP/1 connection,
//! and fill the window that the streams of an HTTP/2 connection share.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use futures::StreamExt;
use parking_lot::Mutex;
use pindb_runtime::{BodyError, BodyStream};

enum State {
    Open { stream: BodyStream, waker: Waker },
    Revoked,
    Ended,
}

/// Dropping it drops the body, and fails the body's reader unless that has reached the end.
pub(super) struct BodyGuard(Arc<Mutex<State>>);

impl Drop for BodyGuard {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        if matches!(*state, State::Open { .. })
            && let State::Open { waker, .. } = std::mem::replace(&mut *state, State::Revoked)
        {
            waker.wake();
        }
    }
}

pub(super) fn create_revocable_body(stream: BodyStream) -> (BodyStream, BodyGuard) {
    let state = Arc::new(Mutex::new(State::Open { stream, waker: Waker::noop().clone() }));
    let guard = BodyGuard(state.clone());
    let poll_chunk = move |context: &mut Context<'_>| {
        let mut state = state.lock();
        let item = match &mut *state {
            State::Open { stream, waker } => {
                waker.clone_from(context.waker());
                std::task::ready!(stream.poll_next_unpin(context))
            }
            State::Revoked => Some(Err(BodyError::new("the request ended before its body was read"))),
            State::Ended => None,
        };
        if !matches!(item, Some(Ok(_))) {
            *state = State::Ended;
        }
        Poll::Ready(item)
    };
    (futures::stream::poll_fn(poll_chunk).boxed(), guard)
}

#[cfg(test)]
mod tests {
    use pindb_runtime::create_body_pipe;

    use super::*;

    #[tokio::test]
    async fn dropping_the_guard_drops_the_source_and_fails_a_waiting_reader() {
        let (sink, source) = create_body_pipe();
        let (body, guard) = create_revocable_body(source);
        sink.write("a".into()).await.unwrap();
        let reader = tokio::spawn(body.collect::<Vec<_>>());
        tokio::task::yield_now().await;
        drop(guard);
        sink.wait_until_closed().await;
        assert!(matches!(&reader.await.unwrap()[..], [Ok(chunk), Err(_)] if chunk == "a"));
    }

    #[tokio::test]
    async fn complete_body_stays_complete() {
        let (mut body, guard) = create_revocable_body(futures::stream::empty().boxed());
        assert_eq!(body.next().await, None);
        drop(guard);
        assert_eq!(body.next().await, None);
    }
}
