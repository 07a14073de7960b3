//! Shares a node's streams among entities, so that one entity's backlog does not delay calls to others.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

/// A slower response suggests that the server's queue is at least half full.
const MAX_FAST_LATENCY: Duration = Duration::from_millis(100);
/// A window that has not changed for this long grows by one, so that long calls that fill it cannot block their entity.
const WINDOW_STALL_TIMEOUT: Duration = Duration::from_millis(500);

/// Orders the waiting entities: by their open streams, then by the time of their last turn. The last field is the entity's hash.
type Turn = (usize, u64, u64);

/// h2 gives a connection's flow control window to bodies in their order of arrival, so another entity waits for these.
const MAX_UPLOADS_PER_ENTITY: usize = 4;

/// A window shrinks by one per refusal, so it settles where the server refuses about one call in 33.
fn compute_window_growth(latency: Duration, remaining_time: Duration) -> f64 {
    // Over a third of the remaining time is over a quarter of the time that the request had when it was sent.
    if latency > remaining_time / 3 {
        0.0
    } else if latency > MAX_FAST_LATENCY {
        1.0 / 32.0
    } else {
        1.0 / 8.0
    }
}

struct Waiter {
    grant: oneshot::Sender<()>,
    /// When half of the request's timeout has passed.
    late_time: Instant,
}

#[derive(Default)]
struct EntityQueue {
    open_count: usize,
    /// The limit on `open_count` since the server refused a call to the entity, and when it last changed.
    window: Option<(f64, Instant)>,
    waiters: VecDeque<Waiter>,
    /// The entity's element of `State::turns`.
    turn: Option<Turn>,
    upload_permits: Option<Arc<Semaphore>>,
}

impl EntityQueue {
    fn has_window(&self) -> bool {
        self.window.is_none_or(|(size, _)| self.open_count < size as usize)
    }

    /// Takes the oldest waiter or, if that is late, the newest. In a lasting overload, FIFO order would send every
    /// request just before its deadline, and none would be answered in time.
    fn pop_waiter(&mut self) -> Option<Waiter> {
        match self.waiters.front()?.late_time <= Instant::now() {
            true => self.waiters.pop_back(),
            false => self.waiters.pop_front(),
        }
    }

    /// Adds `growth` to the window, if it has not changed for `min_age`.
    fn widen_window(&mut self, growth: f64, min_age: Duration) {
        if let Some((size, _)) = self.window.filter(|(_, change_time)| change_time.elapsed() >= min_age) {
            self.window = Some((size + growth, Instant::now()));
        }
    }
}

#[derive(Default)]
struct State {
    limit: usize,
    open_count: usize,
    /// The entities that have open streams or waiters, by hash.
    entities: FxHashMap<u64, EntityQueue>,
    /// The entities that have waiters and room in their windows.
    turns: BTreeSet<Turn>,
    turn_count: u64,
}

impl State {
    /// An entity may start a stream only while it has fewer open than this, which leaves streams for other entities.
    fn count_free_streams(&self) -> usize {
        self.limit.saturating_sub(self.open_count)
    }

    /// Applies `change` to an entity's queue, and updates the state that is derived from it.
    fn update_entity<T>(&mut self, hash: u64, change: impl FnOnce(&mut EntityQueue) -> T) -> T {
        let entity = self.entities.entry(hash).or_default();
        let previous_open_count = entity.open_count;
        while entity.waiters.pop_front_if(|waiter| waiter.grant.is_closed()).is_some() {}
        let result = change(entity);
        self.open_count = self.open_count + entity.open_count - previous_open_count;
        let previous_turn = entity.turn.take().inspect(|turn| _ = self.turns.remove(turn));
        if !entity.waiters.is_empty() && entity.has_window() {
            self.turn_count += 1;
            let unused_turn = previous_turn.filter(|_| entity.open_count <= previous_open_count);
            let turn = (entity.open_count, unused_turn.map_or(self.turn_count, |turn| turn.1), hash);
            self.turns.insert(*entity.turn.insert(turn));
        } else if entity.open_count == 0 {
            self.entities.remove(&hash);
        }
        result
    }

    fn start_waiters(&mut self) {
        while let Some(&(open_count, _, hash)) = self.turns.first()
            && open_count < self.count_free_streams()
        {
            self.update_entity(hash, |entity| {
                let is_started = entity.pop_waiter().is_some_and(|waiter| waiter.grant.send(()).is_ok());
                entity.open_count += usize::from(is_started);
            });
        }
    }
}

pub(crate) struct StreamQueue(Mutex<State>);

/// The right to one stream, which is returned on drop.
pub(crate) struct StreamPermit<'a> {
    queue: &'a StreamQueue,
    entity_hash: u64,
    /// Present until the permit is granted.
    grant: Option<oneshot::Receiver<()>>,
    grant_time: Instant,
    deadline: Instant,
    /// Whether the server answered 429 or 504.
    pub is_refused: bool,
}

impl StreamQueue {
    pub fn new(limit: usize) -> Self {
        Self(Mutex::new(State { limit, ..State::default() }))
    }

    pub fn set_limit(&self, limit: usize) {
        let mut state = self.0.lock();
        state.limit = limit;
        state.start_waiters();
    }

