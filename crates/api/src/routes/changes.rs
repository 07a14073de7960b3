//! The change feed.

use std::io::Write;
use std::sync::Arc;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pindb_archive::{ArchiveError, Change, ChangeCursor, ChangeFeed, ChangeFeedError, ChangePage, Shard};
use pindb_protocol::EntityKey;
use pindb_runtime::{ErrorCode, write_json_string};
use serde::Deserialize;
use tokio::sync::OnceCell;

use super::entity_listing::restrict_names;
use super::error::{ApiError, ApiResult};
use super::extractors::{Caller, QueryParameters, check_limit};
use super::request_body::JsonBody;
use crate::Scope;
use crate::node::Node;
use crate::shared_manifest::convert_read_error;

const MAX_LIMIT: usize = 100_000;

struct FeedState {
    feed: Arc<ChangeFeed>,
    identity: OnceCell<ClusterIdentity>,
}

#[derive(Deserialize)]
struct ClusterIdentity {
    cluster_id: String,
}

pub(super) fn create_routes(node: &Node) -> Router<Arc<Node>> {
    let state =
        FeedState { feed: ChangeFeed::new(&node.archive, node.cluster.clone()), identity: OnceCell::new() };
    // A POST takes the same parameters in its body, for cursors that are too long for a URL.
    let methods =
        get(|node, state, caller, QueryParameters(parameters)| read_changes(node, state, caller, parameters))
            .post(|node, state, caller, JsonBody(parameters)| read_changes(node, state, caller, parameters));
    Router::new().route("/v1/changes", methods.route_layer(Extension(Arc::new(state))))
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Start {
    Earliest,
    Latest,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChangeParameters {
    cursor: Option<String>,
    start: Option<Start>,
    shard: Option<String>,
    class: Option<String>,
    prefix: Option<String>,
    limit: Option<usize>,
}

fn create_bad_request(message: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, message.to_string())
}

async fn read_changes(
    State(node): State<Arc<Node>>,
    Extension(state): Extension<Arc<FeedState>>,
    Caller(permissions): Caller,
    parameters: ChangeParameters,
) -> ApiResult<Response> {
    permissions.require_scope(Scope::SqlRead)?;
    let (class, name_prefix) = restrict_names(&permissions, parameters.class, parameters.prefix)?;
    let limit = check_limit(parameters.limit.unwrap_or(MAX_LIMIT), MAX_LIMIT)?;
    let shard: Option<Shard> =
        parameters.shard.map(|text| text.parse()).transpose().map_err(create_bad_request)?;
    let read_identity = async || {
        node.archive.read_manifest("identity").await?.ok_or(ArchiveError::NotFound("identity".into()))
    };
    let cluster_id =
        state.identity.get_or_try_init(read_identity).await.map_err(convert_read_error)?.cluster_id.clone();
    let cursor = match parameters.cursor {
        Some(text) => parse_cursor(text.trim(), &cluster_id, shard)?,
        None => {
            create_cursor(&node, &state.feed, parameters.start, shard).await.map_err(convert_read_error)?
        }
    };

    let filter = move |key: &EntityKey| {
        class.as_ref().is_none_or(|class| key.class() == class) && key.name().starts_with(&name_prefix)
    };
    let page = state.feed.read_page(cursor, limit, Arc::new(filter)).await.map_err(|error| match error {
        ChangeFeedError::CursorExpired(_) => ApiError::new(ErrorCode::CursorExpired, error.to_string()),
        ChangeFeedError::Archive(error) => convert_read_error(error).into(),
    })?;
    let body =
        node.context.tasks.to_background_scope().run_blocking(move || format_page(&page, &cluster_id)).await;
    Ok(([(header::CONTENT_TYPE, "application/json")], body.expect("writing to a vector succeeds"))
        .into_response())
}

async fn create_cursor(
    node: &Node,
    feed: &Arc<ChangeFeed>,
    start: Option<Start>,
    shard: Option<Shard>,
) -> Result<ChangeCursor, ArchiveError> {
    node.cluster.load_all_groups().await?;
    let shard = shard.unwrap_or(Shard::WHOLE);
    match start {
        None | Some(Start::Earliest) => Ok(feed.create_earliest_cursor(shard)),
        Some(Start::Latest) => feed.create_latest_cursor(shard).await,
    }
}

/// A cursor starts with its cluster's id, because its positions would skip changes in any other cluster's logs.
fn parse_cursor(text: &str, cluster_id: &str, shard: Option<Shard>) -> ApiResult<ChangeCursor> {
    let (cursor_cluster_id, mut cursor) = text
        .split_once('.')
        .and_then(|(id, encoded)| {
            Some((id, ChangeCursor::decode(&BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?)?))
        })
        .ok_or_else(|| create_bad_request("the cursor is not from an earlier response"))?;
    if cursor_cluster_id != cluster_id {
        return Err(create_bad_request(format!(
            "the cursor is from another cluster; this one has the id {cluster_id}"
        )));
    }
    shard.map_or(Ok(()), |shard| cursor.narrow_to_shard(shard)).map_err(create_bad_request)?;
    Ok(cursor)
}

/// Events were validated when they were emitted, and are copied without being parsed.
fn format_page(page: &ChangePage, cluster_id: &str) -> std::io::Result<Vec<u8>> {
    let mut json = Vec::with_capacity(page.changes.iter().map(|change| change.events.len() + 128).sum());
    json.extend(br#"{"changes":["#);
    for Change { key, sequence, metadata, events } in &page.changes {
        let kind = if metadata.is_reported_deletion() { "deletion" } else { "commit" };
        write!(json, r#"{{"type":"{kind}","class":"#)?;
        write_json_string(&mut json, key.class());
        json.extend(br#","name":"#);
        write_json_string(&mut json, key.name());
        write!(json, r#","sequence":{sequence},"commit_time_ms":{},"events":["#, metadata.commit_time_ms)?;
        json.extend(events);
        json.extend(b"]},");
    }
    json.pop_if(|byte| *byte == b',');
    let cursor = BASE64_URL_SAFE_NO_PAD.encode(page.cursor.encode());
    write!(json, r#"],"cursor":"{cluster_id}.{cursor}","has_more":{}}}"#, page.has_more)?;
    Ok(json)
}
