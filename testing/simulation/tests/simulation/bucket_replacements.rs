//! Replacements of buckets under processes that need no restart (Q6), on the replicated store alone.

mod contention;
mod conversions;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, UpdateVersion,
};
use parking_lot::Mutex;
use pindb_archive::ReplicatedStore;
use pindb_executor::SeededEnvironment;
use tokio::time::{Instant, sleep, timeout};

type Buckets = [Arc<InMemory>; 3];

/// A connection with long-tailed delays, whose requests take effect even if the sender stops waiting.
#[derive(Clone, Debug)]
struct Connection {
    contents: Arc<InMemory>,
    random: Arc<Mutex<fastrand::Rng>>,
    error_fraction: f64,
    slow_fraction: f64,
    process: Arc<Process>,
    bucket_index: usize,
}

/// The seconds for which a process holds a request, by its bucket's index, its path and the seconds since the start.
type DelayScript = fn(usize, &str, u64) -> u64;

#[derive(Debug)]
struct Process {
    start_time: Instant,
    get_delay_seconds: DelayScript,
    /// Once this is set, the store's tasks send no further request.
    has_crashed: AtomicBool,
}

impl Process {
    fn new(get_delay_seconds: DelayScript) -> Arc<Self> {
        Arc::new(Self { start_time: Instant::now(), get_delay_seconds, has_crashed: false.into() })
    }
}

impl Connection {
    async fn send_request<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        path: &Path,
        execute: impl FnOnce(Arc<InMemory>) -> F,
    ) -> Result<T> {
        let Process { start_time, get_delay_seconds, has_crashed } = &*self.process;
        if let delay @ 1.. =
            get_delay_seconds(self.bucket_index, path.as_ref(), start_time.elapsed().as_secs())
        {
            sleep(Duration::from_secs(delay)).await;
        }
        if has_crashed.load(Ordering::Relaxed) {
            return future::pending().await;
        }
        let mut random = self.random.lock().fork();
        if random.f64() < self.error_fraction {
            return Err(Error::Generic { store: "test", source: "the request failed".into() });
        }
        let [request_delay, response_delay] = std::array::from_fn(|_| {
            let max_delay_ms = if random.f64() < self.slow_fraction { 2000 } else { 10 };
            Duration::from_millis(random.u64(1..max_delay_ms))
        });
        let request = execute(self.contents.clone());
        let task = tokio::spawn(async move {
            sleep(request_delay).await;
            request.await
        });
        let result = task.await.unwrap();
        sleep(response_delay).await;
        result
    }
}

impl std::fmt::Display for Connection {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("connection")
    }
}

#[async_trait]
impl ObjectStore for Connection {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let location = path.clone();
        self.send_request(
            path,
            |contents| async move { contents.put_opts(&location, payload, options).await },
        )
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let location = path.clone();
        self.send_request(path, |contents| async move { contents.get_opts(&location, options).await }).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.contents.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (connection, prefix) = (self.clone(), prefix.cloned());
        let execute = |contents: Arc<InMemory>| async move { Ok(contents.list(prefix.as_ref())) };
        stream::once(async move { connection.send_request(&Path::default(), execute).await })
            .try_flatten()
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.contents.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.contents.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, source: &Path, target: &Path, options: CopyOptions) -> Result<()> {
        self.contents.copy_opts(source, target, options).await
    }
}

/// `fractions` has each connection's `error_fraction` and `slow_fraction`.
fn connect_store(
    buckets: &Buckets,
    random: &mut fastrand::Rng,
    fractions: [(f64, f64); 3],
) -> ReplicatedStore {
    connect_process(buckets, random, fractions, &Process::new(|_, _, _| 0))
}

fn connect_process(
    buckets: &Buckets,
    random: &mut fastrand::Rng,
    fractions: [(f64, f64); 3],
    process: &Arc<Process>,
) -> ReplicatedStore {
    let clients = connect_clients(buckets, random, fractions, process);
    ReplicatedStore::new(clients, "set", Arc::new(SeededEnvironment::new(random.u64(..))))
}

fn connect_clients(
    buckets: &Buckets,
    random: &mut fastrand::Rng,
    fractions: [(f64, f64); 3],
    process: &Arc<Process>,
) -> [Arc<dyn ObjectStore>; 3] {
    std::array::from_fn(|index| {
        let ((error_fraction, slow_fraction), random) =
            (fractions[index], Arc::new(Mutex::new(random.fork())));
        Arc::new(Connection {
            contents: buckets[index].clone(),
            random,
            error_fraction,
            slow_fraction,
            process: process.clone(),
            bucket_index: index,
        }) as _
    })
}

/// Each put of a manifest appends to it, so every read must start with the longest content that was returned before.
#[derive(Default)]
struct History {
    contents: BTreeMap<String, String>,
    violation: Option<String>,
}

