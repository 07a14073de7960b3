# A node started on a copied bucket after the removal of three sites

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** A node on an unforked copy kept running beside the original cluster.
- **Cause:** A starting node probes the coordinators of the first three sites, and the coordinator manifest of a retired site is never deleted.
- **Fix:** A site does not count if its last coordinator was removed or has changed its site. Sites that are only stopped still count, since probing every site would multiply the requests of a large cluster's first start.
- **Test:** `retired_sites_and_damaged_manifests_do_not_count_as_coordinators`.
