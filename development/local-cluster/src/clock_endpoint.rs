//! `POST /clock`, which advances the time of application code on every node.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use pindb_node::{TestActivity, get_clock_path};
use serde::{Deserialize, Serialize};

use crate::directory::write_private_json;
use crate::fault_endpoint::{FaultError, FaultTargets, NodeTarget};

const NODE_TIMEOUT: Duration = Duration::from_secs(2);
/// 1,000 years.
const MAX_OFFSET_MS: u64 = 1000 * 366 * 86_400_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ClockRequest {
    advance_ms: u64,
}

#[derive(Serialize)]
pub(crate) struct ClockResponse {
    offset_ms: u64,
    #[serde(flatten)]
    activity: TestActivity,
}

async fn send_offset(
    targets: &FaultTargets,
    node: &NodeTarget,
    offset_ms: u64,
) -> Result<TestActivity, FaultError> {
    let request =
        targets.pooled_http_client.put(format!("{}/simulation/clock", node.url)).timeout(NODE_TIMEOUT);
    let activity = match request.bearer_auth(&targets.token).json(&offset_ms).send().await {
        // A node that is down reads the file when it starts.
        Err(error) if error.is_connect() => Some(TestActivity::default()),
        Ok(response) if response.status() == StatusCode::NOT_FOUND => {
            let message = "the cluster has no test clock; start it with --set simulation.has_test_clock=true";
            return Err(FaultError::new(StatusCode::BAD_REQUEST, "bad_request", message));
        }
        Ok(response) if response.status().is_success() => response.json().await.ok(),
        _ => None,
    };
    Ok(activity.unwrap_or(TestActivity { next_delay_ms: Some(0), ..Default::default() }))
}

async fn send_to_all_nodes(targets: &FaultTargets, offset_ms: u64) -> Result<TestActivity, FaultError> {
    let requests = targets.nodes.values().map(|node| send_offset(targets, node, offset_ms));
    let mut activity = TestActivity::default();
    futures::future::try_join_all(requests).await?.into_iter().for_each(|other| activity.merge(other));
    Ok(activity)
}

pub(crate) async fn advance_clock(
    State(targets): State<Arc<FaultTargets>>,
    body: Bytes,
) -> Result<Json<ClockResponse>, FaultError> {
    let reject_request = |message: String| FaultError::new(StatusCode::BAD_REQUEST, "bad_request", message);
    let ClockRequest { advance_ms } =
        serde_json::from_slice(&body).map_err(|error| reject_request(format!("invalid request: {error}")))?;
    let mut current_offset_ms = targets.clock_offset_ms.lock().await;
    let offset_ms = current_offset_ms.saturating_add(advance_ms);
    if offset_ms > MAX_OFFSET_MS {
        return Err(reject_request(format!(
            "advance_ms is {advance_ms}, but the clock advances at most 1,000 years"
        )));
    }
    if let Some(node) = targets.nodes.values().next().filter(|_| advance_ms > 0) {
        write_private_json(&get_clock_path(&node.fault_path), &offset_ms)
            .map_err(|error| FaultError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", error))?;
        *current_offset_ms = offset_ms;
        send_to_all_nodes(&targets, offset_ms).await?;
    }
    Ok(Json(ClockResponse { offset_ms, activity: send_to_all_nodes(&targets, offset_ms).await? }))
}
