//! A coordinator's bounded sequence of recent facts.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::fact::Fact;
use crate::messages::{Cursor, Subscriber};

/// A subscriber that falls further behind than either limit synchronizes by digests.
const MAX_FEED_FACTS: usize = 32_768;
/// Without this limit, the feed of a small cluster would grow with each failover for hours.
const MAX_FACT_AGE: Duration = Duration::from_secs(60);
pub(super) const MAX_MESSAGE_FACTS: usize = 1_024;

struct FeedEntry {
    fact: Fact,
    is_from_this_site: bool,
    append_time: Duration,
}

#[derive(Default)]
struct FeedEntries {
    first_offset: u64,
    entries: VecDeque<FeedEntry>,
}

pub(super) struct ChangeFeed {
    feed_id: u64,
    entries: Mutex<FeedEntries>,
    member_changes: Notify,
    coordinator_changes: Notify,
}

impl ChangeFeed {
    pub fn new(feed_id: u64) -> Self {
        Self {
            feed_id,
            entries: Mutex::default(),
            member_changes: Notify::new(),
            coordinator_changes: Notify::new(),
        }
    }

    /// Also drops the facts that exceed a limit at the monotonic time `now`.
    pub fn append_facts(&self, facts: Vec<Fact>, is_from_this_site: bool, now: Duration) {
        if facts.is_empty() {
            return;
        }
        let mut feed = self.entries.lock();
        feed.entries.extend(facts.into_iter().map(|fact| FeedEntry {
            fact,
            is_from_this_site,
            append_time: now,
        }));
        let expired_count =
            feed.entries.iter().take_while(|entry| entry.append_time + MAX_FACT_AGE < now).count();
        let excess_count = feed.entries.len().saturating_sub(MAX_FEED_FACTS).max(expired_count);
        feed.entries.drain(..excess_count);
        feed.first_offset += excess_count as u64;
        drop(feed);
        self.wake_members();
        if is_from_this_site {
            self.coordinator_changes.notify_waiters();
        }
    }

    pub fn wake_members(&self) {
        self.member_changes.notify_waiters();
    }

    pub fn subscribe(&self, subscriber: &Subscriber) -> Notified<'_> {
        match subscriber {
            Subscriber::Member => self.member_changes.notified(),
            Subscriber::Coordinator { .. } => self.coordinator_changes.notified(),
        }
    }

    pub fn get_end(&self) -> Cursor {
        let feed = self.entries.lock();
        Cursor { feed_id: self.feed_id, offset: feed.first_offset + feed.entries.len() as u64 }
    }

    /// Returns facts from `cursor` on and the cursor after them, or `None` if the feed does not contain `cursor`.
    pub fn read_facts(&self, mut cursor: Cursor, subscriber: &Subscriber) -> Option<(Cursor, Vec<Fact>)> {
        let feed = self.entries.lock();
        let start = usize::try_from(cursor.offset.checked_sub(feed.first_offset)?).ok()?;
        if cursor.feed_id != self.feed_id || start > feed.entries.len() {
            return None;
        }
        let mut facts = Vec::new();
        for entry in feed.entries.range(start..) {
            if facts.len() == MAX_MESSAGE_FACTS {
                break;
            }
            cursor.offset += 1;
            if entry.is_from_this_site || *subscriber == Subscriber::Member {
                facts.push(entry.fact.clone());
            }
        }
        Some((cursor, facts))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn create_fact(offset: usize) -> Fact {
        Fact::Version { topic: "test".into(), version: offset as u64 }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        /// A cursor within `MAX_FACT_AGE` gets every later fact. An older one gets `None`, and never a gap.
        #[test]
        fn the_feed_keeps_exactly_the_recent_facts(
            appends in prop::collection::vec((0..45_u64, 1..4_usize), 1..20),
        ) {
            let (feed, mut now, mut append_times) = (ChangeFeed::new(7), Duration::ZERO, Vec::new());
            for (delay_seconds, fact_count) in appends {
                now += Duration::from_secs(delay_seconds);
                let end = append_times.len() + fact_count;
                feed.append_facts((append_times.len()..end).map(create_fact).collect(), true, now);
                append_times.resize(end, now);
                for (offset, &append_time) in append_times.iter().enumerate() {
                    let cursor = Cursor { feed_id: 7, offset: offset as u64 };
                    let expected = (now - append_time <= MAX_FACT_AGE)
                        .then(|| (feed.get_end(), Vec::from_iter((offset..end).map(create_fact))));
                    prop_assert_eq!(feed.read_facts(cursor, &Subscriber::Member), expected);
                }
            }
        }
    }
}
