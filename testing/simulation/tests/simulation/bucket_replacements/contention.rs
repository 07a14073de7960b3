//! Competing rounds while a bucket awaits its replacement, so that each round needs both others.

use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;

const PROCESS_COUNT: usize = 9;
const PATH: &str = "epochs/contended";

/// Returns the seconds until every process has appended to one manifest, which each keeps reading afterwards. Bucket 0
/// is emptied.
async fn measure_appends(mut random: fastrand::Rng, put_delays_ms: [u64; 3]) -> u64 {
    let (mut buckets, history, start_time) = (Buckets::default(), Mutex::default(), Instant::now());
    connect_store(&buckets, &mut random, [(0.0, 0.0); 3]).write_markers().await.unwrap();
    buckets[0] = Arc::default();
    let stores = [(); PROCESS_COUNT].map(|()| {
        let clients = connect_clients(&buckets, &mut random, [(0.0, 0.0); 3], &Process::new(|_, _, _| 0));
        let clients = std::array::from_fn(|index| {
            let wait_put_per_call = Duration::from_millis(put_delays_ms[index]);
            let config = ThrottleConfig { wait_put_per_call, ..Default::default() };
            Arc::new(ThrottledStore::new(clients[index].clone(), config)) as _
        });
        ReplicatedStore::new(clients, "set", Arc::new(SeededEnvironment::new(random.u64(..))))
    });
    let appends = stores.iter().enumerate().map(async |(index, store)| {
        let token = index.to_string();
        loop {
            sleep(Duration::from_millis(100 + 37 * index as u64)).await;
            let Ok((base, mode)) = check_object(store, &history, PATH).await else { continue };
            if base.len() == PROCESS_COUNT {
                return;
            }
            if !base.contains(&token) {
                let _ = store.put_opts(&PATH.into(), (base + &token).into(), mode.into()).await;
            }
        }
    });
    let _ = timeout(Duration::from_secs(3600), future::join_all(appends)).await;
    assert_eq!(history.lock().violation, None);
    start_time.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn competing_rounds_complete_although_puts_are_much_slower_than_reads() {
    for put_delays_ms in [[0, 300, 300], [0, 100, 400], [0, 0, 500], [0, 400, 500]] {
        for seed in 0..10 {
            let seconds = measure_appends(fastrand::Rng::with_seed(seed), put_delays_ms).await;
            assert!(seconds < 20 * PROCESS_COUNT as u64, "{put_delays_ms:?}, seed {seed}: {seconds} s");
        }
    }
}
