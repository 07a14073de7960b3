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

impl RequestBody {
    /// Returns whether hyper has passed on the whole body, and otherwise registers `context` for that.
    fn check_received(&mut self, context: &mut Context<'_>) -> bool {
        if let Some(Poll::Ready(result)) = self.next_head.as_mut().map(|head| head.poll_unpin(context)) {
            (self.next_head, self.is_received) = (None, result.is_ok());
        }
        self.is_received
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        // This comes first, since the last chunk could otherwise arrive between the two polls.
        let is_received = self.check_received(context);
        match Pin::new(&mut self.inner).poll_frame(context) {
            Poll::Pending if is_received => Poll::Ready(None),
            // hyper fails a body that it has not ended when the connection closes, although it has passed on all data.
            Poll::Ready(Some(Err(_))) if self.check_received(context) => Poll::Ready(None),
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

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use http_body_util::{BodyExt, Empty};
    use hyper::server::conn::http1;
    use hyper_util::rt::TokioIo;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Returns whether a body ends without an error, if its client sends `ending` after the response and then closes.
    async fn is_complete_after_close(ending: &str) -> bool {
        let (mut client, socket) = tokio::io::duplex(4096);
        let (timer, (sender, mut requests)) = (HeadTimer::default(), tokio::sync::mpsc::unbounded_channel());
        let mut builder = http1::Builder::new();
        builder.timer(timer.clone());
        let service = hyper::service::service_fn(move |request| {
            sender.send(timer.wrap_request(request)).unwrap();
            std::future::ready(Ok::<_, Infallible>(hyper::Response::new(Empty::<Bytes>::new())))
        });
        let connection = tokio::spawn(builder.serve_connection(TokioIo::new(socket), service));
        client
            .write_all(b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nseat\r\n")
            .await
            .unwrap();
        assert_eq!(client.read_u8().await.unwrap(), b'H');
        let mut body = requests.recv().await.unwrap().into_body();
        assert_eq!(body.frame().await.unwrap().unwrap().into_data().unwrap(), "seat");
        client.write_all(ending.as_bytes()).await.unwrap();
        client.shutdown().await.unwrap();
        _ = connection.await.unwrap();
        body.collect().await.is_ok()
    }

    #[tokio::test]
    async fn closed_connection_fails_only_an_incomplete_body() {
        for ending in ["0\r\n\r\n", "0\r\nX-Sum: 1\r\n\r\n"] {
            assert!(is_complete_after_close(ending).await, "{ending:?}");
        }
        for ending in ["", "4\r\n", "0\r\nX-Sum: 1\r\n", "invalid\r\n"] {
            assert!(!is_complete_after_close(ending).await, "{ending:?}");
        }
    }
}
