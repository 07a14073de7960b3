//! [`Network`] on TCP. Each (peer, lane) pair has one outgoing connection, opened on first use and closed when
//! idle. It carries this node's messages and requests, and the peer's replies.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use pindb_protocol::{NodeId, NodeInstance};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, broadcast, oneshot};
use tokio::time::Instant;
use tokio_util::codec::FramedRead;

use crate::frame::{Frame, FrameDecoder, FrameKind, SERVICES};
use crate::handshake::{Connection, Handshaker, RefusedByPeer};
use crate::network::{LANES, MAX_QUEUED_CLOSED_PORTS};
use crate::send_queue::SendQueue;
use crate::{
    AcceptedPeers, CertificateError, ClusterAuthority, Lane, MessageHandler, Network, PeerAddress, Refusal,
    RequestError, Responder, Service, SimulatedConditions, TlsMode,
};
use pindb_executor::TaskScope;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PORT_PROBES: usize = 3;
const READ_BUFFER_BYTES: usize = 32 << 10;

pub struct TcpNetworkOptions<'a> {
    pub instance: NodeInstance,
    /// The address under which other nodes reach `listener`.
    pub address: PeerAddress,
    /// `None` for a process that only opens connections.
    pub listener: Option<TcpListener>,
    pub accepted_peers: Arc<AcceptedPeers>,
    pub authority: &'a ClusterAuthority,
    pub tls_mode: TlsMode,
    pub conditions: Option<Arc<SimulatedConditions>>,
    pub tasks: TaskScope,
}

pub struct TcpNetwork {
    this: Weak<Self>,
    node_id: NodeId,
    handshaker: Handshaker,
    conditions: Option<Arc<SimulatedConditions>>,
    tasks: TaskScope,
    peers: RwLock<HashMap<NodeId, Peer>>,
    handlers: RwLock<[Option<Arc<dyn MessageHandler>>; SERVICES.len()]>,
    next_request_id: AtomicU64,
    /// The connection on which each peer last began to send.
    incoming_links: RwLock<HashMap<(NodeId, Lane), Weak<Link>>>,
    closed_ports: broadcast::Sender<NodeInstance>,
}

struct Peer {
    address: PeerAddress,
    /// Present while an incoming connection contradicts the address from `set_address`. Either can be that of a
    /// superseded process, so the two are swapped whenever a connection cannot be opened.
    alternative_address: Option<PeerAddress>,
    /// Indexed by lane.
    links: [Option<Arc<Link>>; LANES.len()],
    earliest_connect_time: Instant,
}

impl Peer {
    fn new(address: PeerAddress) -> Self {
        Self {
            address,
            alternative_address: None,
            links: Default::default(),
            earliest_connect_time: Instant::now(),
        }
    }

    /// Closes the links to the previous address and returns it, unless it equals `address`.
    fn replace_address(&mut self, address: PeerAddress) -> Option<PeerAddress> {
        let previous = (self.address != address).then(|| std::mem::replace(self, Self::new(address)))?;
        previous.links.iter().flatten().for_each(|link| link.queue.close());
        Some(previous.address)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    Incoming,
    Outgoing,
}

/// The sending side of one connection.
struct Link {
    node_id: NodeId,
    address: PeerAddress,
    conditions: Option<Arc<SimulatedConditions>>,
    simulated_delay: Duration,
    queue: SendQueue,
    pending_requests: Mutex<HashMap<u64, oneshot::Sender<Result<Bytes, RequestError>>>>,
    was_used: AtomicBool,
    has_dropped_frame: AtomicBool,
    /// Ends the handshake or the exchange of frames, even while the socket blocks.
    close_requested: Notify,
}

impl Link {
    fn send_frame(self: Arc<Self>, frame: Frame) {
        match &self.conditions {
            None => self.queue_frame(frame),
            Some(conditions) if conditions.can_send_to(&self.node_id) => {
                let link = self.clone();
                conditions.schedule_transmit(self.simulated_delay, move || link.queue_frame(frame));
            }
            Some(conditions) => self.drop_frame(&frame, conditions),
        }
    }

    /// TCP either delivers a frame or fails its connection, so a request whose frame a simulated partition drops
    /// must not wait out its whole timeout.
    fn drop_frame(self: &Arc<Self>, frame: &Frame, conditions: &SimulatedConditions) {
        if !matches!(frame.kind, FrameKind::Message { .. })
            && !self.has_dropped_frame.swap(true, Ordering::Relaxed)
        {
            let link = self.clone();
            conditions.schedule_reset(move || link.queue.close());
        }
    }

