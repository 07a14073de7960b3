//! The routes of one placement group, and when each may be refreshed.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::node::Node;

/// A table is reloaded at the longer of these intervals, so that a client reads at most about 3 KB of routes per second.
const MIN_RELOAD_INTERVAL: Duration = Duration::from_secs(10);
const RELOAD_INTERVAL_PER_PARTITION: Duration = Duration::from_millis(10);

/// The route of a hash range that ends where the next one starts.
#[derive(Clone, Default)]
pub(crate) struct Route {
    pub first_hash: u64,
    pub owner: Option<Arc<Node>>,
    pub standby: Option<Arc<Node>>,
    /// The owner's epoch if a lookup has reported it, and otherwise 0.
    pub epoch: u64,
    /// No lookup of this route starts earlier.
    pub next_lookup_time: Option<Instant>,
    /// The node that a running lookup asks. If it becomes unusable, `next_lookup_time` does not apply.
    pub lookup_node: Option<Arc<Node>>,
}

impl Route {
    pub fn is_owner(&self, node: &Arc<Node>) -> bool {
        self.owner.as_ref().is_some_and(|owner| Arc::ptr_eq(owner, node))
    }

    pub fn is_lookup_due(&self, now: Instant) -> bool {
        self.next_lookup_time.is_none_or(|time| time <= now)
            || self.lookup_node.as_ref().is_some_and(|node| !node.is_usable())
    }
}

pub(crate) struct RouteTable {
    /// In hash order. The first starts at 0.
    routes: Vec<Route>,
    /// One for each host in the client's site, which is the route's owner. The next host is its standby.
    site_routes: Vec<Route>,
    next_load_time: Option<Instant>,
    /// Whether a load has ended, with or without success.
    pub is_initialized: bool,
}

impl Default for RouteTable {
    fn default() -> Self {
        Self {
            routes: vec![Route::default()],
            site_routes: Vec::new(),
            next_load_time: None,
            is_initialized: false,
        }
    }
}

impl RouteTable {
    fn find_index(&self, hash: u64) -> usize {
        self.routes.partition_point(|route| route.first_hash <= hash) - 1
    }

    pub fn get_route(&self, hash: u64) -> &Route {
        &self.routes[self.find_index(hash)]
    }

    /// The route of a stale read: to the owner if that is in the client's site, and otherwise to the site's replica.
    pub fn get_site_route(&self, hash: u64) -> &Route {
        let route = self.get_route(hash);
        let is_in_site = |owner| self.site_routes.iter().any(|site_route| site_route.is_owner(owner));
        if self.site_routes.is_empty() || route.owner.as_ref().is_some_and(is_in_site) {
            return route;
        }
        &self.site_routes[(hash % self.site_routes.len() as u64) as usize]
    }

    pub fn set_site_hosts(&mut self, hosts: &[Arc<Node>]) {
        let create_route = |(index, host): (usize, &Arc<Node>)| Route {
            owner: Some(host.clone()),
            standby: Some(hosts[(index + 1) % hosts.len()].clone()),
            ..Route::default()
        };
        self.site_routes = hosts.iter().enumerate().map(create_route).collect();
    }

    pub fn get_route_mut(&mut self, hash: u64) -> &mut Route {
        let index = self.find_index(hash);
        &mut self.routes[index]
    }

    pub fn has_owners(&self) -> bool {
        self.routes.iter().any(|route| route.owner.is_some())
    }

    pub fn is_load_due(&self, now: Instant) -> bool {
        self.next_load_time.is_none_or(|time| time <= now)
    }

    pub fn postpone_load(&mut self) {
        let interval = MIN_RELOAD_INTERVAL.max(RELOAD_INTERVAL_PER_PARTITION * self.routes.len() as u32);
        self.next_load_time = Some(Instant::now() + interval);
    }

    /// Replaces all routes, unless `routes` is missing, empty or out of order.
    pub fn finish_load(&mut self, routes: Option<Vec<Route>>) {
        if let Some(mut routes) = routes
            && routes.first().is_some_and(|route| route.first_hash == 0)
            && routes.is_sorted_by_key(|route| route.first_hash)
        {
            // A route without an owner keeps its nodes, since the table may come from an isolated node.
            for route in routes.iter_mut().filter(|route| route.owner.is_none()) {
                let previous = self.get_route(route.first_hash);
                route.owner = previous.owner.clone();
                route.standby = route.standby.take().or_else(|| previous.standby.clone());
            }
            self.routes = routes;
        }
        self.is_initialized = true;
        self.postpone_load();
    }

    /// Replaces the hashes from `route.first_hash` to `last_hash`, unless their route has a later epoch.
    pub fn insert_route(&mut self, route: Route, last_hash: u64) {
        let (first_index, last_index) = (self.find_index(route.first_hash), self.find_index(last_hash));
        let [mut before, mut after] = [first_index, last_index].map(|index| self.routes[index].clone());
        if last_hash < route.first_hash || route.epoch < before.epoch {
            return;
        }
        let end_hash = self.routes.get(last_index + 1).map_or(u64::MAX, |next| next.first_hash - 1);
        (before.next_lookup_time, after.next_lookup_time) = (None, None);
        let before = (before.first_hash < route.first_hash).then_some(before);
        let after = (last_hash < end_hash).then(|| Route { first_hash: last_hash + 1, ..after });
        self.routes.splice(first_index..=last_index, [before, Some(route), after].into_iter().flatten());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_replaces_exactly_its_range_unless_it_is_stale() {
        let mut table = RouteTable::default();
        for (first_hash, last_hash, epoch) in
            [(10, 19, 1), (20, u64::MAX, 2), (12, 13, 3), (12, 13, 2), (0, 9, 4)]
        {
            table.insert_route(Route { first_hash, epoch, ..Route::default() }, last_hash);
        }
        let ranges: Vec<_> = table.routes.iter().map(|route| (route.first_hash, route.epoch)).collect();
        assert_eq!(ranges, [(0, 4), (10, 1), (12, 3), (14, 1), (20, 2)]);
    }
}
