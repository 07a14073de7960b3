# Export, import, restore and fork waited forever for a paused host

- **Found by:** a model that tested the commands and had not written them, as a lead.
- **Symptom:** With `--url` of a paused node, all four `pindb entity` commands still ran after 50 s. With a paused owner, an export failed although a retry was safe.
- **Cause:** `send_until_accepted`, which the SQL shell uses too, has no deadline, because a transfer may take any time. It probed hosts only before a request, and only if there were several.
- **Fix:** During such a request and an export's download, the client probes `/healthz`. After 30 s without an answer, the request fails as `unknown`.
  A GET is repeated after any transient error.
- **Limit:** Through a load balancer, other nodes answer the probes, so the balancer's own timeout must end the request.
- **Test:** `a_streamed_request_fails_when_its_host_stays_silent`, `a_streamed_read_is_repeated_after_an_unknown_outcome`.
