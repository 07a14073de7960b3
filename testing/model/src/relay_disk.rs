//! The last writes of a relay, through a crash or a power loss, and then damage to one contiguous range of one file or
//! the data file's replacement by an earlier copy.
//!
//! The data file has two mirror slots, a marker and the frames. The catalog has two records of the synced end, and one
//! of the acknowledged end that no acknowledgement waits for. A small frame and its mirror share one sync.
//! A large frame has no mirror, so its record is synced before its acknowledgement.

use stateright::{Model, Property};

const MARKER_INDEX: usize = 2;
const FIRST_FRAME_INDEX: usize = 3;
const FRAME_COUNT: usize = 4;
const FIRST_RECORD_INDEX: usize = FIRST_FRAME_INDEX + FRAME_COUNT;
const ACKNOWLEDGED_END_INDEX: usize = FIRST_RECORD_INDEX + 2;
const BLOCK_COUNT: usize = ACKNOWLEDGED_END_INDEX + 1;

/// The data file's blocks, then the catalog's. Each has the index of the frame that it holds or records, if it is valid.
type Blocks = [Option<usize>; BLOCK_COUNT];

/// A deliberate mistake, for which the checker must find a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayDiskFlaw {
    SkipMirror,
    UseOneSlot,
    IgnoreMarker,
    AcknowledgeLargeFrameBeforeRecord,
    /// The slots hold only the end of the frame, so a torn frame cannot be restored.
    MirrorOnlyTheEnd,
    SkipAcknowledgedEnd,
    RecordAcknowledgedEndBeforeSync,
    IgnoreCreationTime,
    /// One sync changes one file, so a copy that overwrites it after a power loss leaves no trace of that sync.
    OverwriteWithCopyAfterPowerLoss,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RelayDiskState {
    blocks: Blocks,
    /// The values that were written since the last sync.
    unsynced_blocks: Blocks,
    frame_count: usize,
    mirror_count: usize,
    record_count: usize,
    acknowledged_count: usize,
    /// Whether the next sync ends with the acknowledgement of every frame.
    acknowledges_after_sync: bool,
    /// The record of the acknowledged end, if it is only in the page cache.
    cached_end: Option<usize>,
    /// The data file's blocks at an earlier time.
    copied_blocks: Option<Blocks>,
    /// Whether the data file's creation time differs from its marker's.
    is_new_file: bool,
    has_stopped: bool,
    has_lost_power: bool,
    is_damaged: bool,
}

