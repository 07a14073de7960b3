# A running host hid the absent relays of its site

- **Found by:** a model that tested the acknowledgement with two sites and had not written it.
- **Symptom:** After a restart of all nodes, the second site's host ran but its dedicated relays did not. The first site acknowledged writes alone, and they
  were lost with it.
- **Cause:** `has_remote_relays` used the summary for the gauge of unreachable sites, which omits a site with any running node.
- **Fix:** Every absent node of another site counts as a relay. The absent nodes are now checked before the directory, since a relay that joined between
  the two checks was in neither.
- **Cost:** A registration has no roles. If the other sites have only hosts and one of those is absent, writes wait for the archive until it starts or is removed.
- **Test:** `writes_wait_for_the_archive_after_a_restart_with_the_remote_host_but_without_the_remote_relay` in tests/site_loss.rs.
