# `/metrics` was refused while the request share was full

- **Found by:** a model that tested batches and had not written them.
- **Symptom:** Beside one slow reader of a batch, a scraper with a token got no metrics for over 10 s.
- **Cause:** A `GET` with a valid token counts against the request share, and its response is replaced by a 429 if it does not fit. Without a token the same request succeeded.
- **Fix:** The token of `/metrics` is ignored, so it uses the anonymous budget. The health checks fit into what each connection is guaranteed.
- **Test:** `metrics_are_served_to_a_caller_with_a_token_while_the_request_share_is_full` in tests/end_to_end/memory_budget.rs.
