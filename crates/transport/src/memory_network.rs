//! A [`Network`] in memory and on tokio's clock, for tests and simulations.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::{NodeId, NodeInstance, SiteId};
use tokio::sync::{broadcast, mpsc};
use tokio::time::Instant;

use crate::network::MAX_QUEUED_CLOSED_PORTS;
use crate::{AcceptedPeers, Lane, MessageHandler, Network, PeerAddress, RequestError, Responder, Service};
use pindb_executor::TaskScope;

/// One message, request or reply that is about to be sent.
pub struct Transmission<'a> {
    pub sender: &'a NodeId,
    pub sender_site: &'a SiteId,
    pub recipient: &'a NodeId,
    pub recipient_site: &'a SiteId,
    pub service: Service,
    pub lane: Lane,
    pub payload: &'a Bytes,
}

type DeliveryPolicy = Box<dyn FnMut(&Transmission<'_>) -> Vec<Duration> + Send>;

/// Connects any number of nodes. By default it delivers every message once, without delay.
pub struct MemoryNetwork {
    /// Keyed by address.
    endpoints: Mutex<BTreeMap<String, Arc<Endpoint>>>,
    policy: Mutex<DeliveryPolicy>,
    tasks: TaskScope,
}

struct Endpoint {
    instance: NodeInstance,
    address: PeerAddress,
    /// The endpoint is dead once these are cancelled.
    tasks: TaskScope,
    handlers: Mutex<BTreeMap<Service, Arc<dyn MessageHandler>>>,
    addresses: Mutex<HashMap<NodeId, PeerAddress>>,
    accepted_peers: Arc<AcceptedPeers>,
    closed_ports: broadcast::Sender<NodeInstance>,
}

impl Endpoint {
    /// Stands in for the handshake of a connection. Returns whether each process accepts the other (C1).
    async fn exchange_acceptance(&self, client: &Self) -> bool {
        let lookups = futures::future::try_join(
            self.accepted_peers.accept_peer(&client.instance),
            client.accepted_peers.accept_peer(&self.instance),
        );
        lookups.await.is_ok()
    }
}

impl MemoryNetwork {
    /// Creates a network on the current tokio runtime.
    pub fn new() -> Arc<Self> {
        let policy: DeliveryPolicy = Box::new(|_| vec![Duration::ZERO]);
        Arc::new(Self { endpoints: Mutex::default(), policy: Mutex::new(policy), tasks: TaskScope::new() })
    }

    /// `policy` returns the delay of each copy to deliver: none for a loss, several for a duplication.
    pub fn set_delivery_policy(
        &self,
        policy: impl FnMut(&Transmission<'_>) -> Vec<Duration> + Send + 'static,
    ) {
        *self.policy.lock() = Box::new(policy);
    }

    /// Attaches a process, which receives the messages to `address` from now on. Cancelling `tasks` is its crash.
    pub fn connect(
        self: &Arc<Self>,
        instance: NodeInstance,
        address: PeerAddress,
        accepted_peers: Arc<AcceptedPeers>,
        tasks: &TaskScope,
    ) -> Arc<dyn Network> {
        let addresses = Mutex::new([(instance.node_id.clone(), address.clone())].into());
        let endpoint = Arc::new(Endpoint {
            instance,
            address,
            tasks: tasks.clone(),
            handlers: Mutex::default(),
            addresses,
            accepted_peers,
            closed_ports: broadcast::Sender::new(MAX_QUEUED_CLOSED_PORTS),
        });
        let previous = self.endpoints.lock().insert(endpoint.address.address.clone(), endpoint.clone());
        drop(previous);
        let stopped = endpoint.clone();
        // Handlers usually refer to their network, so they must be dropped for the node's memory to be freed.
        self.tasks.spawn(async move {
            let guard = HandlerGuard(stopped);
            guard.0.tasks.wait_until_cancelled().await;
        });
        Arc::new(NodeNetwork { network: self.clone(), endpoint })
    }

    /// Tells every node that the port of `process` is closed, whether or not the process has ended.
    pub fn report_closed_port(&self, process: &NodeInstance) {
        for endpoint in self.endpoints.lock().values() {
            let _ = endpoint.closed_ports.send(process.clone());
        }
    }

    fn transmit(
        &self,
        (sender, recipient): (&Arc<Endpoint>, &Arc<Endpoint>),
        (service, lane): (Service, Lane),
        payload: Bytes,
        deliver: impl FnOnce(Bytes) + Clone + Send + 'static,
    ) {
        if sender.tasks.is_cancelled() {
            return;
        }
        let delays = self.policy.lock()(&Transmission {
            sender: &sender.instance.node_id,
            sender_site: &sender.address.site,
            recipient: &recipient.instance.node_id,
            recipient_site: &recipient.address.site,
            service,
            lane,
            payload: &payload,
        });
        for delay in delays {
            let (deliver, payload) = (deliver.clone(), payload.clone());
            let (client, server) = (sender.clone(), recipient.clone());
            recipient.tasks.spawn(async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                if server.exchange_acceptance(&client).await {
                    deliver(payload);
                }
            });
        }
    }
}

struct HandlerGuard(Arc<Endpoint>);

impl Drop for HandlerGuard {
    fn drop(&mut self) {
        let handlers = std::mem::take(&mut *self.0.handlers.lock());
        drop(handlers);
    }
}

struct NodeNetwork {
    network: Arc<MemoryNetwork>,
    endpoint: Arc<Endpoint>,
}

impl NodeNetwork {
    /// Returns false if the recipient's address is unknown. A dead recipient is silent.
    fn send_message(
        &self,
        recipient: &NodeId,
        service: Service,
        lane: Lane,
        payload: Bytes,
        replies: Option<mpsc::Sender<Bytes>>,
    ) -> bool {
        let Some(address) = self.get_address(recipient) else { return false };
        let endpoint = self.network.endpoints.lock().get(&address.address).cloned();
        let Some(recipient) = endpoint.filter(|endpoint| endpoint.instance.node_id == *recipient) else {
            return true;
        };
        let (network, sender, receiver) = (self.network.clone(), self.endpoint.clone(), recipient.clone());
        let deliver = move |payload| {
            let instance = sender.instance.clone();
            if !receiver.accepted_peers.is_superseded(&instance) {
                receiver.addresses.lock().insert(instance.node_id.clone(), sender.address.clone());
            }
            let Some(handler) = receiver.handlers.lock().get(&service).cloned() else { return };
            let responder = replies.map(|replies| -> Responder {
                let deliver_reply = move |reply| _ = replies.try_send(reply);
                Box::new(move |reply| {
                    network.transmit((&receiver, &sender), (service, lane), reply, deliver_reply)
                })
            });
            handler.handle_message(&instance, payload, responder);
        };
        self.network.transmit((&self.endpoint, &recipient), (service, lane), payload, deliver);
        true
    }
}

impl Network for NodeNetwork {
    fn send(&self, recipient: &NodeId, service: Service, lane: Lane, payload: Bytes) {
        self.send_message(recipient, service, lane, payload, None);
    }

    fn request(
        &self,
        recipient: &NodeId,
        service: Service,
        lane: Lane,
        payload: Bytes,
        timeout: Duration,
    ) -> BoxFuture<'static, Result<Bytes, RequestError>> {
        let deadline = Instant::now() + timeout;
        let (sender, mut receiver) = mpsc::channel(1);
        if !self.send_message(recipient, service, lane, payload, Some(sender.clone())) {
            return Box::pin(std::future::ready(Err(RequestError::NotSent)));
        }
        Box::pin(async move {
            // Keeps the channel open, so that a lost message takes the whole timeout.
            let _sender = sender;
            tokio::time::timeout_at(deadline, receiver.recv())
                .await
                .ok()
                .flatten()
                .ok_or(RequestError::NoReply)
        })
    }

    fn register_handler(&self, service: Service, handler: Arc<dyn MessageHandler>) {
        let previous = self.endpoint.handlers.lock().insert(service, handler);
        drop(previous);
    }

    fn set_address(&self, node_id: &NodeId, address: PeerAddress) {
        self.endpoint.addresses.lock().insert(node_id.clone(), address);
    }

    fn get_address(&self, node_id: &NodeId) -> Option<PeerAddress> {
        self.endpoint.addresses.lock().get(node_id).cloned()
    }

    fn subscribe_closed_ports(&self) -> broadcast::Receiver<NodeInstance> {
        self.endpoint.closed_ports.subscribe()
    }

    fn accepted_peers(&self) -> &Arc<AcceptedPeers> {
        &self.endpoint.accepted_peers
    }
}
