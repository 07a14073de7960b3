//! Delivers one request: its first attempt, copies for when a node is silent, and retries after failures.
//!
//! docs/internals/client-algorithm.md specifies the algorithm.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::sync::futures::OwnedNotified;
use tokio::time::Instant;

use crate::attempt::{Attempt, MAX_SMALL_BODY_BYTES, REFUND_DELAY};
use crate::changes::CHANGES_PATH;
use crate::client::Shared;
use crate::node::Node;
use crate::request::{Reply, Request};
use crate::retries::Retries;
use crate::retry_budget::{RetryBudget, Token};
use crate::route_table::Route;
use crate::routes::Routes;
use crate::{Client, Entity, Error, ErrorKind, Outcome};

/// The age at which a request first asks whether its owner has been replaced. No failover ends sooner.
const FIRST_LOOKUP_AGE: Duration = Duration::from_millis(500);
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_millis(250);
/// The standby learns of a failover first. After this age it may be isolated together with the owner.
const MAX_STANDBY_LOOKUP_AGE: Duration = Duration::from_secs(2);
/// Each this many bytes of a request's body add a second to its `attempt_timeout`.
const BODY_BYTES_PER_SECOND: f64 = (1 << 20) as f64;

fn suggests_isolation(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Timeout)
}

enum Event {
    AttemptEnded(Attempt, Result<Reply, Error>),
    TokenTaken(Token),
}

/// The wait for a backoff, and then for a token.
struct RetryWait {
    retry_time: Instant,
    budget: Arc<RetryBudget>,
    token: Pin<Box<dyn Future<Output = Token> + Send>>,
}

struct Delivery<'a> {
    shared: &'a Shared,
    request: &'a Arc<Request>,
    /// Present if the request follows its entity's route.
    routed_entity: Option<&'a Entity>,
    start_time: Instant,
    retries: Retries<'a>,
    /// The attempts that still run, oldest first. Only the last can be unsent.
    attempts: Vec<Attempt>,
    /// No attempt starts during it.
    retry_wait: Option<RetryWait>,
    /// Whether a response may describe only one of a proxy's copies of an attempt.
    may_have_proxy_copy: bool,
    last_failure: Option<(Arc<Node>, Error)>,
    attempt_timeout: Duration,
    /// When `attempt_timeout` passes for the latest attempt, if that was sent at once.
    copy_time: Instant,
    lookup_time: Instant,
}

impl Client {
    /// Sends `request` until it has a result or `timeout` has passed. An empty response is decoded as `null`.
    pub(crate) async fn send_with_retries<T: DeserializeOwned>(
        &self,
        request: &Arc<Request>,
        entity: Option<&Entity>,
        timeout: Duration,
    ) -> Result<T, Error> {
        let (shared, start_time) = (&*self.shared, Instant::now());
        let routed_entity = entity.filter(|_| shared.config.use_direct_routing);
        if let Some(entity) = routed_entity
            && !self.refresh_table(&entity.key, start_time)
        {
            Box::pin(self.wait_for_table(&entity.key, timeout)).await;
        }
        let max_attempt_timeout = if request.staleness.is_some() { timeout / 3 } else { Duration::MAX };
        let mut delivery = Delivery {
            shared,
            request,
            routed_entity,
            start_time,
            retries: Retries::new(&shared.config, start_time, timeout, request.is_repeatable),
            attempts: Vec::new(),
            retry_wait: None,
            may_have_proxy_copy: false,
            last_failure: None,
            attempt_timeout: shared
                .config
                .attempt_timeout
                .min(max_attempt_timeout)
                .max(Duration::from_millis(1)),
            copy_time: start_time,
            lookup_time: start_time + FIRST_LOOKUP_AGE,
        };
        let result = delivery.run().await.and_then(|body| {
            serde_json::from_slice(if body.is_empty() { b"null" } else { &body })
                .map_err(Error::invalid_response)
        });
        result.map_err(|error| {
            delivery.cancel_attempts(0, |_| true);
            // An earlier request with the caller's key may still be in transit, whatever this one has found.
            let outcome = if request.has_caller_key || delivery.may_have_proxy_copy {
                Outcome::Unknown
            } else {
                error.outcome.max(delivery.retries.outcome)
            };
            Error { outcome, idempotency_key: request.get_idempotency_key(), ..error }
        })
    }
}

