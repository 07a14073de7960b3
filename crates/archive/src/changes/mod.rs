//! The change feed: the commits of all entities, read from the archive's segments (docs/change-feed.md).
//!
//! The feed keeps no state and writes no object. A cursor has one log position for each partition, and a page
//! follows each partition's log ranges from there, in the order of their epochs. That order is the commit order of
//! every entity. Only batches up to a log manifest's archived index are read, and those are final (R10).

mod cursor;
mod decode;
mod holes;
mod logs;
mod page;
mod plan;

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pindb_protocol::{
    EntityFilter, EntityKey, EntityMetadata, Epoch, LogId, PartitionId, PlacementGroup, Sequence,
};
use tokio::sync::Semaphore;

pub use self::cursor::{ChangeCursor, Shard};
use self::logs::LogCache;
use self::plan::Planner;
use crate::restore::stale_reads::retry_stale_read;
use crate::{Archive, ArchiveError};

/// Bounds the memory of a node's pages.
const CONCURRENT_PAGES: usize = 4;
/// Each of these is half of the archive's limit, so that no request of an owner queues behind the feed.
const CONCURRENT_MANIFEST_READS: usize = 32;
const CONCURRENT_RANGE_READS: usize = 64;

/// One commit of one entity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: EntityKey,
    pub sequence: Sequence,
    /// The metadata of the commit's record, which may end with a later commit.
    pub metadata: EntityMetadata,
    /// JSON values, separated by commas.
    pub events: Vec<u8>,
}

#[derive(Debug)]
pub struct ChangePage {
    pub changes: Vec<Change>,
    /// The position after `changes`.
    pub cursor: ChangeCursor,
    /// False if the page reached the end of the archive in every partition.
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeFeedError {
    #[error(
        "the cursor has expired: its next changes in partition {0} are older than archive.retention_seconds \
         and have been deleted"
    )]
    CursorExpired(PartitionId),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
}

/// What a node knows of the partitions without asking the object store. It may be outdated.
pub trait PartitionDirectory: Send + Sync + 'static {
    fn list_groups(&self) -> Vec<PlacementGroup>;

    /// The partitions with which `group` was created.
    fn list_root_partitions(&self, group: PlacementGroup) -> Vec<PartitionId>;

    /// The epoch and log of the latest known claim of `partition`. The partition's manifest must have recorded it.
    fn get_latest_claim(&self, partition: PartitionId) -> Option<(Epoch, LogId)>;
}

/// Its requests and its decoding run at a low CPU priority.
pub struct ChangeFeed {
    archive: Archive,
    directory: Arc<dyn PartitionDirectory>,
    page_permits: Semaphore,
    manifest_permits: Semaphore,
    range_permits: Semaphore,
}

impl ChangeFeed {
    pub fn new(archive: &Archive, directory: Arc<dyn PartitionDirectory>) -> Arc<Self> {
        Arc::new(Self {
            archive: Archive { has_waiting_client: true, ..archive.to_background() },
            directory,
            page_permits: Semaphore::new(CONCURRENT_PAGES),
            manifest_permits: Semaphore::new(CONCURRENT_MANIFEST_READS),
            range_permits: Semaphore::new(CONCURRENT_RANGE_READS),
        })
    }

    /// A cursor before the oldest retained commits.
    pub fn create_earliest_cursor(&self, shard: Shard) -> ChangeCursor {
        let mut cursor = ChangeCursor::new(shard);
        cursor.add_missing_groups(&*self.directory, None);
        cursor
    }

    /// A cursor that skips only commits that are archived now.
    pub async fn create_latest_cursor(self: &Arc<Self>, shard: Shard) -> Result<ChangeCursor, ArchiveError> {
        let roots = Vec::from_iter(self.create_earliest_cursor(shard).positions.into_keys());
        let planner = self.create_planner(shard);
        let find_ends = move |root| {
            let planner = planner.clone();
            async move { planner.find_end_positions(root).await }
        };
        let ends = stream::iter(roots).map(find_ends).buffered(4 * CONCURRENT_MANIFEST_READS).try_concat();
        let mut cursor = ChangeCursor::new(shard);
        for (partition, position) in self.archive.spawn_operation(ends).await? {
            cursor.positions.insert(partition, Some(position));
        }
        Ok(cursor)
    }

    /// Reads up to `limit` commits after `cursor`, of the entities that pass `filter`.
    pub async fn read_page(
        self: &Arc<Self>,
        mut cursor: ChangeCursor,
        limit: usize,
        filter: EntityFilter,
    ) -> Result<ChangePage, ChangeFeedError> {
        let feed = self.clone();
        let operation = async move {
            let _permit = feed.page_permits.acquire().await;
            // A group that is newer than the cursor must be read from its first commit.
            cursor.add_missing_groups(&*feed.directory, Some(Default::default()));
            let mut result = retry_stale_read(|_| async {
                let mut page = ChangePage { changes: Vec::new(), cursor: cursor.clone(), has_more: false };
                match page.fill(feed.create_planner(cursor.shard), limit, &filter).await {
                    Ok(()) => Ok(Ok(page)),
                    // If the error lasts, a later page begins with it.
                    Err(_) if !page.changes.is_empty() => Ok(Ok(ChangePage { has_more: true, ..page })),
                    Err(ChangeFeedError::Archive(error)) => Err(error),
                    Err(error) => Ok(Err(error)),
                }
            })
            .await?;
            if let Ok(page) = &mut result {
                feed.resolve_start_positions(&mut page.cursor).await?;
            }
            Ok(result)
        };
        self.archive.spawn_operation(operation).await?
    }

    /// Gives a position to each partition that `cursor` has not visited. Otherwise it would start wherever the retention
    /// window is at its first visit, and skip the changes that expire until then.
    async fn resolve_start_positions(
        self: &Arc<Self>,
        cursor: &mut ChangeCursor,
    ) -> Result<(), ArchiveError> {
        let unvisited = cursor.positions.iter().filter(|(_, position)| position.is_none());
        let partitions = Vec::from_iter(unvisited.map(|(&partition, _)| partition));
        let planner = self.create_planner(cursor.shard);
        let find_starts = move |partition| {
            let planner = planner.clone();
            async move { planner.find_start_positions(partition).await }
        };
        let starts =
            stream::iter(partitions).map(find_starts).buffered(4 * CONCURRENT_MANIFEST_READS).try_concat();
        let starts = self.archive.spawn_operation(starts).await?;
        cursor.positions.retain(|_, position| position.is_some());
        cursor.positions.extend(starts.into_iter().map(|(partition, position)| (partition, Some(position))));
        Ok(())
    }

    fn create_planner(self: &Arc<Self>, shard: Shard) -> Arc<Planner> {
        Arc::new(Planner { feed: self.clone(), logs: LogCache::new(self.clone(), shard), shard })
    }
}
