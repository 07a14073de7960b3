//! Lists the cluster's entities in key order, by merging the lists of all hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::get;
use axum::{Json, Router};
use pindb_protocol::{EntityKey, NodeId, PartitionId, PlacementGroup};
use pindb_runtime::{CallError, EntityListing, ErrorCode, ListQuery, ListedCommit, UnfinishedWork};
use serde::Deserialize;
use serde_json::{Value, json};

use super::error::{ApiError, ApiResult};
use super::extractors::{Caller, QueryParameters, check_limit};
use super::opaque_token;
use crate::node::Node;
use crate::node_queries::NodeQuery;
use crate::shared_manifest::convert_read_error;
use crate::{Permissions, Scope};

const DEFAULT_LIMIT: usize = 1000;
const MAX_LIMIT: usize = 10_000;
/// The number of entries that one round asks of all hosts together.
const MAX_ENTRIES_PER_ROUND: usize = 100_000;

pub(super) fn create_routes(node: &Node) -> Router<Arc<Node>> {
    node.register_query::<ListQuery>();
    Router::new().route("/v1/entities", get(list_entities))
}

impl NodeQuery for ListQuery {
    const NAME: &str = "list-entities";
    type Reply = EntityListing;

    async fn answer(self, node: Arc<Node>) -> Result<EntityListing, CallError> {
        let Some(runtime) = &node.runtime else { return Ok(EntityListing::default()) };
        Ok(runtime.list_entities(self).await)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ListParameters {
    class: Option<String>,
    prefix: Option<String>,
    cursor: Option<String>,
    pub limit: Option<usize>,
}

/// Returns the class and the name prefix of a request. They default to those of its token.
pub(super) fn restrict_names(
    permissions: &Permissions,
    class: Option<String>,
    prefix: Option<String>,
) -> ApiResult<(Option<String>, String)> {
    let class = class.or(permissions.class.clone());
    let name_prefix = prefix.or(permissions.name_prefix.clone()).unwrap_or_default();
    if !permissions.covers_names(class.as_deref(), &name_prefix) {
        return Err(ApiError::new(ErrorCode::Forbidden, "the token does not cover this class and prefix"));
    }
    Ok((class, name_prefix))
}

async fn list_entities(
    State(node): State<Arc<Node>>,
    Caller(permissions): Caller,
    QueryParameters(parameters): QueryParameters<ListParameters>,
    headers: HeaderMap,
) -> ApiResult<Json<Value>> {
    // Migrating a class needs its list.
    permissions.require_scope(Scope::Deploy).or_else(|_| permissions.require_scope(Scope::SqlRead))?;
    let (entities, next_cursor) = read_page(&node, &permissions, parameters, &headers, None).await?;
    let descriptions = entities.iter().map(|(key, commit)| describe_entity(key, commit));
    Ok(Json(json!({ "entities": descriptions.collect::<Result<Vec<_>, _>>()?, "next_cursor": next_cursor })))
}

fn describe_entity(key: &EntityKey, commit: &ListedCommit) -> Result<Value, CallError> {
    if commit.has_unknown_alarm() {
        let message = format!(
            "only the database of {key} has its alarm time, and it could not be read in time; retry, or inspect that entity"
        );
        return Err(CallError::not_applied(ErrorCode::Unavailable, message));
    }
    Ok(json!({
        "class": key.class(),
        "name": key.name(),
        "sequence": commit.sequence,
        "commit_time_ms": commit.commit_time_ms,
        "alarm_time_ms": commit.alarm_time_ms,
    }))
}

/// Returns the latest commit of each entity of one page, and the cursor of the next page.
pub(super) async fn read_page(
    node: &Node,
    permissions: &Permissions,
    parameters: ListParameters,
    headers: &HeaderMap,
    work: Option<UnfinishedWork>,
) -> ApiResult<(BTreeMap<EntityKey, ListedCommit>, Option<String>)> {
    let (class, name_prefix) = restrict_names(permissions, parameters.class, parameters.prefix)?;
    let limit = check_limit(parameters.limit.unwrap_or(DEFAULT_LIMIT), MAX_LIMIT)?;
    let after = parameters.cursor.map(|cursor| opaque_token::decode_token("cursor", &cursor)).transpose()?;
    let host_limit = (MAX_ENTRIES_PER_ROUND / node.cluster.list_nodes().len().max(1)).clamp(1, limit + 1);
    let mut query = ListQuery { class, name_prefix, after, limit: host_limit, work };
    let mut entities = BTreeMap::new();
    // An entity that exists now is in one of these groups.
    let deadline = node.router.compute_deadline(super::extractors::parse_timeout_ms(headers)?);
    let groups =
        tokio::time::timeout_at(deadline, node.cluster.read_placement_groups()).await.map_err(|_| {
            ApiError::new(
                ErrorCode::DeadlineExceeded,
                "the object store did not answer before the request's deadline",
            )
        })?;
    let groups = Vec::from_iter(groups.map_err(convert_read_error)?);
    loop {
        query.after = collect_round(node, &query, &groups, &mut entities).await?;
        if query.after.is_none() || entities.len() > limit {
            break;
        }
    }
    let next_cursor =
        entities.keys().nth(limit - 1).filter(|_| entities.len() > limit).map(opaque_token::encode_token);
    Ok((entities.into_iter().take(limit).collect(), next_cursor))
}

pub(crate) async fn find_first_entity(node: &Node, class: &str) -> Result<Option<EntityKey>, CallError> {
    let query = ListQuery { class: Some(class.into()), limit: 1, ..Default::default() };
    let groups = Vec::from_iter(node.cluster.read_placement_groups().await.map_err(convert_read_error)?);
    collect_round(node, &query, &groups, &mut BTreeMap::new()).await.map_err(|error| error.error)
}

/// Adds the entities up to the key through which every host's list is complete. Returns that key, or `None` if
/// no host has more.
async fn collect_round(
    node: &Node,
    query: &ListQuery,
    groups: &[PlacementGroup],
    entities: &mut BTreeMap<EntityKey, ListedCommit>,
) -> ApiResult<Option<EntityKey>> {
    let is_complete = |listings: &BTreeMap<NodeId, EntityListing>| {
        let partitions = listings.values().flat_map(|listing| listing.partitions.iter().copied()).collect();
        groups.iter().all(|&group| covers_group(&partitions, group))
    };
    // A node that is down may be silent, so it is asked only if the others lack a partition.
    let down_nodes = node.cluster.list_nodes().into_iter().filter(|status| !status.state.is_running());
    let down_ids = BTreeSet::from_iter(down_nodes.map(|status| status.id));
    let query_nodes = |is_down| {
        node.query_groups(query, node.group_nodes_by_site(|node_id| down_ids.contains(node_id) == is_down))
    };
    let mut listings = query_nodes(false).await.replies;
    if !is_complete(&listings) {
        listings.extend(query_nodes(true).await.replies);
    }
    if !is_complete(&listings) {
        if let Some(damage) = listings.values().find_map(|listing| listing.damage.as_ref()) {
            return Err(CallError::from_damage(damage).into());
        }
        return Err(ApiError::new(
            ErrorCode::NoOwner,
            "the list would be incomplete, because a partition has no reachable owner",
        ));
    }
    let end_key =
        listings.values().filter_map(|listing| Some(listing.entities.get(query.limit - 1)?.0.clone())).min();
    let found = listings.into_values().flat_map(|listing| listing.entities);
    entities.extend(found.filter(|(key, _)| end_key.as_ref().is_none_or(|end_key| key <= end_key)));
    Ok(end_key)
}

fn covers_group(partitions: &BTreeSet<PartitionId>, group: PlacementGroup) -> bool {
    let mut next_hash = 0;
    for partition in partitions.range(PartitionId { group, first_hash: 0, last_hash: 0 }..) {
        if partition.group != group || partition.first_hash > next_hash {
            break;
        }
        let Some(end_hash) = partition.last_hash.checked_add(1) else { return true };
        next_hash = next_hash.max(end_hash);
    }
    false
}

#[cfg(test)]
mod tests {
    use pindb_protocol::EntityMetadata;

    use super::*;

    #[test]
    fn an_alarm_time_that_could_not_be_read_fails_the_page() {
        let key = EntityKey::new("Flight", "a").unwrap();
        let describe_durable_call = |known_alarm| {
            let mut metadata = EntityMetadata::default();
            metadata.set_due_time(Some(0), known_alarm);
            describe_entity(&key, &metadata.into()).map(|description| description["alarm_time_ms"].clone())
        };
        assert_eq!(describe_durable_call(Some(Some(7))).unwrap(), json!(7));
        assert_eq!(describe_durable_call(Some(None)).unwrap(), Value::Null);
        let error = describe_durable_call(None).unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        assert!(error.to_string().contains("Flight/a"), "{error}");
    }
}
