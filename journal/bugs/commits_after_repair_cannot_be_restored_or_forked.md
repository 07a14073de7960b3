# Commits after a repair could not be restored or forked

- **Found by:** a model that reviewed the previous fixes and had not written them.
- **Symptom:** After the runbook's deletion and import, a fork, a restore and an archive export of new commits failed on the damaged segment.
- **Cause:** The replay of history and the search by time stopped at the first damaged block, although the owner's restore resumes at a deletion. A damaged dormant snapshot failed them too.
- **Fix:** Both read past the damage. The replay resumes at a deletion, and reports the damage if it passes the target without one.
- **Test:** `damage_before_a_deletion_prevents_no_restore_of_a_later_commit`, `a_damaged_snapshot_prevents_no_restore_of_a_commit_after_a_deletion`
- **Cost:** A restore that needs a damaged block reads the segments up to its target before it fails.
