//! Finds an entity's last commit at or before a time.
//!
//! Commit times normally rise with the sequence. A history can also hold times from a clock that was ahead. Such a time
//! shows in being later than a following commit's or than the present, and says nothing about when its commit was made.

use pindb_protocol::{EntityKey, EntityMetadata, Sequence};

use crate::error::{ArchiveError, Result};

/// The number of segments that are searched for a lower commit time, after the first commit past the target.
const LOOKAHEAD_SEGMENTS: usize = 32;
/// The present is read from another machine's clock than the commit times.
const CLOCK_MARGIN_MS: u64 = 1000;

pub(super) struct TimeSearch {
    target_time_ms: u64,
    now_ms: u64,
    /// The commit with the highest sequence so far whose time is at or before the target.
    candidate: EntityMetadata,
    successor: Option<EntityMetadata>,
    /// The lowest time of the scanned commits after `candidate`.
    min_later_time_ms: u64,
    /// Commits that are known without a scan: those in checkpoints, the latest, and those at which the time fell.
    known_commits: Vec<EntityMetadata>,
    lookahead_count: usize,
}

impl TimeSearch {
    pub fn new(
        target_time_ms: u64,
        now_ms: u64,
        base: EntityMetadata,
        known_commits: Vec<EntityMetadata>,
    ) -> Self {
        Self {
            target_time_ms,
            now_ms,
            candidate: base,
            successor: None,
            min_later_time_ms: u64::MAX,
            known_commits,
            lookahead_count: 0,
        }
    }

    /// Scans the complete commits of the next segment, and returns whether the search is over.
    pub fn add_segment(&mut self, commits: impl IntoIterator<Item = EntityMetadata>) -> bool {
        for commit in commits {
            if commit.sequence <= self.candidate.sequence {
                continue;
            }
            if commit.commit_time_ms <= self.target_time_ms {
                (self.candidate, self.successor) = (commit, None);
                (self.min_later_time_ms, self.lookahead_count) = (u64::MAX, 0);
            } else {
                self.successor.get_or_insert(commit);
                self.min_later_time_ms = self.min_later_time_ms.min(commit.commit_time_ms);
            }
        }
        // Commits with wrong times do not show that the scan has passed the target.
        self.lookahead_count += usize::from(self.min_later_time_ms <= self.compute_time_limit_ms());
        self.lookahead_count > LOOKAHEAD_SEGMENTS
    }

    pub fn get_candidate_sequence(&self) -> Sequence {
        self.candidate.sequence
    }

    pub fn has_passed_target(&self) -> bool {
        self.lookahead_count > 0
    }

    /// The latest time at which the commit after `candidate` can have been made, by the present and `known_commits`.
    fn compute_time_limit_ms(&self) -> u64 {
        let later = self.known_commits.iter().filter(|commit| commit.sequence > self.candidate.sequence);
        later.map(|commit| commit.commit_time_ms).fold(self.now_ms + CLOCK_MARGIN_MS, u64::min)
    }

    /// Fails if the commit after the result has a wrong time, since it may have been made before the target.
    pub fn into_sequence(self, key: &EntityKey) -> Result<Sequence> {
        let EntityMetadata { sequence, commit_time_ms, .. } = self.candidate;
        let Some(successor) =
            self.successor.filter(|successor| successor.get_first_sequence() == sequence.next())
        else {
            return Err(ArchiveError::from_damage(
                key,
                format!("the commit after sequence {sequence} is missing"),
            ));
        };
        let has_wrong_time =
            successor.commit_time_ms > self.compute_time_limit_ms().min(self.min_later_time_ms);
        if has_wrong_time && commit_time_ms < self.target_time_ms {
            return Err(ArchiveError::Invalid(format!(
                "the state of {key} at Unix time {} ms is unknown, because sequence {} has the time {} ms from a clock \
                 that was ahead; restore by sequence: the last one known to precede the target is {sequence}",
                self.target_time_ms,
                successor.get_first_sequence(),
                successor.commit_time_ms
            )));
        }
        Ok(sequence)
    }
}
