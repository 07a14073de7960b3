//! A host without relays or SQLite, which drives the archive as replication and the cluster do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStore;
use parking_lot::Mutex;
use pindb_archive::{Archive, ArchiveConfig, PartitionArchive};
use pindb_executor::{Environment, TaskScope};
use pindb_protocol::partition_manifest::{Ownership, PartitionChange, PartitionManifest};
use pindb_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;

use crate::model::{Commit, Model};

pub const ROOT_PARTITION: PartitionId =
    PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX };
/// More pages than are restored at once.
pub const LARGE_PAGE_COUNT: usize = 2200;

pub struct TestEnvironment {
    start_time: Instant,
    random: Mutex<StdRng>,
}

impl Environment for TestEnvironment {
    fn get_monotonic_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn get_wall_time_ms(&self) -> u64 {
        1_800_000_000_000 + self.start_time.elapsed().as_millis() as u64
    }

    fn generate_random(&self) -> u64 {
        self.random.lock().random()
    }
}

/// Thresholds so low that every kind of maintenance runs within seconds.
pub fn create_eager_config(retention_seconds: u64) -> ArchiveConfig {
    ArchiveConfig {
        retention_seconds,
        garbage_collection_interval_seconds: 2,
        checkpoint_replay_kib: 24,
        checkpoint_age_seconds: 8,
        merge_segment_count: 2,
        ..ArchiveConfig::default()
    }
}

/// Makes all but `max_active_entities` dormant within seconds, in blocks of one or two entities.
pub fn enable_eager_demotion(config: ArchiveConfig, max_active_entities: u64) -> ArchiveConfig {
    ArchiveConfig { max_active_entities, min_demoted_names: 1, dormant_block_bytes: 60, ..config }
}

pub async fn collect_entities(batches: EntityBatches) -> Vec<(EntityKey, EntityMetadata)> {
    batches.try_concat().await.unwrap()
}

pub async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

/// What the hosts of one test share.
pub struct TestCluster {
    store: Arc<dyn ObjectStore>,
    config: ArchiveConfig,
    pub environment: Arc<TestEnvironment>,
    pub version: Arc<Mutex<ProtocolVersion>>,
}

impl TestCluster {
    pub fn new(store: Arc<dyn ObjectStore>, config: ArchiveConfig, seed: u64) -> Self {
        let environment =
            TestEnvironment { start_time: Instant::now(), random: Mutex::new(StdRng::seed_from_u64(seed)) };
        Self {
            store,
            config,
            environment: Arc::new(environment),
            version: Arc::new(ProtocolVersion::CURRENT.into()),
        }
    }

    pub fn create_archive(&self) -> Archive {
        self.create_archive_in(TaskScope::new_single_threaded())
    }

    pub fn create_archive_in(&self, tasks: TaskScope) -> Archive {
        let archive = Archive::new(self.store.clone(), self.config.clone(), self.environment.clone(), tasks);
        let version = self.version.clone();
        archive.follow_cluster_version(move || *version.lock());
        archive
    }

    pub async fn start_host(&self) -> Host {
        let tasks = TaskScope::new_single_threaded();
        let (archive, log_id) =
            (self.create_archive_in(tasks.clone()), LogId(self.environment.generate_random()));
        archive.enable_version_records();
        let writer = NodeInstance { node_id: "host".into(), boot_id: BootId(1) };
        archive.create_log_manifest(LogManifest::new(log_id, writer, Vec::new(), 750)).await.unwrap();
        Host {
            archive,
            tasks,
            log_id,
            environment: self.environment.clone(),
            last_batch: BatchIndex(0),
            tail: Vec::new(),
            incomplete_commits: BTreeMap::new(),
            partitions: BTreeMap::new(),
        }
    }

    /// Starts a host that owns `partition_count` new partitions. The count must be a power of two.
    pub async fn start_first_host(&self, partition_count: u64) -> Host {
        let mut host = self.start_host().await;
        let last_offset = u64::MAX / partition_count;
        for first_hash in (0..partition_count).map(|index| index * last_offset + index) {
            let partition = PartitionId { first_hash, last_hash: first_hash + last_offset, ..ROOT_PARTITION };
            host.archive.create_partition_manifest(PartitionManifest::new(partition)).await.unwrap();
            host.claim_partition(partition, Epoch(0), None).await;
        }
        host
    }

