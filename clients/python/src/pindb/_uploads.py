"""Estimates how long the unanswered request bodies of a client need on the link that they share."""

# Bodies up to this size do not count as uploads.
MAX_SMALL_BODY_BYTES = 4 * 1024
# Buffers hide an upload's progress and delay the pings behind it, so an upload gets its time at this rate.
MIN_UPLOAD_BYTES_PER_SECOND = 32 * 1024


class Uploads:
    def __init__(self) -> None:
        self.pending_bytes = 0
        self._seconds_per_byte = 1 / MIN_UPLOAD_BYTES_PER_SECOND

    def record_success(self, body_bytes: int, latency_seconds: float) -> None:
        """The estimate uses half of the rate that the latest successful upload has proved."""
        self._seconds_per_byte = min(2 * latency_seconds / body_bytes, 1 / MIN_UPLOAD_BYTES_PER_SECOND)

    def estimate_seconds(self) -> float:
        return self.pending_bytes * self._seconds_per_byte
