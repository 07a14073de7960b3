//! What a partition still starts, and what it waits for, before a planned move closes it.
//!
//! While work from before the drain is unfinished, short requests are served, so that one long call does not stop the
//! other entities. After that, the partition starts only the entity calls that its own calls may be waiting for. A
//! handler's mean duration only selects what to start: each such request gets the whole timeout.
//!
//! The drain of an optional move is *cancellable*. It holds the jobs that another drain would refuse, and is cancelled
//! rather than end a call.

mod held_jobs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use pindb_executor::TaskScope;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

pub(crate) use self::held_jobs::HeldJobs;
use crate::handlers::Handler;
use crate::job::Job;
use crate::running_work::RunningWork;
use crate::slot::Slot;

/// An optional move skips a partition whose running work takes longer.
const LONG_WORK_DURATION: Duration = Duration::from_secs(1);
const LONG_WORK_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The state that a cancellation resets.
#[derive(Default)]
struct Admission {
    is_cancellable: bool,
    /// Whether requests no longer start because their handlers are short.
    is_closed: bool,
    last_start_time: Option<Instant>,
    /// The requests that start only after a cancellation, so that the drain does not wait for them.
    held_work: TaskTracker,
    holding_slots: Vec<Weak<Slot>>,
}

#[derive(Default)]
pub(crate) struct Drain {
    /// Rises with each start and each cancellation, and so is odd during a drain. `admission` is locked for a change.
    generation: AtomicU64,
    admission: Mutex<Admission>,
    pub running_work: Arc<RunningWork>,
    /// The work that arrived before the drain, and the work that arrived during it.
    earlier_work: TaskTracker,
    later_work: TaskTracker,
    /// The number of the partition's unfinished calls to entities, by call depth.
    outgoing_call_counts: Mutex<BTreeMap<u32, usize>>,
    /// The entity hash and the client id of each request that was sent to the next owner.
    refused_clients: Mutex<BTreeSet<(u64, u64)>>,
}

impl Drain {
    /// Returns `false` if an optional move must skip the partition.
    pub async fn wait_before_move(&self) -> bool {
        let work = self.running_work.wait_for_work(0..self.running_work.get_next_id());
        timeout(LONG_WORK_DURATION, work).await.is_ok()
    }

    /// Returns once work that a close would fail has run for `LONG_WORK_DURATION`.
    pub async fn wait_for_long_work(&self) {
        while self.wait_before_move().await {
            sleep(LONG_WORK_CHECK_INTERVAL).await;
        }
    }

    pub fn start(&self, is_cancellable: bool) {
        let mut admission = self.admission.lock();
        admission.is_cancellable = is_cancellable;
        self.generation.fetch_or(1, Ordering::SeqCst);
        self.earlier_work.close();
        self.later_work.close();
    }

    /// Makes the partition serve every job again, beginning with the held ones.
    pub fn cancel(&self, tasks: &TaskScope) {
        // The next drain waits for the held requests.
        let token = self.earlier_work.token();
        let Admission { held_work, holding_slots, .. } = {
            let mut admission = self.admission.lock();
            self.generation.fetch_add(1, Ordering::SeqCst);
            std::mem::take(&mut *admission)
        };
        self.refused_clients.lock().clear();
        holding_slots.iter().filter_map(Weak::upgrade).for_each(|slot| slot.enqueue(Job::CheckTimeouts));
        held_work.close();
        tasks.spawn(async move {
            held_work.wait().await;
            drop(token);
        });
    }

    fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst)
    }

    pub fn is_started(&self) -> bool {
        self.get_generation() % 2 == 1
    }

    /// Makes the drain wait until the token is dropped.
    pub fn track_work(&self) -> TaskTrackerToken {
        if self.is_started() { self.later_work.token() } else { self.earlier_work.token() }
    }

    /// Like [`Self::track_work`], for a client's request that would start new work.
    pub fn track_client_request(&self) -> TaskTrackerToken {
        let admission = self.is_started().then(|| self.admission.lock());
        match admission.filter(|admission| admission.is_closed && admission.is_cancellable) {
            Some(admission) => admission.held_work.token(),
            None => self.track_work(),
        }
    }

    /// Ends the drain's wait for `job`, and makes a cancellation wake `slot`. Returns `false` if no cancellation can follow.
    fn hold_job(&self, slot: &Arc<Slot>, job: &Job, is_first_job: bool) -> bool {
        let mut admission = self.admission.lock();
        if !self.is_started() {
            return true;
        }
        if admission.is_cancellable {
            admission.holding_slots.extend(is_first_job.then(|| Arc::downgrade(slot)));
            job.get_responder()
                .inspect(|responder| responder.replace_drain_token(admission.held_work.token()));
        }
        admission.is_cancellable
    }

    pub fn count_tokens(&self) -> usize {
        self.earlier_work.len() + self.later_work.len() + self.running_work.count_guards()
    }

    /// Whether no client's request will ever start. One that arrives now must not be queued for its refusal: under load
    /// those would overlap, and the drain would wait for them until its timeout.
    pub fn is_closed_to_clients(&self) -> bool {
        self.is_started()
            && matches!(*self.admission.lock(), Admission { is_closed: true, is_cancellable: false, .. })
    }

    /// Whether a call or an SQL batch of `handler` may start.
    pub fn admit_request(&self, handler: &Handler) -> bool {
        if !self.is_started() {
            return true;
        }
        let mut admission = self.admission.lock();
        let is_admitted = !admission.is_closed
            && (!self.earlier_work.is_empty() || self.running_work.has_work())
            && handler.is_short();
        if is_admitted {
            admission.last_start_time = Some(Instant::now());
        }
        is_admitted
    }

    /// Like [`Self::admit_request`], but refuses a request that would overtake one which the same client has sent to the
    /// same entity, and which waits for the next owner.
    pub fn admit_client_request(&self, handler: &Handler, entity_hash: u64, client_id: u64) -> bool {
        let (mut refused_clients, client) = (self.refused_clients.lock(), (entity_hash, client_id));
        let is_admitted = !refused_clients.contains(&client) && self.admit_request(handler);
        refused_clients.extend((!is_admitted).then_some(client));
        is_admitted
    }

    /// Whether one of the partition's outgoing calls may be, or may have caused, a call at `call_depth`.
    ///
    /// An admitted call makes only deeper ones, so steady traffic cannot prolong the drain. Of partitions that wait for
    /// each other, the deepest call is admitted, so they cannot deadlock.
    pub fn may_await_call(&self, call_depth: u32) -> bool {
        self.outgoing_call_counts.lock().first_key_value().is_some_and(|(depth, _)| *depth <= call_depth)
    }

    pub fn add_outgoing_call(&self, call_depth: u32) {
        *self.outgoing_call_counts.lock().entry(call_depth).or_default() += 1;
    }

    pub fn remove_outgoing_call(&self, call_depth: u32) {
        let mut counts = self.outgoing_call_counts.lock();
        let count = counts.get_mut(&call_depth).expect("the call was added");
        *count -= 1;
        if *count == 0 {
            counts.remove(&call_depth);
        }
    }

    pub async fn wait_for_work(&self, drain_timeout: Duration) {
        let (start_time, first_later_id) = (Instant::now(), self.running_work.get_next_id());
        // `running_work` also has the calls whose clients have disconnected.
        let earlier_work = join(self.earlier_work.wait(), self.running_work.wait_for_work(0..first_later_id));
        _ = timeout_at(start_time + drain_timeout, earlier_work).await;
        let last_start_time = {
            let mut admission = self.admission.lock();
            admission.is_closed = true;
            admission.last_start_time.unwrap_or(start_time).max(start_time)
        };
        let later_work = async {
            self.later_work.wait().await;
            self.running_work.wait_for_work(first_later_id..u64::MAX).await;
        };
        _ = timeout_at(last_start_time + drain_timeout, later_work).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handlers::HandlerTable;

    #[test]
    fn a_short_request_does_not_overtake_its_clients_refused_one() {
        let (drain, handlers) = (Drain::default(), HandlerTable::new(Duration::from_secs(1)));
        let [short, long] = [1, 2].map(|handler_id| handlers.get_handler(handler_id));
        short.record_duration(Duration::from_millis(1));
        let _earlier_work = drain.track_work();
        drain.start(false);
        assert!(drain.admit_client_request(&short, 1, 1));
        assert!(!drain.admit_client_request(&long, 1, 1));
        let requests = [(1, 1), (1, 2), (2, 1)];
        let admissions = requests
            .map(|(entity_hash, client_id)| drain.admit_client_request(&short, entity_hash, client_id));
        assert_eq!(admissions, [false, true, true]);
    }
}
