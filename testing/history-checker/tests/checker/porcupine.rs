//! Compares the linearizability check with Porcupine, which searches all orders and knows only the sequential model.

use pindb_history_checker::{Call, LedgerState, Operation, Outcome, ViolationKind};
use rand::prelude::*;

use crate::support::*;

const HISTORY_COUNT: u64 = 50_000;

#[derive(Clone, Debug)]
struct LedgerModel;

impl porcupine_rs::Model for LedgerModel {
    type State = LedgerState;
    type Op = Call;
    type Metadata = ();

    fn init() -> LedgerState {
        LedgerState::default()
    }

    fn step(state: &LedgerState, call: &Call) -> (bool, LedgerState) {
        let next_state = match call.operation {
            Operation::Append(entry_id) => state.append_entry(entry_id),
            _ => *state,
        };
        (call.get_result().is_none_or(|(result, _)| result == next_state), next_state)
    }
}

/// A call with an unknown outcome never returns, so Porcupine may put it after the final read.
fn check_with_porcupine(calls: &[Call], final_entry_ids: &[u64]) -> bool {
    let operations: Vec<porcupine_rs::Operation<LedgerModel>> = (calls.iter().cloned())
        .chain([create_read(1000..1001, final_entry_ids)])
        .filter(|call| !matches!(call.outcome, Outcome::Failure { may_be_applied: false, .. }))
        .map(|call| porcupine_rs::Operation {
            client_id: None,
            call_time: call.interval.start_us as i64,
            return_time: call.get_result().map_or(2000, |_| call.interval.end_us as i64),
            op: call,
            metadata: None,
        })
        .collect();
    porcupine_rs::check_operations(&operations)
}

/// Runs a server that sometimes loses, repeats or reorders entries, misreports an outcome or answers too early.
fn generate_history(random: &mut StdRng) -> (Vec<Call>, Vec<u64>) {
    let (mut calls, mut entry_ids) = (Vec::new(), Vec::new());
    for entry_id in 1..random.random_range(2..12) {
        let operation = if random.random_bool(0.6) { Operation::Append(entry_id) } else { Operation::Read };
        let is_applied = random.random_bool(0.8);
        if is_applied && operation != Operation::Read {
            entry_ids.push(entry_id);
        }
        let outcome = match (random.random_bool(0.25), is_applied != random.random_bool(0.02)) {
            (true, _) => create_failure(true),
            (false, true) => create_success(&entry_ids),
            (false, false) => create_failure(false),
        };
        let time = if random.random_bool(0.15) { random.random_range(100..160) } else { 100 + entry_id * 5 };
        let times = time - random.random_range(0..12)..time + random.random_range(0..12);
        calls.push(create_call(times, operation, outcome));
        match random.random_range(0..100) {
            0 => drop(entry_ids.pop()),
            1 => entry_ids.extend(entry_ids.last().copied()),
            2 => entry_ids.reverse(),
            _ => {}
        }
    }
    (calls, entry_ids)
}

#[test]
fn agrees_with_porcupine_on_random_histories() {
    let mut linearizable_count = 0;
    for seed in 0..HISTORY_COUNT {
        let (calls, entry_ids) = generate_history(&mut StdRng::seed_from_u64(seed));
        let is_linearizable = !check_calls(&calls, &entry_ids).contains(&ViolationKind::NotLinearizable);
        assert_eq!(is_linearizable, check_with_porcupine(&calls, &entry_ids), "seed {seed}: {calls:#?}");
        linearizable_count += u64::from(is_linearizable);
    }
    println!("{linearizable_count} of {HISTORY_COUNT} histories are linearizable");
    assert!((HISTORY_COUNT / 4..HISTORY_COUNT * 3 / 4).contains(&linearizable_count));
}
