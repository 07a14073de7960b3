//! Validation of a call's JSON arguments.

use serde::de::IgnoredAny;

use crate::CallError;

const MAX_NESTING_DEPTH: usize = 128;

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
