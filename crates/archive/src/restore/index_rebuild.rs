//! Rebuilds a damaged index from its run's blocks, which have their own checksums and name their entities.
//!
//! The blocks must fill exactly the ranges that the manifest or the segment's directory gives, so no commit
//! can go missing unnoticed.

use std::ops::Range;

use pindb_protocol::DecodeError;
use pindb_protocol::partition_manifest::LayerReference;

use super::run::{EntityUpdates, RunSummary, format_last_part_path};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::paths::format_layer_path;
use crate::format::run::RunIndex;

/// Adds the blocks of the part with the given index.
type AddPart<T> = fn(&mut T, u32, &[u8]) -> Result<(), DecodeError>;

/// The time 0 of the rebuilt `index` makes a checkpoint of a segment's run due at once.
pub(super) fn summarize_rebuilt_index(
    (index, damage): (RunIndex, ArchiveError),
) -> Result<(RunSummary, EntityUpdates)> {
    let (mut summary, updates) = RunSummary::from_index(index).map_err(|_| damage.clone())?;
    summary.index_damage = Some(Box::new(damage));
    Ok((summary, updates))
}

impl Archive {
    pub(crate) async fn rebuild_layer_index<T: Default + Send + 'static>(
        &self,
        layer: &LayerReference,
        error: DecodeError,
        add_part: AddPart<T>,
    ) -> Result<(T, ArchiveError)> {
        let whole_parts =
            (1..layer.part_count).map(|number| (format_layer_path(&layer.id, number - 1), None));
        let parts =
            whole_parts.chain([(format_last_part_path(layer), Some(0..layer.index_offset))]).collect();
        self.rebuild_index(parts, layer.stored_bytes.saturating_sub(layer.index_bytes), error, add_part).await
    }

    /// `parts` has each part's path and the range of its blocks, which is `None` for a whole object. Together
    /// they have `block_bytes`. `error` is what decoding the stored index, in the last part, failed with. Returns the index
    /// with a description of the damage.
    pub(super) async fn rebuild_index<T: Default + Send + 'static>(
        &self,
        parts: Vec<(String, Option<Range<u64>>)>,
        block_bytes: u64,
        error: DecodeError,
        add_part: AddPart<T>,
    ) -> Result<(T, ArchiveError)> {
        let damage = self.report_damage(&parts.last().expect("a run has a part").0, &error);
        if !matches!(error, DecodeError::Malformed(_)) {
            return Err(damage);
        }
        tracing::error!(error = %damage, "rebuilding a damaged index from its blocks");
        let (mut index, mut read_bytes) = (T::default(), 0);
        for (part_index, (path, range)) in (0..).zip(parts) {
            let blocks = match range {
                Some(range) => self.get_object_range(&path, range).await?,
                None => self.get_object(&path).await?,
            };
            read_bytes += blocks.len() as u64;
            let result =
                self.run_decoder(move || add_part(&mut index, part_index, &blocks).map(|()| index)).await;
            index = result.map_err(|error| self.report_damage(&path, error))?;
        }
        if read_bytes == block_bytes { Ok((index, damage)) } else { Err(damage) }
    }
}
