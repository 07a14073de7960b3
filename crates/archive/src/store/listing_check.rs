//! Gives each page of a listing its own timeout and retries, and rejects one that has status 200 but is incomplete.
//!
//! `object_store` parses any XML document, such as an `<Error>`, as an empty last page.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use tokio::time::Instant;

use super::hedging::REQUEST_TIMEOUT;
use crate::ArchiveError;

const MAX_PAGE_RETRIES: u32 = 6;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);

tokio::task_local! {
    /// `object_store` yields objects, not pages, so only its HTTP client sees the progress between two objects.
    static LISTING_DEADLINE: Cell<Instant>;
}

/// Adds the check to the clients of another connector.
#[derive(Debug)]
pub struct ListingCheckConnector<C>(pub C);

impl<C: HttpConnector> HttpConnector for ListingCheckConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ListingCheckClient(self.0.connect(options)?)))
    }
}

#[derive(Debug)]
struct ListingCheckClient(HttpClient);

#[async_trait::async_trait]
impl HttpService for ListingCheckClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let has_parameter = |prefix| {
            request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair.starts_with(prefix)))
        };
        if !has_parameter("list-type=2") {
            return self.0.execute(request).await;
        }
        // The caller repeats a whole listing, which loses nothing only at the first page.
        let retry_count = if has_parameter("continuation-token=") { MAX_PAGE_RETRIES } else { 0 };
        for failure_count in 0..retry_count {
            match self.read_page(request.clone()).await {
                Ok(response) if !response.status().is_server_error() && response.status() != 429 => {
                    return Ok(response);
                }
                _ => tokio::time::sleep(FIRST_RETRY_DELAY * (1 << failure_count)).await,
            }
        }
        self.read_page(request).await
    }
}

/// Awaits one `step` of a page's request, which gives the listing more time.
async fn run_page_step<T>(step: impl Future<Output = Result<T, HttpError>>) -> Result<T, HttpError> {
    _ = LISTING_DEADLINE.try_with(|deadline| deadline.set(Instant::now() + 2 * REQUEST_TIMEOUT));
    let result = tokio::time::timeout(REQUEST_TIMEOUT, step).await;
    result.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
}

/// Awaits `next_object` of a listing. Any number of empty pages may precede it, and each has its own timeout.
pub(super) async fn read_next_object<T>(
    next_object: impl Future<Output = object_store::Result<T>>,
) -> Result<T, ArchiveError> {
    let read = async {
        let mut next_object = pin!(next_object);
        while Instant::now() < LISTING_DEADLINE.with(Cell::get) {
            if let Ok(result) =
                tokio::time::timeout_at(LISTING_DEADLINE.with(Cell::get), &mut next_object).await
            {
                return Ok(result?);
            }
        }
        Err(ArchiveError::Unavailable(format!("no page of a listing within {REQUEST_TIMEOUT:?}")))
    };
    LISTING_DEADLINE.scope(Cell::new(Instant::now() + REQUEST_TIMEOUT), read).await
}

impl ListingCheckClient {
    async fn read_page(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = run_page_step(self.0.execute(request)).await?;
        if !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let (mut chunks, mut content) = (body.bytes_stream(), Vec::new());
        while let Some(chunk) = run_page_step(chunks.try_next()).await? {
            content.extend_from_slice(&chunk);
        }
        let text = String::from_utf8_lossy(&content);
        // XML escapes `<` in text, so no key can imitate these tags.
        if !text.contains("</ListBucketResult>")
            || text.contains("<IsTruncated>true<") && !text.contains("<NextContinuationToken>")
        {
            let message = format!(
                "a listing with status {} is no complete ListBucketResult: {text:.200}",
                parts.status
            );
            return Err(HttpError::new(HttpErrorKind::Decode, std::io::Error::other(message)));
        }
        Ok(HttpResponse::from_parts(parts, content.into()))
    }
}

#[cfg(test)]
mod tests {
    use object_store::client::HttpRequestBody;

    use super::*;

    #[derive(Debug)]
    struct FixedResponse(&'static str);

    #[async_trait::async_trait]
    impl HttpService for FixedResponse {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            Ok(HttpResponse::new(bytes::Bytes::from(self.0).into()))
        }
    }

    /// Each page takes 4 s, and all are empty. Two of three requests for a further page fail.
    #[derive(Debug, Default)]
    struct UnreliablePages(std::sync::atomic::AtomicU32);

    #[async_trait::async_trait]
    impl HttpService for UnreliablePages {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let request_index = self.0.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            tokio::time::sleep(Duration::from_secs(4)).await;
            let body = match request_index % 3 {
                0 => "<ListBucketResult></ListBucketResult>",
                1 => "<Error></Error>",
                _ => std::future::pending().await,
            };
            Ok(HttpResponse::new(bytes::Bytes::from(body).into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_listing_outlasts_slow_empty_pages_and_repeats_only_the_page_that_failed() {
        let client = ListingCheckClient(HttpClient::new(UnreliablePages::default()));
        let read_pages = async {
            for query in ["", "continuation-token=1&", "continuation-token=2&"] {
                let mut request = HttpRequest::new(HttpRequestBody::empty());
                *request.uri_mut() = format!("/bucket?{query}list-type=2").parse().unwrap();
                client.call(request).await.unwrap();
            }
            Ok(())
        };
        read_next_object(read_pages).await.unwrap();
        read_next_object(std::future::pending::<object_store::Result<()>>()).await.unwrap_err();
    }

    #[tokio::test]
    async fn only_a_complete_result_is_accepted_as_a_listing() {
        for (body, is_valid) in [
            ("<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>", true),
            ("<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>", false),
            ("<Error><Code>InternalError</Code></Error>", false),
            ("", false),
        ] {
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            *request.uri_mut() = "/bucket?list-type=2&prefix=logs".parse().unwrap();
            let result = ListingCheckClient(HttpClient::new(FixedResponse(body))).call(request).await;
            assert_eq!(result.is_ok(), is_valid, "{body}");
        }
    }
}
