//! Conversions of a single bucket (Q7), under prepared processes and under one that knows only that bucket.

use pindb_archive::ConvertingStore;

use super::*;

const SHARED_PATH: &str = "partitions/shared";
/// It is created only after the conversion has begun, if at all.
const RESERVED_PATH: &str = "tokens";

/// Appends to two manifests until it reads a fence, which it cannot parse.
async fn run_unprepared_process(
    bucket: Arc<dyn ObjectStore>,
    history: Arc<Mutex<History>>,
    mut random: fastrand::Rng,
) {
    let reserved_time = Instant::now() + Duration::from_millis(random.u64(2000..20_000));
    loop {
        sleep(Duration::from_millis(random.u64(1..100))).await;
        let path = if Instant::now() > reserved_time && random.bool() { RESERVED_PATH } else { SHARED_PATH };
        let token = format!("{:08x},", random.u32(..));
        bucket.put(&format!("segments/{token}").into(), token.clone().into()).await.unwrap();
        let (base, mode) = match bucket.get(&path.into()).await {
            Ok(response) => {
                let mode =
                    PutMode::Update(UpdateVersion { e_tag: response.meta.e_tag.clone(), version: None });
                (String::from_utf8(response.bytes().await.unwrap().into()).unwrap(), mode)
            }
            Err(_) => (String::new(), PutMode::Create),
        };
        if base.starts_with('{') {
            // It is paused, and then tries the other manifest.
            sleep(Duration::from_secs(1)).await;
            continue;
        }
        let content = base + &token;
        if bucket.put_opts(&path.into(), content.clone().into(), mode.into()).await.is_ok() {
            history.lock().record_content(path, "", &content);
        }
    }
}

/// Each listing must have every manifest that was stored before it began.
async fn run_listings(store: ConvertingStore, history: Arc<Mutex<History>>) {
    loop {
        let expected_paths =
            Vec::from_iter(history.lock().contents.clone().into_iter().filter(|entry| !entry.1.is_empty()));
        let listing = store.list(None).map_ok(|object| String::from(object.location));
        if let Ok(paths) = listing.try_collect::<Vec<_>>().await
            && let Some((path, _)) = expected_paths.iter().find(|(path, _)| !paths.contains(path))
        {
            history.lock().violation.get_or_insert(format!("a listing lacks {path}"));
        }
        sleep(Duration::from_millis(300)).await;
    }
}

/// A process that has the set but does not know of the conversion takes a missing identity for an unused set.
async fn create_other_cluster(store: ReplicatedStore, history: Arc<Mutex<History>>) {
    loop {
        if store.put_opts(&"identity".into(), "other".into(), PutMode::Create.into()).await.is_ok() {
            history.lock().violation.get_or_insert("a process has created another cluster in the set".into());
        }
        sleep(Duration::from_millis(700)).await;
    }
}

/// The command is killed or paused after ever longer times. Returns whether it has completed.
async fn run_command(buckets: Buckets, mut random: fastrand::Rng) -> bool {
    for attempt_index in 1..100 {
        sleep(Duration::from_millis(random.u64(0..300 * attempt_index))).await;
        let process = Process::new(|_, _, _| 0);
        let store =
            ConvertingStore::new(connect_process(&buckets, &mut random, [(0.01, 0.002); 3], &process));
        let mut conversion = std::pin::pin!(store.convert_bucket(async || Ok(()), &[RESERVED_PATH], |_| {}));
        let mut result =
            timeout(Duration::from_millis(random.u64(0..200 * attempt_index)), &mut conversion).await;
        if result.is_err() && random.u8(0..4) == 0 {
            sleep(Duration::from_secs(random.u64(1..8))).await;
            result = Ok(conversion.await);
        }
        if let Ok(Ok(_)) = result {
            return true;
        }
        process.has_crashed.store(true, Ordering::Relaxed);
    }
    false
}

