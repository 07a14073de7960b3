//! Runs the turns of one invocation on the scheduler, and decides when it ends.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use pindb_executor::{Group, TrackedTask, set_slice_handler};
use pindb_flow_control::Flow;
use pindb_protocol::EntityKey;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use super::invocation::{HANDLER_CALL_ID, SocketEvent, SocketRequest};
use super::{Invocation, MessageBody, WORKER_CLASS, Worker, WorkerResponse};
use crate::host::Host;
use crate::instance::OperationKind;
use crate::panic_guard::catch_entity_panic;
use crate::{
    BodyStream, CallError, CallId, Entity, ErrorCode, Event, Interrupt, OperationId, OperationOutput, Span,
    SpanOutcome, Turn, WebSocketEvent, compute_handler_id,
};

/// How long code may run on after its response has ended or its client has left.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a `scheduled` handler may run, with its background work.
const SCHEDULED_TIMEOUT: Duration = Duration::from_secs(15 * 60);
const TIMEOUT_MESSAGE: &str = "the handler or its waitUntil() work passed its time limit";
/// See [`Entity::poll_reserve`].
const RESERVATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const GOING_AWAY_CLOSE_CODE: u16 = 1001;
const INTERNAL_ERROR_CLOSE_CODE: u16 = 1011;

type Responder = oneshot::Sender<Result<WorkerResponse, CallError>>;

enum Input {
    Call { call_id: CallId, method: &'static str, arguments: String },
    Completion(OperationId, OperationOutput),
    Socket(SocketEvent),
}

/// What moves to the scheduler for each turn.
struct Instance {
    entity: Box<dyn Entity>,
    invocation: Invocation,
}

#[derive(Default)]
struct Wakeup(Notify);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

pub(super) struct Driver {
    host: Arc<Host>,
    handler_name: &'static str,
    flow: Flow,
    /// `None` only during a turn.
    instance: Option<Box<Instance>>,
    wakeup: Arc<Wakeup>,
    socket_events: mpsc::UnboundedReceiver<SocketRequest>,
    responder: Option<Responder>,
    /// While a response's body is being sent. It yields an error if the client leaves first.
    body_end: Option<oneshot::Receiver<()>>,
    /// HTTP drops the body of a response to HEAD, or of length 0, without reading it. That is no disconnect.
    pub is_body_omitted: bool,
    deadline: Option<Instant>,
    /// `deadline` under a test clock, after which no timer is delivered.
    test_deadline: Option<Instant>,
    /// It ends with the response, or else with the handler.
    span: Option<Span>,
}

impl Driver {
    pub fn new(
        host: Arc<Host>,
        worker: &dyn Worker,
        handler_name: &'static str,
        body: MessageBody,
        client_id: u64,
        span: Option<Span>,
    ) -> Self {
        let key = EntityKey::new(WORKER_CLASS, handler_name).expect("the class and the name are valid");
        let (socket_event_sender, socket_events) = mpsc::unbounded_channel();
        let entity = worker.create_instance(&key);
        let mut invocation = Invocation::new(host.clone(), key, body, socket_event_sender);
        invocation.trace = span.as_ref().map(Span::get_context);
        // One handler serves all routes, so its id predicts no cost. An id for each client gives each its own limit on
        // long turns.
        let handler_id = compute_handler_id(WORKER_CLASS, handler_name) ^ client_id;
        Self {
            flow: host.create_flow(handler_id, client_id, false),
            host,
            handler_name,
            instance: Some(Box::new(Instance { entity, invocation })),
            wakeup: Arc::default(),
            socket_events,
            responder: None,
            body_end: None,
            is_body_omitted: false,
            deadline: None,
            test_deadline: None,
            span,
        }
    }

    /// Runs the handler. A failure is logged, and is the response unless one has been sent.
    pub async fn run(mut self, arguments: String, responder: Option<Responder>) -> Result<(), CallError> {
        if responder.is_none() {
            self.start_timeout(SCHEDULED_TIMEOUT);
        }
        self.responder = responder;
        let mut task = TrackedTask::new(&*self.host.environment);
        let result = self.run_turns(arguments, &mut task).await;
        if let Err(error) = &result {
            self.report_failure(error.clone());
        }
        let Instance { entity, mut invocation } = *self.instance.take().expect("no turn is running");
        drop((entity, self, invocation.drain_sender.take()));
        let close_code = if result.is_ok() { GOING_AWAY_CLOSE_CODE } else { INTERNAL_ERROR_CLOSE_CODE };
        for socket_id in invocation.list_web_sockets(None) {
            invocation.close_web_socket(socket_id, close_code, "");
        }
        // A call that was not awaited still reaches its entity.
        let operations = invocation.operations.values();
        operations
            .filter(|operation| operation.kind != OperationKind::EntityCall)
            .for_each(|task| task.abort_handle.abort());
        while task
            .wait_for(Some(-(invocation.futures.len() as i64)), invocation.futures.next())
            .await
            .is_some()
        {}
        result
    }

