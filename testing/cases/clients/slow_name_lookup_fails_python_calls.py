"""A client must reach a cluster whose names resolve slowly, as they do while the first nameserver is down.

Input: a mock of `socket.getaddrinfo` resolves `localhost` after 5 s, the default timeout of a nameserver. A Python
client makes one call with a timeout of 20 s. In the control, the mock answers at once.
Expected: the call succeeds.
Got: it fails at its timeout.
Cause: each connection attempt resolves the name inside its connect timeout, and discards the later answer.
"""

import socket
import sys
import time
from typing import Any
from unittest import mock

from harness import Cluster, Verdict, require_condition, run_case, start_cluster


def call_with_lookup_delay(cluster: Cluster, delay_s: float) -> Exception | None:
    """Return the call's error, if any."""
    sys.path.insert(0, "clients/python/src")
    from pindb import Client, PindbError

    get_addresses = socket.getaddrinfo

    def resolve_name(_host: str, *arguments: Any, **options: Any) -> Any:
        time.sleep(delay_s)
        return get_addresses("127.0.0.1", *arguments, **options)

    url = cluster.nodes["node-1"]["url"].replace("127.0.0.1", "localhost")
    with (
        mock.patch("socket.getaddrinfo", resolve_name),
        Client([url], cluster.description["token"], timeout_seconds=20) as client,
    ):
        try:
            client.get_entity("Ledger", "a").call("appendValue", 1)
        except PindbError as error:
            return error
    return None


def check_case() -> Verdict:
    with start_cluster() as cluster:
        control_error = call_with_lookup_delay(cluster, 0)
        require_condition(control_error is None, f"the control raised {control_error!r}")
        error = call_with_lookup_delay(cluster, 5)
    return Verdict(error is None, f"with lookups of 5 s, the call raised {error!r}")


if __name__ == "__main__":
    run_case(check_case)
