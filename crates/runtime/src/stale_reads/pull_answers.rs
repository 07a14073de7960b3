//! The owner's side of a pull. It runs no job of an entity whose database is cached, so no write waits for a replica (L4).

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use pindb_protocol::page_delta::{DeltaBuilder, merge_selected_deltas};
use pindb_protocol::{EntityMetadata, Mutation, decode_versioned, encode_versioned};
use tokio::time::{Instant, timeout};

use super::owned_snapshots::{OwnedSnapshots, wait_for_quorum};
use super::page_set::PageSet;
use super::pull_messages::{EntityPull, EntityUpdate, MESSAGE_VERSION, PageChange, Pull};
use super::{Freshness, MAX_SMALL_PAGE_COUNT};
use crate::Runtime;

/// The entities that do not fit are left to the next pull.
const MAX_REPLY_BYTES: u64 = 16 << 20;

type SnapshotWait = (Arc<OwnedSnapshots>, Freshness);

struct PendingPull {
    pull: Pull,
    arrival_time: Instant,
    /// One for each entity, if this host owns it.
    owners: Vec<Option<Arc<OwnedSnapshots>>>,
}

/// The bytes that the rest of a reply may have, in all and of pages that the replicas do not hold yet.
struct ReplyBudget {
    total_bytes: u64,
    new_bytes: u64,
}

impl Runtime {
    /// Returns the reply to a payload of [`super::OwnerLink::send_pull`], or `None` if that is malformed.
    pub async fn answer_pull(self: &Arc<Self>, payload: Bytes) -> Option<Bytes> {
        let (runtime, arrival_time, tasks) = (self.clone(), Instant::now(), &self.host.tasks);
        // A pull can name thousands of entities, and calls share this thread.
        let (pending, waits) = tasks.run_blocking(move || runtime.begin_pull(&payload, arrival_time)).await?;
        if let Some(max_age) = pending.pull.entities.iter().map(|entity| entity.max_age).min() {
            let log = pending.owners.iter().flatten().next().map(|owner| &*owner.slot.partition.owned.log);
            let quorum = async {
                if let Some(log) = log.filter(|log| log.get_quorum_age().is_none_or(|age| age > max_age)) {
                    _ = timeout(2 * max_age, wait_for_quorum(log)).await;
                }
            };
            // The tasks outlast the timeout, so that a restore is ready for a later pull.
            let snapshots = waits.into_iter().map(|(owner, freshness)| {
                tasks.spawn(
                    async move { timeout(4 * max_age, owner.wait_for_snapshot(&freshness)).await.is_ok() },
                )
            });
            _ = tokio::join!(quorum, timeout(max_age / 2, join_all(snapshots)));
        }
        Some(tasks.run_blocking(move || pending.encode_reply()).await)
    }

    /// Also returns the entities that need a newer snapshot than they have.
    fn begin_pull(&self, payload: &[u8], arrival_time: Instant) -> Option<(PendingPull, Vec<SnapshotWait>)> {
        let pull: Pull = decode_versioned(MESSAGE_VERSION, payload).ok()?;
        let (mut owners, mut waits) = (Vec::new(), Vec::new());
        for entity in &pull.entities {
            let owner = self.get_owned_snapshots(&entity.key).ok();
            if let Some(owner) = &owner {
                owner.slot.commit_feed.lock().record_pull(&self.stale_reads.history_budget, arrival_time);
                let freshness = Freshness::from_max_age(arrival_time, entity.max_age);
                if pull.check_unchanged(entity, owner).is_none()
                    && owner.try_get_snapshot(&freshness).is_none()
                {
                    waits.push((owner.clone(), freshness));
                }
            }
            owners.push(owner);
        }
        Some((PendingPull { pull, arrival_time, owners }, waits))
    }
}

