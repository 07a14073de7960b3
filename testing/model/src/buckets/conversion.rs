//! Checks that a conversion from one bucket to three keeps every acknowledged change of a manifest (Q7).
//!
//! The set is one linearizable store here, which the register model shows. Every process can pause before any step.

use super::Mutation;
use super::search::{Emit, Model, compute_hash};

/// The first manifest exists from the start. The second is that of a new placement group.
const MANIFEST_COUNT: usize = 2;
const WRITER_COUNT: usize = 3;
/// This writer has the single bucket's configuration. The others are prepared.
const UNPREPARED_WRITER: usize = 0;
const COMMAND_COUNT: usize = 2;
const INITIAL_VALUE: u8 = 1 << WRITER_COUNT;

/// A value has one bit for each writer whose change it includes, and is 0 for an absent manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct SingleObject {
    value: u8,
    is_fenced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Writer {
    #[default]
    Idle,
    HasRead {
        index: usize,
        base: u8,
    },
    HasPut {
        index: usize,
    },
    WaitsForSet {
        index: usize,
    },
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Transfer {
    #[default]
    Done,
    Listed,
    HasRead(SingleObject),
    HasFenced(u8),
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct State {
    single_bucket: [SingleObject; MANIFEST_COUNT],
    set: [u8; MANIFEST_COUNT],
    is_identity_fenced: bool,
    has_set_identity: bool,
    writers: [Writer; WRITER_COUNT],
    /// `None` until the command has listed the single bucket.
    commands: [Option<[Transfer; MANIFEST_COUNT]>; COMMAND_COUNT],
    acknowledged: [u8; MANIFEST_COUNT],
}

pub struct ConversionModel {
    pub mutation: Mutation,
}

impl ConversionModel {
    fn expand_writer(&self, state: &State, writer: usize, emit: Emit<State>) {
        let (change, is_prepared, mut next) = (1 << writer, writer != UNPREPARED_WRITER, *state);
        let handle_fence = |index| if is_prepared { Writer::WaitsForSet { index } } else { Writer::Done };
        next.writers[writer] = match state.writers[writer] {
            Writer::Idle => {
                for (index, object) in state.single_bucket.into_iter().enumerate() {
                    // A later claim of the new group needs its owner's log, whose manifest is fenced.
                    if is_prepared || index == 0 || object.value == 0 {
                        next.writers[writer] = Writer::HasRead { index, base: object.value };
                        emit(format_args!("writer {writer} reads manifest {index}"), next);
                    }
                }
                return;
            }
            Writer::HasRead { index, .. } if state.single_bucket[index].is_fenced => handle_fence(index),
            Writer::HasRead { index, base } if state.single_bucket[index].value != base => Writer::Idle,
            Writer::HasRead { index, base } => {
                next.single_bucket[index].value = base | change;
                Writer::HasPut { index }
            }
            Writer::HasPut { index } => {
                let reads_identity = match is_prepared {
                    true => self.mutation != Mutation::TrustUnconfirmedResponse,
                    false => index == 1 && self.mutation != Mutation::TrustFirstClaim,
                };
                if reads_identity && state.is_identity_fenced {
                    handle_fence(index)
                } else {
                    next.acknowledged[index] |= change;
                    Writer::Done
                }
            }
            Writer::WaitsForSet { index } if state.has_set_identity => {
                next.set[index] |= change;
                next.acknowledged[index] |= change;
                Writer::Done
            }
            Writer::WaitsForSet { .. } | Writer::Done => return,
        };
        emit(format_args!("writer {writer} becomes {:?}", next.writers[writer]), next);
    }

    fn expand_command(&self, state: &State, command: usize, emit: Emit<State>) {
        let Some(transfers) = state.commands[command] else {
            let mut next = *state;
            let select_step =
                |object: SingleObject| if object.value == 0 { Transfer::Done } else { Transfer::Listed };
            next.commands[command] = Some(state.single_bucket.map(select_step));
            return emit(format_args!("command {command} lists the single bucket"), next);
        };
        if transfers == [Transfer::Done; MANIFEST_COUNT] || self.mutation == Mutation::PublishBeforeTransfer {
            emit(
                format_args!("command {command} creates the identity"),
                State { has_set_identity: true, ..*state },
            );
        }
        for (index, object) in state.single_bucket.into_iter().enumerate() {
            let (mut next, mut next_transfers) = (*state, transfers);
            next_transfers[index] = match transfers[index] {
                Transfer::Done => continue,
                Transfer::Listed => Transfer::HasRead(object),
                Transfer::HasRead(read) if read != object => Transfer::Listed,
                Transfer::HasRead(read) => {
                    next.single_bucket[index].is_fenced = self.mutation != Mutation::SkipFences;
                    Transfer::HasFenced(read.value)
                }
                Transfer::HasFenced(value) => {
                    if state.set[index] == 0 || self.mutation == Mutation::OverwriteInSet {
                        next.set[index] = value;
                    }
                    Transfer::Done
                }
            };
            next.commands[command] = Some(next_transfers);
            emit(format_args!("command {command}, manifest {index}: {:?}", next_transfers[index]), next);
        }
    }
}

impl Model for ConversionModel {
    type State = State;

    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        (state.single_bucket[0].value, state.acknowledged[0]) = (INITIAL_VALUE, INITIAL_VALUE);
        state
    }

    fn expand_state(&self, state: &State, emit: Emit<State>) {
        (0..WRITER_COUNT).for_each(|writer| self.expand_writer(state, writer, emit));
        if state.is_identity_fenced {
            (0..COMMAND_COUNT).for_each(|command| self.expand_command(state, command, emit));
        } else {
            emit(format_args!("the identity is fenced"), State { is_identity_fenced: true, ..*state });
        }
    }

    fn compute_fingerprint(&self, state: &State) -> u64 {
        compute_hash(state)
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let lacks_change =
            (0..MANIFEST_COUNT).any(|index| state.acknowledged[index] & !state.set[index] != 0);
        (state.has_set_identity && lacks_change).then_some("the set lacks an acknowledged change")
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_set_identity && state.acknowledged[1].count_ones() as usize == WRITER_COUNT
    }
}
