//! The programs that calls run, and how they are drawn.

use bytes::Bytes;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::settings::choose;

const MAX_NESTING_DEPTH: u32 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ScriptStep {
    /// Appends to the ledger, and may set the alarm in the same transaction.
    Write {
        alarm_delay_ms: Option<u64>,
    },
    /// Keeps the host's scheduler busy.
    Compute {
        duration_ms: u64,
    },
    Sleep {
        duration_ms: u64,
        blocks_events: bool,
    },
    /// Waits until the transaction is durable.
    Sync,
    /// Stands for an outgoing HTTP request.
    Task {
        is_awaited: bool,
    },
    Call {
        entity_index: usize,
        script: Script,
        is_awaited: bool,
    },
    /// Rolls the turn back and fails the call.
    Fail,
    /// Fails the turn, which drops the instance with all its calls.
    Reset,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Script {
    /// The same in every attempt of one call.
    pub call_id: u64,
    pub steps: Vec<ScriptStep>,
    /// Whether each write is a step of a durable call.
    pub is_durable: bool,
    /// In a call from an entity, the observation that the sender made it from.
    pub sender_observation_index: Option<usize>,
}

impl Script {
    pub fn new(random: &mut Rng, steps: Vec<ScriptStep>) -> Self {
        Self { call_id: random.u64(..), steps, is_durable: false, sender_observation_index: None }
    }

    /// A script without steps is a read.
    pub fn generate(random: &mut Rng, entity_count: usize, depth: u32) -> Self {
        let step_count = choose(random, &[0, 0, 1, 1, 2, 3, 5]);
        let generate_step = |_| match random.u8(..100) {
            0..12 => ScriptStep::Sleep {
                duration_ms: choose(random, &[0, 0, 5, 30, 30, 1500]),
                blocks_events: false,
            },
            12..15 => ScriptStep::Sleep { duration_ms: choose(random, &[0, 30]), blocks_events: true },
            15..21 => ScriptStep::Sync,
            21..33 => ScriptStep::Task { is_awaited: random.bool() },
            33..48 if depth < MAX_NESTING_DEPTH => ScriptStep::Call {
                entity_index: random.usize(..entity_count),
                script: Self::generate(random, entity_count, depth + 1),
                is_awaited: random.u8(..3) > 0,
            },
            48..54 => ScriptStep::Fail,
            54 => ScriptStep::Reset,
            55..60 => ScriptStep::Compute { duration_ms: random.u64(1..10) },
            60..64 => ScriptStep::Write { alarm_delay_ms: Some(choose(random, &[0, 50, 2000])) },
            _ => ScriptStep::Write { alarm_delay_ms: None },
        };
        let steps = (0..step_count).map(generate_step).collect();
        Self::new(random, steps)
    }

    /// A resumed call repeats its tasks, entity calls and resets, so the script has none.
    pub fn generate_durable(random: &mut Rng) -> Self {
        let mut steps =
            Vec::from_iter((0..3).flat_map(|_| Self::generate(random, 1, MAX_NESTING_DEPTH).steps));
        steps.retain(|step| !matches!(step, ScriptStep::Task { .. } | ScriptStep::Reset));
        Self { is_durable: true, ..Self::new(random, steps) }
    }

    pub fn count_writes(&self) -> usize {
        self.steps.iter().filter(|step| matches!(step, ScriptStep::Write { .. })).count()
    }

    pub fn encode_arguments(&self) -> Bytes {
        serde_json::to_vec(&[self]).expect("a script is serializable").into()
    }

    pub fn decode_arguments(arguments: &[u8]) -> Self {
        serde_json::from_slice::<(Self,)>(arguments).expect("the arguments come from encode_arguments").0
    }
}
