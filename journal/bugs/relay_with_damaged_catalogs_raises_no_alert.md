# A relay without its catalogs raised no alert

- **Found by:** a model that tested monitoring and had not written it.
- **Symptom:** With both copies of the catalog damaged, the relay started as if its disk were new.
- **Cause:** Only listed files could count as damaged.
- **Fix:** Data files without a catalog count as corruption. They are still deleted, since the catalog had the salts of their checksums.
- **Test:** `a_relay_without_its_catalogs_counts_a_corruption`.
