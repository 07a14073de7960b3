//! Seeded loads on a model of one entity, which serves its requests in order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const MAX_DELAY: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_millis(1);
const SEED_COUNT: u64 = 20;

/// A fault in the model's use of the queue, which some property must detect.
#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    AdmitEveryArrival,
    KeepLateRequests,
    MergeFlows,
    IgnoreTimeout,
    ForgetRefusals,
}

#[derive(Clone)]
struct Load {
    cost: Duration,
    /// The offered work, as a multiple of the capacity, during `active_seconds`.
    utilization: f64,
    active_seconds: Range<f64>,
    timeout: Duration,
    /// Further requests wait in the client, where the queue cannot see them.
    max_in_flight: usize,
}

impl Load {
    fn new(cost: Duration, utilization: f64, active_seconds: Range<f64>) -> Self {
        Self {
            cost,
            utilization,
            active_seconds,
            timeout: Duration::from_secs(30),
            max_in_flight: usize::MAX,
        }
    }
}

struct Outcome {
    load_index: usize,
    call_seconds: f64,
    /// `None` for a refusal.
    latency: Option<Duration>,
}

#[expect(clippy::disallowed_methods, reason = "an `Instant` has no other constructor")]
fn run_loads(random: &mut StdRng, loads: &[Load], mutation: Option<Mutation>) -> Vec<Outcome> {
    let (start_time, mut queue) = (Instant::now(), AdmissionQueue::new(MAX_DELAY, true));
    let (mut now, mut idle_time, mut outcomes) = (start_time, start_time, Vec::new());
    let mut next_call_seconds = Vec::from_iter(loads.iter().map(|load| load.active_seconds.start));
    let (mut unsent_calls, mut in_flight_counts) = (vec![VecDeque::new(); loads.len()], vec![0; loads.len()]);
    // By ticket index, which is the order of arrival.
    let mut waiting = BTreeMap::<u64, (Ticket, usize, f64)>::new();
    let (mut checks, mut running) = (BTreeSet::<(Instant, Ticket)>::new(), None);
    let mut peak_request_count = 0;
    let end_seconds = loads.iter().map(|load| load.active_seconds.end).fold(0.0, f64::max);
    while (now - start_time).as_secs_f64() < end_seconds || running.is_some() {
        let mut finish_call = |load_index: usize, call_seconds: f64, end_time: Option<Instant>| {
            let latency = end_time
                .map(|time| (time - start_time).saturating_sub(Duration::from_secs_f64(call_seconds)));
            outcomes.push(Outcome { load_index, call_seconds, latency });
        };
        for (index, load) in loads.iter().enumerate() {
            while next_call_seconds[index] < load.active_seconds.end.min((now - start_time).as_secs_f64()) {
                unsent_calls[index].push_back(next_call_seconds[index]);
                next_call_seconds[index] -=
                    (1.0 - random.random::<f64>()).ln() * load.cost.as_secs_f64() / load.utilization;
            }
            while in_flight_counts[index] < load.max_in_flight
                && let Some(call_seconds) = unsent_calls[index].pop_front()
            {
                let request = QueuedRequest {
                    arrival_time: now,
                    timeout: if mutation == Some(Mutation::IgnoreTimeout) { MAX_DELAY } else { load.timeout },
                    handler_id: index as u64,
                    flow_id: if mutation == Some(Mutation::MergeFlows) { 0 } else { index as u64 },
                    delay_factor: Some(1),
                };
                if let Some(period) = &mut queue.late_period
                    && mutation == Some(Mutation::ForgetRefusals)
                {
                    period.refused_count = 0;
                    period.peak_count = period.peak_count.min(peak_request_count);
                }
                peak_request_count = peak_request_count.max(queue.requests.len() + 1);
                let was_overloaded = queue.is_overloaded(now);
                let is_refused = queue.should_refuse_arrival(&request, 0, || false);
                if !was_overloaded && queue.is_overloaded(now) {
                    checks.extend(waiting.values().map(|(ticket, ..)| (ticket.late_time.max(now), *ticket)));
                }
                if is_refused && mutation != Some(Mutation::AdmitEveryArrival) {
                    finish_call(index, call_seconds, None);
                    continue;
                }
                let ticket = queue.insert_request(now, request);
                waiting.insert(ticket.index, (ticket, index, call_seconds));
                checks.insert((ticket.late_time, ticket));
                in_flight_counts[index] += 1;
            }
        }
        while checks.first().is_some_and(|(time, _)| *time <= now) {
            let (_, ticket) = checks.pop_first().unwrap();
            let Some(&(_, index, call_seconds)) = waiting.get(&ticket.index) else { continue };
            if queue.should_refuse_late_request(now, ticket) && mutation != Some(Mutation::KeepLateRequests) {
                queue.remove_request(now, ticket, false);
                waiting.remove(&ticket.index);
                in_flight_counts[index] -= 1;
                finish_call(index, call_seconds, None);
            } else {
                checks.insert((now + loads[index].timeout / 8, ticket));
            }
        }
        idle_time = if running.is_some() { idle_time } else { now };
        now += TICK;
        while idle_time <= now {
            if let Some((ticket, index, call_seconds)) = running.take() {
                queue.remove_request(idle_time, ticket, true);
                in_flight_counts[index] -= 1;
                finish_call(index, call_seconds, Some(idle_time));
            }
            let Some((_, call @ (ticket, index, _))) = waiting.pop_first() else { break };
            queue.mark_started(ticket);
            idle_time += loads[index].cost.mul_f64(random.random_range(0.5..1.5));
            running = Some(call);
        }
    }
    assert!(
        queue.requests.is_empty() && queue.waiting_work.is_zero() && queue.waiting_work_by_flow.is_empty()
    );
    outcomes
}

