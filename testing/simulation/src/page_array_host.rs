//! A [`PartitionHost`] that follows R1 and R6 as the entity runtime does, without SQLite.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use pindb_protocol::{
    AppendRefusal, ConfirmCallback, EntityKey, EntityPin, Epoch, LogEnded, LogId, LogRecord, MetadataFormat,
    OwnedPartition, PartitionHost, PartitionId, PartitionLoad, RestoreError, RestoredEntity, Sequence,
};
use pindb_transport::NodeContext;

use crate::checkers::Version;
use crate::database::Database;
use crate::host::SimulatedHost;
use crate::{CallError, Operation, Settings, Simulator};

type Confirmation = Shared<oneshot::Receiver<Result<(), LogEnded>>>;

fn create_confirmation() -> (ConfirmCallback, Confirmation) {
    let (sender, receiver) = oneshot::channel();
    (Box::new(|result| _ = sender.send(result)), receiver.shared())
}

async fn wait_for_confirmations(
    confirmations: impl IntoIterator<Item = Confirmation>,
) -> Result<(), LogEnded> {
    for confirmation in confirmations {
        confirmation.await.unwrap_or(Err(LogEnded))?;
    }
    Ok(())
}

struct CachedEntity {
    database: Database,
    last_commit: Option<Confirmation>,
    _pin: EntityPin,
}

struct HostedPartition {
    owned: OwnedPartition,
    /// `None` once the partition is given up.
    entities: Mutex<Option<BTreeMap<EntityKey, CachedEntity>>>,
    /// The database size after each commit of this epoch.
    page_counts: Mutex<Vec<(EntityKey, Sequence, u32)>>,
}

impl HostedPartition {
    fn was_truncated(&self, key: &EntityKey, restored_sequence: Sequence, page_index: u32) -> bool {
        self.page_counts.lock().iter().any(|(written_key, sequence, page_count)| {
            written_key == key && *sequence > restored_sequence && *page_count <= page_index
        })
    }

    fn is_archived(&self, key: &EntityKey, database: &Database) -> bool {
        self.owned.source.get_metadata(key).unwrap_or_default().sequence == database.metadata.sequence
    }
}

pub(crate) struct PageArrayHost {
    simulator: Arc<Simulator>,
    settings: Arc<Settings>,
    context: NodeContext,
    random: Mutex<Rng>,
    partitions: Mutex<BTreeMap<PartitionId, Arc<HostedPartition>>>,
}

impl PageArrayHost {
    pub fn new(simulator: Arc<Simulator>, settings: Arc<Settings>, context: NodeContext) -> Self {
        Self {
            random: Mutex::new(simulator.fork_random()),
            simulator,
            settings,
            context,
            partitions: Mutex::default(),
        }
    }

    fn find_partition(&self, key: &EntityKey) -> Option<Arc<HostedPartition>> {
        self.partitions.lock().values().find(|partition| partition.owned.partition.contains(key)).cloned()
    }

