//! Checks P1 to P4 for one entity.
//!
//! Every write produces a unique version, and every response names the version that it observed. The history is
//! then linearizable exactly if all observed versions lie on one chain of writes, and no call observes less than
//! a call that ended before it began. That needs no search, so each response is checked when it happens.

use std::collections::BTreeMap;

use super::{Violation, ensure};

/// Identifies a state of an entity. The default value is the state before the first write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub sequence: u64,
    pub digest: u64,
}

/// The highest sequence and epoch in any response before a call began.
#[derive(Clone, Copy, Debug, Default)]
pub struct CallStart {
    sequence: u64,
    epoch: u64,
}

#[derive(Debug, Default)]
pub struct HistoryChecker {
    /// The predecessor of each version that a log has accepted.
    parents: BTreeMap<Version, Version>,
    /// The versions that are known to be committed, from sequence 1 on.
    chain: Vec<Version>,
    /// The highest sequence in a response of each epoch.
    answered_sequences: BTreeMap<u64, u64>,
    answered: CallStart,
}

impl HistoryChecker {
    /// The versions that are known to be committed, oldest first.
    pub fn get_chain(&self) -> &[Version] {
        &self.chain
    }

    pub fn begin_call(&self) -> CallStart {
        self.answered
    }

    /// Records a write that may take effect. A write that was refused is never recorded, so it must not appear.
    pub fn record_write(&mut self, parent: Version, version: Version) {
        assert_eq!(version.sequence, parent.sequence + 1);
        self.parents.insert(version, parent);
    }

    pub fn check_response(
        &mut self,
        start: CallStart,
        epoch: u64,
        version: Version,
    ) -> Result<(), Violation> {
        ensure(version.sequence >= start.sequence, || {
            format!(
                "P2: epoch {epoch} answered with sequence {} after sequence {}",
                version.sequence, start.sequence
            )
        })?;
        ensure(epoch >= start.epoch, || format!("P3: epoch {epoch} answered after epoch {}", start.epoch))?;
        self.extend_chain(version)?;
        let sequence = self.answered_sequences.entry(epoch).or_default();
        *sequence = version.sequence.max(*sequence);
        self.answered.sequence = self.answered.sequence.max(version.sequence);
        self.answered.epoch = self.answered.epoch.max(epoch);
        Ok(())
    }

    /// Checks a state that the owner at `epoch` restored from the archive.
    pub fn check_restore(&mut self, epoch: u64, version: Version) -> Result<(), Violation> {
        let expected =
            self.answered_sequences.range(..epoch).map(|(_, sequence)| *sequence).max().unwrap_or(0);
        ensure(version.sequence >= expected, || {
            format!(
                "P1: epoch {epoch} restored sequence {}, but {expected} was acknowledged",
                version.sequence
            )
        })?;
        self.extend_chain(version)
    }

    /// Expects the versions after `sequence` to be lost, so that none of them may be observed again.
    pub fn discard_versions_after(&mut self, sequence: u64) {
        self.chain.truncate(sequence as usize);
        self.parents.retain(|version, _| version.sequence <= sequence);
        for answered in self.answered_sequences.values_mut().chain([&mut self.answered.sequence]) {
            *answered = sequence.min(*answered);
        }
    }

    fn extend_chain(&mut self, version: Version) -> Result<(), Violation> {
        let (mut ancestor, mut additions) = (version, Vec::new());
        while ancestor.sequence > self.chain.len() as u64 {
            additions.push(ancestor);
            ancestor = *self
                .parents
                .get(&ancestor)
                .ok_or_else(|| format!("P4: no accepted write made {ancestor:?}"))?;
        }
        let committed = ancestor
            .sequence
            .checked_sub(1)
            .map_or_else(Version::default, |index| self.chain[index as usize]);
        ensure(ancestor == committed, || {
            format!("P4: two different commits have sequence {}", ancestor.sequence)
        })?;
        self.chain.extend(additions.into_iter().rev());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Version = Version { sequence: 1, digest: 10 };
    const SECOND: Version = Version { sequence: 2, digest: 20 };
    const RIVAL: Version = Version { sequence: 2, digest: 21 };

    fn create_checker() -> HistoryChecker {
        let mut checker = HistoryChecker::default();
        checker.record_write(Version::default(), FIRST);
        checker.record_write(FIRST, SECOND);
        checker.record_write(FIRST, RIVAL);
        checker.check_response(checker.begin_call(), 2, SECOND).unwrap();
        checker
    }

    #[test]
    fn concurrent_call_may_observe_an_earlier_version() {
        assert_eq!(create_checker().check_response(CallStart::default(), 1, FIRST), Ok(()));
    }

    #[test]
    fn each_kind_of_violation_is_reported() {
        let mut checker = create_checker();
        let start = checker.begin_call();
        assert!(checker.check_restore(3, FIRST).unwrap_err().starts_with("P1"));
        assert!(checker.check_response(start, 2, FIRST).unwrap_err().starts_with("P2"));
        assert!(checker.check_response(start, 1, SECOND).unwrap_err().starts_with("P3"));
        assert!(checker.check_response(start, 3, RIVAL).unwrap_err().starts_with("P4"));
        assert!(checker.check_restore(3, Version { sequence: 3, digest: 30 }).unwrap_err().starts_with("P4"));
    }
}
