# A standby downloaded a busy entity again after a split

- **Found by:** a model that listed it as a lead, and reproduced by the one that fixed it.
- **Symptom:** After a pin had split its partition, the standby of a busy entity of 100 MB downloaded all of it again. A failover in that time had no prepared pages.
- **Cause:** Prepared pages belonged to the copy of the parent partition, and the disk cache has no layers of a busy entity.
- **Fix:** The copy of a child takes its entities' prepared pages from the parent's.
- **Test:** `standby_keeps_its_prepared_pages_across_a_split`.