impl History {
    fn record_content(&mut self, path: &str, lower_bound: &str, content: &str) {
        let known = self.contents.entry(path.into()).or_default();
        if !content.starts_with(lower_bound) || !content.starts_with(&**known) && !known.starts_with(content)
        {
            self.violation.get_or_insert(format!("{path} has {content:?} after {known:?}"));
        }
        if content.len() > known.len() {
            *known = content.into();
        }
    }
}

/// Returns the content, and the precondition of a put on top of it.
async fn check_object(
    store: &impl ObjectStore,
    history: &Mutex<History>,
    path: &str,
) -> Result<(String, PutMode)> {
    let lower_bound = history.lock().contents.get(path).cloned().unwrap_or_default();
    let (content, mode) = match store.get(&path.into()).await {
        Err(Error::NotFound { .. }) => (String::new(), PutMode::Create),
        response => {
            let response = response?;
            let mode = PutMode::Update(UpdateVersion { e_tag: response.meta.e_tag.clone(), version: None });
            (String::from_utf8(response.bytes().await?.into()).unwrap(), mode)
        }
    };
    history.lock().record_content(path, &lower_bound, &content);
    Ok((content, mode))
}

/// Uploads objects and records each in a manifest. The process often crashes, and then starts again.
async fn run_process<S: ObjectStore>(
    wrap_store: fn(ReplicatedStore) -> S,
    buckets: Buckets,
    fractions: [(f64, f64); 3],
    history: Arc<Mutex<History>>,
    mut random: fastrand::Rng,
    start_time: Instant,
) {
    loop {
        let process = Process::new(|_, _, _| 0);
        let store = wrap_store(connect_process(&buckets, &mut random, fractions, &process));
        for _ in 0..[1, 2, 100][random.usize(0..3)] {
            sleep(Duration::from_millis(random.u64(1..300))).await;
            let token = format!("{:08x},", random.u32(..));
            if store.put(&format!("segments/{token}").into(), token.clone().into()).await.is_err() {
                continue;
            }
            // New manifests keep appearing, and each has several writers.
            let path =
                format!("partitions/{}", start_time.elapsed().as_secs().saturating_sub(random.u64(0..3)));
            let Ok((base, mode)) = check_object(&store, &history, &path).await else { continue };
            let content = base + &token;
            if store.put_opts(&path.as_str().into(), content.clone().into(), mode.into()).await.is_ok() {
                history.lock().record_content(&path, "", &content);
            }
        }
        process.has_crashed.store(true, Ordering::Relaxed);
    }
}

async fn run_replacements(mut random: fastrand::Rng) -> Option<String> {
    let (mut buckets, history, start_time) = (Buckets::default(), Arc::new(Mutex::default()), Instant::now());
    connect_store(&buckets, &mut random, [(0.0, 0.0); 3]).write_markers().await.unwrap();
    let mut processes = Vec::new();
    let mut start_processes = |buckets: &Buckets, random: &mut fastrand::Rng| {
        for faulty_index in 0..4 {
            let (error_fraction, slow_fraction) =
                ([0.5, 1.0][random.usize(0..2)], [0.0, 0.1][random.usize(0..2)]);
            let fractions =
                [0, 1, 2].map(|index| (error_fraction * f64::from(index == faulty_index), slow_fraction));
            processes.push(tokio::spawn(run_process(
                std::convert::identity,
                buckets.clone(),
                fractions,
                history.clone(),
                random.fork(),
                start_time,
            )));
        }
    };
    start_processes(&buckets, &mut random);
    for _ in 0..2 {
        sleep(Duration::from_millis(random.u64(1000..3000))).await;
        let index = random.usize(0..3);
        if random.u8(0..3) == 0 {
            let paths = buckets[index].list(None).map_ok(|object| object.location).boxed();
            buckets[index].delete_stream(paths).try_collect::<Vec<_>>().await.unwrap();
        } else {
            // The old bucket keeps answering the processes that have its location.
            buckets[index] = Arc::default();
            start_processes(&buckets, &mut random);
        }
        // Two commands compete, and each is interrupted after ever longer times.
        let commands = [(); 2].map(|()| {
            let (store, mut random) =
                (connect_store(&buckets, &mut random, [(0.01, 0.002); 3]), random.fork());
            async move {
                for attempt_index in 1..100 {
                    sleep(Duration::from_millis(random.u64(0..500 * attempt_index))).await;
                    let replacement = store.replace_bucket(index, async { Ok(()) }, |_| {});
                    let duration = Duration::from_millis(random.u64(0..500 * attempt_index));
                    if let Ok(Ok(_)) = timeout(duration, replacement).await {
                        return true;
                    }
                }
                false
            }
        });
        if future::join_all(commands).await.contains(&false) {
            return Some(format!("the replacement of bucket {index} did not complete"));
        }
    }
    sleep(Duration::from_secs(3)).await;
    processes.iter().for_each(|process| process.abort());
    check_history(&buckets, &history, &mut random, &[0, 1, 2]).await
}

