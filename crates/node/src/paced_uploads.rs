//! Spreads the bodies of background uploads over time.
//!
//! An upload of megabytes at the link's full rate fills the host's transmit queue, in which appends and responses
//! then wait. See journal/archive-interference.md.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService, ReqwestConnector,
};
use pindb_executor::CLUSTER_RESOLVER;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::time::MissedTickBehavior;

const CHUNK_INTERVAL: Duration = Duration::from_millis(2);
/// A host's write rate grows with its cores. This is 24 MB/s for each.
const CHUNK_BYTES_PER_CORE: usize = 48 << 10;
/// A layer is larger than a segment, and no move waits for it, so it is sent at a quarter of that rate.
const LAYER_CHUNK_INTERVAL: Duration = Duration::from_millis(8);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug)]
pub(crate) struct PacedConnector;

impl HttpConnector for PacedConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let builder = reqwest::Client::builder().http1_only().connect_timeout(CONNECT_TIMEOUT);
        let upload_client = builder
            .dns_resolver(UploadResolver)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build()
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(PacedClient {
            default_client: ReqwestConnector::default().connect(options)?,
            upload_client,
            chunk_bytes: CHUNK_BYTES_PER_CORE * pindb_executor::count_cores(),
        }))
    }
}

struct UploadResolver;

impl Resolve for UploadResolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            Ok(Box::new(CLUSTER_RESOLVER.resolve_host(name.as_str()).await?.into_iter()) as Addrs)
        })
    }
}

#[derive(Debug)]
struct PacedClient {
    default_client: HttpClient,
    /// The requests of `object_store` cannot have a streamed body.
    upload_client: reqwest::Client,
    chunk_bytes: usize,
}

#[async_trait::async_trait]
impl HttpService for PacedClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let content_bytes = request.body().content_length();
        if content_bytes <= self.chunk_bytes {
            return self.default_client.execute(request).await;
        }
        let (mut parts, body) = request.into_parts();
        // S3 refuses the chunked transfer encoding that a stream of unknown length would get.
        parts.headers.insert(reqwest::header::CONTENT_LENGTH, content_bytes.into());
        let interval =
            if parts.uri.path().contains("/layers/") { LAYER_CHUNK_INTERVAL } else { CHUNK_INTERVAL };
        let body =
            reqwest::Body::wrap_stream(pace_slices(body.into_data_stream(), self.chunk_bytes, interval));
        let request = self.upload_client.request(parts.method, parts.uri.to_string()).headers(parts.headers);
        let response = http::Response::from(request.body(body).send().await.map_err(convert_error)?);
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(convert_error))))
    }
}

/// The kind has no effect, since the archive retries requests itself.
fn convert_error(error: reqwest::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error.without_url())
}

/// Yields the bytes of `slices`, at most `chunk_bytes` of them per `interval`.
fn pace_slices<E>(
    slices: impl Stream<Item = Result<Bytes, E>> + Unpin,
    chunk_bytes: usize,
    interval: Duration,
) -> impl Stream<Item = Result<Bytes, E>> {
    let mut interval = tokio::time::interval(interval);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let state = (slices, interval, Bytes::new(), 0);
    stream::try_unfold(state, move |(mut slices, mut interval, mut remainder, mut credit_bytes)| async move {
        if remainder.is_empty() {
            let Some(slice) = slices.next().await else { return Ok(None) };
            remainder = slice?;
        }
        if credit_bytes == 0 {
            interval.tick().await;
            credit_bytes = chunk_bytes;
        }
        let chunk = remainder.split_to(credit_bytes.min(remainder.len()));
        credit_bytes -= chunk.len();
        Ok(Some((chunk, (slices, interval, remainder, credit_bytes))))
    })
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slices_of_any_size_are_sent_whole_at_one_chunk_per_interval() {
        let slices = [3, 0, 25, 10, 2].map(|length: u8| Bytes::from_iter(0..length));
        let start_time = tokio::time::Instant::now();
        let chunks: Vec<_> = pace_slices(stream::iter(slices.clone().map(Ok::<_, ()>)), 10, CHUNK_INTERVAL)
            .try_collect()
            .await
            .unwrap();
        assert_eq!(chunks.concat(), slices.concat());
        assert_eq!(start_time.elapsed(), 3 * CHUNK_INTERVAL);
    }
}
