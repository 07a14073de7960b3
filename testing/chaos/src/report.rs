//! The counts and the verdict of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use pindb_history_checker::{Event, History, HistoryError, Operation, Outcome, Violation, check_histories};
use serde::Serialize;

const FORMAT_VERSION: u32 = 1;
const PRINTED_VIOLATIONS_PER_KIND: usize = 3;

#[derive(Debug, Default, Serialize)]
pub struct Report {
    format_version: u32,
    call_count: u64,
    acknowledged_write_count: u64,
    successful_read_count: u64,
    /// The successful reads with bounded staleness, and those of them that a replica answered.
    stale_read_count: u64,
    replica_read_count: u64,
    not_applied_count: u64,
    unknown_count: u64,
    failures_by_code: BTreeMap<String, u64>,
    exported_ledger_count: usize,
    faults: Vec<String>,
    pub violations: Vec<Violation>,
}

impl Report {
    pub fn from_histories(histories: &[History], clock_error_us: u64) -> Result<Self, HistoryError> {
        let mut violations = check_histories(histories, clock_error_us)?;
        violations.sort_by_key(|violation| violation.kind);
        let mut report = Self { format_version: FORMAT_VERSION, violations, ..Self::default() };
        let mut exported_ledgers = BTreeSet::new();
        for event in histories.iter().flat_map(|history| &history.events) {
            match event {
                Event::Call(call) => report.count_call(call.operation, &call.outcome),
                Event::StaleRead(read) => {
                    report.stale_read_count += u64::from(read.call.get_result().is_some());
                    report.replica_read_count += u64::from(read.is_served_by_replica);
                }
                Event::Snapshot(snapshot) => drop(exported_ledgers.insert(&snapshot.entity)),
                Event::Fault { description, .. } => report.faults.push(description.clone()),
                _ => {}
            }
        }
        report.exported_ledger_count = exported_ledgers.len();
        Ok(report)
    }

    fn count_call(&mut self, operation: Operation, outcome: &Outcome) {
        self.call_count += 1;
        match outcome {
            Outcome::Success { .. } if operation == Operation::Read => self.successful_read_count += 1,
            Outcome::Success { .. } => self.acknowledged_write_count += 1,
            Outcome::Failure { code, may_be_applied, .. } => {
                *if *may_be_applied { &mut self.unknown_count } else { &mut self.not_applied_count } += 1;
                *self.failures_by_code.entry(code.clone()).or_default() += 1;
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} calls: {} acknowledged writes, {} reads, {} not applied, {} unknown",
            self.call_count,
            self.acknowledged_write_count,
            self.successful_read_count,
            self.not_applied_count,
            self.unknown_count
        )?;
        writeln!(
            formatter,
            "{} reads with bounded staleness, {} of them from replicas",
            self.stale_read_count, self.replica_read_count
        )?;
        let (fault_count, violation_count) = (self.faults.len(), self.violations.len());
        writeln!(
            formatter,
            "{fault_count} faults, {} exported ledgers, {violation_count} violations",
            self.exported_ledger_count
        )?;
        for group in self.violations.chunk_by(|first, second| first.kind == second.kind) {
            for (index, violation) in group.iter().enumerate().take(PRINTED_VIOLATIONS_PER_KIND) {
                writeln!(formatter, "  [{} of {}] {violation}", index + 1, group.len())?;
            }
        }
        Ok(())
    }
}
