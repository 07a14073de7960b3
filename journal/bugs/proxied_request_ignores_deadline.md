# A proxied request outlasted its deadline

- **Found by:** a model that tested the HTTP API and had not written it.
- **Symptom:** With a paused owner that could not be replaced, an export or a cancellable query got no response.
- **Cause:** The proxy waited for a reply or a new owner, without a timer.
- **Fix:** Past the deadline it probes the owner, and answers 504 if that is silent for 1 s. A plain timer was rejected, because a
  live owner can need longer to prepare a large export.
- **Test:** `requests_end_by_their_deadline_while_the_object_store_and_the_owner_are_silent`; the case
  `proxied_request_ignores_deadline`.
