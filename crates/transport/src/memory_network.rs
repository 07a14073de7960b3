//! A [`Network`] in memory and on tokio's clock, for tests and simulations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pindb_protocol::{NodeId, NodeInstance, SiteId};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::{Lane, MessageHandler, Network, PeerAddress, RequestError, Responder, Service};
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
    endpoints: Mutex<BTreeMap<NodeId, Arc<Endpoint>>>,
    policy: Mutex<DeliveryPolicy>,
    tasks: TaskScope,
}

struct Endpoint {
    instance: NodeInstance,
    address: PeerAddress,
    /// The endpoint is dead once these are cancelled.
    tasks: TaskScope,
    handlers: Mutex<BTreeMap<Service, Arc<dyn MessageHandler>>>,
    addresses: Mutex<BTreeMap<NodeId, PeerAddress>>,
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

    /// Attaches a process, which receives its node's messages from now on. Cancelling `tasks` is its crash.
    pub fn connect(
        self: &Arc<Self>,
        instance: NodeInstance,
        site: SiteId,
        tasks: &TaskScope,
    ) -> Arc<dyn Network> {
        let node_id = instance.node_id.clone();
        let address = PeerAddress { site, address: node_id.to_string() };
        let addresses = Mutex::new([(node_id.clone(), address.clone())].into());
        let endpoint = Arc::new(Endpoint {
            instance,
            address,
            tasks: tasks.clone(),
            handlers: Mutex::default(),
            addresses,
        });
        let previous = self.endpoints.lock().insert(node_id, endpoint.clone());
        drop(previous);
        let stopped = endpoint.clone();
        // Handlers usually refer to their network, so they must be dropped for the node's memory to be freed.
        self.tasks.spawn(async move {
            let guard = HandlerGuard(stopped);
            guard.0.tasks.wait_until_cancelled().await;
        });
        Arc::new(NodeNetwork { network: self.clone(), endpoint })
    }

    fn transmit(
        &self,
        (sender, recipient): (&Endpoint, &Arc<Endpoint>),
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
            recipient.tasks.spawn(async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                deliver(payload);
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
        if !self.endpoint.addresses.lock().contains_key(recipient) {
            return false;
        }
        let Some(recipient) = self.network.endpoints.lock().get(recipient).cloned() else { return true };
        let (network, sender, receiver) = (self.network.clone(), self.endpoint.clone(), recipient.clone());
        let deliver = move |payload| {
            let instance = sender.instance.clone();
            receiver.addresses.lock().insert(instance.node_id.clone(), sender.address.clone());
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
}
