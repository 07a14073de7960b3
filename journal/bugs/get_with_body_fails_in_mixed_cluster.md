# A GET request with a body failed during a rolling upgrade

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** The client got 500 if an upgraded node forwarded the request to an entity on version 0.5.0.
- **Cause:** The Worker now receives such a body, for which the `Request` constructor of 0.5.0 throws.
- **Fix:** Until the cluster's version is 5, `stub.fetch` omits the body of GET and HEAD, as the listener of 0.5.0 did.
- **Test:** `testing/upgrade/worker_upgrade.py`.
