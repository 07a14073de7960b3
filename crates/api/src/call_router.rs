//! Delivers a request to its entity's owner, on this node or another, across moves and failovers.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either};
use pindb_cluster::{Cluster, Route, run_ordered_call};
use pindb_flow_control::MemoryBudget;
use pindb_javascript::ISOLATE_LOST_MESSAGE;
use pindb_protocol::{
    DecodeError, EntityKey, NodeId, NodeInstance, ProtocolVersion, decode_versioned, encode_versioned,
};
use pindb_runtime::{
    CallError, CallOrder, ErrorCode, LaterCalls, Operation, Outcome, PageSet, ROLLBACK_RESET_MESSAGE,
    Request, Response, Router, Runtime, SpanKind, TimingReport, TraceContext,
};
use pindb_transport::{Lane, MAX_MESSAGE_BYTES, NodeContext, RequestError, Responder, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;

pub(crate) use self::batch_order::{BatchOrder, BatchPosition};
use self::cancellation::{CancellableRequests, CancellationGuard, take_request_id};
use self::forwarding_credits::ForwardingCredits;
use self::path_monitor::PathMonitor;
use self::path_probes::ClusterPaths;
use self::reply_window::ReplyWindows;
use self::stale_reads::get_remaining_ms;
use self::telemetry::CallSpan;
use crate::deployments::Deployments;

mod batch_order;
mod cancellation;
mod forwarding_credits;
mod owner_change;
mod path_monitor;
mod path_probes;
mod reply_window;
mod stale_reads;
mod telemetry;

const MESSAGE_VERSION: u8 = 1;
/// The version of a reply that is a result followed by its timings.
const TIMED_RESULT_VERSION: u8 = 3;
/// The version of a request that is followed by its `StaleRead`.
const STALE_READ_VERSION: u8 = 6;
/// The version of a reply that is a result, its timings, and the pages that the request has read.
const READ_PAGES_VERSION: u8 = 7;
/// The version of a request that is followed by an optional `StaleRead` and its `TraceContext`.
const TRACED_VERSION: u8 = 8;
/// The version of a request that is followed by an optional `TraceContext` and its `LaterCalls`. It needs protocol version 5.
const LATER_CALLS_VERSION: u8 = 9;
/// How long a reply is awaited past the deadline, or after the entity has moved. The owner's reply knows the
/// outcome, which the forwarding node does not.
pub(crate) const REPLY_GRACE_PERIOD: Duration = Duration::from_millis(300);
/// How often a client's call starts again after other code has ended its instance.
const MAX_RESTART_COUNT: usize = 2;

/// The start of a node's error for an operation that its release lacks. Released nodes send this exact text.
const UNDECODABLE_REQUEST_MESSAGE: &str = "invalid forwarded request";

type CallResult = Result<Response, CallError>;

#[derive(Serialize, Deserialize)]
struct ForwardedRequest<R> {
    /// If it is not the recipient, the recipient passes the message on.
    owner: NodeId,
    request: R,
}

fn encode_request(owner: &NodeId, request: &Request, cluster_version: ProtocolVersion) -> Bytes {
    let forwarded = ForwardedRequest { owner: owner.clone(), request };
    if let Some(later_calls) = request.later_calls.as_ref().filter(|_| cluster_version >= ProtocolVersion::V5)
    {
        return encode_versioned(LATER_CALLS_VERSION, &(forwarded, request.trace, later_calls));
    }
    match (request.stale_read, request.trace) {
        (read, Some(trace)) => encode_versioned(TRACED_VERSION, &(forwarded, read, trace)),
        (Some(read), None) => encode_versioned(STALE_READ_VERSION, &(forwarded, read)),
        (None, None) => encode_versioned(MESSAGE_VERSION, &forwarded),
    }
}

fn decode_request(payload: &[u8]) -> Result<ForwardedRequest<Request>, DecodeError> {
    if payload.first() == Some(&LATER_CALLS_VERSION) {
        let (mut forwarded, trace, later_calls): (ForwardedRequest<Request>, _, _) =
            decode_versioned(LATER_CALLS_VERSION, payload)?;
        (forwarded.request.trace, forwarded.request.later_calls) = (trace, Some(later_calls));
        return Ok(forwarded);
    }
    if payload.first() == Some(&TRACED_VERSION) {
        let (mut forwarded, read, trace): (ForwardedRequest<Request>, _, _) =
            decode_versioned(TRACED_VERSION, payload)?;
        (forwarded.request.stale_read, forwarded.request.trace) = (read, Some(trace));
        return Ok(forwarded);
    }
    if payload.first() == Some(&STALE_READ_VERSION) {
        let (mut forwarded, read): (ForwardedRequest<Request>, _) =
            decode_versioned(STALE_READ_VERSION, payload)?;
        forwarded.request.stale_read = Some(read);
        return Ok(forwarded);
    }
    decode_versioned(MESSAGE_VERSION, payload)
}

/// Whether a request for an entity on another node is sent there, or fails with `not_owner`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Forwarding {
    Enabled,
    Disabled,
}