    /// Stops `host`, closes its log with its whole tail, and claims its partitions on a new host.
    pub async fn fail_over(&self, host: Host) -> Host {
        let (log_id, end_index, tail) = (host.log_id, host.last_batch, host.tail.clone());
        let partitions: Vec<_> =
            host.partitions.iter().map(|(&partition, owned)| (partition, owned.0)).collect();
        drop(host);
        let mut successor = self.start_host().await;
        let mut segments = Vec::new();
        if !tail.is_empty() {
            segments.push(successor.archive.upload_segment(log_id, &tail).await.unwrap());
        }
        let change = LogChange::Close { generation: Generation(1), segments, end_index };
        successor.archive.change_log_manifest(log_id, change).await.unwrap();
        for (partition, epoch) in partitions {
            successor.claim_partition(partition, epoch, Some(end_index)).await;
        }
        successor
    }
}

pub struct Host {
    pub archive: Archive,
    pub log_id: LogId,
    pub tail: Vec<Batch>,
    /// Each commit with the number of its bytes that are in the log.
    pub incomplete_commits: BTreeMap<EntityKey, (Commit, usize)>,
    pub partitions: BTreeMap<PartitionId, (Epoch, Arc<PartitionArchive>)>,
    tasks: TaskScope,
    environment: Arc<TestEnvironment>,
    last_batch: BatchIndex,
}

impl Drop for Host {
    fn drop(&mut self) {
        self.tasks.cancel();
    }
}

impl Host {
    pub async fn claim_partition(
        &mut self,
        partition: PartitionId,
        previous_epoch: Epoch,
        previous_log_end: Option<BatchIndex>,
    ) {
        let (log_id, first_batch) = (self.log_id, self.archive.get_archived_index(self.log_id).next());
        let claim = PartitionChange::Claim {
            previous_epoch,
            previous_log_end,
            node_id: "host".into(),
            log_id,
            first_batch,
            key_lifetime: None,
        };
        let manifest = self.archive.change_partition_manifest(partition, claim).await.unwrap();
        let source = self.archive.open_partition(&manifest, &[]).await.unwrap();
        self.partitions.insert(partition, (manifest.epoch, source));
    }

    /// Releases `partition`, or splits it in half, and returns the manifests to claim.
    pub async fn release_partition(
        &mut self,
        model: &mut Model,
        partition: PartitionId,
        is_split: bool,
    ) -> Vec<PartitionManifest> {
        for key in
            Vec::from_iter(self.incomplete_commits.keys().filter(|key| partition.contains(key)).cloned())
        {
            self.append_fragment(model, &key, usize::MAX);
        }
        self.archive_tail().await;
        let (epoch, _source) = self.partitions.remove(&partition).unwrap();
        let (last_batch, split_hashes) =
            (self.last_batch, vec![partition.first_hash.midpoint(partition.last_hash) + 1]);
        let change = if is_split {
            PartitionChange::Split { epoch, last_batch, split_hashes }
        } else {
            PartitionChange::Release { epoch, last_batch }
        };
        let manifest = self.archive.change_partition_manifest(partition, change).await.unwrap();
        let Ownership::Split { children } = manifest.ownership else { return vec![manifest] };
        for child in &children {
            self.archive.create_partition_manifest(child.clone()).await.unwrap();
        }
        children
    }

    pub fn find_source(&self, key: &EntityKey) -> Option<&Arc<PartitionArchive>> {
        self.partitions.iter().find(|(partition, _)| partition.contains(key)).map(|(_, owned)| &owned.1)
    }

    pub async fn restore_entity(&self, key: &EntityKey) -> Result<RestoredEntity, RestoreError> {
        self.find_source(key).unwrap().restore_entity(key).await
    }

    pub fn start_commit(&mut self, model: &mut Model, key: &EntityKey, page_count: usize) {
        let commit = model.generate_commit(key, page_count, self.environment.get_wall_time_ms());
        assert!(self.incomplete_commits.insert(key.clone(), (commit, 0)).is_none());
    }

