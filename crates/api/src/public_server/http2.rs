//! Serves a visitor's HTTP/2 connection.
//!
//! hyper reopens a stream's window when it yields a frame. So its unread frames would have to stay in h2, where each
//! keeps a whole read buffer allocated however small it is.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, Response, header};
use bytes::Bytes;
use futures::FutureExt;
use h2::server::SendResponse;
use h2::{Reason, SendStream};
use hyper::body::Body as _;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::oneshot;

use self::compact_body::{CompactBody, OpenBodies};
use self::paced_stream::PacedStream;
use self::tunnel::Tunnel;
pub(super) use self::tunnel::TunnelReceiver;
use super::{Client, PublicServer};
use crate::http_server::MAX_HEADER_BYTES;

mod compact_body;
mod paced_stream;
mod tunnel;

const MAX_CONCURRENT_STREAMS: u32 = 128;
/// The unread request body of one stream.
pub(super) const STREAM_WINDOW_BYTES: u32 = 128 << 10;
/// The streams of a connection share this.
const CONNECTION_WINDOW_BYTES: u32 = 64 * STREAM_WINDOW_BYTES;
/// The unsent data of one response.
const MAX_SEND_BUFFER_BYTES: usize = 256 << 10;

impl PublicServer {
    /// Once `shutdown` is ready, only the requests in progress are answered.
    pub(super) async fn serve_http2(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        client: Arc<Client>,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), h2::Error> {
        let (can_read, mut shutdown) = (&AtomicBool::new(true), pin!(shutdown.fuse()));
        let mut handshake = h2::server::Builder::new()
            .enable_connect_protocol()
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .max_send_buffer_size(MAX_SEND_BUFFER_BYTES)
            .handshake::<_, Bytes>(PacedStream::new(stream, can_read));
        let poll_handshake = |context: &mut Context<'_>| {
            can_read.store(true, Relaxed);
            handshake.poll_unpin(context)
        };
        let (mut session, mut bodies) = (poll_fn(poll_handshake).await?, OpenBodies::default());
        poll_fn(|context| {
            if shutdown.poll_unpin(context).is_ready() {
                session.graceful_shutdown();
            }
            can_read.store(true, Relaxed);
            while let Poll::Ready(accepted) = session.poll_accept(context) {
                let Some((request, responder)) = accepted.transpose()? else { return Poll::Ready(Ok(())) };
                let request = bodies.wrap_request(request, &self.node.memory);
                tokio::spawn(self.clone().serve_stream(request, responder, client.clone()));
            }
            bodies.compact_frames();
            Poll::Pending
        })
        .await
    }

    async fn serve_stream(
        self: Arc<Self>,
        mut request: Request<CompactBody>,
        mut responder: SendResponse<Bytes>,
        client: Arc<Client>,
    ) -> Result<(), h2::Error> {
        let tunnel = (request.method() == Method::CONNECT).then(|| {
            let (sender, receiver) = oneshot::channel();
            request.extensions_mut().insert(TunnelReceiver::new(receiver));
            (sender, std::mem::take(request.body_mut()))
        });
        let response = tokio::select! {
            biased;
            response = self.serve_request(request, client) => response,
            result = poll_fn(|context| responder.poll_reset(context)) => return result.map(drop),
        };
        let (mut head, body) = response.into_parts();
        head.headers.remove(header::TE);
        head.headers.entry(header::DATE).or_insert_with(format_date);
        let tunnel = tunnel.filter(|_| head.status.is_success());
        if tunnel.is_some() {
            head.headers.remove(header::CONTENT_LENGTH);
        } else if let Some(byte_count @ 1..) = body.size_hint().exact() {
            head.headers.entry(header::CONTENT_LENGTH).or_insert_with(|| byte_count.into());
        }
        let has_data = tunnel.is_some() || !body.is_end_stream();
        let stream = (responder.send_response(Response::from_parts(head, ()), !has_data))
            .inspect_err(|_| responder.send_reset(Reason::INTERNAL_ERROR))?;
        match tunnel {
            Some((sender, input)) => _ = sender.send(Tunnel::new(input, stream)),
            None if has_data => send_body(stream, body).await?,
            None => {}
        }
        Ok(())
    }
}

fn format_date() -> HeaderValue {
    httpdate::fmt_http_date(SystemTime::now()).try_into().expect("a date is ASCII")
}

/// Returns how many of `byte_count` bytes the client's window and the send buffer admit, which is at least 1.
fn poll_capacity(
    stream: &mut SendStream<Bytes>,
    byte_count: usize,
    context: &mut Context<'_>,
) -> Poll<Result<usize, h2::Error>> {
    stream.reserve_capacity(byte_count);
    while stream.capacity() == 0 {
        ready!(stream.poll_capacity(context)).ok_or(Reason::STREAM_CLOSED)??;
    }
    Poll::Ready(Ok(stream.capacity().min(byte_count)))
}

async fn send_body(mut stream: SendStream<Bytes>, mut body: Body) -> Result<(), h2::Error> {
    loop {
        let poll_frame = |context: &mut Context<'_>| match stream.poll_reset(context) {
            Poll::Ready(reason) => Poll::Ready(Err(h2::Error::from(reason?))),
            Poll::Pending => Pin::new(&mut body).poll_frame(context).map(Ok),
        };
        let bytes = match poll_fn(poll_frame).await? {
            Some(Ok(frame)) => frame.into_data().unwrap_or_default(),
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        };
        if body.is_end_stream() {
            return stream.send_data(bytes, true);
        }
        if !bytes.is_empty() {
            poll_fn(|context| poll_capacity(&mut stream, 1, context)).await?;
            stream.send_data(bytes, false)?;
        }
    }
}
