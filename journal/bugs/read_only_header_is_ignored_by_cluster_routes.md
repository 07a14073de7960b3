# Cluster routes ignore `Pindb-Read-Only`

- **Found by:** a model that tested the HTTP API and had not written it.
- **Symptom:** With the header, requests created and revoked tokens, set a secret and drained a node.
- **Cause:** Only the extractor of an entity's routes checked it.
- **Fix:** `Caller`, which every route uses, checks it.
- **Test:** `only_routes_that_cannot_write_accept_a_read_only_request`.
