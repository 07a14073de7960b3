//! Chooses the path of the calls to each owner, so that a partial partition stalls them only once.
//!
//! While the path changes, it is [`CallPath::Changing`]. That is a route change, so the entity's calls wait and resume
//! in their order of arrival, as in a failover. See journal/call-paths.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use pindb_cluster::CallPath;
use pindb_executor::TaskScope;
use pindb_protocol::NodeId;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

/// A path that has calls, and delivers no reply for this long, is probed.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The time between probes of a failed direct path. A link that flaps stalls calls at most this often.
const RETURN_INTERVAL: Duration = Duration::from_secs(10);
/// The other paths that are probed at a time. More would add connections to each failover.
const CONCURRENT_PROBE_COUNT: usize = 2;

/// What a [`PathMonitor`] needs from its node.
pub(super) trait PathNetwork: Send + Sync + 'static {
    /// Whether `owner` answers a request that follows the calls which were sent on `path`.
    fn probe_path(&self, owner: &NodeId, path: &CallPath) -> BoxFuture<'static, bool>;

    /// Whether the node answers on a connection that no large call can delay.
    fn ping_node(&self, node_id: &NodeId) -> BoxFuture<'static, bool>;

    fn get_reply_timeout(&self, node_id: &NodeId) -> Duration;

    /// The relays of `owner` other than this node, in random order. A live owner is in contact with most of them.
    fn list_relays(&self, owner: &NodeId) -> Vec<NodeId>;

    /// Fails the calls that are in flight on the direct path.
    fn close_connection(&self, owner: &NodeId);

    fn publish_path(&self, owner: &NodeId, path: CallPath);
}

#[derive(Default)]
struct OwnerState {
    path: CallPath,
    in_flight_count: usize,
    /// Whether an attempt has begun since the last check.
    has_new_attempt: bool,
    /// Whether a reply has arrived since the last check.
    has_reply: bool,
    /// Set when the path of the attempts in flight has failed.
    failure: Arc<SetOnce<()>>,
}

pub(super) struct PathMonitor<N> {
    network: N,
    tasks: TaskScope,
    /// Each entry has a task, which removes it once the direct path is unused.
    owners: Mutex<BTreeMap<NodeId, OwnerState>>,
}

/// One request to an owner, from before it is sent until it is answered or abandoned.
pub(super) struct Attempt<'a, N> {
    monitor: &'a PathMonitor<N>,
    owner: &'a NodeId,
    failure: Arc<SetOnce<()>>,
    pub path: CallPath,
    pub is_answered: bool,
}

impl<N> Attempt<'_, N> {
    pub async fn wait_until_path_fails(&self) {
        self.failure.wait().await;
    }
}

impl<N> Drop for Attempt<'_, N> {
    fn drop(&mut self) {
        self.monitor.update_state(self.owner, |state| {
            state.in_flight_count -= 1;
            state.has_reply |= self.is_answered;
        });
    }
}

impl<N> PathMonitor<N> {
    fn update_state<T>(&self, owner: &NodeId, update: impl FnOnce(&mut OwnerState) -> T) -> T {
        update(self.owners.lock().get_mut(owner).expect("an entry outlives its attempts and its task"))
    }
}

impl<N: PathNetwork> PathMonitor<N> {
    pub fn new(network: N, tasks: TaskScope) -> Arc<Self> {
        Arc::new(Self { network, tasks, owners: Mutex::default() })
    }

    /// Returns `None` while the path changes.
    pub fn begin_attempt<'a>(self: &'a Arc<Self>, owner: &'a NodeId) -> Option<Attempt<'a, N>> {
        let mut owners = self.owners.lock();
        let state = owners.entry(owner.clone()).or_insert_with(|| {
            self.tasks.spawn(self.clone().monitor_owner(owner.clone()));
            OwnerState::default()
        });
        if state.path == CallPath::Changing {
            return None;
        }
        state.in_flight_count += 1;
        state.has_new_attempt = true;
        let (failure, path) = (state.failure.clone(), state.path.clone());
        Some(Attempt { monitor: self, owner, failure, path, is_answered: false })
    }

