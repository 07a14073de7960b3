//! Decides which of an event loop's HTTP/2 connections reads next. docs/internals/operations.md states the rule.
//!
//! Connections wait here instead of in tokio's run queue, so a round of the loop stays short with any number of them.
//! With equal shares of a saturated loop all connections would lag, and every admitted call would be stale. So most of
//! the time goes to those that keep up. journal/read-queue.md has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::Duration;

use pindb_executor::SLICE_DURATION;
use tokio::time::Instant;

/// After reading for this long, a loop polls its sockets and runs its other tasks and its slices.
const ROUND_DURATION: Duration = SLICE_DURATION.saturating_mul(2);
/// A loop is saturated once connections have waited without a pause for this long. A shorter burst ends sooner than a
/// worker that would run its calls has woken up and warmed its caches.
const MIN_SATURATION_DURATION: Duration = Duration::from_millis(2);
/// For each `Usage`, the lag at which a waiting connection moves to the lagging ones.
const MAX_LAGS: [Duration; 3] =
    [Duration::from_millis(200), Duration::from_millis(100), Duration::from_millis(50)];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Usage {
    /// The connection has recently had only a few calls to read at once.
    Light,
    Heavy,
    /// Most of the connection's recent requests had a hot path or were refused.
    Excessive,
}

/// The classes that have waiting connections share the time by their weights.
#[derive(Clone, Copy)]
enum Class {
    /// In order of arrival, the connections of one `Usage` that keep up.
    Light,
    Heavy,
    Excessive,
    /// The lagging connection that has the least to catch up.
    LeastLagging,
    /// The lagging connection that has been read least since it was last empty, which suits one with few requests.
    /// Those of `Usage::Excessive` come last.
    LeastRead,
    /// The lagging connection that has waited longest, so that the pings and cancellations of each are read.
    LongestWaiting,
}

impl Class {
    const ALL: [Self; 6] = [
        Self::Light,
        Self::Heavy,
        Self::Excessive,
        Self::LeastLagging,
        Self::LeastRead,
        Self::LongestWaiting,
    ];

    fn get_weight(self) -> u32 {
        match self {
            Self::Light | Self::Heavy | Self::Excessive => 3,
            Self::LeastLagging | Self::LeastRead | Self::LongestWaiting => 1,
        }
    }
}

/// Tickets are ordered by their arrival.
pub(super) type Ticket = u64;

pub(super) struct Waiter {
    pub waker: Waker,
    /// When the connection's lag began.
    pub start_time: Instant,
    /// What has been read since then.
    pub read_bytes: usize,
    pub usage: Usage,
}

impl Waiter {
    fn get_read_rank(&self) -> (bool, usize) {
        (self.usage == Usage::Excessive, self.read_bytes)
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    /// The waiters of each `Usage`.
    timely: [BTreeMap<Ticket, Waiter>; 3],
    lagging: BTreeMap<Ticket, Waiter>,
    lagging_by_start_time: BTreeSet<(Instant, Ticket)>,
    lagging_by_read_bytes: BTreeSet<((bool, usize), Ticket)>,
    /// The time that each class has used, divided by its weight, in excess of the class that was selected last.
    virtual_times: [Duration; 6],
    /// The waiter that has been woken for its turn. If there is none and the round is not over, nobody waits.
    selected: Option<(Ticket, Class)>,
    next_ticket: Ticket,
    round_duration: Duration,
    is_round_over: bool,
    turn_end_time: Option<Instant>,
    /// Since when `select_next` has always found a waiter.
    backlog_start_time: Option<Instant>,
}

impl ReadQueue {
    /// Whether the connection with `ticket`, which is `None` unless it has been inserted, may read now.
    pub fn can_read(&self, ticket: Option<Ticket>) -> bool {
        match self.selected {
            Some((selected_ticket, _)) => ticket == Some(selected_ticket),
            None => ticket.is_none() && !self.is_round_over,
        }
    }

    /// The caller must call `select_next` afterwards, unless `can_read` has just returned false.
    pub fn insert_waiter(&mut self, waiter: Waiter) -> Ticket {
        self.next_ticket += 1;
        self.timely[waiter.usage as usize].insert(self.next_ticket, waiter);
        self.next_ticket
    }

