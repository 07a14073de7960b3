//! Loads the routes of placement groups, and repairs single routes. Both run in the background.

use std::sync::Arc;
use std::time::Duration;

use http::Method;
use parking_lot::RwLockWriteGuard;
use serde::Deserialize;
use tokio::time::Instant;

use crate::entity::encode_text;
use crate::node::{Node, format_url, parse_url};
use crate::request::Request;
use crate::route_table::Route;
use crate::routes::{RouteKey, Routes};
use crate::{Client, Entity, Error, Idempotency, Location};

const LOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request waits for its group's first table, before it is sent without a route.
const MAX_LOAD_WAIT: Duration = Duration::from_secs(1);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_LOOKUP_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
struct RoutesResponse {
    urls: Vec<String>,
    /// The first hash in hexadecimal, and the indexes in `urls` of the owner and the standby.
    partitions: Vec<(String, Option<usize>, Option<usize>)>,
    /// The indexes in `urls` of the hosts in the answering node's site.
    #[serde(default)]
    site_hosts: Vec<usize>,
}

impl RoutesResponse {
    fn build_routes(&self, routes: &mut Routes, key: &RouteKey) -> Option<Vec<Route>> {
        let nodes: Vec<_> = self.urls.iter().map(|url| routes.register_node(url)).collect();
        let get_node = |index: &Option<usize>| nodes.get((*index)?)?.clone();
        let site_hosts = Vec::from_iter(self.site_hosts.iter().filter_map(|index| get_node(&Some(*index))));
        routes.get_table_mut(key).set_site_hosts(&site_hosts);
        let build_route = |(first_hash, owner, standby): &(String, _, _)| {
            let first_hash = u64::from_str_radix(first_hash, 16).ok()?;
            Some(Route { first_hash, owner: get_node(owner), standby: get_node(standby), ..Route::default() })
        };
        self.partitions.iter().map(build_route).collect()
    }
}

impl Client {
    /// Starts a load of the table of `key` if one is due. Returns whether an earlier load has ended.
    pub(crate) fn refresh_table(&self, key: &RouteKey, now: Instant) -> bool {
        if let Some(table) = self.shared.routes.read().get_table(key).filter(|table| !table.is_load_due(now))
        {
            return table.is_initialized;
        }
        let mut routes = self.shared.routes.write();
        let table = routes.get_table_mut(key);
        if table.is_load_due(now) {
            table.postpone_load();
            tokio::spawn(self.clone().load_table(key.clone()));
        }
        table.is_initialized
    }

    /// Waits for the first load of the table of `key`, but only for a part of a request's `timeout`.
    pub(crate) async fn wait_for_table(&self, key: &RouteKey, timeout: Duration) {
        let changes = &self.shared.network.changes;
        let wait_until_initialized = async {
            let mut change = changes.notified();
            while self.shared.routes.read().get_table(key).is_some_and(|table| !table.is_initialized) {
                change.await;
                change = changes.notified();
            }
        };
        _ = tokio::time::timeout(MAX_LOAD_WAIT.min(timeout / 4), wait_until_initialized).await;
    }

    async fn fetch_table(&self, key: &RouteKey) -> Result<RoutesResponse, Error> {
        let query = key.site.as_ref().map(|site| format!("?site={}", encode_text(site))).unwrap_or_default();
        let request = Request::new(Method::GET, format!("/v1/routes{query}"), &Idempotency::ReadOnly)?;
        self.send_with_retries(&request.into(), None, LOAD_TIMEOUT).await
    }

    async fn load_table(self, key: RouteKey) {
        let response = self.fetch_table(&key).await;
        let mut routes = self.shared.routes.write();
        let table_routes = response.ok().and_then(|response| response.build_routes(&mut routes, &key));
        routes.get_table_mut(&key).finish_load(table_routes);
        routes.remove_unused_nodes();
        RwLockWriteGuard::downgrade(routes).notify_changes();
    }
}

async fn fetch_location(node: &Arc<Node>, path: String, deadline: Instant) -> Option<Location> {
    let request = Request::new(Method::GET, path, &Idempotency::ReadOnly).ok()?;
    let reply = tokio::time::timeout_at(deadline, node.send_request(request.into(), deadline, false)).await;
    serde_json::from_slice(&reply.ok()?.ok()?.body).ok()
}

impl Entity {
    /// Repairs the entity's route if a reply from `node` contradicts it.
    pub(crate) fn check_route(&self, node: &Arc<Node>, owner_url: Option<&str>) {
        let shared = &self.client.shared;
        let routes = shared.routes.read();
        let owner = routes.get_route(Some(&self.key)).and_then(|route| route.owner.as_ref());
        let is_confirmed = owner.is_some_and(|owner| match owner_url {
            Some(url) => owner.url == url || parse_url(url).is_ok_and(|url| url == owner.url),
            None => Arc::ptr_eq(owner, node),
        });
        // Behind a load balancer even the owner's responses come from another URL than the route's.
        let is_behind_proxy =
            || owner.is_some_and(|owner| !owner.is_configured) && shared.network.is_direct_access_failing();
        let is_stale = !is_confirmed && (owner_url.is_some() || !is_behind_proxy());
        drop(routes);
        if is_stale {
            self.start_lookup(|_| Some(node.clone()), None);
        }
    }