    /// Keeps an earlier deadline.
    fn start_timeout(&mut self, timeout: Duration) {
        if self.deadline.is_none() {
            (self.deadline, self.test_deadline) =
                (Some(Instant::now() + timeout), self.host.compute_test_time(timeout));
        }
    }

    fn get_instance(&mut self) -> &mut Instance {
        self.instance.as_mut().expect("no turn is running")
    }

    fn end_span(&mut self, error_code: Option<ErrorCode>) {
        if let Some(span) = self.span.take() {
            span.end(SpanOutcome::from_error(error_code));
        }
    }

    fn report_failure(&mut self, error: CallError) {
        let (class, name) = (WORKER_CLASS, self.handler_name);
        self.end_span(Some(error.code));
        if error.code != ErrorCode::Overloaded {
            tracing::error!(target: "pindb::application", class, name, "{}", error.get_description());
        }
        if let Some(responder) = self.responder.take() {
            _ = responder.send(Err(error));
        }
    }

    async fn run_turns(&mut self, arguments: String, task: &mut TrackedTask) -> Result<(), CallError> {
        let mut input = Some(Input::Call { call_id: HANDLER_CALL_ID, method: self.handler_name, arguments });
        let (mut has_handler_ended, mut has_checked_abort_listeners) = (false, false);
        loop {
            if let Some(input) = input {
                self.run_turn(input).await?;
            }
            if let Some(response) = self.get_instance().invocation.response.take() {
                self.send_response(response);
            }
            if let Some(result) = self.get_instance().invocation.handler_result.take() {
                has_handler_ended = true;
                match result {
                    Ok(()) => self.end_span(None),
                    Err(error) => self.report_failure(error.into()),
                }
            }
            let is_sending_body = self.body_end.is_some();
            let Instance { entity, invocation } = self.get_instance();
            invocation.advance_drain();
            let has_sockets = !invocation.web_sockets.is_empty();
            let is_responding = is_sending_body
                || invocation
                    .client_socket_id
                    .is_some_and(|id| invocation.web_sockets.check_open(id).is_ok());
            let has_work = !has_handler_ended || invocation.has_background_work;
            // Another invocation may settle a promise through a module-level variable.
            let can_continue =
                has_sockets || !invocation.operations.is_empty() || (has_work && entity.may_request_turn());
            if !can_continue && !has_handler_ended {
                return Err(create_failure("the handler awaits a promise that nothing can settle"));
            }
            // The instance stays for the rest of the body only if it has a listener for the client's disconnect.
            if !can_continue && is_sending_body && !has_checked_abort_listeners {
                has_checked_abort_listeners = true;
                let call_id = CallId(invocation.allocate_id());
                input = Some(Input::Call { call_id, method: "waitForAbort", arguments: "[]".to_owned() });
                continue;
            }
            if !can_continue || !(has_work || is_responding) {
                return Ok(());
            }
            if self.responder.is_none() && !is_responding {
                self.start_timeout(BACKGROUND_TIMEOUT);
            }
            let waiting_call_count = task.has_test_clock().then(|| self.count_waiting_calls()).flatten();
            input = task.wait_for(waiting_call_count, self.wait_for_input()).await?;
        }
    }

    /// See [`TrackedTask::wait_for`].
    fn count_waiting_calls(&mut self) -> Option<i64> {
        let unanswered_count = i64::from(self.responder.is_some());
        let mut operations = self.get_instance().invocation.operations.values();
        operations.try_fold(unanswered_count, |count, operation| match operation.kind {
            OperationKind::Timer => Some(count),
            OperationKind::EntityCall => Some(count - 1),
            OperationKind::Task => None,
        })
    }

    fn send_response(&mut self, mut response: WorkerResponse) {
        if let Some(span) = self.span.take() {
            span.end_with_http_status(response.status);
        }
        let Some(responder) = self.responder.take() else { return };
        if let MessageBody::Stream(stream, length) = response.body {
            let (sender, receiver) = oneshot::channel();
            self.body_end = Some(receiver);
            self.is_body_omitted |= length == Some(0);
            response.body = MessageBody::Stream(report_end(stream, length, sender), length);
        }
        _ = responder.send(Ok(response));
    }

