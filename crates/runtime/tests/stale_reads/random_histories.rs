//! L1 to L4 under random writes, deletions, restores, deploys, stalled logs, slow pulls and failovers.
//!
//! Each read must equal the same query on a replay of the confirmed records up to the read's sequence.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::PartitionSource;
use pindb_runtime::{CallError, ErrorCode, HostConfig, ImportOptions, Operation, Request, Response};
use pindb_storage::{Storage, StorageConfig};
use rand::prelude::*;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::cluster::*;

const STEP_COUNT: usize = 1200;
const SEED_COUNT: u64 = 12;
/// The names and their row counts. The last has more pages than a replica fetches at once.
const ENTITIES: [(&str, u32); 3] = [("tiny", 3), ("small", 60), ("large", 1200)];

struct Read {
    name: &'static str,
    sql: String,
    answer: Answer,
}

#[derive(Default)]
struct History {
    /// The times and sequences of the acknowledged writes.
    writes: BTreeMap<&'static str, Vec<(Instant, u64)>>,
    reads: Vec<Read>,
    violations: Vec<String>,
}

struct Run {
    cluster: Arc<Cluster>,
    history: Arc<Mutex<History>>,
    tasks: JoinSet<()>,
    random: StdRng,
    migrations: Vec<String>,
}

impl History {
    fn find_sequence_before(&self, name: &str, time: Instant) -> u64 {
        let writes = self.writes.get(name).into_iter().flatten();
        writes.filter(|(write_time, _)| *write_time < time).map(|(_, sequence)| *sequence).max().unwrap_or(0)
    }
}

impl Run {
    fn spawn_write(
        &mut self,
        name: &'static str,
        write: impl Future<Output = Result<Response, CallError>> + Send + 'static,
    ) {
        let history = self.history.clone();
        self.tasks.spawn(async move {
            if let Ok(response) = write.await {
                history.lock().writes.entry(name).or_default().push((Instant::now(), response.sequence.0));
            }
        });
    }

    fn spawn_request(&mut self, name: &'static str, mut request: Request) {
        let owner = self.cluster.get_owner().clone();
        request.timeout_ms = Some(1000);
        self.spawn_write(name, async move { owner.execute(request).await });
    }

    fn spawn_read(&mut self, name: &'static str, row_count: u32) {
        let (random, now) = (&mut self.random, Instant::now());
        let first_id = random.random_range(0..8) * row_count / 8;
        let sql = format_sum_query(first_id, first_id + *[0, 20, row_count].choose(random).unwrap());
        let bound_ms = *[3, 60, 200, 200, 1000, 1000].choose(random).unwrap();
        let history = self.history.lock();
        let min_sequence = if random.random_bool(0.15) { history.find_sequence_before(name, now) } else { 0 };
        let required_sequence = history.find_sequence_before(name, now - Duration::from_millis(bound_ms));
        let mut request = create_read(name, &sql, bound_ms, min_sequence);
        if random.random_bool(0.3) {
            let body = json!({ "statements": [{ "sql": sql }] }).to_string().into();
            request.operation = Operation::Sql { body, read_only: true };
        }
        request.timeout_ms = Some(1000);
        let (cluster, history, host_index) =
            (self.cluster.clone(), self.history.clone(), random.random_range(0..HOST_COUNT));
        self.tasks.spawn(async move {
            let result = cluster.read(host_index, request).await;
            cluster.archive_logs();
            let confirmed = cluster.source.get_metadata(&create_key(name)).unwrap_or_default().sequence.0;
            let mut history = history.lock();
            let rule = match &result {
                Ok(answer) if answer.sequence > confirmed => "L1",
                Ok(answer) if answer.sequence < min_sequence => "L2",
                Ok(answer) if answer.sequence < required_sequence => "L3",
                Ok(_) => return history.reads.push(Read { name, sql, answer: result.unwrap() }),
                Err(error) if error.code.get_http_status() >= 500 || error.code == ErrorCode::NotOwner => {
                    return;
                }
                Err(_) => "L1",
            };
            history
                .violations
                .push(format!("{rule}: {name} on host {host_index}, within {bound_ms} ms: {result:?}"));
        });
    }

    /// Restores an earlier commit, which replaces the database as an import does.
    fn spawn_restore(&mut self, name: &'static str) {
        let (cluster, key) = (self.cluster.clone(), create_key(name));
        let records = cluster.state.lock().confirmed_records.get(&key).cloned().unwrap_or_default();
        let record = records.choose(&mut self.random).filter(|record| record.metadata.exists());
        let Some(restored) =
            record.and_then(|record| cluster.replay_records(&key, record.metadata.sequence.0))
        else {
            return;
        };
        self.spawn_write(name, async move {
            cluster.get_owner().restore_database(&key, restored, ImportOptions::default()).await
        });
    }

