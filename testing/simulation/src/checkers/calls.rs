//! Checks the output gate, `not_applied` (X4), idempotency keys, alarms and durable calls.
//!
//! Each entity appends to a ledger, whose version depends on all its entries. Every entry names the call that wrote
//! it, and every output names the *observation* that it was made from: the version at that point of a turn.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use pindb_protocol::{EntityKey, PartitionSource, Sequence};

use super::{CallStart, Version, Violation, ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerEntry {
    Write { call_id: u64, step_index: usize, alarm_time_ms: Option<u64> },
    AlarmRun { time_ms: u64 },
}

/// How one copy of a call has ended at a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttemptOutcome {
    Succeeded {
        write_count: usize,
    },
    NotApplied,
    /// This includes a cancellation.
    Unknown,
}

#[derive(Debug)]
struct Observation {
    key: EntityKey,
    version: Version,
    /// The commit that must be durable before an output, or `None` after a rollback.
    required_sequence: Option<Sequence>,
}

#[derive(Debug, Default)]
struct CallRecord {
    /// The start of the earliest attempt that may have had an effect.
    start: CallStart,
    running_attempt_count: usize,
    /// Whether an attempt has ended with another outcome than `not_applied`.
    may_be_applied: bool,
    acknowledged_write_count: usize,
    output_step_indexes: Vec<usize>,
    /// The writes that must all commit once one has. It is 0 unless the call is durable, and after its code has failed.
    durable_write_count: Option<usize>,
}

impl CallRecord {
    fn is_not_applied(&self) -> bool {
        self.running_attempt_count == 0 && !self.may_be_applied
    }
}

#[derive(Debug, Default)]
pub struct CallChecker {
    calls: BTreeMap<u64, CallRecord>,
    entries: BTreeMap<Version, LedgerEntry>,
    observations: Vec<Observation>,
    /// The observations from this index on belong to the latest turn.
    turn_start_index: usize,
    /// The observations from this index on have seen the open commit group, if there is one.
    group_start_index: usize,
    /// Whether the latest turn has written an entry that has neither committed nor been rolled back.
    has_open_entry: bool,
    durable_sequences: BTreeMap<EntityKey, Sequence>,
    /// The archived state of the opened partitions. A recovery can archive a commit that its writer never confirms.
    sources: Vec<Weak<dyn PartitionSource>>,
}

impl CallChecker {
    /// Returns the start against which the attempt's response is checked. A retry may return the first result.
    pub fn begin_attempt(&mut self, call_id: u64, start: CallStart) -> CallStart {
        let call = self.calls.entry(call_id).or_default();
        if call.is_not_applied() {
            call.start = start;
        }
        call.running_attempt_count += 1;
        call.start
    }

    pub fn end_attempt(&mut self, call_id: u64, outcome: AttemptOutcome) -> Result<(), Violation> {
        let call = self.calls.get_mut(&call_id).expect("the attempt has begun");
        call.running_attempt_count -= 1;
        call.may_be_applied |= outcome != AttemptOutcome::NotApplied;
        if let AttemptOutcome::Succeeded { write_count } = outcome {
            call.acknowledged_write_count = write_count;
        }
        ensure(!call.is_not_applied() || call.output_step_indexes.is_empty(), || {
            format!("X4: call {call_id} is not_applied, and an output of it has left its entity")
        })
    }

    pub fn begin_turn(&mut self) {
        (self.turn_start_index, self.has_open_entry) = (self.observations.len(), false);
    }

    /// Checks that code of the call may run now.
    pub fn check_execution(&self, call_id: u64) -> Result<(), Violation> {
        ensure(!self.calls[&call_id].is_not_applied(), || {
            format!("X4: call {call_id} runs after not_applied")
        })
    }

    pub fn record_entry(&mut self, version: Version, entry: LedgerEntry) {
        self.entries.insert(version, entry);
        self.has_open_entry = true;
    }

    /// Records that a durable call must be resumed until it has committed `write_count` writes. The lowest count holds.
    pub fn limit_durable_writes(&mut self, call_id: u64, write_count: usize) {
        let count = &mut self.calls.get_mut(&call_id).expect("the call has begun").durable_write_count;
        *count = Some(write_count.min(count.unwrap_or(write_count)));
    }

    /// Records a commit with `sequence`, or with `None` its refusal. The runtime also commits between turns.
    pub fn record_append(&mut self, sequence: Option<Sequence>) {
        if self.has_open_entry {
            self.end_transaction(sequence);
        }
    }

    /// Records that a commit begins a group. The runtime also commits between turns.
    pub fn begin_group(&mut self) {
        self.group_start_index =
            if self.has_open_entry { self.turn_start_index } else { self.observations.len() };
    }