/// Returns how many calls of a load within `seconds` were answered within `max_latency`, and how many there were.
fn count_timely_calls(
    outcomes: &[Outcome],
    load_index: usize,
    seconds: Range<f64>,
    max_latency: Duration,
) -> (f64, f64) {
    let calls =
        outcomes.iter().filter(|call| call.load_index == load_index && seconds.contains(&call.call_seconds));
    let timely_calls =
        calls.clone().filter(|call| call.latency.is_some_and(|latency| latency <= max_latency));
    (timely_calls.count() as f64, calls.count() as f64)
}

/// Returns a cost with a uniform logarithm.
fn generate_cost(random: &mut StdRng, Range { start, end }: Range<f64>) -> Duration {
    Duration::from_secs_f64(random.random_range(start.ln()..end.ln()).exp() / 1000.0)
}

fn check_overload(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let cost = generate_cost(random, 0.2..5.0);
    // The smallest of these limits already hides a second of work.
    let max_in_flight = [(1.0 / cost.as_secs_f64()) as usize, usize::MAX][random.random_range(0..2)];
    let flood = Load { max_in_flight, ..Load::new(cost, random.random_range(2.0..10.0), 0.0..6.0) };
    let outcomes = run_loads(random, &[flood, Load::new(cost, 0.3, 6.0..9.0)], mutation);
    let (flood_count, _) = count_timely_calls(&outcomes, 0, 2.0..6.0, MAX_DELAY);
    let (timely_count, call_count) = count_timely_calls(&outcomes, 1, 6.5..9.0, MAX_DELAY);
    flood_count * cost.as_secs_f64() >= 0.9 * 4.0 && timely_count == call_count
}

/// The flood's short timeout causes refusals before the other load's long one lets an overload begin.
fn check_mixed_timeouts(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let (cost, timeout) =
        (generate_cost(random, 0.5..2.0), Duration::from_millis(random.random_range(800..4000)));
    let flood = Load { timeout, ..Load::new(cost, random.random_range(2.0..10.0), 0.0..6.0) };
    let outcomes = run_loads(random, &[flood, Load::new(cost, 0.05, 0.0..6.0)], mutation);
    count_timely_calls(&outcomes, 0, 2.0..6.0, MAX_DELAY).0 * cost.as_secs_f64() >= 0.85 * 4.0
}

fn check_fairness(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let (flood_cost, light_cost) = (generate_cost(random, 0.2..20.0), generate_cost(random, 0.2..2.0));
    let loads = [Load::new(flood_cost, 5.0, 0.0..6.0), Load::new(light_cost, 0.15, 0.0..6.0)];
    let outcomes = run_loads(random, &loads, mutation);
    let (timely_count, call_count) = count_timely_calls(&outcomes, 1, 2.0..6.0, MAX_DELAY);
    // These wait behind the flood when its overload begins.
    let (served_count, first_count) = count_timely_calls(&outcomes, 1, 0.0..1.0, Duration::MAX);
    timely_count >= 0.98 * call_count && served_count == first_count
}

fn check_burst(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let (cost, arrival_seconds) = (generate_cost(random, 0.5..10.0), random.random_range(0.01..0.5));
    let burst = Load::new(cost, random.random_range(1.0..10.0) / arrival_seconds, 1.0..1.0 + arrival_seconds);
    let loads = [burst, Load::new(cost, random.random_range(0.01..0.3), 0.0..20.0)];
    run_loads(random, &loads, mutation).iter().all(|call| call.latency.is_some())
}

/// A stall has the effect of a burst. Its backlog is far below the timeout, but takes longer than that to drain.
fn check_stall(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let (cost, timeout) =
        (generate_cost(random, 0.05..0.2), Duration::from_millis(random.random_range(1500..3000)));
    let steady = Load { timeout, ..Load::new(cost, random.random_range(0.8..0.92), 0.0..6.0) };
    let burst = Load { timeout, ..Load::new(cost, random.random_range(30.0..50.0), 1.0..1.01) };
    run_loads(random, &[steady, burst], mutation).iter().all(|call| call.latency.is_some())
}

