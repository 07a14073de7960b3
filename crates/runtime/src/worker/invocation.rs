//! The state of one request or cron tick of the Worker, between and during its turns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, BoxFuture};
use futures::stream::FuturesUnordered;
use pindb_flow_control::MemoryCharge;
use pindb_protocol::EntityKey;
use tokio::sync::{mpsc, oneshot};

use super::{MessageBody, WorkerResponse};
use crate::host::Host;
use crate::instance::OperationKind;
use crate::web_socket::{ABNORMAL_CLOSE_CODE, WebSockets, create_frame_channel};
use crate::{
    CallError, CallId, EntityError, Interrupt, OperationId, OperationOutput, RECONNECT_CLOSE_CODE, Request,
    TraceContext, Turn, WebSocketConnection, WebSocketEvent, WebSocketId, WebSocketMessage,
    WebSocketReceiver,
};

/// The call that starts an invocation.
pub(super) const HANDLER_CALL_ID: CallId = CallId(1);
/// All of a node's public requests are one client of an entity, so that they cannot crowd out the clients with tokens.
const PUBLIC_CLIENT_ID: u64 = u64::MAX;

/// An event of a socket. Its sender is dropped once the event's turn has run.
pub(super) type SocketEvent = (WebSocketId, WebSocketEvent, Option<oneshot::Sender<()>>);

pub(super) enum SocketRequest {
    Event(SocketEvent),
    /// The node shuts down. The sender is dropped once no reply to the client's messages can follow.
    Drain(oneshot::Sender<()>),
}

pub(super) struct PendingOperation {
    pub abort_handle: AbortHandle,
    pub kind: OperationKind,
    /// Set for a timer under a test clock. See [`Host::compute_test_time`].
    pub test_due_time: Option<tokio::time::Instant>,
}

pub struct Invocation {
    pub(super) host: Arc<Host>,
    pub(super) key: EntityKey,
    pub(super) interrupt: Interrupt,
    pub(super) trace: Option<TraceContext>,
    pub(super) request_body: MessageBody,
    /// Set by the handler, and taken by the driver at the end of the turn.
    pub(super) response: Option<WorkerResponse>,
    pub(super) handler_result: Option<Result<(), EntityError>>,
    pub(super) has_background_work: bool,
    pub(super) operations: BTreeMap<OperationId, PendingOperation>,
    /// An aborted operation yields `None`.
    pub(super) futures: FuturesUnordered<BoxFuture<'static, Option<(OperationId, OperationOutput)>>>,
    pub(super) web_sockets: WebSockets,
    /// The socket that is the response.
    pub(super) client_socket_id: Option<WebSocketId>,
    entity_sockets: BTreeMap<OperationId, oneshot::Receiver<WebSocketConnection>>,
    socket_event_sender: mpsc::UnboundedSender<SocketRequest>,
    /// See [`SocketRequest::Drain`].
    pub(super) drain_sender: Option<oneshot::Sender<()>>,
    last_id: u64,
}

impl Invocation {
    pub(super) fn new(
        host: Arc<Host>,
        key: EntityKey,
        request_body: MessageBody,
        socket_event_sender: mpsc::UnboundedSender<SocketRequest>,
    ) -> Self {
        Self {
            host,
            key,
            interrupt: Interrupt::default(),
            trace: None,
            request_body,
            response: None,
            handler_result: None,
            has_background_work: false,
            operations: BTreeMap::new(),
            futures: FuturesUnordered::new(),
            web_sockets: WebSockets::default(),
            client_socket_id: None,
            entity_sockets: BTreeMap::new(),
            socket_event_sender,
            drain_sender: None,
            last_id: HANDLER_CALL_ID.0,
        }
    }

    pub fn take_request_body(&mut self) -> MessageBody {
        std::mem::take(&mut self.request_body)
    }

    pub fn send_response(&mut self, response: WorkerResponse) {
        self.response = Some(response);
    }

    /// Calls an entity as a client does.
    pub fn send_request(&mut self, mut request: Request) -> Result<OperationId, EntityError> {
        let router =
            self.host.router.load_full().ok_or_else(|| EntityError::new("this host cannot call entities"))?;
        (request.client_id, request.is_client_id_shared, request.trace) =
            (PUBLIC_CLIENT_ID, true, self.trace);
        let reply = router.route_request(request);
        self.start_operation(
            OperationKind::EntityCall,
            reply.map(|reply| OperationOutput::EntityCall(reply.map(|reply| reply.body))),
        )
    }

    /// Creates the socket that the instance shares with its client, and returns the end for the response.
    pub fn create_client_socket(&mut self) -> Result<(WebSocketId, WebSocketConnection), EntityError> {
        self.create_web_socket(true).inspect(|(socket_id, _)| self.client_socket_id = Some(*socket_id))
    }

    /// Creates a socket whose events the instance receives, and returns its other end.
    fn create_web_socket(
        &mut self,
        is_client_socket: bool,
    ) -> Result<(WebSocketId, WebSocketConnection), EntityError> {
        let socket_id = WebSocketId(self.allocate_id());
        let (sender, output) = create_frame_channel(&self.host);
        self.web_sockets
            .insert(socket_id, sender, &self.host.config)
            .map_err(|error| EntityError::from(&error))?;
        let input = WorkerSocket {
            socket_id,
            events: self.socket_event_sender.clone(),
            is_client_socket,
            closure: (ABNORMAL_CLOSE_CODE, String::new()),
        };
        Ok((socket_id, WebSocketConnection { input: Box::new(input), output }))
    }

