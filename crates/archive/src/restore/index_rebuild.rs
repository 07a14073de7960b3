//! Rebuilds a damaged index from its run's blocks, which have their own checksums and name their entities.
//!
//! The blocks must fill exactly the ranges that the manifest or the segment's directory gives, so no commit
//! can go missing unnoticed.

use std::ops::Range;

use pindb_protocol::DecodeError;

use super::run::{EntityUpdates, RunSummary};
use crate::Archive;
use crate::error::{ArchiveError, Result};
use crate::format::run::RunIndex;

impl Archive {
    /// `parts` has each part's path and the range of its blocks, which is `None` for a whole object. Together
    /// they have `block_bytes`. `error` is what decoding the stored index, in the last part, failed with.
    pub(super) async fn rebuild_summary(
        &self,
        parts: Vec<(String, Option<Range<u64>>)>,
        block_bytes: u64,
        error: DecodeError,
    ) -> Result<(RunSummary, EntityUpdates)> {
        let damage = ArchiveError::from_damage(&parts.last().expect("a run has a part").0, &error);
        if !matches!(error, DecodeError::Malformed(_)) {
            return Err(damage);
        }
        tracing::error!(error = %damage, "rebuilding a damaged index from its blocks");
        // The time 0 makes a checkpoint of a segment's run due at once.
        let (mut index, mut read_bytes) = (RunIndex::default(), 0);
        for (part_index, (path, range)) in (0..).zip(parts) {
            let blocks = match range {
                Some(range) => self.get_object_range(&path, range).await?,
                None => self.get_object(&path).await?,
            };
            read_bytes += blocks.len() as u64;
            let result = self.run_decoder(move || index.add_part(part_index, &blocks).map(|()| index)).await;
            index = result.map_err(|error| ArchiveError::from_damage(&path, error))?;
        }
        match RunSummary::from_index(index) {
            Ok((mut summary, updates)) if read_bytes == block_bytes => {
                summary.index_damage = Some(Box::new(damage));
                Ok((summary, updates))
            }
            _ => Err(damage),
        }
    }
}
