//! A damaged manifest is replaced only by an operator, and only by a version that reaches its record.

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use pindb_archive::{Archive, ClaimReservation, ReservationRejection, UpdateError};
use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest};
use pindb_protocol::{BatchIndex, Epoch, LogId};

use crate::faulty_store::FaultyStore;
use crate::host::{ROOT_PARTITION, TestCluster, create_eager_config, sleep_seconds};
use crate::model::{Model, create_key};

async fn write_object(store: &FaultyStore, path: &Path, content: Option<Bytes>) {
    match content {
        Some(content) => drop(store.objects.put(path, content.into()).await.unwrap()),
        None => store.objects.delete(path).await.unwrap(),
    }
}

async fn assert_repair_is_refused(archive: &Archive, path: &Path, content: &Bytes, reason: &str) {
    let error = archive.repair_manifest(path.as_ref(), content.clone()).await.unwrap_err();
    assert!(error.to_string().contains(reason), "{error}");
}

fn create_claim(known: &PartitionManifest, log_id: LogId) -> PartitionChange {
    PartitionChange::Claim {
        previous_epoch: known.epoch,
        previous_log_end: Some(BatchIndex(0)),
        node_id: "successor".into(),
        log_id,
        first_batch: BatchIndex(1),
        key_lifetime: None,
    }
}

/// A client of the bucket, with the version of the partition's manifest that it has read and checked.
struct Claimant {
    archive: Archive,
    known: PartitionManifest,
}

impl Claimant {
    async fn read_manifest(cluster: &TestCluster) -> Self {
        let archive = cluster.create_archive();
        let known = archive.read_checked_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
        Self { archive, known }
    }

    async fn claim_partition(&self, log_id: LogId) -> Result<PartitionManifest, String> {
        let claim = create_claim(&self.known, log_id);
        self.archive.record_claim(&self.known, claim).await.map_err(|error| error.to_string())
    }
}

/// Records a claim and rolls it back. Returns claimants from before and after it, and the content that was replaced.
async fn roll_back_claim(cluster: &TestCluster, store: &FaultyStore) -> ([Claimant; 2], Bytes) {
    cluster.create_archive().create_partition_manifest(PartitionManifest::new(ROOT_PARTITION)).await.unwrap();
    let path = format!("partitions/{ROOT_PARTITION}").into();
    let (earlier_version, earlier) = (store.read_object(&path).await, Claimant::read_manifest(cluster).await);
    let owner = Claimant::read_manifest(cluster).await;
    owner.archive.raise_epoch_record(&owner.claim_partition(LogId(1)).await.unwrap()).await.unwrap();
    let (last_version, later) = (store.read_object(&path).await, Claimant::read_manifest(cluster).await);
    write_object(store, &path, Some(earlier_version)).await;
    ([earlier, later], last_version)
}

