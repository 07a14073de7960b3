use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Wake;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const HOT_PATH: &str = "/v1/entities/Flight/hot/call/holdSeat";
const COLD_PATH: &str = "/v1/entities/Flight/cold/call/holdSeat";
/// The modelled loop reads this many requests in each millisecond, from one connection.
const REQUESTS_PER_SLICE: usize = 20;
const REQUEST_BYTES: usize = 200;
const STORM_MS: usize = 10_000;

fn create_call(path: &str, token: &str) -> Request<()> {
    Request::post(path).header(header::AUTHORIZATION, token).body(()).unwrap()
}

#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

struct ModelConnection {
    lag: ReadLag,
    /// The time in milliseconds at which each unread request was sent.
    unread_requests: VecDeque<usize>,
    /// As a socket that has not returned `Pending` does, new input leaves a paused connection's flag unset.
    wake_flag: Arc<WakeFlag>,
    is_paused: bool,
    last_read_ms: usize,
}

#[derive(Default)]
struct ModelResult {
    /// The requests of the storm's second half that were routed within 200 ms, and those that were routed later.
    timely_count: usize,
    stale_count: usize,
    longest_pause_ms: usize,
    longest_cold_delay_ms: usize,
    unread_count: usize,
}

/// Connection 0 makes few calls, to another entity. The others send `load_factor` times what the loop can read. With
/// `is_mutated`, they are read even while they should pause.
fn run_storm(rng: &mut StdRng, connection_count: usize, load_factor: f64, is_mutated: bool) -> ModelResult {
    let (queue, start_time, mut result) = (Arc::default(), Instant::now(), ModelResult::default());
    let mut connections = Vec::from_iter((0..connection_count as u64).map(|id| ModelConnection {
        lag: ReadLag::new(id, Arc::clone(&queue)),
        unread_requests: VecDeque::new(),
        wake_flag: Arc::default(),
        is_paused: false,
        last_read_ms: 0,
    }));
    let (hot_call, mut next_index) = (create_call(HOT_PATH, "a"), 0);
    for now_ms in 0..4 * STORM_MS {
        let now = start_time + Duration::from_millis(now_ms as u64);
        if now_ms < STORM_MS {
            for _ in 0..(REQUESTS_PER_SLICE as f64 * load_factor) as usize {
                connections[rng.random_range(1..connection_count)].unread_requests.push_back(now_ms);
            }
            connections[0].unread_requests.extend(rng.random_bool(0.05).then_some(now_ms));
        }
        for index in (next_index..next_index + connection_count).map(|index| index % connection_count) {
            let connection = &mut connections[index];
            let is_woken = connection.wake_flag.0.swap(false, Relaxed);
            if connection.unread_requests.is_empty() || (connection.is_paused && !is_woken) {
                continue;
            }
            connection.is_paused =
                !connection.lag.can_read(now, &connection.wake_flag.clone().into()) && !is_mutated;
            if connection.is_paused {
                continue;
            }
            let read_count = connection.unread_requests.len().min(REQUESTS_PER_SLICE);
            let is_repeated = connection.lag.should_repeat_refusal(&hot_call);
            for sent_ms in connection.unread_requests.drain(..read_count) {
                if index == 0 {
                    result.longest_cold_delay_ms = result.longest_cold_delay_ms.max(now_ms - sent_ms);
                } else if !is_repeated && (STORM_MS / 2..STORM_MS).contains(&now_ms) {
                    result.timely_count += usize::from(now_ms - sent_ms < 200);
                    result.stale_count += usize::from(now_ms - sent_ms >= 200);
                }
            }
            if let Some(call) = connection.lag.identify_call(&hot_call).filter(|_| index > 0 && !is_repeated)
            {
                connection.lag.record_refusal(now, *call);
            }
            connection.lag.record_read(
                now,
                read_count * REQUEST_BYTES,
                connection.unread_requests.is_empty(),
            );
            if index > 0 {
                result.longest_pause_ms = result.longest_pause_ms.max(now_ms - connection.last_read_ms);
            }
            (connection.last_read_ms, next_index) = (now_ms, index + 1);
            break;
        }
    }
    result.unread_count = connections.iter().map(|connection| connection.unread_requests.len()).sum();
    result
}