    /// Asks a node other than the owner whether the entity has a new one. With `silent_owner`, it answers once there is.
    pub(crate) fn look_for_successor(&self, prefers_standby: bool, silent_owner: Option<&Node>) {
        let select_node = |routes: &Routes| {
            let route = routes.get_route(Some(&self.key))?;
            let is_owner = |node: &Arc<Node>| route.is_owner(node);
            // The standby and all configured nodes can be isolated together with an owner that answers pings.
            let is_random = !prefers_standby
                || route.standby.is_none()
                || (silent_owner.is_none() && rand::random_ratio(1, 4));
            let random_node = is_random.then(|| routes.find_random_node(is_owner)).flatten();
            random_node.or_else(|| routes.find_usable_node(Some(route), is_owner))
        };
        self.start_lookup(select_node, silent_owner);
    }

    /// Looks the entity up on the owner of `route`, and if that does not respond, on another node that probes it.
    pub(crate) fn test_path_if_due(&self, route: &Route, now: Instant, is_call_slow: bool) {
        let Some(owner) = &route.owner else { return };
        let create_probe = || {
            let path = (owner.is_usable() || owner.is_silent()).then(|| format!("{}/location", self.path))?;
            Request::new(Method::GET, path, &Idempotency::ReadOnly).ok().map(Arc::new)
        };
        if let Some(probe) = owner.path.try_start_test(now, is_call_slow, create_probe) {
            let ask_other_node = self.clone().probe_through_other_node(owner.clone(), route.standby.clone());
            tokio::spawn(owner.clone().test_path(probe, ask_other_node));
        }
    }

    /// Returns whether `owner` has answered another node.
    async fn probe_through_other_node(self, owner: Arc<Node>, standby: Option<Arc<Node>>) -> bool {
        // The standby may be as unreachable as the owner.
        let node = standby
            .filter(|standby| standby.is_usable() && rand::random_ratio(3, 4))
            .or_else(|| self.client.shared.routes.read().find_random_node(|node| Arc::ptr_eq(node, &owner)));
        let Some(node) = node else { return false };
        let path = format!("{}/location?probe_owner=true", self.path);
        let location = fetch_location(&node, path, Instant::now() + LOOKUP_TIMEOUT).await;
        location.is_some_and(|location| parse_url(&location.url).is_ok_and(|url| url == owner.url))
    }

    fn start_lookup(
        &self,
        select_node: impl FnOnce(&Routes) -> Option<Arc<Node>>,
        former_owner: Option<&Node>,
    ) {
        let (now, routes) = (Instant::now(), &self.client.shared.routes);
        let is_due =
            |routes: &Routes| routes.get_route(Some(&self.key)).is_none_or(|route| route.is_lookup_due(now));
        if !is_due(&routes.read()) {
            return;
        }
        let mut routes = routes.write();
        if !is_due(&routes) {
            return;
        }
        let node = select_node(&routes);
        let route = routes.get_table_mut(&self.key).get_route_mut(self.key.hash);
        (route.next_lookup_time, route.lookup_node) = (Some(now + LOOKUP_TIMEOUT), node.clone());
        if let Some(node) = node {
            let query = former_owner
                .map(|owner| format!("?former_owner={}", encode_text(&format_url(&owner.url, ""))));
            let path = format!("{}/location{}", self.path, query.unwrap_or_default());
            tokio::spawn(self.clone().look_up_route(node, path, now));
        }
    }

    async fn look_up_route(self, node: Arc<Node>, path: String, start_time: Instant) {
        let location = fetch_location(&node, path, start_time + LOOKUP_TIMEOUT).await;
        let (shared, next_lookup_time) = (&self.client.shared, Some(start_time + MIN_LOOKUP_INTERVAL));
        let mut routes = shared.routes.write();
        let route = routes.get_table_mut(&self.key).get_route_mut(self.key.hash);
        if route.lookup_node.take_if(|lookup_node| Arc::ptr_eq(lookup_node, &node)).is_some() {
            route.next_lookup_time = next_lookup_time;
        }
        let Some(location) = location else { return };
        let Some((first_hash, last_hash)) = location.parse_hash_range() else { return };
        let Some(owner) = routes.register_node(&location.url) else { return };
        let standby = location.standby_url.and_then(|url| routes.register_node(&url));
        let table = routes.get_table_mut(&self.key);
        let former_route =
            Some(table.get_route(self.key.hash)).filter(|route| !route.is_owner(&owner)).cloned();
        let route = Route {
            first_hash,
            owner: Some(owner),
            standby,
            epoch: location.epoch,
            next_lookup_time,
            lookup_node: None,
        };
        table.insert_route(route, last_hash);
        drop(routes);
        if let Some(former_route) = former_route {
            former_route.owner.inspect(|owner| owner.changes.notify_waiters());
            shared.network.changes.notify_waiters();
        }
    }
}
