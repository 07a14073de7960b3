//! Conditional puts and garbage collection (R11).
//!
//! Each writer uploads an object and publishes it in place of the manifest's object. It never learns the outcome
//! from the put's reply, only by reading back. Every put that was sent may land at any later time, any number of
//! times. A collector may act on any version of the manifest that ever existed.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// A deliberate mistake, for which the checker must find a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ManifestFlaw {
    TreatUnchangedAsFailed,
    IgnoreNonces,
    DeleteAnyUnreferencedObject,
}

/// Serves as the nonce of a put and as the name of its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Put {
    writer_index: usize,
    base_version: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Writer {
    Ready,
    Waiting(Put),
    Finished { is_applied: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ManifestState {
    writers: Vec<Writer>,
    /// The put that made each version.
    versions: Vec<Put>,
    sent_puts: BTreeSet<Put>,
    objects: BTreeSet<Put>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ManifestAction {
    /// The writer has read `base_version`, perhaps long ago.
    UploadAndSend(Put),
    Apply(Put),
    ReadBack(Put),
    Delete(Put),
}

#[derive(Clone, Debug)]
pub struct ManifestModel {
    pub writer_count: usize,
    pub flaw: Option<ManifestFlaw>,
}

impl Model for ManifestModel {
    type State = ManifestState;
    type Action = ManifestAction;

    fn init_states(&self) -> Vec<ManifestState> {
        let writers = vec![Writer::Ready; self.writer_count];
        vec![ManifestState {
            writers,
            versions: Vec::new(),
            sent_puts: BTreeSet::new(),
            objects: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &ManifestState, actions: &mut Vec<ManifestAction>) {
        let current_version = state.versions.len();
        for (writer_index, writer) in state.writers.iter().enumerate() {
            match *writer {
                Writer::Ready => {
                    let puts =
                        (0..=current_version).rev().map(|base_version| Put { writer_index, base_version });
                    actions.extend(
                        puts.take_while(|put| !state.sent_puts.contains(put))
                            .map(ManifestAction::UploadAndSend),
                    );
                }
                Writer::Waiting(put) => actions.push(ManifestAction::ReadBack(put)),
                Writer::Finished { .. } => {}
            }
        }
        let applicable = state.sent_puts.iter().filter(|put| put.base_version == current_version);
        actions.extend(applicable.copied().map(ManifestAction::Apply));
        let is_garbage = |object: &Put, version: usize| {
            state.versions[..version].last() != Some(object)
                && (object.base_version < version
                    || self.flaw == Some(ManifestFlaw::DeleteAnyUnreferencedObject))
        };
        let garbage = state
            .objects
            .iter()
            .filter(|object| (0..=current_version).any(|version| is_garbage(object, version)));
        actions.extend(garbage.copied().map(ManifestAction::Delete));
    }

    fn next_state(&self, previous: &ManifestState, action: ManifestAction) -> Option<ManifestState> {
        let mut state = previous.clone();
        match action {
            ManifestAction::UploadAndSend(put) => {
                state.objects.insert(put);
                state.sent_puts.insert(put);
                state.writers[put.writer_index] = Writer::Waiting(put);
            }
            ManifestAction::Apply(put) => state.versions.push(put),
            ManifestAction::ReadBack(put) => {
                state.writers[put.writer_index] = match state.versions.get(put.base_version) {
                    Some(winner) if *winner == put && self.flaw != Some(ManifestFlaw::IgnoreNonces) => {
                        Writer::Finished { is_applied: true }
                    }
                    Some(_) => Writer::Ready,
                    None if self.flaw == Some(ManifestFlaw::TreatUnchangedAsFailed) => {
                        Writer::Finished { is_applied: false }
                    }
                    None => return None,
                };
            }
            ManifestAction::Delete(object) => _ = state.objects.remove(&object),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "a change is applied once, or never if its writer says so",
                |_, state| {
                    state.writers.iter().enumerate().all(|(writer_index, writer)| {
                        let count =
                            state.versions.iter().filter(|put| put.writer_index == writer_index).count();
                        if let Writer::Finished { is_applied } = *writer {
                            count == usize::from(is_applied)
                        } else {
                            count <= 1
                        }
                    })
                },
            ),
            Property::<Self>::always("the manifest's object exists", |_, state| {
                state.versions.last().is_none_or(|object| state.objects.contains(object))
            }),
            Property::<Self>::sometimes(
                "every writer succeeds after conflicts, and all garbage is deleted",
                |model, state| {
                    state.writers.iter().all(|writer| *writer == Writer::Finished { is_applied: true })
                        && state.sent_puts.len() > model.writer_count
                        && state.objects.len() == 1
                },
            ),
        ]
    }
}
