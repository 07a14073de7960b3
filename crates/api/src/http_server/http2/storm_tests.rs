//! A seeded model of one event loop in a storm, with the real read queue, read lags and load shedder.

use std::collections::VecDeque;
use std::time::Duration;

use axum::http::{HeaderValue, Uri};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use super::load_shedder::{CallIdentity, LoadShedder};
use super::read_lag::{MIN_COUNTED_LAG, ReadLag};
use super::read_queue::{ReadQueue, Ticket, Usage, Waiter};
use super::wakeup_flag::WakeupFlag;

const REQUEST_BYTES: usize = 200;
const REQUESTS_PER_READ: usize = 20;
const ROUTING_COST: Duration = Duration::from_micros(40);
const REFUSAL_COST: Duration = Duration::from_micros(10);
/// The calls that the loop can route in a second.
const CAPACITY: f64 = 25_000.0;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(200);
const STORM_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, PartialEq)]
enum ModelMutation {
    /// Connections are read in order of arrival.
    EqualShares,
    /// A call's timeout starts when it is read.
    IgnoreLag,
    IgnorePongs,
}

enum Input {
    /// Has the time at which it was sent.
    Request(Instant),
    /// Has the time of its ping.
    Pong(Instant),
}

struct ModelConnection {
    lag: ReadLag,
    input: VecDeque<Input>,
    ticket: Option<Ticket>,
    flag: WakeupFlag,
    usage: Usage,
    /// Since when the connection has had input without a turn.
    wait_start_time: Option<Instant>,
}

#[derive(Debug, Default)]
struct ModelResult {
    /// The calls of the storm's second half that were routed within `MAX_QUEUE_DELAY`, and those routed later.
    timely_count: usize,
    stale_count: usize,
    expired_count: usize,
    refused_count: usize,
    longest_cold_delay: Duration,
    longest_round: Duration,
    /// The longest time for which any connection had input without a turn.
    longest_wait: Duration,
    /// From the end of the storm until all input has been read.
    drain_duration: Duration,
}

struct Storm {
    connection_count: usize,
    /// The calls of each second, divided by `CAPACITY`.
    load_factor: f64,
    timeout: Duration,
    /// Replaces `load_factor`: this many calls are always unread on connection 1.
    closed_loop_count: usize,
    mutation: Option<ModelMutation>,
}

impl ModelConnection {
    fn create_waiter(&self, now: Instant, mutation: Option<ModelMutation>) -> Waiter {
        let waker = self.flag.get_context().waker().clone();
        if mutation == Some(ModelMutation::EqualShares) {
            return Waiter {
                waker,
                start_time: now + STORM_DURATION * 100,
                read_bytes: 0,
                usage: Usage::Light,
            };
        }
        let (start_time, read_bytes) = (now - self.lag.get_lag(now), self.lag.get_input_bytes());
        Waiter { waker, start_time, read_bytes, usage: self.usage }
    }
}

