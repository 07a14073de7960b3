"""Runs the event loop of a blocking client, so that its threads share connections."""

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from queue import SimpleQueue
from typing import Any

from ._delivery import Transport
from ._errors import CLIENT_CLOSED_MESSAGE, PindbError
from ._network import Config
from ._requests import Request
from ._route_discovery import CompletionHandler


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
        self._process_id = os.getpid()
        self._loop = asyncio.new_event_loop()
        self._loop.set_default_executor(_ResolverExecutor())
        self._stop_event = asyncio.Event()
        # Guards the next two attributes. It is reentrant because a finalizer can run at any time.
        self._lock = threading.RLock()
        self._submissions: list[tuple[Request[Any], CompletionHandler]] = []
        self._is_closed = False
        self._loop.call_soon(self._create_transport, config)
        self._thread = threading.Thread(target=self._run_loop, name="pindb-client", daemon=True)
        self._thread.start()

    def deliver_request(self, request: Request[Any]) -> bytes | PindbError:
        results: SimpleQueue[bytes | PindbError] = SimpleQueue()
        try:
            with self._lock:
                if self._is_closed:
                    raise RuntimeError(CLIENT_CLOSED_MESSAGE)
                is_first = not self._submissions
                self._submissions.append((request, results.put))
            # One wakeup of the event loop serves all the requests that arrive before it runs. It releases
            # the GIL, so under the lock it would make all other threads queue.
            if is_first:
                self._schedule_callback(self._start_deliveries)
            return results.get()
        except BaseException:
            self._schedule_callback(lambda: self._cancel_delivery(request))
            raise

    def request_stop(self) -> None:
        """Fail the unfinished requests and close the connections, without waiting for that."""
        # A forked child has neither the thread nor the ownership of the connections.
        if os.getpid() == self._process_id:
            with self._lock:
                if not self._is_closed:
                    self._is_closed = True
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
            self._transport.start_delivery(request, handle_completion)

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
        self._loop.run_until_complete(self._serve_until_stopped())
        self._loop.close()
