# A client never left a partitioned site

- **Found by:** a model that tested the clients and had not written them.
- **Symptom:** Calls failed with `no_owner` while every configured URL was in the isolated site.
- **Cause:** Lookups went only to the standby or a configured URL, and each reload from that site erased the owner.
- **Fix:** Lookups also go to random nodes from the routes, and only to those once a call is 2 s old. A reload that names no owner keeps the known one. All three clients.
- **Test:** `a_lookup_leaves_an_isolated_site_that_has_every_configured_url` in each client; the case `client_never_leaves_partitioned_site`.
