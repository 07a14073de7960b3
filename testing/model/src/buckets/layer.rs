//! One manifest on several buckets (Q1 to Q3).
//!
//! An `Attempt` is one read or one put, and is never cancelled. It can stop before any step, for any time. That covers
//! paused and crashed processes, late and lost puts, and buckets that only some processes reach. A retry is another
//! attempt. An ETag is the hash of the content, so a conditional put compares whole cells.

use std::fmt::{Arguments, Debug};

use super::Mutation;

/// Buckets A, B and C, and bucket D, which replaces C.
pub const BUCKET_COUNT: usize = 4;
pub const BUCKET_NAMES: [char; BUCKET_COUNT] = ['A', 'B', 'C', 'D'];
/// The ballot of a manifest in the format of version 0.4.0. An absent object has ballot 0.
pub const PLAIN_BALLOT: u8 = 1;

/// The object that one bucket stores for a manifest. The promise's nonce is implicit: an attempt counts only its own puts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cell<V> {
    pub promised: u8,
    pub accepted: u8,
    pub value: V,
}

pub type Cells<V> = [Cell<V>; BUCKET_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum View<V> {
    /// The attempt sends no further request to the bucket.
    #[default]
    Unused,
    Unread,
    Read(Cell<V>),
    Promised(Cell<V>),
    Accepted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kind {
    #[default]
    Idle,
    Read,
    Put,
    /// A round that proposes the adopted value, even if the buckets agree.
    Rewrite,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Progress<V> {
    pub kind: Kind,
    pub quorum_size: u8,
    pub ballot: u8,
    pub proposal: Option<V>,
    pub has_returned: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Attempt<V> {
    pub progress: Progress<V>,
    pub views: [View<V>; BUCKET_COUNT],
}

#[derive(Clone, Copy)]
pub struct Transition<V> {
    pub cells: Cells<V>,
    pub attempt: Attempt<V>,
    /// The value that the attempt returns with this step.
    pub result: Option<V>,
    /// Whether the step is the arrival of a put, which can follow the end of its process.
    pub is_put_arrival: bool,
    /// The bucket whose cell the step reads.
    pub read_bucket: Option<usize>,
}

#[derive(Clone, Copy)]
pub struct Layer {
    pub mutation: Mutation,
    /// Whether a promise's read and its conditional put are one step.
    pub has_atomic_promises: bool,
}

pub fn iterate_buckets(mask: u8) -> impl Iterator<Item = usize> + Clone {
    (0..BUCKET_COUNT).filter(move |bucket| mask >> bucket & 1 == 1)
}

pub fn iterate_subsets(mask: u8, min_size: u8, max_size: u8) -> impl Iterator<Item = u8> {
    (1..=mask).filter(move |subset| {
        subset & !mask == 0 && (min_size..=max_size).contains(&(subset.count_ones() as u8))
    })
}

/// The value that a new round on the buckets of `quorum` would adopt.
pub fn get_highest_value<V: Copy>(cells: &Cells<V>, quorum: u8) -> V {
    iterate_buckets(quorum)
        .map(|bucket| cells[bucket])
        .min_by_key(|cell| std::cmp::Reverse(cell.accepted))
        .unwrap()
        .value
}

impl<V: Copy + Default + PartialEq> Attempt<V> {
    pub fn new(kind: Kind, bucket_mask: u8, quorum_size: u8) -> Self {
        let views =
            std::array::from_fn(
                |bucket| if bucket_mask >> bucket & 1 == 1 { View::Unread } else { View::Unused },
            );
        Self { progress: Progress { kind, quorum_size, ..Progress::default() }, views }
    }

    pub fn is_idle(&self) -> bool {
        self.progress.kind == Kind::Idle
    }

    fn select_buckets(&self, is_selected: impl Fn(&View<V>) -> bool) -> u8 {
        (0..BUCKET_COUNT).map(|bucket| u8::from(is_selected(&self.views[bucket])) << bucket).sum()
    }

    fn get_viewed_cells(&self) -> Cells<V> {
        self.views.map(|view| match view {
            View::Read(cell) | View::Promised(cell) => cell,
            _ => Cell::default(),
        })
    }
}

impl Layer {
    /// Drops the puts that can no longer apply, since a cell's content never repeats. This only reduces the state count.
    pub fn normalize_attempt<V: Copy + Default + PartialEq>(
        &self,
        attempt: &mut Attempt<V>,
        cells: &Cells<V>,
    ) {
        let Progress { ballot, proposal, has_returned, quorum_size, .. } = attempt.progress;
        let is_monotonic = !matches!(
            self.mutation,
            Mutation::AcceptUnconditionally
                | Mutation::PromiseAnyBallot
                | Mutation::SkipPromise
                | Mutation::OmitPromiseNonce
                | Mutation::ReuseEmptiedBucket
                | Mutation::RepairFromOtherBuckets
                | Mutation::ResendOverPromise
        );
        if ballot == 0 || !is_monotonic {
            return;
        }
        for (view, cell) in attempt.views.iter_mut().zip(cells) {
            let is_obsolete = match *view {
                View::Unread => cell.promised >= ballot,
                View::Read(viewed) => viewed != *cell || cell.promised >= ballot,
                View::Promised(viewed) => proposal.is_some() && viewed != *cell,
                View::Accepted => has_returned,
                View::Unused => false,
            };
            if is_obsolete {
                *view = View::Unused;
            }
        }
        let has_pending_put =
            attempt.select_buckets(|view| !matches!(view, View::Unused | View::Accepted)) != 0;
        let usable_count = attempt.select_buckets(|view| *view != View::Unused).count_ones() as u8;
        // A remaining promise of an attempt without a quorum is kept, since it changes the bucket.
        let has_pending_promise =
            attempt.select_buckets(|view| matches!(view, View::Unread | View::Read(_))) != 0;
        if !has_pending_put || proposal.is_none() && usable_count < quorum_size && !has_pending_promise {
            *attempt = Attempt::default();
        }
    }

    /// Emits each step of `attempt`. `list_puts` gives the pairs of base value and new value that a put may have,
    /// given the adopted value.
    pub fn expand_attempt<V: Copy + Default + PartialEq + Debug>(
        &self,
        cells: &Cells<V>,
        attempt: &Attempt<V>,
        list_puts: &dyn Fn(V) -> Vec<(V, V)>,
        emit: &mut dyn FnMut(Arguments, Transition<V>),
    ) {
        let Progress { kind, quorum_size, ballot, proposal, has_returned } = attempt.progress;
        if kind == Kind::Idle {
            return;
        }
        let unchanged = Transition {
            cells: *cells,
            attempt: *attempt,
            result: None,
            is_put_arrival: false,
            read_bucket: None,
        };
        let needs_reads = !self.has_atomic_promises || kind == Kind::Read && ballot == 0;
        for bucket in 0..BUCKET_COUNT {
            let (name, cell, mut next) = (BUCKET_NAMES[bucket], cells[bucket], unchanged);
            match attempt.views[bucket] {
                View::Unread if needs_reads => {
                    (next.attempt.views[bucket], next.read_bucket) = (View::Read(cell), Some(bucket));
                    if kind == Kind::Read && ballot == 0 {
                        next.result = self.evaluate_read(&next.attempt);
                    }
                    if next.result.is_some() {
                        next.attempt = Attempt::default();
                    }
                    emit(format_args!("reads {name}"), next);
                }
                view @ (View::Unread | View::Read(_)) if ballot != 0 => {
                    let viewed = if let View::Read(viewed) = view { viewed } else { cell };
                    let promised = Cell { promised: ballot, ..viewed };
                    let is_higher = viewed.promised < ballot || self.mutation == Mutation::PromiseAnyBallot;
                    let is_read_back = self.mutation == Mutation::OmitPromiseNonce && cell == promised;
                    if is_higher && (viewed == cell || is_read_back) {
                        if self.mutation != Mutation::SkipPromise {
                            next.cells[bucket] = promised;
                        }
                        next.attempt.views[bucket] = View::Promised(next.cells[bucket]);
                        next.is_put_arrival = true;
                        emit(format_args!("has the promise of {name} for ballot {ballot}"), next);
                    }
                }
                View::Promised(viewed)
                    if viewed == cell || self.mutation == Mutation::AcceptUnconditionally =>
                {
                    let Some(value) = proposal else { continue };
                    next.cells[bucket] = Cell { promised: ballot, accepted: ballot, value };
                    next.attempt.views[bucket] = View::Accepted;
                    next.is_put_arrival = true;
                    let accepted_count =
                        next.attempt.select_buckets(|view| *view == View::Accepted).count_ones();
                    let required_count =
                        if self.mutation == Mutation::ReturnAfterOneAccept { 1 } else { quorum_size };
                    if !has_returned && accepted_count as u8 >= required_count {
                        (next.result, next.attempt.progress.has_returned) = (proposal, true);
                    }
                    emit(format_args!("stores {value:?} on {name} at ballot {ballot}"), next);
                }
                _ => {}
            }
        }
        if ballot == 0 {
            let known_mask = attempt.select_buckets(|view| match view {
                View::Unread => !needs_reads,
                view => matches!(view, View::Read(_)),
            });
            if known_mask.count_ones() as u8 >= quorum_size {
                let known_cells = if needs_reads { attempt.get_viewed_cells() } else { *cells };
                let highest =
                    iterate_buckets(known_mask).map(|bucket| known_cells[bucket].promised).max().unwrap();
                let mut next = unchanged;
                next.attempt.progress.ballot = highest.max(PLAIN_BALLOT) + 1;
                if self.has_atomic_promises {
                    next.attempt.views =
                        attempt.views.map(|view| if view == View::Unused { view } else { View::Unread });
                }
                emit(format_args!("starts ballot {}", next.attempt.progress.ballot), next);
            }
        } else if proposal.is_none() {
            let promised_mask = attempt.select_buckets(|view| matches!(view, View::Promised(_)));
            let viewed_cells = attempt.get_viewed_cells();
            // The response to any other promise may have been lost.
            for quorum in iterate_subsets(promised_mask, quorum_size, 3) {
                let adopted = match self.mutation {
                    Mutation::AdoptAnyValue => viewed_cells[quorum.trailing_zeros() as usize].value,
                    _ => get_highest_value(&viewed_cells, quorum),
                };
                let puts = if kind == Kind::Put { list_puts(adopted) } else { vec![(adopted, adopted)] };
                for (base, value) in puts {
                    if base == adopted || self.mutation == Mutation::IgnoreBase {
                        let mut next = unchanged;
                        next.attempt.progress.proposal = Some(value);
                        emit(format_args!("proposes {value:?}"), next);
                    }
                }
            }
        }
    }

    /// The result of a read that needs no round (Q3).
    fn evaluate_read<V: Copy + Default + PartialEq>(&self, attempt: &Attempt<V>) -> Option<V> {
        let (cells, read_mask) =
            (attempt.get_viewed_cells(), attempt.select_buckets(|view| matches!(view, View::Read(_))));
        let size = if self.mutation == Mutation::ReadOneBucket { 1 } else { attempt.progress.quorum_size };
        let is_agreed = |quorum: &u8| {
            let first = cells[quorum.trailing_zeros() as usize];
            iterate_buckets(*quorum).all(|bucket| match self.mutation {
                Mutation::ReadWithoutRound => true,
                Mutation::ReadComparesValues => cells[bucket].value == first.value,
                _ => cells[bucket].accepted == first.accepted,
            })
        };
        iterate_subsets(read_mask, size, size).find(is_agreed).map(|quorum| get_highest_value(&cells, quorum))
    }
}