impl<'a> Delivery<'a> {
    async fn run(&mut self) -> Result<Bytes, Error> {
        let (mut changes, change) = self.start_first_attempt();
        let mut change = pin!(change);
        let mut timer = pin!(tokio::time::sleep_until(self.get_wake_time(self.start_time)));
        loop {
            tokio::select! {
                biased;
                event = poll_fn(|context| self.poll_event(context)) => match event {
                    Event::AttemptEnded(attempt, result) => {
                        if let Some(body) = self.handle_result(attempt, result)? {
                            return Ok(body);
                        }
                    }
                    Event::TokenTaken(token) => self.start_retry(token),
                },
                () = &mut change => change.set(changes.clone().notified_owned()),
                () = &mut timer => self.handle_timer()?,
            }
            loop {
                self.look_for_successor(false);
                self.follow_route();
                self.bypass_stalled_attempts();
                let routes = self.shared.routes.read();
                let next_changes = self.select_changes(self.find_route(&routes));
                if Arc::ptr_eq(next_changes, &changes) {
                    break;
                }
                // The next iteration sees any change before the subscription.
                changes = next_changes.clone();
                change.set(changes.clone().notified_owned());
            }
            timer.as_mut().reset(self.get_wake_time(Instant::now()));
        }
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        for index in 0..self.attempts.len() {
            if let Poll::Ready(result) = Pin::new(&mut self.attempts[index].reply).poll(context) {
                return Poll::Ready(Event::AttemptEnded(self.attempts.remove(index), result));
            }
        }
        let Some(wait) = &mut self.retry_wait else { return Poll::Pending };
        let token = std::task::ready!(wait.token.as_mut().poll(context));
        self.retry_wait = None;
        Poll::Ready(Event::TokenTaken(token))
    }

    fn get_wake_time(&self, now: Instant) -> Instant {
        let has_unsent_work = self.retry_wait.is_some() || !self.attempts.iter().all(Attempt::is_sent);
        match now < self.retries.send_deadline || has_unsent_work {
            true => (self.attempts.iter().filter_map(|attempt| Some(attempt.token.as_ref()?.1)))
                .fold(self.retries.send_deadline.min(self.lookup_time).min(self.copy_time), Instant::min),
            false => self.retries.deadline,
        }
    }

