# A backup skipped its wait while a site was down

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** The backup lacked acknowledged writes of healthy hosts, with a warning.
- **Cause:** The coordinator also asked nodes that were down. A silent delegate and then a silent member of its site took as long as the query's own timeout.
- **Fix:** Nodes that are down and have no partition are not asked, and the timeout covers both steps.
- **Test:** `an_export_and_a_backup_wait_for_acknowledged_writes`; the case `backup_skips_wait_during_site_outage`.