    async fn monitor_owner(self: Arc<Self>, owner: NodeId) {
        let (mut path, mut return_time) = (CallPath::Direct, Instant::now());
        let mut use_time = Instant::now();
        loop {
            sleep(CHECK_INTERVAL).await;
            let (is_used, has_reply) = {
                let mut owners = self.owners.lock();
                let state = owners.get_mut(&owner).expect("only this task removes the entry");
                let is_used = std::mem::take(&mut state.has_new_attempt) || state.in_flight_count > 0;
                let has_reply = std::mem::take(&mut state.has_reply);
                if !is_used && path == CallPath::Direct {
                    owners.remove(&owner);
                    return;
                }
                (is_used, has_reply)
            };
            if is_used {
                use_time = Instant::now();
            }
            if is_used
                && !has_reply
                && let Some(next_path) = self.find_replacement(&owner, &path).await
            {
                self.replace_failed_path(&owner, &path, next_path.clone()).await;
                (path, return_time) = (next_path, Instant::now() + RETURN_INTERVAL);
            } else if path != CallPath::Direct && return_time <= Instant::now() {
                // Without this condition, the entry of an owner that has ended would stay.
                let is_idle = use_time.elapsed() >= RETURN_INTERVAL;
                if is_idle || self.probe_promptly(&owner, &CallPath::Direct).await {
                    self.set_path(&owner, CallPath::Changing);
                    // The reply shows that the relay has passed on the earlier calls.
                    self.probe_promptly(&owner, &path).await;
                    path = CallPath::Direct;
                    self.set_path(&owner, CallPath::Direct);
                }
                return_time = Instant::now() + RETURN_INTERVAL;
            }
        }
    }

    /// Like `probe_path`, within the reply timeouts of the path's nodes.
    async fn probe_promptly(&self, owner: &NodeId, path: &CallPath) -> bool {
        let nodes = [owner].into_iter().chain(path.get_relay());
        let reply_timeout = nodes.map(|node_id| self.network.get_reply_timeout(node_id)).sum();
        timeout(reply_timeout, self.network.probe_path(owner, path)).await == Ok(true)
    }

    /// Returns a path on which `owner` answers, if `path` has failed.
    async fn find_replacement(&self, owner: &NodeId, path: &CallPath) -> Option<CallPath> {
        let probe = self.network.probe_path(owner, path);
        if let Some(relay) = path.get_relay() {
            let relay_failure = async {
                if self.network.ping_node(relay).await {
                    std::future::pending().await
                }
            };
            tokio::select! {
                biased;
                is_answered = probe => (!is_answered).then_some(())?,
                () = relay_failure => {}
            }
            return self.find_working_path(owner, path).await;
        }
        let mut direct_probes = FuturesUnordered::from_iter([probe, self.network.ping_node(owner)]);
        let find_detour = async {
            let reply_timeout = self.network.get_reply_timeout(owner);
            sleep(reply_timeout).await;
            let detour = self.find_working_path(owner, path).await?;
            // After a pause of either node, the direct answers arrive at about the same time as the detour's first.
            sleep(reply_timeout / 2).await;
            self.probe_promptly(owner, &detour).await.then_some(detour)
        };
        let direct_answer = async {
            while let Some(is_answered) = direct_probes.next().await {
                if is_answered {
                    return;
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = direct_answer => None,
            detour = find_detour => detour.filter(|_| !self.update_state(owner, |state| state.has_reply)),
        }
    }

    async fn find_working_path(&self, owner: &NodeId, failed_path: &CallPath) -> Option<CallPath> {
        let relay_paths = self.network.list_relays(owner).into_iter().map(CallPath::Relay);
        let paths = [CallPath::Direct].into_iter().chain(relay_paths).filter(|path| path != failed_path);
        let probes = paths
            .take(CONCURRENT_PROBE_COUNT)
            .map(|path| async move { self.probe_promptly(owner, &path).await.then_some(path) });
        let mut probes = FuturesUnordered::from_iter(probes);
        loop {
            if let Some(path) = probes.next().await? {
                return Some(path);
            }
        }
    }

    async fn replace_failed_path(&self, owner: &NodeId, failed_path: &CallPath, next_path: CallPath) {
        tracing::warn!(%owner, ?failed_path, ?next_path, "the owner does not answer on the path of its calls");
        metrics::counter!("pindb_forwarding_path_failures_total").increment(1);
        self.set_path(owner, CallPath::Changing);
        // Only the connection knows whether a call was sent. One that was not is repeated even without a key.
        if *failed_path == CallPath::Direct {
            self.network.close_connection(owner);
            self.wait_for_attempts(owner).await;
        }
        _ = self.update_state(owner, |state| std::mem::take(&mut state.failure)).set(());
        self.wait_for_attempts(owner).await;
        self.set_path(owner, next_path);
    }

    /// An attempt that has ended waits for the next route, and so keeps its position among its entity's calls.
    async fn wait_for_attempts(&self, owner: &NodeId) {
        let deadline = Instant::now() + self.network.get_reply_timeout(owner);
        loop {
            let is_finished = self.update_state(owner, |state| state.in_flight_count == 0);
            sleep(Duration::from_millis(2)).await;
            if is_finished || Instant::now() >= deadline {
                return;
            }
        }
    }

    fn set_path(&self, owner: &NodeId, path: CallPath) {
        self.update_state(owner, |state| state.path = path.clone());
        self.network.publish_path(owner, path);
    }
}

#[cfg(test)]
mod tests;
