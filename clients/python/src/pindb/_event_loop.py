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
    # The application's policy could select uvloop, whose thread pool crashes a forked child at its exit.
    loop = asyncio.SelectorEventLoop(selector)
    loop.set_default_executor(_ResolverExecutor())
    return loop


class _SharedLoop:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        # The coroutines of clients for which the loop has not yet waited.
        self._futures: list[Future[None]] = []
        self._client_count = 0
        # The stop events of clients whose coroutines have finished.
        self._pending_events: list[threading.Event] = []

    def add_client(self, coroutine: Coroutine[None, None, None], has_stopped: threading.Event) -> None:
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        self._futures.append(future)
        self._client_count += 1
        future.add_done_callback(lambda _: self._remove_client(has_stopped))
        self._set_pending_events()

    def run_until_unused(self) -> None:
        loop, futures = self._loop, self._futures
        _shared_loops[loop] = self
        try:
            while futures:
                with closing(asyncio.wait([asyncio.wrap_future(futures.pop(), loop=loop)])) as completion:
                    loop.run_until_complete(completion)
                if not futures:
                    loop.run_until_complete(loop.shutdown_asyncgens())
        finally:
            del _shared_loops[loop]
            self._set_pending_events()

    def _remove_client(self, has_stopped: threading.Event) -> None:
        self._client_count -= 1
        self._pending_events.append(has_stopped)
        if self._client_count:
            self._set_pending_events()

    def _set_pending_events(self) -> None:
        while self._pending_events:
            self._pending_events.pop().set()


_shared_loops: dict[asyncio.AbstractEventLoop, _SharedLoop] = {}


def run_on_thread_loop(
    coroutine: Coroutine[None, None, None], new_loop: asyncio.AbstractEventLoop, has_stopped: threading.Event
) -> None:
    """Schedule ``coroutine`` on this native thread's loop, or else run ``new_loop`` until it is unused.

    ``has_stopped`` is set once ``coroutine`` has finished and its loop has stopped or has another client.
    """
    with suppress(RuntimeError, KeyError):
        _shared_loops[asyncio.get_running_loop()].add_client(coroutine, has_stopped)
        new_loop.close()
        return
    with closing(coroutine), closing(new_loop):
        shared_loop = _SharedLoop(new_loop)
        shared_loop.add_client(coroutine, has_stopped)
        shared_loop.run_until_unused()
