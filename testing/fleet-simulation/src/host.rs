//! A stand-in for the entity runtime, which checks ownership and durability at each claim.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::{
    CommitLog, CpuLoad, CpuUsage, EntityKey, EntityMetadata, Epoch, LogEnded, LogId, LogRecord,
    OwnedPartition, PartitionHost, PartitionId, PartitionLoad, PlacementGroup, RequestRates, Sequence,
};
use tokio::sync::RwLock;
use tokio::time::Instant;

const CORE_COUNT: f64 = 2.0;
const CALL_CORE_SECONDS: f64 = 500e-6;

pub(crate) struct EntityState {
    pub key: EntityKey,
    pub calls_per_second: f64,
    /// Whether optional moves skip the entity's partition.
    pub has_long_call: bool,
    /// The number of optional moves that the long call has prevented.
    pub skip_count: usize,
    /// The index of the node that serves the entity.
    pub owner: Option<usize>,
    acknowledged_sequence: Sequence,
    appended_sequence: Sequence,
    epoch: Epoch,
    log: Option<Arc<dyn CommitLog>>,
}

/// A host began to serve a partition whose owner had crashed.
#[derive(Clone, Copy, Debug)]
pub struct Takeover {
    pub partition: PartitionId,
    pub host_index: usize,
    pub time: Instant,
}

/// The true state of every entity, which all hosts share.
#[derive(Default)]
pub(crate) struct EntityRegistry {
    pub entities: BTreeMap<(PlacementGroup, u64), EntityState>,
    pub acknowledged_write_count: u64,
    pub opened_partition_count: usize,
    pub takeovers: Vec<Takeover>,
    /// The fraction of all calls that hosts report as creations of entities.
    pub creation_fraction: f64,
    /// The partitions whose owner has crashed, until they are served again.
    lost_partitions: BTreeSet<PartitionId>,
}

impl EntityRegistry {
    pub fn add_entity(&mut self, key: EntityKey) {
        let position = (key.placement_group(), key.partition_hash());
        let entity = EntityState {
            key,
            calls_per_second: 0.0,
            has_long_call: false,
            skip_count: 0,
            owner: None,
            acknowledged_sequence: Sequence(0),
            appended_sequence: Sequence(0),
            epoch: Epoch(0),
            log: None,
        };
        self.entities.insert(position, entity);
    }

    pub fn get_entity(&mut self, key: &EntityKey) -> &mut EntityState {
        self.entities.get_mut(&(key.placement_group(), key.partition_hash())).expect("the key is registered")
    }

    fn iter_partition(&mut self, partition: PartitionId) -> impl Iterator<Item = &mut EntityState> {
        let range = (partition.group, partition.first_hash)..=(partition.group, partition.last_hash);
        self.entities.range_mut(range).map(|(_, entity)| entity)
    }
}

struct OpenPartition {
    owned: OwnedPartition,
    /// Each unconfirmed record holds a read guard.
    unconfirmed_records: Arc<RwLock<()>>,
}

pub(crate) struct SimulatedHost {
    index: usize,
    registry: Arc<Mutex<EntityRegistry>>,
    partitions: Mutex<BTreeMap<PartitionId, OpenPartition>>,
    /// The fraction of the cores that is lost, as to a hypervisor.
    pub stolen_fraction: Mutex<f64>,
}

impl SimulatedHost {
    pub fn new(index: usize, registry: Arc<Mutex<EntityRegistry>>) -> Self {
        Self { index, registry, partitions: Mutex::default(), stolen_fraction: Mutex::default() }
    }

    /// Appends a record to an entity that `random` selects, if the selected partition has one.
    pub fn write_entity(&self, random: u64) {
        let partitions = self.partitions.lock();
        let Some(open) = partitions.values().nth(random as usize % partitions.len().max(1)) else { return };
        let OwnedPartition { partition, epoch, ref log, .. } = open.owned;
        let mut registry = self.registry.lock();
        let entity =
            registry.iter_partition(partition).min_by_key(|entity| entity.key.partition_hash() ^ random);
        let Some(entity) = entity else { return };
        let (key, sequence) = (entity.key.clone(), entity.appended_sequence.next());
        let metadata = EntityMetadata { sequence, ..EntityMetadata::default() };
        let record = LogRecord { key: key.clone(), partition, epoch, metadata, deltas: Default::default() };
        let (shared_registry, guard) =
            (self.registry.clone(), open.unconfirmed_records.clone().try_read_owned());
        let on_confirmed = move |result: Result<(), LogEnded>| {
            if result.is_ok() {
                let mut registry = shared_registry.lock();
                registry.acknowledged_write_count += 1;
                let entity = registry.get_entity(&key);
                assert_eq!(entity.epoch, epoch, "a superseded owner acknowledged a write to {key}");
                entity.acknowledged_sequence = sequence;
            }
            drop(guard);
        };
        if log.try_append(record, Default::default(), Box::new(on_confirmed)).is_ok() && entity.epoch == epoch
        {
            entity.appended_sequence = sequence;
        }
    }

