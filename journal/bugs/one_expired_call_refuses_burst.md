# One expired call made a burst an overload

- **Found by:** a model that tested the system and had not written it.
- **Symptom:** One call that timed out got 256 of a burst of 300 refused.
- **Cause:** Any expired request began an overload for all requests of its handler, whatever their timeouts. A short timeout also shortened the windows in which growth is measured, for all requests.
- **Fix:** It takes five expired requests, and applies only to requests with at most twice their timeout. Growth must have lasted as long as each request's own timeout demands.
- **Test:** `expired_requests_with_short_timeouts_do_not_refuse_a_burst`, `windows_of_a_short_timeout_do_not_refuse_a_burst_that_is_still_arriving`.