impl RelayDiskState {
    /// Each base 3 digit of `outcomes` keeps, reverts or tears one unsynced block.
    fn stop_relay(&mut self, mut outcomes: u32) {
        let mut unsynced_blocks = std::mem::take(&mut self.unsynced_blocks);
        if let Some(end) = self.cached_end.take() {
            unsynced_blocks[ACKNOWLEDGED_END_INDEX] = Some(end);
        }
        for (block, written) in self.blocks.iter_mut().zip(unsynced_blocks) {
            if written.is_some() {
                *block = [written, *block, None][outcomes as usize % 3];
                outcomes /= 3;
            }
        }
        self.has_stopped = true;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayDiskAction {
    WriteSmallFrame,
    WriteLargeFrame,
    WriteRecord,
    Sync,
    CopyDataFile,
    Crash,
    /// Each base 3 digit of `outcomes` keeps, reverts or tears one unsynced block.
    LosePower {
        outcomes: u32,
    },
    RestoreCopy {
        is_new_file: bool,
    },
    Damage {
        first_index: usize,
        last_index: usize,
    },
}

#[derive(Clone, Debug)]
pub struct RelayDiskModel {
    pub flaw: Option<RelayDiskFlaw>,
}

impl RelayDiskModel {
    fn has_flaw(&self, flaw: RelayDiskFlaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Returns the number of frames that a restarted relay has, or `None` if it counts as lost.
    fn replay_blocks(&self, state: &RelayDiskState) -> Option<usize> {
        if state.is_new_file && !self.has_flaw(RelayDiskFlaw::IgnoreCreationTime) {
            return None;
        }
        let mut blocks = state.blocks;
        let mirrors = [blocks[0], blocks[1]].into_iter().flatten();
        for frame_index in mirrors.clone().filter(|_| !self.has_flaw(RelayDiskFlaw::MirrorOnlyTheEnd)) {
            blocks[FIRST_FRAME_INDEX + frame_index] = Some(frame_index);
        }
        let frames = &blocks[FIRST_FRAME_INDEX..FIRST_RECORD_INDEX];
        let frame_count = frames.iter().take_while(|frame| frame.is_some()).count();
        let mut known_indexes = blocks[FIRST_FRAME_INDEX..].iter().copied().flatten().chain(mirrors);
        let has_marker = blocks[MARKER_INDEX].is_some() || self.has_flaw(RelayDiskFlaw::IgnoreMarker);
        (has_marker && known_indexes.all(|index| index < frame_count)).then_some(frame_count)
    }
}

impl Model for RelayDiskModel {
    type State = RelayDiskState;
    type Action = RelayDiskAction;

    fn init_states(&self) -> Vec<RelayDiskState> {
        let mut state = RelayDiskState::default();
        state.blocks[MARKER_INDEX] = Some(0);
        vec![state]
    }

    fn actions(&self, state: &RelayDiskState, actions: &mut Vec<RelayDiskAction>) {
        if state.has_stopped {
            if state.copied_blocks.is_some() && !state.is_damaged {
                actions.push(RelayDiskAction::RestoreCopy { is_new_file: true });
                if !state.has_lost_power || self.has_flaw(RelayDiskFlaw::OverwriteWithCopyAfterPowerLoss) {
                    actions.push(RelayDiskAction::RestoreCopy { is_new_file: false });
                }
                return;
            }
            for file in [0..FIRST_RECORD_INDEX, FIRST_RECORD_INDEX..BLOCK_COUNT] {
                for first_index in file.clone().filter(|_| !state.is_damaged) {
                    let damage = |last_index| RelayDiskAction::Damage { first_index, last_index };
                    actions.extend((first_index..file.end).map(damage));
                }
            }
            return;
        }
        let unsynced_count = state.unsynced_blocks.iter().flatten().count() as u32;
        let outcome_count = 3_u32.pow(unsynced_count + u32::from(state.cached_end.is_some()));
        actions.extend((0..outcome_count).map(|outcomes| RelayDiskAction::LosePower { outcomes }));
        actions.push(RelayDiskAction::Crash);
        if state.copied_blocks.is_none() {
            actions.push(RelayDiskAction::CopyDataFile);
        }
        if unsynced_count > 0 {
            return actions.push(RelayDiskAction::Sync);
        }
        if state.frame_count > 0 && state.record_count <= FRAME_COUNT {
            actions.push(RelayDiskAction::WriteRecord);
        }
        if state.acknowledged_count == state.frame_count && state.frame_count < FRAME_COUNT {
            actions.extend([RelayDiskAction::WriteSmallFrame, RelayDiskAction::WriteLargeFrame]);
        }
    }

    fn next_state(&self, previous: &RelayDiskState, action: RelayDiskAction) -> Option<RelayDiskState> {
        let mut state = *previous;
        match action {
            RelayDiskAction::WriteSmallFrame | RelayDiskAction::WriteLargeFrame => {
                let is_small = action == RelayDiskAction::WriteSmallFrame;
                state.unsynced_blocks[FIRST_FRAME_INDEX + state.frame_count] = Some(state.frame_count);
                if is_small && !self.has_flaw(RelayDiskFlaw::SkipMirror) {
                    state.unsynced_blocks[state.mirror_count % 2] = Some(state.frame_count);
                    state.mirror_count += usize::from(!self.has_flaw(RelayDiskFlaw::UseOneSlot));
                }
                if self.has_flaw(RelayDiskFlaw::RecordAcknowledgedEndBeforeSync) {
                    state.cached_end = Some(state.frame_count);
                }
                state.frame_count += 1;
                state.acknowledges_after_sync =
                    is_small || self.has_flaw(RelayDiskFlaw::AcknowledgeLargeFrameBeforeRecord);
            }
            RelayDiskAction::WriteRecord => {
                state.unsynced_blocks[FIRST_RECORD_INDEX + state.record_count % 2] =
                    Some(state.frame_count - 1);
                state.unsynced_blocks[ACKNOWLEDGED_END_INDEX] = state.cached_end.take();
                state.record_count += 1;
                state.acknowledges_after_sync = true;
            }
            RelayDiskAction::Sync => {
                let unsynced_blocks = std::mem::take(&mut state.unsynced_blocks);
                state.blocks = std::array::from_fn(|index| unsynced_blocks[index].or(previous.blocks[index]));
                if state.acknowledges_after_sync {
                    state.acknowledged_count = state.frame_count;
                    let has_mirror = unsynced_blocks[..MARKER_INDEX].iter().any(Option::is_some);
                    if has_mirror && !self.has_flaw(RelayDiskFlaw::SkipAcknowledgedEnd) {
                        state.cached_end = Some(state.frame_count - 1);
                    }
                }
            }
            RelayDiskAction::CopyDataFile => state.copied_blocks = Some(state.blocks),
            RelayDiskAction::RestoreCopy { is_new_file } => {
                let copied_blocks = state.copied_blocks.take()?;
                state.blocks[..FIRST_RECORD_INDEX].copy_from_slice(&copied_blocks[..FIRST_RECORD_INDEX]);
                (state.is_new_file, state.is_damaged) = (is_new_file, true);
            }
            RelayDiskAction::Crash => state.stop_relay(0),
            RelayDiskAction::LosePower { outcomes } => {
                state.stop_relay(outcomes);
                state.has_lost_power = true;
            }
            RelayDiskAction::Damage { first_index, last_index } => {
                state.blocks[first_index..=last_index].fill(None);
                state.is_damaged = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(
                "a relay that is not lost has every acknowledged frame",
                |model, state| {
                    model.replay_blocks(state).is_none_or(|count| count >= state.acknowledged_count)
                },
            ),
            Property::<Self>::always("a power loss alone makes no relay lost", |model, state| {
                state.is_damaged || model.replay_blocks(state).is_some()
            }),
            Property::<Self>::sometimes("a damaged last frame is restored", |model, state| {
                state.acknowledged_count == FRAME_COUNT
                    && state.blocks[FIRST_RECORD_INDEX - 1].is_none()
                    && model.replay_blocks(state).is_some()
            }),
        ]
    }
}
