//! Turns one entity's pieces into deltas and pages, and checks sequences and checksums. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use pindb_protocol::page_delta::{
    DeltaError, Page, PageChecksum, iterate_deltas, merge_deltas, merge_deltas_into_chunks,
};
use pindb_protocol::{EntityKey, EntityMetadata, PAGE_BYTES, Sequence};

use super::pieces::IntactPieces;
use crate::error::{ArchiveError, Result};
use crate::format::block::{CHUNK_PAGES, Piece, PieceKind};

/// Merged deltas by chunk index.
pub(crate) type ChunkDeltas = BTreeMap<u32, Bytes>;

/// The complete commits of one entity, without gaps.
pub(crate) struct Replay {
    key: EntityKey,
    /// The metadata after the last complete commit.
    pub metadata: EntityMetadata,
    layer_deltas: Vec<Bytes>,
    /// A dormant snapshot counts as the first commit.
    log_deltas: Vec<Bytes>,
    /// The fragments so far of the commit after `metadata`.
    incomplete_commit: Vec<u8>,
    /// Set while the pieces so far depend on a damaged block.
    pub damage: Option<ArchiveError>,
    /// Whether the pieces so far include a snapshot or the reset of a key store, so that the result needs no earlier state.
    pub has_reset: bool,
}

impl Replay {
    /// Starts after the commit `sequence`.
    pub fn new(key: &EntityKey, sequence: Sequence) -> Self {
        Self::resume(key, EntityMetadata { sequence, ..EntityMetadata::default() })
    }

    /// Starts after the commit that has `metadata`.
    pub fn resume(key: &EntityKey, metadata: EntityMetadata) -> Self {
        Self {
            key: key.clone(),
            metadata,
            layer_deltas: Vec::new(),
            log_deltas: Vec::new(),
            incomplete_commit: Vec::new(),
            damage: None,
            has_reset: false,
        }
    }

    /// Adds pieces in the order in which they were written.
    pub fn add_pieces(&mut self, pieces: impl IntoIterator<Item = Piece>) -> Result<()> {
        pieces.into_iter().try_for_each(|piece| self.add_piece(piece))
    }

    pub fn add_intact_pieces(&mut self, IntactPieces { damage, pieces }: IntactPieces) -> Result<()> {
        self.damage = damage.or(self.damage.take());
        self.add_pieces(pieces)
    }

    /// Makes `piece` the next one, if the replay can go on there without the damaged block.
    fn resume_after_damage(&mut self, piece: &Piece) {
        let (sequence, page_count) = (piece.metadata.get_first_sequence(), piece.metadata.page_count);
        self.metadata.sequence = match piece.kind {
            // A page that this layer and the later ones do not define fails its checksum, or is missing.
            PieceKind::Chunk { chunk_index: 0, base_sequence } => base_sequence,
            // The block held only commits that the replay already has.
            PieceKind::Fragment { .. } if sequence <= self.metadata.sequence => self.metadata.sequence,
            PieceKind::Fragment { offset: 0, is_last: true } if page_count == 0 => Sequence(sequence.0 - 1),
            _ => return,
        };
        self.damage = None;
    }

    fn add_piece(&mut self, piece: Piece) -> Result<()> {
        if self.damage.is_some() {
            self.resume_after_damage(&piece);
        }
        if self.damage.is_some() {
            return Ok(());
        }
        let Piece { metadata, kind, data, .. } = piece;
        let current = self.metadata.sequence;
        match kind {
            PieceKind::Chunk { chunk_index, base_sequence } => {
                if chunk_index == 0
                    && base_sequence == Sequence(0)
                    && (self.key.is_key_store() || metadata.sequence >= current)
                {
                    self.has_reset = true;
                } else if current != if chunk_index == 0 { base_sequence } else { metadata.sequence } {
                    return Err(self.report_damage(format!(
                        "a layer from sequence {base_sequence} follows sequence {current}"
                    )));
                }
                self.layer_deltas.push(data);
            }
            // Dormant layers have no order.
            PieceKind::Dormant(_) if metadata.sequence <= current => return Ok(()),
            PieceKind::Dormant(_) => (self.log_deltas, self.has_reset) = (vec![data], true),
            // Replay starts at the first fragment of any incomplete commit, so it can repeat what a layer holds. The
            // range of a record that was cut short can end after the commits that have replaced it.
            PieceKind::Fragment { .. } if metadata.get_first_sequence() <= current => return Ok(()),
            PieceKind::Fragment { offset, is_last } => {
                // The next epoch reuses the sequence of a commit that the end of a log cut short (R8), and
                // retained segments can overlap.
                self.incomplete_commit.truncate(offset as usize);
                if !metadata.can_follow(&self.key, current) || offset != self.incomplete_commit.len() as u64 {
                    let sequence = metadata.get_first_sequence();
                    return Err(self.report_damage(format!(
                        "offset {offset} of sequence {sequence} follows sequence {current}"
                    )));
                }
                if offset == 0 && is_last {
                    self.log_deltas.push(data);
                } else {
                    self.incomplete_commit.extend_from_slice(&data);
                    if !is_last {
                        return Ok(());
                    }
                    self.log_deltas.push(std::mem::take(&mut self.incomplete_commit).into());
                }
                self.has_reset |= metadata.resets_key_store(&self.key);
            }
        }
        self.metadata = metadata;
        Ok(())
    }

