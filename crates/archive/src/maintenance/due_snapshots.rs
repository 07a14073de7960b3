//! Copies the dormant entities whose alarm or message is due soon into the disk cache, so that an outage of the object store
//! does not delay them. They take no memory until they run.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pindb_protocol::partition_manifest::LayerKind;
use tokio::time::timeout;

use crate::dormant::cursor::TableCursor;
use crate::dormant::{DormantLayer, DormantLayers};
use crate::error::Result;
use crate::format::dormant::{Table, get_indexed_time_ms};
use crate::restore::reader::PartitionReader;
use crate::store::read_cache::ReadMode;

/// With `SCAN_INTERVAL`, it leaves a scan 15 minutes to stay 30 minutes ahead.
const HORIZON_MS: u64 = 3_600_000;
const SCAN_INTERVAL: Duration = Duration::from_secs(900);
const RETRY_DELAY: Duration = Duration::from_secs(20);

/// Returns only if the node has no disk cache.
pub(super) async fn cache_due_snapshots(reader: &PartitionReader) -> Option<()> {
    let cache = reader.archive.shared.disk_cache.get()?;
    let is_full = || !cache.has_space_for_owner();
    loop {
        reader.archive.wait_until_background_work_is_due().await;
        let (dormant, now_ms) = (reader.get_view().dormant.clone(), reader.archive.get_wall_time_ms());
        let mut delay = SCAN_INTERVAL;
        for layer in dormant.select_kind(LayerKind::Dormant).iterate_layers() {
            let download = download_due_snapshots(reader, layer, now_ms..now_ms + HORIZON_MS, &is_full);
            if let Err(error) = Box::pin(download).await {
                tracing::debug!(partition = %reader.partition, %error, "cannot copy due entities to the disk cache");
                delay = RETRY_DELAY;
            }
        }
        _ = timeout(delay, wait_for_other_layers(reader, &dormant)).await;
    }
}

async fn wait_for_other_layers(reader: &PartitionReader, known_layers: &DormantLayers) {
    loop {
        let changed = reader.changed.notified();
        if reader.get_view().dormant != *known_layers {
            return;
        }
        changed.await;
    }
}

/// Downloads all snapshots, and those of the key store, of each entity that has one of `times_ms` in `layer`.
async fn download_due_snapshots(
    reader: &PartitionReader,
    layer: &Arc<DormantLayer>,
    times_ms: Range<u64>,
    is_full: &(dyn Fn() -> bool + Sync),
) -> Result<()> {
    let archive = &reader.archive.to_background();
    let layers = [layer.load(archive).await?.clone()];
    let mut cursor = TableCursor::new(archive, &layers, Table::Times, ReadMode::Direct, |layer| {
        layer.index.find_time_blocks(&times_ms)
    });
    while !is_full()
        && let Some(mut pieces) = cursor.read_batch().await?
    {
        pieces.retain(|piece| {
            reader.partition.contains(&piece.key)
                && get_indexed_time_ms(&piece.key, &piece.metadata)
                    .is_some_and(|time_ms| times_ms.contains(&time_ms))
        });
        reader.get_view().dormant.load_indexes(archive).await?;
        let keys = pieces.into_iter().flat_map(|piece| [piece.key.to_key_store(), piece.key]);
        let blocks = keys.filter_map(|key| reader.state.read().find_dormant_blocks(&key)).flatten();
        let missing_blocks = BTreeSet::from_iter(blocks.filter(|block| !block.is_on_disk()));
        archive.download_ranges(Vec::from_iter(missing_blocks), is_full).await?;
    }
    Ok(())
}
