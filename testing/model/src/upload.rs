//! One upload and the manifest put that records it, while bucket D replaces C beside the survivors A and B (Q6).
//!
//! The uploader can stop after any step, so the property holds in every state.

use stateright::{Model, Property};

const SURVIVORS: [usize; 2] = [0, 1];
const OLD_BUCKET: usize = 2;
const NEW_BUCKET: usize = 3;

/// A deliberate mistake, for which the checker must find a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadFlaw {
    CopyBeforeRounds,
    RecordUnconfirmedUpload,
    ConfirmOneCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ReplacementStep {
    WriteMarker(usize),
    /// From then on the survivor refuses the old generation's rounds.
    Promise(usize),
    List(usize),
    CopyAndVote,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct UploadState {
    has_copy: [bool; 4],
    has_new_marker: [bool; 2],
    has_new_promise: [bool; 2],
    listed_count: u8,
    step_index: usize,
    has_new_vote: bool,
    /// Whether the uploader is in the new generation.
    is_new: bool,
    /// For each bucket, what the uploader's current attempt has done: the put, the marker's read beside it, and a later read.
    has_put: [bool; 4],
    has_checked: [bool; 4],
    has_confirmed: [bool; 4],
    /// The two buckets with which the attempt has succeeded.
    counted_buckets: Option<[usize; 2]>,
    has_returned: bool,
    is_confirmed: bool,
    /// Whether a survivor has accepted the manifest, so that the new generation can adopt it.
    is_recorded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadAction {
    Put(usize),
    ReadMarker(usize),
    Count([usize; 2]),
    EnterNewGeneration,
    RepeatUpload,
    Record(usize),
    ContinueReplacement,
}

#[derive(Clone, Debug)]
pub struct UploadModel {
    pub flaw: Option<UploadFlaw>,
}

impl UploadModel {
    fn list_replacement_steps(&self) -> Vec<ReplacementStep> {
        let mut passes = [SURVIVORS.map(ReplacementStep::Promise), SURVIVORS.map(ReplacementStep::List)];
        if self.flaw == Some(UploadFlaw::CopyBeforeRounds) {
            passes.reverse();
        }
        [&SURVIVORS.map(ReplacementStep::WriteMarker), passes.as_flattened(), &[ReplacementStep::CopyAndVote]]
            .concat()
    }
}

impl Model for UploadModel {
    type State = UploadState;
    type Action = UploadAction;

    fn init_states(&self) -> Vec<UploadState> {
        vec![UploadState::default()]
    }

    fn actions(&self, _: &UploadState, actions: &mut Vec<UploadAction>) {
        use UploadAction::*;
        actions.extend((0..4).flat_map(|bucket| [Put(bucket), ReadMarker(bucket)]));
        actions.extend((0..4).flat_map(|second| (0..second).map(move |first| Count([first, second]))));
        actions.extend([EnterNewGeneration, RepeatUpload, ContinueReplacement]);
        actions.extend(SURVIVORS.map(Record));
    }

    fn next_state(&self, previous: &UploadState, action: UploadAction) -> Option<UploadState> {
        let mut state = *previous;
        // A repetition sends to the buckets of the generation in which it began, and the old bucket never learns the new one.
        let is_refused = |bucket: usize| match bucket {
            OLD_BUCKET => previous.is_new,
            NEW_BUCKET => !previous.is_new || !previous.has_new_vote,
            survivor => !previous.is_new && previous.has_new_marker[survivor],
        };
        let reset_attempt = |state: UploadState| UploadState {
            has_put: [false; 4],
            has_checked: [false; 4],
            has_confirmed: [false; 4],
            counted_buckets: None,
            ..state
        };
        match action {
            UploadAction::Put(bucket) if bucket != NEW_BUCKET || !is_refused(bucket) => {
                (state.has_copy[bucket], state.has_put[bucket]) = (true, true);
            }
            UploadAction::ReadMarker(bucket) if !is_refused(bucket) => {
                state.has_checked[bucket] = true;
                state.has_confirmed[bucket] = state.counted_buckets.is_some();
                state.is_confirmed |= state.counted_buckets.is_some_and(|buckets| {
                    let confirmed_count =
                        buckets.iter().filter(|&&bucket| state.has_confirmed[bucket]).count();
                    confirmed_count == 2
                        || confirmed_count == 1 && self.flaw == Some(UploadFlaw::ConfirmOneCopy)
                });
            }
            UploadAction::Count(buckets)
                if state.counted_buckets.is_none()
                    && buckets.iter().all(|&bucket| state.has_put[bucket] && state.has_checked[bucket]) =>
            {
                (state.counted_buckets, state.has_returned) = (Some(buckets), true);
            }
            UploadAction::EnterNewGeneration if !state.is_new && state.has_new_marker[0] => {
                state = UploadState { is_new: true, ..reset_attempt(state) };
            }
            UploadAction::RepeatUpload => state = reset_attempt(state),
            UploadAction::Record(survivor) if state.has_returned => {
                state.is_recorded |= match state.is_new {
                    true => state.is_confirmed || self.flaw == Some(UploadFlaw::RecordUnconfirmedUpload),
                    false => !state.has_new_promise[survivor],
                };
            }
            UploadAction::ContinueReplacement => {
                match *self.list_replacement_steps().get(state.step_index)? {
                    ReplacementStep::WriteMarker(survivor) => state.has_new_marker[survivor] = true,
                    ReplacementStep::Promise(survivor) => state.has_new_promise[survivor] = true,
                    ReplacementStep::List(survivor) => {
                        state.listed_count += u8::from(state.has_copy[survivor])
                    }
                    ReplacementStep::CopyAndVote => {
                        (state.has_copy[NEW_BUCKET], state.has_new_vote) = (state.listed_count == 1, true);
                    }
                }
                state.step_index += 1;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "a recorded upload has two copies once the new bucket votes",
                |_, state| {
                    let copy_count =
                        [0, 1, NEW_BUCKET].iter().filter(|&&bucket| state.has_copy[bucket]).count();
                    !state.is_recorded || !state.has_new_vote || copy_count >= 2
                },
            ),
            Property::<Self>::sometimes(
                "an upload of the old generation is recorded in the new one",
                |_, state| {
                    state.is_recorded
                        && state.is_new
                        && state.has_copy[OLD_BUCKET]
                        && state.has_copy[NEW_BUCKET]
                },
            ),
        ]
    }
}
