//! Three buckets of which one is distant, slow, damaged, unsuitable or has missed changes (Q4, Q8, Q9).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pindb_archive::{ArchiveConfig, ArchiveError, ConvertingStore, RestoreTarget, TransferReport};
use pindb_protocol::partition_manifest::{PartitionChange, PartitionManifest};
use pindb_protocol::{BatchIndex, Epoch, LogId};
use tokio::time::{Instant, timeout};

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};
use crate::three_buckets::{
    Buckets, create_bucket, list_paths, open_store, read_text, replace_bucket, wipe_bucket,
};

const MANIFEST_PATH: &str = "partitions/a";
const CELL_PATH: &str = "replicated/partitions/a";

async fn create_faulty_buckets() -> ([Arc<FaultyStore>; 3], Buckets) {
    let stores = [0, 1, 2].map(FaultyStore::new);
    let buckets: Buckets = stores.clone().map(|store| store as _);
    open_store(&buckets, "set").initialize_buckets().await.unwrap();
    (stores, buckets)
}

fn create_cluster(buckets: &Buckets, config: ArchiveConfig) -> TestCluster {
    TestCluster::new(Arc::new(open_store(buckets, "set")), config, 1)
}

/// The same buckets, except that each read and listing of the one at `index` takes 400 ms.
fn make_distant(buckets: &Buckets, index: usize) -> Buckets {
    let delay = Duration::from_millis(400);
    let delays = ThrottleConfig { wait_get_per_call: delay, wait_list_per_call: delay, ..Default::default() };
    replace_bucket(buckets, index, Arc::new(ThrottledStore::new(buckets[index].clone(), delays)))
}