    fn count_available_cores(&self) -> f64 {
        CORE_COUNT * (1.0 - *self.stolen_fraction.lock())
    }

    fn sum_call_rates(&self) -> f64 {
        let (partitions, mut registry) = (self.partitions.lock(), self.registry.lock());
        let sum_rates = |&partition| {
            registry.iter_partition(partition).map(|entity| entity.calls_per_second).sum::<f64>()
        };
        partitions.keys().map(sum_rates).sum()
    }

    fn clear_owner(&self, partition: PartitionId) {
        for entity in self.registry.lock().iter_partition(partition) {
            if entity.owner == Some(self.index) {
                (entity.owner, entity.log) = (None, None);
            }
        }
    }

    pub fn crash(&self) {
        for partition in std::mem::take(&mut *self.partitions.lock()).into_keys() {
            self.registry.lock().lost_partitions.insert(partition);
            self.clear_owner(partition);
        }
    }
}

impl PartitionHost for SimulatedHost {
    fn open_partition(&self, owned: OwnedPartition) {
        let mut registry = self.registry.lock();
        registry.opened_partition_count += 1;
        if registry.lost_partitions.remove(&owned.partition) {
            registry.takeovers.push(Takeover {
                partition: owned.partition,
                host_index: self.index,
                time: Instant::now(),
            });
        }
        for entity in registry.iter_partition(owned.partition) {
            let key = &entity.key;
            let sequence = owned.source.get_metadata(key).unwrap_or_default().sequence;
            assert!(sequence >= entity.acknowledged_sequence, "{key} lost an acknowledged write");
            assert!(owned.epoch > entity.epoch, "the epoch of {key} did not rise");
            assert!(!entity.log.as_ref().is_some_and(|log| log.has_lease(None)), "{key} has two owners");
            (entity.appended_sequence, entity.epoch) = (sequence, owned.epoch);
            (entity.owner, entity.log) = (Some(self.index), Some(owned.log.clone()));
        }
        drop(registry);
        self.partitions
            .lock()
            .insert(owned.partition, OpenPartition { owned, unconfirmed_records: Arc::default() });
    }

    fn wait_before_move(&self, partition: PartitionId) -> BoxFuture<'static, bool> {
        let mut registry = self.registry.lock();
        let blocking_entity = registry.iter_partition(partition).find(|entity| entity.has_long_call);
        let has_long_call = blocking_entity.map(|entity| entity.skip_count += 1).is_some();
        std::future::ready(!has_long_call).boxed()
    }

    fn close_partition(&self, partition: PartitionId) -> BoxFuture<'static, Result<(), LogEnded>> {
        let open = self.partitions.lock().remove(&partition).expect("only an open partition is closed");
        self.clear_owner(partition);
        open.unconfirmed_records.write_owned().map(|_| Ok(())).boxed()
    }

    fn discard_partitions(&self, log_id: LogId) {
        let mut partitions = self.partitions.lock();
        for (partition, _) in partitions.extract_if(.., |_, open| open.owned.log.log_id() == log_id) {
            self.clear_owner(partition);
        }
    }

    fn get_partition_loads(&self) -> Vec<PartitionLoad> {
        let build_load = |&partition: &PartitionId| {
            let mut registry = self.registry.lock();
            let busy = registry.iter_partition(partition).filter(|entity| entity.calls_per_second > 0.0);
            let hot_entities: Vec<_> =
                busy.map(|entity| (entity.key.clone(), entity.calls_per_second)).collect();
            let calls_per_second = hot_entities.iter().map(|(_, rate)| rate).sum();
            PartitionLoad { partition, calls_per_second, hot_entities }
        };
        self.partitions.lock().keys().map(build_load).collect()
    }

    fn get_cpu_usage(&self) -> CpuUsage {
        let idle_cores = self.get_cpu_load().idle_cores;
        CpuUsage { busy_cores: CORE_COUNT - idle_cores, idle_cores }
    }

    fn get_cpu_load(&self) -> CpuLoad {
        let available_cores = self.count_available_cores();
        let process_cores = available_cores.min(self.sum_call_rates() * CALL_CORE_SECONDS);
        let idle_cores = available_cores - process_cores;
        CpuLoad { core_count: CORE_COUNT, idle_cores, obtainable_cores: idle_cores, process_cores }
    }

    fn get_request_rates(&self) -> RequestRates {
        let (offered_rate, max_rate) =
            (self.sum_call_rates(), self.count_available_cores() / CALL_CORE_SECONDS);
        RequestRates {
            creations_per_second: offered_rate.min(max_rate) * self.registry.lock().creation_fraction,
            refusals_per_second: (offered_rate - max_rate).max(0.0).floor(),
        }
    }
}
