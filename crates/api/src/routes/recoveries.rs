//! Lists blocked recoveries, and lets an operator accept a possible loss (R7).

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use pindb_protocol::{LogId, RecoveryBlocked};
use pindb_replication::{RecoveryError, recover_log, recover_log_if_silent};
use pindb_runtime::{CallError, ErrorCode};
use serde_json::{Value, json};

use super::error::{ApiError, ApiResult};
use super::extractors::{Administrator, PathParameters};
use crate::node::Node;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/recoveries", get(list_recoveries))
        .route("/v1/recoveries/{log_id}/accept-loss", post(accept_loss))
}

async fn list_recoveries(State(node): State<Arc<Node>>, _: Administrator) -> ApiResult<Json<Value>> {
    let reports = node.cluster.list_blocked_recoveries().await;
    let reports = reports.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))?;
    let recoveries = reports.iter().map(|report| {
        json!({
            "log_id": report.log_id.to_string(),
            "writer": report.writer,
            "reporter": report.reporter,
            "report_time_ms": report.report_time_ms,
            "message": report.message,
        })
    });
    Ok(Json(json!({ "recoveries": recoveries.collect::<Vec<_>>() })))
}

/// The decision is permanent, so it is recorded only for a log whose recovery needs it now.
async fn accept_loss(
    State(node): State<Arc<Node>>,
    _: Administrator,
    PathParameters(text): PathParameters<String>,
) -> ApiResult<Json<Value>> {
    let refuse = |message: String| ApiError::new(ErrorCode::BadRequest, message);
    let log_id: LogId = text.parse().map_err(|_| refuse(format!("{text:?} is not a hexadecimal log id")))?;
    match recover_log_if_silent(&node.context, &node.archive, log_id).await {
        Err(RecoveryError::Blocked(
            RecoveryBlocked::PossibleLoss { .. } | RecoveryBlocked::PossibleRollback { .. },
        )) => Ok(()),
        Err(RecoveryError::Blocked(blocked)) => Err(refuse(blocked.to_string())),
        Err(RecoveryError::NotFound) => {
            Err(ApiError::new(ErrorCode::NotFound, format!("log {log_id} does not exist")))
        }
        Err(RecoveryError::Archive(error)) => Err(ApiError::new(ErrorCode::Unavailable, error.to_string())),
        Ok(None) => Err(refuse(format!("the writer of log {log_id} is alive; there is no loss to accept"))),
        Ok(Some(_)) => Err(refuse(format!("log {log_id} is already closed"))),
    }?;
    tracing::warn!(%log_id, "an operator accepts the possible loss of acknowledged writes");
    let close_log = async {
        pindb_replication::accept_loss(&node.archive, log_id).await?;
        recover_log(&node.context, &node.archive, log_id).await
    };
    let manifest =
        close_log.await.map_err(|error| CallError::unknown(ErrorCode::Unavailable, error.to_string()))?;
    Ok(Json(json!({ "log_id": log_id.to_string(), "end_index": manifest.end_index })))
}