async fn flip_bit(store: &FaultyStore, path: &Path, select_offset: fn(usize) -> usize) {
    let mut content = store.read_object(path).await.to_vec();
    let offset = select_offset(content.len());
    content[offset] ^= 1;
    store.objects.put(path, content.into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_segment_with_one_copy_supersedes_no_other() {
    let (stores, buckets) = create_faulty_buckets().await;
    let config = ArchiveConfig { merge_segment_count: 0, ..create_eager_config(1000) };
    let (cluster, mut model, mut batches) = (create_cluster(&buckets, config), Model::new(1), Vec::new());
    let mut host = cluster.start_first_host(1).await;
    for _ in 0..3 {
        host.append_commit(&mut model, &create_key(0), 1);
        batches.extend(host.tail.clone());
        host.archive_tail().await;
    }
    // A merge whose upload has reached only the first bucket.
    stores[1..].iter().for_each(|store| store.state.lock().refused_put_prefix = Some("replicated/segments/"));
    host.archive.upload_segment(host.log_id, &batches).await.unwrap_err();
    sleep_seconds(60).await;
    assert!(host.archive.read_log_manifest(host.log_id).await.unwrap().unwrap().segments.is_empty());
    assert_eq!(stores[1].list_objects("replicated/segments").await.len(), 3);

    drop(host);
    wipe_bucket(&*buckets[0]).await;
    let (archive, key) = (cluster.create_archive(), create_key(0));
    let first_commit = RestoreTarget::Sequence(model.entities[&key].history[0].sequence);
    archive.restore_entity_at(ROOT_PARTITION, &key, first_commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn listings_and_reads_of_immutable_objects_wait_for_a_distant_bucket() {
    let (stores, buckets) = create_faulty_buckets().await;
    stores[1].objects.put(&"replicated/segments/a".into(), "kept".into()).await.unwrap();
    let store = open_store(&make_distant(&buckets, 1), "set");
    for _ in 0..20 {
        assert_eq!(list_paths(&store).await.unwrap(), ["segments/a"]);
        assert_eq!(read_text(&store, "segments/a").await.unwrap(), "kept");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hanging_bucket_delays_only_the_first_listing() {
    let (stores, buckets) = create_faulty_buckets().await;
    stores[2].state.lock().is_silent = true;
    let store = open_store(&buckets, "set");
    timeout(Duration::from_secs(6), list_paths(&store)).await.unwrap().unwrap();
    let start_time = Instant::now();
    list_paths(&store).await.unwrap();
    let read = read_text(&store, "segments/a").await;
    assert!(matches!(read, Err(object_store::Error::NotFound { .. })), "{read:?}");
    assert!(start_time.elapsed() < Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn a_conversion_copies_nothing_twice_to_a_distant_bucket() {
    let buckets = make_distant(&std::array::from_fn(|_| create_bucket()), 1);
    for path in ["identity", MANIFEST_PATH, "segments/a", "layers/a"] {
        buckets[0].put(&path.into(), "value".into()).await.unwrap();
    }
    buckets[0].put(&"checks/conditions-1".into(), "probe".into()).await.unwrap();
    let store = ConvertingStore::new(open_store(&buckets, "set"));
    let report = store.convert_bucket(async || Ok(()), &[], |_: &TransferReport| {}).await.unwrap();
    assert_eq!((report.copied_object_count, report.manifest_count), (2, 1));
}

#[tokio::test(start_paused = true)]
async fn a_process_with_one_bucket_cannot_create_a_group_after_a_conversion() {
    let buckets: Buckets = std::array::from_fn(|_| create_bucket());
    let archive = TestCluster::new(buckets[0].clone(), ArchiveConfig::default(), 1).create_archive();
    archive.create_manifest("identity", 1).await.unwrap();
    let store = ConvertingStore::new(open_store(&buckets, "set"));
    store.convert_bucket(async || Ok(()), &[], |_: &TransferReport| {}).await.unwrap();
    let claim = PartitionChange::Claim {
        previous_epoch: Epoch(0),
        previous_log_end: None,
        node_id: "host".into(),
        log_id: LogId(1),
        first_batch: BatchIndex(1),
        key_lifetime: None,
    };
    let claimed = claim.apply(&PartitionManifest::new(ROOT_PARTITION)).unwrap();
    let created = archive.create_partition_manifest(claimed).await.unwrap();
    assert!(archive.confirm_latest_claim(&created).await.unwrap_err().is_fence());
}

#[tokio::test(start_paused = true)]
async fn a_returned_bucket_is_caught_up_so_that_the_restore_of_another_undoes_nothing() {
    for is_writer_running in [true, false] {
        let (stores, buckets) = create_faulty_buckets().await;
        let mut store = open_store(&buckets, "set");
        store.put(&MANIFEST_PATH.into(), "old".into()).await.unwrap();
        sleep_seconds(1).await;
        let old_cell = stores[0].read_object(&CELL_PATH.into()).await;
        stores[2].state.lock().refused_put_prefix = Some("");
        for path in [MANIFEST_PATH, "tokens"] {
            store.put(&path.into(), "new".into()).await.unwrap();
        }
        sleep_seconds(30).await;
        if !is_writer_running {
            store = open_store(&buckets, "set");
            for path in [MANIFEST_PATH, "tokens"] {
                read_text(&store, path).await.unwrap();
            }
        }
        stores[2].state.lock().refused_put_prefix = None;
        sleep_seconds(3).await;

        stores[0].objects.put(&CELL_PATH.into(), old_cell.into()).await.unwrap();
        stores[0].objects.delete(&"replicated/tokens".into()).await.unwrap();
        for path in [MANIFEST_PATH, "tokens"] {
            assert_eq!(read_text(&open_store(&make_distant(&buckets, 1), "set"), path).await.unwrap(), "new");
        }
    }
}

/// A known issue. See journal/lagging-buckets.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the restore has undone a put")]
async fn the_restore_of_a_bucket_undoes_nothing_while_another_still_lags() {
    let (stores, buckets) = create_faulty_buckets().await;
    let store = open_store(&buckets, "set");
    store.put(&MANIFEST_PATH.into(), "old".into()).await.unwrap();
    sleep_seconds(1).await;
    let old_cell = stores[0].read_object(&CELL_PATH.into()).await;
    stores[2].state.lock().refused_put_prefix = Some("");
    store.put(&MANIFEST_PATH.into(), "new".into()).await.unwrap();
    drop(store);
    sleep_seconds(30).await;
    stores[2].state.lock().refused_put_prefix = None;
    stores[0].objects.put(&CELL_PATH.into(), old_cell.into()).await.unwrap();
    stores[1].state.lock().is_silent = true;
    let value = read_text(&open_store(&buckets, "set"), MANIFEST_PATH).await.unwrap();
    assert_eq!(value, "new", "the restore has undone a put");
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_emptied_during_its_catch_up_gets_no_value() {
    let (stores, buckets) = create_faulty_buckets().await;
    let store = open_store(&buckets, "set");
    stores[2].state.lock().refused_put_prefix = Some("");
    store.put(&MANIFEST_PATH.into(), "value".into()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    stores[2].state.lock().refused_put_prefix = None;
    stores[2].state.lock().put_delay_ms = Some(2000..2001);
    sleep_seconds(1).await;
    wipe_bucket(&*stores[2].objects).await;
    sleep_seconds(30).await;
    let cell = stores[2].read_object(&CELL_PATH.into()).await;
    assert_eq!(pindb_archive::StoredCopy::decode(CELL_PATH, cell).unwrap().ballot, Some(0));
}

#[tokio::test(start_paused = true)]
async fn a_slow_or_stalled_body_continues_on_another_bucket() {
    let content = Bytes::from_iter((0..2_000_000_u32).map(|index| (index % 251) as u8));
    for is_stalled in [false, true] {
        let (stores, buckets) = create_faulty_buckets().await;
        let archive = create_cluster(&buckets, ArchiveConfig::default()).create_archive();
        archive.put_object("segments/a", content.clone()).await.unwrap();
        match is_stalled {
            true => stores[0].state.lock().next_packet_delays = [Duration::from_secs(3600); 9].into(),
            false => stores[0].state.lock().bytes_per_second = Some(20_000),
        }
        let read = timeout(Duration::from_secs(1), archive.get_object_range("segments/a", 7..1_999_000));
        assert!(read.await.unwrap().unwrap() == content[7..1_999_000]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_over_a_slow_link_completes_with_few_duplicates() {
    let (stores, buckets) = create_faulty_buckets().await;
    let archive = create_cluster(&buckets, ArchiveConfig::default()).create_archive();
    archive.put_object("segments/a", vec![1; 4_000_000]).await.unwrap();
    for store in &stores {
        let mut state = store.state.lock();
        (state.bytes_per_second, state.get_count) = (Some(20_000), 0);
    }
    assert_eq!(archive.get_object("segments/a").await.unwrap().len(), 4_000_000);
    let get_count: u64 = stores.iter().map(|store| store.state.lock().get_count).sum();
    assert!(get_count <= 12, "{get_count}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_is_read_from_another_bucket_and_replaced() {
    let offset_selectors: [fn(usize) -> usize; 3] = [|_| 20, |length| length - 20, |length| length - 1];
    for (directory, age_seconds) in [("replicated/segments", 0), ("replicated/layers", 30)] {
        for select_offset in offset_selectors {
            let (stores, buckets) = create_faulty_buckets().await;
            let (cluster, mut model) = (create_cluster(&buckets, create_eager_config(1000)), Model::new(1));
            let mut host = cluster.start_first_host(1).await;
            host.append_commit(&mut model, &create_key(0), 3);
            host.archive_tail().await;
            sleep_seconds(age_seconds).await;
            let path = stores[0].list_objects(directory).await.remove(0).location;
            flip_bit(&stores[0], &path, select_offset).await;
            let successor = cluster.fail_over(host).await;
            model.assert_current(&successor.restore_entity(&create_key(0)).await.unwrap()).await;
            drop(successor);
            sleep_seconds(1).await;
            assert_eq!(stores[0].read_object(&path).await, stores[1].read_object(&path).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repaired_copy_is_read_during_the_outage_of_another_bucket() {
    let (stores, buckets) = create_faulty_buckets().await;
    let (cluster, mut model) = (create_cluster(&buckets, ArchiveConfig::default()), Model::new(1));
    let (mut host, key) = (cluster.start_first_host(1).await, create_key(0));
    host.append_commit(&mut model, &key, 3);
    host.archive_tail().await;
    let path = stores[0].list_objects("replicated/segments").await.remove(0).location;
    assert!(stores[2].list_objects("replicated/segments").await.is_empty());
    flip_bit(&stores[0], &path, |length| length - 20).await;
    let restore_entity = async || {
        cluster.create_archive().restore_entity_at(ROOT_PARTITION, &key, RestoreTarget::Latest).await
    };
    model.assert_current(&restore_entity().await.unwrap()).await;
    sleep_seconds(1).await;
    assert_eq!(stores[0].read_object(&path).await, stores[1].read_object(&path).await);
    stores[1].state.lock().is_silent = true;
    model.assert_current(&timeout(Duration::from_secs(30), restore_entity()).await.unwrap().unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_cell_is_reported_and_prevents_the_replacement_of_another_bucket() {
    let (stores, buckets) = create_faulty_buckets().await;
    let store = open_store(&buckets, "set");
    store.put(&MANIFEST_PATH.into(), "value".into()).await.unwrap();
    sleep_seconds(1).await;
    flip_bit(&stores[0], &CELL_PATH.into(), |length| length - 6).await;
    let expected = "bucket 0 has a damaged copy of the manifest partitions/a";
    assert_eq!(read_text(&store, MANIFEST_PATH).await.unwrap(), "value");
    assert!(store.find_bucket_problem(0).await.unwrap().contains(expected));

    let new_store = open_store(&replace_bucket(&buckets, 2, create_bucket()), "set");
    let error = new_store.replace_bucket(2, async { Ok(()) }, |_| {}).await.unwrap_err();
    assert!(matches!(&error, ArchiveError::Invalid(message) if message.contains(expected)), "{error}");
    assert_eq!(read_text(&open_store(&buckets, "set"), MANIFEST_PATH).await.unwrap(), "value");

    // The steps that the message names.
    stores[0].objects.delete(&"identity".into()).await.unwrap();
    store.replace_bucket(0, async { Ok(()) }, |_| {}).await.unwrap().unwrap();
    assert_eq!(store.find_bucket_problem(0).await, None);
    new_store.replace_bucket(2, async { Ok(()) }, |_| {}).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_denies_deletes_is_excluded_and_two_are_refused() {
    let (stores, buckets) = create_faulty_buckets().await;
    stores[1].state.lock().denies_deletes = true;
    let store = open_store(&buckets, "set");
    store.check_buckets().await.unwrap();
    assert!(store.find_bucket_problem(1).await.unwrap().contains("denies deletes"));
    store.put(&"segments/a".into(), "value".into()).await.unwrap();
    assert!(stores[1].list_objects("replicated").await.is_empty());

    stores[0].state.lock().denies_deletes = true;
    let result = open_store(&buckets, "set").check_buckets().await;
    assert!(
        matches!(&result, Err(ArchiveError::Invalid(message)) if message.contains("denies deletes")),
        "{result:?}"
    );
    stores[1].state.lock().denies_deletes = false;
    assert_eq!(store.find_bucket_problem(1).await, None);

    // A running process checks a bucket again after a failed deletion.
    store.delete(&"segments/a".into()).await.unwrap();
    sleep_seconds(1).await;
    assert!(store.find_bucket_problem(0).await.unwrap().contains("denies deletes"));
}

#[tokio::test(start_paused = true)]
async fn the_buckets_of_a_command_must_belong_to_one_set() {
    let (_, buckets) = create_faulty_buckets().await;
    let foreign_buckets: Buckets = std::array::from_fn(|_| create_bucket());
    open_store(&foreign_buckets, "foreign").initialize_buckets().await.unwrap();
    let [single_bucket, used_bucket] = [create_bucket(), create_bucket()];
    single_bucket.put(&"identity".into(), "{}".into()).await.unwrap();
    used_bucket.put(&MANIFEST_PATH.into(), "{}".into()).await.unwrap();
    for first in [foreign_buckets[0].clone(), buckets[1].clone(), single_bucket, used_bucket] {
        let result = open_store(&replace_bucket(&buckets, 0, first), "").read_set_id().await;
        assert!(matches!(result, Err(ArchiveError::Invalid(_))), "{result:?}");
    }
    let silent_bucket = FaultyStore::new(0);
    silent_bucket.state.lock().is_silent = true;
    for first in [create_bucket(), silent_bucket] {
        let set_id = open_store(&replace_bucket(&buckets, 0, first), "").read_set_id().await;
        assert_eq!(set_id.unwrap().unwrap(), "set");
    }
}

#[tokio::test(start_paused = true)]
async fn processes_that_complete_a_conversion_together_are_no_slower_than_one() {
    let mut durations = Vec::new();
    for process_count in [1, 8] {
        let stores = [0, 1, 2].map(FaultyStore::new);
        let buckets: Buckets = stores.clone().map(|store| store as _);
        for path in (0..1000).map(|index| format!("partitions/{index}")).chain(["identity".into()]) {
            buckets[0].put(&path.into(), "value".into()).await.unwrap();
        }
        for store in &stores {
            let mut state = store.state.lock();
            (state.max_latency_ms, state.put_delay_ms) = (40, Some(0..400));
        }
        let connect_process = |seed| {
            let environment = Arc::new(pindb_executor::SeededEnvironment::new(seed));
            ConvertingStore::new(pindb_archive::ReplicatedStore::new(buckets.clone(), "set", environment))
        };
        let command = connect_process(0);
        tokio::select! {
            result = command.convert_bucket(async || Ok(()), &[], |_: &TransferReport| {}) => panic!("{result:?}"),
            () = async { while !command.is_fenced().await.unwrap() {} } => {}
        }
        let start_time = Instant::now();
        let completions = (1..=process_count).map(|seed| {
            let store = connect_process(seed);
            Box::pin(
                async move { store.complete_conversion(&[], &mut TransferReport::default(), &|_| {}).await },
            )
        });
        futures::future::select_ok(completions).await.map(drop).unwrap();
        durations.push(start_time.elapsed());
    }
    assert!(durations[1] <= durations[0], "{durations:?}");
}