#[tokio::test(start_paused = true)]
async fn no_claim_builds_on_the_refused_claim_of_a_rolled_back_manifest() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (claimants, _) = roll_back_claim(&cluster, &store).await;
    // The first claim stores the epoch that the second one expects, without the range of log 1.
    for (claimant, log_id) in claimants.iter().zip([LogId(2), LogId(3)]) {
        // A repeated warm-up fails, keeps its earlier manifest, and has cached the base of the next put.
        assert!(claimant.archive.read_checked_partition_manifest(ROOT_PARTITION).await.is_err());
        let error = claimant.claim_partition(log_id).await.unwrap_err();
        assert!(error.contains("earlier version"), "{error}");
    }
    assert!(cluster.create_archive().read_checked_partition_manifest(ROOT_PARTITION).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn no_split_builds_on_the_refused_claim_of_a_rolled_back_manifest() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let ([earlier, owner], _) = roll_back_claim(&cluster, &store).await;
    earlier.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap();
    earlier.claim_partition(LogId(2)).await.unwrap_err();
    owner.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap();
    // The children's epoch would pass the record.
    let split =
        PartitionChange::Split { epoch: owner.known.epoch, last_batch: BatchIndex(1), split_hashes: vec![1] };
    let error = owner.archive.record_release(ROOT_PARTITION, &split, Some(&owner.known)).await.unwrap_err();
    assert!(error.to_string().contains("earlier version"), "{error}");
    assert!(cluster.create_archive().read_checked_partition_manifest(ROOT_PARTITION).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_repair_during_the_claim_of_a_rolled_back_manifest_does_not_make_it_succeed() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let ([earlier, _], last_version) = roll_back_claim(&cluster, &store).await;
    earlier.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap();
    store.state.lock().slow_prefix = Some("epochs/");
    let repair = async {
        sleep_seconds(1).await;
        write_object(&store, &format!("partitions/{ROOT_PARTITION}").into(), Some(last_version)).await;
    };
    let (result, ()) = tokio::join!(earlier.claim_partition(LogId(2)), repair);
    assert!(result.as_ref().is_err_and(|error| error.contains("replaced during its claim")), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_failover_keeps_every_commit_after_the_repair_of_a_manifest() {
    for (is_log, damage_index) in
        [false, true].into_iter().flat_map(|is_log| (0..4).map(move |index| (is_log, index)))
    {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), create_eager_config(0), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let log_id = host.log_id;
        let paths = [format!("partitions/{ROOT_PARTITION}"), format!("logs/{log_id}")].map(Path::from);
        let (path, other_path) = (&paths[usize::from(is_log)], &paths[usize::from(!is_log)]);
        let earlier_version = store.read_object(path).await;
        for delay_seconds in [20, 20, 1] {
            (0..8).for_each(|index| host.append_commit(&mut model, &create_key(index), 2));
            host.archive_tail().await;
            sleep_seconds(delay_seconds).await;
        }
        let (archive, original) = (cluster.create_archive(), store.read_object(path).await);
        assert_repair_is_refused(&archive, path, &original, "it is intact").await;
        let replacements =
            [Some(Bytes::new()), Some(original.slice(..100)), Some(earlier_version.clone()), None];
        write_object(&store, path, replacements[damage_index].clone()).await;
        let is_readable = async || {
            archive.read_log_manifest(log_id).await.is_ok()
                && archive.read_checked_partition_manifest(ROOT_PARTITION).await.is_ok()
        };
        assert_repair_is_refused(&archive, path, &earlier_version, "earlier than the recorded version").await;
        assert_repair_is_refused(&archive, path, &store.read_object(other_path).await, "another manifest")
            .await;
        assert_repair_is_refused(&archive, path, &original.slice(..100), "cannot be read").await;
        assert!(!is_readable().await, "{path}, damage_index {damage_index}");
        archive.repair_manifest(path.as_ref(), original).await.unwrap();
        assert!(is_readable().await, "{path}, damage_index {damage_index}");
        cluster.fail_over(host).await.assert_contents(&model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_repaired_manifest_still_fences_the_previous_owner() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let (host, previous_owner) = (cluster.start_first_host(1).await, cluster.create_archive());
    // This caches the version before the failover as the base of the next put.
    previous_owner.read_partition_manifest(ROOT_PARTITION).await.unwrap();
    let (successor, path) = (cluster.fail_over(host).await, format!("partitions/{ROOT_PARTITION}").into());
    let original = store.read_object(&path).await;
    write_object(&store, &path, Some("damaged".into())).await;
    cluster.create_archive().repair_manifest(path.as_ref(), original).await.unwrap();
    let release = PartitionChange::Release { epoch: Epoch(1), last_batch: BatchIndex(0) };
    let result = previous_owner.change_partition_manifest(ROOT_PARTITION, release).await;
    assert!(matches!(result, Err(UpdateError::Rejected(_))), "{result:?}");
    let manifest = cluster.create_archive().read_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
    assert!(matches!(manifest.ownership, Ownership::Owned { log_id, .. } if log_id == successor.log_id));
}

#[tokio::test(start_paused = true)]
async fn a_claim_from_an_old_read_takes_one_put_and_detects_a_rollback_to_that_version() {
    for is_rolled_back in [false, true] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), Default::default(), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let epoch = host.release_partition(&mut model, ROOT_PARTITION, false).await[0].epoch;
        let (archive, path) = (cluster.create_archive(), format!("partitions/{ROOT_PARTITION}").into());
        let released_version = store.read_object(&path).await;
        let known = archive.read_checked_partition_manifest(ROOT_PARTITION).await.unwrap().unwrap();
        if is_rolled_back {
            let mut other = cluster.start_host().await;
            other.claim_partition(ROOT_PARTITION, epoch, None).await;
            other
                .archive
                .raise_epoch_record(&other.partitions[&ROOT_PARTITION].1.get_manifest())
                .await
                .unwrap();
            write_object(&store, &path, Some(released_version)).await;
        }
        sleep_seconds(600).await;
        *store.state.lock() = Default::default();
        match archive.record_claim(&known, create_claim(&known, LogId(1))).await {
            Ok(_) if !is_rolled_back => {
                let state = store.state.lock();
                assert_eq!((state.put_count, state.get_count), (1, 1), "the put, and the read of the record");
            }
            Err(error) if is_rolled_back => assert!(error.to_string().contains("earlier version"), "{error}"),
            result => panic!("is_rolled_back is {is_rolled_back}: {result:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_a_later_format_is_not_replaced() {
    let store = FaultyStore::new(1);
    let (archive, path) =
        (TestCluster::new(store.clone(), Default::default(), 1).create_archive(), "counter".into());
    archive.create_manifest("counter", 1).await.unwrap();
    let original = store.read_object(&path).await;
    write_object(&store, &path, Some(r#"{"format_version":2}"#.into())).await;
    assert_repair_is_refused(&archive, &path, &original, "another build's format").await;
}

#[tokio::test(start_paused = true)]
async fn a_manifest_of_settings_is_repaired_only_to_its_recorded_version() {
    let store = FaultyStore::new(1);
    let (archive, path) =
        (TestCluster::new(store.clone(), Default::default(), 1).create_archive(), "counter".into());
    archive.enable_version_records();
    let mut versions = Vec::new();
    for _ in 0..2 {
        archive
            .update_checked_manifest("counter", Some(0), |count: &u64| Ok::<_, ()>(count + 1))
            .await
            .unwrap();
        versions.push(store.read_object(&path).await);
    }
    write_object(&store, &path, None).await;
    assert_repair_is_refused(&archive, &path, &versions[0], "earlier than the recorded version").await;
    archive.repair_manifest("counter", versions[1].clone()).await.unwrap();
    assert_eq!(archive.read_checked_manifest("counter").await, Ok(Some(2)));
}

#[tokio::test(start_paused = true)]
async fn a_put_fails_if_a_rollback_and_another_put_have_reached_its_cached_version() {
    let store = FaultyStore::new(1);
    let cluster = TestCluster::new(store.clone(), Default::default(), 1);
    let ([earlier, later], _) = roll_back_claim(&cluster, &store).await;
    earlier.archive.read_partition_manifest(ROOT_PARTITION).await.unwrap();
    earlier.claim_partition(LogId(2)).await.unwrap_err();
    let claim = tokio::time::timeout(std::time::Duration::from_secs(60), later.claim_partition(LogId(3)));
    let error = claim.await.expect("the put must not be repeated for ever").unwrap_err();
    assert!(error.contains("earlier version"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_reservation_shows_the_rollback_of_its_claim_once_that_has_a_commit() {
    for has_commit in [false, true] {
        let store = FaultyStore::new(1);
        let cluster = TestCluster::new(store.clone(), Default::default(), 1);
        let (mut host, mut model) = (cluster.start_first_host(1).await, Model::new(1));
        let epoch = host.release_partition(&mut model, ROOT_PARTITION, false).await[0].epoch;
        let path = format!("partitions/{ROOT_PARTITION}").into();
        let (released_version, rival) =
            (store.read_object(&path).await, Claimant::read_manifest(&cluster).await);
        let mut owner = cluster.start_host().await;
        let reservation =
            ClaimReservation { epoch: epoch.next(), log_id: owner.log_id, first_batch: BatchIndex(1) };
        owner.archive.reserve_claim(&rival.known, reservation, None).await.unwrap();
        owner.claim_partition(ROOT_PARTITION, epoch, None).await;
        if has_commit {
            owner.append_commit(&mut model, &create_key(0), 2);
            owner.archive_tail().await;
        }
        let claimed_version = store.read_object(&path).await;
        write_object(&store, &path, Some(released_version.clone())).await;

        let archive = cluster.create_archive();
        assert_eq!(archive.read_checked_partition_manifest(ROOT_PARTITION).await.is_err(), has_commit);
        let own = ClaimReservation { log_id: LogId(9), ..reservation };
        let reserve_claim = async |ended| match rival.archive.reserve_claim(&rival.known, own, ended).await {
            Err(UpdateError::Archive(error)) => panic!("{error}"),
            Err(UpdateError::Rejected(rejection)) => Some(rejection),
            Ok(()) => None,
        };
        assert_eq!(reserve_claim(None).await, Some(ReservationRejection::Held(reservation)));
        assert_eq!(
            reserve_claim(Some(reservation)).await,
            has_commit.then_some(ReservationRejection::StaleManifest)
        );
        if has_commit {
            assert_repair_is_refused(&archive, &path, &released_version, "earlier than the recorded version")
                .await;
            archive.repair_manifest(path.as_ref(), claimed_version).await.unwrap();
            archive.read_checked_partition_manifest(ROOT_PARTITION).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_previous_owner_cannot_confirm_its_claim_after_the_rollback_of_a_move() {
    for is_record_raised in [false, true] {
        let cluster = TestCluster::new(FaultyStore::new(1), Default::default(), 1);
        let owner = cluster.start_first_host(1).await;
        let successor = Claimant::read_manifest(&cluster).await;
        owner.archive.confirm_latest_claim(&successor.known).await.unwrap();
        let reservation = ClaimReservation {
            epoch: successor.known.epoch.next(),
            log_id: LogId(9),
            first_batch: BatchIndex(1),
        };
        successor.archive.reserve_claim(&successor.known, reservation, None).await.unwrap();
        if is_record_raised {
            let claimed = successor.claim_partition(LogId(9)).await.unwrap();
            successor.archive.raise_epoch_record(&claimed).await.unwrap();
        }
        assert!(owner.archive.confirm_latest_claim(&successor.known).await.unwrap_err().is_damage());
    }
}
