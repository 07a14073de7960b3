//! Export, import, point-in-time restore and fork.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use futures::{StreamExt, TryStreamExt, stream};
use pindb_archive::{ArchiveError, RestoreTarget};
use pindb_cluster::Route;
use pindb_protocol::{EntityKey, PartitionId, RestoredEntity, Sequence};
use pindb_runtime::{CallError, ErrorCode, Fingerprint, ImportOptions, Operation};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::error::{ApiError, ApiResult};
use super::execution::encode_response;
use super::extractors::{EntityTarget, QueryParameters};
use super::owner_routes::get_runtime;
use super::request_body::JsonBody;
use crate::Scope;
use crate::call_router::{REPLY_GRACE_PERIOD, create_not_owner_error};
use crate::node::Node;
use crate::node_queries::NodeQuery;
use crate::shared_manifest::convert_read_error;

pub(super) fn create_routes(node: &Node) -> Router<Arc<Node>> {
    node.register_query::<ArchiveEntity>();
    Router::new()
        .route("/v1/entities/{class}/{name}/database", get(export_database).put(import_database))
        .route("/v1/entities/{class}/{name}/restore", post(restore_database))
        .route("/v1/entities/{class}/{name}/fork", post(fork_database))
}

async fn export_database(State(node): State<Arc<Node>>, target: EntityTarget) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::SqlRead)?;
    let export =
        get_runtime(&node, &target)?.export_database(&target.create_request(Operation::Inspect)).await?;
    let headers = [
        ("content-type", "application/vnd.sqlite3".into()),
        ("content-length", export.size_bytes.to_string()),
        ("pindb-sequence", export.metadata.sequence.to_string()),
    ];
    let alarm_header =
        export.metadata.get_due_time_ms().map(|time_ms| [("pindb-alarm-time-ms", time_ms.to_string())]);
    Ok((headers, alarm_header, Body::from_stream(export.chunks)).into_response())
}

