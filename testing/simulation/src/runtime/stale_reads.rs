//! Entities that are written on their owners, and read with bounded staleness through the production router of any host.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use pindb_api::Forwarding;
use pindb_protocol::{EntityKey, Sequence};
use pindb_runtime::{CallError, EntityError, ErrorCode, NativeClass, Operation, Request, StaleRead, Turn};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::deletions::send_request;
use crate::checkers::{BoundedRead, ReadAnswer, StalenessChecker, Violation, ensure};
use crate::settings::choose;
use crate::world::{AVAILABILITY_TIMEOUT, POLL_INTERVAL};
use crate::{Process, Simulator, World};

const CLASS: &str = "Catalog";
/// Each row fills a page, so a replica of the last entity holds only the pages that its reads need.
const ROW_COUNTS: [usize; 3] = [2, 24, 600];
const READ_TIMEOUT_MS: u64 = 3000;
/// No entity reaches this sequence.
const UNREACHED_SEQUENCE: u64 = 1 << 40;

/// One entity of the class.
#[derive(Clone, Copy)]
pub struct Catalog(usize);

impl Catalog {
    pub const ALL: [Self; 3] = [Self(0), Self(1), Self(2)];

    pub fn get_key(self) -> EntityKey {
        EntityKey::new(CLASS, &self.0.to_string()).expect("the name is valid")
    }

    fn list_rows(self) -> Range<usize> {
        0..ROW_COUNTS[self.0]
    }

    /// Returns up to `row_count` rows, which start at one of `start_count` indexes.
    fn choose_rows(self, random: &mut Rng, start_count: usize, row_count: usize) -> Range<usize> {
        let start = random.usize(..start_count) * ROW_COUNTS[self.0] / start_count;
        start..ROW_COUNTS[self.0].min(start + row_count)
    }

    fn use_checker<T>(self, simulator: &Simulator, action: impl FnOnce(&mut StalenessChecker) -> T) -> T {
        let mut checkers = simulator.staleness.lock();
        action(checkers.entry(self.get_key()).or_insert_with(|| StalenessChecker::new(ROW_COUNTS[self.0])))
    }

    fn report_result(self, simulator: &Simulator, result: Result<(), Violation>) {
        simulator.report_result(result.map_err(|violation| format!("{violation} ({})", self.get_key())));
    }

    async fn send_change(self, simulator: &Simulator, operation: Operation) -> Result<u64, CallError> {
        let is_deletion = operation == Operation::Delete;
        let response = send_request(simulator, Request::new(self.get_key(), operation)).await?;
        let token = if is_deletion { Ok(0) } else { serde_json::from_slice(&response.body) };
        let (token, sequence) = (token.expect("a write returns its token"), response.sequence.0);
        let check = |checker: &mut StalenessChecker| {
            checker.check_acknowledgement(simulator.get_time(), sequence, token)
        };
        self.report_result(simulator, self.use_checker(simulator, check));
        simulator.increment_counter(if is_deletion { "catalog_deletions" } else { "catalog_writes" });
        Ok(sequence)
    }

    /// Makes one attempt, and returns the write's sequence.
    pub async fn write_rows(self, simulator: &Simulator, rows: Range<usize>) -> Result<u64, CallError> {
        let arguments = json!([self.0, rows]).to_string().into();
        self.send_change(simulator, Operation::Call { method: "write".into(), arguments }).await
    }

