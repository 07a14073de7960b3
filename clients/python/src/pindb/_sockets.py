"""Opens a TCP connection in two steps, so that a slow name lookup does not use up the connect timeout."""

import asyncio
import socket
from collections.abc import Sequence
from ipaddress import ip_address
from itertools import zip_longest
from typing import Any

from ._connection import LOOKUP_TIMEOUT_SECONDS, MAX_HANDSHAKE_STEP_SECONDS

# An address family, and a socket address of that family.
Address = tuple[int, tuple[Any, ...]]


async def resolve_host(host: str, port: int) -> list[Address]:
    """Return the addresses of ``host`` with alternating families, as RFC 8305 orders them."""
    try:
        return [(socket.AF_INET6 if ip_address(host).version == 6 else socket.AF_INET, (host, port))]
    except ValueError:
        lookup = asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    addresses_by_family: dict[int, list[Address]] = {}
    for family, *_, socket_address in await asyncio.wait_for(lookup, LOOKUP_TIMEOUT_SECONDS):
        addresses_by_family.setdefault(family, []).append((family, socket_address))
    return [address for group in zip_longest(*addresses_by_family.values()) for address in group if address]


async def connect_socket(addresses: Sequence[Address]) -> socket.socket:
    """Return the first socket that connects. An address is tried once the previous one fails or is slow."""
    sockets: list[socket.socket] = []

    async def connect_address(family: int, socket_address: tuple[Any, ...]) -> socket.socket | OSError:
        try:
            # asyncio sets TCP_NODELAY only on a socket that names its protocol.
            sockets.append(candidate := socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP))
            candidate.setblocking(False)
            await asyncio.get_running_loop().sock_connect(candidate, socket_address)
        except OSError as error:
            return error
        return candidate

    untried_addresses = list(addresses)
    tasks: set[asyncio.Task[socket.socket | OSError]] = set()
    errors: list[OSError] = []
    try:
        while untried_addresses or tasks:
            if untried_addresses:
                tasks.add(asyncio.create_task(connect_address(*untried_addresses.pop(0))))
            finished_tasks, tasks = await asyncio.wait(
                tasks, timeout=MAX_HANDSHAKE_STEP_SECONDS, return_when=asyncio.FIRST_COMPLETED
            )
            for task in finished_tasks:
                if not isinstance(result := task.result(), OSError):
                    sockets.remove(result)
                    return result
                errors.append(result)
        raise errors[0] if len(errors) == 1 else OSError(f"no address accepted a connection: {errors}")
    finally:
        for task in tasks:
            task.cancel()

        def close_sockets(_: object = None) -> None:
            for candidate in sockets:
                candidate.close()

        # A descriptor must not be reused while the event loop still watches it for a cancelled task.
        if tasks:
            asyncio.gather(*tasks, return_exceptions=True).add_done_callback(close_sockets)
        else:
            close_sockets()