    /// `lifetime` runs from the request's start to its deadline.
    pub async fn acquire_permit(&self, entity_hash: u64, lifetime: Range<Instant>) -> StreamPermit<'_> {
        let grant = {
            let mut state = self.0.lock();
            let free_count = state.count_free_streams();
            state.update_entity(entity_hash, |entity| {
                if entity.waiters.is_empty() && entity.has_window() && entity.open_count < free_count {
                    entity.open_count += 1;
                    return None;
                }
                let (grant, receiver) = oneshot::channel();
                let late_time = lifetime.start + (lifetime.end - lifetime.start) / 2;
                entity.waiters.push_back(Waiter { grant, late_time });
                Some(receiver)
            })
        };
        let mut permit = StreamPermit {
            queue: self,
            entity_hash,
            grant,
            grant_time: Instant::now(),
            deadline: lifetime.end,
            is_refused: false,
        };
        if let Some(grant) = &mut permit.grant {
            while tokio::time::timeout(WINDOW_STALL_TIMEOUT, &mut *grant).await.is_err() {
                let mut state = self.0.lock();
                state.update_entity(entity_hash, |entity| entity.widen_window(1.0, WINDOW_STALL_TIMEOUT));
                state.start_waiters();
            }
            (permit.grant, permit.grant_time) = (None, Instant::now());
        }
        permit
    }
}

impl StreamPermit<'_> {
    /// Waits until the entity may hand another large body to the connection.
    pub async fn acquire_upload_permit(&mut self) -> OwnedSemaphorePermit {
        let create_permits = || Arc::new(Semaphore::new(MAX_UPLOADS_PER_ENTITY));
        let permits = (self.queue.0.lock()).update_entity(self.entity_hash, |entity| {
            entity.upload_permits.get_or_insert_with(create_permits).clone()
        });
        let permit = permits.acquire_owned().await.expect("the semaphore is never closed");
        self.grant_time = Instant::now();
        permit
    }
}

impl Drop for StreamPermit<'_> {
    fn drop(&mut self) {
        let (now, mut state) = (Instant::now(), self.queue.0.lock());
        let growth = compute_window_growth(now - self.grant_time, self.deadline - now);
        let is_granted = self.grant.take().is_none_or(|mut grant| grant.try_recv().is_ok());
        state.update_entity(self.entity_hash, |entity| {
            entity.open_count -= usize::from(is_granted);
            if self.is_refused || (is_granted && now >= self.deadline) {
                entity.window = Some((entity.open_count.max(1) as f64, Instant::now()));
            } else if is_granted && growth > 0.0 {
                entity.widen_window(growth, Duration::ZERO);
            }
        });
        state.start_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;

    const TIMEOUT: Duration = Duration::from_hours(1);

    fn create_lifetime() -> Range<Instant> {
        Instant::now()..Instant::now() + TIMEOUT
    }

    fn acquire_all(queue: &StreamQueue, entity_hash: u64) -> Vec<StreamPermit<'_>> {
        std::iter::from_fn(|| queue.acquire_permit(entity_hash, create_lifetime()).now_or_never()).collect()
    }

    fn start_waiting(queue: &StreamQueue, entity_hash: u64) -> BoxFuture<'_, StreamPermit<'_>> {
        let mut waiter = queue.acquire_permit(entity_hash, create_lifetime()).boxed();
        assert!((&mut waiter).now_or_never().is_none());
        waiter
    }

    #[tokio::test]
    async fn each_entity_leaves_streams_for_others_and_no_state_behind() {
        let queue = StreamQueue::new(100);
        let permits = [1, 2, 3].map(|entity_hash| acquire_all(&queue, entity_hash));
        assert_eq!(permits.each_ref().map(Vec::len), [50, 25, 13]);
        let waiters = [1, 1, 2].map(|entity_hash| start_waiting(&queue, entity_hash));
        drop((permits, waiters));
        let state = queue.0.lock();
        assert_eq!((state.open_count, state.entities.len(), state.turns.len()), (0, 0, 0));
    }

    #[tokio::test]
    async fn waiting_entities_take_turns() {
        let queue = StreamQueue::new(1);
        let permits = acquire_all(&queue, 1);
        let [first, mut second, other] = [1, 1, 2].map(|entity_hash| start_waiting(&queue, entity_hash));
        drop(permits);
        drop(first.now_or_never().unwrap());
        assert!((&mut second).now_or_never().is_none());
        drop(other.now_or_never().unwrap());
        assert!(second.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn the_newest_waiter_starts_first_while_the_oldest_is_late() {
        let queue = StreamQueue::new(1);
        let permits = acquire_all(&queue, 1);
        let mut oldest = start_waiting(&queue, 1);
        tokio::time::advance(TIMEOUT / 2).await;
        let newest = start_waiting(&queue, 1);
        drop(permits);
        assert!((&mut oldest).now_or_never().is_none());
        drop(newest.now_or_never().unwrap());
        assert!(oldest.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn timeouts_narrow_the_window() {
        let queue = StreamQueue::new(100);
        let mut permits = acquire_all(&queue, 1);
        tokio::time::advance(TIMEOUT).await;
        permits.truncate(20);
        assert!(acquire_all(&queue, 1).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_responses_widen_the_window_less() {
        for (latency, expected_count) in [(Duration::ZERO, 45), (TIMEOUT / 8, 41), (TIMEOUT / 2, 40)] {
            let queue = StreamQueue::new(100);
            let mut permits = acquire_all(&queue, 1);
            permits.drain(41..).for_each(|mut permit| permit.is_refused = true);
            tokio::time::advance(latency).await;
            permits.truncate(1);
            assert_eq!(acquire_all(&queue, 1).len(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_narrows_only_its_entity_and_responses_widen_it() {
        let queue = StreamQueue::new(100);
        let mut permits = acquire_all(&queue, 1);
        permits.drain(20..).for_each(|mut permit| permit.is_refused = true);
        assert_eq!([1, 2].map(|entity_hash| acquire_all(&queue, entity_hash).len()), [0, 40]);
        permits.truncate(4);
        assert_eq!(acquire_all(&queue, 1).len(), 18);
    }
}
