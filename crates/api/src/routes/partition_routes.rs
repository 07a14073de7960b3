//! The routing table of a placement group, with which clients send each call straight to its owner.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::header;
use axum::routing::get;
use bytes::Bytes;
use pindb_cluster::ClientRoute;
use pindb_protocol::PlacementGroup;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::extractors::{Caller, QueryParameters};
use crate::node::Node;

/// A table is reused for about 100 times as long as it takes to encode, which is 1 s for 40,000 partitions.
const CACHE_DURATION_PER_PARTITION: Duration = Duration::from_micros(25);

#[derive(Deserialize)]
struct RoutesQuery {
    site: Option<String>,
}

#[derive(Default, Serialize)]
struct RoutesResponse<'a> {
    urls: Vec<&'a str>,
    /// The first hash, and the indexes in `urls` of the owner and the standby.
    partitions: Vec<(String, Option<usize>, Option<usize>)>,
    /// The indexes in `urls` of the active hosts in this node's site, which answer reads with bounded staleness.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    site_hosts: Vec<usize>,
}

/// The encoded table of each existing group, with its expiry time.
#[derive(Default)]
struct TableCache(Mutex<HashMap<PlacementGroup, (Bytes, Instant)>>);

pub(super) fn create_routes() -> Router<Arc<Node>> {
    let cache = Arc::new(TableCache::default());
    let get_routes = async move |State(node): State<Arc<Node>>,
                                 _: Caller,
                                 QueryParameters(query): QueryParameters<RoutesQuery>| {
        let group = query.site.as_deref().map_or(PlacementGroup::DEFAULT, PlacementGroup::for_site);
        ([(header::CONTENT_TYPE, "application/json")], cache.get_table(&node, group).await)
    };
    Router::new().route("/v1/routes", get(get_routes))
}

impl TableCache {
    async fn get_table(&self, node: &Node, group: PlacementGroup) -> Bytes {
        // The lock is held during encoding, so that concurrent requests share the result.
        let mut tables = self.0.lock().await;
        if let Some((table, _)) = tables.get(&group).filter(|(_, expiry_time)| Instant::now() < *expiry_time)
        {
            return table.clone();
        }
        let cluster = node.cluster.clone();
        let encode_group = move || {
            let routes = cluster.list_client_routes(group);
            let site_host_urls = if routes.is_empty() { Vec::new() } else { cluster.list_site_host_urls() };
            (encode_table(&routes, &site_host_urls), routes.len() as u32)
        };
        let (table, partition_count) = node.context.tasks.run_blocking(encode_group).await;
        if partition_count > 0 {
            let expiry_time = Instant::now() + CACHE_DURATION_PER_PARTITION * partition_count;
            tables.insert(group, (table.clone(), expiry_time));
        }
        table
    }
}

fn encode_table<'a>(routes: &'a [ClientRoute], site_host_urls: &'a [Arc<str>]) -> Bytes {
    let (mut response, mut url_indexes) = (RoutesResponse::default(), HashMap::new());
    let mut get_url_index = |url: &'a str| {
        *url_indexes.entry(url).or_insert_with(|| {
            response.urls.push(url);
            response.urls.len() - 1
        })
    };
    for route in routes {
        let [owner, standby] =
            [&route.owner_url, &route.standby_url].map(|url| url.as_deref().map(&mut get_url_index));
        response.partitions.push((format!("{:016x}", route.first_hash), owner, standby));
    }
    response.site_hosts = site_host_urls.iter().map(|url| get_url_index(url)).collect();
    serde_json::to_vec(&response).expect("strings and numbers can be encoded").into()
}
