use std::collections::BTreeSet;

use rand::prelude::*;

use super::*;

const REPLY_TIMEOUT: Duration = Duration::from_millis(290);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
const RELAYS: [&str; 3] = ["relay-1", "relay-2", "relay-3"];

#[derive(Default)]
struct Conditions {
    unreachable_nodes: BTreeSet<NodeId>,
    /// The owner answers nothing before this time.
    resume_time: Option<Instant>,
    /// The delay of the direct path alone, as behind a large call.
    queue_delay: Duration,
    published_paths: Vec<CallPath>,
    closed_count: usize,
}

#[derive(Clone, Default)]
struct FakeNetwork(Arc<Mutex<Conditions>>);

impl FakeNetwork {
    fn request_reply(
        &self,
        first_hop: &NodeId,
        delay: Duration,
        timeout: Duration,
    ) -> BoxFuture<'static, bool> {
        let (conditions, now) = (self.0.lock(), Instant::now());
        let reply_time = conditions.resume_time.unwrap_or(now).max(now) + delay;
        let is_answered = !conditions.unreachable_nodes.contains(first_hop) && reply_time <= now + timeout;
        Box::pin(async move {
            tokio::time::sleep_until(if is_answered { reply_time } else { now + timeout }).await;
            is_answered
        })
    }

    fn get_paths(&self) -> Vec<CallPath> {
        self.0.lock().published_paths.clone()
    }
}

impl PathNetwork for FakeNetwork {
    fn probe_path(&self, owner: &NodeId, path: &CallPath) -> BoxFuture<'static, bool> {
        // After a pause, the detour's answer arrives first.
        let delay = match path {
            CallPath::Direct => Duration::from_millis(30) + self.0.lock().queue_delay,
            _ => Duration::from_millis(10),
        };
        self.request_reply(path.get_relay().unwrap_or(owner), delay, PROBE_TIMEOUT)
    }

    fn ping_node(&self, node_id: &NodeId) -> BoxFuture<'static, bool> {
        self.request_reply(node_id, Duration::from_millis(30), 2 * REPLY_TIMEOUT)
    }

    fn get_reply_timeout(&self, _: &NodeId) -> Duration {
        REPLY_TIMEOUT
    }

    fn list_relays(&self, _: &NodeId) -> Vec<NodeId> {
        RELAYS.map(NodeId::from).into()
    }

    fn close_connection(&self, _: &NodeId) {
        self.0.lock().closed_count += 1;
    }

    fn publish_path(&self, _: &NodeId, path: CallPath) {
        self.0.lock().published_paths.push(path);
    }
}

/// Sends calls to "owner" one after another, and repeats each one that fails.
fn start_calls() -> (FakeNetwork, Arc<PathMonitor<FakeNetwork>>, tokio::task::JoinHandle<()>) {
    let network = FakeNetwork::default();
    let monitor = PathMonitor::new(network.clone(), TaskScope::new());
    let (task_monitor, owner) = (monitor.clone(), NodeId::from("owner"));
    let calls = tokio::spawn(async move {
        loop {
            if let Some(mut attempt) = task_monitor.begin_attempt(&owner) {
                attempt.is_answered = tokio::select! {
                    is_answered = task_monitor.network.probe_path(&owner, &attempt.path) => is_answered,
                    () = attempt.wait_until_path_fails() => false,
                };
            }
            sleep(Duration::from_millis(5)).await;
        }
    });
    (network, monitor, calls)
}

#[tokio::test(start_paused = true)]
async fn path_avoids_each_unreachable_node_and_returns_when_the_link_heals() {
    let (network, _monitor, _calls) = start_calls();
    let mut expected = Vec::new();
    for (unreachable_node, relay) in [("owner", RELAYS[0]), (RELAYS[0], RELAYS[1])] {
        sleep(Duration::from_secs(1)).await;
        network.0.lock().unreachable_nodes.insert(unreachable_node.into());
        sleep(Duration::from_millis(1100)).await;
        expected.extend([CallPath::Changing, CallPath::Relay(relay.into())]);
        assert_eq!(network.get_paths(), expected);
    }
    sleep(6 * RETURN_INTERVAL).await;
    assert_eq!(network.get_paths(), expected);
    network.0.lock().unreachable_nodes.clear();
    sleep(RETURN_INTERVAL + Duration::from_secs(1)).await;
    expected.extend([CallPath::Changing, CallPath::Direct]);
    assert_eq!(network.get_paths(), expected);
    assert_eq!(network.0.lock().closed_count, 1);
}

#[tokio::test(start_paused = true)]
async fn path_stays_direct_through_pauses_and_queues() {
    let (network, _monitor, _calls) = start_calls();
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..300 {
        let delay = Duration::from_millis(random.random_range(0..3000));
        match random.random() {
            true => network.0.lock().resume_time = Some(Instant::now() + delay),
            false => network.0.lock().queue_delay = delay,
        }
        sleep(2 * delay + Duration::from_millis(random.random_range(200..1000))).await;
        network.0.lock().queue_delay = Duration::ZERO;
    }
    assert_eq!(network.get_paths(), []);
}

#[tokio::test(start_paused = true)]
async fn unused_detour_is_forgotten() {
    let (network, monitor, calls) = start_calls();
    network.0.lock().unreachable_nodes.insert("owner".into());
    sleep(Duration::from_secs(2)).await;
    assert_eq!(network.get_paths().len(), 2);
    calls.abort();
    sleep(3 * RETURN_INTERVAL).await;
    assert_eq!(network.get_paths().last(), Some(&CallPath::Direct));
    assert!(monitor.owners.lock().is_empty());
}
