"""The background event loop of a blocking client.

Under gevent all threads are greenlets of one native thread, which can run only one event loop. Clients then
share that loop, and its greenlet survives a fork.
"""

import asyncio
import os
import selectors
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

# For each running loop, the coroutines of clients for which it has not yet waited.
_futures_by_loop: dict[asyncio.AbstractEventLoop, list[Future[None]]] = {}
_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def get_process_key() -> tuple[int, int]:
    """A descendant can get a dead ancestor's process id, and a fork in C code runs no handlers."""
    return os.getpid(), _fork_count


class _ResolverExecutor(ThreadPoolExecutor):
    """Runs host name lookups. The base class refuses work once the main thread has returned."""

    def submit(self, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Future[Any]:
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()

        def run_function() -> None:
            try:
                future.set_result(function(*arguments, **keywords))
            except Exception as error:
                future.set_exception(error)

        try:
            threading.Thread(target=run_function, name="pindb-resolver", daemon=True).start()
        except RuntimeError:
            # Python 3.12 and later start no thread during the interpreter's shutdown.
            run_function()
        return future


def _create_fork_safe_selector() -> selectors.BaseSelector:
    """Return a selector that never returns in a forked child, which must not use its parent's sockets."""
    process_key = get_process_key()

    def sleep_if_forked() -> None:
        while get_process_key() != process_key:
            time.sleep(3600)

    # gevent can replace the base class after this module has been imported.
    class ForkSafeSelector(selectors.DefaultSelector):
        def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
            sleep_if_forked()
            try:
                return super().select(timeout)
            finally:
                sleep_if_forked()

    return ForkSafeSelector()


def uses_gevent_threads() -> bool:
    return "gevent.monkey" in sys.modules and bool(
        sys.modules["gevent.monkey"].is_module_patched("threading")
    )


def create_loop() -> asyncio.AbstractEventLoop:
    selector = _create_fork_safe_selector() if uses_gevent_threads() else None
    loop = asyncio.SelectorEventLoop(selector) if selector else asyncio.new_event_loop()
    loop.set_default_executor(_ResolverExecutor())
    return loop


def run_on_thread_loop(coroutine: Coroutine[None, None, None], new_loop: asyncio.AbstractEventLoop) -> None:
    """Schedule ``coroutine`` on this native thread's loop, or else run ``new_loop`` until it is unused."""
    with suppress(RuntimeError, KeyError):
        loop = asyncio.get_running_loop()
        _futures_by_loop[loop].append(asyncio.run_coroutine_threadsafe(coroutine, loop))
        new_loop.close()
        return
    with closing(coroutine), closing(new_loop) as loop:
        futures = _futures_by_loop[loop] = [asyncio.run_coroutine_threadsafe(coroutine, loop)]
        try:
            while futures:
                with closing(asyncio.wait([asyncio.wrap_future(futures.pop(), loop=loop)])) as completion:
                    loop.run_until_complete(completion)
                if not futures:
                    loop.run_until_complete(loop.shutdown_asyncgens())
        finally:
            del _futures_by_loop[loop]