    /// Sends a read to `process`, checks the result and returns its sequence. It waits for as long as `process` is paused.
    pub async fn read_rows(
        self,
        simulator: &Arc<Simulator>,
        process: &Process,
        max_staleness_ms: u64,
        min_sequence: u64,
        rows: Range<usize>,
    ) -> Option<u64> {
        let (key, arguments) = (self.get_key(), json!([rows]).to_string().into());
        let operation = Operation::ReadOnlyCall { method: "read".into(), arguments, order: None };
        let mut request = Request::new(key.clone(), operation);
        (request.stale_read, request.timeout_ms) =
            (StaleRead::new(max_staleness_ms, min_sequence), Some(READ_TIMEOUT_MS));
        let max_staleness = Duration::from_millis(max_staleness_ms);
        let read = BoundedRead { start_time: simulator.get_time(), max_staleness, min_sequence, rows };
        let router = process.runtime_host.as_ref()?.get_call_router()?;
        let routing = async move { router.route_request(&mut request, Forwarding::Enabled, None).await };
        match process.context.tasks.spawn(routing).await.ok()?? {
            Ok(response) => {
                let (head_token, token_sum) =
                    serde_json::from_slice(&response.body).expect("a read returns two numbers");
                let answer = ReadAnswer { sequence: response.sequence.0, head_token, token_sum };
                let is_durable = simulator.calls.lock().is_durable(&key, Sequence(answer.sequence));
                let result =
                    self.use_checker(simulator, |checker| checker.check_read(&read, answer, is_durable));
                self.report_result(simulator, result);
                return Some(answer.sequence);
            }
            Err(error) if error.code == ErrorCode::BadRequest && error.message.contains("min_sequence") => {
                simulator.increment_counter("unreached_min_sequences");
                let describe = || format!("L2: {read:?} names a sequence that a response has shown: {error}");
                self.report_result(simulator, ensure(min_sequence == UNREACHED_SEQUENCE, describe));
            }
            Err(error) => {
                let is_transient = matches!(error.code.get_http_status(), 421 | 429 | 503 | 504);
                let describe = || format!("L1: {read:?} has failed: {error:?}");
                self.report_result(simulator, ensure(is_transient, describe));
            }
        }
        None
    }

    /// Does not end by itself. A write that waits at a superseded owner does not delay those to its successor.
    async fn run_writer(self, simulator: &Arc<Simulator>, mut random: Rng) {
        loop {
            for _ in 0..random.usize(..100) {
                let row_count = choose(&mut random, &[1, 1, 1, 1, 1, 1, 1, 4, 4, 40]);
                let rows = match random.u16(..400) {
                    0 => None,
                    1..10 => Some(self.list_rows()),
                    _ => Some(self.choose_rows(&mut random, 16, row_count)),
                };
                let simulator = simulator.clone();
                tokio::spawn(async move {
                    match rows {
                        Some(rows) => self.write_rows(&simulator, rows).await,
                        None => self.send_change(&simulator, Operation::Delete).await,
                    }
                });
                sleep(Duration::from_millis(choose(&mut random, &[0, 5, 30, 100]))).await;
            }
            // After the longest pause, the owner can drop the database while replicas follow it.
            sleep(Duration::from_millis(choose(&mut random, &[0, 300, 4000]))).await;
        }
    }
}

fn read_head_token(turn: &mut dyn Turn) -> Result<u32, EntityError> {
    Ok(turn
        .get_session()?
        .prepare("SELECT coalesce(max(token), 0) FROM head")?
        .query_one([], |row| row.get(0))?)
}

pub(super) fn create_class(simulator: &Arc<Simulator>) -> NativeClass<()> {
    let simulator = simulator.clone();
    NativeClass::new(CLASS)
        .with_migration(
            "CREATE TABLE head (id INTEGER PRIMARY KEY, token INTEGER);
             CREATE TABLE items (id INTEGER PRIMARY KEY, token INTEGER, padding BLOB)",
        )
        .with_method("write", move |_, turn, (index, rows): (usize, Range<usize>)| {
            let parent_token = read_head_token(turn)?;
            let token = Catalog(index)
                .use_checker(&simulator, |checker| checker.record_write(parent_token, rows.clone()));
            let session = turn.get_session()?;
            session.prepare("REPLACE INTO head VALUES (0, ?)")?.execute([token])?;
            let mut upsert = session.prepare(
                "INSERT INTO items VALUES (?1, ?2, zeroblob(3000)) ON CONFLICT DO UPDATE SET token = ?2",
            )?;
            for id in rows {
                upsert.execute([id as u32, token])?;
            }
            Ok(token)
        })
        .with_method("read", |_, turn, (rows,): (Range<u32>,)| {
            let head_token = read_head_token(turn)?;
            let mut select = turn
                .get_session()?
                .prepare("SELECT coalesce(sum(token), 0) FROM items WHERE id >= ? AND id < ?")?;
            Ok((head_token, select.query_one([rows.start, rows.end], |row| row.get::<_, i64>(0))?))
        })
}

