//! Checks L1 to L3 for one entity.
//!
//! Each write gets a *token* when it runs, and stores it in the entity's head and in a range of its rows. Tokens ascend in
//! the order of execution, and an empty entity has the token 0. Every response names its sequence and the head's token.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::{Violation, ensure};

/// What a read has demanded.
#[derive(Clone, Debug)]
pub struct BoundedRead {
    pub start_time: Duration,
    pub max_staleness: Duration,
    pub min_sequence: u64,
    pub rows: Range<usize>,
}

/// What a read has returned.
#[derive(Clone, Copy, Debug)]
pub struct ReadAnswer {
    pub sequence: u64,
    pub head_token: u32,
    /// The sum of the tokens in the read's rows.
    pub token_sum: u64,
}

#[derive(Debug, Default)]
struct State {
    parent_token: u32,
    row_tokens: Vec<u32>,
}

#[derive(Debug)]
pub struct StalenessChecker {
    /// Indexed by token. It includes the writes that a rollback or a failover has undone.
    states: Vec<State>,
    /// The head's token at each sequence that a response has named.
    tokens: BTreeMap<u64, u32>,
    /// The times at which the highest acknowledged sequence has risen.
    acknowledgements: Vec<(Duration, u64)>,
}

impl StalenessChecker {
    pub fn new(row_count: usize) -> Self {
        let empty_state = State { parent_token: 0, row_tokens: vec![0; row_count] };
        Self { states: vec![empty_state], tokens: [(0, 0)].into(), acknowledgements: Vec::new() }
    }

    /// Returns the token of a write that has found `parent_token` in the head.
    pub fn record_write(&mut self, parent_token: u32, rows: Range<usize>) -> u32 {
        let (token, mut row_tokens) =
            (self.states.len() as u32, self.states[parent_token as usize].row_tokens.clone());
        row_tokens[rows].fill(token);
        self.states.push(State { parent_token, row_tokens });
        token
    }

    /// The highest sequence in any response so far.
    pub fn get_latest_sequence(&self) -> u64 {
        self.tokens.last_key_value().map_or(0, |(sequence, _)| *sequence)
    }

    /// Checks the response to a write, or with the token 0 to a deletion.
    pub fn check_acknowledgement(
        &mut self,
        time: Duration,
        sequence: u64,
        token: u32,
    ) -> Result<(), Violation> {
        if self.acknowledgements.last().is_none_or(|(_, highest)| *highest < sequence) {
            self.acknowledgements.push((time, sequence));
        }
        self.check_prefix(sequence, token)
    }

    /// `is_durable` tells whether `answer.sequence` was durable when the host answered.
    pub fn check_read(
        &mut self,
        read: &BoundedRead,
        answer: ReadAnswer,
        is_durable: bool,
    ) -> Result<(), Violation> {
        let describe = |problem: &str| format!("{problem}: {read:?} has returned {answer:?}");
        ensure(is_durable, || describe("L1: the sequence is not confirmed"))?;
        let expected_sum = (self.states.get(answer.head_token as usize))
            .map(|state| state.row_tokens[read.rows.clone()].iter().copied().map(u64::from).sum());
        ensure(expected_sum == Some(answer.token_sum), || {
            describe("L1: the rows are not those of the head's write")
        })?;
        self.check_prefix(answer.sequence, answer.head_token)?;
        ensure(answer.sequence >= read.min_sequence, || describe("L2: min_sequence is missing"))?;
        let count =
            self.acknowledgements.partition_point(|(time, _)| *time + read.max_staleness < read.start_time);
        match self.acknowledgements[..count].last() {
            Some((time, sequence)) if *sequence > answer.sequence => {
                Err(describe(&format!("L3: sequence {sequence} was acknowledged at {time:?}")))
            }
            _ => Ok(()),
        }
    }

    /// Checks that one order of commits explains this response and its neighbors by sequence.
    fn check_prefix(&mut self, sequence: u64, token: u32) -> Result<(), Violation> {
        let known_token = *self.tokens.entry(sequence).or_insert(token);
        ensure(known_token == token, || {
            format!("L1: sequence {sequence} has the tokens {known_token} and {token}")
        })?;
        let previous = self.tokens.range(..sequence).next_back().map(|(_, previous)| (*previous, token));
        let next = self.tokens.range(sequence + 1..).next().map(|(_, next)| (token, *next));
        previous.into_iter().chain(next).try_for_each(|(earlier, later)| {
            ensure(self.can_follow(earlier, later), || {
                format!("L1: token {later} cannot follow token {earlier}, next to sequence {sequence}")
            })
        })
    }

    /// Whether `later_token` descends from `earlier_token`, or from a deletion that has run after it.
    fn can_follow(&self, earlier_token: u32, later_token: u32) -> bool {
        let mut token = later_token;
        while token > earlier_token {
            token = self.states[token as usize].parent_token;
        }
        token == earlier_token || token == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tokens 1, 2 and 4 are committed with the sequences 1, 2 and 5. A failover has undone the token 3.
    fn create_checker() -> StalenessChecker {
        let mut checker = StalenessChecker::new(2);
        for (parent_token, rows) in [(0, 0..2), (1, 0..1), (2, 0..2), (2, 1..2)] {
            checker.record_write(parent_token, rows);
        }
        for (time_ms, sequence, token) in [(10, 1, 1), (20, 2, 2), (30, 5, 4)] {
            checker.check_acknowledgement(Duration::from_millis(time_ms), sequence, token).unwrap();
        }
        checker
    }

    #[test]
    fn each_rule_has_an_answer_that_breaks_it() {
        for (max_staleness_ms, min_sequence, [sequence, head_token, token_sum], is_durable, expected_rule) in [
            (70, 2, [2, 2, 3], true, None),
            (1, 5, [5, 4, 6], true, None),
            (1, 0, [6, 0, 0], true, None),
            (70, 0, [2, 2, 3], false, Some("L1")),
            (70, 0, [2, 2, 2], true, Some("L1")),
            (70, 0, [2, 4, 6], true, Some("L1")),
            (70, 0, [3, 3, 6], true, Some("L1")),
            (70, 0, [6, 2, 3], true, Some("L1")),
            (70, 3, [2, 2, 3], true, Some("L2")),
            (69, 0, [2, 2, 3], true, Some("L3")),
        ] {
            let (start_time, max_staleness) =
                (Duration::from_millis(100), Duration::from_millis(max_staleness_ms));
            let read = BoundedRead { start_time, max_staleness, min_sequence, rows: 0..2 };
            let answer = ReadAnswer { sequence, head_token: head_token as u32, token_sum };
            let violation = create_checker().check_read(&read, answer, is_durable).err();
            assert_eq!(violation.as_ref().map(|text| &text[..2]), expected_rule, "{read:?} {answer:?}");
        }
    }
}