    fn run_step(&mut self) {
        let (name, row_count) = *ENTITIES.choose(&mut self.random).unwrap();
        let (cluster, random) = (self.cluster.clone(), &mut self.random);
        match random.random_range(0..1000) {
            0..600 => self.spawn_read(name, row_count),
            // Writes that are queued together share a record.
            600..900 => (0..random.random_range(1..4)).for_each(|_| {
                let id = self.random.random_range(0..row_count);
                let write = create_write(name, id, id + self.random.random_range(0..6), self.random.random());
                self.spawn_request(name, write);
            }),
            900..915 => {
                let value = random.random();
                self.spawn_request(name, create_write(name, 0, row_count, value));
            }
            915..920 => self.spawn_request(name, Request::new(create_key(name), Operation::Delete)),
            920..925 => self.spawn_restore(name),
            925..940 => cluster.get_log().set_paused(true),
            940..980 => cluster.get_log().set_paused(false),
            980..983 => cluster.take_over(random.random_range(0..HOST_COUNT)),
            983..988 => {
                let owner_index = cluster.state.lock().owner_index;
                cluster.end_log((owner_index + random.random_range(1..HOST_COUNT)) % HOST_COUNT);
            }
            988..990 => {
                self.migrations.push(format!("CREATE TABLE extra_{} (value)", self.migrations.len()));
                let application = create_application(&self.migrations);
                cluster.hosts.iter().for_each(|host| host.runtime.set_application(application.clone()));
            }
            _ => {
                let delays =
                    [(); 2].map(|()| Duration::from_millis(*[0, 5, 5, 40, 300].choose(random).unwrap()));
                cluster.state.lock().pull_delays = random.random_bool(0.9).then_some(delays);
            }
        }
    }
}

/// Returns the violations, each of which starts with its rule, and the number of reads from each source.
async fn run_seed(seed: u64) -> (Vec<String>, BTreeMap<Source, usize>) {
    // With 2%, a replica can hold only a part of the large entity.
    let replica_cache_percent = if seed.is_multiple_of(3) { 2 } else { 33 };
    let config =
        HostConfig { cache_mib: 64, replica_cache_percent, replica_idle_seconds: 5, ..HostConfig::default() };
    let (cluster, history) = (Cluster::start(config), Arc::<Mutex<History>>::default());
    let (random, migrations) = (StdRng::seed_from_u64(seed), vec![MIGRATION.into()]);
    let mut run =
        Run { cluster: cluster.clone(), history: history.clone(), tasks: JoinSet::new(), random, migrations };
    sleep(Duration::from_secs(2)).await;
    for (name, row_count) in ENTITIES {
        run.spawn_request(name, create_write(name, 0, row_count, 1));
    }
    for _ in 0..STEP_COUNT {
        run.run_step();
        sleep(Duration::from_millis(*[0, 1, 5, 20].choose(&mut run.random).unwrap())).await;
    }
    cluster.get_log().set_paused(false);
    (0..HOST_COUNT)
        .filter(|index| *index != cluster.state.lock().owner_index)
        .for_each(|index| cluster.end_log(index));
    run.tasks.join_all().await;
    sleep(Duration::from_secs(15)).await;
    cluster.archive_logs();

    let History { reads, mut violations, .. } = std::mem::take(&mut *history.lock());
    let usages = cluster.hosts.iter().map(|host| host.runtime.measure_replicas());
    violations
        .extend(usages.filter(|usage| *usage != (0, 0)).map(|usage| format!("L4: {usage:?} remain unused")));
    let (storage, mut counts) = (Storage::new(StorageConfig::default(), None).unwrap(), BTreeMap::new());
    let mut reads_by_commit = BTreeMap::<_, Vec<_>>::new();
    for read in reads {
        *counts.entry(read.answer.source).or_default() += 1;
        reads_by_commit.entry((read.name, read.answer.sequence)).or_default().push(read);
    }
    for ((name, sequence), reads) in reads_by_commit {
        // A read on the writer can see a commit inside a group, whose state the archive does not have.
        let reads = Vec::from_iter(reads.iter().filter(|read| read.answer.source != Source::Writer));
        let restored = cluster.replay_records(&create_key(name), sequence);
        let database = restored
            .filter(|restored| restored.metadata.exists())
            .map(|restored| storage.install(&restored).unwrap());
        let session = database.map(|database| storage.open(&database).unwrap());
        session.iter().for_each(|session| session.begin().unwrap());
        for Read { sql, answer, .. } in reads {
            let run_query = |session: &pindb_storage::Session| {
                session.prepare(sql).unwrap().query_one([], |row| row.get(0)).unwrap()
            };
            let expected: String = session.as_ref().map_or_else(|| "0:0".into(), run_query);
            if answer.text != expected {
                violations
                    .push(format!("L1: {name} has {expected} for {sql}, but the read returned {answer:?}"));
            }
        }
    }
    (violations, counts)
}

#[tokio::test(start_paused = true)]
async fn random_histories_keep_l1_to_l4() {
    let seed_count = std::env::var("PINDB_SEED_COUNT").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let mut totals = BTreeMap::<_, usize>::new();
    for seed in 0..seed_count {
        let (violations, counts) = run_seed(seed).await;
        assert_eq!(violations, [] as [String; 0], "seed {seed}");
        counts.into_iter().for_each(|(source, count)| *totals.entry(source).or_default() += count);
    }
    println!("{totals:?}");
    assert!(totals[&Source::Replica] > 500 && totals[&Source::Snapshot] > 500, "{totals:?}");
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn random_histories_catch_each_broken_rule() {
    use pindb_protocol::Mutation::{self, *};
    'mutations: for mutation in [
        L1SkipPreservedPages,
        L1ServeUnconfirmedSnapshot,
        L1KeepPagesWithoutHistory,
        L2IgnoreMinSequence,
        L3IgnoreQuorumAge,
        L3IgnoreLaterCommits,
        L3IgnoreTransitTime,
        L4KeepUnusedReplicas,
    ] {
        Mutation::set_active(Some(mutation));
        for seed in 0..SEED_COUNT {
            if run_seed(seed)
                .await
                .0
                .iter()
                .any(|violation| format!("{mutation:?}").starts_with(&violation[..2]))
            {
                println!("seed {seed} catches {mutation:?}");
                continue 'mutations;
            }
        }
        panic!("no seed catches {mutation:?}");
    }
}
