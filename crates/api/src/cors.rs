//! Cross-origin resource sharing: lets the pages of `http.cors_origins` send requests to `/v1`.

use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

const ANY_ORIGIN: &str = "*";
/// The longest time for which Chromium caches a preflight response.
const MAX_AGE_SECONDS: &str = "7200";

/// `*`, or an origin in the form in which a browser sends it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct AllowedOrigin(String);

impl TryFrom<String> for AllowedOrigin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text == ANY_ORIGIN {
            return Ok(Self(text));
        }
        normalize_origin(&text).map(Self).ok_or_else(|| {
            format!("expected \"*\" or an origin such as \"https://www.example.com\", found {text:?}")
        })
    }
}

fn normalize_origin(text: &str) -> Option<String> {
    let uri: Uri = text.to_ascii_lowercase().parse().ok()?;
    let (scheme, authority) = (uri.scheme_str()?, uri.authority()?);
    let has_default_port = matches!((scheme, uri.port_u16()), ("http", Some(80)) | ("https", Some(443)));
    let address = if has_default_port { authority.host() } else { authority.as_str() };
    (uri.path() == "/" && !text.contains(['*', '@', '?', '#'])).then(|| format!("{scheme}://{address}"))
}

/// Answers the preflight request of an allowed origin, and passes every other request to `handle_request`.
pub(crate) fn apply_policy(
    allowed_origins: &[AllowedOrigin],
    request: Request,
    handle_request: impl FnOnce(Request) -> BoxFuture<'static, Response>,
) -> BoxFuture<'static, Response> {
    let origin = allowed_origins.iter().find_map(|AllowedOrigin(allowed)| {
        request.headers().get(header::ORIGIN).filter(|origin| allowed == ANY_ORIGIN || *origin == allowed)
    });
    // A clone of the header would keep the connection's read buffer alive.
    let origin = origin.and_then(|origin| HeaderValue::from_bytes(origin.as_bytes()).ok());
    let Some(origin) = origin.filter(|_| request.uri().path().starts_with("/v1/")) else {
        return handle_request(request);
    };
    let response = if request.method() == Method::OPTIONS {
        // The wildcards are valid because requests carry no cookies. They do not cover `Authorization`.
        let headers = [
            (header::ACCESS_CONTROL_ALLOW_METHODS, "*"),
            (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *"),
            (header::ACCESS_CONTROL_MAX_AGE, MAX_AGE_SECONDS),
        ];
        std::future::ready((StatusCode::NO_CONTENT, headers).into_response()).boxed()
    } else {
        handle_request(request)
    };
    let add_headers = |mut response: Response| {
        let headers = response.headers_mut();
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
        headers.append(header::VARY, HeaderValue::from_static("origin"));
        response
    };
    response.map(add_headers).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn origins_are_normalized_or_refused() {
        for (text, expected) in [
            ("HTTPS://Example.com:443/", Some("https://example.com")),
            ("http://[::1]:3000", Some("http://[::1]:3000")),
            ("example.com", None),
            ("https://example.com/seats", None),
            ("https://*.example.com", None),
            ("null", None),
        ] {
            assert_eq!(normalize_origin(text).as_deref(), expected, "{text}");
        }
    }
}
