//! Checks what faults may cost: the kinds of errors, and a scenario's conditions (P5).

use std::collections::HashSet;

use crate::{
    Call, Condition, Event, History, Interval, Operation, Outcome, StaleRead, Violation, ViolationKind,
};

/// The client addressed a former owner with `Pindb-Forward: false`, or a node that had stopped.
const ROUTING_ERROR_CODES: [&str; 2] = ["not_owner", "connection_failed"];

pub(crate) fn check_conditions(history: &History, violations: &mut Vec<Violation>) {
    for event in &history.events {
        let (kind, call, message) = match event {
            Event::Call(call) | Event::StaleRead(StaleRead { call, .. })
                if matches!(call.outcome, Outcome::Failure { is_expected: false, .. }) =>
            {
                (ViolationKind::UnexpectedError, Some(call), format!("{call:?}"))
            }
            Event::Condition { condition, interval } => {
                let calls = find_counterexamples(history, *condition, *interval);
                let Some(&call) = calls.first() else { continue };
                let message = format!("{} calls violate {condition:?}, among them {call:?}", calls.len());
                (ViolationKind::ConditionFailed, Some(call), message)
            }
            Event::Failure(message) => (ViolationKind::ConditionFailed, None, message.clone()),
            _ => continue,
        };
        violations.push(Violation { kind, entity: call.map(|call| call.entity.clone()), message });
    }
}

fn find_counterexamples(history: &History, condition: Condition, interval: Interval) -> Vec<&Call> {
    let calls = history
        .iter_calls()
        .filter(|call| (interval.start_us..interval.end_us).contains(&call.interval.start_us));
    match condition {
        Condition::NoAcknowledgedWrite => {
            let earlier_calls = history.iter_calls().filter(|call| call.interval.start_us < interval.start_us);
            let earlier_operations: HashSet<Operation> = earlier_calls.map(|call| call.operation).collect();
            calls
                .filter(|call| call.get_result().is_some() && call.interval.end_us < interval.end_us)
                .filter(|call| call.operation != Operation::Read && !earlier_operations.contains(&call.operation))
                .collect()
        }
        Condition::NoFailedCall => calls
            .filter(|call| call.get_result().is_none() && !call.has_short_deadline)
            .filter(|call| !matches!(call.operation, Operation::AbortedAppend(_)))
            .filter(|call| !matches!(&call.outcome, Outcome::Failure { code, .. } if ROUTING_ERROR_CODES.contains(&code.as_str())))
            .collect(),
    }
}
