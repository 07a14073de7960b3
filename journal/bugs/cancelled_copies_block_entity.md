# Cancelled copies of a slow query still ran

- **Found by:** a model that tested the clients and had not written it.
- **Symptom:** A query of 10 s blocked its entity for 19 s after it had returned.
- **Cause:** A forwarded request could not be withdrawn.
- **Fix:** At protocol version 3, a client's forwarded request has an id, and the forwarding node cancels it when the client has
  gone. A JavaScript turn that has begun still runs to its end, since an interrupt costs its isolate.
- **Test:** `a_forwarded_query_stops_when_its_client_has_gone`; the case `cancelled_copies_block_entity`.