    fn queue_frame(&self, frame: Frame) {
        self.was_used.store(true, Ordering::Relaxed);
        let kind = frame.kind;
        if !self.queue.push_frame(frame)
            && let FrameKind::Request { request_id, .. } = kind
        {
            self.complete_request(request_id, Err(RequestError::NotSent));
        }
    }

    fn complete_request(&self, request_id: u64, result: Result<Bytes, RequestError>) {
        let sender = self.pending_requests.lock().remove(&request_id);
        if let Some(sender) = sender {
            let _ = sender.send(result);
        }
    }

    async fn wait_until_idle(self: Arc<Self>) {
        while self.was_used.swap(false, Ordering::Relaxed) || !self.pending_requests.lock().is_empty() {
            tokio::time::sleep(IDLE_TIMEOUT).await;
        }
    }
}

/// Closes a link when its task ends or is cancelled.
struct LinkGuard {
    link: Arc<Link>,
    request_error: RequestError,
}

impl Drop for LinkGuard {
    fn drop(&mut self) {
        self.link.queue.close();
        for (_, sender) in self.link.pending_requests.lock().drain() {
            let _ = sender.send(Err(self.request_error));
        }
    }
}

/// Unregisters a request when its future is dropped.
struct RequestGuard {
    link: Arc<Link>,
    request_id: u64,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.link.pending_requests.lock().remove(&self.request_id);
    }
}

