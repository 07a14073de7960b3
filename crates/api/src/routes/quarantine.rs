//! Lists the entities that were running in crashes, and begins or ends a quarantine.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, put};
use axum::{Json, Router};
use serde_json::{Value, json};

use super::apply_shared_change;
use super::error::ApiResult;
use super::extractors::{Administrator, EntityTarget};
use crate::node::Node;
use crate::quarantine::{self, QuarantineManifest};
use crate::shared_manifest::SharedManifest::Quarantine;

pub(super) fn create_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/v1/quarantine", get(list_entities))
        .route("/v1/entities/{class}/{name}/quarantine", put(add_entity).delete(release_entity))
}

async fn list_entities(State(node): State<Arc<Node>>, _: Administrator) -> ApiResult<Json<Value>> {
    let manifest: QuarantineManifest = Quarantine.read_body(&node.archive).await?;
    Quarantine.propagate_if_unpublished(&node, manifest.version).await?;
    let entities = manifest.entities.iter().map(|entity| {
        json!({
            "class": entity.key.class(),
            "name": entity.key.name(),
            "is_quarantined": entity.get_level().is_some(),
            "crashes": entity.crashes,
        })
    });
    Ok(Json(json!({ "entities": entities.collect::<Vec<_>>() })))
}

async fn add_entity(
    State(node): State<Arc<Node>>,
    _: Administrator,
    target: EntityTarget,
) -> ApiResult<Json<Value>> {
    apply_shared_change(node.clone(), Quarantine, async move {
        quarantine::add_entity(&node, &target.key).await.map(|()| json!({}))
    })
    .await
}

async fn release_entity(
    State(node): State<Arc<Node>>,
    _: Administrator,
    target: EntityTarget,
) -> ApiResult<Json<Value>> {
    apply_shared_change(node.clone(), Quarantine, async move {
        quarantine::release_entity(&node.archive, &target.key).await.map(|()| json!({}))
    })
    .await
}
