//! `TcpNetwork` on loopback sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use pindb_executor::TaskScope;
use pindb_protocol::{BootId, NodeInstance, ProtocolVersion};
use pindb_transport::*;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

const TIMEOUT: Duration = Duration::from_secs(60);

static NEXT_BOOT_ID: AtomicU64 = AtomicU64::new(1);

struct TestNode {
    /// The result of each lookup in the node's bucket.
    lookup_result: Arc<Mutex<Acceptance>>,
    boot_id: BootId,
    network: Arc<TcpNetwork>,
    address: PeerAddress,
    tasks: TaskScope,
}

async fn start_node(
    id: &str,
    secret: &str,
    tls_mode: TlsMode,
    conditions: Option<Arc<SimulatedConditions>>,
) -> TestNode {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = PeerAddress { site: id.into(), address: listener.local_addr().unwrap().to_string() };
    let tasks = TaskScope::new().with_relay_thread().unwrap();
    let boot_id = BootId(NEXT_BOOT_ID.fetch_add(1, Ordering::Relaxed));
    let lookup_result = Arc::new(Mutex::new(Ok(ProtocolVersion::CURRENT)));
    let shared_result = lookup_result.clone();
    let look_up_boot = move |_| std::future::ready(*shared_result.lock());
    let network = TcpNetwork::start(TcpNetworkOptions {
        instance: NodeInstance { node_id: id.into(), boot_id },
        address: address.clone(),
        listener: Some(listener),
        accepted_peers: AcceptedPeers::new(boot_id, tasks.clone(), look_up_boot),
        authority: &ClusterAuthority::from_secret(secret).unwrap(),
        tls_mode,
        conditions,
        tasks: tasks.clone(),
    })
    .unwrap();
    let echo = |_: &NodeInstance, payload: Bytes, responder: Option<Responder>| responder.unwrap()(payload);
    network.register_handler(Service::Probe, Arc::new(echo));
    TestNode { lookup_result, boot_id, network, address, tasks }
}

async fn start_pair(tls_mode: TlsMode, conditions: Option<Arc<SimulatedConditions>>) -> (TestNode, TestNode) {
    let client = start_node("client", "secret", tls_mode, conditions).await;
    let server = start_node("server", "secret", TlsMode::Auto, None).await;
    client.network.set_address(&"server".into(), server.address.clone());
    (client, server)
}

async fn request_echo(
    sender: &TestNode,
    recipient: &str,
    payload: Bytes,
    timeout: Duration,
) -> Result<Bytes, RequestError> {
    sender.network.request(&recipient.into(), Service::Probe, Lane::Bulk, payload, timeout).await
}