pub struct CallRouter {
    context: NodeContext,
    cluster: Arc<Cluster>,
    runtime: Option<Arc<Runtime>>,
    deployments: Arc<Deployments>,
    default_timeout_ms: u64,
    forwarded_count: metrics::Counter,
    memory: Arc<MemoryBudget>,
    credits: ForwardingCredits,
    paths: Arc<PathMonitor<ClusterPaths>>,
    reply_windows: ReplyWindows,
    cancellable_requests: Arc<CancellableRequests>,
    next_request_id: AtomicU64,
}

impl CallRouter {
    pub fn start(
        context: NodeContext,
        cluster: Arc<Cluster>,
        runtime: Option<Arc<Runtime>>,
        deployments: Arc<Deployments>,
        memory: Arc<MemoryBudget>,
        default_timeout_ms: u64,
    ) -> Arc<Self> {
        let forwarded_count = metrics::counter!("pindb_forwarded_requests_total");
        let network = ClusterPaths { context: context.clone(), cluster: cluster.clone() };
        let router = Arc::new(Self {
            paths: PathMonitor::new(network, context.tasks.clone()),
            context,
            cluster,
            runtime,
            deployments,
            default_timeout_ms,
            forwarded_count,
            memory,
            credits: ForwardingCredits::default(),
            reply_windows: ReplyWindows::default(),
            cancellable_requests: Arc::default(),
            next_request_id: AtomicU64::default(),
        });
        let receiver = router.clone();
        let handler = move |sender: &NodeInstance, mut payload: Bytes, responder: Option<Responder>| {
            let key = take_request_id(&mut payload).map(|request_id| (sender.boot_id, request_id));
            if let Some(responder) = responder {
                let (router, sender) = (receiver.clone(), sender.clone());
                let answer = async move {
                    responder(router.answer_forwarded_request(sender, payload).await);
                };
                // The request stays on the event loop of its connection.
                tokio::spawn(receiver.cancellable_requests.register_request(key, answer));
            } else if let Some(key) = key {
                receiver.cancellable_requests.cancel_request(key);
            }
        };
        router.context.network.register_handler(Service::Forwarding, Arc::new(handler));
        if let Some(runtime) = &router.runtime {
            runtime.set_router(Arc::new(EntityCallRouter(router.clone())));
            stale_reads::start_replicas(&router.context, router.cluster.clone(), runtime);
        }
        router
    }

    pub fn compute_deadline(&self, timeout_ms: Option<u64>) -> Instant {
        Instant::now() + Duration::from_millis(timeout_ms.unwrap_or(self.default_timeout_ms))
    }