#[test]
fn a_saturated_loop_routes_mostly_timely_calls_and_reads_every_connection() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (connection_count, load_factor) = (rng.random_range(16..48), rng.random_range(1.2..3.0));
        assert_eq!(
            run_storm(&mut StdRng::seed_from_u64(seed), connection_count, load_factor, true).timely_count,
            0
        );
        let result = run_storm(&mut rng, connection_count, load_factor, false);
        let (timely_count, stale_count) = (result.timely_count, result.stale_count);
        let summary = format!("seed {seed}: {timely_count} timely and {stale_count} stale calls");
        assert!(timely_count > REQUESTS_PER_SLICE * STORM_MS / 2 / 4, "{summary}");
        assert!(timely_count > 4 * stale_count, "{summary}");
        assert!(result.longest_cold_delay_ms <= connection_count, "seed {seed}");
        assert!(result.longest_pause_ms <= connection_count * 1100, "seed {seed}");
        assert_eq!(result.unread_count, 0, "seed {seed}");
    }
}

/// Returns a connection that has lagged until `now`, when a call to `HOT_PATH` with the token `a` was refused.
fn create_refused_connection(id: u64, queue: &Arc<CatchUpQueue>, now: Instant) -> ReadLag {
    let (mut lag, call) = (ReadLag::new(id, queue.clone()), create_call(HOT_PATH, "a"));
    lag.record_read(now - MAX_READ_DELAY, REQUEST_BYTES, false);
    assert!(lag.identify_call(&call).is_none());
    lag.record_read(now, REQUEST_BYTES, false);
    lag.record_refusal(now, *lag.identify_call(&call).unwrap());
    assert!(lag.can_read(now, Waker::noop()));
    lag
}

#[test]
fn a_refusal_is_repeated_only_for_the_same_call_until_it_expires_or_the_connection_catches_up() {
    let (queue, now, call) = (Arc::default(), Instant::now() + MAX_READ_DELAY, create_call(HOT_PATH, "a"));
    let mut lag = create_refused_connection(0, &queue, now);
    assert!(lag.should_repeat_refusal(&call));
    let [mut browser_call, mut other_method] = [call.clone(), call.clone()];
    browser_call.headers_mut().insert(header::ORIGIN, HeaderValue::from_static("https://example.com"));
    *other_method.method_mut() = Method::OPTIONS;
    for other_call in [create_call(COLD_PATH, "a"), create_call(HOT_PATH, "b"), browser_call, other_method] {
        assert!(!lag.should_repeat_refusal(&other_call), "{other_call:?}");
    }
    assert!(lag.can_read(now + REFUSAL_LIFETIME, Waker::noop()));
    assert!(!lag.should_repeat_refusal(&call));

    let mut lag = create_refused_connection(1, &queue, now);
    // The socket runs empty after each TCP window, and stays so for a moment.
    for byte_count in [64 << 10, 0, 64 << 10] {
        lag.record_read(now, byte_count, true);
        assert!(lag.should_repeat_refusal(&call));
    }
    lag.record_read(now, REQUEST_BYTES, true);
    assert!(!lag.should_repeat_refusal(&call));
}

#[test]
fn a_connection_that_never_catches_up_or_closes_lets_the_next_one_read() {
    let (queue, now) = (Arc::default(), Instant::now() + MAX_READ_DELAY);
    let [mut older, mut newer] = [0, 1].map(|id| create_refused_connection(id, &queue, now));
    assert!(!older.can_read(now, Waker::noop()));
    newer.record_read(now, 64 << 10, true);
    assert!(older.can_read(now, Waker::noop()) && newer.can_read(now, Waker::noop()));
    assert!(!older.can_read(now, Waker::noop()));
    let later = now + MAX_CATCH_UP_DURATION;
    assert!(!newer.can_read(later, Waker::noop()));
    drop(older);
    assert!(newer.can_read(later, Waker::noop()));
}
