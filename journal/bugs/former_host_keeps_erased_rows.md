# A former host kept erased rows in its disk cache

- **Found by:** a model that reviewed the fix and had not written it.
- **Symptom:** A node that was restarted as a relay alone kept `archive-cache/` for ever.
- **Cause:** Only the host role opens and sweeps that directory.
- **Fix:** A node without the role deletes it at its start.
- **Test:** `a_node_without_the_host_role_deletes_its_disk_cache`.