    /// The caller must call `select_next` afterwards.
    pub fn remove_waiter(&mut self, ticket: Ticket) {
        if self.selected.take_if(|(selected_ticket, _)| *selected_ticket == ticket).is_none() {
            self.take_waiter(ticket);
        }
    }

    /// Charges a turn, and removes its `ticket`. Returns whether that has ended the round, in which case
    /// the caller must call `start_round` after the loop's other work. The caller must call `select_next` afterwards.
    pub fn end_turn(&mut self, ticket: Option<Ticket>, start_time: Instant, now: Instant) -> bool {
        let duration = now - start_time;
        // Turns with long pauses between them delay nothing, and a light load must not wait for new rounds.
        if self.turn_end_time.replace(now).is_some_and(|time| start_time - time >= ROUND_DURATION) {
            self.round_duration = Duration::ZERO;
        }
        if let Some((_, class)) =
            self.selected.take_if(|(selected_ticket, _)| ticket == Some(*selected_ticket))
        {
            self.virtual_times[class as usize] += duration / class.get_weight();
        }
        self.round_duration += duration;
        self.round_duration >= ROUND_DURATION && !std::mem::replace(&mut self.is_round_over, true)
    }

    pub fn start_round(&mut self, now: Instant) {
        (self.round_duration, self.is_round_over) = (Duration::ZERO, false);
        self.select_next(now);
    }

    /// Returns since when connections have waited without a pause.
    pub fn get_backlog_start_time(&self) -> Option<Instant> {
        self.backlog_start_time
    }

    pub fn is_saturated(&self, now: Instant) -> bool {
        self.backlog_start_time.is_some_and(|start_time| now - start_time >= MIN_SATURATION_DURATION)
    }

    /// Wakes the next waiter, if it may read.
    pub fn select_next(&mut self, now: Instant) {
        if self.selected.is_some() || self.is_round_over {
            return;
        }
        for (waiters, max_lag) in self.timely.iter_mut().zip(MAX_LAGS) {
            while let Some(entry) =
                waiters.first_entry().filter(|entry| now - entry.get().start_time >= max_lag)
            {
                let (ticket, waiter) = entry.remove_entry();
                self.lagging_by_start_time.insert((waiter.start_time, ticket));
                self.lagging_by_read_bytes.insert((waiter.get_read_rank(), ticket));
                self.lagging.insert(ticket, waiter);
            }
        }
        let candidates = Class::ALL.into_iter().filter_map(|class| Some((self.find_first(class)?, class)));
        self.selected = candidates.min_by_key(|(_, class)| self.virtual_times[*class as usize]);
        self.backlog_start_time = self.selected.map(|_| self.backlog_start_time.unwrap_or(now));
        let Some((ticket, class)) = self.selected else { return };
        let base_time = self.virtual_times[class as usize];
        self.virtual_times = self.virtual_times.map(|time| time.saturating_sub(base_time));
        self.take_waiter(ticket).expect("the ticket is the first of its class").waker.wake();
    }

    fn find_first(&self, class: Class) -> Option<Ticket> {
        match class {
            Class::Light | Class::Heavy | Class::Excessive => {
                self.timely[class as usize].keys().next().copied()
            }
            Class::LeastLagging => self.lagging_by_start_time.last().map(|(_, ticket)| *ticket),
            Class::LeastRead => self.lagging_by_read_bytes.first().map(|(_, ticket)| *ticket),
            Class::LongestWaiting => self.lagging.keys().next().copied(),
        }
    }

    fn take_waiter(&mut self, ticket: Ticket) -> Option<Waiter> {
        self.timely.iter_mut().find_map(|waiters| waiters.remove(&ticket)).or_else(|| {
            let waiter = self.lagging.remove(&ticket)?;
            self.lagging_by_start_time.remove(&(waiter.start_time, ticket));
            self.lagging_by_read_bytes.remove(&(waiter.get_read_rank(), ticket));
            Some(waiter)
        })
    }
}