    /// Records that the group's record ends with `sequence`, or with `None` that its log has ended.
    pub fn end_group(&mut self, sequence: Option<Sequence>) {
        for observation in &mut self.observations[self.group_start_index..] {
            observation.required_sequence = observation.required_sequence.and(sequence);
        }
        self.has_open_entry = false;
    }

    /// `sequence` is the entity's latest commit on its host. Returns the observation's index.
    pub fn record_observation(&mut self, key: &EntityKey, version: Version, sequence: Sequence) -> usize {
        self.observations.push(Observation { key: key.clone(), version, required_sequence: Some(sequence) });
        self.observations.len() - 1
    }

    /// Records that the latest turn has committed as `sequence`, or with `None` that it was rolled back.
    pub fn end_transaction(&mut self, sequence: Option<Sequence>) {
        let observations = &mut self.observations[self.turn_start_index..];
        observations.iter_mut().for_each(|observation| observation.required_sequence = sequence);
        self.begin_turn();
    }

    /// Records a commit that a log has confirmed, or that a new owner has found in the archive.
    pub fn record_durable_commit(&mut self, key: &EntityKey, sequence: Sequence) {
        let durable_sequence = self.durable_sequences.entry(key.clone()).or_default();
        *durable_sequence = sequence.max(*durable_sequence);
    }

    pub fn record_source(&mut self, source: &Arc<dyn PartitionSource>) {
        self.sources.push(Arc::downgrade(source));
    }

    pub fn is_durable(&self, key: &EntityKey, sequence: Sequence) -> bool {
        let mut archived = self.sources.iter().filter_map(|source| source.upgrade()?.get_metadata(key));
        sequence <= self.durable_sequences.get(key).copied().unwrap_or_default()
            || archived.any(|metadata| sequence <= metadata.sequence)
    }

    /// Checks an output that is leaving its entity now, and returns the entity and the version that it reveals.
    pub fn check_output(&self, observation_index: usize) -> Result<(EntityKey, Version), Violation> {
        let Observation { key, version, required_sequence } = &self.observations[observation_index];
        let sequence = required_sequence.ok_or_else(|| format!("X2: a rolled back output has left {key}"))?;
        ensure(self.is_durable(key, sequence), || {
            format!("R1: an output has left {key} before sequence {sequence} was durable")
        })?;
        Ok((key.clone(), *version))
    }

    /// Checks a task that a step of the call has started outside its entity.
    pub fn check_task(&mut self, call_id: u64, step_index: usize) -> Result<(), Violation> {
        self.check_execution(call_id)?;
        let step_indexes = &mut self.calls.get_mut(&call_id).expect("the call has begun").output_step_indexes;
        ensure(!step_indexes.contains(&step_index), || {
            format!("idempotency: the task of step {step_index} of call {call_id} has run twice")
        })?;
        step_indexes.push(step_index);
        Ok(())
    }

    /// Returns the time of the alarm that is pending after the entries of `chain`.
    pub fn check_alarms(&self, chain: &[Version]) -> Result<Option<u64>, Violation> {
        chain.iter().try_fold(None, |pending_time_ms, version| match self.entries[version] {
            LedgerEntry::Write { alarm_time_ms, .. } => Ok(alarm_time_ms.or(pending_time_ms)),
            LedgerEntry::AlarmRun { time_ms } if pending_time_ms.is_some_and(|due| due <= time_ms) => {
                Ok(None)
            }
            entry => Err(format!("alarm: {entry:?} follows the alarm time {pending_time_ms:?}")),
        })
    }

    /// Compares the outcomes of all calls with `versions`, the contents of all ledgers. Returns a durable call that
    /// has yet to be resumed, if there is one.
    pub fn check_ledgers<'a>(
        &self,
        versions: impl Iterator<Item = &'a Version>,
    ) -> Result<Option<u64>, Violation> {
        let mut written_steps = BTreeMap::<u64, Vec<usize>>::new();
        for version in versions {
            let LedgerEntry::Write { call_id, step_index, .. } = self.entries[version] else { continue };
            let step_indexes = written_steps.entry(call_id).or_default();
            ensure(!step_indexes.contains(&step_index), || {
                format!("idempotency: step {step_index} of call {call_id} has committed twice")
            })?;
            step_indexes.push(step_index);
        }
        self.calls.iter().try_fold(None, |unfinished_call_id, (call_id, call)| {
            let write_count = written_steps.get(call_id).map_or(0, Vec::len);
            ensure(write_count == 0 || !call.is_not_applied(), || {
                format!("X4: call {call_id} is not_applied, and has committed")
            })?;
            ensure(write_count >= call.acknowledged_write_count, || {
                format!(
                    "P1: call {call_id} has succeeded, and only {write_count} of its writes have committed"
                )
            })?;
            let is_unfinished = (1..call.durable_write_count.unwrap_or(0)).contains(&write_count);
            Ok(unfinished_call_id.or(is_unfinished.then_some(*call_id)))
        })
    }
}
