# Failures of the Worker raised no alert

- **Found by:** a model that tested monitoring and had not written it.
- **Symptom:** While every public request failed, no alert fired, and the console showed no requests, failures or latency.
- **Cause:** The public listener recorded only a metric that no rule reads.
- **Fix:** It also records `pindb_request_duration_seconds`, and its 429 and 5xx in `pindb_http_errors_total`.
- **Test:** `requests_and_failures_of_the_worker_reach_the_alerted_metrics`.