#[tokio::test(flavor = "multi_thread")]
async fn echoes_payloads_of_any_size_with_and_without_encryption() {
    for tls_mode in [TlsMode::Auto, TlsMode::Always] {
        let (client, server) = start_pair(tls_mode, None).await;
        for size in [0, 1, 100_000, 20 << 20] {
            let payload: Bytes = (0..size).map(|index| (index % 251) as u8).collect();
            assert!(request_echo(&client, "server", payload.clone(), TIMEOUT).await.unwrap() == payload);
        }
        // The server has learned the client's address from the handshake.
        assert_eq!(request_echo(&server, "client", "back".into(), TIMEOUT).await.unwrap(), "back");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn keeps_the_order_of_each_sending_thread() {
    const THREAD_COUNT: u32 = 4;
    const MESSAGE_COUNT: u32 = 5_000;
    for tls_mode in [TlsMode::Auto, TlsMode::Always] {
        let (client, server) = start_pair(tls_mode, None).await;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let collect =
            move |_: &NodeInstance, payload: Bytes, _: Option<Responder>| sender.send(payload).unwrap();
        server.network.register_handler(Service::Relay, Arc::new(collect));
        for thread_index in 0..THREAD_COUNT {
            let network = client.network.clone();
            std::thread::spawn(move || {
                for index in 0..MESSAGE_COUNT {
                    let payload = [&[thread_index as u8][..], &index.to_be_bytes(), &[0; 4000]].concat();
                    network.send(&"server".into(), Service::Relay, Lane::Log, payload.into());
                }
            });
        }
        let mut expected_indexes = [0u32; THREAD_COUNT as usize];
        for _ in 0..THREAD_COUNT * MESSAGE_COUNT {
            let payload = tokio::time::timeout(TIMEOUT, receiver.recv()).await.unwrap().unwrap();
            let expected_index = &mut expected_indexes[usize::from(payload[0])];
            assert_eq!(payload[1..5], expected_index.to_be_bytes());
            *expected_index += 1;
        }
    }
}

#[tokio::test]
async fn refuses_a_node_with_another_secret_or_id() {
    let (client, server) = start_pair(TlsMode::Auto, None).await;
    let outsider = start_node("outsider", "another secret", TlsMode::Never, None).await;
    outsider.network.set_address(&"server".into(), server.address.clone());
    assert_eq!(request_echo(&outsider, "server", "x".into(), TIMEOUT).await, Err(RequestError::NotSent));
    client.network.set_address(&"other".into(), server.address.clone());
    assert_eq!(request_echo(&client, "other", "x".into(), TIMEOUT).await, Err(RequestError::NotSent));
}

#[tokio::test]
async fn distinguishes_unsent_requests_from_unanswered_ones() {
    let (client, server) = start_pair(TlsMode::Auto, None).await;
    assert_eq!(request_echo(&client, "unknown", "x".into(), TIMEOUT).await, Err(RequestError::NotSent));
    let tasks = server.tasks.clone();
    let stop_server = move |_: &NodeInstance, _: Bytes, _: Option<Responder>| tasks.cancel();
    server.network.register_handler(Service::Probe, Arc::new(stop_server));
    assert_eq!(request_echo(&client, "server", "x".into(), TIMEOUT).await, Err(RequestError::NoReply));
    assert_eq!(request_echo(&client, "server", "x".into(), TIMEOUT).await, Err(RequestError::NotSent));
}

#[tokio::test]
async fn simulates_latency_and_isolation() {
    let round_trip = Duration::from_millis(40);
    let conditions = Arc::new(SimulatedConditions::new([("server".into(), round_trip)].into()).unwrap());
    let (client, server) = start_pair(TlsMode::Auto, Some(conditions.clone())).await;
    let start_time = Instant::now();
    request_echo(&client, "server", "x".into(), TIMEOUT).await.unwrap();
    assert!(start_time.elapsed() >= round_trip / 2);

    conditions.set_faults(NetworkFaults { is_isolated: true, ..Default::default() });
    assert_eq!(request_echo(&client, "server", "x".into(), 5 * round_trip).await, Err(RequestError::NoReply));
    assert_eq!(request_echo(&server, "client", "x".into(), 5 * round_trip).await, Err(RequestError::NoReply));
    conditions.set_faults(NetworkFaults::default());
    request_echo(&client, "server", "x".into(), TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn a_request_takes_the_simulated_round_trip_on_every_lane() {
    let round_trip = Duration::from_millis(40);
    let round_trips = ["client", "server"].map(|site| (site.into(), round_trip));
    let conditions = Arc::new(SimulatedConditions::new(round_trips.into()).unwrap());
    let client = start_node("client", "secret", TlsMode::Auto, Some(conditions.clone())).await;
    let server = start_node("server", "secret", TlsMode::Auto, Some(conditions)).await;
    client.network.set_address(&"server".into(), server.address.clone());
    for lane in [Lane::Control, Lane::Log, Lane::Calls, Lane::Bulk, Lane::Lease] {
        let start_time = Instant::now();
        client.network.request(&"server".into(), Service::Probe, lane, Bytes::new(), TIMEOUT).await.unwrap();
        assert!(start_time.elapsed() >= round_trip, "{lane:?}");
    }
}

#[tokio::test]
async fn a_blocked_relay_thread_delays_neither_handshakes_nor_leases() {
    let (client, server) = start_pair(TlsMode::Always, None).await;
    let (unblock_sender, unblock_receiver) = std::sync::mpsc::channel();
    server.tasks.to_relay_scope().spawn(async move { unblock_receiver.recv() });
    let send_request =
        |lane| client.network.request(&"server".into(), Service::Probe, lane, "x".into(), TIMEOUT);
    let mut log_request = send_request(Lane::Log);
    while client.network.accepted_peers().get_version(server.boot_id).is_none() {
        assert!(tokio::time::timeout(Duration::from_millis(5), &mut log_request).await.is_err());
    }
    assert_eq!(send_request(Lane::Lease).await.unwrap(), "x");
    assert!(futures::poll!(&mut log_request).is_pending());
    unblock_sender.send(()).unwrap();
    assert_eq!(log_request.await.unwrap(), "x");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_goes_back_on_the_connection_of_its_recipient() {
    for tls_mode in [TlsMode::Never, TlsMode::Always] {
        let (client, server) = start_pair(tls_mode, None).await;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let handler =
            move |_: &NodeInstance, payload: Bytes, _: Option<Responder>| sender.send(payload).unwrap();
        client.network.register_handler(Service::LogWriter, Arc::new(handler));
        request_echo(&client, "server", Bytes::new(), TIMEOUT).await.unwrap();
        // A new connection to this address fails its handshake.
        server.network.set_address(&"client".into(), server.address.clone());
        server.network.send_back(&"client".into(), Service::LogWriter, Lane::Bulk, "synced".into());
        assert_eq!(tokio::time::timeout(TIMEOUT, receiver.recv()).await.unwrap().unwrap(), "synced");
    }
}

#[tokio::test]
async fn exchanges_nothing_until_both_sides_accept_and_caches_only_acceptance() {
    for is_refused_by_server in [false, true] {
        let (client, server) = start_pair(TlsMode::Auto, None).await;
        let lookup_result = if is_refused_by_server { &server.lookup_result } else { &client.lookup_result };
        for refusal in [Refusal::UnknownBootId, Refusal::LookupFailed] {
            *lookup_result.lock() = Err(refusal);
            assert_eq!(
                request_echo(&client, "server", "x".into(), TIMEOUT).await,
                Err(RequestError::NotSent)
            );
            let acceptance = client.network.request_acceptance(&"server".into()).await;
            assert_eq!(acceptance, is_refused_by_server.then_some(Err(refusal)));
            assert_eq!(server.network.get_address(&"client".into()), None);
        }
        *lookup_result.lock() = Ok(ProtocolVersion::CURRENT);
        request_echo(&client, "server", "x".into(), TIMEOUT).await.unwrap();
        *lookup_result.lock() = Err(Refusal::LookupFailed);
        // This opens a new connection.
        request_echo(&server, "client", "x".into(), TIMEOUT).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_a_closed_port_but_not_a_connection_that_a_live_peer_ends() {
    let (client, server) = start_pair(TlsMode::Auto, None).await;
    let exiting = start_node("exiting", "secret", TlsMode::Auto, None).await;
    let (server_id, mut closed_ports) = ("server".into(), server.network.subscribe_closed_ports());
    exiting.network.set_address(&server_id, server.address.clone());
    for node in [&client, &exiting] {
        node.network.request(&server_id, Service::Probe, Lane::Lease, Bytes::new(), TIMEOUT).await.unwrap();
    }
    // A changed address ends the connections to the node.
    client.network.set_address(&server_id, PeerAddress { site: "other".into(), ..server.address.clone() });
    request_echo(&client, "server", Bytes::new(), TIMEOUT).await.unwrap();
    exiting.tasks.cancel();
    let process = tokio::time::timeout(TIMEOUT, closed_ports.recv()).await.unwrap().unwrap();
    assert_eq!(process.node_id.as_str(), "exiting");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_a_process_below_the_cluster_version() {
    let (client, server) = start_pair(TlsMode::Auto, None).await;
    *server.lookup_result.lock() = Ok(ProtocolVersion::V1);
    let peers = server.network.accepted_peers();
    peers.raise_cluster_version(ProtocolVersion::V2);
    assert_eq!(request_echo(&client, "server", Bytes::new(), TIMEOUT).await, Err(RequestError::NotSent));
    assert_eq!(peers.take_outdated_peers().first().unwrap().boot_id, client.boot_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_superseded_process_does_not_replace_the_address_of_its_node() {
    for is_earlier_process_known in [true, false] {
        let (earlier, server) = start_pair(TlsMode::Auto, None).await;
        let later = start_node("client", "secret", TlsMode::Auto, None).await;
        for process in [&earlier, &later].into_iter().skip(usize::from(!is_earlier_process_known)) {
            let instance = NodeInstance { node_id: "client".into(), boot_id: process.boot_id };
            server.network.accepted_peers().record_latest_process(&instance);
            server.network.set_address(&instance.node_id, process.address.clone());
        }
        request_echo(&earlier, "server", Bytes::new(), TIMEOUT).await.unwrap();
        if !is_earlier_process_known {
            earlier.tasks.cancel();
            while tokio::net::TcpStream::connect(&earlier.address.address).await.is_ok() {}
            request_echo(&server, "client", Bytes::new(), TIMEOUT).await.unwrap_err();
        }
        assert_eq!(server.network.get_address(&"client".into()), Some(later.address.clone()));
        request_echo(&server, "client", Bytes::new(), TIMEOUT).await.unwrap();
    }
}
