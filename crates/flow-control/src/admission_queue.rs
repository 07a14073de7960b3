//! Keeps a queue of requests short by its measured delay. docs/internals/operations.md states the rule.
//!
//! The queue only observes the requests. They wait elsewhere, and are never reordered.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant};

/// So few late requests wait for one long turn rather than for each other, and refusing them would gain nothing.
pub const MAX_HARMLESS_COUNT: usize = 4;
/// A smaller backlog is that of a few callers who wait for their answers. Only their timeouts limit its delay.
const MAX_SMALL_BACKLOG_COUNT: usize = 128;
/// A burst may take this long to arrive. Refusals end once none has been needed for as long.
const CONGESTION_INTERVAL: Duration = Duration::from_secs(1);
/// A request is late after its timeout divided by this, and congestion is detected within as much again.
const TIMEOUT_DIVISOR: u32 = 4;
/// Any host has shorter delays, so a tiny timeout must not make them look like congestion.
const MIN_LATE_DURATION: Duration = Duration::from_millis(10);
/// Nor does a shorter stall show congestion. A request with a shorter timeout is refused only on arrival.
const MIN_CONGESTION_INTERVAL: Duration = Duration::from_millis(200);
/// A backlog that will be gone within this time is no overload. Requests with shorter timeouts are still refused if they
/// would miss them, and those refusals keep the backlog from counting as draining.
const MIN_DRAIN_DURATION: Duration = Duration::from_secs(30);
/// Older samples of a handler's cost lose half of their weight each time that the samples add up to this.
const COST_WINDOW: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub struct QueuedRequest {
    pub arrival_time: Instant,
    pub timeout: Duration,
    /// The requests of one handler tend to cost the same.
    pub handler_id: u64,
    /// The flows of a queue get equal shares of its time.
    pub flow_id: u64,
    /// How many times as long as others the request may wait. It is `None` if the request is never refused.
    pub delay_factor: Option<u32>,
}

/// Identifies a request in one queue. Tickets are ordered by the times at which their requests become late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub late_time: Instant,
    index: u64,
}

/// The mean time for which a request of one handler occupies the queue.
#[derive(Default)]
struct HandlerCost {
    duration_sum: Duration,
    sample_weight: f64,
    mean: Duration,
    request_count: usize,
}

/// A period in which more than `MAX_HARMLESS_COUNT` requests have been late without a pause.
struct LatePeriod {
    start_time: Instant,
    peak_time: Instant,
    /// The maximum of `count_demand`.
    peak_count: usize,
    refused_count: usize,
    longest_timeout: Duration,
}

/// A period of congestion, in which requests have been refused at least once in each `CONGESTION_INTERVAL`.
struct RefusalPeriod {
    end_time: Instant,
    is_overload: bool,
}

/// A request that waits or is in its first turn.
struct QueueEntry {
    request: QueuedRequest,
    /// Its part of `AdmissionQueue::waiting_work`.
    work: Duration,
    /// Whether it is part of the backlog that has caused an overload.
    is_excess: bool,
}

pub struct AdmissionQueue {
    /// `host.max_queue_ms`.
    max_delay: Duration,
    /// Whether a large backlog is shortened to `max_delay`, and not only to fit its requests' timeouts.
    can_overload: bool,
    requests: BTreeMap<Ticket, QueueEntry>,
    next_index: u64,
    /// Before it, at most `MAX_HARMLESS_COUNT` requests are late. An arrival then need not read the first of `requests`,
    /// which another core is changing.
    min_late_period_start: Option<Instant>,
    /// The estimated time for the requests that have not started.
    waiting_work: Duration,
    waiting_work_by_flow: BTreeMap<u64, Duration>,
    costs: BTreeMap<u64, HandlerCost>,
    /// The time since then is the cost of the next request that finishes.
    sample_start_time: Option<Instant>,
    late_period: Option<LatePeriod>,
    refusal_period: Option<RefusalPeriod>,
}

impl AdmissionQueue {
    pub fn new(max_delay: Duration, can_overload: bool) -> Self {
        Self {
            max_delay,
            can_overload,
            requests: BTreeMap::new(),
            next_index: 0,
            min_late_period_start: None,
            waiting_work: Duration::ZERO,
            waiting_work_by_flow: BTreeMap::new(),
            costs: BTreeMap::new(),
            sample_start_time: None,
            late_period: None,
            refusal_period: None,
        }
    }

