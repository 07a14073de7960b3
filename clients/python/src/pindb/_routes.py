"""Chooses the node for each attempt. Any node forwards to the owner, so a stale route costs one hop."""

import random
import time
from bisect import bisect_right
from collections.abc import Container, Iterator
from dataclasses import dataclass, replace
from functools import lru_cache
from operator import attrgetter

import httpx

from ._network import Network
from ._node import Node

# Past this many tables, those of sites that do not exist are dropped.
_MAX_TABLE_COUNT = 1024
_get_first_hash = attrgetter("first_hash")


@lru_cache(4096)
def normalize_url(text: str) -> str | None:
    """Return the same text for all spellings of a base URL, or None if it is not an HTTP URL."""
    try:
        url = httpx.URL(text)
    except httpx.InvalidURL:
        return None
    return str(url).rstrip("/") if url.scheme in ("http", "https") and url.host else None


def _rotate_randomly(nodes: list[Node]) -> list[Node]:
    start_index = random.randrange(len(nodes))
    return nodes[start_index:] + nodes[:start_index]


@dataclass(slots=True)
class Route:
    """The route of a hash range that ends where the next one starts."""

    first_hash: int = 0
    owner: Node | None = None
    standby: Node | None = None
    # The owner's epoch if a lookup has reported it.
    epoch: int = 0
    next_lookup_time: float = 0
    # The node that a running lookup asks. If it becomes unusable, next_lookup_time does not apply.
    lookup_node: Node | None = None

    @property
    def is_lookup_due(self) -> bool:
        is_abandoned = self.lookup_node is not None and not self.lookup_node.is_usable
        return is_abandoned or time.monotonic() >= self.next_lookup_time


NO_ROUTE = Route()


class RouteTable:
    """The routes of one placement group, in hash order. The first starts at 0."""

    def __init__(self) -> None:
        self.routes = [Route()]
        # One for each host in the client's site, which is the route's owner. The next host is its standby.
        self.site_routes: list[Route] = []
        self.next_load_time = 0.0
        # Whether a load has ended, with or without success.
        self.is_initialized = False

    def get_route(self, entity_hash: int) -> Route:
        return self.routes[self._find_index(entity_hash)]

    def get_site_route(self, entity_hash: int) -> Route:
        """A stale read goes to the owner if that is in the client's site, or else to the site's replica."""
        route = self.get_route(entity_hash)
        if not self.site_routes or any(site_route.owner is route.owner for site_route in self.site_routes):
            return route
        return self.site_routes[entity_hash % len(self.site_routes)]

    def set_site_hosts(self, hosts: list[Node]) -> None:
        self.site_routes = [
            Route(0, host, hosts[(index + 1) % len(hosts)]) for index, host in enumerate(hosts)
        ]

    def postpone_load(self) -> None:
        """The interval grows with the table, so that a client reads at most about 3 KB of routes a second."""
        self.next_load_time = time.monotonic() + max(10, 0.01 * len(self.routes))

    def replace_routes(self, routes: list[Route]) -> None:
        """A route without an owner keeps its nodes, since the table may come from an isolated node."""
        for route in routes:
            if route.owner is None:
                previous = self.get_route(route.first_hash)
                route.owner, route.standby = previous.owner, route.standby or previous.standby
        self.routes = routes

    def insert_route(self, route: Route, last_hash: int) -> None:
        """Replace the hashes from ``route.first_hash`` to ``last_hash``, unless they have a later epoch."""
        start, end = self._find_index(route.first_hash), self._find_index(last_hash) + 1
        first, last = self.routes[start], self.routes[end - 1]
        if last_hash < route.first_hash or route.epoch < first.epoch:
            return
        replacements = [route]
        if first.first_hash < route.first_hash:
            replacements.insert(0, replace(first, next_lookup_time=0))
        if last_hash + 1 < (self.routes[end].first_hash if end < len(self.routes) else 2**64):
            replacements.append(replace(last, first_hash=last_hash + 1, next_lookup_time=0))
        self.routes[start:end] = replacements

    def _find_index(self, entity_hash: int) -> int:
        return bisect_right(self.routes, entity_hash, key=_get_first_hash) - 1


class Routes:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._nodes = {url: Node(url, network) for url in network.config.urls}
        self._configured_nodes = list(self._nodes.values())
        self._requires_tls = all(url.startswith("https:") for url in self._nodes)
        self._tables: dict[str | None, RouteTable] = {}

    def register_node(self, text: str) -> Node | None:
        """Return the node with a URL from the server, unless that is invalid or would downgrade from TLS."""
        url = normalize_url(text)
        if not url or (self._requires_tls and not url.startswith("https:")):
            return None
        if url not in self._nodes:
            self._nodes[url] = Node(url, self._network)
        self._nodes[url].is_advertised = True
        return self._nodes[url]

    def remove_unused_nodes(self) -> None:
        """Forget the nodes that no route refers to. Their connections close when they are idle."""
        routes = (route for table in self._tables.values() for route in table.routes + table.site_routes)
        routed_nodes = [node for route in routes for node in (route.owner, route.standby) if node]
        self._nodes = {node.url: node for node in routed_nodes + self._configured_nodes}

    def get_table(self, site: str | None) -> RouteTable:
        if site not in self._tables:
            if len(self._tables) >= _MAX_TABLE_COUNT:
                for key, table in list(self._tables.items()):
                    if table.is_initialized and not any(route.owner for route in table.routes):
                        del self._tables[key]
            self._tables[site] = RouteTable()
        return self._tables[site]

    def find_usable_node(self, route: Route, excluded_nodes: Container[Node | None] = ()) -> Node | None:
        """Return the first usable node of: the owner, the standby, a configured node, and any other.

        It reconnects in the background to the unusable nodes that it would have preferred.
        """
        for node in self._iterate_preferred_nodes(route):
            if not node.is_usable:
                node.reconnect_if_due()
            elif node not in excluded_nodes:
                return node
        return self.find_random_node(excluded_nodes)

    def find_random_node(self, excluded_nodes: Container[Node | None]) -> Node | None:
        """Return any usable node, unless only the configured ones are reachable."""
        if self._network.direct_access == "failing":
            return None
        nodes = _rotate_randomly(list(self._nodes.values()))
        return next((node for node in nodes if node.is_usable and node not in excluded_nodes), None)

    def select_fallback_node(self) -> Node:
        """Return the configured node that failed longest ago."""
        return min(self._configured_nodes, key=attrgetter("failure_time"))

    def _iterate_preferred_nodes(self, route: Route) -> Iterator[Node]:
        if route.owner:
            yield route.owner
        if route.standby:
            yield route.standby
        yield from _rotate_randomly(self._configured_nodes)
