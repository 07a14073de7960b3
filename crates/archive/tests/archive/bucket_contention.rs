//! Processes that compete for one manifest on three buckets whose puts are much slower than their reads.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use object_store::ObjectStoreExt;
use pindb_archive::{Archive, ArchiveConfig, ReplicatedStore, UpdateError};
use pindb_executor::{SeededEnvironment, TaskScope};
use tokio::time::{Instant, sleep, timeout};

use crate::faulty_store::FaultyStore;

const PATH: &str = "logs/contended";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RUN_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug)]
enum FirstBucket {
    Healthy,
    Emptied,
    Silent,
}

const FIRST_BUCKETS: [FirstBucket; 3] = [FirstBucket::Healthy, FirstBucket::Emptied, FirstBucket::Silent];

async fn poll_manifest(archive: &Archive) {
    loop {
        _ = archive.read_manifest::<usize>(PATH).await;
        sleep(POLL_INTERVAL).await;
    }
}

/// Replaces 0 with `process_id`, and returns the id of the process that did so first.
async fn claim_manifest(archive: &Archive, process_id: usize) -> usize {
    loop {
        let change = |&owner_id: &usize| if owner_id == 0 { Ok(process_id) } else { Err(owner_id) };
        match archive.update_manifest(PATH, change).await {
            Ok(owner_id) | Err(UpdateError::Rejected(owner_id)) => return owner_id,
            Err(UpdateError::Archive(_)) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Returns one archive for each process. The manifest at `PATH` holds 0.
async fn open_archives(
    seed: u64,
    process_count: usize,
    first_bucket: FirstBucket,
    put_delays_ms: [Range<u64>; 3],
) -> Vec<Archive> {
    let buckets = [0, 1, 2].map(|index| FaultyStore::new(3 * seed + index));
    buckets.iter().for_each(|bucket| bucket.state.lock().max_latency_ms = 10);
    let mut archives = Vec::new();
    for index in 0..process_count as u64 {
        let environment = Arc::new(SeededEnvironment::new(100 * seed + index));
        let store =
            ReplicatedStore::new(buckets.clone().map(|bucket| bucket as _), "set", environment.clone());
        store.initialize_buckets().await.unwrap();
        let archive = Archive::new(Arc::new(store), ArchiveConfig::default(), environment, TaskScope::new());
        archive.create_manifest(PATH, 0).await.unwrap();
        // The latency estimates converge on that of a read.
        _ = timeout(30 * POLL_INTERVAL, poll_manifest(&archive)).await;
        archives.push(archive);
    }
    match first_bucket {
        FirstBucket::Healthy => {}
        FirstBucket::Silent => buckets[0].state.lock().is_silent = true,
        FirstBucket::Emptied => {
            for object in buckets[0].list_objects("").await {
                buckets[0].objects.delete(&object.location).await.unwrap();
            }
        }
    }
    for (bucket, delay_ms) in buckets.iter().zip(put_delays_ms) {
        bucket.state.lock().put_delay_ms = Some(delay_ms);
    }
    archives
}

/// Returns the time until every process knows the winner, or `RUN_TIMEOUT`. Each also polls the manifest.
async fn measure_claims(archives: &[Archive]) -> Duration {
    let start_time = Instant::now();
    let claims = archives.iter().zip(1..).map(|(archive, process_id)| claim_manifest(archive, process_id));
    tokio::select! {
        biased;
        owner_ids = future::join_all(claims) => assert_eq!(owner_ids, vec![owner_ids[0]; archives.len()]),
        _ = timeout(RUN_TIMEOUT, future::join_all(archives.iter().map(poll_manifest))) => {}
    }
    start_time.elapsed()
}

/// A host hands a claimed partition over if it has not opened it within 30 s.
#[tokio::test(start_paused = true)]
async fn competing_claims_are_decided_within_30_seconds() {
    for put_delays_ms in
        [[100..500, 100..500, 100..500], [0..20, 0..20, 300..700], [0..2000, 0..2000, 0..2000]]
    {
        for first_bucket in FIRST_BUCKETS {
            for process_count in [3, 10] {
                let mut durations = Vec::new();
                for seed in 0..20 {
                    let archives =
                        open_archives(seed, process_count, first_bucket, put_delays_ms.clone()).await;
                    durations.push(measure_claims(&archives).await);
                }
                assert!(
                    durations.iter().all(|duration| duration.as_secs() < 30),
                    "{process_count} processes, {first_bucket:?}, {put_delays_ms:?}: {durations:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_promise_of_an_abandoned_round_delays_a_claim_only_briefly() {
    for first_bucket in FIRST_BUCKETS {
        let mut archives = open_archives(0, 2, first_bucket, [100..101, 100..101, 100..101]).await;
        let abandoning_archive = archives.remove(0);
        timeout(Duration::from_millis(50), claim_manifest(&abandoning_archive, 7)).await.unwrap_err();
        sleep(Duration::from_secs(1)).await;
        let start_time = Instant::now();
        assert_eq!(claim_manifest(&archives[0], 1).await, 1, "{first_bucket:?}");
        assert!(start_time.elapsed().as_millis() < 500, "{first_bucket:?}: {:?}", start_time.elapsed());
    }
}
