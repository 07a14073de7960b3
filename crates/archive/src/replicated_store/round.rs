//! One round of single-register Paxos, in which a conditional put takes the role of an acceptor's logic (Q1, Q2).
//!
//! Each bucket has a task of its own. The round ends with the second accept, and the third task continues, so that a
//! slower bucket normally holds the current value too.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::path::Path;
use object_store::{Error, PutMode, Result};
use parking_lot::Mutex;
use pindb_protocol::Mutation;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::bucket::{Bucket, BucketSet, View};
use super::cell::Cell;
use super::create_quorum_error;

/// The latest cells that this process has seen of one object. They save a round its reads, and may be out of date.
#[derive(Default)]
pub(super) struct Views(Mutex<[Option<View>; 3]>);

impl Views {
    pub fn record_view(&self, bucket: &Bucket, view: View) -> View {
        let get_order = |view: &View| (view.cell.promised, view.cell.accepted);
        let known = &mut self.0.lock()[bucket.get_index()];
        if known.as_ref().is_none_or(|known| get_order(known) <= get_order(&view)) {
            *known = Some(view.clone());
        }
        view
    }

    /// The ballot that `bucket` was seen to have accepted, or 0.
    pub fn get_accepted_ballot(&self, bucket: &Bucket) -> u64 {
        self.0.lock()[bucket.get_index()].as_ref().map_or(0, |view| view.cell.accepted)
    }

    /// The value that a round would probably adopt, if two buckets have been seen.
    pub fn predict_value(&self) -> Option<Option<Bytes>> {
        let views = self.0.lock();
        let latest = views.iter().flatten().max_by_key(|view| view.cell.accepted)?;
        (views.iter().flatten().count() >= 2).then(|| latest.cell.value.clone())
    }

    /// The ballot that two buckets were seen to have accepted, or 0.
    pub fn find_completed_ballot(&self) -> u64 {
        let views = self.0.lock();
        let ballots = views.iter().flatten().map(|view| view.cell.accepted);
        let is_completed = |&ballot: &u64| ballots.clone().filter(|&other| other == ballot).count() >= 2;
        ballots.clone().find(is_completed).unwrap_or(0)
    }

    /// The highest promised ballot, if a round with another nonce than `own_nonce` holds it and seems to be in progress.
    pub fn find_rival_ballot(&self, own_nonce: Option<u64>) -> Option<u64> {
        let (completed_ballot, views) = (self.find_completed_ballot(), self.0.lock());
        let mut cells = views.iter().flatten().map(|view| &view.cell);
        let ballot = cells.clone().map(|cell| cell.promised).max().filter(|&max| max > completed_ballot)?;
        cells
            .any(|cell| cell.promised == ballot && cell.accepted < ballot && Some(cell.nonce) != own_nonce)
            .then_some(ballot)
    }
}

pub(super) enum RoundOutcome {
    /// Two buckets have accepted `chosen`, whose value was derived from `adopted`.
    Completed { adopted: Option<Bytes>, chosen: Cell },
    /// Another round has interfered. If this one had proposed a value, that may still take effect.
    Preempted,
}

enum Event {
    Promised(Cell),
    Accepted,
    Preempted,
    Failed(Error),
}

struct BucketTask {
    bucket: Bucket,
    path: Path,
    views: Arc<Views>,
    ballot: u64,
    nonce: u64,
    events: mpsc::UnboundedSender<Event>,
}

impl BucketTask {
    async fn write_cell(&self, cell: Cell, precondition: PutMode) -> Result<View> {
        Ok(self
            .views
            .record_view(&self.bucket, self.bucket.write_cell(&self.path, cell, precondition).await?))
    }

