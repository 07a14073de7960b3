//! Finds and parses the headers of a request.

use std::num::NonZeroU64;
use std::str::FromStr;

use axum::http::{HeaderMap, HeaderName, HeaderValue, header};
use pindb_runtime::ErrorCode;

use super::error::{ApiError, ApiResult};

const MAX_TIMEOUT_MS: u64 = 3_600_000;
/// For a streamed response. Without them, nginx and a proxy that compresses hold its lines back until a buffer is full.
pub(super) const UNBUFFERED_HEADERS: [(HeaderName, HeaderValue); 2] = [
    (HeaderName::from_static("x-accel-buffering"), HeaderValue::from_static("no")),
    (header::CACHE_CONTROL, HeaderValue::from_static("no-transform")),
];

macro_rules! define_call_headers {
    ($($variant:ident = $name:literal,)*) => {
        /// A header that the server reads for every call.
        #[derive(Clone, Copy)]
        pub(crate) enum CallHeader {
            $($variant,)*
        }

        const CALL_HEADER_NAMES: &[&str] = &[$($name,)*];

        fn identify_header(name: &str) -> Option<CallHeader> {
            match name {
                $($name => Some(CallHeader::$variant),)*
                _ => None,
            }
        }
    };
}

define_call_headers! {
    EncodedSlash = "pindb-encoded-slash",
    Forward = "pindb-forward",
    IdempotencyKey = "idempotency-key",
    LineParts = "pindb-line-parts",
    MaxStalenessMs = "pindb-max-staleness-ms",
    MinSequence = "pindb-min-sequence",
    Outcome = "pindb-outcome",
    Read = "pindb-read",
    ReadOnly = "pindb-read-only",
    RequestId = "pindb-request-id",
    TimeMs = "pindb-time-ms",
    TimeoutMs = "pindb-timeout-ms",
    Timing = "pindb-timing",
    Traceparent = "traceparent",
}

/// The first value of each [`CallHeader`]. One pass over a request's few headers costs less than a lookup of each name.
pub(crate) struct CallHeaders<'a>([Option<&'a HeaderValue>; CALL_HEADER_NAMES.len()]);

impl<'a> CallHeaders<'a> {
    pub fn collect(headers: &'a HeaderMap) -> Self {
        let mut values = [None; CALL_HEADER_NAMES.len()];
        for (name, value) in headers {
            if let Some(header) = identify_header(name.as_str()) {
                values[header as usize].get_or_insert(value);
            }
        }
        Self(values)
    }

    pub fn get(&self, header: CallHeader) -> Header<'a> {
        Header { name: CALL_HEADER_NAMES[header as usize], value: self.0[header as usize] }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Header<'a> {
    name: &'static str,
    pub value: Option<&'a HeaderValue>,
}

impl<'a> Header<'a> {
    pub fn find(headers: &'a HeaderMap, name: &'static str) -> Self {
        Self { name, value: headers.get(name) }
    }

    #[inline]
    pub fn parse_value<T: FromStr>(self, expected: &str) -> ApiResult<Option<T>> {
        let Some(value) = self.value else { return Ok(None) };
        let text = str::from_utf8(value.as_bytes()).ok().filter(|text| !text.is_empty());
        text.and_then(|text| text.parse().ok())
            .map(Some)
            .ok_or_else(|| create_error(self.name, &[expected], value))
    }

    /// The first of `choices` is the default.
    #[inline]
    pub fn parse_choice<T: Copy>(self, choices: [(&str, T); 2]) -> ApiResult<T> {
        let Some(value) = self.value else { return Ok(choices[0].1) };
        let choice = choices.iter().find(|(text, _)| value.as_bytes().eq_ignore_ascii_case(text.as_bytes()));
        let expected = || ["\"", choices[0].0, "\" or \"", choices[1].0, "\""];
        choice.map(|choice| choice.1).ok_or_else(|| create_error(self.name, &expected(), value))
    }

    #[inline]
    pub fn parse_flag(self) -> ApiResult<bool> {
        self.parse_choice([("false", false), ("true", true)])
    }

    #[inline]
    pub fn parse_timeout_ms(self) -> ApiResult<Option<u64>> {
        Ok(self.parse_value("a positive integer")?.map(limit_timeout_ms))
    }
}

#[cold]
fn create_error(name: &str, expected_parts: &[&str], value: &HeaderValue) -> ApiError {
    let expected = expected_parts.concat();
    ApiError::new(ErrorCode::BadRequest, format!("the header {name} must be {expected}, but is {value:?}"))
}

pub(super) fn limit_timeout_ms(timeout_ms: NonZeroU64) -> u64 {
    timeout_ms.get().min(MAX_TIMEOUT_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pass_finds_the_same_value_as_a_lookup() {
        let mut headers = HeaderMap::new();
        for suffix in ["first", "second"] {
            for name in CALL_HEADER_NAMES.iter().skip(1).chain(&["pindb-read-only-not", "accept"]) {
                headers.append(*name, format!("{name} {suffix}").parse().unwrap());
            }
        }
        let collected = CallHeaders::collect(&headers);
        for name in CALL_HEADER_NAMES {
            let header = collected.get(identify_header(name).unwrap());
            assert_eq!((header.name, header.value), (*name, headers.get(*name)));
        }
    }
}
