//! Looks for evidence that two owners answered for one entity (P3).

use std::collections::BTreeMap;

use crate::entity_history::{EntityHistory, RankedInterval, Recorded};
use crate::violation::{ViolationKind, ViolationList};

pub(crate) fn check_ownership(entity: &EntityHistory, list: &mut ViolationList) {
    if let Some(message) = find_second_owner(entity) {
        list.add_violation(ViolationKind::TwoOwners, message);
    }
}

fn find_second_owner(entity: &EntityHistory) -> Option<String> {
    let (mut states_by_sequence, mut nodes_by_epoch) = (BTreeMap::new(), BTreeMap::new());
    let mut epochs = Vec::new();
    for &Recorded { recorder_index, value: call } in &entity.calls {
        let Some((state, sequence)) = call.get_result() else { continue };
        if let Some(sequence) = sequence {
            let other_state = *states_by_sequence.entry(sequence).or_insert(state);
            if other_state != state {
                return Some(format!(
                    "sequence {sequence} was returned with {other_state:?} and with {state:?}"
                ));
            }
        }
        let Some(owner) = &call.owner else { continue };
        let other_node = *nodes_by_epoch.entry(owner.epoch).or_insert(&owner.node);
        if *other_node != owner.node {
            return Some(format!("{other_node} and {} both answered at epoch {}", owner.node, owner.epoch));
        }
        epochs.push(RankedInterval { rank: owner.epoch, recorder_index, interval: call.interval });
    }
    let [superseded, successor] = entity.find_order_inversion(epochs)?;
    Some(format!(
        "the owner of epoch {} answered a call sent at {} us, after an answer of epoch {} at {} us",
        superseded.rank, superseded.interval.start_us, successor.rank, successor.interval.end_us
    ))
}