async fn run_conversion(mut random: fastrand::Rng) -> Option<String> {
    let (buckets, history, start_time) = (Buckets::default(), Arc::new(Mutex::default()), Instant::now());
    for (path, content) in [("identity", "cluster"), (SHARED_PATH, "first,"), ("segments/first,", "first,")] {
        buckets[0].put(&path.into(), content.into()).await.unwrap();
    }
    let [single_bucket, ..] =
        connect_clients(&buckets, &mut random, [(0.0, 0.02); 3], &Process::new(|_, _, _| 0));
    let lister = ConvertingStore::new(connect_store(&buckets, &mut random, [(0.0, 0.02); 3]));
    let mut processes = vec![
        tokio::spawn(run_unprepared_process(single_bucket, history.clone(), random.fork())),
        tokio::spawn(create_other_cluster(
            connect_store(&buckets, &mut random, [(0.0, 0.0); 3]),
            history.clone(),
        )),
        tokio::spawn(run_listings(lister, history.clone())),
    ];
    for faulty_index in 0..4 {
        let slow_fraction = [0.0, 0.1][random.usize(0..2)];
        let fractions = [0, 1, 2].map(|index| (0.3 * f64::from(index == faulty_index), slow_fraction));
        let process = run_process(
            ConvertingStore::new,
            buckets.clone(),
            fractions,
            history.clone(),
            random.fork(),
            start_time,
        );
        processes.push(tokio::spawn(process));
    }
    // The second or third bucket may be emptied at any time after the identity's fence. It then stays lost.
    let emptied_index = (random.u8(0..3) == 0).then(|| random.usize(1..3));
    let (observer, delay_ms) =
        (ConvertingStore::new(connect_store(&buckets, &mut random, [(0.0, 0.0); 3])), random.u64(0..500));
    let empty_bucket = async {
        let Some(bucket) = emptied_index.map(|index| &buckets[index]) else { return };
        while !observer.is_fenced().await.unwrap() {}
        sleep(Duration::from_millis(delay_ms)).await;
        let paths = bucket.list(None).map_ok(|object| object.location).boxed();
        bucket.delete_stream(paths).try_collect::<Vec<_>>().await.unwrap();
    };
    sleep(Duration::from_millis(random.u64(1000..3000))).await;
    let commands = future::join_all([(); 2].map(|()| run_command(buckets.clone(), random.fork())));
    if future::join(commands, empty_bucket).await.0.contains(&false) {
        return Some("the conversion did not complete".into());
    }
    sleep(Duration::from_secs(5)).await;
    processes.iter().for_each(|process| process.abort());
    history.lock().contents.retain(|_, content| !content.is_empty());
    let lost_indexes = emptied_index.map_or(vec![0, 1, 2], |index| vec![index]);
    check_history(&buckets, &history, &mut random, &lost_indexes).await
}

/// Returns the first violation.
fn run_conversion_seed(seed: u64) -> Option<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(run_conversion(fastrand::Rng::with_seed(seed)))
}

#[test]
fn interrupted_and_competing_conversions_lose_no_put() {
    for seed in 0..200 {
        assert_eq!(run_conversion_seed(seed), None, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_first_bucket_does_not_lead_to_the_set_of_another_cluster() {
    let (mut buckets, random) = (Buckets::default(), &mut fastrand::Rng::with_seed(0));
    let other_set = connect_store(&buckets, random, [(0.0, 0.0); 3]);
    other_set.write_markers().await.unwrap();
    other_set.put(&"identity".into(), r#"{"body":{"cluster_id":"other"}}"#.into()).await.unwrap();
    buckets[0] = Arc::default();
    buckets[0].put(&"identity".into(), r#"{"body":{"cluster_id":"own"}}"#.into()).await.unwrap();
    let process = Process::new(|index, path, _| 3 * u64::from(index == 0 && path == "tokens"));
    let store = ConvertingStore::new(connect_process(&buckets, random, [(0.0, 0.0); 3], &process));
    assert!(!store.is_fenced().await.unwrap());
    store.put(&"tokens".into(), "own".into()).await.unwrap();
    assert!(matches!(other_set.get(&"tokens".into()).await, Err(Error::NotFound { .. })));
    let error = store.check_other_buckets().await.unwrap_err().to_string();
    assert!(error.contains("another cluster's set"), "{error}");
}

#[cfg(feature = "mutations")]
#[test]
fn each_broken_clause_of_a_conversion_is_caught_by_a_random_seed() {
    use pindb_protocol::Mutation::{self, *};
    let mut missed = Vec::new();
    for mutation in [Q7SkipFences, Q7TrustUnconfirmedResponse, Q7SkipFinalCopies, Q7PublishBeforeTransfer] {
        Mutation::set_active(Some(mutation));
        let violation = (0..200).find_map(|seed| Some((seed, run_conversion_seed(seed)?)));
        println!("{mutation:?}: {violation:?}");
        missed.extend(violation.is_none().then_some(mutation));
    }
    assert_eq!(missed, []);
}
