"""Runs the event loop of a blocking client, so that its threads share connections."""

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress
from queue import SimpleQueue
from typing import Any

from ._delivery import Transport
from ._errors import CLIENT_CLOSED_MESSAGE, PindbError
from ._network import Config
from ._requests import Request

_ResultHandler = Callable[[bytes | Exception], None]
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


class TransportThread:
    def __init__(self, config: Config) -> None:
        self._process_key = get_process_key()
        self._loop = asyncio.new_event_loop()
        self._loop.set_default_executor(_ResolverExecutor())
        self._stop_event = asyncio.Event()
        # Guards the next two attributes. It is reentrant because a finalizer can run at any time.
        self._lock = threading.RLock()
        self._submissions: list[tuple[Request[Any], _ResultHandler]] = []
        # Why no further request is accepted.
        self._stop_message: str | None = None
        self._loop.call_soon(self._create_transport, config)
        self._thread = threading.Thread(target=self._run_loop, name="pindb-client", daemon=True)
        self._thread.start()

    def deliver_request(self, request: Request[Any]) -> bytes | PindbError:
        results: SimpleQueue[bytes | Exception] = SimpleQueue()
        try:
            with self._lock:
                if self._stop_message:
                    raise RuntimeError(self._stop_message)
                is_first = not self._submissions
                self._submissions.append((request, results.put))
            # One wakeup of the event loop serves all the requests that arrive before it runs. It releases
            # the GIL, so under the lock it would make all other threads queue.
            if is_first:
                self._schedule_callback(self._start_deliveries)
            result = results.get()
            if isinstance(result, bytes | PindbError):
                return result
            raise result
        except BaseException:
            self._schedule_callback(lambda: self._cancel_delivery(request))
            raise

    def request_stop(self) -> None:
        """Fail the unfinished requests and close the connections, without waiting for that."""
        # A forked child has neither the thread nor the ownership of the connections.
        if get_process_key() == self._process_key:
            with self._lock:
                if not self._stop_message:
                    self._stop_message = CLIENT_CLOSED_MESSAGE
                    self._loop.call_soon_threadsafe(self._stop_event.set)

    def close(self) -> None:
        self.request_stop()
        self._thread.join()

    def _create_transport(self, config: Config) -> None:
        self._transport = Transport(config)

    def _start_deliveries(self) -> None:
        with self._lock:
            submissions, self._submissions = self._submissions, []
        for request, handle_completion in submissions:
            try:
                self._transport.start_delivery(request, handle_completion)
            except Exception as error:
                handle_completion(error)

    def _cancel_delivery(self, request: Request[Any]) -> None:
        self._start_deliveries()
        self._transport.cancel_delivery(request)

    def _schedule_callback(self, callback: Callable[[], None]) -> None:
        # The loop may have closed, in which case it has completed every submitted request.
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(callback)

    async def _serve_until_stopped(self) -> None:
        await self._stop_event.wait()
        self._start_deliveries()
        await self._transport.aclose()
        await self._loop.shutdown_asyncgens()

    def _run_loop(self) -> None:
        with closing(self._serve_until_stopped()) as coroutine, closing(self._loop):
            try:
                self._loop.run_until_complete(coroutine)
            except RuntimeError as error:
                # Under gevent all threads are one native thread, which can run only one event loop.
                with self._lock:
                    self._stop_message = message = f"cannot run the client's event loop: {error}"
                    submissions, self._submissions = self._submissions, []
                for _, handle_completion in submissions:
                    handle_completion(RuntimeError(message))
