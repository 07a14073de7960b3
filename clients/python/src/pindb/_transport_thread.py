"""Runs the event loop of a blocking client, so that its threads share connections."""

import asyncio
import queue
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from ._delivery import Transport
from ._errors import CLIENT_CLOSED_MESSAGE, PindbError
from ._event_loop import create_loop, get_process_key, run_on_thread_loop, uses_gevent_threads
from ._network import Config
from ._requests import Request

_ResultHandler = Callable[[bytes | Exception], None]


def _check_not_finalizing() -> None:
    if sys.is_finalizing():
        raise RuntimeError("the client's thread cannot run at interpreter shutdown; use atexit instead")


class TransportThread:
    def __init__(self, config: Config) -> None:
        _check_not_finalizing()
        self._process_key = get_process_key()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._has_started, self._has_stopped = threading.Event(), threading.Event()
        self._has_finished = False
        self._stop_event = asyncio.Event()
        # No lock guards these, since a signal handler or a finalizer can call the client at any point.
        self._submissions: deque[tuple[Request[Any], _ResultHandler]] = deque()
        # How often the loop has begun to take submissions, and the latest count with a scheduled wakeup.
        self._wakeup_count, self._scheduled_count = 0, -1
        # Why no further request is accepted.
        self._stop_message: str | None = None
        self._thread = threading.Thread(
            target=self._run_loop, args=[config, create_loop()], name="pindb-client", daemon=True
        )
        self._thread.start()
        self._has_started.wait()
        if self._stop_message:
            raise RuntimeError(self._stop_message)

    def deliver_request(self, request: Request[Any]) -> bytes | PindbError:
        _check_not_finalizing()
        if threading.current_thread() is self._thread:
            raise RuntimeError("a finalizer on the client's own thread cannot wait for a request")
        # gevent can replace SimpleQueue after this module has been imported.
        results: queue.SimpleQueue[bytes | Exception] = queue.SimpleQueue()
        try:
            self._submissions.append((request, results.put))
            # One wakeup of the event loop serves all the requests that arrive before it runs.
            if self._stop_message:
                self._fail_submissions()
            elif (wakeup_count := self._wakeup_count) != self._scheduled_count:
                self._schedule_callback(self._start_deliveries)
                self._scheduled_count = wakeup_count
            result = results.get()
            if isinstance(result, bytes | PindbError):
                return result
            raise result
        except BaseException:
            self._schedule_callback(lambda: self._cancel_delivery(request))
            raise

    def request_stop(self) -> None:
        """Fail the unfinished requests and close the connections, without waiting for that."""
        # A forked child has neither the thread nor the ownership of the connections. At interpreter
        # shutdown the thread has stopped.
        if not sys.is_finalizing() and get_process_key() == self._process_key:
            self._stop_message = self._stop_message or CLIENT_CLOSED_MESSAGE
            self._schedule_callback(self._stop_event.set)

    def close(self) -> None:
        if sys.is_finalizing():
            return
        self.request_stop()
        if uses_gevent_threads():
            # The thread goes on while other clients share its loop.
            self._has_stopped.wait()
        else:
            # A signal handler can interrupt another call, and neither `join` nor `wait` is reentrant.
            while not self._has_finished and threading.current_thread() is not self._thread:
                time.sleep(0.001)

    def _take_submissions(self) -> Iterator[tuple[Request[Any], _ResultHandler]]:
        with suppress(IndexError):
            for _ in range(len(self._submissions)):
                yield self._submissions.popleft()

    def _fail_submissions(self) -> None:
        for _, handle_completion in self._take_submissions():
            handle_completion(RuntimeError(self._stop_message))

    def _start_deliveries(self) -> None:
        self._wakeup_count += 1
        if self._stop_message:
            self._fail_submissions()
            return
        for request, handle_completion in self._take_submissions():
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
            if self._loop:
                self._loop.call_soon_threadsafe(callback)

    async def _serve_until_stopped(self, config: Config) -> None:
        self._loop = asyncio.get_running_loop()
        self._transport = Transport(config)
        self._has_started.set()
        await self._stop_event.wait()
        self._fail_submissions()
        await self._transport.aclose()

    def _run_loop(self, config: Config, new_loop: asyncio.AbstractEventLoop) -> None:
        try:
            run_on_thread_loop(self._serve_until_stopped(config), new_loop, self._has_stopped)
        except Exception as error:
            # Under gevent, for example, the application's own event loop can occupy the native thread.
            self._stop_message = f"cannot run the client's event loop: {error}"
            self._fail_submissions()
            self._has_started.set()
            self._has_stopped.set()
        finally:
            self._has_finished = True