/// Reads every manifest, and every upload that one records, without each of `lost_indexes`. Returns the first violation.
async fn check_history(
    buckets: &Buckets,
    history: &Mutex<History>,
    random: &mut fastrand::Rng,
    lost_indexes: &[usize],
) -> Option<String> {
    let manifests = history.lock().contents.clone();
    for token in manifests.values().flat_map(|content| content.split_inclusive(',')) {
        history.lock().record_content(&format!("segments/{token}"), "", token);
    }
    let paths = Vec::from_iter(history.lock().contents.keys().cloned());
    assert!(paths.len() > 20, "only {} objects were written", paths.len());
    let first_index = random.usize(0..3);
    for lost_index in
        (0..3).map(|distance| (first_index + distance) % 3).filter(|index| lost_indexes.contains(index))
    {
        let fractions = [0, 1, 2].map(|index| (f64::from(index == lost_index), 0.0));
        let store = connect_store(buckets, random, fractions);
        for path in &paths {
            if let Err(error) = check_object(&store, history, path).await {
                return Some(format!("{path} is unreadable without bucket {lost_index}: {error}"));
            }
        }
    }
    history.lock().violation.take()
}

/// Returns the first violation.
pub fn run_replacement_seed(seed: u64) -> Option<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(run_replacements(fastrand::Rng::with_seed(seed)))
}

#[test]
fn interrupted_and_competing_replacements_lose_no_put() {
    for seed in 0..200 {
        assert_eq!(run_replacement_seed(seed), None, "seed {seed}");
    }
}

#[cfg(feature = "mutations")]
#[test]
fn each_broken_clause_of_a_replacement_is_caught_by_a_random_seed() {
    use pindb_protocol::Mutation::{self, *};
    let mut missed = Vec::new();
    for mutation in [Q6IgnoreLaterBallots, Q6SkipCopies, Q6SkipRounds, Q6VoteBeforeTransfer] {
        Mutation::set_active(Some(mutation));
        let violation = (0..200).find_map(|seed| Some((seed, run_replacement_seed(seed)?)));
        println!("{mutation:?}: {violation:?}");
        missed.extend(violation.is_none().then_some(mutation));
    }
    assert_eq!(missed, []);
}

/// An upload counts the old bucket 2, and reaches bucket 0 four seconds after the replacement has begun. Its process records
/// it and crashes. Returns whether the upload survives the loss of bucket 0.
async fn record_late_upload(are_rounds_slow: bool) -> bool {
    fn delay_upload(bucket_index: usize, path: &str, time: u64) -> u64 {
        match bucket_index {
            0 if path.contains("segments/") => 6,
            1 if path.contains("segments/") => {
                if time < 5 {
                    1000
                } else {
                    3
                }
            }
            _ => 0,
        }
    }
    // With slow rounds, the process stays in its generation, and can still record the upload there.
    let [process_script, command_script]: [DelayScript; 2] = match are_rounds_slow {
        true => [
            |index, path, time| {
                delay_upload(index, path, time) + 9 * u64::from(path == "identity" && time > 1)
            },
            |_, path, time| 8 * u64::from(path.contains("partitions/") && time > 1),
        ],
        false => [delay_upload, |_, _, _| 0],
    };
    let (mut buckets, random) = (Buckets::default(), &mut fastrand::Rng::with_seed(0));
    connect_store(&buckets, random, [(0.0, 0.0); 3]).write_markers().await.unwrap();
    let process = Process::new(process_script);
    let store = connect_process(&buckets, random, [(0.0, 0.0); 3], &process);
    buckets[2] = Arc::default();
    let command = connect_process(&buckets, random, [(0.0, 0.0); 3], &Process::new(command_script));
    let record_upload = async {
        for (path, content) in [("partitions/0", "none"), ("segments/late", "data"), ("partitions/0", "late")]
        {
            store.put(&path.into(), content.into()).await.unwrap();
        }
        process.has_crashed.store(true, Ordering::Relaxed);
    };
    let replace_bucket = async {
        // The check of the survivors' manifests has no delay, and the transfer begins after two seconds.
        sleep(Duration::from_secs(1)).await;
        let check_capabilities = async {
            sleep(Duration::from_secs(1)).await;
            Ok(())
        };
        command.replace_bucket(2, check_capabilities, |_| {}).await.unwrap();
    };
    future::join(record_upload, replace_bucket).await;
    connect_store(&buckets, random, [(1.0, 0.0), (0.0, 0.0), (0.0, 0.0)])
        .get(&"segments/late".into())
        .await
        .is_ok()
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_arrives_during_a_replacement_has_two_copies_once_it_is_recorded() {
    assert!(record_late_upload(true).await && record_late_upload(false).await);
}

#[cfg(feature = "mutations")]
#[tokio::test(start_paused = true)]
async fn a_late_upload_is_lost_without_the_order_of_the_passes_or_without_its_confirmation() {
    use pindb_protocol::Mutation;
    for (mutation, are_rounds_slow) in
        [(Mutation::Q6CopyBeforeRounds, true), (Mutation::Q6IgnoreUnconfirmedUploads, false)]
    {
        Mutation::set_active(Some(mutation));
        assert!(!record_late_upload(are_rounds_slow).await, "{mutation:?}");
    }
}