/// Sends open-loop reads to any process, paused, isolated and superseded ones included. Does not end by itself.
async fn run_readers(simulator: &Arc<Simulator>, mut random: Rng) {
    // The tightest bound sets the interval of the pulls, so most runs lack some of the bounds.
    let mut bounds_ms = vec![0, 3, 60, 250, 1000, 4000];
    random.shuffle(&mut bounds_ms);
    bounds_ms.truncate(random.usize(2..=6));
    loop {
        sleep(Duration::from_millis(random.u64(..10))).await;
        let Some(process) = random.choice(simulator.list_processes()) else { continue };
        let (catalog, max_staleness_ms) =
            (choose(&mut random, &Catalog::ALL), choose(&mut random, &bounds_ms));
        let min_sequence = match random.u8(..50) {
            0 => UNREACHED_SEQUENCE,
            1..8 => catalog.use_checker(simulator, |checker| checker.get_latest_sequence()),
            _ => 0,
        };
        let row_count =
            if random.u16(..300) == 0 { usize::from(u16::MAX) } else { choose(&mut random, &[1, 6]) };
        let (rows, simulator) = (catalog.choose_rows(&mut random, 4, row_count), simulator.clone());
        tokio::spawn(async move {
            catalog.read_rows(&simulator, &process, max_staleness_ms, min_sequence, rows).await
        });
    }
}

/// Runs until the future is dropped.
pub(crate) async fn run_stale_read_clients(simulator: Arc<Simulator>) {
    let writers = Catalog::ALL.map(|catalog| catalog.run_writer(&simulator, simulator.fork_random()));
    futures::join!(join_all(writers), run_readers(&simulator, simulator.fork_random()));
}

impl World {
    /// The number of replicas on all hosts, and their memory in bytes.
    pub fn measure_replicas(&self) -> (u64, u64) {
        let processes = self.simulator.list_processes();
        let runtimes = processes.iter().filter_map(|process| process.runtime_host.as_ref()?.get_runtime());
        runtimes
            .map(|runtime| runtime.measure_replicas())
            .fold((0, 0), |sum, usage| (sum.0 + usage.0, sum.1 + usage.1))
    }

    /// Follows the last fault. Checks that every host answers with the latest sequence, whatever its replicas have missed,
    /// and that they all go once the reads end (L4).
    pub(crate) async fn check_replicas(&self) -> Result<(), Violation> {
        let (simulator, deadline) = (&self.simulator, Instant::now() + AVAILABILITY_TIMEOUT);
        for catalog in Catalog::ALL {
            let min_sequence = catalog.use_checker(simulator, |checker| checker.get_latest_sequence());
            for node_index in self.list_nodes_except(&[]) {
                let read_all_rows = async || {
                    catalog
                        .read_rows(
                            simulator,
                            &self.get_process(node_index),
                            1000,
                            min_sequence,
                            catalog.list_rows(),
                        )
                        .await
                };
                while read_all_rows().await.is_none() {
                    let describe =
                        || format!("L4: node-{node_index} answers no read of {}", catalog.get_key());
                    ensure(Instant::now() < deadline, describe)?;
                    sleep(POLL_INTERVAL).await;
                }
            }
        }
        let settings = self.settings.runtime.as_ref().expect("the settings have a runtime");
        // A host looks for unused replicas once a second, and a pull in flight holds their pages for up to 2 s.
        sleep(Duration::from_secs(settings.host.replica_idle_seconds + 4)).await;
        let (replica_count, byte_count) = self.measure_replicas();
        ensure((replica_count, byte_count) == (0, 0), || {
            format!("L4: {replica_count} replicas with {byte_count} bytes remain without reads")
        })
    }
}
