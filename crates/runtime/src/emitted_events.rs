//! The events that application code adds to its transaction for the change feed.

use pindb_protocol::commit_events::MAX_EVENT_BYTES;

use crate::store::Store;
use crate::{EntityError, ErrorCode};

/// A deeper event could stop a consumer for good, because JSON parsers limit the depth of a whole page.
const MAX_EVENT_DEPTH: usize = 64;

/// The deepest nesting of arrays and objects in valid `json`.
fn measure_depth(json: &str) -> usize {
    let (mut depth, mut max_depth, mut is_in_string) = (0, 0, false);
    let mut bytes = json.bytes();
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' if !is_in_string => (depth, max_depth) = (depth + 1, max_depth.max(depth + 1)),
            b']' | b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    max_depth
}

impl Store<'_> {
    pub fn add_event(&mut self, json: &str) -> Result<(), EntityError> {
        let events = &mut self.transaction.events;
        let separator = if events.is_empty() { "" } else { "," };
        let byte_count = events.len() + separator.len() + json.len();
        if byte_count > MAX_EVENT_BYTES {
            let message = format!(
                "the transaction's events have {byte_count} bytes, and the limit is {MAX_EVENT_BYTES}"
            );
            return Err(EntityError::new(message).with_code(ErrorCode::TooLarge));
        }
        if json.len() > 2 * MAX_EVENT_DEPTH && measure_depth(json) > MAX_EVENT_DEPTH {
            return Err(EntityError::new(format!(
                "the event is nested more than {MAX_EVENT_DEPTH} levels deep"
            )));
        }
        events.extend([separator, json]);
        Ok(())
    }
}