    /// Returns `None` after a change that needs no turn.
    async fn wait_for_input(&mut self) -> Result<Option<Input>, CallError> {
        let Instance { entity, invocation } = &mut **self.instance.as_mut().expect("no turn is running");
        let has_client_left = tokio::select! {
            biased;
            Some(completion) = invocation.futures.next(), if self.deadline.is_none_or(|time| Instant::now() < time) => {
                let Some((operation_id, output)) = completion else { return Ok(None) };
                let Some(operation) = invocation.operations.remove(&operation_id) else { return Ok(None) };
                if self.test_deadline.is_some_and(|deadline| operation.test_due_time > Some(deadline)) {
                    return Err(create_failure(TIMEOUT_MESSAGE));
                }
                return Ok(Some(Input::Completion(operation_id, output)));
            }
            Some(()) = OptionFuture::from(self.deadline.map(tokio::time::sleep_until)) => {
                return Err(create_failure(TIMEOUT_MESSAGE));
            }
            Some(request) = self.socket_events.recv() => match request {
                SocketRequest::Event(event) => return Ok(Some(Input::Socket(event))),
                SocketRequest::Drain(sender) => {
                    invocation.drain_sender = Some(sender);
                    return Ok(None);
                }
            },
            Some(result) = OptionFuture::from(self.body_end.as_mut()) => result.is_err() && !self.is_body_omitted,
            Some(()) = OptionFuture::from(self.responder.as_mut().map(Responder::closed)) => true,
            () = self.wakeup.0.notified() => {
                let operation_id = OperationId(invocation.allocate_id());
                return Ok(entity.take_turn_request().then_some(Input::Completion(operation_id, OperationOutput::Timer)));
            }
        };
        (self.responder, self.body_end) = (None, None);
        let call_id = CallId(invocation.allocate_id());
        Ok(has_client_left.then(|| Input::Call { call_id, method: "abort", arguments: "[]".to_owned() }))
    }

    async fn run_turn(&mut self, mut input: Input) -> Result<(), CallError> {
        let mut was_woken = false;
        loop {
            let (mut instance, waker) =
                (self.instance.take().expect("no turn is running"), self.wakeup.clone());
            let handler_id = self.flow.handler_id;
            let run_slice = move || {
                set_slice_handler(handler_id);
                let result = catch_entity_panic(|| instance.try_run_turn(input, &Waker::from(waker)));
                (instance, result)
            };
            let (instance, result) =
                self.host.scheduler.run_flow_closure(Group::Public, self.flow, run_slice).await;
            if let Some(reason) = self.instance.insert(instance).invocation.interrupt.get_reason() {
                return Err(reason.clone());
            }
            let Some(deferred_input) = result? else { break };
            (input, was_woken) = (deferred_input, true);
            _ = tokio::time::timeout(RESERVATION_RETRY_INTERVAL, self.wakeup.0.notified()).await;
        }
        // The wait may have consumed the wake-up of a request for a turn.
        if was_woken {
            self.wakeup.0.notify_one();
        }
        Ok(())
    }
}

impl Instance {
    /// Returns `input` if the instance must wait for its isolate.
    fn try_run_turn(&mut self, input: Input, waker: &Waker) -> Result<Option<Input>, crate::EntityError> {
        let handler_name = if let Input::Call { method, .. } = &input { method } else { "" };
        let Poll::Ready(reservation) = self.entity.poll_reserve(handler_name, waker) else {
            return Ok(Some(input));
        };
        let Self { entity, invocation } = self;
        invocation.interrupt =
            Interrupt::for_worker(Duration::from_millis(invocation.host.config.max_turn_cpu_ms));
        let result = reservation.and_then(|()| match input {
            Input::Call { call_id, method, arguments } => {
                entity.handle_event(Event::Call { call_id, method, arguments: &arguments }, invocation)
            }
            Input::Completion(operation_id, output) => {
                entity.handle_event(Event::OperationCompleted { operation_id, output }, invocation)
            }
            Input::Socket((socket_id, event, _completion)) => {
                let is_close = matches!(event, WebSocketEvent::Close { .. });
                let call_id = CallId(invocation.allocate_id());
                entity.handle_event(Event::WebSocket { call_id, socket_id, event }, invocation)?;
                if is_close {
                    invocation.web_sockets.remove(socket_id);
                }
                Ok(())
            }
        });
        entity.release_reservation();
        invocation.trace = None;
        result.map(|()| None)
    }
}

fn create_failure(message: &str) -> CallError {
    CallError::unknown(ErrorCode::ApplicationError, message)
}

/// Signals `sender` at the end of `stream`, and drops it if the stream is dropped before. HTTP reads no further than a
/// known `length`.
fn report_end(mut stream: BodyStream, mut length: Option<u64>, sender: oneshot::Sender<()>) -> BodyStream {
    let mut sender = Some(sender);
    let poll_chunk = move |context: &mut Context<'_>| {
        let item = ready!(stream.poll_next_unpin(context));
        if let (Some(Ok(chunk)), Some(length)) = (&item, &mut length) {
            *length = length.saturating_sub(chunk.len() as u64);
        }
        if let Some(sender) = sender.take_if(|_| item.is_none() || length == Some(0)) {
            _ = sender.send(());
        }
        Poll::Ready(item)
    };
    futures::stream::poll_fn(poll_chunk).boxed()
}
