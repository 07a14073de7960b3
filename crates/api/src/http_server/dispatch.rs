//! Passes a request of either version of HTTP to its handler.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::http::uri::PathAndQuery;
use axum::http::{Method, Request, header};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use futures::future::BoxFuture;
use tower_service::Service;

use super::admission::is_repeatable;
use super::{Connection, HttpServer, create_memory_refusal, get_buffered_bytes};
use crate::draining_body::{ClientBody, DrainingBody};
use crate::request_log::{REQUEST_ID, RequestIdentity};
use crate::routes::{
    ApiError, ApiResult, BATCH_PATH, Batch, CallHeaders, Caller, ClientId, PreparedRequest, call_batch,
    call_method, lacks_cluster_state, parse_call, split_call_path, wait_for_cluster_state,
};

#[expect(clippy::large_enum_variant, reason = "most requests are calls, which must need no allocation")]
enum Handler<B: ClientBody> {
    Call(PreparedRequest, DrainingBody<B>),
    Other(BoxFuture<'static, Response>),
}

impl<B: ClientBody> Handler<B> {
    #[cold]
    fn from_error(error: ApiError) -> Self {
        Self::Other(std::future::ready(error.into_response()).boxed())
    }
}

impl HttpServer {
    /// `caller` is the result of [`Self::authenticate`]. This is no `async fn`, whose future would reserve memory for
    /// `request` twice for as long as a call waits.
    pub(super) fn serve_request(
        &self,
        request: Request<impl ClientBody>,
        connection: &Connection,
        caller: ApiResult<Caller>,
    ) -> impl Future<Output = Response> {
        let is_first_request = connection.request_count.fetch_add(1, Ordering::Relaxed) == 0;
        if is_first_request {
            _ = connection.first_request.set(());
        }
        let headers = CallHeaders::collect(request.headers());
        let (identity, client_id) = (RequestIdentity::from_headers(&headers), ClientId(connection.client_id));
        let (path, target) = (request.uri().path(), request.uri().path_and_query().cloned());
        let handoff_delay = connection.handoff_delay.take_waiting_time(request.version());
        let is_starting = !handoff_delay.is_zero() || lacks_cluster_state(&self.node);
        // Calls bypass the router, which would copy their path segments.
        let is_direct = request.method() == Method::POST
            && !is_starting
            && (self.node.http_config.cors_origins.is_empty()
                || !request.headers().contains_key(header::ORIGIN));
        let account = (caller.is_ok() && is_repeatable(&request)).then(|| connection.output.clone());
        let mut handler = if is_direct && let Some(segments) = split_call_path(path) {
            let call = parse_call(caller, client_id, (path, segments), &headers);
            let body = DrainingBody::from_request(request);
            call.map_or_else(Handler::from_error, |call| Handler::Call(call, body))
        } else if is_direct && path == BATCH_PATH {
            let batch = caller.and_then(|caller| {
                Batch::new(&self.node, caller, client_id, identity.clone(), &headers, request.extensions())
            });
            let body = DrainingBody::from_request(request);
            batch.map_or_else(Handler::from_error, |batch| Handler::Other(call_batch(batch, body)))
        } else {
            let request = DrainingBody::wrap_request(request).map(Body::new);
            Handler::Other(self.route_request(
                request,
                &identity,
                client_id,
                is_starting.then_some(handoff_delay),
            ))
        };
        async move {
            let path = target.as_ref().map_or("", PathAndQuery::path);
            let mut response = match &mut handler {
                Handler::Call(call, body) => call_method(&self.node, call, body, (&identity, path)).await,
                Handler::Other(response) => response.await,
            };
            if account.is_some_and(|account| !account.has_read_space(get_buffered_bytes(&response))) {
                response = create_memory_refusal();
            }
            identity.log_response(&mut response, path);
            let mut request_id = identity.format_request_id();
            // The first id puts the header's name into HTTP/2's table, so that later responses need not spell it.
            request_id.set_sensitive(!is_first_request);
            response.headers_mut().insert(REQUEST_ID, request_id);
            response
        }
    }

    /// `handoff_delay` is present if the request may have to wait for the node's start.
    fn route_request(
        &self,
        request: Request<Body>,
        identity: &RequestIdentity,
        client_id: ClientId,
        handoff_delay: Option<Duration>,
    ) -> BoxFuture<'static, Response> {
        crate::cors::apply_policy(&self.node.http_config.cors_origins, request, |mut request| {
            request.extensions_mut().insert(identity.clone());
            request.extensions_mut().insert(client_id);
            request.extensions_mut().insert(self.node.clone());
            let mut router = self.router.clone();
            let Some(handoff_delay) = handoff_delay else {
                return router.call(request).map(|Ok(response)| response).boxed();
            };
            let node = self.node.clone();
            let response = async move {
                wait_for_cluster_state(&node, &mut request, handoff_delay).await?;
                Ok::<_, ApiError>(router.call(request).await)
            };
            response.map(IntoResponse::into_response).boxed()
        })
    }
}