    /// Whether an arriving request must be refused. `handler_request_count` is its handler's backlog in all queues.
    /// `is_paused` says whether the queue waits for something that refusals would not hasten.
    pub fn should_refuse_arrival(
        &mut self,
        request: &QueuedRequest,
        handler_request_count: usize,
        is_paused: impl FnOnce() -> bool,
    ) -> bool {
        let now = request.arrival_time;
        self.update_periods(now);
        if self.late_period.is_none() && self.refusal_period.is_none() {
            return false;
        }
        if is_paused() {
            self.record_pause(now);
            return false;
        }
        if self.can_overload
            && self.requests.len().max(handler_request_count) > MAX_SMALL_BACKLOG_COUNT
            && self.late_period.as_ref().is_some_and(|period| {
                period.has_lasted(now, period.longest_timeout)
                    && !period.is_draining(
                        now,
                        self.requests.len(),
                        period.longest_timeout.max(MIN_DRAIN_DURATION),
                    )
            })
            && !std::mem::replace(&mut self.extend_refusal_period(now).is_overload, true)
        {
            self.write_off_backlog();
        }
        let is_refused = request.delay_factor.is_some()
            && (self.refusal_period.is_some() || self.is_congested(now, request.timeout))
            && self.exceeds_share(request);
        if is_refused {
            self.record_refusal(now);
        }
        is_refused
    }

    /// Whether a late request must be refused, if it has not started.
    pub fn should_refuse_late_request(&mut self, now: Instant, ticket: Ticket) -> bool {
        self.update_periods(now);
        let Some(&QueueEntry { request, is_excess, .. }) = self.requests.get(&ticket) else { return false };
        let is_overdue = request.timeout >= MIN_CONGESTION_INTERVAL
            && now >= request.arrival_time + request.timeout / 2
            && (self.refusal_period.is_some() || self.is_congested(now, request.timeout));
        let is_refused =
            request.delay_factor.is_some() && (is_overdue || (is_excess && self.is_overloaded(now)));
        if is_refused {
            self.record_refusal(now);
        }
        is_refused
    }

    pub fn is_refusing(&self, now: Instant) -> bool {
        self.refusal_period.as_ref().is_some_and(|period| now < period.end_time)
    }