/// Connection 0 makes 100 calls a second, and the others share the storm.
fn run_storm(seed: u64, storm: &Storm) -> ModelResult {
    let (mut random, mut result) = (StdRng::seed_from_u64(seed), ModelResult::default());
    let (mut queue, mut shedder) = (ReadQueue::default(), LoadShedder::default());
    let mut connections = Vec::from_iter((0..storm.connection_count).map(|_| ModelConnection {
        lag: ReadLag::default(),
        input: VecDeque::new(),
        ticket: None,
        flag: WakeupFlag::new(),
        usage: Usage::Light,
        wait_start_time: None,
    }));
    let start_time = Instant::now();
    let (mut now, end_time, mut hot_count, mut cold_count) = (start_time, start_time + STORM_DURATION, 0, 0);
    while now < end_time || connections.iter().any(|connection| !connection.input.is_empty()) {
        assert!(now < end_time + 10 * STORM_DURATION, "a connection is never read");
        let elapsed_seconds = (now.min(end_time) - start_time).as_secs_f64();
        while f64::from(hot_count) < elapsed_seconds * CAPACITY * storm.load_factor {
            connections[random.random_range(1..storm.connection_count)].input.push_back(Input::Request(now));
            hot_count += 1;
        }
        while now < end_time && connections[1].input.len() < storm.closed_loop_count {
            connections[1].input.push_back(Input::Request(now));
        }
        while f64::from(cold_count) < elapsed_seconds * 100.0 {
            connections[0].input.push_back(Input::Request(now));
            cold_count += 1;
        }
        for connection in connections.iter_mut().filter(|connection| !connection.input.is_empty()) {
            connection.lag.record_input(now, queue.get_backlog_start_time());
            connection.wait_start_time.get_or_insert(now);
            if connection.ticket.is_none() {
                connection.ticket = Some(queue.insert_waiter(connection.create_waiter(now, storm.mutation)));
            }
        }
        let round_start_time = now;
        queue.start_round(now);
        while let Some(index) = connections.iter().position(|connection| connection.flag.is_set()) {
            let (connection, turn_start_time) = (&mut connections[index], now);
            assert!(connection.flag.clear() && queue.can_read(connection.ticket));
            let wait_start_time = connection.wait_start_time.take().expect("only a waiter is woken");
            result.longest_wait = result.longest_wait.max(now - wait_start_time);
            let input_count = connection.input.len().min(REQUESTS_PER_READ);
            for input in connection.input.drain(..input_count) {
                let send_time = match input {
                    Input::Request(send_time) => send_time,
                    Input::Pong(_) if storm.mutation == Some(ModelMutation::IgnorePongs) => continue,
                    Input::Pong(ping_time) => {
                        connection.lag.record_pong(ping_time);
                        continue;
                    }
                };
                let (age, mut lag) = (now - send_time, connection.lag.get_lag(now));
                assert!(lag >= age, "the lag {lag:?} is no upper bound on the age {age:?}");
                if storm.mutation == Some(ModelMutation::IgnoreLag) {
                    lag = Duration::ZERO;
                }
                let is_refused = lag >= MIN_COUNTED_LAG
                    && (shedder.should_refuse_call(now, lag, storm.timeout, MAX_QUEUE_DELAY)
                        || lag >= storm.timeout);
                shedder.count_request(!is_refused);
                now += if is_refused { REFUSAL_COST } else { ROUTING_COST };
                result.refused_count += usize::from(is_refused);
                result.expired_count += usize::from(!is_refused && age >= storm.timeout);
                if (start_time + STORM_DURATION / 2..end_time).contains(&now) {
                    result.timely_count += usize::from(!is_refused && age < MAX_QUEUE_DELAY);
                    result.stale_count += usize::from(!is_refused && age >= MAX_QUEUE_DELAY);
                    if index == 0 {
                        result.longest_cold_delay = result.longest_cold_delay.max(age);
                    }
                }
            }
            connection.usage = if index > 0 { Usage::Excessive } else { Usage::Light };
            connection.lag.record_read(now, input_count * REQUEST_BYTES, connection.input.is_empty());
            if connection.lag.should_send_ping(now) {
                connection.input.push_back(Input::Pong(now));
                connection.lag.record_input(now, queue.get_backlog_start_time());
            }
            queue.end_turn(connection.ticket.take(), turn_start_time, now);
            if !connection.input.is_empty() {
                connection.wait_start_time = Some(now);
                connection.ticket = Some(queue.insert_waiter(connection.create_waiter(now, storm.mutation)));
            }
            queue.select_next(now);
        }
        result.longest_round = result.longest_round.max(now - round_start_time);
        now = now.max(round_start_time + Duration::from_micros(500));
    }
    ModelResult { drain_duration: now - end_time, ..result }
}

fn create_storm(seed: u64) -> Storm {
    let mut random = StdRng::seed_from_u64(seed);
    Storm {
        connection_count: random.random_range(40..200),
        load_factor: random.random_range(5.0..8.0),
        timeout: Duration::from_secs(2),
        closed_loop_count: 0,
        mutation: None,
    }
}

fn create_mild_storm(seed: u64) -> Storm {
    let mut random = StdRng::seed_from_u64(seed);
    let (connection_count, load_factor) = (random.random_range(16..48), random.random_range(1.2..3.0));
    Storm { connection_count, load_factor, ..create_storm(seed) }
}

#[test]
fn a_saturated_loop_routes_timely_calls_in_short_rounds_and_refuses_the_rest() {
    let storms = (0..8).flat_map(|seed| [(seed, create_storm(seed)), (seed, create_mild_storm(seed))]);
    for (seed, storm) in storms {
        let result = run_storm(seed, &storm);
        let summary = format!("seed {seed}, load factor {}: {result:?}", storm.load_factor);
        // The lagging connections take turns in at least a twelfth of the time.
        let max_turn_duration = ROUTING_COST * REQUESTS_PER_READ as u32;
        assert!(result.longest_wait < 12 * max_turn_duration * storm.connection_count as u32, "{summary}");
        assert!(
            result.timely_count as f64 > CAPACITY * STORM_DURATION.as_secs_f64() / 2.0 / 3.0,
            "{summary}"
        );
        assert!(result.stale_count < result.timely_count / 10 && result.expired_count == 0, "{summary}");
        assert!(result.longest_cold_delay < Duration::from_millis(10), "{summary}");
        assert!(result.longest_round < Duration::from_millis(5), "{summary}");
        assert!(result.drain_duration < 2 * STORM_DURATION, "{summary}");
    }
}

