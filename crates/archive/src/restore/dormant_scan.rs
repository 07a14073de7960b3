//! Restores all dormant entities of a snapshot of a partition, also while its owner replaces their layers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use pindb_protocol::{EntityKey, EntityMetadata, RestoredEntity, RestoredPages, Sequence};

use super::reader::PartitionReader;
use super::replay::Replay;
use super::snapshot::SharedSelector;
use super::stale_reads::ReadAttempts;
use crate::Archive;
use crate::dormant::cursor::TableCursor;
use crate::error::{ArchiveError, Result};
use crate::format::block::Piece;
use crate::format::run::get_sort_key;

type Entities<'a> = BoxStream<'a, Result<RestoredEntity>>;

struct DormantScan<'a> {
    archive: &'a Archive,
    reader: Arc<PartitionReader>,
    /// Rejects the entities that an earlier snapshot of the partition has yielded.
    is_selected: SharedSelector<'a>,
    cursor: Option<TableCursor>,
    last_key: Option<EntityKey>,
    attempts: ReadAttempts,
    /// The damaged blocks so far, each with the nonce of its layer.
    damaged_blocks: BTreeSet<(u64, usize)>,
    /// For each entity in `damaged_blocks`, the sequence up to which its other snapshots are outdated.
    hidden_sequences: BTreeMap<EntityKey, Sequence>,
}

fn restore_piece(piece: Piece) -> Result<RestoredEntity> {
    let (key, metadata) = (piece.key.clone(), piece.metadata);
    let mut replay = Replay::new(&key, Sequence(0));
    replay.add_pieces([piece])?;
    Ok(RestoredEntity { key, metadata, pages: RestoredPages::Complete(replay.build_image()?) })
}

impl Archive {
    pub(super) fn restore_dormant_entities<'a>(
        &'a self,
        reader: Arc<PartitionReader>,
        is_selected: SharedSelector<'a>,
    ) -> Entities<'a> {
        DormantScan::start(self, reader, is_selected, ReadAttempts::default())
    }
}

impl<'a> DormantScan<'a> {
    fn start(
        archive: &'a Archive,
        reader: Arc<PartitionReader>,
        is_selected: SharedSelector<'a>,
        attempts: ReadAttempts,
    ) -> Entities<'a> {
        let scan = Self {
            archive,
            reader,
            is_selected,
            cursor: None,
            last_key: None,
            attempts,
            damaged_blocks: BTreeSet::new(),
            hidden_sequences: BTreeMap::new(),
        };
        stream::unfold(Some(scan), |scan| async move { scan?.advance().await }).flatten().boxed()
    }

    async fn read_batch(&mut self) -> Result<Option<Vec<Piece>>> {
        let cursor = match &mut self.cursor {
            Some(cursor) => cursor,
            None => {
                let layers = self.reader.get_view().dormant.load_indexes(self.archive).await?;
                let mut cursor = TableCursor::scan_snapshots(self.archive, &layers, self.reader.partition);
                cursor.set_hides_lost_entities(false);
                self.cursor.insert(cursor)
            }
        };
        cursor.read_batch().await
    }

    /// Returns the next entities, and the scan unless those are its last.
    async fn advance(mut self) -> Option<(Entities<'a>, Option<Self>)> {
        let error = match self.read_batch().await {
            Ok(pieces) => {
                let mut pieces = pieces?;
                self.last_key = pieces.last().map(|piece| piece.key.clone()).or(self.last_key);
                pieces.retain(|piece| self.is_included(&piece.key, &piece.metadata));
                return Some((stream::iter(pieces).map(restore_piece).boxed(), Some(self)));
            }
            Err(error @ ArchiveError::NotFound(_)) => match self.attempts.record_result::<()>(Err(error)) {
                Some(result) => result.err()?,
                None => return Some((self.restart().await, None)),
            },
            Err(error) if self.cursor.as_ref().is_some_and(TableCursor::has_skipped_block) => {
                let errors = Box::pin(self.report_lost_entities(error)).await;
                return Some((stream::iter(errors).map(Err).boxed(), Some(self)));
            }
            Err(error) => error,
        };
        Some((stream::iter([Err(error)]).boxed(), None))
    }

    fn is_included(&self, key: &EntityKey, metadata: &EntityMetadata) -> bool {
        self.reader.partition.contains(key)
            && self.hidden_sequences.get(key).is_none_or(|&sequence| sequence < metadata.sequence)
            && !self.reader.state.read().entities.contains_key(key)
            && (self.is_selected)(key, metadata)
    }

    /// Returns an error for each entity of the scan whose latest snapshot is in the block that the cursor has skipped with `damage`, or `damage`
    /// itself if the block's entities are unknown.
    async fn report_lost_entities(&mut self, damage: ArchiveError) -> Vec<ArchiveError> {
        let mut cursor = self.cursor.take().expect("the cursor has skipped a block");
        let mut errors = Vec::new();
        let blocks = (cursor.iterate_damaged_blocks())
            .flat_map(|(layer, blocks)| blocks.iter().map(|&block| (layer.clone(), block)))
            .filter(|(layer, block)| self.damaged_blocks.insert((layer.reference.id.nonce, *block)));
        for (layer, block) in Vec::from_iter(blocks) {
            let Ok(Some(entities)) = layer.list_block_entities(self.archive, &[block]).await else {
                cursor.set_hides_lost_entities(true);
                errors.push(damage.clone());
                continue;
            };
            let address = layer.locate_block(block);
            let problem =
                format!("its snapshot in {} at offset {} is damaged", address.region.path, address.start);
            let keys = Vec::from_iter(entities.iter().map(|(key, _)| key.clone()));
            let mut latest_commits = self.reader.find_metadata(&keys).await.unwrap_or_default().into_iter();
            for (key, metadata) in entities {
                let is_replaced =
                    latest_commits.next().is_some_and(|latest| metadata.sequence < latest.sequence);
                if !is_replaced && self.is_included(&key, &metadata) {
                    errors.push(ArchiveError::from_damage(&key, &problem));
                }
                let hidden_sequence = self.hidden_sequences.entry(key).or_default();
                *hidden_sequence = metadata.sequence.max(*hidden_sequence);
            }
        }
        self.cursor = Some(cursor);
        errors
    }

    /// Continues from new manifests, since garbage collection may have deleted a layer. The entities that are still to be
    /// restored may have become active meanwhile.
    async fn restart(self) -> Entities<'a> {
        let Self { archive, reader, is_selected, last_key, attempts, .. } = self;
        let readers = match archive.open_snapshots(reader.partition).await {
            Ok(readers) => readers,
            Err(error) => return stream::iter([Err(error)]).boxed(),
        };
        let is_remaining: SharedSelector<'a> = Arc::new(move |key: &EntityKey, metadata: &EntityMetadata| {
            last_key.as_ref().map(get_sort_key) < Some(get_sort_key(key))
                && !reader.state.read().entities.contains_key(key)
                && is_selected(key, metadata)
        });
        let restore_remaining = move |reader: Arc<PartitionReader>| {
            let active = archive.restore_active_entities(reader.clone(), &*is_remaining);
            active.chain(Self::start(archive, reader, is_remaining.clone(), attempts.clone()))
        };
        stream::iter(readers).flat_map(restore_remaining).boxed()
    }
}