    fn find_route<'r>(&self, routes: &'r Routes) -> Option<&'r Route> {
        let key = &self.routed_entity?.key;
        let table = routes.get_table(key)?;
        Some(if self.request.staleness.is_some() {
            table.get_site_route(key.hash)
        } else {
            table.get_route(key.hash)
        })
    }

    fn has_attempt_on(&self, node: &Arc<Node>) -> bool {
        self.attempts.iter().any(|attempt| Arc::ptr_eq(&attempt.node, node))
    }

    fn get_budget<'r>(&self, route: Option<&'r Route>) -> &'r Arc<RetryBudget>
    where
        'a: 'r,
    {
        route
            .and_then(|route| route.owner.as_ref())
            .map_or(&self.shared.retry_budget, |owner| &owner.retry_budget)
    }

    fn find_silent_owner<'r>(&self, route: Option<&'r Route>) -> Option<&'r Arc<Node>> {
        route?.owner.as_ref().filter(|owner| self.request.staleness.is_none() && owner.is_silent())
    }

    /// Whether an attempt is running on whose response the request still counts.
    fn has_live_attempt(&self, route: Option<&Route>) -> bool {
        self.attempts.iter().any(|attempt| !attempt.is_overdue && !attempt.is_stalled(route))
    }

    /// Starts a lookup if `is_scheduled`, or if the owner is silent.
    fn look_for_successor(&self, is_scheduled: bool) {
        let Some(entity) = self.routed_entity else { return };
        let silent_owner = self.find_silent_owner(self.find_route(&self.shared.routes.read())).cloned();
        if is_scheduled || silent_owner.is_some() {
            let prefers_standby = self.start_time.elapsed() < MAX_STANDBY_LOOKUP_AGE
                && silent_owner.as_ref().is_none_or(|owner| !owner.path.is_overdue());
            entity.look_for_successor(prefers_standby, silent_owner.as_deref());
        }
    }

    /// Returns the first usable node that `is_excluded` does not name. A silent owner counts as usable.
    fn find_node(
        &self,
        routes: &Routes,
        route: Option<&Route>,
        is_excluded: impl Fn(&Arc<Node>) -> bool,
    ) -> Option<Arc<Node>> {
        let silent_owner = self.find_silent_owner(route).filter(|owner| !is_excluded(owner));
        silent_owner.cloned().or_else(|| routes.find_usable_node(route, is_excluded))
    }

    /// Returns the signal of the changes that concern the request. In an overloaded cluster some node is always becoming
    /// silent, which must not wake the requests that wait for all the others.
    fn select_changes<'r>(&self, route: Option<&'r Route>) -> &'r Arc<Notify>
    where
        'a: 'r,
    {
        let awaits_owner = |attempt: &Attempt| attempt.is_on_owner(route) && !attempt.is_stalled(route);
        let owner = route.and_then(|route| route.owner.as_ref()).filter(|_| self.request.staleness.is_none());
        owner
            .filter(|_| self.attempts.iter().all(awaits_owner))
            .map_or(&self.shared.network.changes, |owner| &owner.changes)
    }

    /// Returns the result of `select_changes`, and a subscription to it that precedes the choice of the node.
    fn start_first_attempt(&mut self) -> (Arc<Notify>, OwnedNotified) {
        let routes = self.shared.routes.read();
        let route = self.find_route(&routes);
        self.get_budget(route).record_request();
        let mut changes = self.select_changes(route);
        let mut change = changes.clone().notified_owned();
        self.start_next_attempt(&routes, route);
        // With a short timeout, the request ends before its first timer.
        self.test_path_if_due(route, self.start_time, false);
        if !self.attempts.iter().all(|attempt| attempt.is_direct) {
            // The first lookup's timer covers a change between the choice and this subscription.
            changes = &self.shared.network.changes;
            change = changes.clone().notified_owned();
        }
        let (changes, has_silent_owner) = (changes.clone(), self.find_silent_owner(route).is_some());
        drop(routes);
        if has_silent_owner {
            self.look_for_successor(false);
        }
        (changes, change)
    }

    /// Starts an attempt on the best node, preferably not one that has the request already or has just failed it.
    fn start_next_attempt(&mut self, routes: &Routes, route: Option<&Route>) {
        // An overloaded owner is not avoided, since forwarding would spread its overload.
        let failed_node = self.last_failure.as_ref().filter(|(_, error)| suggests_isolation(error));
        let is_avoided = |node: &Arc<Node>| {
            self.has_attempt_on(node)
                || failed_node.is_some_and(|(failed_node, _)| Arc::ptr_eq(failed_node, node))
        };
        let node = (self.find_node(routes, route, is_avoided))
            .or_else(|| self.find_node(routes, route, |_| false))
            .unwrap_or_else(|| routes.select_configured_node());
        self.start_attempt(node, route);
    }

    fn wait_for_token(&mut self, route: Option<&Route>, retry_time: Instant) {
        let budget = self.get_budget(route).clone();
        let take_token = budget.clone().take_token(self.request.entity_hash);
        let token = Box::pin(async move {
            tokio::time::sleep_until(retry_time).await;
            take_token.await
        });
        self.retry_wait = Some(RetryWait { retry_time, budget, token });
    }

    fn start_retry(&mut self, token: Token) {
        let routes = self.shared.routes.read();
        let route = self.find_route(&routes);
        // A stalled node may have been heard during the wait.
        if self.has_live_attempt(route) {
            return token.refund(false);
        }
        self.start_next_attempt(&routes, route);
        if let Some(attempt) = self.attempts.last_mut() {
            attempt.token = Some((token, Instant::now() + REFUND_DELAY));
        }
    }

    /// Moves the wait for a token to the budget of a new owner, or ends it if no token is needed any more.
    fn follow_route(&mut self) {
        let Some(wait) = &self.retry_wait else { return };
        let routes = self.shared.routes.read();
        let route = self.find_route(&routes);
        if Arc::ptr_eq(&wait.budget, self.get_budget(route)) {
            return;
        }
        if self.attempts.iter().any(|attempt| attempt.is_replaced(route))
            && self.attempts.iter().all(|attempt| attempt.is_stalled(route))
        {
            self.retry_wait = None;
        } else {
            self.wait_for_token(route, wait.retry_time);
        }
    }

    /// Returns whether a further attempt is safe. If so, a request that is not repeatable no longer has one.
    fn try_release_attempts(&self) -> bool {
        self.request.is_repeatable || self.attempts.iter().all(|attempt| attempt.reply.try_withdraw())
    }

    /// If every attempt is stalled, moves an unsent request to a usable node, or sends a copy of a repeatable one there.
    fn bypass_stalled_attempts(&mut self) {
        if self.retry_wait.is_some() || Instant::now() >= self.retries.send_deadline {
            return;
        }
        let routes = self.shared.routes.read();
        let route = self.find_route(&routes);
        if !self.attempts.iter().all(|attempt| attempt.is_stalled(route)) {
            return;
        }
        let Some(node) = self.find_node(&routes, route, |node| self.has_attempt_on(node)) else { return };
        // A new owner gets each request once without a token, like any owner.
        let is_free =
            self.attempts.last().is_none_or(|attempt| attempt.is_replaced(route) || !attempt.is_sent());
        if !is_free && self.request.is_repeatable {
            self.wait_for_token(route, Instant::now());
        } else if self.try_release_attempts() {
            self.start_attempt(node, route);
        }
    }

    fn test_path_if_due(&self, route: Option<&Route>, now: Instant, is_call_slow: bool) {
        if let Some((entity, route)) =
            self.routed_entity.zip(route).filter(|_| self.request.staleness.is_none())
        {
            entity.test_path_if_due(route, now, is_call_slow);
        }
    }

    fn start_attempt(&mut self, node: Arc<Node>, route: Option<&Route>) {
        self.attempts.retain(|attempt| !attempt.reply.try_withdraw());
        // A copy is cancelled if an earlier attempt is answered, which it could not be in a batch.
        // A stalled node's writes are too many for that, and their keys keep them from running twice.
        let is_abandoned =
            if self.request.can_have_effect { Attempt::is_stalled } else { Attempt::is_replaced };
        let allows_batch = self.attempts.iter().all(|attempt| is_abandoned(attempt, route));
        // Any other attempt may be about to finish a long call.
        self.cancel_attempts(1, |attempt| attempt.is_stalled(route));
        if self.request.path == CHANGES_PATH
            && let Some(index) = self.attempts.iter().position(|attempt| !attempt.is_stalled(route))
        {
            // Each attempt downloads the page from the object store, so only two run.
            self.cancel_attempts(index + 1, |_| true);
        }
        self.attempts.push(Attempt {
            is_direct: route.is_some_and(|route| route.is_owner(&node)),
            is_overdue: false,
            has_large_body: self.request.body.len() > MAX_SMALL_BODY_BYTES,
            needs_owner: self.request.staleness.is_none(),
            token: None,
            reply: node.send_request(self.request.clone(), self.retries.deadline, allows_batch),
            node,
        });
        self.schedule_copy(Instant::now());
    }

    fn schedule_copy(&mut self, activity_time: Instant) {
        let transfer_time = Duration::from_secs_f64(self.request.body.len() as f64 / BODY_BYTES_PER_SECOND);
        let timeout = self.attempt_timeout.saturating_add(transfer_time);
        self.copy_time = activity_time.checked_add(timeout).unwrap_or(self.retries.deadline);
    }

    /// Cancels the selected attempts after the first `kept_count`. One that was sent may still take effect.
    fn cancel_attempts(&mut self, kept_count: usize, is_selected: impl Fn(&Attempt) -> bool) {
        let start_index = kept_count.min(self.attempts.len());
        for attempt in self.attempts.extract_if(start_index.., |attempt| is_selected(attempt)) {
            if !attempt.reply.try_withdraw() {
                self.retries.outcome = Outcome::Unknown;
            }
        }
    }

    /// Returns the body of a successful response, the request's final error, or `None` if the request goes on.
    fn handle_result(
        &mut self,
        attempt: Attempt,
        result: Result<Reply, Error>,
    ) -> Result<Option<Bytes>, Error> {
        if let Ok(reply) = &result {
            self.may_have_proxy_copy |= !reply.status.is_success()
                && self.request.can_have_effect
                && !self.shared.config.urls_never_repeat
                && !attempt.node.is_advertised.load(Relaxed);
            if reply.is_batch_refusal {
                let routes = self.shared.routes.read();
                self.start_attempt(attempt.node, self.find_route(&routes));
                return Ok(None);
            }
            // Any node may answer a stale read, so its reply says nothing about the owner.
            (self.routed_entity.filter(|_| self.request.staleness.is_none()))
                .inspect(|entity| entity.check_route(&attempt.node, reply.owner_url.as_deref()));
        }
        let result = result.and_then(|reply| match reply.status.is_success() {
            true => Ok(reply.body),
            false => Err(Error::from_http_response(reply.status, reply.retry_after, &reply.body)),
        });
        match result {
            Err(error) if error.kind.is_transient() => {
                if suggests_isolation(&error) {
                    attempt.replace_connection();
                }
                self.handle_failure(attempt.node, error).map(|()| None)
            }
            result => {
                if let Some((token, _)) = attempt.token {
                    token.refund(true);
                }
                result.map(Some)
            }
        }
    }

    fn handle_failure(&mut self, node: Arc<Node>, error: Error) -> Result<(), Error> {
        let routes = self.shared.routes.read();
        self.get_budget(self.find_route(&routes)).record_failure(error.kind == ErrorKind::Overloaded);
        drop(routes);
        let Some(retry_time) = self.retries.schedule_retry(&error, node.is_configured) else {
            // Only an attempt that is running already can still succeed.
            self.retries.send_deadline = Instant::now();
            self.last_failure = Some((node, error));
            return self.handle_timer();
        };
        let is_unreachable = error.outcome == Outcome::NotApplied && !node.is_usable();
        let can_retry_at_once =
            error.kind == ErrorKind::Connection && (self.last_failure.is_none() || is_unreachable);
        self.last_failure = Some((node, error));
        let routes = self.shared.routes.read();
        let route = self.find_route(&routes);
        let has_alternative = self.has_live_attempt(route)
            || (can_retry_at_once && routes.find_usable_node(route, |_| false).is_some());
        if !has_alternative {
            self.wait_for_token(route, retry_time);
        } else if self.attempts.is_empty() {
            self.start_next_attempt(&routes, route);
        }
        Ok(())
    }

    fn handle_timer(&mut self) -> Result<(), Error> {
        let now = Instant::now();
        if now >= self.retries.send_deadline {
            return self.stop_sending(now);
        }
        self.attempts.iter_mut().for_each(|attempt| attempt.refund_token_if_due(now));
        if now >= self.lookup_time {
            self.lookup_time = now + MIN_LOOKUP_INTERVAL.max((now - self.start_time) / 4);
            self.look_for_successor(true);
            self.test_path_if_due(self.find_route(&self.shared.routes.read()), now, true);
        }
        if now >= self.copy_time {
            self.copy_overdue_attempt(now);
        }
        Ok(())
    }

    fn copy_overdue_attempt(&mut self, now: Instant) {
        // An attempt that has not been sent counts as active.
        let get_activity_time = |attempt: &Attempt| {
            attempt.reply.get_progress().map_or(now, |progress| *progress.activity_time.lock())
        };
        self.schedule_copy(self.attempts.iter().map(get_activity_time).max().unwrap_or(now));
        if now < self.copy_time {
            return;
        }
        self.schedule_copy(now);
        let routes = self.shared.routes.read();
        let route = self.find_route(&routes);
        let Some(attempt) = self.attempts.last_mut() else { return };
        let Some(link_id) = attempt.reply.get_progress().map(|progress| progress.link_id) else { return };
        // The owner has the request, so a copy would only add to its load. A stale read's host is no owner, and may be isolated.
        if (attempt.needs_owner
            && attempt.is_on_owner(route)
            && attempt.node.is_usable()
            && attempt.node.is_monitored(link_id))
            || attempt.is_on_silent_owner(route)
        {
            return;
        }
        // The probe would hold back every call to the only usable URL, although that may be a load balancer.
        if routes.find_usable_node(None, |node| Arc::ptr_eq(node, &attempt.node)).is_some() {
            attempt.node.record_timeout(link_id);
        }
        attempt.is_overdue = true;
        attempt.replace_connection();
        if self.request.is_repeatable
            && self.retry_wait.is_none()
            && self.get_budget(route).try_take_free_token()
        {
            self.attempt_timeout = self.attempt_timeout.saturating_mul(2);
            self.start_next_attempt(&routes, route);
        }
    }

    /// Cancels whatever has not been sent, and fails unless a sent attempt can still be answered in time.
    fn stop_sending(&mut self, now: Instant) -> Result<(), Error> {
        let timeout = self.retries.deadline - self.start_time;
        let unsent_attempt = self.attempts.pop_if(|attempt| attempt.reply.try_withdraw());
        self.retry_wait = None;
        if !self.attempts.is_empty() {
            return if now < self.retries.deadline { Ok(()) } else { Err(Error::from_timeout(timeout)) };
        }
        Err(match (self.last_failure.take(), unsent_attempt) {
            (Some((_, error)), _) => error,
            (None, Some(attempt)) if !attempt.node.is_connected() => attempt.node.create_connection_error(),
            (None, _) => {
                let message = format!(
                    "the request was queued in the client for most of its {} ms",
                    timeout.as_millis()
                );
                Error::new(ErrorKind::Overloaded, "client_overloaded", message, Outcome::NotApplied)
            }
        })
    }
}