#[test]
fn equal_shares_leave_no_call_timely_and_an_ignored_lag_runs_expired_calls() {
    let run_mutation = |mutation| run_storm(0, &Storm { mutation: Some(mutation), ..create_storm(0) });
    assert!(run_mutation(ModelMutation::EqualShares).timely_count < 1000);
    assert!(run_mutation(ModelMutation::IgnoreLag).expired_count > 100_000);
}

fn create_closed_loop(closed_loop_count: usize, mutation: Option<ModelMutation>) -> Storm {
    Storm {
        connection_count: 2,
        load_factor: 0.0,
        timeout: Duration::from_secs(30),
        closed_loop_count,
        mutation,
    }
}

#[test]
fn a_socket_that_is_never_empty_gets_no_refusal_while_its_calls_are_timely() {
    assert_eq!(run_storm(0, &create_closed_loop(1000, None)).refused_count, 0);
    assert!(run_storm(0, &create_closed_loop(1000, Some(ModelMutation::IgnorePongs))).refused_count > 0);
}

#[test]
fn a_loop_that_has_only_late_calls_still_routes_some() {
    let result = run_storm(0, &create_closed_loop(32_000, None));
    assert!(result.refused_count > 0 && result.stale_count > 10_000, "{result:?}");
}

#[test]
fn a_burst_that_is_read_within_a_second_is_routed_whole() {
    let (mut shedder, start_time) = (LoadShedder::default(), Instant::now());
    let mut should_refuse = |elapsed_ms| {
        let lag = Duration::from_millis(elapsed_ms);
        shedder.should_refuse_call(start_time + lag, lag, Duration::from_secs(30), MAX_QUEUE_DELAY)
    };
    assert!(!(0..1200).any(&mut should_refuse));
    // A pause of the process is no congestion.
    assert!(!(5000..6000).any(&mut should_refuse));
    assert!(should_refuse(6000));
}

#[test]
fn a_refusal_is_repeated_only_for_the_same_path_and_token_and_for_a_part_of_the_lag() {
    const PATH: &str = "/v1/entities/Flight/hot/call/holdSeat";
    let (mut shedder, now) = (LoadShedder::default(), Instant::now());
    let call = CallIdentity { uri: Uri::from_static(PATH), authorization: HeaderValue::from_static("a") };
    shedder.record_refusal(now, &call);
    for (elapsed_ms, lag_ms, path, token, expected) in [
        (0, 0, PATH, "a", false),
        (4, 20, PATH, "a", true),
        (5, 20, PATH, "a", false),
        (24, 5000, PATH, "a", true),
        (25, 5000, PATH, "a", false),
        (0, 5000, PATH, "b", false),
        (0, 5000, "/v1/entities/Flight/cold/call/holdSeat", "a", false),
    ] {
        let [elapsed, lag] = [elapsed_ms, lag_ms].map(Duration::from_millis);
        assert_eq!(shedder.should_repeat_refusal(now + elapsed, lag, path, token.as_bytes()), expected);
    }
}

#[test]
fn a_socket_that_runs_empty_between_tcp_windows_keeps_its_lag_on_a_saturated_loop() {
    let (mut lag, start_time) = (ReadLag::default(), Instant::now());
    let mut read_input = |elapsed_ms, byte_count| {
        let now = start_time + Duration::from_millis(elapsed_ms);
        lag.record_input(now, Some(start_time));
        lag.record_read(now, byte_count, true);
        lag.get_lag(now).as_millis()
    };
    assert_eq!([0, 10, 20].map(|elapsed_ms| read_input(elapsed_ms, 64 << 10)), [0, 10, 20]);
    assert_eq!(
        [read_input(30, REQUEST_BYTES), read_input(31, 64 << 10), read_input(90, 64 << 10)],
        [30, 0, 0]
    );
}

/// The client's link is the bottleneck, and no ping is answered. Each input takes several turns.
#[test]
fn a_loop_that_keeps_up_counts_no_lag_for_a_slow_link() {
    const TURN_DURATION: Duration = Duration::from_micros(250);
    let (mut random, flag) = (StdRng::seed_from_u64(0), WakeupFlag::new());
    let (mut queue, mut lag, mut now) = (ReadQueue::default(), ReadLag::default(), Instant::now());
    for _ in 0..1000 {
        now += Duration::from_micros(random.random_range(1..20_000));
        lag.record_input(now, queue.get_backlog_start_time());
        let (start_time, mut ticket) = (now, None);
        for remaining_count in (0..random.random_range(3..10)).rev() {
            assert!(queue.can_read(ticket));
            assert_eq!(lag.get_lag(now), now - start_time);
            lag.record_read(now, 16 << 10, remaining_count == 0);
            queue.end_turn(ticket, now, now + TURN_DURATION);
            now += TURN_DURATION;
            ticket = (remaining_count > 0).then(|| {
                let waker = flag.get_context().waker().clone();
                queue.insert_waiter(Waiter { waker, start_time, read_bytes: 0, usage: Usage::Heavy })
            });
            queue.start_round(now);
        }
    }
}

