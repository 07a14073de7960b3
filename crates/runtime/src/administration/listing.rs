//! Lists of a host's entities, from memory.

use std::collections::{BTreeMap, HashMap};

use pindb_protocol::{EntityKey, EntityMetadata, PartitionHost, PartitionId};
use serde::{Deserialize, Serialize};

use crate::Runtime;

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
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntityListing {
    /// In key order, each with its latest confirmed commit.
    pub entities: Vec<(EntityKey, EntityMetadata)>,
    /// The partitions that were searched. A cluster's listing is complete if its hosts' partitions cover all keys.
    pub partitions: Vec<PartitionId>,
}

impl Runtime {
    /// Returns the first matching entities that exist on this host. It scans all of the host's keys, so an async
    /// caller runs it on a blocking thread.
    pub fn list_entities(&self, query: &ListQuery) -> EntityListing {
        let (mut entities, mut partitions) = (BTreeMap::new(), Vec::new());
        let mut add_entity = |key: &EntityKey, metadata: EntityMetadata| {
            if metadata.page_count > 0 && query.matches(key) {
                entities.insert(key.clone(), metadata);
                if entities.len() > query.limit {
                    entities.pop_last();
                }
            }
        };
        for partition in self.list_open_partitions() {
            // The table is read first, because an entity leaves it only once the archive has its latest commit.
            let slots: Vec<_> = partition.table.lock().slots.values().cloned().collect();
            let mut cached: HashMap<_, _> =
                slots.iter().map(|slot| (&slot.key, slot.gate.lock().get_confirmed_metadata())).collect();
            if partition.is_closed() {
                continue;
            }
            partition.owned.source.visit_entities(&mut |key, archived| {
                let newer = cached.remove(key).filter(|confirmed| confirmed.sequence > archived.sequence);
                add_entity(key, newer.unwrap_or(*archived));
            });
            cached.into_iter().for_each(|(key, metadata)| add_entity(key, metadata));
            partitions.push(partition.owned.partition);
        }
        EntityListing { entities: entities.into_iter().collect(), partitions }
    }

    /// The busiest entities of the last second with their requests per second, in descending order.
    pub fn list_hot_entities(&self, limit: usize) -> Vec<(EntityKey, f64)> {
        let mut entities: Vec<_> =
            self.get_partition_loads().into_iter().flat_map(|load| load.hot_entities).collect();
        crate::maintenance::keep_highest_rates(&mut entities, limit);
        entities
    }
}
