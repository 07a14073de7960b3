//! Uploads and downloads on a slow link, a stalled connection or a throttled object store.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use pindb_archive::Archive;
use pindb_executor::{SeededEnvironment, TaskScope};
use tokio::time::{sleep, timeout};

use crate::faulty_store::FaultyStore;

const OBJECT_BYTES: usize = 4 << 20;

fn create_archive(store: &Arc<FaultyStore>) -> Archive {
    Archive::new(store.clone(), Default::default(), Arc::new(SeededEnvironment::new(0)), TaskScope::new())
}

async fn upload_until_stored(archive: &Archive, path: &str) {
    while archive.put_object(path, vec![7; OBJECT_BYTES]).await.is_err() {}
}

#[tokio::test(start_paused = true)]
async fn transfers_complete_at_any_bandwidth() {
    // The last value limits the duration, as a multiple of the time that the link needs for each byte once.
    for (kib_per_second, process_count, object_count, max_slowdown) in
        [(700, 1, 16, 1.2), (100, 1, 8, 2.5), (8, 1, 2, 3.0), (1024, 6, 4, 3.0)]
    {
        let store = FaultyStore::new(0);
        store.state.lock().bytes_per_second = Some(kib_per_second << 10);
        let archives = Vec::from_iter((0..process_count).map(|_| create_archive(&store)));
        let _guards = Vec::from_iter(archives.iter().map(Archive::expedite_requests));
        let total_count = process_count * object_count;
        let link_seconds = (total_count * OBJECT_BYTES) as f64 / (kib_per_second << 10) as f64;
        let time_limit = Duration::from_secs_f64(link_seconds * max_slowdown);
        let upload = async |index: usize| {
            upload_until_stored(&archives[index % process_count], &index.to_string()).await
        };
        let uploads = timeout(time_limit, join_all((0..total_count).map(upload))).await;
        assert!(uploads.is_ok(), "the uploads at {kib_per_second} KiB/s took over {time_limit:?}");
        let reader = create_archive(&store);
        let download = async |index: usize| reader.get_object(&index.to_string()).await.unwrap().len();
        let sizes = timeout(time_limit, join_all((0..total_count).map(download))).await.unwrap();
        assert_eq!(sizes, vec![OBJECT_BYTES; total_count]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_outage_does_not_delay_the_uploads_after_it() {
    let store = FaultyStore::new(0);
    let archive = create_archive(&store);
    store.state.lock().is_silent = true;
    let end_outage = async {
        sleep(Duration::from_secs(1800)).await;
        store.state.lock().is_silent = false;
    };
    let uploads = join_all(["a", "b", "c", "d"].map(|path| upload_until_stored(&archive, path)));
    timeout(Duration::from_secs(1850), futures::future::join(uploads, end_outage)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn downloads_continue_on_another_connection_if_theirs_stalls() {
    let content = Vec::from_iter((0..OBJECT_BYTES).map(|index| (index % 251) as u8));
    for packet_delay in [Duration::from_secs(2), Duration::from_secs(3600)] {
        let store = FaultyStore::new(0);
        let archive = create_archive(&store);
        archive.put_object("a", content.clone()).await.unwrap();
        store.state.lock().next_packet_delays = [packet_delay; 16].into();
        let download = async |start: usize| {
            let range = start as u64..OBJECT_BYTES as u64 - 1;
            assert!(archive.get_object_range("a", range).await.unwrap() == content[start..OBJECT_BYTES - 1]);
        };
        timeout(Duration::from_secs(8), join_all((0..16).map(download))).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_download_does_not_mix_versions_of_an_object() {
    let store = FaultyStore::new(0);
    let archive = create_archive(&store);
    upload_until_stored(&archive, "a").await;
    store.state.lock().next_packet_delays.push_back(Duration::from_secs(1));
    let replace_object = async {
        sleep(Duration::from_secs(1)).await;
        archive.put_object("a", vec![8; OBJECT_BYTES]).await.unwrap();
    };
    assert!(futures::join!(archive.get_object("a"), replace_object).0.unwrap() == vec![7; OBJECT_BYTES]);
}

#[tokio::test(start_paused = true)]
async fn throttled_reads_all_complete_and_go_before_background_reads() {
    let store = FaultyStore::new(0);
    let archive = create_archive(&store);
    archive.put_object("a", "content").await.unwrap();
    store.state.lock().throttled_fraction = 0.6;
    try_join_all((0..500).map(|_| archive.get_object("a"))).await.unwrap();

    store.state.lock().throttled_fraction = 1.0;
    let error = timeout(Duration::from_secs(80), archive.get_object("a")).await.unwrap().unwrap_err();
    assert!(error.is_throttling(), "{error}");
    store.state.lock().get_count = 0;
    let background = archive.to_background();
    let mut reads = try_join_all((0..500).map(|_| background.get_object("a")));
    timeout(Duration::from_secs(40), &mut reads).await.unwrap_err();
    assert!(store.state.lock().get_count <= 10);
    store.state.lock().throttled_fraction = 0.0;
    timeout(Duration::from_secs(20), reads).await.unwrap().unwrap();
}