#[test]
fn the_next_connection_reads_when_the_selected_one_closes() {
    let (mut queue, now, flags) = (ReadQueue::default(), Instant::now(), [(); 2].map(|()| WakeupFlag::new()));
    let tickets = flags.each_ref().map(|flag| {
        let waker = flag.get_context().waker().clone();
        queue.insert_waiter(Waiter { waker, start_time: now, read_bytes: 0, usage: Usage::Light })
    });
    for (ticket, flag) in tickets.into_iter().zip(&flags) {
        assert!(!flag.is_set());
        queue.select_next(now);
        assert!(flag.is_set() && queue.can_read(Some(ticket)) && !queue.can_read(None));
        queue.remove_waiter(ticket);
    }
    queue.select_next(now);
    assert!(queue.can_read(None));
}

#[test]
fn only_turns_in_quick_succession_end_a_round() {
    const TURN_DURATION: Duration = Duration::from_micros(100);
    for (interval, expected_index) in [(TURN_DURATION, Some(4)), (10 * TURN_DURATION, None)] {
        let (mut queue, now) = (ReadQueue::default(), Instant::now());
        let mut start_times = (0..100).map(|index| now + interval * index);
        assert_eq!(
            start_times.position(|time| queue.end_turn(None, time, time + TURN_DURATION)),
            expected_index
        );
    }
}

#[test]
fn a_lagging_connection_outside_the_storm_gets_a_share_of_its_own() {
    let (mut queue, start_time, flag) = (ReadQueue::default(), Instant::now(), WakeupFlag::new());
    let create_waiter = |read_bytes, usage| Waiter {
        waker: flag.get_context().waker().clone(),
        start_time,
        read_bytes,
        usage,
    };
    let mut tickets =
        Vec::from_iter((0..100).map(|_| queue.insert_waiter(create_waiter(0, Usage::Excessive))));
    // The cold connection is neither the longest waiting nor the least lagging.
    let cold_ticket = queue.insert_waiter(create_waiter(1 << 20, Usage::Heavy));
    tickets.extend((0..100).map(|_| queue.insert_waiter(create_waiter(0, Usage::Excessive))));
    let now = start_time + Duration::from_secs(1);
    let is_selected = |_| {
        queue.start_round(now);
        let is_selected = queue.can_read(Some(cold_ticket));
        queue.end_turn(
            tickets.iter().copied().find(|ticket| queue.can_read(Some(*ticket))),
            now,
            now + MIN_COUNTED_LAG,
        );
        is_selected
    };
    assert!((0..3).any(is_selected));
}

/// A known issue: refusals cost too much for one loop to keep up with such a storm.
#[test]
#[should_panic(expected = "the backlog outlasts the storm")]
fn a_storms_backlog_is_read_within_a_second_of_its_end() {
    let duration = run_storm(0, &create_storm(0)).drain_duration;
    assert!(duration <= Duration::from_secs(1), "the backlog outlasts the storm by {duration:?}");
}

/// A known issue: the answer to a ping bounds when the later input was sent, and not when it arrived.
#[test]
#[should_panic(expected = "the lag includes the round trip")]
fn the_lag_of_a_distant_client_excludes_its_round_trip_on_a_saturated_loop() {
    const ROUND_TRIP: Duration = Duration::from_millis(300);
    const READ_INTERVAL: Duration = Duration::from_millis(10);
    let (mut lag, start_time, mut ping_time) = (ReadLag::default(), Instant::now(), None);
    // Each turn empties the socket, so no request waits there for longer than `READ_INTERVAL`.
    for now in (0..300).map(|index| start_time + READ_INTERVAL * index) {
        lag.record_input(now, Some(start_time));
        if let Some(ping_time) = ping_time.take_if(|time| now - *time >= ROUND_TRIP) {
            lag.record_pong(ping_time);
        }
        assert!(lag.get_lag(now) < MAX_QUEUE_DELAY, "the lag includes the round trip");
        lag.record_read(now, 64 << 10, true);
        if lag.should_send_ping(now) {
            ping_time = Some(now);
        }
    }
}