    /// Routing may change the timeout, the trace and the staleness bound of `request`.
    pub fn route_request<'a>(
        self: &'a Arc<Self>,
        request: &'a mut Request,
        forwarding: Forwarding,
        position: Option<BatchPosition>,
    ) -> impl Future<Output = CallResult> {
        self.route_with_span(request, SpanKind::Server, forwarding, position)
    }

    /// The futures on the way to a local entity borrow `request` and box their rare states, since a waiting call's
    /// future is copied when it starts and has left the CPU's caches when it ends. See journal/handler-cost.md.
    async fn route_with_span(
        self: &Arc<Self>,
        request: &mut Request,
        kind: SpanKind,
        forwarding: Forwarding,
        position: Option<BatchPosition>,
    ) -> CallResult {
        let result = if request.trace.is_none() && request.stale_read.is_none() {
            self.route_to_owner(request, forwarding, position).await
        } else {
            let span = self.start_span(request, kind);
            Box::pin(self.route_traced_or_stale_request(request, span, forwarding, position)).await
        };
        let is_outcome_per_key = has_stored_key(request) && !request.is_outcome_per_request;
        result.map_err(|error| if is_outcome_per_key { error.include_earlier_requests() } else { error })
    }

    async fn route_traced_or_stale_request(
        self: &Arc<Self>,
        request: &mut Request,
        span: Option<CallSpan>,
        forwarding: Forwarding,
        position: Option<BatchPosition>,
    ) -> CallResult {
        let routing = pin!(async {
            match request.stale_read {
                Some(read) => self.route_stale_read(request, read, forwarding, position).await,
                None => self.route_to_owner(request, forwarding, position).await,
            }
        });
        match span {
            Some(span) => span.run_call(routing).await,
            None => routing.await,
        }
    }

    /// Most requests end with one attempt on this node, which needs none of the allocations of an ordered call.
    async fn route_to_owner(
        self: &Arc<Self>,
        request: &mut Request,
        forwarding: Forwarding,
        position: Option<BatchPosition>,
    ) -> CallResult {
        let (arrival_time, route) = (Instant::now(), self.cluster.get_route(&request.key));
        request.timeout_ms.get_or_insert(self.default_timeout_ms);
        let first_error = if matches!(route, Route::Local { .. })
            && self.find_due_route(request).is_none()
            && position.as_ref().is_none_or(|position| position.begin_local_attempt(request))
        {
            let result = self.execute_locally(request).await;
            position.iter().for_each(|position| position.end_attempt(&result));
            match result {
                Err(error) if needs_other_route(&error) => Some(error),
                result => {
                    return result.map_err(|error| combine_outcomes(request, Outcome::NotApplied, error));
                }
            }
        } else {
            None
        };
        position.iter().for_each(|position| position.begin_routing(request));
        let request = Box::new(request.clone());
        run_ordered_call(self.clone().deliver_request(
            request,
            forwarding,
            position,
            arrival_time,
            route,
            first_error,
        ))
        .await
    }

    /// Returns the stale route of earlier calls that have yet to resume, and that a client's `request` must follow.
    fn find_due_route(&self, request: &Request) -> Option<Route> {
        (request.call_depth == 0).then(|| self.cluster.find_due_route(&request.key)).flatten()
    }

    /// An attempt is repeated only if it had no effect, or if an idempotency key makes a second one harmless.
    /// `first_error` is the result of an attempt on `route`, if there has been one.
    async fn deliver_request(
        self: Arc<Self>,
        mut request: Box<Request>,
        forwarding: Forwarding,
        position: Option<BatchPosition>,
        arrival_time: Instant,
        mut route: Route,
        mut first_error: Option<CallError>,
    ) -> CallResult {
        let deadline =
            arrival_time + Duration::from_millis(request.timeout_ms.unwrap_or(self.default_timeout_ms));
        let (key, due_route) =
            (request.key.clone(), first_error.is_none().then(|| self.find_due_route(&request)).flatten());
        let listing = (request.call_depth == 0)
            .then(|| self.cluster.list_call(&key, due_route.as_ref().unwrap_or(&route), arrival_time));
        if let Some(stale_route) = due_route
            && let Some(_charge) =
                self.memory.try_charge_waiting_request(request.operation.get_payload_bytes())
        {
            route = Box::pin(self.refresh_route(&request.key, &stale_route, arrival_time..deadline)).await?;
        }
        let (mut earlier_outcome, mut needs_probe) = (Outcome::NotApplied, false);
        loop {
            request.timeout_ms = Some((deadline - Instant::now()).as_micros().div_ceil(1000) as u64);
            let is_redirect = forwarding == Forwarding::Disabled && matches!(route, Route::Remote { .. });
            let (attempt_guard, attempt_end) =
                (listing.is_some() && !can_abandon_attempt(&request)).then(oneshot::channel).unzip();
            let attempt = async {
                let _guard = attempt_guard;
                match (&route, first_error.take()) {
                    (_, Some(error)) => Some(Err(error)),
                    (Route::Remote { node_id, .. }, _) if needs_probe => {
                        Box::pin(self.probe_owner(node_id, &route, &request, arrival_time..deadline))
                            .await
                            .err()
                            .map(Err)
                    }
                    (Route::Unknown, _) => Some(Err(create_not_owner_error(&request.key))),
                    _ if is_redirect => Some(Err(create_not_owner_error(&request.key))),
                    _ => Some(
                        self.send_attempt(&route, &mut request, position.as_ref(), arrival_time..deadline)
                            .await,
                    ),
                }
            };
            // The attempt's first poll sends or queues it.
            let record_attempt =
                async { listing.as_ref().map(|listing| listing.record_attempt(&route, attempt_end)) };
            let (Some(result), _) = futures::future::join(attempt, record_attempt).await else {
                needs_probe = false;
                continue;
            };
            let error = match result {
                Ok(response) => return Ok(response),
                Err(error) if position.is_some() && CallOrder::is_predecessor_missing(&error) => {
                    if Instant::now() < deadline {
                        continue;
                    }
                    let message =
                        "the deadline passed before an earlier call of the batch reached the entity";
                    combine_outcomes(
                        &request,
                        earlier_outcome,
                        CallError::not_applied(ErrorCode::DeadlineExceeded, message),
                    )
                }
                Err(error) => combine_outcomes(&request, earlier_outcome, error),
            };
            earlier_outcome = error.outcome;
            let is_repeatable = error.outcome == Outcome::NotApplied || request.idempotency_key.is_some();
            if is_redirect || !is_repeatable || !needs_other_route(&error) {
                return Err(error);
            }
            if let Some(position) = &position {
                let may_have_run =
                    tokio::time::timeout_at(deadline, position.was_overtaken()).await == Ok(true);
                // With a key, only the owner can tell whether the call would start again.
                if has_stored_key(&request) {
                    request.later_calls = position.list_later_calls(may_have_run);
                } else if may_have_run {
                    return Err(LaterCalls::create_refusal());
                }
            }
            let Some(_charge) = self.memory.try_charge_waiting_request(request.operation.get_payload_bytes())
            else {
                let message = format!("{} has no owner, and too many requests wait for one", request.key);
                return Err(CallError {
                    outcome: earlier_outcome,
                    ..CallError::not_applied(ErrorCode::NoOwner, message)
                });
            };
            let next_route = Box::pin(self.refresh_route(&request.key, &route, arrival_time..deadline)).await;
            let next_route = next_route.map_err(|error| CallError { outcome: earlier_outcome, ..error })?;
            needs_probe = error.code == ErrorCode::NoOwner
                && next_route == route
                && request.call_depth == 0
                && !can_abandon_attempt(&request);
            route = next_route;
        }
    }

    /// Sends `request` to the owner of `route`, which is not `Route::Unknown`.
    async fn send_attempt(
        &self,
        route: &Route,
        request: &mut Request,
        position: Option<&BatchPosition>,
        lifetime: Range<Instant>,
    ) -> CallResult {
        if let Some(position) = position {
            let order = position.begin_routed_attempt(request);
            request.operation.set_call_order(order);
        }
        let result = match route {
            Route::Remote { node_id, .. } => {
                let can_abandon = can_abandon_attempt(request)
                    && !position.is_some_and(BatchPosition::may_overtake_unkeyed_call);
                Box::pin(self.forward_request(node_id, route, request, can_abandon, lifetime)).await
            }
            _ => self.execute_locally(request).await,
        };
        position.inspect(|position| position.end_attempt(&result));
        result
    }

    /// Fails if `owner` cannot take `request`.
    async fn probe_owner(
        &self,
        owner: &NodeId,
        route: &Route,
        request: &Request,
        lifetime: Range<Instant>,
    ) -> Result<(), CallError> {
        let mut probe = create_probe(request.key.clone(), request.timeout_ms);
        match self.forward_request(owner, route, &mut probe, true, lifetime).await {
            Err(error) if needs_other_route(&error) => {
                Err(CallError { outcome: Outcome::NotApplied, ..error })
            }
            _ => Ok(()),
        }
    }

    /// Succeeds only if the owner on `route` has answered this node, for a client that gets no response from it.
    pub async fn confirm_owner_responds(
        &self,
        key: &EntityKey,
        route: &Route,
        deadline: Instant,
    ) -> Result<(), CallError> {
        let Route::Remote { node_id, .. } = route else { return Ok(()) };
        let now = Instant::now();
        let mut probe = create_probe(key.clone(), Some((deadline - now).as_millis() as u64));
        match self.forward_request(node_id, route, &mut probe, true, now..deadline).await {
            Err(error) if error.code != ErrorCode::BadRequest => {
                Err(CallError { outcome: Outcome::NotApplied, ..error })
            }
            _ => Ok(()),
        }
    }

    /// Returns a route other than `Route::Unknown`.
    pub async fn wait_for_route(&self, key: &EntityKey, deadline: Instant) -> Result<Route, CallError> {
        let mut route = self.cluster.get_route(key);
        while route == Route::Unknown {
            route = self.refresh_route(key, &route, Instant::now()..deadline).await?;
        }
        Ok(route)
    }

    async fn wait_until_owner_is_replaced(&self, key: &EntityKey, route: &Route) {
        let wait_for_route_change = |route: Route| async move {
            self.cluster.wait_until_route_changes(key, &route, Instant::now()).await;
        };
        owner_change::wait_for_owner_change(
            route.clone(),
            wait_for_route_change,
            || self.cluster.get_route(key),
            |node_id| self.cluster.is_host_running(node_id),
        )
        .await;
    }

    pub async fn refresh_route(
        &self,
        key: &EntityKey,
        stale_route: &Route,
        Range { start: arrival_time, end: deadline }: Range<Instant>,
    ) -> Result<Route, CallError> {
        match tokio::time::timeout_at(deadline, self.cluster.refresh_route(key, stale_route, arrival_time))
            .await
        {
            Ok(Ok(route)) if Instant::now() < deadline => Ok(route),
            Ok(Err(error)) => Err(CallError::not_applied(ErrorCode::BadRequest, error.to_string())),
            _ => Err(CallError::not_applied(
                ErrorCode::NoOwner,
                format!("no owner of {key} was reachable before the deadline"),
            )),
        }
    }

    async fn execute_locally(&self, request: &Request) -> CallResult {
        match request.stale_read {
            Some(_) => Box::pin(async { self.read_on_owner(request, &mut PageSet::default()).await }).await,
            None => self.execute_on_entity(request).await,
        }
    }

    async fn execute_on_entity(&self, request: &Request) -> CallResult {
        let Some(runtime) = &self.runtime else {
            return Err(create_not_owner_error(&request.key));
        };
        let (held_classes, deadline) =
            (&self.deployments.held_classes, self.compute_deadline(request.timeout_ms));
        let deployment_id = self.deployments.get_loaded_id();
        let result = if held_classes.is_active() {
            let execution = || execute_with_restarts(runtime, request, get_remaining_ms(deadline), deadline);
            Box::pin(held_classes.run_in_order(&request.key, deadline, execution)).await
        } else {
            execute_with_restarts(runtime, request, request.timeout_ms, deadline).await
        };
        match result {
            // The entity's previous owner may have had a deployment that this host has not loaded yet.
            Err(error) if error.code == ErrorCode::SchemaTooNew => {
                let deadline = self.compute_deadline(request.timeout_ms);
                Box::pin(self.deployments.confirm_current(deployment_id, deadline)).await?;
                Err(error)
            }
            result => result,
        }
    }

    async fn forward_request(
        &self,
        owner: &NodeId,
        route: &Route,
        request: &mut Request,
        can_abandon: bool,
        Range { start: arrival_time, end: deadline }: Range<Instant>,
    ) -> CallResult {
        let _credit = self.credits.acquire_credit(owner, request)?;
        request.sender_time_ms =
            request.sender_time_ms.max(Some(self.context.environment.get_wall_time_ms()));
        let payload =
            encode_request(owner, request, self.context.network.accepted_peers().get_cluster_version());
        if payload.len() + cancellation::HEADER_BYTES > MAX_MESSAGE_BYTES {
            let message = format!(
                "the request has {} bytes, and at most {MAX_MESSAGE_BYTES} can be forwarded to another host",
                payload.len() + cancellation::HEADER_BYTES
            );
            return Err(CallError::not_applied(ErrorCode::TooLarge, message));
        }
        // The request is kept beside its encoded form, for another attempt.
        let _charge =
            self.memory.try_charge_waiting_request(2 * payload.len()).ok_or_else(CallError::out_of_memory)?;
        let attempt = self.paths.begin_attempt(owner);
        let Some(mut attempt) =
            attempt.filter(|attempt| !matches!(route, Route::Remote { path, .. } if *path != attempt.path))
        else {
            return Err(convert_request_error(ErrorCode::NoOwner, owner, RequestError::NotSent));
        };
        self.forwarded_count.increment(1);
        let recipient = attempt.path.get_relay().unwrap_or(owner);
        let exchange = self.send_payload(recipient, payload, request.call_depth, deadline);
        // A paused or isolated owner never replies, so the wait ends once it has been replaced.
        let replacement = async {
            if can_abandon {
                self.cluster.wait_until_route_changes(&request.key, route, arrival_time).await;
            } else {
                self.wait_until_owner_is_replaced(&request.key, route).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = exchange => reply,
            () = replacement => Err(RequestError::NoReply),
            () = attempt.wait_until_path_fails() => Err(RequestError::NoReply),
        };
        // A relay also replies if it cannot reach the owner.
        attempt.is_answered =
            reply.as_ref().is_ok_and(|reply| attempt.path.get_relay().is_none() || is_owner_reply(reply));
        drop(attempt);
        match &reply {
            Ok(_) => self.credits.handle_reply(owner, request, deadline),
            Err(RequestError::NoReply) if Instant::now() >= deadline + REPLY_GRACE_PERIOD => {
                self.credits.handle_timeout(owner, request);
            }
            Err(_) => {}
        }
        let reply = reply.map_err(|error| convert_request_error(ErrorCode::NoOwner, owner, error))?;
        if reply.len() > MemoryBudget::REQUEST_OVERHEAD_BYTES && !self.memory.has_space(reply.len(), 0) {
            return Err(CallError::unknown(ErrorCode::Unavailable, CallError::out_of_memory().message));
        }
        if reply.first() == Some(&READ_PAGES_VERSION)
            && let Ok((result, timings, pages)) = decode_versioned(READ_PAGES_VERSION, &reply)
        {
            self.runtime.iter().for_each(|runtime| runtime.request_replica_pages(&request.key, &pages));
            TimingReport::Forwarded(timings).publish();
            return result;
        }
        if let Ok((result, timings)) = decode_versioned(TIMED_RESULT_VERSION, &reply) {
            TimingReport::Forwarded(timings).publish();
            return result;
        }
        let result: CallResult = decode_versioned(MESSAGE_VERSION, &reply).map_err(|error| {
            CallError::unknown(ErrorCode::Internal, format!("invalid reply from node {owner}: {error}"))
        })?;
        result.map_err(|error| {
            if error.code != ErrorCode::Internal || !error.message.starts_with(UNDECODABLE_REQUEST_MESSAGE) {
                return error;
            }
            let message =
                format!("the owner {owner} runs an earlier release, which cannot serve this request");
            CallError::not_applied(ErrorCode::Unavailable, message)
        })
    }

    async fn send_payload(
        &self,
        recipient: &NodeId,
        payload: Bytes,
        call_depth: u32,
        deadline: Instant,
    ) -> Result<Bytes, RequestError> {
        let timeout = deadline - Instant::now() + REPLY_GRACE_PERIOD;
        let network = &*self.context.network;
        let send_request =
            |payload| network.request(recipient, Service::Forwarding, Lane::Calls, payload, timeout);
        // An entity's call is not withdrawn, since its caller has committed and its later calls follow it.
        if call_depth > 0 {
            return send_request(payload).await;
        }
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (guard, cancellable_payload) = CancellationGuard::new(network, recipient, request_id, &payload);
        drop(payload);
        let reply = send_request(cancellable_payload).await;
        guard.mark_finished();
        reply
    }

    async fn answer_forwarded_request(&self, sender: NodeInstance, payload: Bytes) -> Bytes {
        let (recipient, mut deadline) = (sender.node_id.clone(), Instant::now());
        let reply = self.create_reply(sender, payload, &mut deadline).await;
        let admission = self.reply_windows.admit_reply(&recipient, reply, &self.memory);
        tokio::time::timeout_at(deadline, admission).await.unwrap_or_else(|_| {
            let message =
                format!("the deadline passed while the response waited behind others to node {recipient}");
            encode_versioned(
                MESSAGE_VERSION,
                &CallResult::Err(CallError::unknown(ErrorCode::DeadlineExceeded, message)),
            )
        })
    }

    /// Sets `deadline` to that of the request in `payload`.
    async fn create_reply(&self, sender: NodeInstance, payload: Bytes, deadline: &mut Instant) -> Bytes {
        let (mut report, mut read_pages) = (None, PageSet::default());
        let decoded = decode_request(&payload);
        *deadline =
            self.compute_deadline(decoded.as_ref().ok().and_then(|forwarded| forwarded.request.timeout_ms));
        let result = match decoded {
            Err(error) => Err(CallError::not_applied(
                ErrorCode::Internal,
                format!("{UNDECODABLE_REQUEST_MESSAGE}: {error}"),
            )),
            Ok(ForwardedRequest { owner, mut request }) if owner == self.context.instance.node_id => {
                request.client_id = sender.boot_id.0;
                let span = self.start_span(&mut request, SpanKind::Server);
                let execution = match request.stale_read {
                    Some(_) => Either::Left(Box::pin(self.read_on_owner(&request, &mut read_pages))),
                    None => Either::Right(self.execute_on_entity(&request)),
                };
                let result;
                (result, report) = TimingReport::collect_from(pin!(execution)).await;
                if let Some(span) = span {
                    span.end(&result, report);
                }
                result
            }
            Ok(ForwardedRequest { owner, request }) => {
                match self.send_payload(&owner, payload, request.call_depth, *deadline).await {
                    Ok(reply) => return reply,
                    Err(error) => Err(convert_request_error(ErrorCode::NoOwner, &owner, error)),
                }
            }
        };
        let reply = match report.map(|report| report.compute_timings(Instant::now())) {
            Some(timings) if read_pages.is_empty() => {
                encode_versioned(TIMED_RESULT_VERSION, &(result, timings))
            }
            Some(timings) => encode_versioned(READ_PAGES_VERSION, &(result, timings, read_pages)),
            None => encode_versioned(MESSAGE_VERSION, &result),
        };
        if reply.len() <= MAX_MESSAGE_BYTES {
            return reply;
        }
        let message = format!(
            "the response has {} bytes, and at most {MAX_MESSAGE_BYTES} can be forwarded",
            reply.len()
        );
        encode_versioned(MESSAGE_VERSION, &CallResult::Err(CallError::unknown(ErrorCode::TooLarge, message)))
    }
}

