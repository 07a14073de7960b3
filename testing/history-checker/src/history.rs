//! The history format: one line of JSON for the [`Header`], then one for each [`Event`].

use std::collections::BTreeSet;
use std::io::BufRead;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::LedgerState;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub format_version: u32,
    pub run_id: String,
    /// Distinguishes the processes that record one run.
    pub recorder_index: u16,
}

impl Header {
    pub const FORMAT_VERSION: u32 = 1;
}

/// Unix times on the recorder's clock, which never steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub start_us: u64,
    pub end_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Appends this entry id. Calls with the same id are attempts of one request.
    Append(u64),
    /// Appends this entry id and throws, so it must be rolled back.
    AbortedAppend(u64),
    Read,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Success {
        state: LedgerState,
        /// Unknown if another entity made the call.
        sequence: Option<u64>,
    },
    Failure {
        code: String,
        message: String,
        /// False if the outcome was `not_applied`.
        may_be_applied: bool,
        /// Whether a fault may cause this error, or the operation asked for it.
        is_expected: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub node: String,
    pub epoch: u64,
}

/// One HTTP request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub entity: String,
    pub operation: Operation,
    pub interval: Interval,
    /// The recipient and the request's options, for diagnosis.
    pub route: String,
    /// Whether the deadline was chosen to expire while the request runs.
    pub has_short_deadline: bool,
    /// The node that ran the call, if the client could tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<Owner>,
    pub outcome: Outcome,
}

impl Call {
    pub fn get_result(&self) -> Option<(LedgerState, Option<u64>)> {
        match self.outcome {
            Outcome::Success { state, sequence } => Some((state, sequence)),
            Outcome::Failure { .. } => None,
        }
    }
}

/// A read with `Pindb-Max-Staleness-Ms`. It need not be linearizable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleRead {
    pub call: Call,
    pub max_staleness_ms: u64,
    pub min_sequence: u64,
    pub is_served_by_replica: bool,
}

/// An entity's exported database, taken after the recorder's last call to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub entity: String,
    pub interval: Interval,
    pub sequence: u64,
    /// The result of [`crate::read_ledger_database`].
    pub entry_ids: Result<Vec<u64>, String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    /// No entry is both first sent and acknowledged within the interval.
    NoAcknowledgedWrite,
    /// No call that starts within the interval fails, unless it was meant to or had a short deadline.
    NoFailedCall,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Call(Call),
    StaleRead(StaleRead),
    Snapshot(Snapshot),
    Fault {
        description: String,
        interval: Interval,
    },
    /// A deployment with one more migration, or a first one with a random value. It may add a commit to each entity.
    Migration,
    Condition {
        condition: Condition,
        interval: Interval,
    },
    /// A failure that the driver observed outside calls, such as a crashed node.
    Failure(String),
    /// The last event of a complete history.
    End,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub header: Header,
    pub events: Vec<Event>,
}

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("line {line_number} is invalid: {error}")]
    InvalidLine { line_number: usize, error: serde_json::Error },
    #[error("format_version {0} is not supported")]
    UnsupportedVersion(u32),
    #[error("the history is incomplete: its recorder did not finish")]
    Incomplete,
    #[error("the histories belong to the different runs {0} and {1}")]
    DifferentRuns(String, String),
    #[error("two histories have the recorder_index {0}")]
    DuplicateRecorder(u16),
}

fn parse_line<T: DeserializeOwned>(line_index: usize, line: &str) -> Result<T, HistoryError> {
    serde_json::from_str(line.trim_start_matches('\u{feff}'))
        .map_err(|error| HistoryError::InvalidLine { line_number: line_index + 1, error })
}

impl History {
    pub fn from_reader(reader: impl BufRead) -> Result<Self, HistoryError> {
        #[derive(Deserialize)]
        struct Version {
            format_version: u32,
        }
        let mut lines = reader
            .lines()
            .enumerate()
            .filter(|(_, line)| !line.as_ref().is_ok_and(|line| line.trim().is_empty()));
        let (line_index, line) = lines.next().ok_or(HistoryError::Incomplete)?;
        let line = line?;
        let Version { format_version } = parse_line(line_index, &line)?;
        if format_version != Header::FORMAT_VERSION {
            return Err(HistoryError::UnsupportedVersion(format_version));
        }
        let header = parse_line(line_index, &line)?;
        let events: Vec<Event> =
            lines.map(|(index, line)| parse_line(index, &line?)).collect::<Result<_, _>>()?;
        if events.last() != Some(&Event::End) {
            return Err(HistoryError::Incomplete);
        }
        Ok(Self { header, events })
    }

    pub fn iter_calls(&self) -> impl Iterator<Item = &Call> {
        self.events.iter().filter_map(|event| if let Event::Call(call) = event { Some(call) } else { None })
    }
}

pub(crate) fn validate_headers(histories: &[History]) -> Result<(), HistoryError> {
    let mut recorder_indexes = BTreeSet::new();
    for History { header, .. } in histories {
        let run_id = &histories[0].header.run_id;
        if header.run_id != *run_id {
            return Err(HistoryError::DifferentRuns(run_id.clone(), header.run_id.clone()));
        }
        if !recorder_indexes.insert(header.recorder_index) {
            return Err(HistoryError::DuplicateRecorder(header.recorder_index));
        }
    }
    Ok(())
}
