//! Parses the body of a batch.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;
use std::num::NonZeroU64;

use pindb_client::RawJson;
use pindb_runtime::ErrorCode;
use serde::de::{IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::routes::error::{ApiError, ApiResult};

/// All calls of a batch start in one poll, which this keeps to a few milliseconds of its event loop.
const MAX_BATCH_CALLS: usize = 1000;

/// An unknown field is refused, since a call with a misspelled `idempotency_key` would not be safe to repeat.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BatchCall<'a> {
    #[serde(borrow)]
    pub class: Cow<'a, str>,
    #[serde(borrow)]
    pub name: Cow<'a, str>,
    pub method: String,
    #[serde(borrow)]
    pub arguments: Option<RawJson<&'a str>>,
    pub idempotency_key: Option<String>,
    pub timeout_ms: Option<NonZeroU64>,
    pub read_only: Option<bool>,
    pub quorum_read: Option<bool>,
    pub max_staleness_ms: Option<u64>,
    pub min_sequence: Option<u64>,
    pub traceparent: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchBody<Call> {
    calls: CallList<Call>,
}

/// Holds no more than `MAX_BATCH_CALLS`, however many the body has.
struct CallList<Call> {
    calls: Vec<Call>,
    excess_count: usize,
}

impl<'de, Call: Deserialize<'de>> Deserialize<'de> for CallList<Call> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(CallListVisitor(PhantomData))
    }
}

struct CallListVisitor<Call>(PhantomData<Call>);

impl<'de, Call: Deserialize<'de>> Visitor<'de> for CallListVisitor<Call> {
    type Value = CallList<Call>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of calls")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut list = CallList { calls: Vec::new(), excess_count: 0 };
        while list.calls.len() < MAX_BATCH_CALLS {
            let Some(call) = elements.next_element()? else { return Ok(list) };
            list.calls.push(call);
        }
        while let Some(IgnoredAny) = elements.next_element()? {
            list.excess_count += 1;
        }
        Ok(list)
    }
}

fn parse_list<'a, Call: Deserialize<'a>>(text: &'a str) -> ApiResult<Vec<Call>> {
    let BatchBody { calls: CallList { calls, excess_count } } =
        serde_json::from_str(text).map_err(|error| {
            ApiError::new(ErrorCode::BadRequest, format!(r#"the body must be {{"calls": [...]}}: {error}"#))
        })?;
    if excess_count > 0 {
        let call_count = calls.len() + excess_count;
        let message = format!("the batch has {call_count} calls, and the limit is {MAX_BATCH_CALLS}");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    Ok(calls)
}

/// A malformed call fails alone. Only a body that has one is parsed twice.
pub(super) fn parse_calls(body: &[u8]) -> ApiResult<Vec<ApiResult<BatchCall<'_>>>> {
    let text = str::from_utf8(body)
        .map_err(|error| ApiError::new(ErrorCode::BadRequest, format!("the body must be UTF-8: {error}")))?
        .trim_start_matches('\u{feff}');
    if let Ok(calls) = parse_list(text) {
        return Ok(calls.into_iter().map(Ok).collect());
    }
    let create_error = |error| ApiError::new(ErrorCode::BadRequest, format!("invalid call: {error}"));
    let calls = parse_list::<RawJson<&str>>(text)?.into_iter();
    Ok(calls.map(|json| serde_json::from_str(json.into_text()).map_err(create_error)).collect())
}
