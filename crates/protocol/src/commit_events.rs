//! The events that a transaction emits for the change feed. They precede the page deltas in its log record.
//!
//! ```text
//! deltas with events = version 2: u8, event_bytes: u24 (little-endian), events, encoded page deltas
//! events = the events of each commit of the record, separated by zero bytes, which JSON cannot contain
//! the events of a commit = JSON values, separated by commas
//! ```
//!
//! The list may end before the last commit. A record without events has only its page deltas, which start with version 1 or 3. Merging deltas drops the events, so
//! no layer holds any.

use bytes::Bytes;

use crate::page_delta::DeltaError;

const FORMAT_VERSION: u8 = 2;
const HEADER_BYTES: usize = 4;
const COMMIT_SEPARATOR: u8 = 0;

/// The limit on the events of one transaction.
pub const MAX_EVENT_BYTES: usize = 1 << 20;
/// The limit on the events of one record, with their separators.
pub const MAX_RECORD_EVENT_BYTES: usize = 2 * MAX_EVENT_BYTES;
/// A prefix of this size of a record's deltas contains all of its events.
pub const MAX_EVENT_PREFIX_BYTES: usize = HEADER_BYTES + MAX_RECORD_EVENT_BYTES;

/// Collects the events of a record's commits.
#[derive(Debug, Default)]
pub struct EventListBuilder {
    events: Vec<u8>,
    /// The separators that precede the events of the next commit.
    separator_count: usize,
}

impl EventListBuilder {
    pub fn add_commit(&mut self, events: &[u8]) {
        if !events.is_empty() {
            self.events
                .resize(self.events.len() + std::mem::take(&mut self.separator_count), COMMIT_SEPARATOR);
            self.events.extend_from_slice(events);
        }
        self.separator_count += 1;
    }

    /// The argument of [`prepend_events`]. It is empty if no commit has events.
    pub fn as_bytes(&self) -> &[u8] {
        &self.events
    }
}

/// Iterates over the events of each commit of a record that has `merged_count` commits before its last.
pub fn iterate_commit_events(events: &[u8], merged_count: u32) -> impl Iterator<Item = &[u8]> {
    let lists = events.split(|byte| *byte == COMMIT_SEPARATOR).chain(std::iter::repeat(&[][..]));
    lists.take(merged_count as usize + 1)
}

/// # Panics
/// If `events` is longer than `MAX_RECORD_EVENT_BYTES`.
pub fn prepend_events(events: &[u8], page_deltas: &[u8]) -> Bytes {
    assert!(events.len() <= MAX_RECORD_EVENT_BYTES, "a record cannot have {} bytes of events", events.len());
    let header = (events.len() as u32) << 8 | u32::from(FORMAT_VERSION);
    [&header.to_le_bytes(), events, page_deltas].concat().into()
}

/// Splits a record's deltas, or a prefix of them that contains the events, into the events and the page deltas.
pub fn split_events(deltas: &[u8]) -> Result<(&[u8], &[u8]), DeltaError> {
    if deltas.first() != Some(&FORMAT_VERSION) {
        return Ok((&[], deltas));
    }
    deltas
        .split_first_chunk::<HEADER_BYTES>()
        .and_then(|(header, rest)| rest.split_at_checked(u32::from_le_bytes(*header) as usize >> 8))
        .ok_or(DeltaError::Malformed("the events are truncated"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page_delta::{DeltaBuilder, ZERO_PAGE, apply_deltas, iterate_deltas, merge_deltas};

    /// Two events, and one new page of zeros. Every later version must read it.
    const FIXTURE: &[u8] = b"\x02\x09\0\0{\"a\":1},7\x01\x01\0\0\0\0\0\0\0\0\0\0\0\0\0";

    #[test]
    fn each_commit_of_a_record_keeps_its_events() {
        /// Five commits, of which the second and the fourth have events. Every later version must read it.
        const RANGE_FIXTURE: &[u8] = b"\x02\x07\0\0\x001,2\0\x003";
        let (commits, mut builder) =
            (["", "1,2", "", "3", ""].map(str::as_bytes), EventListBuilder::default());
        commits.iter().for_each(|events| builder.add_commit(events));
        assert_eq!(prepend_events(builder.as_bytes(), &[]), RANGE_FIXTURE);
        assert_eq!(Vec::from_iter(iterate_commit_events(split_events(RANGE_FIXTURE).unwrap().0, 4)), commits);
    }

    #[test]
    fn events_are_stored_before_page_deltas_and_dropped_by_a_merge() {
        let mut builder = DeltaBuilder::default();
        builder.add_page(0, None, &ZERO_PAGE);
        let (events, page_deltas) = (&br#"{"a":1},7"#[..], builder.finish());
        assert_eq!(prepend_events(events, &page_deltas), FIXTURE);
        assert_eq!(split_events(FIXTURE), Ok((events, &page_deltas[..])));
        assert_eq!(split_events(&page_deltas), Ok((&[][..], &page_deltas[..])));

        let mut image = Vec::new();
        apply_deltas(&mut image, FIXTURE, 1).unwrap();
        assert_eq!(image, ZERO_PAGE);
        assert_eq!(merge_deltas([FIXTURE, &prepend_events(events, &[])], 1), Ok(page_deltas));
        assert!(matches!(Vec::from_iter(iterate_deltas(&FIXTURE[..8]))[..], [Err(DeltaError::Malformed(_))]));
    }
}
