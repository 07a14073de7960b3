# A paused node answered 500 after a conversion

- **Found by:** a model that tested the conversion and had not written it.
- **Symptom:** Before it exited, it answered a request for the change feed with `internal`.
- **Cause:** A fence is an `Invalid` error, which the API took for a fault of its own.
- **Fix:** It is 503 `unavailable`, so a client tries another node.
- **Test:** `a_fence_is_reported_as_unavailable` in crates/api.
