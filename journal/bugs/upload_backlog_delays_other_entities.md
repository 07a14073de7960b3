# One entity's uploads delayed calls to others

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** A small call waited for a backlog of 150 MB, and timed out.
- **Cause:** Entities shared streams, but bodies got the connection's flow control window in their order of arrival.
- **Fix:** In Python and TypeScript, entities take turns at the window. In Rust, h2 orders the bodies, so an entity hands it at most four large ones at a time.
- **Test:** `a_backlog_of_bodies_does_not_delay_another_entity` in each client; the case `upload_backlog_delays_other_entities`.