    /// Checks that the replay has reached the commit that an index names.
    pub fn check_metadata(&self, expected: &EntityMetadata) -> Result<()> {
        self.damage.clone().map_or(Ok(()), Err)?;
        if self.metadata != *expected {
            return Err(
                self.report_damage(format!("the replay ends at {:?}, expected {expected:?}", self.metadata))
            );
        }
        Ok(())
    }

    /// The whole database. The replay must have started at sequence 0 and been given every chunk.
    pub fn build_image(&self) -> Result<Bytes> {
        let deltas = self.layer_deltas.iter().chain(&self.log_deltas);
        let pages = build_pages(&self.key, deltas, 0..self.metadata.page_count)?;
        let checksums = pages.checksums.iter().flatten();
        let (page_count, checksum) =
            checksums.fold((0, 0_u64), |(count, sum), checksum| (count + 1, sum ^ checksum));
        check_totals(&self.key, &self.metadata, page_count, checksum)?;
        Ok(pages.content)
    }

    /// `chunk_pieces` have the page's chunk in the layers, up to the sequence at which the replay has started.
    pub fn build_page(&self, page_index: u32, chunk_pieces: &[Piece]) -> Result<Option<Bytes>> {
        if page_index >= self.metadata.page_count {
            return Ok(None);
        }
        let deltas = chunk_pieces.iter().map(|piece| &piece.data).chain(&self.log_deltas);
        let pages = build_pages(&self.key, deltas, page_index..page_index + 1)?;
        Ok(pages.checksums[0].map(|_| pages.content))
    }

    /// The deltas that define the whole database, once its pages are checked. The conditions of `build_image` apply.
    pub fn build_snapshot(&self) -> Result<Bytes> {
        self.build_image()?;
        let deltas = self.layer_deltas.iter().chain(&self.log_deltas).map(|deltas| &deltas[..]);
        merge_deltas(deltas, self.metadata.page_count).map_err(|error| self.report_damage(error))
    }

    /// Makes `take_chunk_deltas` include the deltas that were added from layers.
    pub fn treat_layers_as_commits(&mut self) {
        self.log_deltas.splice(..0, self.layer_deltas.drain(..));
    }

    /// Up to `limit` chunks that the last `limit` commits from segments changed, newest commits first.
    pub fn find_recent_chunks(&self, limit: usize) -> BTreeSet<u32> {
        let mut chunks = BTreeSet::new();
        let mut deltas = self.log_deltas.iter().rev().take(limit).flat_map(|encoded| iterate_deltas(encoded));
        while chunks.len() < limit
            && let Some(Ok(delta)) = deltas.next()
        {
            chunks.insert(delta.page_index / CHUNK_PAGES);
        }
        chunks
    }

    /// The merged deltas of the commits from segments.
    pub fn into_chunk_deltas(mut self) -> Result<ChunkDeltas> {
        Ok(self.take_chunk_deltas()?.into_iter().collect())
    }

    /// Removes the commits from segments that were added so far, and returns their merged deltas by chunk.
    pub fn take_chunk_deltas(&mut self) -> Result<Vec<(u32, Bytes)>> {
        let commits = std::mem::take(&mut self.log_deltas);
        merge_deltas_into_chunks(
            commits.iter().map(|deltas| &deltas[..]),
            self.metadata.page_count,
            CHUNK_PAGES,
        )
        .map_err(|error| self.report_damage(error))
    }

