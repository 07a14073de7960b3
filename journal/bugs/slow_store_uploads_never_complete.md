# Uploads to a slow object store never completed

- **Found by:** a model that tested faults of the object store and had not written that code.
- **Symptom:** At 0.7 MiB/s a host sent the same four segments again and again.
- **Cause:** Each body had 10 s plus 2 s per MiB, although concurrent bodies share the bandwidth.
- **Fix:** While the store answers a HEAD, a transfer may take the time of all pending bytes of its process. After a timeout the assumed bandwidth and the upload window are halved, down to 2 KiB/s. A download's timeout applies to each chunk. Doubling after every timeout was rejected, since uploads would resume minutes after a long outage.
- **Test:** `transfers_complete_at_any_bandwidth`, `a_long_outage_does_not_delay_the_uploads_after_it`; the case `slow_store_uploads_never_complete`.
