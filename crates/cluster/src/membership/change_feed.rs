//! A coordinator's bounded sequence of recent facts.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::fact::Fact;
use crate::messages::{Cursor, Subscriber};

/// A subscriber that falls further behind than this synchronizes by digests.
const MAX_FEED_FACTS: usize = 32_768;
pub(super) const MAX_MESSAGE_FACTS: usize = 1_024;

struct FeedEntry {
    fact: Fact,
    is_from_this_site: bool,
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

    pub fn append_facts(&self, facts: Vec<Fact>, is_from_this_site: bool) {
        if facts.is_empty() {
            return;
        }
        let mut feed = self.entries.lock();
        feed.entries.extend(facts.into_iter().map(|fact| FeedEntry { fact, is_from_this_site }));
        let excess_count = feed.entries.len().saturating_sub(MAX_FEED_FACTS);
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