fn check_small_excess(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let (cost, utilization) = (generate_cost(random, 0.1..0.5), random.random_range(1.05..1.3));
    let outcomes = run_loads(random, &[Load::new(cost, utilization, 0.0..10.0)], mutation);
    let (served_count, call_count) = count_timely_calls(&outcomes, 0, 0.0..10.0, Duration::MAX);
    served_count < call_count && served_count * cost.as_secs_f64() >= 0.99 * 10.0
}

fn check_slow_calls(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let (cost, timeout) = (generate_cost(random, 50.0..200.0), Duration::from_secs(3));
    let load = Load { timeout, ..Load::new(cost, random.random_range(1.5..3.0), 0.0..40.0) };
    let (timely_count, _) = count_timely_calls(&run_loads(random, &[load], mutation), 0, 10.0..40.0, timeout);
    timely_count * cost.as_secs_f64() >= 0.85 * 30.0
}

fn check_few_callers(random: &mut StdRng, mutation: Option<Mutation>) -> bool {
    let max_in_flight = random.random_range(1..=MAX_SMALL_BACKLOG_COUNT);
    let load = Load { max_in_flight, ..Load::new(generate_cost(random, 5.0..50.0), 50.0, 0.0..1.0) };
    run_loads(random, &[load], mutation).iter().all(|call| call.latency.is_some())
}

/// Asserts that `check` holds for every seed, and fails for some seed with each of `mutations`.
fn assert_property(check: fn(&mut StdRng, Option<Mutation>) -> bool, mutations: &[Mutation]) {
    let find_failure =
        |mutation| (0..SEED_COUNT).find(|seed| !check(&mut StdRng::seed_from_u64(*seed), mutation));
    assert_eq!(find_failure(None), None, "this seed breaks the property");
    for (index, mutation) in mutations.iter().enumerate() {
        assert!(find_failure(Some(*mutation)).is_some(), "no seed detects mutation {index}");
    }
}

#[test]
fn an_overload_keeps_its_goodput_and_leaves_no_backlog() {
    assert_property(check_overload, &[Mutation::AdmitEveryArrival, Mutation::KeepLateRequests]);
}

#[test]
fn a_backlog_that_shrinks_through_refusals_is_an_overload() {
    assert_property(check_mixed_timeouts, &[Mutation::ForgetRefusals]);
}

#[test]
fn a_flood_of_one_flow_does_not_starve_another() {
    assert_property(check_fairness, &[Mutation::MergeFlows]);
}

#[test]
fn a_burst_that_fits_its_timeout_is_served() {
    assert_property(check_burst, &[Mutation::IgnoreTimeout]);
}

#[test]
fn a_draining_backlog_is_no_overload_for_short_timeouts() {
    assert_property(check_stall, &[Mutation::IgnoreTimeout]);
}

#[test]
fn only_the_excess_of_a_small_overload_is_refused() {
    assert_property(check_small_excess, &[]);
}

#[test]
fn slow_calls_start_early_enough_to_finish() {
    assert_property(check_slow_calls, &[]);
}

#[test]
fn a_few_callers_that_wait_for_their_answers_are_served() {
    assert_property(check_few_callers, &[Mutation::IgnoreTimeout]);
}

#[test]
#[expect(clippy::disallowed_methods, reason = "an `Instant` has no other constructor")]
fn a_late_period_lasts_exactly_while_too_many_requests_are_late() {
    let mut random = StdRng::seed_from_u64(0);
    let (mut queue, mut now) = (AdmissionQueue::new(Duration::from_millis(200), true), Instant::now());
    let (mut tickets, mut late_step_count) = (Vec::<Ticket>::new(), 0);
    for _ in 0..20_000 {
        now += Duration::from_millis(random.random_range(0..3));
        if random.random_range(0..30) >= tickets.len() {
            let timeout = Duration::from_millis([40, 200, 30_000][random.random_range(0..3)]);
            let request = QueuedRequest {
                arrival_time: now,
                timeout,
                handler_id: 0,
                flow_id: 0,
                delay_factor: Some(1),
            };
            tickets.push(queue.insert_request(now, request));
        } else {
            queue.remove_request(now, tickets.swap_remove(random.random_range(0..tickets.len())), true);
        }
        queue.update_periods(now);
        let late_count = tickets.iter().filter(|ticket| ticket.late_time <= now).count();
        assert_eq!(queue.late_period.is_some(), late_count > MAX_HARMLESS_COUNT);
        late_step_count += usize::from(queue.late_period.is_some());
    }
    assert!((1000..19_000).contains(&late_step_count), "{late_step_count}");
}