    fn report_damage(&self, problem: impl std::fmt::Display) -> ArchiveError {
        ArchiveError::from_damage(&self.key, problem)
    }
}

/// Checks the number of pages that were found of a database, and the XOR of their checksums.
pub(crate) fn check_totals(
    key: &EntityKey,
    expected: &EntityMetadata,
    page_count: u32,
    checksum: impl Into<PageChecksum>,
) -> Result<()> {
    let checksum = checksum.into();
    if page_count != expected.page_count || !checksum.matches(expected.checksum) {
        let problem = format!("found {page_count} pages with checksum {checksum:?}, expected {expected:?}");
        return Err(ArchiveError::from_damage(key, problem));
    }
    Ok(())
}

/// Consecutive pages of a database.
pub(crate) struct Pages {
    pub content: Bytes,
    /// The full checksum of each page, or `None` if no delta names the page.
    pub checksums: Vec<Option<u64>>,
}

/// Applies `deltas`, oldest first, to the pages in `range`, and verifies each page against its last delta. A short checksum
/// is too weak to show that a page is complete, so such a page must also have a delta with a zero base.
pub(crate) fn build_pages<'a>(
    key: &EntityKey,
    deltas: impl IntoIterator<Item = &'a Bytes>,
    range: Range<u32>,
) -> Result<Pages> {
    let report_damage = |error| ArchiveError::from_damage(key, error);
    let mut content = vec![0; range.len() * PAGE_BYTES];
    let mut states = vec![(None, false); range.len()];
    let pages = content.as_chunks_mut::<PAGE_BYTES>().0;
    for delta in deltas.into_iter().flat_map(|encoded| iterate_deltas(encoded)) {
        let delta = delta.map_err(report_damage)?;
        if range.contains(&delta.page_index) {
            let index = (delta.page_index - range.start) as usize;
            delta.apply_unverified(&mut pages[index]).map_err(report_damage)?;
            let (checksum, has_base) = &mut states[index];
            (*checksum, *has_base) = (Some(delta.checksum), *has_base || delta.has_zero_base);
        }
    }
    let verify_page =
        |((page_index, page), (checksum, has_base)): ((u32, &mut Page), (Option<PageChecksum>, bool))| {
            match checksum {
                Some(PageChecksum::Short(_)) if !has_base => {
                    Err(DeltaError::Malformed("a page's deltas have no base"))
                }
                _ => checksum.map(|checksum| checksum.verify_page(page_index, page)).transpose(),
            }
        };
    let checksums =
        range.zip(pages).zip(states).map(verify_page).collect::<Result<_, _>>().map_err(report_damage)?;
    Ok(Pages { content: content.into(), checksums })
}

#[cfg(test)]
mod tests {
    use pindb_protocol::page_delta::{DeltaBuilder, ZERO_PAGE, compute_page_checksum, shorten_checksums};

    use super::*;

    /// A restore after a damaged block applies the later deltas to zeros.
    #[test]
    fn a_page_without_its_base_is_refused_even_if_its_short_checksum_matches() {
        let create_page = |base_value: u32, new_value: u8| {
            let mut page = ZERO_PAGE;
            page[..4].copy_from_slice(&base_value.to_le_bytes());
            page[100] = new_value;
            page
        };
        let compute_short_checksum =
            |base_value| compute_page_checksum(0, &create_page(base_value, 1)) as u16;
        let base_value =
            (1..).find(|&value| compute_short_checksum(value) == compute_short_checksum(0)).unwrap();
        let (base, page) = (create_page(base_value, 0), create_page(base_value, 1));
        let history = [(None, &base), (Some(&base), &page)].map(|(old_page, new_page)| {
            let (mut builder, mut deltas) = (DeltaBuilder::default(), Vec::new());
            builder.add_page(0, old_page, new_page);
            shorten_checksums(&builder.finish(), &mut deltas).unwrap();
            Bytes::from(deltas)
        });
        let key = EntityKey::new("Flight", "MF1").unwrap();
        let pages = build_pages(&key, &history, 0..1).unwrap();
        assert_eq!(
            (&pages.content[..], pages.checksums),
            (&page[..], vec![Some(compute_page_checksum(0, &page))])
        );
        assert!(build_pages(&key, &history[1..], 0..1).is_err_and(|error| error.is_damage()));
    }
}
