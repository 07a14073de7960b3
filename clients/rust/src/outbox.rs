//! The attempts that wait to be sent to one node, and how they are divided into HTTP requests.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::request::{Reply, Request};
use crate::{Error, ErrorKind, Outcome};

/// The payload of one HTTP/2 frame. While the flow control window has room, such bodies arrive in their order.
pub(crate) const MAX_BATCH_BYTES: usize = 16 << 10;
/// Larger bodies wait for the connection's flow control window in their order of arrival, and other entities behind them.
const MAX_UPLOADS_PER_ENTITY: usize = 4;

/// What the attempts in one HTTP request share.
pub(crate) struct Progress {
    pub link_id: u64,
    /// When the request was sent, or a part of its response last arrived.
    pub activity_time: Mutex<Instant>,
}

/// Set once, by the node that sends the attempt, or to `None` by the delivery that withdraws it.
type Claim = OnceLock<Option<Arc<Progress>>>;

/// A delivery's end of an attempt. Dropping it cancels the attempt.
pub(crate) struct PendingReply {
    claim: Arc<Claim>,
    receiver: oneshot::Receiver<Result<Reply, Error>>,
}

pub(crate) type ReplySender = oneshot::Sender<Result<Reply, Error>>;

/// A node's end of an attempt.
pub(crate) struct OutgoingAttempt {
    pub request: Arc<Request>,
    pub deadline: Instant,
    pub sender: ReplySender,
    allows_batch: bool,
    claim: Arc<Claim>,
}

impl PendingReply {
    /// Returns `None` while the attempt has not been sent.
    pub fn get_progress(&self) -> Option<&Progress> {
        self.claim.get()?.as_deref()
    }

    /// Returns true if the attempt has not been sent, and now never will be.
    pub fn try_withdraw(&self) -> bool {
        self.claim.get_or_init(|| None).is_none()
    }
}

impl Future for PendingReply {
    type Output = Result<Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = std::task::ready!(Pin::new(&mut self.receiver).poll(context));
        Poll::Ready(result.unwrap_or_else(|_| {
            let message = "the runtime of the connection has shut down";
            Err(Error::new(ErrorKind::Connection, "connection_failed", message, Outcome::Unknown))
        }))
    }
}

impl Drop for PendingReply {
    fn drop(&mut self) {
        self.try_withdraw();
    }
}

#[derive(Default)]
struct EntityQueue {
    attempts: VecDeque<OutgoingAttempt>,
    upload_count: usize,
    /// Whether the entity is in `Outbox::turns`.
    has_turn: bool,
}

/// Each entity's attempts leave in order, and the entities take turns.
#[derive(Default)]
pub(crate) struct Outbox {
    /// The entities that have attempts or uploads, by hash.
    entities: FxHashMap<u64, EntityQueue>,
    turns: VecDeque<u64>,
}

impl Outbox {
    pub fn add_attempt(
        &mut self,
        request: Arc<Request>,
        deadline: Instant,
        allows_batch: bool,
    ) -> PendingReply {
        let ((sender, receiver), claim) = (oneshot::channel(), Arc::<Claim>::default());
        let entity_hash = request.entity_hash;
        let attempt = OutgoingAttempt { request, deadline, sender, allows_batch, claim: claim.clone() };
        self.grant_turn(entity_hash).attempts.push_back(attempt);
        PendingReply { claim, receiver }
    }

    pub fn finish_upload(&mut self, entity_hash: u64) {
        self.grant_turn(entity_hash).upload_count -= 1;
    }

    fn grant_turn(&mut self, entity_hash: u64) -> &mut EntityQueue {
        let entity = self.entities.entry(entity_hash).or_default();
        if !std::mem::replace(&mut entity.has_turn, true) {
            self.turns.push_back(entity_hash);
        }
        entity
    }

    /// Returns the queue whose first attempt is the next to leave.
    fn find_next_queue(&mut self) -> Option<&mut EntityQueue> {
        loop {
            let entity_hash = *self.turns.front()?;
            let entity = self.entities.get_mut(&entity_hash)?;
            while entity.attempts.pop_front_if(|attempt| attempt.claim.get().is_some()).is_some() {}
            let can_upload = entity.upload_count < MAX_UPLOADS_PER_ENTITY;
            if entity.attempts.front().is_some_and(|attempt| can_upload || !attempt.request.is_upload()) {
                return self.entities.get_mut(&entity_hash);
            }
            entity.has_turn = false;
            if entity.upload_count == 0 {
                self.entities.remove(&entity_hash);
            }
            self.turns.pop_front();
        }
    }

