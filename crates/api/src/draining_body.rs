//! A request body that is read to its end even if the request is refused first.
//!
//! Closing a socket with unread data resets it, and a client that is still sending never sees the response.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use hyper::{Request, header};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// The body of a request in either version of HTTP.
pub(crate) trait ClientBody:
    Body<Data = Bytes, Error: std::error::Error + Send + Sync> + Unpin + Send + 'static
{
}

impl<B: Body<Data = Bytes, Error: std::error::Error + Send + Sync> + Unpin + Send + 'static> ClientBody
    for B
{
}

pub(crate) struct DrainingBody<B: ClientBody> {
    /// `None` once the body has ended or failed.
    inner: Option<B>,
    /// Whether the client waits for `100 Continue`, which the first read sends.
    is_withheld: bool,
}

impl<B: ClientBody> DrainingBody<B> {
    pub fn from_request(request: Request<B>) -> Self {
        Self::wrap_request(request).into_body()
    }

    pub fn wrap_request(request: Request<B>) -> Request<Self> {
        let is_withheld = request.headers().contains_key(header::EXPECT);
        request.map(|body| Self { inner: Some(body), is_withheld })
    }
}

impl<B: ClientBody> Body for DrainingBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        self.is_withheld = false;
        let Some(inner) = &mut self.inner else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(&mut *inner).poll_frame(context));
        // hyper's HTTP/1 server reports no end after the last frame if the response is already complete.
        if !matches!(&frame, Some(Ok(frame)) if frame.is_data()) || inner.is_end_stream() {
            self.inner = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.inner.as_ref().is_none_or(B::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.as_ref().map_or(SizeHint::with_exact(0), B::size_hint)
    }
}

impl<B: ClientBody> Drop for DrainingBody<B> {
    fn drop(&mut self) {
        if let Some(mut body) = self.inner.take_if(|body| !self.is_withheld && !body.is_end_stream())
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let drain_body = async move { while let Some(Ok(_)) = body.frame().await {} };
            runtime.spawn(tokio::time::timeout(DRAIN_TIMEOUT, drain_body));
        }
    }
}