    /// The late requests that precede an overload must be examined again when it begins.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        self.refusal_period.as_ref().is_some_and(|period| period.is_overload && now < period.end_time)
    }

    pub fn insert_request(&mut self, now: Instant, request: QueuedRequest) -> Ticket {
        let late_duration = (self.max_delay * request.delay_factor.unwrap_or(1))
            .min(request.timeout / TIMEOUT_DIVISOR)
            .max(MIN_LATE_DURATION);
        let ticket = Ticket { late_time: request.arrival_time + late_duration, index: self.next_index };
        self.next_index += 1;
        self.min_late_period_start = self.min_late_period_start.map(|time| time.min(ticket.late_time));
        let cost = self.costs.entry(request.handler_id).or_default();
        cost.request_count += 1;
        // Requests that cannot be refused must not take the shares of those that can.
        let work = request.delay_factor.map_or(Duration::ZERO, |factor| cost.mean / factor);
        if !work.is_zero() {
            self.waiting_work += work;
            *self.waiting_work_by_flow.entry(request.flow_id).or_default() += work;
        }
        self.sample_start_time.get_or_insert(now);
        self.requests.insert(ticket, QueueEntry { request, work, is_excess: false });
        ticket
    }

    pub fn mark_started(&mut self, ticket: Ticket) {
        let Some(QueueEntry { request, work, .. }) = self.requests.get_mut(&ticket) else { return };
        let (flow_id, work) = (request.flow_id, std::mem::take(work));
        self.subtract_waiting_work(flow_id, work);
    }

    fn subtract_waiting_work(&mut self, flow_id: u64, work: Duration) {
        self.waiting_work -= work;
        if !work.is_zero()
            && let Entry::Occupied(mut flow_work) = self.waiting_work_by_flow.entry(flow_id)
        {
            *flow_work.get_mut() -= work;
            if flow_work.get().is_zero() {
                flow_work.remove();
            }
        }
    }

    /// `is_served` means that the request's first turn has just ended.
    pub fn remove_request(&mut self, now: Instant, ticket: Ticket, is_served: bool) -> Option<QueuedRequest> {
        let QueueEntry { request, work, .. } = self.requests.remove(&ticket)?;
        self.subtract_waiting_work(request.flow_id, work);
        let cost = self.costs.entry(request.handler_id).or_default();
        cost.request_count -= 1;
        if is_served && let Some(start_time) = self.sample_start_time.replace(now) {
            cost.add_sample(now - start_time);
        }
        if self.requests.is_empty() {
            self.sample_start_time = None;
        }
        if self.late_period.is_some() {
            self.update_periods(now);
        }
        Some(request)
    }

    /// Records that the queue has been waiting for something other than its own requests until `now`.
    pub fn record_pause(&mut self, now: Instant) {
        self.late_period = None;
        self.sample_start_time = self.sample_start_time.map(|_| now);
    }

    fn update_periods(&mut self, now: Instant) {
        self.refusal_period.take_if(|period| now >= period.end_time);
        let request_count = self.requests.len();
        if request_count <= MAX_HARMLESS_COUNT || self.min_late_period_start.is_some_and(|time| now < time) {
            self.late_period = None;
            return;
        }
        let late_request = self.requests.iter().nth(MAX_HARMLESS_COUNT);
        self.min_late_period_start = late_request.map(|(ticket, _)| ticket.late_time);
        let Some((_, QueueEntry { request, .. })) =
            late_request.filter(|(ticket, _)| ticket.late_time <= now)
        else {
            self.late_period = None;
            return;
        };
        let period = self.late_period.get_or_insert(LatePeriod {
            start_time: now,
            peak_time: now,
            peak_count: 0,
            refused_count: 0,
            longest_timeout: Duration::ZERO,
        });
        period.longest_timeout = period.longest_timeout.max(request.timeout);
        if period.count_demand(request_count) > period.peak_count {
            (period.peak_time, period.peak_count) = (now, period.count_demand(request_count));
        }
    }

    /// Whether requests have been late for an interval, and the backlog has shrunk too slowly since its peak to be gone
    /// within `timeout`.
    fn is_congested(&self, now: Instant, timeout: Duration) -> bool {
        self.late_period.as_ref().is_some_and(|period| {
            period.has_lasted(now, timeout) && !period.is_draining(now, self.requests.len(), timeout)
        })
    }

    /// A flow may hold only as much waiting work as it leaves free of the limit. One flow thus gets half of it, and two a
    /// third each.
    fn exceeds_share(&self, request: &QueuedRequest) -> bool {
        let mut limit = request.timeout;
        if self.is_overloaded(request.arrival_time) {
            limit = limit.min(self.max_delay / 2);
        }
        // One long request must leave a share for the short ones.
        let queued_costs = self.costs.values().filter(|cost| cost.request_count > 0);
        let limit = queued_costs.map(|cost| 2 * cost.mean).fold(limit, Duration::max);
        let flow_work = self.waiting_work_by_flow.get(&request.flow_id).copied().unwrap_or_default();
        flow_work + self.waiting_work >= limit.max(MIN_LATE_DURATION)
    }

    /// Frees the shares for new requests. A flow with under half of the mean backlog has not caused it, and is still served.
    fn write_off_backlog(&mut self) {
        let (total_work, work_by_flow) =
            (std::mem::take(&mut self.waiting_work), std::mem::take(&mut self.waiting_work_by_flow));
        let min_excess_work = total_work / (2 * work_by_flow.len().max(1) as u32);
        for entry in self.requests.values_mut() {
            entry.work = Duration::ZERO;
            entry.is_excess =
                work_by_flow.get(&entry.request.flow_id).is_none_or(|work| *work >= min_excess_work);
        }
    }

    fn record_refusal(&mut self, now: Instant) {
        self.extend_refusal_period(now);
        if let Some(period) = &mut self.late_period {
            period.refused_count += 1;
        }
    }

    fn extend_refusal_period(&mut self, now: Instant) -> &mut RefusalPeriod {
        let end_time = now + CONGESTION_INTERVAL;
        let period = self.refusal_period.get_or_insert(RefusalPeriod { end_time, is_overload: false });
        period.end_time = end_time;
        period
    }
}

impl LatePeriod {
    /// Returns the backlog as it would be without refusals. One that shrinks only through them is not draining.
    fn count_demand(&self, request_count: usize) -> usize {
        request_count + self.refused_count
    }

    fn has_lasted(&self, now: Instant, timeout: Duration) -> bool {
        now - self.start_time
            >= (timeout / TIMEOUT_DIVISOR).clamp(MIN_CONGESTION_INTERVAL, CONGESTION_INTERVAL)
    }

    /// Whether the backlog has shrunk fast enough since its peak to be gone within `duration`.
    fn is_draining(&self, now: Instant, request_count: usize, duration: Duration) -> bool {
        let cleared_count = self.peak_count.saturating_sub(self.count_demand(request_count));
        duration.as_nanos() * cleared_count as u128
            > (now - self.peak_time).as_nanos() * self.peak_count as u128
    }
}

impl HandlerCost {
    fn add_sample(&mut self, duration: Duration) {
        self.duration_sum += duration;
        self.sample_weight += 1.0;
        self.mean = self.duration_sum.div_f64(self.sample_weight);
        if self.duration_sum >= COST_WINDOW {
            (self.duration_sum, self.sample_weight) = (self.duration_sum / 2, self.sample_weight / 2.0);
        }
    }
}

#[cfg(test)]
mod tests;