    pub fn can_send(&mut self) -> bool {
        self.find_next_queue().is_some()
    }

    /// Takes the attempts of the next HTTP request. After an upload, [`Self::finish_upload`] must follow.
    pub fn take_attempts(&mut self, allows_batch: bool, progress: &Arc<Progress>) -> Vec<OutgoingAttempt> {
        let (mut attempts, mut free_bytes) = (Vec::new(), MAX_BATCH_BYTES);
        while let Some(entity) = self.find_next_queue() {
            let next = &entity.attempts[0];
            let entry_bytes = next.request.get_batch_bytes().filter(|_| allows_batch && next.allows_batch);
            let remaining_bytes = entry_bytes.and_then(|byte_count| free_bytes.checked_sub(byte_count));
            let Some(attempt) =
                entity.attempts.pop_front_if(|_| remaining_bytes.is_some() || attempts.is_empty())
            else {
                break;
            };
            if attempt.claim.set(Some(progress.clone())).is_ok() {
                entity.upload_count += usize::from(attempt.request.is_upload());
                free_bytes = remaining_bytes.unwrap_or(0);
                attempts.push(attempt);
                self.turns.rotate_left(1);
            }
        }
        attempts
    }

    /// Ends every waiting attempt with `error`.
    pub fn fail_attempts(&mut self, error: &Error) {
        for attempt in self.entities.values_mut().flat_map(|entity| entity.attempts.drain(..)) {
            _ = attempt.sender.send(Err(error.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use http::Method;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Idempotency;

    /// Attempts are added, withdrawn and taken at random. The path of each is its number.
    #[test]
    fn every_attempt_that_is_not_withdrawn_leaves_once_and_in_its_entity_s_order() {
        for seed in 0..200 {
            let (mut random, mut outbox, now) =
                (StdRng::seed_from_u64(seed), Outbox::default(), Instant::now());
            let progress = Arc::new(Progress { link_id: 0, activity_time: Mutex::new(now) });
            let mut expected: [VecDeque<(String, PendingReply)>; 3] = Default::default();
            let mut uploads = Vec::new();
            for step in 0..2000 {
                let entity_index = random.random_range(0..expected.len());
                let queue = &mut expected[entity_index];
                // The second half only drains.
                match random.random_range(if step < 1000 { 0..8 } else { 6..8 }) {
                    0..5 => {
                        let mut request =
                            Request::new(Method::POST, step.to_string(), &Idempotency::None).unwrap();
                        request.entity_hash = entity_index as u64;
                        request.body = vec![0; 1 << random.random_range(6..17)].into();
                        request.batch_prefix = random.random_ratio(7, 8).then(Vec::new);
                        queue.push_back((step.to_string(), outbox.add_attempt(request.into(), now, true)));
                    }
                    5 => drop(queue.remove(random.random_range(0..=queue.len()))),
                    6 => uploads.pop().into_iter().for_each(|hash| outbox.finish_upload(hash)),
                    _ => {
                        let attempts = outbox.take_attempts(true, &progress);
                        let sizes = attempts.iter().map(|attempt| attempt.request.get_batch_bytes());
                        let total_bytes = sizes.sum::<Option<usize>>();
                        assert!(
                            attempts.len() == 1 || total_bytes.unwrap() <= MAX_BATCH_BYTES,
                            "seed {seed}"
                        );
                        for OutgoingAttempt { request, .. } in attempts {
                            let (path, reply) = expected[request.entity_hash as usize].pop_front().unwrap();
                            assert!(path == request.path && !reply.try_withdraw(), "seed {seed}");
                            uploads.extend(request.is_upload().then_some(request.entity_hash));
                            let upload_count =
                                uploads.iter().filter(|hash| **hash == request.entity_hash).count();
                            assert!(upload_count <= MAX_UPLOADS_PER_ENTITY, "seed {seed}");
                        }
                    }
                }
            }
            assert!(expected.iter().all(VecDeque::is_empty) && !outbox.can_send(), "seed {seed}");
            assert_eq!((outbox.entities.len(), outbox.turns.len()), (0, 0), "seed {seed}");
        }
    }
}