    /// Appends up to `max_bytes` of `key`'s started commit. Its last fragment applies it to `model`.
    pub fn append_fragment(&mut self, model: &mut Model, key: &EntityKey, max_bytes: usize) {
        let (commit, offset) = self.incomplete_commits.remove(key).unwrap();
        let (&partition, &(epoch, _)) =
            self.partitions.iter().find(|(partition, _)| partition.contains(key)).unwrap();
        let record = LogRecord {
            key: key.clone(),
            partition,
            epoch,
            metadata: commit.metadata,
            deltas: commit.deltas.clone(),
        };
        let end = record.deltas.len().min(offset.saturating_add(max_bytes));
        let mut builder = BatchBuilder::default();
        builder.push_fragment(&record, offset..end);
        self.last_batch = self.last_batch.next();
        self.tail.push(builder.finish_batch(self.last_batch));
        if end == record.deltas.len() {
            model.apply_commit(commit);
        } else {
            self.incomplete_commits.insert(key.clone(), (commit, end));
        }
    }

    pub fn append_commit(&mut self, model: &mut Model, key: &EntityKey, page_count: usize) {
        self.start_commit(model, key, page_count);
        self.append_fragment(model, key, usize::MAX);
    }

    pub async fn archive_tail(&mut self) {
        if !self.tail.is_empty() {
            let segment =
                self.archive.upload_segment(self.log_id, &std::mem::take(&mut self.tail)).await.unwrap();
            self.archive
                .change_log_manifest(self.log_id, LogChange::AddSegments(vec![segment]))
                .await
                .unwrap();
        }
    }

    /// Checks that the host's partitions hold exactly the model's entities.
    pub async fn assert_contents(&self, model: &Model) {
        for (partition, (_, source)) in &self.partitions {
            let keys = Vec::from_iter(model.entities.keys().filter(|key| partition.contains(key)));
            let _pins = Vec::from_iter(keys.iter().map(|key| source.pin_entity(&key.to_entity())));
            let mut entities: Vec<_> =
                source.prefetch_entities(Arc::new(|_| true)).try_collect().await.unwrap();
            if !source.get_manifest().checkpoint.dormant_layers.is_empty() {
                let active_keys = BTreeSet::from_iter(entities.iter().map(|entity| entity.key.clone()));
                let restores = keys
                    .iter()
                    .filter(|key| !active_keys.contains(key))
                    .map(|key| source.restore_entity(key));
                entities.extend(futures::future::try_join_all(restores).await.unwrap());
            }
            entities.sort_by(|left, right| left.key.cmp(&right.key));
            // A cleared key store may have been forgotten.
            let is_cleared = |key: &EntityKey| key.is_key_store() && model.entities[key].pages.is_empty();
            entities.retain(|entity| !is_cleared(&entity.key) || entity.metadata.page_count > 0);
            let expected_keys =
                model.entities.keys().filter(|key| partition.contains(key) && !is_cleared(key));
            assert!(entities.iter().map(|entity| &entity.key).eq(expected_keys), "keys of {partition}");
            for entity in entities {
                assert_eq!(source.get_metadata(&entity.key), Some(entity.metadata));
                model.assert_current(&entity).await;
            }
            let commits = keys.iter().filter(|key| !key.is_key_store());
            let mut expected = Vec::from_iter(
                commits.map(|&key| (key.clone(), *model.entities[key].history.last().unwrap())),
            );
            let mut due = collect_entities(source.stream_due_entities(0..u64::MAX)).await;
            due.sort_by(|left, right| left.0.cmp(&right.0));
            due.dedup();
            due.retain(|entity| entity.1.exists());
            expected.retain(|entity| entity.1.exists());
            assert!(
                due.iter().eq(expected.iter().filter(|entity| entity.1.alarm_time_ms.is_some())),
                "alarms of {partition}"
            );
            let mut listed = collect_entities(source.stream_key_range(Bound::Unbounded)).await;
            listed.retain(|entity| entity.1.exists());
            assert_eq!(listed, expected, "listing of {partition}");
        }
    }
}
