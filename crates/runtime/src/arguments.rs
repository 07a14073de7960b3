//! Validation of a call's JSON arguments.

use std::ops::Range;

use serde::de::IgnoredAny;

use crate::host::Host;
use crate::{CallError, Fingerprint, Operation};

const MAX_NESTING_DEPTH: usize = 128;
/// Checking more would delay the other requests of the submitting event loop.
const MAX_EARLY_CHECK_BYTES: usize = 64 << 10;

/// The work on a call's arguments that needs no entity, and so need not take the time of a busy one.
pub(crate) struct CheckedArguments {
    /// The part of the arguments that is valid JSON.
    text_range: Range<u32>,
    pub fingerprint: Option<Fingerprint>,
}

impl CheckedArguments {
    /// Returns `None` unless `operation` is a call with valid arguments that are neither empty nor large.
    pub fn check_operation(
        host: &Host,
        operation: &Operation,
        idempotency_key: Option<&str>,
    ) -> Option<Self> {
        let (method, arguments, key) = match operation {
            Operation::Call { method, arguments } | Operation::OrderedCall { method, arguments, .. } => {
                (method, arguments, idempotency_key)
            }
            Operation::ReadOnlyCall { method, arguments, .. } => (method, arguments, None),
            _ => return None,
        };
        let text = (arguments.len() <= MAX_EARLY_CHECK_BYTES).then(|| parse_arguments(arguments))?.ok()?;
        // The text of empty arguments is a constant.
        let start = arguments
            .as_ptr_range()
            .contains(&text.as_ptr())
            .then(|| text.as_ptr().addr() - arguments.as_ptr().addr())?;
        let fingerprint = key.map(|key| Fingerprint::from_call(host, key, method, text));
        Some(Self { text_range: start as u32..(start + text.len()) as u32, fingerprint })
    }

    /// `arguments` are those that were checked.
    pub fn get_text<'a>(&self, arguments: &'a [u8]) -> &'a str {
        str::from_utf8(&arguments[self.text_range.start as usize..self.text_range.end as usize])
            .expect("the text was checked")
    }
}

/// `json` must be valid.
fn is_nested_too_deeply(json: &str) -> bool {
    let (mut bytes, mut depth, mut is_in_string) = (json.bytes(), 0, false);
    while depth <= MAX_NESTING_DEPTH
        && let Some(byte) = bytes.next()
    {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b'[' | b'{' if !is_in_string => depth += 1,
            b']' | b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    depth > MAX_NESTING_DEPTH
}

pub(crate) fn parse_arguments(arguments: &[u8]) -> Result<&str, CallError> {
    let create_error = |cause: &dyn std::fmt::Display| {
        CallError::bad_request(format!("the body must be a JSON array of arguments: {cause}"))
    };
    let text = std::str::from_utf8(arguments).map_err(|error| create_error(&error))?;
    let text = text.trim_start_matches('\u{feff}').trim_ascii();
    if text.is_empty() {
        return Ok("[]");
    }
    serde_json::from_str::<Vec<IgnoredAny>>(text).map_err(|error| create_error(&error))?;
    // The search is vectorized, and spares a large string or blob the exact scan.
    let has_many_brackets = text.len() > 2 * MAX_NESTING_DEPTH
        && memchr::memchr2_iter(b'[', b'{', arguments).nth(MAX_NESTING_DEPTH).is_some();
    if has_many_brackets && is_nested_too_deeply(text) {
        return Err(create_error(&format_args!("it is nested more than {MAX_NESTING_DEPTH} levels deep")));
    }
    Ok(text)
}
