//! Rejects a listing whose response has status 200 but is no complete result.
//!
//! `object_store` parses any XML document, such as an `<Error>`, as an empty last page.

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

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
        let is_listing =
            request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let content = body.bytes().await?;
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
