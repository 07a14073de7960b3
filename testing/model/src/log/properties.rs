//! What the log model must always satisfy, and the states that it must reach.

use stateright::Property;

use super::{ChangePhase, LogModel, list_members};

pub(super) fn list_properties() -> Vec<Property<LogModel>> {
    vec![
        Property::<LogModel>::always("a closed log holds every commit", |_, state| {
            !state.manifest.is_closed || state.commit_index <= state.manifest.archived_index
        }),
        // Restores, checkpoints and releases read the recorded segments of an open log.
        Property::<LogModel>::always("the segments of an open log hold only commits", |_, state| {
            state.manifest.is_closed || state.manifest.archived_index <= state.commit_index
        }),
        Property::<LogModel>::always("the segments hold each batch once", |_, state| {
            !state.manifest.has_gap_or_overlap
        }),
        // A round that is sent after the close has not expired, so this covers quorum reads too.
        Property::<LogModel>::always("the writer of a closed log has no lease", |model, state| {
            !state.manifest.is_closed
                || model.get_quorum_value(state, |process| process.granted_round)
                    <= state.get_expired_round(model.has_short_leases)
        }),
        Property::<LogModel>::always(
            "a member of the recorded ensemble can supply every commit",
            |model, state| {
                let holds_commits = |(node_index, _): (usize, usize)| {
                    let latest = state.nodes[node_index].processes.iter().rfind(|process| process.is_running);
                    latest.is_some_and(|process| process.durable_index >= state.commit_index)
                };
                // After a third loss, the only promise is that the log stays open.
                let has_third_loss = state.undetected_damage_count + state.count_detected_damage() > 2;
                state.trimmed_index <= state.manifest.archived_index
                    && (has_third_loss
                        || list_members(&model.roles, state.manifest.ensemble_index.into())
                            .any(holds_commits))
            },
        ),
        Property::<LogModel>::sometimes(
            "everything is committed, and the second ensemble is closed",
            |model, state| {
                state.manifest.is_closed
                    && state.phase == ChangePhase::Recorded
                    && state.commit_index == model.batch_count
            },
        ),
        Property::<LogModel>::sometimes("a close records a batch that was not committed", |model, state| {
            model.batch_count == 0 || state.commit_index < state.manifest.archived_index
        }),
        Property::<LogModel>::sometimes("a log is closed before its failure timeout", |model, state| {
            model.round_count == 0
                || !model.has_short_leases
                || state.manifest.is_closed
                    && model.get_quorum_value(state, |process| process.granted_round) > state.expired_round
        }),
        Property::<LogModel>::sometimes("the close overtakes the ensemble's put", |_, state| {
            state.manifest.is_closed
                && state.phase == ChangePhase::Recording
                && state.manifest.ensemble_index == 0
        }),
    ]
}
