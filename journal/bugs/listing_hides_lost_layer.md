# A listing answered `no_owner` for a lost dormant layer

- **Found by:** a model that tested damaged layers.
- **Symptom:** 503 `no_owner`, which clients retry and which sends an operator to the nodes, although every partition had an owner.
- **Cause:** A host omitted a partition that it could not read, and only logged why.
- **Fix:** Its reply has the damage, and an incomplete listing returns that as `internal` with the reason `damaged_data`.
- **Test:** `a_listing_names_a_lost_layer_until_it_is_put_back`.
