//! What a partition still starts, and what it waits for, before a planned move closes it.
//!
//! While work from before the drain is unfinished, short requests are served, so that one long call does not stop the
//! other entities. After that, the partition starts only the entity calls that its own calls may be waiting for. A
//! handler's mean duration only selects what to start: each such request gets the whole timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::handlers::Handler;
use crate::running_work::RunningWork;

/// An optional move skips a partition whose running work takes longer.
const LONG_WORK_DURATION: Duration = Duration::from_secs(1);

/// The requests that a drain starts because their handlers are short.
#[derive(Default)]
struct ShortRequests {
    is_closed: bool,
    last_start_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Drain {
    is_started: AtomicBool,
    short_requests: Mutex<ShortRequests>,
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

    pub fn start(&self) {
        self.is_started.store(true, Ordering::SeqCst);
        self.earlier_work.close();
        self.later_work.close();
    }

    pub fn is_started(&self) -> bool {
        self.is_started.load(Ordering::SeqCst)
    }

    /// Makes the drain wait until the token is dropped.
    pub fn track_work(&self) -> TaskTrackerToken {
        if self.is_started() { self.later_work.token() } else { self.earlier_work.token() }
    }

    pub fn count_tokens(&self) -> usize {
        self.earlier_work.len() + self.later_work.len() + self.running_work.count_guards()
    }

    /// Whether no client's request starts any more. One that arrives now must not be queued for its refusal: under load
    /// those would overlap, and the drain would wait for them until its timeout.
    pub fn is_closed_to_clients(&self) -> bool {
        self.is_started() && self.short_requests.lock().is_closed
    }

    /// Whether a call or an SQL batch of `handler` may start.
    pub fn admit_request(&self, handler: &Handler) -> bool {
        if !self.is_started() {
            return true;
        }
        let mut requests = self.short_requests.lock();
        let is_admitted = !requests.is_closed
            && (!self.earlier_work.is_empty() || self.running_work.has_work())
            && handler.is_short();
        if is_admitted {
            requests.last_start_time = Some(Instant::now());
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
            let mut requests = self.short_requests.lock();
            requests.is_closed = true;
            requests.last_start_time.unwrap_or(start_time).max(start_time)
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
        drain.start();
        assert!(drain.admit_client_request(&short, 1, 1));
        assert!(!drain.admit_client_request(&long, 1, 1));
        let requests = [(1, 1), (1, 2), (2, 1)];
        let admissions = requests
            .map(|(entity_hash, client_id)| drain.admit_client_request(&short, entity_hash, client_id));
        assert_eq!(admissions, [false, true, true]);
    }
}
