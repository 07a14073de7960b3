# Behind nginx, a write reached another entity

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** With a path in `proxy_pass`, a write to the name `x/../victim` changed the entity `victim`.
- **Cause:** nginx then decodes `%2F` and resolves `..`, and the node receives a valid path.
- **Fix:** The clients, the command line and the console send `Pindb-Encoded-Slash` with a path that has `%2F`, and a node refuses
  the request if it arrives without one. The node cannot detect this for other programs, so docs/deployment.md gives the proxy's
  correct setting.
- **Test:** `a_path_that_a_proxy_has_decoded_is_refused`, and the header's assertions in the tests of the Python and TypeScript
  clients.