/// Answers forwarded requests until the node's router starts. Without a reply, their outcome would be unknown.
pub fn refuse_forwarded_requests(context: &NodeContext) {
    let message = format!("node {} is starting", context.instance.node_id);
    let reply = encode_versioned(
        MESSAGE_VERSION,
        &CallResult::Err(CallError::not_applied(ErrorCode::NoOwner, message)),
    );
    let handler = move |_: &NodeInstance, _: Bytes, responder: Option<Responder>| {
        if let Some(responder) = responder {
            responder(reply.clone());
        }
    };
    context.network.register_handler(Service::Forwarding, Arc::new(handler));
}

fn needs_other_route(error: &CallError) -> bool {
    matches!(error.code, ErrorCode::NotOwner | ErrorCode::NoOwner)
}

/// Returns an attempt's `error` with the outcome of all of the attempts of `request`.
fn combine_outcomes(request: &Request, earlier_outcome: Outcome, error: CallError) -> CallError {
    match earlier_outcome {
        _ if request.operation.is_read_only() => CallError { outcome: Outcome::NotApplied, ..error },
        Outcome::Unknown => error.with_unknown_outcome(),
        Outcome::NotApplied => error,
    }
}

/// Whether `request` has an idempotency key that its owner does not ignore.
fn has_stored_key(request: &Request) -> bool {
    request.idempotency_key.is_some() && !request.operation.is_read_only()
}

