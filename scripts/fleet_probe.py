"""Holds seats beside the load of scripts/fleet-benchmark, and records the phases that each owner reports."""

import contextlib
import http.client
import json
import math
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from typing import Any

FLIGHTS_PER_SECOND, SEAT_COUNT, THREAD_COUNT, TIMEOUT_SECONDS = 8, 180, 32, 30
SERVER_PHASES = ["queue", "restore", "code", "gate", "total"]


class Probe:
    """Each flight gets two holds in a row: one after it was idle since before the seeding, and one that finds it cached."""

    def __init__(self, url: str, token: str, name_prefix: str, duration_seconds: int) -> None:
        self.url, self.token = url, token
        self.flights = [f"probe-{name_prefix}-{index}" for index in range(FLIGHTS_PER_SECOND * duration_seconds)]
        self.records: list[dict[str, Any]] = []

    def connect(self, url: str) -> contextlib.closing[http.client.HTTPConnection]:
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=TIMEOUT_SECONDS)
        connection.connect()
        return contextlib.closing(connection)

    def send_request(
        self, connection: http.client.HTTPConnection, flight: str, path: str, arguments: list[object] | None = None
    ) -> tuple[Any, str]:
        """Returns the response's body and its Server-Timing header."""
        headers = {"Authorization": f"Bearer {self.token}", "Pindb-Timing": "true"}
        body = None if arguments is None else json.dumps(arguments).encode()
        if arguments is not None:
            headers["Idempotency-Key"] = f"{path}-{arguments[0]}"
        connection.request("POST" if body else "GET", f"/v1/entities/Flight/{flight}/{path}", body, headers)
        response = connection.getresponse()
        content = response.read()
        if response.status != http.HTTPStatus.OK:
            raise OSError(f"{path} of {flight} returned {response.status}: {content[:200]!r}")
        return json.loads(content), response.getheader("Server-Timing", "")

    def create_flight(self, flight: str) -> None:
        # The holds of a flight that was not created are recorded as failures.
        with contextlib.suppress(OSError, http.client.HTTPException), self.connect(self.url) as connection:
            self.send_request(connection, flight, "call/addSeats", [SEAT_COUNT])

    def create_flights(self) -> None:
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(self.create_flight, self.flights))

    def hold_seats(self, flight: str, second: int) -> None:
        try:
            with self.connect(self.url) as connection:
                location, _ = self.send_request(connection, flight, "location")
            with self.connect(location["url"]) as connection:
                for seat in (1, 2):
                    start_time = time.monotonic()
                    body, timing = self.send_request(connection, flight, "call/holdSeat", [seat, f"h{seat}", "Ada"])
                    client_ms = round(1000 * (time.monotonic() - start_time), 2)
                    if not body["result"]["held"]:
                        raise OSError(f"seat {seat} of {flight} was not held: {body}")
                    phases = dict(part.split(";dur=") for part in timing.split(", "))
                    record = {phase: round(float(phases.get(phase, 0)), 2) for phase in SERVER_PHASES}
                    self.records.append({"second": second, "is_first": seat == 1, "client": client_ms, **record})
        except (OSError, http.client.HTTPException) as error:
            self.records.append({"second": second, "client": math.inf, "error": str(error)})

    def run(self, start_unix_time: float) -> None:
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            for index, flight in enumerate(self.flights):
                time.sleep(max(0, start_unix_time + index / FLIGHTS_PER_SECOND - time.time()))
                executor.submit(self.hold_seats, flight, index // FLIGHTS_PER_SECOND)