impl Pull {
    /// A replica gets all pages of a small database, and of one that it mostly holds. Otherwise it gets those that it requests.
    fn list_new_pages(&self, entity: &EntityPull, metadata: &EntityMetadata) -> PageSet {
        let (page_count, held_count) = (metadata.page_count, entity.held_pages.count_pages());
        let is_whole = page_count <= MAX_SMALL_PAGE_COUNT
            || (page_count / 2 < held_count && page_count <= self.max_page_count);
        let mut pages = match (self.max_new_bytes, is_whole) {
            (0, _) => PageSet::default(),
            (_, true) => PageSet::from_page_count(page_count),
            (_, false) => entity.requested_pages.clone(),
        };
        pages.remove_all(&entity.held_pages);
        pages
    }

    /// Returns the replica's fresh time if it needs no pages. That takes no snapshot, so the database can leave the cache.
    fn check_unchanged(&self, entity: &EntityPull, owner: &OwnedSnapshots) -> Option<Instant> {
        let (metadata, fresh_time) = owner.get_confirmed_commit()?;
        (entity.base_id == Some((&metadata).into()) && self.list_new_pages(entity, &metadata).is_empty())
            .then_some(fresh_time)
    }
}

impl PendingPull {
    fn encode_reply(&self) -> Bytes {
        let mut budget = ReplyBudget { total_bytes: MAX_REPLY_BYTES, new_bytes: self.pull.max_new_bytes };
        let updates = (self.pull.entities.iter().zip(&self.owners))
            .map(|(entity, owner)| self.create_update(entity, owner.as_ref()?, &mut budget));
        encode_versioned(MESSAGE_VERSION, &Vec::from_iter(updates))
    }

    fn create_update(
        &self,
        entity: &EntityPull,
        owner: &OwnedSnapshots,
        budget: &mut ReplyBudget,
    ) -> Option<EntityUpdate> {
        let create_update = |fresh_time: Instant, change| {
            let (later, earlier) = (fresh_time - self.arrival_time, self.arrival_time - fresh_time);
            EntityUpdate { fresh_offset_us: later.as_micros() as i64 - earlier.as_micros() as i64, change }
        };
        if let Some(fresh_time) = self.pull.check_unchanged(entity, owner) {
            return Some(create_update(fresh_time, None));
        }
        let (snapshot, fresh_time) = owner.get_current_snapshot().filter(|_| budget.total_bytes > 0)?;
        let (metadata, held_pages) = (snapshot.metadata, &entity.held_pages);
        let merge_deltas = |base_id| {
            let records = owner.slot.commit_feed.lock().list_deltas(base_id, (&metadata).into());
            let records =
                records.or_else(|| Mutation::L1KeepPagesWithoutHistory.is_active().then(Vec::new))?;
            let records = records.iter().map(|deltas| &deltas[..]);
            merge_selected_deltas(records, |page_index| held_pages.contains_page(page_index)).ok()
        };
        let held_deltas = (entity.base_id)
            .and_then(|base_id| snapshot.merge_deltas_once(base_id, held_pages, || merge_deltas(base_id)));
        budget.total_bytes =
            budget.total_bytes.saturating_sub(held_deltas.as_ref().map_or(0, Bytes::len) as u64);
        let mut pages = self.pull.list_new_pages(entity, &metadata);
        if held_deltas.is_none() {
            pages.insert_all(held_pages);
        }
        let mut builder = DeltaBuilder::default();
        for page_index in pages.iterate_pages().take_while(|page_index| *page_index < metadata.page_count) {
            let is_new = !held_pages.contains_page(page_index);
            if budget.total_bytes == 0 || (is_new && budget.new_bytes == 0) {
                continue;
            }
            let previous_bytes = builder.get_encoded_bytes();
            builder.add_page(page_index, None, &snapshot.pages.read_page(page_index).ok()?);
            let byte_count = (builder.get_encoded_bytes() - previous_bytes) as u64;
            budget.total_bytes = budget.total_bytes.saturating_sub(byte_count);
            budget.new_bytes = budget.new_bytes.saturating_sub(if is_new { byte_count } else { 0 });
        }
        let change = PageChange { metadata, held_deltas, new_pages: builder.finish() };
        Some(create_update(fresh_time, Some(Box::new(change))))
    }
}
