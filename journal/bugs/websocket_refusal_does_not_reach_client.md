# A refusal by `fetch` was replaced by another error

- **Found by:** a model that tested the entity runtime and had not written it.
- **Symptom:** A header value with a non-ASCII letter gave 422, and the status 421 gave `no_owner` with `not_applied`.
- **Cause:** The conversion of header values accepted only ASCII. The forwarding middleware took every 421 for its own.
- **Fix:** Header values are sent as UTF-8, also by an outgoing `fetch`. The owner marks an application's response with a header, which the node that answers the client removes.
- **Test:** `refusal_of_the_application_reaches_the_client_through_every_node`; the case `websocket_refusal_does_not_reach_client`.
