"""Loads the routes of placement groups, and repairs single routes. Both run in the background."""

import json
import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any
from urllib.parse import quote

from ._errors import PindbError
from ._exchange import Attempt, Reply
from ._network import Network
from ._node import Node
from ._requests import CLUSTER_TARGET, READ_ONLY, Request, RequestOptions, Target
from ._routes import Route, Routes, RouteTable, normalize_url

_LOAD_OPTIONS = RequestOptions(is_read_only=True, timeout_seconds=5)
_LOOKUP_TIMEOUT_SECONDS = 1
_MIN_LOOKUP_INTERVAL_SECONDS = 0.2
# A body that pindb did not write, such as a proxy's, leaves the routes unchanged.
_DECODING_ERRORS = (AttributeError, LookupError, TypeError, ValueError)

# Receives the body of a successful response, or a request's final error.
CompletionHandler = Callable[[bytes | PindbError], None]


def _create_lookup(target: Target, query: str = "") -> Request[Any]:
    # With the cluster as its target, the lookup does not wait behind the entity's backlog.
    suffix = target.path.removeprefix(f"{CLUSTER_TARGET.path}/") + f"/location{query}"
    return Request(CLUSTER_TARGET, suffix, None, READ_ONLY, dict)


class RouteDiscovery:
    def __init__(
        self,
        network: Network,
        routes: Routes,
        start_delivery: Callable[[Request[Any], CompletionHandler], object],
    ) -> None:
        self._network = network
        self._routes = routes
        self._start_delivery = start_delivery

    def refresh_table(self, site: str | None, now: float) -> RouteTable:
        """Return the table of ``site``, and start a load if one is due."""
        table = self._routes.get_table(site)
        if now >= table.next_load_time:
            table.postpone_load()
            suffix = "routes" if site is None else f"routes?site={quote(site, safe='')}"
            request = Request(CLUSTER_TARGET, suffix, None, _LOAD_OPTIONS, dict)
            self._start_delivery(request, partial(self._finish_load, table))
        return table

    def check_route(self, table: RouteTable, target: Target, node: Node, owner_url: str | None) -> None:
        """Repair the route of ``target`` if a reply from ``node`` contradicts it."""
        route = table.get_route(target.hash)
        if route.owner is None:
            is_confirmed = False
        elif owner_url:
            is_confirmed = route.owner.url == normalize_url(owner_url)
        else:
            # Behind a load balancer even the owner's responses come from another URL than the route's.
            is_behind_proxy = not route.owner.is_configured and self._network.direct_access == "failing"
            is_confirmed = route.owner is node or is_behind_proxy
        if not is_confirmed and route.is_lookup_due:
            self._start_lookup(table, route, target, node)

    def look_for_successor(
        self, table: RouteTable, target: Target, silent_owner: Node | None, *, prefers_standby: bool
    ) -> None:
        """Ask another node whether ``target`` has a new owner. With ``silent_owner``, it waits for one."""
        route = table.get_route(target.hash)
        if route.is_lookup_due:
            # The standby and all configured nodes can be isolated together with an owner that answers pings.
            is_random = (
                not prefers_standby or route.standby is None or (not silent_owner and random.random() < 0.25)
            )
            node = self._routes.find_random_node([route.owner]) if is_random else None
            if node := node or self._routes.find_usable_node(route, [route.owner]):
                self._start_lookup(table, route, target, node, silent_owner)

    def test_path(self, owner: Node, standby: Node | None, target: Target) -> None:
        """Look ``target`` up on ``owner``, and if that does not respond, on another node that probes it."""

        def ask_other_node(confirm_owner: Callable[[], None]) -> None:
            def handle_result(_attempt: Attempt, result: Reply | PindbError) -> None:
                if isinstance(result, Reply) and result.status == 200:
                    with suppress(*_DECODING_ERRORS):
                        if normalize_url(json.loads(result.body)["url"]) == owner.url:
                            confirm_owner()

            # The standby may be as unreachable as the owner.
            prefers_standby = standby and standby.is_usable and random.random() < 0.75
            if node := standby if prefers_standby else self._routes.find_random_node([owner]):
                self._send_lookup(node, _create_lookup(target, "?probe_owner=true"), handle_result)

        owner.path.start_test(_create_lookup(target), ask_other_node)

    def _send_lookup(
        self, node: Node, request: Request[Any], handle_result: Callable[[Attempt, Reply | PindbError], None]
    ) -> None:
        attempt = Attempt(node, request, time.monotonic() + _LOOKUP_TIMEOUT_SECONDS, handle_result)
        self._network.loop.call_later(_LOOKUP_TIMEOUT_SECONDS, attempt.cancel)

    def _finish_load(self, table: RouteTable, result: bytes | PindbError) -> None:
        if isinstance(result, bytes):
            with suppress(*_DECODING_ERRORS):
                body = json.loads(result)
                nodes = dict(enumerate(map(self._routes.register_node, body["urls"])))
                routes = [
                    Route(int(first_hash, 16), nodes.get(owner_index), nodes.get(standby_index))
                    for first_hash, owner_index, standby_index in body["partitions"]
                ]
                table.set_site_hosts(
                    [host for index in body.get("site_hosts", []) if (host := nodes.get(index))]
                )
                if routes and routes[0].first_hash == 0:
                    table.replace_routes(routes)
        table.is_initialized = True
        table.postpone_load()
        self._routes.remove_unused_nodes()
        self._network.notify_change()

    def _start_lookup(
        self, table: RouteTable, route: Route, target: Target, node: Node, former_owner: Node | None = None
    ) -> None:
        def handle_result(_attempt: Attempt, result: Reply | PindbError) -> None:
            if route.lookup_node is node:
                route.lookup_node, route.next_lookup_time = None, start_time + _MIN_LOOKUP_INTERVAL_SECONDS
            if isinstance(result, Reply) and result.status == 200:
                with suppress(*_DECODING_ERRORS):
                    self._apply_location(table, route, json.loads(result.body))

        start_time = time.monotonic()
        route.next_lookup_time, route.lookup_node = start_time + _LOOKUP_TIMEOUT_SECONDS, node
        query = f"?former_owner={quote(former_owner.url, safe='')}" if former_owner else ""
        self._send_lookup(node, _create_lookup(target, query), handle_result)

    def _apply_location(self, table: RouteTable, previous_route: Route, location: Any) -> None:
        _, first_hash, last_hash = location["partition"].rsplit("-", 2)
        if owner := self._routes.register_node(location["url"]):
            standby = self._routes.register_node(location.get("standby_url") or "")
            route = Route(
                int(first_hash, 16), owner, standby, location["epoch"], previous_route.next_lookup_time
            )
            table.insert_route(route, int(last_hash, 16))
            if owner is not previous_route.owner:
                self._network.notify_change()
