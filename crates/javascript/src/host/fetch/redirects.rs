//! Fails the redirects at which reqwest would drop an upload, or that it would return instead of following.

use std::cell::Cell;
use std::sync::Arc;

use reqwest::header::LOCATION;
use reqwest::redirect::Policy;
use reqwest::{RequestBuilder, Response, StatusCode};

use super::pool_quota::{PoolQuota, PoolReservation};

const STREAM_MESSAGE: &str = "a redirect cannot repeat a streamed request body";

tokio::task_local! {
    /// Whether the request in progress is a POST of a stream. reqwest tells a policy nothing about the request.
    static POSTS_STREAM: Cell<bool>;
    /// For the server that the request in progress has reached.
    static RESERVATION: Cell<Option<PoolReservation>>;
}

/// Extends `policy` for the requests of `send_request`. A client with a pool has a `pool_quota`.
pub(super) fn extend_policy(policy: Policy, pool_quota: Option<Arc<PoolQuota>>) -> Policy {
    Policy::custom(move |attempt| {
        match attempt.status() {
            StatusCode::SEE_OTHER => POSTS_STREAM.with(|posts_stream| posts_stream.set(false)),
            StatusCode::MOVED_PERMANENTLY | StatusCode::FOUND if POSTS_STREAM.with(Cell::get) => {
                return attempt.error(STREAM_MESSAGE);
            }
            _ => {}
        }
        if let Some(quota) = &pool_quota {
            RESERVATION.with(|reservation| {
                reservation.take();
                reservation.set(Some(quota.reserve_connection(attempt.url())));
            });
        }
        policy.redirect(attempt)
    })
}

/// Also returns the reservation for the server that has responded.
pub(super) async fn send_request(
    builder: RequestBuilder,
    posts_stream: bool,
    reservation: Option<PoolReservation>,
) -> reqwest::Result<(Response, Option<PoolReservation>)> {
    let exchange = async { Ok((builder.send().await?, RESERVATION.with(Cell::take))) };
    POSTS_STREAM.scope(Cell::new(posts_stream), RESERVATION.scope(Cell::new(reservation), exchange)).await
}

/// Checks the response to a request that follows redirects.
pub(super) fn check_final_response(response: &Response, is_body_streamed: bool) -> Result<(), &'static str> {
    let status = response.status().as_u16();
    if !matches!(status, 301..=303 | 307 | 308) || !response.headers().contains_key(LOCATION) {
        Ok(())
    } else if is_body_streamed && status != 303 {
        Err(STREAM_MESSAGE)
    } else {
        Err("the Location of a redirect is not a valid URL")
    }
}
