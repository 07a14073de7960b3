# One damaged registration kept every host from opening a log

- **Found by:** a model that tested the acknowledgement with two sites and had not written it.
- **Symptom:** A cluster of one site was restarted without one node, whose registration was damaged. Every call got 503 `no_owner`. 0.3.0 served.
- **Cause:** A regression from [the fix for writes within one site](write_is_acknowledged_within_one_site.md). A host that knows no remote relay reads the
  registrations of the absent nodes before it opens its log. One damaged registration failed that load, which was retried without end.
- **Fix:** The load keeps the other results and records the damaged node. Its site is unknown, so it counts as a remote relay: ignoring it could
  acknowledge writes within one of two sites. It also counts as a registered node for the clock's majority. Each node reads it again every 5 s.
- **Cost:** Until the registration is put back, a host with three relays in its own site and none outside archives each write before it acknowledges it.
- **Test:** `writes_wait_for_the_archive_while_the_registration_of_an_absent_node_is_damaged` in tests/site_loss.rs.