    /// `proposal` arrives once two buckets have promised.
    async fn run(&self, mut view: View, proposal: oneshot::Receiver<Option<Bytes>>) -> Result<Event> {
        let (ballot, nonce) = (self.ballot, self.nonce);
        // A put fails if `view` is out of date, and then returns the current one.
        for _ in 0..3 {
            if view.cell.promised < ballot {
                view =
                    self.write_cell(Cell { promised: ballot, nonce, ..view.cell }, view.precondition).await?;
            }
        }
        if view.cell.promised != ballot || view.cell.nonce != nonce && !Mutation::Q1IgnoreNonce.is_active() {
            return Ok(Event::Preempted);
        }
        self.bucket.confirm_cell(&view.cell).await?;
        let _ = self.events.send(Event::Promised(view.cell));
        let Ok(value) = proposal.await else {
            return Ok(Event::Preempted);
        };
        let precondition = if Mutation::Q2AcceptUnconditionally.is_active() {
            PutMode::Overwrite
        } else {
            view.precondition
        };
        let view =
            self.write_cell(Cell { promised: ballot, nonce, accepted: ballot, value }, precondition).await?;
        self.bucket.confirm_cell(&view.cell).await?;
        Ok(if view.cell.accepted == ballot { Event::Accepted } else { Event::Preempted })
    }
}

/// Stores `derive_value(adopted)`, where `adopted` is the value with the highest accepted ballot on two buckets.
pub(super) async fn run_round(
    buckets: &BucketSet,
    path: &Path,
    views: &Arc<Views>,
    nonce: u64,
    derive_value: impl Fn(Option<&Bytes>) -> Option<Bytes>,
) -> Result<RoundOutcome> {
    let known_views = views.0.lock().clone();
    let first_ballot = buckets.get_membership().get_first_ballot();
    let ballot = known_views.iter().flatten().map(|view| view.cell.promised + 1).fold(first_ballot, u64::max);
    // A watch channel would wake the tasks in a random order, which the simulation could not replay.
    let ((sender, mut events), mut proposal_senders) = (mpsc::unbounded_channel(), Vec::new());
    for (bucket, view) in buckets.iter().zip(known_views) {
        let (proposal_sender, proposal) = oneshot::channel();
        proposal_senders.push(proposal_sender);
        let task = BucketTask {
            bucket: bucket.clone(),
            path: path.clone(),
            views: views.clone(),
            ballot,
            nonce,
            events: sender.clone(),
        };
        tokio::spawn(async move {
            let view = match view {
                Some(view) => Ok(view),
                None if ballot == first_ballot => Ok(View::default()),
                None => task.bucket.read_cell(&task.path).await,
            };
            let event = async { task.run(view?, proposal).await }.await;
            let _ = task.events.send(event.unwrap_or_else(Event::Failed));
        });
    }
    let (mut promises, mut failures) = (Vec::<Cell>::new(), Vec::new());
    let (mut adopted, mut value, mut accept_count, mut preemption_count) = (None, None, 0, 0);
    // Every request has a timeout, so only a preempted round needs a deadline.
    let mut deadline = Instant::now() + Duration::from_secs(3600);
    while failures.len() + preemption_count < 2
        && let Ok(Some(event)) = timeout_at(deadline, events.recv()).await
    {
        match event {
            Event::Promised(cell) => {
                promises.push(cell);
                if promises.len() == 2 {
                    adopted =
                        promises.iter().max_by_key(|cell| cell.accepted).and_then(|cell| cell.value.clone());
                    value = derive_value(adopted.as_ref());
                    proposal_senders.drain(..).for_each(|sender| drop(sender.send(value.clone())));
                }
            }
            Event::Accepted if accept_count == 1 => {
                let chosen = Cell { promised: ballot, nonce, accepted: ballot, value };
                return Ok(RoundOutcome::Completed { adopted, chosen });
            }
            Event::Accepted => accept_count += 1,
            Event::Failed(error) => failures.push(error),
            Event::Preempted => {
                // The round now needs both other buckets, and one of them may never answer.
                preemption_count += 1;
                deadline = Instant::now() + buckets.get_hedge_delay();
            }
        }
    }
    if preemption_count == 0 { Err(create_quorum_error(&failures)) } else { Ok(RoundOutcome::Preempted) }
}
