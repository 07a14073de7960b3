//! Random SQL writes and calls beside a long alarm or durable call of a shared instance, in simulated time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use futures::future::join_all;
use pindb_runtime::testing::{TestHost, create_sql_request};
use pindb_runtime::{
    CallId, ClassDefinition, Entity, EntityError, Event, HostConfig, NativeApplication, OperationId, Outcome,
    Turn,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::{Instant, sleep};

/// What an SQL write adds to the balance. A handler adds 1.
const WRITE_AMOUNT: i64 = 1_000_000;
const SEED_COUNT: u64 = 40;

#[derive(Default)]
struct LongHandler {
    duration: Duration,
    start_count: AtomicU32,
    is_finished: AtomicBool,
}

/// Each handler ends by storing the balance from its field.
struct Account {
    long_handler: Arc<LongHandler>,
    balance: Option<i64>,
    /// Each call with whether it is the long handler.
    timers: BTreeMap<OperationId, (CallId, bool)>,
}

impl Entity for Account {
    fn handle_event(&mut self, event: Event<'_>, turn: &mut dyn Turn) -> Result<(), EntityError> {
        let stored_balance =
            turn.get_session()?.prepare("SELECT balance FROM account")?.query_one([], |row| row.get(0))?;
        let balance = self.balance.get_or_insert(stored_balance);
        match event {
            Event::Call { call_id, method: "schedule", .. } => {
                turn.set_alarm_time_ms(Some(1));
                turn.respond(call_id, Ok("null".into()));
            }
            Event::Call { call_id, method: "deposit", arguments } => {
                let duration =
                    Duration::from_millis(arguments.trim_matches(['[', ']']).parse().unwrap_or(50));
                self.timers.insert(turn.start_timer(duration)?, (call_id, false));
            }
            Event::Call { call_id, .. } | Event::Alarm { call_id, .. } => {
                if matches!(event, Event::Call { .. }) {
                    turn.begin_step(call_id, "work")?;
                }
                let start_count = self.long_handler.start_count.fetch_add(1, Relaxed);
                if matches!(event, Event::Call { method: "runWithOtherSteps", .. }) {
                    let name = format!("other {start_count}");
                    turn.begin_step(call_id, &name)?;
                    turn.finish_step(call_id, &name, "null")?;
                }
                self.timers.insert(turn.start_timer(self.long_handler.duration)?, (call_id, true));
            }
            Event::OperationCompleted { operation_id, .. } => {
                let (call_id, is_long) =
                    self.timers.remove(&operation_id).expect("each operation is a timer");
                *balance += 1;
                turn.get_session()?.prepare("UPDATE account SET balance = ?")?.execute([*balance])?;
                self.long_handler.is_finished.fetch_or(is_long, Relaxed);
                turn.respond(call_id, Ok("null".into()));
            }
            Event::WebSocket { .. } => unreachable!("the test opens no socket"),
        }
        Ok(())
    }
}

fn start_account_host(long_handler: Arc<LongHandler>) -> TestHost {
    let definition = ClassDefinition {
        name: "Account".into(),
        methods: ["schedule", "deposit", "run", "runWithOtherSteps"].map(String::from).into(),
        durable_methods: ["run", "runWithOtherSteps"].map(String::from).into(),
        migrations: vec!["CREATE TABLE account (balance); INSERT INTO account VALUES (0)".into()],
        ..Default::default()
    };
    let application = NativeApplication::default().with_entity_factory(definition, move |_| {
        Box::new(Account { long_handler: long_handler.clone(), balance: None, timers: BTreeMap::new() })
    });
    TestHost::start_simulated(Arc::new(application), HostConfig::default())
}

/// Returns whether the long handler has finished after as few restarts as its grace periods allow.
async fn run_random_writes(seed: u64) -> bool {
    let mut random = StdRng::seed_from_u64(seed);
    let duration = Duration::from_secs(random.random_range(1..150));
    let long_handler = Arc::new(LongHandler { duration, ..Default::default() });
    let host = start_account_host(long_handler.clone());
    host.call_method("Account", "a", "deposit", json!([])).await.unwrap();
    let end_time = Instant::now() + Duration::from_secs(600);
    let is_running = || !long_handler.is_finished.load(Relaxed) && Instant::now() < end_time;
    let send_writes = async |seed| {
        let (mut random, mut write_count) = (StdRng::seed_from_u64(seed), 0);
        let statements = json!([{ "sql": format!("UPDATE account SET balance = balance + {WRITE_AMOUNT}") }]);
        while is_running() {
            sleep(Duration::from_millis(random.random_range(1..3000))).await;
            let mut request = create_sql_request("Account", "a", &statements);
            request.timeout_ms = [500, 8000, 12_000, 30_000, 60_000].choose(&mut random).copied();
            match host.runtime.execute(request).await {
                Ok(_) => write_count += 1,
                Err(error) => assert_eq!(error.outcome, Outcome::NotApplied, "seed {seed}: {error}"),
            }
        }
        write_count
    };
    let send_calls = async {
        while is_running() {
            let start_time = Instant::now();
            // Each write waits longer than this call runs, and holds it for 5 s at most.
            let result = host.call_method("Account", "a", "deposit", json!([])).await;
            assert!(result.is_ok(), "seed {seed}: {result:?}");
            let elapsed_time = start_time.elapsed();
            assert!(elapsed_time < Duration::from_millis(5200), "seed {seed}: a call took {elapsed_time:?}");
            sleep(Duration::from_millis(500)).await;
        }
    };
    // Alarms and resumptions follow the wall clock.
    let advance_wall_clock = async {
        let start_time = Instant::now();
        while is_running() {
            sleep(Duration::from_millis(100)).await;
            host.environment.set_wall_clock_offset_ms(start_time.elapsed().as_millis() as i64);
        }
    };
    let method = ["schedule", "run"][seed as usize % 2];
    let writers = join_all((0..random.random_range(1..5)).map(|_| send_writes(random.random())));
    let (_, (), (), write_counts) = tokio::join!(
        host.call_method("Account", "a", method, json!([])),
        send_calls,
        advance_wall_clock,
        writers
    );
    let result = host.run_sql("Account", "a", &format!("SELECT balance / {WRITE_AMOUNT} FROM account")).await;
    assert_eq!(result.unwrap()[0][0], write_counts.iter().sum::<i64>(), "seed {seed}");
    // The grace periods are 20, 40, 80 and 160 s, and the alarm's backoff takes a part of each.
    long_handler.is_finished.load(Relaxed) && long_handler.start_count.load(Relaxed) <= 6
}

#[tokio::test(start_paused = true)]
async fn random_sql_writes_are_kept_and_starve_neither_calls_nor_a_long_handler() {
    for seed in 0..SEED_COUNT {
        assert!(run_random_writes(seed).await, "seed {seed}");
    }
}

/// Sends short writes without a pause beside the endless handler that `method` starts. Returns the whole seconds between
/// the first four that succeed, each of which restarts the handler.
async fn measure_grace_periods(method: &str) -> Vec<u64> {
    let long_handler = Arc::new(LongHandler { duration: Duration::from_hours(1), ..Default::default() });
    let host = start_account_host(long_handler.clone());
    let statements = json!([{ "sql": "UPDATE account SET balance = balance + 1" }]);
    let send_writes = async {
        let mut write_times = Vec::new();
        for start_count in 1..=4 {
            // The wall clock skips the handler's backoff.
            host.environment.set_wall_clock_offset_ms(i64::from(start_count) * 60_000);
            while long_handler.start_count.load(Relaxed) < start_count {
                sleep(Duration::from_millis(10)).await;
            }
            loop {
                let mut request = create_sql_request("Account", "a", &statements);
                request.timeout_ms = Some(200);
                let Err(error) = host.runtime.execute(request).await else { break };
                assert_eq!(error.outcome, Outcome::NotApplied, "{error}");
            }
            write_times.push(Instant::now());
        }
        write_times
    };
    let (_, write_times) = tokio::join!(host.call_method("Account", "a", method, json!([])), send_writes);
    write_times.windows(2).map(|times| (times[1] - times[0]).as_secs()).collect()
}

#[tokio::test(start_paused = true)]
async fn grace_period_lasts_20_s_and_doubles_with_each_restart() {
    for method in ["schedule", "run", "runWithOtherSteps"] {
        assert_eq!(measure_grace_periods(method).await, [20, 40, 80], "{method}");
    }
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn each_mutation_of_the_grace_periods_is_caught() {
    use pindb_protocol::Mutation;
    for mutation in [Mutation::SkipGracePeriods, Mutation::NeverDoubleGracePeriods] {
        Mutation::set_active(Some(mutation));
        // Even seeds start an alarm, and odd ones a durable call.
        for first_seed in [0, 1] {
            let mut is_caught = false;
            for seed in (first_seed..SEED_COUNT).step_by(2) {
                is_caught = is_caught || !run_random_writes(seed).await;
            }
            assert!(is_caught, "no seed from {first_seed} catches {mutation:?}");
        }
    }
    Mutation::set_active(Some(Mutation::ForgetStepGracePeriods));
    assert!(measure_grace_periods("runWithOtherSteps").await.iter().all(|seconds| *seconds < 20));
}

/// The second write resumes at the end of the grace period of 20 s, with `timeout_ms` less 18 s left.
#[tokio::test(start_paused = true)]
async fn postponed_write_is_refused_if_it_cannot_wait_for_a_short_call() {
    for (timeout_ms, expected) in [(21_000, Some(Outcome::NotApplied)), (34_000, None)] {
        let long_handler = Arc::new(LongHandler { duration: Duration::from_secs(600), ..Default::default() });
        let host = start_account_host(long_handler.clone());
        let write = |timeout_ms| {
            let mut request = create_sql_request(
                "Account",
                "a",
                &json!([{ "sql": "UPDATE account SET balance = balance + 1" }]),
            );
            request.timeout_ms = Some(timeout_ms);
            host.runtime.execute(request)
        };
        let wait_for_start = async |start_count| {
            while long_handler.start_count.load(Relaxed) < start_count {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let run_requests = async {
            wait_for_start(1).await;
            write(2000).await.unwrap();
            let grace_start_time = Instant::now();
            host.environment.set_wall_clock_offset_ms(60_000);
            wait_for_start(2).await;
            tokio::time::sleep_until(grace_start_time + Duration::from_secs(2)).await;
            tokio::join!(write(timeout_ms), async {
                tokio::time::sleep_until(grace_start_time + Duration::from_millis(19_700)).await;
                host.call_method("Account", "a", "deposit", json!([3000])).await
            })
        };
        let (_, (write, call)) =
            tokio::join!(host.call_method("Account", "a", "run", json!([])), run_requests);
        assert_eq!((write.err().map(|error| error.outcome), call.err()), (expected, None), "{timeout_ms}");
    }
}