    /// Connects to an entity. The operation yields the entity's response to [`WebSocketEvent::Open`].
    pub fn open_entity_socket(
        &mut self,
        key: EntityKey,
        url: String,
        headers: Vec<(String, String)>,
    ) -> Result<OperationId, EntityError> {
        let router = self.host.stream_router.get();
        let router =
            router.ok_or_else(|| EntityError::new("this host cannot open a WebSocket to an entity"))?;
        let (opening, (sender, receiver)) = (router.open_web_socket(key, url, headers), oneshot::channel());
        let operation_id = self.start_operation(OperationKind::Task, async move {
            OperationOutput::EntityCall(opening.await.map(|mut connection| {
                let open_result = std::mem::take(&mut connection.output.open_result);
                _ = sender.send(connection);
                open_result
            }))
        })?;
        self.entity_sockets.insert(operation_id, receiver);
        Ok(operation_id)
    }

    /// Returns the connection that [`Self::open_entity_socket`] has made in `operation_id`.
    pub fn take_entity_socket(
        &mut self,
        operation_id: OperationId,
    ) -> Result<WebSocketConnection, EntityError> {
        let connection =
            self.entity_sockets.remove(&operation_id).and_then(|mut receiver| receiver.try_recv().ok());
        connection.ok_or_else(|| EntityError::new("the WebSocket has already been accepted or returned"))
    }

    /// Makes the instance the client of the connection of `operation_id`.
    pub fn accept_entity_socket(&mut self, operation_id: OperationId) -> Result<WebSocketId, EntityError> {
        let connection = self.take_entity_socket(operation_id)?;
        let (socket_id, own_connection) = self.create_web_socket(false)?;
        self.host.tasks.select_call_scope().spawn(own_connection.bridge_with(connection));
        Ok(socket_id)
    }

    /// Waits for the listeners, and then for the replies of the entities whose sockets the instance has accepted.
    pub(super) fn advance_drain(&mut self) {
        if self.drain_sender.is_none() || self.has_background_work {
            return;
        }
        let mut socket_ids = self.web_sockets.list_ids(None);
        socket_ids.retain(|socket_id| Some(*socket_id) != self.client_socket_id);
        self.drain_sender.take_if(|_| socket_ids.is_empty());
        for socket_id in socket_ids {
            self.close_web_socket(socket_id, RECONNECT_CLOSE_CODE, WebSocketConnection::SHUTDOWN_REASON);
        }
    }

    pub(super) fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn start_operation(
        &mut self,
        kind: OperationKind,
        operation: impl Future<Output = OperationOutput> + Send + 'static,
    ) -> Result<OperationId, EntityError> {
        let limit = self.host.config.max_operations_per_entity;
        if self.operations.len() >= limit {
            return Err(EntityError::new(format!(
                "the request already has {limit} unfinished calls, timers and tasks"
            )));
        }
        let (operation_id, (abort_handle, registration)) =
            (OperationId(self.allocate_id()), AbortHandle::new_pair());
        self.operations.insert(operation_id, PendingOperation { abort_handle, kind, test_due_time: None });
        let operation = Abortable::new(operation, registration);
        self.futures.push(operation.map(move |output| Some((operation_id, output.ok()?))).boxed());
        Ok(operation_id)
    }
}

/// Carries a peer's messages to an invocation. Dropping it delivers the close event.
struct WorkerSocket {
    socket_id: WebSocketId,
    events: mpsc::UnboundedSender<SocketRequest>,
    is_client_socket: bool,
    closure: (u16, String),
}

impl WebSocketReceiver for WorkerSocket {
    fn deliver_charged_message(
        &self,
        message: WebSocketMessage,
        charge: MemoryCharge,
    ) -> BoxFuture<'_, Result<(), CallError>> {
        let (sender, receiver) = oneshot::channel();
        // After the end of the invocation, the close frame in its output reports why it no longer reads.
        _ = self.events.send(SocketRequest::Event((
            self.socket_id,
            WebSocketEvent::Message(message),
            Some(sender),
        )));
        Box::pin(async move {
            _ = receiver.await;
            drop(charge);
            Ok(())
        })
    }

    fn wait_for_replies(&self, timeout: Duration) -> BoxFuture<'_, ()> {
        let (sender, receiver) = oneshot::channel();
        if self.is_client_socket {
            _ = self.events.send(SocketRequest::Drain(sender));
        }
        Box::pin(tokio::time::timeout(timeout, receiver).map(drop))
    }

    fn close(mut self: Box<Self>, code: u16, reason: String) {
        self.closure = (code, reason);
    }
}

impl Drop for WorkerSocket {
    fn drop(&mut self) {
        let (code, reason) = std::mem::take(&mut self.closure);
        _ = self.events.send(SocketRequest::Event((
            self.socket_id,
            WebSocketEvent::Close { code, reason },
            None,
        )));
    }
}
