# A stopped node with a damaged registration could not be removed

- **Found by:** a model that tested placement and had not written it.
- **Symptom:** Every write waited for the archive, and `pindb node remove` failed.
- **Cause:** A removal changed the registration, and so had to read it. An unreadable one counts as a relay of another site.
- **Fix:** The removal replaces it, with the open logs that it finds under `logs/`. Until then writes still wait, since the node's site is unknown.
- **Test:** `damaged_manifests_of_nodes_are_reported_and_replaced`.
