# A Worker's `fetch` requests took all file descriptors

- **Found by:** a model that tested the public listener and had not written it.
- **Symptom:** With 4,096 descriptors, 1,900 anonymous requests left a node unable to accept a client or to archive its log.
- **Cause:** Nothing counted the sockets of `fetch`.
- **Fix:** An open request holds one of the clients' descriptors. All requests together get three eighths of those, and the Worker's a quarter. One server's
  idle connections are limited to a 64th. Those to many servers are still uncounted for their 90 s, since the HTTP client has no limit for its whole pool.
  The first version let clients that held all their descriptors block every `fetch`, so entities have another sixteenth from the node's own.
- **Cost:** Requests that share an HTTP/2 connection count one each.
- **Test:** `fetch_is_refused_while_its_share_of_the_file_descriptors_is_in_use` in crates/javascript/tests/javascript/fetch.rs, and
  crates/executor/src/descriptor_budget.rs.