    async fn run_operation(
        &self,
        key: &EntityKey,
        operation: Operation,
    ) -> Result<(Epoch, Version), CallError> {
        let partition = self.find_partition(key).ok_or(CallError::NotOwner)?;
        self.evict_at_random(&partition, key);
        let mut throttle_delay = std::time::Duration::ZERO;
        let (version, last_commit) = loop {
            if let Some(entity) = partition.entities.lock().as_mut().ok_or(CallError::NotOwner)?.get_mut(key)
            {
                if let Operation::Write { byte_count } = operation {
                    throttle_delay = self
                        .commit_write(&partition.owned, key, entity, byte_count)
                        .map_err(CallError::Refused)?;
                    let metadata = entity.database.metadata;
                    partition.page_counts.lock().push((key.clone(), metadata.sequence, metadata.page_count));
                }
                break (entity.database.version, entity.last_commit.clone());
            }
            let source = &partition.owned.source;
            let _pin = source.pin_entity(key);
            let result = match source.restore_cached_entity(key) {
                Some(result) => result,
                None => source.restore_entity(key).await,
            };
            install_entity(&self.simulator, &partition, result).await?;
        };
        wait_for_confirmations(last_commit).await.map_err(|_| CallError::Unknown)?;
        let log = &partition.owned.log;
        match operation {
            Operation::Write { .. } => {
                self.simulator.check_confirmation(log.log_id(), key, version.sequence);
                if !throttle_delay.is_zero() {
                    self.simulator.increment_counter("throttled_writes");
                    tokio::time::sleep(throttle_delay).await;
                }
                return Ok((partition.owned.epoch, version));
            }
            Operation::LeaseRead { sender_time_ms } if log.has_lease(sender_time_ms) => {}
            Operation::LeaseRead { .. } | Operation::QuorumRead | Operation::ReadOnlyCall => {
                let (callback, confirmation) = create_confirmation();
                log.confirm_quorum(callback);
                wait_for_confirmations([confirmation]).await.map_err(|_| CallError::NotOwner)?;
            }
        }
        partition
            .entities
            .lock()
            .as_ref()
            .map(|_| (partition.owned.epoch, version))
            .ok_or(CallError::NotOwner)
    }

    fn evict_at_random(&self, partition: &HostedPartition, key: &EntityKey) {
        if self.random.lock().f64() < self.settings.eviction_fraction
            && let Some(entities) = partition.entities.lock().as_mut()
            && entities.get(key).is_some_and(|entity| partition.is_archived(key, &entity.database))
        {
            entities.remove(key);
        }
    }

    fn commit_write(
        &self,
        owned: &OwnedPartition,
        key: &EntityKey,
        entity: &mut CachedEntity,
        byte_count: usize,
    ) -> Result<std::time::Duration, AppendRefusal> {
        let time_ms = self.context.environment.get_wall_time_ms();
        // The commits before an upgrade stand for the data of any earlier release.
        let is_upgraded = self.context.network.accepted_peers().get_cluster_version()
            == pindb_protocol::ProtocolVersion::CURRENT;
        let format = if is_upgraded { MetadataFormat::V2 } else { MetadataFormat::V1 };
        let (database, deltas) =
            entity.database.prepare_write(&mut self.random.lock(), byte_count, time_ms, format);
        let OwnedPartition { partition, epoch, .. } = *owned;
        // Two commits in eight linger, for 2 and 8 ms.
        let queue_time_ms = [16, 64].get(database.metadata.checksum as usize % 8).copied().unwrap_or(0);
        let (callback, confirmation) = create_confirmation();
        let throttle_delay = owned.log.try_append(
            LogRecord { key: key.clone(), partition, epoch, metadata: database.metadata, deltas },
            Duration::from_millis(queue_time_ms),
            callback,
        )?;
        let mut histories = self.simulator.histories.lock();
        histories.entry(key.clone()).or_default().record_write(entity.database.version, database.version);
        (entity.database, entity.last_commit) = (database, Some(confirmation));
        Ok(throttle_delay)
    }
}

/// Checks a restored entity, and caches it unless it has changed since the restore began.
async fn install_entity(
    simulator: &Simulator,
    partition: &HostedPartition,
    result: Result<RestoredEntity, RestoreError>,
) -> Result<(), CallError> {
    let owned = &partition.owned;
    let check_error = |error| {
        // The objects of a superseded owner's view may have been collected.
        if matches!(error, RestoreError::Corrupt(_))
            && simulator.objects.lock().is_current_owner(owned.partition, owned.epoch)
        {
            simulator.report_violation(format!(
                "P4: partition {} at epoch {}: {error}",
                owned.partition, owned.epoch
            ));
        }
        CallError::RestoreFailed
    };
    let restored = result.map_err(check_error)?;
    let key = restored.key.clone();
    let pin = owned.source.pin_entity(&key);
    let is_current = |sequence| {
        partition.entities.lock().as_ref().is_some_and(|entities| !entities.contains_key(&key))
            && !owned.source.is_dormant(&key)
            && owned.source.get_metadata(&key).unwrap_or_default().sequence == sequence
    };
    // Pages that are read on demand may come from a later sequence, if the entity is written meanwhile.
    let is_complete = matches!(restored.pages, pindb_protocol::RestoredPages::Complete(_));
    let sequence = restored.metadata.sequence;
    let database = match Database::load(restored).await {
        // A caller may not ask for a page that it has truncated since the restore.
        Err((page_index, _)) if partition.was_truncated(&key, sequence, page_index) => return Ok(()),
        result => result.map_err(|(_, error)| check_error(error))?,
    };
    let is_current = is_current(sequence);
    if !is_complete && !is_current {
        return Ok(());
    }
    simulator.increment_counter("restores");
    simulator.check_history(&key, |history| history.check_restore(owned.epoch.0, database.version));
    if is_current && let Some(entities) = partition.entities.lock().as_mut() {
        entities.insert(key, CachedEntity { database, last_commit: None, _pin: pin });
    }
    Ok(())
}

