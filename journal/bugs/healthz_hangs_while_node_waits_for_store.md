# `/healthz` did not answer while a node waited for the object store

- **Found by:** a model that tested membership and failovers and had not written that code.
- **Symptom:** The port accepted connections and answered nothing.
- **Cause:** The HTTP server started after every step that needs the object store.
- **Fix:** A start that takes over 3 s answers `/healthz`, `/readyz` and `/metrics`. Other requests wait up to 10 s for the node. With 1 s, a removed node on a busy machine looked healthy just before it was refused.
- **Test:** `a_node_answers_probes_while_it_waits_for_the_object_store`; the case `healthz_hangs_while_node_waits_for_store`.
