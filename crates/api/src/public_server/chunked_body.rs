//! The end of a chunked HTTP/1.1 request that has trailers.
//!
//! If the response precedes the trailers, hyper ends that body only at the connection's next request. It starts the timer
//! for that request's head once it has passed on the whole body, so [`HeadTimer`] reports the end instead.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::rt::{Sleep, Timer};
use hyper::{Request, header};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The HTTP/1 timer of one connection. It never expires.
#[derive(Clone, Default)]
pub(super) struct HeadTimer(Arc<Mutex<Option<oneshot::Sender<()>>>>);

struct EndlessSleep;

impl Future for EndlessSleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }
}

impl Sleep for EndlessSleep {}

impl Timer for HeadTimer {
    fn sleep(&self, _: Duration) -> Pin<Box<dyn Sleep>> {
        Box::pin(EndlessSleep)
    }

    fn sleep_until(&self, _: Instant) -> Pin<Box<dyn Sleep>> {
        if let Some(sender) = self.0.lock().take() {
            _ = sender.send(());
        }
        Box::pin(EndlessSleep)
    }
}

impl HeadTimer {
    pub fn wrap_request(&self, request: Request<Incoming>) -> Request<RequestBody> {
        let next_head = request.headers().contains_key(header::TRANSFER_ENCODING).then(|| {
            let (sender, receiver) = oneshot::channel();
            *self.0.lock() = Some(sender);
            receiver
        });
        request.map(|inner| RequestBody { inner, next_head, is_received: false })
    }
}

pub(super) struct RequestBody {
    inner: Incoming,
    /// It fails if the connection ends first, and `inner` then reports whether the body is complete.
    next_head: Option<oneshot::Receiver<()>>,
    is_received: bool,
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        // This comes first, since the last chunk could otherwise arrive between the two polls.
        if let Some(Poll::Ready(result)) = self.next_head.as_mut().map(|head| head.poll_unpin(context)) {
            (self.next_head, self.is_received) = (None, result.is_ok());
        }
        match Pin::new(&mut self.inner).poll_frame(context) {
            Poll::Pending if self.is_received => Poll::Ready(None),
            frame => frame,
        }
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}
