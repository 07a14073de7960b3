//! An entity that rewrites its whole database at a fixed rate, and checks what the archive restores.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pindb_protocol::page_delta::DeltaBuilder;
use pindb_protocol::partition_manifest::{PartitionChange, PartitionManifest};
use pindb_protocol::{
    AppendRefusal, BatchIndex, CommitLog, EntityKey, EntityMetadata, Epoch, LogManifest, LogRecord,
    PAGE_BYTES, PartitionId, PartitionSource, PlacementGroup, RestoredPages, Sequence,
};
use pindb_replication::HostLog;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::test_cluster::{TestCluster, TestNode};

const PARTITION: PartitionId =
    PartitionId { group: PlacementGroup::DEFAULT, first_hash: 0, last_hash: u64::MAX };

#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub confirmed_count: u64,
    pub backlog_refusal_count: u64,
    pub quorum_refusal_count: u64,
    /// In virtual time.
    pub max_latency: Duration,
}

pub struct TestEntity {
    key: EntityKey,
    commit_bytes: usize,
    statistics: Mutex<Statistics>,
}

impl TestEntity {
    /// Writes until `node` crashes or `log` ends.
    pub fn start(
        node: &TestNode,
        log: &Arc<HostLog>,
        name: &str,
        commit_bytes: usize,
        interval_ms: u64,
    ) -> Arc<Self> {
        let entity = Arc::new(Self {
            key: EntityKey::new("Flight", name).unwrap(),
            commit_bytes,
            statistics: Mutex::default(),
        });
        node.context
            .tasks
            .spawn(entity.clone().write_records(log.clone(), Duration::from_millis(interval_ms)));
        entity
    }

    pub fn get_statistics(&self) -> Statistics {
        *self.statistics.lock()
    }

    fn create_image(&self, sequence: Sequence) -> Vec<u8> {
        let mut image = vec![0; self.commit_bytes.next_multiple_of(PAGE_BYTES)];
        SmallRng::seed_from_u64(self.key.partition_hash() ^ sequence.0)
            .fill_bytes(&mut image[..self.commit_bytes]);
        image
    }

    fn create_record(&self, sequence: Sequence) -> LogRecord {
        let mut builder = DeltaBuilder::default();
        let mut metadata = EntityMetadata { sequence, ..EntityMetadata::default() };
        for page in self.create_image(sequence).as_chunks().0 {
            metadata.checksum ^= builder.add_page(metadata.page_count, None, page);
            metadata.page_count += 1;
        }
        LogRecord {
            key: self.key.clone(),
            partition: PARTITION,
            epoch: Epoch(1),
            metadata,
            deltas: builder.finish(),
        }
    }

    async fn write_records(self: Arc<Self>, log: Arc<HostLog>, interval: Duration) {
        let mut record = self.create_record(Sequence(1));
        loop {
            let (entity, sequence, start_time) = (self.clone(), record.metadata.sequence, Instant::now());
            let on_confirmed = Box::new(move |result: Result<_, _>| {
                if result.is_ok() {
                    let mut statistics = entity.statistics.lock();
                    statistics.confirmed_count += 1;
                    assert_eq!(statistics.confirmed_count, sequence.0, "confirmations are out of order");
                    statistics.max_latency = statistics.max_latency.max(start_time.elapsed());
                }
            });
            match log.try_append(record.clone(), Default::default(), on_confirmed) {
                Ok(_) => record = self.create_record(sequence.next()),
                Err(AppendRefusal::Backlog { .. }) => self.statistics.lock().backlog_refusal_count += 1,
                Err(AppendRefusal::NoQuorum) => self.statistics.lock().quorum_refusal_count += 1,
                Err(AppendRefusal::Ended(_)) => return,
                Err(refusal) => panic!("{refusal}"),
            }
            tokio::time::sleep(interval).await;
        }
    }

    /// Asserts that the closed log holds every confirmed write (P1, P4).
    pub async fn assert_restored(&self, cluster: &TestCluster, log: &LogManifest) {
        let claim = PartitionChange::Claim {
            previous_epoch: Epoch(0),
            previous_log_end: None,
            node_id: log.writer.node_id.clone(),
            log_id: log.log_id,
            first_batch: BatchIndex(1),
            key_lifetime: None,
        };
        let manifest = claim.apply(&PartitionManifest::new(PARTITION)).unwrap();
        let source = cluster
            .get_observer()
            .archive
            .open_partition(&manifest, std::slice::from_ref(log))
            .await
            .unwrap();
        let restored = source.restore_entity(&self.key).await.unwrap();
        let (sequence, confirmed_count) = (restored.metadata.sequence, self.get_statistics().confirmed_count);
        assert!(
            (1..=sequence.0).contains(&confirmed_count),
            "restored {sequence} of {confirmed_count} writes"
        );
        assert!(
            matches!(restored.pages, RestoredPages::Complete(image) if image == self.create_image(sequence))
        );
    }
}
