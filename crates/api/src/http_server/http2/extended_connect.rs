//! WebSockets over HTTP/2 (RFC 8441).
//!
//! Each stream becomes an HTTP/1.1 upgrade on a connection in memory, so routes and forwarding know one handshake.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, Response, StatusCode, Uri, Version, header};
use bytes::Bytes;
use futures::StreamExt;
use h2::RecvStream;
use h2::ext::Protocol;
use h2::server::SendResponse;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_util::io::ReaderStream;

use super::send_body;
use crate::http_server::HttpServer;
use crate::http_server::admission::Account;
use crate::http_server::connection::Connection;

const BUFFER_BYTES: usize = 16 << 10;
/// A peer may close a connection on which many DATA frames below this size are unread, as the h2 crate does.
const SMALL_FRAME_BYTES: usize = 256;
const SMALL_FRAME_INTERVAL: Duration = Duration::from_millis(1);
/// RFC 8441 has no key, and the accept value that this one yields is removed.
const HANDSHAKE_KEY: HeaderValue = HeaderValue::from_static("AAAAAAAAAAAAAAAAAAAAAA==");

/// The connection in memory has buffers, and each of its two ends copies the request's `head_bytes`.
pub(super) fn estimate_handshake_bytes(head_bytes: usize) -> usize {
    2 * BUFFER_BYTES + 3 * head_bytes
}

fn convert_request(request: Request<()>) -> anyhow::Result<Request<Body>> {
    let (mut parts, ()) = request.into_parts();
    let protocol = parts.extensions.remove::<Protocol>().expect("the caller checks for the protocol");
    if let Some(authority) = parts.uri.authority() {
        parts.headers.insert(header::HOST, authority.as_str().parse()?);
    }
    parts.headers.remove(header::CONTENT_LENGTH);
    parts.headers.insert(header::CONNECTION, HeaderValue::from_static("upgrade"));
    parts.headers.insert(header::UPGRADE, protocol.as_str().parse()?);
    parts.headers.insert(header::SEC_WEBSOCKET_KEY, HANDSHAKE_KEY);
    parts.uri = parts.uri.path_and_query().cloned().map_or_else(Uri::default, Uri::from);
    (parts.method, parts.version) = (Method::GET, Version::HTTP_11);
    Ok(Request::from_parts(parts, Body::empty()))
}

/// Any status from 200 to 299 would tell the client that the WebSocket is open.
fn convert_status(status: StatusCode) -> StatusCode {
    match status {
        StatusCode::SWITCHING_PROTOCOLS => StatusCode::OK,
        _ if status.is_success() => StatusCode::BAD_REQUEST,
        _ => status,
    }
}

async fn copy_input(mut input: RecvStream, mut socket: impl AsyncWrite + Unpin) -> anyhow::Result<()> {
    while let Some(bytes) = input.data().await.transpose()? {
        // The route may have closed its end, while its last frames are still to be sent.
        _ = socket.write_all(&bytes).await;
        input.flow_control().release_capacity(bytes.len())?;
    }
    _ = socket.shutdown().await;
    Ok(())
}

/// The output that follows a small chunk accumulates for a moment, so a burst of small messages shares frames.
fn read_output(socket: impl AsyncRead + Send + Unpin + 'static) -> Body {
    let chunks = ReaderStream::with_capacity(socket, BUFFER_BYTES);
    Body::from_stream(futures::stream::unfold((chunks, false), async |(mut chunks, was_small)| {
        if was_small {
            tokio::time::sleep(SMALL_FRAME_INTERVAL).await;
        }
        let chunk = chunks.next().await?;
        let is_small = chunk.as_ref().is_ok_and(|bytes| bytes.len() < SMALL_FRAME_BYTES);
        Some((chunk, (chunks, is_small)))
    }))
}

impl HttpServer {
    /// `handshake_charge` is dropped once the WebSocket is open, since it then has a permit and memory of its own.
    pub(super) async fn serve_extended_connect(
        &self,
        request: Request<RecvStream>,
        mut responder: SendResponse<Bytes>,
        connection: &Arc<Connection>,
        account: &Arc<Account>,
        handshake_charge: impl Send,
    ) -> anyhow::Result<()> {
        let (parts, input) = request.into_parts();
        let (client_half, server_half) = tokio::io::duplex(BUFFER_BYTES);
        let (mut sender, session) = hyper::client::conn::http1::handshake(TokioIo::new(client_half)).await?;
        let exchange = async move {
            let mut response = sender.send_request(convert_request(Request::from_parts(parts, ()))?).await?;
            let mut head = Response::new(());
            *head.status_mut() = convert_status(response.status());
            *head.headers_mut() = std::mem::take(response.headers_mut());
            for name in
                [header::CONNECTION, header::UPGRADE, header::TRANSFER_ENCODING, header::SEC_WEBSOCKET_ACCEPT]
            {
                head.headers_mut().remove(name);
            }
            let output = responder.send_response(head, false)?;
            if response.status() != StatusCode::SWITCHING_PROTOCOLS {
                return Ok(send_body(output, Body::new(response.into_body()), account, None).await?);
            }
            drop(handshake_charge);
            let (reader, writer) = tokio::io::split(TokioIo::new(hyper::upgrade::on(response).await?));
            tokio::select! {
                result = send_body(output, read_output(reader), account, None) => Ok(result?),
                Err(error) = copy_input(input, writer) => Err(error),
            }
        };
        let sessions = async {
            _ = tokio::join!(self.serve_http1(server_half, connection), session.with_upgrades());
            std::future::pending().await
        };
        tokio::select! {
            result = exchange => result,
            result = sessions => result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_of_small_messages_shares_a_frame_after_its_first_message() {
        let (mut writer, reader) = tokio::io::duplex(BUFFER_BYTES);
        let write_messages = async move {
            for _ in 0..1000 {
                writer.write_all(b"\x81\x01x").await.unwrap();
                tokio::task::yield_now().await;
            }
        };
        let sizes =
            read_output(reader).into_data_stream().map(|chunk| chunk.unwrap().len()).collect::<Vec<_>>();
        assert_eq!(tokio::join!(write_messages, sizes).1, [3, 2997]);
    }
}
