"""Estimates how long the unanswered request bodies of a client need on the link that they share."""

from collections import Counter

from ._connection import Connection

# Bodies up to this size do not count as uploads.
MAX_SMALL_BODY_BYTES = 4 * 1024
# Buffers hide an upload's progress and delay the pings behind it, so an upload gets its time at this rate.
MIN_UPLOAD_BYTES_PER_SECOND = 32 * 1024
_MAX_QUEUE_DELAY_SECONDS = 3
_QUEUE_DELAY_SECONDS_PER_CONNECTION = 1


class Uploads:
    def __init__(self) -> None:
        self._pending_bytes = 0
        self._upload_counts: Counter[Connection] = Counter()
        self._seconds_per_byte = 1 / MIN_UPLOAD_BYTES_PER_SECOND

    def add_upload(self, connection: Connection, body_bytes: int) -> None:
        """Call this before the body is written."""
        if connection not in self._upload_counts:
            connection.send_upload_ping()
        self._pending_bytes += body_bytes
        self._upload_counts[connection] += 1

    def remove_upload(self, connection: Connection, body_bytes: int) -> None:
        self._pending_bytes -= body_bytes
        # The operator also removes a count of 0.
        self._upload_counts -= Counter([connection])

    def estimate_silence_seconds(self) -> float:
        """Return the longest delay of a ping that no upload of its own connection precedes."""
        return _MAX_QUEUE_DELAY_SECONDS + _QUEUE_DELAY_SECONDS_PER_CONNECTION * len(self._upload_counts)

    def record_success(self, body_bytes: int, latency_seconds: float) -> None:
        """The estimate uses half of the rate that the latest successful upload has proved."""
        self._seconds_per_byte = min(2 * latency_seconds / body_bytes, 1 / MIN_UPLOAD_BYTES_PER_SECOND)

    def estimate_seconds(self) -> float:
        return self._pending_bytes * self._seconds_per_byte
