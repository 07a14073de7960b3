"""The bound on an asynchronous client's attempts in flight."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager

from ._errors import PindbError

# An older attempt no longer counts, so that slow calls or a stalled node cannot block all other requests.
_MAX_PERMIT_AGE_SECONDS = 1


@asynccontextmanager
async def hold_permit(permits: asyncio.Semaphore, timeout_seconds: float) -> AsyncIterator[None]:
    """Each attempt needs a connection, and the cost of httpx's pool is quadratic in their number."""
    try:
        await asyncio.wait_for(permits.acquire(), timeout_seconds if permits.locked() else None)
    except asyncio.TimeoutError:
        message = "the request timed out in the client's queue, behind max_concurrent_attempts others"
        raise PindbError("overloaded", "client_overloaded", message, "not_applied") from None
    with ExitStack() as permit:
        permit.callback(permits.release)
        permit.callback(asyncio.get_running_loop().call_later(_MAX_PERMIT_AGE_SECONDS, permit.close).cancel)
        yield
