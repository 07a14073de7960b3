# A backup omitted acknowledged writes after the removal of a site

- **Found by:** a model that tested the operator's tools and had not written them.
- **Symptom:** After the removal of the first site's last node, every backup skipped its wait, printed a warning and exited with 0. It had 0 of 8 new entities.
- **Cause:** The command borrowed the boot id of the first site's last coordinator, which a removal erases. It also skipped the wait if the first five sites were stopped, if one coordinator manifest was damaged, if a read of the bucket failed, and whenever its first queries failed: during an election, with blocked peer ports, without the current secret, or with coordinators of 0.3.0.
- **Fix:** The command borrows a boot id that the bucket records, tries every site, and polls the first five coordinators that accept it. An error other than damage fails it. Without any reply it reads the coordinators again and retries for one segment interval plus 5 s, in which healthy hosts archive anyway. That costs 15 s on the bucket of a killed cluster. A host that cannot be asked still causes only a warning, since a backup must work without a cluster and during a blocked recovery.
- **Test:** `an_export_asks_the_hosts_after_the_first_sites_were_removed_or_stopped` and `an_export_that_cannot_ask_the_hosts_waits_for_a_segment_interval`.
