//! Lists of a host's entities, from memory.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use pindb_protocol::{CommitLog, EntityKey, EntityMetadata, LogId, PartitionHost, PartitionId, Sequence};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::Runtime;
use crate::durable::RESUME_MARKER;
use crate::partition::Partition;

/// A host whose relays do not answer within this time lists none of its partitions.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit on the time for reading alarm times from databases.
const ALARM_READ_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_ALARM_READS: usize = 64;

/// Returns `None` if the database cannot be read.
async fn read_alarm_time_ms(partitions: &[Arc<Partition>], key: &EntityKey) -> Option<Option<u64>> {
    let partition = partitions.iter().find(|partition| partition.owned.partition.contains(key))?;
    let slot = partition.get_slot(key).ok()?;
    let response = slot.submit_action(None, Default::default(), |state, slot, responder| {
        let result =
            state.get_stored().read_alarm_time_ms(slot).map(|time_ms| state.create_json_response(&time_ms));
        state.send_response(slot, responder, result);
    });
    serde_json::from_slice(&response.await.ok()?.body).ok()
}

/// Reads the alarms that only the databases know.
async fn resolve_alarm_times(partitions: &[Arc<Partition>], listing: &mut EntityListing) {
    let marked =
        listing.entities.iter_mut().filter(|(_, commit)| commit.alarm_time_ms == Some(RESUME_MARKER));
    let reads = Vec::from_iter(marked.map(async |(key, commit)| {
        commit.alarm_time_ms = read_alarm_time_ms(partitions, key).await.unwrap_or(commit.alarm_time_ms);
    }));
    let reads = futures::stream::iter(reads).buffer_unordered(MAX_CONCURRENT_ALARM_READS).count();
    _ = tokio::time::timeout(ALARM_READ_TIMEOUT, reads).await;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListQuery {
    pub class: Option<String>,
    pub name_prefix: String,
    /// The last key of the previous page.
    pub after: Option<EntityKey>,
    pub limit: usize,
}

impl ListQuery {
    fn matches(&self, key: &EntityKey) -> bool {
        self.class.as_ref().is_none_or(|class| class == key.class())
            && key.name().starts_with(&self.name_prefix)
            && self.after.as_ref().is_none_or(|after| key > after)
    }

    /// A key that no match precedes.
    fn get_start_key(&self) -> Option<EntityKey> {
        let first_name = if self.name_prefix.is_empty() { "\0" } else { &self.name_prefix };
        self.class.as_ref().and_then(|class| EntityKey::new(class, first_name).ok()).max(self.after.clone())
    }

    /// Whether neither `key` nor any later key matches.
    fn is_past_end(&self, key: &EntityKey) -> bool {
        self.class.as_deref().is_some_and(|class| {
            (key.class(), key.name()) > (class, &self.name_prefix)
                && !(key.class() == class && key.name().starts_with(&self.name_prefix))
        })
    }
}

/// Nodes exchange this as JSON, and one of protocol version 3 requires every field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedCommit {
    pub sequence: Sequence,
    pub page_count: u32,
    pub checksum: u64,
    /// The entity's own alarm, or 0 if only its database knows that and could not be read.
    pub alarm_time_ms: Option<u64>,
    pub commit_time_ms: u64,
}