impl SimulatedHost for PageArrayHost {
    fn find_owned_partition(&self, predicate: &dyn Fn(&OwnedPartition) -> bool) -> Option<OwnedPartition> {
        self.partitions
            .lock()
            .values()
            .map(|partition| &partition.owned)
            .find(|owned| predicate(owned))
            .cloned()
    }

    fn execute_call<'a>(
        &'a self,
        key: &'a EntityKey,
        operation: Operation,
    ) -> BoxFuture<'a, Result<(Epoch, Version), CallError>> {
        self.run_operation(key, operation).boxed()
    }
}

impl PartitionHost for PageArrayHost {
    fn open_partition(&self, owned: OwnedPartition) {
        let partition = Arc::new(HostedPartition {
            owned,
            entities: Mutex::new(Some(BTreeMap::new())),
            page_counts: Mutex::default(),
        });
        let mut partitions = self.partitions.lock();
        assert!(
            !partitions.keys().any(|other| other.overlaps(&partition.owned.partition)),
            "a range is opened twice"
        );
        partitions.insert(partition.owned.partition, partition.clone());
        if self.random.lock().bool() {
            let simulator = self.simulator.clone();
            self.context.tasks.spawn(async move {
                let mut results = partition.owned.source.prefetch_entities(Arc::new(|_| true));
                while let Some(result) = results.next().await {
                    let _ = install_entity(&simulator, &partition, result).await;
                }
            });
        }
    }

    fn close_partition(&self, partition: PartitionId) -> BoxFuture<'static, Result<(), LogEnded>> {
        let entities =
            self.partitions.lock().remove(&partition).and_then(|partition| partition.entities.lock().take());
        let Some(entities) = entities else { return std::future::ready(Err(LogEnded)).boxed() };
        wait_for_confirmations(
            entities.into_values().filter_map(|entity| entity.last_commit).collect::<Vec<_>>(),
        )
        .boxed()
    }

    fn discard_partitions(&self, log_id: LogId) {
        let mut partitions = self.partitions.lock();
        for (_, partition) in partitions.extract_if(.., |_, partition| partition.owned.log.log_id() == log_id)
        {
            partition.entities.lock().take();
        }
    }

    fn get_partition_loads(&self) -> Vec<PartitionLoad> {
        let Settings { hot_entity_count, busy_entity_count, ref cluster, .. } = *self.settings;
        let rates = Vec::from_iter((0..hot_entity_count.max(busy_entity_count)).map(|index| {
            let factor = if index < hot_entity_count { 2.0 } else { 0.1 };
            (self.settings.create_key(index), factor * cluster.hot_entity_calls_per_second)
        }));
        let describe_load = |&partition: &PartitionId| {
            let hot_entities =
                Vec::from_iter(rates.iter().filter(|(key, _)| partition.contains(key)).cloned());
            let calls_per_second = hot_entities.iter().fold(0.0, |sum, (_, rate)| sum + rate);
            PartitionLoad { partition, calls_per_second, hot_entities }
        };
        self.partitions.lock().keys().map(describe_load).collect()
    }
}
