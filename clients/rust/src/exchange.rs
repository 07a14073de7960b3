//! One HTTP request and its response. It carries one attempt, or a batch of calls.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use http::{Response, StatusCode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use tokio::time::Instant;

use crate::connection::Http2Body;
use crate::link::Transport;
use crate::node::{Stream, UploadPermit};
use crate::outbox::{OutgoingAttempt, Progress, ReplySender};
use crate::request::{Reply, build_batch};
use crate::{Error, ErrorKind, Outcome};

pub(crate) struct Exchange {
    pub stream: Stream,
    pub transport: Transport,
    pub upload_permit: Option<UploadPermit>,
    pub progress: Arc<Progress>,
    /// Never empty.
    pub attempts: Vec<OutgoingAttempt>,
}

enum ResponseBody {
    Http2(Http2Body),
    Http1(reqwest::Response),
}

impl ResponseBody {
    async fn read_chunk(&mut self, record_activity: &impl Fn()) -> Result<Option<Bytes>, Error> {
        let chunk = match self {
            Self::Http2(body) => body.read_chunk().await?,
            Self::Http1(response) => response.chunk().await?,
        };
        record_activity();
        Ok(chunk)
    }

    async fn read_to_end(&mut self, record_activity: &impl Fn()) -> Result<Bytes, Error> {
        let first_chunk = self.read_chunk(record_activity).await?.unwrap_or_default();
        let Some(second_chunk) = self.read_chunk(record_activity).await? else { return Ok(first_chunk) };
        let mut bytes = [first_chunk, second_chunk].concat();
        while let Some(chunk) = self.read_chunk(record_activity).await? {
            bytes.extend_from_slice(&chunk);
        }
        Ok(bytes.into())
    }
}

/// The fields of a batch's line that a single call has in its response's head.
#[derive(Deserialize)]
struct LineHead {
    index: usize,
    owner_url: Option<String>,
    error: Option<LineError>,
}

#[derive(Deserialize)]
struct LineError {
    status: u16,
}

/// The attempts that have no reply yet, by their index in the request.
struct Recipients(Mutex<Vec<Option<ReplySender>>>);

impl Recipients {
    fn send_line(&self, line: Bytes) {
        let Ok(LineHead { index, owner_url, error }) = serde_json::from_slice(&line) else { return };
        let Ok(status) = StatusCode::from_u16(error.map_or(200, |error| error.status)) else { return };
        if let Some(sender) = self.0.lock().get_mut(index).and_then(Option::take) {
            _ = sender.send(Ok(Reply { status, body: line, owner_url, ..Reply::default() }));
        }
    }

    /// Completes once one attempt has been cancelled, and each other one has too or has its reply.
    async fn wait_for_cancellation(&self) {
        let (mut index, mut is_cancelled) = (0, false);
        poll_fn(|context| {
            for sender in &mut self.0.lock()[index..] {
                if let Some(sender) = sender {
                    std::task::ready!(sender.poll_closed(context));
                    is_cancelled = true;
                }
                index += 1;
            }
            // The end of an answered response is read, which keeps an HTTP/1.1 connection usable.
            if is_cancelled { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    fn send_to_all(self, result: Result<Reply, Error>) {
        let senders = Vec::from_iter(self.0.into_inner().into_iter().flatten());
        for (result, sender) in std::iter::repeat_n(result, senders.len()).zip(senders) {
            _ = sender.send(result);
        }
    }
}

impl Exchange {
    pub async fn run(self) {
        let Self { stream, transport, upload_permit, progress, attempts } = self;
        let (node, now) = (&stream.node, *progress.activity_time.lock());
        let request = match &attempts[..] {
            [attempt] => attempt.request.build_attempt(node, attempt.deadline - now),
            attempts => build_batch(node, attempts, now),
        };
        let is_batch = attempts.len() > 1;
        let recipients =
            Recipients(Mutex::new(attempts.into_iter().map(|attempt| Some(attempt.sender)).collect()));
        let receive_replies = async {
            let (head, mut body) = match transport {
                Transport::Http2(connection) => {
                    connection.send_request(request?, upload_permit).await?.map(ResponseBody::Http2)
                }
                Transport::Http1 => {
                    drop(upload_permit);
                    Box::pin(send_over_http1(&node.network.http, request?)).await?
                }
            }
            .into_parts();
            node.record_response(head.status);
            let record_activity = || {
                *progress.activity_time.lock() = Instant::now();
                node.record_response(head.status);
            };
            if is_batch && head.status == StatusCode::OK {
                read_lines(body, &record_activity, &recipients).await?;
                let message = "the response to a batch ended without the call's answer";
                return Ok(Err(Error::new(
                    ErrorKind::Connection,
                    "connection_failed",
                    message,
                    Outcome::Unknown,
                )));
            }
            let mut reply = Reply::from_response(&head, body.read_to_end(&record_activity).await?);
            reply.is_batch_refusal = is_batch
                && head.status.is_client_error()
                && !matches!(head.status, StatusCode::UNAUTHORIZED | StatusCode::TOO_MANY_REQUESTS);
            if reply.is_batch_refusal {
                stream.stop_batches();
            }
            Ok(Ok(reply))
        };
        let result = tokio::select! {
            biased;
            result = receive_replies => result,
            () = recipients.wait_for_cancellation() => return,
        };
        recipients.send_to_all(result.inspect_err(|error| stream.record_error(error)).flatten());
    }
}

async fn send_over_http1(
    client: &reqwest::Client,
    request: http::Request<Bytes>,
) -> Result<Response<ResponseBody>, Error> {
    let mut source = client.execute(request.try_into()?).await?;
    let (status, headers) = (source.status(), std::mem::take(source.headers_mut()));
    let mut response = Response::new(ResponseBody::Http1(source));
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    Ok(response)
}

/// An incomplete last line is ignored, since a proxy may have cut the response off.
async fn read_lines(
    mut body: ResponseBody,
    record_activity: &impl Fn(),
    recipients: &Recipients,
) -> Result<(), Error> {
    let (mut line_start, mut parts) = (Vec::new(), FxHashMap::<Vec<u8>, Vec<u8>>::default());
    while let Some(mut chunk) = body.read_chunk(record_activity).await? {
        while let Some(length) = chunk.iter().position(|byte| *byte == b'\n') {
            let mut line = chunk.split_to(length + 1);
            if !line_start.is_empty() {
                line_start.extend_from_slice(&line);
                line = std::mem::take(&mut line_start).into();
            }
            let Some((marker @ (b'+' | b'='), part)) = line.split_first() else {
                recipients.send_line(line);
                continue;
            };
            let mut fields = part[..part.len() - 1].splitn(2, |byte| *byte == b' ');
            let (number, text) = (fields.next().unwrap_or_default(), fields.next().unwrap_or_default());
            parts.entry(number.to_vec()).or_default().extend_from_slice(text);
            if *marker == b'=' {
                recipients.send_line(parts.remove(number).unwrap_or_default().into());
            }
        }
        line_start.extend_from_slice(&chunk);
    }
    Ok(())
}