impl TcpNetwork {
    pub fn start(options: TcpNetworkOptions<'_>) -> Result<Arc<Self>, CertificateError> {
        let TcpNetworkOptions {
            instance,
            address,
            listener,
            accepted_peers,
            authority,
            tls_mode,
            conditions,
            tasks,
        } = options;
        let handshaker = Handshaker::new(
            instance.clone(),
            address.clone(),
            authority,
            tls_mode,
            accepted_peers,
            conditions.clone(),
            tasks.clone(),
        )?;
        let own_entry = Peer::new(address);
        let network = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            peers: RwLock::new([(instance.node_id.clone(), own_entry)].into()),
            node_id: instance.node_id,
            handshaker,
            conditions,
            tasks,
            handlers: RwLock::default(),
            next_request_id: AtomicU64::new(1),
            incoming_links: RwLock::default(),
            closed_ports: broadcast::Sender::new(MAX_QUEUED_CLOSED_PORTS),
        });
        if let Some(listener) = listener {
            network.tasks.spawn(network.clone().accept_connections(listener));
        }
        Ok(network)
    }

    /// Asks a node whether it accepts this process. Returns `None` if it is unreachable or is not accepted itself.
    pub async fn request_acceptance(&self, node_id: &NodeId) -> Option<Result<(), Refusal>> {
        match self.handshaker.connect(node_id, &self.get_address(node_id)?.address, Lane::Control).await {
            Ok(_) => Some(Ok(())),
            Err(error) => error.downcast().ok().map(|RefusedByPeer(refusal)| Err(refusal)),
        }
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => drop(self.tasks.spawn(self.clone().run_incoming_link(socket))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer connection");
                    tokio::time::sleep(RECONNECT_INTERVAL).await;
                }
            }
        }
    }

    async fn run_incoming_link(self: Arc<Self>, socket: TcpStream) {
        let connection = match Box::pin(self.handshaker.accept(socket)).await {
            Ok(connection) => connection,
            Err(error) => {
                metrics::counter!("pindb_peer_handshake_failures_total").increment(1);
                return tracing::debug!(%error, "refused a peer connection");
            }
        };
        let (peer, address, lane) =
            (connection.peer.instance.clone(), connection.peer.address.clone(), connection.lane);
        let guard = LinkGuard {
            link: self.create_link(&peer.node_id, &address, lane, Direction::Incoming),
            request_error: RequestError::NoReply,
        };
        let _ = connection
            .tasks
            .clone()
            .spawn(self.clone().exchange_frames(guard.link.clone(), connection, Direction::Incoming))
            .await;
        drop(guard);
        if lane == Lane::Lease && Box::pin(self.is_port_closed(&peer.node_id, &address.address)).await {
            tracing::info!(peer = %peer.node_id, "a peer's port is closed");
            let _ = self.closed_ports.send(peer);
        }
    }

    /// A process that is exiting may close its listener last, which resets the connections in its backlog.
    async fn is_port_closed(&self, node_id: &NodeId, address: &str) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, NotConnected, UnexpectedEof};
        for _ in 0..MAX_PORT_PROBES {
            match self.handshaker.connect(node_id, address, Lane::Control).await.map_err(|error| error.kind())
            {
                Err(ConnectionRefused) => return true,
                Err(BrokenPipe | ConnectionReset | NotConnected | UnexpectedEof) => {}
                _ => break,
            }
        }
        false
    }

    async fn run_outgoing_link(self: Arc<Self>, mut guard: LinkGuard, lane: Lane, connect_time: Instant) {
        let link = guard.link.clone();
        if connect_time > Instant::now() {
            tokio::time::sleep_until(connect_time).await;
        }
        let result = tokio::select! {
            biased;
            () = link.close_requested.notified() => Err(io::ErrorKind::ConnectionAborted.into()),
            result = Box::pin(self.handshaker.connect(&link.node_id, &link.address.address, lane)) => result,
        };
        match result {
            Ok(connection) => {
                guard.request_error = RequestError::NoReply;
                let tasks = connection.tasks.clone();
                let _ = tasks
                    .spawn(self.clone().exchange_frames(link.clone(), connection, Direction::Outgoing))
                    .await;
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => tracing::warn!(
                peer = %link.node_id, %error,
                "the peer handshake failed; both nodes need the same security.cluster_secret and compatible versions"
            ),
            Err(error) => tracing::debug!(peer = %link.node_id, %error, "cannot connect"),
        }
        if let Some(peer) = self.peers.write().get_mut(&link.node_id) {
            peer.links[lane as usize].take_if(|current| Arc::ptr_eq(current, &link));
            if guard.request_error == RequestError::NotSent {
                if let Some(address) = peer.alternative_address.take_if(|_| peer.address == link.address) {
                    peer.alternative_address = peer.replace_address(address);
                }
                peer.earliest_connect_time = Instant::now() + RECONNECT_INTERVAL;
            }
        }
    }

    async fn exchange_frames(self: Arc<Self>, link: Arc<Link>, connection: Connection, direction: Direction) {
        let mut frames = FramedRead::with_capacity(connection.reader, FrameDecoder, READ_BUFFER_BYTES);
        let receive_frames = async {
            // Only the client's first frame shows that it has accepted this process, and has left the handshake.
            let mut needs_registration = direction == Direction::Incoming;
            while let Some(Ok(frame)) = frames.next().await {
                if std::mem::take(&mut needs_registration)
                    && !self.accepted_peers().is_superseded(&connection.peer.instance)
                {
                    self.update_peer(&link.node_id, &link.address, |peer| {
                        if let Some(previous) = peer.replace_address(link.address.clone()) {
                            peer.alternative_address = Some(previous);
                        }
                    });
                    let key = (link.node_id.clone(), connection.lane);
                    self.incoming_links.write().insert(key, Arc::downgrade(&link));
                }
                self.dispatch_frame(&link, &connection.peer.instance, frame);
            }
        };
        let connection_count = metrics::gauge!("pindb_peer_connections");
        connection_count.increment(1);
        tokio::select! {
            biased;
            () = receive_frames => {}
            () = link.close_requested.notified(), if direction == Direction::Outgoing => {}
            () = link.queue.write_until_failure(connection.writer) => {}
            () = link.clone().wait_until_idle(), if direction == Direction::Outgoing => {}
        }
        connection_count.decrement(1);
    }

    /// A node that is unknown starts with `address`. This node's own entry never changes.
    fn update_peer(&self, node_id: &NodeId, address: &PeerAddress, update: impl FnOnce(&mut Peer)) {
        if *node_id != self.node_id {
            update(self.peers.write().entry(node_id.clone()).or_insert_with(|| Peer::new(address.clone())));
        }
    }

    fn dispatch_frame(&self, link: &Arc<Link>, sender: &NodeInstance, frame: Frame) {
        if let Some(conditions) = &link.conditions
            && conditions.is_blocked(&sender.node_id)
        {
            return link.drop_frame(&frame, conditions);
        }
        let (service, responder) = match frame.kind {
            FrameKind::Reply { request_id } => return link.complete_request(request_id, Ok(frame.payload)),
            FrameKind::Message { service } => (service, None),
            FrameKind::Request { service, request_id } => {
                let link = link.clone();
                let kind = FrameKind::Reply { request_id };
                (
                    service,
                    Some(Box::new(move |payload| link.send_frame(Frame { kind, payload })) as Responder),
                )
            }
        };
        let handler = self.handlers.read()[service as usize].clone();
        if let Some(handler) = handler {
            handler.handle_message(sender, frame.payload, responder);
        }
    }

    fn create_link(
        &self,
        node_id: &NodeId,
        address: &PeerAddress,
        lane: Lane,
        direction: Direction,
    ) -> Arc<Link> {
        Arc::new(Link {
            node_id: node_id.clone(),
            address: address.clone(),
            conditions: self.conditions.clone().filter(|_| *node_id != self.node_id),
            simulated_delay: self.conditions.as_ref().map_or(Duration::ZERO, |conditions| {
                conditions.get_link_delay(&address.site, lane, direction)
            }),
            queue: SendQueue::new(lane == Lane::Calls),
            pending_requests: Mutex::default(),
            was_used: AtomicBool::new(true),
            has_dropped_frame: AtomicBool::new(false),
            close_requested: Notify::new(),
        })
    }

    /// Returns `None` if the node's address is unknown.
    fn get_outgoing_link(&self, node_id: &NodeId, lane: Lane) -> Option<Arc<Link>> {
        if let Some(link) = &self.peers.read().get(node_id)?.links[lane as usize] {
            return Some(link.clone());
        }
        let mut peers = self.peers.write();
        let peer = peers.get_mut(node_id)?;
        if peer.links[lane as usize].is_none() {
            let link = self.create_link(node_id, &peer.address, lane, Direction::Outgoing);
            let guard = LinkGuard { link: link.clone(), request_error: RequestError::NotSent };
            self.tasks.spawn(self.this.upgrade()?.run_outgoing_link(guard, lane, peer.earliest_connect_time));
            peer.links[lane as usize] = Some(link);
        }
        peer.links[lane as usize].clone()
    }
}