/// Whether `request` may be sent to the next owner while an earlier attempt is in flight.
fn can_abandon_attempt(request: &Request) -> bool {
    request.idempotency_key.is_some() || request.operation.is_read_only()
}

/// Whether `reply` comes from the owner, and not from a relay that could not reach it.
fn is_owner_reply(reply: &[u8]) -> bool {
    let result = decode_versioned::<CallResult>(MESSAGE_VERSION, reply);
    !matches!(result, Ok(Err(error)) if error.code == ErrorCode::NoOwner)
}

/// Returns a read that tests an unreachable owner for a call to `key`. An attempt of the call itself could not be abandoned
/// when the route changes, so later calls would overtake it.
///
/// The owner refuses the empty `idempotency_key` at once, so the probe never waits for the entity or runs a migration.
fn create_probe(key: EntityKey, timeout_ms: Option<u64>) -> Request {
    let operation = Operation::Sql { body: Bytes::from_static(br#"{"statements":[]}"#), read_only: true };
    let mut probe = Request::new(key, operation);
    probe.idempotency_key = Some(Default::default());
    probe.timeout_ms = timeout_ms;
    probe
}

/// An entity's call does not start again, because its later calls to the same entity may have begun.
async fn execute_with_restarts(
    runtime: &Runtime,
    request: &Request,
    mut timeout_ms: Option<u64>,
    deadline: Instant,
) -> CallResult {
    let mut restart_count = 0;
    loop {
        match runtime.execute_attempt(request, timeout_ms).await {
            Err(CallError {
                code: ErrorCode::Unavailable, outcome: Outcome::NotApplied, message, ..
            }) if [ISOLATE_LOST_MESSAGE, ROLLBACK_RESET_MESSAGE].contains(&message.as_str())
                && request.call_depth == 0
                && restart_count < MAX_RESTART_COUNT => {}
            result => return result,
        }
        (timeout_ms, restart_count) =
            (Some((deadline - Instant::now()).as_millis() as u64), restart_count + 1);
    }
}

/// Routes the calls that entities make to other entities.
struct EntityCallRouter(Arc<CallRouter>);

impl Router for EntityCallRouter {
    fn route_request(&self, mut request: Request) -> BoxFuture<'static, CallResult> {
        let router = self.0.clone();
        // A stored message has no trace context, so each delivery may begin a trace.
        if matches!(request.operation, Operation::Deliver(_) | Operation::DeliverVersion4(_)) {
            request.trace = TraceContext::sample_new_trace();
        }
        Box::pin(async move {
            let (metrics, start_time) = (router.get_method_metrics(&request), Instant::now());
            let result =
                router.route_with_span(&mut request, SpanKind::Client, Forwarding::Enabled, None).await;
            // The sender repeats such an attempt, so it is no call of its own.
            if !result.as_ref().is_err_and(CallOrder::is_predecessor_missing) {
                metrics
                    .counts
                    .record_call(start_time.elapsed(), result.as_ref().err().map(|error| error.code));
            }
            result
        })
    }
}

pub(crate) fn create_not_owner_error(key: &EntityKey) -> CallError {
    CallError::not_applied(ErrorCode::NotOwner, format!("this node does not own {key}"))
}

pub(crate) fn convert_request_error(code: ErrorCode, recipient: &NodeId, error: RequestError) -> CallError {
    match error {
        RequestError::NotSent => CallError::not_applied(code, format!("node {recipient} is unreachable")),
        RequestError::NoReply => CallError::unknown(code, format!("node {recipient} did not reply")),
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use pindb_runtime::NativeApplication;
    use pindb_runtime::testing::{TestHost, create_sql_request};

    use super::*;

    #[test]
    fn trace_context_and_stale_read_reach_the_owner() {
        let owner: NodeId = serde_json::from_str(r#""node-1""#).unwrap();
        let mut request = create_sql_request("Ledger", "a", &serde_json::json!([]));
        request.trace = Some(TraceContext { trace_id: [7; 16], span_id: 9 });
        request.stale_read = pindb_runtime::StaleRead::new(100, 3);
        let payload = encode_request(&owner, &request, ProtocolVersion::V4);
        assert_eq!(decode_request(&payload).unwrap().request, request);
    }

    #[test]
    fn later_calls_reach_only_an_owner_of_protocol_5() {
        let owner: NodeId = serde_json::from_str(r#""node-1""#).unwrap();
        let mut request = create_sql_request("Ledger", "a", &serde_json::json!([]));
        let expected = encode_request(&owner, &request, ProtocolVersion::V4);
        request.later_calls = Some(Box::new(LaterCalls { may_have_run: true, key_hashes: vec![u128::MAX] }));
        assert_eq!(encode_request(&owner, &request, ProtocolVersion::V4), expected);
        let payload = encode_request(&owner, &request, ProtocolVersion::V5);
        assert_eq!(decode_request(&payload).unwrap().request, request);
    }

    #[tokio::test]
    async fn probe_is_answered_without_a_job_of_the_entity() {
        let host = TestHost::start(Arc::new(NativeApplication::default()));
        let probe = create_probe(EntityKey::new("Ledger", "a").unwrap(), None);
        let result = host.runtime.execute(probe).now_or_never().expect("the probe must not wait");
        assert_eq!(result.unwrap_err().code, ErrorCode::BadRequest);
    }
}
