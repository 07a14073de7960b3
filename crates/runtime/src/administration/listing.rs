//! Lists of a host's entities.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use pindb_protocol::format_1::{find_possible_marker_index, is_marker_of_all_pages};
use pindb_protocol::{
    CommitFlags, CommitLog, EntityKey, EntityMetadata, LogId, PartitionId, RestoreError, Sequence,
};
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
const MAX_CONCURRENT_PAGE_READS: usize = 256;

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
    let marked = listing.entities.iter_mut().filter(|(_, commit)| commit.has_unknown_alarm());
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
    /// Nodes of protocol version 3 ignore it.
    #[serde(default)]
    pub work: Option<UnfinishedWork>,
}

/// Restricts a listing. No dormant entity has such work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnfinishedWork {
    DurableCalls,
    /// Messages that are due or have failed.
    Messages,
}

impl UnfinishedWork {
    fn matches(self, metadata: &EntityMetadata) -> bool {
        match self {
            Self::DurableCalls => metadata.flags.contains(CommitFlags::HAS_DURABLE_CALLS),
            Self::Messages => metadata.message_time_ms == Some(EntityMetadata::BACKLOG_TIME_MS),
        }
    }
}

impl ListQuery {
    pub(crate) fn matches(&self, key: &EntityKey) -> bool {
        self.class.as_ref().is_none_or(|class| class == key.class())
            && key.name().starts_with(&self.name_prefix)
            && self.after.as_ref().is_none_or(|after| key > after)
    }

    /// A key that no match precedes.
    pub(crate) fn get_start_key(&self) -> Option<EntityKey> {
        let first_name = if self.name_prefix.is_empty() { "\0" } else { &self.name_prefix };
        self.class.as_ref().and_then(|class| EntityKey::new(class, first_name).ok()).max(self.after.clone())
    }

    /// If `key` lacks the name prefix, returns the lowest later key that can have it.
    fn skip_mismatches(&self, key: &EntityKey) -> Option<EntityKey> {
        match key.name() {
            name if name.starts_with(&self.name_prefix) => None,
            name if name < self.name_prefix.as_str() => EntityKey::new(key.class(), &self.name_prefix).ok(),
            _ => EntityKey::new(&format!("{}\u{1}", key.class()), "\0").ok(),
        }
    }

    /// Whether neither `key` nor any later key matches.
    pub(crate) fn is_past_end(&self, key: &EntityKey) -> bool {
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

impl ListedCommit {
    pub fn has_unknown_alarm(&self) -> bool {
        self.alarm_time_ms == Some(RESUME_MARKER)
    }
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
    /// The error of a partition that could not be searched because its archive is damaged. Nodes of protocol version 3
    /// neither send nor read it.
    #[serde(default)]
    pub damage: Option<String>,
}

/// Returns the identifier of `log` if a quorum of its relays confirms that it is not sealed (R6).
pub(crate) async fn confirm_log(log: Arc<dyn CommitLog>) -> Option<LogId> {
    let (sender, receiver) = oneshot::channel();
    log.confirm_quorum(Box::new(move |result| _ = sender.send(result)));
    matches!(tokio::time::timeout(QUORUM_TIMEOUT, receiver).await, Ok(Ok(Ok(())))).then(|| log.log_id())
}

/// The first matching entities that the scans of a host's partitions have found so far.
type FoundEntities<'a> = BTreeMap<EntityKey, (EntityMetadata, &'a Arc<Partition>)>;

/// Adds the partition's entities to `found`, until no later one can be among its first `query.limit`. Returns `false` if the
/// partition has moved. After an error the added entities must stay, since the other scans may have ended because of them.
async fn scan_partition<'a>(
    partition: &'a Arc<Partition>,
    query: &ListQuery,
    found: &Mutex<FoundEntities<'a>>,
) -> Result<bool, RestoreError> {
    // The table is read first, because an entity leaves it only once the archive has its latest commit.
    let (scanned_partition, scanned_query) = (partition.clone(), query.clone());
    let list_cached = move || {
        let slots: Vec<_> = scanned_partition.table.lock().slots.values().cloned().collect();
        let slots = slots.iter().filter(|slot| scanned_query.matches(&slot.key));
        HashMap::<_, _>::from_iter(
            slots.map(|slot| (slot.key.clone(), slot.gate.lock().get_confirmed_metadata())),
        )
    };
    let mut cached = partition.host.tasks.run_blocking(list_cached).await;
    // A partition that has moved is closed, although its log still has a quorum.
    if partition.is_closed() {
        return Ok(false);
    }
    let source = &partition.owned.source;
    let mut batches = match query.work {
        None => source.stream_key_range(query.get_start_key().map_or(Bound::Unbounded, Bound::Included)),
        // Both kinds of work are due at the earliest times. These batches have no order.
        Some(_) => source.stream_due_entities(RESUME_MARKER..EntityMetadata::BACKLOG_TIME_MS.get() + 1),
    };
    while let Some(batch) = batches.try_next().await? {
        let mut found = found.lock();
        for (key, archived) in &batch {
            let newer = cached.remove(key).filter(|confirmed| confirmed.sequence > archived.sequence);
            add_entity(&mut found, query, key, newer.unwrap_or(*archived), partition);
        }
        let Some((last_key, _)) = batch.last().filter(|_| query.work.is_none()) else { continue };
        if is_page_filled_before(&found, query, last_key) || query.is_past_end(last_key) {
            break;
        }
        if let Some(next_key) = query.skip_mismatches(last_key) {
            batches = source.stream_key_range(Bound::Included(next_key));
        }
    }
    let cached_query = query.clone();
    let select_cached = move || {
        let mut entities = BTreeMap::new();
        cached
            .into_iter()
            .for_each(|(key, metadata)| add_entity(&mut entities, &cached_query, &key, metadata, ()));
        entities
    };
    for (key, (metadata, ())) in partition.host.tasks.run_blocking(select_cached).await {
        add_entity(&mut found.lock(), query, &key, metadata, partition);
    }
    Ok(true)
}

