//! The names in a range, on its owner.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use futures::TryStreamExt;
use pindb_protocol::{EntityKey, Mutation};

use super::cursor::ScanRange;
use super::{ScanPlan, ScanReply};
use crate::partition::Partition;
use crate::{CallError, ListQuery};

/// Each reply reads all names of the class in the partition, which costs far less than reading this many entities.
const MAX_NAMES_PER_REPLY: usize = 16_384;

/// Adds `key` to the first names in scan order.
fn add_name(names: &mut BTreeSet<(u64, EntityKey)>, key: EntityKey) {
    let is_full = names.len() == MAX_NAMES_PER_REPLY;
    if !is_full || names.last().is_some_and(|(last_hash, _)| key.partition_hash() <= *last_hash) {
        names.insert((key.partition_hash(), key));
        if names.len() > MAX_NAMES_PER_REPLY {
            names.pop_last();
        }
    }
}

impl Partition {
    pub(super) async fn list_names(
        self: &Arc<Self>,
        plan: Arc<ScanPlan>,
        mut range: ScanRange,
    ) -> Result<ScanReply, CallError> {
        plan.find_example_key(&self.host)?;
        let requested_last_hash = range.last_hash;
        range.last_hash = range.last_hash.min(self.owned.partition.last_hash);
        let query = ListQuery {
            class: Some(plan.class.clone()),
            name_prefix: plan.name_prefix.clone(),
            ..ListQuery::default()
        };
        // The table is read first, because an entity leaves it only once the archive has its latest commit. A thread
        // with a low priority must not hold the table's lock.
        let (partition, cached_query, cached_range) = (self.clone(), query.clone(), range.clone());
        let list_cached = move || {
            let slots = Vec::from_iter(partition.table.lock().slots.values().cloned());
            let slots = slots.iter().filter(|slot| {
                cached_range.contains(&slot.key)
                    && cached_query.matches(&slot.key)
                    && slot.gate.lock().get_confirmed_metadata().exists()
            });
            Vec::from_iter(slots.map(|slot| slot.key.clone()))
        };
        let mut names = BTreeSet::new();
        for key in self.host.tasks.run_blocking(list_cached).await {
            add_name(&mut names, key);
        }
        let start = query.get_start_key().map_or(Bound::Unbounded, Bound::Included);
        let mut batches = self.owned.source.stream_key_range(start);
        while let Some(batch) = batches.try_next().await? {
            let is_last_batch = batch.last().is_some_and(|(key, _)| query.is_past_end(key));
            for (key, metadata) in batch {
                if metadata.exists() && range.contains(&key) && query.matches(&key) {
                    add_name(&mut names, key);
                }
            }
            if is_last_batch {
                break;
            }
        }
        let last_hash =
            if Mutation::ListPastPartition.is_active() { requested_last_hash } else { range.last_hash };
        Ok(ScanReply {
            listed_hash: (names.len() < MAX_NAMES_PER_REPLY).then_some(last_hash),
            names: names.iter().map(|(_, key)| key.name().into()).collect(),
            ..ScanReply::default()
        })
    }
}