/// A hash of `description` is stored, so its form must not change.
fn compute_fingerprint(target: &EntityTarget, description: Value) -> Result<Option<Fingerprint>, CallError> {
    let key = target.idempotency_key.as_deref();
    key.map(|key| Fingerprint::from_description(key, &description.to_string())).transpose()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ImportParameters {
    applied_migrations: Option<u32>,
    #[serde(default)]
    if_absent: bool,
    /// States that a file in WAL mode has no commits in a `-wal` file.
    #[serde(default)]
    checkpointed: bool,
    alarm_time_ms: Option<NonZeroU64>,
    #[serde(default)]
    resume_durable_calls: bool,
}

/// Fails if `chunk`, at `offset` of an upload, has the header field of a SQLite file in WAL mode.
fn check_journal_mode(chunk: &[u8], offset: usize) -> Result<(), CallError> {
    const WRITE_VERSION_OFFSET: usize = 18;
    if WRITE_VERSION_OFFSET.checked_sub(offset).and_then(|index| chunk.get(index)) == Some(&2) {
        let message = "the file is in WAL mode, so commits may be in a -wal file beside it; use `pindb entity import`, \
            or run PRAGMA wal_checkpoint(TRUNCATE) and add the query parameter checkpointed=true";
        return Err(CallError::not_applied(ErrorCode::BadRequest, message));
    }
    Ok(())
}

/// A replacement can create an entity, so it waits for a deployment that holds its class, as a call does.
async fn wait_for_deployment(node: &Node, key: &EntityKey) -> Result<(), CallError> {
    node.deployments.held_classes.wait_for_release(key.class(), node.router.compute_deadline(None)).await
}

async fn import_database(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    QueryParameters(parameters): QueryParameters<ImportParameters>,
    body: Body,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::Sql)?;
    let read_timeout = Duration::from_millis(node.http_config.read_timeout_ms);
    let chunks = stream::try_unfold(body.into_data_stream(), move |mut chunks| async move {
        let reason = match tokio::time::timeout(read_timeout, chunks.try_next()).await {
            Ok(Ok(chunk)) => return Ok(chunk.map(|chunk| (chunk, chunks))),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("no data arrived for {read_timeout:?}"),
        };
        Err(CallError::not_applied(ErrorCode::BadRequest, format!("cannot read the uploaded file: {reason}")))
    });
    let mut offset = 0;
    let chunks = chunks.and_then(move |chunk| {
        let result = if parameters.checkpointed { Ok(()) } else { check_journal_mode(&chunk, offset) };
        offset += chunk.len();
        std::future::ready(result.map(|()| chunk))
    });
    // The runtime selects the class at the end of the upload.
    let chunks = chunks.chain(
        stream::once(wait_for_deployment(&node, &target.key))
            .try_filter_map(|()| std::future::ready(Ok(None))),
    );
    let mut description =
        vec![json!("import"), json!(parameters.applied_migrations), json!(parameters.if_absent)];
    if parameters.alarm_time_ms.is_some() || parameters.resume_durable_calls {
        description.extend([json!(parameters.alarm_time_ms), json!(parameters.resume_durable_calls)]);
    }
    let options = ImportOptions {
        alarm_change: parameters.alarm_time_ms.map(|time_ms| Some(time_ms.get())),
        resumes_durable_calls: parameters.resume_durable_calls,
        can_send_messages: target.permissions.has_scope(Scope::Admin),
        applied_migration_count: parameters.applied_migrations,
        requires_new_entity: parameters.if_absent,
        fingerprint: compute_fingerprint(&target, description.into())?,
        ..ImportOptions::default()
    };
    let result = get_runtime(&node, &target)?.import_database(&target.key, chunks, options).await;
    Ok(encode_response("result", &result.map_err(|error| target.include_earlier_requests(error))?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SourceBody {
    /// For a fork, the name of the entity of the same class to copy.
    from: Option<String>,
    sequence: Option<Sequence>,
    time_ms: Option<u64>,
}

impl SourceBody {
    fn get_restore_target(&self) -> ApiResult<RestoreTarget> {
        match (self.sequence, self.time_ms) {
            (None, None) => Ok(RestoreTarget::Latest),
            (Some(sequence), None) => Ok(RestoreTarget::Sequence(sequence)),
            (None, Some(time_ms)) => Ok(RestoreTarget::TimeMs(time_ms)),
            (Some(_), Some(_)) => {
                Err(ApiError::new(ErrorCode::BadRequest, "sequence and time_ms exclude each other"))
            }
        }
    }
}

/// Returns once no new commit can precede `target`. A restore would discard such a commit, instead of selecting it.
async fn wait_until_target_is_past(node: &Node, target: RestoreTarget) -> ApiResult<()> {
    /// How far a client's clock may be ahead of cluster time.
    const MAX_LEAD_MS: u64 = 1000;
    let RestoreTarget::TimeMs(time_ms) = target else { return Ok(()) };
    while let Some(lead_ms) = time_ms.checked_sub(node.context.environment.get_wall_time_ms()) {
        if lead_ms > MAX_LEAD_MS {
            let message =
                format!("time_ms {time_ms} is {lead_ms} ms in the future; check its time zone and unit");
            return Err(ApiError::new(ErrorCode::BadRequest, message));
        }
        tokio::time::sleep(Duration::from_millis(lead_ms + 1)).await;
    }
    Ok(())
}

async fn read_past_entity(
    node: &Node,
    key: &EntityKey,
    target: RestoreTarget,
    timeout_ms: Option<u64>,
) -> ApiResult<RestoredEntity> {
    wait_until_target_is_past(node, target).await?;
    read_archived_entity(node, key, target, timeout_ms).await
}

async fn restore_database(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    JsonBody(body): JsonBody<SourceBody>,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::Sql)?;
    let restore_target = body.get_restore_target()?;
    if body.from.is_some() || matches!(restore_target, RestoreTarget::Latest) {
        return Err(ApiError::new(
            ErrorCode::BadRequest,
            "a restore takes either sequence or time_ms, and nothing else",
        ));
    }
    let fingerprint = compute_fingerprint(&target, json!(["restore", body.sequence, body.time_ms]))?;
    let source = read_past_entity(&node, &target.key, restore_target, target.timeout_ms).await;
    let alarm_change = source.as_ref().ok().map(|restored| restored.metadata.get_due_time_ms());
    let options =
        ImportOptions { alarm_change, keeps_idempotency_keys: true, fingerprint, ..ImportOptions::default() };
    replace_database(&node, &target, source, options).await
}

async fn fork_database(
    State(node): State<Arc<Node>>,
    target: EntityTarget,
    JsonBody(body): JsonBody<SourceBody>,
) -> ApiResult<Response> {
    target.permissions.require_scope(Scope::Sql)?;
    let source_key =
        EntityKey::new(target.key.class(), body.from.as_deref().unwrap_or_default()).map_err(|error| {
            ApiError::new(ErrorCode::BadRequest, format!("from must name the entity to copy: {error}"))
        })?;
    target.permissions.require_entity(&source_key)?;
    let fingerprint = compute_fingerprint(&target, json!(["fork", body.from, body.sequence, body.time_ms]))?;
    let source = read_past_entity(&node, &source_key, body.get_restore_target()?, target.timeout_ms).await;
    let options = ImportOptions { requires_new_entity: true, fingerprint, ..ImportOptions::default() };
    replace_database(&node, &target, source, options).await
}

async fn replace_database(
    node: &Node,
    target: &EntityTarget,
    source: ApiResult<RestoredEntity>,
    options: ImportOptions,
) -> ApiResult<Response> {
    let runtime = get_runtime(node, target)?;
    wait_for_deployment(node, &target.key).await.map_err(|error| target.include_earlier_requests(error))?;
    let result = match source {
        Ok(restored) => runtime.restore_database(&target.key, restored, options).await,
        Err(error) => runtime.fail_replacement(&target.key, error.error, options).await,
    };
    Ok(encode_response("result", &result.map_err(|error| target.include_earlier_requests(error))?))
}

/// Has the owner of `key` archive its commits, across moves. Returns the entity's partition.
async fn archive_entity(node: &Node, key: &EntityKey, timeout_ms: Option<u64>) -> ApiResult<PartitionId> {
    /// After a move, the former owner's refusal can precede the new route by this much.
    const ROUTE_TIMEOUT: Duration = Duration::from_secs(2);
    let deadline = node.router.compute_deadline(timeout_ms);
    loop {
        let route = node.router.wait_for_route(key, deadline).await?;
        let owner = match &route {
            Route::Remote { node_id, .. } => node_id,
            _ => &node.context.instance.node_id,
        };
        let query = ArchiveEntity(key.clone());
        let reason = tokio::select! {
            biased;
            result = node.query_groups(&query, vec![vec![owner.clone()]]) => match result.replies.get(owner) {
                Some(&partition) => return Ok(partition),
                None => result.failures[owner].clone(),
            },
            () = node.cluster.wait_until_owner_has_failed(key, route.clone(), REPLY_GRACE_PERIOD) => {
                format!("{owner} no longer owns it")
            }
        };
        let now = Instant::now();
        loop {
            match node.router.refresh_route(key, &route, now..deadline.min(now + ROUTE_TIMEOUT)).await {
                Ok(next_route) if next_route == route => {}
                Ok(_) => break,
                Err(_) => {
                    let message = format!("cannot archive the recent commits of {key}: {reason}");
                    return Err(ApiError::new(ErrorCode::Unavailable, message));
                }
            }
        }
    }
}

async fn read_archived_entity(
    node: &Node,
    key: &EntityKey,
    target: RestoreTarget,
    timeout_ms: Option<u64>,
) -> ApiResult<RestoredEntity> {
    let partition = archive_entity(node, key, timeout_ms).await?;
    let _permit = node.history_read_permits.acquire().await;
    match node.archive.restore_entity_at(partition, key, target).await {
        Ok(restored) if restored.metadata.exists() => Ok(restored),
        Ok(_) => Err(ApiError::new(ErrorCode::NotFound, format!("{key} did not exist at that point"))),
        Err(ArchiveError::Invalid(message)) => Err(ApiError::new(ErrorCode::BadRequest, message)),
        Err(error) => Err(convert_read_error(error).into()),
    }
}

/// Asks an entity's owner to archive every acknowledged commit. The reply is the entity's partition.
#[derive(Serialize, Deserialize)]
struct ArchiveEntity(EntityKey);

impl NodeQuery for ArchiveEntity {
    const NAME: &str = "archive-entity";
    const TIMEOUT: Duration = Duration::from_secs(30);
    type Reply = PartitionId;

    async fn answer(self, node: Arc<Node>) -> Result<PartitionId, CallError> {
        let create_error = || create_not_owner_error(&self.0);
        node.cluster.archive_log().await.map_err(|_| create_error())?;
        // If this node is the owner, every earlier log of the entity is archived. The proof comes last, because the
        // node may have replaced its log since the query arrived.
        let runtime = node.runtime.as_ref().ok_or_else(create_error)?;
        let (start_time, deadline) = (Instant::now(), node.router.compute_deadline(None));
        let mut route = node.cluster.get_route(&self.0);
        loop {
            match route {
                Route::Remote { .. } => return Err(create_error()),
                Route::Local { .. } if runtime.confirm_ownership(&self.0).await => {
                    return node.cluster.get_partition(&self.0).ok_or_else(create_error);
                }
                _ => route = node.router.refresh_route(&self.0, &route, start_time..deadline).await?,
            }
        }
    }
}