impl Network for TcpNetwork {
    fn send(&self, recipient: &NodeId, service: Service, lane: Lane, payload: Bytes) {
        if let Some(link) = self.get_outgoing_link(recipient, lane) {
            link.send_frame(Frame { kind: FrameKind::Message { service }, payload });
        }
    }

    fn send_back(&self, recipient: &NodeId, service: Service, lane: Lane, payload: Bytes) {
        let link = self.incoming_links.read().get(&(recipient.clone(), lane)).and_then(Weak::upgrade);
        match link.filter(|link| !link.queue.is_closed()) {
            Some(link) => link.send_frame(Frame { kind: FrameKind::Message { service }, payload }),
            None => self.send(recipient, service, lane, payload),
        }
    }

    fn request(
        &self,
        recipient: &NodeId,
        service: Service,
        lane: Lane,
        payload: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, RequestError>> {
        let Some(link) = self.get_outgoing_link(recipient, lane) else {
            return Box::pin(std::future::ready(Err(RequestError::NotSent)));
        };
        let deadline = Instant::now() + timeout;
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        link.pending_requests.lock().insert(request_id, sender);
        let guard = RequestGuard { link: link.clone(), request_id };
        link.send_frame(Frame { kind: FrameKind::Request { service, request_id }, payload });
        Box::pin(async move {
            let _guard = guard;
            match tokio::time::timeout_at(deadline, receiver).await {
                Ok(Ok(result)) => result,
                Ok(Err(_)) | Err(_) => Err(RequestError::NoReply),
            }
        })
    }

    fn close_connection(&self, recipient: &NodeId, lane: Lane) {
        let link = self.peers.write().get_mut(recipient).and_then(|peer| peer.links[lane as usize].take());
        if let Some(link) = link {
            link.close_requested.notify_one();
        }
    }

    fn register_handler(&self, service: Service, handler: Arc<dyn MessageHandler>) {
        self.handlers.write()[service as usize] = Some(handler);
    }

    fn set_address(&self, node_id: &NodeId, address: PeerAddress) {
        self.update_peer(node_id, &address, |peer| {
            peer.replace_address(address.clone());
            peer.alternative_address = None;
        });
    }

    fn get_address(&self, node_id: &NodeId) -> Option<PeerAddress> {
        self.peers.read().get(node_id).map(|peer| peer.address.clone())
    }

    fn subscribe_closed_ports(&self) -> broadcast::Receiver<NodeInstance> {
        self.closed_ports.subscribe()
    }

    fn accepted_peers(&self) -> &Arc<AcceptedPeers> {
        &self.handshaker.accepted_peers
    }
}