impl From<EntityMetadata> for ListedCommit {
    fn from(metadata: EntityMetadata) -> Self {
        let EntityMetadata { sequence, page_count, checksum, commit_time_ms, .. } = metadata;
        let alarm_time_ms = metadata.get_known_alarm().unwrap_or(Some(RESUME_MARKER));
        Self { sequence, page_count, checksum, alarm_time_ms, commit_time_ms }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntityListing {
    /// In key order, each with its latest confirmed commit.
    pub entities: Vec<(EntityKey, ListedCommit)>,
    /// The partitions that were searched. A cluster's listing is complete if its hosts' partitions cover all keys.
    pub partitions: Vec<PartitionId>,
}

/// Returns the identifier of `log` if a quorum of its relays confirms that it is not sealed (R6).
async fn confirm_log(log: Arc<dyn CommitLog>) -> Option<LogId> {
    let (sender, receiver) = oneshot::channel();
    log.confirm_quorum(Box::new(move |result| _ = sender.send(result)));
    matches!(tokio::time::timeout(QUORUM_TIMEOUT, receiver).await, Ok(Ok(Ok(())))).then(|| log.log_id())
}

/// Visits every cached entity of `owned_partitions`, so it blocks for milliseconds.
fn scan_partitions(owned_partitions: &[Arc<Partition>], query: &ListQuery) -> EntityListing {
    let (mut entities, mut partitions, start_key) = (BTreeMap::new(), Vec::new(), query.get_start_key());
    // Returns whether a later key can still be in the result.
    let mut add_entity = |key: &EntityKey, metadata: EntityMetadata| {
        if query.matches(key) && metadata.exists() && !key.is_key_store() {
            entities.insert(key.clone(), metadata.into());
            if entities.len() > query.limit {
                return entities.pop_last().is_some_and(|(last_key, _)| last_key != *key);
            }
        }
        !query.is_past_end(key)
    };
    for partition in owned_partitions {
        // The table is read first, because an entity leaves it only once the archive has its latest commit.
        let slots: Vec<_> = partition.table.lock().slots.values().cloned().collect();
        let mut cached: HashMap<_, _> =
            slots.iter().map(|slot| (&slot.key, slot.gate.lock().get_confirmed_metadata())).collect();
        // A partition that has moved is closed, although its log still has a quorum.
        if partition.is_closed() {
            continue;
        }
        let start = start_key.as_ref().map_or(Bound::Unbounded, Bound::Included);
        partition.owned.source.visit_key_range(start, &mut |key, archived| {
            let newer = cached.remove(key).filter(|confirmed| confirmed.sequence > archived.sequence);
            add_entity(key, newer.unwrap_or(*archived))
        });
        cached.into_iter().for_each(|(key, metadata)| _ = add_entity(key, metadata));
        partitions.push(partition.owned.partition);
    }
    EntityListing { entities: entities.into_iter().collect(), partitions }
}

impl Runtime {
    /// Whether a quorum of relays proves that this host owns `key`. It neither waits for the entity nor interrupts it.
    pub async fn confirm_ownership(&self, key: &EntityKey) -> bool {
        let mut partitions = self.list_open_partitions().into_iter();
        let Some(partition) = partitions.find(|partition| partition.owned.partition.contains(key)) else {
            return false;
        };
        confirm_log(partition.owned.log.clone()).await.is_some() && !partition.is_closed()
    }

    /// Returns the first matching entities of the partitions that this host is proven to own.
    ///
    /// The quorum round shows that no other host had acknowledged a write to those partitions when the call began,
    /// so the scan after it sees every write that was acknowledged by then (P2).
    pub async fn list_entities(&self, query: ListQuery) -> EntityListing {
        let mut partitions = self.list_open_partitions();
        let logs = partitions.iter().map(|partition| &partition.owned.log);
        let logs: BTreeMap<_, _> = logs.map(|log| (log.log_id(), log.clone())).collect();
        let confirmations = Vec::from_iter(logs.into_values().map(confirm_log));
        let confirmed_log_ids = join_all(confirmations).await;
        partitions.retain(|partition| confirmed_log_ids.contains(&Some(partition.owned.log.log_id())));
        let scanned_partitions = partitions.clone();
        let mut listing =
            self.host.tasks.run_blocking(move || scan_partitions(&scanned_partitions, &query)).await;
        resolve_alarm_times(&partitions, &mut listing).await;
        listing
    }

    /// The busiest entities of the last second with their requests per second, in descending order.
    pub fn list_hot_entities(&self, limit: usize) -> Vec<(EntityKey, f64)> {
        let mut entities: Vec<_> =
            self.get_partition_loads().into_iter().flat_map(|load| load.hot_entities).collect();
        crate::maintenance::keep_highest_rates(&mut entities, limit);
        entities
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_commit_has_the_json_of_protocol_version_3() {
        let json = r#"{"sequence":1,"page_count":2,"checksum":3,"alarm_time_ms":4,"commit_time_ms":5}"#;
        let commit: ListedCommit = serde_json::from_str(json).unwrap();
        assert_eq!(serde_json::to_string(&commit).unwrap(), json);
    }
}