/// Whether `entities` has `query.limit` keys, none of which follows `key`.
fn is_page_filled_before<T>(entities: &BTreeMap<EntityKey, T>, query: &ListQuery, key: &EntityKey) -> bool {
    entities.len() >= query.limit && entities.last_key_value().is_none_or(|(last_key, _)| last_key <= key)
}

fn add_entity<T>(
    entities: &mut BTreeMap<EntityKey, (EntityMetadata, T)>,
    query: &ListQuery,
    key: &EntityKey,
    metadata: EntityMetadata,
    origin: T,
) {
    if !is_page_filled_before(entities, query, key)
        && query.matches(key)
        && metadata.exists()
        && query.work.is_none_or(|work| work.matches(&metadata))
    {
        entities.insert(key.clone(), (metadata, origin));
        if entities.len() > query.limit {
            entities.pop_last();
        }
    }
}

/// Whether the commit is of an import that a crash of version 0.2.0 has interrupted, so that the entity does not exist.
async fn has_only_unmarked_staged_pages(
    partition: &Partition,
    key: &EntityKey,
    metadata: &EntityMetadata,
) -> Result<bool, RestoreError> {
    let Some(page_index) = find_possible_marker_index(metadata) else { return Ok(false) };
    match partition.owned.source.peek_page(key, page_index).await {
        // A damaged entity is listed, so that it can be deleted.
        Err(RestoreError::Corrupt(_)) => Ok(false),
        result => Ok(result?.is_some_and(|page| {
            page.first_chunk().is_some_and(|page| is_marker_of_all_pages(metadata, page))
        })),
    }
}

/// Returns the entities among the first `query.limit` names, and how many of those names have no database.
async fn scan_names(owned_partitions: &[Arc<Partition>], query: &ListQuery) -> (EntityListing, usize) {
    let (found, mut listing) = (Mutex::default(), EntityListing::default());
    let scans =
        Vec::from_iter(owned_partitions.iter().map(|partition| scan_partition(partition, query, &found)));
    for (partition, result) in owned_partitions.iter().zip(join_all(scans).await) {
        match result {
            Ok(is_owned) => listing.partitions.extend(is_owned.then_some(partition.owned.partition)),
            Err(error) => listing.omit_partition(partition, &error),
        }
    }
    let names = Vec::from_iter(found.into_inner());
    let checks = Vec::from_iter(
        (names.iter().filter(|(_, (metadata, _))| find_possible_marker_index(metadata).is_some())).map(
            async |(key, (metadata, partition))| {
                (key, *partition, has_only_unmarked_staged_pages(partition, key, metadata).await)
            },
        ),
    );
    let mut absent_keys = BTreeSet::new();
    for (key, partition, result) in
        futures::stream::iter(checks).buffered(MAX_CONCURRENT_PAGE_READS).collect::<Vec<_>>().await
    {
        match result {
            Ok(is_absent) => absent_keys.extend(is_absent.then_some(key)),
            Err(error) => listing.omit_partition(partition, &error),
        }
    }
    let entities = names.iter().filter(|(key, _)| !absent_keys.contains(key));
    listing.entities = entities.map(|(key, (metadata, _))| (key.clone(), (*metadata).into())).collect();
    (listing, absent_keys.len())
}

/// A list that is shorter than `query.limit` counts as complete, so further names replace those without a database.
async fn scan_partitions(owned_partitions: &[Arc<Partition>], query: &ListQuery) -> EntityListing {
    let mut extended_query = query.clone();
    loop {
        let (mut listing, absent_count) = scan_names(owned_partitions, &extended_query).await;
        if query.limit + absent_count <= extended_query.limit {
            listing.entities.truncate(query.limit);
            return listing;
        }
        extended_query.limit = query.limit + absent_count;
    }
}

impl EntityListing {
    fn omit_partition(&mut self, partition: &Partition, error: &RestoreError) {
        let partition_id = partition.owned.partition;
        tracing::warn!(partition = %partition_id, %error, "cannot list the archived entities");
        self.partitions.retain(|other_id| *other_id != partition_id);
        // The next owner of a partition that has moved may have deleted the object.
        if matches!(error, RestoreError::Corrupt(_)) && !partition.is_closed() {
            self.damage = Some(format!("cannot list partition {partition_id}: {error}"));
        }
    }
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
        let mut listing = scan_partitions(&partitions, &query).await;
        resolve_alarm_times(&partitions, &mut listing).await;
        listing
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
